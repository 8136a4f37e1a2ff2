//! How unlikely it is that a failure stays away by chance.
//!
//! The earlier rate is itself an estimate, often from 20 runs, so raising one minus it to a power would overstate the
//! confidence. Fisher's exact test allows for that, and needs no assumption about the true rate.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A failure showed in `failed` of `tries`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FailureRate {
    pub failed: u64,
    pub tries: u64,
}

impl FailureRate {
    /// No confirmation makes more runs.
    pub const MAX_PASSES: u64 = 1 << 20;

    /// The confidence that the rate has fallen, after `passes` further tries of which none failed. One minus it is the
    /// chance that all the failures would have fallen among the earlier tries, had nothing changed.
    pub fn confidence_after(self, passes: u64) -> f64 {
        let (tries, all) = (self.tries as f64, self.tries as f64 + passes as f64);
        let failures = 0..self.failed.min(self.tries).min(Self::MAX_PASSES);
        1.0 - failures.map(|earlier| (tries - earlier as f64) / (all - earlier as f64)).product::<f64>()
    }

    /// Whether this rate is above 0, and at least `factor` times the `other`.
    pub fn is_times(self, factor: f64, other: FailureRate) -> bool {
        self.failed > 0
            && self.failed as f64 * other.tries as f64 >= factor * other.failed as f64 * self.tries as f64
    }

    /// The chance that at least this many of both samples' failures would fall in this one, if the true rates were equal.
    pub fn chance_beside(self, other: FailureRate) -> f64 {
        let failures = self.failed.saturating_add(other.failed);
        let ways = ln_choose(self.tries.saturating_add(other.tries), failures);
        let exactly =
            |here| (ln_choose(self.tries, here) + ln_choose(other.tries, failures - here) - ways).exp();
        (self.failed..=failures.min(self.tries)).map(exactly).sum::<f64>().min(1.0)
    }

    /// The fewest passes that give `confidence`. `None` if that is over [`MAX_PASSES`](Self::MAX_PASSES).
    pub fn passes_for(self, confidence: f64) -> Option<u64> {
        self.passes_for_a_fall(1, confidence)
    }

    /// The confidence that the failure has become over `factor` times as rare, after so many `passes`. A failure that is just
    /// that much rarer is as if one try in `factor` had the old rate and the rest could not fail.
    pub fn confidence_of_a_fall(self, factor: u32, passes: u64) -> f64 {
        if factor <= 1 {
            return self.confidence_after(passes);
        }
        let share = 1.0 / f64::from(factor);
        let chance_of = |old: u64| {
            (ln_choose(passes, old) + old as f64 * share.ln() + (passes - old) as f64 * (1.0 - share).ln())
                .exp()
        };
        (0..=passes).map(|old| chance_of(old) * self.confidence_after(old)).sum::<f64>().min(1.0)
    }

    /// The fewest passes that give `confidence` of a fall by over `factor`. `None` as for [`passes_for`](Self::passes_for).
    pub fn passes_for_a_fall(self, factor: u32, confidence: f64) -> Option<u64> {
        let is_enough = |passes| self.confidence_of_a_fall(factor, passes) >= confidence;
        let mut doublings = (0..=Self::MAX_PASSES.ilog2()).map(|bits| 1 << bits);
        let (mut too_few, mut enough) = (0, doublings.find(|&passes| self.failed > 0 && is_enough(passes))?);
        while too_few + 1 < enough {
            let middle = enough.midpoint(too_few);
            *if is_enough(middle) { &mut enough } else { &mut too_few } = middle;
        }
        Some(enough)
    }
}

fn ln_choose(n: u64, k: u64) -> f64 {
    let ln_factorial = |n: u64| libm::lgamma(n as f64 + 1.0);
    ln_factorial(n) - ln_factorial(k) - ln_factorial(n.saturating_sub(k))
}

/// As in "3 of 20".
impl std::fmt::Display for FailureRate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} of {}", self.failed, self.tries)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_chance_beside_another_sample_is_fishers() {
        let chance = |failed, tries, others| {
            FailureRate { failed, tries }.chance_beside(FailureRate { failed: others, tries: 4 })
        };
        for (found, of_70) in [(chance(4, 4, 0), 1.0), (chance(3, 4, 1), 17.0), (chance(0, 4, 4), 70.0)] {
            assert!((found - of_70 / 70.0).abs() < 1e-9, "{found}");
        }
    }

    #[test]
    fn a_rarer_failure_needs_more_passes() {
        let passes = |failed| FailureRate { failed, tries: 20 }.passes_for(0.999);
        assert_eq!([20, 19, 10, 0].map(passes), [Some(3), Some(4), Some(16), None]);
    }

    #[test]
    fn an_unfixed_failure_is_confirmed_as_fixed_no_more_often_than_the_confidence_allows() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for rate in [0.05, 0.3, 0.6, 0.9] {
            let mut is_confirmed = || {
                let failed = (0..20).filter(|_| rng.random_bool(rate)).count() as u64;
                let passes = FailureRate { failed, tries: 20 }.passes_for(0.95);
                passes.is_some_and(|passes| (0..passes).all(|_| !rng.random_bool(rate)))
            };
            let wrong = (0..4000).filter(|_| is_confirmed()).count();
            assert!((1..=200).contains(&wrong), "{wrong} of 4000 at a rate of {rate}");
        }
    }

    /// The earlier runs go on until enough have failed, as `shrink`'s do.
    #[test]
    fn a_failure_that_is_only_four_times_as_rare_is_confirmed_no_more_often_than_the_confidence_allows() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for rate in [0.1, 0.4, 0.9] {
            let mut is_confirmed = || {
                let mut before = FailureRate::default();
                while before.tries < 20 || before.failed < 8 {
                    before.failed += u64::from(rng.random_bool(rate));
                    before.tries += 1;
                }
                (0..before.passes_for_a_fall(4, 0.9).unwrap()).all(|_| !rng.random_bool(rate / 4.0))
            };
            let wrong = (0..2000).filter(|_| is_confirmed()).count();
            assert!((50..=220).contains(&wrong), "{wrong} of 2000 at a rate of {rate}");
        }
    }
}
