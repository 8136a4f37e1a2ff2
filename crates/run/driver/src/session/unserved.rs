//! The parts of groups whose last write has not succeeded, and when each is retried.
//!
//! As for [single keys](crate::unserved), the load is the sample of the store's shards. The keys of a group may be in
//! different shards, so each *part*, such as a topic's partition, is tracked alone. A part is retried even after its
//! group has retired.
//!
//! A part also waits while a write of it hangs, since the load may end before that write times out.
//!
//! A write that needs a client's state, such as a commit by a member of a consumer group, is not retried. Its part waits
//! for as long as the load's own writes keep being refused. A second list tracks reads in that way. Such a part
//! waits while one of those calls hangs too, but no one call keeps it waiting for a whole limit, since it may be lost.
//! A part whose calls hang for longer is [reported apart](super::hung).

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use adapters::Key;
use tokio::time::Instant;

use crate::chance::{Baseline, Failures, Kind, UNLUCKY_GAP};
use crate::served::Waiting;
use crate::unserved::{CAPACITY, OVERDUE_DIVISOR, SILENCE};

/// How long a part waits for its first retry, and between two.
const PART_GAP: Duration = Duration::from_millis(100);
/// The minimum interval between two retries of any part, unless retries are succeeding.
const GAP: Duration = Duration::from_millis(50);
/// A correct store refuses a write now and then, so a part that is not retried waits only after this many in a row.
const MIN_REFUSALS: u32 = 3;

/// A part of a group that one shard holds. The workload numbers them.
pub type Part = u16;

/// For how long one call that is not retried can keep its part waiting, given the store's `limit`.
fn longest_wait(limit: Duration) -> Duration {
    limit - limit / OVERDUE_DIVISOR
}

/// When the refusal of a call that is not retried is forgotten, unless another follows.
pub(super) fn expiry(limit: Duration, issued: Instant, now: Instant) -> Instant {
    (now + limit / OVERDUE_DIVISOR).min(issued + longest_wait(limit))
}

#[derive(Default)]
pub(super) struct UnservedParts {
    /// In the order of their first failures.
    entries: Vec<Entry>,
    /// The parts that are not retried.
    refused: Vec<Refused>,
    /// The writes in flight, and when each was issued, but for those whose part has taken a later one.
    unanswered: BTreeSet<(u64, Part, Instant)>,
    /// The same for the calls that are not retried, for their [`longest_wait`].
    unanswered_once: BTreeSet<(u64, Part, Instant)>,
    next_retry: Option<Instant>,
    /// How many retries may skip the [`GAP`]. Each success adds two, so that a recovery clears the list quickly.
    burst: usize,
    /// As last reported of the oldest group.
    may_be_chance: bool,
}

struct Entry {
    group: Key,
    part: Part,
    since: Instant,
    due: Instant,
    failures: Failures,
}

impl Entry {
    /// Otherwise its writes have only hung so far, and their outcomes belong in the baseline.
    fn has_failed(&self) -> bool {
        self.failures.last_kind().is_some()
    }
}

struct Refused {
    group: Key,
    part: Part,
    since: Instant,
    times: u32,
    expires: Instant,
    failures: Failures,
}

impl UnservedParts {
    /// The [`oldest`](Self::oldest) group, as it is reported.
    pub fn waiting(&mut self, baseline: &Baseline, now: Instant) -> Option<Waiting> {
        let (key, since) = self.oldest(now)?;
        // One call may begin the waits of several parts, and any of them may be the one that is down.
        self.may_be_chance = (self.entries.iter().map(|it| (it.group, it.since, &it.failures)))
            .chain(self.refused.iter().map(|it| (it.group, it.since, &it.failures)))
            .filter(|&(group, began, _)| (group, began) == (key, since))
            .all(|(.., failures)| baseline.explains(failures, now));
        Some(Waiting { key, since, may_be_chance: self.may_be_chance })
    }

