//! Decides at-least-once queues that were drained during the load, and may have been used again since.

use std::io;

use anyhow::Result;
use history::{KeyHistory, Moment, Op, Time};
use verdict::CheckConfig;

use super::{Lookup, Suspect, gather, number, parts};
use crate::KeyVerdict;
use crate::key_verdict::owed_to_a_drain;

/// The confirmed violations in the record so far, which must be whole up to `until`, after the end of the drain. For a
/// queue that was `drained`, that gives when its drain began and how many operations it has had.
pub fn lost_messages(
    check_config: &CheckConfig,
    drained: impl Fn(u64) -> Option<(Time, u32)>,
    until: Moment,
    record: &impl Lookup,
) -> Result<Vec<Suspect>> {
    let histories = gather(true, until, record, |timed| {
        let part = parts::part_of(check_config, drained(timed.key)?.1, &timed.op);
        Some((format!("{}/{part}", timed.key_name()), timed.op.clone()))
    })?;
    let mut violated = Vec::new();
    for bucket in histories.into_buckets() {
        bucket.visit(|part, ops| {
            let key = number(part);
            let (at, operations) = drained(key).expect("only drained queues are gathered");
            let violation = Some(decide(check_config, at, ops)).filter(|it| it.is_violated_before(until));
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
