//! Sets up the two copies of an adapter, one of them behind the relay, and runs the checks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use history::NodeId;
use plan::Plan;
use tokio::time::{Instant, sleep, timeout_at};

use crate::conformance::checks::{Check, Checker};
use crate::conformance::example::Example;
use crate::conformance::leaders;
use crate::conformance::missing_answers::MissingAnswers;
use crate::conformance::relay::Relay;
use crate::conformance::values::Values;
use crate::conformance::watched_key::WatchedKey;
use crate::{Adapter, Target, Unsupported, hang_detection_time, is_own_failure};

const READY_POLL: Duration = Duration::from_millis(100);
/// However long the pauses between tries have become, one begins this long before the limit.
const LAST_TRY: Duration = Duration::from_secs(3);

/// Checks the plan's adapter against its store, which must be new, ready and at `target`. `through_relay` makes a second copy of
/// the `direct` one, whose requests for a node are relayed. Fails if they can't get as far as one write.
pub async fn check(
    plan: &Plan,
    target: Target,
    direct: Arc<dyn Adapter>,
    through_relay: impl FnOnce(NodeId) -> Result<(Arc<dyn Adapter>, Relay)>,
) -> Result<Vec<Check>> {
    let naming = leaders::naming(direct.as_ref(), &target).await;
    if let Some(model) = target.model.group() {
        let leaders = direct.leaders().await.unwrap_or_default();
        let node = leaders.into_iter().chain(target.node_ids()).next().context("the store has no nodes")?;
        let (adapter, relay) = through_relay(node)?;
        let answer_wait = hang_detection_time(plan).max(2 * target.timeout);
        let (missing_answers, timeout) = (MissingAnswers::of(&*adapter), target.timeout);
        let values = Values::of(&plan.workload);
        // A run uses groups that `prepare` has not heard of.
        let groups_used = target.keys;
        let example = Example {
            model,
            adapter,
            direct,
            values,
            relay,
            node,
            timeout,
            answer_wait,
            missing_answers,
            groups_used,
            ready_limit: plan.store.ready.start,
        };
        return Ok(example.checks(naming.is_some()).await?.into_iter().chain(naming).collect());
    }
    let watched_key = WatchedKey::find(direct.clone(), &target, &plan.workload).await?;
    let (relayed, relay) = through_relay(watched_key.node())?;
    let checks = Checker::new(plan, direct, watched_key, relay, relayed).checks(naming.is_some()).await;
    Ok(checks.into_iter().chain(naming).collect())
}

pub async fn await_ready(adapter: &dyn Adapter, limit: Duration) -> Result<()> {
    let (deadline, mut last) = (Instant::now() + limit, Err(anyhow::anyhow!("the store never answered")));
    let mut pause = READY_POLL;
    while last.is_err() && Instant::now() < deadline {
        let last_chance = (deadline - Instant::now()).saturating_sub(LAST_TRY);
        sleep(if last_chance.is_zero() { pause.min(LAST_TRY) } else { pause.min(last_chance) }).await;
        last = timeout_at(deadline, adapter.prepare()).await.unwrap_or(last);
        if last.as_ref().is_err_and(|error| error.is::<Unsupported>()) {
            return last;
        }
        // A program that ends may only be too early for the store, but it prints its whole error at each start.
        pause = if last.as_ref().is_err_and(is_own_failure) { limit.min(pause * 4) } else { READY_POLL };
    }
    last.with_context(|| format!("`prepare` was not ok within {limit:?}"))
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;
    use crate::{AdapterFailure, Client, Shard, async_trait};

    /// A program that ends at each start, until the store is up.
    struct Crashing {
        up_at: Instant,
        starts: Mutex<usize>,
    }

    #[async_trait]
    impl Adapter for Crashing {
        async fn prepare(&self) -> Result<()> {
            *self.starts.lock() += 1;
            if Instant::now() < self.up_at {
                Err(AdapterFailure::own("exited".into()).into())
            } else {
                Ok(())
            }
        }

        async fn connect(&self, _: NodeId) -> Result<Box<dyn Client>> {
            unreachable!()
        }

        async fn shards(&self) -> Result<Vec<Shard>> {
            unreachable!()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_program_that_ends_at_once_is_started_a_few_times_and_still_finds_a_late_store() {
        for (up_after_s, is_ready) in [(55, true), (1000, false)] {
            let program =
                Crashing { up_at: Instant::now() + Duration::from_secs(up_after_s), starts: 0.into() };
            assert_eq!(await_ready(&program, Duration::from_secs(60)).await.is_ok(), is_ready);
            assert!(*program.starts.lock() <= 8, "{} starts", program.starts.lock());
        }
    }
}
