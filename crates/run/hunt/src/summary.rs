//! What a hunt keeps of each run. A summary is made beside the run, and is small enough to send to the coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{Engine, FaultKind, Vars};
use results::Counts;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verdict::{Facts, Failure, Reason, RunResult, Verdict};

use crate::starvation::starved_time;
use crate::{Lead, Sightings};

/// A reason or an example may quote the store at any length.
const MAX_TEXT_CHARS: usize = 1000;
const MAX_CRASH_POINTS: usize = 500;
/// The [outcome](Summary::outcomes) of an extra run with a [problem of the simulator](Summary::simulator_problem).
pub(crate) const UNFIT: &str = "unfit for simulation";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub verdict: Verdict,
    pub verdict_of_new_failures: Verdict,
    /// It takes the place of that if the known violations are an earlier build's.
    pub verdict_in_a_gate: Verdict,
    pub failures: Vec<Failure>,
    /// How each of those showed, by signature.
    pub sightings: BTreeMap<String, Sightings>,
    pub leads: Vec<Lead>,
    pub engine: Engine,
    /// The hunt sets it.
    #[serde(skip)]
    pub(crate) is_extra: bool,
    /// What the run shows the simulator to be unable to do for this store.
    pub simulator_problem: Option<String>,
    /// The first reason against a pass.
    pub reason: Option<String>,
    /// The first one that more testing can make up for.
    pub shortfall: Option<String>,
    /// The first one that is no failure, no lead and no shortfall. No other run can make up for it.
    pub suspicion: Option<String>,
    pub vars: Vars,
    /// How long after the hunt's start the run first showed a failure, or else finished.
    pub seen: Duration,
    pub has_begun_load: bool,
    pub load: Duration,
    /// Whether the run fell short of its load or its faults on a starved or saturated machine, and showed nothing but known
    /// failures.
    pub is_starved: bool,
    pub starved_for: Duration,
    /// Why one of the plan's scripts never ran as written. A shrunk plan's are optional, so such a run passes, but confirms no fix.
    pub missed_step: Option<String>,
    pub kinds_left_out: BTreeMap<FaultKind, String>,
    pub operations: Counts,
    pub coverage: Coverage,
}

/// What the faults of several runs did to the store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "HuntCoverage")]
pub struct Coverage {
    pub episodes: u64,
    pub leader_changes: u64,
    pub restarts: u64,
    /// The confirmed faults of each kind.
    pub faults: BTreeMap<FaultKind, u64>,
    /// Each kind of file operation and event that was seen, with the number of crashes there. At most 500 are listed.
    pub crash_points: BTreeMap<String, u32>,
    /// The pairs of kinds that were in force together.
    pub combinations: BTreeSet<String>,
}

impl Summary {
    pub fn of(result: &RunResult, facts: Option<&Facts>, seen: Duration, was_saturated: bool) -> Summary {
        let leads = Lead::all_of(result, facts);
        let RunResult { run_verdict, load, coverage, .. } = result;
        let mut faults = BTreeMap::new();
        for fault in result.faults.iter().filter(|fault| fault.confirmed) {
            *faults.entry(fault.kind).or_default() += 1;
        }
        let clipped = |failure: &Failure| Failure { example: clip(&failure.example), ..failure.clone() };
        let (issued, ok, failed, unknown) = (run_verdict.operations(), load.ok, load.failed, load.unknown);
        let is_suspicion = |reason: &&Reason| match reason.verdict {
            Verdict::Violation | Verdict::StoreFailure => false,
            Verdict::Unknown => true,
            _ => !reason.is_shortfall(),
        };
        let suspicion = match facts.filter(|facts| is_cancelled_simulation(facts) && result.leads.is_empty())
        {
            Some(facts) => suspicion_before_the_end(facts, result),
            None => run_verdict.reasons().iter().find(is_suspicion).map(|reason| reason.why.clone()),
        };
        let suspicion = suspicion.map(|why| clip(&why));
        let only_fell_short = match result.failures.as_slice() {
            [] => result.only_lacks_coverage && leads.is_empty(),
            failures => {
                failures.iter().all(|failure| failure.known.is_some())
                    && suspicion.is_none()
                    && run_verdict.reasons().iter().any(Reason::is_shortfall)
            }
        };
        // No lack of CPU can change a simulated run.
        let starved_for = facts.filter(|_| result.engine.is_real()).map(starved_time).unwrap_or_default();
        let lacked_cpu = !starved_for.is_zero() || was_saturated && result.engine.is_real();
        Summary {
            verdict: run_verdict.verdict(),
            verdict_of_new_failures: result.verdict_of_new_failures(),
            verdict_in_a_gate: result.verdict_in_a_gate(),
            failures: result.failures.iter().map(clipped).collect(),
            sightings: facts.map(|facts| Sightings::of_run(result, &facts.journal)).unwrap_or_default(),
            leads,
            engine: result.engine,
            is_extra: false,
            simulator_problem: simulator_problem(result, facts).map(|why| clip(&why)),
            suspicion,
            reason: run_verdict.reasons().first().map(|reason| clip(&reason.why)),
            shortfall: run_verdict.reasons().iter().find(|it| it.is_shortfall()).map(|it| clip(&it.why)),
            vars: result.run.vars.clone(),
            seen,
            has_begun_load: load.start.is_some(),
            load: Duration::try_from_secs_f64(load.seconds).unwrap_or_default(),
            is_starved: lacked_cpu && only_fell_short,
            starved_for,
            missed_step: None,
            kinds_left_out: result.kinds_left_out.clone(),
            operations: Counts { issued, ok, failed, unknown, ..Counts::default() },
            coverage: Coverage {
                episodes: coverage.episodes,
                leader_changes: coverage.leader_changes,
                restarts: coverage.restarts,
                faults,
                crash_points: coverage.crash_points.clone(),
                combinations: coverage.combinations.clone(),
            },
        }
    }

