//! The agent of a simulated run, which answers from a simulation what the real one answers from a sandbox.
//!
//! Its machine can't be lost, and hosts one run. No answer may tell of the real machine, such as its free space or its load,
//! since a role could act on that and a replay would differ. The exceptions end the run, or go only into its result.

use std::sync::Arc;
use std::time::Duration;

use agent::serving::*;
use agent::{Description, DiskUse, NewNode, SurvivingState, Usage};
use anyhow::{Result, anyhow, ensure};
use coordination::{InProcessRun, Machine, RunId, Turn};
use history::NodeId;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use rpc::{Request, Router};
use sandbox::health::{Cause, Problem, Report};
use sandbox::{Capabilities, Configuration, Disk};
use sim_cluster::{Cluster, DiskSpec, NodeSpec};
use verdict::{RunDir, SimulationFacts};

use crate::roles::Roles;
use crate::{simulator, trace_log};

/// The name of the run's one machine.
pub(crate) const MACHINE: &str = "simulator";
/// With less free space than this, the controller is told that there is none.
const MIN_FREE_BYTES: u64 = 128 << 20;
/// What the controller is told otherwise.
const AMPLE_BYTES: u64 = 1 << 50;

pub(crate) struct SimulatedAgent {
    pub machine: Machine,
    cluster: Cluster,
    roles: Arc<Roles>,
    run_dir: RunDir,
    fences: Fences,
    log_indexer: Mutex<LogIndexer>,
    /// The run's time at the start of the simulation, by the controller's last sample.
    pub time_origin: Mutex<history::Time>,
    /// Each with the time at which it began.
    problems: Mutex<Vec<(Duration, Problem)>>,
}

impl SimulatedAgent {
    /// Returns once the agent serves.
    pub async fn start(
        in_process: InProcessRun,
        cluster: Cluster,
        run: &RunId,
        run_dir: &RunDir,
        build: &str,
        experiment: Arc<nemesis::Experiment>,
    ) -> Result<Arc<SimulatedAgent>> {
        let listener = in_process.listen("agent")?;
        let (name, agent) = (MACHINE.parse()?, listener.address().clone());
        let machine = Machine { name, agent, incarnation: 0, build: build.into(), cores: 1, memory_bytes: 0 };
        in_process.access().store.put(&Machine::ALL.key(MACHINE), &machine).await?;
        let agent = Arc::new(SimulatedAgent {
            machine,
            roles: Arc::new(Roles::new(
                in_process,
                cluster.clone(),
                run.clone(),
                run_dir.clone(),
                experiment,
            )),
            cluster,
            run_dir: run_dir.clone(),
            fences: Fences::default(),
            log_indexer: Mutex::new(LogIndexer::new(run_dir.logs())),
            time_origin: Mutex::default(),
            problems: Mutex::default(),
        });
        let router = routes(Routes(Router::new(agent.clone()))).0;
        tokio::spawn(async move { listener.serve(router).await });
        Ok(agent)
    }

    /// Returns only if no controller is left.
    pub async fn run_controllers(&self) -> anyhow::Error {
        anyhow!("the controller and its standby were both lost ({})", self.roles.run_controllers().await)
    }

    fn describe(&self) -> Result<Description> {
        let able = || Ok(());
        let capabilities = Capabilities {
            nodes: able(),
            partition: able(),
            delay: able(),
            clock: able(),
            reset: able(),
            fuse: able(),
            power_loss: Err("a simulation has no ext4".into()),
            overlay: Err("a simulation has one machine".into()),
        };
        Ok(Description { capabilities, free_disk_bytes: self.free_bytes()?, problems: Vec::new() })
    }

    fn free_bytes(&self) -> Result<u64> {
        Ok(if Space::at(self.run_dir.folder())?.free < MIN_FREE_BYTES { 0 } else { AMPLE_BYTES })
    }

    fn add_node(&self, node: NewNode) -> Result<()> {
        let NewNode { id, init, command, env, rendered, disk, port, limits, .. } = node;
        if self.cluster.nodes().contains(&id) {
            return Ok(());
        }
        let configuration = Configuration { init, command, env, rendered, outdated: Vec::new(), image: None };
        let (disk, cores, log_bytes) = (simulated_disk(disk)?, limits.cores, limits.log_bytes);
        self.cluster.add_node(NodeSpec { id, configuration, disk, port, cores, log_bytes })
    }

    /// Ends all but the controllers and the clocks, if a cluster was given up before its load.
    async fn clear_false_start(&self) -> Result<()> {
        if self.cluster.nodes().is_empty() {
            return Ok(());
        }
        for role in self.roles.processes().into_iter().filter(|role| !role.kind.outlives_a_segment()) {
            self.roles.stop(role.name).await;
        }
        self.cluster.remove_nodes()?;
        agent::set_false_start_aside(self.run_dir.folder(), self.cluster.now().as_nanos())
    }

    /// A problem of a simulation's machine never passes.
    fn check_health(&self) -> Vec<Report> {
        let (now, mut problems) = (self.cluster.now(), self.problems.lock());
        let ended = self
            .cluster
            .failure()
            .map(|(at, why)| (at, Problem::new(Cause::SimulationEnded, why.to_string())));
        for (began, new) in self.cluster.take_problems().into_iter().chain(ended) {
            if problems.iter().all(|(_, known)| (known.cause, known.node) != (new.cause, new.node)) {
                problems.push((began, new));
            }
        }
        let report = |(began, problem): &(Duration, Problem)| Report {
            problem: problem.clone(),
            absent_ago: now.saturating_sub(*began),
            seen_ago: Duration::ZERO,
        };
        problems.iter().map(report).collect()
    }

