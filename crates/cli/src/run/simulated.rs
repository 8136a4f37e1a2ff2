//! A run on the simulated engine, and the further runs that its failure needs.
//!
//! A failure is saved first. It is then replayed, so that the result can say whether it repeats. A store failure also gets a
//! control: the same plan and seed with no faults, which must pass before the store is blamed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use controller::{Mode, OnFailure, Unfit};
use coordination::RunId;
use plan::{Plan, Vars};
use results::{Phase, Status};
use simulated_run::{Inputs, Pinned, SupervisorProcess, first_difference};
use tracing::warn;
use verdict::{CheckConfig, Facts, RunDir, RunResult, Verdict};

use super::interrupts::Interrupts;
use super::runner::Options;
use super::salvage::{latest_facts, salvage};
use super::view::View;
use crate::exit::usage;
use crate::version::BUILD;

/// Within a run's folder. Each is kept only if it did not go as expected.
const REPLAY_FOLDER: &str = "simulation/replay";
const CONTROL_FOLDER: &str = "simulation/control";
const MIN_CONTROL_LOAD: Duration = Duration::from_secs(60);

/// What the runs of one command need not do again.
#[derive(Default)]
pub struct Examined {
    /// The failures of which a run has been replayed.
    signatures: RefCell<BTreeSet<String>>,
    /// The variables with which the store has passed a control, each with the length of its load.
    cleared: RefCell<Vec<(Vars, Duration)>>,
}

pub async fn run(plan: Plan, id: &RunId, options: &Options, run_dir: &RunDir) -> Result<RunResult> {
    let interrupts = Interrupts::catch(Mode::Local, Some(options.cancel.clone()))?;
    let inputs = Inputs { build: BUILD.into(), plan, on_failure: options.on_failure, cancelled_at: None };
    let pinned = inputs.pin(run_dir)?;
    let Some(meter) = &options.code_coverage else {
        return conduct_and_examine(&pinned, id, options, run_dir, interrupts).await;
    };
    let measurement = meter.begin_simulated(&pinned.inputs.plan, run_dir).await?;
    let mut result = conduct_and_examine(&pinned, id, options, run_dir, interrupts).await?;
    meter.end(measurement, &mut result, run_dir).await;
    Ok(result)
}

async fn conduct_and_examine(
    pinned: &Pinned,
    id: &RunId,
    options: &Options,
    run_dir: &RunDir,
    mut interrupts: Interrupts,
) -> Result<RunResult> {
    let result = conduct(pinned, id, options, run_dir, &mut interrupts).await?;
    // A user who has interrupted the command would not wait for two more runs.
    if interrupts.has_had_signal
        || result.trace.is_none()
        || result.failures.is_empty() && result.leads.is_empty()
    {
        return Ok(result);
    }
    let examined = tokio::select! {
        biased;
        () = interrupts.next_signal() => return Ok(result),
        examined = examine(&result, options, run_dir) => examined,
    };
    Ok(examined.inspect_err(|error| warn!("the failure could not be examined: {error:#}")).unwrap_or(result))
}

/// Makes the run whose inputs are `pinned` in `run_dir`.
pub async fn conduct(
    pinned: &Pinned,
    id: &RunId,
    options: &Options,
    run_dir: &RunDir,
    interrupts: &mut Interrupts,
) -> Result<RunResult> {
    let (plan, began) = (&pinned.inputs.plan, SystemTime::now());
    let (mut supervisor, mut view) = (SupervisorProcess::start(id, run_dir)?, View::of(plan));
    let mut is_cancelled = false;
    let ending = loop {
        tokio::select! {
            biased;
            () = interrupts.next() => match std::mem::replace(&mut is_cancelled, true) {
                false => supervisor.cancel().await,
                true => break Err(anyhow::anyhow!("the run was given up")),
            },
            status = supervisor.next_status() => match status {
                Ok(Some(status)) => show(status, plan, &mut view, options),
                ended => break ended.map(drop),
            },
        }
    };
    supervisor.kill().await;
    fs::remove_dir_all(run_dir.folder().join(controller::WORK)).ok();
    match ending {
        Ok(()) => {
            run_dir.remove_confirmed();
            run_dir.result()
        }
        Err(error) if error.is::<Unfit>() => Err(usage(error)),
        Err(error) => {
            let first = || Some(Facts::new(id.to_string(), plan.clone(), began, 1));
            let mut facts = latest_facts(run_dir, None, Default::default(), first).expect("one is given");
            facts.problems.push(format!("{error:#}").into());
            salvage(&facts, run_dir)
        }
    }
}

