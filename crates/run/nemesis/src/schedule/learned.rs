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

    pub fn pass_to(&self, prior: &mut Prior) {
        if *self != Learned::default() {
            prior.learned = serde_json::to_string(self).expect("every key is text");
        }
    }
}
