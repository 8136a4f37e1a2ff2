//! Aims faults at what the store does.
//!
//! Most bugs that survive a store's own tests lie between two steps of a transition, in a window of some milliseconds that a
//! fault on a timer all but never meets. [`Behaviour`] learns the transitions from the journal. This module counts which of
//! their steps have met which faults, and aims at the pairs that are missing: by [crash points](crash_points) in the tasks that
//! another script provokes, and by [chains of event-timed faults](chains) in whatever the store begins by itself.
//!
//! See journal/transitions.md for what each part gains.

mod actions;
mod chains;
mod crash_points;
mod effects;
mod haste;
mod needs;
mod steps;
mod targets;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use adapters::Shard;
use history::Interval;
use plan::{FaultKind, Plan, Script};
use rand_chacha::ChaCha8Rng;
use results::journal::{Ending, Episode};
use results::transitions::Behaviour;
use serde::{Deserialize, Serialize};

use self::chains::Chains;
use self::haste::Haste;

pub(super) use self::actions::actions_of_a_node;

pub(super) const SCRIPT_NAME: &str = "disturbed transitions";
const LARGEST_GROUP: u16 = 5;

/// What a script may use, and how quick the store is.
pub(super) struct Setting<'a> {
    pub plan: &'a Plan,
    /// The kinds that may fall on any nodes, for any time.
    pub kinds: &'a [FaultKind],
    pub shards: &'a [Shard],
    pub election: Duration,
}

impl Setting<'_> {
    /// Whether the store has more nodes than one group of replicas needs. Others have little to coordinate without a fault.
    fn can_move_data(&self) -> bool {
        self.shards.len() > 1 || self.plan.store.nodes > LARGEST_GROUP
    }

    /// Whether a fault of this `kind` may fall on any so many nodes. Damage may only if each batch begins with none.
    fn allows(&self, kind: FaultKind, victims: u16) -> bool {
        let store = &self.plan.store;
        let is_repaired = kind.damages_disk() && store.tolerates.repairs && store.groups().len() == 1;
        self.kinds.contains(&kind)
            && (kind != FaultKind::Action || !actions_of_a_node(self.plan).is_empty())
            && store.nodes > 1
            && victims <= store.max_victims(kind)
            && (!store.is_damaged_by(kind) || is_repaired)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Transitions {
    behaviour: Behaviour,
    tries: Tries,
    /// From this run's first episode to its last.
    #[serde(skip)]
    run: Option<Interval>,
    /// The part of that in this module's own episodes.
    #[serde(skip)]
    spent: Duration,
    #[serde(skip)]
    haste: Haste,
    /// How many crash points this run has armed, and how many of them fired.
    #[serde(skip)]
    crash_points: (u32, u32),
}

/// By step and then by what was done there, how often that was confirmed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tries(BTreeMap<String, BTreeMap<String, f64>>);

impl Tries {
    fn of(&self, step: &str, effect: &str) -> f64 {
        self.0.get(step).and_then(|effects| effects.get(effect)).copied().unwrap_or_default()
    }

    fn add(&mut self, step: &str, effect: &str, tries: f64) {
        *self.0.entry(step.to_owned()).or_default().entry(effect.to_owned()).or_default() += tries;
    }
}

impl Transitions {
    pub fn observe(&mut self, episode: &Episode) {
        self.behaviour.observe(episode);
        steps::count_tries(episode, &mut self.tries);
        self.haste.observe(episode);
        self.count_crash_points(episode);
        self.count_timed_action(episode);
        if let Some(Ending::Recovered(at)) = episode.ending {
            let from = self.run.map_or(episode.began, |run| run.from) + episode.idle_time();
            self.run = Some(Interval { from, until: at });
            self.spent += if episode.name == SCRIPT_NAME { at.since(episode.began) } else { Duration::ZERO };
        }
    }

    /// Adds what another run has seen and tried.
    pub fn merge(&mut self, other: Transitions) {
        self.behaviour.merge(other.behaviour);
        for (step, effects) in other.tries.0 {
            effects.into_iter().for_each(|(effect, tries)| self.tries.add(&step, &effect, tries));
        }
    }

    /// Forgets all but the `most` frequent kinds of event.
    pub fn condense(&mut self, most: usize) {
        self.behaviour.condense(most);
        self.tries.0.retain(|step, _| self.behaviour.kinds.contains_key(step));
    }

    pub fn has_seen(&self, kind: &str) -> bool {
        self.behaviour.kinds.contains_key(kind)
    }

    pub fn haste_percent(&self, plan: &Plan) -> Option<u8> {
        self.haste.percent(&plan.store, self.run.map_or(Duration::ZERO, |run| run.until.since(run.from)))
    }

    /// Aims `script` at the store's transitions. If those that the store begins by itself are behind their share of the time, it
    /// is replaced by an episode of faults in them.
    pub(super) fn aim(
        &self,
        script: &mut Script,
        setting: &Setting,
        time_left: Duration,
        rng: &mut ChaCha8Rng,
    ) {
        let chains = Chains::new(self, setting);
        let run = self.run.map_or(Duration::ZERO, |run| run.until.since(run.from));
        // One episode is more than a single group's share of a short run.
        let advance = chains.length() / if setting.can_move_data() { 4 } else { 1 };
        let is_due = self.spent + advance < (run + advance).mul_f64(chains.share());
        // Early in a run little is known, so an episode is no longer than twice the run so far.
        let length = chains.length().min(run * 2).min(time_left.saturating_sub(setting.election * 3));
        let script_for = |setting: &Setting, length| Chains::new(self, setting).script(length, rng);
        let is_due = is_due && length >= setting.election;
        match is_due.then(|| self.haste.script(setting, run, length, script_for)).flatten() {
            Some(own) => *script = own,
            None => {
                self.narrow_placeholders(script, rng);
                self.narrow_timed_action(script, setting.plan, rng);
                chains.add_to(script, rng);
            }
        }
    }
}
