//! Several runs at once, each on a cluster of its own. `hunt` and `shrink` decide which.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use controller::{Mode, OnFailure};
use coordination::{CORES_PER_RUN, Machine, RunId};
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use plan::{Engine, Plan};
use results::Status;
use simulated_run::{Inputs, Pinned};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use verdict::{RunDir, RunResult};

use super::Fleet;
use super::interrupts::Interrupts;
use super::runner::{Options, Runner, require_engine};
use super::simulated::{self, Examined};
use crate::code_coverage::Meter;
use crate::exit::usage;

/// After this many runs in a row that never began their load, the next would not either.
const MAX_FALSE_STARTS: u32 = 3;
const TICK: Duration = Duration::from_millis(100);

/// A set of concurrent runs. `T` is a tag that is returned to the caller when a run finishes.
pub struct Group<T> {
    /// Measures the runs that are started from now on.
    pub code_coverage: Option<Arc<Meter>>,
    pub examined: Rc<Examined>,
    fleet: Option<Fleet>,
    jobs: usize,
    interrupts: Interrupts,
    false_starts: u32,
    running: BTreeMap<RunId, Running<T>>,
    results: FuturesUnordered<LocalBoxFuture<'static, (RunId, Result<RunResult>)>>,
}

pub struct Running<T> {
    pub tag: T,
    pub folder: PathBuf,
    status: watch::Receiver<Status>,
    cancel: CancellationToken,
    give_up: CancellationToken,
    failed_at: Option<Instant>,
}

pub struct Finished<T> {
    pub tag: T,
    pub folder: PathBuf,
    pub result: Result<RunResult>,
    /// When the run first showed a failure, or else when it finished.
    pub seen_at: Instant,
    /// Whether the run was cancelled. If so, its verdict counts only for the failures that it had found by
    /// then.
    pub was_cancelled: bool,
    /// Whether its status had shown a violation or a store failure.
    pub had_failed: bool,
}

pub enum Event<T> {
    Finished(Box<Finished<T>>),
    /// Every run has been cancelled. After a second interrupt they are abandoned.
    Interrupted,
    /// Nothing has finished, but the runs' statuses may have changed.
    Tick,
}

/// How many runs this machine has cores for.
pub fn runs_at_once(engine: Engine) -> Result<usize> {
    let cores = std::thread::available_parallelism()?.get();
    Ok(if engine.is_simulated() { cores } else { cores.div_ceil(CORES_PER_RUN) })
}

impl<T> Group<T> {
    /// By default there are as many `jobs` as runs of `plan` fit on the fleet, or on this machine.
    pub async fn new(fleet: Option<Fleet>, jobs: Option<NonZero<usize>>, plan: &Plan) -> Result<Group<T>> {
        require_engine(plan, fleet.as_ref())?;
        let jobs = match (jobs, &fleet) {
            (Some(jobs), _) => jobs.get(),
            (None, None) => runs_at_once(plan.engine)?,
            (None, Some(fleet)) => {
                let machines =
                    fleet.access.by_any_agent().await.map_err(usage)?.store.values(&Machine::ALL).await?;
                (machines.len() / controller::machines_for(plan, Mode::Fleet)).max(1)
            }
        };
        Group::with_jobs(fleet, jobs)
    }

    pub fn with_jobs(fleet: Option<Fleet>, jobs: usize) -> Result<Group<T>> {
        let mode = if fleet.is_some() { Mode::Fleet } else { Mode::Local };
        let (interrupts, (examined, running, results)) = (Interrupts::catch(mode, None)?, Default::default());
        Ok(Group {
            code_coverage: None,
            fleet,
            jobs,
            interrupts,
            false_starts: 0,
            examined,
            running,
            results,
        })
    }

    pub fn jobs(&self) -> usize {
        self.jobs
    }

    pub fn has_room(&self) -> bool {
        self.running.len() < self.jobs
    }

