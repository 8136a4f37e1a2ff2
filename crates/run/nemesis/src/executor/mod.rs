//! The state that a nemesis's steps and recoveries share: the cluster, the running episodes, and what watches the nodes.

pub(crate) mod events;
mod late_recoveries;
pub(crate) mod node_commands;
mod operations;
mod relay_lags;
mod running;
mod shared_folder;
mod starvation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use adapters::Shard;
use anyhow::Result;
use futures::future::join_all;
use history::{Interval, NodeId, Time};
use parking_lot::Mutex;
use plan::Plan;
use results::event_log::EventLog;
use results::journal::{Batch, Ending, Injection, Journal, Nodes};
use sandbox::{Evidence, State};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::late_recoveries::LateRecoveries;
pub(crate) use self::operations::Stopped;
pub use self::operations::stop_timeout;
use self::relay_lags::RelayLags;
use self::running::RunningEpisodes;
pub(crate) use self::running::{RunningEpisode, StepContext};
use crate::bursts::Bursts;
use crate::cluster::Cluster;
use crate::cluster::network::Network;
use crate::idleness::Idleness;
use crate::journal::Incidents;
use crate::observe::leaders::Leaders;
use crate::observe::traffic::Traffic;
use crate::retries::retry_for;
use crate::supervise::desired::{Change, Desired};
use crate::supervise::evidence::EvidenceKeeper;
use crate::supervise::failed_checks::FailedChecks;
use crate::supervise::failures::Failures;
use crate::supervise::machine_monitor::MachineMonitor;
use crate::supervise::open_checks::OpenChecks;
use crate::supervise::watchdog::Watchdog;
use crate::suspension::Suspension;
use crate::windows::Windows;

pub(crate) struct Executor {
    pub invalid_reason: SetOnce<String>,
    pub late_recoveries: LateRecoveries,
    pub relay_lags: RelayLags,
    pub starvation: starvation::HeardStarvation,
    pub traffic: Traffic,
    pub given_up: SetOnce<String>,
    /// Set with `given_up`, if an incident was the cause.
    pub harm: SetOnce<results::Harm>,
    pub store: coordination::Coordinator,
    pub plan: Plan,
    pub cluster: Arc<dyn Cluster>,
    pub network: Network,
    pub watchdog: Watchdog,
    pub failures: Arc<Failures>,
    pub evidence: EvidenceKeeper,
    pub failed_checks: FailedChecks,
    /// The names of the checks that this nemesis has seen pass.
    pub passed_checks: Mutex<BTreeSet<String>>,
    pub open_checks: OpenChecks,
    pub desired: Arc<Desired>,
    pub machine_monitor: MachineMonitor,
    pub windows: Windows,
    pub leaders: Arc<Leaders>,
    pub running: RunningEpisodes,
    /// The faults of the steps that have begun and not ended, by [`StepContext::index`].
    pub in_force: watch::Sender<BTreeMap<usize, plan::Fault<Nodes>>>,
    /// The faults of an episode that have not yet been undone. Every later recovery tries again.
    pub unhealed: Mutex<Vec<Injection>>,
    /// Set once a recovery of this nemesis has undone every fault.
    pub has_undone_faults: SetOnce<()>,
    /// When the whole store was last seen to serve, if it has been since the last batch.
    pub last_service: Mutex<Option<Time>>,
    /// Held while a command inside a node may change the shared folder.
    shared_folder: tokio::sync::Mutex<()>,
    pub suspension: Suspension,
    pub bursts: Bursts,
    pub idleness: Idleness,
    /// As in [`Begin`](crate::Begin).
    pub is_extension_spent: AtomicBool,
    pub finishing: CancellationToken,
}

