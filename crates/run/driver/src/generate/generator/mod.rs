//! Chooses the next operation, so that a bug in the store has the best chance of being seen.
//!
//! Drawing keys and operations independently wastes most writes: on a hot key they are overwritten before
//! anything reads them, and on a cold one nothing reads them until the run ends. So the draw is biased in
//! four ways, none of which changes the mix:
//!
//! - Some reads *echo* a write: they read a key just after its write was acknowledged, when a replica may be
//!   stale.
//! - An echo must wait to be recorded, and staleness may be briefer than that. So some reads *chase* a write
//!   instead: they are recorded along with it, and held until it is answered.
//! - Some *revisit* an older write.
//! - A write that would overwrite an unread value becomes a read, and once that is answered a later read becomes the
//!   write. So does one that would overwrite a value which a fault has put [at risk](crate::reads::rereads).
//!
//! A driver does not know of the others' writes. So each write of a shared key is echoed at once, and the drivers take
//! turns at overwriting a hot one. Writes that race are a test too: a swap is never put off, since it reads what it
//! replaces, and nor is one write in [`WRITES_A_RACE`].
//!
//! The current [`LoadShape`] then decides which keys are drawn, and whether writes come in bursts.
//!
//! Deletes go to even keys only, because a delete with an unknown outcome can explain its key's disappearance
//! for the rest of the run.

