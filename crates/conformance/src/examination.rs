//! Sets up the two copies of an adapter, one of them behind the relay, and puts them to the checks.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Adapter, Target};
use anyhow::{Context, Result};
use plan::Plan;
use tokio::time::{Instant, sleep, timeout_at};

use crate::checks::{Check, Examiner};
use crate::relay::Relay;
use crate::slot::Slot;

const READY_POLL: Duration = Duration::from_millis(100);

/// Examines the adapters that `open` makes, against the plan's store, which must be new and at `target`.
/// Fails if they can't get as far as one write.
pub async fn examine(
    plan: &Plan,
    target: Target,
    open: impl Fn(Target) -> Result<Arc<dyn Adapter>>,
) -> Result<Vec<Check>> {
    let direct = open(target.clone())?;
    await_ready(direct.as_ref(), plan.store.ready.start).await?;
    let slot = Slot::find(direct, &target).await?;

    let relay = Relay::to(target.address(slot.node())).await?;
    let mut nodes: Vec<SocketAddr> = target.nodes.clone();
    nodes[usize::from(slot.node().0)] = relay.address();
    let relayed = open(Target { nodes, ..target })?;
    Ok(Examiner::new(&plan.workload, slot, relay, relayed).findings().await)
}

async fn await_ready(adapter: &dyn Adapter, limit: Duration) -> Result<()> {
    let (deadline, mut last) = (Instant::now() + limit, Err(anyhow::anyhow!("it never answered")));
    while last.is_err() && Instant::now() < deadline {
        sleep(READY_POLL).await;
        last = timeout_at(deadline, adapter.prepare()).await.unwrap_or(last);
    }
    last.with_context(|| format!("`prepare` was not ok within {limit:?}"))
}
