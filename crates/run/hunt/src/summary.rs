//! What a hunt keeps of each run. A summary is made beside the run, and is small enough to send to the coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plan::{FaultKind, Vars};
use results::Counts;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verdict::{Facts, Failure, Reason, RunResult, Verdict};

use crate::{Lead, Sightings};

/// A reason or an example may quote the store at any length.
const MAX_TEXT_CHARS: usize = 1000;
const MAX_CRASH_POINTS: usize = 500;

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
    pub is_at_speed: bool,
    /// The first reason against a pass.
    pub reason: Option<String>,
    /// The first one that is no failure, no lead and no shortfall. No other run can make up for it.
    pub suspicion: Option<String>,
    pub vars: Vars,
    /// How long after the hunt's start the run first showed a failure, or else finished.
    pub seen: Duration,
    pub has_begun_load: bool,
    pub load: Duration,
    /// Whether the run fell short of its load or its faults on a saturated machine, and showed nothing but known failures.
    pub is_starved: bool,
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
        // A run at speed lists its violated keys as unknown.
        let has_violated_keys = leads.iter().any(|lead| lead.failure.verdict == Verdict::Violation);
        let is_suspicion = |reason: &&Reason| match reason.verdict {
            Verdict::Violation | Verdict::StoreFailure => false,
            Verdict::Unknown => !has_violated_keys,
            _ => !reason.is_shortfall(),
        };
        let suspicion = run_verdict.reasons().iter().find(is_suspicion).map(|reason| clip(&reason.why));
        let only_fell_short = match result.failures.as_slice() {
            [] => result.only_lacks_coverage && leads.is_empty(),
            failures => {
                failures.iter().all(|failure| failure.known.is_some())
                    && suspicion.is_none()
                    && run_verdict.reasons().iter().any(Reason::is_shortfall)
            }
        };
        Summary {
            verdict: run_verdict.verdict(),
            verdict_of_new_failures: result.verdict_of_new_failures(),
            verdict_in_a_gate: result.verdict_in_a_gate(),
            failures: result.failures.iter().map(clipped).collect(),
            sightings: facts.map(|facts| Sightings::of_run(result, &facts.journal)).unwrap_or_default(),
            leads,
            is_at_speed: result.run.is_at_speed(),
            suspicion,
            reason: run_verdict.reasons().first().map(|reason| clip(&reason.why)),
            vars: result.run.vars.clone(),
            seen,
            has_begun_load: load.start.is_some(),
            load: Duration::try_from_secs_f64(load.seconds).unwrap_or_default(),
            // No lack of CPU can change a simulated run.
            is_starved: was_saturated && result.engine.is_real() && only_fell_short,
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
        let verdict = (counts && self.failures.is_empty()).then(|| self.verdict.to_string());
        let failures = self.failures.iter().map(|failure| failure.signature.clone());
        failures.chain(self.leads.iter().map(Lead::outcome)).chain(verdict).collect()
    }
}

impl Coverage {
    pub(crate) fn add(&mut self, more: Coverage) {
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
