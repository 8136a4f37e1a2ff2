//! Decides at-least-once queues that were drained during the load, and may have been used again since.

use std::collections::BTreeMap;
use std::io;

use anyhow::Result;
use history::{KeyHistory, Moment, Op, Time, Value};
use rustc_hash::FxHashSet;
use verdict::CheckConfig;

use super::{Lookup, Suspect, gather, number, parts};
use crate::KeyVerdict;
use crate::key_verdict::owed_to_a_drain;

/// A queue that an early drain left with messages missing.
pub struct DrainedQueue {
    /// When the drain began.
    pub at: Time,
    pub operations: u32,
    /// The acknowledged messages that had not been delivered after it.
    pub missing: FxHashSet<Value>,
}

/// The confirmed violations of the `drained` queues in the record so far, which must be whole up to `until`, after the end
/// of the drain.
pub fn lost_messages(
    check_config: &CheckConfig,
    drained: &BTreeMap<u64, DrainedQueue>,
    until: Moment,
    record: &impl Lookup,
) -> Result<Vec<Suspect>> {
    let histories = gather(true, until, record, |timed| {
        let queue = drained.get(&timed.key).filter(|queue| parts::names_any(&timed.op, &queue.missing))?;
        let part = parts::part_of(check_config, queue.operations, &timed.op);
        Some((format!("{}/{part}", timed.key_name()), timed.op.clone()))
    })?;
    let mut violated = Vec::new();
    for bucket in histories.into_buckets() {
        bucket.visit(|part, ops| {
            let key = number(part);
            let DrainedQueue { at, operations, .. } = drained[&key];
            let violation = Some(decide(check_config, at, ops)).filter(|it| it.is_violated_before(until));
            let violation = violation.map(Into::into);
            if violation.is_some() {
                violated.push(Suspect { key, operations, since: until, stuck_window: None, violation });
            }
            io::Result::Ok(())
        })?;
    }
    Ok(violated)
}

pub(super) fn decide(check_config: &CheckConfig, drained_at: Time, ops: &[Op]) -> KeyVerdict {
    let ops = &owed_to_a_drain(ops, drained_at);
    KeyVerdict::on(KeyHistory { model: check_config.model, drained: true, ops }, &check_config.limits())
}
