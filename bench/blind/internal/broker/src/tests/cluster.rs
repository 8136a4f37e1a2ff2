//! Three machines, the links between them, and the faults that a scenario can inject.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{panic, process, thread};

use super::machine::{Machine, Process};
use super::{sleep_ms, violation};
use crate::message::{Call, Reply};
use crate::network::Network;
use crate::node::{NODES, Node, NodeId, Settings};
use crate::raft::Role;

pub const ALL: [NodeId; NODES] = [0, 1, 2];
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Cluster {
    pub settings: Settings,
    machines: [Arc<Mutex<Machine>>; NODES],
    /// Pairs of a sender and a receiver.
    cuts: Arc<Mutex<HashSet<(NodeId, NodeId)>>>,
}

impl Cluster {
    pub fn new(settings: Settings) -> Cluster {
        panic::set_hook(Box::new(|panic| {
            if panic
                .location()
                .is_some_and(|at| at.file().starts_with("src/") && !at.file().contains("tests"))
            {
                violation(&format!("a node crashed: {panic}"));
            }
            eprintln!("{panic}");
            process::abort()
        }));
        let cluster = Cluster { settings, machines: Default::default(), cuts: Arc::default() };
        cluster.restart(&ALL);
        cluster.leader();
        cluster
    }

    pub fn machine(&self, id: NodeId) -> MutexGuard<'_, Machine> {
        self.machines[id].lock().unwrap()
    }

    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        self.machine(id).node.clone()
    }

    /// Kills those that are running, and returns before they have recovered.
    pub fn restart(&self, ids: &[NodeId]) {
        for &id in ids {
            let mut machine = self.machine(id);
            machine.kill();
            let process = Process { machine: self.machines[id].clone(), incarnation: machine.incarnation };
            let links = Links { cluster: self.clone(), from: id, process: process.clone() };
            thread::spawn(move || {
                let node =
                    Node::start(id, links.cluster.settings, Arc::new(process.clone()), Box::new(links));
                process.enter("").node = Some(node);
            });
        }
    }

    pub fn cut(&self, from: NodeId, to: NodeId) {
        self.cuts.lock().unwrap().insert((from, to));
    }

    pub fn isolate(&self, id: NodeId) {
        self.cuts.lock().unwrap().extend(ALL.into_iter().flat_map(|other| [(id, other), (other, id)]));
    }

    pub fn heal_links(&self) {
        self.cuts.lock().unwrap().clear();
    }

    pub fn heal(&self) {
        self.heal_links();
        for id in ALL {
            self.machine(id).sync_ms = 0;
            self.machine(id).crash_at = None;
            if self.node(id).is_none() {
                self.restart(&[id]);
            }
        }
    }

    /// Waits for a leader that has committed in its term.
    pub fn leader(&self) -> NodeId {
        let start = Instant::now();
        while start.elapsed() < RECOVERY_LIMIT {
            let term_led = |id| {
                let node = self.node(id)?;
                let raft = node.raft.lock();
                (raft.role == Role::Leader && raft.is_ready()).then_some((raft.term, id))
            };
            if let Some((_, id)) = ALL.into_iter().filter_map(term_led).max() {
                return id;
            }
            sleep_ms(5);
        }
        violation("no leader")
    }

    /// The leader, and then the two followers.
    pub fn roles(&self) -> [NodeId; NODES] {
        let leader = self.leader();
        ALL.map(|offset| (leader + offset) % NODES)
    }

    /// Makes a follower stand for election, as if its timer had run out. It may lose.
    pub fn stand(&self, id: NodeId) {
        self.call(id, Duration::from_secs(1), |node| {
            let term = node.raft.lock().term;
            node.take_over(term)
        });
    }

    /// Returns `None` if the node does not answer in time, or is killed first.
    pub fn call<T: Send + 'static>(
        &self,
        id: NodeId,
        timeout: Duration,
        work: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> Option<T> {
        let node = self.node(id)?;
        let ((sender, receiver), called) = (mpsc::channel(), node.clone());
        thread::spawn(move || sender.send(work(&called)));
        let reply = receiver.recv_timeout(timeout).ok()?;
        Arc::ptr_eq(&node, &self.node(id)?).then_some(reply)
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.node(id).is_some()
    }
}

struct Links {
    cluster: Cluster,
    from: NodeId,
    process: Process,
}

impl Network for Links {
    fn call(&self, to: NodeId, call: &Call, timeout: Duration) -> Reply {
        drop(self.process.enter(""));
        let is_cut = |from, to| self.cluster.cuts.lock().unwrap().contains(&(from, to));
        if !self.cluster.is_up(to) {
            return Reply::Refused;
        }
        if !is_cut(self.from, to) {
            let call = call.clone();
            let reply = self.cluster.call(to, timeout, |node| node.answer(call));
            if !is_cut(to, self.from) {
                return reply.unwrap_or(Reply::Unknown);
            }
        }
        thread::sleep(timeout);
        Reply::Unknown
    }
}
