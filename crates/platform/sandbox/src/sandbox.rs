//! The part of one run that is on one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::path::{self, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use history::NodeId;
use nix::poll::{PollFd, PollFlags, ppoll};
use serde::de::DeserializeOwned;

use crate::address::Endpoint;
use crate::channel::{Observation, Request};
use crate::health::{Cause, Monitor, Problem, Report};
use crate::inside::exits::SavedExits;
use crate::network::{Network, probe_hold, probe_rules};
use crate::node::{Helpers, Interrupter, Node};
use crate::{
    Action, ClientId, Condition, Evidence, Exit, Firing, MAX_NODES, NodeSpec, Peer, Rule, SandboxSpec,
    SharedFolder, Status, Traced, lock, wait,
};

const MAX_CLIENTS: u16 = 65_000;
/// A wait that its caller has abandoned holds a thread, and keeps the sandbox from being dropped.
const MAX_FIRING_WAIT: Duration = Duration::from_secs(1);
/// How long a killed node's processes may outlive its channel.
const DYING_TIME: Duration = Duration::from_millis(500);

/// One run's nodes and network on one machine. Dropping it, or the death of this process, removes all but the
/// nodes' logs.
///
/// Calls about the same node wait for each other. No init is reaped before the sandbox is dropped, so until
/// then no store's CPU time is counted among this process's children's.
pub struct Sandbox {
    spec: SandboxSpec,
    nodes: Mutex<BTreeMap<NodeId, Arc<Mutex<Node>>>>,
    /// The nodes that the host has killed.
    killed: Mutex<Vec<Arc<Mutex<Node>>>>,
    helpers: Mutex<BTreeMap<NodeId, Helpers>>,
    network: Mutex<Network>,
    shared_folder: Mutex<SharedFolder>,
    keeps_shared_folder: bool,
    interrupter: Interrupter,
    /// The nodes' end of a pair of sockets, and the [listener's](Self::exit_saved).
    exit_saved: [UnixDatagram; 2],
}

impl Sandbox {
    pub fn create(mut spec: SandboxSpec) -> Result<Sandbox> {
        ensure!(spec.nodes <= MAX_NODES, "a run can have at most {MAX_NODES} nodes");
        for folder in [&mut spec.folder, &mut spec.logs] {
            *folder = path::absolute(&folder)?;
            fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
            spec.host.hidden.push(folder.clone());
        }
        let network = Network::create(spec.nodes, spec.overlay)?;
        let exit_saved = <[_; 2]>::from(UnixDatagram::pair()?);
        exit_saved.iter().try_for_each(|end| end.set_nonblocking(true))?;
        Ok(Sandbox {
            shared_folder: Mutex::new(SharedFolder::in_sandbox(&spec.folder)),
            spec,
            nodes: Mutex::default(),
            killed: Mutex::default(),
            helpers: Mutex::default(),
            network: Mutex::new(network),
            keeps_shared_folder: false,
            interrupter: Interrupter::default(),
            exit_saved,
        })
    }

    /// Leaves the shared folder when the sandbox is dropped, for the next one in the same folder.
    pub fn keeping_shared_folder(mut self) -> Sandbox {
        self.keeps_shared_folder = true;
        self
    }

    /// Calls `work` for one caller at a time.
    pub fn with_shared_folder<T>(&self, work: impl FnOnce(&SharedFolder) -> T) -> T {
        work(&lock(&self.shared_folder))
    }

    pub fn interrupter(&self) -> Interrupter {
        self.interrupter.clone()
    }

    /// Replaces the list of the run's other sandboxes.
    pub fn connect(&self, peers: &[Peer]) -> Result<()> {
        lock(&self.network).connect(peers)
    }

    /// Makes a node, with its store not yet started.
    pub fn add_node(&self, spec: NodeSpec) -> Result<()> {
        let id = spec.id;
        ensure!(id.0 < self.spec.nodes, "there is no {id} in a run of {} nodes", self.spec.nodes);
        let namespace = lock(&self.network).attach(Endpoint::Node(id))?;
        match Node::create(&self.spec, spec, &namespace, &self.interrupter, &self.exit_saved[0]) {
            Ok(node) => {
                lock(&self.helpers).insert(id, node.helpers());
                lock(&self.nodes).insert(id, Arc::new(Mutex::new(node)));
                Ok(())
            }
            Err(error) => lock(&self.network).detach(Endpoint::Node(id)).and(Err(error)),
        }
    }

    /// Makes a client's namespace, and returns the path to give to [`enter_network`](crate::enter_network).
    pub fn add_client(&self, id: ClientId) -> Result<PathBuf> {
        ensure!(id.0 < MAX_CLIENTS, "a run can have at most {MAX_CLIENTS} clients");
        lock(&self.network).attach(Endpoint::Client(id))?.path()
    }

    pub fn remove_client(&self, id: ClientId) -> Result<()> {
        lock(&self.network).detach(Endpoint::Client(id))
    }

