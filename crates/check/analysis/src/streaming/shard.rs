//! One share of the keys, taken a round at a time: whatever began between two watermarks.

mod eviction;

use std::io::{self, Write};

use history::{Moment, Time, Value, evidence};
use record::{Timed, key_name};
use rustc_hash::FxHashSet;
use verdict::{Analysis, CheckConfig, Questions, UnknownKey};

use self::eviction::EvictedKeys;
use crate::streaming::arrivals::{Due, Frontier};
use crate::streaming::follow::{Halt, KeyOrder, Pending, Shared, StuckAt};
use crate::streaming::keys::{Key, Keys};
use crate::streaming::later_ops::LaterOpsByKey;
use crate::streaming::messages::Messages;
use crate::streaming::recheck::{BEHIND_A_GAP, Suspect, UnresolvedKey};
use crate::streaming::revisions::Revisions;
use crate::streaming::{Scratch, Share, checkpoint, nanos};

const WARMED_AT_ONCE: usize = 64;
const WORTH_A_RADIX_SORT: usize = 256;

pub struct Shard<W> {
    check_config: CheckConfig,
    keys: Keys,
    evicted: EvictedKeys,
    /// Keys to look at when the watermark next moves, even if nothing arrives for them.
    waiting: Vec<u64>,
    shared: Shared,
    later_ops: LaterOpsByKey,
    messages: Messages,
    revisions: Revisions,
    evidence: evidence::Writer<W>,
}

impl<W: Write> Shard<W> {
    pub fn new(check_config: CheckConfig, share: Share, evidence: W, scratch: &Scratch) -> Shard<W> {
        let (keys, shared) = (
            Keys::new(check_config.model, share),
            Shared::new(check_config.model, check_config.limits(), scratch),
        );
        let (waiting, messages, revisions) = Default::default();
        Shard {
            check_config,
            keys,
            evicted: EvictedKeys::new(scratch),
            waiting,
            shared,
            later_ops: LaterOpsByKey::new(scratch),
            messages,
            revisions,
            evidence: evidence::Writer::new(evidence),
        }
    }

    pub fn save(&self, out: &mut Vec<u8>) {
        self.keys.save(out);
        self.shared.save(out);
        checkpoint::put(
            out,
            &(&self.waiting, &self.messages, &self.revisions, self.is_partial() || !self.evicted.is_empty()),
        );
    }

    pub fn restore(&mut self, bytes: &mut &[u8]) -> checkpoint::Result<()> {
        self.keys.restore(bytes)?;
        self.shared.restore(bytes)?;
        (self.waiting, self.messages, self.revisions, self.keys.lacks_some) = checkpoint::take(bytes)?;
        Ok(())
    }

    /// Whether this was restored from a checkpoint that left keys out.
    pub fn is_partial(&self) -> bool {
        self.keys.lacks_some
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
        let had_ended = self.shared.has_ended;
        let waiting = self.move_to(frontier);
        let due = self.sort(due, frontier.gap)?;
        let by_key: Vec<&[Due]> = due.chunk_by(|one, next| one.key == next.key).collect();
        self.recall(by_key.iter().map(|due| due[0].key).chain(waiting.iter().copied()))?;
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
        if self.shared.has_ended && !had_ended {
            let is_open = |key: &Key| key.order.as_ref().is_some_and(KeyOrder::is_open);
            self.visit_evicted(is_open, |shard, key| shard.follow(key, &[], &mut suspects))?;
        }
        self.messages.advance(since);
        self.keep_to_budget()?;
        Ok(suspects)
    }

    /// Advances the watermark. Returns the keys for which that may make more of the order final.
    fn move_to(&mut self, Frontier { watermark, gap }: Frontier) -> Vec<u64> {
        let (watermark, ends) = (watermark.min(gap), watermark >= gap && !self.shared.has_ended);
        if watermark <= self.shared.watermark && !ends {
            return Vec::new();
        }
        self.shared.watermark = watermark.max(self.shared.watermark);
        self.shared.has_ended |= ends;
        let waiting = std::mem::take(&mut self.waiting);
        if ends { self.shared.open.keys().collect() } else { waiting }
    }

