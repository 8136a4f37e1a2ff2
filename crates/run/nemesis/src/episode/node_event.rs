//! Waits for the events that occur at a node, and names the nodes that steps can then fall on.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use adapters::Shard;
use futures::future::select_all;
use history::NodeId;
use plan::{Occurrence, Party};
use results::events::{LEADER_CHANGE, PLACEMENT_CHANGE};
use results::journal::Nodes;
use sandbox::{Action, Reaction, Trigger, When};
use tokio::time::sleep;

use crate::executor::Executor;
use crate::observe::leaders::{moved_replica, new_leader};
use crate::peer_names::named_in;

const FIRING_WAIT: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(3);
/// Each survey asks every node.
const SURVEY_PAUSE: Duration = Duration::from_millis(10);

/// An event that has occurred.
#[derive(Clone)]
pub(super) struct Found {
    pub node: NodeId,
    pub kind: String,
    /// The event, with nothing masked.
    pub text: String,
    peer: Option<NodeId>,
    replicas: Nodes,
    leaders: Nodes,
    others: Nodes,
}

impl Found {
    /// The node's shard is one that has the `named` peer too, and one that the node leads, as far as there is one. Outside
    /// any shard, all other nodes count as its replicas.
    fn new(
        node: NodeId,
        kind: String,
        text: String,
        named: Option<NodeId>,
        shards: &[Shard],
        all: &Nodes,
    ) -> Found {
        let fit = |shard: &&Shard| {
            (named.is_some_and(|peer| shard.nodes.contains(&peer)), shard.leader == Some(node))
        };
        let shard = shards.iter().rev().filter(|shard| shard.nodes.contains(&node)).max_by_key(fit);
        let mut replicas = shard.map_or(all.clone(), |shard| shard.nodes.iter().copied().collect());
        replicas.remove(&node);
        let candidates =
            named.into_iter().chain(shard.and_then(|shard| shard.leader)).chain(replicas.first().copied());
        let leaders =
            shards.iter().filter_map(|shard| shard.leader).filter(|leader| *leader != node).collect();
        let (peer, others) = (candidates.into_iter().find(|peer| *peer != node), all - &[node].into());
        Found { node, kind, text, peer, replicas, leaders, others }
    }

    pub fn nodes(&self, party: Party) -> Nodes {
        match party {
            Party::Node => [self.node].into(),
            Party::Peer => self.peer.into_iter().collect(),
            Party::Replicas => self.replicas.clone(),
            Party::Leaders => self.leaders.clone(),
            Party::Followers => &self.others - &self.leaders,
            Party::Bystander => {
                let rank = |node: &NodeId| {
                    BuildHasherDefault::<DefaultHasher>::default().hash_one((&self.text, node))
                };
                self.nodes(Party::Followers).into_iter().min_by_key(rank).into_iter().collect()
            }
            Party::Others => self.others.clone(),
        }
    }
}

/// A trigger in each of some nodes, so that no event is missed between two polls.
pub(super) struct Armed<'a> {
    executor: &'a Executor,
    id: u64,
}

impl<'a> Armed<'a> {
    pub async fn new(
        executor: &'a Executor,
        nodes: &Nodes,
        matches: &[String],
        nth: u32,
        hold: bool,
    ) -> Armed<'a> {
        let reaction = if hold { Reaction::Hold } else { Reaction::Report };
        let trigger =
            Trigger { any_of: matches.to_vec(), except: Vec::new(), nth, when: When::After, reaction };
        let id = rand::random();
        // A node that could not be armed never fires.
        executor.cluster.act(nodes, &Action::Arm { id, trigger }).await.ok();
        Armed { executor, id }
    }

    /// `nodes` is not empty.
    pub async fn first_firing(&self, nodes: &Nodes) -> Found {
        let fire = |&node: &NodeId| {
            Box::pin(async move {
                loop {
                    match self.executor.cluster.await_firing(node, self.id, FIRING_WAIT).await {
                        Ok(Some(firing)) => return (node, firing),
                        _ => sleep(RETRY_PAUSE).await,
                    }
                }
            })
        };
        let ((node, firing), all) = (select_all(nodes.iter().map(fire)).await.0, self.executor.all());
        let named = named_in(&firing.event, &all).find(|peer| *peer != node);
        Found::new(node, firing.kind, firing.event, named, &self.executor.leaders.last_known(), &all)
    }

    /// Also lets any of `nodes` that is held go on. If this fails, a trigger only reports, and a hold ends by itself.
    pub async fn disarm(&self, nodes: &Nodes) {
        if !nodes.is_empty() {
            self.executor.cluster.act(nodes, &Action::Disarm { id: self.id }).await.ok();
        }
    }
}

