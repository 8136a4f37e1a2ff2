//! What the tester asks of a cluster's nodes. Each method is as that of the same name in `sandbox::Sandbox`.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fault_protocol::{Action, Condition, Evidence, Firing, HoldState, Status, Traced};
use history::NodeId;
use node_model::Observation;
use plan::{FaultKind, Requirement};
use results::health::Problem;
use sim_supervisor::Simulation;
use tokio::time::{sleep, timeout};

use crate::node::Node;
use crate::{Cluster, NodeSpec};

/// A probe that is not settled is repeated after the first time, and then ever later up to the second.
const PROBE_INTERVALS: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(32)];
/// Longer than two of the longest delays that a rule can have.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether a simulated node can be given this kind of fault.
pub fn supports(kind: FaultKind) -> bool {
    use Requirement::*;
    match kind.requirement() {
        Nothing | Firewall | Relay | ClockShim | SocketAbort | VolatileDisk | FuseDisk => true,
    }
}

impl Cluster {
    /// Makes a node, with its store not yet started.
    pub fn add_node(&self, spec: NodeSpec) -> Result<()> {
        self.with(|world| {
            ensure!(!world.nodes.contains_key(&spec.id), "the simulation has {} already", spec.id);
            let (id, node) = (spec.id, Node::new(spec, world)?);
            world.nodes.insert(id, node);
            Ok(())
        })
    }

    /// Kills and removes every node, so that each can be added again with the same disk's settings. Their logs go on.
    pub fn remove_nodes(&self) -> Result<()> {
        for id in self.nodes() {
            let index = self.at_node(id, |node, simulation| {
                for action in [Action::DisarmAll, Action::Kill] {
                    drop(node.obey(simulation, action)?);
                }
                Ok(simulation.wipe(node.index).map(|()| node.index)?)
            })?;
            self.with(|world| {
                world.nodes.remove(&id);
                world.vacant.insert(id, index);
            });
        }
        Ok(())
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.world.lock().nodes.keys().copied().collect()
    }

    /// Computing takes no virtual time, so it shows no CPU time.
    pub fn status(&self, node: NodeId) -> Result<Status> {
        self.at_node(node, |node, simulation| Ok(node.status(simulation)))
    }

    /// The node's events since the last call, oldest first, over all of its store's restarts.
    pub fn take_trace(&self, node: NodeId) -> Result<Vec<Traced>> {
        self.at_node(node, Node::take_trace)
    }

    /// Waits for a trigger to fire, up to `limit`.
    pub async fn await_firing(&self, node: NodeId, id: u64, limit: Duration) -> Result<Option<Firing>> {
        let has_fired = |it: &Node| it.firing(id).is_some();
        let fired = self.until(|world| {
            (world.simulation.failure().is_some() || world.nodes.get(&node).is_none_or(has_fired))
                .then_some(())
        });
        // However the wait ends, the node is asked again.
        let _ = timeout(limit, fired).await;
        self.at_node(node, |node, _| Ok(node.firing(id).cloned()))
    }

    /// The problems that the nodes have had since the last call, each with its virtual time.
    pub fn take_problems(&self) -> Vec<(Duration, Problem)> {
        self.world.lock().nodes.values_mut().flat_map(Node::take_problems).collect()
    }

    /// Acts on all the nodes at one instant, and returns each one's evidence in the same order.
    pub async fn act(&self, nodes: &[NodeId], action: &Action) -> Result<Vec<Evidence>> {
        let act =
            |&node: &NodeId| self.at_node(node, |node, simulation| node.obey(simulation, action.clone()));
        let evidence = nodes.iter().map(act).collect::<Result<_>>()?;
        // A start is an event too.
        self.world.lock().changed.notify_waiters();
        match action.confirming_condition() {
            Some(condition) => self.probe(nodes, condition).await,
            None => Ok(evidence),
        }
    }

    /// Probes the nodes. It waits only for a running store to read its clock or to be throttled, and for released packets.
    pub async fn probe(&self, nodes: &[NodeId], condition: Condition) -> Result<Vec<Evidence>> {
        let deadline = self.now()
            + match condition {
                Condition::Hold { state: HoldState::Released, .. } => RELEASE_TIMEOUT,
                _ => node_model::clocks::probe_timeout(condition),
            };
        let [mut interval, longest] = PROBE_INTERVALS;
        loop {
            let probe =
                |&node: &NodeId| self.at_node(node, |node, simulation| node.probe(simulation, condition));
            let observations: Vec<Observation> = nodes.iter().map(probe).collect::<Result<_>>()?;
            if observations.iter().all(|observation| observation.settled) || self.now() >= deadline {
                return Ok(observations.into_iter().map(|observation| observation.evidence).collect());
            }
            sleep(interval).await;
            interval = longest.min(interval * 2);
        }
    }

    /// Writes a tar archive of a node's files, of at most about `limit` bytes.
    pub fn snapshot(&self, node: NodeId, limit: u64, to: impl Write) -> Result<()> {
        self.at_node(node, |node, simulation| node.disk.snapshot(simulation, limit, to))
    }

    /// Writes a tar archive of a stopped node's whole disk, for [`UNPACK_DISK`](fault_protocol::UNPACK_DISK). Fails if that
    /// exceeds `limit` bytes.
    pub fn save_disk(&self, node: NodeId, limit: u64, to: impl Write) -> Result<()> {
        self.at_node(node, |node, simulation| node.disk.save_whole(simulation, limit, to))
    }

    fn at_node<T>(&self, id: NodeId, act: impl FnOnce(&mut Node, &mut Simulation) -> Result<T>) -> Result<T> {
        self.with(|world| {
            world.simulation.failure().cloned().map_or(Ok(()), Err)?;
            let node = world.nodes.get_mut(&id).with_context(|| format!("{id} is not in this simulation"))?;
            act(node, &mut world.simulation).with_context(|| id)
        })
    }
}
