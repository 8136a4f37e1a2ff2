//! Registers and lists whose reads may lag. `docs/models/weak-reads.md` has the rules.
//!
//! The workload reveals the order of the writes, so nothing is searched: a list shows it, and each swap of a register names
//! the one before. `versions` builds that one order and tests it, and `witness` cuts down a history that fails.

mod staleness;
mod versions;
mod witness;

use std::fmt;

use history::weak_reads::{Call, Reply, Settings};
use history::{Counts, KeyHistory, Op, Outcome, Value, count};

use crate::diagnosis::Held;
use crate::group::GroupRules;
use crate::{CheckResult, Limits};

impl GroupRules for Settings {
    fn check(&self, history: KeyHistory, limits: &Limits) -> CheckResult {
        let steps = Step::all_of(history.ops);
        match versions::order(*self, history.ops, &steps) {
            Ok(order) => CheckResult::Legal { order },
            Err(violation) => witness::find(*self, history.ops, &steps, &violation, limits),
        }
    }

    fn count(&self, ops: &[Op], counts: &mut Counts) {
        let steps = Step::all_of(ops);
        if let Ok(order) = versions::order(*self, ops, &steps) {
            staleness::count(ops, &steps, &order, counts);
        }
    }

    fn allowed_staleness(&self, counts: &Counts) -> Option<String> {
        Some(crate::staleness::describe("any amount", counts))
    }
}

/// An operation that has a bearing on whether its key is legal.
#[derive(Clone, Copy)]
struct Step<'a> {
    /// The operation's index in the key's history.
    index: u32,
    op: &'a Op,
    effect: Effect<'a>,
    /// Whether the operation is taken as acknowledged. A write that a witness leaves out is taken as unknown.
    is_ok: bool,
}

#[derive(Clone, Copy)]
enum Effect<'a> {
    Write {
        expect: Option<&'a Value>,
        value: &'a Value,
    },
    /// The whole of a list, or the value of a register.
    Read(&'a [Value]),
    /// A swap that found another value than this.
    Refusal(Option<&'a Value>),
    /// A refusal that says what it found. It is checked as a read, but binds no later read of its session.
    Found {
        expect: Option<&'a Value>,
        found: &'a [Value],
    },
}

impl<'a> Step<'a> {
    fn all_of(ops: &'a [Op]) -> Vec<Step<'a>> {
        (0..).zip(ops).filter_map(|(index, op)| Step::of(index, op)).collect()
    }

    fn of(index: u32, op: &'a Op) -> Option<Step<'a>> {
        let effect = match (op.call_of::<Settings>()?, op.reply_of::<Settings>()) {
            (_, Some(Reply::Value(value))) => Effect::Read(value.as_slice()),
            (_, Some(Reply::List(values))) => Effect::Read(values),
            (Call::Cas { expect, .. }, Some(Reply::Refused)) => Effect::Refusal(expect.as_ref()),
            (Call::Cas { expect, .. }, Some(Reply::Found(found))) => {
                Effect::Found { expect: expect.as_ref(), found: found.as_slice() }
            }
            (_, Some(Reply::Refused | Reply::Found(_))) | (Call::Read { .. } | Call::ReadList { .. }, _) => {
                return None;
            }
            _ if op.outcome == Outcome::Failed => return None,
            (Call::Cas { expect, value, .. }, _) => Effect::Write { expect: expect.as_ref(), value },
            (Call::Append { value, .. }, _) => Effect::Write { expect: None, value },
        };
        Some(Step { index, op, effect, is_ok: op.is_ok() })
    }

    fn written(&self) -> Option<&'a Value> {
        match self.effect {
            Effect::Write { value, .. } => Some(value),
            Effect::Read(_) | Effect::Refusal(_) | Effect::Found { .. } => None,
        }
    }

    fn read(&self) -> Option<&'a [Value]> {
        match self.effect {
            Effect::Read(values) | Effect::Found { found: values, .. } => Some(values),
            Effect::Write { .. } | Effect::Refusal(_) => None,
        }
    }

    fn precedes(&self, other: &Step) -> bool {
        self.is_ok && self.op.precedes(other.op)
    }

    /// Sorts the steps by session, and within each in the order in which they were issued.
    fn place_in_session(&self) -> ((i64, Option<u32>), u64) {
        ((self.op.id.worker, self.op.call_of::<Settings>().map(Call::session)), self.op.id.seq)
    }
}

/// As a noun: "the append of 7 (worker 2 #5)".
impl fmt::Display for Step<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.op.call_of::<Settings>(), self.effect) {
            (Some(Call::ReadList { .. }), Effect::Read(list)) => {
                write!(f, "the read of {}", count(list.len() as u64, "value"))
            }
            (_, Effect::Read(value)) => write!(f, "the read of {}", Held(value.first())),
            (_, Effect::Refusal(expect)) => write!(f, "the refused cas from {}", Held(expect)),
            (_, Effect::Found { expect, found }) => {
                write!(f, "the refused cas from {} that found {}", Held(expect), Held(found.first()))
            }
            (Some(Call::Append { .. }), Effect::Write { value, .. }) => write!(f, "the append of {value}"),
            (_, Effect::Write { expect, value }) => write!(f, "the cas from {} to {value}", Held(expect)),
        }?;
        write!(f, " ({})", self.op.id)
    }
}
