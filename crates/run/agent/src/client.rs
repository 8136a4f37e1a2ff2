//! A run's client for one machine's agent.
//!
//! Each call is sent once, and its error can be downcast to a [`rpc::Error`]. `admit`, `add_node`,
//! `install`, `launch` and `stop` do nothing the second time, so a controller that takes over can
//! simply repeat them.

use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddrV4;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use blake3::Hash;
use coordination::{
    Access, Coordinator, Health, Machine, MachineName, Needs, RoleKind, RoleName, RunId, Team, Turn,
};
use history::{NodeId, Time};
use rpc::Request;
use sandbox::health::Report;
use sandbox::{Action, Condition, Evidence, Peer, Rule, Status};
use tokio::fs::File;
use tokio::sync::Semaphore;

use crate::archive;
use crate::request::*;
use crate::transfer::{Keep, Transfer, TransferRequest};
use crate::{Bundle, RelativePath};

/// Each call at once takes a connection. Beyond those that [`rpc::Client`] keeps open, each also takes a TLS handshake.
const MAX_NODE_QUERIES: usize = 24;

#[derive(Clone)]
pub struct Agent {
    access: Access,
    machine: Machine,
    client: rpc::Client,
    run: RunId,
    command: Option<Command>,
    /// Limit the queries that a node answers, and apart from them those that the agent does, which must not wait for a node.
    node_queries: Arc<Semaphore>,
    survival_queries: Arc<Semaphore>,
}

