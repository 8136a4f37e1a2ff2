//! Sets, hashes, counters, sequences and values that expire.
//!
//! The state reads no clock. The leader stamps each write with its wall clock, so as in Redis an expiry is only as good as
//! that clock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::table::Table;
use crate::bug::Bug;
use crate::collection_command::{Field, Mutation, Query};
use crate::command::{Blob, Reply};

/// With `Bug::FailoverReissuesIds`, a sequence is replicated only at multiples of this.
const ID_BLOCK: u64 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Collections {
    /// Each set's members, oldest first.
    sets: Table<Vec<Blob>>,
    hashes: Table<Hash>,
    counters: Table<Counter>,
    sequences: Table<u64>,
    expiring: Table<Expiring>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Hash {
    fields: BTreeMap<Field, Blob>,
    /// Only seeded bugs set these two.
    last_deleted: Option<(Field, Blob)>,
    unpaid: Option<(Field, u32)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Counter {
    count: u64,
    last_amount: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Expiring {
    value: Blob,
    deadline_ms: u64,
}

impl Collections {
    pub fn read(&self, key: &Blob, query: Query) -> Reply {
        match query {
            Query::Members => Reply::List(self.sets.get(key).cloned().unwrap_or_default()),
            Query::Count => Reply::Count(self.counters.get(key).map_or(0, |counter| counter.count)),
            Query::Fields { from, to } => {
                let fields =
                    self.hashes.get(key).into_iter().flat_map(|hash| hash.fields.range(from..to.max(from)));
                Reply::List(fields.flat_map(|(field, value)| [decimal(field), value.clone()]).collect())
            }
        }
    }

    pub fn apply(&mut self, key: Blob, mutation: Mutation, now_ms: u64) -> Reply {
        match mutation {
            Mutation::AddMember(member) => {
                let members = self.sets.get_or_default(key);
                let is_new = !members.contains(&member);
                members.extend(is_new.then_some(member));
                Reply::Count(is_new.into())
            }
            Mutation::SetField(field, value) => {
                Reply::Count(self.hashes.get_or_default(key).fields.insert(field, value).is_none().into())
            }
            Mutation::DeleteField(field) => {
                let hash = self.hashes.get_or_default(key);
                let deleted = hash.fields.remove_entry(&field);
                if Bug::FailoverDropsTombstone.is_on() {
                    hash.last_deleted.clone_from(&deleted);
                }
                Reply::Count(deleted.is_some().into())
            }
            Mutation::Transfer { from, to, amount } => {
                let is_late = Bug::CreditAppliedLate.fires(&key);
                let hash = self.hashes.get_or_default(key);
                hash.add(from, -i64::from(amount));
                let due = if is_late {
                    [hash.unpaid.replace((to, amount)), None]
                } else {
                    [hash.unpaid.take(), Some((to, amount))]
                };
                due.into_iter().flatten().for_each(|(to, amount)| hash.add(to, amount.into()));
                Reply::Done
            }
            Mutation::Add(amount) => {
                let counter = self.counters.get_or_default(key);
                *counter = Counter { count: counter.count.wrapping_add(amount.into()), last_amount: amount };
                Reply::Count(counter.count)
            }
            Mutation::NextId => {
                let last = self.sequences.get_or_default(key);
                *last += 1;
                Reply::Count(*last)
            }
            Mutation::SetExpiring { ttl_ms, value } => {
                let kept = self.unexpired(&key, now_ms).filter(|_| Bug::OverwriteKeepsDeadline.fires(&key));
                let deadline_ms = kept.map_or(now_ms + u64::from(ttl_ms), |old| old.deadline_ms);
                self.expiring.insert(key, Expiring { value, deadline_ms });
                Reply::Done
            }
            Mutation::GetExpiring => Reply::Value(self.unexpired(&key, now_ms).map(|it| it.value.clone())),
        }
    }

    fn unexpired(&mut self, key: &Blob, now_ms: u64) -> Option<&Expiring> {
        if self.expiring.get(key)?.deadline_ms < now_ms {
            self.expiring.remove(key);
        }
        self.expiring.get(key)
    }

    /// See [`State::mishandle_failover`](super::State::mishandle_failover).
    pub(super) fn mishandle_failover(&mut self) {
        damage(&mut self.sets, Bug::FailoverDropsMember, |members| drop(members.pop()));
        damage(&mut self.counters, Bug::FailoverRepeatsAdd, |it| it.count += u64::from(it.last_amount));
        damage(&mut self.sequences, Bug::FailoverReissuesIds, |last| *last -= *last % ID_BLOCK);
        damage(&mut self.expiring, Bug::FailoverClearsDeadlines, |it| it.deadline_ms = u64::MAX);
        damage(&mut self.hashes, Bug::FailoverDropsTombstone, |hash| {
            if let Some((field, value)) = hash.last_deleted.take() {
                hash.fields.entry(field).or_insert(value);
            }
        });
    }
}

impl Hash {
    /// A field that holds no number counts as 0.
    fn add(&mut self, field: Field, amount: i64) {
        let balance: i64 =
            self.fields.get(&field).and_then(|digits| crate::resp::number(digits)).unwrap_or(0);
        self.fields.insert(field, decimal(balance.wrapping_add(amount)));
    }
}

fn decimal(number: impl ToString) -> Blob {
    number.to_string().as_bytes().into()
}

fn damage<V: Clone>(table: &mut Table<V>, bug: Bug, change: impl Fn(&mut V)) {
    if bug.is_on() {
        let keys: Vec<Blob> = table.shards().flat_map(|shard| shard.keys().cloned()).collect();
        keys.iter()
            .filter(|key| bug.fires(key))
            .for_each(|key| table.get_mut(key).into_iter().for_each(&change));
    }
}
