//! How fast the store must be. A plan need set none of these.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::rules::{Checked, require};
use crate::{Plan, PlanError};

/// Limits on the store's latency and on its time to recover. To miss one is a store failure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Objectives {
    /// The longest that an operation may take while no fault is active.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub latency: Option<Duration>,
    /// The percentage of operations that must meet `latency`.
    pub percentile: f64,
    /// Whether a run is invalid if it has too few operations to show the percentile. A hunt asks that only of its first run.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub require_sample: bool,
    /// The longest from a heal until the store is ready and has taken a write.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub recovery: Option<Duration>,
}

impl Objectives {
    /// How long `limit` lasts by a clock that is in a gentle slew.
    pub fn by_a_slewing_clock(limit: Duration) -> Duration {
        limit.saturating_mul(100) / u32::from(100 - crate::SLEW_PERCENTS.1)
    }
}

impl Default for Objectives {
    fn default() -> Objectives {
        Objectives { latency: None, percentile: 99.0, require_sample: true, recovery: None }
    }
}

pub(crate) fn check(plan: &Plan) -> Checked {
    let Objectives { latency, percentile, recovery, .. } = plan.store.objectives;
    let (timeout, heal) = (plan.workload.timeout, plan.store.ready.heal);
    require!(
        latency.is_none_or(|limit| !limit.is_zero() && limit < timeout),
        "store.objectives.latency",
        "give a time above 0 and below workload.timeout, which is {timeout:?}"
    );
    require!(
        percentile > 0.0 && percentile < 100.0,
        "store.objectives.percentile",
        "give a number between 0 and 100"
    );
    require!(
        recovery.is_none_or(|limit| !limit.is_zero() && limit < heal),
        "store.objectives.recovery",
        "give a time above 0 and below store.ready.heal, which is {heal:?}"
    );
    Ok(())
}
