//! Binding a script's roles to nodes, at the moment that it begins.

use std::collections::BTreeMap;

use history::NodeId;
use plan::{Fault, Plan, Role};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::journal::{Nodes, names};
use crate::schedule::Turn;

/// A turn's faults, in the order of its steps, on the nodes that they now stand for.
pub(crate) struct Cast {
    pub faults: Vec<Fault<Nodes>>,
    /// Why they must not be injected, if so.
    pub objection: Option<String>,
}

impl Turn {
    pub(crate) fn needs_leader(&self) -> bool {
        self.script.roles.values().any(|role| *role != Role::Any)
    }

    /// `leaders` has one node for each group of replicas. One group is aimed at: mostly the first, which
    /// is the busiest.
    /// `damaged` are the nodes whose disks were harmed earlier and have not been made good.
    pub(crate) fn cast(&self, plan: &Plan, leaders: &[NodeId], damaged: &Nodes) -> Cast {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        let mut nodes: Vec<NodeId> = plan.store.node_ids().collect();
        nodes.shuffle(&mut rng);
        let busiest = self.owed || rng.random();
        let leader = if busiest { leaders.first() } else { leaders.choose(&mut rng) }.copied();

        let bound = self.bind_roles(nodes, leader, damaged);
        let steps = self.script.steps.iter();
        let faults: Vec<_> = steps.map(|step| step.fault.bind(&bound, plan.store.nodes)).collect();
        let harmed: Nodes = damaged.iter().copied().chain(damaged_by(&faults)).collect();
        let objection = if self.insists && self.needs_leader() && leader.is_none() {
            Some("it is aimed by who leads, and the adapter did not say; aim it at any node".to_owned())
        } else if harmed.len() > plan.store.tolerates.damaged_disks.into() {
            Some(format!(
                "it would leave {} damaged, more than the store tolerates",
                names(&harmed).join(" ")
            ))
        } else {
            None
        };
        Cast { faults, objection }
    }

    /// Gives each role the node that suits it best among those that are still `free`.
    fn bind_roles(
        &self,
        mut free: Vec<NodeId>,
        leader: Option<NodeId>,
        damaged: &Nodes,
    ) -> BTreeMap<String, NodeId> {
        // Those with the least choice go first.
        let mut roles: Vec<(&String, &Role)> = self.script.roles.iter().collect();
        roles.sort_by_key(|(name, role)| (self.insists && **role == Role::Any, !self.damages(name), **role));
        let mut bound = BTreeMap::new();
        for (name, role) in roles {
            let fits = |node: NodeId| match role {
                Role::Leader => Some(node) == leader,
                Role::Follower => Some(node) != leader,
                Role::Any => true,
            };
            let spares_a_disk = |node| self.damages(name) && damaged.contains(&node);
            let merit = |node| (self.insists && fits(node), spares_a_disk(node), fits(node));
            let best = (0..free.len()).max_by_key(|index| merit(free[*index]));
            bound.extend(best.map(|index| (name.clone(), free.remove(index))));
        }
        bound
    }

    fn damages(&self, role: &String) -> bool {
        let damaging = self.script.steps.iter().filter(|step| step.fault.kind().damages_disk());
        damaging.flat_map(|step| step.fault.groups()).any(|names| names.0.contains(role))
    }
}

pub(crate) fn damaged_by<'a>(faults: impl IntoIterator<Item = &'a Fault<Nodes>>) -> Nodes {
    let damaging = faults.into_iter().filter(|fault| fault.kind().damages_disk());
    damaging.flat_map(Fault::groups).flatten().copied().collect()
}
