//! `hunt.json`, and the other files that a hunt leaves beside its runs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use coordination::RunId;
use hunt::{
    Conclusion, Confirmation, Coverage, Gone, Ledger, RunName, Settings, Sightings, Tally, Uncounted,
};
use plan::{Engine, FaultKind, Vars};
use report::summary::{Batch, Member, Overview};
use results::transitions::AllRuns;
use schemars::JsonSchema;
use serde::Serialize;
use tracing::warn;
use verdict::{Failure, Verdict};

use super::fleet::machine_of;
use super::overview;
use crate::ci::{CiFlags, Outcome};
use crate::folder::note_not_run;
use crate::output::Output;
use crate::shrink::Shrunk;

pub const FILE: &str = "hunt.json";
/// What the metrics and the index call the runs that a hunt did not make, if it ended early.
pub const THE_REST: &str = "the rest of the hunt";

/// A hunt that is over.
pub struct Ended {
    /// The plan's name.
    pub plan: String,
    pub build: Option<String>,
    /// `None` for a local hunt.
    pub id: Option<RunId>,
    pub settings: Settings,
    pub ledger: Ledger,
    pub folder: PathBuf,
    /// The runs that have a folder on this machine.
    pub members: Vec<Member>,
    /// By the number of the run that was shrunk.
    pub shrunk: BTreeMap<u64, Shrunk>,
    pub transitions: AllRuns,
    pub code_coverage: Option<verdict::CodeCoverage>,
}

/// The result of a hunt.
#[derive(Clone, Serialize, JsonSchema)]
#[schemars(rename = "Hunt")]
pub struct HuntResult {
    /// The worst of the runs' verdicts. At best `invalid` if there are `problems`, and `incomplete` in place of a pass if
    /// there are `missing_machines`.
    pub verdict: Verdict,
    /// The verdict without the known failures, which decides the exit code under `--allow-known`.
    pub verdict_of_new_failures: Verdict,
    /// The plan's name.
    pub plan: String,
    /// The engine of the runs that count toward a pass. `episodes`, `coverage` and `kinds_left_out` are of those alone.
    pub engine: Engine,
    /// The hunt's id on its fleet, if it had one.
    pub id: Option<String>,
    /// The names of this build of the store, and of the one that it was compared with.
    pub build: Option<String>,
    pub against: Option<String>,
    /// How many runs reached a verdict that counts, on either engine.
    pub runs: u64,
    /// How many runs had each verdict.
    pub verdicts: BTreeMap<Verdict, u64>,
    /// Runs that were lost with their machine. These three count toward nothing else, and were made again if there was time.
    pub lost: u64,
    /// Runs that fell short of their load or their faults on a starved or saturated machine.
    pub starved: u64,
    /// Runs whose machine was given to a nightly run or to another hunt.
    pub preempted: u64,
    /// The starved runs, and the others on the hunt's `engine` that were judged and do not count.
    pub uncounted: Uncounted,
    /// The machines that were lost or preempted with a run, and could not be asked afterwards whether it had failed.
    pub missing_machines: Vec<String>,
    /// The episodes of faults that the runs completed, and how many a pass needed.
    pub episodes: u64,
    pub min_episodes: u64,
    /// The distinct failures, the earliest first.
    pub findings: Vec<Finding>,
    /// The store failures of simulated runs that no control has cleared.
    pub leads: Vec<Lead>,
    /// Null unless the hunt was to make simulated runs beside its real ones.
    pub simulation: Option<Simulation>,
    /// The failures of the `against` build that no run showed.
    pub gone: Vec<Gone>,
    pub confirmation: Option<Confirmation>,
    /// Why the hunt ended early or tested too little, and the runs that reached no verdict.
    pub problems: Vec<String>,
    pub coverage: Coverage,
    /// Over all the runs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code_coverage: Option<verdict::CodeCoverage>,
    /// The store's transitions, and the faults that met each step, over all the runs of the corpus.
    pub transitions: AllRuns,
    /// The kinds of fault that every run left out, each with a reason.
    pub kinds_left_out: BTreeMap<FaultKind, String>,
    /// The most runs, and the most machines with a run, at any one time.
    pub jobs: usize,
    pub machines: usize,
    /// How long the search took.
    pub seconds: f64,
    pub operations: u64,
    /// The number of confirmed faults in all the runs.
    pub faults: u64,
}

