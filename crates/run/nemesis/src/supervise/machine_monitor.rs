//! Detects that a node's machine is unreachable, and what is left of the node when the machine is back.
//!
//! It polls even while a fault holds the node, since that is when an outage matters most. Its alarm stays raised after
//! the machine has returned, so that no outage is missed between two checks.
//!
//! A pause of the tester raises the alarm too. Nobody watched the nodes or timed the faults meanwhile, so it calls for the
//! same steps: stop the episode, fence, heal everything, and start again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use agent::SurvivingState;
use coordination::ActiveTime;
use futures::future::join_all;
use history::{NodeId, Time};
use parking_lot::Mutex;
use results::journal::Nodes;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::journal::Incidents;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a machine may be silent before it counts as unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct MachineMonitor {
    cluster: Arc<dyn Cluster>,
    incidents: Incidents,
    nodes: Nodes,
    view: watch::Sender<View>,
    /// When each node was last known to exist.
    last_seen: Mutex<BTreeMap<NodeId, Time>>,
    active_time: ActiveTime,
    /// Earlier pauses of the tester have been dealt with.
    calm_since: Mutex<Instant>,
}

#[derive(Default)]
struct View {
    /// The missing nodes, each with its surviving state, or `None` while its machine is unreachable.
    missing: BTreeMap<NodeId, Option<SurvivingState>>,
    alarm: bool,
    /// When the node that raised the alarm was last known to exist.
    first_silence: Option<Time>,
    /// When each node was last found to be missing.
    last_misses: BTreeMap<NodeId, Time>,
}

impl MachineMonitor {
    /// All the `nodes` were `last_seen` then.
    pub fn new(
        cluster: Arc<dyn Cluster>,
        incidents: Incidents,
        nodes: Nodes,
        last_seen: Time,
        active_time: &ActiveTime,
    ) -> MachineMonitor {
        let last_seen = Mutex::new(nodes.iter().map(|node| (*node, last_seen)).collect());
        let (active_time, calm_since) = (active_time.clone(), Mutex::new(Instant::now()));
        MachineMonitor {
            cluster,
            incidents,
            nodes,
            view: watch::Sender::default(),
            last_seen,
            active_time,
            calm_since,
        }
    }

    /// The last time at which all these `nodes` are known to have existed. `None` if there are none.
    pub fn last_seen(&self, nodes: &Nodes) -> Option<Time> {
        let last_seen = self.last_seen.lock();
        nodes.iter().map(|node| last_seen[node]).min_by_key(|time| time.0)
    }

    pub async fn run(&self) -> ! {
        join_all(self.nodes.iter().map(|node| self.watch(*node))).await;
        std::future::pending().await
    }

    pub fn missing(&self) -> Nodes {
        self.view.borrow().missing.keys().copied().collect()
    }

    pub fn is_alarmed(&self) -> bool {
        self.was_paused() || self.view.borrow().alarm
    }

    /// Whether a pause of the tester is among the causes of the alarm.
    pub fn was_paused(&self) -> bool {
        self.first_pause().is_some()
    }

    fn first_pause(&self) -> Option<Instant> {
        self.active_time.first_pause_since(*self.calm_since.lock())
    }

    /// What raised the alarm began after this.
    pub fn first_silence(&self) -> Option<Time> {
        let place = |pause: Instant| {
            Time(self.cluster.now().earliest.0.saturating_sub_unsigned(pause.elapsed().as_nanos() as u64))
        };
        let view = self.view.borrow();
        let outage = view.first_silence.filter(|_| view.alarm);
        self.first_pause().map(place).into_iter().chain(outage).min_by_key(|time| time.0)
    }

    pub fn missed_since(&self, time: Time) -> Nodes {
        let view = self.view.borrow();
        let recent = view.last_misses.iter().filter(|(_, missed)| missed.0 >= time.0).map(|(node, _)| node);
        recent.chain(view.missing.keys()).copied().collect()
    }

    pub async fn return_of(&self, nodes: &Nodes) {
        let are_back = |view: &View| view.missing.keys().all(|node| !nodes.contains(node));
        self.view.subscribe().wait_for(are_back).await.expect("we are the sender");
    }

    pub async fn end_of_alarm(&self) {
        self.view.subscribe().wait_for(|view| !view.alarm).await.expect("we are the sender");
    }

    pub async fn alarm(&self) {
        tokio::select! {
            biased;
            () = self.outage() => {}
            () = self.pause() => {}
        }
    }

    pub async fn outage(&self) {
        self.view.subscribe().wait_for(|view| view.alarm).await.expect("we are the sender");
    }

    pub async fn pause(&self) {
        let calm_since = *self.calm_since.lock();
        self.active_time.await_pause_since(calm_since).await
    }

    /// Waits until the tester runs. The pauses so far then raise the alarm no longer.
    pub async fn outlast_pause(&self) {
        self.active_time.resumed().await;
        *self.calm_since.lock() = Instant::now();
    }

