//! Decides when the load bursts.
//!
//! A light load is cheap, but has few requests in flight when a fault lands. So the plan's share of time in bursts is spent
//! at injections and heals. That share accrues as credit, and credit that no fault has used is spent on a burst of its own.
//!
//! The bursts are not journalled, since no verdict depends on them.

use std::time::Duration;

use history::Time;
use parking_lot::Mutex;
use plan::Plan;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// How long before a step that is on a timer its burst begins, so that requests are in flight when it lands.
pub(crate) const LEAD: Duration = Duration::from_millis(40);
const LENGTHS: (Duration, Duration) = (Duration::from_millis(80), Duration::from_millis(400));
/// Enough for a few steps of one episode.
const MAX_CREDIT: Duration = Duration::from_millis(800);
/// The stream of random numbers, which no scheduler uses.
const STREAM: u64 = 0xb5 << 56;

/// `None` if the plan has no bursts.
pub(crate) struct Bursts(Option<Mutex<Budget>>);

struct Budget {
    share: f64,
    credit: Duration,
    credited: Option<Time>,
    until: Option<Time>,
    rng: ChaCha8Rng,
}

impl Bursts {
    pub fn of(plan: &Plan) -> Bursts {
        let (shape, mut rng) = (plan.workload.shaping(), ChaCha8Rng::seed_from_u64(plan.seed));
        rng.set_stream(STREAM);
        let budget =
            Budget { share: shape.burst_share, credit: Duration::ZERO, credited: None, until: None, rng };
        Bursts(shape.burst_rate.map(|_| Mutex::new(budget)))
    }

    /// A fault or a heal is about to land. Returns whether a burst begins. The less credit there is, the less likely that is,
    /// or an episode's first steps would take it all.
    pub fn offer(&self, now: Time) -> bool {
        self.0.as_ref().is_some_and(|budget| {
            let mut budget = budget.lock();
            budget.accrue(now);
            let chance = (2.0 * budget.credit.div_duration_f64(MAX_CREDIT)).min(1.0);
            budget.rng.random_bool(chance) && budget.spend(now)
        })
    }

    /// When the latest burst ends. Ask several times a second.
    pub fn until(&self, now: Time) -> Option<Time> {
        let mut budget = self.0.as_ref()?.lock();
        budget.accrue(now);
        if budget.credit >= MAX_CREDIT {
            budget.spend(now);
        }
        budget.until
    }
}

impl Budget {
    fn accrue(&mut self, now: Time) {
        let passed = now.since(self.credited.replace(now).unwrap_or(now));
        // The excess over the limit is kept until the next poll has spent it.
        self.credit = (self.credit + passed.mul_f64(self.share)).min(2 * MAX_CREDIT);
    }

    /// Begins a burst, or lengthens one that is about to end.
    fn spend(&mut self, now: Time) -> bool {
        let left = self.until.map_or(Duration::ZERO, |until| until.since(now));
        let drawn = LENGTHS.0.mul_f64(LENGTHS.1.div_duration_f64(LENGTHS.0).powf(self.rng.random()));
        let length = drawn.max(self.credit.saturating_sub(MAX_CREDIT));
        let is_affordable = left < LENGTHS.0 && length <= self.credit;
        if is_affordable {
            (self.credit, self.until) = (self.credit - length, Some(now + left + length));
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn bursts(shape: &str) -> Bursts {
        let store = "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }";
        let text = format!("seed = 1\n{store}\nworkload = {{ rate = 100, shape = {{ {shape} }} }}");
        Bursts::of(&Plan::parse(&text, Path::new("plan.toml"), &Default::default()).unwrap())
    }

    /// The percentages of ten minutes and of the faults that are in a burst.
    fn in_bursts(bursts: &Bursts, fault_every_ms: u64) -> [u64; 2] {
        let (mut until, mut time, mut faults) = (None, 0, 0);
        for millis in (10..=600_000).step_by(10) {
            let (now, is_fault) = (Time(0) + Duration::from_millis(millis), millis % fault_every_ms == 0);
            if is_fault && bursts.offer(now) || millis % 250 == 0 {
                until = bursts.until(now);
            }
            let is_in_a_burst = until.is_some_and(|until| until.0 > now.0);
            (time, faults) = (time + u64::from(is_in_a_burst), faults + u64::from(is_in_a_burst && is_fault));
        }
        [time / 600, faults * 100 / (600_000 / fault_every_ms)]
    }

    #[test]
    fn bursts_take_their_share_of_the_time_however_many_faults_there_are() {
        for (share, fault_every_ms) in [(10, 100), (10, 1530), (10, 600_000), (60, 100), (60, 600_000)] {
            let shape = format!("burst_rate = 900, burst_share = 0.{share}");
            let [time, _] = in_bursts(&bursts(&shape), fault_every_ms);
            assert!(
                time.abs_diff(share) <= 2,
                "{time}% for {share}%, with a fault every {fault_every_ms} ms"
            );
        }
    }

    #[test]
    fn a_tenth_of_the_time_covers_most_faults() {
        let [_, faults] = in_bursts(&bursts("burst_rate = 900, burst_share = 0.1"), 2530);
        assert!(faults > 90, "{faults}%");
    }

    #[test]
    fn a_steady_load_never_bursts() {
        assert_eq!(in_bursts(&bursts("hot_share = 0.5"), 500), [0, 0]);
    }
}
