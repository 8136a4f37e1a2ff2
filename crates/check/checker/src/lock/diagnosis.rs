//! Says what went wrong in a lock's minimal witness.

use std::time::Duration;

use history::lock::{Call, Reply, Settings, token_of};
use history::{Anomaly, Op};

use crate::diagnosis::Diagnosis;

/// `min_ttl` is given if the witness would be legal had the lease been free to end at any time.
pub(super) fn diagnose(witness: &[Op], history: &[Op], drained: bool, min_ttl: Option<i128>) -> Diagnosis {
    let is_grant = |op: &Op| matches!(op.reply_of::<Settings>(), Some(Reply::Granted { .. }));
    let first = witness.iter().min_by_key(|op| op.latest()).expect("a witness has an operation");
    let last = witness.iter().max_by_key(|op| op.earliest()).expect("a witness has an operation");
    let (kind, rule) = match (min_ttl, witness) {
        (Some(nanos), _) => {
            let min_ttl = Duration::from_nanos(nanos as u64);
            let rule = format!(
                "A lease must last {min_ttl:?} from the start of its grant or last renewal, unless it is released."
            );
            (Anomaly::EarlyExpiry, rule)
        }
        (None, [read]) => return of_one_read(read, history),
        _ if is_grant(last) || is_grant(first) && token_of(first) == token_of(last) => {
            (Anomaly::TokenOrder, "Each grant's token must be greater than every token before it.".into())
        }
        _ if is_read(last) && is_read(first)
            || is_read(last) && token_of(last) < token_of(first) && is_write(first) =>
        {
            let is_lost = drained && lost_writes(history).any(|write| token_of(write) == token_of(first));
            let kind = if is_lost { Anomaly::LostWrite } else { Anomaly::StaleRead };
            (kind, "The resource's token must never decrease.".into())
        }
        _ => (
            Anomaly::StaleToken,
            "A token must be refused once its lease has ended, or a later one has begun.".into(),
        ),
    };
    let events: Vec<String> = witness.iter().map(describe).collect();
    Diagnosis::new(kind, format!("In order of their starts: {}. {rule}", events.join("; ")))
}

/// The acknowledged writes that precede the last read, and have a greater token than it saw.
pub(super) fn lost_writes(history: &[Op]) -> impl Iterator<Item = &Op> {
    let last = history.iter().filter(|op| is_read(op) && op.is_ok()).max_by_key(|op| op.earliest());
    let is_done = |op: &&Op| is_write(op) && op.reply_of::<Settings>() == Some(&Reply::Done);
    let is_missing =
        move |write: &&Op| last.is_some_and(|read| write.precedes(read) && token_of(read) < token_of(write));
    history.iter().filter(is_done).filter(is_missing)
}

/// A read is illegal by itself if no write of its token can have come before it.
fn of_one_read(read: &Op, history: &[Op]) -> Diagnosis {
    let writes: Vec<&Op> =
        history.iter().filter(|op| is_write(op) && token_of(op) == token_of(read)).collect();
    let (kind, why) = if writes
        .iter()
        .any(|write| read.precedes(write) && write.reply_of::<Settings>() != Some(&Reply::NotHeld))
    {
        (Anomaly::FutureRead, "it finished before any write of that token that could have taken effect began")
    } else if writes.is_empty() {
        (Anomaly::CorruptValue, "no client wrote with that token")
    } else {
        (Anomaly::AbortedRead, "the store had said that no write with that token took effect")
    };
    Diagnosis::new(kind, format!("{}, but {why}.", describe(read).replacen('t', "T", 1)))
}

fn describe(op: &Op) -> String {
    let (name, token) =
        (op.call.name(), token_of(op).map_or("null".into(), |token| format!("token {token}")));
    match op.reply_of::<Settings>() {
        Some(Reply::Granted { .. }) => format!("the acquire ({}) was granted {token}", op.id),
        Some(Reply::Resource(_)) => format!("the read ({}) saw {token}", op.id),
        Some(Reply::NotHeld) => format!("the {name} ({}) was told that {token} had ended", op.id),
        _ => format!("the {name} ({}) succeeded with {token}", op.id),
    }
}

fn is_read(op: &Op) -> bool {
    op.call_of::<Settings>() == Some(&Call::Read)
}

fn is_write(op: &Op) -> bool {
    matches!(op.call_of::<Settings>(), Some(Call::Write { .. }))
}
