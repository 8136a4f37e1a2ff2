//! `result.json`: the verdict of a run, and the figures around it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use history::{Counts, Header, Interval, Model, Skew, Time, thousands};
use plan::{Engine, FaultKind, Vars};
use record::{Gap, Manifest};
use results::StoreFailure;
use results::journal::{Attempt, Coverage, Episode, FaultReport, Incident};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::segments::SegmentReport;
use crate::{Analysis, Event, Facts, Failure, Lead, Load, Point, RunVerdict, ToleratedAnomalies, Writes};

/// The result of a run. Times that are not in seconds are nanoseconds on the run's timeline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RunResult {
    #[serde(flatten)]
    pub run_verdict: RunVerdict,
    pub run: RunReport,
    #[serde(default)]
    pub engine: Engine,
    /// A hash of all that happened in a simulated run. A replay that is identical has the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trace: Option<String>,
    /// Whether a replay of a simulated run's failure was identical, if one was made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeatable: Option<bool>,
    pub record: RecordReport,
    pub faults: Vec<FaultReport>,
    /// Crashes and missed recoveries, earliest first.
    #[serde(default)]
    pub store_failures: Vec<StoreFailure>,
    /// The violations and the store failures, grouped by signature.
    #[serde(default)]
    pub failures: Vec<Failure>,
    /// How those compare with an earlier build's, from `--against`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub against: Option<crate::Against>,
    /// What a simulated run has in place of store failures that lack a control.
    #[serde(default)]
    pub leads: Vec<Lead>,
    /// The store failures behind the `leads`, until their logs have been read.
    #[serde(skip)]
    pub(crate) unattributed_failures: Vec<StoreFailure>,
    /// Faults that were in place and never affected the store, such as a crash point that it did not pass.
    #[serde(default)]
    pub faults_not_reached: Vec<FaultReport>,
    /// Faults that were begun and earn nothing, since their episode misfired or an incident interrupted it.
    #[serde(default)]
    pub faults_not_counted: Vec<FaultReport>,
    /// The kinds that `faults.kinds = "all"` did not include, and why.
    #[serde(default)]
    pub kinds_left_out: BTreeMap<FaultKind, String>,
    #[serde(default)]
    pub coverage: Coverage,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code_coverage: Option<crate::CodeCoverage>,
    /// Whether there are reasons against a pass, and each is a shortfall, such as a saturated machine causes.
    #[serde(default)]
    pub only_lacks_coverage: bool,
    /// Unplanned events that affected the store.
    pub unplanned: Vec<Incident>,
    /// The intervals in which the tester could not test as planned. They earn no coverage.
    #[serde(default)]
    pub incidents: Vec<results::incidents::Incident>,
    /// Failures of the tester that the run survived.
    pub events: Vec<Event>,
    pub clock: ClockReport,
    pub load: LoadReport,
    pub writes: Writes,
    /// The duplicates and reorderings that were tolerated. Only for at-least-once queues.
    pub deliveries: Option<ToleratedAnomalies>,
    /// A group model's counters, for all operations and for the operations that began while a fault was in force.
    #[serde(default, skip_serializing_if = "Counts::is_empty")]
    pub counts: Counts,
    #[serde(default, skip_serializing_if = "Counts::is_empty")]
    pub counts_during_faults: Counts,
    pub timing: Timing,
    pub cost: CostReport,
    /// The segments that an incident ended, in order. Each but the run's last was followed by a fresh cluster.
    #[serde(default)]
    pub segments: Vec<SegmentReport>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RunReport {
    pub id: String,
    /// The plan's name.
    pub name: String,
    /// The name of the store's build, from `--build`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub build: Option<String>,
    pub seed: u64,
    /// The value of each of the plan's variables, whether fixed, drawn from the seed or given by `--var`.
    #[serde(default)]
    pub vars: Vars,
    /// The BLAKE3 hash of each file or folder that the plan shipped, and the digest of each image. They tell one build of
    /// the store from another.
    #[serde(default)]
    pub digests: BTreeMap<String, String>,
    pub model: Model,
    /// When the run began, in RFC 3339.
    pub began: String,
    pub nodes: u16,
    pub machines: usize,
    /// How many times as fast the nodes' clocks ran. It is above 1 only in a run of an earlier build.
    #[serde(default = "true_speed")]
    pub speed: u8,
}

