//! Reads a key's requests around a witness, in one pass over the record for all witnesses.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, Op, Outcome, Time};
use record::Record;

/// How many requests are kept on each side of one of the witness's.
const NEIGHBOURS: usize = 24;
/// How many of a long witness's first operations, and of its last, have their neighbours kept.
const ANCHORS: usize = 3;
/// How many writes without an `ok` are kept from the rest of the witness's span.
const INTERRUPTED: usize = 24;
const THIN_AT: usize = 1024;
/// How far past the last witness the record is read.
const AFTERMATH: Duration = Duration::from_secs(10);

/// A violation's key, and the operations that prove it.
#[derive(Clone, Copy)]
pub struct Witness<'a> {
    pub key: &'a str,
    pub ops: &'a [Op],
}

#[derive(Clone, Debug)]
pub struct Request {
    pub op: Op,
    /// For an outcome other than `ok`, how long the client waited for it, if that was recorded.
    pub waited: Option<Duration>,
    pub in_witness: bool,
    /// How many of the key's requests were left out just before this one.
    pub omitted_before: u64,
}

/// The requests of one key around a witness, with every outcome.
#[derive(Clone, Debug, Default)]
pub struct KeyRequests {
    /// Sorted by start.
    pub requests: Vec<Request>,
}

impl Request {
    /// From the send until the client had its answer or gave up.
    pub fn span(&self) -> Interval {
        let gave_up = Time(self.op.start.0.saturating_add(self.waited.unwrap_or_default().as_nanos() as i64));
        Interval { from: self.op.start, until: self.op.end().unwrap_or(gave_up) }
    }

    /// Whether the call may change what the store holds.
    pub(super) fn is_write(&self) -> bool {
        !matches!(self.op.call.kind(), "read" | "scan" | "poll" | "watch")
    }

    pub(super) fn may_have_written(&self) -> bool {
        self.is_write() && self.op.outcome != Outcome::Failed
    }
}

impl KeyRequests {
    /// One for each of `witnesses`. It is empty if the record lacks the key.
    pub fn around(witnesses: &[Witness], record: &Record) -> Vec<KeyRequests> {
        let mut by_key = BTreeMap::<u64, Vec<usize>>::new();
        for (index, witness) in witnesses.iter().enumerate() {
            if let Some(key) = record::key_number(witness.key) {
                by_key.entry(key).or_default().push(index);
            }
        }
        let mut all = vec![KeyRequests::default(); witnesses.len()];
        let Some(last) = witnesses.iter().filter_map(Witness::shown).max() else { return all };
        let wanted_until = Time(last.saturating_add(AFTERMATH.as_nanos() as i64)).exact();

        for stream in record.streams() {
            let mut cursor = record.cursor(stream);
            let (mut batch, mut has_ended) = (Vec::new(), false);
            while !has_ended && cursor.watermark() <= wanted_until {
                let (summary, waits) = cursor.advance_with_waits(&mut batch);
                has_ended = summary.is_some();
                for timed in batch.drain(..) {
                    for &index in by_key.get(&timed.key).into_iter().flatten() {
                        all[index].add(&timed.op, waits.get(&timed.op.id).copied(), witnesses[index]);
                    }
                }
            }
        }
        for (key, witness) in all.iter_mut().zip(witnesses) {
            key.thin(*witness);
            if witness.shown().is_none() {
                key.requests.clear();
            }
        }
        all
    }

    /// The index of the witness's request that ended last, and so completed the proof.
    pub fn wrong_answer(&self) -> Option<usize> {
        let of_witness = self.requests.iter().enumerate().filter(|(_, request)| request.in_witness);
        of_witness
            .max_by_key(|(_, request)| request.op.end().unwrap_or(request.op.start).0)
            .map(|(index, _)| index)
    }

    pub(super) fn add(&mut self, op: &Op, waited: Option<Duration>, witness: Witness) {
        let in_witness = witness.ops.iter().any(|shown| shown.id == op.id);
        self.requests.push(Request { op: op.clone(), waited, in_witness, omitted_before: 0 });
        if self.requests.len() >= THIN_AT {
            self.thin(witness);
        }
    }

    /// Keeps the neighbours of the witness's first and last operations, and the last interrupted writes between them.
    pub(super) fn thin(&mut self, witness: Witness) {
        self.requests.sort_by_key(|request| (request.op.start.0, request.op.id));
        let place = |op: &Op| {
            let recorded = self.requests.iter().position(|request| request.op.id == op.id);
            recorded.unwrap_or_else(|| self.requests.partition_point(|it| it.op.start.0 < op.start.0))
        };
        let mut anchors: Vec<usize> = witness.ops.iter().map(place).collect();
        anchors.sort_unstable();
        if anchors.len() > 2 * ANCHORS {
            anchors.drain(ANCHORS..anchors.len() - ANCHORS);
        }
        let between = anchors.first().copied().unwrap_or(0)..anchors.last().copied().unwrap_or(0);
        let is_interrupted = |&index: &usize| {
            let request = &self.requests[index];
            request.may_have_written() && !request.op.is_ok()
        };
        let interrupted: Vec<usize> = between.rev().filter(is_interrupted).take(INTERRUPTED).collect();

        let (mut index, mut omitted) = (0_usize, 0);
        self.requests.retain_mut(|request| {
            let is_near = anchors.iter().any(|&anchor| index.abs_diff(anchor) <= NEIGHBOURS);
            let is_kept = is_near || interrupted.contains(&index);
            index += 1;
            match is_kept {
                true => request.omitted_before += std::mem::take(&mut omitted),
                false => omitted += request.omitted_before + 1,
            }
            is_kept
        });
    }
}

impl Witness<'_> {
    /// When the witness was complete, in nanoseconds.
    fn shown(&self) -> Option<i64> {
        self.ops.iter().map(|op| op.end().unwrap_or(op.start).0).max()
    }
}
