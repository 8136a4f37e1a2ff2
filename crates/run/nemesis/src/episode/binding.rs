//! Binds a script's roles to nodes, when its episode begins.

use std::collections::{BTreeMap, BTreeSet};

use adapters::Shard;
use history::NodeId;
use plan::{Fault, Names, Plan, Role, Store};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::journal::{Episode, Nodes, Origin, names};

use crate::fault_budget::damaged_by;
use crate::schedule::Turn;

/// A turn's roles and faults, bound to nodes.
pub(crate) struct Binding {
    pub shard: usize,
    /// The nodes that no other episode may use meanwhile.
    pub nodes: Nodes,
    /// Every role except a current leader, which is bound when its step begins.
    pub roles: BTreeMap<String, NodeId>,
    /// One fault for each step. Until a step begins, its current leader is the leader at the start of the episode,
    /// and an event's nodes are all nodes, so that a successor undoes the fault wherever it fell.
    pub faults: Vec<Fault<Nodes>>,
    /// Why the faults must not be injected, if they must not.
    pub refusal: Option<String>,
    /// The steps that an experiment leaves out.
    pub left_out: BTreeSet<usize>,
}

/// For each role that refers to the past, the time at which each node last fitted it.
#[derive(Clone, Default)]
pub(crate) struct PastRoles(BTreeMap<(Role, NodeId), i64>);

impl PastRoles {
    pub fn observe(&mut self, episode: &Episode) {
        let mut fits = |role, node, at: history::Time| self.0.insert((role, node), at.0);
        for change in &episode.leader_changes {
            change.from.map(|node| fits(Role::PreviousLeader, node, change.at));
        }
        for injection in &episode.faults {
            let (kind, Some(window)) = (injection.fault.kind(), injection.window) else { continue };
            let roles = [
                (Role::Damaged, kind.damages_disk()),
                (Role::Restarted, kind.stops_node() && kind != plan::FaultKind::Pause),
                (Role::Lagging, kind.stops_node() || kind == plan::FaultKind::Partition),
            ];
            for (role, _) in roles.into_iter().filter(|(_, applies)| *applies) {
                injection.nodes().into_iter().for_each(|node| _ = fits(role, node, window.until));
            }
        }
    }
}

impl Turn {
    /// Whether the shards must be surveyed first. When an event occurs, that would take too long.
    pub(crate) fn needs_survey(&self) -> bool {
        self.needs_leader() || self.script.has_late_victims()
    }

    fn needs_leader(&self) -> bool {
        self.script.roles.values().any(|role| *role != Role::Any)
    }

    /// Binds the roles within one of the `shards`, most often the first, which is the busiest. `damaged` are the nodes
    /// whose disks were damaged earlier and have not been repaired.
    pub(crate) fn bind(&self, plan: &Plan, shards: &[Shard], past: &PastRoles, damaged: &Nodes) -> Binding {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let mut nodes: Vec<NodeId> = plan.store.node_ids().collect();
        nodes.shuffle(&mut rng);
        let drawn = if self.is_required || rng.random() { 0 } else { rng.random_range(0..shards.len()) };
        let group = self.script.node_group(&plan.store);
        let of_group =
            group.as_ref().and_then(|group| shards.iter().position(|shard| group.contains(shard.nodes[0])));
        let shard = self.script.shard.or(of_group).unwrap_or(drawn) % shards.len();
        // The group comes first, since the script may name the nodes of other groups.
        let eligibility = |role: &String, node: NodeId| {
            let has = |action| plan.store.actions_of(&plan.store.group_of(node)).contains(action);
            (group.as_ref().is_none_or(|group| group.contains(node)), self.actions_on(role).all(has))
        };
        let leader = shards[shard].leader;

        let roles = self.bind_roles(&plan.store, nodes, &shards[shard], past, damaged, eligibility);
        let mut all_roles = roles.clone();
        for name in self.script.roles.keys() {
            all_roles.entry(name.clone()).or_insert(leader.unwrap_or(shards[shard].nodes[0]));
        }
        let bind = |fault: &Fault<Names>| fault.bind(&all_roles, plan.store.nodes);
        let certain: Vec<_> = self.script.steps.iter().map(|step| bind(&step.fault)).collect();
        let damaged_after: Nodes = damaged.iter().copied().chain(damaged_by(&plan.store, &certain)).collect();
        let widened = |names: &Names| self.script.resolve(names, |_, _| vec![Names::ALL.to_owned()]);
        let faults = self.script.steps.iter().map(|step| bind(&step.fault.map(widened))).collect();
        let refusal = if self.needs_named_roles && self.needs_leader() && leader.is_none() {
            Some(
                "the script targets a leader or a follower, and the adapter named no leader; target any node"
                    .to_owned(),
            )
        } else if !plan.store.tolerates_damage(&damaged_after) {
            Some(format!(
                "the script would leave {} damaged, more than the store tolerates",
                names(&damaged_after).join(" ")
            ))
        } else {
            None
        };
        // A store may move its replicas off a node that is long absent, and that node's shards are then free again.
        let replicas = shards[shard].nodes.iter().filter(|_| self.origin != Origin::Ageing);
        let nodes = replicas.chain(roles.values()).copied().collect();
        Binding { shard, nodes, roles, faults, refusal, left_out: BTreeSet::new() }
    }

    /// Gives each role the node that suits it best among those that are still `free`.
    fn bind_roles(
        &self,
        store: &Store,
        mut free: Vec<NodeId>,
        shard: &Shard,
        past: &PastRoles,
        damaged: &Nodes,
        eligibility: impl Fn(&String, NodeId) -> (bool, bool),
    ) -> BTreeMap<String, NodeId> {
        // The roles with the fewest suitable nodes are bound first.
        let mut roles: Vec<(&String, Role)> = self.script.fixed_roles().collect();
        roles.sort_by_key(|(name, role)| {
            (self.needs_named_roles && *role == Role::Any, !self.damages(store, name), *role, name.len())
        });
        let mut bound = BTreeMap::new();
        for (name, role) in roles {
            let fits =
                |node: NodeId| role == Role::Any || (role == Role::Leader) == (Some(node) == shard.leader);
            let spares_a_disk = |node| self.damages(store, name) && damaged.contains(&node);
            let preference = |node| {
                let is_member = role != Role::Any && shard.nodes.contains(&node);
                (
                    eligibility(name, node),
                    self.needs_named_roles && fits(node),
                    spares_a_disk(node),
                    fits(node),
                    is_member,
                    past.0.get(&(role, node)),
                )
            };
            let best = (0..free.len()).max_by_key(|index| preference(free[*index]));
            bound.extend(best.map(|index| (name.clone(), free.remove(index))));
        }
        bound
    }

    fn actions_on<'a>(&'a self, role: &'a String) -> impl Iterator<Item = &'a String> {
        self.script.steps.iter().filter_map(|step| match &step.fault {
            Fault::Action { name, nodes } if nodes.0.contains(role) => Some(name),
            _ => None,
        })
    }

    fn damages(&self, store: &Store, role: &String) -> bool {
        let damaging = self.script.steps.iter().filter(|step| store.is_damaged_by_fault(&step.fault));
        damaging.flat_map(|step| step.fault.groups()).any(|names| names.0.contains(role))
    }
}
