//! Whether a witness is minimal: without any one of its operations, it proves nothing.
//!
//! This is the one definition for every model. A witness is cut down by [`minimize`] before it is reported, and
//! `faultline-verify` asks [`needless_operation`] the same question afterwards, so the two can't disagree because the
//! checker's search and the verifier's find different parts easy.
//!
//! For a bank, a counter or a team's own model, to refute a part can take exponential time, so that search is bounded. An
//! operation stays unless a search proves it needless.

use std::time::Duration;

use history::{
    GroupModel, KeyHistory, Model, Op, OpId, Outcome, Reply, TimeLimit, Value, eventual, set, transaction,
    ttl, weak_reads,
};
use rustc_hash::FxHashMap;

use crate::queue::Queue;
use crate::state::{seen, written};
use crate::witness::confirm;
use crate::{Rejection, group, revisions};

/// The parts of a queue's longer witness are judged by bounds alone, since a search may not end.
const LONGEST_QUEUE_WITNESS_TO_SEARCH: usize = 12;
/// A longer witness shows a mass loss, and the checker built it by counting. A search for each of its parts would take
/// quadratic time.
const LONGEST_WITNESS_TO_SEARCH: usize = 256;

/// How many times a model's own unit of work a bounded search may spend on one part of a witness.
#[derive(Clone, Copy)]
pub(crate) struct Effort(pub u32);

impl Effort {
    const BOUNDS_ONLY: Effort = Effort(0);
    const AUDIT: Effort = Effort(1);
    /// More than [`Effort::AUDIT`], since a search's work varies a little with the order in which the history was read.
    const MINIMIZE: Effort = Effort(4);
}

/// An operation that a confirmed `witness` can do without, if it has any. Each attempt may take as long as `limit`.
pub fn needless_operation(
    history: KeyHistory,
    witness: &[Op],
    limit: Duration,
) -> Result<Option<OpId>, Rejection> {
    let effort = if witness.len() > LONGEST_WITNESS_TO_SEARCH { Effort::BOUNDS_ONLY } else { Effort::AUDIT };
    let parts = Parts::of(history, witness, effort, limit);
    for index in parts.candidates(witness) {
        if parts.is_needless(witness, index, limit)? {
            return Ok(Some(witness[index].id));
        }
    }
    Ok(None)
}

/// A confirmed `witness` without each operation that is shown to be needless within `limit`.
pub fn minimize(history: KeyHistory, witness: &[Op], limit: Duration) -> Vec<Op> {
    let (limit, mut witness) = (TimeLimit::after(limit), witness.to_vec());
    let time_left = || limit.left().unwrap_or_default();
    // Once a read has gone, the write that it saw becomes a candidate, so a round that removes anything is not the last.
    while (2..=LONGEST_WITNESS_TO_SEARCH).contains(&witness.len()) {
        let (parts, before) = (Parts::of(history, &witness, Effort::MINIMIZE, time_left()), witness.len());
        for index in parts.candidates(&witness).into_iter().rev() {
            let is_removable = !limit.is_reached() && !only_sources(&witness)[index];
            if is_removable && parts.is_needless(&witness, index, time_left()) == Ok(true) {
                witness.remove(index);
            }
        }
        if witness.len() == before {
            break;
        }
    }
    witness
}

/// The rules by which the parts of one witness are judged.
struct Parts<'a> {
    history: KeyHistory<'a>,
    effort: Effort,
    /// Present for a long witness of a FIFO queue.
    queue: Option<Queue<'a>>,
    /// A wrong value usually comes with a wrong revision, which fewer operations show and which says less. So revisions
    /// count only if the whole witness needs them.
    counts_revisions: bool,
}

impl<'a> Parts<'a> {
    fn of(history: KeyHistory<'a>, witness: &[Op], effort: Effort, limit: Duration) -> Parts<'a> {
        let history = without_needless_clocks(history, witness, limit);
        let is_long_queue =
            history.model == Model::FifoQueue && witness.len() > LONGEST_QUEUE_WITNESS_TO_SEARCH;
        let counts_revisions = revisions::check(witness, history.ops).is_err()
            && confirm(history, witness, limit, false).is_err();
        Parts { history, effort, queue: is_long_queue.then(|| Queue::of(history.ops)), counts_revisions }
    }

    /// The places of the operations that may be needless, in order.
    fn candidates(&self, witness: &[Op]) -> Vec<usize> {
        // Messages that were never delivered differ only in how soon they were in the queue, so if any of them is needless,
        // the last one is. A mass loss has tens of thousands.
        let is_undelivered = |op: &Op| self.queue.as_ref().is_some_and(|queue| queue.is_undelivered(op));
        let last_undelivered = witness.iter().filter(|op| is_undelivered(op)).max_by_key(|op| op.latest());
        let is_only_source = only_sources(witness);
        let is_candidate = |&index: &usize| {
            let op = &witness[index];
            !is_only_source[index] && (!is_undelivered(op) || Some(op) == last_undelivered)
        };
        (0..witness.len()).filter(is_candidate).collect()
    }

    fn is_needless(&self, witness: &[Op], index: usize, limit: Duration) -> Result<bool, Rejection> {
        let (history, rest) = (self.history, [&witness[..index], &witness[index + 1..]].concat());
        match (&self.queue, history.model.group()) {
            (Some(queue), _) => Ok(queue.refutes(&rest)),
            (None, Some(model)) => {
                group::rules(&model).is_refuted_by_part(history, &rest, self.effort, limit)
            }
            (None, None) => match confirm(history, &rest, limit, self.counts_revisions) {
                Err(Rejection::TooHard) => Err(Rejection::TooHard),
                confirmed => Ok(confirmed.is_ok()),
            },
        }
    }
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
