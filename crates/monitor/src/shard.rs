//! One share of the keys, taken a round at a time: whatever began between two watermarks.

use std::io::{self, Write};

use history::{Call, Moment, Op, Outcome, Reply, Skew, Time, evidence};
use record::{Timed, key_name};
use rustc_hash::FxHashMap;
use verdict::UnknownKey;

use crate::activity::Activity;
use crate::follow::{Pending, Setting, Stuck, Thread};
use crate::inquiry::Suspect;
use crate::{Brief, Findings, Questions, Writes};

pub(crate) const BEHIND_A_GAP: &str = "the record has a gap, and what is missing may belong to this key";

#[cfg(test)]
mod tests;

pub(crate) struct Shard<W> {
    brief: Brief,
    keys: FxHashMap<u64, Key>,
    /// Operations that began after the watermark, or came after the last round.
    arrivals: Vec<Timed>,
    /// Keys to look at in the next round, even if nothing arrives for them.
    waiting: Vec<u64>,
    /// The watermark will never pass this.
    gap: Moment,
    setting: Setting,
    activity: Activity,
    findings: Findings,
    evidence: W,
}

struct Key {
    /// `None` once the key is the inquiry's.
    thread: Option<Thread>,
    operations: u32,
    has_evidence: bool,
    /// When the last acknowledged write was certainly over, if the key may have been written at all.
    written: i64,
    /// When the last final read can have begun.
    read_back: i64,
}

/// An arrival's place in a round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    key: u64,
    earliest: i64,
    /// `None` only brings a waiting key up.
    arrival: Option<u32>,
}

impl<W: Write> Shard<W> {
    pub fn new(brief: Brief, evidence: W) -> Shard<W> {
        let setting = Setting {
            model: brief.model,
            limits: brief.limits(),
            watermark: Moment::DAWN,
            pending: Pending::default(),
            writes: Writes::default(),
            placed: Vec::new(),
        };
        Shard {
            brief,
            keys: FxHashMap::default(),
            arrivals: Vec::new(),
            waiting: Vec::new(),
            gap: Moment::NEVER,
            setting,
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
            self.findings
                .cover(op.start, if let Outcome::Ok { end, .. } = op.outcome { end } else { op.start });
            if !timed.is_final {
                self.activity.note(op);
            }
        }
        if op.earliest() < self.gap {
            self.arrivals.push(timed);
        } else {
            self.keys.entry(timed.key).or_insert_with(|| Key::new(&self.brief)).note(&timed);
        }
    }

    /// Says that operations are missing, all of which began after `gap`.
    pub fn halt_at(&mut self, gap: Moment) {
        self.gap = self.gap.min(gap);
    }

    /// Certifies what it can, given that every operation that began before `watermark` has been added.
    /// Returns the keys that it can follow no further.
    pub fn advance(&mut self, watermark: Moment) -> io::Result<Vec<Suspect>> {
        let watermark = watermark.min(self.gap);
        if watermark <= self.setting.watermark {
            return Ok(Vec::new());
        }
        self.setting.watermark = watermark;
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let mut suspects = Vec::new();
        for turns in self.turns(&arrivals).chunk_by(|one, next| one.key == next.key) {
            let ops = turns.iter().filter_map(|turn| Some(&arrivals[turn.arrival? as usize]));
            suspects.extend(self.follow(turns[0].key, ops)?);
        }
        arrivals.retain(|timed| timed.op.earliest() >= watermark);
        self.arrivals = arrivals;
        Ok(suspects)
    }

    fn turns(&mut self, arrivals: &[Timed]) -> Vec<Turn> {
        let watermark = self.setting.watermark;
        if watermark == Moment::NEVER {
            let open = self
                .keys
                .iter()
                .filter(|(_, key)| key.thread.as_ref().map_or(0, Thread::open_operations) > 0);
            self.waiting.extend(open.map(|(&number, _)| number));
        }
        let mut turns = Vec::with_capacity(arrivals.len() + self.waiting.len());
        turns.extend(self.waiting.drain(..).map(|key| Turn { key, earliest: 0, arrival: None }));
        let due = (0..).zip(arrivals).filter(|(_, timed)| timed.op.earliest() < watermark);
        turns.extend(due.map(|(at, timed)| Turn {
            key: timed.key,
            earliest: nanos(timed.op.earliest()),
            arrival: Some(at),
        }));
        turns.sort_unstable_by_key(|turn| (turn.key, turn.earliest));
        turns
    }

