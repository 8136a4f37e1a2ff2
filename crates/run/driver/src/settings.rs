//! A driver's share of the plan.

use std::ops::Range;
use std::time::Duration;

use adapters::Target;
use anyhow::ensure;
use clock::Distortion;
use history::OpId;
use plan::{Objectives, Plan};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use recorder::Policy;
use results::Payloads;
use serde::{Deserialize, Serialize};

use crate::generate::home_keys::Home;

/// With so many ids for each band of sizes, one of a given band is missing about once in 3,000 times.
const NUMBERS_A_BAND: u32 = 8;
/// The operations a second that a worker is assumed to make if the plan sets no rate.
const UNLIMITED_RATE_PER_WORKER: u32 = 100;
/// All drivers together have at most so many starts ahead, which leaves most workers' numbers to replacements.
const MAX_AHEAD: u32 = 100_000;
/// A driver with fewer workers queues no job. A few requests that hang could hold them all, and every queued job with them.
const MIN_WORKERS_TO_QUEUE: u32 = 128;
/// A larger one queues at most the jobs that are due in so many commit intervals.
pub(crate) const MAX_QUEUED_COMMITS: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub plan: Plan,
    /// Counts a run's drivers from 0, replacements included. It must never be used twice, since it
    /// decides the workers' numbers and so the values that they write.
    pub number: u32,
    pub target: Target,
    pub policy: Policy,
}

impl Settings {
    /// The slot that this driver shares with its predecessors and its successors.
    pub(crate) fn slot(&self) -> u32 {
        self.number % self.plan.role_counts().drivers
    }

    /// The settings for a store on the run's private network.
    pub fn new(plan: &Plan, number: u32, policy: Policy) -> Settings {
        Settings { plan: plan.clone(), number, target: Target::of(plan, sandbox::node_address), policy }
    }

    /// Each driver numbers its workers from its own number times this.
    pub fn workers_per_driver(plan: &Plan) -> u32 {
        plan.workload.workers.div_ceil(plan.role_counts().drivers) + Settings::spare_numbers(plan)
    }

    /// How many worker numbers a driver has beyond its workers. Each start that has no worker yet needs one. And an
    /// operation's id decides the size of its value, so a driver needs many ids to choose from to write a size at will.
    pub(crate) fn spare_numbers(plan: &Plan) -> u32 {
        let bands = plan.workload.model.group().map_or(Payloads::of(&plan.workload).bands(), |_| 0);
        Settings::max_ahead(plan) + Settings::max_queued(plan) + u32::from(bands) * NUMBERS_A_BAND
    }

    /// The most that a driver's [`QueueLimit`](crate::engine::starts::QueueLimit) can be. A probe of an objective must leave
    /// on time, so it never has a queue before it.
    pub(crate) fn max_queued(plan: &Plan) -> u32 {
        let workers = plan.workload.workers / plan.role_counts().drivers;
        let Objectives { latency, recovery, .. } = plan.store.objectives;
        let has_probes = latency.is_some() || recovery.is_some();
        if workers < MIN_WORKERS_TO_QUEUE || has_probes || plan.workload.model.group().is_some() {
            return 0;
        }
        Settings::due_within(MAX_QUEUED_COMMITS * plan.commit_interval(), plan)
            .div_ceil(plan.role_counts().drivers)
            .min(2 * workers)
    }

    /// How many starts one driver may have recorded ahead. The spare room lets it catch up after a stall.
    pub(crate) fn max_ahead(plan: &Plan) -> u32 {
        Settings::due_within(2 * plan.record_ahead(), plan)
            .min(MAX_AHEAD)
            .div_ceil(plan.role_counts().drivers)
    }

    /// The most operations that all drivers together are offered in that `time`.
    fn due_within(time: Duration, Plan { workload, .. }: &Plan) -> u32 {
        let rate = if workload.rate == 0 {
            workload.workers * UNLIMITED_RATE_PER_WORKER
        } else {
            workload.peak_rate()
        };
        (time.as_secs_f64() * f64::from(rate)).ceil() as u32
    }

    /// The numbers of the workers in the record, each of which has one operation at a time: one for each of the plan's
    /// workers, and the [spare ones](Self::spare_numbers).
    pub(crate) fn recorded_workers(&self) -> anyhow::Result<Range<i64>> {
        let Range { start, end } = self.workers()?;
        Ok(start..end + i64::from(Settings::spare_numbers(&self.plan)))
    }

    pub(crate) fn workers(&self) -> anyhow::Result<Range<i64>> {
        let (workers, drivers) = (self.plan.workload.workers, self.plan.role_counts().drivers);
        let first = i64::from(self.number) * i64::from(Settings::workers_per_driver(&self.plan));
        let share = workers / drivers + u32::from(self.number % drivers < workers % drivers);
        let end = first + i64::from(share.max(1));
        let last = end + i64::from(Settings::spare_numbers(&self.plan));
        ensure!(
            last <= OpId::WORKERS as i64,
            "so many drivers were replaced that no worker numbers are left"
        );
        Ok(first..end)
    }

    pub(crate) fn home(&self) -> Home {
        let Plan { tester, workload, .. } = &self.plan;
        let drivers = u64::from(self.plan.role_counts().drivers);
        let slot = u64::from(self.number) % drivers;
        Home { share: tester.home_keys, ranks: workload.keys, drivers, slot }
    }

    /// Whether the driver that has these workers has the same home keys as this one.
    pub(crate) fn shares_home_with(&self, workers: &Range<i64>) -> bool {
        let Home { drivers, slot, .. } = self.home();
        let each = u64::from(Settings::workers_per_driver(&self.plan));
        workers.start.unsigned_abs() / each % drivers == slot
    }

    /// Operations a second, or `None` for no limit.
    pub(crate) fn rate(&self) -> Option<f64> {
        let rate = self.plan.workload.rate;
        (rate > 0).then(|| f64::from(rate) / f64::from(self.plan.role_counts().drivers))
    }

    /// The operations a second that a burst adds to the [rate](Self::rate).
    pub(crate) fn added_by_bursts(&self) -> f64 {
        let Plan { workload, .. } = &self.plan;
        f64::from(workload.peak_rate() - workload.rate) / f64::from(self.plan.role_counts().drivers)
    }

    /// Latency probes a second.
    pub(crate) fn probe_rate(&self, workers: usize) -> f64 {
        self.rate().unwrap_or(workers as f64 * f64::from(UNLIMITED_RATE_PER_WORKER))
    }

    pub(crate) fn clock_distortion(&self) -> Distortion {
        let (offset_ns, drift) =
            self.plan.tester.clock_error.of_driver(self.number, self.plan.role_counts().drivers);
        Distortion { offset_ns, drift_ppm: drift as i32 }
    }

    pub(crate) fn rng(&self) -> SmallRng {
        let of_the_run: u64 = SmallRng::seed_from_u64(self.plan.seed).random();
        SmallRng::seed_from_u64(of_the_run ^ u64::from(self.number))
    }
}
