//! A run on the simulated engine, and the further runs that its failure needs.
//!
//! A failure is saved first. It is then replayed, so that the result can say whether it repeats. A store failure also gets a
//! control: the same plan and seed with no faults, which must pass before the store is blamed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use controller::{Mode, OnFailure, Unfit};
use coordination::RunId;
use futures::future::OptionFuture;
use plan::{Plan, Vars};
use results::{Phase, Status};
use simulated_run::{Inputs, Parent, Pinned, first_difference};
use tokio::time::{Instant, sleep_until};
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
const CANCELLATION_GRACE: Duration = Duration::from_secs(3);
const MIN_CONTROL_LOAD: Duration = Duration::from_secs(60);

/// What the runs of one command need not do again.
#[derive(Default)]
pub struct Examined {
    /// The failures of which a run has been replayed.
    signatures: RefCell<BTreeSet<String>>,
    controls: RefCell<Vec<PassedControl>>,
}

struct PassedControl {
    vars: Vars,
    load: Duration,
    idle: Duration,
    missing_files: BTreeSet<String>,
}

impl Examined {
    /// For a command that repeats these failures itself.
    pub fn skip_replays_of(&self, signatures: impl IntoIterator<Item = String>) {
        self.signatures.borrow_mut().extend(signatures);
    }
}

