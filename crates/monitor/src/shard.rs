//! One share of the keys, taken a round at a time: whatever began between two watermarks.

use std::io::{self, Write};

use history::{Call, Moment, Time, evidence};
use record::{Timed, key_name};
use verdict::UnknownKey;

use crate::activity::Activity;
use crate::arrivals::{Arrivals, Due};
use crate::follow::{KeyOrder, Shared, Stuck};
use crate::inquiry::Suspect;
use crate::keys::{Keys, Slot};
use crate::{Brief, Findings, Questions, Share};

pub(crate) const BEHIND_A_GAP: &str = "the record has a gap, and what is missing may belong to this key";

const WARMED_AT_ONCE: usize = 64;

pub(crate) struct Shard<W> {
    brief: Brief,
    keys: Keys,
    /// Operations that began after the watermark, or came after the last round.
    arrivals: Arrivals,
    /// Keys to look at in the next round, even if nothing arrives for them.
    waiting: Vec<u64>,
    /// The watermark will never pass this.
    gap: Moment,
    shared: Shared,
    activity: Activity,
    findings: Findings,
    evidence: W,
}

/// An arrival's place in a round.
#[derive(Clone, Copy)]
struct Turn<'a> {
    key: u64,
    slot: Slot,
    earliest: i64,
    /// `None` only brings a waiting key up.
    arrival: Option<&'a Timed>,
}

impl<W: Write> Shard<W> {
    pub fn new(brief: Brief, share: Share, evidence: W) -> Shard<W> {
        Shard {
            brief,
            keys: Keys::new(brief.model, share),
            arrivals: Arrivals::default(),
            waiting: Vec::new(),
            gap: Moment::NEVER,
            shared: Shared::new(brief.model, brief.limits()),
            activity: Activity::default(),
            findings: Findings::none(&brief, &Questions::default()),
            evidence,
        }
    }

    pub fn add(&mut self, mut batch: Vec<Timed>) {
        self.findings.series.note(batch.iter().map(|timed| &timed.op));
        for Timed { op, orphan, is_final, .. } in &batch {
            self.findings.tally.count(std::slice::from_ref(op));
            if !orphan {
                self.findings.cover(op.start, op.end().unwrap_or(op.start));
                if !is_final {
                    self.activity.note(op);
                }
            }
        }
        let gap = self.gap;
        if gap < Moment::NEVER {
            batch
                .extract_if(.., |timed| timed.op.earliest() >= gap)
                .for_each(|timed| self.only_count(&timed));
            batch.shrink_to_fit();
        }
        self.arrivals.add(batch);
    }

    fn only_count(&mut self, timed: &Timed) {
        let slot = self.keys.slot(timed.key);
        self.keys.at(slot).note(timed);
    }

    /// Says that operations are missing, all of which began after `gap`.
    pub fn halt_at(&mut self, gap: Moment) {
        self.gap = self.gap.min(gap);
    }

    /// Certifies what it can, given that every operation that began before `watermark` has been added.
    /// Returns the keys that it can follow no further.
    pub fn advance(&mut self, watermark: Moment) -> io::Result<Vec<Suspect>> {
        let watermark = watermark.min(self.gap);
        if watermark <= self.shared.watermark {
            return Ok(Vec::new());
        }
        self.shared.watermark = watermark;
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let mut suspects = Vec::new();
        let turns = self.turns(arrivals.take_before(watermark));
        let by_key: Vec<&[Turn]> = turns.chunk_by(|one, next| one.slot == next.slot).collect();
        for some_keys in by_key.chunks(WARMED_AT_ONCE) {
            self.keys.warm(some_keys.iter().map(|turns| turns[0].slot));
            warm(some_keys.iter().copied().flatten().filter_map(|turn| turn.arrival));
            for turns in some_keys {
                let ops = turns.iter().filter_map(|turn| turn.arrival);
                suspects.extend(self.follow(turns[0].key, turns[0].slot, ops)?);
            }
        }
        arrivals.sweep();
        self.arrivals = arrivals;
        Ok(suspects)
    }

