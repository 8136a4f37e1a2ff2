//! The specifications of a sandbox, a node and a confined program.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use disk_model::{Eviction, Persistence, Survival};
use history::NodeId;
use serde::{Deserialize, Serialize};

use crate::ClientId;

/// The specification of a sandbox. It names paths on the host, so it must come from the agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SandboxSpec {
    /// Shown in each node's command line, so that an operator can tell runs apart.
    pub run: String,
    /// How many nodes the store has, on all machines together.
    pub nodes: u16,
    /// Holds the nodes' disks.
    pub folder: PathBuf,
    /// Holds each node's output, as `n1.log`, `n2.log` and so on.
    pub logs: PathBuf,
    pub host: Host,
    /// `None` if the whole run is on this machine. Needs root.
    pub overlay: Option<Overlay>,
}

/// What confinement needs to know of this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Host {
    /// The program whose `node` subcommand calls [`node_main`](crate::node_main).
    pub init: PathBuf,
    /// The tester's folders and keys. They are masked even if they lie in a system directory.
    pub hidden: Vec<PathBuf>,
}

/// This machine's end of the tunnel that joins a run's sandboxes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Overlay {
    /// A secret that the run's sandboxes share, and that each frame between them must show. The low 48 bits count. The
    /// low 24 are VXLAN's id, of which 0 is reserved for [`TunnelProbe`](crate::TunnelProbe).
    pub id: u64,
    /// The UDP port to listen on. Two sandboxes of one run on one machine need different ones.
    pub port: u16,
}

/// Another sandbox of the same run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The peer machine's address and its [`Overlay::port`].
    pub tunnel: SocketAddrV4,
    pub nodes: Vec<NodeId>,
    /// A client that no peer lists is still reached, but by sending its packets to every peer.
    pub clients: Vec<ClientId>,
}

/// A program that the tester does not trust: a store or an adapter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Program {
    /// The program, by a path as seen from inside or by a name on the `PATH`, then its arguments.
    pub command: Vec<String>,
    /// For a store: a command that prepares each new disk, before `command` first runs on it. It may be empty.
    pub init: Vec<String>,
    pub env: BTreeMap<String, String>,
    /// Files or directories on the host, by the relative path that each gets under [`FILES`](crate::FILES). They must
    /// be readable by all, though the directories above them need not be.
    pub shipped: BTreeMap<String, PathBuf>,
    /// For a store: what it sees in place of the host's system directories.
    pub image: Option<Image>,
    /// For a store whose builds have different images: those, as [`Configuration::image`](crate::Configuration) indexes them.
    pub build_images: Vec<Image>,
}

/// An unpacked container image. It names a path on the host, so it must come from the agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    /// The image's files, which all may read. `etc/hosts` must be among them.
    pub root: PathBuf,
    /// Directories of the image that are to be on the node's disk, by absolute paths with no link in them.
    pub volumes: Vec<PathBuf>,
    pub working_directory: PathBuf,
    pub env: BTreeMap<String, String>,
    /// Who the store appears to be. To the host it is always `nobody`.
    pub user: Option<User>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSpec {
    pub id: NodeId,
    pub program: Program,
    /// The port on which it serves clients. A crash of the process that listens there is noted even under a
    /// supervisor.
    pub port: Option<u16>,
    /// Text to write before the first start and after a wipe. A relative path is under [`CONFIG`](crate::CONFIG), and
    /// an absolute one must be under that or [`DATA`](crate::DATA). Only the store's user can read them.
    pub rendered: BTreeMap<String, String>,
    pub disk: Disk,
    /// A host folder that makes the disk persistent: it outlives the node, and the caller must remove it. If
    /// the folder exists, the node reuses what its previous incarnation left there, just as a kill would have
    /// left it. That holds only while the host stays up: after a reboot the folder may lack any write, synced
    /// or not. Call [`seems_intact`](crate::seems_intact) first.
    pub persistent: Option<PathBuf>,
    /// Whether the node's clock can be set. It costs about a millisecond at each `exec`.
    pub settable_clock: bool,
    /// Whether the node's monotonic clock can run fast or slow. That costs a trap at each timed wait.
    pub variable_clock_rate: bool,
    pub limits: Limits,
}

/// What a store may use of its machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limits {
    /// The store is killed if it uses more than this, or more than 85% of the machine's memory.
    pub memory_bytes: Option<u64>,
    pub cores: Option<NonZeroU16>,
    pub log_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// A directory of the host's, which can't lose power.
    Directory,
    /// A file system of the node's own, in an image of this size, reserved if the host has room. Needs root.
    Ext4 { bytes: u64 },
    /// As `Ext4`, but served by a daemon that sees each request. Needs `/dev/fuse`.
    Fuse(FuseSpec),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FuseSpec {
    pub bytes: u64,
    pub persistence: Persistence,
    pub survival: Survival,
    /// The least and the most time that a sync takes, if it has anything to save.
    pub sync_latency: [Duration; 2],
    pub eviction: Eviction,
}

impl Program {
    /// Which of the [`build_images`](Self::build_images) is the [`image`](Self::image).
    pub(crate) fn image_index(&self) -> Option<usize> {
        let image = self.image.as_ref()?;
        self.build_images.iter().position(|build| build.root == image.root)
    }
}

impl SandboxSpec {
    pub(crate) fn exits_file(&self, node: NodeId) -> PathBuf {
        self.logs.join(format!("{node}.exits.jsonl"))
    }
}
