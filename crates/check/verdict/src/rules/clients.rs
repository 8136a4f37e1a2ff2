//! What follows from failures of the tester's own clients.

use std::time::Duration;

use history::Interval;
use results::journal::{Ending, Episode};
use results::{ClientFailure, StoreFailure, StoreFailureKind};

use crate::Facts;

/// How long after it began an unplanned outage of a node may be journalled.
const INCIDENT_LAG: Duration = Duration::from_secs(15);

/// An operation whose reply was dropped is recorded as unknown, which is legal whatever the reply held.
pub(crate) fn lost_replies(facts: &Facts) -> Vec<String> {
    let mut lost: Vec<_> = facts.client_failures.iter().filter(|(_, failure)| failure.lost_reply).collect();
    lost.dedup_by_key(|(driver, _)| driver.clone());
    let reason = |(driver, failure): &(String, ClientFailure)| {
        format!(
            "{driver} could not record a reply of the store, which may have been damaged: {}; see logs/{driver}.log",
            failure.what
        )
    };
    lost.into_iter().map(reason).collect()
}

/// A client that never returns from a call may be stuck at a damaged reply.
pub(crate) fn unexplained_hangs(facts: &Facts) -> Vec<String> {
    let is_unexplained = |own: &ClientFailure| own.unanswered && !could_hold_reply(facts, own.during);
    let mut hangs: Vec<_> = facts.client_failures.iter().filter(|(_, own)| is_unexplained(own)).collect();
    hangs.dedup_by_key(|(driver, _)| driver.clone());
    let reason = |(driver, own): &(String, ClientFailure)| {
        format!(
            "in {driver}, {}, and no fault lasted long enough to explain that. The client may have hung at a damaged \
             reply. Make it give up a request after timeout_ms",
            own.what
        )
    };
    hangs.into_iter().map(reason).collect()
}

/// Whether one episode lasted from the request's timeout to the middle of the `wait`. A client with no timeout gets its
/// reply within twice the length of a fault, since TCP doubles the time between retransmissions.
fn could_hold_reply(facts: &Facts, wait: Interval) -> bool {
    let timed_out = wait.from + facts.plan.workload.timeout;
    let middle = wait.from + wait.until.since(wait.from) / 2;
    let ended = |episode: &Episode| match episode.ending {
        Some(Ending::Recovered(at)) => Some(at),
        Some(Ending::Skipped(_)) => Some(episode.began),
        _ => episode.voided_at(),
    };
    let spans = |episode| ended(episode).is_none_or(|at| at.0 >= middle.0) && episode.began.0 <= timed_out.0;
    // The loss of a node's machine is no episode, and is noticed late.
    let is_during = |at: history::Time| (wait.from.0..=(wait.until + INCIDENT_LAG).0).contains(&at.0);
    facts.journal.episodes.iter().any(spans)
        || facts.journal.incidents.iter().any(|incident| is_during(incident.at))
}

/// The failure of a client that may explain why the store was not seen to serve. A client that worked throughout the
/// second half of the wait would have seen that.
pub(crate) fn doubt(facts: &Facts, failure: &StoreFailure) -> Option<String> {
    let wait = failure.during;
    let middle = wait.from + wait.until.since(wait.from) / 2;
    let mut failures = facts.client_failures.iter().filter(|_| failure.kind == StoreFailureKind::NoRecovery);
    let (driver, own) =
        failures.find(|(_, own)| own.during.until.0 >= middle.0 && own.during.from.0 <= wait.until.0)?;
    Some(format!("in {driver}, {}", own.what))
}
