//! What runs have learned of a store and tried on it, for later runs to begin from.
//!
//! It reaches the nemesis as text in the plan, so a successor and a repeated run begin from the same.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::time::Duration;

use plan::{Plan, Prior};
use results::journal::Episode;
use results::transitions::{AllRuns, Transition};
use serde::{Deserialize, Serialize};

use super::choices::Tally;
use super::knowledge::{Knowledge, whole_milliseconds};
use super::transitions::Transitions;

/// A run's plan is one value in etcd, which by default takes 1.5 MiB. A kind of event needs about 2 kB, or 500 bytes
/// once it is condensed.
const MAX_BYTES: usize = 256 << 10;
const MAX_KINDS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Learned {
    /// The digests of the build that it was last learned from.
    build: BTreeMap<String, String>,
    pub(super) election: Option<Duration>,
    pub(super) choices: Tally,
    /// Those of runs with one node, which can draw only a few families. In a cluster's tally they would use up the share of those.
    choices_alone: Tally,
    pub(super) events: BTreeSet<String>,
    pub(super) routine_events: Vec<String>,
    pub(super) transitions: Transitions,
    covered: AllRuns,
}

impl Learned {
    /// What `plan` was given to begin from. The search only sets the order of faults, so text that can't be read is ignored.
    pub(super) fn of(plan: &Plan) -> Learned {
        let learned: Learned = serde_json::from_str(&plan.faults.prior.learned).unwrap_or_default();
        let election = learned.election.filter(|election| *election <= plan.store.ready.heal);
        Learned { election, ..learned }.for_build(plan.store.build_digests()).swapped_if_alone(plan)
    }

    /// Exchanges the two tallies if `plan` has one node, since a run reads and writes only `choices`.
    fn swapped_if_alone(mut self, plan: &Plan) -> Learned {
        if plan.store.nodes == 1 {
            std::mem::swap(&mut self.choices, &mut self.choices_alone);
        }
        self
    }

    /// Another build may have other timeouts, files and log lines, and has yet to be tried at any of them. A transition
    /// is no longer reported once a whole build has gone by without it.
    fn for_build(mut self, build: BTreeMap<String, String>) -> Learned {
        if build == self.build {
            return self;
        }
        let is_current =
            |each: &Transition| each.steps.iter().any(|step| self.transitions.has_seen(&step.event));
        self.covered.transitions.retain(is_current);
        let Learned { choices, choices_alone, covered, .. } = self;
        Learned { build, choices, choices_alone, covered, ..Learned::default() }
    }

    /// What the `episodes` of one finished run of `plan` add to a corpus.
    pub fn of_run(plan: &Plan, episodes: &[Episode]) -> Learned {
        let (mut knowledge, mut transitions) = (Knowledge::default(), Transitions::default());
        for episode in episodes.iter().filter(|episode| episode.ending.is_some()) {
            knowledge.observe(episode);
            transitions.observe(episode);
        }
        Learned {
            build: plan.store.build_digests(),
            election: knowledge.measured_election_time().map(whole_milliseconds),
            choices: knowledge.choices,
            choices_alone: Tally::default(),
            events: knowledge.events,
            routine_events: knowledge.routine_events,
            transitions,
            covered: AllRuns::of_one(Transition::all_in(episodes)),
        }
        .swapped_if_alone(plan)
    }

    /// Counts are added, in whatever order the runs come. Of the store's timing and build, the `later` one's are kept.
    pub fn merge(&mut self, later: Learned) {
        *self = std::mem::take(self).for_build(later.build);
        self.election = later.election.or(self.election);
        self.choices.merge(later.choices);
        self.choices_alone.merge(later.choices_alone);
        self.events.extend(later.events);
        if !later.routine_events.is_empty() {
            self.routine_events = later.routine_events;
        }
        self.transitions.merge(later.transitions);
        self.covered.merge(later.covered);
    }

    /// Adds the `episodes` of a finished run of `plan`.
    pub fn add(&mut self, plan: &Plan, episodes: &[Episode]) {
        self.merge(Learned::of_run(plan, episodes));
    }

    pub fn covered(&self) -> &AllRuns {
        &self.covered
    }

    /// Passes on as much as fits in a plan. The rarest kinds of event are left out first.
    pub fn pass_to(&self, prior: &mut Prior) {
        if *self == Learned::default() {
            return;
        }
        prior.covered = serde_json::to_string(&self.covered).unwrap_or_default();
        let mut part = Learned { covered: AllRuns::default(), ..self.clone() };
        let mut limits = successors(Some(MAX_KINDS), |&kinds| (kinds > 0).then_some(kinds * 2 / 3));
        loop {
            match (serde_json::to_string(&part), limits.next()) {
                (Ok(text), _) if text.len() <= MAX_BYTES => return prior.learned = text,
                (_, None) => return,
                (_, Some(kinds)) => part.transitions.condense(kinds),
            }
            part.events.retain(|kind| part.transitions.has_seen(kind) || part.routine_events.contains(kind));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_with_very_many_kinds_of_event_passes_on_the_rest() {
        let events = (0..MAX_BYTES / 100).map(|kind| format!("log: {kind:100}")).collect();
        let (election, mut prior) = (Some(Duration::from_secs(1)), Prior::default());
        Learned { events, election, ..Learned::default() }.pass_to(&mut prior);
        assert_eq!(
            serde_json::from_str(&prior.learned).ok(),
            Some(Learned { election, ..Learned::default() })
        );
    }
}
