//! Looks in a record for the writes of the values that the store returned outside any operation's outcome.
//!
//! The checkers have dropped most operations by the time that those values are known, so this reads the record once more.
//! A run that has no such value pays nothing.

use std::collections::BTreeSet;

use history::{Call, Op, Outcome};
use rayon::prelude::*;
use record::{Record, Stream, UnrecordedValue};

/// Those of the `values` that no operation sent to where they were read. `None` if a gap may hide such an operation.
pub fn never_sent(record: &Record, values: BTreeSet<UnrecordedValue>) -> Option<BTreeSet<UnrecordedValue>> {
    let left_by = |stream: Stream| {
        let (mut cursor, mut ops, mut left) = (record.cursor(stream), Vec::new(), values.clone());
        while !left.is_empty() {
            let summary = cursor.advance(&mut ops);
            // A late delivery is in no outcome, so no checker sees that its message had been refused.
            ops.drain(..)
                .filter(|timed| {
                    !matches!(timed.op, Op { call: Call::Enqueue(_), outcome: Outcome::Failed, .. })
                })
                .for_each(|timed| UnrecordedValue::remove_sent(&mut left, timed.key, &timed.op.call));
            if let Some(summary) = summary {
                return (left, summary.gap.is_some());
            }
        }
        (left, false)
    };
    let (left, has_gap) = (record.streams().into_par_iter().map(left_by))
        .reduce_with(|(one, one_has_gap), (other, other_has_gap)| {
            (&one & &other, one_has_gap || other_has_gap)
        })
        .unwrap_or((values, record.manifest().is_none()));
    (left.is_empty() || !has_gap).then_some(left)
}
