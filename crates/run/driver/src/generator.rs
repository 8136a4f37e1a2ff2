//! Chooses the next operation, so that a bug in the store has the best chance of being seen.
//!
//! Drawing keys and operations independently wastes most writes: on a hot key they are overwritten before
//! anything reads them, and on a cold one nothing reads them until the run ends. So the draw is biased in
//! four ways, none of which changes the mix or the keys' popularity:
//!
//! - Some reads *echo* a write: they read a key just after its write was acknowledged, when a replica may be
//!   stale.
//! - An echo must wait to be recorded, and staleness may be briefer than that. So some reads *chase* a write
//!   instead: they are recorded along with it, and held until it is answered.
//! - Some *revisit* an older write.
//! - A write that would overwrite an unread value becomes a read, and a later read becomes a write. So does
//!   one that would overwrite a value which a fault has put [at risk](crate::rereads).
//!
//! The current [`LoadShape`] then decides which keys are drawn, and whether writes come in bursts.
//!
//! Deletes go to even keys only, because a delete with an unknown outcome can explain its key's disappearance
//! for the rest of the run.

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::{Found, Model, OpId, Reply, Value};
use plan::Workload;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use crate::backlog::Backlog;
use crate::home::Home;
use crate::job::Intent;
use crate::keys::Keys;
use crate::load_shape::LoadShape;
use crate::mix::Mix;
use crate::write_once::WriteOnceKeys;
use crate::written::{Written, push_within};

/// The shares of reads that chase, that echo and that revisit. The rest follow the plan's distribution.
const CHASES: f64 = 0.1;
const ECHOES: f64 = 0.4;
const REVISITS: f64 = 0.2;
/// The share of the reads at a node in doubt that ask for the hottest of the keys just written.
const HOTTEST_PROBES: f64 = 0.7;
/// How many writes back an echo reaches.
const ECHO_DEPTH: usize = 16;
/// How many writes may be put off at once, and how many reads of write-once keys may be waiting.
const MAX_DEFERRED: usize = 64;
/// How many keys' last values are remembered. Hot keys have small numbers, so they never collide.
const KNOWN_VALUES: usize = 1 << 16;

pub struct Generator {
    rng: SmallRng,
    model: Model,
    keys: Keys,
    home: Home,
    write_once: Option<WriteOnceKeys>,
    mix: Mix,
    /// `None` unless the mix has dequeues.
    backlog: Option<Backlog>,
    /// The key of the last write that was drawn, until it is answered or chased.
    last_write: Option<Key>,
    /// The keys of recently acknowledged writes, the newest last.
    unechoed: VecDeque<Key>,
    written: Written,
    /// Write-once keys that will soon be written again.
    expiring: VecDeque<Key>,
    deferred: Vec<Intent>,
    known_values: Vec<KnownValue>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Draw {
    pub key: Key,
    pub intent: Intent,
    pub chases: bool,
    /// Whether this is a read with no particular write to look for, so that a more useful read may replace
    /// it.
    pub is_spare: bool,
}

/// What this driver last knew a key to hold.
#[derive(Clone, Copy)]
struct KnownValue {
    key: Key,
    value: Option<i64>,
    is_written: bool,
    /// Whether the driver wrote the value, and has not read the key since.
    unread: bool,
    /// Whether a fault has put the value at risk, and no read has returned it since.
    is_held: bool,
}

impl Generator {
    pub fn new(
        workload: &Workload,
        home: Home,
        write_once: Option<WriteOnceKeys>,
        rng: SmallRng,
    ) -> anyhow::Result<Generator> {
        Ok(Generator {
            rng,
            model: workload.model,
            keys: Keys::new(workload, home)?,
            home,
            write_once,
            mix: Mix::of(workload),
            backlog: (workload.mix().dequeue > 0).then(|| Backlog::new(home.drivers)),
            last_write: None,
            unechoed: VecDeque::new(),
            written: Written::default(),
            expiring: VecDeque::new(),
            deferred: Vec::new(),
            known_values: vec![KnownValue::absent(Key(0)); KNOWN_VALUES],
        })
    }

    /// The mix's read, unless it has none or the keys are queues.
    pub fn read(&self) -> Option<Intent> {
        self.mix.read()
    }

    pub fn written(&self) -> &Written {
        &self.written
    }

    /// Write-once keys are timed like shared ones, so that their times stay within a stated skew of the truth.
    pub fn is_at_home(&self, key: Key) -> bool {
        !self.write_once.as_ref().is_some_and(|keys| keys.contains(key)) && self.home.has(key)
    }

    /// Draws an operation, `elapsed` after the load began.
    pub fn draw(&mut self, load_shape: &LoadShape, elapsed: Duration) -> Draw {
        let intent = self.mix.draw(&mut self.rng, load_shape.burst_period, elapsed);
        if Some(intent) == self.read()
            && let Some(draw) = self.aimed_read(intent)
        {
            self.known_value(draw.key).unread = false;
            return draw;
        }
        let key = self.key_for(intent, load_shape, elapsed);
        if intent == Intent::Enqueue
            && let Some(key) = self.backlog.as_ref().and_then(|backlog| backlog.queue_to_shorten(key))
        {
            return Draw { key, intent: Intent::Dequeue, chases: false, is_spare: false };
        }
        let (was_unread, drawn) = (self.known_value(key).unread, intent);
        let intent = self.fit(intent, key);
        if !intent.observes() {
            self.last_write = Some(key);
        }
        let is_spare = Some(drawn) == self.read() && intent == drawn && !was_unread;
        Draw { key, intent, chases: false, is_spare }
    }

