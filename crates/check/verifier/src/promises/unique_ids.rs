//! The `unique-ids` model, as `docs/models/unique-ids.md` defines it.

use history::Value;
use history::unique_ids::{Call, Reply, Settings};

use super::{confirmed_if, in_time, listed};
use crate::Rejection;
use crate::typed::{Rules, Typed};

type Op<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[Op], certificate: &[u32]) -> Result<(), Rejection> {
        let order = if self.increasing { in_time(ops, certificate) } else { listed(ops, certificate) }?;
        match order.windows(2).find(|pair| id(pair[0]) >= id(pair[1])) {
            Some(pair) => Err(Rejection::Disallowed(pair[1].id)),
            None => Ok(()),
        }
    }

    fn confirm_witness(&self, _: &[Op], witness: &[Op]) -> Result<(), Rejection> {
        let answered = || witness.iter().filter(|op| op.is_ok());
        let clash = |one: &Op, other: &Op| {
            one.id != other.id && id(one) == id(other)
                || self.increasing && one.precedes(other) && id(one) > id(other)
        };
        confirmed_if(answered().any(|one| answered().any(|other| clash(one, other))))
    }
}

fn id<'a>(op: &Op<'a>) -> Option<&'a Value> {
    op.reply.map(|Reply::Id(id)| id)
}
