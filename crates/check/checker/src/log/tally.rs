//! What became of a key's acknowledged messages, and whether its final polls read them all. Nothing here proves a violation.

use std::collections::BTreeMap;

use history::log::{Call, Group, Offset, Partition, Reply, Settings};
use history::{NodeId, Value};

use super::operations::{Ages, Fetch, Log};
use crate::span::{BEGINNING, Tick};

/// Counts of acknowledged messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Tally {
    pub acknowledged: u64,
    /// Messages that no fetch returned, other than the missing ones.
    pub unread: u64,
    /// Messages that a fetch lacked, or whose offsets were assigned again.
    pub missing: u64,
    /// Missing messages that no ordinary final poll returned, or none since they were gone. With no such poll, any
    /// later fetch will do.
    pub lost: u64,
    pub is_complete: bool,
    /// Whether the final polls are complete only because a partition has fewer replicas than it began with.
    pub has_shrunk: bool,
    /// Pairs of a consumer group and a partition that it did not deliver to the end.
    pub stalled: u64,
}

struct Message<'a> {
    offset: Offset,
    value: &'a Value,
    send: u32,
    /// When the last fetch that returned it began, and when the last that lacked it ended.
    read: Option<Tick>,
    lacked: Option<Tick>,
    /// When the last ordinary final poll that returned it ended.
    read_finally: Option<Tick>,
    /// When the last such poll that lacked it began, or the last send that took its place.
    gone: Option<Tick>,
    is_missing: bool,
}

/// Who made a final poll: the ordinary client, or a client of one replica.
type Reader = Option<NodeId>;
/// The readable replicas of each partition.
type ReplicaSet = [Vec<NodeId>];

impl Tally {
    pub fn of(log: &Log) -> Tally {
        let mut partitions: BTreeMap<Partition, Vec<Message>> = BTreeMap::new();
        for send in &log.sends {
            for (partition, offset, value) in send.acknowledged() {
                let (send, [read, lacked, read_finally, gone], is_missing) = (send.op, [None; 4], false);
                let message = Message { offset, value, send, read, lacked, read_finally, gone, is_missing };
                partitions.entry(partition).or_default().push(message);
            }
        }
        partitions.values_mut().for_each(|messages| sort_and_mark_overwritten(log, messages));
        let ages = |messages: &[Message]| Ages::new(log, messages.iter().map(|it| (it.offset, it.send)));
        let ages: BTreeMap<Partition, Ages> = partitions.iter().map(|(&of, it)| (of, ages(it))).collect();
        for fetch in &log.fetches {
            if let Some(messages) = partitions.get_mut(&fetch.partition) {
                mark_fetched(log, fetch, ages[&fetch.partition].first_owed(log, fetch), messages);
            }
        }
        let count =
            |test: fn(&Message) -> bool| partitions.values().flatten().filter(|it| test(it)).count() as u64;
        let read = read_replica_sets(log, &partitions);
        Tally {
            acknowledged: count(|_| true),
            unread: count(|message| message.read.is_none() && !message.is_missing),
            missing: count(|message| message.is_missing),
            lost: count(|message| {
                let is_back = message.gone.is_none() && message.lacked < message.read;
                message.is_missing
                    && !is_back
                    && message.read_finally.is_none_or(|read| Some(read) < message.gone)
            }),
            is_complete: if partitions.is_empty() {
                log.fetches.is_empty() || owes_no_marker(log)
            } else {
                !read.is_empty()
            },
            has_shrunk: has_shrunk(log, &read),
            stalled: stalled(log, &partitions),
        }
    }
}

/// A topic of another tool's file is opened by its reader, as a worker below 0, and has no marker.
fn owes_no_marker(log: &Log) -> bool {
    log.ops.iter().any(|op| op.id.worker < 0 && matches!(op.call_of::<Settings>(), Some(Call::Open { .. })))
}

fn sort_and_mark_overwritten(log: &Log, messages: &mut [Message]) {
    messages.sort_by_key(|message| message.offset);
    let mut latest_start = BEGINNING;
    for rivals in messages.chunk_by_mut(|a, b| a.offset == b.offset) {
        latest_start = rivals.iter().map(|it| log.span(it.send).start).fold(latest_start, i64::max);
        for message in rivals.iter_mut().filter(|it| log.span(it.send).end < latest_start) {
            (message.is_missing, message.gone) = (true, Some(latest_start));
        }
    }
}

