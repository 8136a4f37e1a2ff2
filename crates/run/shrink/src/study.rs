//! Chooses the next experiment on a failed simulated run. It does no I/O: the caller makes the runs.
//!
//! Each free job gets the first of these that applies:
//!
//! 1. The run without one fault, and with no other change. The latest faults go first.
//! 2. A new seed from a moment between the last that has left the failure in doubt and the first that has not. A failure that
//!    is certain stays so, which allows a bisection. One run that passes settles a moment, and a few that fail do so for now.
//! 3. New seeds with and without a fault that is still undecided, in ever larger samples.
//! 4. New seeds from evenly spaced moments, and then from the middle of the steepest rise, since a race may first only
//!    make the failure likely.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, Time};
use results::FailureRate;
use results::experiments::{Chance, Experiments, Finding, RUNS_FOR_CERTAINTY, TestedFault};

/// The supervisor's timers are due at whole milliseconds.
const MILLISECOND: i64 = 1_000_000;
/// Two moments that are this close have none tested between them.
const RESOLUTION: Duration = Duration::from_millis(2);
const MAX_FAULTS: usize = 40;
/// A bisection goes on after so many runs from a moment have all failed.
const RUNS_TO_BISECT: u64 = 3;
/// Six failures of six against none of six is the least that shows a fault to have mattered.
const SAMPLE_SIZES: [u64; 3] = [6, 12, 24];
const EVEN_MOMENTS: i64 = 5;
const RUNS_OF_A_MOMENT: u64 = 6;
/// The chance must rise by this much between two moments for any to be tested between them.
const STEEP: f64 = 0.5;

/// One of the run's faults.
#[derive(Clone, Debug)]
pub struct Suspect {
    /// Its episode's place in the journal, and its own in the script.
    pub step: (usize, usize),
    pub description: String,
    pub during: Interval,
}

/// A run that parts from the original at a moment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Branch {
    pub from: Time,
    pub has_new_seed: bool,
    /// As [`Suspect::step`].
    pub without: Option<(usize, usize)>,
}

pub struct Study {
    /// From the start of the load until the failure had shown, in milliseconds.
    span: (i64, i64),
    /// By millisecond.
    moments: BTreeMap<i64, Sample>,
    faults: Vec<Omission>,
    untested_faults: usize,
}

struct Omission {
    suspect: Suspect,
    same_seed: Sample,
    new_seeds: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    rate: FailureRate,
    under_way: u64,
}

impl Sample {
    fn begun(self) -> u64 {
        self.rate.tries + self.under_way
    }

    fn has_passed(self) -> bool {
        self.rate.failed < self.rate.tries
    }

    fn share(self) -> f64 {
        self.rate.failed as f64 / self.rate.tries.max(1) as f64
    }
}

impl Omission {
    /// The last whole millisecond before the fault.
    fn moment(&self) -> i64 {
        (self.suspect.during.from.0 - 1).div_euclid(MILLISECOND)
    }

    fn branch(&self, has_new_seed: bool) -> Branch {
        Branch { has_new_seed, without: Some(self.suspect.step), ..reseeded(self.moment()) }
    }
}

fn reseeded(moment: i64) -> Branch {
    Branch { from: Time(moment * MILLISECOND), has_new_seed: true, without: None }
}

impl Study {
    /// The `span` is from the start of the load until the failure had shown, and has these `suspects`.
    pub fn new(span: Interval, mut suspects: Vec<Suspect>) -> Study {
        suspects.sort_by_key(|suspect| suspect.during.from.0);
        let untested_faults = suspects.len().saturating_sub(MAX_FAULTS);
        let omission =
            |suspect| Omission { suspect, same_seed: Sample::default(), new_seeds: Sample::default() };
        let faults: Vec<_> = suspects.into_iter().skip(untested_faults).map(omission).collect();
        let start = faults.iter().map(Omission::moment).fold(span.from.0.div_euclid(MILLISECOND), i64::min);
        let span = (start, start.max(span.until.0.div_euclid(MILLISECOND) + 1));
        Study { span, moments: BTreeMap::new(), faults, untested_faults }
    }

    /// Begins from what `earlier` experiments on the same run have shown.
    pub fn resume(&mut self, earlier: &Experiments) {
        let sample = |rate| Sample { rate, under_way: 0 };
        self.moments
            .extend(earlier.chances.iter().map(|chance| (chance.at.0 / MILLISECOND, sample(chance.rate))));
        for (fault, tested) in self.faults.iter_mut().zip(&earlier.faults) {
            let same_seed = tested
                .failed_with_the_same_seed
                .map(|failed| FailureRate { failed: failed.into(), tries: 1 });
            (fault.same_seed, fault.new_seeds) =
                (sample(same_seed.unwrap_or_default()), sample(tested.without));
        }
    }

