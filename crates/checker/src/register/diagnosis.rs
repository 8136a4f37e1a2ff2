//! Says what a register did wrong.
//!
//! A stale read and a lost write have the same witness. They differ in what came next, so the rest of the
//! history is asked whether the register went back for a moment or for good.

use history::{Anomaly, Call, Found, Op, Reply, Value};
use rustc_hash::FxHashSet;

use crate::diagnosis::{Diagnosis, Held, Named};
use crate::effects::written;

pub(super) fn diagnose(witness: &[Op], history: &[Op]) -> Diagnosis {
    if let Some(diagnosis) = Diagnosis::of_unwritten(witness, history).or_else(|| fork(witness)) {
        return diagnosis;
    }
    // A refusal is in a witness only because it proves that the register changed.
    let mut refusals = witness.iter().filter_map(|op| match &op.call {
        Call::Cas { expect, .. } if is_refusal(op) => Some((op, expect.as_ref())),
        _ => None,
    });
    if let Some((refusal, expected)) =
        refusals.rfind(|&(op, expected)| sight(op).is_none_or(|saw| saw == expected))
    {
        return false_refusal(refusal, expected);
    }
    let last_sight = witness.iter().rev().find_map(|op| Some((op, sight(op)?)));
    let (culprit, old) = last_sight.expect("writes alone are always legal");
    outdated(culprit, old, witness, history)
}

/// What the register held, if `op`'s reply says.
fn sight(op: &Op) -> Option<Option<&Value>> {
    match (op.reply()?, &op.call) {
        (Reply::Saw(value), _) | (Reply::Swapped, Call::Cas { expect: value, .. }) => Some(value.as_ref()),
        (Reply::Refused(Found::Value(value)), _) => Some(Some(value)),
        (Reply::Refused(Found::Null), _) => Some(None),
        _ => None,
    }
}

/// What `op` left in the register, if it may have changed it.
fn effect(op: &Op) -> Option<Option<&Value>> {
    if op.call == Call::Delete { Some(None) } else { written(op).map(Some) }
}

fn is_refusal(op: &Op) -> bool {
    matches!(op.reply(), Some(Reply::Refused(_)))
}

fn has_swapped(op: &Op) -> bool {
    op.reply() == Some(&Reply::Swapped)
}

fn fork(witness: &[Op]) -> Option<Diagnosis> {
    let second = witness.iter().rfind(|op| has_swapped(op))?;
    let first =
        witness.iter().find(|op| has_swapped(op) && op.id != second.id && sight(op) == sight(second))?;
    let explanation = format!(
        "{} and {} both succeeded, although {} was not written again between them. One of them overwrote \
         the other without seeing it.",
        Named(first).capitalised(),
        Named(second),
        Held(sight(second)?),
    );
    (witness.len() <= 3).then(|| Diagnosis::new(Anomaly::LostUpdate, explanation))
}

fn false_refusal(culprit: &Op, expected: Option<&Value>) -> Diagnosis {
    let (refused, expected) = (Named(culprit).capitalised(), Held(expected));
    let why = match sight(culprit) {
        Some(_) => format!("it reported finding {expected}, which is what it expected"),
        None => {
            format!("the key held {expected} for as long as it ran: no other write can have come in between")
        }
    };
    Diagnosis::new(Anomaly::FalseRefusal, format!("{refused} was refused, although {why}."))
}

/// The `culprit` saw `old` when the register could no longer hold it.
fn outdated(culprit: &Op, old: Option<&Value>, witness: &[Op], history: &[Op]) -> Diagnosis {
    let is_newer =
        |op: &&Op| op.precedes(culprit) && effect(op).or(sight(op)).is_some_and(|held| held != old);
    let newer = witness.iter().rfind(is_newer);
    let old_name = Held(old);
    let why = match newer {
        _ if witness.len() > 6 => format!(
            "by then every write of {old_name} that could explain it, unacknowledged ones included, had been \
             overwritten, as the other {} operations show",
            witness.len() - 1
        ),
        Some(write) if effect(write).is_some() => {
            format!("{} had replaced it, and was acknowledged before this began", Named(write))
        }
        Some(read) => {
            format!("{} had already seen it replaced by {}", Named(read), Held(sight(read).flatten()))
        }
        None => "no order of the other operations leaves it in the key at that time".to_owned(),
    };
    let subject = Named(culprit).capitalised();
    if has_swapped(culprit) {
        Diagnosis::new(
            Anomaly::LostUpdate,
            format!("{subject} succeeded, so it saw {old_name}, although {why}."),
        )
    } else if newer.is_some() && went_back_for_good(culprit, old, history) {
        Diagnosis::new(
            Anomaly::LostWrite,
            format!("{subject} saw {old_name}, although {why}. The newer value never came back."),
        )
    } else {
        Diagnosis::new(Anomaly::StaleRead, format!("{subject} saw {old_name}, although {why}."))
    }
}

/// Nothing afterwards saw any other value from before, and the key was empty or stayed as it was. One node
/// that keeps repeating itself may only be cut off, so where nodes are known it takes another to agree.
fn went_back_for_good(culprit: &Op, old: Option<&Value>, history: &[Op]) -> bool {
    let is_recent = |op: &&Op| !op.precedes(culprit) && (op.is_ok() || op.earliest() >= culprit.earliest());
    let written_since: FxHashSet<_> = history.iter().filter(is_recent).filter_map(effect).collect();
    let later_sights =
        || history.iter().filter(|op| culprit.precedes(op)).filter_map(|op| Some((op, sight(op)?)));
    let recovered = later_sights().any(|(_, held)| held != old && !written_since.contains(&held));

    let one_node = history.iter().all(|op| op.node == culprit.node);
    let agrees = |(op, held): (&Op, _)| held == old && (one_node || op.node != culprit.node);
    let last_word = old.is_none() && (one_node || written_since.is_empty());
    !recovered && (last_word || later_sights().any(agrees))
}