fn show(status: Status, plan: &Plan, view: &mut View, options: &Options) {
    options.metrics.iter().for_each(|metrics| metrics.show(&plan.name, &status));
    match &options.progress {
        Some(progress) => drop(progress.send_replace(status)),
        None if status.phase == Phase::Done => view.say_why_no_pass(&status),
        None => view.show(status),
    }
}

/// Replays a run that has failed, makes its control if it needs one, and reaches its verdict again.
async fn examine(result: &RunResult, options: &Options, run_dir: &RunDir) -> Result<RunResult> {
    let (pinned, examined) = (Pinned::load(run_dir)?, &options.examined);
    let failures = result.failures.iter().chain(result.leads.iter().map(|lead| &lead.failure));
    let new =
        failures.filter(|failure| examined.signatures.borrow_mut().insert(failure.signature.clone())).count();
    if new == 0 && result.leads.is_empty() {
        return Ok(result.clone());
    }
    let mut facts = run_dir.facts()?;
    let simulation = facts.simulation.get_or_insert_default();
    if new > 0 {
        options.say("the failure is saved; replaying it");
        let replay = RunDir::at(run_dir.folder().join(REPLAY_FOLDER));
        let replayed = run_quietly(&pinned, pinned.inputs.clone(), &replay).await?;
        let is_identical = first_difference((run_dir, result), (&replay, &replayed))?.is_none();
        simulation.is_repeatable = Some(is_identical);
        is_identical.then(|| fs::remove_dir_all(replay.folder())).transpose()?;
    }
    if !result.leads.is_empty() {
        simulation.control = Some(control(&pinned, result, options, run_dir).await?);
    }
    conclude_again(&facts, run_dir)
}

/// The control has as much load as the run that `failed`, which may have stopped long before its plan's end.
async fn control(
    pinned: &Pinned,
    failed: &RunResult,
    options: &Options,
    run_dir: &RunDir,
) -> Result<Verdict> {
    let (mut plan, cleared) = (pinned.inputs.plan.with_scripts(Vec::new()), &options.examined.cleared);
    let load = Duration::from_secs(failed.load.seconds.ceil() as u64)
        .max(MIN_CONTROL_LOAD)
        .min(plan.workload.duration);
    plan.workload.duration = load;
    let vars = plan.vars.clone();
    if cleared.borrow().iter().any(|(other, longest)| *other == vars && *longest >= load) {
        return Ok(Verdict::Pass);
    }
    options.say("running the store with no faults, to rule the simulator out");
    let control = RunDir::at(run_dir.folder().join(CONTROL_FOLDER));
    let inputs = Inputs { plan, on_failure: OnFailure::Stop, cancelled_at: None, build: BUILD.into() };
    let verdict = run_quietly(pinned, inputs, &control).await?.verdict_of_new_failures();
    if verdict == Verdict::Pass {
        cleared.borrow_mut().push((vars, load));
        fs::remove_dir_all(control.folder())?;
    }
    Ok(verdict)
}

/// A run of other `inputs`, with the files that are `pinned`.
pub async fn run_quietly(pinned: &Pinned, inputs: Inputs, run_dir: &RunDir) -> Result<RunResult> {
    let quiet = Options { progress: Some(Default::default()), ..Options::default() };
    let (pinned, mut interrupts) = (pinned.pin_with(inputs, run_dir)?, Interrupts::catch(Mode::Local, None)?);
    conduct(&pinned, &RunId::random(), &quiet, run_dir, &mut interrupts).await
}

/// The `result` of a replay, judged with the control that the `original` run had, if any.
pub fn with_control_of(original: &RunDir, result: RunResult, replay: &RunDir) -> Result<RunResult> {
    if result.leads.is_empty() {
        return Ok(result);
    }
    let (control, mut facts) = (original.facts()?.simulation.and_then(|it| it.control), replay.facts()?);
    facts.simulation.iter_mut().for_each(|simulation| simulation.control = control);
    conclude_again(&facts, replay)
}

/// The evidence stays, since the history and the checker's settings are the same.
fn conclude_again(facts: &Facts, run_dir: &RunDir) -> Result<RunResult> {
    let (result, analysis) = analysis::check_run(run_dir, facts, &CheckConfig::after(facts), None)?;
    run_dir.save_facts(facts)?;
    run_dir.save_result(&result, &analysis).map(|()| result)
}
