//! Rule 10: a transaction whose outcome is unknown still takes effect whole or not at all.
//!
//! An acknowledged transaction needs no rule of its own, since it names the offset of each of its messages.

use std::cmp::Reverse;

use history::log::{Offset, Partition};
use history::{Anomaly, Value};
use rustc_hash::FxHashMap;

use super::Violation;
use super::messages::Messages;
use super::operations::{Fetch, Log, Send};

/// What shows that a transaction or a commit took effect.
pub(super) struct Confirmations<'a> {
    log: &'a Log<'a>,
    /// For each unknown transaction that was seen, the operation that saw it and ended first.
    first_seen_by: FxHashMap<u32, u32>,
    /// The values of unknown transactions that were seen, each with its lowest offset.
    seen: FxHashMap<&'a Value, Offset>,
}

impl<'a> Confirmations<'a> {
    pub fn new(log: &'a Log<'a>, messages: &Messages<'a>) -> Confirmations<'a> {
        let is_in_doubt =
            |send: &Send| send.is_transaction && !send.is_void && !log.ops[send.op as usize].is_ok();
        let (mut first_seen_by, mut seen) = (FxHashMap::default(), FxHashMap::default());
        let mut confirm = |transaction: u32, observer: u32| {
            let first = first_seen_by.entry(transaction).or_insert(observer);
            if log.span(observer).end < log.span(*first).end {
                *first = observer;
            }
        };
        for (_, claim) in &messages.unacknowledged {
            if let Some(send) = claim.value.send.filter(|send| is_in_doubt(send)) {
                confirm(send.op, claim.op);
                let lowest = seen.entry(claim.value.value).or_insert(claim.offset);
                *lowest = claim.offset.min(*lowest);
            }
        }
        for read in &messages.reads {
            for &(partition, offset) in read.offsets {
                if let [source] = log.commits.sources(read.group, partition, offset, log.span(read.op).end)
                    && log.is_send(source.op)
                    && !log.ops[source.op as usize].is_ok()
                {
                    confirm(source.op, read.op);
                }
            }
        }
        Confirmations { log, first_seen_by, seen }
    }

    /// The operation by whose end `op`, which is not void, had taken effect.
    pub fn of(&self, op: u32) -> Option<u32> {
        if self.log.ops[op as usize].is_ok() { Some(op) } else { self.first_seen_by.get(&op).copied() }
    }

    /// `whole` is of the key's whole history, which alone can show that a value was never seen in time.
    pub fn fractured_transaction(&self, messages: &Messages, whole: &Confirmations) -> Option<Violation> {
        messages.sends.iter().find_map(|send| {
            let &observer = self.first_seen_by.get(&send.op)?;
            // Of a partition's values, the one that was seen last or never is the likeliest to be late.
            let lowest = |value| whole.seen.get(value).copied().unwrap_or(Offset::MAX);
            let mut values: Vec<_> = send.messages.iter().collect();
            values.sort_by_key(|(partition, value)| (*partition, Reverse(lowest(value))));
            values.dedup_by_key(|(partition, _)| *partition);
            values.into_iter().find_map(|(partition, value)| {
                let (mut witness, from, until) =
                    self.proof_of_absence(messages, send.op, observer, *partition, lowest(value))?;
                witness.extend([send.op, observer]);
                let (name, observer) = (self.log.named(send.op), self.log.named(observer));
                let text = format!(
                    "{observer} saw part of {name}, so its value {value} must be between offsets {from} and {until} \
                     of partition {partition}, but polls of all those offsets did not return it"
                );
                Some(Violation::new(Anomaly::FracturedTransaction, witness, text))
            })
        })
    }

    /// Operations that show every offset which the transaction can have been given, and the first and last of those.
    /// There are none if its value was `seen_at` one of them.
    fn proof_of_absence(
        &self,
        messages: &Messages,
        transaction: u32,
        observer: u32,
        partition: Partition,
        seen_at: Offset,
    ) -> Option<(Vec<u32>, Offset, Offset)> {
        let (log, entries) = (self.log, &messages.tables.get(&partition)?.entries);
        let (after, later_send) =
            entries.iter().take_while(|entry| entry.offset < seen_at).find_map(|entry| {
                let send = entry.value.send?.op;
                log.span(observer).precedes(log.span(send)).then_some((entry, send))
            })?;
        let before = entries.iter().rfind(|entry| entry.end < log.span(transaction).start);
        let from = before.map_or(0, |entry| entry.offset);
        let mut witness = self.fetches_covering(messages, transaction, partition, from, after.offset)?;
        witness.extend(before.map(|entry| entry.op));
        witness.extend([later_send, after.best_placer()]);
        Some((witness, from, after.offset))
    }

    /// The fewest fetches that cover the range, and would have had to return a message of the transaction there.
    fn fetches_covering(
        &self,
        messages: &Messages,
        transaction: u32,
        partition: Partition,
        from: Offset,
        until: Offset,
    ) -> Option<Vec<u32>> {
        let excuses = |fetch: &Fetch, offset| self.log.has_expired(fetch, offset, transaction);
        let start = |fetch: &Fetch| if excuses(fetch, fetch.from) { fetch.first() } else { fetch.from };
        let counts = |fetch: &&Fetch| fetch.partition == partition && !excuses(fetch, fetch.first());
        let mut fetches: Vec<&Fetch> = messages.fetches.iter().copied().filter(counts).collect();
        fetches.sort_by_key(|fetch| start(fetch));
        let (mut fetches, mut next, mut chosen) = (fetches.into_iter().peekable(), from, Vec::new());
        loop {
            let begun = std::iter::from_fn(|| fetches.next_if(|fetch| start(fetch) <= next));
            let furthest = begun.max_by_key(|fetch| fetch.last()).filter(|fetch| fetch.last() >= next)?;
            chosen.push(furthest.op);
            if furthest.last() >= until {
                return Some(chosen);
            }
            next = furthest.last() + 1;
        }
    }
}
