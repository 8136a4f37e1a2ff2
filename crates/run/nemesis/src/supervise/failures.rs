//! Logs what happens to the store's processes: their exits, and what the tester does that may account for one.
//!
//! Nothing is concluded here. Each event also goes to a [`Timeline`], the verdict's own fold, which a successor rebuilds
//! from the log. The nemesis asks it only what sets the pace, such as which nodes are owed a restart. An event that
//! excuses the store is durable before the tester acts on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clock::Bounds;
use futures::future::join_all;
use history::{Interval, NodeId, Time};
use parking_lot::Mutex;
use plan::{FaultKind, Plan};
use results::Harm;
use results::event_log::{EventLog, Hazard, IncidentKind, LogError, LoggedEvent, ProcessEvent, RunEvent};
use results::journal::Nodes;
use sandbox::{Condition, Exit, State, Status};
use tokio::time::{Instant, timeout};
use verdict::attribution::{Answer, Timeline, may_be_foreign};

use crate::cluster::Cluster;
use crate::observe::leaders::Leaders;
use crate::requests::FailureSummary;
use crate::retries::retry_for;

/// Longer than the replacement of a recorder takes.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(20);
/// A machine that is silent for longer is in an outage, which voids the episode.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Failures {
    cluster: Arc<dyn Cluster>,
    log: Arc<dyn EventLog>,
    leaders: Arc<Leaders>,
    plan: Plan,
    timeline: Mutex<Timeline>,
    /// The damaged nodes and the killed. A successor replays every episode's, so they are logged only with the next event.
    budget: Mutex<(Nodes, Nodes)>,
    starts: Mutex<Starts>,
    /// When a node that was found paused or stopped was last made to run, unless the store has been ready since.
    revived: Mutex<Option<Instant>>,
    /// The same for a node that an operator action has restarted.
    restarted: Mutex<Option<Instant>>,
}

/// The times that this nemesis was about to start a node, or saw an exit, after which a supervisor may start the server.
struct Starts {
    count: u64,
    /// The last of them, or else when it took over.
    last: Instant,
    any_by_nemesis: bool,
    /// Each node's last [`Status::own_restarts`].
    by_supervisors: BTreeMap<NodeId, u32>,
}

impl Failures {
    /// Continues from what the predecessors `logged`.
    pub fn new(
        plan: &Plan,
        cluster: Arc<dyn Cluster>,
        log: Arc<dyn EventLog>,
        logged: &[LoggedEvent],
        leaders: Arc<Leaders>,
    ) -> Failures {
        let timeline = Timeline::of(plan, logged);
        Failures {
            budget: Mutex::new((timeline.kills().damaged().clone(), timeline.kills().killed().clone())),
            timeline: Mutex::new(timeline),
            starts: Mutex::new(Starts {
                count: 0,
                last: Instant::now(),
                any_by_nemesis: false,
                by_supervisors: BTreeMap::new(),
            }),
            revived: Mutex::new(None),
            restarted: Mutex::new(None),
            plan: plan.clone(),
            cluster,
            log,
            leaders,
        }
    }

    pub fn summary(&self) -> FailureSummary {
        let timeline = self.timeline.lock();
        let first = timeline.unaccounted().next().map(|exit| exit.as_failure());
        FailureSummary { count: timeline.unaccounted().count() as u64, first }
    }

    pub fn note_load_start(&self, start: Time) {
        self.timeline.lock().note_load_start(start);
    }

    pub fn has_had_an_episode(&self) -> bool {
        self.timeline.lock().last_episode().is_some()
    }

    /// An episode is about to begin, which it must not if this fails.
    pub async fn note_episode(&self) -> Result<(), LogError> {
        let since = self.timeline.lock().kills().unrecovered_since();
        self.append_now(ProcessEvent::EpisodeBegins {
            roles: since.map(|since| self.leaders.roles_since(since)),
        });
        self.flush().await
    }

    /// A fault is about to begin, which it must not if this fails.
    pub async fn note_fault(&self, kind: FaultKind) -> Result<(), LogError> {
        if !self.expects_exits_after(kind) {
            return Ok(());
        }
        self.append_now(ProcessEvent::FaultBegins { kind });
        self.flush().await
    }