/// Surveys the shards until one has a change of this kind.
pub(super) async fn shard_change(executor: &Executor, on: &Occurrence) -> Found {
    executor.leaders.survey().await.ok();
    let mut before = executor.leaders.last_known();
    loop {
        sleep(SURVEY_PAUSE).await;
        executor.leaders.survey().await.ok();
        let now = executor.leaders.last_known();
        if let Some(found) = before.iter().zip(&now).find_map(|(old, new)| change(on, old, new)) {
            let leaders = now.iter().filter_map(|shard| shard.leader).filter(|leader| *leader != found.node);
            return Found {
                leaders: leaders.collect(),
                others: &executor.all() - &[found.node].into(),
                ..found
            };
        }
        before = now;
    }
}

fn change(on: &Occurrence, old: &Shard, new: &Shard) -> Option<Found> {
    let (kind, node, peer) = match on {
        Occurrence::LeaderChange => (LEADER_CHANGE, new_leader(old, new)?, old.leader),
        _ => (PLACEMENT_CHANGE, moved_replica(old, new)?, new.leader),
    };
    Some(Found::new(node, kind.to_owned(), kind.to_owned(), peer, &[], &new.nodes.iter().copied().collect()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer_names::names_a_node;

    fn shard(nodes: [u16; 3], leader: u16) -> Shard {
        Shard { nodes: nodes.map(NodeId).into(), leader: Some(NodeId(leader)) }
    }

    fn parties(found: Found) -> [Vec<u16>; 3] {
        [Party::Node, Party::Peer, Party::Replicas]
            .map(|party| found.nodes(party).iter().map(|node| node.0).collect())
    }

    #[test]
    fn the_peer_is_the_node_that_the_event_names_or_else_one_of_its_shard() {
        let (all, shards) = ((0..12).map(NodeId).collect(), [shard([0, 1, 2], 1), shard([0, 10, 11], 11)]);
        let address = format!("sent to {}:7000.", sandbox::node_address(NodeId(10)));
        for (text, expected) in [
            ("n1 sends to n11.", [vec![0], vec![10], vec![10, 11]]),
            ("replica 3 is on Node_id=11", [vec![0], vec![10], vec![10, 11]]),
            (&address, [vec![0], vec![10], vec![10, 11]]),
            ("saved 11 entries in conn11", [vec![0], vec![1], vec![1, 2]]),
        ] {
            let named = named_in(text, &all).find(|peer| *peer != NodeId(0));
            assert_eq!(
                parties(Found::new(NodeId(0), String::new(), text.into(), named, &shards, &all)),
                expected
            );
        }
    }

    #[test]
    fn a_bystander_is_neither_the_node_nor_a_leader_and_varies_with_the_event() {
        let (all, shards) = ((0..6).map(NodeId).collect(), [shard([0, 1, 2], 1), shard([3, 4, 5], 5)]);
        let found =
            |slot: u32| Found::new(NodeId(0), String::new(), format!("moving {slot}"), None, &shards, &all);
        let bystanders: Vec<_> = (0..40).flat_map(|slot| found(slot).nodes(Party::Bystander)).collect();
        assert_eq!((bystanders.len(), Nodes::from_iter(bystanders)), (40, [2, 3, 4].map(NodeId).into()));
        assert_eq!(found(0).nodes(Party::Others), (1..6).map(NodeId).collect());
        assert!(names_a_node("log: adding a replica on node #") && !names_a_node("log: moving slot #"));
    }

    #[test]
    fn a_change_of_leader_or_of_placement_names_the_new_node() {
        let (old, moved, elected) = (shard([0, 1, 2], 1), shard([3, 1, 2], 1), shard([0, 1, 2], 2));
        let [leader, placement] = [Occurrence::LeaderChange, Occurrence::PlacementChange];
        assert_eq!(change(&leader, &old, &elected).map(parties), Some([vec![2], vec![1], vec![0, 1]]));
        assert_eq!(change(&placement, &old, &moved).map(parties), Some([vec![3], vec![1], vec![1, 2]]));
        assert!(change(&leader, &old, &moved).is_none() && change(&placement, &old, &elected).is_none());
    }
}
