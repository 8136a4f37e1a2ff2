//! The whole page, in the order in which its reader has questions.

use std::collections::BTreeMap;

use askama::Template;
use history::NodeId;
use plan::FaultKind;
use verdict::{ToleratedAnomalies, Verdict};

use crate::html::charts::Charts;
use crate::html::experiments::Findings;
use crate::html::failures::{Failure, failures};
use crate::html::faults::{Bands, Family, families};
use crate::html::groups::Groups;
use crate::html::logs::Logs;
use crate::html::markup::{Budget, Html, Shortlist};
use crate::html::overview::{Overview, Sign};
use crate::html::promises::{Promise, Standing, promises};
use crate::html::sighting::Sighting;
use crate::html::source::{Run, Source, Subject};
use crate::html::tables::{Table, hosts};
use crate::html::transitions::Transitions;
use crate::html::words::{self, clip};

const ENDINGS_BUDGET: Budget = Budget(100_000);

#[derive(Template)]
#[template(path = "report.html")]
pub struct Page<'a> {
    overview: Overview,
    promises: [Promise; 5],
    experiments: Option<Html>,
    groups: Groups,
    /// Violations that the result counts and does not list.
    unlisted: u64,
    failures: Vec<Failure>,
    /// What to type, and what it does.
    commands: Vec<(String, &'static str)>,
    run: Option<RunDetails<'a>>,
    gaps: Vec<Table>,
    /// How the nodes' logs end, if the run was invalid.
    endings: Option<Shortlist>,
    tolerated_anomalies: Option<ToleratedAnomalies>,
    notes: Vec<String>,
}

/// The sections on how a run went, which a history file lacks.
struct RunDetails<'a> {
    result: &'a verdict::RunResult,
    charts: Option<Charts>,
    errors: Table,
    hosts: Shortlist,
    faults: BTreeMap<FaultKind, Family>,
    incidents: Table,
    transitions: Transitions,
    transitions_of_all_runs: Transitions,
    events: Table,
    tester_incidents: Table,
}

impl<'a> Page<'a> {
    pub fn of(source: &'a Source, featured: &[String]) -> Page<'a> {
        let (run_verdict, bands) = (source.run_verdict(), source.run().map(Bands::of).unwrap_or_default());
        let sightings = Sighting::all(source, &bands, featured);
        let groups = Groups::of(source, &sightings, &bands, featured);
        let details = |run: &'a Run| RunDetails {
            result: &run.result,
            charts: Charts::of(run, &bands, &sightings),
            errors: Table::errors(run),
            hosts: hosts(run),
            faults: families(run, &groups.cited),
            incidents: Table::incidents(run),
            transitions: Transitions::of(&run.result.coverage.transitions),
            transitions_of_all_runs: Transitions::of_all_runs(run.result.coverage.all_runs.as_ref()),
            events: Table::events(run),
            tester_incidents: Table::tester_incidents(run),
        };
        let gaps = source.run().map(Table::gaps).into_iter().chain([Table::unknown_keys(run_verdict)]);
        Page {
            overview: Overview::of(source, &sightings),
            promises: promises(source),
            experiments: Findings::of(source).map(|findings| Html::of(&findings)),
            unlisted: run_verdict.keys().violated.saturating_sub(run_verdict.violations().len() as u64),
            failures: source.run().map(|run| failures(run, &mut Logs::of(source))).unwrap_or_default(),
            commands: commands(source),
            run: source.run().map(details),
            gaps: gaps.filter(|table| !table.is_empty()).collect(),
            endings: endings(source),
            tolerated_anomalies: source.tolerated_anomalies(),
            notes: run_verdict.notes().iter().map(|note| clip(note, 500)).collect(),
            groups,
        }
    }
}

impl RunDetails<'_> {
    /// The median and the 99th percentile.
    fn latencies(&self) -> Option<[String; 2]> {
        Some([self.result.load.median_latency_s?, self.result.load.p99_latency_s?].map(words::span))
    }

    fn first_witness(&self) -> Option<String> {
        self.result.timing.first_violation_s.map(words::span)
    }
}

fn endings(source: &Source) -> Option<Shortlist> {
    let run = source.run().filter(|_| source.run_verdict().verdict() == Verdict::Invalid)?;
    let logs = Logs::of(source);
    Some(Shortlist::within(ENDINGS_BUDGET, (0..run.result.run.nodes).map(|node| logs.ending(NodeId(node)))))
}

/// The commands to suggest. They name no path, since the folder may have been moved by the time that anyone reads
/// them.
fn commands(source: &Source) -> Vec<(String, &'static str)> {
    let (run_verdict, run) = (source.run_verdict(), source.run());
    let history = match &source.subject {
        Subject::Run(_) => ".",
        Subject::File(_, format) => format.file_name(),
    };
    let has_evidence = run_verdict.verdict() != Verdict::Incomplete
        && run_verdict.keys().total > 0
        && run_verdict.keys().unknown == 0
        && run.is_none_or(|run| run.facts.plan.tester.keep_certificates);
    let more = match run {
        Some(_) => " --key-timeout 10m --key-memory 8GiB",
        None => " --key-timeout 10m --key-memory 8GiB --memory 12GiB",
    };
    let (limits, purpose) = match run_verdict.verdict() {
        Verdict::Unknown => (more, "Check again, with more time and memory"),
        _ => ("", "Check the whole history again"),
    };
    let commands = [
        has_evidence
            .then(|| ("faultline-verify .".into(), "Confirm the evidence, with none of the checker's code")),
        Some((format!("faultline check {history}{limits}"), purpose)),
        (run.filter(|run| run.facts.load.is_some() && !run.result.faults.is_empty())).map(|_| {
            (
                "faultline run schedule.toml".into(),
                "Run again, with the same faults on the same nodes at the same times",
            )
        }),
        (run.filter(|run| !run.result.failures.is_empty()))
            .map(|_| ("faultline shrink .".into(), "Find the fewest faults that make it fail this way")),
        (run.filter(|run| !run.result.failures.is_empty() && run.result.trace.is_some()))
            .map(|_| ("faultline explain .".into(), "Test by experiment which faults mattered, and when")),
        run.map(|_| ("faultline run plan.toml".into(), "Run again, from the same plan and seed")),
    ];
    commands.into_iter().flatten().collect()
}
