//! One share of the keys. It holds every operation until the record ends, and then judges each key.

use std::io::{self, Write};

use history::{Call, Header, KeyHistory, Model, Moment, Op, Outcome, Reply, Skew, Time};
use judge::{Liberties, Ruling};
use record::{Summary, Timed};
use rustc_hash::FxHashMap;
use verdict::UnknownKey;

use crate::activity::Activity;
use crate::{Brief, Findings, Questions};

pub(crate) struct Shard {
    brief: Brief,
    keys: FxHashMap<u64, Key>,
    activity: Activity,
    findings: Findings,
}

struct Key {
    ops: Vec<Op>,
    may_be_written: bool,
    /// When the last acknowledged write was certainly over.
    written: Moment,
    /// When the last final read can have begun.
    read_back: Moment,
}

impl Key {
    fn is_unread(&self, healed: Option<Time>) -> bool {
        let healed = healed.map_or(Moment::NEVER, |at| at.latest(Skew(0)));
        self.may_be_written && self.read_back <= self.written.max(healed)
    }
}

impl Shard {
    pub fn new(brief: Brief) -> Shard {
        let findings = Findings::none(&brief, &Questions::default());
        Shard { brief, keys: FxHashMap::default(), activity: Activity::default(), findings }
    }

    pub fn add(&mut self, Timed { key, op, is_final, orphan }: Timed) {
        self.findings.tally.count(std::slice::from_ref(&op));
        if !orphan {
            let end = if let Outcome::Ok { end, .. } = op.outcome { end } else { op.start };
            self.findings.cover(op.start, end);
        }
        self.findings.series.note(&op);
        if !is_final && !orphan {
            self.activity.note(&op);
        }
        let key = self.keys.entry(key).or_insert_with(|| Key {
            ops: Vec::new(),
            may_be_written: false,
            written: Moment::DAWN,
            read_back: Moment::DAWN,
        });
        match (&op.call, &op.outcome) {
            (Call::Read, Outcome::Ok { .. }) if is_final => key.read_back = key.read_back.max(op.earliest()),
            (Call::Read | Call::Dequeue | Call::Enqueue(_), _) | (_, Outcome::Failed) => {}
            (_, Outcome::Ok { reply: Reply::Refused(_), .. }) => {}
            (_, Outcome::Ok { .. }) => {
                (key.may_be_written, key.written) = (true, key.written.max(op.latest()))
            }
            (_, Outcome::Unknown) => key.may_be_written = true,
        }
        key.ops.push(op);
    }

    pub fn operations(&self) -> u64 {
        self.findings.tally.operations()
    }

    pub fn unread(&self, healed: Option<Time>) -> impl Iterator<Item = u64> {
        self.keys.iter().filter(move |(_, key)| key.is_unread(healed)).map(|(&number, _)| number)
    }

    pub fn conclude(
        mut self,
        streams: Vec<Summary>,
        whole: bool,
        questions: &Questions,
        out: &mut impl Write,
    ) -> io::Result<Findings> {
        self.findings.unread = self.unread(questions.healed).count() as u64;
        self.findings.seen =
            questions.stretches.iter().map(|&stretch| self.activity.within(stretch)).collect();
        let header = Header::of_run(self.brief.model, streams.len() as u32);
        self.findings.streams = streams;
        for (number, key) in std::mem::take(&mut self.keys) {
            let name = format!("k{number}");
            if whole {
                let history = KeyHistory { model: header.model, drained: questions.drained, ops: &key.ops };
                self.judge(name, history, &header, out)?;
            } else {
                self.findings.tally.skip(UnknownKey { key: name, reason: "the record has a gap".into() });
            }
        }
        out.flush()?;
        Ok(self.findings)
    }

    fn judge(
        &mut self,
        key: String,
        history: KeyHistory,
        header: &Header,
        out: &mut impl Write,
    ) -> io::Result<()> {
        if history.model == Model::AtLeastOnceQueue {
            let checker::Liberties { duplicates, reorderings, early_nulls, .. } =
                checker::liberties(history.ops);
            self.findings.liberties.add(Liberties { duplicates, reorderings, early_nulls });
        }
        let ruling = Ruling::on(history, &self.brief.limits());
        if let Ruling::Passed { order, .. } = &ruling {
            self.count_writes(history, order);
        }
        if self.brief.keep_certificates || matches!(ruling, Ruling::Violated { .. }) {
            ruling.write_evidence(out, &key, history.ops)?;
        }
        ruling.enter(&mut self.findings.tally, header, &key);
        Ok(())
    }

    fn count_writes(&mut self, history: KeyHistory, order: &[u32]) {
        let mut unobserved = false;
        for op in order.iter().map(|&index| &history.ops[index as usize]) {
            let overwrites = matches!(op.call, Call::Write(_) | Call::Delete);
            self.findings.writes.unobserved += u64::from(overwrites && unobserved);
            unobserved = matches!(op.reply(), Some(Reply::Done | Reply::Swapped));
            self.findings.writes.acknowledged += u64::from(unobserved);
        }
    }
}
