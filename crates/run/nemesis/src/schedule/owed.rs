//! The faults that a run still needs when its scheduler has no more: a kind that the store has not reached, or not
//! in every group, or that restores have hidden, a named target that too few of its nodes met, and a restore with values to keep.
//!
//! A run is invalid without those, and each may be missing by chance.

use std::collections::BTreeMap;

use history::Interval;
use plan::{FaultKind, NodeGroup, Plan, Script, Target};
use results::journal::{Episode, Nodes, Origin};

use super::restores::Restores;
use super::{Schedule, Scheduler, Situation, Turn};

/// After this many faults for one group or target, the run is left as it is.
const MAX_TRIES: u64 = 4;

#[derive(Clone)]
pub(super) struct Owed<'a, S> {
    plan: &'a Plan,
    scheduler: S,
    /// The nodes that each confirmed kind has reached.
    reached: BTreeMap<FaultKind, Nodes>,
    /// For each kind of `"all"` with a fault that the store did not reach, how many had nothing to act on.
    unreached: BTreeMap<FaultKind, u64>,
    /// When each kind that the plan draws was in force, if the store has restores.
    windows: BTreeMap<FaultKind, Vec<Interval>>,
    restores: Restores<'a>,
    /// The named targets that enough nodes have met.
    covered: Vec<(FaultKind, Target)>,
    /// Those that too few have met at least once.
    fell_short: Vec<(FaultKind, Target)>,
    /// By the names of the scripts that are proposed here.
    tries: BTreeMap<String, u64>,
}

impl<'a, S> Owed<'a, S> {
    pub fn after(scheduler: S, plan: &'a Plan) -> Self {
        let (reached, unreached, windows, covered, fell_short, tries) = Default::default();
        Owed {
            plan,
            scheduler,
            reached,
            unreached,
            windows,
            restores: Restores::new(plan),
            covered,
            fell_short,
            tries,
        }
    }

    /// A fault that is drawn afresh for each try.
    fn draw(
        &self,
        kind: FaultKind,
        group: Option<NodeGroup>,
        name: String,
        fits: impl Fn(&Turn) -> bool,
    ) -> Option<Turn> {
        let tries = self.tries.get(&name).copied().unwrap_or_default();
        let schedule =
            Schedule::of(self.plan, &[], vec![kind], self.plan.seed.wrapping_add(tries + 1)).aimed_at(group);
        let turn = schedule.take_while(|turn| turn.is_required && tries < MAX_TRIES).find(fits)?;
        // Optional, since the draw may damage more disks than a group tolerates.
        let script = Script { name, optional: true, ..turn.script };
        Some(Turn { script, origin: Origin::MissingKind, ..turn })
    }

    fn for_group(&self, kind: FaultKind, group: NodeGroup) -> Option<Turn> {
        if self.reached[&kind].iter().any(|node| group.contains(*node)) {
            return None;
        }
        let name = format!("{kind} in the group {}", group.name);
        let mut turn = self.draw(kind, Some(group.clone()), name, |_| true)?;
        turn.script.group = Some(group.name);
        // The group comes before the target, so this fault may miss the leader that it was drawn for.
        turn.covers.clear();
        Some(turn)
    }

    fn for_an_unreached_kind(&self) -> Option<Turn> {
        let mut kinds = self
            .unreached
            .iter()
            .filter(|(kind, unmet)| **unmet < MAX_TRIES && !self.reached.contains_key(kind));
        kinds.find_map(|(&kind, _)| self.draw(kind, None, format!("{kind} again"), |_| true))
    }

    fn for_a_hidden_kind(&self) -> Option<Turn> {
        let mut hidden = self.windows.iter().filter(|(_, all)| all.iter().all(|it| self.restores.hide(*it)));
        hidden
            .find_map(|(&kind, _)| self.draw(kind, None, format!("{kind} after the last restore"), |_| true))
    }

    fn for_target(&self, kind: FaultKind, target: Target) -> Option<Turn> {
        let is_aimed = |turn: &Turn| turn.covers.iter().any(|covers| covers.target == Some(target));
        self.draw(kind, None, format!("{kind} with the target {target}"), is_aimed)
    }
}

impl<S: Scheduler> Scheduler for Owed<'_, S> {
    fn propose(&self, situation: &Situation) -> Option<Turn> {
        let groups =
            |&kind| self.plan.groups_owed(kind).into_iter().find_map(|group| self.for_group(kind, group));
        let mut targets = self.fell_short.iter().filter(|aim| !self.covered.contains(aim));
        (self.scheduler.propose(situation))
            .or_else(|| self.for_an_unreached_kind())
            .or_else(|| targets.find_map(|&(kind, target)| self.for_target(kind, target)))
            .or_else(|| self.reached.keys().find_map(groups))
            .map(|turn| self.restores.paced(turn))
            .or_else(|| {
                self.restores.owed().filter(|turn| self.tries.get(&turn.script.name) < Some(&MAX_TRIES))
            })
            .or_else(|| self.for_a_hidden_kind())
    }

    fn observe(&mut self, episode: &Episode) {
        self.scheduler.observe(episode);
        self.restores.observe(episode);
        if !episode.stands() {
            return;
        }
        let plan::Faults { kinds, require_every_kind, .. } = &self.plan.faults;
        for missed in episode.faults.iter().filter(|it| it.not_reached && kinds.contains(&it.fault.kind())) {
            if kinds.is_all() && *require_every_kind {
                *self.unreached.entry(missed.fault.kind()).or_default() +=
                    u64::from(missed.had_nothing_to_act_on());
            }
        }
        for injection in episode.faults.iter().filter(|injection| injection.is_confirmed()) {
            let kind = injection.fault.kind();
            self.reached.entry(kind).or_default().extend(injection.affected());
            if kind != FaultKind::Action
                && self.plan.faults.kinds.contains(&kind)
                && self.plan.store.has_restore()
            {
                self.windows.entry(kind).or_default().extend(injection.window);
            }
            let is_short = injection.shortfall(&self.plan.store).is_some();
            let aims = if is_short { &mut self.fell_short } else { &mut self.covered };
            let aim = injection.covers.target.map(|target| (kind, target));
            aims.extend(aim.filter(|aim| !aims.contains(aim)));
        }
        if episode.origin == Origin::MissingKind {
            *self.tries.entry(episode.name.clone()).or_default() += 1;
        }
    }
}
