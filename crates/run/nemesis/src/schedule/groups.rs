//! Gives each group that serves the kinds of fault that have so far reached only other groups.
//!
//! A run is invalid without those, and no scheduler aims at every group. So they follow whatever the scheduler proposes.

use std::collections::BTreeMap;

use plan::{FaultKind, NodeGroup, Plan, Script};
use results::journal::{Episode, Nodes, Origin};

use super::{Schedule, Scheduler, Situation, Turn};

/// After this many faults of a kind that a group did not meet, the run is left as it is.
const MAX_TRIES: u64 = 4;

pub(super) struct EveryGroup<'a, S> {
    plan: &'a Plan,
    scheduler: S,
    /// The nodes that each confirmed kind has reached.
    reached: BTreeMap<FaultKind, Nodes>,
    /// By the names of the scripts that are proposed here.
    tries: BTreeMap<String, u64>,
}

impl<'a, S> EveryGroup<'a, S> {
    pub fn after(scheduler: S, plan: &'a Plan) -> Self {
        EveryGroup { plan, scheduler, reached: BTreeMap::new(), tries: BTreeMap::new() }
    }

    fn turn(&self, kind: FaultKind, group: NodeGroup) -> Option<Turn> {
        let name = format!("{kind} in the group {}", group.name);
        let tries = self.tries.get(&name).copied().unwrap_or_default();
        if tries >= MAX_TRIES || self.reached[&kind].iter().any(|node| group.contains(*node)) {
            return None;
        }
        let turn = Schedule::of(self.plan, &[], vec![kind], self.plan.seed.wrapping_add(tries)).next()?;
        // Optional, since the draw may damage more disks than this group tolerates.
        let script = Script { name, group: Some(group.name), optional: true, ..turn.script };
        Some(Turn { script, origin: Origin::MissingKind, ..turn })
    }
}

impl<S: Scheduler> Scheduler for EveryGroup<'_, S> {
    fn propose(&self, situation: &Situation) -> Option<Turn> {
        let owed = |&kind| self.plan.groups_owed(kind).into_iter().find_map(|group| self.turn(kind, group));
        self.scheduler.propose(situation).or_else(|| self.reached.keys().find_map(owed))
    }

    fn observe(&mut self, episode: &Episode) {
        self.scheduler.observe(episode);
        if episode.stands() {
            for injection in episode.faults.iter().filter(|injection| injection.is_confirmed()) {
                self.reached.entry(injection.fault.kind()).or_default().extend(injection.affected());
            }
            if episode.origin == Origin::MissingKind {
                *self.tries.entry(episode.name.clone()).or_default() += 1;
            }
        }
    }
}
