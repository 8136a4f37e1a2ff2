//! Keeps every node running that should run and that no fault holds, and journals each unexpected state.
//!
//! A node that crashes is restarted, since the rest of the run may yet show a violation. In a large cluster the nodes
//! take turns to be polled, but for those that a fault or a crash has just touched. A node keeps its exits until it is asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use agent::SurvivingState;
use anyhow::Result;
use clock::Bounds;
use futures::future::join_all;
use history::NodeId;
use results::journal::Nodes;
use sandbox::{Action, Circumstance, Evidence, State};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, evidence_at, together};
use crate::journal::Incidents;
use crate::supervise::desired::Desired;
use crate::supervise::failures::Failures;
use crate::supervise::holds::{Hold, Holds, Revival};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How many nodes take their turn at each poll.
const NODES_A_POLL: usize = 64;
/// For how long a node is in every poll, once it has been revived or found not to run.
const CLOSE_WATCH: Duration = Duration::from_secs(5);
/// A node that is silent for this long, while its machine answers, is reported as lost.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Watchdog {
    cluster: Arc<dyn Cluster>,
    incidents: Incidents,
    failures: Arc<Failures>,
    desired: Arc<Desired>,
    pub holds: Holds,
    /// One lock for each node. It is held to restart or resume the node, and to change a hold on it.
    nodes: Vec<Mutex<Contact>>,
    /// Until when each node is in every poll.
    watched_until: parking_lot::Mutex<BTreeMap<NodeId, Instant>>,
}

pub(crate) enum Contact {
    Answering,
    SilentSince(Instant),
    Lost,
}

impl Watchdog {
    pub fn new(
        cluster: Arc<dyn Cluster>,
        incidents: Incidents,
        failures: Arc<Failures>,
        desired: Arc<Desired>,
        nodes: usize,
    ) -> Watchdog {
        let nodes = (0..nodes).map(|_| Mutex::new(Contact::Answering)).collect();
        Watchdog {
            cluster,
            incidents,
            failures,
            desired,
            holds: Holds::default(),
            nodes,
            watched_until: Default::default(),
        }
    }

