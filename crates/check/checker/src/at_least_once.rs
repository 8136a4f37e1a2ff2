//! Queues that may repeat and reorder, but neither invent nor lose.
//!
//! No order is promised, so there is none to find, and each value is checked by itself. What such a queue is allowed
//! to do is still worth knowing, and is counted as its [`ToleratedAnomalies`].

use std::fmt;
use std::ops::AddAssign;

use history::{Anomaly, KeyHistory, Moment, Op, Reply, Value, count};
use rustc_hash::FxHashMap;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::budget::{Budget, Exhausted};
use crate::diagnosis::{Diagnosis, Named};
use crate::rules::{Decision, Effort, Rules, WitnessOp};
use crate::values::{seen, written};

pub(crate) struct Deliveries<'a> {
    history: KeyHistory<'a>,
    messages: FxHashMap<&'a Value, Message<'a>>,
}

/// The enqueue and the deliveries of one value.
#[derive(Default)]
struct Message<'a> {
    enqueue: Option<&'a Op>,
    deliveries: u64,
    /// The earliest start and the earliest end of its deliveries: the first one lies between them.
    first_delivery: Option<(Moment, Moment)>,
}

impl<'a> Rules<'a> for Deliveries<'a> {
    const BYTES_PER_OP: usize = 160;

    fn new(history: KeyHistory<'a>) -> Self {
        Deliveries { history, messages: messages(history.ops) }
    }

    fn decide(&self, _: Budget) -> Result<Decision, Exhausted> {
        let culprits = (0..).zip(self.history.ops).filter(|(_, op)| self.is_culprit(op));
        // A damaged value also looks lost, so damage is the better report.
        Ok(match culprits.min_by_key(|(_, op)| (written(op).is_some(), op.earliest())) {
            Some((index, _)) => Decision::Illegal(vec![index]),
            None => Decision::Legal(Vec::new()),
        })
    }

    fn refutes(&self, witness_ops: &[WitnessOp], _: Effort, _: Budget) -> Result<bool, Exhausted> {
        Ok(witness_ops.iter().any(|witness_op| self.is_culprit(&self.history.ops[witness_op.index as usize])))
    }

    fn diagnose(&self, witness: &[Op]) -> Diagnosis {
        Diagnosis::of_unwritten(witness, self.history.ops).unwrap_or_else(|| {
            let enqueue = Named(&witness[0]).capitalised();
            let explanation = format!(
                "{enqueue} was acknowledged, but its value was never delivered, even when the queue was \
                 drained."
            );
            Diagnosis::new(Anomaly::LostWrite, explanation)
        })
    }
}

impl Deliveries<'_> {
    fn is_culprit(&self, op: &Op) -> bool {
        let invented = |value| self.messages[value].enqueue.is_none_or(|enqueue| op.precedes(enqueue));
        let lost = |value| self.history.drained && op.is_owed() && self.messages[value].deliveries == 0;
        seen(op).iter().any(invented) || written(op).is_some_and(lost)
    }
}

fn messages(ops: &[Op]) -> FxHashMap<&Value, Message<'_>> {
    let mut messages: FxHashMap<_, Message> = FxHashMap::default();
    for op in ops {
        if let Some(value) = written(op) {
            messages.entry(value).or_default().enqueue = Some(op);
        }
        for value in seen(op) {
            let message = messages.entry(value).or_default();
            let (start, end) = message.first_delivery.unwrap_or((Moment::NEVER, Moment::NEVER));
            message.first_delivery = Some((start.min(op.earliest()), end.min(op.latest())));
            message.deliveries += 1;
        }
    }
    messages
}

/// What an at-least-once queue is allowed to do, and certainly did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ToleratedAnomalies {
    /// Deliveries of a value beyond its first.
    pub duplicates: u64,
    /// Values first delivered ahead of one that was enqueued before them.
    pub reorderings: u64,
    /// Answers of "empty" while a value was waiting for its first delivery.
    pub early_nulls: u64,
}

impl AddAssign for ToleratedAnomalies {
    fn add_assign(&mut self, other: ToleratedAnomalies) {
        self.duplicates += other.duplicates;
        self.reorderings += other.reorderings;
        self.early_nulls += other.early_nulls;
    }
}

impl fmt::Display for ToleratedAnomalies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let duplicates = count(self.duplicates, "duplicate");
        let reorderings = count(self.reorderings, "reordering");
        write!(f, "{duplicates}, {reorderings}, {}", count(self.early_nulls, "early null"))
    }
}

/// Counts the tolerated anomalies of one at-least-once queue. Values that were never delivered play no part.
pub fn tolerated_anomalies(ops: &[Op]) -> ToleratedAnomalies {
    let messages = messages(ops);
    let delivered =
        || messages.values().filter_map(|message| Some((message.enqueue?, message.first_delivery?)));

    // For each enqueue in order of its end: the latest time at which some value enqueued by then was still
    // undelivered.
    let mut waits: Vec<_> = delivered().map(|(enqueue, (start, _))| (enqueue.latest(), start)).collect();
    waits.sort_unstable();
    for next in 1..waits.len() {
        waits[next].1 = waits[next].1.max(waits[next - 1].1);
    }
    let something_waited = |from: Moment, to: Moment| {
        waits[..waits.partition_point(|&(since, _)| since < from)]
            .last()
            .is_some_and(|&(_, until)| to < until)
    };

    let nulls = ops.iter().filter(|op| op.reply() == Some(&Reply::Saw(None)));
    ToleratedAnomalies {
        duplicates: messages.values().map(|message| message.deliveries.saturating_sub(1)).sum(),
        reorderings: delivered()
            .filter(|(enqueue, (_, end))| something_waited(enqueue.earliest(), *end))
            .count() as u64,
        early_nulls: nulls.filter(|op| something_waited(op.earliest(), op.latest())).count() as u64,
    }
}