    /// Each node's address, with each TCP port on which the node listens.
    pub fn listeners(&self) -> Result<Vec<std::net::SocketAddr>> {
        let mut listeners = Vec::new();
        for node in self.nodes().into_iter().map(Endpoint::Node) {
            let ports = lock(&self.network).listening_ports(node)?;
            listeners
                .extend(ports.into_iter().map(|port| std::net::SocketAddr::from((node.address(), port))));
        }
        Ok(listeners)
    }

    /// The nodes in this sandbox.
    pub fn nodes(&self) -> Vec<NodeId> {
        lock(&self.nodes).keys().copied().collect()
    }

    /// Takes the node out of the sandbox if the host has killed its init or its disk's daemon, so that it can be added again.
    /// One that is only stopped is resumed.
    pub fn remove_if_killed(&self, id: NodeId) -> Result<()> {
        lock(&self.helpers).get(&id).into_iter().for_each(|helpers| helpers.resume_if_stopped(id));
        let mut nodes = lock(&self.nodes);
        if nodes.get(&id).is_some_and(|node| node.try_lock().is_ok_and(|node| node.was_killed())) {
            lock(&self.network).detach(Endpoint::Node(id))?;
            lock(&self.killed).extend(nodes.remove(&id));
        }
        Ok(())
    }

    /// The last exits of a node's store, even if the node is gone.
    pub fn saved_exits(&self, node: NodeId) -> Result<Vec<Exit>> {
        ensure!(node.0 < self.spec.nodes, "there is no {node} in a run of {} nodes", self.spec.nodes);
        Ok(SavedExits::at(&self.spec.exits_file(node))?.noted.recent(Instant::now()))
    }

    /// A socket that gets a datagram whenever a node has added to its [saved exits](Self::saved_exits).
    pub fn exit_saved(&self) -> Result<UnixDatagram> {
        Ok(self.exit_saved[1].try_clone()?)
    }

    /// An error means that the node itself is lost, with its disk.
    pub fn status(&self, node: NodeId) -> Result<Status> {
        self.ask(node, &Request::Status)
    }

    /// The node's events since the last call, oldest first, over all of its store's restarts.
    pub fn take_trace(&self, node: NodeId) -> Result<Vec<Traced>> {
        self.ask(node, &Request::TakeTrace)
    }

    /// Waits for a trigger to fire, up to `limit` or a second. Other calls about the node are not held up
    /// meanwhile.
    pub fn await_firing(&self, node: NodeId, id: u64, limit: Duration) -> Result<Option<Firing>> {
        let deadline = Instant::now() + limit.min(MAX_FIRING_WAIT);
        loop {
            let (firing, fired) = lock(&*self.node(node)?).firing(id)?;
            let left = deadline.saturating_duration_since(Instant::now());
            if firing.is_some() || left.is_zero() {
                return Ok(firing);
            }
            // However the wait ends, the node is asked again.
            let _ = ppoll(&mut [PollFd::new(fired.as_fd(), PollFlags::POLLIN)], Some(left.into()), None);
        }
    }

    /// Writes a tar archive of a node's files, of at most about `limit` bytes. Its store is frozen meanwhile.
    pub fn snapshot(&self, node: NodeId, limit: u64, to: impl Write) -> Result<()> {
        lock(&*self.node(node)?).snapshot(limit, to)
    }

    /// As [`Self::snapshot`], and the store runs on. No fault may be in force, since the reads could meet it.
    pub fn copy_files(&self, node: NodeId, limit: u64, to: impl Write) -> Result<()> {
        let (files, root) = lock(&*self.node(node)?).ask_with_root(&Request::ListFiles)?;
        crate::evidence::copy_files(&root, files, limit, to)
    }

    /// Writes the stack of each thread and goroutine of a node. A JVM is also asked to log its own.
    pub fn write_stacks(&self, node: NodeId, to: fs::File) -> Result<()> {
        let (samples, root): (Vec<_>, _) = lock(&*self.node(node)?).ask_with_root(&Request::SampleStacks)?;
        crate::evidence::write_stacks(&self.spec.host.init, &root, &samples, to)
    }

    /// Lets a debugger attach to a node's processes, since a thread can have only one tracer. No fault may follow.
    pub fn stop_tracing(&self, node: NodeId) -> Result<()> {
        let node = self.node(node)?;
        let mut node = lock(&node);
        node.send(&Request::StopTracing).and_then(|()| node.receive())
    }

    /// Writes a tar archive of a stopped node's whole disk, for [`UNPACK_DISK`](crate::UNPACK_DISK). Fails if that exceeds
    /// `limit` bytes.
    pub fn save_disk(&self, node: NodeId, limit: u64, to: impl Write) -> Result<()> {
        lock(&*self.node(node)?).save_disk(limit, to)
    }

