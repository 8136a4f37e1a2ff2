//! The supervisor: sets a simulated run up, and lets its controller take it to a verdict.
//!
//! Nothing here may depend on the real clock or on another thread, except for what it shows the user. Two inputs depend on true
//! time, and are pinned for a replay: a cancellation, which is looked for at fixed steps of virtual time, and each time limit
//! that the checker reaches.

use std::io::{self, BufRead, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use ::agent::Agent;
use anyhow::{Context, Result};
use controller::Unfit;
use coordination::{Coordinator, InProcessRun, RunId, cancellation};
use history::time_limit;
use results::Phase;
use sim_cluster::{Cluster, ClusterSpec, Config, Simulator};
use sim_debugger::Session;
use tracing::{error, warn};
use verdict::RunDir;

use crate::agent::SimulatedAgent;
use crate::probes::Attached;
use crate::process::Report;
use crate::trace_log::{STEP, TraceLog, lists_calls};
use crate::{
    Experiment, Pinned, assigned, cores, experiment, inspection, simulator, start_time, system_files,
};

/// The least real time between two statuses that tell of no new phase or failure.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// The roles' futures are large, and share one stack.
const STACK_BYTES: usize = 32 << 20;
const NICENESS: i32 = 5;

static IS_CANCELLED: AtomicBool = AtomicBool::new(false);

pub struct SupervisorOptions {
    /// Whether a fleet's agent has started the process, and has its [assignment](assigned) for it.
    pub is_assigned: bool,
    /// Whether the run has a low priority and a session of its own. Its process must not lead a group.
    pub yields_its_core: bool,
}

/// The body of the supervisor's process. Call it from `main`, before any other thread exists.
pub fn supervise(run: RunId, run_dir: RunDir, options: SupervisorOptions) -> Result<()> {
    let outcome = start_threads(run, run_dir, options);
    if let Err(error) = &outcome {
        report(&Report::Failed { why: format!("{error:#}"), is_unfit: error.is::<Unfit>() })?;
    }
    outcome
}

fn start_threads(run: RunId, run_dir: RunDir, options: SupervisorOptions) -> Result<()> {
    if options.yields_its_core {
        // Linux may share one weight among all the processes of a session, which a real run's would then lack.
        rustix::process::setsid().and_then(|_| rustix::process::nice(NICENESS))?;
    }
    (sandbox::gain_privilege().and_then(|()| sandbox::deny_unconfined_vsock(false)))
        .map_err(|error| Unfit(format!("this machine can't confine a simulation: {error:#}")))?;
    let _core = cores::claim_core()?;
    let simulator = match options.is_assigned {
        true => assigned::start_simulator_and_isolate(&run_dir),
        false => simulator::start_for(&Pinned::load(&run_dir)?, run_dir.folder()),
    };
    let (simulator, pinned) = (simulator.map_err(cannot_simulate)?, Pinned::load(&run_dir)?);
    thread::spawn(|| {
        io::stdin()
            .lock()
            .lines()
            .map_while(Result::ok)
            .for_each(|_| IS_CANCELLED.store(true, Ordering::Relaxed));
        std::process::exit(1);
    });
    let simulation = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        sandbox::seed_entropy(pinned.inputs.plan.seed)?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        if cfg!(debug_assertions) {
            // Such a thread changes a run only now and then, so no test of replay would be sure to show it.
            runtime.on_thread_start(|| {
                error!("a role has called spawn_blocking or tokio::fs, so this run could not be replayed");
                std::process::abort()
            });
        }
        let runtime = runtime.enable_time().start_paused(true).build()?;
        let outcome = runtime.block_on(conduct(run, run_dir, pinned, simulator));
        // The roles need no orderly end, since the process is about to exit.
        std::mem::forget(runtime);
        outcome
    })?;
    simulation.join().ok().context("the supervisor has a bug; see logs/supervisor.log")?
}

