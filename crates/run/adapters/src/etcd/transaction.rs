//! A transaction as one etcd `Txn`.
//!
//! Key 3 of group 7 is the prefix `k7/003/`. A conditional write replaces the etcd key that is the prefix itself.
//! etcd has no append, so an append creates a key under the prefix, and a list is those keys in order of revision.

use std::hash::{DefaultHasher, Hash, Hasher};

use etcd::kv::{self, Compare, Found, Range, Request, Txn};
use history::Value;
use history::transaction::{Reply, Step, StepResult};
use plan::EtcdReads;

use super::{Member, put};
use crate::request::key_number;
use crate::{Failure, Key, received};

impl Member {
    pub(super) async fn transact(&self, group: Key, steps: &[Step]) -> Result<Reply, Failure> {
        let serializable = self.reads == EtcdReads::Serializable;
        let read = |from: i64, to: i64| {
            let (key, range_end) = (prefix(group, from).into(), prefix(group, to).into());
            Request::Range(Range { key, range_end, serializable, ..Range::default() })
        };
        let mut txn = Txn::default();
        for (index, step) in steps.iter().enumerate() {
            let (from, to) = match step {
                Step::Range { from, to } => (*from, *to),
                Step::Read { key }
                | Step::Append { key, .. }
                | Step::Cas { key, .. }
                | Step::Write { key, .. } => key_number(key).map(|number| (number, number + 1))?,
            };
            let name = prefix(group, from);
            let request = match step {
                Step::Read { .. } | Step::Range { .. } => read(from, to),
                Step::Append { value, .. } => Request::Put(put(
                    format!("{name}{index:03}-{:x}", hash(value)).as_bytes(),
                    value.as_bytes(),
                )),
                Step::Write { value, .. } => Request::Put(put(name.as_bytes(), value.as_bytes())),
                Step::Cas { expect, value, .. } => {
                    txn.compare.push(match expect {
                        Some(expect) => Compare::holds(name.as_str(), expect.as_bytes()),
                        None => Compare::written_at(name.as_str(), 0),
                    });
                    Request::Put(put(name.as_bytes(), value.as_bytes()))
                }
            };
            txn.success.push(request.into());
            txn.failure.push(read(from, to).into());
        }

        let reply = self.call(txn).await?;
        let result = |(step, answer): (&Step, kv::StepReply)| match (step, answer.found) {
            (_, None) => Some(StepResult::Written),
            (Step::Range { .. }, Some(found)) => entries(found).map(StepResult::Entries),
            (_, Some(found)) => {
                Some(StepResult::List(entries(found)?.into_iter().flat_map(|(_, list)| list).collect()))
            }
        };
        let results = steps.iter().zip(reply.steps).map(result).collect::<Option<_>>();
        let results =
            results.ok_or_else(|| Failure::unreadable("etcd returned a key that no transaction writes"))?;
        Ok(Reply { refused: !reply.succeeded, results })
    }
}

/// A group has at most 256 keys, so three digits keep them in order.
fn prefix(group: Key, key: i64) -> String {
    format!("{group}/{key:03}/")
}

fn hash(value: &Value) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn entries(found: Found) -> Option<Vec<(i64, Vec<Value>)>> {
    let number = |name: &[u8]| str::from_utf8(name).ok()?.split('/').nth(1)?.parse::<i64>().ok();
    let mut pairs: Vec<_> =
        found.kvs.iter().map(|pair| Some((number(&pair.key)?, pair))).collect::<Option<_>>()?;
    // The appends of one transaction share a revision, and their names begin with their steps' indexes.
    pairs.sort_by_key(|&(key, pair)| (key, pair.mod_revision, &pair.key));
    let lists = pairs.chunk_by(|first, second| first.0 == second.0);
    Some(
        lists
            .map(|list| (list[0].0, list.iter().map(|(_, pair)| received::value(&pair.value)).collect()))
            .collect(),
    )
}
