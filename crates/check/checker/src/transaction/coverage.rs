//! What a run must have done for its legal groups to mean anything.
//!
//! A store that aborts every transaction that could go wrong is serializable. So is one that loses a write and
//! never shows it again, unless the level respects real time: the write can be ordered after the final read.

use history::transaction::{self, Settings, Step, StepResult};
use history::{Counts, InvalidReason, Moment, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Transaction;
use crate::group::Coverage;

const MISSING_WRITES: &str = "acknowledged writes missing from final reads";

/// How many of the transactions that began next are examined for contention.
const NEIGHBOURS: usize = 8;

/// A key, and what it held.
type Version<'a> = (&'a Value, &'a [Value]);
type Lists<'a> = FxHashMap<&'a Value, &'a [Value]>;

pub(super) fn count(settings: &Settings, transactions: &[Transaction], counts: &mut Counts) {
    let mut by_start: Vec<&Transaction> = transactions.iter().collect();
    by_start.sort_unstable_by_key(|txn| txn.earliest);
    let is_contended = |&index: &usize| {
        let txn = by_start[index];
        let mut overlapping =
            by_start[index + 1..].iter().take(NEIGHBOURS).take_while(|next| next.earliest <= txn.latest);
        txn.is_acknowledged_commit() && overlapping.any(|other| conflict(txn, other))
    };
    counts.add(transaction::CONTENDED_COMMITS, (0..by_start.len()).filter(is_contended).count() as u64);
    if !settings.isolation.respects_real_time() {
        let missing = final_reads(settings, &by_start)
            .into_iter()
            .flat_map(|(read, due)| lists_read(read).into_iter().map(move |lists| (lists, due)))
            .map(|(lists, due)| missing_writes(lists, due, &by_start));
        counts.add(MISSING_WRITES, missing.max().unwrap_or(0));
    }
}

/// Only a level that respects real time makes a write that the last transaction lacks a lost one.
pub(super) fn lost_writes(settings: &Settings, transactions: &[Transaction]) -> u64 {
    let last = transactions.iter().filter(|txn| txn.reply.is_some()).max_by_key(|txn| txn.earliest);
    let Some(last) = last.filter(|_| settings.isolation.respects_real_time()) else { return 0 };
    let all = Vec::from_iter(transactions);
    lists_read(last).into_iter().map(|lists| missing_writes(lists, last.earliest, &all)).max().unwrap_or(0)
}

pub(super) fn invalid_reasons(settings: &Settings, coverage: &Coverage) -> Vec<InvalidReason> {
    let missing = coverage.counts.get(MISSING_WRITES);
    Vec::from_iter((coverage.is_run && missing > 0).then(|| {
        InvalidReason::suspicion(format!(
            "final reads did not show {}, which {} allows; to have a lost write proved, check a level that respects \
             real time",
            history::count(missing, "acknowledged write"),
            settings.isolation
        ))
    }))
}

impl Transaction<'_> {
    fn is_acknowledged_commit(&self) -> bool {
        self.reply.is_some() && self.may_have_committed
    }
}

/// Whether `other` uses a key that `txn` writes.
fn conflict(txn: &Transaction, other: &Transaction) -> bool {
    txn.steps.iter().filter_map(Step::written).any(|(key, _)| other.steps.iter().any(|step| step.uses(key)))
}

/// The last transaction, and each node's last read that shows a marker, since a read takes another path than a write does.
/// Each owes the writes that were acknowledged before a moment. A node may lag, so that is when its marker was sent.
fn final_reads<'t, 'a>(
    settings: &Settings,
    by_start: &[&'t Transaction<'a>],
) -> Vec<(&'t Transaction<'a>, Moment)> {
    let marker = Value::from(settings.marker_key());
    let markers_of = |txn: &&Transaction<'a>| {
        let (writes, sent) = (txn.steps.iter().filter_map(Step::written), txn.earliest);
        writes.filter(|(key, _)| **key == marker).map(move |(_, value)| (value, sent))
    };
    let sent = FxHashMap::from_iter(by_start.iter().flat_map(markers_of));
    let with_marker = |&txn: &&'t Transaction<'a>| {
        txn.steps.iter().zip(&txn.reply?.results).find_map(|pair| match pair {
            (Step::Read { key }, StepResult::List(list)) if *key == marker => {
                Some((txn.node, (txn, *sent.get(list.last()?)?)))
            }
            _ => None,
        })
    };
    let last = by_start.iter().rfind(|txn| txn.reply.is_some()).map(|&txn| (txn, txn.earliest));
    FxHashMap::from_iter(by_start.iter().filter_map(with_marker)).into_values().chain(last).collect()
}

