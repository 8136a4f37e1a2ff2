//! What a store does, as learned from the traces in a journal: which events it has, what provokes each, and in what order
//! they come.
//!
//! Nothing here reads an event's words, so it holds for any store. The search aims by it and the result reports it, and
//! neither takes part in a verdict.

mod all_runs;
mod cause;
mod report;
mod sequence;
mod task;

use std::collections::BTreeMap;
use std::iter::repeat;
use std::time::Duration;

use history::NodeId;
use plan::FaultKind;
use serde::{Deserialize, Serialize};

pub use self::all_runs::AllRuns;
pub use self::cause::Cause;
use self::cause::Disturbances;
pub use self::report::{Transition, TransitionStep};
use self::sequence::Links;
pub use self::task::Task;
use self::task::Tasks;
use crate::events::{LEADER_CHANGE, PLACEMENT_CHANGE};
use crate::journal::Episode;

/// The rate of a kind in all of the load counts for this much calm time.
const PRIOR_CALM: Duration = Duration::from_secs(3);
/// What provokes a kind is tracked until it has occurred this often.
const RARE: u64 = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Behaviour {
    pub kinds: BTreeMap<String, Occurrences>,
    /// The kinds that occur all the time, such as the write and the sync of a log.
    pub routine: Vec<String>,
    watched: Duration,
    /// The part of that time in which no fault was in force or had just been.
    calm: Duration,
    /// How many faults of each kind there have been.
    #[serde(default)]
    faults: BTreeMap<FaultKind, u64>,
    links: Links,
    tasks: Tasks,
    #[serde(skip)]
    disturbances: Disturbances,
    #[serde(skip)]
    leaders: BTreeMap<usize, NodeId>,
}

/// How often one kind of event has occurred.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Occurrences {
    pub by_cause: BTreeMap<Cause, u64>,
    pub on_leaders: u64,
    /// While no fault was in force or had just been.
    pub in_calm: u64,
    /// While a fault of each kind was in force, or had just been. Only a kind's first occurrences are counted.
    #[serde(default)]
    after: BTreeMap<FaultKind, u64>,
}

impl Occurrences {
    pub fn total(&self) -> u64 {
        self.by_cause.values().fold(0, |total, count| total.saturating_add(*count))
    }

    pub fn by(&self, cause: Cause) -> u64 {
        self.by_cause.get(&cause).copied().unwrap_or_default()
    }
}

impl Behaviour {
    pub fn observe(&mut self, episode: &Episode) {
        if !episode.routine_events.is_empty() {
            self.routine.clone_from(&episode.routine_events);
        }
        self.disturbances.add(episode);
        let confirmed = episode.faults.iter().filter(|each| each.is_confirmed());
        add_all(&mut self.faults, confirmed.map(|each| (each.fault.kind(), 1)));
        let mut changes = episode.leader_changes.iter().peekable();
        if let Some(trace) = &episode.trace {
            let mut sightings: Vec<_> = trace.sightings().collect();
            for sighting in &sightings {
                while let Some(change) = changes.next_if(|change| change.at.0 <= sighting.at.0) {
                    self.leaders.insert(change.shard, change.to);
                }
                let seen = self.kinds.entry(sighting.kind.to_owned()).or_default();
                *seen.by_cause.entry(self.disturbances.cause_of(sighting)).or_default() += 1;
                seen.on_leaders += u64::from(self.leaders.values().any(|leader| *leader == sighting.node));
                seen.in_calm += u64::from(self.disturbances.is_calm_at(sighting.at));
                match seen.total() {
                    ..=RARE => add_all(
                        &mut seen.after,
                        self.disturbances.kinds_at(sighting.at).into_iter().zip(repeat(1)),
                    ),
                    _ => seen.after.clear(),
                }
            }
            // The adapter shows a change only some time after it.
            sightings.retain(|each| ![LEADER_CHANGE, PLACEMENT_CHANGE].contains(&each.kind));
            self.watched += trace.during.until.since(trace.during.from);
            self.calm += self.disturbances.calm_in(trace.during);
            self.links.observe(&sightings);
            self.tasks.observe(trace.during, &sightings, &self.disturbances);
        }
        self.leaders.extend(changes.map(|change| (change.shard, change.to)));
    }