fn mark_fetched(log: &Log, fetch: &Fetch, from: Offset, messages: &mut [Message]) {
    let final_span = (final_reader(log, fetch) == Some(None)).then(|| log.span(fetch.op));
    let first = messages.partition_point(|message| message.offset < from);
    let mut returned = fetch.messages.iter().peekable();
    for message in messages[first..].iter_mut().take_while(|message| message.offset <= fetch.last()) {
        while returned.next_if(|(offset, _)| *offset < message.offset).is_some() {}
        if returned.peek().is_some_and(|(offset, value)| *offset == message.offset && value == message.value)
        {
            message.read = message.read.max(Some(log.span(fetch.op).start));
            message.read_finally = message.read_finally.max(final_span.map(|span| span.end));
        } else if !log.has_expired(fetch, message.offset, message.send)
            && !log.span(fetch.op).precedes(log.span(message.send))
        {
            message.is_missing = true;
            message.lacked = message.lacked.max(Some(log.span(fetch.op).end));
            message.gone = message.gone.max(final_span.map(|span| span.start));
        }
    }
}

/// A group must deliver the last message that was acknowledged before the first final read of its offsets, or a later one.
fn stalled(log: &Log, partitions: &BTreeMap<Partition, Vec<Message>>) -> u64 {
    let mut reads: Vec<_> = log.reads.iter().filter(|read| read.is_final).collect();
    reads.sort_by_key(|read| (read.group, log.span(read.op).start));
    reads.dedup_by_key(|read| read.group);
    let mut delivered: BTreeMap<(Group, Partition), Offset> = BTreeMap::new();
    for fetch in &log.fetches {
        if let Some(&Call::Consume { group }) = log.ops[fetch.op as usize].call_of::<Settings>() {
            let last = delivered.entry((group, fetch.partition)).or_default();
            *last = fetch.last().max(*last);
        }
    }
    let pairs = reads.iter().flat_map(|read| partitions.iter().map(move |partition| (read, partition)));
    let stalled = pairs.filter(|(read, (partition, messages))| {
        let due = messages.iter().rfind(|message| log.span(message.send).precedes(log.span(read.op)));
        delivered.get(&(read.group, **partition)) < due.map(|message| &message.offset)
    });
    stalled.count() as u64
}

pub(super) fn final_reader(log: &Log, fetch: &Fetch) -> Option<Reader> {
    match log.ops[fetch.op as usize].call_of::<Settings>()? {
        Call::Poll(poll) if poll.is_final => Some(poll.replica),
        _ => None,
    }
}

/// The reply to each `open`, with when that began.
fn replica_sets<'a>(log: &Log<'a>) -> impl Iterator<Item = (Tick, &'a ReplicaSet)> {
    (0..).zip(log.ops).filter_map(|(index, op)| match op.reply_of::<Settings>()? {
        Reply::Opened { replicas } => Some((log.span(index).start, &replicas[..])),
        _ => None,
    })
}

/// A replica may move to another node, so only their numbers are compared.
fn has_shrunk(log: &Log, read: &[&ReplicaSet]) -> bool {
    let Some((_, first)) = replica_sets(log).min_by_key(|&(began, _)| began) else { return false };
    let is_smaller = |set: &&ReplicaSet| set.iter().zip(first).any(|(now, before)| now.len() < before.len());
    !read.is_empty() && read.iter().all(is_smaller)
}

/// The replica sets in which the final polls of every replica reached the marker.
fn read_replica_sets<'a>(
    log: &Log<'a>,
    partitions: &BTreeMap<Partition, Vec<Message>>,
) -> Vec<&'a ReplicaSet> {
    let Some((&last_partition, _)) = partitions.last_key_value() else { return Vec::new() };
    let mut polls: Vec<(&Fetch, Reader)> =
        log.fetches.iter().filter_map(|fetch| Some((fetch, final_reader(log, fetch)?))).collect();
    polls.sort_by_key(|(fetch, _)| fetch.from);
    // The first offset that each reader has not covered.
    let mut reached: BTreeMap<(Partition, Reader), Offset> = BTreeMap::new();
    for (fetch, reader) in polls {
        let next = reached.entry((fetch.partition, reader)).or_default();
        if fetch.covered().contains(next) {
            *next = fetch.last().saturating_add(1);
        }
    }
    let is_read_by_all = |(partition, replicas): (Partition, &Vec<NodeId>)| {
        let marker = partitions.get(&partition).and_then(|messages| messages.last());
        let mut readers = replicas.iter().copied().map(Some).chain([None]);
        marker.is_some_and(|marker| readers.all(|it| reached.get(&(partition, it)) > Some(&marker.offset)))
    };
    let is_read = |set: &&ReplicaSet| {
        usize::from(last_partition) < set.len() && (0..=Partition::MAX).zip(*set).all(is_read_by_all)
    };
    replica_sets(log).map(|(_, set)| set).filter(is_read).collect()
}
