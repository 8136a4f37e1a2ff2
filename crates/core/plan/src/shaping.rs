//! How the load varies over a run. A hunt draws this for each of its runs, and saves it in the run's plan.
//!
//! None of it is owed, and none of it lowers what is. Bursts come on top of `workload.rate`, and an idle stretch lengthens
//! the load by its own length. So a verdict holds a run to its rate and duration without knowing its shape.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::rules::{Checked, require};
use crate::{Faults, Plan, PlanError, Script, Workload};

const LONGEST_STRETCH: Duration = Duration::from_secs(24 * 3600);
const SHORTEST_STRETCH: Duration = Duration::from_secs(1);

/// How the load varies over a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Shaping {
    /// The share of the time in which only a few of the hottest keys are used.
    pub hot_share: f64,
    /// The share of the time in which most writes go to registers that are rarely overwritten.
    pub cold_share: f64,
    /// Operations offered each second during a burst. Without it, the rate is steady.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub burst_rate: Option<u32>,
    /// The share of the time in bursts. They come at faults and heals, if there are any.
    pub burst_share: f64,
    /// For queues: enqueues outrun dequeues for this long, and dequeues then catch up for as long.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub backlog: Option<Duration>,
    /// How long an idle stretch lasts. It has no request and no fault, and does not count towards `duration`.
    #[serde(with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub idle: Option<Duration>,
    /// How much load comes before each idle stretch.
    #[serde(with = "humantime_serde")]
    #[schemars(with = "String")]
    pub idle_after: Duration,
}

impl Default for Shaping {
    fn default() -> Shaping {
        Shaping {
            hot_share: 0.25,
            cold_share: 0.25,
            burst_rate: None,
            burst_share: 0.2,
            backlog: None,
            idle: None,
            idle_after: Duration::from_secs(30),
        }
    }
}

impl Workload {
    /// The plan's shape, or else the default.
    pub fn shaping(&self) -> Shaping {
        self.shape.unwrap_or_default()
    }

    /// The most operations that are offered in a second. 0 means no limit.
    pub fn peak_rate(&self) -> u32 {
        self.shaping().burst_rate.unwrap_or(self.rate)
    }

    /// The operations that are offered in an average second, with the bursts. 0 means no limit.
    pub fn mean_rate(&self) -> u32 {
        self.rate
            + (f64::from(self.peak_rate().saturating_sub(self.rate)) * self.shaping().burst_share) as u32
    }

    /// The length of all the idle stretches that the load has room for. Requests must follow the last, for half of `idle_after`.
    pub fn idle_time(&self) -> Duration {
        let Shaping { idle, idle_after, .. } = self.shaping();
        let stretches = (self.duration.div_duration_f64(idle_after) - 0.5) as u32;
        idle.unwrap_or_default().saturating_mul(stretches)
    }

    /// Sets one rate for the whole load, with no bursts.
    pub(crate) fn fix_rate(&mut self, rate: u32) {
        self.rate = rate;
        self.shape = self.shape.map(|shape| Shaping { burst_rate: None, ..shape });
    }
}

impl Plan {
    /// About how long the load is idle in all, if no script is repeated.
    pub fn idle_time(&self) -> Duration {
        let stretches = self.workload.duration.div_duration_f64(Faults::IDLE_PERIOD).ceil() as u32;
        let searched = self.faults.idle.unwrap_or_default().saturating_mul(stretches);
        self.workload.idle_time()
            + searched
            + self.faults.scripts.iter().map(Script::idle_time).sum::<Duration>()
    }
}

pub(crate) fn validate(plan: &Plan) -> Checked {
    let (workload, field) = (&plan.workload, |name: &str| format!("workload.shape.{name}"));
    let Some(shape) = workload.shape else { return Ok(()) };
    require!(
        workload.vary,
        "workload.shape",
        "a load with `vary = false` has no shape; remove one of the two"
    );
    for (name, share) in
        [("hot_share", shape.hot_share), ("cold_share", shape.cold_share), ("burst_share", shape.burst_share)]
    {
        require!((0.0..=1.0).contains(&share), field(name), "give a share from 0 to 1");
    }
    require!(
        shape.hot_share + shape.cold_share <= 1.0,
        field("cold_share"),
        "the load is never hot and cold at once; give shares that add up to at most 1"
    );
    if let Some(burst_rate) = shape.burst_rate {
        require!(
            (1..burst_rate).contains(&workload.rate),
            field("burst_rate"),
            "a burst is faster than workload.rate; give that a limit, and this a higher one"
        );
        require!(
            plan.store.objectives.latency.is_none(),
            field("burst_rate"),
            "store.objectives.latency is measured at one rate; remove one of the two"
        );
    }
    require!(
        shape.backlog.is_none() || workload.mix().dequeue > 0,
        field("backlog"),
        "only a queue whose mix has dequeues has a backlog to catch up on; remove this"
    );
    for (name, length) in
        [("backlog", shape.backlog), ("idle", shape.idle), ("idle_after", Some(shape.idle_after))]
    {
        let is_usable = length.is_none_or(|length| (SHORTEST_STRETCH..=LONGEST_STRETCH).contains(&length));
        require!(is_usable, field(name), "give from 1 s to 24 h");
    }
    require!(
        workload.idle_time() <= LONGEST_STRETCH,
        field("idle"),
        "give stretches that add up to at most 24 h"
    );
    Ok(())
}