    /// Adds what another run has shown of the same build.
    pub fn merge(&mut self, other: Behaviour) {
        for (kind, theirs) in other.kinds {
            let ours = self.kinds.entry(kind).or_default();
            add_all(&mut ours.by_cause, theirs.by_cause);
            add_all(&mut ours.after, theirs.after);
            ours.on_leaders = ours.on_leaders.saturating_add(theirs.on_leaders);
            ours.in_calm = ours.in_calm.saturating_add(theirs.in_calm);
        }
        if !other.routine.is_empty() {
            self.routine = other.routine;
        }
        self.watched = self.watched.saturating_add(other.watched);
        self.calm = self.calm.saturating_add(other.calm);
        add_all(&mut self.faults, other.faults);
        self.links.merge(other.links);
        self.tasks.merge(other.tasks);
    }

    /// Keeps only the `most` frequent kinds, and of their links only those that may yet join a transition.
    pub fn condense(&mut self, most: usize) {
        let mut kinds = Vec::from_iter(std::mem::take(&mut self.kinds));
        kinds.sort_by_key(|(_, seen)| std::cmp::Reverse(seen.total()));
        self.kinds.extend(kinds.into_iter().take(most));
        self.links.condense(|kind| self.kinds.get(kind).map(Occurrences::total));
        self.tasks.condense(|kind| self.kinds.contains_key(kind));
    }

    /// How many times a second the store, left alone under load, has this kind of event on any of its nodes.
    ///
    /// A run has little calm time, so this begins as the rate in all of it. That overrates what faults provoke on other
    /// nodes, such as elections. But a wait for those in vain is calm time, and so corrects the rate.
    pub fn rate_of(&self, kind: &str) -> f64 {
        let Some(seen) = self.kinds.get(kind) else { return 0.0 };
        let prior = seen.by(Cause::Load) as f64 * PRIOR_CALM.div_duration_f64(self.watched.max(PRIOR_CALM));
        (seen.in_calm as f64 + prior) / (self.calm + PRIOR_CALM).as_secs_f64()
    }

    /// How many times a second it has occurred, whatever provoked it.
    pub fn rate_under_faults_of(&self, kind: &str) -> f64 {
        self.kinds.get(kind).map_or(0, Occurrences::total) as f64 / self.watched.as_secs_f64().max(1.0)
    }

    /// Of the ways to lose a node that have come before most occurrences of this `kind`, the one that has been used least.
    pub fn provocation_of(&self, kind: &str) -> Option<FaultKind> {
        let seen = self.kinds.get(kind).filter(|seen| seen.in_calm == 0)?;
        let usual = seen.after.iter().filter(|(fault, times)| {
            (fault.stops_node() || **fault == FaultKind::Partition) && **times > seen.total() / 2
        });
        usual.map(|(fault, _)| *fault).min_by_key(|fault| self.faults.get(fault))
    }

    /// Whether one of the two kinds often follows the other on the same node.
    pub fn share_a_node(&self, one: &str, other: &str) -> bool {
        let rarer =
            [one, other].map(|kind| self.kinds.get(kind).map_or(0, Occurrences::total)).into_iter().min();
        self.links.on_one_node(one, other).max(self.links.on_one_node(other, one)) > rarer.unwrap_or(0) / 2
    }

    /// The kinds that are not routine, grouped into transitions. Each has its mean time since the first of its group.
    pub fn sequences(&self) -> Vec<Vec<(&str, Duration)>> {
        let kinds = self.kinds.iter().filter(|(kind, _)| !self.routine.contains(kind));
        self.links.sequences(&kinds.map(|(kind, seen)| (kind.as_str(), seen.total())).collect())
    }

    /// The latest tasks with this cause, oldest first.
    pub fn tasks(&self, cause: Cause) -> impl Iterator<Item = &Task> {
        self.tasks.of(cause)
    }
}

fn add_all<K: Ord>(totals: &mut BTreeMap<K, u64>, counts: impl IntoIterator<Item = (K, u64)>) {
    for (key, count) in counts {
        let total = totals.entry(key).or_default();
        *total = total.saturating_add(count);
    }
}