    /// Counts a failure against a part, once that is tracked.
    pub fn count_failure(&mut self, group: Key, part: Part, kind: Kind, during: Range<Instant>) {
        (self.entries.iter_mut().map(|it| (it.group, it.part, &mut it.failures)))
            .chain(self.refused.iter_mut().map(|it| (it.group, it.part, &mut it.failures)))
            .filter(|it| (it.0, it.1) == (group, part))
            .for_each(|(.., failures)| failures.add(kind, during.clone()));
    }

    /// Whether a call of this `kind`, which writes these `parts`, goes to a part that is already failing.
    pub fn is_failing(&self, group: Key, parts: &[Part], kind: Kind) -> bool {
        self.entries.iter().any(|it| it.group == group && parts.contains(&it.part) && it.has_failed())
            || self.refused.iter().any(|it| it.group == group && it.failures.last_kind() == Some(kind))
    }

    /// The group that has waited longest for a write to succeed, and since when.
    fn oldest(&mut self, now: Instant) -> Option<(Key, Instant)> {
        let in_flight = |it: &Refused| {
            let calls = self
                .unanswered_once
                .range((it.group.0, it.part, it.since)..=(it.group.0, it.part, now.max(it.since)));
            calls.map(|&(.., issued)| now - issued).next()
        };
        self.refused.retain(|refused| now < refused.expires || in_flight(refused).is_some());
        let refused =
            self.refused.iter().filter(|it| it.times >= MIN_REFUSALS || in_flight(it) > Some(SILENCE));
        let silent = (self.unanswered.iter().chain(&self.unanswered_once))
            .filter(|&&(.., issued)| now - issued > SILENCE);
        (self.entries.iter().map(|entry| (entry.group, entry.since)))
            .chain(silent.map(|&(group, _, issued)| (Key(group), issued)))
            .chain(refused.map(|refused| (refused.group, refused.since)))
            .min_by_key(|&(_, since)| since)
    }

