//! How the load's shape changes over a run (swarm testing).
//!
//! No one shape shows every bug: a race needs a few hot keys, and a rare loss needs keys that nothing
//! overwrites. So the load is divided into periods, each with its own shape. The shape depends only on the
//! run's seed and time, so all drivers agree on it without exchanging a message.

use std::time::Duration;

use plan::{Plan, Shaping};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LENGTH: Duration = Duration::from_millis(1500);
/// In a period of hot keys, each gets at most about this many operations a second, whatever the plan's rate.
const RATE_A_HOT_KEY: u32 = 500;
/// The share of periods whose writes come in bursts.
const BURSTY: f64 = 0.2;
/// While a backlog grows or shrinks, the other kind of operation must still be sent often enough to show that it is served.
const BACKLOG_TILT: f64 = 0.75;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LoadShape {
    /// If set, only so many of the plan's hottest keys are drawn.
    pub hot_keys: Option<u64>,
    /// The share of writes that go to write-once keys.
    pub write_once_share: f64,
    /// If set, each such period has all its writes first and all its reads after them.
    pub burst_period: Option<Duration>,
    /// How far the mix leans towards writes, from -1 for as few as its mean allows to 1 for as many.
    pub tilt: f64,
}

pub struct LoadShapes {
    /// `None` if the plan does not let the load vary.
    seed: Option<u64>,
    least_hot_keys: u64,
    shaping: Shaping,
}

impl LoadShape {
    /// The load exactly as the plan gives it.
    pub const PLAIN: LoadShape =
        LoadShape { hot_keys: None, write_once_share: 0.0, burst_period: None, tilt: 0.0 };
    /// The keys that are least likely to have been written lately.
    pub const COLD: LoadShape = LoadShape { write_once_share: 1.0, ..LoadShape::PLAIN };
}

impl LoadShapes {
    pub fn of(plan: &Plan) -> LoadShapes {
        let least_hot_keys = (plan.workload.peak_rate() / RATE_A_HOT_KEY).max(1).into();
        LoadShapes {
            seed: plan.workload.vary.then_some(plan.seed),
            least_hot_keys,
            shaping: plan.workload.shaping(),
        }
    }

    /// The shape of the load `elapsed` after it began.
    pub fn at(&self, elapsed: Duration) -> LoadShape {
        let Some(seed) = self.seed else { return LoadShape::PLAIN };
        let number = (elapsed.as_millis() / LENGTH.as_millis()) as u64;
        let mut rng = SmallRng::seed_from_u64(seed.rotate_left(32) ^ number);
        let Shaping { hot_share, cold_share, backlog, .. } = self.shaping;
        let (hot_keys, write_once_share) = match f64::from(rng.random_range(0..100)) / 100.0 {
            lot if lot < hot_share => (Some(self.least_hot_keys << rng.random_range(0..3)), 0.25),
            lot if lot < hot_share + cold_share => (None, 0.8),
            _ => (None, 0.4),
        };
        let burst_period =
            rng.random_bool(BURSTY).then(|| Duration::from_millis(25 << rng.random_range(1..4)));
        let tilt = match backlog.map(|length| elapsed.as_millis() / length.as_millis() % 2) {
            None => 0.0,
            Some(0) => BACKLOG_TILT,
            Some(_) => -BACKLOG_TILT,
        };
        LoadShape { hot_keys, write_once_share, burst_period, tilt }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shapes(seed: Option<u64>) -> Vec<LoadShape> {
        shaped(seed, Shaping::default())
    }

    fn shaped(seed: Option<u64>, shaping: Shaping) -> Vec<LoadShape> {
        (0..80).map(|number| LoadShapes { seed, least_hot_keys: 4, shaping }.at(LENGTH * number)).collect()
    }

    #[test]
    fn the_plan_gives_the_shares_of_hot_and_cold_periods_and_a_backlog_shrinks_as_fast_as_it_grew() {
        let backlog = Some(LENGTH * 2);
        let shapes =
            shaped(Some(1), Shaping { hot_share: 0.8, cold_share: 0.0, backlog, ..Shaping::default() });
        assert!((55..75).contains(&shapes.iter().filter(|shape| shape.hot_keys.is_some()).count()));
        assert!(shapes.iter().all(|shape| shape.write_once_share < 0.5));
        assert_eq!(
            Vec::from_iter(shapes[..5].iter().map(|shape| shape.tilt)),
            [0.75, 0.75, -0.75, -0.75, 0.75]
        );
    }

    #[test]
    fn the_seed_decides_the_shapes_and_two_minutes_have_every_sort() {
        assert_eq!(shapes(Some(1)), shapes(Some(1)));
        assert_ne!(shapes(Some(1)), shapes(Some(2)));
        for shapes in (0..100).map(|seed| shapes(Some(seed))) {
            assert!(shapes.iter().any(|shape| shape.hot_keys.is_some()));
            assert!(shapes.iter().any(|shape| shape.write_once_share > 0.5));
            assert!(shapes.iter().any(|shape| shape.burst_period.is_some()));
        }
    }

    #[test]
    fn a_plan_can_keep_its_load_as_written() {
        assert_eq!(shapes(None), [LoadShape::PLAIN; 80]);
    }
}
