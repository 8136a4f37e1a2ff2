//! Keeps a key's damaged values from filling the memory when its history is read whole.
//!
//! The record has a damaged value as text, of up to 64 MiB, and a store may return one to every read. No client of a run writes
//! text, so the first such reply already makes the key illegal. Leaving out later ones can hide other anomalies of that key, and
//! can't make a witness: a read changes nothing, and a dequeue stays, with an unknown outcome.

use history::{Call, Op, Outcome, Reply, Value};
use rustc_hash::FxHashMap;

const MAX_BYTES_A_KEY: usize = 64 << 20;

/// By the name of the key.
#[derive(Default)]
pub(super) struct Damage {
    /// The bytes of the damaged replies that have been kept.
    kept: FxHashMap<String, usize>,
    /// How many have not. A search of such a key has not seen all that it did.
    pub left_out: FxHashMap<String, i64>,
}

impl Damage {
    /// What to keep of an operation.
    pub fn admit(&mut self, name: &str, op: Op) -> Option<Op> {
        // A group has its own limit on bytes.
        let only_reads = matches!(op.reply(), Some(Reply::Saw(_) | Reply::List(_) | Reply::Refused(_)));
        if !only_reads || !checker::seen(&op).iter().any(|value| matches!(value, Value::Text(_))) {
            return Some(op);
        }
        let kept = self.kept.entry(name.to_owned()).or_default();
        if *kept < MAX_BYTES_A_KEY {
            *kept += op.footprint();
            return Some(op);
        }
        *self.left_out.entry(name.to_owned()).or_default() += 1;
        (op.call == Call::Dequeue).then_some(Op { outcome: Outcome::Unknown, ..op })
    }
}
