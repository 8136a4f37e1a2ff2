//! Between the load and the final reads, has each key retried whose last write did not succeed.
//!
//! A driver retries its own keys. Those of a driver that was lost are listed by the checkers, from the record.

use std::collections::BTreeSet;

use anyhow::Result;
use coordination::RoleKind;
use coordination::timeouts::LONG_CALL_TIMEOUT;
use futures::future::try_join_all;
use history::NodeId;
use live_check::{FailedWrite, LostDriversWrites};

use crate::placement::Slot;
use crate::run::Run;

const DRIVER: Slot = Slot { kind: RoleKind::Driver, index: 0 };

impl Run {
    /// The drivers log each key's wait. Returns the nodes that did not answer the reads which must come first. If there
    /// are any, the retries are still to be made.
    pub(crate) async fn retry_unserved(&self) -> Result<BTreeSet<NodeId>> {
        // A write after the drain would be taken for a lost message.
        if self.state().retried {
            return Ok(BTreeSet::new());
        }
        let workload = &self.run_spec.plan.workload;
        if !self.has_stopped_waiting().await? {
            let drivers = Slot::all(RoleKind::Driver, &self.run_spec.plan);
            let replies =
                try_join_all(drivers.map(|it| self.ask_while_busy(it, &driver::RetryUnserved))).await?;
            let is_served = replies.iter().all(|&(_, is_served)| is_served);
            let live = replies.iter().map(|(driver, _)| driver.number).collect();
            let writes = if is_served { self.lost_drivers_writes(live).await? } else { Vec::new() };
            if !writes.is_empty() {
                // A retry may overwrite the only evidence that a replica lost an earlier write.
                if !workload.model.properties().needs_drain {
                    let keys = Vec::from_iter(BTreeSet::from_iter(writes.iter().map(|write| write.key)));
                    let reads = self.read_keys(DRIVER, &keys, BTreeSet::new());
                    let silent = self.while_reporting_restarts(reads).await?;
                    if !silent.is_empty() {
                        return Ok(silent);
                    }
                }
                let parts = writes.iter().map(|write| (write.key, write.part)).collect();
                self.ask_while_busy(DRIVER, &driver::RetryWrites { parts }).await?;
            }
        }
        self.update_state(|state| state.retried = true).await?;
        Ok(BTreeSet::new())
    }

    /// `live` has the number of the driver in each slot.
    async fn lost_drivers_writes(&self, live: BTreeSet<u32>) -> Result<Vec<FailedWrite>> {
        let plan = &self.run_spec.plan;
        if live.iter().all(|&number| number < plan.role_counts().drivers) {
            return Ok(Vec::new());
        }
        // As during the load, an audit queue is not retried.
        let except = plan.audit_keys();
        let awaited = verdict::abandoned_writes(&self.log.read(0).await?);
        let question = LostDriversWrites { live, except, awaited, as_of: self.stamp().await? };
        let shares =
            Slot::all(RoleKind::Checker, plan).map(|slot| self.roles.ask(slot, &question, LONG_CALL_TIMEOUT));
        Ok(FailedWrite::latest(try_join_all(shares).await?.into_iter().flat_map(|(_, share)| share)))
    }
}
