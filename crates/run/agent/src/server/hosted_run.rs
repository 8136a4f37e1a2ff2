//! The run that this machine hosts: its sandbox, its files and its roles.

mod exits;
mod overlay;
pub(crate) mod saved_keys;
pub(super) mod segment;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::net::{SocketAddr, SocketAddrV4};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use coordination::{
    Assignment, Claim, Coordinator, Entry, Machine, MachineName, Revision, Role, RoleKind, RoleName,
};
use futures::future::{join_all, try_join_all};
use history::NodeId;
use parking_lot::Mutex as SyncMutex;
use sandbox::health::{Cause, CpuMeter, CpuReport, Monitor, Problem, Report};
use sandbox::{
    AdapterSpec, ClientId, Evidence, Firing, Interrupter, Isolation, NodeSpec, Peer, Program, Sandbox,
    SandboxSpec, Status, Traced,
};
use tokio::net::UnixDatagram;
use tokio::sync::{Mutex, OnceCell, RwLock};
use tokio::time::{Instant, timeout};
use tracing::warn;

use self::exits::TimeSample;
use super::cache::{Cache, Images};
use super::disks::{KeptDisk, LAST_INCARNATIONS};
use super::fence::Fences;
use super::process::RoleProcess;
use super::{Config, blocking, driver_crashes, folder, reserve};
use crate::archive::Staging;
use crate::archive::origin;
use crate::log_span::LogIndexer;
use crate::request::{IMAGES, *};
use crate::server::disks::Extent;
use crate::{Bundle, Layout, SEGMENT};

/// The limit on roles started here, dead ones included. A run that reaches it is crash-looping.
const MAX_ROLES: usize = 4096;
/// How long a problem may have been there before the agent's own checks confirm it.
const CHECK_LAG: Duration = Duration::from_secs(15);
/// How long the requests in progress may delay the run's removal, before its nodes are ended under them.
const REMOVAL_GRACE: Duration = Duration::from_secs(5);

pub struct HostedRun {
    config: Config,
    pub claim: Entry<Claim>,
    pub tunnel: Option<SocketAddrV4>,
    pub fences: Arc<Fences>,
    /// The revision of the run's [`SEGMENT`] for which the sandbox was made, or else of its grant.
    epoch: Revision,
    /// The same, or [`Revision::ABSENT`] in the first segment.
    segment: Revision,
    folder: PathBuf,
    /// Every address at which one of the run's machines is known to have listened.
    addresses: SyncMutex<BTreeSet<SocketAddr>>,
    /// The run's part of the coordination store, fenced by the agent's membership.
    store: SyncMutex<Coordinator>,
    /// `None` once the run has been removed. Anything that adds to the machine holds the read lock meanwhile.
    sandbox: Arc<RwLock<Option<Sandbox>>>,
    /// Set when the run's removal begins. Work that holds the read lock then gives up.
    is_leaving: Arc<AtomicBool>,
    /// Why the agent has removed the run although it still holds the machine, if it has.
    eviction: OnceCell<Problem>,
    interrupter: Interrupter,
    installed: Mutex<Installed>,
    /// Taken by whatever adds a node, so that a repeated request finds the first one's work.
    adding: Mutex<()>,
    /// Nodes whose current incarnation is known to be in the coordination store.
    persisted: SyncMutex<BTreeSet<NodeId>>,
    exit_saved: UnixDatagram,
    /// Each role starts once at most. None waits for another, whose namespace may take the kernel seconds.
    starts: SyncMutex<BTreeMap<RoleName, Arc<OnceCell<()>>>>,
    roles: SyncMutex<Vec<Arc<RoleProcess>>>,
    log_indexer: Arc<SyncMutex<LogIndexer>>,
    time_sample: SyncMutex<Option<TimeSample>>,
    health: Arc<Monitor>,
    cpu_meter: Arc<CpuMeter>,
    agent_cpu_before: Duration,
    /// The CPU time that each role had used in the run's earlier segments.
    earlier_cpu: BTreeMap<RoleName, Duration>,
    adapters_cpu: Arc<std::sync::Mutex<Duration>>,
}