    /// A write that was `issued` then, and is not retried, did not succeed. That is forgotten when it `expires`, unless
    /// another follows.
    pub fn refused(&mut self, group: Key, part: Part, issued: Instant, expires: Instant) {
        let known = self.refused.iter_mut().find(|refused| (refused.group, refused.part) == (group, part));
        if let Some(refused) = known {
            (refused.times, refused.expires) =
                (refused.times.saturating_add(1), expires.max(refused.expires));
        } else if self.refused.len() < CAPACITY {
            let failures = Failures::default();
            self.refused.push(Refused { group, part, since: issued, times: 1, expires, failures });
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

    pub fn issued(&mut self, group: Key, part: Part, now: Instant) {
        self.unanswered.insert((group.0, part, now));
    }

    /// As [`issued`](Self::issued), for a call that is not retried.
    pub fn issued_once(&mut self, group: Key, part: Part, now: Instant) {
        self.unanswered_once.insert((group.0, part, now));
    }

    /// A call that was `issued` then is no longer in flight, whatever its outcome.
    pub fn ended(&mut self, group: Key, part: Part, issued: Instant) {
        self.unanswered.remove(&(group.0, part, issued));
        self.unanswered_once.remove(&(group.0, part, issued));
    }

    /// Begins to retry the parts whose writes have hung for a part of the store's `limit`. The timeout may be longer than
    /// that limit, and one lost request must not use it up.
    pub fn retry_overdue(&mut self, limit: Duration, now: Instant) {
        let is_overdue = |&(.., issued): &(u64, Part, Instant)| now - issued > limit / OVERDUE_DIVISOR;
        for (group, part, issued) in Vec::from_iter(self.unanswered.iter().copied().filter(is_overdue)) {
            self.failed(Key(group), part, issued, now);
        }
    }

    /// Takes each call that is not retried, and has hung for its [`longest_wait`], for a refusal that has just expired. So
    /// its part goes on waiting only if later calls hang too.
    pub fn refuse_overdue(&mut self, limit: Duration, now: Instant) {
        let is_overdue = |&(.., issued): &(u64, Part, Instant)| now - issued > longest_wait(limit);
        for (group, part, issued) in Vec::from_iter(self.unanswered_once.extract_if(.., is_overdue)) {
            self.refused(Key(group), part, issued, now);
        }
    }

    /// A write that was `issued` then has failed, or has an unknown outcome.
    pub fn failed(&mut self, group: Key, part: Part, issued: Instant, now: Instant) {
        let is_tracked = self.entries.iter().any(|entry| (entry.group, entry.part) == (group, part));
        if !is_tracked && self.entries.len() < CAPACITY {
            let failures = Failures::default();
            self.entries.push(Entry { group, part, since: issued, due: now + PART_GAP, failures });
        }
    }

    /// The first group with a part that is being retried.
    pub fn retried_group(&self) -> Option<Key> {
        self.entries.first().map(|entry| entry.group)
    }

    /// A write that was `issued` then has succeeded.
    pub fn served(&mut self, group: Key, part: Part, issued: Instant) {
        self.entries.retain(|entry| (entry.group, entry.part) != (group, part) || issued < entry.since);
        self.refused.retain(|refused| (refused.group, refused.part) != (group, part));
        for calls in [&mut self.unanswered, &mut self.unanswered_once] {
            while let Some(&earlier) = calls.range(..=(group.0, part, issued)).next_back()
                && (earlier.0, earlier.1) == (group.0, part)
            {
                calls.remove(&earlier);
            }
        }
    }

    /// As [`served`](Self::served), for a retry.
    pub fn retry_served(&mut self, group: Key, part: Part, issued: Instant) {
        self.served(group, part, issued);
        self.burst = (self.burst + 2).min(CAPACITY);
    }

    /// The part to retry now, if any. The parts take turns, so that one which stays down does not hold up the rest.
    /// But once the oldest has used a part of the store's `limit` it goes first, to fail too often for chance.
    pub fn take_due(&mut self, limit: Duration, now: Instant) -> Option<(Key, Part)> {
        let oldest = self.entries.iter().map(|entry| entry.since).min();
        let overdue = oldest.filter(|&since| now - since > limit / OVERDUE_DIVISOR);
        let needs_tries = |entry: &&mut Entry| {
            let retried = entry.due - PART_GAP;
            Some(entry.since) == overdue && entry.failures.any_after(retried) && now - retried > UNLUCKY_GAP
        };
        if let Some(entry) = self.entries.iter_mut().find(needs_tries).filter(|_| self.may_be_chance) {
            entry.due = now + PART_GAP;
            return Some((entry.group, entry.part));
        }
        if self.burst == 0 && self.next_retry.is_some_and(|next| now < next) {
            return None;
        }
        let due = self.entries.iter_mut().filter(|entry| entry.due <= now);
        let Some(entry) = due.min_by_key(|entry| (Some(entry.since) != overdue, entry.due)) else {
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
    const LIMIT: Duration = Duration::from_secs(8);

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
    fn a_part_waits_while_its_write_hangs_and_no_later_one_has_succeeded() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        [0, 10, 20].into_iter().for_each(|at| parts.issued(Key(7), 1, start + MS * at));
        assert_eq!(parts.oldest(start + MS * 200), None);
        parts.served(Key(7), 2, start + MS * 30);
        assert_eq!(parts.oldest(start + MS * 300), Some((Key(7), start)));
        parts.served(Key(7), 1, start + MS * 10);
        assert_eq!(parts.oldest(start + MS * 300), Some((Key(7), start + MS * 20)));
        parts.ended(Key(7), 1, start + MS * 20);
        assert_eq!(parts.oldest(start + MS * 300), None);
    }

    #[test]
    fn a_write_that_hangs_is_retried_once_it_is_overdue_and_is_no_failure_yet() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        parts.issued(Key(7), 1, start);
        let retried = (0..8000).find(|&tick| {
            parts.retry_overdue(LIMIT, start + MS * tick);
            parts.take_due(LIMIT, start + MS * tick).is_some()
        });
        assert_eq!(retried, Some(2101));
        assert!(!parts.is_failing(Key(7), &[1], "send"));
        parts.retry_served(Key(7), 1, start + MS * 2101);
        parts.retry_overdue(LIMIT, start + LIMIT);
        assert_eq!(parts.oldest(start + LIMIT), None);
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
        assert_eq!(parts.take_due(LIMIT, start + MS * 1000), None);
        parts.served(Key(7), 1, start + MS * 430);
        assert_eq!(refuse(&mut parts, 440), None);
    }

    /// For how many ms in a row a part waits for its first call, of at most two limits. Each of three clients sends so many
    /// `calls` that are not retried, one after another, and each hangs for a `timeout` of so many ms.
    fn wait_for_hanging_calls(calls: u32, timeout: u32) -> usize {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        let is_waiting = |tick: u32| {
            let (now, sent) = (start + MS * tick, tick / timeout);
            if tick % timeout < 3 && (1..=calls).contains(&sent) {
                let issued = now - MS * timeout;
                parts.ended(Key(7), 1, issued);
                parts.refused(Key(7), 1, issued, expiry(LIMIT, issued, now));
            }
            if tick % timeout < 3 && sent < calls {
                parts.issued_once(Key(7), 1, now);
            }
            parts.refuse_overdue(LIMIT, now);
            assert_eq!(parts.take_due(LIMIT, now), None);
            parts.oldest(now) == Some((Key(7), start))
        };
        251 + (0..16_000).map(is_waiting).skip(251).take_while(|&is_waiting| is_waiting).count()
    }

    #[test]
    fn a_part_that_is_not_retried_waits_while_its_calls_keep_hanging() {
        assert_eq!([1000, 3000, 5900].map(|timeout| wait_for_hanging_calls(100, timeout)), [16_000; 3]);
    }

    #[test]
    fn lost_calls_that_are_not_retried_do_not_use_up_a_limit() {
        let waits = [1000, 5000, 6000, 7000, 100_000].map(|timeout| wait_for_hanging_calls(1, timeout));
        assert!(waits.iter().all(|&wait| wait <= 6003), "{waits:?}");
    }

    #[test]
    fn an_overdue_part_gets_half_of_the_retries() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        (0..32).for_each(|group| parts.failed(Key(group), 0, start + MS * group as u32, start));
        let retried = (3000..4000).filter_map(|tick| parts.take_due(LIMIT, start + MS * tick));
        let (oldest, others): (Vec<_>, Vec<_>) = retried.partition(|&(group, _)| group == Key(0));
        assert_eq!((oldest.len(), others.len()), (10, 10));
    }

    #[test]
    fn an_overdue_part_is_retried_after_each_failure_until_chance_is_ruled_out() {
        let (mut parts, mut baseline, start) =
            (UnservedParts::default(), Baseline::new(LIMIT), Instant::now());
        (0..32).for_each(|group| parts.failed(Key(group), 0, start + MS * group as u32, start));
        let is_ruled_out = |now: &Instant| {
            // The load sends 100 a second, to new groups, and a tenth succeed.
            let tick = (*now - start).as_millis();
            if tick.is_multiple_of(10) {
                baseline.add("send", tick.is_multiple_of(100), false, *now..*now + MS);
            }
            if let Some((group, part)) = parts.take_due(LIMIT, *now) {
                parts.count_failure(group, part, "send", *now..*now + MS);
                baseline.add("send", false, true, *now..*now + MS);
            }
            !parts.waiting(&baseline, *now + MS).unwrap().may_be_chance
        };
        let ruled_out = (0..8000).map(|tick| start + MS * tick).find(is_ruled_out);
        assert_eq!(ruled_out.map(|at| (at - start).as_secs()), Some(3));
    }

    #[test]
    fn retries_are_few_and_reach_every_part() {
        let (mut parts, start) = (UnservedParts::default(), Instant::now());
        (0..100).for_each(|group| parts.failed(Key(group), 0, start, start));
        let retried: Vec<_> = (0..1700).filter_map(|tick| parts.take_due(LIMIT, start + MS * tick)).collect();
        assert_eq!(retried, Vec::from_iter((0..CAPACITY as u64).map(|group| (Key(group), 0))));
    }
}