    /// Records that the drawn operation is being sent.
    pub fn issued(&mut self, key: Key) {
        if let Some(expiring) = self.write_once.as_mut().and_then(|keys| keys.advance(key)) {
            push_within(&mut self.expiring, expiring, MAX_DEFERRED);
        }
    }

    /// Keeps `key` from being overwritten by this driver until its value has been seen.
    pub fn hold(&mut self, key: Key) {
        self.known_value(key).is_held = self.read() == Some(Intent::Read);
    }

    /// A recently written key that satisfies `suit`. Usually it is the hottest such key, since a node's cache
    /// can be stale only about a key that it has seen. Otherwise the most recent is the most likely.
    pub fn just_written(&mut self, suit: impl Fn(Key) -> bool) -> Option<Key> {
        let mut keys =
            self.written.newest_first().take(4 * ECHO_DEPTH).map(|(key, _)| key).filter(|&key| suit(key));
        match self.rng.random_bool(HOTTEST_PROBES) {
            true => keys.take(ECHO_DEPTH).min_by_key(|key| key.0),
            false => keys.nth(self.rng.random::<u8>().trailing_zeros() as usize),
        }
    }

    /// Records the store's answer to the operation `id`.
    pub fn learn(&mut self, key: Key, intent: Intent, id: OpId, reply: &Reply, now: Instant) {
        let (value, unread) = match (intent, reply) {
            (Intent::Enqueue | Intent::Dequeue, _) => {
                return self.backlog.iter_mut().for_each(|backlog| backlog.learn(key, reply));
            }
            (Intent::Delete, _) => (None, true),
            (_, Reply::Done | Reply::Swapped) => (Some(id.value()), true),
            (_, Reply::Saw(Some(Value::Int(value))) | Reply::Refused(Found::Value(Value::Int(value)))) => {
                (Some(*value), false)
            }
            (_, Reply::Saw(None) | Reply::Refused(Found::Null)) => (None, false),
            _ => return,
        };
        let known_value = self.known_value(key);
        known_value.is_held = false;
        // A read that overlapped a write of ours may have seen the older value.
        if unread || !known_value.unread {
            (known_value.value, known_value.unread) = (value, unread);
        }
        if unread {
            let is_new = !std::mem::replace(&mut known_value.is_written, true);
            self.last_write.take_if(|last_write| *last_write == key);
            push_within(&mut self.unechoed, key, ECHO_DEPTH);
            self.written.push(key, is_new, now, &mut self.rng);
        }
    }

    fn aimed_read(&mut self, intent: Intent) -> Option<Draw> {
        let read = |key| Draw { key, intent, chases: false, is_spare: false };
        if let Some(key) = self.last_write.take_if(|_| self.rng.random_bool(CHASES)) {
            return Some(Draw { chases: true, ..read(key) });
        }
        let lot: f64 = self.rng.random();
        if lot < ECHOES {
            self.unechoed.pop_back().map(read)
        } else if let Some(key) = self.expiring.pop_front() {
            Some(read(key))
        } else if lot < ECHOES + REVISITS {
            self.written.by_age(&mut self.rng).map(|key| Draw { is_spare: true, ..read(key) })
        } else {
            None
        }
    }

    fn key_for(&mut self, intent: Intent, load_shape: &LoadShape, elapsed: Duration) -> Key {
        if let Some(keys) = &self.write_once
            && !intent.observes()
            && self.rng.random_bool(load_shape.write_once_share)
        {
            return if intent == Intent::Delete { keys.any_used(&mut self.rng) } else { keys.next() };
        }
        // Lists move on to new keys by the plan's distribution, and would grow long under any other.
        match load_shape.hot_keys.filter(|_| !self.model.properties().grows) {
            Some(hottest) => self.keys.draw_hot(&mut self.rng, hottest),
            None => self.keys.draw(&mut self.rng, elapsed),
        }
    }

    /// Adjusts what was drawn to what is known of the key.
    fn fit(&mut self, drawn: Intent, key: Key) -> Intent {
        let KnownValue { value, unread, is_held, .. } = *self.known_value(key);
        let intent = match drawn {
            Intent::Write | Intent::Delete if is_held => self.defer(drawn).unwrap_or(Intent::Read),
            Intent::Write | Intent::Delete if unread => self.defer(drawn).unwrap_or(drawn),
            Intent::Read if !unread && !is_held => self.deferred.pop().unwrap_or(drawn),
            Intent::Cas { .. } => Intent::Cas { expect: value },
            _ => drawn,
        };
        self.known_value(key).unread = false;
        match intent {
            Intent::Delete if key.0 % 2 == 1 => self.defer(intent).unwrap_or(Intent::Write),
            _ => intent,
        }
    }

    /// Swaps `write` with a later read, if possible, and returns the read.
    fn defer(&mut self, write: Intent) -> Option<Intent> {
        self.read().filter(|_| self.deferred.len() < MAX_DEFERRED).inspect(|_| self.deferred.push(write))
    }

    /// The entry for `key`. A key whose entry was evicted by another is assumed absent.
    fn known_value(&mut self, key: Key) -> &mut KnownValue {
        let known_value = &mut self.known_values[key.0 as usize % KNOWN_VALUES];
        if known_value.key != key {
            *known_value = KnownValue::absent(key);
        }
        known_value
    }
}

impl KnownValue {
    fn absent(key: Key) -> KnownValue {
        KnownValue { key, value: None, is_written: false, unread: false, is_held: false }
    }
}

#[cfg(test)]
mod tests;
