//! A key's operations, sorted into the sends, fetches and commits that the rules speak of.

use std::fmt;
use std::ops::RangeInclusive;

use history::log::{Call, Group, Offset, Partition, Reply, Settings};
use history::{Moment, Op, Outcome, Value};

use super::commits::Commits;
use crate::span::{Scale, Span};

pub(super) struct Log<'a> {
    pub settings: Settings,
    pub ops: &'a [Op],
    pub sends: Vec<Send<'a>>,
    pub fetches: Vec<Fetch<'a>>,
    pub reads: Vec<Read<'a>>,
    pub commits: Commits,
    spans: Vec<Span>,
}

pub(super) struct Send<'a> {
    pub op: u32,
    pub messages: &'a [(Partition, Value)],
    /// Empty unless the send was acknowledged and is not void.
    pub offsets: &'a [Offset],
    /// Whether the send failed, or was aborted.
    pub is_void: bool,
    pub is_transaction: bool,
}

/// A poll, or one batch of a consume, that returned at least one message.
pub(super) struct Fetch<'a> {
    pub op: u32,
    pub partition: Partition,
    pub from: Offset,
    pub messages: &'a [(Offset, Value)],
}

/// An `ok` read of a group's committed offsets.
pub(super) struct Read<'a> {
    pub op: u32,
    pub group: Group,
    pub offsets: &'a [(Partition, Offset)],
    pub is_final: bool,
}

impl<'a> Log<'a> {
    pub fn new(settings: Settings, ops: &'a [Op]) -> Log<'a> {
        let scale = Scale::of(ops);
        let spans: Vec<Span> = ops.iter().map(|op| scale.span(op)).collect();
        let commits = Commits::new(ops, &spans);
        let (mut sends, mut fetches, mut reads) = (Vec::new(), Vec::new(), Vec::new());
        for (op, operation) in (0..).zip(ops) {
            match (operation.call_of::<Settings>(), operation.reply_of::<Settings>()) {
                (Some(Call::Send(send)), reply) => {
                    let is_void = is_void(operation);
                    let offsets = match reply {
                        Some(Reply::Sent { offsets }) if !is_void => offsets.as_slice(),
                        _ => &[],
                    };
                    let is_transaction = send.transaction.is_some();
                    sends.push(Send { op, messages: &send.messages, offsets, is_void, is_transaction });
                }
                (Some(Call::Poll(poll)), Some(Reply::Polled { messages })) if !messages.is_empty() => {
                    fetches.push(Fetch { op, partition: poll.partition, from: poll.from, messages });
                }
                (Some(&Call::Consume { group }), Some(Reply::Consumed { batches, .. })) => {
                    fetches.extend(batches.iter().filter_map(|batch| {
                        let &(first, _) = batch.messages.first()?;
                        let resumed = || commits.resume_bound(group, batch.partition, spans[op as usize].end);
                        let from = batch.from.unwrap_or_else(|| resumed().min(first));
                        Some(Fetch { op, partition: batch.partition, from, messages: &batch.messages })
                    }));
                }
                (Some(&Call::Committed { group, is_final }), Some(Reply::Committed { offsets })) => {
                    reads.push(Read { op, group, offsets, is_final });
                }
                _ => {}
            }
        }
        Log { settings, ops, sends, fetches, reads, commits, spans }
    }

    pub fn span(&self, op: u32) -> Span {
        self.spans[op as usize]
    }

    pub fn is_send(&self, op: u32) -> bool {
        matches!(self.ops[op as usize].call_of::<Settings>(), Some(Call::Send(_)))
    }

    /// Whether retention may have removed the message that `send` wrote at `offset`, before `fetch` could return it.
    pub fn has_expired(&self, fetch: &Fetch, offset: Offset, send: u32) -> bool {
        self.may_expire(fetch, offset) && self.is_past_retention(fetch, self.ops[send as usize].earliest())
    }

    /// Whether a message at `offset` is excused if it is old enough. A poll may take several requests, so a message can
    /// expire after earlier ones were read. With a retention of zero that would excuse every gap.
    pub fn may_expire(&self, fetch: &Fetch, offset: Offset) -> bool {
        self.settings.retention.is_some_and(|retention| offset < fetch.first() || !retention.is_zero())
    }

    /// Whether a message that was `sent` then had outlived retention when `fetch` ended.
    pub fn is_past_retention(&self, fetch: &Fetch, sent: Moment) -> bool {
        let ended = self.ops[fetch.op as usize].latest();
        let Some(retention) = self.settings.retention else { return false };
        let left = sent.0 + retention.as_nanos() as i128 - ended.0;
        left <= 0 || self.age_added_by_jumps(sent, ended).is_some_and(|added| left <= added)
    }

    /// How many acknowledged messages met jumps as long as the retention before they were that old.
    pub fn exposed_to_jumps(&self) -> u64 {
        let retention = self.settings.retention.unwrap_or_default().as_nanos() as i128;
        let exposed = self.sends.iter().filter(|send| {
            let sent = self.ops[send.op as usize].earliest();
            self.age_added_by_jumps(sent, Moment(sent.0 + retention)).is_some_and(|added| added >= retention)
        });
        exposed.map(|send| send.offsets.len() as u64).sum()
    }

    /// A message may be stamped by the clock that was furthest behind, and expired by the one that was furthest ahead.
    fn age_added_by_jumps(&self, sent: Moment, ended: Moment) -> Option<i128> {
        let jumps = self.settings.clock_jumps.as_slice();
        let not_over = &jumps[jumps.partition_point(|jump| jump.until.exact() < sent)..];
        let offsets =
            not_over.iter().take_while(|jump| jump.from.exact() <= ended).map(|jump| i128::from(jump.by));
        Some(offsets.clone().max()?.max(0) - offsets.min()?.min(0))
    }

    /// An operation as a noun: "the poll (worker 2 #5)".
    pub fn named(&self, op: u32) -> impl fmt::Display {
        let op = &self.ops[op as usize];
        let noun = match op.call_of::<Settings>() {
            Some(Call::Send(send)) if send.transaction.is_some() => "transaction",
            Some(Call::Consume { .. }) => "group's poll",
            Some(Call::Committed { .. }) => "read of committed offsets",
            _ => op.call.name(),
        };
        format!("the {noun} ({})", op.id)
    }
}

impl<'a> Send<'a> {
    /// The send's messages, each with the offset that it was given.
    pub fn acknowledged(&self) -> impl Iterator<Item = (Partition, Offset, &'a Value)> + use<'a> {
        self.messages
            .iter()
            .zip(self.offsets)
            .map(|((partition, value), &offset)| (*partition, offset, value))
    }
}

impl Fetch<'_> {
    pub fn first(&self) -> Offset {
        self.messages[0].0
    }

