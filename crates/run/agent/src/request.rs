//! Everything that can be asked of an agent. No request names a program or a path on its host, and the agent
//! sends nothing to an address that is not one of the run's machines.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::Context;
use blake3::{Hash, Hasher};
use coordination::{Health, MachineName, Needs, Revision, RoleKind, RoleName, RunId, Team, Turn};
use history::{NodeId, Time};
use plan::{FaultKind, Persistence, Plan, Topology};
use record::Record;
pub use results::Usage;
use rpc::{Credentials, Request};
use sandbox::health::{Problem, Report};
use sandbox::{
    Action, Capabilities, ClientId, Condition, Configuration, Disk, Eviction, Evidence, Firing, Limits, Peer,
    Rule, Status, Traced,
};
use serde::{Deserialize, Serialize};

use crate::RelativePath;
use crate::archive::{Condition as CopyCondition, Depth};

/// The answer to a request that was meant for an earlier incarnation of the agent.
pub(crate) const RESTARTED: &str = "the machine's agent has restarted, and all that it hosted is gone";

/// A request on behalf of a run.
#[derive(Serialize, Deserialize)]
pub struct ForRun<R> {
    pub run: RunId,
    /// The [`coordination::Machine::incarnation`] that the caller means.
    pub incarnation: u32,
    pub command: Option<Command>,
    pub request: R,
}

impl<R: Request> Request for ForRun<R> {
    const NAME: &'static str = R::NAME;
    const DEADLINE: Duration = R::DEADLINE;
    type Reply = R::Reply;
}

/// Identifies which of a run's successive controllers or nemeses sent a request, for fencing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Command {
    pub kind: RoleKind,
    pub epoch: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    pub capabilities: Capabilities,
    pub free_disk_bytes: u64,
    /// What is wrong with the machine now.
    pub problems: Vec<Problem>,
}

/// A store node. It sees the files that were installed on its machine before it was added.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewNode {
    pub id: NodeId,
    /// As [`sandbox::Program::init`].
    pub init: Vec<String>,
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    /// As [`sandbox::NodeSpec::rendered`].
    pub rendered: BTreeMap<String, String>,
    pub image: Option<NodeImage>,
    /// As [`sandbox::Program::build_images`].
    pub build_images: Vec<NodeImage>,
    pub disk: Disk,
    pub settable_clock: bool,
    pub variable_clock_rate: bool,
    pub port: Option<u16>,
    pub limits: Limits,
    /// Whether the node reuses the [disk](SurvivingState::Disk) of its previous incarnation. If that is gone,
    /// the request fails.
    pub keeps_disk: bool,
}

/// One of the images that were installed, with the volumes that the plan adds to it. As a request, it unpacks
/// that.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeImage {
    pub digest: image::Digest,
    pub volumes: Vec<String>,
}

impl NodeImage {
    fn of(store: &plan::Store, node: NodeId, build: usize) -> anyhow::Result<Option<NodeImage>> {
        let group = store.spec(&store.group_of(node)).at_build(build);
        let Some(reference) = &group.image else { return Ok(None) };
        let Some(pin) = store.pin_of(&group) else {
            anyhow::bail!("the image {reference} has not been pulled")
        };
        Ok(Some(NodeImage { digest: pin.digest.parse()?, volumes: group.volumes }))
    }

    /// One for each of the node's builds, or none if they all have the same.
    fn of_builds(store: &plan::Store, node: NodeId) -> anyhow::Result<Vec<NodeImage>> {
        let group = store.spec(&store.group_of(node));
        let builds = if group.build_images.is_empty() { 0 } else { group.builds.len() };
        (0..builds).filter_map(|build| NodeImage::of(store, node, build).transpose()).collect()
    }
}

/// What `node` runs in a cluster of this `topology`.
pub fn configuration(plan: &Plan, node: NodeId, topology: &Topology) -> anyhow::Result<Configuration> {
    let plan::Launch { init, command, env, files } =
        plan.renderer(node, topology, sandbox::node_address).launch()?;
    let init = match plan.store.saved_disk_of(node) {
        Some(archive) if topology.founding && topology.members.contains(&node) => {
            let command = [sandbox::UNPACK_DISK.to_owned(), format!("{}/{archive}", sandbox::FILES)];
            command.into_iter().chain(files.keys().cloned()).collect()
        }
        _ => init,
    };
    let has_build_images = !plan.store.spec(&plan.store.group_of(node)).build_images.is_empty();
    Ok(Configuration {
        init,
        command,
        env,
        rendered: files,
        outdated: Vec::new(),
        image: has_build_images.then(|| topology.build_of(node)),
    })
}

