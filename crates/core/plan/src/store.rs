//! The store under test.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use history::NodeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ActionCommands;
use crate::Adapter;
use crate::Between;
use crate::Check;
use crate::CommandTemplate;
use crate::FaultKind;
use crate::Group;
use crate::Persistence;
use crate::Plan;
use crate::Template;
use crate::units::{exact_limit, exact_size};

/// The system under test.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Store {
    /// The number of nodes, up to 1,000, named `n1`, `n2` and so on. By default, the sum of the groups.
    #[serde(default)]
    pub nodes: u16,
    /// Runs one node in the foreground, at its first start and after each crash.
    #[serde(default)]
    pub command: CommandTemplate,
    /// Arguments for `command`, or else for the image's entry point.
    #[serde(default, skip_serializing_if = "CommandTemplate::is_empty")]
    pub args: CommandTemplate,
    /// A container image to use as each node's root file system.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<String>,
    /// Further directories of the image that the store writes to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub volumes: Vec<String>,
    /// Runs in a node before `command`, once for each new disk.
    #[serde(default)]
    pub init: CommandTemplate,
    /// Runs in a node before a restart, if the store exited on a disk that a fault had damaged.
    #[serde(default, skip_serializing_if = "CommandTemplate::is_empty")]
    pub repair: CommandTemplate,
    /// A folder of saved disks to start from, in place of `init` and `setup`.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "crate::saved_disks::unless_empty"
    )]
    pub start_from: Option<PathBuf>,
    /// The store's number for the run's key `k0`. Runs write this, so that they use no key that is on the saved disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(extend("readOnly" = true))]
    pub first_key: Option<u64>,
    /// By node, what an earlier run's faults did to the saved disks. Runs write this.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub saved_damage: BTreeMap<String, crate::SavedDamage>,
    /// Runs on the clients' network for each node, and exits with 0 once that node is ready.
    #[serde(default)]
    pub readiness: CommandTemplate,
    /// Runs once on the clients' network, after every node has passed `readiness`.
    #[serde(default)]
    pub setup: CommandTemplate,
    /// Extra nodes, which only the `add-member` action starts.
    #[serde(default)]
    pub spares: u16,
    /// Values for `{{ node.build }}`, oldest first. The `upgrade` action moves a node to the next.
    #[serde(default)]
    pub builds: Vec<String>,
    /// The image of each build that does not use `image`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub build_images: BTreeMap<String, String>,
    /// Operator actions, which the `action` fault runs.
    // These, `spares` and `builds` reach the bugs that need a change of members, a compaction or an upgrade: about one
    // in six of 88 published ones. Empty by default, since the commands differ for each store. Declare those that the
    // store's operators run. See journal/operator-actions.md.
    #[serde(default)]
    pub actions: BTreeMap<String, ActionCommands>,
    /// Whether each declared action must occur. A hunt asks that only of the first run that declares it.
    #[serde(default = "yes", skip_serializing_if = "Clone::clone")]
    pub require_actions: bool,
    /// Whether the adapter's own `compact` is left out, as it is under `watch` unless the plan names it. Runs write this
    /// into the plans that they save.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schemars(extend("readOnly" = true))]
    pub withholds_compaction: bool,
    /// Commands that test the whole cluster after each recovery.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub checks: BTreeMap<String, Check>,
    /// The node groups of a store with several kinds of node. Nodes are numbered in this order.
    #[serde(default)]
    pub groups: Vec<Group>,
    /// The port on which a node serves clients.
    pub port: u16,
    /// The client to use, as `{ kind = "etcd" }` with any settings.
    pub adapter: Adapter,
    /// Environment variables for the store.
    #[serde(default)]
    pub env: BTreeMap<String, Template>,
    /// Files to render for each node, at its first start, after a wipe, and when a new build changes them. A relative name is under `/config`, and an
    /// absolute one may be under `/data`.
    #[serde(default)]
    pub files: BTreeMap<String, Template>,
    /// Programs, files and folders to put in `/files`, for nodes and adapters. Faultline looks beside the plan, then beside
    /// its own program, then on the `PATH`.
    #[serde(default)]
    pub ship: Vec<PathBuf>,
    /// Where this process found each of `ship`.
    #[serde(skip)]
    pub(crate) found: Vec<PathBuf>,
    /// The BLAKE3 hash of each shipped file or folder, by name. Runs write these into the plans that they save, and
    /// warn if they are given other files.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub digests: BTreeMap<String, String>,
    /// What each image's reference resolved to. Runs write these too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub pins: BTreeMap<String, ImagePin>,
    /// The folder of the plan's file, if it names an image that may be there.
    #[serde(skip)]
    pub(crate) folder: PathBuf,
    /// The size of each node's disk. By default, 1 GiB.
    #[serde(default = "default_disk", serialize_with = "exact_size")]
    #[schemars(with = "crate::schema::Size")]
    pub disk: ByteSize,
    /// What a power loss may undo: `journal`, `own-name`, `strict` or `ext4`. By default `journal`, or `ext4` without FUSE.
    #[serde(default)]
    pub persistence: Option<Persistence>,
    /// Whether a power loss may replace appended data with zeros, under `own-name` or `strict`.
    #[serde(default = "yes")]
    pub zero_fill: bool,
    /// Whether the disk is synced once the store is first ready. By default it is only with `syncs = false`, and never under `strict`.
    // On, a power loss can't undo the store's set-up; no gain was measured. Off, since it let a store pass that did not
    // sync a file of its first start. Turn it on only if the set-up need not survive an early power loss. See
    // journal/bugs/W-26-first-start-is-saved.md.
    #[serde(default)]
    pub save_first_start: Option<bool>,
    /// Whether the store syncs a write before acknowledging it. If not, a power loss counts towards
    /// `tolerates.damaged_disks`.
    #[serde(default = "yes")]
    pub syncs: bool,
    /// How long a sync takes on the FUSE disk.
    #[serde(default = "default_sync_latency")]
    pub sync_latency: Between,
    /// Has no effect. An earlier build ran the nodes' clocks this many times as fast.
    // Loading a file sets it to 1, so only the facts of such a build's run have another value, and a `clock_origin`.
    #[serde(default = "true_speed", skip_serializing_if = "is_true_speed")]
    pub speed: u8,
    #[serde(default, skip_serializing)]
    #[schemars(skip)]
    clock_origin: Option<SystemTime>,
    #[serde(default)]
    pub ready: Ready,
    /// Which nodes answer clients: `all` or `leader`. By default `all`, unless `workload.leader_share` is 1.
    #[serde(default)]
    pub serves: Option<Serves>,
    /// The share of each kind of operation that must succeed while no fault is active.
    #[serde(default = "default_min_success")]
    pub min_success: f64,
    #[serde(default)]
    pub objectives: crate::Objectives,
    #[serde(default)]
    pub tolerates: Tolerance,
    /// Exits that the store makes by design. An exit must match every field of an entry.
    // A listed exit is no store failure; no gain was measured. Empty by default, since an entry also hides any crash
    // that matches it. List only an exit that is by design, such as NATS 2.10's status 1 at SIGTERM. See
    // journal/store-failures.md and journal/bugs/N-15-crash-while-stopping.md.
    #[serde(default)]
    pub expected_exits: Vec<ExpectedExit>,
    #[serde(default)]
    pub limits: Limits,
}

