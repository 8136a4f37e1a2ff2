//! The standby's watch over the leading controller.
//!
//! A leader that blocks on a stalled disk keeps its lease, which has a thread of its own. Silence alone proves nothing,
//! since the leader may be checking a long record. So the standby ends the lease only if the leader's machine also fails
//! its own checks. The leader is fenced by its epoch, so a mistake costs only a failover.

use std::convert::Infallible;

use anyhow::Result;
use coordination::timeouts::{LEADER_SILENCE_TIMEOUT, MACHINE_REVIEW_INTERVAL};
use coordination::{Health, MachineName, Role, RoleContext, RoleKind, RoleName};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::{LEADER_KEY, STATUS};

/// Returns only if the coordination store fails.
pub(crate) async fn watch_leader(context: &RoleContext) -> Result<Infallible> {
    let (store, mut seen, mut since) = (&context.store, None, Instant::now());
    loop {
        sleep(MACHINE_REVIEW_INTERVAL).await;
        let Some(leader) = store.value(&LEADER_KEY).await? else { continue };
        let sign_of_life = Some((leader.clone(), store.get(&STATUS).await?.map(|entry| entry.revision)));
        if sign_of_life != seen {
            (seen, since) = (sign_of_life, Instant::now());
        } else if since.elapsed() >= LEADER_SILENCE_TIMEOUT && is_worse_off(context, &leader).await? {
            warn!(
                "evicting {leader}, whose machine is sick, after {LEADER_SILENCE_TIMEOUT:?} without a status"
            );
            Role::evict(store, RoleKind::Controller, &leader).await?;
        }
    }
}

/// Whether the leader's machine is sick, and the standby's is not.
async fn is_worse_off(context: &RoleContext, leader: &RoleName) -> Result<bool> {
    let is_sick = async |machine: &MachineName| {
        let health = context.access.store.value(&Health::ALL.key(machine)).await?;
        anyhow::Ok(health.is_some_and(|health| health.is_sick()))
    };
    match context.store.value(&Role::key(RoleKind::Controller, leader)).await? {
        Some(leader) => Ok(is_sick(&leader.machine).await? && !is_sick(&context.machine).await?),
        None => Ok(false),
    }
}
