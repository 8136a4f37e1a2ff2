//! A run on a fleet. Once its controllers have started, it needs nothing more from this machine.

use std::time::Duration;

use agent::archive::{Archive, UNARCHIVED};
use agent::{Reservation, Survey};
use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use controller::{RunSpec, Submission, follow_violations};
use coordination::{Access, Coordinator, RunId};
use futures::future::OptionFuture;
use hunt::Gate;
use plan::Plan;
use record::Record;
use tracing::warn;
use verdict::{RunDir, RunResult, Verdict};

use super::interrupts::Interrupts;
use super::retrieval::Retrieved;
use super::runner::Options;
use super::salvage::{save_manifest, seal};
use super::watch::{Ending, watch};
use crate::exit::usage;
use crate::nights;
use crate::output::say;
use crate::version::BUILD;

/// A fleet to submit runs to.
#[derive(Clone)]
pub struct Fleet {
    pub access: Access,
    /// As [`Submission::max_wait`].
    pub max_wait: Duration,
    /// A larger run is fetched without its record and its certificates.
    pub fetch_limit: ByteSize,
}

/// How long a fetch may go on after one interrupt. Most take less, and then the verdict is still shown.
const INTERRUPT_GRACE: Duration = Duration::from_secs(3);
const FETCHES: usize = 3;
const FETCH_PAUSE: Duration = Duration::from_secs(5);

pub async fn run(
    fleet @ Fleet { access, max_wait, .. }: &Fleet,
    plan: Plan,
    gate: Option<&Gate>,
    id: &RunId,
    options: &Options,
    run_dir: &RunDir,
) -> Result<RunResult> {
    let mut interrupts = Interrupts::catch(controller::Mode::Fleet, Some(options.cancel.clone()))?;
    access.credentials.team().map_err(usage)?;
    let interrupted = || usage("interrupted before the run began");
    let access = &tokio::select! {
        access = access.by_any_agent() => access.map_err(usage)?,
        () = interrupts.next() => return Err(interrupted()),
    };
    let submission = Submission {
        access,
        run: id,
        plan: &plan,
        on_failure: options.on_failure,
        build: BUILD,
        max_wait: *max_wait,
    };
    let listed = UNARCHIVED.key(id);
    let start = async {
        nights::record_submission(&access.team()?, id, &plan, gate, options.batch.take()).await?;
        submission.start(|news| options.say(news)).await
    };
    let (started, was_interrupted) = tokio::select! {
        started = start => (started, false),
        () = interrupts.next() => (Err(interrupted()), true),
    };
    let run_spec = match started {
        Ok(run_spec) => run_spec,
        Err(error) => {
            let (run_store, team_store) = (access.run(id)?, access.team()?);
            let withdraw = async {
                release(access, id).await;
                let is_forgotten = forget(&run_store, was_interrupted).await;
                if is_forgotten {
                    team_store.delete(&listed).await.ok();
                    nights::forget(&team_store, id).await.ok();
                }
                is_forgotten
            };
            tokio::select! {
                is_forgotten = withdraw => ensure!(
                    is_forgotten,
                    "interrupted as run {id} was beginning; `faultline fleet attach {id}` fetches what it had found"
                ),
                () = await_signals(&mut interrupts) => ensure!(
                    !was_interrupted,
                    "interrupted before the fleet had said whether run {id} began; if `faultline fleet runs` lists it, \
                     `faultline fleet cancel {id}` ends it"
                ),
            }
            return Err(error);
        }
    };
    options.say(format!(
        "the run no longer needs this machine: `faultline fleet attach {id}` follows it from any other"
    ));
    follow(access, id, &run_spec, fleet.fetch_limit, Some(&mut interrupts), options, run_dir).await
}

/// Clears the keys of a run whose start did not succeed, and returns true, unless its controllers may have been launched.
async fn forget(run_store: &Coordinator, was_interrupted: bool) -> bool {
    if was_interrupted && !matches!(RunSpec::load(run_store).await, Ok(None)) {
        return false;
    }
    run_store.clear().await.ok();
    true
}

/// Follows a run that is under way, or fetches one that has ended. Ctrl-C leaves the run alone.
pub async fn attach(
    access: &Access,
    id: &RunId,
    fetch_limit: ByteSize,
    run_dir: &RunDir,
) -> Result<RunResult> {
    let access = &access.by_any_agent().await.map_err(usage)?;
    match RunSpec::load(&access.run(id).map_err(usage)?).await? {
        Some(run_spec) => {
            follow(access, id, &run_spec, fetch_limit, None, &Options::default(), run_dir).await
        }
        None if Survey::take(access).await?.claims.iter().any(|claim| claim.run == *id) => {
            Err(usage(format!("your team has no run {id} that has begun; `faultline fleet runs` lists them")))
        }
        None => {
            let retrieved = fetch(fetch_limit, access, id, None, run_dir).await?;
            let decided =
                retrieved.decide(access, None, Default::default(), results::Problem::NoResult).await?;
            decided.map_or_else(|| result_of(&retrieved, run_dir), |decided| Ok(decided.result))
        }
    }
}

/// Fetches an archived run that has its result.
pub async fn fetch_ended(
    limit: ByteSize,
    access: &Access,
    id: &RunId,
    run_dir: &RunDir,
) -> Result<RunResult> {
    result_of(&fetch(limit, access, id, None, run_dir).await?, run_dir)
}