/// How long the store may take until its adapter reports that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Ready {
    /// How long a new store may take to become ready.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub start: Duration,
    /// How long the store may take to become ready after a heal. It then has as long again to serve the load.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub heal: Duration,
}

/// Which nodes of a healthy store answer clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Serves {
    /// Each node must answer after each heal, and is asked about each of its keys at the end.
    All,
    /// Followers may refuse every request.
    Leader,
}

/// The disk and clock faults that the store claims to survive. The nemesis never exceeds them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Tolerance {
    /// How many nodes may have a wiped or damaged disk at once.
    // Above 0, the run may wipe disks, flip bits and truncate files, a gain that was not measured alone. Off because
    // Raft assumes that a disk keeps what was synced, so a correct store could be blamed. Raise it for a store that
    // claims to survive such damage. See journal/refstore.md.
    pub damaged_disks: u16,
    /// Whether a ready node has repaired its disk. If not, the same nodes take all the damage of a run.
    // On, damage can reach every node in the course of a run; no gain was measured. Off because a node can be ready and
    // still lack data, and more damage would then blame a correct store. Turn it on if a node is ready only once it is
    // repaired. No journal entry covers the choice; journal/refstore.md describes such a store.
    pub repairs: bool,
    /// Whether disk damage may include the `lost-write` fault.
    // On, `"all"` includes `lost-write`; no gain was measured. Off because such a write leaves no bad checksum, and can
    // undo a vote, so most correct stores would be blamed. Turn it on for a store that checks its data against its peers'
    // or chains its checksums. See journal/new-faults.md.
    pub lost_writes: bool,
    /// How many nodes may have a `slow-disk` at once. By default, all.
    pub slow_disks: Option<u16>,
    /// How many nodes may have a `disk-error` at once. By default, all.
    pub failing_disks: Option<u16>,
    /// How many nodes may have a `disk-full` at once. By default, all.
    pub full_disks: Option<u16>,
    /// How far `clock-rate` may change a clock's rate, up to 90. By default, 10.
    pub clock_rate_percent: Option<u8>,
}

