//! The values that an operation writes and sees, and a hash map for the values of a long key.
//!
//! Once a map outgrows the processor's caches, each new value costs a cache miss. But the values of a test are mostly
//! counters, and those that are close in time are close in size. So this map's hash keeps consecutive integers
//! together.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use history::{Call, Found, Op, Outcome, Reply, Value, eventual, set, ttl};
use rustc_hash::FxHasher;

pub(crate) type ValueMap<'a, T> = HashMap<&'a Value, T, BuildHasherDefault<LocalityHasher>>;

/// Scatters runs of integers, and not the integers in a run.
#[derive(Default)]
pub(crate) struct LocalityHasher {
    run: FxHasher,
    offset: u64,
}

impl LocalityHasher {
    const RUN: u64 = 32;
    /// A map chooses a slot by the lowest bits of a hash, and tells neighbours apart by the highest seven.
    const NEXT_SLOT: u64 = 1 | 1 << 57;
}

impl Hasher for LocalityHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.run.write(bytes);
    }

    fn write_isize(&mut self, variant: isize) {
        self.run.write_isize(variant);
    }

    fn write_i64(&mut self, number: i64) {
        self.run.write_u64(number.cast_unsigned() / LocalityHasher::RUN);
        self.offset = number.cast_unsigned() % LocalityHasher::RUN;
    }

    fn finish(&self) -> u64 {
        self.run.finish().wrapping_add(self.offset * LocalityHasher::NEXT_SLOT)
    }
}

/// The value that `op` put in the store, or may have.
pub fn written(op: &Op) -> Option<&Value> {
    match op.outcome {
        Outcome::Failed | Outcome::Ok { reply: Reply::Refused(_), .. } => None,
        Outcome::Ok { .. } | Outcome::Unknown => offered(op),
    }
}

/// The value that `op` asked the store to keep, whatever the store answered.
pub fn offered(op: &Op) -> Option<&Value> {
    match &op.call {
        Call::Write(value) | Call::Cas { value, .. } | Call::Append(value) | Call::Enqueue(value) => {
            Some(value)
        }
        Call::Group(_) => offered_to_group(op),
        Call::Read | Call::Delete | Call::Dequeue => None,
    }
}

/// The other group models close their witnesses by rules of their own.
fn offered_to_group(op: &Op) -> Option<&Value> {
    let of_register =
        op.call_of::<eventual::Settings>().or(op.call_of::<ttl::Settings>().map(|call| &call.0));
    match (op.call_of::<set::Settings>(), of_register) {
        (Some(set::Call::Add { value }), _) | (_, Some(eventual::Call::Write { value })) => Some(value),
        _ => None,
    }
}

/// The values that the store must have held, to answer `op` as it did.
pub fn seen(op: &Op) -> &[Value] {
    match (op.reply(), &op.call) {
        (Some(Reply::Saw(value)), _) | (Some(Reply::Swapped), Call::Cas { expect: value, .. }) => {
            value.as_slice()
        }
        (Some(Reply::Refused(Found::Value(value))), _) => std::slice::from_ref(value),
        (Some(Reply::List(values)), _) => values,
        (Some(Reply::Group(_)), _) => seen_in_group(op),
        _ => &[],
    }
}

fn seen_in_group(op: &Op) -> &[Value] {
    let of_register =
        op.reply_of::<eventual::Settings>().or(op.reply_of::<ttl::Settings>().map(|reply| &reply.0));
    match (op.reply_of::<set::Settings>(), of_register) {
        (Some(set::Reply::Values(values)), _) => values,
        (_, Some(eventual::Reply::Value(value))) => value.as_slice(),
        _ => &[],
    }
}
