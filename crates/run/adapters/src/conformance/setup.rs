//! Sets up the two copies of an adapter, one of them behind the relay, and runs the checks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use history::NodeId;
use plan::Plan;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::conformance::checks::{Check, Checker, check_of};
use crate::conformance::example::Example;
use crate::conformance::relay::Relay;
use crate::conformance::watched_key::{ANSWER_TIMEOUT, WatchedKey};
use crate::{Adapter, Target, Unsupported, hang_detection_time};

const READY_POLL: Duration = Duration::from_millis(100);
/// A store that has just become ready may not name its leader at once.
const LEADER_QUERIES: usize = 10;

/// Checks the adapters that `open` makes, against the plan's store, which must be new and at `target`. Fails if they
/// can't get as far as one write.
pub async fn check(
    plan: &Plan,
    target: Target,
    open: impl Fn(Target) -> Result<Arc<dyn Adapter>>,
) -> Result<Vec<Check>> {
    let direct = open(target.clone())?;
    await_ready(direct.as_ref(), plan.store.ready.start).await?;
    let naming = leader_naming(direct.as_ref(), &target).await;
    let through_relay = async |node: NodeId| {
        let (relay, mut nodes) = (Relay::to(target.address(node)).await?, target.nodes.clone());
        nodes[usize::from(node.0)] = relay.address();
        anyhow::Ok((open(Target { nodes, ..target.clone() })?, relay))
    };
    if let Some(model) = target.model.group() {
        let leaders = direct.leaders().await.unwrap_or_default();
        let node = leaders.into_iter().chain(target.node_ids()).next().context("the store has no nodes")?;
        let (adapter, relay) = through_relay(node).await?;
        let answer_wait = hang_detection_time(plan).max(2 * target.timeout);
        let example = Example { model, adapter, relay, node, answer_wait, groups_used: 0 };
        return Ok(example.checks().await?.into_iter().chain(naming).collect());
    }
    let watched_key = WatchedKey::find(direct, &target).await?;
    let (relayed, relay) = through_relay(watched_key.node()).await?;
    let checks = Checker::new(plan, watched_key, relay, relayed).checks().await;
    Ok(checks.into_iter().chain(naming).collect())
}

/// `None` if the adapter names no leader, which it need not.
async fn leader_naming(adapter: &(dyn Adapter + 'static), target: &Target) -> Option<Check> {
    const RULE: &str = "a leader is one of the nodes";
    for _ in 0..LEADER_QUERIES {
        let names_a_node =
            timeout(ANSWER_TIMEOUT, adapter.leaders()).await.ok()?.is_ok_and(|nodes| !nodes.is_empty());
        if let Some(name) = timeout(ANSWER_TIMEOUT, adapter.misnamed_leader()).await.ok()? {
            let mistake = format!(
                "`leader` answered {name:?}. Answer with one of `nodes` as it was given, such as \"{}\", or no fault \
                 can be aimed at the leader.",
                target.address(NodeId(0))
            );
            return Some(check_of(RULE, Ok(Some(mistake))));
        }
        if names_a_node {
            return Some(check_of(RULE, Ok(None)));
        }
        sleep(READY_POLL).await;
    }
    None
}

async fn await_ready(adapter: &dyn Adapter, limit: Duration) -> Result<()> {
    let (deadline, mut last) = (Instant::now() + limit, Err(anyhow::anyhow!("the store never answered")));
    while last.is_err() && Instant::now() < deadline {
        sleep(READY_POLL).await;
        last = timeout_at(deadline, adapter.prepare()).await.unwrap_or(last);
        if last.as_ref().is_err_and(|error| error.is::<Unsupported>()) {
            return last;
        }
    }
    last.with_context(|| format!("`prepare` was not ok within {limit:?}"))
}