    /// `None` if no run is of use, or none until one that is under way has ended.
    pub fn propose(&mut self) -> Option<Branch> {
        let untried = self.faults.iter().rfind(|fault| fault.same_seed.begun() == 0);
        let branch = (untried.map(|fault| fault.branch(false)))
            .or_else(|| self.to_bisect().map(reseeded))
            .or_else(|| self.to_compare())
            .or_else(|| self.to_plot().map(reseeded))?;
        self.sample_of(branch).under_way += 1;
        Some(branch)
    }

    /// Records whether a run showed the failure. `None` for one that is no evidence.
    pub fn observe(&mut self, branch: Branch, has_failed: Option<bool>) {
        let Sample { rate, under_way } = self.sample_of(branch);
        *under_way -= 1;
        rate.tries += u64::from(has_failed.is_some());
        rate.failed += u64::from(has_failed == Some(true));
    }

    /// All but what identifies the run.
    pub fn experiments(&self) -> Experiments {
        let chance =
            |(&moment, sample): (&i64, &Sample)| Chance { at: reseeded(moment).from, rate: sample.rate };
        let of_faults = self.faults.iter().flat_map(|fault| [&fault.same_seed, &fault.new_seeds]);
        Experiments {
            chances: self.moments.iter().filter(|(_, sample)| sample.rate.tries > 0).map(chance).collect(),
            faults: self.faults.iter().map(|fault| self.tested(fault)).collect(),
            untested_faults: self.untested_faults,
            runs: self.moments.values().chain(of_faults).map(|sample| sample.rate.tries).sum(),
            ..Experiments::default()
        }
    }

    fn tested(&self, fault: &Omission) -> TestedFault {
        TestedFault {
            fault: fault.suspect.description.clone(),
            begun: fault.suspect.during.from,
            until: fault.suspect.during.until,
            failed_with_the_same_seed: (fault.same_seed.rate.tries > 0)
                .then(|| !fault.same_seed.has_passed()),
            with: self.at(fault.moment()).rate,
            without: fault.new_seeds.rate,
        }
    }

    fn at(&self, moment: i64) -> Sample {
        self.moments.get(&moment).copied().unwrap_or_default()
    }

    fn sample_of(&mut self, Branch { from, has_new_seed, without }: Branch) -> &mut Sample {
        match self.faults.iter_mut().find(|fault| Some(fault.suspect.step) == without) {
            Some(fault) if has_new_seed => &mut fault.new_seeds,
            Some(fault) => &mut fault.same_seed,
            None => self.moments.entry(from.0 / MILLISECOND).or_default(),
        }
    }

    fn to_bisect(&self) -> Option<i64> {
        let (start, end) = self.span;
        let doubtful =
            self.moments.iter().rfind(|(_, sample)| sample.has_passed()).map(|(&moment, _)| moment);
        let later = self.moments.range(doubtful.map_or(i64::MIN, |moment| moment + 1)..);
        let first_sure = later.clone().find(|(_, sample)| sample.rate.tries >= RUNS_TO_BISECT);
        let sure = first_sure.map_or(end, |(&moment, _)| moment);
        let (next, runs) = match doubtful {
            None if sure > start => (start, RUNS_TO_BISECT),
            None => (start, RUNS_FOR_CERTAINTY),
            Some(doubtful) if doubtful >= end => return None,
            Some(doubtful) if sure - doubtful <= RESOLUTION.as_millis() as i64 => (sure, RUNS_FOR_CERTAINTY),
            Some(doubtful) => (doubtful.midpoint(sure), RUNS_TO_BISECT),
        };
        (self.at(next).begun() < runs).then_some(next)
    }

    fn to_compare(&self) -> Option<Branch> {
        let next = |size: u64, fault: &Omission| {
            let (with, without) = (self.at(fault.moment()), fault.new_seeds);
            // The samples are compared only at their full sizes, since each look is a chance of a wrong finding.
            let done = SAMPLE_SIZES.iter().rfind(|&&done| done <= with.rate.tries.min(without.rate.tries));
            let is_alike = without.rate.failed > 0 && 2.0 * without.share() >= with.share();
            let has_mattered = self.tested(fault).finding() == Finding::Mattered;
            let is_decided = done == Some(&without.begun()) && (is_alike || has_mattered);
            let is_due = SAMPLE_SIZES.iter().all(|&smaller| smaller >= size || done >= Some(&smaller));
            match fault.same_seed.has_passed() && is_due && !is_decided {
                true if with.begun() < size => Some(reseeded(fault.moment())),
                true if without.begun() < size => Some(fault.branch(true)),
                _ => None,
            }
        };
        SAMPLE_SIZES.into_iter().find_map(|size| self.faults.iter().rev().find_map(|fault| next(size, fault)))
    }

