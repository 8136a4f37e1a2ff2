//! The skips that retention by size allows, and that later fetches put in doubt.
//!
//! A fetch may skip any message below its first, but retention removes only a prefix. No such skip has a witness, since each
//! replica removes its prefix in its own time, and a power loss may bring one back. So they only rule out a pass.

use std::collections::BTreeMap;
use std::time::Duration;

use history::NodeId;
use history::log::{Offset, Partition};

use super::operations::{Fetch, Log};
use super::tally::final_reader;

#[derive(Default)]
struct OfPartition<'a> {
    acknowledged: Vec<Offset>,
    /// By the replica that they were sent to.
    final_polls: BTreeMap<Option<NodeId>, FinalPolls<'a>>,
}

/// One reader's, by start. Each has the lowest offset that it or a later one returned.
#[derive(Default)]
struct FinalPolls<'a>(Vec<(&'a Fetch<'a>, Offset)>);

impl<'a> FinalPolls<'a> {
    fn sort(&mut self, log: &Log) {
        self.0.sort_by_key(|(poll, _)| log.span(poll.op).start);
        (1..self.0.len()).rev().for_each(|next| self.0[next - 1].1 = self.0[next - 1].1.min(self.0[next].1));
    }

    fn after(&self, log: &Log, fetch: &Fetch) -> &[(&'a Fetch<'a>, Offset)] {
        &self.0[self.0.partition_point(|(poll, _)| !log.span(fetch.op).precedes(log.span(poll.op)))..]
    }

    /// Whether a poll that began after `fetch` returned `offset` or a lower one.
    fn went_back(&self, log: &Log, fetch: &Fetch, offset: Offset) -> bool {
        self.after(log, fetch).first().is_some_and(|&(_, lowest)| lowest <= offset)
    }

    /// Whether they went back, and then skipped `offset` too.
    fn met_the_hole(&self, log: &Log, fetch: &Fetch, offset: Offset) -> bool {
        let mut later = self.after(log, fetch).iter().take_while(|&&(_, lowest)| lowest <= offset);
        later.find(|(poll, _)| poll.first() <= offset).is_some_and(|(older, _)| {
            self.after(log, older).iter().any(|(poll, _)| (poll.from..poll.first()).contains(&offset))
        })
    }
}

/// How many fetches skipped an acknowledged message that retention had not removed, as far as the final polls show.
pub(super) fn unexplained(log: &Log) -> u64 {
    if log.settings.retention != Some(Duration::ZERO) {
        return 0;
    }
    let mut partitions = BTreeMap::<Partition, OfPartition>::new();
    for (partition, offset, _) in log.sends.iter().flat_map(|send| send.acknowledged()) {
        partitions.entry(partition).or_default().acknowledged.push(offset);
    }
    for (reader, fetch) in log.fetches.iter().filter_map(|fetch| Some((final_reader(log, fetch)?, fetch))) {
        partitions
            .entry(fetch.partition)
            .or_default()
            .final_polls
            .entry(reader)
            .or_default()
            .0
            .push((fetch, fetch.first()));
    }
    for OfPartition { acknowledged, final_polls } in partitions.values_mut() {
        acknowledged.sort_unstable();
        final_polls.values_mut().for_each(|polls| polls.sort(log));
    }
    let is_unexplained = |fetch: &&Fetch| {
        let Some(OfPartition { acknowledged, final_polls }) = partitions.get(&fetch.partition) else {
            return false;
        };
        let below = &acknowledged[..acknowledged.partition_point(|&offset| offset < fetch.first())];
        let Some(&skipped) = below.last().filter(|&&offset| fetch.from <= offset) else { return false };
        let all_had_it =
            !final_polls.is_empty() && final_polls.values().all(|it| it.went_back(log, fetch, skipped));
        all_had_it
            || final_reader(log, fetch).is_some()
                && final_polls.values().any(|it| it.met_the_hole(log, fetch, skipped))
    };
    log.fetches.iter().filter(is_unexplained).count() as u64
}
