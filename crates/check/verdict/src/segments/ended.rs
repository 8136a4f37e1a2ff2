//! What the folder of a run that died says of its earlier segments.
//!
//! Such a run's facts may be older than its folder, as after a restore of the coordination store, or may have been moved
//! aside with their segment. An ended segment's own result then stands, whatever the facts list.

use std::collections::BTreeMap;

use history::Time;
use plan::Plan;
use results::Harm;

use super::{EarlierSegment, MAX_SEGMENTS, SegmentReport, next_plan};
use crate::{Facts, RunDir, RunResult};

impl RunDir {
    /// The facts of the run's last segment, with every earlier one that this folder has. If `facts` are those of a segment
    /// that has ended, nothing is known of the last.
    pub fn with_ended_segments(&self, mut facts: Facts) -> Facts {
        let mut last_start = None;
        for (number, result) in self.ended_segments(&facts.run, facts.earlier.len()) {
            let report = result.segments[0].clone();
            let plan = self.segment(number).saved_facts().map_or_else(|_| facts.plan.clone(), |own| own.plan);
            facts.earlier.resize(number - 1, EarlierSegment::lost_before(report.start, &plan));
            last_start = Some(report.start);
            facts.earlier.push(EarlierSegment {
                report,
                reasons: result.lasting_reasons(),
                ..EarlierSegment::lost_before(Time(0), &plan)
            });
        }
        match last_start {
            Some(start) if facts.load.is_none_or(|load| load.start.0 <= start.0) => {
                let Facts { ran_as, run, plan, began, machines, earlier, .. } = facts;
                let plan = next_plan(&plan, &earlier, start);
                Facts { ran_as, earlier, ..Facts::new(run, plan, began, machines) }
            }
            _ => facts,
        }
    }

    /// Whether `result` leaves out an earlier segment that this folder has.
    pub fn has_segment_unknown_to(&self, result: &RunResult) -> bool {
        let is_known = |own: &RunResult| result.segments.iter().any(|it| it.start == own.segments[0].start);
        !self.ended_segments(&result.run.id, 0).values().all(is_known)
    }

    /// Whether `result` lacks a failure of an earlier segment that this folder has.
    pub fn has_failure_unknown_to(&self, result: &RunResult) -> bool {
        let mut failures = self.ended_segments(&result.run.id, 0).into_values().flat_map(|own| own.failures);
        failures.any(|failure| result.failures.iter().all(|listed| listed.signature != failure.signature))
    }

    /// The results of the earlier segments of `run` by number, without the first `known`.
    fn ended_segments(&self, run: &str, known: usize) -> BTreeMap<usize, RunResult> {
        let results = (known + 1..MAX_SEGMENTS).filter_map(|it| Some((it, self.segment(it).result().ok()?)));
        results.filter(|(_, result)| result.run.id == run && result.segments.len() == 1).collect()
    }
}

impl EarlierSegment {
    /// A segment that is known only because another followed it, at that `time`.
    fn lost_before(time: Time, plan: &Plan) -> EarlierSegment {
        let harm = Harm { since: time, lost: Default::default(), what: "an incident ended it".into() };
        EarlierSegment {
            report: SegmentReport {
                start: time,
                harm,
                counted_ns: 0,
                suspended_ns: 0,
                shortfall: None,
                latencies: Default::default(),
            },
            planned: plan.workload.duration,
            max_extension: plan.tester.max_extension,
            reasons: Vec::new(),
            digest: String::new(),
        }
    }
}