impl NewNode {
    /// The node as the plan defines it for a cluster of this `topology`, with an empty disk.
    pub fn of(plan: &Plan, id: NodeId, topology: &Topology) -> anyhow::Result<NewNode> {
        let Configuration { init, command, env, rendered, .. } = configuration(plan, id, topology)?;
        let kinds = plan.faults.planned_kinds();
        let disk = disk_of(plan);
        let settable_clock = kinds.iter().any(|kind| kind.moves_clock());
        Ok(NewNode {
            id,
            init,
            command,
            env,
            rendered,
            image: NodeImage::of(&plan.store, id, topology.build_of(id))?,
            build_images: NodeImage::of_builds(&plan.store, id)?,
            disk,
            settable_clock,
            variable_clock_rate: kinds.contains(&FaultKind::ClockRate),
            port: Some(plan.store.port),
            limits: limits_of(plan),
            keeps_disk: false,
        })
    }
}

fn limits_of(plan: &Plan) -> Limits {
    let plan::Limits { memory, cores, log } = plan.store.limits;
    Limits { memory_bytes: memory.map(|size| size.as_u64()), cores, log_bytes: Some(log.as_u64()) }
}

fn disk_of(plan: &Plan) -> Disk {
    let plan::Store { disk, zero_fill, sync_latency, .. } = plan.store;
    let persistence = match plan.persistence() {
        None => return Disk::Directory,
        Some(Persistence::Ext4) => return Disk::Ext4 { bytes: disk.as_u64() },
        Some(Persistence::Journal) => sandbox::Persistence::Journal,
        Some(Persistence::OwnName) => sandbox::Persistence::OwnName,
        Some(Persistence::Strict) => sandbox::Persistence::Strict,
    };
    let survival = match zero_fill {
        // Like ext4, which may take its place, this keeps no whole write that was not synced.
        _ if plan.either_disk_will_do() => sandbox::Survival::Fragment,
        false => sandbox::Survival::Partial,
        true => sandbox::Survival::PartialOrZeros,
    };
    let sync_latency = [sync_latency.least, sync_latency.most];
    Disk::Fuse(sandbox::FuseSpec {
        bytes: disk.as_u64(),
        persistence,
        survival,
        sync_latency,
        eviction: eviction_of(plan),
    })
}

fn eviction_of(plan: &Plan) -> Eviction {
    let mut steps = plan.faults.scripts.iter().flat_map(|script| &script.steps);
    let cuts_power =
        plan.faults.kinds.contains(&plan::FaultKind::PowerLoss) || steps.any(|step| step.fault.cuts_power());
    match (plan.store.syncs, cuts_power) {
        // A store that acknowledges before it syncs would lose acknowledged writes, on more disks than its plan tolerates.
        (false, _) => Eviction::None,
        (true, true) => Eviction::OnceSkipped,
        // Only an eviction can show what the disk lacks.
        (true, false) => Eviction::Alternating,
    }
}

/// What a machine still has of a store's node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SurvivingState {
    Node,
    /// The node died with its agent, and left its disk as a kill would have.
    Disk,
    /// As `Disk`, but the disk's daemon died too, and unsynced pages that the store had mapped may be lost.
    DiskAfterPowerLoss,
    /// The node's disk is gone, or can't be trusted because the machine has rebooted or the disk was rolled
    /// back.
    Nothing,
}

/// A role to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Launch {
    pub role: RoleId,
    /// The shipped folder of saved disks, if the role needs a copy of its list of keys.
    #[serde(default)]
    pub saved_disks: Option<String>,
    /// The team may put anything here, so a role takes no path or privilege from it.
    pub settings: serde_json::Value,
}

/// A role that was launched on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub kind: RoleKind,
    pub name: RoleName,
    pub pid: u32,
    /// How the process ended, if it has.
    pub ended: Option<String>,
    /// Whether the process ended by a fault of its own that it could not report, such as an abort.
    pub has_crashed: bool,
    /// By id, the exit codes of the last check commands that the process ran, and that ended by themselves.
    pub exit_codes: Vec<(u64, u8)>,
}

