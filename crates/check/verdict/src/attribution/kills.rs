//! The kills that no step of the plan made: by a host, by an outage, or by the restart after a disk fault.
//!
//! A store has promised to survive only what its plan may do to it. So such a kill is harmless if one of the plan's own
//! faults could have fallen on the same nodes, in the roles that they had. Failing that, it counts as the loss of their
//! disks, if the store tolerates that. Anything more is an excess kill, after which a correct store may lose data, crash or
//! stay down.

use std::collections::BTreeMap;

use history::{Interval, NodeId, Time};
use plan::{FaultKind, Plan, Shard};
use results::StoreProcess;
use results::event_log::{Conclusion, ProcessEvent, Roles};
use results::journal::{Nodes, names};

use super::excuse::{self, Effect, Excuse, Scope};
use super::exit::JudgedExit;

const EVERY_EFFECT: &[Effect] = &[Effect::Silence, Effect::Crash, Effect::DataLoss];
/// For a kill that followed a failure of the store's, which it therefore can't have caused.
const ONLY_DATA_LOSS: &[Effect] = &[Effect::DataLoss];

#[derive(Clone, Debug, Default)]
pub struct Kills {
    /// As in the last [`ProcessEvent::Budget`].
    damaged: Nodes,
    killed: Nodes,
    /// The nodes whose kills count as damage that they never repair.
    counted_as_damage: Nodes,
    /// Nodes that may have been stopped from outside since the store was last ready, each from then until its restart.
    unrecovered: BTreeMap<NodeId, Interval>,
    /// Nodes that have found damage which the budget took for repaired, each with when, until the store is ready again.
    repairing: BTreeMap<NodeId, Time>,
    excess: Vec<Excuse>,
}

/// Nodes that were killed together, no earlier than `since`.
struct Kill<'a> {
    nodes: &'a Nodes,
    /// `None` if they are not known.
    roles: Option<&'a Roles>,
    since: Time,
    /// Whether a fault of this kind does as much to a node.
    is_such: fn(FaultKind) -> bool,
}

impl Kills {
    pub fn damaged(&self) -> &Nodes {
        &self.damaged
    }

    pub fn killed(&self) -> &Nodes {
        &self.killed
    }

    /// The kills that the plan does not say the store survives, in the order that they became known.
    pub fn excess(&self) -> &[Excuse] {
        &self.excess
    }

    /// The earliest time at which a node may have been stopped from outside, if the store has not been ready since.
    pub fn unrecovered_since(&self) -> Option<Time> {
        self.unrecovered.values().map(|during| during.from).min_by_key(|at| at.0)
    }

    /// Whether the plan says that the store survives the kill of all these `nodes` at once.
    pub fn tolerates(&self, plan: &Plan, nodes: &Nodes, roles: &Roles) -> bool {
        let kill = Kill { nodes, roles: Some(roles), since: Time(0), is_such: FaultKind::kills };
        kill.is_within(plan) || self.tolerates_as_damage(plan, nodes)
    }

