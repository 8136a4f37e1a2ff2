//! The choices that describe an episode, and how often each combination of them has been tried.
//!
//! A run has a few dozen episodes, so independent draws would repeat some combinations and miss others. Each choice
//! therefore takes the value that is furthest behind its weight: alone, paired with each of the earlier choices that it
//! interacts with, and with each two of those. That builds a covering array one row at a time, as AETG does. One try of
//! a combination may miss a race, so the array is never finished, and the weights say how often a value comes back.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use plan::Script;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// How much a value's use counts alone, in a pair and in a triple. Pairs are covered first.
const STRENGTHS: [f64; 3] = [1.0, 1.0, 0.3];
/// A value begins each run with up to this many uses, so that seeds differ in their order. If that were drawn afresh for each
/// choice, a rare value would soon be lucky, and short runs would be full of rare values.
const HEAD_START: f64 = 1.0;
/// Up to this many more are drawn for each choice.
const NOISE: f64 = 0.3;
/// Every count is halved when one reaches this, or a value that has only now become possible would take every turn.
const MAX_USES: u32 = 1000;

/// One question about an episode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Axis {
    Family,
    /// How many times the quorum changes.
    Switches,
    /// Whether the leader or a follower leaves the quorum.
    Leaver,
    /// How the first follower is made to lag.
    Lag,
    LagLength,
    /// How a node that leaves the quorum is kept out.
    Absence,
    /// What the first carrier goes through, and which of its links' faults and its disk's that has.
    Prelude,
    LinkFault,
    DiskFailure,
    /// How the last absent nodes return.
    Rejoin,
    /// How many elections in a row are interrupted, and at which of the voter's writes.
    Elections,
    Vote,
    /// Whether nodes that have just recovered are stopped again.
    SecondRestart,
    /// Which file is damaged, and how.
    LogDamage,
    CheckpointDamage,
    /// What a node that returns has to catch up from. This follows from the choices before.
    State,
    /// What happens to a node as it catches up: after a short absence, while a quorum waits for it, or after a long one.
    CatchUp,
    UrgentCatchUp,
    Rebuild,
    /// Which nodes are crashed.
    Victims,
    Crash,
    /// What happens to a node as it starts.
    Start,
    /// The same where there is time for several faults.
    Starts,
    /// What happens to a follower's checkpoints while it serves.
    Task,
    Clock,
    /// Which fault that stops no node is laid over the others.
    Background,
    /// Which file an error is aimed at.
    File,
    /// What a node is doing when an action begins there, and whether its disk is slowed meanwhile.
    Transition,
    Stall,
    /// Which node is away while the load is idle, and what the store meets first afterwards.
    IdleAbsence,
    AfterIdle,
    /// See [`Tally::owes_exposure`].
    OwesExposure,
}

impl Axis {
    const ALL: &[Axis] = {
        use Axis::*;
        &[
            Family,
            Switches,
            Leaver,
            Lag,
            LagLength,
            Absence,
            Prelude,
            LinkFault,
            DiskFailure,
            Rejoin,
            Elections,
            Vote,
            SecondRestart,
            LogDamage,
            CheckpointDamage,
            State,
            CatchUp,
            UrgentCatchUp,
            Rebuild,
            Victims,
            Crash,
            Start,
            Starts,
            Task,
            Clock,
            Background,
            File,
            Transition,
            Stall,
            IdleAbsence,
            AfterIdle,
            OwesExposure,
        ]
    };

    /// The axes whose latest values this one is to be combined with.
    fn interacts_with(self) -> &'static [Axis] {
        use Axis::*;
        match self {
            Family | Switches | State | File | Transition | OwesExposure => &[],
            Stall => &[Transition],
            IdleAbsence => &[],
            AfterIdle => &[IdleAbsence],
            Prelude | LinkFault | DiskFailure | Elections | Vote | LogDamage | CheckpointDamage | Task => &[],
            Lag => &[LagLength],
            LagLength | Victims | SecondRestart | Starts => &[Family],
            Leaver | CatchUp | UrgentCatchUp | Rebuild => &[State],
            Crash => &[State, Victims, LagLength],
            Start => &[Crash],
            Absence => &[Leaver, Crash],
            Rejoin | Clock => &[Absence],
            Background => &[State, Absence],
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    /// By the [`label`] of a choice, followed by those of up to two that it was combined with.
    uses: BTreeMap<String, u32>,
    /// The latest label, by shard. An episode begins in the state that the last one left.
    #[serde(skip)]
    latest: BTreeMap<(usize, Axis), String>,
    /// The run's.
    #[serde(skip)]
    pub seed: u64,
}

/// How a choice is written in [`plan::Script::choices`].
pub(super) fn label(axis: Axis, value: &impl Debug) -> String {
    format!("{axis:?}={value:?}")
}

impl Tally {
    /// Counts the choice with this [`label`]. One that this version does not know is ignored.
    pub fn count(&mut self, shard: usize, label: &str) {
        let Some((name, _)) = label.split_once('=') else { return };
        let Some(axis) = Axis::ALL.iter().copied().find(|axis| format!("{axis:?}") == name) else { return };
        for (combination, _) in self.combinations(shard, axis, label.to_owned()) {
            let uses = self.uses.entry(combination).or_default();
            *uses = uses.saturating_add(1);
        }
        if self.uses[label] >= MAX_USES {
            self.uses.values_mut().for_each(|uses| *uses /= 2);
        }
        self.latest.insert((shard, axis), label.to_owned());
    }

