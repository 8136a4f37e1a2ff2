//! A simulated computer, and the faults that act on all of its processes.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use rand::Rng;
use sim_protocol::{Exit, NodeIndex, NodeSpec, NodeState};

use crate::Kernel;
use crate::clock::{Clocks, MILLISECOND, SECOND, nanos};
use crate::files::FileId;
use crate::fs::{Locks, Volumes};
use crate::net::Ports;
use crate::process::Pid;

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
    pub is_log_watched: bool,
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
            is_log_watched: false,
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

    pub(crate) fn set_paused(&mut self, node: NodeIndex, is_paused: bool) {
        self.nodes[node].state.is_paused = is_paused;
        for pid in self.live_processes(node) {
            self.enqueue(self.processes[pid].space);
        }
    }

    pub(crate) fn set_clocks(&mut self, node: NodeIndex, offset_millis: i64, rate_percent: i32) {
        let offset = offset_millis.saturating_mul(MILLISECOND as i64);
        let wall_origin = nanos(self.config.start_time).saturating_add_signed(offset);
        self.nodes[node].clocks.set(self.now, wall_origin, (100 + rate_percent) as u64);
        // Each of these works out its true time again.
        for pid in self.live_processes(node) {
            for thread in self.processes[pid].threads.clone() {
                if self.threads[thread].call.as_ref().is_some_and(|call| call.deadline.is_some()) {
                    self.wake(thread);
                }
            }
            self.on_alarm(pid);
        }
        self.nodes[node].timer_files.clone().into_iter().for_each(|file| self.update_timer_file(file));
    }
}
