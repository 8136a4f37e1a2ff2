//! Counts a group's acknowledged writes that nothing observed. The store could have lost those unseen.
//!
//! Only the models whose writes replace each other have any. In the others a final read shows every write.

use history::transaction::{self, Step, StepResult};
use history::{GroupModel, KeyHistory, Op, Value, lock, scan};
use rustc_hash::FxHashSet;

use crate::values::{seen, written};

/// How many acknowledged writes of a whole group put nothing in the store that a reply showed.
pub fn unobserved_writes(KeyHistory { model, ops, .. }: KeyHistory) -> u64 {
    match model.group() {
        Some(GroupModel::Lock(_)) => of_lock(ops),
        Some(GroupModel::Transaction(settings)) if settings.writes == transaction::Writes::Blind => {
            of_transactions(ops, settings.marker_key())
        }
        Some(GroupModel::Scan(settings)) if settings.values => of_scans(ops),
        Some(GroupModel::Eventual(_) | GroupModel::Ttl(_)) => {
            unseen(ops.iter().filter(|op| op.is_owed()).filter_map(written), ops.iter().flat_map(seen))
        }
        _ => 0,
    }
}

fn unseen<T: std::hash::Hash + Eq>(written: impl Iterator<Item = T>, seen: impl Iterator<Item = T>) -> u64 {
    let seen = FxHashSet::from_iter(seen);
    written.filter(|value| !seen.contains(value)).count() as u64
}

fn of_lock(ops: &[Op]) -> u64 {
    let answered = || {
        ops.iter().filter_map(|op| Some((op.call_of::<lock::Settings>()?, op.reply_of::<lock::Settings>()?)))
    };
    let written = answered().filter_map(|answer| match answer {
        (lock::Call::Write { token }, lock::Reply::Done) => Some(token),
        _ => None,
    });
    let read = answered().filter_map(|answer| match answer {
        (_, lock::Reply::Resource(token)) => token.as_ref(),
        _ => None,
    });
    unseen(written, read)
}

fn of_scans(ops: &[Op]) -> u64 {
    let put = ops.iter().filter(|op| op.is_ok()).filter_map(|op| match op.call_of::<scan::Settings>()? {
        scan::Call::Put { value, .. } => Some(value),
        _ => None,
    });
    let entries = ops.iter().filter_map(Op::reply_of::<scan::Settings>).flat_map(scan::Reply::entries);
    unseen(put, entries.filter_map(|(_, value)| value))
}

/// A transaction is one write, however many keys it has. The marker's writes are the tester's own.
fn of_transactions(ops: &[Op], marker_key: i64) -> u64 {
    let replies = || ops.iter().filter_map(|op| Some((op, op.reply_of::<transaction::Settings>()?)));
    let mut read = FxHashSet::<&Value>::default();
    for result in replies().flat_map(|(_, reply)| &reply.results) {
        match result {
            StepResult::Written => {}
            StepResult::List(values) => read.extend(values),
            StepResult::Entries(entries) => read.extend(entries.iter().flat_map(|(_, values)| values)),
        }
    }
    let commits = replies().filter(|(_, reply)| !reply.refused);
    let is_unobserved = |call: &&transaction::Call| {
        let writes = call.steps().iter().filter_map(Step::written);
        let mut writes = writes.filter(|(key, _)| **key != Value::Int(marker_key)).peekable();
        writes.peek().is_some() && writes.all(|(_, value)| !read.contains(value))
    };
    commits.filter_map(|(op, _)| op.call_of::<transaction::Settings>()).filter(is_unobserved).count() as u64
}