    /// By key, and then by start.
    fn turns<'a>(&mut self, due: Vec<Due<'a>>) -> Vec<Turn<'a>> {
        if self.shared.watermark == Moment::NEVER {
            self.waiting.extend(self.shared.open.keys());
        }
        let turn = |Due { key, earliest, timed }| Turn {
            key,
            slot: self.keys.slot(key),
            earliest,
            arrival: Some(timed),
        };
        let mut turns: Vec<Turn> = due.into_iter().map(turn).collect();
        turns.extend(self.waiting.drain(..).map(|key| Turn {
            key,
            slot: self.keys.slot(key),
            earliest: 0,
            arrival: None,
        }));
        // Most keys have one turn, so two simple sorts are quicker than one that compares pairs.
        turns.sort_unstable_by_key(|turn| turn.slot);
        for of_one_key in turns.chunk_by_mut(|one, next| one.slot == next.slot) {
            of_one_key.sort_unstable_by_key(|turn| turn.earliest);
        }
        turns
    }

    fn follow<'a>(
        &mut self,
        number: u64,
        slot: Slot,
        ops: impl Iterator<Item = &'a Timed> + Clone,
    ) -> io::Result<Option<Suspect>> {
        let key = self.keys.at(slot);
        ops.clone().for_each(|timed| key.note(timed));
        let Some(order) = &mut key.order else { return Ok(None) };

        self.shared.placed.clear();
        if let Err(Stuck(clue)) = order.extend(number, ops.map(|timed| &timed.op), &mut self.shared) {
            key.order = None;
            return Ok(Some(Suspect {
                key: number,
                operations: key.operations,
                since: self.shared.watermark,
                clue,
            }));
        }
        if order.is_waiting(number, &self.shared) {
            self.waiting.push(number);
        }
        if self.brief.keep_certificates && !(key.has_evidence && self.shared.placed.is_empty()) {
            evidence::write_ids(&mut self.evidence, &key_name(number), &self.shared.placed)?;
            key.has_evidence = true;
        }
        Ok(None)
    }

    pub fn operations(&self) -> u64 {
        self.findings.tally.operations()
    }

    /// The keys that may have been written, and that nothing has read since then and since `healed`.
    pub fn unread(&self, healed: Option<Time>) -> impl Iterator<Item = u64> {
        self.keys.iter().filter(move |(_, key)| key.is_unread(healed)).map(|(number, _)| number)
    }

    /// Counts the keys that were followed to the end, after the last [`advance`](Self::advance). Returns
    /// the others too, each with its number of operations.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Findings, Vec<(u64, u32)>)> {
        for due in std::mem::take(&mut self.arrivals).take_before(Moment::NEVER) {
            self.only_count(due.timed);
        }
        self.findings.unread = self.unread(questions.healed).count() as u64;
        self.findings.seen =
            questions.intervals.iter().map(|&interval| self.activity.within(interval)).collect();
        self.findings.writes = self.shared.writes;
        self.evidence.flush()?;

        for (number, op) in self.shared.pending.into_unspent() {
            let slot = self.keys.slot(number);
            self.keys.at(slot).order.take_if(|order| order.leave_out(&op).is_err());
        }
        let mut others = Vec::new();
        for (number, key) in self.keys.iter() {
            match &key.order {
                Some(_) if self.shared.watermark < Moment::NEVER => {
                    self.findings
                        .tally
                        .skip(UnknownKey { key: key_name(number), reason: BEHIND_A_GAP.into() });
                }
                order => match order.as_ref().and_then(KeyOrder::finish) {
                    Some(proof) => self.findings.tally.pass(proof),
                    None => others.push((number, key.operations)),
                },
            }
        }
        Ok((self.findings, others))
    }
}

/// Brings these operations into the cache, as [`Keys::warm`] does their keys.
fn warm<'a>(ops: impl Iterator<Item = &'a Timed>) {
    let touch = |Timed { op, is_final, .. }: &Timed| {
        op.id.seq ^ u64::from(*is_final) ^ u64::from(op.is_ok()) ^ u64::from(matches!(op.call, Call::Read))
    };
    std::hint::black_box(ops.map(touch).fold(0, u64::wrapping_add));
}

#[cfg(test)]
mod tests;