    /// Does `work`, and returns `None` if an outage began before it ended or is found just afterwards.
    pub async fn unless_outage<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let answers = async |node: &NodeId| {
            while !matches!(self.cluster.surviving_state(*node).await, Ok(SurvivingState::Node)) {
                sleep(POLL_INTERVAL).await;
            }
        };
        let work = async {
            let outcome = work.await;
            join_all(self.nodes.iter().map(answers)).await;
            outcome
        };
        tokio::select! {
            biased;
            () = self.alarm() => None,
            outcome = work => Some(outcome).filter(|_| !self.was_paused()),
        }
    }

    /// Waits until the tester runs and every machine answers, and returns the nodes that died there. If there are none, the
    /// outage is over and the alarm is lowered.
    pub async fn lost_nodes(&self) -> BTreeMap<NodeId, SurvivingState> {
        let all_answer = |view: &View| view.missing.values().all(Option::is_some);
        self.outlast_pause().await;
        self.view.subscribe().wait_for(all_answer).await.expect("we are the sender");
        let mut lost_nodes = BTreeMap::new();
        self.view.send_modify(|view| {
            view.alarm = !view.missing.is_empty();
            lost_nodes.extend(
                view.missing.iter().filter_map(|(node, surviving_state)| Some((*node, (*surviving_state)?))),
            );
        });
        lost_nodes
    }

    /// Asks after every node without waiting for the next poll. The time `after` has passed already. This process's own
    /// bound on the time may be earlier, by as much as its clock's skew.
    pub async fn sight_all(&self, after: Time) {
        // The polls deal with a node that is missing. To see it here, just recreated, would hide when it was lost.
        let present = &self.nodes - &self.missing();
        join_all(present.iter().map(|node| timeout(SILENCE_TIMEOUT, self.sight(*node, after)))).await;
    }

    async fn sight(&self, node: NodeId, after: Time) -> anyhow::Result<SurvivingState> {
        let asked_at = Time(self.cluster.now().earliest.0.max(after.0));
        let surviving_state = self.cluster.surviving_state(node).await?;
        if surviving_state == SurvivingState::Node {
            self.last_seen.lock().entry(node).and_modify(|seen| seen.0 = seen.0.max(asked_at.0));
        }
        Ok(surviving_state)
    }

    async fn watch(&self, node: NodeId) {
        let mut silent_since = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let asked = Instant::now();
            let change = match self.sight(node, Time(i64::MIN)).await {
                Ok(surviving_state) => {
                    silent_since = None;
                    self.see(node, surviving_state)
                }
                // One failed call may be a stall of this process, so an outage takes two.
                Err(error)
                    if silent_since.is_some_and(|since: Instant| since.elapsed() >= SILENCE_TIMEOUT) =>
                {
                    let is_new = self.view.borrow().missing.get(&node) != Some(&None);
                    self.miss(node, None);
                    is_new.then(|| format!("the node's machine was lost ({error:#})"))
                }
                Err(_) => {
                    silent_since.get_or_insert(asked);
                    None
                }
            };
            if let Some(change) = change {
                self.incidents.report(node, change).await;
            }
        }
    }

    /// Notes the node's state, and describes the change if there is one.
    fn see(&self, node: NodeId, surviving_state: SurvivingState) -> Option<String> {
        let before = self.view.borrow().missing.get(&node).copied();
        let change = match (before, surviving_state) {
            (None, SurvivingState::Node) => return None,
            (Some(Some(before)), _) if before == surviving_state => return None,
            (Some(None), SurvivingState::Node) => "the node's machine answers again",
            (Some(Some(SurvivingState::Nothing)), SurvivingState::Node) => {
                "the node was recreated with an empty disk"
            }
            (Some(Some(_)), SurvivingState::Node) => "the node was recreated on its old disk",
            (_, SurvivingState::Disk) => "the node's machine is back, but the node died with its agent",
            (_, SurvivingState::DiskAfterPowerLoss) => {
                "the node's machine is back, but the node died with its agent and may have lost unsynced mapped pages"
            }
            (_, SurvivingState::Nothing) => {
                "the node's machine is back, but the node is gone and its disk is missing or stale"
            }
        };
        match surviving_state {
            SurvivingState::Node => {
                self.view.send_modify(|view| view.missing.retain(|other, _| *other != node))
            }
            _ => self.miss(node, Some(surviving_state)),
        }
        Some(change.to_owned())
    }

    fn miss(&self, node: NodeId, surviving_state: Option<SurvivingState>) {
        self.view.send_modify(|view| {
            view.missing.insert(node, surviving_state);
            view.last_misses.insert(node, self.cluster.now().latest);
            if !std::mem::replace(&mut view.alarm, true) {
                view.first_silence = Some(self.last_seen.lock()[&node]);
            }
        });
    }
}
