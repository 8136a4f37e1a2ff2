//! The common promises: sets, scans, counters, banks, unique ids, and registers that converge or expire.
//!
//! A witness binds only its own members. Any other write that did not fail may have taken effect or not.

mod blind_writes;
mod scan;
mod set;
mod sums;
mod unique_ids;

use history::Moment;

use crate::Rejection;
use crate::typed::Typed;

/// The operations of a `certificate`, which must have each `ok` one, no `failed` one, and none twice.
fn listed<'o, 'a, C, R>(
    ops: &'o [Typed<'a, C, R>],
    certificate: &[u32],
) -> Result<Vec<&'o Typed<'a, C, R>>, Rejection> {
    let (mut is_listed, mut order) = (vec![false; ops.len()], Vec::new());
    for &index in certificate {
        let op = ops.get(index as usize).ok_or(Rejection::OutOfRange(index))?;
        if std::mem::replace(&mut is_listed[index as usize], true) {
            return Err(Rejection::Repeated(op.id));
        }
        if op.has_failed() {
            return Err(Rejection::Failed(op.id));
        }
        order.push(op);
    }
    match ops.iter().zip(is_listed).find(|(op, is_listed)| op.is_ok() && !is_listed) {
        Some((op, _)) => Err(Rejection::Omitted(op.id)),
        None => Ok(order),
    }
}

/// As [`listed`], for an order that must respect time.
fn in_time<'o, 'a, C, R>(
    ops: &'o [Typed<'a, C, R>],
    certificate: &[u32],
) -> Result<Vec<&'o Typed<'a, C, R>>, Rejection> {
    let (order, mut last_begun) = (listed(ops, certificate)?, Moment::BEGINNING);
    for op in &order {
        last_begun = last_begun.max(op.earliest());
        if op.latest() < last_begun {
            return Err(Rejection::TooLate(op.id));
        }
    }
    Ok(order)
}

/// The operations that did not fail, with replies only for the members of the `witness`.
fn bound_by<'a, C, R>(ops: &[Typed<'a, C, R>], witness: &[Typed<C, R>]) -> Vec<Typed<'a, C, R>> {
    let members: rustc_hash::FxHashSet<_> = witness.iter().map(|op| op.id).collect();
    let bind = |op: &Typed<'a, C, R>| Typed { reply: op.reply.filter(|_| members.contains(&op.id)), ..*op };
    ops.iter().filter(|op| !op.has_failed()).map(bind).collect()
}

fn confirmed_if(is_illegal: bool) -> Result<(), Rejection> {
    if is_illegal { Ok(()) } else { Err(Rejection::Legal) }
}