#[derive(Default)]
struct Installed {
    bundle: Bundle,
    shipped: BTreeMap<String, PathBuf>,
    images: Option<Arc<Images>>,
}

impl HostedRun {
    /// `config.listen` has the port that the agent really listens on.
    pub async fn set_up(
        config: Config,
        store: &Coordinator,
        claim: Entry<Claim>,
        nodes: u16,
    ) -> anyhow::Result<Self> {
        let agent_cpu_before = match config.folders {
            folder::Folders::Fleet(_) => super::process::usage_of_agent()?.cpu,
            _ => Duration::ZERO,
        };
        let Claim { run, team, machines, .. } = &claim.value;
        let tunnel = match config.listen {
            _ if machines.len() == 1 => None,
            SocketAddr::V4(address) => Some(address),
            SocketAddr::V6(_) => bail!("a run on several machines needs agents that listen on IPv4"),
        };
        let folder = config.folders.run(team, run);
        let segment = store.of_run(team, run).get(&SEGMENT).await?;
        let epoch = segment.as_ref().map_or(claim.grant(), |segment| segment.revision);
        let segment_revision = segment.as_ref().map_or(Revision::ABSENT, |segment| segment.revision);
        let overlay = match tunnel {
            Some(tunnel) => Some(overlay::of(&store.of_run(team, run), epoch, tunnel.port()).await?),
            None => None,
        };
        let spec = SandboxSpec {
            run: run.to_string(),
            nodes,
            folder: config.folders.sandbox(team, run, epoch),
            logs: folder.join("logs"),
            host: config.confinement(),
            overlay,
        };
        let log_indexer = Arc::new(SyncMutex::new(LogIndexer::new(spec.logs.clone())));
        let folders = [config.folders.disks(), spec.logs.clone()];
        let health = Arc::new(blocking(move || Ok(Monitor::start(&folders)?)).await?);
        let cpu_meter = Arc::new(blocking(|| Ok(CpuMeter::start()?)).await?);
        let is_on_fleet = matches!(config.folders, folder::Folders::Fleet(_));
        let has_begun = is_on_fleet && store.of_run(team, run).get(&Layout::KEY).await?.is_some();
        let (private, run_folder) = (config.clone(), folder.clone());
        let sandbox = blocking(move || {
            private.keep_private()?;
            segment
                .iter()
                .try_for_each(|segment| segment::set_earlier_files_aside(&run_folder, segment.value))?;
            [&spec.folder, &spec.logs].into_iter().try_for_each(fs::create_dir_all)?;
            if is_on_fleet {
                origin::mark(&run_folder, (!has_begun).then_some(&private.name))?;
            }
            Sandbox::create(spec).map(|it| if is_on_fleet { it.keeping_shared_folder() } else { it })
        });
        let sandbox = sandbox.await?;
        Ok(Self {
            is_leaving: Arc::default(),
            eviction: OnceCell::new(),
            interrupter: sandbox.interrupter(),
            exit_saved: UnixDatagram::from_std(sandbox.exit_saved()?)?,
            sandbox: Arc::new(RwLock::new(Some(sandbox))),
            store: store.of_run(team, run).into(),
            addresses: SyncMutex::new(claim.value.addresses.iter().copied().collect()),
            config,
            claim,
            tunnel,
            fences: Arc::default(),
            epoch,
            segment: segment_revision,
            folder,
            installed: Mutex::default(),
            adding: Mutex::default(),
            persisted: SyncMutex::default(),
            starts: SyncMutex::default(),
            roles: SyncMutex::default(),
            log_indexer,
            time_sample: SyncMutex::default(),
            health,
            cpu_meter,
            agent_cpu_before,
            earlier_cpu: BTreeMap::new(),
            adapters_cpu: Arc::default(),
        })
    }

