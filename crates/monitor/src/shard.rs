//! One share of the keys, taken a round at a time: whatever began between two watermarks.

use std::io::{self, Write};

use history::{Moment, Time, evidence};
use record::{Timed, key_name};
use verdict::UnknownKey;

use crate::activity::Activity;
use crate::follow::{KeyOrder, Pending, Shared, Stuck};
use crate::inquiry::Suspect;
use crate::keys::{Keys, Slot, nanos};
use crate::{Brief, Findings, Questions, Writes};

pub(crate) const BEHIND_A_GAP: &str = "the record has a gap, and what is missing may belong to this key";

const WARMED_AT_ONCE: usize = 64;

pub(crate) struct Shard<W> {
    brief: Brief,
    keys: Keys,
    /// Operations that began after the watermark, or came after the last round.
    arrivals: Vec<Timed>,
    /// Keys to look at in the next round, even if nothing arrives for them.
    waiting: Vec<Slot>,
    /// The watermark will never pass this.
    gap: Moment,
    shared: Shared,
    activity: Activity,
    findings: Findings,
    evidence: W,
}

/// An arrival's place in a round.
#[derive(Clone, Copy)]
struct Turn {
    slot: Slot,
    earliest: i64,
    /// `None` only brings a waiting key up.
    arrival: Option<u32>,
}

impl<W: Write> Shard<W> {
    pub fn new(brief: Brief, evidence: W) -> Shard<W> {
        let shared = Shared {
            model: brief.model,
            limits: brief.limits(),
            watermark: Moment::DAWN,
            pending: Pending::default(),
            writes: Writes::default(),
            placed: Vec::new(),
        };
        Shard {
            brief,
            keys: Keys::new(brief.model),
            arrivals: Vec::new(),
            waiting: Vec::new(),
            gap: Moment::NEVER,
            shared,
            activity: Activity::default(),
            findings: Findings::none(&brief, &Questions::default()),
            evidence,
        }
    }

    pub fn add(&mut self, timed: Timed) {
        let op = &timed.op;
        self.findings.tally.count(std::slice::from_ref(op));
        self.findings.series.note(op);
        if !timed.orphan {
            self.findings.cover(op.start, op.end().unwrap_or(op.start));
            if !timed.is_final {
                self.activity.note(op);
            }
        }
        if op.earliest() < self.gap {
            self.arrivals.push(timed);
        } else {
            self.only_count(&timed);
        }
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
        let turns = self.turns(&arrivals);
        let by_key: Vec<&[Turn]> = turns.chunk_by(|one, next| one.slot == next.slot).collect();
        for some_keys in by_key.chunks(WARMED_AT_ONCE) {
            self.keys.warm(some_keys.iter().map(|turns| turns[0].slot));
            for turns in some_keys {
                let ops = turns.iter().filter_map(|turn| Some(&arrivals[turn.arrival? as usize]));
                suspects.extend(self.follow(turns[0].slot, ops)?);
            }
        }
        arrivals.retain(|timed| timed.op.earliest() >= watermark);
        self.arrivals = arrivals;
        Ok(suspects)
    }

    /// By key, and then by start.
    fn turns(&mut self, arrivals: &[Timed]) -> Vec<Turn> {
        let watermark = self.shared.watermark;
        if watermark == Moment::NEVER {
            let open = self
                .keys
                .iter()
                .filter(|(_, key)| key.order.as_ref().map_or(0, KeyOrder::open_operations) > 0);
            self.waiting.extend(open.map(|(slot, _)| slot));
        }
        let due = (0..).zip(arrivals).filter(|(_, timed)| timed.op.earliest() < watermark);
        let due: Vec<_> = due.map(|(at, timed)| (timed.key, nanos(timed.op.earliest()), Some(at))).collect();
        let mut turns: Vec<Turn> = due
            .into_iter()
            .map(|(key, earliest, arrival)| Turn { slot: self.keys.slot(key), earliest, arrival })
            .collect();
        turns.extend(self.waiting.drain(..).map(|slot| Turn { slot, earliest: 0, arrival: None }));
        turns.sort_unstable_by_key(|turn| (turn.slot, turn.earliest));
        turns
    }

    fn follow<'a>(
        &mut self,
        slot: Slot,
        ops: impl Iterator<Item = &'a Timed> + Clone,
    ) -> io::Result<Option<Suspect>> {
        let key = self.keys.at(slot);
        let number = key.number;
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
        if order.is_waiting(self.shared.watermark) {
            self.waiting.push(slot);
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
        self.keys.iter().filter(move |(_, key)| key.is_unread(healed)).map(|(_, key)| key.number)
    }

    /// Counts the keys that were followed to the end, after the last [`advance`](Self::advance). Returns
    /// the others too, each with its number of operations.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Findings, Vec<(u64, u32)>)> {
        for timed in std::mem::take(&mut self.arrivals) {
            self.only_count(&timed);
        }
        self.findings.unread = self.unread(questions.healed).count() as u64;
        self.findings.seen =
            questions.intervals.iter().map(|&interval| self.activity.within(interval)).collect();
        self.findings.writes = self.shared.writes;
        self.evidence.flush()?;

        let mut others = Vec::new();
        for key in self.keys.into_states() {
            let number = key.number;
            match key.order {
                Some(_) if self.shared.watermark < Moment::NEVER => {
                    self.findings
                        .tally
                        .skip(UnknownKey { key: key_name(number), reason: BEHIND_A_GAP.into() });
                }
                order => match order.and_then(KeyOrder::finish) {
                    Some(proof) => self.findings.tally.pass(proof),
                    None => others.push((number, key.operations)),
                },
            }
        }
        Ok((self.findings, others))
    }
}

#[cfg(test)]
mod tests;