    pub fn last(&self) -> Offset {
        self.messages[self.messages.len() - 1].0
    }

    pub fn covered(&self) -> RangeInclusive<Offset> {
        self.from..=self.last()
    }
}

/// For each offset of a partition, when the latest send at or below it began. Retention removes a prefix, which each
/// poll from an old offset covers again, and this passes over it in one search.
pub(super) struct Ages(Vec<(Offset, Moment)>);

impl Ages {
    /// `sends` gives the send of each message, in the order of the offsets.
    pub fn new(log: &Log, sends: impl Iterator<Item = (Offset, u32)>) -> Ages {
        let sends = sends.take_while(|_| log.settings.retention.is_some());
        let youngest = sends.scan(Moment::BEGINNING, |youngest, (offset, send)| {
            *youngest = log.ops[send as usize].earliest().max(*youngest);
            Some((offset, *youngest))
        });
        Ages(youngest.collect())
    }

    /// The first offset that `fetch` covers, apart from those before its first message that have all expired.
    pub fn first_owed(&self, log: &Log, fetch: &Fetch) -> Offset {
        let expired = self.0.partition_point(|&(_, sent)| log.is_past_retention(fetch, sent));
        let after = self.0[..expired].last().map_or(0, |&(offset, _)| offset);
        fetch.from.max(after.min(fetch.first()))
    }
}

/// Whether none of what the operation wrote may ever be read.
pub(super) fn is_void(op: &Op) -> bool {
    op.outcome == Outcome::Failed
        || matches!(op.call_of::<Settings>(), Some(Call::Send(send)) if send.aborts())
}
