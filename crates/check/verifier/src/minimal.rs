//! Whether a witness is minimal: without any one of its operations, it proves nothing.

use std::time::Duration;

use history::{
    GroupModel, KeyHistory, Model, Op, OpId, Outcome, Reply, Value, eventual, set, transaction, ttl,
    weak_reads,
};
use rustc_hash::FxHashMap;

use crate::queue::Queue;
use crate::state::{seen, written};
use crate::witness::confirm;
use crate::{Rejection, group, revisions};

/// The parts of a queue's longer witness are judged by bounds alone, since a search may not end.
const LONGEST_QUEUE_WITNESS_TO_SEARCH: usize = 12;

/// An operation that a confirmed `witness` can do without, if it has any. Each attempt may take as long as `limit`.
pub fn needless_operation(
    history: KeyHistory,
    witness: &[Op],
    limit: Duration,
) -> Result<Option<OpId>, Rejection> {
    let history = without_needless_clocks(history, witness, limit);
    let is_long_queue = history.model == Model::FifoQueue && witness.len() > LONGEST_QUEUE_WITNESS_TO_SEARCH;
    let queue = is_long_queue.then(|| Queue::of(history.ops));
    // Messages that were never delivered differ only in how soon they were in the queue, so if any of them is needless,
    // the last one is. A mass loss has tens of thousands.
    let is_undelivered = |op: &Op| queue.as_ref().is_some_and(|queue| queue.is_undelivered(op));
    let last_undelivered = witness.iter().filter(|op| is_undelivered(op)).max_by_key(|op| op.latest());
    // A wrong value usually comes with a wrong revision, which fewer operations show and which says less.
    let is_of_revisions =
        revisions::check(witness, history.ops).is_err() && confirm(history, witness, limit, false).is_err();

    for (index, is_only_source) in only_sources(witness).into_iter().enumerate() {
        let op = &witness[index];
        if is_only_source || is_undelivered(op) && Some(op) != last_undelivered {
            continue;
        }
        let rest = [&witness[..index], &witness[index + 1..]].concat();
        let is_needless = match (&queue, history.model.group()) {
            (Some(queue), _) => queue.refutes(&rest),
            (None, Some(model)) => group::rules(&model).is_refuted_by_part(history, &rest, limit)?,
            (None, None) => match confirm(history, &rest, limit, is_of_revisions) {
                Err(Rejection::TooHard) => return Err(Rejection::TooHard),
                confirmed => confirmed.is_ok(),
            },
        };
        if is_needless {
            return Ok(Some(op.id));
        }
    }
    Ok(None)
}

/// Transactions that are illegal whatever their times prove more than fewer of them would with real time.
fn without_needless_clocks<'a>(history: KeyHistory<'a>, witness: &[Op], limit: Duration) -> KeyHistory<'a> {
    let Some(GroupModel::Transaction(settings)) = history.model.group() else { return history };
    let isolation = settings.isolation.timeless();
    let timeless = KeyHistory { model: transaction::Settings { isolation, ..settings }.into(), ..history };
    if confirm(timeless, witness, limit, true).is_ok() { timeless } else { history }
}

/// For each operation, whether it is the witness's only write of a value that another one saw. A closed witness needs it.
fn only_sources(witness: &[Op]) -> Vec<bool> {
    let values: Vec<_> = witness.iter().map(sent_and_seen).collect();
    let (mut writes, mut sightings) = (FxHashMap::default(), FxHashMap::default());
    for (sent, saw) in &values {
        sent.iter().for_each(|value| *writes.entry(value).or_insert(0) += 1);
        saw.iter().for_each(|value| *sightings.entry(value).or_insert(0) += 1);
    }
    let is_only_source = |(sent, saw): &(Vec<Value>, Vec<Value>)| {
        let own_sightings = |value| saw.iter().filter(|&other| other == value).count();
        let is_seen = |value| sightings.get(value).is_some_and(|&all| all > own_sightings(value));
        sent.iter().any(|value| writes[value] == 1 && is_seen(value))
    };
    values.iter().map(is_only_source).collect()
}

/// The other group models' witnesses need not hold the writes that they saw.
fn sent_and_seen(op: &Op) -> (Vec<Value>, Vec<Value>) {
    let (mut sent, mut saw) =
        (Vec::from_iter(written(op).filter(|_| op.outcome != Outcome::Failed).cloned()), seen(op).to_vec());
    if let Some(weak_reads::Call::Cas { value, .. } | weak_reads::Call::Append { value, .. }) =
        op.call_of::<weak_reads::Settings>()
    {
        sent.push(value.clone());
    }
    let of_register =
        op.call_of::<eventual::Settings>().or(op.call_of::<ttl::Settings>().map(|call| &call.0));
    if let (Some(set::Call::Add { value }), _) | (_, Some(eventual::Call::Write { value })) =
        (op.call_of::<set::Settings>(), of_register)
        && op.outcome != Outcome::Failed
    {
        sent.push(value.clone());
    }
    for step in op.call_of::<transaction::Settings>().into_iter().flat_map(|call| call.steps()) {
        sent.extend(step.written().map(|(_, value)| value.clone()));
        if let transaction::Step::Cas { expect, .. } = step {
            saw.extend(expect.clone());
        }
    }
    if let Some(Reply::Group(reply)) = op.reply() {
        (**reply).clone().visit_values(&mut |value| saw.push(value.clone()));
    }
    // A transaction may write one value to several keys, and is still its only source.
    sent.sort_unstable();
    sent.dedup();
    (sent, saw)
}