    pub(super) fn observe(&mut self, plan: &Plan, during: Interval, event: &ProcessEvent) {
        match event {
            ProcessEvent::Budget { damaged, killed } => {
                (self.damaged, self.killed) = (damaged.clone(), killed.clone());
                self.count_late_repairs(plan, during.from);
            }
            ProcessEvent::Starting { nodes } => {
                let started = self.unrecovered.iter_mut().filter(|(node, _)| nodes.contains(node));
                started.for_each(|(_, down)| down.until = during.until);
            }
            ProcessEvent::StoreReady { .. } => {
                self.repairing.retain(|_, found| found.0 > during.from.0);
                self.unrecovered.retain(|_, down| down.until.0 > during.from.0)
            }
            ProcessEvent::EpisodeBegins { roles } => {
                let stopped: Nodes = self.unrecovered.keys().copied().collect();
                let Some(since) = self.unrecovered_since().filter(|_| !self.killed.is_subset(&stopped))
                else {
                    return;
                };
                let what = format!(
                    "{} may have been stopped from outside the store, which was not ready again by the next kill",
                    names(&stopped).join(" ")
                );
                let nodes = &(&self.killed | &stopped);
                self.count_unplanned(
                    plan,
                    Kill { nodes, roles: roles.as_ref(), since, is_such: FaultKind::kills },
                    &what,
                );
            }
            ProcessEvent::Restarting { nodes, roles } => {
                let kill = Kill { nodes, roles: Some(roles), since: during.from, is_such: FaultKind::kills };
                let why = format!(
                    "the restart after a disk fault killed {}, which is more than the plan's own faults do",
                    names(nodes).join(" ")
                );
                self.count(plan, kill, ONLY_DATA_LOSS, why);
            }
            ProcessEvent::StopForced { node, roles } => {
                let nodes = &(&self.killed | &Nodes::from([*node]));
                let kill = Kill { nodes, roles: Some(roles), since: during.from, is_such: FaultKind::kills };
                self.count_unplanned(
                    plan,
                    kill,
                    &format!("{node} was killed since it did not stop at SIGTERM"),
                );
            }
            // Many servers take a second SIGTERM for an order to exit at once.
            ProcessEvent::Deviated { node, kind: results::DeviationKind::SecondSigterm, .. } => {
                let nodes = &(&self.killed | &Nodes::from([*node]));
                let kill = Kill { nodes, roles: None, since: during.from, is_such: FaultKind::kills };
                let what = format!(
                    "{node}'s server may have had a second SIGTERM, since its wrapper did not wait for it"
                );
                self.count_unplanned(plan, kill, &what);
            }
            ProcessEvent::DiedInOutage { nodes, lost_power, roles } => {
                let cuts_power: fn(FaultKind) -> bool = |kind| kind == FaultKind::PowerLoss;
                let is_such = if *lost_power { cuts_power } else { FaultKind::kills };
                let what = format!("{} died in an outage", names(nodes).join(" "));
                self.count_unplanned(
                    plan,
                    Kill { nodes, roles: Some(roles), since: during.from, is_such },
                    &what,
                );
            }
            ProcessEvent::Abandoned { nodes, roles } => {
                let what = format!("{} did not come back from an outage", names(nodes).join(" "));
                // A register or a list must refuse a read that needs a missing node. Other models may answer without what it held.
                let model = plan.workload.model;
                if model.group().is_some() || model.properties().needs_drain {
                    return self.add_excess(during.from, EVERY_EFFECT, what);
                }
                let nodes = &(nodes | &self.killed);
                self.count_unplanned(
                    plan,
                    Kill { nodes, roles: Some(roles), since: during.from, is_such: FaultKind::kills },
                    &what,
                );
                self.add_excess(during.from, &[Effect::Silence, Effect::Crash], what);
            }
            ProcessEvent::Concluded(Conclusion::ExcessKill { what, is_restart }) => {
                self.add_excess(
                    during.from,
                    if *is_restart { ONLY_DATA_LOSS } else { EVERY_EFFECT },
                    what.clone(),
                );
            }
            _ => {}
        }
    }

    pub(super) fn note_late_repair(&mut self, plan: &Plan, node: NodeId, exit: Interval) {
        self.repairing.insert(node, exit.until);
        self.count_late_repairs(plan, exit.from);
    }

    /// The plan's `repair` may discard all that a node holds.
    fn count_late_repairs(&mut self, plan: &Plan, since: Time) {
        let nodes: Nodes = self.damaged.iter().chain(self.repairing.keys()).copied().collect();
        if !self.repairing.is_empty() && !plan.store.tolerates_damage(&nodes) {
            let why = format!(
                "{} were damaged or under repair at once, more than store.tolerates allows",
                names(&nodes).join(" ")
            );
            self.add_excess(since, EVERY_EFFECT, why);
        }
    }

