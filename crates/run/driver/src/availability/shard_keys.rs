//! Which keys a driver can use to reach each shard.
//!
//! An adapter maps keys to shards and not back, so this tries keys until it has found some of each. A shard that holds none
//! of the plan's keys can't be asked, and owes nothing. Nor does a node that has only such shards.

use adapters::Key;
use history::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use results::obligations::Obligation;

use crate::engine::lanes::Lanes;

/// With so many tries for each shard, a hash misses a given shard less than once in 10^27.
pub const TRIES_A_SHARD: usize = 64;

/// By the adapter's number for each shard.
#[derive(Default)]
pub struct ShardKeys(Vec<Vec<Key>>);

impl ShardKeys {
    /// Sorts the `candidates` into the shards, if their number has changed. The `reserve` serves the shards that get none.
    pub fn update(
        &mut self,
        lanes: &Lanes,
        candidates: impl Iterator<Item = Key>,
        reserve: impl Iterator<Item = Key>,
    ) {
        let count = lanes.shard_count();
        if self.0.len() == count {
            return;
        }
        self.0 = vec![Vec::new(); count];
        candidates.take(TRIES_A_SHARD * count).for_each(|key| self.0[lanes.shard_of(key)].push(key));
        for key in reserve.take(TRIES_A_SHARD * count) {
            let keys = &mut self.0[lanes.shard_of(key)];
            keys.extend(keys.is_empty().then_some(key));
        }
    }

    /// The shards that hold a key.
    pub fn reachable(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.0.len()).filter(|&shard| !self.0[shard].is_empty())
    }

    /// A shard whose keys can meet the `obligation`, if it is that of a shard or a node.
    pub fn shard_for(&self, obligation: Obligation, lanes: &Lanes, rng: &mut impl Rng) -> Option<usize> {
        let has = |shard: usize, node: NodeId| lanes.replicas_of(shard).contains(&node);
        match obligation {
            Obligation::Shard(shard) => self.reachable().find(|&reachable| reachable == usize::from(shard)),
            Obligation::Node(node) => self.reachable().filter(|&shard| has(shard, node)).choose(rng),
            _ => None,
        }
    }

    pub fn key_in(&self, shard: usize, rng: &mut impl Rng) -> Option<Key> {
        self.0.get(shard)?.choose(rng).copied()
    }
}