    pub fn merge(&mut self, other: Tally) {
        for (combination, more) in other.uses {
            let uses = self.uses.entry(combination).or_default();
            *uses = uses.saturating_add(more);
        }
        if self.uses.values().any(|uses| *uses >= MAX_USES) {
            self.uses.values_mut().for_each(|uses| *uses /= 2);
        }
    }

    pub fn count_all(&mut self, script: &Script) {
        script.choices.iter().for_each(|label| self.count(script.shard.unwrap_or_default(), label));
    }

    /// The one of the weighted `values` whose combinations are furthest behind. A weight of 0 rules a value out.
    pub fn neediest<T: Debug>(
        &self,
        shard: usize,
        axis: Axis,
        values: impl IntoIterator<Item = (T, f64)>,
        rng: &mut impl Rng,
    ) -> Option<T> {
        let use_by_weight = |(value, weight): (T, f64)| {
            let weighted_uses = |(combination, others): (String, usize)| {
                STRENGTHS[others] * f64::from(self.uses.get(&combination).copied().unwrap_or(0))
            };
            let combinations = self.combinations(shard, axis, label(axis, &value));
            let uses: f64 = combinations.into_iter().map(weighted_uses).sum();
            ((uses + self.head_start(axis, &value) + rng.random_range(0.0..NOISE)) / weight, value)
        };
        let ranked = values.into_iter().filter(|(_, weight)| *weight > 0.0).map(use_by_weight);
        ranked.min_by(|(one, _), (other, _)| one.total_cmp(other)).map(|(_, value)| value)
    }

    fn head_start(&self, axis: Axis, value: &impl Debug) -> f64 {
        let seed = BuildHasherDefault::<DefaultHasher>::default().hash_one((self.seed, label(axis, value)));
        ChaCha8Rng::seed_from_u64(seed).random_range(0.0..HEAD_START)
    }

    /// Whether the shard's last rotation left a follower in a state that took long to reach, and that has yet to lead.
    pub fn owes_exposure(&self, shard: usize) -> bool {
        self.latest.get(&(shard, Axis::OwesExposure)) == Some(&label(Axis::OwesExposure, &true))
    }

    /// Each with the number of other choices in it.
    fn combinations(&self, shard: usize, axis: Axis, label: String) -> Vec<(String, usize)> {
        let mut combinations = vec![(label, 0)];
        for latest in axis.interacts_with().iter().filter_map(|&other| self.latest.get(&(shard, other))) {
            let shorter = combinations.iter().filter(|(_, others)| others + 1 < STRENGTHS.len());
            let longer: Vec<_> =
                shorter.map(|(labels, others)| (format!("{labels} {latest}"), others + 1)).collect();
            combinations.extend(longer);
        }
        combinations
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn rows(seed: u64, count: usize, weights: &[f64]) -> Vec<[usize; 2]> {
        let (mut tally, mut rng) = (Tally { seed, ..Tally::default() }, ChaCha8Rng::seed_from_u64(seed));
        let mut choose = |axis| {
            let value = tally.neediest(0, axis, weights.iter().copied().enumerate(), &mut rng).unwrap();
            tally.count(0, &label(axis, &value));
            value
        };
        (0..count).map(|_| [Axis::Crash, Axis::Start].map(&mut choose)).collect()
    }

    /// Independent draws would cover all 25 pairs in 50 rows for about one seed in 70.
    #[test]
    fn every_pair_is_covered_in_twice_the_fewest_rows_and_seeds_differ_in_order() {
        let runs: BTreeSet<_> = (0..100).map(|seed| rows(seed, 50, &[1.0; 5])).collect();
        assert_eq!(runs.len(), 100);
        assert!(runs.iter().all(|rows| BTreeSet::from_iter(rows).len() == 25));
    }

    #[test]
    fn values_come_back_in_proportion_to_their_weights() {
        let rows = rows(1, 400, &[3.0, 1.0, 0.0]);
        let uses = [0, 1, 2].map(|value| rows.iter().filter(|row| row[1] == value).count());
        assert!(uses[0].abs_diff(300) <= 3 && uses[2] == 0, "{uses:?}");
    }
}
