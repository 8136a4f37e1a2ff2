//! Whether a failure that an earlier build also had is still the same bug.
//!
//! It is taken for a new one if a stuck node has a new fatal line, if it has become much more frequent, or if it shows in
//! circumstances that the earlier build's seldom had. Both builds' figures are small samples, so the last two use Fisher's
//! exact test. `journal/gate.md` has the trials that set the limits.

use plan::KnownFailure;
use verdict::{Failure, Gone, Verdict};

use crate::sightings::{Circumstance, Sightings};
use crate::{Build, FailureRate, Hunt, Summary, Uncounted};

/// Hunts of one build differ in the kinds that their runs leave out, which alone can double a rate.
const RATE_FACTOR: f64 = 3.0;
const RATE_CHANCE: f64 = 0.005;
/// A circumstance counts only if its share of the sightings has grown this many times.
const SHARE_FACTOR: f64 = 5.0;
/// A limit on the sum, over those circumstances, of minus the logarithm of the chance of that growth. It is high because the
/// circumstances are not independent.
const MAX_SURPRISE: f64 = 10.5;
/// A fault may be in force by coincidence, whereas its absence proves that the bug does not need it.
const WEIGHT_OF_PRESENCE: f64 = 0.5;

/// A register's lost write is named by what first meets it: a `cas`, a read just before the next write, or several reads. So a
/// short hunt of one such bug may show any of these signatures, and miss the others.
const LOSS: &str = "register/lost-write";
const FORMS_OF_A_LOSS: [&str; 2] = ["register/stale-read", "register/lost-update"];

impl Build {
    /// The signatures that this build did not show, and that one of its failures can have.
    pub(crate) fn implied_signatures(&self) -> impl Iterator<Item = String> {
        let seen = self.signatures();
        let is_implied = move |form: &&str| seen.contains(LOSS) && !seen.contains(form);
        FORMS_OF_A_LOSS.into_iter().filter(is_implied).map(str::to_owned)
    }

    /// What a later build's plan gets as known failures. A confirmation has no use for the `implied` ones.
    pub(crate) fn known_failures(&self, implied: bool) -> impl Iterator<Item = KnownFailure> {
        let seen = self.signatures().into_iter().map(str::to_owned);
        let all = seen.chain(self.implied_signatures().filter(move |_| implied));
        all.map(|signature| KnownFailure { signature, note: format!("also in {}", self.name) })
    }

    /// The failures of this build that showed in no form `now`.
    pub fn gone_in(&self, now: &Build) -> Vec<Gone> {
        let gone = |signature: &str| {
            let on_each_engine = self.by_engine().zip(now.by_engine()).filter_map(|(before, now)| {
                // Runs differ in length, so an episode is the unit of exposure. A plan with no faults has only its runs.
                let confidence = before.rate_of(signature).confidence_after(now.episodes.max(now.runs));
                Some((*before.failures.get(signature)?, 1.0 - confidence))
            });
            let (runs_before, chance) = on_each_engine.reduce(|a, b| (a.0 + b.0, a.1 * b.1))?;
            Some(Gone { signature: signature.to_owned(), runs_before, confidence: 1.0 - chance })
        };
        let mut seen = now.signatures();
        seen.extend(self.implied_signatures().any(|form| seen.contains(form.as_str())).then_some(LOSS));
        self.signatures().difference(&seen).copied().filter_map(gone).collect()
    }
}

impl Hunt {
    /// Whether each violation of this run will be compared with the earlier build's.
    pub(crate) fn compares_violations_of(&self, summary: &Summary) -> bool {
        let is_listed = |it: &Failure| {
            it.verdict == Verdict::Violation && self.ledger.tally.listed_by_plan.contains(&it.signature)
        };
        self.settings.against.is_some()
            && self.settings.fix.is_none()
            && !summary.failures.iter().any(is_listed)
    }
}

impl Build {
    /// Why the failure that showed `now` with this signature is not this build's, if it is not. A bug's rate and its
    /// circumstances differ between the engines, so each engine's are compared alone.
    pub fn change_in(&self, now: &Build, own: &str) -> Option<String> {
        let signature = if self.implied_signatures().any(|implied| implied == own) { LOSS } else { own };
        self.signatures().get(signature)?;
        let new_line = self.all_sightings(signature).zip(now.all_sightings(own));
        let mut engines =
            self.by_engine().zip(now.by_engine()).filter(|(_, now)| now.failures.contains_key(own));
        new_line.and_then(|(before, now)| new_fatal_line(&before, &now)).or_else(|| {
            engines.find_map(|(before, now)| {
                let sightings = before.sightings.get(signature).zip(now.sightings.get(own));
                (sightings.and_then(|(before, now)| new_circumstances(before, now)))
                    .or_else(|| higher_rate([before.rate_of(signature), now.rate_of(own)]))
            })
        })
    }

    /// On both engines. A hunt of an earlier version kept none.
    fn all_sightings(&self, signature: &str) -> Option<Sightings> {
        let mut each = self.by_engine().filter_map(|figures| figures.sightings.get(signature));
        let mut all = each.next()?.clone();
        each.for_each(|more| all.fatal_lines.extend(more.fatal_lines.iter().cloned()));
        Some(all)
    }

    /// The runs that failed, in the episodes up to each run's first sighting. A plan with no faults has only its runs.
    pub(crate) fn rate_of(&self, signature: &str) -> FailureRate {
        let failed = self.failures.get(signature).copied().unwrap_or(0);
        let later_episodes = self.sightings.get(signature).map_or(0, |it| it.later_episodes);
        let mut all = Uncounted { runs: self.runs, episodes: self.episodes };
        all.add(self.uncounted);
        FailureRate { failed, tries: all.episodes.saturating_sub(later_episodes).max(all.runs).max(failed) }
    }
}