    pub fn running(&self) -> impl ExactSizeIterator<Item = &Running<T>> + Clone {
        self.running.values()
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn why_runs_cannot_start(&self) -> Option<String> {
        (self.false_starts >= MAX_FALSE_STARTS)
            .then(|| format!("{MAX_FALSE_STARTS} runs in a row never began their load"))
    }

    /// The run makes progress only while [`next`](Self::next) is awaited.
    pub fn start(&mut self, plan: Plan, on_failure: OnFailure, folder: PathBuf, tag: T) {
        let fleet = self.fleet.clone();
        self.start_with(on_failure, folder, tag, async move |id, options, run_dir| {
            Runner { fleet, options, corpus: None }.run(plan, id, run_dir).await
        });
    }

    /// Starts a simulated run of other `inputs` with the files that are `pinned`. It gets no replay and no control.
    pub fn start_pinned(&mut self, pinned: Pinned, inputs: Inputs, folder: PathBuf, tag: T) {
        self.start_with(inputs.on_failure, folder, tag, async move |id, options, run_dir| {
            let mut interrupts = Interrupts::catch(Mode::Local, Some(options.cancel.clone()))?;
            simulated::conduct(&pinned.pin_with(inputs, run_dir)?, id, &options, run_dir, &mut interrupts)
                .await
        });
    }

    /// As [`start`](Self::start), for a run that the caller makes.
    pub fn start_with(
        &mut self,
        on_failure: OnFailure,
        folder: PathBuf,
        tag: T,
        make: impl AsyncFnOnce(&RunId, Options, &RunDir) -> Result<RunResult> + 'static,
    ) {
        let (progress, status) = watch::channel(Status::default());
        let (cancel, give_up) = (CancellationToken::new(), CancellationToken::new());
        let (examined, code_coverage) = (self.examined.clone(), self.code_coverage.clone());
        let options = Options {
            holds_cluster: false,
            on_failure,
            progress: Some(progress),
            cancel: cancel.clone(),
            give_up: give_up.clone(),
            examined,
            code_coverage,
            ..Options::default()
        };
        let (id, run_dir) = (RunId::random(), RunDir::at(&folder));
        self.running.insert(id.clone(), Running { tag, folder, status, cancel, give_up, failed_at: None });
        let run = async move {
            let result = make(&id, options, &run_dir).await;
            (id, result)
        };
        self.results.push(run.boxed_local());
    }

    pub async fn next(&mut self) -> Event<T> {
        let (id, result) = tokio::select! {
            biased;
            () = self.interrupts.next() => {
                self.running().for_each(Running::cancel);
                return Event::Interrupted;
            }
            Some(finished) = self.results.next() => finished,
            () = sleep(TICK) => {
                for run in self.running.values_mut().filter(|run| run.has_failed()) {
                    run.failed_at.get_or_insert_with(Instant::now);
                }
                return Event::Tick;
            }
        };
        let run = self.running.remove(&id).expect("the run was started");
        let had_failed = run.has_failed() || run.failed_at.is_some();
        let Running { tag, folder, cancel, failed_at, .. } = run;
        let (seen_at, was_cancelled) = (failed_at.unwrap_or_else(Instant::now), cancel.is_cancelled());
        let has_begun = result.as_ref().is_ok_and(|result| result.load.start.is_some());
        self.false_starts = if has_begun { 0 } else { self.false_starts + u32::from(!was_cancelled) };
        Event::Finished(Box::new(Finished { tag, folder, result, seen_at, was_cancelled, had_failed }))
    }
}

impl<T> Running<T> {
    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }

    pub fn has_failed(&self) -> bool {
        let status = self.status.borrow();
        status.violated_keys > 0 || status.store_failures > 0
    }

    /// Asks the run to end cleanly.
    pub fn cancel(&self) {
        self.cancel.cancel();
    }

    /// See [`Options::give_up`].
    pub fn give_up(&self) {
        self.give_up.cancel();
        self.cancel();
    }
}
