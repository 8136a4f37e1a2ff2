//! Searches for a log that explains a history: what each offset held, and when it was written.
//!
//! It tries every value at every offset, and knows none of the checker's rules on messages.

use std::collections::HashSet;

use history::log::{Call, Commit, Group, Offset, Partition, Reply, Settings};
use history::{Moment, Op, Outcome, Value};

use super::cases::PARTITIONS;

/// Beyond every offset of a case, with room for the messages that nobody saw.
const OFFSETS: Offset = 24;

/// How to treat a transaction whose outcome is unknown.
#[derive(Clone, Copy, PartialEq)]
pub enum Unknown {
    /// It took effect whole or not at all.
    Atomic,
    /// Any part of it may have taken effect.
    Divisible,
}

pub fn is_legal(settings: Settings, ops: &[Op], unknown: Unknown) -> bool {
    let is_in_doubt =
        |op: &&Op| unknown == Unknown::Atomic && op.outcome == Outcome::Unknown && is_transaction(op);
    let in_doubt: Vec<&Op> = ops.iter().filter(is_in_doubt).collect();
    (0..1u32 << in_doubt.len()).any(|committed| {
        let fate =
            |op: &Op| in_doubt.iter().position(|it| it.id == op.id).map(|bit| committed >> bit & 1 == 1);
        let writes = ops.iter().filter(|op| !is_void(op) && fate(op) != Some(false));
        let writes = writes.map(|op| match fate(op) {
            Some(_) => Write { op, is_whole: true, latest: first_sighting(op, ops) },
            None => Write { op, is_whole: op.is_ok(), latest: op.latest() },
        });
        let world = World { settings, ops, writes: writes.collect() };
        world.explains_committed_offsets() && (0..PARTITIONS).all(|partition| world.explains(partition))
    })
}

/// An operation that may have had an effect.
struct Write<'a> {
    op: &'a Op,
    /// Whether all of it certainly did, by `latest`.
    is_whole: bool,
    latest: Moment,
}

struct World<'a> {
    settings: Settings,
    ops: &'a [Op],
    writes: Vec<Write<'a>>,
}

struct Message<'a> {
    value: &'a Value,
    write: &'a Write<'a>,
    acknowledged_at: Option<Offset>,
}

struct Fetch<'a> {
    op: &'a Op,
    from: Offset,
    messages: &'a [(Offset, Value)],
}

/// The search through one partition.
struct Search<'a> {
    settings: Settings,
    messages: Vec<Message<'a>>,
    fetches: Vec<Fetch<'a>>,
    dead_ends: HashSet<(Offset, u32, Moment)>,
}

impl World<'_> {
    fn commits(&self, group: Group, partition: Partition) -> impl Iterator<Item = (&Write<'_>, Offset)> {
        self.writes.iter().filter_map(move |write| Some((write, committed_by(write.op, group, partition)?)))
    }

    /// A commit was written by its own end, and by the end of each read that no other commit explains.
    fn written_by(&self, commit: &Op, group: Group, partition: Partition, offset: Offset) -> Moment {
        let needs_it = |read: &&Op| {
            let is_another = |(other, its): (&Write, Offset)| {
                its == offset && other.op.id != commit.id && !read.precedes(other.op)
            };
            matches!(parts(read), (Some(&Call::Committed { group: of, .. }), Some(Reply::Committed { offsets })) if of == group && offsets.contains(&(partition, offset)))
                && !self.commits(group, partition).any(is_another)
        };
        self.ops.iter().filter(needs_it).map(Op::latest).fold(commit.latest(), Moment::min)
    }

    fn explains_committed_offsets(&self) -> bool {
        self.ops.iter().all(|read| {
            let (Some(&Call::Committed { group, is_final }), Some(Reply::Committed { offsets })) =
                parts(read)
            else {
                return true;
            };
            (0..PARTITIONS).all(|partition| {
                let returned = offsets.iter().find(|it| it.0 == partition).map(|it| it.1);
                let survives = |written_by: Moment| {
                    !is_final
                        || self.commits(group, partition).all(|(other, offset)| {
                            Some(offset) <= returned
                                || other.op.earliest() <= written_by
                                || read.earliest() <= other.latest
                        })
                };
                let is_source = |(write, offset): (&Write, Offset)| {
                    Some(offset) == returned
                        && !read.precedes(write.op)
                        && survives(self.written_by(write.op, group, partition, offset))
                };
                returned.is_none() && survives(Moment::BEGINNING)
                    || self.commits(group, partition).any(is_source)
            })
        })
    }

    fn explains(&self, partition: Partition) -> bool {
        let mut search =
            Search { settings: self.settings, messages: vec![], fetches: vec![], dead_ends: HashSet::new() };
        for write in &self.writes {
            let (Some(Call::Send(send)), reply) = parts(write.op) else { continue };
            let offset = |index: usize| {
                if let Some(Reply::Sent { offsets }) = reply { Some(offsets[index]) } else { None }
            };
            let here = send.messages.iter().enumerate().filter(|(_, message)| message.0 == partition);
            let here: Vec<_> = here
                .map(|(index, (_, value))| Message { value, write, acknowledged_at: offset(index) })
                .collect();
            if self.settings.idempotent && !here.is_sorted_by_key(|message| message.acknowledged_at) {
                return false;
            }
            search.messages.extend(here);
        }
        for op in self.ops {
            if let Some((group, from, messages)) = fetches(op, partition) {
                let first = messages[0].0;
                let possible = group.into_iter().flat_map(|group| self.commits(group, partition));
                let resumed = possible.filter(|(commit, _)| !op.precedes(commit.op)).map(|it| it.1).max();
                let from = from.unwrap_or(resumed.unwrap_or(0).min(first));
                if first < from || !messages.is_sorted_by(|a, b| a.0 < b.0) {
                    return false;
                }
                search.fetches.push(Fetch { op, from, messages });
            }
        }
        search.can_fill(0, 0, Moment::BEGINNING)
    }
}