    fn follow<'a>(
        &mut self,
        number: u64,
        ops: impl Iterator<Item = &'a Timed> + Clone,
    ) -> io::Result<Option<Suspect>> {
        let key = self.keys.entry(number).or_insert_with(|| Key::new(&self.brief));
        ops.clone().for_each(|timed| key.note(timed));
        let Some(thread) = &mut key.thread else { return Ok(None) };

        self.setting.placed.clear();
        if let Err(Stuck(clue)) = thread.extend(number, ops.map(|timed| &timed.op), &mut self.setting) {
            key.thread = None;
            return Ok(Some(Suspect {
                key: number,
                operations: key.operations,
                since: self.setting.watermark,
                clue,
            }));
        }
        if thread.is_waiting(self.setting.watermark) {
            self.waiting.push(number);
        }
        if self.brief.keep_certificates && !(key.has_evidence && self.setting.placed.is_empty()) {
            evidence::write_ids(&mut self.evidence, &key_name(number), &self.setting.placed)?;
            key.has_evidence = true;
        }
        Ok(None)
    }

    pub fn operations(&self) -> u64 {
        self.findings.tally.operations()
    }

    /// The keys that may have been written, and that nothing has read since then and since `healed`.
    pub fn unread(&self, healed: Option<Time>) -> impl Iterator<Item = u64> {
        let healed = healed.map_or(i64::MAX, |at| nanos(at.latest(Skew(0))));
        let is_unread =
            move |key: &Key| key.written != Key::UNWRITTEN && key.read_back <= key.written.max(healed);
        self.keys.iter().filter(move |(_, key)| is_unread(key)).map(|(&number, _)| number)
    }

    /// Counts the keys that were followed to the end, after the last [`advance`](Self::advance). Returns
    /// the others too, each with its number of operations.
    pub fn conclude(mut self, questions: &Questions) -> io::Result<(Findings, Vec<(u64, u32)>)> {
        for timed in std::mem::take(&mut self.arrivals) {
            self.keys.entry(timed.key).or_insert_with(|| Key::new(&self.brief)).note(&timed);
        }
        self.findings.unread = self.unread(questions.healed).count() as u64;
        self.findings.seen =
            questions.stretches.iter().map(|&stretch| self.activity.within(stretch)).collect();
        self.findings.writes = self.setting.writes;
        self.evidence.flush()?;

        let mut others = Vec::new();
        for (number, key) in self.keys {
            match key.thread {
                Some(_) if self.setting.watermark < Moment::NEVER => {
                    self.findings
                        .tally
                        .skip(UnknownKey { key: key_name(number), reason: BEHIND_A_GAP.into() });
                }
                thread => match thread.and_then(Thread::finish) {
                    Some(proof) => self.findings.tally.pass(proof),
                    None => others.push((number, key.operations)),
                },
            }
        }
        Ok((self.findings, others))
    }
}

impl Key {
    const UNWRITTEN: i64 = i64::MIN;

    fn new(brief: &Brief) -> Key {
        let thread = Thread::new(brief.model);
        Key { thread, operations: 0, has_evidence: false, written: Key::UNWRITTEN, read_back: i64::MIN }
    }

    fn note(&mut self, Timed { op, is_final, .. }: &Timed) {
        self.operations = self.operations.saturating_add(1);
        match op {
            Op { call: Call::Read, .. } if *is_final && op.is_ok() => {
                self.read_back = self.read_back.max(nanos(op.earliest()));
            }
            Op { call: Call::Read | Call::Enqueue(_) | Call::Dequeue, .. } => {}
            Op { outcome: Outcome::Failed | Outcome::Ok { reply: Reply::Refused(_), .. }, .. } => {}
            Op { outcome: Outcome::Unknown, .. } => self.written = self.written.max(Key::UNWRITTEN + 1),
            Op { outcome: Outcome::Ok { .. }, .. } => self.written = self.written.max(nanos(op.latest())),
        }
    }
}

/// Half the size, for what is kept for each of millions of keys. A run's times are far from the limits.
fn nanos(moment: Moment) -> i64 {
    moment.0.clamp(i128::from(Key::UNWRITTEN) + 1, i64::MAX.into()) as i64
}
