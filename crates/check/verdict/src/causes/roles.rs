//! Each node's role over time, as far as the nemesis saw it.

use std::collections::BTreeMap;
use std::fmt;

use history::{NodeId, Time, count};
use results::journal::{Journal, LeaderChange};

/// Each shard's changes of leader, in order.
#[derive(Default)]
pub struct Roles(BTreeMap<usize, Vec<LeaderChange>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leader,
    /// The node led until the last change, and may not know of it.
    PreviousLeader,
    Follower,
    /// The record does not say which shard has a key, so a sharded store's node has only a count of those that it leads.
    Leads(u64),
}

impl Roles {
    pub fn of(journal: &Journal) -> Roles {
        let mut shards = BTreeMap::<usize, Vec<LeaderChange>>::new();
        for change in journal.episodes.iter().flat_map(|episode| &episode.leader_changes) {
            shards.entry(change.shard).or_default().push(*change);
        }
        // Episodes that run side by side may end in any order.
        shards.values_mut().for_each(|changes| changes.sort_by_key(|change| change.at.0));
        Roles(shards)
    }

    /// `None` if no leader had been seen by then, as in a store that has none.
    pub fn of_node(&self, node: NodeId, at: Time) -> Option<Role> {
        let latest = self
            .0
            .values()
            .filter_map(|changes| changes[..changes.partition_point(|change| change.at.0 <= at.0)].last());
        match latest.collect::<Vec<_>>().as_slice() {
            [] => None,
            all if self.0.len() > 1 => {
                Some(Role::Leads(all.iter().filter(|it| it.to == node).count() as u64))
            }
            [change, ..] if change.to == node => Some(Role::Leader),
            [change, ..] if change.from == Some(node) => Some(Role::PreviousLeader),
            _ => Some(Role::Follower),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Leader => f.write_str("leader"),
            Role::PreviousLeader => f.write_str("previous leader"),
            Role::Follower | Role::Leads(0) => f.write_str("follower"),
            Role::Leads(shards) => write!(f, "leads {}", count(*shards, "shard")),
        }
    }
}