    pub(super) fn note_outside_stop(&mut self, plan: &Plan, stop: &JudgedExit, roles: Option<&Roles>) {
        if !plans_kills(plan) {
            return self.note_stop_without_kills(stop);
        }
        let is_down = stop.exit.process == StoreProcess::Command;
        self.unrecovered
            .insert(stop.node, if is_down { excuse::from(stop.during.from) } else { stop.during });
        let nodes = &self.killed.iter().chain(self.unrecovered.keys()).copied().collect();
        let what = format!("{} may have been stopped from outside the store", stop.node);
        self.count_unplanned(
            plan,
            Kill { nodes, roles, since: stop.during.from, is_such: FaultKind::kills },
            &what,
        );
    }

    /// An old run stored only its first excess kill, so any later kill by a host may be one too.
    pub(super) fn adopt_outside_stop(&mut self, plan: &Plan, stop: &JudgedExit) {
        let follows_excess = self.excess.iter().any(|first| first.during.from.0 < stop.during.from.0);
        if !plans_kills(plan) {
            self.note_stop_without_kills(stop);
        } else if follows_excess && stop.answer.may_be_from_the_host() {
            let why = format!("{}, and the plan's own faults may never do as much", stop.describe());
            self.add_excess(stop.during.from, EVERY_EFFECT, why);
        }
    }

    /// A store need not keep its data through a kill, unless its plan has kills. An exit that the sandbox may have caused
    /// was the store's own decision, so the store's later failures still count.
    fn note_stop_without_kills(&mut self, stop: &JudgedExit) {
        let effects = if stop.answer.may_be_from_the_host() { EVERY_EFFECT } else { ONLY_DATA_LOSS };
        self.add_excess(
            stop.during.from,
            effects,
            format!(
                "{}, and the plan's own faults may never do as much, since the plan has no kills",
                stop.describe()
            ),
        );
    }

    fn count_unplanned(&mut self, plan: &Plan, kill: Kill, what: &str) {
        let why = format!(
            "{what}, and the plan's own faults may never do as much to {}",
            names(kill.nodes).join(" ")
        );
        self.count(plan, kill, EVERY_EFFECT, why);
    }

    fn count(&mut self, plan: &Plan, kill: Kill, effects: &'static [Effect], why: String) {
        if kill.is_within(plan) {
            return;
        }
        if self.tolerates_as_damage(plan, kill.nodes) {
            self.counted_as_damage.extend(never_repaired(plan, kill.nodes));
        } else {
            self.add_excess(kill.since, effects, why);
        }
    }

    fn tolerates_as_damage(&self, plan: &Plan, nodes: &Nodes) -> bool {
        plan.store.tolerates_damage(&(&(&self.counted_as_damage | &self.damaged) | nodes))
    }

    fn add_excess(&mut self, since: Time, effects: &'static [Effect], why: String) {
        self.excess.push(Excuse { during: excuse::from(since), scope: Scope::Cluster, effects, why });
    }
}

impl Kill<'_> {
    /// Whether the plan's own faults kill these nodes, whichever of their possible roles they had.
    fn is_within(&self, plan: &Plan) -> bool {
        let unknown = || Roles {
            led: Nodes::new(),
            may_have_led: self.nodes.clone(),
            shards: vec![Shard { nodes: plan.store.node_ids().collect(), leader: None }],
        };
        let Roles { led, may_have_led, shards } = self.roles.cloned().unwrap_or_else(unknown);
        [led, may_have_led]
            .iter()
            .all(|leaders| plan.may_fall_on(self.nodes, &(leaders & self.nodes), &shards, self.is_such))
    }
}

/// Those of `nodes` that don't claim to repair their disks.
pub(super) fn never_repaired(plan: &Plan, nodes: &Nodes) -> Nodes {
    let groups = plan.store.groups();
    let repairs = |node: NodeId| groups.iter().any(|group| group.contains(node) && group.tolerates.repairs);
    nodes.iter().copied().filter(|node| !repairs(*node)).collect()
}

fn plans_kills(plan: &Plan) -> bool {
    plan.faults.planned_kinds().into_iter().any(FaultKind::kills)
}