impl Process {
    /// How the process ended, if it is a driver that crashed. No other role takes a reply of the store with it.
    pub fn driver_crash(&self) -> Option<String> {
        self.ended.clone().filter(|_| self.has_crashed && self.kind == RoleKind::Driver)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// Relative to the run's folder.
    pub path: RelativePath,
    pub bytes: u64,
}

/// Declares requests that are no more than their arguments.
macro_rules! arguments {
    ($($name:ident $(($($field:ty),*))?;)*) => {$(
        #[derive(Serialize, Deserialize)]
        pub struct $name $(($(pub $field),*))?;
    )*};
}

/// The bytes that a run has on a machine's disk, and may still write there.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskUse {
    /// The record, the evidence, the logs and the nodes' disks.
    pub run: u64,
    pub record: u64,
    /// A controller's early copy of the record and the evidence.
    pub staged: u64,
    pub room: u64,
}

arguments! {
    Describe;
    DescribeFor(Vec<sandbox::Ability>);
    MeasureDisk;
    Enqueue(usize, Needs);
    Requeue(BTreeSet<MachineName>);
    TakeSpare(BTreeSet<MachineName>);
    SavedExits(NodeId);
    Recheck;
    BadPaths;
    TakeTurn;
    Renew;
    Release;
    Admit(u16);
    Connect(Vec<Peer>);
    Lacking(Bundle);
    Install(Bundle, Vec<MachineName>);
    Statuses;
    StatusOf(NodeId);
    TakeTrace(NodeId);
    AwaitFiring(NodeId, u64, Duration);
    CheckHealth;
    MeasureCpu(u64);
    SurvivingStateOf(NodeId);
    Act(Vec<NodeId>, Action);
    Probe(Vec<NodeId>, Condition);
    SetNetwork(Vec<Rule>);
    ProbeNetwork(Vec<Rule>, BTreeSet<NodeId>);
    Start(Launch, Credentials);
    Stop(RoleName);
    Processes;
    Cost;
    DescribeSimulation;
    DateLogs(Time);
    SaveDisk(NodeId, u64);
    KeepEvidence(NodeId, u64, bool);
    StopTracing(NodeId);
    SaveFinalDisk(NodeId, u64);
    ExportShared(u64);
    ImportShared(u64, bytes::Bytes);
    ListFiles(RelativePath);
    OfferArchive(u64);
    LinkStaged(RelativePath, Vec<(RelativePath, Hash)>);
    DeleteRun(Team, RunId);
    ListAttempts(Team, RunId);
    ListArchivedFiles(Team, RunId, RelativePath);
    RestoreCopy(Team, RunId, Depth);
}

/// The timeout for requests that wait on the coordination store, or on a busy machine's disks and namespaces.
const SLOW: Duration = Duration::from_secs(60);
/// The timeout for quick requests that may first need a new connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

rpc::requests! {
    Describe => Description, within SLOW;
    DescribeFor => Description, within SLOW;
    MeasureDisk => DiskUse, within SLOW;
    Enqueue => (), within SLOW;
    Requeue => (), within SLOW;
    TakeSpare => Turn, within SLOW;
    SavedExits => Vec<results::Exit>;
    Recheck => Health, within SLOW;
    BadPaths => Vec<(MachineName, String)>, within SLOW;
    TakeTurn => Turn, within Duration::from_secs(10);
    Renew => ();
    Release => (), within Duration::from_secs(10);
    Admit => Option<SocketAddrV4>, within SLOW;
    Connect => (), within SLOW;
    Lacking => HashSet<Hash>, within SLOW;
    Install => (), within Duration::from_secs(600);
    NodeImage => (), within Duration::from_secs(600);
    NewNode => (), within SLOW;
    Statuses => Vec<(NodeId, Status)>, within SLOW;
    StatusOf => Status, within SLOW;
    TakeTrace => Vec<Traced>, within SLOW;
    AwaitFiring => Option<Firing>, within SLOW;
    CheckHealth => Vec<Report>, within SLOW;
    MeasureCpu => Option<sandbox::health::CpuReport>, within SLOW;
    SurvivingStateOf => SurvivingState;
    Act => Vec<Evidence>, within SLOW;
    Probe => Vec<Evidence>, within SLOW;
    SetNetwork => (), within SLOW;
    ProbeNetwork => Evidence, within SLOW;
    Start => (), within SLOW;
    Stop => (), within SLOW;
    Processes => Vec<Process>;
    Cost => Vec<Usage>, within Duration::from_secs(10);
    DescribeSimulation => verdict::SimulationFacts;
    DateLogs => ();
    SaveDisk => (), within SLOW;
    KeepEvidence => (), within SLOW;
    StopTracing => (), within SLOW;
    SaveFinalDisk => (), within SLOW;
    ExportShared => bytes::Bytes, within SLOW;
    ImportShared => (), within SLOW;
    ListFiles => Vec<FileInfo>, within CONNECT_TIMEOUT;
    OfferArchive => bool, within CONNECT_TIMEOUT;
    LinkStaged => Vec<bool>, within SLOW;
    DeleteRun => bool, within SLOW;
    ListAttempts => Vec<RelativePath>, within CONNECT_TIMEOUT;
    ListArchivedFiles => Vec<RelativePath>, within SLOW;
    RestoreCopy => CopyCondition, within coordination::timeouts::LONG_CALL_TIMEOUT;
}

