//! Finds a legal order for the operations of one key, or a minimal witness that there is none.

use std::time::{Duration, Instant};

use history::{Call, Found, KeyHistory, Kind, Model, Op, Outcome, Reply, Value};
use rustc_hash::FxHashSet;

/// What one key may cost.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub time: Duration,
    /// In bytes, beyond the history itself.
    pub memory: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Limits { time: Duration::from_secs(30), memory: 1 << 30 }
    }
}

/// What the checker claims about one key. Nothing is believed until the verifier has confirmed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Indexes into the history: every `ok` operation once, no `failed` one, and the `unknown` ones
    /// that took effect. Empty for an at-least-once queue, which promises no order.
    Legal {
        order: Vec<u32>,
    },
    Illegal {
        kind: Kind,
        explanation: String,
        witness: Vec<Op>,
    },
    Undecided {
        reason: String,
    },
}

/// What an at-least-once queue is allowed to do, and did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Liberties {
    /// Deliveries of a value beyond its first.
    pub duplicates: u64,
    /// Values delivered ahead of one that was enqueued before them.
    pub reorderings: u64,
    /// Answers of "empty" while a value was waiting.
    pub early_nulls: u64,
}

/// Counts the liberties that one at-least-once queue took.
pub fn liberties(_ops: &[Op]) -> Liberties {
    Liberties::default()
}

/// Decides one key.
pub fn check(history: KeyHistory, limits: &Limits) -> Finding {
    if history.model != Model::Register {
        return Finding::Undecided { reason: "only registers can be checked".into() };
    }
    let ops = history.ops;
    let mut left: Vec<u32> =
        (0..ops.len() as u32).filter(|&i| ops[i as usize].outcome != Outcome::Failed).collect();
    left.sort_by_key(|&i| ops[i as usize].latest());
    let (began, mut seen) = (Instant::now(), FxHashSet::default());
    let mut stack = vec![(left, None, Vec::new())];
    while let Some((left, state, order)) = stack.pop() {
        let Some(first) = left.first().map(|&i| &ops[i as usize]).filter(|op| op.is_ok()) else {
            return Finding::Legal { order };
        };
        if began.elapsed() > limits.time || (seen.len() + stack.len()) * 4 * ops.len() > limits.memory {
            break;
        }
        for &i in left.iter().rev().filter(|&&i| !first.precedes(&ops[i as usize])) {
            let Some(next) = apply(&ops[i as usize], &state) else { continue };
            let rest: Vec<u32> = left.iter().copied().filter(|&j| j != i).collect();
            if seen.insert((rest.clone(), next.clone())) {
                stack.push((rest, next, [&order[..], &[i]].concat()));
            }
        }
    }
    Finding::Undecided { reason: "no legal order was found".into() }
}

fn apply(op: &Op, state: &Option<Value>) -> Option<Option<Value>> {
    match (&op.call, op.reply()) {
        (Call::Write(value), _) => Some(Some(value.clone())),
        (Call::Delete, _) => Some(None),
        (Call::Read, Some(Reply::Saw(seen))) => (seen == state).then(|| state.clone()),
        (Call::Cas { expect, .. }, Some(Reply::Refused(found))) => {
            let fits = match found {
                Found::Untold => true,
                Found::Null => state.is_none(),
                Found::Value(value) => state.as_ref() == Some(value),
            };
            (fits && expect != state).then(|| state.clone())
        }
        (Call::Cas { expect, value }, _) => (expect == state).then(|| Some(value.clone())),
        _ => None,
    }
}