async fn follow(
    access: &Access,
    id: &RunId,
    run_spec: &RunSpec,
    fetch_limit: ByteSize,
    mut interrupts: Option<&mut Interrupts>,
    options: &Options,
    run_dir: &RunDir,
) -> Result<RunResult> {
    let later =
        || format!("run {id} is unreachable, and may still be running; try `faultline fleet attach {id}`");
    // The folder stays empty until the fetch, so that `fleet attach` can use it if this command dies.
    let (store, seen) = (access.run(id)?, tokio::sync::watch::Sender::default());

    let ending = tokio::select! {
        biased;
        never = follow_violations(&store, &access.dialer, &seen) => match never {},
        ending = watch(&store, &run_spec.plan, interrupts.as_deref_mut(), options) => ending.with_context(later)?,
    };
    let conclude = async {
        let mut manifest = None;
        if Archive::of(access, id)?.entry().await.with_context(later)?.is_none() {
            manifest = seal(&ending, access, id, run_spec).await;
            release(access, id).await;
        }
        let retrieved = fetch(fetch_limit, access, id, Some(run_spec), run_dir).await.with_context(later)?;
        save_manifest(manifest.filter(|_| retrieved.needs_verdict()), run_dir);
        let why = match ending {
            Ending::Broken(why) | Ending::Leaderless(why) => why,
            Ending::Done => "the run's result is on a machine that does not answer".to_owned(),
        };
        let seen = seen.borrow().clone();
        let decided = retrieved.decide(access, Some(run_spec), seen, why.into()).await?;
        let result = decided.map_or_else(|| result_of(&retrieved, run_dir), |decided| Ok(decided.result));
        if retrieved.retrieval.archived.is_none() {
            std::fs::remove_dir_all(run_dir.folder().join(controller::WORK)).ok();
            warn!("run {id} could not be archived; `faultline fleet fetch --archive {id}` tries again");
        }
        result
    };
    let interrupted = OptionFuture::from(interrupts.map(await_signals));
    tokio::select! {
        result = conclude => result,
        Some(()) = interrupted => {
            bail!("interrupted while run {id} was being fetched; `faultline fleet attach {id}` fetches it")
        }
    }
}

/// Returns soon after one signal, and at once after two. The signals' handlers have been replaced, so nothing else would
/// end the command.
async fn await_signals(interrupts: &mut Interrupts) {
    interrupts.next_signal().await;
    tokio::time::timeout(INTERRUPT_GRACE, interrupts.next_signal()).await.ok();
}

/// The result in a fetched folder. A folder that lacks a file still shows a failure, but is never a pass.
fn result_of(retrieved: &Retrieved, run_dir: &RunDir) -> Result<RunResult> {
    retrieved.refuse_unsealed_pass()?;
    let Err(error) = retrieved.ensure_whole() else { return run_dir.result() };
    let is_intact = retrieved.retrieval.missing.is_empty();
    match run_dir.result() {
        Ok(result) if is_intact || result.run_verdict.verdict() != Verdict::Pass => {
            warn!("{error:#}");
            Ok(result)
        }
        _ => Err(error),
    }
}

/// Fetches the run with retries, since the machines that hold its archive may be restarted for an upgrade as
/// soon as it ends.
async fn fetch(
    limit: ByteSize,
    access: &Access,
    id: &RunId,
    run_spec: Option<&RunSpec>,
    run_dir: &RunDir,
) -> Result<Retrieved> {
    let size = Archive::of(access, id)?.entry().await?.map(|entry| ByteSize(entry.value.bytes));
    let mut left_out = Vec::new();
    if let Some(size) = size.filter(|size| *size > limit) {
        say!(
            "run {id} takes {size}, so its record and certificates stay in the archive; `faultline fleet fetch {id}` brings them"
        );
        left_out = vec![Record::FOLDER, history::evidence::FOLDER];
    }
    // A run that is not archived has no keepers to wait for.
    for _ in (1..FETCHES).filter(|_| size.is_some()) {
        let problem = match Retrieved::bring(access, id, run_spec, run_dir, &left_out).await {
            Ok(retrieved) if retrieved.retrieval.missing.is_empty() => return Ok(retrieved),
            Ok(retrieved) => retrieved.retrieval.missing.join("; "),
            Err(error) => format!("{error:#}"),
        };
        warn!("trying again in {FETCH_PAUSE:?}: {problem}");
        tokio::time::sleep(FETCH_PAUSE).await;
    }
    Retrieved::bring(access, id, run_spec, run_dir, &left_out).await
}

async fn release(access: &Access, id: &RunId) {
    if let Err(error) = Reservation::release(access, id).await {
        warn!("the machines of run {id} will be freed only when its claim expires: {error:#}");
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::SystemTime;

    use controller::Mode;

    use super::*;

    #[tokio::test]
    async fn an_interrupted_launch_keeps_the_keys_of_a_run_that_may_have_begun() {
        let text = "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }";
        let run_spec = RunSpec {
            ran_as: Default::default(),
            plan: Plan::parse(text, Path::new("plan.toml"), &Default::default()).unwrap(),
            mode: Mode::Fleet,
            on_failure: Default::default(),
            began: SystemTime::UNIX_EPOCH,
            bundle: Default::default(),
            machines: Vec::new(),
            past: Default::default(),
            setup_notes: Vec::new(),
        };
        assert!(forget(&Coordinator::embedded(), true).await);
        for was_interrupted in [true, false] {
            let store = Coordinator::embedded();
            store.put(&RunSpec::KEY, &run_spec).await.unwrap();
            assert_eq!(forget(&store, was_interrupted).await, !was_interrupted);
            assert_eq!(RunSpec::load(&store).await.unwrap().is_some(), was_interrupted);
        }
    }
}