impl Search<'_> {
    /// `used` has a bit for each message that is at a lower offset, and `now` is when the last of those was written.
    fn can_fill(&mut self, offset: Offset, used: u32, now: Moment) -> bool {
        if offset == OFFSETS {
            return self
                .messages
                .iter()
                .enumerate()
                .all(|(bit, it)| !it.write.is_whole || used >> bit & 1 == 1);
        }
        if !self.dead_ends.insert((offset, used, now)) {
            return false;
        }
        (self.all_agree(offset, None) && self.can_fill(offset + 1, used, now))
            || (0..self.messages.len()).any(|bit| {
                let message = &self.messages[bit];
                let (now, is_repeat) = (now.max(message.write.op.earliest()), used >> bit & 1 == 1);
                let is_in_time = match message.acknowledged_at {
                    Some(acknowledged) => acknowledged != offset || now <= message.write.latest,
                    None => is_repeat || now <= message.write.latest,
                };
                let returns_it = |fetch: &&Fetch| fetch.messages.iter().any(|it| it.0 == offset);
                let is_overtaken = (bit + 1..self.messages.len()).any(|later| {
                    used >> later & 1 == 1 && self.messages[later].write.op.id == message.write.op.id
                });
                !((is_repeat || is_overtaken) && self.settings.idempotent)
                    && is_in_time
                    && self.fetches.iter().filter(returns_it).all(|fetch| now <= fetch.op.latest())
                    && self.all_agree(offset, Some(message))
                    && self.can_fill(offset + 1, used | 1 << bit, now)
            })
    }

    fn all_agree(&self, offset: Offset, held: Option<&Message>) -> bool {
        let value = held.map(|message| message.value);
        let sends_agree =
            self.messages.iter().all(|it| it.acknowledged_at != Some(offset) || Some(it.value) == value);
        sends_agree
            && self.fetches.iter().all(|fetch| match fetch.messages.iter().find(|it| it.0 == offset) {
                Some((_, returned)) => Some(returned) == value,
                None if offset < fetch.from || fetch.messages.iter().all(|it| it.0 < offset) => true,
                None => held.is_none_or(|message| {
                    let (sent, ended) = (message.write.op.earliest(), fetch.op.latest());
                    let jumps = self.settings.clock_jumps.as_slice().iter();
                    let lived_through =
                        jumps.filter(|it| it.from.exact() <= ended && sent <= it.until.exact());
                    let clocks = lived_through.map(|it| i128::from(it.by)).chain([0]);
                    let age = ended.0 + clocks.clone().max().unwrap() - sent.0 - clocks.min().unwrap();
                    self.settings.retention.is_some_and(|it| {
                        it.as_nanos() as i128 <= age && (offset < fetch.messages[0].0 || !it.is_zero())
                    })
                }),
            })
    }
}

fn parts(op: &Op) -> (Option<&Call>, Option<&Reply>) {
    (op.call_of::<Settings>(), op.reply_of::<Settings>())
}

fn is_transaction(op: &Op) -> bool {
    matches!(parts(op).0, Some(Call::Send(send)) if send.transaction.is_some())
}

fn is_void(op: &Op) -> bool {
    op.outcome == Outcome::Failed
        || matches!(parts(op).0, Some(Call::Send(send)) if send.transaction.as_ref().is_some_and(|it| it.abort))
}

fn committed_by(op: &Op, group: Group, partition: Partition) -> Option<Offset> {
    let Commit { group: its_group, offsets } = match parts(op).0? {
        Call::Commit(commit) => commit,
        Call::Send(send) => send.transaction.as_ref()?.commit.as_ref()?,
        _ => return None,
    };
    offsets.iter().find(|it| *its_group == group && it.0 == partition).map(|it| it.1)
}

type Returned<'a> = (Option<Group>, Option<Offset>, &'a [(Offset, Value)]);

fn fetches(op: &Op, partition: Partition) -> Option<Returned<'_>> {
    let returned: Returned = match parts(op) {
        (Some(Call::Poll(poll)), Some(Reply::Polled { messages })) if poll.partition == partition => {
            (None, Some(poll.from), messages)
        }
        (Some(&Call::Consume { group }), Some(Reply::Consumed { batches, .. })) => {
            let batch = batches.iter().find(|batch| batch.partition == partition)?;
            (Some(group), batch.from, &batch.messages)
        }
        _ => return None,
    };
    (!returned.2.is_empty()).then_some(returned)
}

/// A transaction had committed by the time that anything saw what only it can have written.
fn first_sighting(transaction: &Op, ops: &[Op]) -> Moment {
    let Some(Call::Send(send)) = parts(transaction).0 else { unreachable!("a transaction is a send") };
    let saw_a_value = |op: &Op| {
        let is_in = |(partition, value): &(Partition, Value)| {
            fetches(op, *partition).is_some_and(|(_, _, messages)| messages.iter().any(|it| it.1 == *value))
        };
        send.messages.iter().any(is_in)
    };
    let saw_its_commit = |op: &Op| match parts(op) {
        (Some(&Call::Committed { group, .. }), Some(Reply::Committed { offsets })) => {
            offsets.iter().any(|it| {
                let is_source =
                    |c: &&Op| !is_void(c) && !op.precedes(c) && committed_by(c, group, it.0) == Some(it.1);
                ops.iter().filter(is_source).eq([transaction])
            })
        }
        _ => false,
    };
    ops.iter()
        .filter(|op| saw_a_value(op) || saw_its_commit(op))
        .map(Op::latest)
        .min()
        .unwrap_or(Moment::NEVER)
}