/// A distinct failure, as it appeared in the first run to show it.
#[derive(Clone, Serialize, JsonSchema)]
pub struct Finding {
    #[serde(flatten)]
    pub failure: Failure,
    /// Seconds from the start of the hunt until the failure first showed.
    pub first_seen_s: f64,
    /// The folder of the first run that showed it.
    pub run: PathBuf,
    /// That run's id in the fleet's archive, if it is there.
    pub archived: Option<String>,
    pub seed: u64,
    pub vars: Vars,
    /// How many runs showed it.
    pub runs: u64,
    /// The engine of `run`.
    pub engine: Engine,
    /// The circumstances in which they did on the hunt's `engine`, which a later hunt compares with its own.
    pub sightings: Sightings,
    /// Null unless a simulated run showed it in a hunt on both engines.
    pub simulation: Option<SimulatedFinding>,
    /// Why it counts as new although the `against` build had its signature, if it does.
    pub changed: Option<String>,
    /// With `--shrink`, the result of shrinking that first run.
    pub shrunk: Option<Shrunk>,
}

/// A distinct store failure of the simulated runs, for which the store is not blamed.
#[derive(Clone, Serialize, JsonSchema)]
#[schemars(rename = "HuntLead")]
pub struct Lead {
    #[serde(flatten)]
    pub failure: Failure,
    /// The folder of the first run that showed it, and how many did.
    pub run: PathBuf,
    pub runs: u64,
    /// How many runs replayed its episodes on the real engine.
    pub replays: u64,
    /// Whether it is among the `findings`.
    pub reproduced: bool,
}

/// The simulated runs of a hunt on both engines. Their failures are among the `findings`, and they earn no pass.
#[derive(Clone, Serialize, JsonSchema)]
#[schemars(rename = "HuntSimulation")]
pub struct Simulation {
    /// How many of the hunt's `runs` were simulated, and the episodes that those completed.
    pub runs: u64,
    pub episodes: u64,
    pub coverage: Coverage,
    /// How many others only tested too little. They count only in the failures' rates.
    pub fell_short: u64,
    pub uncounted: Uncounted,
    /// The most real runs of the search at any one time.
    pub real_jobs: usize,
    /// Why the hunt made no simulated run, or went on with only real ones.
    pub problem: Option<String>,
    /// The folder of a run that showed that problem.
    pub run: Option<PathBuf>,
}

/// What simulated runs showed of a finding, and what became of it on the real engine.
#[derive(Clone, Serialize, JsonSchema)]
pub struct SimulatedFinding {
    /// How many of the finding's `runs` were simulated, and its circumstances in those.
    pub runs: u64,
    pub sightings: Sightings,
    /// How many real runs replayed the episodes before it.
    pub real_replays: u64,
    /// Whether a replay or any other real run showed it too.
    pub recurred: bool,
    /// Why there was no replay, if there was none and it has not recurred.
    pub not_replayed: Option<String>,
}

impl SimulatedFinding {
    fn of(found: &hunt::Finding, tally: &Tally) -> SimulatedFinding {
        let lead = tally.leads.iter().find(|lead| lead.failure.signature == found.failure.signature);
        let (real_replays, recurred) = (lead.map_or(0, |lead| lead.replays), found.own.runs > 0);
        let why = || match lead.and_then(|lead| lead.obstacle.clone()) {
            Some(obstacle) => obstacle,
            None if found.failure.known.is_some() => "it is known".to_owned(),
            None => "the hunt ended first".to_owned(),
        };
        SimulatedFinding {
            runs: found.extra.runs,
            sightings: found.extra.sightings.clone(),
            real_replays,
            recurred,
            not_replayed: (real_replays == 0 && !recurred).then(why),
        }
    }
}

impl Ended {
    pub fn folder_of(&self, run: RunName) -> PathBuf {
        self.folder.join(run.to_string())
    }

    /// Saves and prints the result, and gives the code to exit with.
    pub async fn announce(&self, ci: &CiFlags, output: Output) -> Result<ExitCode> {
        let (result, overview) = self.save();
        output.print(&result, || overview::render(&overview, &result, &self.folder))?;
        let outcome = Outcome {
            plan: &self.plan,
            verdict: result.verdict,
            verdict_of_new_failures: result.verdict_of_new_failures,
            runs: result.runs as usize,
            failures: result.findings.iter().map(|finding| &finding.failure).collect(),
            folder: &self.folder,
        };
        Ok(ci.conclude(&outcome).await)
    }

    /// Writes the hunt's result, its page, its CI summaries and an index of its runs. A failure here does not change the
    /// verdict.
    pub fn save(&self) -> (HuntResult, Overview) {
        let (result, folder) = (self.result(), &self.folder);
        let overview = overview::of(&self.plan, &result, &self.ledger.tally);
        // The runs on this machine must not look like all of a hunt that has a worse verdict.
        let is_partial = Batch::new(self.counted_members(), Vec::new()).verdict() != result.verdict;
        let not_run = (is_partial || !result.problems.is_empty()).then_some(THE_REST);
        note_not_run(folder, not_run.as_slice());
        let save = || {
            verdict::write_derived(folder, FILE, &(serde_json::to_string_pretty(&result)? + "\n"))?;
            overview.save(
                &Batch::new(self.counted_members(), Vec::from_iter(not_run.map(str::to_owned))),
                folder,
            )?;
            (!self.members.is_empty()).then(|| report::html::write_index(folder)).transpose()
        };
        if let Err(error) = save() {
            warn!("{error:#}");
        }
        (result, overview)
    }

