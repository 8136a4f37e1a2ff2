//! Did the store meet the plan's limits on latency and on the time to recover?
//!
//! A slow host makes any store slow, so each limit has the same three answers as a silence has. Only a run that is valid
//! in every other way can blame the store for a miss.

use history::Interval;
use results::StoreFailure;
use results::event_log::{HealthEvent, RunEvent};

use super::latency::latency;
use super::recovery::recoveries;
use crate::attribution::Timeline;
use crate::{Analysis, Availability, Facts, Reason};
use results::spans::length;

/// What was missed, or else why the limit is not known to be met. `None` if it is.
pub(super) type Shortfall = Option<Result<StoreFailure, Reason>>;

pub(crate) fn objectives(facts: &Facts, timeline: &Timeline, analysis: &Analysis) -> Availability {
    let (limits, excuses, mut found) =
        (facts.plan.store.objectives, timeline.excuses(), Availability::default());
    let of_latency = limits.latency.and_then(|limit| latency(facts, &excuses, limit));
    let of_recovery = limits
        .recovery
        .and_then(|limit| recoveries(facts, &excuses, limit, analysis, &mut found.tried_again));
    for shortfall in of_latency.into_iter().chain(of_recovery) {
        match shortfall {
            Ok(failure) => found.missed.push(failure),
            Err(why) => found.inconclusive.push(why),
        }
    }
    found
}

/// When the tester's relays cut nodes off, each with as long again for the store to get over that.
pub(super) fn relay_lags(facts: &Facts) -> impl Iterator<Item = Interval> {
    let lags = facts.log.iter().filter(|logged| logged.event == RunEvent::Health(HealthEvent::RelayLagged));
    lags.map(|lag| Interval { until: lag.during.until + length(lag.during), ..lag.during })
}

pub(super) fn not_attributed(why: &str, evidence: &str) -> Reason {
    Reason::suspicion(format!("{why}, so this is not attributed to the store: {evidence}"))
}
