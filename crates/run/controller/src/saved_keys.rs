//! The keys of saved disks: the final reads of those that a run started from, and the list of those that it leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;

use anyhow::{Result, ensure};
use coordination::RoleKind;
use futures::future::try_join_all;
use history::{Call, Found, Moment, NodeId, Op, Outcome, Reply, Value};
use plan::{AllowedValues, Plan, SavedKeys, Unsettled};
use record::{Record, Timed};
use results::{FINAL_DISKS, Payloads};

use crate::placement::Slot;
use crate::run::Run;

impl Run {
    /// The checkers know only of those that the load has sampled. Returns the nodes that were given up on.
    pub(crate) async fn read_old_keys(&self) -> Result<BTreeSet<NodeId>> {
        let saved = self.run_spec.plan.store.saved_keys(&self.context.folder)?;
        let drivers = Vec::from_iter(Slot::all(RoleKind::Driver, &self.run_spec.plan));
        // Two drivers could not order their reads of a key that may change.
        let part = |index| {
            let own = saved.values.keys().skip(index).step_by(drivers.len());
            Vec::from_iter(own.map(|key| SavedKeys::FIRST_IN_A_RUN + key))
        };
        let parts =
            Vec::from_iter((0..drivers.len()).map(part).zip(&drivers).filter(|(keys, _)| !keys.is_empty()));
        let reads = Vec::from_iter(
            parts.iter().map(|(keys, driver)| self.read_keys(**driver, keys, BTreeSet::new())),
        );
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }
}

/// What one key may hold once the run has ended. `None` is absence.
#[derive(Default)]
struct Ending {
    last_read: Option<(Moment, Option<Value>)>,
    /// A write with no answer may take effect even after the final read, unless it has done so already.
    unanswered: Vec<Call>,
}

impl Ending {
    fn add(&mut self, op: &Op, is_final: bool) {
        match op.reply() {
            Some(Reply::Saw(value)) if is_final => {
                self.last_read.take_if(|(began, _)| *began < op.earliest());
                self.last_read.get_or_insert((op.earliest(), value.clone()));
            }
            _ if op.outcome == Outcome::Unknown && op.call != Call::Read => {
                self.unanswered.push(op.call.clone())
            }
            _ => {}
        }
    }

    /// Drops the write whose value `op` found before the last read. Call it once every operation has been added.
    fn settle(&mut self, op: &Op) {
        let found = match (&op.call, op.reply()) {
            (_, Some(Reply::Saw(Some(value)) | Reply::Refused(Found::Value(value))))
            | (Call::Cas { expect: Some(value), .. }, Some(Reply::Swapped)) => value,
            _ => return,
        };
        if self.last_read.as_ref().is_some_and(|(began, _)| op.latest() < *began) {
            self.unanswered.retain(|call| written(call) != Some(found));
        }
    }

    /// `None` if the key had no final read, or held a damaged value. Its run has not passed then.
    fn allowed(mut self, payloads: Payloads) -> Option<AllowedValues> {
        let mut values = BTreeSet::from([self.last_read?.1]);
        let can_apply = |call: &Call, values: &BTreeSet<_>| !matches!(call, Call::Cas { expect, .. } if !values.contains(expect));
        while let Some(next) = self.unanswered.iter().position(|call| can_apply(call, &values)) {
            values.insert(written(&self.unanswered.swap_remove(next)).cloned());
        }
        values.into_iter().map(|value| digest(payloads, value)).collect()
    }
}

/// `None` for a damaged value.
fn digest(payloads: Payloads, value: Option<Value>) -> Option<Option<String>> {
    match value {
        Some(Value::Text(_)) => None,
        Some(Value::Int(value)) => {
            let mut payload = Vec::new();
            payloads.write(value, &mut payload);
            Some(Some(results::payload_digest(&payload)))
        }
        None => Some(None),
    }
}

fn written(call: &Call) -> Option<&Value> {
    match call {
        Call::Write(value) | Call::Cas { value, .. } => Some(value),
        _ => None,
    }
}