impl Executor {
    /// Continues from `journal`, which is what `store` has.
    pub async fn new(
        plan: Plan,
        cluster: Arc<dyn Cluster>,
        store: coordination::Coordinator,
        log: Arc<dyn EventLog>,
        journal: &Journal,
    ) -> Result<Executor> {
        let Journal { episodes, incidents, given_up, .. } = journal;
        let incidents = Incidents::new(cluster.clone(), store.clone(), incidents.len());
        let leaders = Arc::new(Leaders::new(&plan, cluster.clone()));
        let logged = log.read_all().await?;
        let failures = Failures::new(&plan, cluster.clone(), log.clone(), &logged, leaders.clone());
        let (failures, desired) = (Arc::new(failures), Arc::new(Desired::read(&plan, store.clone()).await?));
        cluster.set_topology(desired.topology());
        if !journal.incidents.is_empty() {
            // A predecessor may have been lost before it found the store ready again.
            failures.note_revival();
        }
        let last = journal.batches().next_back().into_iter().flat_map(Batch::episodes);
        let stuck = last.filter(|episode| matches!(episode.ending, Some(Ending::Stuck(_))));
        let unhealed = stuck.flat_map(|episode| episode.faults.clone()).collect();
        let nodes = plan.store.provisioned();
        // A recovery ends only with every node there.
        let last_seen = journal.batches().rev().find_map(|batch| match batch.last_to_end().ending {
            Some(Ending::Recovered(at)) => Some(at),
            _ => None,
        });
        let sightings = last_seen.into_iter().chain(store.value(&crate::journal::NODES_SEEN).await?);
        let last_seen = sightings.max_by_key(|time| time.0).unwrap_or(Time(i64::MIN));
        Ok(Executor {
            harm: SetOnce::new_with(store.value(&crate::HARM).await?),
            watchdog: Watchdog::new(
                cluster.clone(),
                incidents.clone(),
                failures.clone(),
                desired.clone(),
                nodes.len(),
            ),
            desired,
            failures,
            machine_monitor: MachineMonitor::new(
                cluster.clone(),
                incidents,
                nodes.collect(),
                last_seen,
                store.active_time(),
            ),
            windows: Windows::new(cluster.clone(), log.clone(), &logged, !episodes.is_empty()),
            leaders,
            network: Network::of(&plan),
            evidence: EvidenceKeeper::new(cluster.clone(), &plan),
            bursts: Bursts::of(&plan),
            idleness: Idleness::default(),
            is_extension_spent: AtomicBool::new(false),
            open_checks: OpenChecks::of(logged),
            plan,
            store,
            late_recoveries: Default::default(),
            relay_lags: RelayLags::default(),
            starvation: Default::default(),
            invalid_reason: SetOnce::new(),
            failed_checks: FailedChecks::default(),
            passed_checks: Mutex::default(),
            traffic: Traffic::default(),
            shared_folder: Default::default(),
            given_up: SetOnce::new_with(given_up.clone()),
            cluster,
            running: RunningEpisodes::default(),
            in_force: watch::Sender::default(),
            unhealed: Mutex::new(unhealed),
            has_undone_faults: SetOnce::new(),
            last_service: Mutex::default(),
            suspension: Suspension::default(),
            finishing: CancellationToken::new(),
        })
    }

    /// Returns false if the run is finishing before `instant`.
    pub async fn sleep_unless_finishing(&self, instant: Instant) -> bool {
        self.finishing.run_until_cancelled(sleep_until(instant)).await.is_some()
    }

    pub fn since(&self, from: Time) -> Interval {
        Interval { from, until: self.cluster.now().latest }
    }

    pub fn all(&self) -> Nodes {
        self.plan.store.node_ids().collect()
    }

    /// The next change on the way back to the founding members.
    pub fn pending_change(&self) -> Option<Change> {
        let (members, founders) = (self.desired.topology().members, self.all());
        let missing = founders.difference(&members).next().copied().map(Change::Joining);
        let extra = members.difference(&founders).next().copied().map(Change::Leaving);
        self.desired.change().or(missing).or(extra)
    }

    pub async fn is_free_to_run(&self, node: NodeId) -> bool {
        let state = self.cluster.status(node).await.map(|status| status.state);
        matches!(state, Ok(State::Running | State::Exited(_)))
    }

    /// Whether every fault has been undone, every node is free to run, and the network is connected.
    pub async fn is_free_of_faults(&self) -> bool {
        let nodes = join_all(self.plan.store.node_ids().map(|node| self.is_free_to_run(node))).await;
        self.unhealed.lock().is_empty()
            && self.pending_change().is_none()
            && !nodes.contains(&false)
            && self.network.probe(&*self.cluster).await.confirmed
    }

    pub async fn await_ready_within(&self, limit: Duration) -> Evidence {
        let ready = async {
            let since = self.cluster.now().latest;
            self.check_ready_until(limit, since, limit)
                .await
                .unwrap_or_else(|error| Executor::unready(limit, &error))
        };
        Box::pin(self.noting_held_checks(ready)).await
    }

    /// Repeats the adapter's check until it says yes, or returns its last error after that `time`.
    pub async fn check_ready_for(&self, time: Duration) -> Result<Evidence> {
        let began = Instant::now();
        let check = || async {
            // A new exchange of clocks may move the earliest bound back, to before the window that was just opened.
            let asked = (Instant::now(), self.cluster.now().latest);
            let answer = self.cluster.ready().await;
            if let Err(error) = &answer
                && self.plan.store.objectives.recovery.is_some()
                && !adapters::is_own_failure(error)
            {
                self.windows.note_refusal(asked.1, format!("{:.400}", format!("{error:#}")));
            }
            answer.map(|()| asked)
        };
        let (asked, asked_at) = retry_for(time, check).await?;
        let ready = Evidence::confirmed(format!("ready after {:.0?}", began.elapsed()));
        self.windows.note_ready(asked_at);
        self.failures.note_ready(asked, self.pending_change().is_some()).await;
        Ok(ready)
    }

    pub fn unready(limit: Duration, error: &anyhow::Error) -> Evidence {
        Evidence::unconfirmed(format!("not ready within {limit:?} (store.ready.heal): {error:#}"))
    }

    /// The store's shards. If the adapter can't say, returns those that it last named, with no leaders.
    pub async fn shards(&self) -> Vec<Shard> {
        retry_for(self.plan.store.ready.heal, || self.leaders.survey()).await.unwrap_or_else(|error| {
            tracing::warn!("can't learn who leads: {error:#}");
            self.leaders.last_known().into_iter().map(|shard| Shard { leader: None, ..shard }).collect()
        })
    }
}