impl Tolerance {
    pub fn clock_rate_percent(&self) -> u8 {
        self.clock_rate_percent.unwrap_or(10)
    }
}

fn yes() -> bool {
    true
}

fn true_speed() -> u8 {
    1
}

fn is_true_speed(speed: &u8) -> bool {
    *speed == true_speed()
}

fn default_sync_latency() -> Between {
    crate::disk::DEFAULT_SYNC_LATENCY
}

fn default_disk() -> ByteSize {
    ByteSize::gib(1)
}

fn default_min_success() -> f64 {
    0.25
}

impl Default for Ready {
    fn default() -> Self {
        Ready { start: Duration::from_secs(60), heal: Duration::from_secs(30) }
    }
}

impl Store {
    /// The members of every group, without the spares.
    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes).map(NodeId)
    }
}

impl Plan {
    /// `store.serves`, with its default worked out.
    pub fn serves(&self) -> Serves {
        let asks_followers = self.workload.leader_share < 1.0;
        self.store.serves.unwrap_or(if asks_followers { Serves::All } else { Serves::Leader })
    }
}

/// An exit is expected if it matches every field that is given. The node is restarted either way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ExpectedExit {
    /// The exit code.
    pub code: Option<u8>,
    /// The fatal signal, such as `"SIGABRT"`.
    pub signal: Option<String>,
    /// Kinds of fault, one of which must be active or just healed.
    pub after: BTreeSet<FaultKind>,
    /// Matches only a process that is neither the node's command nor its server, so that their exits are still crashes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub helper: bool,
}

/// What each node may use of its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// A node that uses more is killed, which is a store failure. By default, and at most, 85% of the machine's memory.
    #[serde(serialize_with = "exact_limit")]
    #[schemars(with = "Option<crate::schema::Size>")]
    pub memory: Option<ByteSize>,
    /// How many cores a node runs on. By default, all.
    pub cores: Option<NonZeroU16>,
    /// The size of a node's log, near which only the last lines before each stop are kept. By default, 512 MiB.
    #[serde(serialize_with = "exact_size")]
    #[schemars(with = "crate::schema::Size")]
    pub log: ByteSize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { memory: None, cores: None, log: ByteSize::mib(512) }
    }
}

/// The image that a reference resolved to. Runs write these into the plans that they save.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ImagePin {
    /// The digest of the image's manifest. A plan that has a pin runs this image, even if the tag has moved.
    pub digest: String,
    #[serde(default)]
    pub entrypoint: Vec<String>,
    #[serde(default)]
    pub cmd: Vec<String>,
    /// The folder in which this process has the image's blobs.
    #[serde(skip)]
    pub folder: PathBuf,
}

impl Store {
    /// The references of all the groups' images.
    pub fn images(&self) -> BTreeSet<String> {
        let specs = self.groups().into_iter().map(|group| self.spec(&group));
        specs.flat_map(|spec| spec.image.into_iter().chain(spec.build_images.into_values())).collect()
    }

    /// `None` if the group has no image, or that has not been pulled.
    pub fn pin_of(&self, group: &Group) -> Option<&ImagePin> {
        self.pins.get(group.image.as_ref()?)
    }

    /// What identifies the build under test: the digest of each shipped file by its name, and of each image by its reference.
    pub fn build_digests(&self) -> BTreeMap<String, String> {
        let images = self.pins.iter().map(|(reference, pin)| (reference.clone(), pin.digest.clone()));
        images.chain(self.digests.clone()).collect()
    }
}
