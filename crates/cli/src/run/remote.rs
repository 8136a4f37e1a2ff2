//! A run on a fleet. Once its controllers have started, it needs nothing more from this machine.

use std::time::Duration;

use agent::{Reservation, archive};
use anyhow::{Context, Result};
use bytesize::ByteSize;
use controller::{RunSpec, Submission};
use coordination::{Access, RunId};
use plan::Plan;
use tracing::warn;
use verdict::{Facts, RunDir, RunResult};

use super::runner::Options;
use super::salvage::{agreed_facts, salvage};
use super::watch::{Ending, Interrupts, watch};
use crate::exit::usage;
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

const FETCHES: usize = 3;
const FETCH_PAUSE: Duration = Duration::from_secs(5);

pub async fn run(
    fleet @ Fleet { access, max_wait, .. }: &Fleet,
    plan: Plan,
    id: &RunId,
    options: &Options,
    run_dir: &RunDir,
) -> Result<RunResult> {
    let mut interrupts = Interrupts::catch(Some(options.cancel.clone()))?;
    access.credentials.team().map_err(usage)?;
    let access = &access.by_any_agent().await.map_err(usage)?;
    let submission = Submission {
        access,
        run: id,
        plan: &plan,
        on_failure: options.on_failure,
        build: BUILD,
        max_wait: *max_wait,
    };
    let started = tokio::select! {
        started = submission.start(|news| options.say(news)) => started,
        () = interrupts.next() => Err(usage("interrupted before the run began")),
    };
    let run_spec = match started {
        Ok(run_spec) => run_spec,
        Err(error) => {
            release(access, id).await;
            access.run(id)?.clear().await.ok();
            return Err(error);
        }
    };
    options.say(format!(
        "the run no longer needs this machine: `faultline fleet attach {id}` follows it from any other"
    ));
    follow(access, id, &run_spec, fleet.fetch_limit, Some(&mut interrupts), options, run_dir).await
}

/// Follows a run that is under way, or fetches one that has ended. Ctrl-C leaves the run alone.
pub async fn attach(
    access: &Access,
    id: &RunId,
    fetch_limit: ByteSize,
    run_dir: &RunDir,
) -> Result<RunResult> {
    let access = &access.by_any_agent().await.map_err(usage)?;
    match access.run(id).map_err(usage)?.value(&RunSpec::KEY).await? {
        Some(run_spec) => {
            follow(access, id, &run_spec, fetch_limit, None, &Options::default(), run_dir).await
        }
        None if fetch_within(fetch_limit, access, id, run_dir).await? => run_dir.result(),
        None => {
            Err(usage(format!("your team has no run {id} that has begun; `faultline fleet runs` lists them")))
        }
    }
}

async fn follow(
    access: &Access,
    id: &RunId,
    run_spec: &RunSpec,
    fetch_limit: ByteSize,
    interrupts: Option<&mut Interrupts>,
    options: &Options,
    run_dir: &RunDir,
) -> Result<RunResult> {
    let later =
        || format!("run {id} is unreachable, and may still be running; try `faultline fleet attach {id}`");
    let ending = watch(&access.run(id)?, &run_spec.plan, interrupts, options).await.with_context(later)?;
    if fetch(fetch_limit, access, id, run_dir).await.with_context(later)? {
        return run_dir.result();
    }
    release(access, id).await;
    let gathered = archive::salvage(access, id, run_dir.folder()).await;
    std::fs::remove_dir_all(run_dir.folder().join(controller::WORK)).ok();
    let Ending::Broken(why) = ending else {
        warn!("run {id} could not be archived, so this may be its only complete copy");
        return gathered.and_then(|()| run_dir.result());
    };
    let agreed = agreed_facts(id, run_spec, &access.run(id)?).await;
    let unrecorded =
        |_| Facts::new(id.to_string(), run_spec.plan.clone(), run_spec.began, run_spec.machines.len());
    let mut facts = agreed.unwrap_or_else(|| run_dir.facts().unwrap_or_else(unrecorded));
    facts.problems.push(why);
    facts.problems.extend(gathered.err().map(|error| format!("{error:#}")));
    salvage(&facts, run_dir)
}

/// Fetches the run with retries, since the machines that hold its archive may be restarted for an upgrade as
/// soon as it ends.
async fn fetch(limit: ByteSize, access: &Access, id: &RunId, run_dir: &RunDir) -> Result<bool> {
    for _ in 1..FETCHES {
        match fetch_within(limit, access, id, run_dir).await {
            Err(error) => warn!("trying again in {FETCH_PAUSE:?}: {error:#}"),
            fetched => return fetched,
        }
        tokio::time::sleep(FETCH_PAUSE).await;
    }
    fetch_within(limit, access, id, run_dir).await
}

async fn fetch_within(limit: ByteSize, access: &Access, id: &RunId, run_dir: &RunDir) -> Result<bool> {
    let Some(size) = archive::bytes(access, id).await?.map(ByteSize).filter(|size| *size > limit) else {
        return archive::fetch(access, id, run_dir.folder()).await;
    };
    say!(
        "run {id} takes {size}, so its record and certificates stay in the archive; `faultline fleet fetch {id}` brings them"
    );
    archive::fetch_except(access, id, run_dir.folder(), &[record::Record::FOLDER, history::evidence::FOLDER])
        .await
}

async fn release(access: &Access, id: &RunId) {
    if let Err(error) = Reservation::release(access, id).await {
        warn!("the machines of run {id} will be freed only when its claim expires: {error:#}");
    }
}
