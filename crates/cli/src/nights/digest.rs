//! What etcd keeps of each run and hunt for the lists of many.
//!
//! A digest is derived data, which the command that sees a run end writes as a favour to later readers. So a failure to write
//! one is only logged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use agent::RelativePath;
use agent::archive::Archived;
use anyhow::{Context, Result};
use coordination::{Access, Coordinator, Dir, Key, RunId};
use hunt::{Build, Coverage, Gate, Summary, clip};
use plan::{Engine, FaultKind, Plan};
use report::nights::Kind;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tracing::debug;
use verdict::{Failure, RunDir, RunResult, Verdict};

/// In a team's part of the store, by the id of the run or the hunt. Each is parsed alone, so a malformed one hides no other.
pub(super) const ALL: Dir<serde_json::Value> = Dir::new("digests");
const TYPED: Dir<Digest> = Dir::new("digests");
/// In a team's part: what each run with `--against` is compared with, for whichever command sees it end.
const GATES: Dir<Gate> = Dir::new("gates");
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    /// `None` if nothing says which plan it was.
    pub plan: Option<String>,
    pub kind: Kind,
    pub engine: Engine,
    pub submitted: SystemTime,
    pub build: Option<String>,
    pub against: Option<String>,
    /// Whether it is a hunt with `--confirm`.
    pub confirms_a_fix: bool,
    pub batch: Option<PlaceInBatch>,
    pub setup: Setup,
    /// The attempt of the archive that the rest is from, if the run had been archived.
    pub attempt: Option<RelativePath>,
    pub verdict: Option<Verdict>,
    /// The first reason against a pass.
    pub why: Option<String>,
    /// Whether it would have passed but for its known failures.
    pub has_looked: bool,
    pub failures: Vec<Failure>,
    /// The reasons for which its gate took a failure of the earlier build for a new one.
    pub changed: BTreeMap<String, String>,
    pub figures: Build,
    /// Without the combinations.
    pub coverage: Coverage,
    pub kinds_left_out: BTreeMap<FaultKind, String>,
    pub operations: u64,
    /// The length of its load or its search.
    pub seconds: f64,
    pub machines: u64,
    pub machine_names: BTreeSet<String>,
}

/// The runs of `--seeds` and `--each` are submitted one after another, so the fleet never hears of the rest if the command dies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceInBatch {
    pub id: RunId,
    pub runs_to_follow: usize,
}

/// What a failure may depend on, besides the build and the faults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    pub model: String,
    pub nodes: u16,
    /// A run's variables, or those that a hunt was given.
    pub vars: BTreeMap<String, String>,
}

impl Digest {
    /// Of one that is known only to have been submitted.
    pub fn blank(kind: Kind, submitted: SystemTime) -> Digest {
        Digest {
            plan: None,
            kind,
            engine: Engine::Real,
            submitted,
            build: None,
            against: None,
            confirms_a_fix: false,
            batch: None,
            setup: Setup::default(),
            attempt: None,
            verdict: None,
            why: None,
            has_looked: false,
            failures: Vec::new(),
            changed: BTreeMap::new(),
            figures: Build::default(),
            coverage: Coverage::default(),
            kinds_left_out: BTreeMap::new(),
            operations: 0,
            seconds: 0.0,
            machines: 0,
            machine_names: BTreeSet::new(),
        }
    }

    pub fn of_submission(plan: &Plan, submitted: SystemTime) -> Digest {
        let blank = Digest::blank(Kind::Run, submitted);
        Digest { plan: Some(clip(&plan.name)), engine: plan.engine, build: plan.build.clone(), ..blank }
    }

    /// Of a run with this `result`, whose facts are in `run_dir`.
    pub fn of_run(result: &RunResult, run_dir: &RunDir) -> Digest {
        let facts = (!result.failures.is_empty()).then(|| run_dir.facts().ok()).flatten();
        let (summary, run) = (Summary::of(result, facts.as_ref(), Duration::ZERO, false), &result.run);
        let files = serde_json::to_vec(&run.digests).ok().filter(|_| !run.digests.is_empty());
        let began = humantime::parse_rfc3339(&run.began).unwrap_or_else(|_| SystemTime::now());
        let vars = run.vars.iter().map(|(name, value)| (name.clone(), clip(&value.to_string()))).collect();
        let clipped =
            |failure: &Failure| Failure { known: failure.known.as_deref().map(clip), ..failure.clone() };
        Digest {
            plan: Some(clip(&run.name)),
            engine: result.engine,
            build: run.build.clone(),
            against: result.against.as_ref().map(|against| against.build.clone()),
            setup: Setup { model: run.model.to_string(), nodes: run.nodes, vars },
            verdict: Some(summary.verdict),
            why: summary.reason.clone(),
            has_looked: summary.verdict_of_new_failures == Verdict::Pass,
            failures: summary.failures.iter().map(clipped).collect(),
            changed: result.against.as_ref().map(|against| against.changed.clone()).unwrap_or_default(),
            figures: Build {
                files: files.map(|it| blake3::hash(&it).to_string()),
                ..Build::of_run(&summary)
            },
            coverage: Coverage { combinations: BTreeSet::new(), ..summary.coverage },
            kinds_left_out: summary.kinds_left_out,
            operations: summary.operations.issued,
            seconds: result.load.seconds,
            machines: run.machines as u64,
            machine_names: result.cost.processes.iter().map(|process| process.machine.clone()).collect(),
            ..Digest::blank(Kind::Run, began)
        }
    }

