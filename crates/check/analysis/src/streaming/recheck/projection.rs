//! A witness from a long list or FIFO queue, which is never held whole.
//!
//! The key had a legal order until the window in which it got stuck. So a witness lies in that window, in the replies just
//! before it, and in the messages that were never delivered, since those compete for the unknown dequeues. One reading of the
//! record picks these out. In a second the verifier's [`Excerpt`] adds every operation that could excuse any of them, so a
//! poor choice can miss a violation and can't make one up. Nothing here can make a pass.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Range;

use anyhow::Result;
use history::{Call, Model, Moment, Op, OpId, Outcome, Value};
use record::Timed;
use rustc_hash::{FxHashMap, FxHashSet};
use verifier::Excerpt;

use super::{Lookup, losses};

/// How many of the replies before the window are picked.
const EARLIER_REPLIES: usize = 256;
/// How many values that follow the windows are remembered, for all keys together. They name and count losses.
const LATER_VALUES: usize = 1 << 21;

/// The times of the operations that each key could not place.
pub(super) type StuckTimes = FxHashMap<u64, Range<Moment>>;

pub(super) struct Projection {
    pub ops: Vec<Op>,
    /// How many writes the key has lost, if it has lost any.
    pub lost: u64,
}

/// Projects each of `keys` from the operations that began before `until`, which are given to the verifier as `shown`.
pub(super) fn project(
    model: Model,
    keys: &StuckTimes,
    until: Moment,
    record: &impl Lookup,
    shown: impl Fn(&Timed) -> Op,
) -> Result<impl Iterator<Item = (u64, Projection)>> {
    let mut choices: FxHashMap<u64, Choice> = keys
        .iter()
        .map(|(&key, stuck)| (key, Choice::new(stuck.clone(), LATER_VALUES / keys.len())))
        .collect();
    let mut excerpts = FxHashMap::default();
    if !keys.is_empty() {
        record.scan_in_step(until, &mut |timed| {
            let choice = choices.get_mut(&timed.key).filter(|_| timed.op.earliest() < until);
            choice.into_iter().for_each(|choice| choice.note(&timed.op));
            Ok(())
        })?;
        excerpts.extend(choices.into_iter().map(|(key, choice)| {
            (key, (choice.unexcused_losses(), Excerpt::new(model, &choice.into_ops())))
        }));
        record.scan(until, &mut |timed| {
            excerpts.get_mut(&timed.key).into_iter().for_each(|(_, excerpt)| excerpt.select(&shown(timed)));
            Ok(())
        })?;
    }
    Ok(excerpts.into_iter().map(move |(key, (lost_messages, excerpt))| {
        let mut ops = excerpt.into_ops();
        ops.sort_unstable_by_key(|op| (op.earliest(), op.id));
        let lost = if model == Model::FifoQueue { lost_messages.max(1) } else { losses::count(model, &ops) };
        (key, Projection { ops, lost })
    }))
}

/// The operations of one key that a witness is likely to need.
struct Choice {
    stuck: Range<Moment>,
    /// Those of the window, and each later read that shows a value to have come back.
    picked: Vec<Op>,
    /// The longest lists, or the last dequeues to end.
    earlier: BTreeMap<(usize, Moment, OpId), Op>,
    last_read: Option<Op>,
    read_later: FxHashSet<Value>,
    /// The messages of which only the enqueue or only the delivery has been read.
    unpaired: FxHashMap<Value, Half>,
    unknown_dequeues: u64,
    /// How many later values may be remembered. Once that many are, it is 0.
    room: usize,
}

enum Half {
    /// An acknowledged enqueue, which is kept unless it follows the window.
    Owed(Option<Box<Op>>),
    Offered,
    Delivered,
}

impl Choice {
    fn new(stuck: Range<Moment>, room: usize) -> Choice {
        let (picked, earlier, last_read, read_later, unpaired) = Default::default();
        Choice { stuck, picked, earlier, last_read, read_later, unpaired, unknown_dequeues: 0, room }
    }

    fn note(&mut self, op: &Op) {
        let is_later = op.earliest() >= self.stuck.end;
        match (&op.call, &op.outcome, checker::seen(op)) {
            (_, Outcome::Failed, _) => {}
            (Call::Dequeue, Outcome::Unknown, _) => self.unknown_dequeues += 1,
            (Call::Dequeue, _, [value]) => self.pair(value, Half::Delivered, is_later),
            (Call::Enqueue(value), ..) if op.is_owed() => {
                self.pair(value, Half::Owed((!is_later).then(|| Box::new(op.clone()))), is_later)
            }
            (Call::Enqueue(value), ..) => self.pair(value, Half::Offered, is_later),
            (Call::Read, Outcome::Ok { .. }, list) if is_later => self.note_later_read(op, list),
            _ => {}
        }
        if op.is_ok() && self.stuck.contains(&op.earliest()) {
            self.picked.push(op.clone());
        } else if op.is_ok() && !is_later && matches!(op.call, Call::Read | Call::Dequeue) {
            let length = if op.call == Call::Read { checker::seen(op).len() } else { 0 };
            self.earlier.insert((length, op.latest(), op.id), op.clone());
            if self.earlier.len() > EARLIER_REPLIES {
                self.earlier.pop_first();
            }
        }
    }

    fn pair(&mut self, value: &Value, half: Half, is_later: bool) {
        if is_later && self.unpaired.len() >= self.room {
            self.room = 0;
        }
        match self.unpaired.entry(value.clone()) {
            Entry::Occupied(other) => drop(other.remove()),
            Entry::Vacant(entry) if !is_later || self.room > 0 => drop(entry.insert(half)),
            Entry::Vacant(_) => {}
        }
    }

    fn note_later_read(&mut self, read: &Op, list: &[Value]) {
        let known = self.read_later.len();
        if self.room >= list.len() {
            self.read_later.extend(list.iter().cloned());
        }
        if self.read_later.len() > known {
            self.room -= list.len();
            self.picked.push(read.clone());
        }
        if self.last_read.as_ref().is_none_or(|last| last.earliest() < read.earliest()) {
            self.last_read = Some(read.clone());
        }
    }

    fn unexcused_losses(&self) -> u64 {
        let undelivered = self.unpaired.values().filter(|half| matches!(half, Half::Owed(_))).count();
        (undelivered as u64).saturating_sub(self.unknown_dequeues)
    }

    fn into_ops(self) -> Vec<Op> {
        let undelivered = self.unpaired.into_values().filter_map(|half| match half {
            Half::Owed(enqueue) => enqueue.map(|enqueue| *enqueue),
            Half::Offered | Half::Delivered => None,
        });
        let mut ops = self.picked;
        ops.extend(self.earlier.into_values().chain(self.last_read).chain(undelivered));
        ops
    }
}
