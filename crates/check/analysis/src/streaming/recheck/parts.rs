//! Splits a long at-least-once queue into parts that fit in memory.
//!
//! Such a queue promises no order, so each message is legal or not by itself. A part has every operation that names
//! one of its messages, and the queue is legal exactly if each part is.

use std::hash::BuildHasher;

use history::{Anomaly, Call, Op, Reply, Value};
use rustc_hash::{FxBuildHasher, FxHashSet};
use verdict::CheckConfig;

use crate::KeyVerdict;

/// Several parts are checked at once, so each is far below the default limit on a key.
const MAX_OPERATIONS: u64 = 1_000_000;
/// What the checker holds for an operation, doubled since parts differ in length.
const BYTES_PER_OP: u64 = 2 * 160;

/// The part that `op` belongs to, in a key of so many `operations`.
pub(super) fn part_of(check_config: &CheckConfig, operations: u32, op: &Op) -> u64 {
    if !check_config.model.properties().redelivers {
        return 0;
    }
    let parts =
        u64::from(operations).div_ceil((check_config.key_memory / BYTES_PER_OP).clamp(1, MAX_OPERATIONS));
    let hash =
        message(op).map_or_else(|| FxBuildHasher.hash_one(op.id), |message| FxBuildHasher.hash_one(message));
    hash % parts.max(1)
}

/// Whether `op` belongs to the part that has just these `messages`.
pub(super) fn names_any(op: &Op, messages: &FxHashSet<Value>) -> bool {
    message(op).is_some_and(|message| messages.contains(message))
}

fn message(op: &Op) -> Option<&Value> {
    match (&op.call, op.reply()) {
        (Call::Enqueue(message), _) | (_, Some(Reply::Saw(Some(message)))) => Some(message),
        _ => None,
    }
}

/// The verdict on two parts together.
pub(super) fn join(one: KeyVerdict, other: KeyVerdict) -> KeyVerdict {
    // A damaged value also looks lost, so damage is the better report.
    let gravity = |key_verdict: &KeyVerdict| match key_verdict {
        KeyVerdict::Passed { .. } => 0,
        KeyVerdict::Unknown { .. } => 1,
        KeyVerdict::Violated { kind: Anomaly::LostWrite, .. } => 2,
        KeyVerdict::Violated { .. } => 3,
    };
    match (one, other) {
        (KeyVerdict::Passed { proof, order }, KeyVerdict::Passed { proof: more, .. }) => {
            KeyVerdict::Passed { proof: proof.and(more), order }
        }
        (one, other) => std::cmp::max_by_key(one, other, gravity),
    }
}