    /// Locks these nodes, and checks each. Locks are taken in the order of the nodes, so two claims can't deadlock.
    pub async fn claim(&self, nodes: &Nodes) -> Vec<MutexGuard<'_, Contact>> {
        let mut claims = self.lock(nodes).await;
        // A fault can't be confirmed on a node that has just crashed by itself.
        join_all(nodes.iter().zip(&mut claims).map(|(node, contact)| self.check_node(*node, contact))).await;
        claims
    }

    /// Logs any exits of these nodes, and restarts or resumes those that no step holds.
    pub async fn inspect(&self, nodes: &Nodes) {
        drop(self.claim(nodes).await);
    }

    /// The nodes that a step holds. A hold ends just before its node is started, so this first waits for any
    /// such start of `nodes`.
    pub async fn held_once_started(&self, nodes: &Nodes) -> Nodes {
        let _locks = self.lock(nodes).await;
        self.holds.held_nodes()
    }

    pub async fn hold(&self, step: usize, hold: Hold, nodes: &Nodes) {
        let _claims = self.claim(nodes).await;
        self.holds.take(step, hold, nodes);
        if hold == Hold::Down {
            self.failures.note_stop(nodes).await;
        }
    }

    /// Durably logs every exit of the node up to now, and returns whether that succeeded `within` that time.
    pub async fn collect_exits(&self, node: NodeId, within: Duration) -> bool {
        let (began, mut has_waited) = (Instant::now(), false);
        loop {
            match self.cluster.status(node).await {
                Ok(status) if status.has_pending_exit && !has_waited => {
                    sleep(sandbox::WRAPPER_DELAY).await;
                    has_waited = true;
                    continue;
                }
                Ok(status) => {
                    if !self.failures.has_seen_all(node, &status) {
                        self.inspect(&Nodes::from([node])).await;
                    }
                    if self.failures.has_seen_all(node, &status) {
                        return self.failures.flush().await.is_ok();
                    }
                }
                Err(error) => tracing::debug!("{node} has not reported its exits: {error:#}"),
            }
            if began.elapsed() >= within {
                return false;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether the polls log every exit and deviation that the node has had so far, within a few seconds. This only waits
    /// for them, since a check of its own would restart the node.
    pub async fn has_logged_exits(&self, node: NodeId) -> bool {
        let logged = async {
            let status = loop {
                match self.cluster.status(node).await.ok()? {
                    status if status.has_pending_exit => sleep(POLL_INTERVAL).await,
                    status => break status,
                }
            };
            let exits = status.recent_exits.iter().map(|exit| exit.id);
            let ids = Vec::from_iter(exits.chain(status.deviations.iter().map(|met| met.id)));
            while !ids.iter().all(|id| self.failures.has_seen(*id)) {
                sleep(POLL_INTERVAL / 5).await;
            }
            Some(())
        };
        timeout(SILENCE_TIMEOUT, logged).await.is_ok_and(|logged| logged.is_some())
    }

    /// Ends `step`'s holds, and starts or resumes the members that no other step holds back. `None` if there are none.
    pub async fn release(&self, step: usize) -> Option<Evidence> {
        let mut held = self.holds.held_nodes();
        held.retain(|node| self.holds.of(step, *node).is_some());
        let _locks = self.lock(&held).await;
        let (mut revivals, members) = (self.holds.release(step), self.desired.topology().members);
        revivals.values_mut().for_each(|nodes| nodes.retain(|node| members.contains(node)));
        revivals.retain(|_, nodes| !nodes.is_empty());
        let pieces = join_all(revivals.iter().map(|(revival, nodes)| self.revive(*revival, nodes))).await;
        (!pieces.is_empty()).then(|| together(pieces))
    }

    /// Kills the node's store and starts it again, for a reason that is journalled.
    pub async fn restart(&self, node: NodeId, why: String) {
        let nodes = Nodes::from([node]);
        let _claim = self.claim(&nodes).await;
        let killed = evidence_at(&nodes, self.cluster.act(&nodes, &Action::Kill).await);
        let restarted = together([killed, self.revive(Revival::Start, &nodes).await]);
        self.incidents.report(node, format!("{why}, and was restarted ({})", restarted.detail)).await;
    }

    async fn revive(&self, revival: Revival, nodes: &Nodes) -> Evidence {
        self.watch_closely(nodes.iter().copied());
        let mut stopped = BTreeMap::new();
        if revival == Revival::StartIfStopped {
            let states = join_all(nodes.iter().map(|node| self.poll(*node))).await;
            stopped.extend(nodes.iter().zip(states).filter_map(|(node, state)| match state {
                Ok(State::Exited(how)) => Some((*node, how)),
                _ => None,
            }));
        }
        join_all(stopped.keys().map(|node| self.arrange_repair(*node))).await;
        let started = nodes.iter().filter(|node| revival == Revival::Start || stopped.contains_key(node));
        self.failures.note_start(&started.copied().collect()).await;
        // Starting a store that runs only probes it.
        let action = if revival == Revival::Resume { Action::Resume } else { Action::Start };
        let mut pieces = match self.cluster.act(nodes, &action).await {
            Ok(pieces) => pieces,
            error => return evidence_at(nodes, error),
        };
        for (node, piece) in nodes.iter().zip(&mut pieces).filter(|(_, piece)| !piece.confirmed) {
            // The heal worked if the store then stopped by itself, or because of another step's fault.
            piece.confirmed = match self.poll(*node).await {
                Ok(State::Exited(_)) => true,
                Ok(State::Stopped) => self.holds.held_nodes().contains(node),
                _ => false,
            };
        }
        for (node, piece) in nodes.iter().zip(&mut pieces) {
            if let Some(how) = stopped.get(node) {
                piece.detail = format!("the store had stopped with {how}; {}", piece.detail);
                piece.circumstances.insert(Circumstance::StoppedDuringFault);
            }
        }
        evidence_at(nodes, Ok(pieces))
    }

    /// Has the plan's `repair` run before the next start of a node that has exited, if a fault has damaged its disk.
    async fn arrange_repair(&self, node: NodeId) {
        if let Some(command) = self.failures.repair_for(node, &self.desired.topology()) {
            let (nodes, repair) = (Nodes::from([node]), sandbox::NodeCommand::Repair(command));
            let arranged = self.cluster.act(&nodes, &Action::Command(repair)).await;
            tracing::info!("a repair is due at {}", evidence_at(&nodes, arranged).detail);
        }
    }

    async fn lock(&self, nodes: &Nodes) -> Vec<MutexGuard<'_, Contact>> {
        let mut locks = Vec::new();
        for node in nodes {
            locks.push(self.nodes[usize::from(node.0)].lock().await);
        }
        locks
    }

    fn watch_closely(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.watched_until.lock().extend(nodes.into_iter().map(|node| (node, Instant::now() + CLOSE_WATCH)));
    }

    pub async fn run(&self) -> ! {
        let mut turns = (0..self.nodes.len() as u16).map(NodeId).cycle();
        loop {
            sleep(POLL_INTERVAL).await;
            self.watched_until.lock().retain(|_, until| *until > Instant::now());
            let mut due: Nodes = turns.by_ref().take(NODES_A_POLL).collect();
            due.extend(self.watched_until.lock().keys());
            let unclaimed = due
                .into_iter()
                .filter_map(|node| Some((node, self.nodes[usize::from(node.0)].try_lock().ok()?)));
            join_all(
                unclaimed.map(|(node, mut contact)| async move { self.check_node(node, &mut contact).await }),
            )
            .await;
        }
    }

    /// Logs any exit of the node that is new, and returns the node's state.
    async fn poll(&self, node: NodeId) -> Result<State> {
        let earliest = self.cluster.now().earliest;
        let status = self.cluster.status(node).await?;
        let polled = Bounds { earliest, latest: self.cluster.now().latest };
        self.failures.note_status(node, &status, polled).await;
        Ok(status.state)
    }

    async fn check_node(&self, node: NodeId, contact: &mut Contact) {
        let asked = Instant::now();
        let polled = self.poll(node).await;
        self.watch_closely((!matches!(polled, Ok(State::Running))).then_some(node));
        let state = match (polled, &*contact) {
            (Ok(state), _) => state,
            (Err(_), Contact::Answering) => return *contact = Contact::SilentSince(asked),
            (Err(error), Contact::SilentSince(since)) if since.elapsed() >= SILENCE_TIMEOUT => {
                // The machine monitor reports lost machines, and nodes that died with their agents.
                if !matches!(
                    timeout(POLL_INTERVAL, self.cluster.surviving_state(node)).await,
                    Ok(Ok(SurvivingState::Node))
                ) {
                    return *contact = Contact::Answering;
                }
                // The machine may only just be back. Then the call was lost, or was refused by the fence that ends an
                // outage.
                if self.cluster.status(node).await.is_ok() {
                    return *contact = Contact::Answering;
                }
                *contact = Contact::Lost;
                let what = format!("the node does not answer, although its machine does ({error:#})");
                return self.incidents.report(node, what).await;
            }
            (Err(_), _) => return,
        };
        if let Contact::Lost = std::mem::replace(contact, Contact::Answering) {
            self.incidents.report(node, "the node answers again".to_owned()).await;
        }
        let (action, found) = match &state {
            State::Running => return,
            _ if self.holds.held_nodes().contains(&node) || !self.desired.should_run(node) => return,
            // The poll has logged this exit, and the next poll logs any further one.
            State::Exited(_) => (Action::Start, None),
            State::Stopped => (Action::Start, Some("stopped")),
            State::Paused => (Action::Resume, Some("paused")),
        };
        let nodes = Nodes::from([node]);
        if let State::Exited(_) = state {
            self.arrange_repair(node).await;
        }
        if action == Action::Start {
            self.failures.note_start(&nodes).await;
        }
        let revival = evidence_at(&nodes, self.cluster.act(&nodes, &action).await);
        let outcome = if revival.confirmed { "runs again" } else { "could not be made to run" };
        if let Some(found) = found {
            let what = format!("the store was found {found}, and {outcome} ({})", revival.detail);
            self.incidents.report(node, what).await;
            self.failures.note_revival();
        }
    }
}