    pub fn note_end_of_fault(&self, kind: FaultKind) {
        if self.expects_exits_after(kind) {
            self.append_now(ProcessEvent::FaultEnds { kind: Some(kind) });
        }
    }

    fn expects_exits_after(&self, kind: FaultKind) -> bool {
        self.plan.store.expected_exits.iter().any(|expected| expected.after.contains(&kind))
    }

    /// The nodes must not be exposed if this fails.
    pub async fn expose(&self, hazard: Hazard, nodes: &Nodes) -> Result<(), LogError> {
        self.append_now(ProcessEvent::Exposed { hazard, nodes: nodes.clone() });
        self.flush().await
    }

    /// The last exposure to this `hazard` did not reach these nodes.
    pub async fn note_not_reached(&self, hazard: Hazard, nodes: Nodes) {
        if !nodes.is_empty() {
            self.commit(ProcessEvent::NotReached { hazard, nodes }).await;
        }
    }

    pub async fn note_heal(&self, hazard: Hazard, nodes: &Nodes) {
        if hazard.is_disk_fault() {
            let unaware = if hazard == Hazard::DiskFull {
                self.unaware_of_full_disk(nodes).await
            } else {
                Nodes::new()
            };
            self.commit(ProcessEvent::DiskHealed { hazard, nodes: nodes.clone(), unaware }).await;
        }
    }

    /// Call it before a fault stops these nodes.
    pub async fn note_stop(&self, nodes: &Nodes) {
        self.note_change_of(nodes, ProcessEvent::Stopping { nodes: nodes.clone() }).await;
    }

    /// Call it before the tester starts these nodes.
    pub async fn note_start(&self, nodes: &Nodes) {
        if !nodes.is_empty() {
            self.count_start();
            self.starts.lock().any_by_nemesis = true;
            self.note_change_of(nodes, ProcessEvent::Starting { nodes: nodes.clone() }).await;
        }
    }

    /// Call it once the incident of a node that was found paused or stopped is in the journal.
    pub fn note_revival(&self) {
        *self.revived.lock() = Some(Instant::now());
    }

    /// The check that found the store ready began at `asked`. `is_changing` is whether a change of members has yet to be
    /// finished.
    pub async fn note_ready(&self, asked: Instant, is_changing: bool) {
        let Bounds { earliest, latest } = self.cluster.now();
        let during = Interval { from: before(earliest, asked.elapsed()), until: latest };
        let is_awaited = self.has_unrecovered_stop() || !self.nodes_with(|_| true).is_empty();
        for (node, killed) in self.timeline.lock().unrecovered_host_kills(during.from) {
            let incident =
                RunEvent::incident(IncidentKind::NodeKilled, format!("{node} was killed by its host"));
            // A new nemesis may never have seen the node.
            let from = if killed.from == Time(i64::MIN) { killed.until } else { killed.from };
            self.log.append(Interval { from, until: latest }, incident);
        }
        self.append(during, ProcessEvent::StoreReady { is_changing });
        self.revived.lock().take_if(|at| *at <= asked);
        self.restarted.lock().take_if(|at| *at <= asked);
        if is_awaited {
            self.flush_or_warn().await;
        }
    }

    pub async fn note_joined(&self, spare: NodeId) {
        self.commit(ProcessEvent::Joined { node: spare }).await;
    }

    /// Every node that the budget does not have as damaged has repaired its disk, unless that takes an exit and
    /// the plan's `repair`.
    pub async fn note_repairs(&self) {
        let (store, now) = (&self.plan.store, self.cluster.now().earliest);
        let mut nodes = self.timeline.lock().exposures().with_unnoticed_damage(now);
        nodes.retain(|node| {
            !self.damaged().contains(node) && !store.spec(&store.group_of(*node)).repair.is_empty()
        });
        if !nodes.is_empty() {
            self.append_now(ProcessEvent::AwaitingRepair { nodes });
        }
        let exposed = self.timeline.lock().exposures().exposed_at(self.cluster.now().earliest);
        if !exposed.is_subset(&self.damaged()) {
            self.commit(ProcessEvent::Repaired).await;
        }
    }

