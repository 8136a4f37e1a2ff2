//! The registers beyond `workload.keys`, of which each driver writes a range in rotation.

use std::ops::Range;

use crate::{Plan, Workload};

/// A plan with this many keys already has enough cold ones.
const ALREADY_COLD: u64 = 100_000;
/// Each half of a range has this many keys for each operation of its driver's rate, within [`HALF_SIZES`].
const KEYS_AN_OP_PER_S: f64 = 2.0;
const HALF_SIZES: Range<u64> = 1024..16_384;

impl Workload {
    /// The range with this `number`, for drivers that each have this `rate`.
    pub fn extra_registers(&self, number: u64, rate: Option<f64>) -> Range<u64> {
        let half = rate
            .map_or(u64::MAX, |rate| (rate * KEYS_AN_OP_PER_S) as u64)
            .clamp(HALF_SIZES.start, HALF_SIZES.end);
        let has_any = self.vary && self.model.properties().overwrites && self.keys < ALREADY_COLD;
        let size = if has_any { 2 * half } else { 0 };
        self.keys + number * size..self.keys + (number + 1) * size
    }
}

impl Plan {
    /// A driver's replacement takes another range, and so leaves its predecessor's values to be read.
    pub fn extra_register_ranges(&self) -> u32 {
        2 * self.role_counts().drivers
    }

    /// How many registers or queues the plan itself asks for.
    pub fn own_keys(&self) -> u64 {
        self.workload.keys + self.audit_queues()
    }

    /// Every register and queue that the store sees has a lower number. Lists and groups have no bound.
    pub fn key_bound(&self) -> u64 {
        let Plan { workload, store, .. } = self;
        let rate =
            (workload.rate > 0).then(|| f64::from(workload.rate) / f64::from(self.role_counts().drivers));
        let registers = workload.extra_registers(self.extra_register_ranges().into(), rate).start;
        store.first_key.unwrap_or(0) + registers + self.audit_queues()
    }
}