    /// Kills the roles and the nodes, which ends every fault. Only the run's folder and its kept disks stay.
    pub async fn tear_down(&self) -> anyhow::Result<()> {
        let killed = self.end_sandbox(|_| true).await;
        let (folders, cache) = (self.config.folders.clone(), self.cache());
        let (run, guard) = (self.folder.clone(), self.config.archive_guard());
        let is_guest = matches!(self.config.folders, folder::Folders::Guest { .. });
        blocking(move || {
            guard.check(&folders.scratch())?;
            folders.clear_scratch()?;
            // A hunter has the roles' user, and the cache is the fleet's agent's.
            if is_guest {
                return Ok(());
            }
            folder::take_back(&run)?;
            if folders.is_fleet() {
                guard.remove(Staging::of(&run).folder())?;
            }
            guard.check(&cache.folder)?;
            cache.prune()
        })
        .await?;
        killed
    }

    /// Kills the nodes, and the roles of each kind that `must_end`.
    async fn end_sandbox(&self, must_end: fn(RoleKind) -> bool) -> anyhow::Result<()> {
        self.is_leaving.store(true, Ordering::Relaxed);
        let mut unused = std::pin::pin!(self.sandbox.write());
        let sandbox = match timeout(REMOVAL_GRACE, &mut unused).await {
            Ok(mut sandbox) => sandbox.take(),
            Err(_) => {
                self.interrupter.end_nodes();
                unused.await.take()
            }
        };
        let mut roles = self.roles();
        roles.retain(|role| must_end(role.kind));
        let killed = join_all(roles.iter().map(|role| role.kill())).await;
        tokio::task::spawn_blocking(move || drop(sandbox)).await?;
        killed.into_iter().collect()
    }

    /// Stops all that the run has on this machine. Its files can still be read.
    pub async fn evict(&self, why: Problem) -> anyhow::Result<()> {
        self.report(self.eviction.get_or_init(async || why).await.clone());
        self.tear_down().await
    }

    pub fn is_evicted(&self) -> bool {
        self.eviction.initialized()
    }

    pub fn cause_of_eviction(&self) -> Option<Cause> {
        self.eviction.get().map(|why| why.cause)
    }

    pub fn cache(&self) -> Cache {
        self.config.cache(&self.claim.value.team)
    }

    pub async fn lacking(
        &self,
        Lacking(bundle): Lacking,
    ) -> anyhow::Result<<Lacking as rpc::Request>::Reply> {
        let cache = self.cache();
        blocking(move || Ok(cache.lacking(&bundle))).await
    }

    pub async fn install(&self, Install(bundle, sources): Install) -> anyhow::Result<()> {
        if self.installed.lock().await.bundle == bundle {
            return Ok(());
        }
        let lacking = self.lacking(Lacking(bundle.clone())).await?;
        let sources = if lacking.is_empty() { Vec::new() } else { self.machines_among(&sources).await? };
        for hash in lacking {
            self.cache().fetch(&self.config.access.dialer, hash, &sources).await?;
        }
        let mut installed = self.installed.lock().await;
        if installed.bundle != bundle {
            let (cache, files) = (self.cache(), bundle.clone());
            let folder = self.config.folders.scratch().join(format!("files-{:08x}", rand::random::<u32>()));
            let mut shipped = self.at_sandbox(move |_| cache.install(&files, &folder)).await?;
            let images = shipped.remove(IMAGES).map(Images::new).map(Arc::new);
            *installed = Installed { bundle, shipped, images };
        }
        Ok(())
    }

    /// Those of `names` that the run holds, and whose agents are alive, as the fleet knows them.
    async fn machines_among(&self, names: &[MachineName]) -> anyhow::Result<Vec<Machine>> {
        let held =
            names.iter().filter(|name| self.claim.value.holds(name)).take(self.claim.value.machines.len());
        let look_up = async |name| self.config.access.store.value(&Machine::ALL.key(name)).await;
        Ok(try_join_all(held.map(look_up)).await?.into_iter().flatten().collect())
    }