    /// Notes the nodes that the fault budget has as damaged and as killed.
    pub fn note_budget(&self, damaged: &Nodes, killed: &Nodes) {
        *self.budget.lock() = (damaged.clone(), killed.clone());
    }

    pub fn note_damage(&self, damaged: &Nodes) {
        self.budget.lock().0.clone_from(damaged);
    }

    /// Call it before these `nodes` are killed for a restart, which they must not be if this fails.
    pub async fn note_restart(&self, nodes: &Nodes) -> Result<(), LogError> {
        if nodes.is_empty() {
            return Ok(());
        }
        self.append_now(ProcessEvent::Restarting { nodes: nodes.clone(), roles: self.leaders.roles() });
        self.flush().await
    }

    /// Call it before `node` is killed for not stopping at SIGTERM, which it must not be if this fails.
    pub async fn note_forced_stop(&self, node: NodeId) -> Result<(), LogError> {
        self.append_now(ProcessEvent::StopForced { node, roles: self.leaders.roles() });
        self.flush().await
    }

    /// These `nodes` died no earlier than `since`. They must not be recreated if this fails.
    pub async fn note_deaths(&self, nodes: Nodes, lost_power: bool, since: Time) -> Result<(), LogError> {
        let (during, roles) =
            (Interval { from: since, until: self.cluster.now().latest }, self.leaders.roles_since(since));
        self.append(during, ProcessEvent::DiedInOutage { nodes, lost_power, roles });
        self.flush().await
    }

    /// The `nodes` must not be created again if this fails.
    pub async fn note_recreation(&self, nodes: Nodes, lost_power: Nodes) -> Result<(), LogError> {
        self.append_now(ProcessEvent::Recreating { nodes, lost_power });
        self.flush().await
    }

    /// These `nodes` were lost no earlier than `since`. The final reads must not leave them out if this fails.
    pub async fn note_abandoned(&self, nodes: Nodes, since: Time) -> Result<(), LogError> {
        let during = Interval { from: since, until: self.cluster.now().latest };
        self.append(during, ProcessEvent::Abandoned { nodes, roles: self.leaders.roles_since(since) });
        self.flush().await
    }

    /// Logs those `exits` of a lost node that are new. Its machine reported them at a time within `polled`.
    pub fn note_saved_exits(&self, node: NodeId, exits: Vec<Exit>, polled: Bounds) {
        for exit in exits.into_iter().filter(|exit| !self.has_seen(exit.id)) {
            let during =
                Interval { from: before(polled.earliest, exit.age), until: before(polled.latest, exit.age) };
            self.append(during, ProcessEvent::Exited { node, exit, full_disk_unnoticed: false, roles: None });
        }
    }

    /// The first kill by a host that was more than the plan tolerates.
    pub fn harmful_kill(&self) -> Option<Harm> {
        self.timeline.lock().harmful_kill()
    }

    /// Logs the exits and the deviations in `status` that are new. The node reported it at a time within `polled`.
    pub async fn note_status(&self, node: NodeId, status: &Status, polled: Bounds) {
        let dated = |age| Interval { from: before(polled.earliest, age), until: before(polled.latest, age) };
        for met in status.deviations.iter().filter(|met| !self.has_seen(met.id)) {
            self.append(dated(met.age), ProcessEvent::Deviated { node, id: met.id, kind: met.kind });
        }
        if self.starts.lock().by_supervisors.insert(node, status.own_restarts).unwrap_or(0)
            != status.own_restarts
        {
            self.count_start();
        }
        let new: Vec<&Exit> = status.recent_exits.iter().filter(|exit| !self.has_seen(exit.id)).collect();
        let Some(first) = new.first() else { return };
        let full_disk_unnoticed = !self.unaware_of_full_disk(&Nodes::from([node])).await.is_empty();
        if status.unplanned_exits as usize > status.recent_exits.len()
            && status.recent_exits.first() == Some(first)
        {
            self.append(dated(first.age), ProcessEvent::ExitsForgotten { node });
        }
        let known = self.timeline.lock().exits().len();
        for exit in new {
            let during = dated(exit.age);
            let roles = may_be_foreign(&self.plan, exit).then(|| self.leaders.roles_since(during.from));
            self.count_start();
            self.append(
                during,
                ProcessEvent::Exited { node, exit: exit.clone(), full_disk_unnoticed, roles },
            );
        }
        let mut has_crashed = false;
        for exit in self.timeline.lock().exits()[known..].iter().filter(|exit| exit.node == node) {
            tracing::warn!("{}", exit.describe());
            has_crashed |= !matches!(exit.answer, Answer::Accounted(_));
        }
        self.flush_or_warn().await;
        // A running store would be frozen for the copy, which is a fault that the plan may not allow.
        if has_crashed
            && status.state != State::Running
            && let Err(error) = self.cluster.save_disk(node, self.plan.tester.keep_disks.as_u64()).await
        {
            tracing::warn!("can't save the disk of {node}: {error:#}");
        }
    }

