//! Has an adapter's program create the registers that the tester adds to the plan's own.
//!
//! There are thousands, and a client may create them one by one. That time is the tester's doing, so no limit on the store's
//! readiness includes it. The first `prepare` names them all, since a client may create nothing once its table exists. If that
//! takes too long, they are named again to a copy of the program that has more time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use plan::Plan;

use crate::{Launcher, Retries, Target};

/// Enough for one synced write to a spinning disk.
const TIME_A_KEY: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The copy that was cut short may keep the store busy for a moment.
const OWN_KEYS_LIMIT: Duration = Duration::from_secs(1);

/// How long one attempt of [`prepare_extra_registers`] may take. The built-in adapters create registers on first use.
pub fn extra_registers_timeout(plan: &Plan) -> Duration {
    match plan.store.adapter {
        plan::Adapter::Program { .. } if plan.key_bound() > plan.own_keys() => {
            plan.store.ready.start
                + TIME_A_KEY.saturating_mul(plan.key_bound().try_into().unwrap_or(u32::MAX))
        }
        _ => Duration::ZERO,
    }
}

/// Waits for a new store with requests that name every register. Those come one at a time, so that none is `ok` while
/// another is still creating.
pub async fn prepare_all_registers(
    plan: &Plan,
    target: &Target,
    launcher: Option<Arc<dyn Launcher>>,
) -> Result<()> {
    if extra_registers_timeout(plan).is_zero() {
        return Ok(());
    }
    let open =
        |keys: u64| crate::open(&plan.store.adapter, Target { keys, ..target.clone() }, launcher.clone());
    let (with_all, limit) = (open(plan.key_bound())?, plan.store.ready.start);
    let retries = Retries { pause: RETRY_PAUSE, first_wait: limit };
    let Err(error) = retries.run(limit, || with_all.prepare()).await else { return Ok(()) };
    drop(with_all);
    // This tells a store that is not ready from a client that is slow to create them.
    let with_own = open(plan.own_keys())?;
    retries.run(OWN_KEYS_LIMIT, || with_own.prepare()).await.map_err(|_| error)?;
    prepare_extra_registers(plan, target, launcher).await
}

/// An attempt that fails is repeated, for `store.ready.start`.
pub async fn prepare_extra_registers(
    plan: &Plan,
    target: &Target,
    launcher: Option<Arc<dyn Launcher>>,
) -> Result<()> {
    let (timeout, keys) = (extra_registers_timeout(plan), plan.key_bound());
    if timeout.is_zero() {
        return Ok(());
    }
    let adapter = crate::open(&plan.store.adapter, Target { keys, timeout, ..target.clone() }, launcher)?;
    let retries = Retries { pause: RETRY_PAUSE, first_wait: timeout };
    retries.run(plan.store.ready.start, || adapter.prepare()).await.with_context(|| {
        format!("`prepare` was ok for the plan's {} keys, and not for all {keys}", plan.own_keys())
    })
}
