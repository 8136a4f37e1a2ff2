//! The models: what a key holds, and what each operation does to it.
//!
//! The checker has its own `seen` and `written`. They are written twice on purpose: a mistake in one
//! must not be in the other.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use history::{Call, Found, KeyHistory, Model, Moment, Op, Outcome, Reply, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::box_collection, reason = "a run keeps millions of registers, at half the size this way")]
pub(crate) enum State {
    Register(Option<Value>),
    List(Box<Vec<Value>>),
    Queue(Box<VecDeque<Value>>),
    ListDigest(Box<ListDigest>),
}

/// Stands for a list in constant space, since a night ends with millions of full lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ListDigest {
    pub length: usize,
    /// 128 bits of SipHash, chained over the values.
    hash: [u64; 2],
}

impl ListDigest {
    fn with(self, value: &Value) -> ListDigest {
        let half = |index: u8| BuildHasherDefault::<DefaultHasher>::new().hash_one((index, self.hash, value));
        ListDigest { length: self.length + 1, hash: [half(0), half(1)] }
    }
}

impl State {
    /// A key's initial state. An at-least-once queue has none, since it is checked by counting.
    pub fn initial(model: Model) -> Option<State> {
        match model {
            Model::Register => Some(State::Register(None)),
            Model::Append => Some(State::List(Box::default())),
            Model::FifoQueue => Some(State::Queue(Box::default())),
            Model::AtLeastOnceQueue | Model::Group(_) => None,
        }
    }

    /// Lets `op` take effect, and tells whether its reply, if it has one, is the right one. After a
    /// wrong one the state means nothing.
    #[must_use]
    #[inline]
    pub fn apply(&mut self, op: &Op) -> bool {
        let done = matches!(op.reply(), None | Some(Reply::Done));
        match (self, &op.call) {
            (State::Register(held), Call::Read) => saw(op, held),
            (State::Register(held), Call::Write(value)) => {
                *held = Some(value.clone());
                done
            }
            (State::Register(held), Call::Delete) => {
                *held = None;
                done
            }
            (State::Register(held), Call::Cas { expect, value }) if held == expect => {
                *held = Some(value.clone());
                matches!(op.reply(), None | Some(Reply::Swapped))
            }
            (State::Register(held), Call::Cas { .. }) => match op.reply() {
                None | Some(Reply::Refused(Found::Untold)) => true,
                Some(Reply::Refused(Found::Null)) => held.is_none(),
                Some(Reply::Refused(Found::Value(found))) => held.as_ref() == Some(found),
                Some(_) => false,
            },
            (State::List(list), Call::Read) => {
                op.reply().is_none_or(|reply| matches!(reply, Reply::List(seen) if seen[..] == list[..]))
            }
            (State::List(list), Call::Append(value)) => {
                list.push(value.clone());
                done
            }
            (State::ListDigest(digest), Call::Read) => op.reply().is_none_or(|reply| {
                matches!(reply, Reply::List(seen) if seen.iter().fold(ListDigest::default(), ListDigest::with) == **digest)
            }),
            (State::ListDigest(digest), Call::Append(value)) => {
                **digest = digest.with(value);
                done
            }
            (State::Queue(queue), Call::Enqueue(value)) => {
                queue.push_back(value.clone());
                done
            }
            (State::Queue(queue), Call::Dequeue) => saw(op, &queue.pop_front()),
            _ => false,
        }
    }
}

fn saw(op: &Op, value: &Option<Value>) -> bool {
    op.reply().is_none_or(|reply| matches!(reply, Reply::Saw(seen) if seen == value))
}

/// The value that `op` asked the store to keep. A refused `cas` is known to have written nothing.
pub(crate) fn written(op: &Op) -> Option<&Value> {
    match (&op.call, op.reply()) {
        (Call::Read | Call::Delete | Call::Dequeue | Call::Group(_), _) | (_, Some(Reply::Refused(_))) => {
            None
        }
        (Call::Write(value) | Call::Cas { value, .. } | Call::Append(value) | Call::Enqueue(value), _) => {
            Some(value)
        }
    }
}

/// The values that `op`'s reply shows the store to have held.
pub(crate) fn seen(op: &Op) -> &[Value] {
    match (&op.call, op.reply()) {
        (_, Some(Reply::Saw(value))) | (Call::Cas { expect: value, .. }, Some(Reply::Swapped)) => {
            value.as_slice()
        }
        (_, Some(Reply::Refused(Found::Value(found)))) => std::slice::from_ref(found),
        (_, Some(Reply::List(values))) => values,
        _ => &[],
    }
}

/// An at-least-once queue promises no order, so it is checked by counting. This returns the dequeues of what nobody
/// had enqueued and, if the queue was drained, the acknowledged enqueues that were never delivered.
pub(crate) fn delivery_violations(history: KeyHistory<'_>) -> impl Iterator<Item = &Op> {
    let delivered: FxHashSet<&Value> = history.ops.iter().flat_map(seen).collect();
    let offered: FxHashMap<&Value, Moment> = history
        .ops
        .iter()
        .filter(|op| op.outcome != Outcome::Failed)
        .filter_map(|op| Some((written(op)?, op.earliest())))
        .collect();

    history.ops.iter().filter(move |op| {
        let invented = |value| offered.get(value).is_none_or(|&since| op.latest() < since);
        let lost = |value| history.drained && op.is_owed() && !delivered.contains(value);
        seen(op).iter().any(invented) || written(op).is_some_and(lost)
    })
}
