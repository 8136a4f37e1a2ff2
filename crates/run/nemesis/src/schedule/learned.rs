//! What runs have learned of a store and tried on it, for later runs to begin from.
//!
//! It reaches the nemesis as text in the plan, so a successor and a repeated run begin from the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Plan, Prior};
use results::journal::Episode;
use serde::{Deserialize, Serialize};

use super::choices::Tally;
use super::knowledge::{Knowledge, whole_milliseconds};
use super::transitions::Transitions;

/// A run's plan is one value in etcd, which by default takes 1.5 MiB. A kind of event needs about 2 kB.
const MAX_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Learned {
    /// The digests of the build that it was last learned from.
    build: BTreeMap<String, String>,
    pub(super) election: Option<Duration>,
    pub(super) choices: Tally,
    pub(super) events: BTreeSet<String>,
    pub(super) routine_events: Vec<String>,
    pub(super) transitions: Transitions,
}

impl Learned {
    /// What `plan` was given to begin from. The search only sets the order of faults, so text that can't be read is ignored.
    pub(super) fn of(plan: &Plan) -> Learned {
        let learned: Learned = serde_json::from_str(&plan.faults.prior.learned).unwrap_or_default();
        let election = learned.election.filter(|election| *election <= plan.store.ready.heal);
        Learned { election, ..learned }.for_build_of(plan)
    }

    /// Another build may have other timeouts, files and log lines, and has yet to be tried at any of them.
    fn for_build_of(self, plan: &Plan) -> Learned {
        match plan.store.build_digests() {
            build if build == self.build => self,
            build => Learned { build, choices: self.choices, ..Learned::default() },
        }
    }

    /// Adds the `episodes` of a finished run of `plan`.
    pub fn add(&mut self, plan: &Plan, episodes: &[Episode]) {
        *self = std::mem::take(self).for_build_of(plan);
        let mut knowledge = Knowledge::new(self.election, self);
        for episode in episodes.iter().filter(|episode| episode.ending.is_some()) {
            knowledge.observe(episode);
            self.transitions.observe(episode);
        }
        self.election = knowledge.measured_election_time().map(whole_milliseconds);
        (self.choices, self.events, self.routine_events) =
            (knowledge.choices, knowledge.events, knowledge.routine_events);
    }

    /// Passes on as much as fits in a plan.
    pub fn pass_to(&self, prior: &mut Prior) {
        let less = Learned { transitions: Transitions::default(), ..self.clone() };
        let least = Learned { events: BTreeSet::new(), ..less.clone() };
        let mut texts = [self, &less, &least].into_iter().filter_map(|part| serde_json::to_string(part).ok());
        if let Some(text) = texts.find(|text| text.len() <= MAX_BYTES).filter(|_| *self != Learned::default())
        {
            prior.learned = text;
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
