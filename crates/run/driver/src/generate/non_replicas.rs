//! Sends some requests to nodes that are not among the replicas of the key's shard.
//!
//! Such a node passes the request on by its own map of the shards, which may be out of date, or answers from a copy that it
//! should have given up. So the non-replicas that are asked most are those that have just left the shard, and those that a
//! fault has just kept from serving. A store that is not sharded has none.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::NodeId;
use plan::{Plan, Serves};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::bounded::push_within;
use crate::engine::job::Intent;
use crate::engine::lanes::{Lanes, Permit};

/// Of the requests that are not for the leader.
const SHARE: f64 = 0.6;
/// Passing a request on costs the store a hop, so a driver sends no more than one in this time, on average.
const INTERVAL: Duration = Duration::from_millis(4);
const MAX_BURST: u32 = 8;
/// For how long a node that has left a shard, or stopped serving, is asked first.
const SUSPECT_FOR: Duration = Duration::from_secs(3);
/// For this long after a move, maps may be stale and old copies whole, so non-replicas get more of the shard's reads and writes.
const JUST_MOVED: Duration = Duration::from_secs(1);
const MAX_SUSPECTS: usize = 32;
/// A store may refuse all such requests. So only one draw in this many goes to a non-replica whose last request failed.
const DRAWS_A_PROBE: u32 = 8;

pub struct NonReplicas {
    rng: SmallRng,
    share: f64,
    /// When the requests so far will have been paid for.
    paid_until: Instant,
    /// Each with the shard that it has left, if any, and when. The newest is last.
    suspects: VecDeque<(NodeId, Option<usize>, Instant)>,
}

impl NonReplicas {
    pub fn new(plan: &Plan, rng: SmallRng, now: Instant) -> NonReplicas {
        let share =
            if plan.serves() == Serves::All { SHARE * (1.0 - plan.workload.leader_share) } else { 0.0 };
        NonReplicas { rng, share, paid_until: now, suspects: VecDeque::new() }
    }

    /// Records that `node` has `left` a shard, or else that it has stopped answering.
    pub fn suspect(&mut self, node: NodeId, left: Option<usize>, now: Instant) {
        self.suspects.retain(|&(other, shard, _)| (other, shard) != (node, left));
        push_within(&mut self.suspects, (node, left, now), MAX_SUSPECTS);
    }

    /// A permit for a non-replica, if this request is to go to one.
    pub fn draw(&mut self, lanes: &mut Lanes, key: Key, intent: Intent, now: Instant) -> Option<Permit> {
        let has_room = self.paid_until < now + INTERVAL * MAX_BURST;
        (lanes.shard_count() > 1 && has_room).then_some(())?;
        let (shard, replicas) = (lanes.shard_of(key), lanes.nodes_of(key));
        let has_moved =
            self.suspects.iter().any(|&(_, left, at)| left == Some(shard) && now - at < JUST_MOVED);
        self.rng.random_bool(if has_moved { self.share.sqrt() } else { self.share }).then_some(())?;
        let recent = self.suspects.iter().rev().take_while(|&&(.., at)| now - at < SUSPECT_FOR);
        let suspects =
            recent.filter(|(_, left, _)| left.is_none_or(|left| left == shard)).map(|&(node, ..)| node);
        let is_non_replica = |node: &NodeId| !replicas.contains(node) && lanes.members().contains(node);
        let node =
            suspects.filter(is_non_replica).take(3).find(|_| self.rng.random_ratio(1, 4)).or_else(|| {
                (0..4).filter_map(|_| lanes.members().choose(&mut self.rng).copied()).find(is_non_replica)
            })?;
        let is_due = lanes.is_healthy(node, key, intent, now) || self.rng.random_ratio(1, DRAWS_A_PROBE);
        let permit = is_due.then(|| lanes.only(node, key, intent, now))??;
        self.paid_until = self.paid_until.max(now) + INTERVAL;
        Some(permit)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use adapters::{Shard, Target};
    use rand::SeedableRng;

    use super::*;
    use crate::engine::lanes::Change;

    /// How many of 1,000 requests for one key go to each of six nodes, just after the first has left every shard of
    /// that key's.
    fn requests(leader_share: f64) -> [u32; 6] {
        requests_from(Duration::ZERO, leader_share)
    }

    fn requests_from(since_the_move: Duration, leader_share: f64) -> [u32; 6] {
        let text = format!(
            r#"store = {{ nodes = 6, port = 1, command = ["store"], adapter.kind = "refstore" }}
            workload.leader_share = {leader_share:?}"#
        );
        let plan = Plan::parse(&text, Path::new("plan.toml"), &Default::default()).unwrap();
        let (rng, target) = (|| SmallRng::seed_from_u64(1), Target::of(&plan, sandbox::node_address));
        let adapter = adapters::open(&plan.store.adapter, target.clone(), None).unwrap();
        let key = (0..).map(Key).find(|&key| adapter.shard_of(key, 2) == 0).unwrap();
        let mut lanes = Lanes::new(adapter, target.whole(None), &plan.workload, 10, rng());
        let shard = |nodes: [u16; 3]| Shard { nodes: nodes.map(NodeId).into(), leader: None };
        lanes.learn(vec![shard([0, 1, 2]), shard([0, 4, 5])]);
        while lanes.take_change().is_some() {}
        lanes.learn(vec![shard([1, 2, 3]), shard([0, 4, 5])]);

        let began = Instant::now();
        let (mut non_replicas, mut requests) = (NonReplicas::new(&plan, rng(), began), [0; 6]);
        while let Some(change) = lanes.take_change() {
            if let Change::Left { node, shard } = change {
                non_replicas.suspect(node, Some(shard), began);
            }
        }
        for now in (0..1000).map(|turn| began + since_the_move + Duration::from_millis(2) * turn) {
            if let Some(permit) = non_replicas.draw(&mut lanes, key, Intent::Read, now) {
                requests[usize::from(permit.lane.node.0)] += 1;
                lanes.release(permit, true, now);
            }
        }
        requests
    }

    #[test]
    fn every_non_replica_is_asked_and_a_former_replica_most() {
        let [former, 0, 0, 0, one, other] = requests(0.5) else { panic!("a replica was drawn") };
        assert!(one.min(other) > 30 && former > one.max(other) * 3 / 2, "{former} {one} {other}");
    }

    #[test]
    fn non_replicas_are_asked_more_just_after_a_move() {
        let [soon, later] =
            [Duration::ZERO, JUST_MOVED].map(|since| requests_from(since, 0.5).iter().sum::<u32>());
        assert!(soon > later * 6 / 5, "{soon} {later}");
    }

    #[test]
    fn a_plan_that_asks_only_leaders_has_no_non_replicas() {
        assert_eq!(requests(1.0), [0; 6]);
    }
}