    fn to_plot(&self) -> Option<i64> {
        let (start, end) = self.span;
        let doubtful = *self.moments.iter().rfind(|(_, sample)| sample.has_passed())?.0;
        let even = (0..EVEN_MOMENTS).map(|index| start + (end - start) * index / EVEN_MOMENTS);
        let mut wanted =
            even.filter(|&moment| moment < doubtful).chain(self.moments.range(..=doubtful).map(|it| *it.0));
        if let Some(moment) = wanted.find(|&moment| self.at(moment).begun() < RUNS_OF_A_MOMENT) {
            return Some(moment);
        }
        let earlier = Vec::from_iter(self.moments.range(..=doubtful));
        let rise = |pair: &&[(&i64, &Sample)]| pair[1].1.share() - pair[0].1.share();
        let steepest =
            earlier.windows(2).max_by(|a, b| rise(a).total_cmp(&rise(b))).filter(|it| rise(it) >= STEEP)?;
        let (before, after) = (*steepest[0].0, *steepest[1].0);
        let is_known = earlier.iter().all(|(_, sample)| sample.under_way == 0);
        match after - before > RESOLUTION.as_millis() as i64 {
            true => is_known.then(|| before.midpoint(after)),
            false => [before, after].into_iter().find(|&moment| self.at(moment).begun() < RUNS_FOR_CERTAINTY),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SEEDS: u64 = 200;

    fn at(millis: i64) -> Time {
        Time(millis * MILLISECOND)
    }

    /// A run that failed after 10 s, with a fault at each of the seconds 1 to 8.
    fn study(seed: u64, jobs: usize, chance: impl Fn(Branch) -> f64) -> Experiments {
        let suspect = |second: usize| {
            let during = Interval { from: at(1000 * second as i64), until: at(1000 * second as i64 + 500) };
            Suspect { step: (second, 0), description: second.to_string(), during }
        };
        let mut study =
            Study::new(Interval { from: at(0), until: at(10_000) }, (1..=8).map(suspect).collect());
        let (mut rng, mut running) = (SmallRng::seed_from_u64(seed), Vec::new());
        loop {
            running.extend(std::iter::from_fn(|| study.propose()).take(jobs - running.len()));
            if running.is_empty() {
                return study.experiments();
            }
            let branch = running.swap_remove(rng.random_range(0..running.len()));
            study.observe(branch, Some(rng.random_bool(chance(branch))));
        }
    }

    fn blamed(experiments: &Experiments) -> Vec<&str> {
        let mattered = experiments.faults.iter().filter(|fault| fault.finding() == Finding::Mattered);
        mattered.map(|fault| fault.fault.as_str()).collect()
    }

    #[test]
    fn the_needed_fault_and_the_moment_of_a_race_are_found() {
        let chance = |branch: Branch| match branch.without {
            Some((3, _)) => 0.0,
            _ if branch.from.0 >= at(3217).0 => 1.0,
            _ => 0.55,
        };
        let is_right = |&seed: &u64| {
            let found = study(seed, 1 + seed as usize % 8, chance);
            let certainty = found.certainty().unwrap();
            let (after, by) = (certainty.after.unwrap().at, certainty.by.at);
            blamed(&found) == ["3"] && after.0 < at(3217).0 && (at(3217).0..=at(3219).0).contains(&by.0)
        };
        let right = (0..SEEDS).filter(is_right).count() as u64;
        assert!(right >= SEEDS * 9 / 10, "{right}");
    }

    /// Leaving out any fault loses the failure, as any other change would.
    #[test]
    fn no_fault_is_blamed_for_a_race_that_needs_none() {
        for rate in [0.02, 0.2, 0.5] {
            let chance = |branch: Branch| if branch.from.0 >= at(9000).0 { 1.0 } else { rate };
            let wrong: usize = (0..SEEDS).map(|seed| blamed(&study(seed, 8, chance)).len()).sum();
            assert!(wrong as u64 <= 8 * SEEDS / 100, "{wrong} of {} faults at a rate of {rate}", 8 * SEEDS);
        }
    }

    #[test]
    fn a_failure_that_needs_only_its_faults_is_certain_from_the_start() {
        let found = study(0, 8, |branch| f64::from(!matches!(branch.without, Some((2 | 5, _)))));
        let certainty = found.certainty().unwrap();
        assert_eq!((blamed(&found), certainty.after, certainty.by.at), (vec!["2", "5"], None, at(0)));
        assert!(found.runs <= 50, "{}", found.runs);
    }

    #[test]
    fn a_race_that_only_makes_the_failure_likely_is_the_steepest_rise() {
        let chance = |branch: Branch| match branch.from.0 / MILLISECOND {
            ..2400 => 0.02,
            2400..9500 => 0.8,
            _ => 1.0,
        };
        let is_right = |&seed: &u64| {
            let rise = study(seed, 8, chance).steepest_rise();
            rise.is_some_and(|[before, after]| {
                before.at.0 < at(2400).0 && (at(2400).0..=at(2410).0).contains(&after.at.0)
            })
        };
        let right = (0..SEEDS).filter(is_right).count() as u64;
        assert!(right >= SEEDS * 7 / 10, "{right}");
    }

    #[test]
    fn a_failure_that_never_recurs_is_never_certain_and_blames_nothing() {
        let found = study(0, 8, |_| 0.0);
        assert_eq!((found.certainty(), blamed(&found)), (None, Vec::new()));
    }
}
