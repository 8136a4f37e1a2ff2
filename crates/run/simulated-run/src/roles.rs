//! The roles of a simulated run, each a task.

use std::collections::BTreeMap;
use std::fs;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use agent::serving::copy_saved_keys;
use agent::{Launch, Process};
use anyhow::Result;
use coordination::{Assignment, InProcessRun, Role, RoleContext, RoleKind, RoleName, RunId};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use sandbox::ExitCodes;
use sim_cluster::Cluster;
use simulated_clients::SimulatedClients;
use tokio::sync::{Mutex, Notify, mpsc, watch};
use tracing::{instrument, warn};
use verdict::RunDir;

use crate::agent::MACHINE;
use crate::inputs::shipped_file;

type Serve =
    fn(RoleContext, Arc<SimulatedClients>, Arc<nemesis::Experiment>) -> BoxFuture<'static, Result<()>>;

pub(crate) struct Roles {
    in_process: InProcessRun,
    cluster: Cluster,
    run: RunId,
    run_dir: RunDir,
    experiment: Arc<nemesis::Experiment>,
    /// A role that was stopped before it started has no task.
    tasks: watch::Sender<BTreeMap<RoleName, Option<Task>>>,
    controllers: (mpsc::UnboundedSender<Launched>, Mutex<mpsc::UnboundedReceiver<Launched>>),
}

struct Launched {
    assignment: Assignment,
    stop: Arc<Notify>,
}

struct Task {
    process: Process,
    exit_codes: ExitCodes,
    stop: Arc<Notify>,
}

impl Roles {
    pub fn new(
        in_process: InProcessRun,
        cluster: Cluster,
        run: RunId,
        run_dir: RunDir,
        experiment: Arc<nemesis::Experiment>,
    ) -> Roles {
        let (launch, launches) = mpsc::unbounded_channel();
        let controllers = (launch, Mutex::new(launches));
        Roles { in_process, cluster, run, run_dir, experiment, tasks: watch::Sender::default(), controllers }
    }

    /// Does nothing the second time.
    pub async fn start(self: Arc<Self>, Launch { role, settings, saved_disks }: Launch) -> Result<()> {
        let (kind, name, exit_codes, stop) =
            (role.kind, role.name(), ExitCodes::default(), Arc::new(Notify::new()));
        if self.tasks.borrow().contains_key(&name) {
            return Ok(());
        }
        let folder = role.folder().under(self.run_dir.folder());
        [&folder, &self.run_dir.evidence()].into_iter().try_for_each(fs::create_dir_all)?;
        saved_disks.map_or(Ok(()), |name| copy_saved_keys(&shipped_file(&self.run_dir, &name), &folder))?;
        let clients = SimulatedClients::new(&self.cluster, exit_codes.clone());
        let assignment = Assignment {
            run: self.run.clone(),
            machine: MACHINE.parse()?,
            run_folder: self.run_dir.folder().into(),
            folder,
            settings,
            ..Assignment::without_agent(kind, name.clone(), self.in_process.access().credentials.clone())?
        };
        let process = Process {
            kind,
            name: name.clone(),
            pid: 0,
            ended: None,
            has_crashed: false,
            exit_codes: Vec::new(),
        };
        self.tasks.send_modify(|tasks| {
            drop(tasks.insert(name.clone(), Some(Task { process, exit_codes, stop: Arc::clone(&stop) })))
        });
        let launched = Launched { assignment, stop };
        let experiment = self.experiment.clone();
        let serve: Serve = match kind {
            RoleKind::Controller => return Ok(self.controllers.0.send(launched)?),
            RoleKind::Checker => |context, _, _| live_check::serve(context),
            RoleKind::Clock => |context, _, _| clock_sync::serve(context).boxed(),
            RoleKind::Recorder => |context, _, _| recorder::serve_in_simulation(context),
            RoleKind::Nemesis => {
                |context, clients, experiment| nemesis::serve_on(context, clients, experiment)
            }
            RoleKind::Driver => |context, clients, _| driver::serve_on(context, clients.clone(), clients),
        };
        tokio::spawn(async move {
            self.run_to_end(launched, move |context| serve(context, clients, experiment)).await
        });
        Ok(())
    }

    /// Runs the controllers, whose futures are not `Send`. Returns how the last ended, once none is left.
    pub async fn run_controllers(&self) -> String {
        let (mut launches, mut running) = (self.controllers.1.lock().await, FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(launched) = launches.recv() => running.push(self.run_to_end(launched, controller::serve)),
                Some(how) = running.next() => if running.is_empty() {
                    return how;
                },
            }
        }
    }

    /// Returns how the role ended.
    #[instrument(level = "error", name = "role", skip_all, fields(name = %launched.assignment.name))]
    async fn run_to_end<F>(&self, launched: Launched, serve: impl FnOnce(RoleContext) -> F) -> String
    where
        F: Future<Output = Result<()>>,
    {
        let Launched { assignment, stop } = launched;
        let (kind, name) = (assignment.kind, assignment.name.clone());
        let serving = async { self.in_process.context_of(assignment).await?.hold(serve).await };
        let (how, has_crashed) = tokio::select! {
            biased;
            () = stop.notified() => ("it was stopped".to_owned(), false),
            ended = AssertUnwindSafe(serving).catch_unwind() => match ended {
                Ok(ended) => (ended.map_or_else(|error| format!("{error:#}"), |()| "it returned".into()), false),
                Err(_) => ("it panicked".to_owned(), true),
            },
        };
        warn!("has ended: {how}");
        self.tasks.send_modify(|tasks| {
            if let Some(Some(Task { process, .. })) = tasks.get_mut(&name) {
                (process.ended, process.has_crashed) = (Some(how.clone()), has_crashed);
            }
        });
        let evict =
            async { anyhow::Ok(Role::evict(&self.in_process.access().run(&self.run)?, kind, &name).await?) };
        evict.await.unwrap_or_else(|error| warn!("its lease is left to run out: {error:#}"));
        how
    }

    /// Returns once the role has ended. One that has not started yet never will.
    pub async fn stop(&self, name: RoleName) {
        self.tasks.send_modify(|tasks| {
            tasks.entry(name.clone()).or_default().iter().for_each(|it| it.stop.notify_one())
        });
        let has_ended =
            |tasks: &BTreeMap<_, Option<Task>>| tasks[&name].iter().all(|it| it.process.ended.is_some());
        self.tasks.subscribe().wait_for(has_ended).await.ok();
    }

    pub fn processes(&self) -> Vec<Process> {
        let describe = |task: &Task| Process { exit_codes: task.exit_codes.latest(), ..task.process.clone() };
        self.tasks.borrow().values().flatten().map(describe).collect()
    }
}
