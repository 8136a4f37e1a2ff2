//! Checks every key of a history, in parallel.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};

use anyhow::Context;
use checker::ToleratedAnomalies;
use history::{Bucket, Counts, Groups, Header, KeyHistory, Moment, Op, Skew, Time, evidence};
use parking_lot::Mutex;
use rayon::prelude::*;
use verdict::{Tally, UnknownKey};

use crate::KeyVerdict;
use crate::batch::Limits;
use crate::batch::budget::{Attempts, Budget};

/// Operations that wait to be checked, in memory or on disk.
pub struct KeyBatch {
    limits: Limits,
    pub(crate) ops: Groups<Op>,
}

/// The inputs to the check of a [`KeyBatch`], and where its evidence goes.
pub struct BatchContext<'a> {
    pub header: &'a Header,
    /// Whether every queue was drained.
    pub drained: bool,
    /// As [`history::Summary::last_drains`].
    pub last_drains: &'a BTreeMap<String, Time>,
    /// As [`history::Caveats::ambiguous_keys`].
    pub ambiguous_keys: &'a BTreeMap<String, String>,
    /// If the history has a gap, a moment after which every missing operation began:
    /// [`Moment::BEGINNING`] if nothing is known. No key can then pass, and only a witness that ended before
    /// that moment counts.
    pub gap: Option<Moment>,
    pub evidence: Option<File>,
    /// Called with the number of operations that have been checked since the last call.
    pub progress: &'a (dyn Fn(u64) + Sync),
}

pub struct Totals {
    pub tally: Tally,
    pub tolerated_anomalies: ToleratedAnomalies,
    pub counts: Counts,
    pub max_skew: Skew,
}

impl KeyBatch {
    pub fn new(limits: Limits) -> KeyBatch {
        KeyBatch { limits, ops: Groups::new(limits.quarter()) }
    }

    pub fn add(&mut self, key: &str, op: &Op) -> io::Result<()> {
        self.ops.add(key, op)
    }

    /// Fails with a [`history::RepeatedValue`] if a value that must be unique is not.
    pub fn check(self, mut context: BatchContext) -> anyhow::Result<Totals> {
        let workers = Workers {
            limits: self.limits,
            attempts: Attempts::new(self.limits, rayon::current_num_threads()),
            open_buckets: Budget::new(self.limits.quarter()),
            evidence: context.evidence.take().map(Mutex::new),
            context,
        };
        let buckets = self.ops.into_buckets().into_iter().par_bridge();
        let mut totals = buckets
            .map(|bucket| workers.bucket(bucket))
            .try_reduce(|| Totals::new(&self.limits), |a, b| Ok(a.merged(b)))?;
        totals.tally.trim();
        Ok(totals)
    }
}

/// The state that the threads share.
struct Workers<'a> {
    limits: Limits,
    context: BatchContext<'a>,
    attempts: Attempts,
    open_buckets: Budget,
    evidence: Option<Mutex<File>>,
}

impl Workers<'_> {
    fn bucket(&self, bucket: Bucket<Op>) -> anyhow::Result<Totals> {
        let _reservation = self.open_buckets.reserve(bucket.footprint());
        let operations = bucket.items() as u64;
        let mut totals = Totals::new(&self.limits);
        let mut bytes = Vec::new();
        let mut evidence = evidence::Writer::new(&mut bytes);
        bucket.visit(|key, ops| self.key(key, ops, &mut totals, &mut evidence))?;
        evidence.flush()?;

        if let Some(file) = &self.evidence {
            let mut file = file.lock();
            file.write_all(&bytes).context("could not write the evidence")?;
        }
        (self.context.progress)(operations);
        Ok(totals)
    }

    fn key(
        &self,
        key: &str,
        ops: &[Op],
        totals: &mut Totals,
        evidence: &mut evidence::Writer<impl Write>,
    ) -> anyhow::Result<()> {
        if let Some(repeated) = history::repeated_value(ops) {
            return Err(repeated.into());
        }
        let BatchContext { header, drained, gap, .. } = self.context;
        let history = KeyHistory { model: header.model, drained: drained && gap.is_none(), ops };
        totals.count(history);

        let key_verdict = match gap {
            None => Some(self.decide(key, history)),
            Some(Moment::BEGINNING) => None,
            Some(gap) => {
                Some(self.attempts.decide(history)).filter(|key_verdict| key_verdict.is_violated_before(gap))
            }
        };
        let Some(key_verdict) = key_verdict else {
            let reason = "the history has a gap, and what is missing may belong to this key".to_owned();
            totals.tally.skip(UnknownKey { key: key.to_owned(), reason });
            return Ok(());
        };
        if self.evidence.is_some() {
            key_verdict.write_evidence(evidence, key, ops)?;
        }
        key_verdict.enter(&mut totals.tally, header, key);
        Ok(())
    }

    /// In a file that was not drained in the end, a message is still lost if a drain followed its enqueue.
    fn decide(&self, key: &str, history: KeyHistory) -> KeyVerdict {
        let key_verdict = self.attempts.decide(history);
        if let (KeyVerdict::Violated { .. }, Some(why)) = (&key_verdict, self.context.ambiguous_keys.get(key))
        {
            return KeyVerdict::Unknown { reason: why.clone() };
        }
        let may_hide_a_loss = history.model.properties().redelivers && !history.drained;
        let drain = self.context.last_drains.get(key).filter(|_| may_hide_a_loss);
        let (KeyVerdict::Passed { .. }, Some(drain)) = (&key_verdict, drain) else { return key_verdict };
        let ops = crate::key_verdict::owed_to_a_drain(history.ops, *drain);
        self.attempts.decide(KeyHistory { drained: true, ops: &ops, ..history })
    }
}

impl Totals {
    fn new(limits: &Limits) -> Totals {
        Totals {
            tally: Tally::listing(limits.violations),
            tolerated_anomalies: ToleratedAnomalies::default(),
            counts: Counts::default(),
            max_skew: Skew(0),
        }
    }

    fn count(&mut self, history: KeyHistory) {
        self.tally.count(history.ops);
        self.max_skew = history.ops.iter().map(|op| op.skew).fold(self.max_skew, Skew::max);
        history.ops.iter().for_each(|op| op.count(&mut self.counts));
        checker::count(history, &mut self.counts);
        if history.model.properties().redelivers {
            self.tolerated_anomalies += checker::tolerated_anomalies(history.ops);
        }
    }

    fn merged(mut self, other: Totals) -> Totals {
        self.tally.merge(other.tally);
        self.tolerated_anomalies += other.tolerated_anomalies;
        self.counts += &other.counts;
        self.max_skew = self.max_skew.max(other.max_skew);
        self
    }
}
