//! One share of the keys, taken a round at a time: whatever began between two watermarks.

use std::io::{self, Write};

use history::{Moment, Time, Value, evidence};
use record::{Timed, key_name};
use rustc_hash::FxHashSet;
use verdict::{Analysis, CheckConfig, Questions, UnknownKey};

use crate::streaming::arrivals::{Due, Frontier};
use crate::streaming::deliveries::UnexplainedDeliveries;
use crate::streaming::follow::{Shared, Stuck};
use crate::streaming::keys::Keys;
use crate::streaming::later_ops::LaterOpsByKey;
use crate::streaming::messages::Messages;
use crate::streaming::recheck::{BEHIND_A_GAP, Suspect, UnresolvedKey};
use crate::streaming::revisions::Revisions;
use crate::streaming::{Share, checkpoint, nanos};

const WARMED_AT_ONCE: usize = 64;
const WORTH_A_RADIX_SORT: usize = 256;

pub struct Shard<W> {
    check_config: CheckConfig,
    keys: Keys,
    /// Keys to look at when the watermark next moves, even if nothing arrives for them.
    waiting: Vec<u64>,
    shared: Shared,
    later_ops: LaterOpsByKey,
    messages: Messages,
    deliveries: UnexplainedDeliveries,
    revisions: Revisions,
    evidence: evidence::Writer<W>,
}

impl<W: Write> Shard<W> {
    pub fn new(check_config: CheckConfig, share: Share, evidence: W) -> Shard<W> {
        let (keys, shared) =
            (Keys::new(check_config.model, share), Shared::new(check_config.model, check_config.limits()));
        let (waiting, later_ops, messages, deliveries, revisions) = Default::default();
        Shard {
            check_config,
            keys,
            waiting,
            shared,
            later_ops,
            messages,
            deliveries,
            revisions,
            evidence: evidence::Writer::new(evidence),
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        self.keys.save(out);
        self.shared.save(out);
        checkpoint::put(out, &(&self.waiting, &self.messages, &self.revisions));
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        self.keys.restore(bytes)?;
        self.shared.restore(bytes)?;
        (self.waiting, self.messages, self.revisions) = checkpoint::take(bytes)?;
        Ok(())
    }

    /// Names the pending writes that some operation is known to see.
    pub fn reserve(&mut self, values: FxHashSet<Value>) {
        self.shared.pending.reserved = values;
        self.shared.pending.spares_deletes = true;
    }

    /// Takes in all of the shard's operations that are `due` at `frontier`, and certifies what it can. Returns the
    /// keys that can't be certified incrementally any longer.
    pub fn advance<'a>(
        &mut self,
        frontier: Frontier,
        due: impl Iterator<Item = Due<'a>>,
    ) -> io::Result<Vec<Suspect>> {
        let waiting = self.move_to(frontier.watermark.min(frontier.gap));
        let due = self.sort(due, frontier.gap);
        let by_key: Vec<&[Due]> = due.chunk_by(|one, next| one.key == next.key).collect();
        let mut suspects = Vec::new();
        for some_keys in by_key.chunks(WARMED_AT_ONCE) {
            self.keys.warm(some_keys.iter().map(|due| due[0].key));
            warm(some_keys.iter().copied().flatten().map(|due| due.timed));
            for due in some_keys {
                self.follow(due[0].key, due, &mut suspects)?;
            }
        }
        for key in waiting.into_iter().filter(|key| due.binary_search_by_key(key, |due| due.key).is_err()) {
            self.follow(key, &[], &mut suspects)?;
        }
        let since = self.shared.watermark;
        self.messages.advance(since);
        suspects.extend(self.deliveries.take_before(since).into_iter().map(|key| {
            let operations = self.keys.get(key).operations;
            Suspect { key, operations, since, stuck_window: None, violation: None }
        }));
        Ok(suspects)
    }

    /// Advances the watermark. Returns the keys for which that may make more of the order final.
    fn move_to(&mut self, watermark: Moment) -> Vec<u64> {
        if watermark <= self.shared.watermark {
            return Vec::new();
        }
        self.shared.watermark = watermark;
        let waiting = std::mem::take(&mut self.waiting);
        if watermark == Moment::NEVER { self.shared.open.keys().copied().collect() } else { waiting }
    }