    /// Leaves out the runs that showed only that the store can't be simulated.
    fn counted_members(&self) -> Vec<Member> {
        let unfit = Vec::from_iter(self.ledger.tally.extra.unfit.iter().map(|run| self.folder_of(*run)));
        let counts = |it: &&Member| !unfit.contains(&it.folder) || !it.result.failures.is_empty();
        self.members.iter().filter(counts).cloned().collect()
    }

    fn simulation(&self) -> Simulation {
        let Tally { extra, most_own_runs, .. } = &self.ledger.tally;
        Simulation {
            runs: extra.runs(),
            episodes: extra.coverage.episodes,
            coverage: extra.coverage.clone(),
            fell_short: extra.fell_short,
            uncounted: extra.uncounted,
            real_jobs: *most_own_runs,
            problem: extra.problem.clone().or_else(|| self.settings.cannot_simulate.clone()),
            run: extra.unfit.first().map(|run| self.folder_of(*run)),
        }
    }

    fn result(&self) -> HuntResult {
        let tally = &self.ledger.tally;
        let Conclusion { verdict, verdict_of_new_failures, problems, changed, gone, confirmation } =
            tally.conclude(&self.settings);
        let change = |found: &hunt::Finding| {
            let example = found.unusual_run.map(|run| format!("; see {}", self.folder_of(run).display()));
            Some(changed.get(&found.failure.signature)?.clone() + &example.unwrap_or_default())
        };
        let finding = |found: &hunt::Finding| Finding {
            failure: Failure {
                known: found.failure.known.clone().filter(|_| change(found).is_none()),
                ..found.failure.clone()
            },
            engine: found.engine_of_run,
            sightings: found.own.sightings.clone(),
            simulation: (found.extra.runs > 0).then(|| SimulatedFinding::of(found, tally)),
            changed: change(found),
            first_seen_s: found.first_seen.as_secs_f64(),
            run: self.folder_of(found.run),
            archived: self
                .id
                .as_ref()
                .filter(|_| !tally.unarchived.contains(&found.run.number))
                .map(|hunt| super::fleet::id_of_run(hunt, found.run.number).to_string()),
            seed: found.run.seed,
            vars: found.vars.clone(),
            runs: found.runs(),
            shrunk: self
                .shrunk
                .get(&found.run.number)
                .filter(|it| it.signatures.contains(&found.failure.signature))
                .cloned(),
        };
        let lead = |lead: &hunt::Lead| Lead {
            failure: lead.failure.clone(),
            run: self.folder_of(lead.run),
            runs: lead.runs,
            replays: lead.replays,
            reproduced: tally.has_reproduced(lead),
        };
        let mut findings: Vec<_> = tally.findings.iter().map(finding).collect();
        findings.sort_by(|a, b| a.first_seen_s.total_cmp(&b.first_seen_s));
        HuntResult {
            verdict,
            verdict_of_new_failures,
            plan: self.plan.clone(),
            engine: self.settings.engine,
            id: self.id.as_ref().map(RunId::to_string),
            build: self.build.clone(),
            against: self.settings.against.as_ref().map(|build| build.name.clone()),
            runs: tally.runs(),
            verdicts: tally.verdicts.clone(),
            lost: tally.lost,
            starved: tally.starved,
            preempted: tally.preempted,
            uncounted: tally.uncounted,
            missing_machines: Vec::from_iter(BTreeSet::from_iter(
                tally.unheard.iter().map(|agent| machine_of(agent).to_owned()),
            )),
            episodes: tally.coverage.episodes,
            min_episodes: self.settings.min_episodes,
            findings,
            leads: tally.leads.iter().filter(|lead| !lead.stands).map(lead).collect(),
            simulation: self.settings.both_engines.then(|| self.simulation()),
            gone,
            confirmation,
            problems,
            coverage: tally.coverage.clone(),
            transitions: self.transitions.clone(),
            code_coverage: self.code_coverage,
            kinds_left_out: tally.kinds_left_out.clone(),
            jobs: tally.most_runs,
            machines: tally.most_machines,
            seconds: self.ledger.searched_for.unwrap_or_default().as_secs_f64(),
            operations: tally.operations.issued,
            faults: tally.coverage.faults.values().chain(tally.extra.coverage.faults.values()).sum(),
        }
    }
}