    /// Adds the problems of the nodes and of the private network to those that `monitor` reports. Call it
    /// about once a second: an outage is three heartbeats missed, and each call sends one.
    pub fn check_health(&self, monitor: &Monitor) {
        {
            let mut network = lock(&self.network);
            monitor.with_log(|log| network.check_health(log));
        }
        lock(&self.helpers).iter().for_each(|(id, helpers)| helpers.resume_if_stopped(*id));
        let nodes = lock(&self.nodes).clone();
        for (id, node) in nodes {
            let (mut node, asked) = (lock(&node), Instant::now());
            let reports = node.send(&Request::Health).and_then(|()| node.receive::<Vec<Report>>());
            let was_killed = reports.is_err()
                && wait::within(DYING_TIME, || Ok(node.was_killed())).is_ok_and(|was_killed| was_killed);
            monitor.with_log(|log| match reports {
                Ok(reports) => reports.into_iter().for_each(|report| {
                    log.merge(Report { problem: report.problem.of_node(id), ..report }, asked);
                }),
                // The nemesis takes that for an outage.
                Err(_) if was_killed => {}
                Err(error) => {
                    log.record(Problem::new(Cause::NodeLost, format!("{error:#}")).of_node(id), asked)
                }
            });
        }
    }

    /// Acts on all the nodes at once, and returns each one's evidence in the same order.
    pub fn act(&self, nodes: &[NodeId], action: &Action) -> Result<Vec<Evidence>> {
        let observations = self.ask_all(nodes, &Request::Act(action.clone()))?;
        match action.confirming_condition() {
            Some(condition) => self.probe(nodes, condition),
            None => Ok(observations.into_iter().map(|observation| observation.evidence).collect()),
        }
    }

    /// Probes the nodes. It waits only for a running store to read its clock or to be throttled, for 5 s at most, and for released packets.
    pub fn probe(&self, nodes: &[NodeId], condition: Condition) -> Result<Vec<Evidence>> {
        if let Condition::Hold { id, state } = condition {
            return nodes.iter().map(|&node| probe_hold(&self.network, id, node, state)).collect();
        }
        let mut observations = Vec::new();
        wait::within(node_model::clocks::probe_timeout(condition), || {
            observations = self.ask_all(nodes, &Request::Probe(condition))?;
            Ok(observations.iter().all(|observation| observation.settled))
        })?;
        Ok(observations.into_iter().map(|observation| observation.evidence).collect())
    }

    /// Atomically replaces all the network rules. Give every sandbox the same rules; an empty list heals.
    pub fn set_network(&self, rules: &[Rule]) -> Result<()> {
        lock(&self.network).set_rules(rules)
    }

    /// Checks this sandbox's share of the ordered pairs against the rules, once every sandbox has them.
    /// It does not hold up a change of the rules, and ends at once, unconfirmed, if one overtakes it.
    pub fn probe_network(&self, rules: &[Rule]) -> Result<Evidence> {
        self.probe_network_without(rules, &BTreeSet::new())
    }

    /// As [`Self::probe_network`], but for the pairs with a `lost` node.
    pub fn probe_network_without(&self, rules: &[Rule], lost: &BTreeSet<NodeId>) -> Result<Evidence> {
        probe_rules(&self.network, rules, lost)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Mutex<Node>>> {
        lock(&self.nodes).get(&id).cloned().with_context(|| format!("{id} is not in this sandbox"))
    }

    fn ask<T: DeserializeOwned>(&self, node: NodeId, request: &Request) -> Result<T> {
        let node = self.node(node)?;
        let mut node = lock(&node);
        node.send(request)?;
        node.receive()
    }

    /// Sends the request to every node before waiting for any, and reads every reply even after a failure.
    fn ask_all(&self, ids: &[NodeId], request: &Request) -> Result<Vec<Observation>> {
        // Locked in order, so that two calls can't each hold a node that the other wants.
        let nodes: BTreeMap<_, _> = ids.iter().map(|&id| Ok((id, self.node(id)?))).collect::<Result<_>>()?;
        let mut nodes: Vec<_> = nodes.iter().map(|(&id, node)| (id, lock(node))).collect();
        let sent: Vec<Result<()>> = nodes.iter_mut().map(|(_, node)| node.send(request)).collect();
        let replies: Vec<Result<(NodeId, Observation)>> = nodes
            .iter_mut()
            .zip(sent)
            .map(|((id, node), sent)| sent.and_then(|()| Ok((*id, node.receive()?))))
            .collect();
        let observations: BTreeMap<NodeId, Observation> = replies.into_iter().collect::<Result<_>>()?;
        Ok(ids.iter().map(|id| observations[id].clone()).collect())
    }
}

impl Drop for Sandbox {
    /// Tells all nodes to end before waiting for any, so that they shut down in parallel.
    fn drop(&mut self) {
        let nodes = self.nodes.get_mut().into_iter().flat_map(|nodes| nodes.values());
        nodes.filter_map(|node| node.lock().ok()).for_each(|node| node.request_exit());
        lock(&self.nodes).clear();
        if !self.keeps_shared_folder
            && let Err(error) = crate::remove_tree(lock(&self.shared_folder).path())
            && error.kind() != std::io::ErrorKind::NotFound
        {
            tracing::warn!("cannot remove the shared folder: {error:#}");
        }
    }
}
