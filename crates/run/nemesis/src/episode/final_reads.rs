//! Decides whether the store is to blame for requests that kept failing in the final reads or the drain.
//!
//! The rules are those of a recovery window: no fault or outage may be left, and a node whose disk has failed is
//! restarted first.

use anyhow::Result;
use sandbox::Condition;

use crate::cluster::evidence_at;
use crate::episode::recovery::Doubt;
use crate::executor::Executor;
use crate::journal;
use crate::requests::ReportUnanswered;

impl Executor {
    /// Whether every node runs, and no fault is left.
    pub(crate) async fn is_whole(&self) -> bool {
        let all = self.all();
        evidence_at(&all, self.cluster.probe(&all, Condition::Running).await).confirmed
            && self.is_free_of_faults().await
    }

    /// Returns whether nodes were restarted, so that the store's limit begins again.
    pub(crate) async fn judge_unanswered(&self, report: ReportUnanswered) -> Result<bool> {
        let (ReportUnanswered { what, nodes, during }, limit) = (report, self.plan.store.ready.heal);
        let doubt = self.failures.has_outlived_disk_faults().then_some(Doubt::LateRestart);
        if self.restart_after_disk_faults(&self.all(), limit, doubt).await {
            self.report_doubt(doubt).await?;
            drop(self.await_ready().await);
            return Ok(true);
        }
        let incidents = journal::read_journal(&self.store).await?.incidents;
        let was_disturbed = self.machine_monitor.is_alarmed()
            || incidents.iter().any(|incident| incident.at.0 >= during.from.0);
        if !was_disturbed && self.is_free_of_faults().await {
            let why = format!("{what} within {limit:?} (store.ready.heal), although the load had ended");
            let suspects = if nodes.is_empty() { self.all() } else { nodes };
            self.failures.note_no_recovery(suspects, during, &why).await?;
        }
        Ok(false)
    }
}