impl Agent {
    /// A role passes `context.access` and `context.run`. The client connects on the first call.
    pub fn new(access: &Access, run: &RunId, machine: &Machine) -> Self {
        let client = access.dialer.client(machine.agent.clone());
        let [node_queries, survival_queries] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_NODE_QUERIES)));
        Self {
            access: access.clone(),
            machine: machine.clone(),
            client,
            run: run.clone(),
            command: None,
            node_queries,
            survival_queries,
        }
    }

    /// Fences the caller's predecessors. Once the agent has received any call from this handle, it has
    /// finished their calls and refuses new ones. Of two handles, the one whose `fenced` has the later
    /// [epoch](Coordinator::epoch) wins.
    pub fn commanded_by(self, kind: RoleKind, fenced: &Coordinator) -> Self {
        Self { command: Some(Command { kind, epoch: fenced.epoch() }), ..self }
    }

    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    pub async fn describe(&self) -> anyhow::Result<Description> {
        self.ask(Describe).await
    }

    /// As [`describe`](Self::describe), but an ability that is not `needed` may be listed as lacking.
    pub async fn describe_for(&self, needed: &[sandbox::Ability]) -> anyhow::Result<Description> {
        self.ask(DescribeFor(needed.to_vec())).await
    }

    pub async fn disk_use(&self) -> anyhow::Result<DiskUse> {
        self.ask(MeasureDisk).await
    }

    /// Has the agent check its own machine now, as after a set-up that failed. The run must hold the machine.
    pub async fn recheck(&self) -> anyhow::Result<Health> {
        self.ask(Recheck).await
    }

    /// The run's other machines to which this one's packets are lost or slow, and what was seen.
    pub async fn bad_paths(&self) -> anyhow::Result<Vec<(MachineName, String)>> {
        self.ask(BadPaths).await
    }

    /// Ends the run's claim. Each of its machines then kills what it hosts, and is free.
    pub async fn release(&self) -> anyhow::Result<()> {
        self.ask(Release).await
    }

    /// Creates the run's sandbox, for a store with `nodes` nodes in total. The calls below all need it.
    /// Returns this machine's end of the tunnel, if the run has other machines.
    pub async fn admit(&self, nodes: u16) -> anyhow::Result<Option<SocketAddrV4>> {
        self.ask(Admit(nodes)).await
    }

    /// Replaces the list of the run's other sandboxes.
    pub async fn connect(&self, peers: &[Peer]) -> anyhow::Result<()> {
        self.ask(Connect(peers.to_vec())).await
    }

    /// Makes the files ready for nodes and roles, fetching any that it lacks from the first of
    /// `sources` that answers.
    pub async fn install(&self, bundle: &Bundle, sources: &[Agent]) -> anyhow::Result<()> {
        let sources = sources.iter().map(|source| source.machine.name.clone()).collect();
        self.ask(Install(bundle.clone(), sources)).await
    }

    /// Makes a node, with its store not yet started. It logs to `logs/n1.log` and so on.
    pub async fn add_node(&self, node: NewNode) -> anyhow::Result<()> {
        // Unpack the image first, because a large one takes longer than the timeout for adding a node.
        for image in node.image.iter().chain(&node.build_images) {
            self.ask(image.clone()).await?;
        }
        self.ask(node).await
    }

    /// Every node on this machine.
    pub async fn statuses(&self) -> anyhow::Result<Vec<(NodeId, Status)>> {
        self.ask(Statuses).await
    }

    /// Unlike [`statuses`](Self::statuses), it does not wait while another node is acted on.
    pub async fn status(&self, node: NodeId) -> anyhow::Result<Status> {
        let _turn = self.node_queries.acquire().await?;
        self.ask(StatusOf(node)).await
    }

    pub async fn take_trace(&self, node: NodeId) -> anyhow::Result<Vec<sandbox::Traced>> {
        let _turn = self.node_queries.acquire().await?;
        self.ask(TakeTrace(node)).await
    }

    /// Waits for a trigger to fire, up to `limit` or a second. A nemesis failover does not wait for this
    /// call.
    pub async fn await_firing(
        &self,
        node: NodeId,
        id: u64,
        limit: std::time::Duration,
    ) -> anyhow::Result<Option<sandbox::Firing>> {
        Self { command: None, ..self.clone() }.ask(AwaitFiring(node, id, limit)).await
    }

    /// The problems that the machine has had since it admitted the run. Of one that keeps returning, only the latest.
    pub async fn check_health(&self) -> anyhow::Result<Vec<Report>> {
        // A check changes nothing, so a stalled disk need not hold up a controller failover.
        Self { command: None, ..self.clone() }.ask(CheckHealth).await
    }

    /// The samples in which the run was starved on this machine, after the first `known`. `None` if that is not measured.
    pub async fn measure_cpu(&self, known: u64) -> anyhow::Result<Option<sandbox::health::CpuReport>> {
        Self { command: None, ..self.clone() }.ask(MeasureCpu(known)).await
    }

    /// What the machine still has of `node`. The agent answers without waiting for other requests, so a
    /// timeout means that the machine is unreachable.
    pub async fn surviving_state(&self, node: NodeId) -> anyhow::Result<SurvivingState> {
        let _turn = self.survival_queries.acquire().await?;
        Self { command: None, ..self.clone() }.ask(SurvivingStateOf(node)).await
    }

    /// Tells the machine that the run's time is at least `now`, so that it can [timestamp](results::LogSpan)
    /// what its nodes have logged since the previous call.
    pub async fn date_logs(&self, now: Time) -> anyhow::Result<()> {
        self.ask(DateLogs(now)).await
    }

    /// Copies up to `limit` bytes of a node's files to [`saved_disk`](results::saved_disk()), unless that has
    /// been done.
    pub async fn save_disk(&self, node: NodeId, limit: u64) -> anyhow::Result<()> {
        self.ask(SaveDisk(node, limit)).await
    }

    /// As [`Self::save_disk`] for a store that runs on, under no fault. Also keeps its [stacks](results::saved_stacks()) if
    /// asked, unless that has been done.
    pub async fn keep_evidence(&self, node: NodeId, limit: u64, with_stacks: bool) -> anyhow::Result<()> {
        // It changes nothing, so a fence need not wait for it.
        Self { command: None, ..self.clone() }.ask(KeepEvidence(node, limit, with_stacks)).await
    }

    /// As [`Sandbox::stop_tracing`](sandbox::Sandbox::stop_tracing).
    pub async fn stop_tracing(&self, node: NodeId) -> anyhow::Result<()> {
        self.ask(StopTracing(node)).await
    }

    /// As [`Self::save_disk`], into [`results::FINAL_DISKS`].
    pub async fn save_final_disk(&self, node: NodeId, limit: u64) -> anyhow::Result<()> {
        self.ask(SaveFinalDisk(node, limit)).await
    }

    /// Replaces the [shared folder](sandbox::SharedFolder) of each of `others` with this machine's.
    pub async fn copy_shared_folder_to(&self, others: &[Agent]) -> anyhow::Result<()> {
        let (mut offset, mut has_ended) = (0, others.is_empty());
        while !has_ended {
            let chunk = self.ask(ExportShared(offset)).await?;
            let imports = others.iter().map(|other| other.ask(ImportShared(offset, chunk.clone())));
            futures::future::try_join_all(imports).await?;
            (offset, has_ended) = (offset + chunk.len() as u64, chunk.is_empty());
        }
        Ok(())
    }

    pub async fn act(&self, nodes: &[NodeId], action: &Action) -> anyhow::Result<Vec<Evidence>> {
        self.ask(Act(nodes.to_vec(), action.clone())).await
    }

    pub async fn probe(&self, nodes: &[NodeId], condition: Condition) -> anyhow::Result<Vec<Evidence>> {
        self.ask(Probe(nodes.to_vec(), condition)).await
    }

    pub async fn set_network(&self, rules: &[Rule]) -> anyhow::Result<()> {
        self.ask(SetNetwork(rules.to_vec())).await
    }

    /// The links of the `lost` nodes are left out.
    pub async fn probe_network(&self, rules: &[Rule], lost: &BTreeSet<NodeId>) -> anyhow::Result<Evidence> {
        self.ask(ProbeNetwork(rules.to_vec(), lost.clone())).await
    }

    /// Starts a role with the caller's credentials, and does not wait for it to take its lease. When the role
    /// exits, the agent revokes that lease at once.
    pub async fn launch(&self, role: Launch) -> anyhow::Result<()> {
        self.ask(Start(role, self.access.credentials.clone())).await
    }

    /// Kills a role, frozen or not, and waits until it is gone. One that has not started yet never will.
    pub async fn stop(&self, role: &RoleName) -> anyhow::Result<()> {
        self.ask(Stop(role.clone())).await
    }

    /// Every role that was launched here, alive or not.
    pub async fn processes(&self) -> anyhow::Result<Vec<Process>> {
        self.ask(Processes).await
    }

    /// The resource usage of every tester process that has served this run here, alive or not.
    pub async fn cost(&self) -> anyhow::Result<Vec<Usage>> {
        self.ask(Cost).await
    }

    /// The agent of a real run refuses.
    pub async fn describe_simulation(&self) -> anyhow::Result<verdict::SimulationFacts> {
        self.ask(DescribeSimulation).await
    }

    /// The files under `folder` in the run's folder on this machine. It works after the run, too.
    pub async fn files(&self, folder: &RelativePath) -> anyhow::Result<Vec<FileInfo>> {
        self.ask(ListFiles(folder.clone())).await
    }

    /// Copies a file of the run's folder on this machine to `to`, durably.
    pub async fn download(&self, path: &RelativePath, to: &Path) -> anyhow::Result<()> {
        let order = TransferRequest::Read { run: self.run.clone(), path: path.clone() };
        let download = async { self.order(order).await?.receive_file(to, Keep::Durably).await };
        download.await.with_context(|| format!("can't fetch {path} from {}", self.machine.name))
    }

    /// These bytes of a file of the run's folder on this machine. Fails unless the file has them all.
    pub async fn read_part(&self, path: &RelativePath, range: Range<u64>) -> anyhow::Result<Vec<u8>> {
        let wanted = range.end - range.start;
        let order = TransferRequest::ReadPart { run: self.run.clone(), path: path.clone(), range };
        let read = async {
            let bytes = self.order(order).await?.receive_bytes(wanted).await?;
            anyhow::ensure!(bytes.len() as u64 == wanted, "the file has become shorter");
            Ok(bytes)
        };
        read.await.with_context(|| format!("can't read {path} from {}", self.machine.name))
    }

    /// Fails if the machine has no room for an archive of that size. Otherwise says whether it goes to a
    /// bucket.
    pub(crate) async fn offer_archive(&self, bytes: u64) -> anyhow::Result<bool> {
        self.ask(OfferArchive(bytes)).await
    }

    pub(crate) async fn delete_run(&self, team: &Team) -> anyhow::Result<bool> {
        let deleted = self.client.call(&DeleteRun(team.clone(), self.run.clone())).await;
        deleted.with_context(|| format!("machine {}", self.machine.name))
    }

    pub(crate) async fn list_attempts(&self, team: &Team) -> anyhow::Result<Vec<RelativePath>> {
        let attempts = self.client.call(&ListAttempts(team.clone(), self.run.clone())).await;
        attempts.with_context(|| format!("machine {}", self.machine.name))
    }

    pub(crate) async fn list_archived_files(
        &self,
        team: &Team,
        attempt: &RelativePath,
    ) -> anyhow::Result<Vec<RelativePath>> {
        let files =
            self.client.call(&ListArchivedFiles(team.clone(), self.run.clone(), attempt.clone())).await;
        files.with_context(|| format!("machine {}", self.machine.name))
    }

    pub(crate) async fn restore_copy(
        &self,
        team: &Team,
        depth: archive::Depth,
    ) -> anyhow::Result<archive::Condition> {
        let condition = self.client.call(&RestoreCopy(team.clone(), self.run.clone(), depth)).await;
        condition.with_context(|| format!("machine {}", self.machine.name))
    }

    pub(crate) async fn enqueue(&self, machines: usize, needs: Needs) -> anyhow::Result<()> {
        self.ask(Enqueue(machines, needs)).await
    }

    /// Swaps a free machine for one that the run holds and does not `keep`.
    pub async fn take_spare(&self, keep: BTreeSet<MachineName>) -> anyhow::Result<Turn> {
        self.ask(TakeSpare(keep)).await
    }

    /// The last exits of a node's store, even if the node is gone.
    pub async fn saved_exits(&self, node: NodeId) -> anyhow::Result<Vec<results::Exit>> {
        self.ask(SavedExits(node)).await
    }

    pub(crate) async fn requeue(&self, avoid: BTreeSet<MachineName>) -> anyhow::Result<()> {
        self.ask(Requeue(avoid)).await
    }

    pub async fn take_turn(&self) -> anyhow::Result<Turn> {
        self.ask(TakeTurn).await
    }

    /// Renews the run's claim.
    pub async fn renew(&self) -> anyhow::Result<()> {
        self.ask(Renew).await
    }

    pub(crate) async fn lacking(&self, bundle: &Bundle) -> anyhow::Result<HashSet<Hash>> {
        self.ask(Lacking(bundle.clone())).await
    }

    pub(crate) async fn upload_content(&self, hash: Hash, from: &Path) -> anyhow::Result<()> {
        let order = TransferRequest::PutContent { run: self.run.clone(), hash };
        let send = async { self.order(order).await?.send_file(File::open(from).await?).await.map(drop) };
        send.await.with_context(|| format!("can't send {} to {}", from.display(), self.machine.name))
    }

    pub(crate) async fn order(&self, order: TransferRequest) -> anyhow::Result<Transfer> {
        Transfer::order(&self.access.dialer, &self.machine.agent, order).await
    }

    pub(crate) async fn ask<R: Request>(&self, request: R) -> anyhow::Result<R::Reply> {
        let request = ForRun {
            run: self.run.clone(),
            incarnation: self.machine.incarnation,
            command: self.command,
            request,
        };
        self.client.call(&request).await.with_context(|| format!("machine {}", self.machine.name))
    }
}
