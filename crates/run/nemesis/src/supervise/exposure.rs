//! What each node has been exposed to that excuses an exit, or that earns it a restart, and from when until when.
//!
//! An excuse is written to the coordination store before its fault is injected, and its end before the node is started
//! again. The journal of a running episode lags, so a successor could not tell from that whether a fault came before an
//! exit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coordination::{Coordinator, Error, Key};
use history::{Interval, NodeId, Time};
use parking_lot::Mutex;
use plan::FaultKind;
use results::journal::Nodes;
use sandbox::Condition;
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;

const KEY: Key<Excuses> = Key::new("faults/exposure");
/// How long after the heal a process that has had an error from its disk may still stop because of it.
const DISK_ERROR_GRACE: Duration = Duration::from_secs(10);
/// A process that has run for this long in a ready store has accepted its empty disk.
const WIPE_GRACE: Duration = Duration::from_secs(10);
/// A node is asked for its exits before each fault, but withholds a supervised server's for [`sandbox::WRAPPER_DELAY`].
/// Any that is older than this has been judged by then.
const EXIT_DELAY: Duration = sandbox::WRAPPER_DELAY.saturating_mul(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    DiskError,
    DiskFull,
    /// The disk lost what the node had acknowledged, which a store notices as it starts.
    DataLoss,
    /// As `DataLoss`, in a store that does not sync. The excuse is written before the kill, so it covers only the
    /// processes that the node has started since it lost power.
    PowerLoss,
    /// Files were corrupted, which a store may notice at any later time.
    Corruption,
    /// The node was asked to leave or to join.
    MembershipChange,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Excuse {
    cause: Cause,
    from: Time,
    /// `None` until its end is known.
    until: Option<Time>,
    /// Whether the node's present process may have met this fault of its disk, and may refuse to serve since.
    earns_restart: bool,
}

/// Each node's, oldest first.
type Excuses = BTreeMap<NodeId, Vec<Excuse>>;

pub(crate) struct Exposure {
    cluster: Arc<dyn Cluster>,
    store: Coordinator,
    excuses: Mutex<Excuses>,
    /// What the coordination store has. Held while that is written.
    written: tokio::sync::Mutex<Excuses>,
}

impl Cause {
    pub fn of_disk_fault(kind: FaultKind) -> Option<Cause> {
        let cause = if kind == FaultKind::DiskFull { Cause::DiskFull } else { Cause::DiskError };
        kind.fails_disk_requests().then_some(cause)
    }

    pub fn is_disk_fault(self) -> bool {
        matches!(self, Cause::DiskError | Cause::DiskFull)
    }

    pub fn is_damage(self) -> bool {
        self.is_data_loss() || self == Cause::Corruption
    }

    fn is_data_loss(self) -> bool {
        matches!(self, Cause::DataLoss | Cause::PowerLoss)
    }
}

impl Excuse {
    fn lasts_beyond(&self, time: Time) -> bool {
        self.until.is_none_or(|until| until.0 > time.0)
    }

    fn end_by(&mut self, time: Time) {
        if self.lasts_beyond(time) {
            self.until = Some(time);
        }
    }

    /// A process that ends before it has accepted its disk leaves that to the next.
    fn note_end_of_process(&mut self, at: Time) {
        if self.cause.is_data_loss() && self.lasts_beyond(at) {
            self.until = None;
        }
    }
}

/// Removes the excuse of the last full disk, unless its heal has been noted.
fn remove_full_disk(excuses: &mut Vec<Excuse>) {
    let last = excuses.iter().rposition(|excuse| excuse.cause == Cause::DiskFull);
    if let Some(last) = last.filter(|last| excuses[*last].until.is_none()) {
        excuses.remove(last);
    }
}

impl Exposure {
    pub async fn read(cluster: Arc<dyn Cluster>, store: Coordinator) -> Result<Exposure, Error> {
        let excuses = store.value(&KEY).await?.unwrap_or_default();
        Ok(Exposure { cluster, store, written: excuses.clone().into(), excuses: Mutex::new(excuses) })
    }

    /// What `node` was exposed to at some time `during` that interval. Until then it had not lost power, or been created
    /// again, since `booted_by`.
    pub async fn causes(&self, node: NodeId, during: Interval, booted_by: Time) -> Vec<Cause> {
        let is_unaware = !self.unaware_of_full_disk(&Nodes::from([node])).await.is_empty();
        let covers = |excuse: &&Excuse| {
            excuse.from.0 <= during.until.0
                && excuse.lasts_beyond(during.from)
                && (excuse.cause != Cause::PowerLoss || excuse.from.0 <= booted_by.0)
        };
        let mut excuses = self.excuses.lock().get(&node).cloned().unwrap_or_default();
        if is_unaware {
            remove_full_disk(&mut excuses);
        }
        excuses.iter().filter(covers).map(|excuse| excuse.cause).collect()
    }

    /// Those of `nodes` whose disks are full, and that are known not to have noticed.
    async fn unaware_of_full_disk(&self, nodes: &Nodes) -> Nodes {
        let full = nodes & &self.nodes_with(|cause| cause == Cause::DiskFull);
        if full.is_empty() {
            return full;
        }
        let answers = self.cluster.probe(&full, Condition::FullDiskUnnoticed).await.unwrap_or_default();
        full.into_iter().zip(answers).filter(|(_, answer)| answer.confirmed).map(|(node, _)| node).collect()
    }

    /// The nodes that are still exposed to such a cause.
    pub fn nodes_with(&self, is_wanted: impl Fn(Cause) -> bool) -> Nodes {
        self.nodes_where(|excuse| is_wanted(excuse.cause) && excuse.until.is_none())
    }

    /// The nodes whose disks have failed or been full since their processes started.
    pub fn owed_a_restart(&self) -> Nodes {
        self.nodes_where(|excuse| excuse.earns_restart)
    }

    pub fn has_earned_a_restart_since(&self, time: Time) -> bool {
        !self.nodes_where(|excuse| excuse.earns_restart && excuse.from.0 >= time.0).is_empty()
    }

    /// The fault must not be injected if this fails.
    pub async fn begin(&self, cause: Cause, nodes: &Nodes) -> Result<(), Error> {
        let from = self.cluster.now().earliest;
        let change = |all: &mut Excuses| {
            for node in nodes {
                let excuses = all.entry(*node).or_default();
                // An excuse is needed only for the exits that came before the next one of its cause.
                let alike = excuses.iter().filter(|excuse| excuse.cause == cause);
                let superseded = alike.skip(1).take_while(|next| from.since(next.from) >= EXIT_DELAY).count();
                let old: Vec<Excuse> =
                    excuses.extract_if(.., |excuse| excuse.cause == cause).take(superseded).collect();
                // The later power losses may all be crash points that never fire.
                let needed = old.into_iter().find(|old| cause == Cause::PowerLoss && old.lasts_beyond(from));
                excuses.splice(..0, needed);
                excuses.push(Excuse { cause, from, until: None, earns_restart: cause.is_disk_fault() });
            }
        };
        self.update(change).await
    }

    /// The last fault of this `cause` did not reach these nodes.
    pub async fn withdraw(&self, cause: Cause, nodes: &Nodes) {
        let change = |all: &mut Excuses| {
            for (_, excuses) in all.iter_mut().filter(|(node, _)| nodes.contains(node)) {
                excuses.iter().rposition(|excuse| excuse.cause == cause).map(|last| excuses.remove(last));
            }
        };
        self.update_or_log(change).await;
    }

    /// Also withdraws a full disk from the nodes that did not notice it.
    pub async fn note_heal(&self, cause: Cause, nodes: &Nodes) {
        let unaware =
            if cause == Cause::DiskFull { self.unaware_of_full_disk(nodes).await } else { Nodes::new() };
        let until = self.cluster.now().latest + DISK_ERROR_GRACE;
        let change = |all: &mut Excuses| {
            for (node, excuses) in all.iter_mut().filter(|(node, _)| nodes.contains(node)) {
                if unaware.contains(node) {
                    remove_full_disk(excuses);
                }
                let healed =
                    excuses.iter_mut().filter(|excuse| cause.is_disk_fault() && excuse.cause == cause);
                healed.for_each(|excuse| excuse.end_by(until));
            }
        };
        self.update_or_log(change).await;
    }

    /// The processes of these nodes ended `at` that time.
    pub async fn note_stop(&self, nodes: &Nodes, at: Time) {
        self.update_each(|node, excuse| {
            if nodes.contains(&node) {
                excuse.note_end_of_process(at);
            }
        })
        .await;
    }

    /// A process that is started after a disk was healed has had no error from it.
    pub async fn note_start(&self, nodes: &Nodes) {
        let now = self.cluster.now().latest;
        self.update_each(|node, excuse| {
            if nodes.contains(&node) {
                excuse.note_end_of_process(now);
                if excuse.cause.is_disk_fault() && excuse.until.is_some() {
                    excuse.end_by(now);
                    excuse.earns_restart = false;
                }
            }
        })
        .await;
    }

    /// `is_changing` is whether a change of members has yet to be finished.
    pub async fn note_ready(&self, is_changing: bool) {
        let now = self.cluster.now().latest;
        self.update_each(|_, excuse| match excuse.cause {
            Cause::DataLoss | Cause::PowerLoss => excuse.end_by(now + WIPE_GRACE),
            Cause::MembershipChange if !is_changing => excuse.end_by(now),
            _ => {}
        })
        .await;
    }

    pub async fn note_joined(&self, spare: NodeId) {
        let now = self.cluster.now().latest;
        self.update_each(|node, excuse| {
            if node == spare && excuse.cause == Cause::MembershipChange {
                excuse.end_by(now);
            }
        })
        .await;
    }

    /// Every node but the `damaged` has repaired its disk.
    pub async fn note_repairs(&self, damaged: &Nodes) {
        let now = self.cluster.now().earliest;
        self.update_each(|node, excuse| {
            if excuse.cause.is_damage() && !damaged.contains(&node) {
                excuse.end_by(now);
            }
        })
        .await;
    }

    fn nodes_where(&self, holds: impl Fn(&Excuse) -> bool) -> Nodes {
        let excuses = self.excuses.lock();
        excuses.iter().filter(|(_, excuses)| excuses.iter().any(&holds)).map(|(node, _)| *node).collect()
    }

    async fn update_each(&self, change: impl Fn(NodeId, &mut Excuse)) {
        let change = |all: &mut Excuses| {
            for (node, excuses) in all {
                excuses.iter_mut().for_each(|excuse| change(*node, excuse));
            }
        };
        self.update_or_log(change).await;
    }

    /// The next update tries again, and a nemesis that can't write exits at its next episode.
    async fn update_or_log(&self, change: impl FnOnce(&mut Excuses)) {
        if let Err(error) = self.update(change).await {
            tracing::error!("can't note what the nodes have been exposed to: {error}");
        }
    }

    async fn update(&self, change: impl FnOnce(&mut Excuses)) -> Result<(), Error> {
        let before = self.excuses.lock().clone();
        change(&mut self.excuses.lock());
        // A step that changes nothing does not wait for another's write.
        if *self.excuses.lock() == before && self.written.try_lock().is_err() {
            return Ok(());
        }
        let mut written = self.written.lock().await;
        let excuses = self.excuses.lock().clone();
        if excuses != *written {
            self.store.put(&KEY, &excuses).await?;
            *written = excuses;
        }
        Ok(())
    }
}
