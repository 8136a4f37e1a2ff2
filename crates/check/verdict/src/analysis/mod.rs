//! The analysis of a run's record: what its operations show, without the controller's facts.

mod compactions;
mod questions;
mod series;
mod service;

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Counts, Model, Op, Time};
use plan::{HomeKeys, Plan};
use record::Summary;
use results::Payloads;
use results::obligations::Classifier;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Facts, Tally, ToleratedAnomalies};

pub use self::compactions::Compactions;
pub use self::questions::{Attempts, Coverage, CoverageQuestions, Questions};
pub use self::series::{Point, Series};
pub use self::service::{ServiceAnswers, Wait};

/// How to check a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckConfig {
    pub model: Model,
    /// Whether the plan makes every key that it can a home key.
    pub all_keys_are_home_keys: bool,
    pub key_timeout: Duration,
    pub key_memory: u64,
    pub keep_certificates: bool,
    /// Whether a violated key is searched for anomalies of other kinds, which a known one would hide.
    pub searches_violated_keys: bool,
    /// How long the load was meant to last, which decides how finely it is charted.
    pub duration: Duration,
    /// How long a driver waited for each answer.
    pub timeout: Duration,
    /// The sizes of the run's values.
    pub payloads: Payloads,
}

impl CheckConfig {
    pub fn of(plan: &Plan) -> CheckConfig {
        CheckConfig {
            model: plan.checked_model(),
            all_keys_are_home_keys: plan.tester.home_keys == HomeKeys::All,
            key_timeout: plan.tester.key_timeout,
            key_memory: plan.tester.key_memory.as_u64(),
            keep_certificates: plan.tester.keep_certificates,
            searches_violated_keys: plan.tester.search_violated_keys
                || plan
                    .known_failures
                    .iter()
                    .any(|known| known.signature.split('/').next() == Some(plan.workload.model.name())),
            duration: plan.workload.duration,
            timeout: plan.workload.timeout,
            payloads: Payloads::of(&plan.workload),
        }
    }

    /// How to check a run that has ended.
    pub fn after(facts: &Facts) -> CheckConfig {
        CheckConfig { model: facts.checked_model(), ..CheckConfig::of(&facts.plan) }
    }

    /// Whether a key with so many operations may be held whole.
    pub fn fits(&self, operations: u32) -> bool {
        u64::from(operations) * size_of::<Op>() as u64 <= self.key_memory
    }

    pub fn classifier(&self) -> Classifier {
        Classifier::new(self.model, self.payloads)
    }

    pub fn limits(&self) -> checker::Limits {
        checker::Limits { time: self.key_timeout, memory: self.key_memory as usize }
    }
}

/// The analysis of one share of the keys, or of all of them once the shares are [merged](Self::merge).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Analysis {
    pub tally: Tally,
    /// Every stream of the record, whichever keys it touched.
    pub streams: Vec<Summary>,
    pub series: Series,
    /// For each of [`Questions::intervals`], whether a request of the load was outstanding in it.
    #[serde(default)]
    pub had_request: Vec<bool>,
    /// For each of [`Questions::faults`], whether an [audited](Writes::audited) message waited through all of it.
    pub audited_through: Vec<bool>,
    #[serde(default)]
    pub coverage: Coverage,
    #[serde(default)]
    pub service: ServiceAnswers,
    /// Those of the [unrecorded values](crate::unrecorded_values) that no operation sent to where they were read. `None`
    /// unless they have been looked for in a whole record, which no share does.
    #[serde(skip)]
    pub never_sent: Option<BTreeSet<record::UnrecordedValue>>,
    /// Those of [`Questions::drained_at`] that have since delivered every message which was acknowledged before that drain.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub delivered_late: BTreeSet<u64>,
    /// How many keys lack a final read.
    pub unread: u64,
    pub writes: Writes,
    pub tolerated_anomalies: ToleratedAnomalies,
    /// A group model's counters, for all operations and for the operations that began within one of
    /// [`Questions::faults`].
    #[serde(default)]
    pub counts: Counts,
    #[serde(default)]
    pub counts_during_faults: Counts,
    /// The first start and the last start or end.
    pub span: Option<(Time, Time)>,
}