/// What `last` read from single keys, and what each of its ranges showed of those keys, if that differs.
fn lists_read<'a>(last: &Transaction<'a>) -> Vec<Lists<'a>> {
    let results = || last.reply.into_iter().flat_map(|reply| last.steps.iter().zip(&reply.results));
    let singly = Lists::from_iter(results().filter_map(|pair| match pair {
        (Step::Read { key }, StepResult::List(list)) => Some((key, &list[..])),
        _ => None,
    }));
    let in_range = |(step, result): (&Step, &'a StepResult)| {
        let StepResult::Entries(entries) = result else { return None };
        let list =
            |key: &Value| entries.iter().find(|entry| Value::from(entry.0) == *key).map(|it| &it.1[..]);
        let keys = singly.keys().filter(|key| step.uses(key));
        Some(Lists::from_iter(keys.map(|&key| (key, list(key).unwrap_or_default()))))
    };
    let differs = |lists: &Lists| lists.iter().any(|(key, list)| singly[key] != *list);
    let mut all = Vec::from_iter(results().filter_map(in_range).filter(differs));
    all.push(singly);
    all
}

/// The writes that were acknowledged or read before `due`, and come after the `lists` that a final read showed.
fn missing_writes(lists: Lists, due: Moment, by_start: &[&Transaction]) -> u64 {
    let unanswered = by_start.iter().filter(|txn| txn.reply.is_none()).flat_map(|txn| txn.steps);
    let unknown: FxHashSet<&Value> = unanswered.filter_map(|step| Some(step.written()?.1)).collect();
    // A transaction has committed by the first read of any of its values, even if its outcome is unknown.
    let mut first_reads = FxHashMap::<(Value, &Value), Moment>::default();
    for txn in by_start {
        let results = txn.reply.iter().flat_map(|reply| txn.steps.iter().zip(&reply.results));
        let versions = results.flat_map(|(step, result)| versions_read(step, result));
        for (key, list) in versions {
            let Some((last, earlier)) = list.split_last() else { continue };
            for value in earlier.iter().filter(|value| unknown.contains(value)).chain([last]) {
                let first = first_reads.entry((key.clone(), value)).or_insert(txn.latest);
                *first = txn.latest.min(*first);
            }
        }
    }
    let committed_by = |txn: &Transaction| {
        let writes = txn.steps.iter().filter_map(Step::written);
        writes
            .filter_map(|(key, value)| first_reads.get(&(key.clone(), value)).copied())
            .fold(txn.latest, Moment::min)
    };

    // By when each key had the last value that was read from it.
    let mut written_by: FxHashMap<&Value, Moment> =
        lists.keys().map(|&key| (key, Moment::BEGINNING)).collect();
    for txn in by_start {
        let is_read =
            |(key, value): &(&Value, &Value)| lists.get(key).is_some_and(|list| list.last() == Some(value));
        written_by.extend(
            txn.steps
                .iter()
                .filter_map(Step::written)
                .filter(is_read)
                .map(|(key, _)| (key, committed_by(txn))),
        );
    }

    let mut missing = 0;
    let mut replacements: FxHashMap<Version, Vec<(&Value, bool)>> = FxHashMap::default();
    for txn in by_start.iter().filter(|txn| txn.may_have_committed) {
        let is_due = committed_by(txn) < due;
        for step in txn.steps {
            match step {
                Step::Append { key, value } => {
                    missing += u64::from(is_due && lists.get(key).is_some_and(|list| !list.contains(value)));
                }
                Step::Cas { key, expect, value } => {
                    replacements.entry((key, expect.as_slice())).or_default().push((value, is_due));
                }
                Step::Write { key, .. } => {
                    missing += u64::from(is_due && written_by.get(key).is_some_and(|&by| by < txn.earliest));
                }
                Step::Read { .. } | Step::Range { .. } => {}
            }
        }
    }
    let mut pending: Vec<Version> = lists.into_iter().collect();
    while let Some((key, list)) = pending.pop() {
        for (value, is_due) in replacements.remove(&(key, list)).unwrap_or_default() {
            missing += u64::from(is_due);
            pending.push((key, std::slice::from_ref(value)));
        }
    }
    missing
}

fn versions_read<'a>(step: &'a Step, result: &'a StepResult) -> Vec<(Value, &'a [Value])> {
    match (step, result) {
        (Step::Read { key }, StepResult::List(list)) => vec![(key.clone(), list)],
        (_, StepResult::Entries(entries)) => {
            entries.iter().map(|(key, list)| ((*key).into(), &list[..])).collect()
        }
        _ => Vec::new(),
    }
}