    /// Sorts by key, and then by start. Operations that began after `gap` are only counted.
    fn sort<'a>(&mut self, due: impl Iterator<Item = Due<'a>>, gap: Moment) -> io::Result<Vec<Due<'a>>> {
        let (mut sorted, mut behind_the_gap, gap) = (Vec::new(), Vec::new(), nanos(gap));
        due.for_each(|due| match due.earliest < gap {
            true => sorted.push(due),
            false => behind_the_gap.push(due),
        });
        self.recall(behind_the_gap.iter().map(|due| due.key))?;
        behind_the_gap.into_iter().for_each(|due| self.keys.get(due.key).note(due.timed));
        radsort::sort_by_key(&mut sorted, |due| due.key);
        for of_one_key in sorted.chunk_by_mut(|one, next| one.key == next.key) {
            match of_one_key.len() {
                ..WORTH_A_RADIX_SORT => of_one_key.sort_unstable_by_key(|due| due.earliest),
                _ => radsort::sort_by_key(of_one_key, |due| due.earliest),
            }
        }
        Ok(sorted)
    }

    fn follow(&mut self, number: u64, due: &[Due], suspects: &mut Vec<Suspect>) -> io::Result<()> {
        let key = self.keys.get(number);
        due.iter().for_each(|due| key.note(due.timed));
        let ops = due.iter().map(|due| &due.timed.op);
        if self.check_config.model.properties().needs_audit {
            ops.clone().for_each(|op| self.messages.note(number, op));
        }
        let Some(order) = &mut key.order else {
            self.later_ops.extend(number, ops);
            return Ok(());
        };

        self.shared.placed.clear();
        if let Err(halt) = order.extend(number, due, &mut self.shared) {
            let stuck_window = match halt {
                Halt::Stuck(stuck_window) => stuck_window,
                Halt::Disk(error) => return Err(error),
            };
            key.order = None;
            if let Some(StuckAt::Window(stuck_window)) = &stuck_window {
                self.later_ops.open(number, stuck_window, ops);
            } else if self.shared.pending.lacks_old {
                // The whole reading, which has every pending operation, gets here as soon as a recheck could.
                return Ok(());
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
            let (operations, violation) = (key.operations, Some(key_verdict.into()));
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

    /// The first keys from the one numbered `from` that an operation has named, up to `limit` of them, in no order.
    pub fn used_keys(&self, from: u64, limit: usize) -> io::Result<Vec<u64>> {
        Ok(lowest(self.find(from, limit, |_| true)?, limit))
    }

    /// As [`used_keys`](Self::used_keys), for those that lack a final read.
    /// The drain reads every queue, so a FIFO queue is listed only if no answer of "empty" follows its last enqueue.
    pub fn unread(&self, healed: Option<Time>, from: u64, limit: usize) -> io::Result<Vec<u64>> {
        let mut keys = self.find(from, limit, |key| key.is_unread(healed))?;
        keys.extend(self.messages.unread().filter(|&key| key >= from));
        Ok(lowest(keys, limit))
    }

    /// Has at least the first `limit` wanted keys from the one numbered `from`.
    fn find(&self, from: u64, limit: usize, is_wanted: impl Fn(&Key) -> bool) -> io::Result<Vec<u64>> {
        let mut keys = self.evicted.find(from, limit, &is_wanted)?;
        keys.extend(
            self.keys
                .iter()
                .filter(|(number, key)| *number >= from && is_wanted(key))
                .map(|(number, _)| number),
        );
        Ok(keys)
    }

    /// Counts the keys that were followed to the end, after the last [`advance`](Self::advance). Returns
    /// the others too.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Analysis, Vec<UnresolvedKey>)> {
        self.evidence.flush()?;
        std::mem::replace(&mut self.shared.pending, Pending::new(&Scratch::default())).into_remaining(
            |ops| {
                self.recall(ops.iter().map(|(number, _)| *number))?;
                for (number, op) in ops {
                    self.keys.get(*number).order.take_if(|order| order.leave_out(op).is_err());
                }
                self.keep_to_budget()
            },
        )?;
        for number in std::mem::take(&mut self.revisions).into_rejected() {
            self.recall([number].into_iter())?;
            self.keys.get(number).order = None;
        }
        let mut analysis = Analysis::none(&self.check_config, questions);
        std::mem::take(&mut self.messages).conclude(questions, &mut analysis);
        let mut others = Vec::new();
        self.drain_keys(|shard, number, key| {
            analysis.unread += u64::from(key.is_unread(questions.healed));
            others.extend(shard.enter(number, key, &mut analysis));
        })?;
        Ok((analysis, others))
    }

    /// Returns the key if the recheck must decide it.
    fn enter(&mut self, number: u64, key: &Key, analysis: &mut Analysis) -> Option<UnresolvedKey> {
        if let Some(order) = &key.order {
            if self.shared.watermark < Moment::NEVER && !order.is_behind(number, &self.shared) {
                analysis.writes += order.writes(number, &self.shared);
                analysis.tally.skip(UnknownKey { key: key_name(number), reason: BEHIND_A_GAP.into() });
                return None;
            }
            if let Some(proof) = order.finish() {
                analysis.writes += order.writes(number, &self.shared);
                analysis.tally.pass(proof);
                return None;
            }
        }
        Some(UnresolvedKey {
            key: number,
            operations: key.operations,
            has_final_read: key.has_final_read(),
            fits: self.check_config.fits(key.operations),
            is_violated: false,
            messages: None,
            later_ops: self.later_ops.take(number, self.shared.watermark),
        })
    }
}

/// The lowest `limit` of the `keys`, in no order.
pub(crate) fn lowest(mut keys: Vec<u64>, limit: usize) -> Vec<u64> {
    if keys.len() > limit {
        keys.select_nth_unstable(limit);
        keys.truncate(limit);
    }
    keys
}

/// Brings these operations into the cache, as [`Keys::warm`] does their keys.
fn warm<'a>(ops: impl Iterator<Item = &'a Timed>) {
    let touch = |timed: &Timed| timed.key ^ u64::from(timed.is_final);
    std::hint::black_box(ops.map(touch).fold(0, u64::wrapping_add));
}

#[cfg(test)]
mod tests;
