//! The parts of groups whose last write has not succeeded, and when each is retried.
//!
//! As for [single keys](crate::unserved), the load is the sample of the store's shards. The keys of a group may be in
//! different shards, so each *part*, such as a topic's partition, is tracked alone. A part is retried even after its
//! group has retired.
//!
//! A write that needs a client's state, such as a commit by a member of a consumer group, is not retried. Its part waits
//! for as long as the load's own writes keep being refused. A second list tracks reads in that way.

use std::time::Duration;

use adapters::Key;
use tokio::time::Instant;

/// How many parts are tracked at once. Writes that find no room are not sampled.
const CAPACITY: usize = 32;
/// How long a part waits for its first retry, and between two.
const PART_GAP: Duration = Duration::from_millis(100);
/// The minimum interval between two retries of any part, unless retries are succeeding.
const GAP: Duration = Duration::from_millis(50);
/// A correct store refuses a write now and then, so a part that is not retried waits only after this many in a row.
const MIN_REFUSALS: u32 = 3;

/// A part of a group that one shard holds. The workload numbers them.
pub type Part = u16;

#[derive(Default)]
pub(super) struct UnservedParts {
    /// In the order of their first failures.
    entries: Vec<Entry>,
    /// The parts that are not retried.
    refused: Vec<Refused>,
    next_retry: Option<Instant>,
    /// How many retries may skip the [`GAP`]. Each success adds two, so that a recovery clears the list quickly.
    burst: usize,
}

struct Entry {
    group: Key,
    part: Part,
    since: Instant,
    due: Instant,
}

struct Refused {
    group: Key,
    part: Part,
    since: Instant,
    times: u32,
    expires: Instant,
}

impl UnservedParts {
    /// The group that has waited longest for a write to succeed, and since when.
    pub fn oldest(&mut self, now: Instant) -> Option<(Key, Instant)> {
        self.refused.retain(|refused| now < refused.expires);
        let refused = self.refused.iter().filter(|refused| refused.times >= MIN_REFUSALS);
        (self.entries.iter().map(|entry| (entry.group, entry.since)))
            .chain(refused.map(|refused| (refused.group, refused.since)))
            .min_by_key(|&(_, since)| since)
    }

    /// A write that was `issued` then, and is not retried, did not succeed. That is forgotten when it `expires`, unless
    /// another follows.
    pub fn refused(&mut self, group: Key, part: Part, issued: Instant, expires: Instant) {
        let known = self.refused.iter_mut().find(|refused| (refused.group, refused.part) == (group, part));
        if let Some(refused) = known {
            (refused.times, refused.expires) = (refused.times.saturating_add(1), expires);
        } else if self.refused.len() < CAPACITY {
            self.refused.push(Refused { group, part, since: issued, times: 1, expires });
        }
    }

    /// The driver did not run for this long, so nothing could have been refused.
    pub fn note_stall(&mut self, stall: Duration) {
        self.refused.iter_mut().for_each(|refused| refused.expires += stall);
    }

    /// The load writes no more to a group that has retired.
    pub fn forget_refusals(&mut self, group: Key) {
        self.refused.retain(|refused| refused.group != group);
    }

    pub fn tracks(&self, group: Key) -> bool {
        self.entries.iter().any(|entry| entry.group == group)
    }

    /// A write that was `issued` then has failed, or has an unknown outcome.
    pub fn failed(&mut self, group: Key, part: Part, issued: Instant, now: Instant) {
        let is_tracked = self.entries.iter().any(|entry| (entry.group, entry.part) == (group, part));
        if !is_tracked && self.entries.len() < CAPACITY {
            self.entries.push(Entry { group, part, since: issued, due: now + PART_GAP });
        }
    }

    /// A write that was `issued` then has succeeded.
    pub fn served(&mut self, group: Key, part: Part, issued: Instant) {
        self.entries.retain(|entry| (entry.group, entry.part) != (group, part) || issued < entry.since);
        self.refused.retain(|refused| (refused.group, refused.part) != (group, part));
    }

    /// As [`served`](Self::served), for a retry.
    pub fn retry_served(&mut self, group: Key, part: Part, issued: Instant) {
        self.served(group, part, issued);
        self.burst = (self.burst + 2).min(CAPACITY);
    }

    /// The part to retry now, if any. The parts take turns, so that one which stays down does not hold up the rest.
    pub fn take_due(&mut self, now: Instant) -> Option<(Key, Part)> {
        if self.burst == 0 && self.next_retry.is_some_and(|next| now < next) {
            return None;
        }
        let Some(entry) =
            self.entries.iter_mut().filter(|entry| entry.due <= now).min_by_key(|entry| entry.due)
        else {
            self.burst = 0;
            return None;
        };
        entry.due = now + PART_GAP;
        (self.burst, self.next_retry) = (self.burst.saturating_sub(1), Some(now + GAP));
        Some((entry.group, entry.part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_later_write_of_the_same_part_clears_it() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        parts.failed(Key(7), 1, start + MS, start + MS);
        parts.served(Key(7), 0, start + MS * 2);
        parts.served(Key(7), 1, start);
        assert_eq!(parts.oldest(start), Some((Key(7), start + MS)));
        parts.served(Key(7), 1, start + MS * 2);
        assert_eq!(parts.oldest(start), None);
    }

    #[test]
    fn a_part_that_is_not_retried_waits_only_while_it_keeps_being_refused() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        let refuse = |parts: &mut UnservedParts, at: u32| {
            parts.oldest(start + MS * at);
            parts.refused(Key(7), 1, start + MS * at, start + MS * (at + 100));
            parts.oldest(start + MS * at).map(|(_, since)| (since - start).as_millis())
        };
        let waiting = [0, 90, 180, 270, 400, 410, 420].map(|at| refuse(&mut parts, at));
        assert_eq!(waiting, [None, None, Some(0), Some(0), None, None, Some(400)]);
        assert_eq!(parts.take_due(start + MS * 1000), None);
        parts.served(Key(7), 1, start + MS * 430);
        assert_eq!(refuse(&mut parts, 440), None);
    }

    #[test]
    fn retries_are_few_and_reach_every_part() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        (0..100).for_each(|group| parts.failed(Key(group), 0, start, start));
        let retried: Vec<_> = (0..1700).filter_map(|tick| parts.take_due(start + MS * tick)).collect();
        assert_eq!(retried, Vec::from_iter((0..CAPACITY as u64).map(|group| (Key(group), 0))));
    }
}