    /// Whether the run rules out the hunt's pass by itself, even with `--allow-known`.
    pub(crate) fn rules_out_a_pass(&self) -> bool {
        self.suspicion.is_some() || self.failures.iter().any(|failure| failure.known.is_none())
    }

    /// What the run is an example of: each of its signatures, and its verdict if it `counts` and has no failure.
    pub(crate) fn outcomes(&self, counts: bool) -> Vec<String> {
        let verdict = (counts && self.failures.is_empty()).then(|| outcome_of(self.verdict, self.is_extra));
        let failures = self.failures.iter().map(|failure| failure.signature.clone());
        let leads = self.leads.iter().filter(|lead| !lead.stands).map(Lead::outcome);
        let unfit = self.simulator_problem.iter().map(|_| UNFIT.to_owned());
        failures.chain(leads).chain(verdict).chain(unfit).collect()
    }
}

fn is_cancelled_simulation(facts: &Facts) -> bool {
    facts.plan.engine.is_simulated() && facts.problems.contains(&results::Problem::Cancelled)
}

/// A cancelled run does not wait for its store to recover, and reports that as a problem. A hunt cancels its last simulations
/// itself, so of those it heeds only what the store did.
fn suspicion_before_the_end(facts: &Facts, result: &RunResult) -> Option<String> {
    let lost_replies = facts.log.iter().filter_map(verdict::rules_out_pass);
    let undecided = result.run_verdict.reasons().iter().filter(|reason| reason.verdict == Verdict::Unknown);
    lost_replies.chain(verdict::unexplained_hangs(facts)).chain(undecided.map(|it| it.why.clone())).next()
}

pub(crate) fn outcome_of(verdict: Verdict, is_extra: bool) -> String {
    if is_extra { format!("extra {verdict}") } else { verdict.to_string() }
}

/// A control that shows a violation is no sign of one, since a violation is never the simulator's.
fn simulator_problem(result: &RunResult, facts: Option<&Facts>) -> Option<String> {
    let simulation = facts.filter(|_| result.engine.is_simulated())?.simulation.as_ref();
    let why = result.run_verdict.reasons().first().map_or("", |reason| &reason.why);
    let Some(simulation) = simulation.filter(|_| result.load.start.is_some()) else {
        let failure = simulation.and_then(|it| it.failure.clone());
        return Some(failure.unwrap_or_else(|| format!("a simulated run could not be made: {why}")));
    };
    let has_failed_control =
        simulation.control.is_some_and(|it| ![Verdict::Pass, Verdict::Violation].contains(&it));
    simulation.failure.clone().or(has_failed_control.then(|| why.to_owned()))
}

impl Coverage {
    pub fn add(&mut self, more: Coverage) {
        self.episodes += more.episodes;
        self.leader_changes += more.leader_changes;
        self.restarts += more.restarts;
        more.faults.into_iter().for_each(|(kind, faults)| *self.faults.entry(kind).or_default() += faults);
        for (point, crashes) in more.crash_points {
            if self.crash_points.len() < MAX_CRASH_POINTS || self.crash_points.contains_key(&point) {
                *self.crash_points.entry(point).or_default() += crashes;
            }
        }
        self.combinations.extend(more.combinations);
    }
}

pub fn clip(text: &str) -> String {
    text.chars().take(MAX_TEXT_CHARS).collect()
}