    pub async fn unpack(&self, image: NodeImage) -> anyhow::Result<()> {
        self.image(image).await.map(drop)
    }

    async fn image(&self, wanted: NodeImage) -> anyhow::Result<sandbox::Image> {
        let images = self.installed.lock().await.images.clone().context("the run has installed no image")?;
        let (scratch, is_leaving) = (self.config.folders.scratch(), self.is_leaving.clone());
        self.at_sandbox(move |_| images.get(wanted, &scratch, is_leaving)).await
    }

    pub async fn add_node(&self, node: NewNode) -> anyhow::Result<()> {
        let NewNode {
            id,
            init,
            command,
            env,
            rendered,
            image,
            build_images: builds,
            disk,
            settable_clock,
            variable_clock_rate,
            port,
            mut limits,
            keeps_disk,
        } = node;
        // A log outlives its run, so a team can't be left to choose its size on a shared machine.
        if let Some(most) = reserve::max_log_bytes(&self.config, &self.claim.value.team).await? {
            limits.log_bytes = Some(limits.log_bytes.map_or(most, |asked| asked.min(most)));
        }
        let image = match image {
            Some(image) => Some(self.image(image).await?),
            None => None,
        };
        ensure!(builds.len() <= plan::MAX_BUILD_IMAGES, "a node can have {} images", plan::MAX_BUILD_IMAGES);
        let build_images = try_join_all(builds.into_iter().map(|image| self.image(image))).await?;
        let program = Program {
            init,
            command,
            env,
            image,
            build_images,
            shipped: self.installed.lock().await.shipped.clone(),
        };
        let spec = NodeSpec {
            id,
            program,
            rendered,
            disk,
            persistent: None,
            settable_clock,
            variable_clock_rate,
            port,
            limits,
        };
        let _adding = self.adding.lock().await;
        match self.disk_of(id) {
            Some(kept) => self.add_persistent_node(spec, kept, keeps_disk).await,
            None => {
                self.at_sandbox(move |sandbox| match sandbox.nodes().contains(&id) {
                    true => Ok(()),
                    false if keeps_disk => bail!("a run on one machine keeps no disks"),
                    false => sandbox.add_node(spec),
                })
                .await
            }
        }
    }

    async fn add_persistent_node(
        &self,
        spec: NodeSpec,
        kept: KeptDisk,
        keeps_disk: bool,
    ) -> anyhow::Result<()> {
        let node = spec.id;
        let last_incarnation = self.store().value(&LAST_INCARNATIONS.key(node)).await?;
        self.at_sandbox(move |sandbox| match sandbox.nodes().contains(&node) {
            true => Ok(()),
            false => {
                let make = |folder| sandbox.add_node(NodeSpec { persistent: Some(folder), ..spec });
                kept.provide(keeps_disk, last_incarnation, make)
            }
        })
        .await?;
        self.persist_incarnation(node).await
    }

    /// Persists the node's incarnation id. Until this succeeds the agent neither acts on the node nor reports
    /// that it survives, so no store runs in an unrecorded incarnation.
    async fn persist_incarnation(&self, node: NodeId) -> anyhow::Result<()> {
        let Some(kept) = self.disk_of(node).filter(|_| !self.persisted.lock().contains(&node)) else {
            return Ok(());
        };
        let incarnation = self.at_sandbox(move |sandbox| {
            // A disk that no node is using may name an old incarnation.
            ensure!(sandbox.nodes().contains(&node), "{node} is not in this sandbox");
            kept.incarnation()
        });
        self.store().put(&LAST_INCARNATIONS.key(node), &incarnation.await?).await?;
        self.persisted.lock().insert(node);
        Ok(())
    }