    /// Sorts by key, and then by start. Operations that began after `gap` are only counted.
    fn sort<'a>(&mut self, due: impl Iterator<Item = Due<'a>>, gap: Moment) -> Vec<Due<'a>> {
        let (mut sorted, gap) = (Vec::new(), nanos(gap));
        due.for_each(|due| match due.earliest < gap {
            true => sorted.push(due),
            false => self.keys.get(due.key).note(due.timed),
        });
        radsort::sort_by_key(&mut sorted, |due| due.key);
        for of_one_key in sorted.chunk_by_mut(|one, next| one.key == next.key) {
            match of_one_key.len() {
                ..WORTH_A_RADIX_SORT => of_one_key.sort_unstable_by_key(|due| due.earliest),
                _ => radsort::sort_by_key(of_one_key, |due| due.earliest),
            }
        }
        sorted
    }

    fn follow(&mut self, number: u64, due: &[Due], suspects: &mut Vec<Suspect>) -> io::Result<()> {
        let key = self.keys.get(number);
        due.iter().for_each(|due| key.note(due.timed));
        let ops = due.iter().map(|due| &due.timed.op);
        if self.check_config.model.properties().needs_audit {
            ops.clone().for_each(|op| self.messages.note(number, op));
        }
        if self.check_config.model.properties().redelivers {
            ops.clone().for_each(|op| self.deliveries.note(number, op));
        }
        let Some(order) = &mut key.order else {
            self.later_ops.extend(number, ops);
            return Ok(());
        };

        self.shared.placed.clear();
        if let Err(Stuck(stuck_window)) = order.extend(number, due, &mut self.shared) {
            key.order = None;
            if let Some(stuck_window) = &stuck_window {
                self.later_ops.open(number, stuck_window, ops);
            }
            suspects.push(Suspect {
                key: number,
                operations: key.operations,
                since: self.shared.watermark,
                stuck_window,
                violation: None,
            });
            return Ok(());
        }
        let Shared { watermark, limits, .. } = &self.shared;
        if let Some(key_verdict) = self.revisions.extend(number, ops, *watermark, limits) {
            // The key's order is still followed, since a wrong value would be the better witness.
            let (operations, violation) = (key.operations, Some(key_verdict));
            suspects.push(Suspect {
                key: number,
                operations,
                since: *watermark,
                stuck_window: None,
                violation,
            });
        }
        if order.is_waiting(number, &self.shared) {
            self.waiting.push(number);
        }
        if self.check_config.keep_certificates && !(key.has_evidence && self.shared.placed.is_empty()) {
            self.evidence.order(number, self.shared.placed.iter().copied())?;
            key.has_evidence = true;
        }
        Ok(())
    }

    pub fn used_keys(&self) -> impl Iterator<Item = u64> {
        self.keys.iter().map(|(number, _)| number)
    }

    /// The keys that lack a final read, of those that any operation named.
    /// The drain reads every queue, so a FIFO queue is listed only if no answer of "empty" follows its last enqueue.
    pub fn unread(&self, healed: Option<Time>) -> impl Iterator<Item = u64> {
        let keys = self.keys.iter().filter(move |(_, key)| key.is_unread(healed));
        keys.map(|(number, _)| number).chain(self.messages.unread())
    }

    /// Counts the keys that were followed to the end, after the last [`advance`](Self::advance). Returns
    /// the others too.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Analysis, Vec<UnresolvedKey>)> {
        self.evidence.flush()?;
        for (number, op) in std::mem::take(&mut self.shared.pending).into_remaining() {
            self.keys.get(number).order.take_if(|order| order.leave_out(&op).is_err());
        }
        for number in self.revisions.into_rejected() {
            self.keys.get(number).order = None;
        }
        let mut analysis = Analysis::none(&self.check_config, questions);
        self.messages.conclude(questions, &mut analysis);
        let mut others = Vec::new();
        for (number, key) in self.keys.iter() {
            analysis.unread += u64::from(key.is_unread(questions.healed));
            match &key.order {
                Some(order)
                    if self.shared.watermark < Moment::NEVER && !order.is_behind(number, &self.shared) =>
                {
                    analysis.writes += order.writes(number, &self.shared);
                    analysis.tally.skip(UnknownKey { key: key_name(number), reason: BEHIND_A_GAP.into() });
                }
                order => match order.as_ref().and_then(|order| Some((order.finish()?, order))) {
                    Some((proof, order)) => {
                        analysis.writes += order.writes(number, &self.shared);
                        analysis.tally.pass(proof)
                    }
                    None => others.push(UnresolvedKey {
                        key: number,
                        operations: key.operations,
                        has_final_read: key.has_final_read(),
                        fits: self.check_config.fits(key.operations),
                        is_violated: false,
                        later_ops: self.later_ops.take(number, self.shared.watermark),
                    }),
                },
            }
        }
        Ok((analysis, others))
    }
}

/// Brings these operations into the cache, as [`Keys::warm`] does their keys.
fn warm<'a>(ops: impl Iterator<Item = &'a Timed>) {
    let touch = |timed: &Timed| timed.key ^ u64::from(timed.is_final);
    std::hint::black_box(ops.map(touch).fold(0, u64::wrapping_add));
}

#[cfg(test)]
mod tests;
