//! Keys whose last write has not succeeded, and the retries that show whether it can.
//!
//! Every shard must serve again after a heal, but a black box does not name its shards. So the load itself is
//! the sample: a write's key is tracked from when the write is issued until some write of that key succeeds. In a
//! healthy store that takes one round trip. A key whose shard is down stays, and is retried.
//!
//! A retry is a new operation with a new value. It reads the key first, since the write that failed may have
//! taken effect after all, and the next one would hide that.
//!
//! A second list tracks reads and dequeues in the same way, since a key may take writes and never be readable again.

use std::time::Duration;

use adapters::Key;
use plan::Workload;
use tokio::time::Instant;

use crate::chance::{Baseline, Failures, Kind, UNLUCKY_GAP};
use crate::job::Intent;
use crate::served::Waiting;

/// How many keys are tracked at once. Writes that find no room are not sampled.
pub const CAPACITY: usize = 32;
/// How long a write may go unanswered before its key is retried.
pub const SILENCE: Duration = Duration::from_millis(250);
/// The minimum interval between two retries of one key.
const KEY_GAP: Duration = Duration::from_millis(100);
/// The minimum interval between two retries of any key, unless retries are succeeding.
const GAP: Duration = Duration::from_millis(50);
/// The oldest key is overdue once it has waited for `store.ready.heal` divided by this.
pub const OVERDUE_DIVISOR: u32 = 4;
/// An overdue key gets so many retries in one `store.ready.heal`, even if each takes the place of a probe.
const OVERDUE_RETRIES: u32 = 128;

pub struct UnservedKeys {
    /// The oldest first.
    entries: Vec<Entry>,
    /// Whether this list tracks reads and dequeues, in place of writes.
    tracks_reads: bool,
    /// `None` for queues, which can't be read without changing them.
    read: Option<Intent>,
    /// Whether the mix has plain writes. A store that only refuses swaps has a shard that serves.
    has_writes: bool,
    next_retry: Instant,
    /// How many retries may skip the [`GAP`]. Each success adds two, so that a recovery clears the list quickly.
    burst: usize,
    /// As last reported of the oldest key.
    may_be_chance: bool,
}

struct Entry {
    key: Key,
    since: Instant,
    due: Instant,
    /// The read that is still to be made before the write.
    read: Option<Intent>,
    write: Intent,
    first_retry: Option<Instant>,
    last_try: Instant,
    failures: Failures,
}

impl Entry {
    fn retry<T>(&mut self, now: Instant, send: impl FnOnce(Key, Intent) -> Option<T>) -> Option<T> {
        let sent = send(self.key, self.read.unwrap_or(self.write))?;
        (self.due, self.last_try) = (now + KEY_GAP, now);
        self.first_retry.get_or_insert(now);
        Some(sent)
    }
}

impl UnservedKeys {
    pub fn new(workload: &Workload, now: Instant) -> UnservedKeys {
        let read = Intent::read_of(workload.model);
        let has_writes = workload.mix().write > 0;
        UnservedKeys {
            entries: Vec::new(),
            tracks_reads: false,
            read,
            has_writes,
            next_retry: now,
            burst: 0,
            may_be_chance: false,
        }
    }

    /// A list of `keys` whose last writes were another driver's, and failed.
    pub fn of_failed(workload: &Workload, keys: impl Iterator<Item = Key>, now: Instant) -> UnservedKeys {
        let (mut list, mix) = (UnservedKeys::new(workload, now), workload.mix());
        let writes = [
            (mix.write, Intent::Write),
            (mix.append, Intent::Append),
            (mix.enqueue, Intent::Enqueue),
            (mix.cas, Intent::Cas { expect: None }),
            (mix.delete, Intent::Delete),
        ];
        if let Some((_, write)) = writes.into_iter().find(|&(weight, _)| weight > 0) {
            for key in keys {
                list.issued(key, write, now);
                list.settled(key, write, now, false, now);
            }
        }
        list
    }

    pub fn of_reads(workload: &Workload, now: Instant) -> UnservedKeys {
        UnservedKeys { tracks_reads: true, read: None, has_writes: false, ..UnservedKeys::new(workload, now) }
    }

