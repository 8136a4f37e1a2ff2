//! Some operations of a log, arranged by what they send, place, fetch and commit.

use std::collections::BTreeMap;

use history::log::{Call, Commit, Group, Offset, Partition, Reply, Transaction};
use history::{Moment, Value};
use rustc_hash::FxHashMap;

use crate::Rejection;
use crate::typed::Typed;

pub(super) type LogOp<'a> = Typed<'a, Call, Reply>;

#[derive(Default)]
pub(super) struct Index<'a> {
    pub ops: &'a [LogOp<'a>],
    pub messages: FxHashMap<&'a Value, Message<'a>>,
    /// Each partition's placements, by offset. At one offset, a send's placement comes first.
    pub placements: BTreeMap<Partition, Vec<Placement<'a>>>,
    /// The fetches that returned a message.
    pub fetches: Vec<Fetch<'a>>,
    /// The commits that are not void.
    pub commits: BTreeMap<(Group, Partition, Offset), Vec<&'a LogOp<'a>>>,
}

pub(super) struct Message<'a> {
    pub send: &'a LogOp<'a>,
    pub partition: Partition,
}

pub(super) struct Placement<'a> {
    pub offset: Offset,
    pub value: Value,
    pub op: &'a LogOp<'a>,
    /// The least `hi` of `op`, and of the fetches that were merged with it.
    pub ended: Moment,
}

/// A poll, or one batch of a `consume`.
pub(super) struct Fetch<'a> {
    pub op: &'a LogOp<'a>,
    pub partition: Partition,
    pub from: Option<Offset>,
    pub messages: &'a [(Offset, Value)],
}

impl<'a> Index<'a> {
    pub fn new(ops: &'a [LogOp<'a>]) -> Result<Index<'a>, Rejection> {
        let mut index = Index { ops, ..Index::default() };
        let sent = |op: &LogOp| if let Call::Send(send) = op.call { send.messages.len() } else { 0 };
        index.messages.reserve(ops.iter().map(sent).sum());
        for op in ops {
            match (op.call, op.reply) {
                (Call::Send(send), _) => index.add_send(op, &send.messages)?,
                (Call::Poll(poll), Some(Reply::Polled { messages })) => {
                    index.fetches.push(Fetch {
                        op,
                        partition: poll.partition,
                        from: Some(poll.from),
                        messages,
                    });
                }
                (_, Some(Reply::Consumed { batches, .. })) => {
                    for batch in batches {
                        let (partition, from) = (batch.partition, batch.from);
                        index.fetches.push(Fetch { op, partition, from, messages: &batch.messages });
                    }
                }
                _ => {}
            }
            if let Some(Commit { group, offsets }) = commit(op).filter(|_| !is_void(op)) {
                for &(partition, offset) in offsets {
                    index.commits.entry((*group, partition, offset)).or_default().push(op);
                }
            }
        }
        index.fetches.retain(|fetch| !fetch.messages.is_empty());
        index.place_fetched_messages();
        Ok(index)
    }

    fn add_send(&mut self, op: &'a LogOp, messages: &'a [(Partition, Value)]) -> Result<(), Rejection> {
        for (partition, value) in messages {
            let message = Message { send: op, partition: *partition };
            if self.messages.insert(value, message).is_some() {
                return Err(Rejection::NotUnique(value.clone()));
            }
        }
        let Some(Reply::Sent { offsets }) = op.reply.filter(|_| !is_void(op)) else { return Ok(()) };
        if offsets.len() != messages.len() {
            return Err(Rejection::Malformed(op.id));
        }
        for ((partition, value), &offset) in messages.iter().zip(offsets) {
            let placement = Placement { offset, value: value.clone(), op, ended: op.latest() };
            self.placements.entry(*partition).or_default().push(placement);
        }
        Ok(())
    }

    /// Nearly every message that is fetched is where its send placed it, and is merged with that placement.
    fn place_fetched_messages(&mut self) {
        self.sort_placements();
        let mut others = Vec::new();
        for &Fetch { op, partition, messages, .. } in &self.fetches {
            let (sent, ended) = (self.placements.entry(partition).or_default(), op.latest());
            let mut next = sent.partition_point(|one| one.offset < messages[0].0);
            for (offset, value) in messages {
                next += sent[next..].iter().take_while(|one| one.offset < *offset).count();
                match sent.get_mut(next).filter(|one| one.offset == *offset && one.value == *value) {
                    Some(same) => same.ended = same.ended.min(ended),
                    None => others
                        .push((partition, Placement { offset: *offset, value: value.clone(), op, ended })),
                }
            }
        }
        for (partition, placement) in others {
            self.placements.entry(partition).or_default().push(placement);
        }
        self.sort_placements();
    }

    fn sort_placements(&mut self) {
        self.placements.values_mut().for_each(|placements| placements.sort_by_key(|one| one.offset));
    }

    /// The lowest offset of each value that a fetch places and its send does not.
    pub fn first_fetched_at(&self) -> FxHashMap<&Value, Offset> {
        let fetched = self.placements.values().flatten().filter(|one| !matches!(one.op.call, Call::Send(_)));
        fetched.rev().map(|one| (&one.value, one.offset)).collect()
    }

    /// The commits of that offset that `read` may have seen.
    pub fn sources(
        &self,
        read: &LogOp,
        at: (Group, Partition, Offset),
    ) -> impl Iterator<Item = &'a LogOp<'a>> {
        self.commits.get(&at).into_iter().flatten().copied().filter(|commit| !read.precedes(commit))
    }

    /// The greatest offset at which a group's member can have been told to resume.
    pub fn resume_bound(&self, fetch: &Fetch) -> Offset {
        let &Call::Consume { group } = fetch.op.call else { return 0 };
        let mut committed =
            self.commits.range((group, fetch.partition, 0)..=(group, fetch.partition, Offset::MAX));
        let greatest =
            committed.rfind(|(_, commits)| commits.iter().any(|commit| !fetch.op.precedes(commit)));
        greatest.map_or(0, |((_, _, offset), _)| *offset)
    }
}

impl Fetch<'_> {
    pub fn first(&self) -> Offset {
        self.messages[0].0
    }

    pub fn last(&self) -> Offset {
        self.messages[self.messages.len() - 1].0
    }
}

pub(super) fn transaction<'a>(op: &LogOp<'a>) -> Option<&'a Transaction> {
    if let Call::Send(send) = op.call { send.transaction.as_ref() } else { None }
}

pub(super) fn is_void(op: &LogOp) -> bool {
    op.has_failed() || transaction(op).is_some_and(|transaction| transaction.abort)
}

fn commit<'a>(op: &LogOp<'a>) -> Option<&'a Commit> {
    if let Call::Commit(commit) = op.call { Some(commit) } else { transaction(op)?.commit.as_ref() }
}
