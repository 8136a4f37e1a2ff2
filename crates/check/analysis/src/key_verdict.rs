//! The verdict on one key: the checker's result, if the verifier confirms it.

use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use checker::CheckResult;
use history::{Anomaly, Call, Header, KeyHistory, Moment, Op, Outcome, Time, evidence, jsonl};
use verdict::{Tally, UnknownKey, Violation};
use verifier::{Certified, Confirmed, Rejection};

use crate::minimal;

#[derive(Debug)]
pub enum KeyVerdict {
    Passed { proof: Certified, order: Vec<u32> },
    Violated { proof: Confirmed, kind: Anomaly, explanation: String, witness: Vec<Op> },
    Unknown { reason: String },
}

impl KeyVerdict {
    /// Checks a key within `limits`. The verifier then has as long again.
    pub fn on(history: KeyHistory, limits: &checker::Limits) -> KeyVerdict {
        KeyVerdict::verify(history, limits.time, || checker::check(history, limits))
    }

    /// Has the verifier confirm the result of `check`, and minimize a witness. If they disagree, or either panics, the key is unknown.
    pub fn verify(history: KeyHistory, limit: Duration, check: impl FnOnce() -> CheckResult) -> KeyVerdict {
        KeyVerdict::unless_rejected(|| {
            confirm(history, limit, check()).map(|it| it.minimized(history, limit))
        })
    }

    /// As [`verify`](Self::verify), for a witness that needs no other operation of its key. A `window` may lack the write
    /// of a value that was read, which would make that read seem a witness by itself, so nothing is minimized.
    pub(crate) fn verify_in_window(
        window: KeyHistory,
        limit: Duration,
        check_result: CheckResult,
    ) -> KeyVerdict {
        KeyVerdict::unless_rejected(|| confirm(window, limit, check_result))
    }

    fn minimized(mut self, history: KeyHistory, limit: Duration) -> KeyVerdict {
        if let KeyVerdict::Violated { kind, explanation, witness, .. } = &mut self
            && let Some(smaller) = minimal::cut_down(history, *kind, witness, limit)
        {
            (*kind, *explanation, *witness) = smaller;
        }
        self
    }

    fn unless_rejected(verify: impl FnOnce() -> Result<KeyVerdict, Rejection>) -> KeyVerdict {
        let reason = match panic::catch_unwind(AssertUnwindSafe(verify)) {
            Ok(Ok(key_verdict)) => return key_verdict,
            Ok(Err(Rejection::BrokenModel(mistake))) => mistake,
            Ok(Err(Rejection::TooHard)) => {
                "the checker found a witness, and the verifier ran out of time or memory on it".to_owned()
            }
            Ok(Err(rejection)) => {
                format!("a bug in Faultline: the verifier rejects what the checker found: {rejection}")
            }
            Err(_) => "a bug in Faultline: checking it caused a panic".to_owned(),
        };
        KeyVerdict::Unknown { reason }
    }

    /// The anomaly of a violated key.
    pub fn kind(&self) -> Option<Anomaly> {
        if let KeyVerdict::Violated { kind, .. } = self { Some(*kind) } else { None }
    }

    /// Whether the key has a witness whose `ok` operations all ended before `moment`. No operation that began later
    /// can make such a witness legal.
    pub fn is_violated_before(&self, moment: Moment) -> bool {
        let KeyVerdict::Violated { witness, .. } = self else { return false };
        witness.iter().all(|op| !op.is_ok() || op.latest() < moment)
    }

    /// Writes the key's entries of an evidence file. An unknown key has none.
    pub fn write_evidence(
        &self,
        out: &mut evidence::Writer<impl Write>,
        key: &str,
        ops: &[Op],
    ) -> io::Result<()> {
        match self {
            KeyVerdict::Passed { order, .. } => {
                out.order(key, order.iter().map(|&index| ops[index as usize].id))
            }
            KeyVerdict::Violated { witness, .. } => out.witness(key, witness),
            KeyVerdict::Unknown { .. } => Ok(()),
        }
    }

    /// Adds the key to `tally`, without counting its operations.
    pub fn enter(self, tally: &mut Tally, header: &Header, key: &str) {
        match self {
            KeyVerdict::Passed { proof, .. } => tally.pass(proof),
            KeyVerdict::Violated { proof, kind, explanation, witness } => {
                let witness = witness.iter().map(|op| jsonl::object(header, key, op)).collect();
                tally.violate(proof, Violation::new(key.to_owned(), kind, explanation, witness));
            }
            KeyVerdict::Unknown { reason } => tally.give_up(UnknownKey { key: key.to_owned(), reason }),
        }
    }
}

/// A queue's `ops`, in which an enqueue is unknown unless it was acknowledged before the `drain` began.
pub(crate) fn owed_to_a_drain(ops: &[Op], drain: Time) -> Vec<Op> {
    let excuse_if_later = |op: &Op| match (&op.call, op.end()) {
        (Call::Enqueue(_), Some(end)) if end.0 >= drain.0 => Op { outcome: Outcome::Unknown, ..op.clone() },
        _ => op.clone(),
    };
    ops.iter().map(excuse_if_later).collect()
}

fn confirm(history: KeyHistory, limit: Duration, check_result: CheckResult) -> Result<KeyVerdict, Rejection> {
    Ok(match check_result {
        CheckResult::Legal { order } => {
            KeyVerdict::Passed { proof: verifier::confirm_order(history, &order)?, order }
        }
        CheckResult::Illegal { kind, explanation, witness } => {
            let proof = verifier::confirm_witness(history, &witness, limit)?;
            KeyVerdict::Violated { proof, kind, explanation, witness }
        }
        CheckResult::Undecided { reason } => KeyVerdict::Unknown { reason },
    })
}
