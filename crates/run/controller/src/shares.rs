//! Shares a large plan's rate among its drivers, by what each can carry.
//!
//! A driver whose machine is slower, or hosts other roles too, would otherwise drop load while the rest had time to spare.
//! The shares always add up to the plan's rate. They take no part in the verdict, so a new controller starts from equal ones.

use std::time::Duration;

use driver::Shares;
use plan::Plan;

pub(crate) const INTERVAL: Duration = Duration::from_millis(500);
/// A driver with less than this rate is never busy because of its load.
const MIN_RATE: u32 = 5_000;
/// A driver that is busy for more than this fraction of its time gives up load.
const FULL: f64 = 0.8;
/// No driver has more than about three times another's load, since each has the same number of workers and of home keys.
const MIN_SHARE: f64 = 0.5;
const MAX_SHARE: f64 = 1.5;
/// The part of its distance from an equal share that each share gives up at every step.
const DECAY: f64 = 0.02;

/// `None` if the plan's drivers keep equal shares.
pub(crate) fn initial(plan: &Plan) -> Option<Shares> {
    let drivers = plan.role_counts().drivers;
    (drivers > 1 && plan.workload.rate / drivers >= MIN_RATE).then(|| Shares(vec![1.0; drivers as usize]))
}

/// One step, given the fraction of its time in which each driver was `busy`.
pub(crate) fn adjusted(Shares(shares): &Shares, busy: &[f64]) -> Shares {
    let wanted = |(share, busy): (&f64, &f64)| {
        ((share + (1.0 - share) * DECAY) * FULL / busy.clamp(FULL, 1.0)).clamp(MIN_SHARE, MAX_SHARE)
    };
    let wanted: Vec<f64> = shares.iter().zip(busy).map(wanted).collect();
    let mean = wanted.iter().sum::<f64>() / wanted.len() as f64;
    Shares(wanted.into_iter().map(|share| share / mean).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How busy each driver ends up, if an equal share would take so much of its time.
    fn settle(shares: &mut Shares, costs: [f64; 3]) -> Vec<f64> {
        let busy =
            |shares: &Shares| Vec::from_iter(shares.0.iter().zip(costs).map(|(share, cost)| share * cost));
        for _ in 0..300 {
            *shares = adjusted(shares, &busy(shares));
            assert!((shares.0.iter().sum::<f64>() - 3.0).abs() < 1e-9);
        }
        busy(shares)
    }

    #[test]
    fn a_driver_that_is_overloaded_gives_load_to_the_others_until_it_has_room_again() {
        let mut shares = Shares(vec![1.0; 3]);
        assert!(settle(&mut shares, [1.3, 0.5, 0.6]).iter().all(|&busy| busy < 0.85), "{shares:?}");
        settle(&mut shares, [0.3, 0.5, 0.6]);
        assert!(shares.0.iter().all(|share| (share - 1.0).abs() < 0.01), "{shares:?}");
    }

    #[test]
    fn drivers_that_are_all_overloaded_are_still_offered_the_whole_rate() {
        let mut shares = Shares(vec![1.0; 3]);
        assert!(settle(&mut shares, [2.0; 3]).iter().all(|&busy| busy > 1.99));
    }
}
