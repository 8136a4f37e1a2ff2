//! Which nodes a fault reached, and whether those are the ones that the plan asks for.
//!
//! A fault is put in place on all of its nodes, and confirmed once any of them meets it. The others may never use their
//! disks, or be kept down by another fault. Coverage is judged by the nodes that met it.

use history::NodeId;
use plan::{Fault, FaultKind, NodeGroup, Plan, Store};

use crate::journal::{Injection, Journal, Nodes, names};

impl Injection {
    /// Those of its [`nodes`](Self::nodes) that met the fault. All of them, unless the fault is confirmed.
    pub fn affected(&self) -> Nodes {
        if self.met.is_empty() || !self.is_confirmed() { self.nodes() } else { self.met.clone() }
    }

    pub fn has_reached(&self, group: &NodeGroup) -> bool {
        self.is_confirmed() && self.affected().iter().any(|node| group.contains(*node))
    }

    /// Why the fault does not stand for the target or the step that it was injected for, if too few of its nodes met it.
    ///
    /// All must, except that a disk fault may take a majority of the store, which then has no quorum and may never touch the
    /// other disks. If the fault waits for the store, nodes that serve no client count only if it has no others. An action
    /// passes over the nodes that lack it.
    pub fn shortfall(&self, store: &Store) -> Option<String> {
        let (kind, armed, affected) = (self.fault.kind(), self.armed(), self.affected());
        if !self.is_confirmed() || kind == FaultKind::Action {
            return None;
        }
        let serves = |node: &NodeId| store.group_of(*node).serves;
        let only_serving = waits_for_the_store(kind) && armed.iter().any(serves);
        let wanted = Nodes::from_iter(armed.into_iter().filter(|node| !only_serving || serves(node)));
        let groups =
            store.groups().into_iter().filter(|group| wanted.iter().any(|node| group.contains(*node)));
        let (met, peers) =
            (wanted.intersection(&affected).count(), groups.map(|group| group.nodes.len()).sum());
        (met < wanted.len() && !(kind.needs_fuse() && 2 * met > peers)).then(|| {
            let [affected, wanted] = [affected, wanted].map(|nodes| names(&nodes).join(" "));
            format!("only {affected} met it, and all of {wanted} must; aim it at the nodes that can")
        })
    }

    /// Whether the fault was in place, and the store gave it nothing to act on.
    pub fn had_nothing_to_act_on(&self) -> bool {
        use FaultKind::{ClientCut, Kill, Partition, Pause, PowerLoss, Wipe};
        let acts_on_any_store =
            matches!(self.fault.kind(), Partition | ClientCut | Kill | Pause | PowerLoss | Wipe);
        self.is_unused() && self.begun.is_some() && !self.is_forgone && !acts_on_any_store
    }

    fn armed(&self) -> Nodes {
        match self.fault.kind() {
            FaultKind::Partition | FaultKind::LinkHold => self.nodes(),
            _ => self.fault.groups().into_iter().flatten().copied().collect(),
        }
    }
}

impl Journal {
    /// Each kind that was confirmed, with each group that it is owed to and that it never reached.
    fn groups_missed(&self, plan: &Plan) -> Vec<(FaultKind, NodeGroup)> {
        let mut missed = Vec::new();
        for &kind in plan.faults.kinds.iter() {
            let of_kind =
                || self.injections().filter(|each| each.fault.kind() == kind && each.is_confirmed());
            let is_missed = |group: &NodeGroup| {
                of_kind().next().is_some() && !of_kind().any(|each| each.has_reached(group))
            };
            missed.extend(plan.groups_owed(kind).into_iter().filter(is_missed).map(|group| (kind, group)));
        }
        missed
    }

    /// With `kinds = "all"`, a kind that a group was given and never met is left out, as it is for a whole store.
    fn is_left_out(&self, plan: &Plan, kind: FaultKind, group: &NodeGroup) -> bool {
        let standing = self.episodes.iter().filter(|episode| episode.stands());
        let mut faults = standing
            .flat_map(|episode| &episode.faults)
            .filter(|each| each.begun.is_some() && !each.is_forgone);
        plan.faults.kinds.is_all()
            && waits_for_the_store(kind)
            && faults.any(|each| {
                each.fault.kind() == kind && each.armed().iter().any(|node| group.contains(*node))
            })
    }

    pub(super) fn kinds_left_out_of_a_group(&self, plan: &Plan) -> Vec<(FaultKind, String)> {
        (self.groups_missed(plan).into_iter())
            .filter(|(kind, group)| self.is_left_out(plan, *kind, group))
            .map(|(kind, group)| (kind, format!("no node of the group {} reached it", group.name)))
            .collect()
    }

    /// The actions that the plan declares and draws, and that were never confirmed, or not in each group that has them.
    pub(super) fn missing_actions(&self, plan: &Plan) -> Vec<String> {
        let is_drawn = plan.faults.kinds.contains(&FaultKind::Action);
        let mut reasons = Vec::new();
        for wanted in plan.store.required_actions().into_iter().filter(|_| is_drawn) {
            let is_such = |each: &&Injection| {
                each.is_confirmed() && matches!(&each.fault, Fault::Action { name, .. } if *name == wanted)
            };
            let confirmed = Vec::from_iter(self.injections().filter(is_such));
            let missing = format!("the declared action {wanted} was never carried out");
            if confirmed.is_empty() {
                reasons.push(missing);
                continue;
            }
            let owed = plan.store.groups_owed_action(&wanted).into_iter();
            let missed = owed.filter(|group| !confirmed.iter().any(|each| each.has_reached(group)));
            reasons.extend(missed.map(|group| format!("{missing} in the group {}", group.name)));
        }
        reasons.extend(self.last_builds_never_run(plan).filter(|_| is_drawn));
        reasons
    }

    /// An upgrade goes one build on, and the last build is the release under test. Earlier versions recorded no builds.
    fn last_builds_never_run(&self, plan: &Plan) -> impl Iterator<Item = String> {
        let started = Vec::from_iter(self.injections().flat_map(|each| &each.builds));
        plan.store.groups().into_iter().filter_map(move |group| {
            let builds = plan.store.spec(&group).builds;
            let newest =
                started.iter().filter(|(node, _)| group.contains(*node)).map(|(_, build)| *build).max()?;
            let last = builds.last().filter(|_| newest + 1 < builds.len())?;
            Some(format!(
                "no node was upgraded as far as the build {last}; lengthen the run, or script the upgrades"
            ))
        })
    }

    pub(super) fn missing_groups(&self, plan: &Plan) -> Vec<String> {
        let reason = |(kind, group): (FaultKind, NodeGroup)| {
            format!(
                "no node of the group {} met the planned {kind}; if none can, give that group `exempt = [\"{kind}\"]`",
                group.name
            )
        };
        let missed = self.groups_missed(plan).into_iter();
        missed.filter(|(kind, group)| !self.is_left_out(plan, *kind, group)).map(reason).collect()
    }
}

/// Whether a node meets the fault only by a request or a connection of its own.
fn waits_for_the_store(kind: FaultKind) -> bool {
    kind.needs_fuse()
        || matches!(kind, FaultKind::ConnectionReset | FaultKind::HalfOpen | FaultKind::LinkHold)
}
