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

use crate::job::Intent;

/// How many keys are tracked at once. Writes that find no room are not sampled.
const CAPACITY: usize = 32;
/// How long a write may go unanswered before its key is retried.
const SILENCE: Duration = Duration::from_millis(250);
/// The minimum interval between two retries of one key.
const KEY_GAP: Duration = Duration::from_millis(100);
/// The minimum interval between two retries of any key, unless retries are succeeding.
const GAP: Duration = Duration::from_millis(50);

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
}

struct Entry {
    key: Key,
    since: Instant,
    due: Instant,
    /// The read that is still to be made before the write.
    read: Option<Intent>,
    write: Intent,
    first_retry: Option<Instant>,
}

impl UnservedKeys {
    pub fn new(workload: &Workload, now: Instant) -> UnservedKeys {
        let read = Intent::read_of(workload.model);
        let has_writes = workload.mix().write > 0;
        UnservedKeys { entries: Vec::new(), tracks_reads: false, read, has_writes, next_retry: now, burst: 0 }
    }

    pub fn of_reads(workload: &Workload, now: Instant) -> UnservedKeys {
        UnservedKeys { tracks_reads: true, read: None, has_writes: false, ..UnservedKeys::new(workload, now) }
    }

    /// The key that has waited longest for a write to succeed, and since when.
    pub fn oldest(&self) -> Option<(Key, Instant)> {
        self.entries.first().map(|entry| (entry.key, entry.since))
    }

    pub fn issued(&mut self, key: Key, intent: Intent, now: Instant) {
        if self.tracks(intent) && self.entries.len() < CAPACITY && self.position(key).is_none() {
            let write = if self.has_writes { Intent::Write } else { intent };
            let (read, due) = (self.read, now + SILENCE);
            self.entries.push(Entry { key, since: now, due, read, write, first_retry: None });
        }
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
    pub fn retry<T>(&mut self, now: Instant, mut send: impl FnMut(Key, Intent) -> Option<T>) -> Option<T> {
        if self.burst == 0 && now < self.next_retry {
            return None;
        }
        let sent = self.entries.iter_mut().filter(|entry| entry.due <= now).find_map(|entry| {
            let sent = send(entry.key, entry.read.unwrap_or(entry.write))?;
            entry.due = now + KEY_GAP;
            entry.first_retry.get_or_insert(now);
            Some(sent)
        });
        self.burst = if sent.is_some() { self.burst.saturating_sub(1) } else { 0 };
        self.next_retry = now + GAP;
        sent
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
    fn a_write_that_hangs_is_retried_and_an_older_success_does_not_clear_it() {
        let (mut keys, start) = registers();
        keys.issued(Key(1), Intent::Write, start + MS);
        keys.settled(Key(1), Intent::Write, start, true, start + MS * 2);
        assert_eq!(keys.retry(start + MS * 100, |key, _| Some(key)), None);
        assert_eq!(keys.retry(start + MS * 300, |key, _| Some(key)), Some(Key(1)));
    }
}
