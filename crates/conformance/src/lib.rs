//! Finds the mistakes in an adapter that would make a sound store look broken.
//!
//! It knows nothing of the store's protocol, and judges by effect. The adapter under test reaches a
//! healthy store through a relay, while a second copy goes straight there and watches the key. The relay
//! holds back each reply until the second copy has looked. Once the write has landed, the reply in hand
//! must be the one that says so, and the relay loses it. We then know what the adapter can't: that the
//! write took effect, once. So `failed` is a lie, and a second landing is a retry.

mod checks;
mod relay;
mod slot;
mod stage;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Adapter, Target};
use anyhow::{Context, Result};
use plan::Plan;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout_at};

use crate::checks::Examiner;
use crate::relay::Relay;
use crate::slot::Slot;

pub use stage::Stage;

const READY_POLL: Duration = Duration::from_millis(100);

/// One rule, and whether the adapter kept it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Check {
    /// What a sound adapter does.
    pub rule: &'static str,
    #[serde(flatten)]
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", content = "why", rename_all = "kebab-case")]
pub enum Outcome {
    Kept,
    /// What the adapter did, and the mend.
    Broken(String),
    /// Why the check could not be made, which is no sign that the rule is kept.
    Unchecked(String),
}

/// Examines the adapters that `open` makes, against the plan's store, which must be new and at `target`.
/// Fails if they can't get as far as one write.
async fn examine(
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