    pub async fn surviving_state(
        &self,
        SurvivingStateOf(node): SurvivingStateOf,
    ) -> anyhow::Result<SurvivingState> {
        let is_there =
            move |sandbox: &Sandbox| sandbox.remove_if_killed(node).map(|()| sandbox.nodes().contains(&node));
        if self.at_sandbox(is_there).await? {
            return self.persist_incarnation(node).await.map(|()| SurvivingState::Node);
        }
        let Some(kept) = self.disk_of(node) else { return Ok(SurvivingState::Nothing) };
        let last_incarnation = self.store().value(&LAST_INCARNATIONS.key(node)).await?;
        self.at_sandbox(move |sandbox| {
            ensure!(!sandbox.nodes().contains(&node), "{node} has just been recreated");
            kept.surviving_state(last_incarnation)
        })
        .await
    }

    pub async fn saved_exits(&self, node: NodeId) -> anyhow::Result<Vec<results::Exit>> {
        self.at_sandbox(move |sandbox| sandbox.saved_exits(node)).await
    }

    /// Whether there are only nodes here, or a role that has not been replaced.
    pub async fn is_still_needed(&self) -> bool {
        if self.roles().is_empty() {
            return self.sandbox.read().await.as_ref().is_some_and(|sandbox| !sandbox.nodes().is_empty());
        }
        self.has_registered_role(|_| true).await.unwrap_or(false)
    }

    fn disk_of(&self, node: NodeId) -> Option<KeptDisk> {
        KeptDisk::of(&self.config, &self.claim.value, node)
    }

    pub async fn connect(&self, Connect(peers): Connect) -> anyhow::Result<()> {
        let is_known = |peer: &Peer| self.addresses.lock().contains(&peer.tunnel.into());
        if !peers.iter().all(is_known) {
            let machines = self.machines_among(&self.claim.value.machines).await?;
            self.addresses.lock().extend(machines.iter().map(|machine| machine.agent.socket));
        }
        let (known, unknown): (Vec<_>, Vec<_>) = peers.into_iter().partition(is_known);
        // The others are connected regardless, since a machine that came back at a new address may be gone again.
        self.at_sandbox(move |sandbox| sandbox.connect(&known)).await?;
        unknown.first().map_or(Ok(()), |peer| bail!("{} is not one of this run's machines", peer.tunnel))
    }

    pub async fn statuses(&self, _: Statuses) -> anyhow::Result<Vec<(NodeId, Status)>> {
        self.at_sandbox(|sandbox| {
            sandbox.nodes().into_iter().map(|node| Ok((node, sandbox.status(node)?))).collect()
        })
        .await
    }

    pub async fn status(&self, StatusOf(node): StatusOf) -> anyhow::Result<Status> {
        self.at_sandbox(move |sandbox| sandbox.status(node)).await
    }

    pub async fn check_health(&self, _: CheckHealth) -> anyhow::Result<Vec<Report>> {
        let (of_sandbox, of_host) = (self.health.clone(), self.health.clone());
        let checked = self.at_sandbox(move |sandbox| {
            sandbox.check_health(&of_sandbox);
            Ok(())
        });
        // The report of an eviction explains what the run has lost.
        checked.await.or_else(|error| if self.is_evicted() { Ok(()) } else { Err(error) })?;
        // The sandbox is not locked meanwhile, or a stalled disk would block the run's removal.
        blocking(move || Ok(of_host.check())).await
    }

    pub async fn measure_cpu(&self, MeasureCpu(known): MeasureCpu) -> anyhow::Result<Option<CpuReport>> {
        let meter = self.cpu_meter.clone();
        blocking(move || Ok(Some(meter.report(known)))).await
    }

    pub async fn take_trace(&self, TakeTrace(node): TakeTrace) -> anyhow::Result<Vec<Traced>> {
        self.at_sandbox(move |sandbox| sandbox.take_trace(node)).await
    }