pub async fn run(plan: Plan, id: &RunId, options: &Options, run_dir: &RunDir) -> Result<RunResult> {
    let interrupts = Interrupts::catch(Mode::Local, Some(options.cancel.clone()))?;
    let inputs = Inputs::new(BUILD, plan, options.on_failure);
    let pinned = options.parent_of_simulations.pin(inputs, run_dir).await?;
    // The supervisor's own warnings go only to its log.
    pinned.bundle.warn_of_other_builds(&pinned.inputs.plan.store);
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
        () = options.give_up.cancelled() => return Ok(result),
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
    let (mut supervisor, mut view) =
        (options.parent_of_simulations.start(id, pinned, run_dir).await?, View::of(plan));
    let (mut cancelled_at, mut has_found_anything) = (None, false);
    let ending = loop {
        // The end of a run is bounded only in virtual time. Nobody waits for that of one among several that has found nothing.
        let is_dispensable = options.progress.is_some() && !has_found_anything;
        let overdue = cancelled_at.filter(|_| is_dispensable).map(|at| sleep_until(at + CANCELLATION_GRACE));
        tokio::select! {
            biased;
            () = options.give_up.cancelled() => match has_found_anything {
                true => break Err(anyhow::anyhow!("the run was given up")),
                false => {
                    supervisor.kill().await;
                    bail!("the run was given up");
                }
            },
            () = interrupts.next() => match cancelled_at.replace(Instant::now()) {
                None => supervisor.cancel().await,
                Some(_) => break Err(anyhow::anyhow!("the run was given up")),
            },
            status = supervisor.next_status() => match status {
                Ok(Some(status)) => {
                    has_found_anything |= status.violated_keys + status.store_failures > 0 || status.has_suspicion;
                    show(status, plan, &mut view, options);
                }
                ended => break ended.map(drop),
            },
            Some(()) = OptionFuture::from(overdue) => {
                supervisor.kill().await;
                bail!("the run was cancelled, and had not ended after {CANCELLATION_GRACE:?}");
            }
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
        let replayed =
            run_under(&options.parent_of_simulations, &pinned, pinned.inputs.clone(), &replay).await?;
        let is_identical = first_difference((run_dir, result), (&replay, &replayed))?.is_none();
        simulation.is_repeatable = Some(is_identical);
        is_identical.then(|| fs::remove_dir_all(replay.folder())).transpose()?;
    }
    if !result.leads.is_empty() {
        let (verdict, missing_files) = control(&pinned, result, options, run_dir).await?;
        (simulation.control, simulation.missing_in_control) = (Some(verdict), missing_files);
    }
    conclude_again(&facts, run_dir)
}

/// The control has as much load as the run that `failed`, which may have stopped long before its plan's end. Returns
/// its verdict, and the files that it did without.
async fn control(
    pinned: &Pinned,
    failed: &RunResult,
    options: &Options,
    run_dir: &RunDir,
) -> Result<(Verdict, BTreeSet<String>)> {
    let (mut plan, passed) = (pinned.inputs.plan.without_faults(), &options.examined.controls);
    let lasted = Duration::from_secs(failed.load.seconds.ceil() as u64);
    // Time alone may be what the simulator gets wrong, so a control is idle if that run went on into an idle stretch.
    let idle = if lasted > plan.workload.duration {
        pinned.inputs.plan.faults.longest_idle()
    } else {
        Duration::ZERO
    };
    let load = lasted.saturating_sub(idle).max(MIN_CONTROL_LOAD).min(plan.workload.duration);
    if !idle.is_zero() {
        let shape = plan::Shaping { idle: Some(idle), idle_after: load / 2, ..plan.workload.shaping() };
        (plan.workload.shape, plan.workload.vary) = (Some(shape), true);
    }
    plan.workload.duration = load;
    let vars = plan.vars.clone();
    if let Some(earlier) =
        passed.borrow().iter().find(|it| it.vars == vars && it.load >= load && it.idle >= idle)
    {
        return Ok((Verdict::Pass, earlier.missing_files.clone()));
    }
    options.say("running the store with no faults, to see whether it fails without them too");
    let control = RunDir::at(run_dir.folder().join(CONTROL_FOLDER));
    let inputs = Inputs::new(BUILD, plan, OnFailure::Stop);
    let verdict =
        run_under(&options.parent_of_simulations, pinned, inputs, &control).await?.verdict_of_new_failures();
    let missing_files = control.facts()?.simulation.unwrap_or_default().missing_files;
    if verdict == Verdict::Pass {
        passed.borrow_mut().push(PassedControl { vars, load, idle, missing_files: missing_files.clone() });
        fs::remove_dir_all(control.folder())?;
    }
    Ok((verdict, missing_files))
}

/// The inputs of a run that is to be made again, whose folder may have come from anywhere.
pub fn load_pinned(run_dir: &RunDir) -> Result<Pinned> {
    let pinned = Pinned::load(run_dir).and_then(|pinned| pinned.check().map(|()| pinned)).map_err(usage)?;
    simulated_run::installed_programs().map(|_| pinned).map_err(usage)
}

/// A run of other `inputs`, with the files that are `pinned`.
pub async fn run_quietly(pinned: &Pinned, inputs: Inputs, run_dir: &RunDir) -> Result<RunResult> {
    run_under(&Parent::ThisProcess, pinned, inputs, run_dir).await
}

async fn run_under(parent: &Parent, pinned: &Pinned, inputs: Inputs, run_dir: &RunDir) -> Result<RunResult> {
    let (progress, parent_of_simulations) = (Some(Default::default()), parent.clone());
    let quiet = Options { progress, parent_of_simulations, ..Options::default() };
    let (pinned, mut interrupts) = (pinned.pin_with(inputs, run_dir)?, Interrupts::catch(Mode::Local, None)?);
    conduct(&pinned, &RunId::random(), &quiet, run_dir, &mut interrupts).await
}

/// The `result` of a replay, judged with the control that the `original` run had, if any.
pub fn with_control_of(original: &RunDir, result: RunResult, replay: &RunDir) -> Result<RunResult> {
    if result.leads.is_empty() {
        return Ok(result);
    }
    let (original, mut facts) = (original.facts()?.simulation.unwrap_or_default(), replay.facts()?);
    if let Some(own) = &mut facts.simulation {
        (own.control, own.missing_in_control) = (original.control, original.missing_in_control);
    }
    conclude_again(&facts, replay)
}

/// The evidence stays, since the history and the checker's settings are the same.
fn conclude_again(facts: &Facts, run_dir: &RunDir) -> Result<RunResult> {
    let (result, analysis) = analysis::check_run(run_dir, facts, &CheckConfig::after(facts), None)?;
    run_dir.save_facts(facts)?;
    run_dir.save_result(&result, &analysis).map(|()| result)
}