    /// Takes the place of an `earlier` digest of the same run. A fetch from fewer machines must not undo a failure.
    pub(super) fn after(self, earlier: Option<Digest>) -> Digest {
        let Some(earlier) = earlier else { return self };
        let has = |it: &Failure| self.failures.iter().any(|own| own.signature == it.signature);
        match earlier.failures.iter().all(has) {
            true => Digest { submitted: earlier.submitted, batch: earlier.batch, ..self },
            false => Digest { attempt: self.attempt, ..earlier },
        }
    }

    /// Saves it in the `team`'s part of the store.
    pub(super) async fn save(&self, team: &Coordinator, id: &RunId) {
        let replace = |earlier: Option<serde_json::Value>| {
            let earlier = earlier.and_then(|json| serde_json::from_value(json).ok());
            serde_json::to_value(self.clone().after(earlier)).ok()
        };
        let saved = timeout(WRITE_TIMEOUT, team.update(&ALL.key(id), replace)).await;
        if !matches!(saved, Ok(Ok(_))) {
            debug!("the digest of {id} was not saved: {:?}", saved.map(Result::err));
        }
    }
}

/// Lists a run that is about to be submitted, so that it has its plan and its build even if it dies.
pub async fn record_submission(
    team: &Coordinator,
    id: &RunId,
    plan: &Plan,
    gate: Option<&Gate>,
    batch: Option<PlaceInBatch>,
) -> Result<()> {
    let now = SystemTime::now();
    let commit = team.transaction().put(&agent::archive::UNARCHIVED.key(id), &now);
    let commit = commit.put(&TYPED.key(id), &Digest { batch, ..Digest::of_submission(plan, now) });
    Ok(gate
        .into_iter()
        .fold(commit, |commit, gate| commit.put(&GATES.key(id), gate))
        .commit()
        .await
        .map(drop)?)
}

/// The gate that has yet to judge this `result`, whose run is in `run_dir`. etcd may have been rebuilt since the run, so its lack
/// of a gate proves nothing.
pub async fn pending_gate(
    team: &Coordinator,
    id: &RunId,
    result: &RunResult,
    run_dir: &RunDir,
) -> Result<Option<Gate>> {
    if result.against.is_some() {
        return Ok(None);
    }
    match team.value(&GATES.key(id)).await? {
        None if result.failures.iter().any(|failure| failure.known.is_some()) => {
            let facts =
                run_dir.facts().context("can't tell whether the run's failures are an earlier build's")?;
            Ok(Gate::of(&facts.plan)?)
        }
        saved => Ok(saved),
    }
}

/// The digest of a fetched run, after its comparison with an earlier build if it has one.
pub(super) async fn of_fetched(
    team: &Coordinator,
    id: &RunId,
    mut result: RunResult,
    run_dir: &RunDir,
) -> Result<Digest> {
    if let Some(gate) = pending_gate(team, id, &result, run_dir).await? {
        gate.judge(&mut result, run_dir.facts().ok().as_ref());
    }
    Ok(Digest::of_run(&result, run_dir))
}

/// Saves the digest of a run that has just been fetched into `run_dir`.
pub async fn record_run(access: &Access, id: &RunId, result: &RunResult, run_dir: &RunDir) {
    let read = async {
        let team = access.team()?;
        let attempt = team.value(&Archived::ALL.key(id)).await?.map(|archived| archived.attempt);
        anyhow::Ok((Digest { attempt, ..of_fetched(&team, id, result.clone(), run_dir).await? }, team))
    };
    if let Ok(Ok((digest, team))) = timeout(WRITE_TIMEOUT, read).await {
        digest.save(&team, id).await;
    }
}

pub async fn record_hunt(access: &Access, id: &RunId, digest: &Digest) {
    if let Ok(team) = access.team() {
        digest.save(&team, id).await;
    }
}

/// Deletes what the `team`'s part of the store has here of a run or a hunt.
pub async fn forget(team: &Coordinator, id: &RunId) -> Result<()> {
    let keys: (Key<Digest>, Key<Gate>) = (TYPED.key(id), GATES.key(id));
    Ok(team.transaction().delete(&keys.0).delete(&keys.1).commit().await.map(drop)?)
}
