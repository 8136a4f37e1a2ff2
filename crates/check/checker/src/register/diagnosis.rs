//! Says what a register did wrong.
//!
//! A stale read and a lost write have the same witness. They differ in what came next, so the rest of the history
//! decides whether the register lost the value briefly or permanently.

use history::{Anomaly, Call, Found, Moment, Op, Outcome, Reply, Value};
use rustc_hash::FxHashMap;

use crate::diagnosis::{Diagnosis, Held, LOSS_UNDECIDED, Named};
use crate::values::written;

/// Unless `is_whole`, the key may have gone on beyond the end of `history`.
pub(crate) fn diagnose(witness: &[Op], history: &[Op], is_whole: bool) -> Diagnosis {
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
    outdated(culprit, old, witness, history, is_whole)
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
fn outdated(culprit: &Op, old: Option<&Value>, witness: &[Op], history: &[Op], is_whole: bool) -> Diagnosis {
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
        let explanation = format!("{subject} succeeded, so it saw {old_name}, although {why}.");
        return Diagnosis::new(Anomaly::LostUpdate, explanation);
    }
    let (kind, later_ops) = match newer.map(|newer| fate(culprit, old, newer, history, is_whole)) {
        Some(Fate::Lost) if newer.is_some_and(|newer| was_acknowledged_after(old, newer, witness)) => {
            let newer_value = newer.and_then(|newer| effect(newer).or(sight(newer)));
            match history.iter().any(|op| culprit.precedes(op) && sight(op) == newer_value) {
                true => (Anomaly::LostWrite, " The newer value came back only after it was written again."),
                false => (Anomaly::LostWrite, " The newer value never came back."),
            }
        }
        Some(Fate::Unseen) if !is_whole => (Anomaly::StaleRead, LOSS_UNDECIDED),
        _ => (Anomaly::StaleRead, ""),
    };
    Diagnosis::new(kind, format!("{subject} saw {old_name}, although {why}.{later_ops}"))
}

/// Whether the witness shows that an acknowledged write put what `newer` wrote or saw in the place of `old`. Otherwise
/// that write was promised to nobody, or it may have come first, and then `newer` is the stale read.
fn was_acknowledged_after(old: Option<&Value>, newer: &Op, witness: &[Op]) -> bool {
    let shows_old = |op: &&Op| effect(op).or(sight(op)) == Some(old);
    let follows_old = |write: &Op| match old {
        _ if has_swapped(write) && sight(write) == Some(old) => true,
        // A register begins empty. A witness that needs a read of the newer value has left out a delete, or the write
        // overlaps the culprit.
        None if write.id == newer.id => true,
        _ => witness.iter().filter(shows_old).any(|op| op.precedes(write)),
    };
    let held = effect(newer).or(sight(newer));
    witness.iter().any(|write| write.is_ok() && effect(write) == held && follows_old(write))
}

/// What became of the value that a register went back from.
enum Fate {
    Recovered,
    Lost,
    Unseen,
}

/// The value is lost if nothing afterwards saw any other value from before, and the key was empty or stayed as it
/// was. One node that keeps repeating itself may only be cut off, so where nodes are known it takes another to agree.
/// Several replicas can lag together, so one of the two must be the node that answered `newer`, unless the key was never
/// written again and so gave the value until the end to reach them.
fn fate(culprit: &Op, old: Option<&Value>, newer: &Op, history: &[Op], is_whole: bool) -> Fate {
    let is_recent = |op: &&Op| !op.precedes(culprit) && (op.is_ok() || op.earliest() >= culprit.earliest());
    // The earliest start of a recent write of each value. Values may repeat, and a write explains no earlier sight.
    let mut written_since: FxHashMap<_, Moment> = FxHashMap::default();
    for (held, write) in history.iter().filter(is_recent).filter_map(|op| Some((effect(op)?, op))) {
        let earliest = written_since.entry(held).or_insert(Moment::NEVER);
        *earliest = write.earliest().min(*earliest);
    }
    let later_sights =
        || history.iter().filter(|op| culprit.precedes(op)).filter_map(|op| Some((op, sight(op)?)));
    if later_sights()
        .any(|(op, held)| held != old && written_since.get(&held).is_none_or(|&start| op.latest() < start))
    {
        return Fate::Recovered;
    }
    let one_node = history.iter().all(|op| op.node == culprit.node);
    let is_final = is_whole && written_since.is_empty();
    let rules_out_lag =
        |op: &Op| op.node != culprit.node && (is_final || [op.node, culprit.node].contains(&newer.node));
    // Once the old value may have been written again, as null is by any delete, seeing it shows nothing.
    let restorers = history.iter().filter(|op| culprit.precedes(op) && effect(op) == Some(old));
    let restored = restorers.filter(|op| op.outcome != Outcome::Failed).min_by_key(|op| op.earliest());
    let agrees = |(op, held): (&Op, _)| {
        held == old && restored.is_none_or(|write| op.precedes(write)) && (one_node || rules_out_lag(op))
    };
    let last_word = is_whole && old.is_none() && (one_node || written_since.is_empty());
    if last_word || later_sights().any(agrees) { Fate::Lost } else { Fate::Unseen }
}