    /// Whether every exit in `status` has been logged.
    pub fn has_seen_all(&self, node: NodeId, status: &Status) -> bool {
        let restarts = self.starts.lock().by_supervisors.get(&node).copied().unwrap_or(0);
        restarts >= status.own_restarts && status.recent_exits.iter().all(|exit| self.has_seen(exit.id))
    }

    /// Returns once all that has been logged is durable.
    pub async fn flush(&self) -> Result<(), LogError> {
        let timed_out = || LogError(format!("no quorum of recorders answered within {FLUSH_TIMEOUT:?}"));
        timeout(FLUSH_TIMEOUT, self.log.flush()).await.map_err(|_| timed_out())?
    }

    /// The nodes whose exposure to such a hazard has no end yet.
    pub fn nodes_with(&self, is_wanted: impl Fn(Hazard) -> bool) -> Nodes {
        self.timeline.lock().exposures().nodes_with(is_wanted)
    }

    /// Whether a backup of this node may hold damage, which a restore would copy to every node.
    pub fn may_back_up_damage(&self, node: NodeId) -> bool {
        let now = self.cluster.now().earliest;
        self.damaged().contains(&node)
            || self.timeline.lock().exposures().with_corruption(now).contains(&node)
    }

    /// The nodes whose disks have failed or been full since their processes started.
    pub fn owed_a_restart(&self) -> Nodes {
        self.timeline.lock().exposures().owed_a_restart()
    }

    /// Whether an episode has begun since the last fault of a disk that has earned a restart.
    pub fn has_outlived_disk_faults(&self) -> bool {
        let timeline = self.timeline.lock();
        timeline.last_episode().is_some_and(|began| !timeline.exposures().has_earned_a_restart_since(began))
    }

    /// Whether the plan says that the store survives the kill of all these `nodes` at once.
    pub fn tolerates_restart(&self, nodes: &Nodes) -> bool {
        let roles = self.leaders.roles();
        self.append_budget();
        self.timeline.lock().kills().tolerates(&self.plan, nodes, &roles)
    }

    /// Whether a node may have been stopped from outside since the store was last seen ready.
    pub fn has_unrecovered_stop(&self) -> bool {
        self.timeline.lock().kills().unrecovered_since().is_some()
    }

    /// Whether the store has been found ready since the last exit, and since the last revival of a node.
    pub fn has_recovered(&self) -> bool {
        self.revived.lock().is_none() && self.timeline.lock().has_recovered_from_exits()
    }

    /// Whether the store may still be recovering from a kill by a host. That incident is logged only once it has ended.
    pub fn is_in_incident(&self) -> bool {
        let now = self.cluster.now().latest;
        let is_recent =
            |(_, killed): (NodeId, Interval)| now.since(killed.until) < self.plan.store.ready.heal;
        self.timeline.lock().unrecovered_host_kills(now).any(is_recent)
    }

    /// Call it once an operator action has started a node again.
    pub fn note_restart_by_action(&self) {
        *self.restarted.lock() = Some(Instant::now());
    }

    /// Whether an action has restarted a node since the store was last ready.
    pub fn is_restart_unsettled(&self) -> bool {
        self.restarted.lock().is_some()
    }

    /// Whether a node has been asked to leave or to join since the store was last ready.
    pub fn is_membership_unsettled(&self) -> bool {
        !self.nodes_with(|hazard| hazard == Hazard::MembershipChange).is_empty()
    }