mod false_swaps;
mod known;

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::{Found, Model, OpId, Reply, Value};
use plan::Workload;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use self::false_swaps::FalseSwaps;
use self::known::KnownValues;
use crate::bounded::push_within;
use crate::engine::job::Intent;
use crate::generate::home_keys::Home;
use crate::generate::keys::Keys;
use crate::generate::load_shape::LoadShape;
use crate::generate::mix::Mix;
use crate::generate::write_history::WriteHistory;
use crate::generate::write_once::WriteOnceKeys;
use crate::queues::backlog::Backlog;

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
/// With more writes put off than the first number, one may go to another key. With more than the second, to a cold key.
const DEFERRED_LIMITS: (usize, usize) = (8, 24);
/// One write in so many may go to a hot key whatever it overwrites. So at most 2% go unread on purpose.
const WRITES_A_RACE: u32 = 50;
/// How many such races may be saved for a period of hot keys.
const MAX_SAVED_RACES: u32 = 256;
/// For how long one driver has its turn at a hot key.
const TURN: Duration = Duration::from_millis(250);
/// The share of the reads that no write needs, which are kept although a more useful read waits.
const UNSPARED: f64 = 0.2;
/// How many keys are drawn to find an even one for a delete.
const DELETE_DRAWS: usize = 8;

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
    /// Those that another driver may overwrite, the oldest first.
    shared_unechoed: VecDeque<Key>,
    written: WriteHistory,
    /// Write-once keys that will soon be written again.
    expiring: VecDeque<Key>,
    deferred: Vec<Intent>,
    /// The keys of writes that were put off, and whose values have been read since.
    cleared: VecDeque<Key>,
    /// The writes that have been drawn, less [`WRITES_A_RACE`] for each race.
    race_credit: u32,
    known_values: KnownValues,
    false_swaps: FalseSwaps,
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
            backlog: (workload.mix().dequeue > 0)
                .then(|| Backlog::new(home.drivers, workload.model.properties().redelivers)),
            last_write: None,
            unechoed: VecDeque::new(),
            written: WriteHistory::default(),
            expiring: VecDeque::new(),
            deferred: Vec::new(),
            shared_unechoed: VecDeque::new(),
            cleared: VecDeque::new(),
            race_credit: 0,
            known_values: KnownValues::new(),
            false_swaps: FalseSwaps::default(),
        })
    }

    /// The mix's read, unless it has none or the keys are queues.
    pub fn read(&self) -> Option<Intent> {
        self.mix.read()
    }

    pub fn written(&self) -> &WriteHistory {
        &self.written
    }

    /// Write-once keys are timed like shared ones, so that their times stay within a stated skew of the truth.
    pub fn is_at_home(&self, key: Key) -> bool {
        !self.is_write_once(key) && self.home.has(key)
    }

    /// Draws an operation, `elapsed` after the load began.
    pub fn draw(&mut self, load_shape: &LoadShape, elapsed: Duration) -> Draw {
        let intent = self.mix.draw(crate::reseeding::current(&mut self.rng), load_shape, elapsed);
        let draw = if Some(intent) == self.read() {
            (self.needed_read(intent))
                .or_else(|| self.deferred_write(load_shape, elapsed))
                .unwrap_or_else(|| self.other_read(intent, load_shape, elapsed))
        } else {
            let key = self.key_for(intent, load_shape, elapsed);
            self.fit(intent, key, elapsed)
        };
        if !draw.intent.observes() {
            self.last_write = Some(draw.key);
            self.race_credit = (self.race_credit + 1).min(MAX_SAVED_RACES * WRITES_A_RACE);
        }
        draw
    }

    /// An operation with this `intent`, on `key` or else on a cold one. If it `is_careful`, it becomes a read where a write
    /// would hide a value.
    pub fn draw_as(&mut self, intent: Intent, key: Option<Key>, is_careful: bool, elapsed: Duration) -> Draw {
        let chosen = key.unwrap_or_else(|| self.key_for(intent, &LoadShape::COLD, elapsed));
        match intent {
            Intent::Cas { .. } => {
                Draw::of(chosen, Intent::Cas { expect: self.known_values.of(chosen).value })
            }
            Intent::Delete if !suits(intent, chosen) => self.fit(intent, chosen, elapsed),
            Intent::Write | Intent::Delete if is_careful => self.fit(intent, chosen, elapsed),
            _ => Draw::of(chosen, intent),
        }
    }

    /// The keys that this driver may use out of turn.
    pub fn own_keys(&self) -> impl Iterator<Item = Key> {
        self.keys.out_of_turn()
    }

    pub fn write_once_keys(&self) -> impl Iterator<Item = Key> {
        self.write_once.iter().flat_map(WriteOnceKeys::all)
    }

    /// A queue in which this driver has put more messages than it has taken out.
    pub fn queue_with_a_message(&mut self) -> Option<Key> {
        self.backlog.as_ref()?.any_with_a_surplus(&mut self.rng)
    }

    /// As [`Backlog::queue_to_shorten`].
    pub fn queue_to_shorten(&self, key: Key) -> Option<Key> {
        self.backlog.as_ref()?.queue_to_shorten(key)
    }

    /// Records that the drawn operation is being sent.
    pub fn issued(&mut self, key: Key) {
        if let Some(expiring) = self.write_once.as_mut().and_then(|keys| keys.advance(key)) {
            push_within(&mut self.expiring, expiring, MAX_DEFERRED);
        }
    }

    /// Records any operation of the load that is being sent, whoever chose it.
    pub fn sending(&mut self, key: Key, intent: Intent) {
        match intent {
            Intent::Read | Intent::ReadList => self.known_values.of(key).sent_a_read(),
            Intent::Write | Intent::Delete | Intent::Cas { .. } => self.known_values.of(key).sent_a_write(),
            _ => {}
        }
    }

    /// Records a write that failed, or whose outcome is unknown.
    pub fn unacknowledged(&mut self, key: Key) {
        self.known_values.of(key).write_ended();
    }

    /// Records an enqueue whose outcome is unknown.
    pub fn may_have_enqueued(&mut self, key: Key) {
        self.backlog.iter_mut().for_each(|backlog| backlog.learn(key, &Reply::Done));
    }

    /// Keeps `key` from being overwritten by this driver until its value has been seen.
    pub fn hold(&mut self, key: Key) {
        self.known_values.of(key).is_held = self.read() == Some(Intent::Read);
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
        if let Reply::Refused(_) = reply {
            self.false_swaps.note_refusal();
        }
        let (value, has_written) = match (intent, reply) {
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
        let known_value = self.known_values.of(key);
        if !has_written {
            known_value.saw(value);
            if known_value.is_seen() && std::mem::take(&mut known_value.is_wanted) {
                push_within(&mut self.cleared, key, MAX_DEFERRED);
            }
            return;
        }
        known_value.write_ended();
        (known_value.value, known_value.is_held) = (value, false);
        let is_new = !std::mem::replace(&mut known_value.is_written, true);
        self.last_write.take_if(|last_write| *last_write == key);
        match self.model.properties().overwrites && self.is_shared(key) {
            true => push_within(&mut self.shared_unechoed, key, MAX_DEFERRED),
            false => push_within(&mut self.unechoed, key, ECHO_DEPTH),
        }
        if let Some(value) = value {
            self.false_swaps.note_write(key, value);
        }
        self.written.push(key, is_new, now, &mut self.rng);
        if intent == Intent::Delete {
            self.written.note_delete(key);
        }
    }

    fn is_write_once(&self, key: Key) -> bool {
        self.write_once.as_ref().is_some_and(|keys| keys.contains(key))
    }

    fn is_shared(&self, key: Key) -> bool {
        self.home.drivers > 1 && !self.is_write_once(key) && !self.home.has(key)
    }

    fn needed_read(&mut self, intent: Intent) -> Option<Draw> {
        if let Some(key) = self.last_write.take_if(|_| self.rng.random_bool(CHASES)) {
            return Some(Draw { chases: true, ..Draw::of(key, intent) });
        }
        while let Some(key) = self.shared_unechoed.pop_front() {
            if self.known_values.of(key).needs_a_read() {
                return Some(Draw::of(key, intent));
            }
        }
        self.expiring.pop_front().map(|key| self.read_of(key, intent))
    }

    fn other_read(&mut self, intent: Intent, load_shape: &LoadShape, elapsed: Duration) -> Draw {
        let key = match self.rng.random() {
            ..ECHOES => self.unechoed.pop_back(),
            lot if lot < ECHOES + REVISITS => self.written.sample(&mut self.rng),
            _ => None,
        };
        let key = key.unwrap_or_else(|| self.key_for(intent, load_shape, elapsed));
        let read = self.read_of(key, intent);
        // Such a key is read anyway before its next write.
        Draw { is_spare: read.is_spare || self.is_write_once(key) && !self.rng.random_bool(UNSPARED), ..read }
    }

    fn read_of(&mut self, key: Key, intent: Intent) -> Draw {
        let is_spare = !self.known_values.of(key).needs_a_read() && !self.rng.random_bool(UNSPARED);
        Draw { is_spare, ..Draw::of(key, intent) }
    }

    /// In place of a read, a write that was put off.
    fn deferred_write(&mut self, load_shape: &LoadShape, elapsed: Duration) -> Option<Draw> {
        let (intent, (few, many)) = (*self.deferred.last()?, DEFERRED_LIMITS);
        let key = match self.cleared.pop_front() {
            Some(key) => key,
            None if self.deferred.len() > many => self.key_for(intent, &LoadShape::COLD, elapsed),
            None if self.deferred.len() > few => self.key_for(intent, load_shape, elapsed),
            None => return None,
        };
        self.known_values.of(key).is_seen().then_some(())?;
        let place = self.deferred.iter().rposition(|&intent| suits(intent, key))?;
        let is_hot = self.known_values.of(key).is_hot(elapsed);
        (!is_hot || self.has_turn_at(key, elapsed)).then(|| Draw::of(key, self.deferred.remove(place)))
    }

    fn key_for(&mut self, intent: Intent, load_shape: &LoadShape, elapsed: Duration) -> Key {
        let is_write_once = !intent.observes() && self.rng.random_bool(load_shape.write_once_share);
        // Lists move on to new keys by the plan's distribution, and would grow long under any other.
        let hot_keys = load_shape.hot_keys.filter(|_| !self.model.properties().grows);
        let mut draw = || match (self.write_once.as_ref().filter(|_| is_write_once), hot_keys) {
            (Some(keys), _) if intent == Intent::Write => keys.next(),
            // A delete then has something to remove, and a swap reads an old value at no cost.
            (Some(keys), _) => keys.any_used(&mut self.rng),
            (None, Some(hottest)) => self.keys.draw_hot(&mut self.rng, hottest),
            (None, None) => self.keys.draw(&mut self.rng, elapsed),
        };
        let suitable = std::iter::repeat_with(&mut draw).take(DELETE_DRAWS).find(|&key| suits(intent, key));
        suitable.unwrap_or_else(draw)
    }

    /// Adjusts what was drawn, which is no read, to what is known of the key.
    fn fit(&mut self, intent: Intent, key: Key, elapsed: Duration) -> Draw {
        match intent {
            Intent::Enqueue => match self.queue_to_shorten(key) {
                Some(key) => Draw::of(key, Intent::Dequeue),
                None => Draw::of(key, intent),
            },
            Intent::Cas { .. } => {
                let (key, expect) =
                    self.false_swaps.in_place_of(key).unwrap_or((key, self.known_values.of(key).value));
                Draw::of(key, Intent::Cas { expect })
            }
            Intent::Delete if !suits(intent, key) => self.overwrite(Intent::Write, key, elapsed),
            Intent::Write | Intent::Delete => self.overwrite(intent, key, elapsed),
            _ => Draw::of(key, intent),
        }
    }

    /// The `write`, or else the read that must come before it.
    fn overwrite(&mut self, write: Intent, key: Key, elapsed: Duration) -> Draw {
        let (is_hot, known_value) =
            (self.known_values.of(key).note_draw(elapsed), *self.known_values.of(key));
        let may_hide_a_value = !known_value.is_seen() || is_hot && !self.has_turn_at(key, elapsed);
        let Some(read) = self.read().filter(|_| may_hide_a_value) else { return Draw::of(key, write) };
        if is_hot && !known_value.is_held && self.race_credit >= WRITES_A_RACE {
            self.race_credit -= WRITES_A_RACE;
            return Draw::of(key, write);
        }
        if self.deferred.len() < MAX_DEFERRED {
            self.deferred.push(write);
            self.known_values.of(key).is_wanted = true;
        } else if !known_value.is_held {
            return Draw::of(key, write);
        }
        let more_useful = (!known_value.needs_a_read()).then(|| self.needed_read(read)).flatten();
        more_useful.unwrap_or_else(|| self.read_of(key, read))
    }

    fn has_turn_at(&self, key: Key, elapsed: Duration) -> bool {
        let turn = (elapsed.as_millis() as u64 / TURN.as_millis() as u64).wrapping_add(key.0);
        !self.is_shared(key) || turn % self.home.drivers == self.home.slot
    }
}

impl Draw {
    fn of(key: Key, intent: Intent) -> Draw {
        Draw { key, intent, chases: false, is_spare: false }
    }
}

fn suits(intent: Intent, key: Key) -> bool {
    intent != Intent::Delete || key.0.is_multiple_of(2)
}

#[cfg(test)]
mod tests;