    /// The key that has waited longest for a write to succeed, and since when.
    pub fn oldest(&self) -> Option<(Key, Instant)> {
        self.entries.first().map(|entry| (entry.key, entry.since))
    }

    /// The [`oldest`](Self::oldest) key, as it is reported.
    pub fn waiting(&mut self, baseline: &Baseline, now: Instant) -> Option<Waiting> {
        let (key, since) = self.oldest()?;
        self.may_be_chance = baseline.explains(&self.entries[0].failures, now);
        Some(Waiting { key, since, may_be_chance: self.may_be_chance })
    }

    pub fn issued(&mut self, key: Key, intent: Intent, now: Instant) {
        if self.tracks(intent) && self.entries.len() < CAPACITY && self.position(key).is_none() {
            let write = if self.has_writes { Intent::Write } else { intent };
            let (read, due) = (self.read, now + SILENCE);
            let (first_retry, failures) = Default::default();
            self.entries.push(Entry {
                key,
                since: now,
                due,
                read,
                write,
                first_retry,
                last_try: now,
                failures,
            });
        }
    }

    /// Counts a `failure` of that kind against the key, if the key was waiting for this operation. Returns whether an
    /// earlier operation had begun that wait.
    pub fn tried(
        &mut self,
        key: Key,
        intent: Intent,
        issued: Instant,
        failure: Option<Kind>,
        now: Instant,
    ) -> bool {
        let is_tracked = self.tracks(intent);
        let is_awaited =
            |entry: &&mut Entry| is_tracked || entry.read.is_some() && entry.first_retry.is_some();
        let entry = self.entries.iter_mut().find(|entry| entry.key == key && entry.since <= issued);
        let Some(entry) = entry.filter(is_awaited) else { return false };
        failure.inspect(|kind| entry.failures.add(kind, issued..now));
        entry.since < issued
    }

    /// Learns the outcome of any operation of the load, which was `issued` then.
    pub fn settled(&mut self, key: Key, intent: Intent, issued: Instant, is_ok: bool, now: Instant) {
        let Some(index) = self.position(key).filter(|&index| self.entries[index].since <= issued) else {
            return;
        };
        let is_tracked = self.tracks(intent);
        let entry = &mut self.entries[index];
        let follows_a_retry = entry.first_retry.is_some_and(|retried| retried <= issued);
        match (is_tracked, is_ok) {
            (true, true) => drop(self.entries.remove(index)),
            (true, false) if entry.first_retry.is_none() => entry.due = now,
            (false, true) if follows_a_retry && entry.read.is_some() => (entry.read, entry.due) = (None, now),
            _ => return,
        }
        if is_ok && follows_a_retry {
            self.burst = (self.burst + 2).min(CAPACITY);
        }
    }

    /// A node answers again, so the keys that have been waiting are worth a retry at once.
    pub fn recovered(&mut self, now: Instant) {
        for entry in self.entries.iter_mut().filter(|entry| now - entry.since > GAP) {
            entry.due = now;
        }
        self.next_retry = now;
    }

    /// Offers `send` the retries that are due, the oldest first, until it takes one.
    pub fn retry<T>(&mut self, now: Instant, send: impl FnMut(Key, Intent) -> Option<T>) -> Option<T> {
        if self.burst == 0 && now < self.next_retry {
            return None;
        }
        let sent = self.retry_due(now, send);
        self.burst = if sent.is_some() { self.burst.saturating_sub(1) } else { 0 };
        self.next_retry = now + GAP;
        sent
    }

    /// As [`retry`](Self::retry), without the [`GAP`] that leaves the workers to the load.
    pub fn retry_due<T>(
        &mut self,
        now: Instant,
        mut send: impl FnMut(Key, Intent) -> Option<T>,
    ) -> Option<T> {
        let mut due = self.entries.iter_mut().filter(|entry| entry.due <= now);
        due.find_map(|entry| entry.retry(now, &mut send))
    }

    /// A retry of the key has failed, perhaps by chance, so the next is due after only the [`UNLUCKY_GAP`].
    pub fn hasten(&mut self, key: Key) {
        for entry in self.entries.iter_mut().filter(|entry| entry.key == key) {
            entry.due = entry.due.min(entry.last_try + UNLUCKY_GAP);
        }
    }