/// Writes the `saved` list beside the disks, with this run's keys added. The run's whole record must be in its `folder`.
pub(crate) fn write(plan: &Plan, folder: &Path, mut saved: SavedKeys) -> Result<()> {
    let mut endings = BTreeMap::<u64, Ending>::new();
    let record = Record::open(&folder.join(Record::FOLDER))?;
    let Ok(first_pass) = record.each(|Timed { key, op, is_final, .. }| {
        if SavedKeys::in_the_store(*key).is_none() {
            endings.entry(*key).or_default().add(op, *is_final);
        }
        Ok::<_, Infallible>(())
    });
    let Ok(second_pass) = record.each(|Timed { key, op, .. }| {
        endings.entry(*key).and_modify(|ending| ending.settle(op));
        Ok::<_, Infallible>(())
    });
    ensure!(
        first_pass.gaps.is_empty() && second_pass.gaps.is_empty(),
        "the record has a gap, so what the disks hold is not known"
    );

    let (first, payloads) = (plan.store.first_key.unwrap_or(0), Payloads::of(&plan.workload));
    (saved.next_key, saved.has_no_values) =
        (first + endings.last_key_value().map_or(0, |(key, _)| *key) + 1, false);
    for (key, ending) in endings {
        let deletes = ending.unanswered.iter().filter(|call| **call == Call::Delete).count();
        let last_read = ending.last_read.clone().and_then(|(_, value)| digest(payloads, value)).flatten();
        let Some(allowed) = ending.allowed(payloads) else { continue };
        saved
            .unsettled
            .extend((allowed.len() > 1).then_some((first + key, Unsettled { last_read, deletes })));
        saved.values.insert(first + key, allowed);
    }
    Ok(std::fs::write(folder.join(FINAL_DISKS).join(SavedKeys::FILE), serde_json::to_vec(&saved)?)?)
}

#[cfg(test)]
mod tests {
    use history::{OpId, Skew, Time};

    use super::*;

    #[test]
    fn a_key_may_hold_its_last_final_value_or_that_of_a_write_with_no_answer() {
        let (payloads, mut ending) = (Payloads::of_size(16), Ending::default());
        let ok = |reply| Outcome::Ok { end: Time(99), reply };
        for (at, call, outcome, is_final) in [
            (1, Call::Write(1.into()), ok(Reply::Done), false),
            (2, Call::Write(2.into()), Outcome::Unknown, false),
            (3, Call::Delete, Outcome::Failed, false),
            (9, Call::Read, ok(Reply::Saw(Some(5.into()))), true),
            (8, Call::Read, ok(Reply::Saw(Some(1.into()))), true),
        ] {
            let (id, start, skew) = (OpId { worker: at, seq: 0 }, Time(at), Skew(0));
            ending.add(
                &Op { id, call, start, outcome, skew, host: None, node: None, revisions: None },
                is_final,
            );
        }
        let digest = |value| {
            let mut payload = Vec::new();
            payloads.write(value, &mut payload);
            Some(results::payload_digest(&payload))
        };
        assert_eq!(ending.allowed(payloads), Some([2, 5].map(digest).into()));
    }

    /// The operations follow each other, and a final read of 9 follows them, from the time 100.
    fn assert_allows(calls: &[(Call, Option<Reply>)], end: i64, expected: &[i64]) {
        let op = |at, end, call, reply: Option<Reply>| {
            let outcome = reply.map_or(Outcome::Unknown, |reply| Outcome::Ok { end: Time(end), reply });
            let (id, start, skew) = (OpId { worker: at, seq: 0 }, Time(at), Skew(0));
            Op { id, call, start, outcome, skew, host: None, node: None, revisions: None }
        };
        let ops =
            Vec::from_iter((0..).zip(calls.to_vec()).map(|(at, (call, reply))| op(at, end, call, reply)));
        let (payloads, mut ending) = (Payloads::of_size(16), Ending::default());
        ending.add(&op(100, 101, Call::Read, Some(Reply::Saw(Some(9.into())))), true);
        ops.iter().for_each(|op| ending.add(op, false));
        ops.iter().for_each(|op| ending.settle(op));
        let digest = |value: &i64| {
            let mut payload = Vec::new();
            payloads.write(*value, &mut payload);
            Some(results::payload_digest(&payload))
        };
        assert_eq!(ending.allowed(payloads), Some(expected.iter().map(digest).collect()), "{calls:?}");
    }

    fn cas(expect: i64, value: i64) -> Call {
        Call::Cas { expect: Some(expect.into()), value: value.into() }
    }

    #[test]
    fn a_write_with_no_answer_can_not_come_back_once_it_was_seen_and_overwritten() {
        for (call, reply) in [
            (Call::Read, Reply::Saw(Some(2.into()))),
            (cas(2, 3), Reply::Swapped),
            (cas(1, 3), Reply::Refused(Found::Value(2.into()))),
        ] {
            let calls = [(Call::Write(2.into()), None), (call, Some(reply))];
            assert_allows(&calls, 99, &[9]);
            assert_allows(&calls, 100, &[2, 9]);
        }
    }

    #[test]
    fn a_cas_with_no_answer_needs_its_expected_value() {
        assert_allows(&[cas(1, 2), cas(3, 4), cas(9, 3)].map(|call| (call, None)), 99, &[3, 4, 9]);
    }
}