/// The folder, within a run's, of roles whose files matter only while it lasts.
pub const WORK: &str = "work";

/// One process of a run. No number is used twice within a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleId {
    pub kind: RoleKind,
    pub number: u32,
}

impl RoleId {
    /// The role's name. It logs to `logs/<name>.log` in the run's folder.
    pub fn name(self) -> RoleName {
        self.kind.role(self.number.into())
    }

    /// The role's own folder, within the run's.
    pub fn folder(self) -> RelativePath {
        let parent = if self.kind == RoleKind::Recorder { Record::FOLDER } else { WORK };
        format!("{parent}/{}", self.name()).parse().expect("a role's name is a plain path")
    }

    /// The role's address on the run's private network. Every role that can start an adapter has one.
    pub fn client(self) -> anyhow::Result<Option<ClientId>> {
        let offset = match self.kind {
            RoleKind::Driver => 0,
            RoleKind::Nemesis => 1,
            RoleKind::Controller | RoleKind::Recorder | RoleKind::Checker | RoleKind::Clock => {
                return Ok(None);
            }
        };
        let id = u16::try_from(2 * u64::from(self.number) + offset).ok();
        id.map(|id| Some(ClientId(id))).with_context(|| format!("no address is left for {}", self.name()))
    }
}

/// The folder of a bundle that holds its images, each by its digest. It is not under `/files`.
pub(crate) const IMAGES: &str = ".images";

/// What a bundle has in place of a hash, for a folder that is empty.
pub(crate) const EMPTY_FOLDER: Hash = Hash::from_bytes([0; 32]);

/// Each file's place under the nodes' `/files`, and its content's hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle(pub(crate) BTreeMap<RelativePath, Hash>);

impl Bundle {
    pub(crate) fn files(&self) -> impl Iterator<Item = (&RelativePath, &Hash)> {
        self.0.iter().filter(|(_, hash)| **hash != EMPTY_FOLDER)
    }

    /// A digest of each shipped file or folder, by name. A file's is its plain hash, as `b3sum` prints it.
    pub fn digests(&self) -> BTreeMap<String, String> {
        let mut folders = BTreeMap::<&str, Hasher>::new();
        let mut digests = BTreeMap::new();
        for (path, hash) in self.files() {
            let mut parts = path.parts();
            let (name, digest) = match (parts.next().unwrap_or_default(), parts.next()) {
                (file, None) => (file, *hash),
                (folder, Some(_)) => {
                    let hasher = folders.entry(folder).or_default();
                    (folder, hasher.update(format!("{hash}  {path}\n").as_bytes()).finalize())
                }
            };
            digests.insert(name.to_owned(), digest.to_string());
        }
        digests.remove(IMAGES);
        digests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_syncs_pages_outlast_a_restart_if_a_power_loss_can_show_that_they_were_trusted() {
        let script = |effect| {
            let fault = format!("crash-point = {{ nodes = 'n1', at = ['fsync *'], effect = '{effect}' }}");
            format!("scripts = [{{ name = 's', steps = [{{ at = '0s', until = '1s', fault.{fault} }}] }}]")
        };
        for (syncs, faults, expected) in [
            (true, "kinds = ['disk-error', 'power-loss']".into(), Eviction::OnceSkipped),
            (true, script("power-loss"), Eviction::OnceSkipped),
            (true, script("kill"), Eviction::Alternating),
            (true, "kinds = ['disk-error', 'kill']".into(), Eviction::Alternating),
            (false, "kinds = ['disk-error', 'kill']".into(), Eviction::None),
        ] {
            let text = format!(
                "store = {{ nodes = 3, port = 7000, command = ['store'], adapter.kind = 'refstore', syncs = {syncs} }}
                faults.{faults}"
            );
            let plan = Plan::parse(&text, "plan.toml".as_ref(), &plan::Overrides::default()).unwrap();
            assert_eq!(eviction_of(&plan), expected, "{text}");
        }
    }
}
