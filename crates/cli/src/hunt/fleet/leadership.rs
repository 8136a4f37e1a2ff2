//! The right to change a hunt's ledger. It lasts as long as a lease, and the writes of a former holder fail.

use std::time::{Duration, SystemTime};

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
            record_build(&self.team, self.spec, hunt.ledger()).await?;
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

/// Records a hunt that is over under its `--build`, if it is fit for that. It may be called again.
pub async fn record_build(team: &Coordinator, spec: &Spec, ledger: &Ledger) -> Result<()> {
    let is_fit = |name: &&String| ledger.why_no_baseline(name, &spec.settings).is_none();
    let Some(name) = spec.build.as_ref().filter(is_fit) else { return Ok(()) };
    let own = ledger.as_build(name, spec.settings.engine, spec.files().digest());
    let add = |earlier: Option<Build>| {
        own.clone().recorded_after(earlier.unwrap_or_default(), spec.began, SystemTime::now())
    };
    Ok(team.update(&builds::key(&spec.name, name), add).await.map(drop)?)
}
