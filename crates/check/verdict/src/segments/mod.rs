//! A run whose cluster was replaced after an incident.
//!
//! A *segment* is one load on one cluster, with a record, a journal, certificates and a result of its own. So no key, model
//! or rule ever sees two clusters. A segment that a [`Harm`] ended must meet every rule up to the harm, and have its
//! final reads. If it had any shortfall by then, its time does not count. By itself it is always `invalid`, since it was
//! cut short (`harmed`). The run's last segment carries out the whole plan for the time that is left, and its result takes
//! on every reason of the earlier ones that is no shortfall ([`join`]).

mod ended;
mod harmed;
mod join;

use std::time::Duration;

use history::Time;
use plan::Plan;
use results::Harm;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(crate) use self::harmed::cut_short;
pub use self::join::join;
use crate::{Facts, Latencies, Reason, RunResult};

/// A run with more incidents than this has a cause that no fresh cluster cures.
pub const MAX_SEGMENTS: usize = 10;
/// A fresh cluster is loaded for at least this long, or for the plan's whole duration, so that every operation has its turn.
const MIN_DURATION: Duration = Duration::from_secs(20);

/// A segment that an incident ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct SegmentReport {
    /// When its load began.
    pub start: Time,
    pub harm: Harm,
    /// How much of its load counts towards the plan's duration.
    pub counted_ns: u64,
    /// For how long its load was suspended, which neither counts nor comes out of `tester.max_extension`.
    #[serde(default)]
    pub suspended_ns: u64,
    /// How it fell short of the plan before the incident. If it did, none of its load counts.
    pub shortfall: Option<String>,
    /// Its operations that count towards the sample which a limit on latency needs.
    #[serde(default)]
    pub latencies: Latencies,
}

/// What a run knows of an earlier segment even if that segment's folder is lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierSegment {
    pub report: SegmentReport,
    /// For how long its load was meant to last.
    pub planned: Duration,
    /// Its plan's `tester.max_extension`.
    pub max_extension: Duration,
    /// Its [lasting reasons](RunResult::lasting_reasons).
    pub reasons: Vec<Reason>,
    /// The BLAKE3 hash of its `result.json`, which tells its folder from what a replaced controller left.
    pub digest: String,
}

impl SegmentReport {
    pub fn counted(&self) -> Duration {
        Duration::from_nanos(self.counted_ns)
    }

    /// The part of its time that was not lost.
    pub fn as_planned(&self) -> Duration {
        self.counted() + Duration::from_nanos(self.suspended_ns)
    }
}

impl RunResult {
    /// The reasons of one segment's result that no later segment can make up for.
    pub fn lasting_reasons(&self) -> Vec<Reason> {
        self.run_verdict.reasons().iter().filter(|reason| !reason.is_shortfall()).cloned().collect()
    }
}

impl Facts {
    /// The plan with the duration of the whole run.
    pub fn whole_plan(&self) -> Plan {
        let mut plan = self.plan.clone();
        if let Some(first) = self.earlier.first() {
            (plan.workload.duration, plan.tester.max_extension) = (first.planned, first.max_extension);
        }
        plan
    }
}

/// The plan for the segment that follows the `earlier` ones, of which the last ended at that `time`. `plan` is that of any
/// of them.
pub fn next_plan(plan: &Plan, earlier: &[EarlierSegment], time: Time) -> Plan {
    let mut plan = plan.clone();
    let Some(first) = earlier.first() else { return plan };
    let counted = earlier.iter().map(|segment| segment.report.counted()).sum();
    let (left, least) =
        (first.planned.saturating_sub(counted), MIN_DURATION.max(plan.faults.least_duration()));
    plan.workload.duration = Duration::from_secs(left.as_secs() + 1).max(least).min(first.planned);
    let lost = time_lost(earlier.iter().map(|segment| &segment.report), time);
    plan.tester.max_extension = Duration::from_secs(first.max_extension.saturating_sub(lost).as_secs());
    plan
}

/// How much of the time from the start of these `segments` `until` then was lost.
pub fn time_lost<'a>(segments: impl Iterator<Item = &'a SegmentReport> + Clone, until: Time) -> Duration {
    let start = segments.clone().next().map_or(until, |first| first.start);
    until.since(start).saturating_sub(segments.map(SegmentReport::as_planned).sum())
}