fn true_speed() -> u8 {
    1
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct RecordReport {
    /// The operations that were issued, by the drivers' own counts. For a dead driver the count comes from fencing
    /// its stream.
    pub issued: u64,
    pub recorded: u64,
    pub gaps: Vec<GapReport>,
    /// Operations that are unknown because their driver died while they were in flight.
    pub in_flight_at_driver_loss: u64,
    /// On how many machines the least copied part of the record was, when it was sealed.
    pub machines: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct GapReport {
    pub what: String,
    /// Every missing operation began after this, if any such time is known.
    pub after: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ClockReport {
    /// The widest bound on any operation's times.
    pub max_skew_ns: u64,
    /// A read that was stale by less than this may have gone unseen.
    pub blind_window_ns: u64,
    pub limit_ns: u64,
    pub hosts: Vec<HostClock>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct HostClock {
    pub host: String,
    pub max_skew_ns: u64,
    /// How often the host's clock broke the drift limit, so that only causality bounded it.
    pub contradictions: u64,
    /// Operations that no later clock exchange bounded, so that their ends were extended to the end of their stream.
    pub untimed_operations: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct LoadReport {
    /// Operations begun in each second of the load outside incidents, whatever their outcome.
    pub median_ops_per_s: u64,
    /// The plan's rate, or 0 for no limit.
    pub offered_ops_per_s: u64,
    pub start: Option<Time>,
    pub seconds: f64,
    /// The part of `seconds` that lay in incidents.
    #[serde(default)]
    pub uncounted_s: f64,
    /// The longest time in which no operation began.
    pub longest_stall_s: f64,
    pub ok: u64,
    pub failed: u64,
    pub unknown: u64,
    pub median_latency_s: Option<f64>,
    pub p99_latency_s: Option<f64>,
    /// What clients were told when they did not succeed, and how often. The most frequent first.
    pub errors: Vec<(String, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Timing {
    /// From the first operation to the first confirmed witness.
    pub first_violation_s: Option<f64>,
    /// From the last operation, final reads included, to the verdict.
    pub verdict_wait_s: f64,
    /// From the last heal of an episode of faults until the store was ready again, over the episodes that it recovered from.
    pub median_recovery_s: Option<f64>,
    pub longest_recovery_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct CostReport {
    /// The CPU time of every process but the store's, by the operating system's count.
    pub tester_cpu_s: f64,
    /// The CPU time of every process, the store's included. Only a simulated run measures it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub total_cpu_s: Option<f64>,
    /// The sum of every process's own peak.
    pub peak_memory_bytes: u64,
    pub processes: Vec<ProcessCost>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ProcessCost {
    pub machine: String,
    pub process: String,
    pub cpu_s: f64,
    pub peak_memory_bytes: u64,
}

impl RunResult {
    /// The [`faults`](Self::faults), less those that were skipped.
    pub fn attempted_faults(&self) -> impl Iterator<Item = &FaultReport> {
        self.faults.iter().filter(|fault| !fault.skipped)
    }

    /// The header that is needed to parse the operations in the witnesses.
    pub fn header(&self) -> Header {
        Header::of_run(self.run.model, self.clock.hosts.len() as u32)
    }

    /// The operations of one of the run's witnesses.
    pub fn operations_of(&self, violation: &crate::Violation) -> Vec<history::Op> {
        let header = self.header();
        let parse = |object| Some(history::jsonl::parse_object(&header, object).ok()?.1);
        violation.witness.iter().filter_map(parse).collect()
    }

    /// The attempts at faults that did not count, and were followed by another.
    pub fn earlier_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.faults.iter().flat_map(|fault| &fault.earlier_attempts)
    }

    pub(crate) fn new(
        run_verdict: RunVerdict,
        facts: &Facts,
        record: RecordReport,
        store_failures: Vec<StoreFailure>,
        analysis: &Analysis,
    ) -> RunResult {
        let (model, load) = (facts.checked_model(), LoadReport::of(facts, analysis));
        let journal = crate::coverage::counted_journal(facts, analysis);
        RunResult {
            timing: Timing::of(facts, analysis, run_verdict.violations()),
            run_verdict: run_verdict.qualified_by(load.shortfall()),
            run: RunReport {
                id: facts.run.clone(),
                name: facts.plan.name.clone(),
                build: facts.plan.build.clone(),
                seed: facts.plan.seed,
                vars: facts.plan.vars.clone(),
                digests: facts.plan.store.build_digests(),
                model,
                began: humantime::format_rfc3339_seconds(facts.began).to_string(),
                nodes: facts.plan.store.nodes,
                machines: facts.machines,
                speed: facts.plan.store.speed,
            },
            engine: facts.plan.engine,
            trace: facts.simulation.as_ref().map(|simulation| simulation.trace.clone()),
            repeatable: facts.simulation.as_ref().and_then(|simulation| simulation.is_repeatable),
            record,
            faults: journal.faults(),
            store_failures,
            failures: Vec::new(),
            against: None,
            leads: Vec::new(),
            unattributed_failures: Vec::new(),
            faults_not_reached: journal.not_reached(),
            faults_not_counted: Vec::new(),
            kinds_left_out: (journal.kinds_left_out(&facts.plan).into_iter())
                .chain(crate::coverage::wide_skew::kinds_left_out(facts))
                .collect(),
            coverage: Coverage::of(
                &journal,
                Duration::try_from_secs_f64(load.seconds - load.uncounted_s).unwrap_or_default(),
            )
            .after(&facts.plan.faults.prior),
            code_coverage: None,
            only_lacks_coverage: false,
            unplanned: facts.unplanned(),
            incidents: facts.incidents().to_vec(),
            events: facts.all_events(),
            clock: ClockReport::of(facts, analysis),
            load,
            writes: analysis.writes,
            deliveries: model.properties().redelivers.then_some(analysis.tolerated_anomalies),
            counts: crate::restores::summed(&analysis.counts),
            counts_during_faults: analysis.counts_during_faults.clone(),
            cost: CostReport::of(facts),
            segments: Vec::new(),
        }
    }
}

impl RunReport {
    /// As in `size=5 sync=true`. `None` if the plan has no variables.
    pub fn describe_vars(&self) -> Option<String> {
        self.vars
            .iter()
            .map(|(name, value)| format!("{name}={value}"))
            .reduce(|list, next| list + " " + &next)
    }
}

impl RecordReport {
    pub(crate) fn of(manifest: Option<&Manifest>, gaps: &[Gap], analysis: &Analysis) -> RecordReport {
        let read = analysis.streams.iter().map(|stream| stream.recorded).sum();
        let report =
            |gap: &Gap| GapReport { what: gap.what.clone(), after: gap.after.0.try_into().ok().map(Time) };
        RecordReport {
            issued: manifest.map_or(read, Manifest::issued),
            recorded: read,
            gaps: gaps.iter().map(report).collect(),
            in_flight_at_driver_loss: analysis.streams.iter().map(|stream| stream.in_flight).sum(),
            machines: manifest
                .map_or(0, |manifest| manifest.machines.max(usize::from(gaps.is_empty() && read > 0))),
        }
    }
}

impl ClockReport {
    pub(crate) fn of(facts: &Facts, analysis: &Analysis) -> ClockReport {
        let Skew(max_skew_ns) =
            analysis.streams.iter().map(|stream| stream.max_skew).max().unwrap_or_default();
        let host = |stream: &record::Summary| HostClock {
            host: format!("stream-{}", stream.stream.0),
            max_skew_ns: stream.max_skew.0,
            contradictions: stream.contradictions,
            untimed_operations: stream.orphans,
        };
        ClockReport {
            max_skew_ns,
            blind_window_ns: max_skew_ns.saturating_mul(2),
            limit_ns: facts.plan.tester.skew_limit.as_nanos() as u64,
            hosts: analysis.streams.iter().map(host).collect(),
        }
    }
}

impl LoadReport {
    /// The rate that was tested, if that is over 10% short of the plan's, whatever held it back.
    pub(crate) fn shortfall(&self) -> Option<String> {
        let (tested, offered) = (self.median_ops_per_s, self.offered_ops_per_s);
        (self.seconds >= 1.0 && tested * 10 < offered * 9)
            .then(|| format!("at {} of the plan's {} op/s", thousands(tested), thousands(offered)))
    }

    fn of(facts: &Facts, analysis: &Analysis) -> LoadReport {
        let series = &analysis.series;
        let mut all = series.unplaced.clone();
        series.points().for_each(|(_, point)| all.add(point));
        let (start, end) = match facts.load {
            Some(Load { start, end }) => (start, end.unwrap_or(start)),
            None => Default::default(),
        };
        let counted = facts.counted([Interval { from: start, until: end }]);
        let steps: Vec<u64> =
            counted.iter().flat_map(|it| series.between(it.from, it.until)).map(Point::total).collect();
        LoadReport {
            median_ops_per_s: median_rate(&steps, series.step(), unlogged_idle_time(facts)),
            offered_ops_per_s: facts.plan.workload.rate.into(),
            start: facts.load.map(|load| load.start),
            seconds: end.since(start).as_secs_f64(),
            uncounted_s: facts.uncounted().as_secs_f64(),
            longest_stall_s: series.silences(start, end).into_iter().max().unwrap_or_default().as_secs_f64(),
            ok: all.ok,
            failed: all.failed,
            unknown: all.unknown,
            median_latency_s: all.latency(0.5).map(|latency| latency.as_secs_f64()),
            p99_latency_s: all.latency(0.99).map(|latency| latency.as_secs_f64()),
            errors: errors(facts),
        }
    }
}

/// An older record does not say when its load was idle.
fn unlogged_idle_time(facts: &Facts) -> Duration {
    if !facts.account().suspensions().is_empty() {
        return Duration::ZERO;
    }
    facts.plan.workload.idle_time()
        + facts.journal.episodes.iter().map(|episode| episode.idle_time()).sum::<Duration>()
}

/// The median rate over intervals of 1 s, or of one step if a step is longer.
fn median_rate(steps: &[u64], step: Duration, idle: Duration) -> u64 {
    let together = (1.0 / step.as_secs_f64()).round().max(1.0) as usize;
    let rate = |steps: &[u64]| steps.iter().sum::<u64>() as f64 / (step * steps.len() as u32).as_secs_f64();
    let mut rates: Vec<u64> = steps.chunks(together).map(|steps| rate(steps).round() as u64).collect();
    rates.sort_unstable();
    // The plan's idle stretches are no part of its load.
    let idle = idle.div_duration_f64(step * together as u32) as usize;
    rates.drain(..rates.partition_point(|rate| *rate == 0).min(idle));
    rates.get(rates.len() / 2).copied().unwrap_or(0)
}

fn errors(facts: &Facts) -> Vec<(String, u64)> {
    let mut counts = BTreeMap::<String, u64>::new();
    for error in facts.drivers.iter().flat_map(|(_, progress)| &progress.errors) {
        *counts.entry(error.text.clone()).or_default() += error.count;
    }
    let mut errors: Vec<_> = counts.into_iter().collect();
    errors.sort_by_key(|&(_, count)| Reverse(count));
    errors
}

impl Timing {
    fn of(facts: &Facts, analysis: &Analysis, violations: &[crate::Violation]) -> Timing {
        let (first, last) = analysis.span.unwrap_or_default();
        let confirmed =
            facts.first_confirmed(violations).or(facts.checked).filter(|_| !violations.is_empty());
        let mut recoveries: Vec<Duration> =
            facts.journal.episodes.iter().filter_map(Episode::recovery_time).collect();
        recoveries.sort_unstable();
        Timing {
            median_recovery_s: recoveries.get(recoveries.len() / 2).map(Duration::as_secs_f64),
            longest_recovery_s: recoveries.last().map(Duration::as_secs_f64),
            first_violation_s: confirmed.map(|at| at.since(first).as_secs_f64()),
            verdict_wait_s: facts.checked.map_or(0.0, |at| at.since(last).as_secs_f64()),
        }
    }
}

impl CostReport {
    fn of(facts: &Facts) -> CostReport {
        let cost = |(machine, usage): &(String, results::Usage)| ProcessCost {
            machine: machine.clone(),
            process: usage.process.clone(),
            cpu_s: usage.cpu.as_secs_f64(),
            peak_memory_bytes: usage.peak_memory_bytes,
        };
        let processes: Vec<ProcessCost> = facts.usage.iter().map(cost).collect();
        let tester_cpu_s = processes.iter().map(|process| process.cpu_s).sum();
        CostReport {
            tester_cpu_s,
            total_cpu_s: facts.simulation.as_ref().map(|it| tester_cpu_s + it.guests_cpu.as_secs_f64()),
            peak_memory_bytes: processes.iter().map(|process| process.peak_memory_bytes).sum(),
            processes,
        }
    }
}
