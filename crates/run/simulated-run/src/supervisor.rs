//! The supervisor: sets a simulated run up, and lets its controller take it to a verdict.
//!
//! Nothing here may depend on the real clock or on another thread, except for what it shows the user. A cancellation is the one
//! input that can come at any time, so it is looked for at fixed steps of virtual time, and pinned for a replay.

use std::convert::Infallible;
use std::io::{self, BufRead, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use ::agent::Agent;
use anyhow::{Context, Result};
use controller::Unfit;
use coordination::{Coordinator, InProcessRun, RunId, cancellation};
use results::Phase;
use sim_cluster::{Cluster, ClusterSpec, Config};
use tracing::{error, warn};
use verdict::RunDir;

use crate::agent::SimulatedAgent;
use crate::probes::Attached;
use crate::process::Report;
use crate::trace_log::{STEP, TraceLog, lists_calls};
use crate::{Pinned, cores, simulator, system_files};

/// The least real time between two statuses that tell of no new phase or failure.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// The roles' futures are large, and share one stack.
const STACK_BYTES: usize = 32 << 20;

static IS_CANCELLED: AtomicBool = AtomicBool::new(false);

/// The body of the supervisor's process. Call it from `main`, before any other thread exists.
pub fn supervise(run: RunId, run_dir: RunDir) -> Result<()> {
    let outcome = start_threads(run, run_dir);
    if let Err(error) = &outcome {
        report(&Report::Failed { why: format!("{error:#}"), is_unfit: error.is::<Unfit>() })?;
    }
    outcome
}

fn start_threads(run: RunId, run_dir: RunDir) -> Result<()> {
    (sandbox::gain_privilege().and_then(|()| sandbox::deny_unconfined_vsock(false)))
        .map_err(|error| Unfit(format!("this machine can't confine a simulation: {error:#}")))?;
    let (pinned, _core) = (Pinned::load(&run_dir)?, cores::claim_core()?);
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
        let outcome = runtime.block_on(conduct(run, run_dir, pinned));
        // The roles need no orderly end, since the process is about to exit.
        std::mem::forget(runtime);
        outcome
    })?;
    simulation.join().ok().context("the supervisor has a bug; see logs/supervisor.log")?
}

async fn conduct(run: RunId, run_dir: RunDir, pinned: Pinned) -> Result<()> {
    let (plan, on_failure) = (&pinned.inputs.plan, pinned.inputs.on_failure);
    let spec = ClusterSpec {
        config: Config { lists_calls: lists_calls(), ..Config::new(plan.seed) },
        shipped: Default::default(),
        logs: run_dir.logs(),
    };
    let cluster = Cluster::start(simulator::confined(&pinned, run_dir.folder())?, spec)
        .map_err(|error| Unfit(format!("this machine can't run a simulation: {error:#}")))?;
    let probes = Attached::to(&cluster, &run_dir).map_err(|error| Unfit(format!("{error:#}")))?;
    let in_process = InProcessRun::start(cluster.clone())?;
    let access = in_process.access().clone();
    let agent =
        SimulatedAgent::start(in_process, cluster.clone(), &run, &run_dir, &pinned.inputs.build).await?;

    let (store, agents) = (access.run(&run)?, [Agent::new(&access, &run, &agent.machine)]);
    let run_spec = controller::provision(plan, on_failure, &store, &agents, Some(&pinned.bundle)).await?;
    // Save the facts now, so that even a run that is killed leaves a folder that can be checked.
    run_dir.save_facts(&run_spec.first_facts(&run))?;
    let outcome = tokio::select! {
        biased;
        done = report_statuses(&store) => done,
        Err(error) = keep_step(&cluster, &store, &run_dir, pinned) => Err(error),
        error = agent.run_controllers() => Err(error),
    };
    system_files::save(&cluster, &run_dir)
        .unwrap_or_else(|error| warn!("can't list the system's files: {error:#}"));
    if let Some(Err(error)) = probes.map(|it| it.save_hits(&cluster, *agent.time_origin.lock(), &run_dir)) {
        warn!("the hits of the probes were not saved: {error:#}");
    }
    // A simulation that has failed is in the result already.
    cluster.finish().ok();
    outcome
}

/// Returns once the run is done.
async fn report_statuses(store: &Coordinator) -> Result<()> {
    let (mut changes, mut last) = (store.watch(&controller::STATUS), None);
    loop {
        let status = changes.next().await?.map(|entry| entry.value).unwrap_or_default();
        let news = (status.phase, status.violated_keys > 0, status.store_failures > 0);
        if last.is_none_or(|(known, at): (_, Instant)| known != news || at.elapsed() >= STATUS_INTERVAL) {
            last = Some((news, Instant::now()));
            report(&Report::Status(Box::new(status)))?;
        }
        if news.0 == Phase::Done {
            return Ok(());
        }
    }
}

/// Logs the trace at each step, and cancels the run at the first step after it was asked to.
async fn keep_step(
    cluster: &Cluster,
    store: &Coordinator,
    run_dir: &RunDir,
    mut pinned: Pinned,
) -> Result<Infallible> {
    let (mut log, origin, mut time) =
        (TraceLog::create(run_dir)?, tokio::time::Instant::now(), Duration::ZERO);
    let mut has_cancelled = false;
    loop {
        time += STEP;
        tokio::time::sleep_until(origin + time).await;
        log.append(time, cluster)?;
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