    /// Offers `send` the oldest key, if it has used a part of the store's `limit` and is not being retried. No lane of
    /// its shard may be healthy, but a key that is not tried can neither succeed nor show that it is down.
    pub fn retry_overdue<T>(
        &mut self,
        limit: Duration,
        now: Instant,
        send: impl FnOnce(Key, Intent) -> Option<T>,
    ) -> Option<T> {
        let entry = self.entries.first_mut().filter(|entry| now - entry.since > limit / OVERDUE_DIVISOR)?;
        let gap = match self.may_be_chance && entry.failures.any_after(entry.last_try) {
            true => UNLUCKY_GAP,
            false => KEY_GAP.max(limit / OVERDUE_RETRIES),
        };
        (now - entry.last_try > gap).then(|| entry.retry(now, send))?
    }

    fn tracks(&self, intent: Intent) -> bool {
        intent.observes() == self.tracks_reads
    }

    fn position(&self, key: Key) -> Option<usize> {
        self.entries.iter().position(|entry| entry.key == key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Writes a new key each millisecond for a second, and answers everything at once. Returns the retries.
    fn run(
        keys: &mut UnservedKeys,
        from: Instant,
        serves: impl Fn(Key, Intent) -> bool,
    ) -> Vec<(Key, Intent)> {
        let mut retries = Vec::new();
        for tick in 0..1000 {
            let (now, key) = (from + MS * tick, Key(tick.into()));
            keys.issued(key, Intent::Write, now);
            keys.settled(key, Intent::Write, now, serves(key, Intent::Write), now);
            while let Some((key, intent)) = keys.retry(now, |key, intent| Some((key, intent))) {
                keys.settled(key, intent, now, serves(key, intent), now);
                retries.push((key, intent));
            }
        }
        retries
    }

    fn registers() -> (UnservedKeys, Instant) {
        let start = Instant::now();
        (UnservedKeys::new(&Workload::default(), start), start)
    }

    #[test]
    fn a_healthy_store_gets_no_retries() {
        let (mut keys, start) = registers();
        assert_eq!(run(&mut keys, start, |_, _| true), []);
        assert_eq!(keys.oldest(), None);
    }

    #[test]
    fn one_read_only_key_in_a_thousand_stays_and_is_read_before_it_is_written_again() {
        let (mut keys, start) = registers();
        let retries = run(&mut keys, start, |key, intent| key != Key(500) || intent.observes());
        assert_eq!(
            retries[..3],
            [Intent::Read, Intent::Write, Intent::Write].map(|intent| (Key(500), intent))
        );
        assert_eq!(keys.oldest(), Some((Key(500), start + MS * 500)));
    }

    #[test]
    fn retries_are_few_during_an_outage_and_clear_every_key_after_it() {
        let (mut keys, start) = registers();
        assert_eq!(run(&mut keys, start, |_, _| false).len(), 20);
        let now = start + MS * 1100;
        while let Some((key, intent)) = keys.retry(now, |key, intent| Some((key, intent))) {
            keys.settled(key, intent, now, true, now);
        }
        assert_eq!(keys.oldest(), None);
    }

    #[test]
    fn the_oldest_key_is_retried_although_no_lane_is_healthy() {
        let (mut keys, start) = registers();
        (1..=3).for_each(|key| keys.issued(Key(key), Intent::Write, start));
        let retry = |tick| keys.retry_overdue(MS * 4000, start + MS * tick, |key, _| Some((tick, key)));
        assert_eq!(Vec::from_iter((0..1200).filter_map(retry)), [(1001, Key(1)), (1102, Key(1))]);
    }

    #[test]
    fn a_write_that_hangs_is_retried_and_an_older_success_does_not_clear_it() {
        let (mut keys, start) = registers();
        keys.issued(Key(1), Intent::Write, start + MS);
        keys.settled(Key(1), Intent::Write, start, true, start + MS * 2);
        assert_eq!(keys.retry(start + MS * 100, |key, _| Some(key)), None);
        assert_eq!(keys.retry(start + MS * 300, |key, _| Some(key)), Some(Key(1)));
    }
}
