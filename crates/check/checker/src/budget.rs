//! Keeps the check of a key within its time and memory limits.
//!
//! Memory that is linear in the history is reserved in advance, from a model's stated cost for each operation. Only a
//! search can grow beyond that, so a search reports its size and checks the clock as it goes.

use std::time::Duration;

use history::TimeLimit;

/// The time and memory that the check of one key may use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub time: Duration,
    /// In bytes, beyond the history itself.
    pub memory: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { time: Duration::from_secs(30), memory: 3 << 29 }
    }
}

/// The limit that was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exhausted {
    Time,
    Memory,
}

impl Exhausted {
    pub fn describe(self, limits: &Limits, when: &str) -> String {
        match self {
            Exhausted::Time => format!("reached the time limit of {:?} {when}", limits.time),
            Exhausted::Memory => {
                let mebibytes = limits.memory as f64 / f64::from(1 << 20);
                format!("reached the memory limit of {mebibytes:.1} MiB {when}")
            }
        }
    }
}

/// What is left of the limits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    time: TimeLimit,
    bytes: usize,
}

impl Budget {
    /// Operations are indexed by `u32`, and a model may add a few of its own.
    const MAX_OPERATIONS: usize = 1 << 31;

    pub fn new(limits: &Limits) -> Budget {
        Budget { time: TimeLimit::after(limits.time), bytes: limits.memory }
    }

    /// The budget that remains after reserving a history's linear memory.
    pub fn admit(self, operations: usize, bytes_each: usize) -> Result<Budget, Exhausted> {
        if operations > Budget::MAX_OPERATIONS {
            return Err(Exhausted::Memory);
        }
        self.reserve(operations.saturating_mul(bytes_each))
    }

    /// What remains for others while the caller holds `bytes`.
    pub fn reserve(self, bytes: usize) -> Result<Budget, Exhausted> {
        let bytes = self.bytes.checked_sub(bytes).ok_or(Exhausted::Memory)?;
        Ok(Budget { bytes, ..self })
    }

    pub fn at_most(self, bytes: usize) -> Budget {
        Budget { bytes: self.bytes.min(bytes), ..self }
    }

    pub fn check_time(self) -> Result<(), Exhausted> {
        if self.time.is_reached() { Err(Exhausted::Time) } else { Ok(()) }
    }
}
