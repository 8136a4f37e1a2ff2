//! Gives up on a cluster that an incident may have harmed. The controller then ends the segment, and sets up a fresh one.

use std::convert::Infallible;
use std::time::Duration;

use agent::CommittedExits;
use anyhow::{Result, ensure};
use clock::Bounds;
use history::NodeId;
use results::Harm;
use results::journal::Nodes;
use sandbox::Evidence;
use tokio::time::sleep;

use crate::cluster::evidence_of;
use crate::deadlines::outage_timeout;
use crate::executor::Executor;
use crate::journal;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const HEAL_RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Executor {
    /// Stops waiting for the store. If nodes are missing, that is the incident's doing, and otherwise it may be the store's.
    pub(crate) async fn give_up(&self, why: String) -> Result<()> {
        tracing::warn!("giving up: {why}");
        let lost = self.machine_monitor.missing();
        match self.machine_monitor.last_seen(&lost) {
            Some(since) => {
                self.failures.note_abandoned(lost.clone(), since).await?;
                self.declare(Harm { since, lost, what: why }).await
            }
            None => {
                journal::write_given_up(&self.store, &why).await?;
                self.given_up.set(why).ok();
                Ok(())
            }
        }
    }

    /// Once a host has killed more than the plan tolerates, further faults could prove nothing. After the load there are none.
    pub(crate) async fn watch_for_harmful_kills(&self) -> Result<Infallible> {
        while !self.finishing.is_cancelled() && !self.given_up.initialized() {
            // An outage is waited out first, so that the final reads can have every node.
            if let Some(harm) = self.failures.harmful_kill().filter(|_| !self.machine_monitor.is_alarmed()) {
                self.declare(harm).await?;
            }
            sleep(POLL_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// Ends the segment now, although the store is unharmed, since the plan can't be carried out on this cluster.
    pub(crate) async fn ask_for_fresh_cluster(&self, why: String) -> Result<()> {
        self.declare(Harm { since: self.cluster.now().latest, lost: Nodes::new(), what: why }).await
    }

    async fn declare(&self, harm: Harm) -> Result<()> {
        journal::write_harm(&self.store, &harm).await?;
        self.harm.set(harm.clone()).ok();
        self.given_up.set(harm.what).ok();
        Ok(())
    }

    /// A machine that failed to heal when the outage began would otherwise keep its fault through the final reads.
    /// Confirmed once probes have found the survivors free of faults. The store need not be ready.
    pub(crate) async fn heal_survivors(&self) -> Evidence {
        let (lost, began) = (self.lost_nodes(), self.store.active_time().stopwatch());
        self.cluster.leave_out(&lost);
        loop {
            let healed =
                evidence_of(self.heal_and_probe(&(&self.all() - &lost)).await.map(|seen| vec![seen]));
            if healed.confirmed || began.elapsed() >= outage_timeout(&self.plan) {
                return healed;
            }
            tracing::warn!("the survivors are not yet healed: {}", healed.detail);
            sleep(HEAL_RETRY_PAUSE).await;
        }
    }

    async fn heal_and_probe(&self, survivors: &Nodes) -> Result<Evidence> {
        self.cluster.fence().await?;
        let faults = self.unhealed.lock().clone();
        self.undo(&faults).await?;
        self.network.clear(&*self.cluster).await?;
        for &node in survivors.iter().filter(|node| self.desired.should_run(**node)) {
            ensure!(self.is_free_to_run(node).await, "{node} is stopped or paused, or does not answer");
        }
        Ok(self.network.probe(&*self.cluster).await)
    }

    pub(crate) fn lost_nodes(&self) -> Nodes {
        self.harm.get().map(|harm| harm.lost.clone()).unwrap_or_default()
    }

    /// A store may have crashed just before its node was lost. The machine dates its exits more closely than it could
    /// commit them, so it is asked first.
    pub(crate) async fn collect_saved_exits(&self, node: NodeId) -> bool {
        let earliest = self.cluster.now().earliest;
        let exits = self.cluster.saved_exits(node).await.unwrap_or_default();
        self.failures.note_saved_exits(node, exits, Bounds { earliest, latest: self.cluster.now().latest });
        self.collect_committed_exits(node).await.is_ok() && self.failures.flush().await.is_ok()
    }

    /// Call it before the loss of the node's disk is logged, which permits any exit that may have followed.
    pub(crate) async fn collect_committed_exits(&self, node: NodeId) -> Result<()> {
        if let Some(CommittedExits { exits, read_after }) =
            self.store.value(&CommittedExits::key(node)).await?
        {
            let read = Bounds { earliest: read_after, latest: self.cluster.now().latest };
            self.failures.note_saved_exits(node, exits, read);
        }
        Ok(())
    }
}
