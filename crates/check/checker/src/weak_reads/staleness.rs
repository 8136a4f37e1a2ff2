//! When each value of a legal key was replaced, which says how stale its reads were.

use history::{Counts, Moment, Op, Value};
use rustc_hash::FxHashMap;

use super::{Effect, Step};
use crate::staleness::count_read;

/// `order` is the key's writes that took effect, as indexes into `ops`.
pub(super) fn count(ops: &[Op], steps: &[Step], order: &[u32], counts: &mut Counts) {
    // By each value, when it had certainly been replaced.
    let mut replaced: FxHashMap<Option<&Value>, Moment> = FxHashMap::default();
    let mut first_later_end = Moment::NEVER;
    for write in order.iter().rev().filter_map(|&index| Step::of(index, &ops[index as usize])) {
        replaced.insert(write.written(), first_later_end);
        first_later_end = first_later_end.min(write.op.latest());
    }
    replaced.insert(None, first_later_end);
    for step in steps {
        let Effect::Read(values) = step.effect else { continue };
        if let Some(&since) = replaced.get(&values.last()) {
            count_read(since, step.op.earliest(), counts);
        }
    }
}
