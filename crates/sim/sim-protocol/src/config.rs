//! What a simulation, a node and a guest are made from.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use disk_model::{Eviction, Persistence, Survival};
use fault_protocol::Party;
use serde::{Deserialize, Serialize};

use crate::{NodeIndex, WorkLimit};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// Decides every switch of threads, every latency and every random byte.
    pub seed: u64,
    /// What a correct wall clock shows at the start, since 1970.
    pub start_time: Duration,
    /// The least and the most time that a packet takes between two nodes, if no rule applies.
    pub link_latency: [Duration; 2],
    pub work_limit: WorkLimit,
    /// How much real CPU time a guest may use with no call, before the simulation ends with [`Spin`](crate::Failure::Spin).
    pub spin_limit: Duration,
    /// Whether reports list every call, to find where two runs differ. The hash is the same either way.
    pub lists_calls: bool,
}

impl Config {
    pub fn new(seed: u64) -> Config {
        Config {
            seed,
            start_time: Duration::from_secs(1_800_000_000),
            link_latency: [Duration::from_micros(50), Duration::from_micros(250)],
            work_limit: WorkLimit { burst: 20_000_000, per_virtual_second: 1_000_000 },
            spin_limit: Duration::from_secs(10),
            lists_calls: false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSpec {
    /// The host name, which every node can resolve.
    pub name: String,
    pub address: Ipv4Addr,
    /// How the network's rules name the node.
    pub party: Party,
    /// The port on which its store serves clients.
    pub port: Option<u16>,
    /// Whether the node can reach only itself.
    pub is_offline: bool,
    /// How many processors guests are told of, from 1 to 64.
    pub cpus: u8,
    pub disk: DiskSpec,
    /// Guests can read the simulator's own root, with these on top.
    pub mounts: Vec<Mount>,
}

impl NodeSpec {
    pub fn new(name: &str, address: Ipv4Addr, party: Party) -> NodeSpec {
        let disk = DiskSpec {
            capacity: 1 << 30,
            persistence: Persistence::Journal,
            survival: Survival::Partial,
            eviction: Eviction::OnceSkipped,
            sync_latency: [Duration::from_micros(200), Duration::from_millis(2)],
        };
        NodeSpec {
            name: name.to_owned(),
            address,
            party,
            port: None,
            is_offline: false,
            cpus: 2,
            disk,
            mounts: Vec::new(),
        }
    }
}

/// The disk that holds `/data`, `/config`, `/var` and `/tmp`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskSpec {
    pub capacity: u64,
    pub persistence: Persistence,
    pub survival: Survival,
    pub eviction: Eviction,
    pub sync_latency: [Duration; 2],
}

/// Shows a real file or folder to guests, which can't change it. Both paths are absolute, and have no link or `..`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mount {
    pub guest_path: String,
    pub host_path: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GuestSpec {
    pub node: NodeIndex,
    /// A program with no `/` in its name is looked for in the `PATH` of `env`.
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub directory: String,
    pub role: Role,
    /// Whether it sees `/shared`, a folder that all nodes have in common and that no fault reaches.
    pub sees_shared_folder: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Its output is a log, which is delivered in batches unless the node's log is [watched](crate::Command::WatchLog).
    Store,
    /// An adapter program or a command. The simulation stops at each write to its standard output, so that the
    /// supervisor can answer at that instant.
    Client,
}

impl GuestSpec {
    pub fn new<S: ToString>(node: NodeIndex, role: Role, command: impl IntoIterator<Item = S>) -> GuestSpec {
        let command = command.into_iter().map(|word| word.to_string()).collect();
        let env = [("PATH", "/usr/local/bin:/usr/bin:/bin"), ("HOME", "/tmp")];
        let env = env.into_iter().map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
        GuestSpec { node, command, env, directory: "/data".to_owned(), role, sees_shared_folder: false }
    }
}
