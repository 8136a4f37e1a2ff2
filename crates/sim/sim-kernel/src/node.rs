//! A simulated computer, and the faults that act on all of its processes.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use rand::Rng;
use sim_protocol::{Exit, NodeIndex, NodeSpec, NodeState};

use crate::Kernel;
use crate::clock::{Clocks, Nanos, SECOND, nanos};
use crate::files::FileId;
use crate::fs::{Locks, UnreadDamage, Volumes};
use crate::net::Ports;
use crate::process::Pid;
use crate::server::Server;
use crate::stalls::NodeStalls;

/// No real machine starts a store at an uptime of 0, so a store may rightly take 0 for long ago.
const UPTIME_AT_BOOT: Range<Nanos> = 30 * SECOND..60 * SECOND;

pub struct Node {
    pub spec: NodeSpec,
    pub state: NodeState,
    pub clocks: Clocks,
    /// With those that have exited and have not been waited for.
    pub processes: BTreeSet<Pid>,
    pub volumes: Volumes,
    pub locks: Locks,
    pub ports: Ports,
    pub timer_files: BTreeSet<FileId>,
    pub signal_files: BTreeSet<FileId>,
    pub is_log_watched: bool,
    pub is_off: bool,
    pub boot_id: u128,
    pub server: Server,
    pub unread_damage: UnreadDamage,
    pub stalls: NodeStalls,
}

#[derive(Default)]
pub struct Nodes(Vec<Node>);

impl Nodes {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        self.0.iter()
    }
}

impl Index<NodeIndex> for Nodes {
    type Output = Node;

    fn index(&self, index: NodeIndex) -> &Node {
        &self.0[usize::from(index.0)]
    }
}

impl IndexMut<NodeIndex> for Nodes {
    fn index_mut(&mut self, index: NodeIndex) -> &mut Node {
        &mut self.0[usize::from(index.0)]
    }
}

impl Kernel {
    pub(crate) fn node(&self) -> &Node {
        &self.nodes[self.current.node]
    }

    pub(crate) fn node_mut(&mut self) -> &mut Node {
        &mut self.nodes[self.current.node]
    }

    pub(crate) fn add_node(&mut self, spec: NodeSpec) -> NodeIndex {
        let (index, random) = (NodeIndex(self.nodes.len() as u16), &mut self.random.nodes);
        // Monotonic clocks have no common origin, and a store that compares two of them should fail.
        let uptime = random.random_range(100 * SECOND..100_000 * SECOND);
        self.network.addresses.insert(spec.address, index);
        self.nodes.0.push(Node {
            state: NodeState::default(),
            clocks: Clocks::new(nanos(self.config.start_time), uptime),
            processes: BTreeSet::new(),
            volumes: Volumes::new(&spec.disk, random.random(), self.config.start_time),
            locks: Locks::default(),
            ports: Ports::default(),
            timer_files: BTreeSet::new(),
            signal_files: BTreeSet::new(),
            is_log_watched: false,
            is_off: false,
            boot_id: random.random(),
            server: Server::default(),
            unread_damage: UnreadDamage::default(),
            stalls: NodeStalls::default(),
            spec,
        });
        self.write_back(index);
        index
    }

    pub(crate) fn live_processes(&self, node: NodeIndex) -> Vec<Pid> {
        self.nodes[node].processes.iter().copied().filter(|&pid| self.processes[pid].exit.is_none()).collect()
    }

    /// Returns how many processes it killed.
    pub(crate) fn kill_node(&mut self, node: NodeIndex) -> u64 {
        self.prepare_disk_for_kill(node);
        let victims = self.live_processes(node);
        victims.iter().for_each(|&pid| self.end_process(pid, Exit::Signal(libc::SIGKILL)));
        self.nodes[node].state.is_paused = false;
        self.settle_disk_after_kill(node);
        victims.len() as u64
    }

    /// Ends all that a node has only until its machine restarts. The node must have no process.
    pub(crate) fn reboot(&mut self, index: NodeIndex) {
        let (node, random) = (&mut self.nodes[index], &mut self.random.nodes);
        node.clocks.reboot(self.now, random.random_range(UPTIME_AT_BOOT));
        node.boot_id = random.random();
        node.ports.end_time_waits();
        self.empty_memory(index);
    }

    pub(crate) fn inspect(&self, index: NodeIndex) -> NodeState {
        let (node, processes) = (&self.nodes[index], self.live_processes(index));
        let mut threads = processes.iter().flat_map(|&pid| &self.processes[pid].threads);
        let waits_for_sync =
            threads.any(|&id| self.threads[id].call.as_ref().is_some_and(|call| call.sync.is_under_way()));
        NodeState {
            processes: processes.len() as u64,
            listening_ports: self.listening_ports(index),
            unacked_peers: self.unacked_peers(index),
            waits_for_slow_disk: waits_for_sync && node.volumes.disk.is_slow(),
            is_full_disk_unnoticed: node.volumes.disk.is_full_disk_unnoticed(),
            read_damage_at: node.unread_damage.last_read.map(Duration::from_nanos),
            ..node.state.clone()
        }
    }

    pub(crate) fn set_paused(&mut self, node: NodeIndex, is_paused: bool) {
        self.nodes[node].state.is_paused = is_paused;
        for pid in self.live_processes(node) {
            self.enqueue(self.processes[pid].space);
        }
    }

    pub(crate) fn set_clocks(&mut self, node: NodeIndex, change: impl FnOnce(&mut Clocks, Nanos)) {
        change(&mut self.nodes[node].clocks, self.now);
        // Each of these works out its true time again.
        for pid in self.live_processes(node) {
            for thread in self.processes[pid].threads.clone() {
                if self.threads[thread].call.as_ref().is_some_and(|call| call.deadline.is_some()) {
                    self.wake(thread);
                }
            }
            self.on_alarm(pid);
            self.update_posix_timers(pid);
        }
        self.nodes[node].timer_files.clone().into_iter().for_each(|file| self.update_timer_file(file));
    }
}