/// How many acknowledged writes there were, and for how many a loss could have been detected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Writes {
    pub acknowledged: u64,
    /// Writes that were overwritten before anything saw them. The loss of one of these can't be detected.
    pub unobserved: u64,
    /// Writes that are gone, where only an operation with an unknown outcome explains that. The store may have lost
    /// them.
    #[serde(default)]
    pub excused: u64,
    /// At least this many writes are gone with no explanation. A register that lost any counts as one.
    #[serde(default)]
    pub lost: u64,
    /// Messages that were delivered before their FIFO queue had any unknown dequeue, which could excuse a loss.
    #[serde(default)]
    pub audited: u64,
}

impl std::ops::AddAssign for Writes {
    fn add_assign(&mut self, other: Writes) {
        self.acknowledged += other.acknowledged;
        self.unobserved += other.unobserved;
        self.lost += other.lost;
        self.excused += other.excused;
        self.audited += other.audited;
    }
}

impl Analysis {
    /// The analysis of an empty record.
    pub fn none(check_config: &CheckConfig, questions: &Questions) -> Analysis {
        Analysis {
            tally: Tally::default(),
            streams: Vec::new(),
            series: Series::for_run_of(check_config.duration),
            had_request: vec![false; questions.intervals.len()],
            audited_through: vec![false; questions.faults.len()],
            coverage: Coverage::default(),
            service: ServiceAnswers::default(),
            never_sent: None,
            delivered_late: BTreeSet::new(),
            unread: 0,
            writes: Writes::default(),
            tolerated_anomalies: ToleratedAnomalies::default(),
            counts: Counts::default(),
            counts_during_faults: Counts::default(),
            span: None,
        }
    }

    /// Adds the analysis of another share.
    pub fn merge(&mut self, other: Analysis) {
        self.tally.merge(other.tally);
        for summary in other.streams {
            // Two checkers differ on a stream only if it was damaged between their readings of it.
            match self.streams.iter_mut().find(|known| known.stream == summary.stream) {
                Some(known) if summary.gap.is_some() => *known = summary,
                Some(_) => {}
                None => self.streams.push(summary),
            }
        }
        self.series.merge(&other.series);
        for (had_request, more) in self.had_request.iter_mut().zip(other.had_request) {
            *had_request |= more;
        }
        for (audited, more) in self.audited_through.iter_mut().zip(other.audited_through) {
            *audited |= more;
        }
        self.coverage.merge(other.coverage);
        self.service.merge(other.service);
        self.delivered_late.extend(other.delivered_late);
        self.unread += other.unread;
        self.writes += other.writes;
        self.tolerated_anomalies += other.tolerated_anomalies;
        self.counts += &other.counts;
        self.counts_during_faults += &other.counts_during_faults;
        if let Some((first, last)) = other.span {
            self.cover(first, last);
        }
    }

    /// Why the model's own rules make the run invalid.
    pub fn model_reasons(
        &self,
        model: Model,
        had_faults: bool,
        was_stopped: bool,
    ) -> Vec<history::InvalidReason> {
        let (counts, during_faults) = (&self.counts, had_faults.then_some(&self.counts_during_faults));
        let missing = model.missing_counts(counts, during_faults).into_iter();
        let anomalies =
            checker::invalid_reasons(model, &checker::Coverage { counts, is_run: true, was_stopped });
        missing.map(|count| history::InvalidReason::shortfall(count.lack)).chain(anomalies).collect()
    }

    pub fn cover(&mut self, first: Time, last: Time) {
        let (from, until) = self.span.get_or_insert((first, last));
        (from.0, until.0) = (from.0.min(first.0), until.0.max(last.0));
    }
}
