//! The `set` model, as `docs/models/set.md` defines it.

use history::set::{Call, Reply, Settings};
use history::{Moment, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{confirmed_if, in_time};
use crate::Rejection;
use crate::typed::{Rules, Typed};

type Op<'a> = Typed<'a, Call, Reply>;

impl Rules<Call, Reply> for Settings {
    fn confirm_certificate(&self, ops: &[Op], certificate: &[u32]) -> Result<(), Rejection> {
        // Each member, with the last read that returned it.
        let mut members = FxHashMap::default();
        for op in in_time(ops, certificate)? {
            if let Call::Add { value } = op.call {
                members.insert(value, None);
            }
            let Some(Reply::Values(values)) = op.reply else { continue };
            let has_as_many = values.len() == members.len();
            let is_new_member = |value| {
                members.get_mut(value).is_some_and(|read: &mut Option<_>| read.replace(op.id) != Some(op.id))
            };
            if !has_as_many || !values.iter().all(is_new_member) {
                return Err(Rejection::Disallowed(op.id));
            }
        }
        Ok(())
    }

    fn confirm_witness(&self, ops: &[Op], witness: &[Op]) -> Result<(), Rejection> {
        let mut first_added = FxHashMap::<&Value, Moment>::default();
        for op in ops.iter().filter(|op| !op.has_failed()) {
            if let Call::Add { value } = op.call {
                let first = first_added.entry(value).or_insert(Moment::NEVER);
                *first = op.earliest().min(*first);
            }
        }
        // What each member shows to have been in the set by its end.
        let shown: Vec<(&Op, FxHashSet<&Value>)> =
            witness.iter().map(|op| (op, held(op).iter().collect())).collect();
        let is_wrong = |(read, seen): &(&Op, FxHashSet<&Value>)| {
            let added = seen.iter().map(|value| first_added.get(value).copied().unwrap_or(Moment::NEVER));
            let not_before = added.fold(read.earliest(), Moment::max);
            let contradicts = |(other, theirs): &(&Op, FxHashSet<&Value>)| {
                let is_first = other.latest() < not_before || is_read(other) && !seen.is_subset(theirs);
                is_first && !theirs.is_subset(seen)
            };
            seen.len() < held(read).len() || read.latest() < not_before || shown.iter().any(contradicts)
        };
        confirmed_if(shown.iter().filter(|(op, _)| is_read(op)).any(is_wrong))
    }
}

fn is_read(op: &Op) -> bool {
    matches!(op.reply, Some(Reply::Values(_)))
}

fn held<'a>(op: &Op<'a>) -> &'a [Value] {
    match (op.call, op.reply) {
        (_, Some(Reply::Values(values))) => values,
        (Call::Add { value }, Some(_)) => std::slice::from_ref(value),
        _ => &[],
    }
}
