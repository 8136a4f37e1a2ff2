//! One share of a run's at-least-once queues, taken a round at a time.
//!
//! Such a queue has no order to find, and each message is legal or not by itself. The verifier's [`Ledger`] certifies a
//! queue if all its messages add up. Otherwise it names those that don't, and the [recheck](super::recheck) reads the record
//! again for the operations of those messages alone. So memory holds only the queues' backlogs.

mod anomalies;

use std::io::{self, Write};
use std::path::Path;

use history::{Moment, OpId, Time, Value, evidence};
use record::{EnqueueLog, key_name};
use rustc_hash::{FxHashMap, FxHashSet};
use verdict::{Analysis, CheckConfig, Questions, UnknownKey};
use verifier::{Balance, Discrepancy, Ledger};

use self::anomalies::Anomalies;
use crate::streaming::arrivals::{Due, Frontier};
use crate::streaming::recheck::{BEHIND_A_GAP, Suspect, UnresolvedKey};
use crate::streaming::{checkpoint, nanos};

pub struct QueueShard<W> {
    check_config: CheckConfig,
    ledger: Ledger<EnqueueLog>,
    anomalies: Anomalies,
    watermark: Moment,
    /// The queues that have been passed to the recheck.
    suspects: FxHashSet<u64>,
    /// The queues that had operations before a checkpoint, or behind a gap. The ledger lacks those operations.
    unchecked: FxHashSet<u64>,
    /// By worker, its first operation since the checkpoint that this check went on from. That holds no enqueue.
    resumed_at: Option<FxHashMap<i64, u64>>,
    evidence: evidence::Writer<W>,
}

impl<W: Write> QueueShard<W> {
    /// Old enqueues are kept in a temporary file in the folder `spill`.
    pub fn new(check_config: CheckConfig, evidence: W, spill: &Path) -> QueueShard<W> {
        QueueShard {
            check_config,
            ledger: Ledger::new(EnqueueLog::new(spill)),
            anomalies: Anomalies::default(),
            watermark: Moment::BEGINNING,
            suspects: FxHashSet::default(),
            unchecked: FxHashSet::default(),
            resumed_at: None,
            evidence: evidence::Writer::new(evidence),
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        checkpoint::put(out, &Vec::from_iter(self.used_queues()));
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        (self.unchecked, self.resumed_at) = (checkpoint::take(bytes)?, Some(FxHashMap::default()));
        Ok(())
    }

    /// Takes in the operations that are `due` at `frontier`. Returns the queues that have now delivered what nobody enqueued.
    pub fn advance<'a>(
        &mut self,
        frontier: Frontier,
        due: impl Iterator<Item = Due<'a>>,
    ) -> io::Result<Vec<Suspect>> {
        self.watermark = self.watermark.max(frontier.watermark.min(frontier.gap));
        let mut due = Vec::from_iter(due);
        self.unchecked
            .extend(due.extract_if(.., |due| due.earliest >= nanos(frontier.gap)).map(|due| due.key));
        radsort::sort_by_key(&mut due, |due| (due.key, due.earliest));
        for Due { key, timed, .. } in &due {
            self.ledger.add(*key, &timed.op);
            if let Some(first_seqs) = &mut self.resumed_at {
                let OpId { worker, seq } = timed.op.id;
                first_seqs.entry(worker).and_modify(|first| *first = seq.min(*first)).or_insert(seq);
            }
        }
        for of_one_queue in due.chunk_by(|one, next| one.key == next.key) {
            self.anomalies.note(of_one_queue[0].key, of_one_queue.iter().map(|due| &due.timed.op));
        }
        self.anomalies.advance(self.watermark);

        let mut suspects = Vec::new();
        for (key, value) in self.ledger.advance(self.watermark)? {
            if !self.may_precede_the_checkpoint(&value) && self.suspects.insert(key) {
                let (operations, since) = (self.ledger.operations(key), self.watermark);
                suspects.push(Suspect { key, operations, since, stuck_window: None, violation: None });
            }
        }
        Ok(suspects)
    }

    pub fn used_queues(&self) -> impl Iterator<Item = u64> {
        self.ledger.queues().chain(self.wholly_unchecked())
    }

    /// Counts the queues that are certified, after the last [`advance`](Self::advance). Returns the others too.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Analysis, Vec<UnresolvedKey>)> {
        let (mut analysis, mut others) = (Analysis::none(&self.check_config, questions), Vec::new());
        analysis.tolerated_anomalies = self.anomalies.counted;
        let is_whole = self.watermark == Moment::NEVER;
        let is_due = |key: u64, acknowledged: Time| {
            let drained_at = questions.drained_at.get(&key);
            is_whole && (questions.drained || drained_at.is_some_and(|drain| acknowledged.0 < drain.0))
        };
        let has_delivered = |(&key, drain): (&u64, &Time)| {
            let has_seen_it = self.watermark > drain.exact() && self.ledger.operations(key) > 0;
            (has_seen_it && !self.anomalies.owes_from_before(key, nanos(drain.exact()))).then_some(key)
        };
        analysis.delivered_late = questions.drained_at.iter().filter_map(has_delivered).collect();
        // A pass needs this count to agree with the verifier's.
        let undelivered = self.anomalies.undelivered().filter(|_| is_whole && questions.drained);
        let lacking = FxHashSet::from_iter(undelivered.map(|(key, _)| key));
        let behind_a_gap = |key: u64| UnknownKey { key: key_name(key), reason: BEHIND_A_GAP.into() };
        self.wholly_unchecked().for_each(|key| analysis.tally.skip(behind_a_gap(key)));
        for Balance { queue: key, operations, proof } in self.ledger.finish(is_due)? {
            let messages = match proof {
                _ if !is_whole && !self.suspects.contains(&key) => {
                    analysis.tally.skip(behind_a_gap(key));
                    continue;
                }
                Ok(proof) if !lacking.contains(&key) => {
                    analysis.tally.pass(proof);
                    if self.check_config.keep_certificates {
                        self.evidence.order(key, [].into_iter())?;
                    }
                    continue;
                }
                Ok(_) | Err(Discrepancy::Undecided) => None,
                Err(Discrepancy::Messages(messages)) => Some(messages.into_iter().collect()),
            };
            others.push(UnresolvedKey {
                key,
                operations,
                fits: self.check_config.fits(operations),
                later_ops: Default::default(),
                has_final_read: false,
                is_violated: false,
                messages,
            });
        }
        self.evidence.flush().map(|()| (analysis, others))
    }

    fn wholly_unchecked(&self) -> impl Iterator<Item = u64> {
        self.unchecked.iter().copied().filter(|&key| self.ledger.operations(key) == 0)
    }

    fn may_precede_the_checkpoint(&self, value: &Value) -> bool {
        let (Some(first_seqs), &Value::Int(value)) = (&self.resumed_at, value) else { return false };
        let OpId { worker, seq } = OpId::writer_of(value);
        first_seqs.get(&worker).is_none_or(|&first| seq < first)
    }
}

#[cfg(test)]
mod tests;