    pub async fn await_firing(
        &self,
        AwaitFiring(node, id, limit): AwaitFiring,
    ) -> anyhow::Result<Option<Firing>> {
        self.at_sandbox(move |sandbox| sandbox.await_firing(node, id, limit)).await
    }

    /// Adds a problem that the agent's own checks have found, for the run's result to name.
    pub fn report(&self, problem: Problem) {
        self.health.record(problem, CHECK_LAG);
    }

    pub async fn date_logs(&self, DateLogs(now): DateLogs) -> anyhow::Result<()> {
        *self.time_sample.lock() = Some(TimeSample { earliest: now, received: Instant::now() });
        let log_indexer = self.log_indexer.clone();
        // While a slow disk delays one sample, later ones are skipped instead of queued.
        self.at_sandbox(move |sandbox| {
            log_indexer.try_lock().map_or(Ok(()), |mut log_indexer| log_indexer.sample(&sandbox.nodes(), now))
        })
        .await
    }

    pub async fn save_disk(&self, SaveDisk(node, limit): SaveDisk) -> anyhow::Result<()> {
        self.save_disk_in(results::SAVED_DISKS, node, Extent::NewestFiles, limit).await
    }

    pub async fn keep_evidence(
        &self,
        KeepEvidence(node, limit, with_stacks): KeepEvidence,
    ) -> anyhow::Result<()> {
        let run = self.folder.clone();
        let stacks = async {
            let save = move |sandbox: &Sandbox| crate::server::disks::save_stacks(sandbox, node, &run);
            if with_stacks { self.at_sandbox(save).await } else { Ok(()) }
        };
        let (stacks, disk) = tokio::join!(
            stacks,
            self.save_disk_in(results::SAVED_DISKS, node, Extent::NewestFilesInUse, limit)
        );
        stacks.and(disk)
    }

    pub async fn stop_tracing(&self, StopTracing(node): StopTracing) -> anyhow::Result<()> {
        self.at_sandbox(move |sandbox| sandbox.stop_tracing(node)).await
    }

    pub async fn save_final_disk(&self, SaveFinalDisk(node, limit): SaveFinalDisk) -> anyhow::Result<()> {
        self.save_disk_in(results::FINAL_DISKS, node, Extent::WholeOrNothing, limit).await?;
        // The controller adds the list of keys.
        let run = self.folder.clone();
        self.at_sandbox(move |_| folder::open_to_role(&run, run.join(results::FINAL_DISKS))).await
    }

    pub async fn export_shared(&self, ExportShared(offset): ExportShared) -> anyhow::Result<bytes::Bytes> {
        self.at_sandbox(move |sandbox| Ok(sandbox.with_shared_folder(|folder| folder.export(offset))?.into()))
            .await
    }

    pub async fn import_shared(&self, ImportShared(offset, chunk): ImportShared) -> anyhow::Result<()> {
        self.at_sandbox(move |sandbox| sandbox.with_shared_folder(|folder| folder.import(offset, &chunk)))
            .await
    }

    async fn save_disk_in(
        &self,
        within: &str,
        node: NodeId,
        extent: Extent,
        limit: u64,
    ) -> anyhow::Result<()> {
        let most = reserve::max_saved_disk_bytes(&self.config, &self.claim.value.team).await?;
        let (folder, limit) = (self.folder.join(within), limit.min(most.unwrap_or(limit)));
        self.at_sandbox(move |sandbox| crate::server::disks::save(sandbox, node, extent, limit, &folder))
            .await
    }

    pub async fn act(&self, Act(nodes, action): Act) -> anyhow::Result<Vec<Evidence>> {
        for &node in &nodes {
            self.persist_incarnation(node).await?;
        }
        self.at_sandbox(move |sandbox| sandbox.act(&nodes, &action)).await
    }