    fn save_disk(&self, within: &str, node: NodeId, extent: Extent, limit: u64) -> Result<()> {
        save_archive(node, extent, limit, &self.run_dir.folder().join(within), |limit, out| match extent {
            Extent::NewestFiles | Extent::NewestFilesInUse => self.cluster.snapshot(node, limit, out),
            Extent::WholeOrNothing => self.cluster.save_disk(node, limit, out),
        })
    }

    fn describe_simulation(&self) -> SimulationFacts {
        SimulationFacts {
            trace: trace_log::hash_of(&self.cluster),
            may_not_replay: self.cluster.may_not_replay(),
            failure: self.cluster.failure().map(|(_, failure)| failure.to_string()),
            missing_files: self
                .cluster
                .with_simulation(|it| it.list_missing_files())
                .into_iter()
                .flatten()
                .collect(),
            guests_cpu: simulator::cpu_of_descendants(),
            ..SimulationFacts::default()
        }
    }
}

fn routes(routes: Routes) -> Routes {
    routes
        .on(|agent, Describe| async move { agent.describe() })
        .on(|agent, DescribeFor(_)| async move { agent.describe() })
        .on(|agent, DescribeSimulation| async move { Ok(agent.describe_simulation()) })
        .on(|agent, MeasureDisk| async move { Ok(DiskUse { room: agent.free_bytes()?, ..DiskUse::default() }) })
        .on(|agent, TakeTurn| async move {
            ensure!(agent.check_health().is_empty(), "a simulation that has had a problem can't go on");
            Ok(Turn::Granted(vec![agent.machine.clone()]))
        })
        .on(|agent, Admit(_)| async move { agent.clear_false_start().await.map(|()| None) })
        // There is no other machine, and the simulator was started with the shipped files.
        .on(|_, Connect(_)| async { Ok(()) })
        .on(|_, Install(..)| async { Ok(()) })
        .on(|agent, node: NewNode| async move { agent.add_node(node) })
        .on(|_, SurvivingStateOf(_)| async { Ok(SurvivingState::Node) })
        .on(|agent, StatusOf(node)| async move { agent.cluster.status(node) })
        .on(|agent, Statuses| async move {
            agent.cluster.nodes().into_iter().map(|node| Ok((node, agent.cluster.status(node)?))).collect()
        })
        .on(|agent, TakeTrace(node)| async move { agent.cluster.take_trace(node) })
        .on(|agent, AwaitFiring(node, id, limit)| async move { agent.cluster.await_firing(node, id, limit).await })
        .on(|agent, Act(nodes, action)| async move { agent.cluster.act(&nodes, &action).await })
        .on(|agent, Probe(nodes, condition)| async move { agent.cluster.probe(&nodes, condition).await })
        .on(|agent, SetNetwork(rules)| async move { agent.cluster.set_network(&rules) })
        .on(|agent, ProbeNetwork(rules, lost)| async move { agent.cluster.probe_network(&rules, &lost) })
        .on(|agent, CheckHealth| async move { Ok(agent.check_health()) })
        .on(|agent, DateLogs(now)| async move {
            *agent.time_origin.lock() = history::Time(now.0 - agent.cluster.now().as_nanos() as i64);
            agent.log_indexer.lock().sample(&agent.cluster.nodes(), now)
        })
        .on(|agent, SaveDisk(node, limit)| async move { agent.save_disk(results::SAVED_DISKS, node, Extent::NewestFiles, limit) })
        // A replay can give a core file at any time, which has more than the stacks.
        .on(|agent, KeepEvidence(node, limit, _)| async move {
            agent.save_disk(results::SAVED_DISKS, node, Extent::NewestFilesInUse, limit)
        })
        .on(|agent, SaveFinalDisk(node, limit)| async move {
            agent.save_disk(results::FINAL_DISKS, node, Extent::WholeOrNothing, limit)
        })
        .on(|agent, SavedExits(node)| async move { Ok(agent.cluster.status(node)?.recent_exits) })
        .on(|agent, ListFiles(within)| async move { list_files(agent.run_dir.folder(), &within) })
        .on(|agent, Start(launch, _)| agent.roles.clone().start(launch))
        .on(|agent, Stop(name)| async move {
            agent.roles.stop(name).await;
            Ok(())
        })
        .on(|agent, Processes| async move { Ok(agent.roles.processes()) })
        .on(|_, Cost| async { Ok(vec![own_usage()?]) })
}

struct Routes(Router<SimulatedAgent>);

impl Routes {
    fn on<R: Request, F>(self, handler: fn(Arc<SimulatedAgent>, R) -> F) -> Routes
    where
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        Routes(self.0.on(move |agent: Arc<SimulatedAgent>, ForRun { command, request, .. }| async move {
            let _in_command = match command {
                Some(command) => Some(agent.fences.pass(command).await?),
                None => None,
            };
            handler(agent.clone(), request).await
        }))
    }
}

fn simulated_disk(disk: Disk) -> Result<DiskSpec> {
    Ok(match disk {
        Disk::Fuse(sandbox::FuseSpec { bytes, persistence, survival, sync_latency, eviction, .. }) => {
            DiskSpec { capacity: bytes, persistence, survival, eviction, sync_latency }
        }
        Disk::Directory | Disk::Ext4 { .. } => anyhow::bail!("a simulated node has one of the disk models"),
    })
}

fn own_usage() -> Result<Usage> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    let cpu =
        Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds().unsigned_abs());
    Ok(Usage { process: "supervisor".into(), cpu, peak_memory_bytes: usage.max_rss().unsigned_abs() * 1024 })
}
