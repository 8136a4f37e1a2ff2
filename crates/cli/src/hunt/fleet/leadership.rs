//! The right to change a hunt's ledger. It lasts as long as a lease, and the writes of a former holder fail.

use std::time::Duration;

use anyhow::Result;
use coordination::{Access, Coordinator, Lease, Revision, RunId, cancellation};
use hunt::{Build, Hunt, Ledger};

use super::{COORDINATOR, LEDGER, SHRUNK_PLANS, Spec, size_of};
use crate::hunt::builds;

/// Runs go on without a coordinator, so a slow failover costs little. Its machine may be saturated by its own runs.
const LEASE_TTL: Duration = Duration::from_secs(5);

pub struct Leadership<'a> {
    spec: &'a Spec,
    pub lease: Lease,
    /// The hunt's part of the coordination store, and its team's.
    pub store: Coordinator,
    team: Coordinator,
    committed: Ledger,
}

impl<'a> Leadership<'a> {
    /// Takes over the hunt as its last coordinator left it. `None` if it has a coordinator.
    pub async fn bid(
        access: &Access,
        id: &RunId,
        spec: &'a Spec,
        address: Option<rpc::Address>,
    ) -> Result<Option<(Leadership<'a>, Hunt)>> {
        let lease = Lease::take(&access.store, LEASE_TTL).await?;
        let store = access.run(id)?.held_under(lease.id());
        let bid = store.transaction().require(&COORDINATOR, Revision::ABSENT);
        let Some(revision) = bid.put_under(lease.id(), &COORDINATOR, &address).commit().await? else {
            return Ok(None);
        };
        let store = store.fenced_by(&COORDINATOR, revision);
        let team = access.team()?.held_under(lease.id()).fenced_as(&store);
        let committed = store.value(&LEDGER).await?.unwrap_or_default();
        let hunt = Hunt::new(spec.settings.clone(), committed.clone());
        Ok(Some((Leadership { spec, lease, store, team, committed }, hunt)))
    }

    /// A gate that records its new failures in the build that it compares itself with would pass when it is run again.
    fn may_record(&self, build: &str, Ledger { tally, .. }: &Ledger) -> bool {
        let is_own_baseline =
            self.spec.settings.against.as_ref().is_some_and(|against| against.name == build);
        let has_nothing_new = tally.runs_with_new_failures().is_empty()
            && tally.conclude(&self.spec.settings).changed.is_empty();
        tally.runs() > 0 && (!is_own_baseline || has_nothing_new)
    }

    /// Makes the hunt's ledger durable, and returns how many bytes that took.
    pub async fn commit(&mut self, hunt: &mut Hunt) -> Result<usize> {
        if *hunt.ledger() == self.committed {
            return Ok(0);
        }
        if hunt.ledger().is_over {
            // Either the hunt is no pass, or whoever cancels it is told that it is too late.
            if !cancellation::close(&self.store).await? {
                hunt.interrupt();
            }
            if let Some(name) = self.spec.build.as_ref().filter(|name| self.may_record(name, hunt.ledger())) {
                let own = hunt.ledger().as_build(name, self.spec.settings.engine, self.spec.files().digest());
                let add = |earlier: Option<Build>| {
                    let mut build = own.clone();
                    build.add(earlier.unwrap_or_default());
                    Some(build)
                };
                self.team.update(&builds::key(&self.spec.name, name), add).await?;
            }
        }
        let plans = hunt.take_shrunk_plans();
        let commit = self.store.transaction().put(&LEDGER, hunt.ledger());
        plans
            .iter()
            .fold(commit, |commit, (run, plan)| commit.put(&SHRUNK_PLANS.key(run), plan))
            .commit()
            .await?;
        self.committed.clone_from(hunt.ledger());
        Ok(size_of(&self.committed) + size_of(&plans))
    }
}
