//! What became of a driver's latency probes, from which `store.objectives.latency` is judged.
//!
//! Probes come due at a fixed rate whatever the store does, so a stall weighs as much as the time that it lasts. Those that
//! were due close together and fared alike are logged as one entry, which keeps a night's events small.

use history::{Interval, Time};
use serde::{Deserialize, Serialize};

use crate::StoreFailure;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LatencyEvent {
    /// The probes that have ended since the driver's last such event. Those that the store refused in time are left out.
    Probes(Vec<Probes>),
    /// The run was made by a version that sent no probes, and reached this conclusion.
    JudgedEarlier { missed: Option<Box<StoreFailure>>, inconclusive: Option<String> },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probes {
    /// From the first of them to the last. A probe that had to wait for the tester counts as due when that wait ended.
    pub due: Interval,
    pub count: u32,
    pub outcome: ProbeOutcome,
}

/// `last_served` is when the probe's node had last served a request of its kind, read or write, or refused one slowly. That is
/// as of the request that decided the probe.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProbeOutcome<T = Time> {
    /// The store succeeded within the limit. `sent` of these probes had a request to themselves.
    Prompt { sent: u32 },
    /// The store held the request beyond the limit, and then answered it or let it time out. That `is_borderline` if a node's
    /// clock in a gentle slew would call it in time.
    Slow { last_served: Option<T>, is_borderline: bool },
    /// The request's connection broke within the limit, or the driver could send none while the store held others.
    Unanswered { last_served: Option<T> },
    /// The driver had no request for the probe, and the store was not the cause.
    Unsent,
}

impl<T> ProbeOutcome<T> {
    pub fn map_time<U>(self, map: impl Fn(T) -> U) -> ProbeOutcome<U> {
        match self {
            Self::Prompt { sent } => ProbeOutcome::Prompt { sent },
            Self::Slow { last_served, is_borderline } => {
                ProbeOutcome::Slow { last_served: last_served.map(map), is_borderline }
            }
            Self::Unanswered { last_served } => {
                ProbeOutcome::Unanswered { last_served: last_served.map(map) }
            }
            Self::Unsent => ProbeOutcome::Unsent,
        }
    }
}

impl Probes {
    /// How many were due in `interval`, which excludes its end. They are taken to be evenly spread.
    pub fn count_within(&self, interval: Interval) -> u32 {
        self.count_before(interval.until).saturating_sub(self.count_before(interval.from))
    }

    fn count_before(&self, time: Time) -> u32 {
        if time.0 > self.due.until.0 {
            return self.count;
        }
        let [passed, span] = [time, self.due.until].map(|at| at.since(self.due.from).as_nanos());
        (passed * u128::from(self.count.saturating_sub(1))).div_ceil(span.max(1)) as u32
    }
}
