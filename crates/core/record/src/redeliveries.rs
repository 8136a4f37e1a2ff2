//! Deliveries from a FIFO queue whose acknowledgement failed, and which show a duplicate all the same.
//!
//! Such a dequeue is recorded as unknown, since the queue may still have the message and deliver it again. But if another
//! dequeue had taken the message for good before this one began, the delivery was illegal whatever became of its
//! acknowledgement. Only the whole record shows that, since the other driver may be long dead. A reader then gets the
//! dequeue as `ok`, and the checker and the verifier find an ordinary duplicate.

use std::collections::BTreeMap;
use std::convert::Infallible;

use history::{Call, Model, Op, OpId, Outcome, Reply, Time, Value};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Record, SuspectClocks, Timed};

/// A message that a `dequeue` received, and could not acknowledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unacknowledged {
    pub dequeue: OpId,
    pub queue: u64,
    pub value: i64,
}

/// The message of each dequeue that repeated one, and a time by which it had been received.
#[derive(Debug, Default)]
pub(crate) struct Redeliveries(BTreeMap<OpId, (i64, Time)>);

impl Redeliveries {
    /// Those of the `deliveries` whose messages had been taken before. This reads the whole record, if there are any.
    pub fn among(deliveries: &[(Unacknowledged, Time)], record: &Record) -> Redeliveries {
        if deliveries.is_empty() {
            return Redeliveries::default();
        }
        let mut takers: FxHashMap<_, Vec<Timed>> =
            deliveries.iter().map(|(it, _)| ((it.queue, it.value), Vec::new())).collect();
        let mut dequeues: FxHashMap<_, Option<Timed>> =
            deliveries.iter().map(|(it, _)| (it.dequeue, None)).collect();
        let Ok(reading) = record.each(|timed| {
            match (&timed.op.call, &timed.op.outcome) {
                (Call::Dequeue, Outcome::Unknown) => {
                    dequeues.entry(timed.op.id).and_modify(|found| *found = Some(timed.clone()));
                }
                (Call::Dequeue, Outcome::Ok { reply: Reply::Saw(Some(Value::Int(value))), .. }) => {
                    takers.entry((timed.key, *value)).and_modify(|all| all.push(timed.clone()));
                }
                _ => {}
            }
            Ok::<_, Infallible>(())
        });
        // A duplicate's witness needs no clock, so no later check would doubt this order.
        let clocks = SuspectClocks::of(&reading.streams, Model::FifoQueue);
        let trusted = |Timed { op, margin, .. }: &Timed| match &clocks {
            Some(clocks) => clocks.widen(op.clone(), *margin),
            None => op.clone(),
        };
        let is_repeated = |Unacknowledged { dequeue, queue, value }: &Unacknowledged| {
            let Some(dequeue) = dequeues[dequeue].as_ref().map(trusted) else { return false };
            takers[&(*queue, *value)].iter().any(|taker| trusted(taker).precedes(&dequeue))
        };
        let repeated = deliveries.iter().filter(|(delivery, _)| is_repeated(delivery));
        Redeliveries(repeated.map(|(delivery, by)| (delivery.dequeue, (delivery.value, *by))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives a dequeue that repeated a message its reply.
    pub fn apply(&self, op: &mut Op) {
        if let Some(&(value, by)) = self.0.get(&op.id) {
            op.outcome =
                Outcome::Ok { end: Time(by.0.max(op.start.0)), reply: Reply::Saw(Some(value.into())) };
        }
    }
}
