//! The `transaction` model, as `docs/models/transaction.md` defines it.
//!
//! A certificate is replayed against a map. A witness is searched for an anomalous read, and then for a cycle of
//! dependencies, which are derived from its members alone.

mod cycle;
mod reads;
mod replay;

use history::Value;
use history::transaction::{Call, Reply, Settings, Step};

use self::reads::Witness;
use crate::Rejection;
use crate::typed::{Rules, Typed};

type Transaction<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[Transaction], certificate: &[u32]) -> Result<(), Rejection> {
        has_appends(ops)?;
        replay::replay(self.isolation, ops, certificate)
    }

    fn confirm_witness(&self, ops: &[Transaction], witness: &[Transaction]) -> Result<(), Rejection> {
        let witness = Witness::new(ops, witness)?;
        let is_illegal = witness.has_anomalous_read() || cycle::is_inevitable(self.isolation, &witness)?;
        if is_illegal { Ok(()) } else { Err(Rejection::Legal) }
    }
}

/// Fails if the group has conditional writes as well, or a transaction has two for one key.
fn has_appends(ops: &[Transaction]) -> Result<bool, Rejection> {
    let (mut appends, mut conditions) = (false, false);
    for op in ops {
        for (index, step) in op.call.steps().iter().enumerate() {
            let mut is_repeated = false;
            match step {
                Step::Append { .. } => appends = true,
                Step::Cas { key, .. } => {
                    conditions = true;
                    is_repeated = writes_to(key, &op.call.steps()[..index]).next().is_some();
                }
                Step::Read { .. } | Step::Range { .. } => {}
            }
            if is_repeated || (appends && conditions) {
                return Err(Rejection::Malformed(op.id));
            }
        }
    }
    Ok(appends)
}

/// The values that `steps` write to `key`, in order.
fn writes_to<'a>(key: &Value, steps: &'a [Step]) -> impl Iterator<Item = &'a Value> {
    steps.iter().filter_map(Step::written).filter(move |(to, _)| *to == key).map(|(_, value)| value)
}

fn is_refused(op: &Transaction) -> bool {
    op.reply.is_some_and(|reply| reply.refused)
}

#[cfg(test)]
mod tests;
