//! Renews a run's claim from the machines of its controllers, so that the claim ends by itself once they are lost.
//!
//! The claim must outlast a freeze of those machines, and after that the run's command needs the recorders to seal the
//! record. That holds from a controller's first moment, so a renewal follows its registration without waiting for the next round.

use std::convert::Infallible;
use std::pin::pin;

use coordination::timeouts::{LEADERLESS_LIMIT, MAX_SILENCE};
use coordination::{Claim, Coordinator, Entry, Role, RoleKind};
use futures::{StreamExt, stream};
use tokio::time::sleep;
use tracing::warn;

/// `store` returns the agent's current handle, which changes when it rejoins the fleet.
pub async fn keep_renewing<F: Future<Output = anyhow::Result<bool>>>(
    store: impl Fn() -> Coordinator,
    claim: &Entry<Claim>,
    is_controlled_from_here: impl Fn() -> F,
) -> Infallible {
    let run_store = || store().of_run(&claim.value.team, &claim.value.run);
    let controllers = Role::of_kind(RoleKind::Controller);
    // A stream keeps its wait when it loses the race below. A watch that is cancelled reads again.
    let mut registrations = pin!(stream::unfold(run_store().watch_dir(&controllers), |mut watch| async {
        Some((watch.next().await, watch))
    }));
    let mut allows_for_freeze = false;
    loop {
        tokio::select! {
            () = sleep(Claim::TTL / 8) => {}
            Some(Ok(_)) = registrations.next() => {}
        }
        let renewal = async {
            let ttl = Claim::TTL + LEADERLESS_LIMIT;
            if is_controlled_from_here().await? {
                allows_for_freeze = true;
                Claim::renew_for(&store(), claim, ttl + MAX_SILENCE).await?;
            } else if allows_for_freeze && run_store().list(&controllers).await?.is_empty() {
                allows_for_freeze = false;
                Claim::renew_for(&store(), claim, ttl).await?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = renewal.await {
            warn!("can't renew the claim of run {}: {error:#}", claim.value.run);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use coordination::{Needs, RunId};
    use tokio::time::{Instant, timeout};

    use super::*;

    const MOMENT: Duration = Duration::from_millis(10);

    /// How long the claim outlasts a machine that is lost just after its controller has registered, or has left again.
    async fn claim_outlasts_the_machine_by(controller_leaves: bool) -> Duration {
        let (store, team, run) = (Coordinator::embedded(), "red".parse().unwrap(), RunId::random());
        let waiting = Claim::waiting(team, run, 1, Needs::default());
        let lease = store.grant(Claim::TTL).await.unwrap();
        store.transaction().put_under(lease, &Claim::key(&waiting.run), &waiting).commit().await.unwrap();
        let find = || Claim::find(&store, &waiting.team, &waiting.run);
        let (claim, run_store) = (find().await.unwrap(), store.of_run(&waiting.team, &waiting.run));
        let (kind, socket) = (RoleKind::Controller, ([127, 0, 0, 1], 1).into());
        let address = rpc::Address { socket, owner: rpc::Identity::Agent, service: String::new() };
        let role = Role { kind, name: kind.role(0), machine: "m1".parse().unwrap(), address };
        let key = Role::key(role.kind, &role.name);
        let life = async {
            sleep(MOMENT).await;
            run_store.put(&key, &role).await.unwrap();
            sleep(MOMENT).await;
            if controller_leaves {
                run_store.delete(&key).await.unwrap();
                sleep(MOMENT).await;
            }
        };
        let is_registered = || async { Ok(run_store.get(&key).await?.is_some()) };
        tokio::select! {
            () = life => {}
            never = keep_renewing(|| store.clone(), &claim, is_registered) => match never {},
        }
        let lost = Instant::now();
        while find().await.is_ok() {
            timeout(MOMENT * 10, store.expire_leases()).await.ok();
            sleep(MOMENT).await;
        }
        lost.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_outlasts_a_freeze_that_begins_just_after_the_controller_has_registered() {
        assert!(claim_outlasts_the_machine_by(false).await > MAX_SILENCE + LEADERLESS_LIMIT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_claim_does_not_wait_for_controllers_that_have_left() {
        let lasted = claim_outlasts_the_machine_by(true).await;
        assert!(LEADERLESS_LIMIT < lasted && lasted < MAX_SILENCE, "{lasted:?}");
    }
}