    pub async fn probe(&self, Probe(nodes, condition): Probe) -> anyhow::Result<Vec<Evidence>> {
        self.at_sandbox(move |sandbox| sandbox.probe(&nodes, condition)).await
    }

    pub async fn set_network(&self, SetNetwork(rules): SetNetwork) -> anyhow::Result<()> {
        self.at_sandbox(move |sandbox| sandbox.set_network(&rules)).await
    }

    pub async fn probe_network(&self, ProbeNetwork(rules, lost): ProbeNetwork) -> anyhow::Result<Evidence> {
        self.at_sandbox(move |sandbox| sandbox.probe_network_without(&rules, &lost)).await
    }

    pub async fn start(self: &Arc<Self>, start: Start) -> anyhow::Result<()> {
        self.start_of(&start.0.role.name())?.get_or_try_init(|| self.launch(start)).await.copied()
    }

    fn start_of(&self, role: &RoleName) -> anyhow::Result<Arc<OnceCell<()>>> {
        let mut starts = self.starts.lock();
        let has_room = starts.len() < MAX_ROLES || starts.contains_key(role);
        ensure!(has_room, "this run has started {MAX_ROLES} roles on one machine already");
        Ok(starts.entry(role.clone()).or_default().clone())
    }

    async fn launch(self: &Arc<Self>, Start(launch, credentials): Start) -> anyhow::Result<()> {
        ensure!(credentials.team()? == self.claim.value.team, "a role must have its own team's credentials");
        let Launch { role, settings, saved_disks } = launch;
        let client = role.client()?;
        let network =
            self.at_sandbox(move |sandbox| client.map(|id| sandbox.add_client(id)).transpose()).await?;
        let shipped = self.installed.lock().await.shipped.clone();
        let of_disks = |name| shipped.get(&name).cloned().context("the saved disks were not shipped");
        let saved_disks = saved_disks.map(of_disks).transpose()?;
        let adapter = network.clone().map(|network| AdapterSpec {
            cpu: self.adapters_cpu.clone(),
            exit_codes: Default::default(),
            host: self.config.confinement(),
            shipped,
            network,
        });
        let assignment = Assignment {
            run: self.claim.value.run.clone(),
            kind: role.kind,
            name: role.name(),
            machine: self.config.name.clone(),
            host: self.config.listen.ip(),
            store: self.config.listen.into(),
            credentials,
            run_folder: self.folder.clone(),
            folder: role.folder().under(&self.folder),
            isolation: Some(Isolation { folder: self.folder.clone(), network }),
            agent_pid: Some(std::process::id()),
            settings,
        };
        let role = self.spawn(&assignment, adapter, saved_disks).await?;
        tokio::spawn(self.clone().revoke_lease_on_exit(role, client));
        Ok(())
    }

    async fn spawn(
        &self,
        assignment: &Assignment,
        adapter: Option<AdapterSpec>,
        saved_disks: Option<PathBuf>,
    ) -> anyhow::Result<Arc<RoleProcess>> {
        let open = self.sandbox.read().await;
        ensure!(open.is_some(), "the run has left this machine");
        let (run, own) = (self.folder.clone(), assignment.folder.clone());
        let log = run.join("logs").join(format!("{}.log", assignment.name));
        let log = blocking(move || {
            folder::open_to_role(&run, own.clone())?;
            saved_disks.map_or(Ok(()), |disks| saved_keys::copy(&disks, &own))?;
            Ok(File::options().create(true).append(true).open(log)?)
        })
        .await?;
        let role = Arc::new(RoleProcess::start(&self.config.program, assignment, adapter, log).await?);
        self.roles.lock().push(role.clone());
        Ok(role)
    }