async fn conduct(run: RunId, run_dir: RunDir, mut pinned: Pinned, simulator: Simulator) -> Result<()> {
    pinned.inputs.time_limits_reached.clone().map_or_else(time_limit::record, time_limit::follow);
    let (plan, on_failure) = (&pinned.inputs.plan, pinned.inputs.on_failure);
    let usual = Config::new(plan.seed);
    let start_time = start_time::after_saved_disks(usual.start_time, &plan.store, &run_dir);
    let spec = ClusterSpec {
        config: Config { lists_calls: lists_calls(), start_time, ..usual },
        shipped: Default::default(),
        logs: run_dir.logs(),
    };
    let cluster = Cluster::on(simulator, spec).map_err(cannot_simulate)?;
    plan.variation.map(|seed| cluster.with_simulation(|simulation| simulation.reseed(seed))).transpose()?;
    let experiment = pinned.inputs.experiment.clone();
    let of_nemesis = Arc::new(nemesis::Experiment::new(experiment.clone().map(|it| it.faults)));
    let probes = Attached::to(&cluster, &run_dir).map_err(|error| Unfit(format!("{error:#}")))?;
    let session = inspection::attach(&cluster, &run_dir).map_err(|error| Unfit(format!("{error:#}")))?;
    let in_process = InProcessRun::start(cluster.clone())?;
    let access = in_process.access().clone();
    let agent = SimulatedAgent::start(
        in_process,
        cluster.clone(),
        &run,
        &run_dir,
        &pinned.inputs.build,
        of_nemesis.clone(),
    )
    .await?;

    let (store, agents) = (access.run(&run)?, [Agent::new(&access, &run, &agent.machine)]);
    let run_spec = controller::provision(plan, on_failure, &store, &agents, Some(&pinned.bundle)).await?;
    // Save the facts now, so that even a run that is killed leaves a folder that can be checked.
    run_dir.save_facts(&run_spec.first_facts(&run))?;
    let outcome = tokio::select! {
        biased;
        done = report_statuses(&store) => done,
        stopped = keep_step(&cluster, &store, &run_dir, &mut pinned, session.as_ref()) => stopped,
        error = agent.run_controllers() => Err(error),
    };
    pinned.inputs.time_limits_reached = Some(time_limit::reached());
    pinned.save().unwrap_or_else(|error| warn!("a replay may reach other time limits: {error:#}"));
    system_files::save(&cluster, &run_dir)
        .unwrap_or_else(|error| warn!("can't list the system's files: {error:#}"));
    if let Some(Err(error)) = probes.map(|it| it.save_hits(&cluster, *agent.time_origin.lock(), &run_dir)) {
        warn!("the hits of the probes were not saved: {error:#}");
    }
    session.map(|session| inspection::save_findings(session, &cluster, &run_dir)).transpose()?;
    if experiment.is_some() {
        experiment::save_turns(&of_nemesis.turns_taken(), &run_dir)?;
    }
    // A simulation that has failed is in the result already.
    cluster.finish().ok();
    outcome
}

fn cannot_simulate(error: anyhow::Error) -> Unfit {
    Unfit(format!("this machine can't run a simulation: {error:#}"))
}

/// Returns once the run is done.
async fn report_statuses(store: &Coordinator) -> Result<()> {
    let (mut changes, mut last) = (store.watch(&controller::STATUS), None);
    loop {
        let status = changes.next().await?.map(|entry| entry.value).unwrap_or_default();
        let news = (status.phase, status.violated_keys > 0, status.store_failures > 0, status.has_suspicion);
        if last.is_none_or(|(known, at): (_, Instant)| known != news || at.elapsed() >= STATUS_INTERVAL) {
            last = Some((news, Instant::now()));
            report(&Report::Status(Box::new(status)))?;
        }
        if news.0 == Phase::Done {
            return Ok(());
        }
    }
}

/// Logs the trace at each step, reseeds an experiment, and cancels the run at the first step after it was asked to. Returns at
/// the first step after a debugger's stop.
async fn keep_step(
    cluster: &Cluster,
    store: &Coordinator,
    run_dir: &RunDir,
    pinned: &mut Pinned,
    session: Option<&Session>,
) -> Result<()> {
    let (mut log, origin, mut time) =
        (TraceLog::create(run_dir)?, tokio::time::Instant::now(), Duration::ZERO);
    let (mut has_cancelled, mut has_reseeded) = (false, false);
    loop {
        time += STEP;
        if let Some((at, seed)) = pinned.inputs.experiment.as_ref().and_then(Experiment::reseeding)
            && at <= time
            && !std::mem::replace(&mut has_reseeded, true)
        {
            tokio::time::sleep_until(origin + at).await;
            cluster.with_simulation(|simulation| simulation.reseed(seed))?;
            driver::reseed_load(seed);
        }
        tokio::time::sleep_until(origin + time).await;
        log.append(time, cluster)?;
        if session.is_some_and(Session::is_over) {
            return Ok(());
        }
        if !has_cancelled
            && (pinned.inputs.cancelled_at == Some(time) || IS_CANCELLED.load(Ordering::Relaxed))
        {
            (has_cancelled, pinned.inputs.cancelled_at) = (true, Some(time));
            pinned.save()?;
            cancellation::request(store).await?;
        }
    }
}

fn report(report: &Report) -> Result<()> {
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(report)?)?)
}