    pub fn damaged(&self) -> Nodes {
        self.budget.lock().0.clone()
    }

    /// The plan's `repair` for a node that has exited, if there is one and a fault has damaged that node's disk.
    pub fn repair_for(&self, node: NodeId, topology: &plan::Topology) -> Option<Vec<String>> {
        self.nodes_with(|hazard| matches!(hazard, Hazard::Corruption | Hazard::DataLoss)).get(&node)?;
        self.plan
            .renderer(node, topology, sandbox::node_address)
            .repair()
            .ok()
            .filter(|command| !command.is_empty())
    }

    pub fn has_damage(&self) -> bool {
        !self.damaged().is_empty()
    }

    /// Whether this nemesis has.
    pub fn has_started_a_node(&self) -> bool {
        self.starts.lock().any_by_nemesis
    }

    /// How often this nemesis has started nodes, or seen one exit.
    pub fn starts(&self) -> u64 {
        self.starts.lock().count
    }

    /// A time since which no node has been started. A predecessor may have started one at any time.
    pub fn last_start(&self) -> Time {
        before(self.cluster.now().latest, self.starts.lock().last.elapsed())
    }

    fn count_start(&self) {
        let mut starts = self.starts.lock();
        (starts.count, starts.last) = (starts.count + 1, Instant::now());
    }

    /// Whether the exit or the deviation with this id has been logged.
    pub fn has_seen(&self, id: u64) -> bool {
        self.timeline.lock().has_seen(id)
    }

    /// Those of `nodes` whose disks are full, and that are known not to have noticed.
    async fn unaware_of_full_disk(&self, nodes: &Nodes) -> Nodes {
        let full = nodes & &self.nodes_with(|hazard| hazard == Hazard::DiskFull);
        if full.is_empty() {
            return full;
        }
        // One machine's silence must not excuse the nodes of the others.
        let is_unaware = async |node| {
            let nodes = Nodes::from([node]);
            let answer =
                retry_for(PROBE_TIMEOUT, || self.cluster.probe(&nodes, Condition::FullDiskUnnoticed)).await;
            answer.is_ok_and(|pieces| pieces.iter().any(|piece| piece.confirmed)).then_some(node)
        };
        join_all(full.into_iter().map(is_unaware)).await.into_iter().flatten().collect()
    }

    /// Waits for the record only if the event may change what these nodes' exits count as.
    async fn note_change_of(&self, nodes: &Nodes, event: ProcessEvent) {
        let exposed = self.timeline.lock().exposures().exposed_at(self.cluster.now().earliest);
        self.append_now(event);
        if !exposed.is_disjoint(nodes) {
            self.flush_or_warn().await;
        }
    }

    async fn commit(&self, event: ProcessEvent) {
        self.append_now(event);
        self.flush_or_warn().await;
    }

    /// The events stay queued, and a nemesis that can't flush exits at its next episode.
    async fn flush_or_warn(&self) {
        if let Err(error) = self.flush().await {
            tracing::error!("{error}");
        }
    }

    fn append_now(&self, event: ProcessEvent) {
        self.append(self.now(), event);
    }

    fn append(&self, during: Interval, event: ProcessEvent) {
        self.append_budget();
        self.feed(&mut self.timeline.lock(), during, event);
    }

    fn append_budget(&self) {
        let ((damaged, killed), mut timeline) = (self.budget.lock().clone(), self.timeline.lock());
        if (&damaged, &killed) != (timeline.kills().damaged(), timeline.kills().killed()) {
            self.feed(&mut timeline, self.now(), ProcessEvent::Budget { damaged, killed });
        }
    }

    /// The lock on the timeline keeps its events in the log's order.
    fn feed(&self, timeline: &mut Timeline, during: Interval, event: ProcessEvent) {
        timeline.observe(during, &event);
        self.log.append(during, RunEvent::Process(event));
    }

    fn now(&self) -> Interval {
        let Bounds { earliest, latest } = self.cluster.now();
        Interval { from: earliest, until: latest }
    }
}

fn before(time: Time, age: Duration) -> Time {
    Time(time.0.saturating_sub_unsigned(age.as_nanos() as u64))
}
