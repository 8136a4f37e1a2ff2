//! Confirms a run's at-least-once queues in step with its record, so that no queue's history is held whole.
//!
//! A first pass over the evidence finds the queues that are said to be legal. Those that have a witness, or that the run
//! had to check whole, are left to be confirmed whole.

use std::path::{Path, PathBuf};

use anyhow::Context;
use history::evidence::{Evidence, Key, Reader};
use history::{Moment, Op, OpId, Time, Value};
use record::{EnqueueLog, key_name};
use rustc_hash::FxHashSet;
use verifier::{Balance, Discrepancy, Ledger, Rejection};

use crate::audit::Objection;
use crate::source::Source;

/// How many operations arrive between two matchings of deliveries.
const OPS_A_ROUND: u64 = 1 << 14;

pub struct Deliveries {
    ledger: Ledger<EnqueueLog>,
    /// The queues whose evidence is an empty order.
    claimed: FxHashSet<u64>,
    /// The queues that are not confirmed here.
    excluded: FxHashSet<Key>,
    arrived: u64,
}

impl Deliveries {
    /// Makes the first pass over the evidence. The keys in `excluded` will not be confirmed, whatever it holds.
    pub fn new(dir: &Path, paths: &[PathBuf], mut excluded: FxHashSet<Key>) -> anyhow::Result<Deliveries> {
        let mut claimed = FxHashSet::default();
        for path in paths {
            for entry in Reader::open(dir, path)? {
                match entry.with_context(|| path.display().to_string())? {
                    (Key::Numbered(key), Evidence::Order(order)) if order.is_empty() => {
                        _ = claimed.insert(key)
                    }
                    (key, _) => _ = excluded.insert(key),
                }
            }
        }
        claimed.retain(|&key| !excluded.contains(&Key::Numbered(key)));
        let ledger = Ledger::new(EnqueueLog::new(&history::spill_folder()));
        Ok(Deliveries { ledger, claimed, excluded, arrived: 0 })
    }

    pub fn excluded(&self) -> &FxHashSet<Key> {
        &self.excluded
    }

    /// Takes the record's next operation, and returns it if its key is excluded.
    pub fn add(&mut self, key: u64, op: Op, watermark: Moment) -> anyhow::Result<Option<Op>> {
        self.arrived += 1;
        if self.arrived.is_multiple_of(OPS_A_ROUND) {
            self.ledger.advance(watermark)?;
        }
        if self.excluded.contains(&Key::Numbered(key)) {
            return Ok(Some(op));
        }
        self.ledger.add(key, &op);
        Ok(None)
    }

    /// After the record's last operation: how many queues are legal, and why each of the others is not shown to be.
    pub fn finish(mut self, source: &Source) -> anyhow::Result<(u64, Vec<(u64, Objection)>)> {
        let is_due = |key: u64, acknowledged: Time| {
            source.drained
                || source.last_drains.get(&key_name(key)).is_some_and(|drain| acknowledged.0 < drain.0)
        };
        let (mut passed, mut rejected) = (0, Vec::new());
        for Balance { queue, proof, .. } in self.ledger.finish(is_due)? {
            match (self.claimed.remove(&queue), proof) {
                (false, _) => rejected.push((queue, Objection::NoEvidence)),
                (true, Ok(_)) => passed += 1,
                (true, Err(discrepancy)) => rejected.push((queue, rejection(discrepancy).into())),
            }
        }
        rejected.extend(self.claimed.into_iter().map(|key| (key, Objection::NoOperations)));
        rejected.sort_by_key(|(key, _)| *key);
        Ok((passed, rejected))
    }
}

fn rejection(discrepancy: Discrepancy) -> Rejection {
    let Discrepancy::Messages(messages) = discrepancy else {
        return Rejection::Unproved("its operations are malformed, or far out of the order of time".into());
    };
    Rejection::Unproved(match &messages[0] {
        &Value::Int(value) => {
            format!("the value of {} was lost, or was delivered and never enqueued", OpId::writer_of(value))
        }
        text @ Value::Text(_) => format!("it delivered {text}, which nobody had enqueued"),
    })
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use history::evidence::Writer;
    use history::{Call, Header, Model, Outcome, Reply, Skew};

    use super::*;

    /// How many queues pass, and which are rejected, if the evidence says that the queues 1 and 2 are legal.
    fn confirm(drained: bool, steps: impl Iterator<Item = (u64, Call, Reply)>) -> (u64, Vec<u64>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("share-0.bin");
        let mut evidence = Writer::new(File::create(&path).unwrap());
        [1_u64, 2].into_iter().for_each(|key| evidence.order(key, [].into_iter()).unwrap());
        evidence.flush().unwrap();
        let mut deliveries = Deliveries::new(folder.path(), &[path], FxHashSet::default()).unwrap();
        for (seq, (key, call, reply)) in (0..).zip(steps) {
            let (id, start) = (OpId { worker: 0, seq }, Time(10 * seq as i64));
            let outcome = Outcome::Ok { end: Time(start.0 + 1), reply };
            let op = Op { id, call, start, outcome, skew: Skew(0), host: None, node: None, revisions: None };
            assert_eq!(deliveries.add(key, op, start.exact()).unwrap(), None);
        }
        let source = Source {
            header: Header::of_run(Model::AtLeastOnceQueue, 0),
            drained,
            last_drains: Default::default(),
            has_doubtful_clocks: false,
            has_unique_values: true,
            caveats: Default::default(),
            gaps: Vec::new(),
        };
        let (passed, rejected) = deliveries.finish(&source).unwrap();
        (passed, rejected.into_iter().map(|(key, _)| key).collect())
    }

    fn enqueue(key: u64, value: i64) -> (u64, Call, Reply) {
        (key, Call::Enqueue(value.into()), Reply::Done)
    }

    fn delivery(key: u64, value: i64) -> (u64, Call, Reply) {
        (key, Call::Dequeue, Reply::Saw(Some(value.into())))
    }

    #[test]
    fn a_claim_is_confirmed_only_if_every_message_adds_up_however_far_apart_its_operations_are() {
        for (first, last, drained, expected) in [
            (vec![enqueue(2, 0)], vec![delivery(2, 0)], true, (2, vec![])),
            (vec![enqueue(2, 0), delivery(2, 0)], vec![delivery(2, 0)], true, (2, vec![])),
            (vec![enqueue(2, 0)], vec![], false, (2, vec![])),
            (vec![enqueue(2, 0)], vec![], true, (1, vec![2])),
            (vec![delivery(2, 0), enqueue(2, 0)], vec![], false, (1, vec![2])),
            (vec![enqueue(2, 0), delivery(2, 0)], vec![delivery(2, 1)], true, (1, vec![2])),
            (vec![], vec![enqueue(3, 0), delivery(3, 0)], true, (1, vec![2, 3])),
        ] {
            let between =
                (1..2 * OPS_A_ROUND as i64).flat_map(|value| [enqueue(1, value), delivery(1, value)]);
            let steps = first.iter().cloned().chain(between).chain(last.iter().cloned());
            assert_eq!(confirm(drained, steps), expected, "{first:?}, then {last:?}");
        }
    }
}