fn new_fatal_line(before: &Sightings, now: &Sightings) -> Option<String> {
    let line = now.fatal_lines.difference(&before.fatal_lines).next()?;
    Some(format!("a node that did not recover logged \"{line}\", which none did before"))
}

fn higher_rate([before, now]: [FailureRate; 2]) -> Option<String> {
    (now.is_times(RATE_FACTOR, before) && now.chance_beside(before) < RATE_CHANCE).then(|| {
        format!(
            "it showed in {} of {} episodes, and before in {} of {}",
            now.failed, now.tries, before.failed, before.tries
        )
    })
}

fn new_circumstances(before: &Sightings, now: &Sightings) -> Option<String> {
    let cases =
        Circumstance::ALL.into_iter().flat_map(|circumstance| [(circumstance, false), (circumstance, true)]);
    let surprises = cases.filter_map(|(circumstance, holds)| {
        let [before, now] = [&before.usual, &now.evidence]
            .map(|sample| FailureRate { failed: sample.count(circumstance, holds), tries: sample.size });
        let surprise = -now.chance_beside(before).ln() * if holds { WEIGHT_OF_PRESENCE } else { 1.0 };
        now.is_times(SHARE_FACTOR, before).then_some((surprise, circumstance.phrase(holds), before, now))
    });
    let surprises: Vec<_> = surprises.collect();
    let (_, phrase, before, now) = surprises.iter().max_by(|a, b| a.0.total_cmp(&b.0))?;
    (surprises.iter().map(|it| it.0).sum::<f64>() > MAX_SURPRISE).then(|| {
        format!(
            "it showed {phrase} in {} of {} sightings, and before in {} of {}",
            now.failed, now.tries, before.failed, before.tries
        )
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::sightings::Sample;

    /// A bug whose sightings have each of `Circumstance::ALL` with these chances, the same for a whole episode.
    fn seen(chances: [f64; 5], episodes: u64, rng: &mut ChaCha8Rng) -> Sightings {
        let mut all = Sightings::default();
        for _ in 0..episodes {
            let held =
                Circumstance::ALL.into_iter().zip(chances).filter(|(_, chance)| rng.random_bool(*chance));
            let held: Vec<_> = held.collect();
            let keys = rng.random_range(1..=3);
            let sample = |size| Sample { size, with: held.iter().map(|(it, _)| (*it, size)).collect() };
            all.add(&Sightings {
                usual: sample(keys),
                evidence: sample(keys.min(2)),
                ..Sightings::default()
            });
        }
        all
    }

    const DEPOSED_LEADER: [f64; 5] = [0.96, 0.98, 0.0, 1.0, 0.99];
    const CACHE_RACE: [f64; 5] = [0.23, 0.38, 0.0, 0.62, 0.27];
    const LOST_AT_RESTART: [f64; 5] = [1.0, 1.0, 1.0, 0.67, 1.0];

    fn stops_of_1000(base: [f64; 5], commit: [f64; 5], episodes: u64) -> usize {
        let rng = &mut ChaCha8Rng::seed_from_u64(episodes);
        (0..1000)
            .filter(|_| new_circumstances(&seen(base, episodes, rng), &seen(commit, episodes, rng)).is_some())
            .count()
    }

    #[test]
    fn an_unchanged_bug_keeps_its_circumstances_19_times_of_20_whatever_the_sample() {
        for bug in [DEPOSED_LEADER, CACHE_RACE, LOST_AT_RESTART, [0.5; 5], [0.9; 5]] {
            for episodes in [1, 2, 4, 10, 30, 300] {
                let stops = stops_of_1000(bug, bug, episodes);
                assert!(stops <= 50, "{stops} of 1,000 for {bug:?} in {episodes} episodes");
            }
        }
    }

    #[test]
    fn a_bug_that_needs_other_faults_is_new() {
        for (base, commit) in [
            (DEPOSED_LEADER, CACHE_RACE),
            (DEPOSED_LEADER, LOST_AT_RESTART),
            (LOST_AT_RESTART, DEPOSED_LEADER),
        ] {
            let stops = stops_of_1000(base, commit, 12);
            assert!(stops >= 950, "{stops} of 1,000 for {commit:?} after {base:?}");
        }
    }

    #[test]
    fn a_rate_must_rise_both_threefold_and_beyond_chance() {
        let is_new = |before: (u64, u64), now: (u64, u64)| {
            higher_rate([before, now].map(|(failed, tries)| FailureRate { failed, tries })).is_some()
        };
        assert!(is_new((1, 100), (4, 12)));
        assert!(
            !is_new((1, 10), (2, 4)) && !is_new((1000, 10_000), (2000, 10_000)) && !is_new((4, 12), (1, 100))
        );
    }

    #[test]
    fn a_stuck_node_with_another_fatal_line_is_new() {
        let with = |lines: &[&str]| Sightings {
            fatal_lines: lines.iter().map(|it| it.to_string()).collect(),
            ..Sightings::default()
        };
        let base = with(&["panic bad checksum", "fatal no space"]);
        assert_eq!(new_fatal_line(&base, &with(&["fatal no space"])), None);
        assert!(
            new_fatal_line(&base, &with(&["fatal no space", "panic log hole"]))
                .unwrap()
                .contains("panic log hole")
        );
    }
}
