//! Rules 8 and 9: a group's committed offset was committed by somebody, and a commit is not lost.

use history::log::{self, Group, Offset, Partition, Settings};
use history::{Anomaly, Op};
use rustc_hash::FxHashMap;

use super::Violation;
use super::operations::{Log, Read, is_void};
use super::transactions::Confirmations;
use crate::span::{BEGINNING, Span, Tick};

/// The commits that are not void, each list in order of start.
#[derive(Default)]
pub(super) struct Commits {
    by_partition: FxHashMap<(Group, Partition), Vec<Commit>>,
    by_offset: FxHashMap<(Group, Partition, Offset), Vec<Commit>>,
}

#[derive(Clone, Copy)]
pub(super) struct Commit {
    pub op: u32,
    span: Span,
    offset: Offset,
    /// The greatest offset of this commit and those that began before it.
    greatest: Offset,
}

impl Commits {
    pub fn new(ops: &[Op], spans: &[Span]) -> Commits {
        let mut all: Vec<(u32, &log::Commit)> = (0..)
            .zip(ops)
            .filter_map(|(index, op)| {
                Some((index, op.call_of::<Settings>()?.commit().filter(|_| !is_void(op))?))
            })
            .collect();
        all.sort_by_key(|&(op, _)| spans[op as usize].start);
        let mut commits = Commits::default();
        for (op, &log::Commit { group, ref offsets }) in all {
            for &(partition, offset) in offsets {
                let earlier = commits.by_partition.entry((group, partition)).or_default();
                let greatest = earlier.last().map_or(offset, |last| last.greatest.max(offset));
                let commit = Commit { op, span: spans[op as usize], offset, greatest };
                earlier.push(commit);
                commits.by_offset.entry((group, partition, offset)).or_default().push(commit);
            }
        }
        commits
    }

    /// The furthest that a member can have been told to resume from, by the time `end`.
    pub fn resume_bound(&self, group: Group, partition: Partition, end: Tick) -> Offset {
        begun_by(self.by_partition.get(&(group, partition)), end).last().map_or(0, |commit| commit.greatest)
    }

    /// The commits that a read which ended at `end` can have got `offset` from.
    pub fn sources(&self, group: Group, partition: Partition, offset: Offset, end: Tick) -> &[Commit] {
        begun_by(self.by_offset.get(&(group, partition, offset)), end)
    }
}

fn begun_by(commits: Option<&Vec<Commit>>, end: Tick) -> &[Commit] {
    let commits = commits.map_or(&[][..], Vec::as_slice);
    &commits[..commits.partition_point(|commit| commit.span.start <= end)]
}

/// An offset that `read` returned and nobody had committed.
fn unexplained(log: &Log, read: &Read) -> Option<(Partition, Offset)> {
    let end = log.span(read.op).end;
    let has_no_source =
        |&(partition, offset): &_| log.commits.sources(read.group, partition, offset, end).is_empty();
    read.offsets.iter().copied().find(has_no_source)
}

/// Rule 8.
pub(super) fn corrupt_commit(log: &Log) -> Option<Violation> {
    log.reads.iter().find_map(|read @ &Read { op, group, .. }| {
        let (partition, offset) = unexplained(log, read)?;
        let text = format!(
            "{} returned offset {offset} for group {group} and partition {partition}, which no client had committed",
            log.named(op)
        );
        Some(Violation::new(Anomaly::CorruptCommit, [op], text))
    })
}

/// The first read to return `offset`, if only one commit explains that. That commit had taken effect by the read's end.
fn first_sole_observer(log: &Log, group: Group, partition: Partition, offset: Offset) -> Option<u32> {
    let reads =
        log.reads.iter().filter(|read| read.group == group && read.offsets.contains(&(partition, offset)));
    let sole =
        reads.filter(|read| log.commits.sources(group, partition, offset, log.span(read.op).end).len() == 1);
    sole.map(|read| read.op).min_by_key(|&op| log.span(op).end)
}

/// Rule 9, for the reads that keep rule 8.
pub(super) fn lost_commit(log: &Log, confirmations: &Confirmations) -> Option<Violation> {
    log.reads.iter().filter(|read| read.is_final && unexplained(log, read).is_none()).find_map(|read| {
        let of_group = log.commits.by_partition.iter().filter(|((group, _), _)| *group == read.group);
        let lost = of_group.filter_map(|(&(group, partition), commits)| {
            let span = log.span(read.op);
            let returned = read.offsets.iter().find(|it| it.0 == partition).map(|it| it.1);
            let sources = returned.map_or(&[][..], |it| log.commits.sources(group, partition, it, span.end));
            let last_end = |sources: &[Commit]| sources.iter().map(|it| it.span.end).max().unwrap_or(BEGINNING);
            let sources_end = last_end(sources);
            let observer = returned.and_then(|offset| first_sole_observer(log, group, partition, offset));
            let applied = observer.map_or(sources_end, |op| log.span(op).end.max(last_end(&sources[1..])).min(sources_end));
            let later = commits.iter().filter(|it| Some(it.offset) > returned && applied < it.span.start);
            let needed = |commit: &Commit| observer.filter(|_| commit.span.start <= sources_end);
            let (commit, confirmer) = later
                .filter_map(|commit| Some((commit, confirmations.of(commit.op)?)))
                .filter(|&(_, confirmer)| log.span(confirmer).precedes(span))
                .min_by_key(|&(commit, confirmer)| (commit.op != confirmer, needed(commit)))?;
            let returned = returned.map_or("no offset".into(), |offset| format!("offset {offset}"));
            let text = format!(
                "{} committed offset {} for group {group} and partition {partition}, but afterwards {} returned {returned}",
                log.named(commit.op),
                commit.offset,
                log.named(read.op),
            );
            Some(Violation::new(Anomaly::LostCommit, [commit.op, confirmer, read.op].into_iter().chain(needed(commit)), text))
        });
        lost.min_by_key(|violation| violation.witness.len())
    })
}
