//! The `transaction` model, as `docs/models/transaction.md` and this crate's README define it.
//!
//! A certificate is replayed against a map. A witness is searched for an anomalous read, and then for a cycle of
//! dependencies, which are derived from its members alone.

mod cycle;
mod reads;
mod replay;

use std::mem::discriminant;

use history::Value;
use history::transaction::{Call, Isolation, Reply, Settings, Step};

use self::reads::Witness;
use crate::Rejection;
use crate::typed::{Rules, Typed};

type Transaction<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[Transaction], certificate: &[u32]) -> Result<(), Rejection> {
        has_appends(self.isolation, ops)?;
        replay::replay(self.isolation, ops, certificate)
    }

    fn confirm_witness(&self, ops: &[Transaction], witness: &[Transaction]) -> Result<(), Rejection> {
        let witness = Witness::new(self.isolation, ops, witness)?;
        let is_illegal = witness.has_anomalous_read() || cycle::is_inevitable(self.isolation, &witness)?;
        if is_illegal { Ok(()) } else { Err(Rejection::Legal) }
    }
}

/// Fails if the group has writes of two kinds, or conditions at a level without snapshots, or if a transaction has two
/// conditions for one key.
fn has_appends(isolation: Isolation, ops: &[Transaction]) -> Result<bool, Rejection> {
    let mut first_write = None;
    for op in ops {
        for (index, step) in op.call.steps().iter().enumerate() {
            let Some((key, _)) = step.written() else { continue };
            let is_allowed = !matches!(step, Step::Cas { .. })
                || isolation.has_snapshots() && writes_to(key, &op.call.steps()[..index]).is_empty();
            if !is_allowed || discriminant(*first_write.get_or_insert(step)) != discriminant(step) {
                return Err(Rejection::Malformed(op.id));
            }
        }
    }
    Ok(matches!(first_write, Some(Step::Append { .. })))
}

/// The values that `steps` leave in `key`, in order.
fn writes_to(key: &Value, steps: &[Step]) -> Vec<Value> {
    let mut values = Vec::new();
    for step in steps {
        let Some((_, value)) = step.written().filter(|(to, _)| *to == key) else { continue };
        if !matches!(step, Step::Append { .. }) {
            values.clear();
        }
        values.push(value.clone());
    }
    values
}

fn is_refused(op: &Transaction) -> bool {
    op.reply.is_some_and(|reply| reply.refused)
}

#[cfg(test)]
mod tests;
