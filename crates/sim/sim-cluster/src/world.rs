//! All that the handles share, and the delivery of the simulation's events.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use fault_protocol::{DATA, FILES, SYSTEM_PATH};
use history::NodeId;
use sim_supervisor::{Event, Failure, GuestSpec, Mount, NodeIndex, Role, Simulation, Timed};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::ClusterSpec;
use crate::clients::Clients;
use crate::node::Node;

pub struct World {
    pub simulation: Simulation,
    pub clients: Clients,
    pub nodes: BTreeMap<NodeId, Node>,
    /// The wiped machine of each node that was removed. It has that node's address, so a new node of that id takes it.
    pub vacant: BTreeMap<NodeId, NodeIndex>,
    pub seed: u64,
    pub logs: PathBuf,
    /// The instant that stands for virtual time 0.
    pub origin: std::time::Instant,
    /// What every machine sees of the shipped files.
    pub mounts: Vec<Mount>,
    pub failure: Option<(Duration, Failure)>,
    pub may_not_replay: bool,
    /// Wakes the callers of [`Cluster::until`](crate::Cluster::until).
    pub changed: Arc<Notify>,
    pub wake_pump: Arc<Notify>,
    pub pump_sleeps_until: Option<Duration>,
    is_over: bool,
}

impl World {
    pub fn new(simulation: Simulation, spec: ClusterSpec, origin: Instant) -> Result<World> {
        let mut mounts = Vec::new();
        for (name, path) in spec.shipped {
            let host_path = path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?;
            mounts.push(Mount { guest_path: format!("{FILES}/{name}"), host_path: host_path.to_owned() });
        }
        Ok(World {
            simulation,
            clients: Clients::default(),
            nodes: BTreeMap::new(),
            vacant: BTreeMap::new(),
            seed: spec.config.seed,
            logs: spec.logs,
            origin: origin.into_std(),
            mounts,
            failure: None,
            may_not_replay: false,
            changed: Arc::default(),
            wake_pump: Arc::default(),
            pump_sleeps_until: None,
            is_over: false,
        })
    }

    /// Nothing happens before this time, unless a task acts.
    pub fn idle_until(&self) -> Duration {
        self.simulation.idle_until().min(self.next_alarm())
    }

    /// Brings the simulation up to tokio's time. That is ahead only by idle time, unless a task has advanced the clock.
    pub fn catch_up(&mut self, now: Duration) {
        while self.simulation.now() < now && !self.is_over {
            self.run_until(now);
        }
    }

    /// Runs until the time or the next events, and delivers those.
    pub fn run_until(&mut self, time: Duration) {
        let alarm = self.next_alarm();
        let events = self.simulation.run_until(time.min(alarm)).unwrap_or_default();
        events.into_iter().for_each(|timed| self.deliver(timed));
        if alarm <= self.simulation.now() {
            self.nodes.values_mut().for_each(|node| node.attend(&mut self.simulation, Node::run_due_tasks));
        }
        self.settle();
    }

    /// Call it after every command.
    pub fn settle(&mut self) {
        while let events = self.simulation.take_events()
            && !events.is_empty()
        {
            events.into_iter().for_each(|timed| self.deliver(timed));
        }
        if let Some(failure) = self.simulation.failure().filter(|_| !self.is_over) {
            self.failure = Some((self.simulation.now(), failure.clone()));
            self.end();
        }
        if self.pump_sleeps_until.is_some_and(|time| self.idle_until() < time) {
            self.pump_sleeps_until = None;
            self.wake_pump.notify_one();
        }
    }

    pub fn finish(&mut self) -> Result<(), Failure> {
        self.end();
        self.simulation.finish()
    }

    /// When a node next has something to do by itself.
    fn next_alarm(&self) -> Duration {
        let alarm = self.nodes.values().filter_map(Node::next_alarm).min();
        alarm.map_or(Duration::MAX, |alarm| alarm - self.origin)
    }

    fn end(&mut self) {
        self.is_over = true;
        self.clients.close_outputs();
        self.changed.notify_waiters();
    }

    fn deliver(&mut self, Timed { time, event }: Timed) {
        if let Some(node) = self.nodes.values_mut().find(|node| node.is_concerned_by(&event)) {
            let firings = node.firings;
            node.attend(&mut self.simulation, |node, simulation| node.handle(simulation, time, event));
            if node.firings != firings {
                self.changed.notify_waiters();
            }
            return;
        }
        match event {
            Event::Output { guest, stream, bytes } => {
                self.clients.deliver(&mut self.simulation, guest, stream, bytes)
            }
            Event::Exited { guest, exit } => {
                self.clients.note_exit(&mut self.simulation, guest, exit);
                self.changed.notify_waiters();
            }
            Event::MayNotReplay { .. } => self.may_not_replay = true,
            // The rest are of a client's disk, or of a store that its node has just killed.
            _ => {}
        }
    }
}

/// A program with the directory and the environment that it has in a sandbox.
pub fn guest_spec(
    node: NodeIndex,
    role: Role,
    command: &[String],
    env: &BTreeMap<String, String>,
) -> GuestSpec {
    let mut spec = GuestSpec::new(node, role, command);
    spec.env.insert("HOME".to_owned(), DATA.to_owned());
    spec.env.insert("PATH".to_owned(), format!("{FILES}:{SYSTEM_PATH}"));
    spec.env.extend(env.clone());
    spec
}
