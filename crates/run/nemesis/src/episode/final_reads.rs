//! The nemesis's part in a second try of the final reads or the drain, whose requests kept failing.
//!
//! As in a recovery window, a node whose disk has failed is restarted first, and otherwise the cluster's health is logged.

use anyhow::Result;
use history::{Interval, Time};
use sandbox::Condition;

use crate::cluster::evidence_at;
use crate::executor::Executor;
use crate::journal;
use crate::requests::Examined;
use crate::wait_pace::later;

impl Executor {
    /// Whether every node runs, and no fault is left.
    pub(crate) async fn is_whole(&self) -> bool {
        let all = self.all();
        evidence_at(&all, self.cluster.probe(&all, Condition::Running).await).confirmed
            && self.is_free_of_faults().await
    }

    pub(crate) async fn examine_cluster(&self, since: Time) -> Result<Examined> {
        let limit = self.plan.store.ready.heal;
        if self.restart_after_disk_faults(&self.all(), limit, true).await {
            drop(self.await_ready().await);
            return Ok(Examined::Restarted);
        }
        let incidents = journal::read_journal_without_episodes(&self.store).await?.incidents;
        let undisturbed = incidents.iter().map(|incident| incident.at).fold(Time(i64::MIN), later);
        let watched = self.log_watched_since(undisturbed).await;
        self.windows.flush().await;
        let counted = |it: Interval| {
            self.starvation.clock.lock().counted(Interval { from: later(since, it.from), ..it })
        };
        Ok(match watched {
            Some(watched) if counted(watched) >= limit => Examined::Watched,
            _ => Examined::Unwatched,
        })
    }
}
