//! Prometheus's text format, for a run that is under way and for one that has ended.
//!
//! A page is built afresh from a snapshot each time, so no series outlives what it described.

use prometheus::{Gauge, GaugeVec, IntCounterVec, Opts, Registry, Result, TextEncoder};
use results::{Phase, Status, StoreFailureKind};
use verdict::{KeyCounts, RunResult, Verdict};

use crate::summary::Subject;

const VERDICTS: [Verdict; 6] = [
    Verdict::Pass,
    Verdict::Violation,
    Verdict::Unknown,
    Verdict::Incomplete,
    Verdict::Invalid,
    Verdict::StoreFailure,
];

const PHASES: [Phase; 8] = [
    Phase::Starting,
    Phase::Loading,
    Phase::Healing,
    Phase::Reading,
    Phase::Checking,
    Phase::Saving,
    Phase::Replacing,
    Phase::Done,
];

pub fn of_verdicts(subjects: &[Subject]) -> Result<String> {
    let registry = Registry::new();
    for &Subject { name, variant, run_verdict, run } in subjects {
        let page = Page { registry: &registry, plan: name, variant };
        let verdicts =
            VERDICTS.map(|verdict| (verdict.to_string(), f64::from(verdict == run_verdict.verdict())));
        page.gauges(
            "verdict",
            "1 for the verdict that was reached, and 0 for the rest.",
            "verdict",
            verdicts,
        )?;
        let KeyCounts { passed, violated, unknown, .. } = run_verdict.keys();
        let keys = [("passed", passed as f64), ("violated", violated as f64), ("unknown", unknown as f64)];
        page.gauges("keys", "Keys, by what was decided of them.", "state", keys)?;
        page.gauge("checked_operations", "Operations in the history.", run_verdict.operations() as f64)?;
        run.map(|result| page.figures(result)).transpose()?;
    }
    TextEncoder.encode_to_string(&registry.gather())
}

pub fn of_progress(plan: &str, status: &Status) -> Result<String> {
    let registry = Registry::new();
    Page { registry: &registry, plan, variant: "" }.progress(status)?;
    TextEncoder.encode_to_string(&registry.gather())
}

/// The series of one run.
struct Page<'a> {
    registry: &'a Registry,
    plan: &'a str,
    variant: &'a str,
}

impl Page<'_> {
    fn progress(&self, status: &Status) -> Result<()> {
        let phases = PHASES.map(|phase| (phase.to_string(), f64::from(phase == status.phase)));
        self.gauges("phase", "1 for the phase that the run is in, and 0 for the rest.", "phase", phases)?;
        self.outcomes(status.counts.ok, status.counts.failed, status.counts.unknown)?;
        self.gauge("load_seconds", "How long the load has run.", status.elapsed.as_secs_f64())?;
        self.gauge(
            "faults_in_force",
            "Faults that are not yet healed.",
            status.faults_in_force.len() as f64,
        )?;
        self.gauge("violated_keys", "Keys with a confirmed witness so far.", status.violated_keys as f64)?;
        self.gauge(
            "store_failures_seen",
            "Crashes and missed recoveries so far.",
            status.store_failures as f64,
        )?;
        let can_pass = status.cannot_pass.is_none() && status.violated_keys == 0;
        self.gauge("can_pass", "0 once the run can no longer pass.", can_pass.into())?;
        let wait = status.record_wait_longest.as_secs_f64();
        self.gauge("longest_record_wait_seconds", "The longest that a start waited to be recorded.", wait)?;
        status.checking_lag.map_or(Ok(()), |lag| {
            self.gauge("checking_lag_seconds", "How far the slowest checker is behind.", lag.as_secs_f64())
        })
    }

    fn figures(&self, result: &RunResult) -> Result<()> {
        let RunResult { run, record, clock, load, timing, cost, .. } = result;
        self.outcomes(load.ok, load.failed, load.unknown)?;
        let tally =
            |confirmed| result.attempted_faults().filter(|fault| fault.confirmed == confirmed).count() as f64;
        let faults = [("confirmed", tally(true)), ("unconfirmed", tally(false))];
        self.gauges("faults", "Planned faults, by what their probes saw.", "state", faults)?;
        let failures = [
            StoreFailureKind::Crash,
            StoreFailureKind::NoRecovery,
            StoreFailureKind::Check,
            StoreFailureKind::Latency,
            StoreFailureKind::SlowRecovery,
            StoreFailureKind::FirstStart,
        ]
        .map(|kind| {
            (
                kind.to_string(),
                result.store_failures.iter().filter(|failure| failure.kind == kind).count() as f64,
            )
        });
        self.gauges("store_failures", "Crashes, missed limits and failed checks.", "kind", failures)?;

        let began = humantime::parse_rfc3339(&run.began).ok();
        let began = began.and_then(|began| began.duration_since(std::time::UNIX_EPOCH).ok());
        let figures = [
            (
                "fault_retries",
                "Attempts at faults that did not count.",
                Some(result.earlier_attempts().count() as f64),
            ),
            ("start_time_seconds", "When the run began.", began.map(|since| since.as_secs_f64())),
            ("load_seconds", "How long the load has run.", Some(load.seconds)),
            ("median_operations_per_second", "Of the load.", Some(load.median_ops_per_s as f64)),
            ("record_gaps", "Gaps in the record.", Some(record.gaps.len() as f64)),
            (
                "max_skew_seconds",
                "The widest bound on any operation's times.",
                Some(clock.max_skew_ns as f64 / 1e9),
            ),
            (
                "first_violation_seconds",
                "From the first operation to the first witness.",
                timing.first_violation_s,
            ),
            ("verdict_wait_seconds", "From the last operation to the verdict.", Some(timing.verdict_wait_s)),
            ("tester_cpu_seconds", "Used by every process but the store's.", Some(cost.tester_cpu_s)),
        ];
        figures
            .into_iter()
            .try_for_each(|(name, help, value)| value.map_or(Ok(()), |value| self.gauge(name, help, value)))
    }

    fn outcomes(&self, ok: u64, failed: u64, unknown: u64) -> Result<()> {
        let counters =
            IntCounterVec::new(self.options("operations_total", "Operations, by outcome."), &["outcome"])?;
        for (outcome, total) in [("ok", ok), ("failed", failed), ("unknown", unknown)] {
            counters.with_label_values(&[outcome]).inc_by(total);
        }
        self.registry.register(Box::new(counters))
    }

    fn gauge(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let gauge = Gauge::with_opts(self.options(name, help))?;
        gauge.set(value);
        self.registry.register(Box::new(gauge))
    }

    fn gauges(
        &self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (impl AsRef<str>, f64)>,
    ) -> Result<()> {
        let gauges = GaugeVec::new(self.options(name, help), &[label])?;
        for (which, value) in values {
            gauges.with_label_values(&[which.as_ref()]).set(value);
        }
        self.registry.register(Box::new(gauges))
    }

    fn options(&self, name: &str, help: &str) -> Opts {
        let options = Opts::new(name, help).namespace("faultline").const_label("plan", self.plan);
        if self.variant.is_empty() { options } else { options.const_label("variant", self.variant) }
    }
}
