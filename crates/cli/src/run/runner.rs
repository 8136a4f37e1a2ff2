//! One run from start to end, locally or on a fleet.

use std::cell::Cell;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use controller::{OnFailure, Unfit};
use coordination::RunId;
use hunt::{Build, Gate};
use plan::{Engine, Plan};
use results::Status;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tracing::warn;
use verdict::{RunDir, RunResult};

use super::{Fleet, Metrics, against, local, remote, simulated};
use crate::code_coverage::Meter;
use crate::corpus::Corpus;
use crate::exit::usage;
use crate::nights;
use crate::output::say;

/// How each run of one command is carried out.
pub struct Runner {
    pub fleet: Option<Fleet>,
    pub options: Options,
    /// The folder of a corpus that each run begins from and adds to.
    pub corpus: Option<PathBuf>,
}

impl Runner {
    pub async fn run(&self, plan: Plan, id: &RunId, run_dir: &RunDir) -> anyhow::Result<RunResult> {
        require_engine(&plan, self.fleet.as_ref())?;
        let mut corpus = self.corpus.as_deref().map(Corpus::open).transpose()?;
        let mut plan = with_images(plan).await?;
        if let Some(corpus) = &corpus {
            corpus.replay_in(&mut plan);
            corpus.inform(&mut plan);
        }
        let gate = self.options.against.as_ref().map(|base| Gate::set_in(&mut plan, base));
        std::fs::create_dir_all(run_dir.folder())?;
        self.options.say(format!(
            "run {id} of {}, seed {}, into {}",
            plan.name,
            plan.seed,
            run_dir.folder().display()
        ));
        let store = plan.store.clone();
        let mut result = match &self.fleet {
            Some(fleet) => remote::run(fleet, plan, gate.as_ref(), id, &self.options, run_dir).await,
            None if plan.engine.is_simulated() => simulated::run(plan, id, &self.options, run_dir).await,
            None => local::run(plan, id, &self.options, run_dir).await,
        };
        if let (Ok(result), Some(gate)) = (&mut result, &gate) {
            against::judge(gate, result, run_dir);
        }
        if let (Ok(result), Some(fleet)) = (&result, &self.fleet) {
            nights::record_run(&fleet.access, id, result, run_dir).await;
        }
        if let Some(error) = result.is_ok().then(|| store.link_shipped(run_dir.folder()).err()).flatten() {
            warn!("the saved plans may not find the files that they ship: {error}");
        }
        corpus.iter_mut().filter(|_| result.is_ok()).for_each(|corpus| corpus.add_run(run_dir));
        result.map_err(|error| if error.is::<Unfit>() { usage(error) } else { error })
    }
}

/// Refuses a plan whose engine is not to be had.
pub fn require_engine(plan: &Plan, fleet: Option<&Fleet>) -> anyhow::Result<()> {
    match (plan.engine, fleet) {
        (Engine::Real, _) => Ok(()),
        (Engine::Simulated, None) => simulated_run::installed_programs().map(drop).map_err(usage),
        (Engine::Simulated, Some(_)) => {
            Err(usage("a fleet simulates only for `faultline hunt`; leave out --fleet"))
        }
    }
}

async fn with_images(mut plan: Plan) -> anyhow::Result<Plan> {
    tokio::task::spawn_blocking(move || image::pull(&mut plan.store).map(|()| plan)).await?.map_err(usage)
}

/// What the user can ask of a run that is no part of its plan.
#[derive(Default)]
pub struct Options {
    pub on_failure: OnFailure,
    /// Whether a local run that does not pass leaves its cluster up until an interrupt.
    pub holds_cluster: bool,
    /// An earlier build, whose failures count as known.
    pub against: Option<Build>,
    /// Set before each run of a batch.
    pub batch: Cell<Option<nights::PlaceInBatch>>,
    pub metrics: Option<Metrics>,
    /// Set if several runs go on at once: this run's progress is sent here, and it prints nothing.
    pub progress: Option<watch::Sender<Status>>,
    /// Cancels the run, as a first interrupt does.
    pub cancel: CancellationToken,
    /// Ends a simulated run at once, with any violation that it has confirmed, and with no replay or control.
    pub give_up: CancellationToken,
    /// Shared by the simulated runs of one command.
    pub examined: Rc<simulated::Examined>,
    pub code_coverage: Option<Arc<Meter>>,
    pub parent_of_simulations: simulated_run::Parent,
}

impl Options {
    /// Prints a line of progress, if the run has the terminal to itself.
    pub fn say(&self, line: impl std::fmt::Display) {
        if self.progress.is_none() {
            say!("{line}");
        }
    }
}