    /// Revokes a role's lease as soon as its process exits, so that its replacement need not wait for the
    /// lease to expire.
    async fn revoke_lease_on_exit(self: Arc<Self>, role: Arc<RoleProcess>, client: Option<ClientId>) {
        role.ended().await;
        if let Some(how) = role.describe().driver_crash()
            && let Err(error) =
                driver_crashes::save_and_commit(&self.store(), &self.folder, &role.name, &how).await
        {
            warn!("{}'s crash is left for the controller to ask about: {error:#}", role.name);
        }
        if let Err(error) = Role::evict(&self.store(), role.kind, &role.name).await {
            warn!("{}'s lease is left to run out: {error}", role.name);
        }
        let Some(client) = client else { return };
        if let Err(error) = self.at_sandbox(move |sandbox| sandbox.remove_client(client)).await
            && self.sandbox.read().await.is_some()
        {
            warn!("{}'s namespace stays until the run ends: {error:#}", role.name);
        }
    }

    pub async fn stop(&self, Stop(name): Stop) -> anyhow::Result<()> {
        // Waits for a start that is in progress, and prevents one that has not begun.
        self.start_of(&name)?.get_or_init(async || ()).await;
        match self.roles().iter().find(|role| role.name == name) {
            Some(role) => role.kill().await,
            None => Ok(()),
        }
    }

    pub async fn processes(&self, _: Processes) -> anyhow::Result<Vec<Process>> {
        Ok(self.roles().iter().map(|role| role.describe()).collect())
    }

    pub async fn cost(&self, _: Cost) -> anyhow::Result<Vec<Usage>> {
        let roles = self.roles();
        // The kernel adds a reaped child's CPU time to its parent's, but the children are reported
        // separately.
        let reaped: Duration = roles.iter().filter_map(|role| Some(role.final_usage()?.cpu)).sum();
        let mut agent = super::process::usage_of_agent()?;
        agent.cpu = agent.cpu.saturating_sub(self.agent_cpu_before + reaped);
        let mut cost = vec![agent];
        let adapters = self.adapters_cpu.lock().ok().map(|cpu| *cpu).filter(|cpu| !cpu.is_zero());
        cost.extend(adapters.map(|cpu| Usage { process: "adapters".into(), cpu, peak_memory_bytes: 0 }));
        for role in roles {
            let (usage, earlier) = (role.usage().await?, self.earlier_cpu.get(&role.name).copied());
            cost.push(Usage { cpu: usage.cpu.saturating_sub(earlier.unwrap_or_default()), ..usage });
        }
        for (node, status) in self.statuses(Statuses).await? {
            cost.push(Usage { process: node.to_string(), cpu: status.init_cpu, peak_memory_bytes: 0 });
        }
        Ok(cost)
    }

    /// Whether a controller runs here and still holds its lease.
    pub async fn is_controlled_from_here(&self) -> anyhow::Result<bool> {
        self.has_registered_role(|kind| kind == RoleKind::Controller).await
    }

    async fn has_registered_role(&self, is_wanted: fn(RoleKind) -> bool) -> anyhow::Result<bool> {
        for role in self.roles().iter().filter(|role| is_wanted(role.kind) && role.is_alive()) {
            if self.store().get(&Role::key(role.kind, &role.name)).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes the `store` of the agent's new membership.
    pub fn rejoin(&self, store: &Coordinator) {
        *self.store.lock() = store.of_run(&self.claim.value.team, &self.claim.value.run);
    }

    fn store(&self) -> Coordinator {
        self.store.lock().clone()
    }

    fn roles(&self) -> Vec<Arc<RoleProcess>> {
        self.roles.lock().clone()
    }

    async fn at_sandbox<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Sandbox) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        if let Some(why) = self.eviction.get() {
            bail!("the run was stopped on this machine, because {}", why.detail);
        }
        let (sandbox, is_leaving) = (self.sandbox.clone().read_owned().await, self.is_leaving.clone());
        blocking(move || {
            let sandbox = sandbox.as_ref().filter(|_| !is_leaving.load(Ordering::Relaxed));
            work(sandbox.context("the run has left this machine")?)
        })
        .await
    }
}
