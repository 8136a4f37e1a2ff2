//! Messages that an at-least-once queue may still hold, although the drain did not find them.

use std::time::Duration;

use history::{NodeId, Time};
use plan::Fault;
use results::journal::Journal;

use crate::Facts;

/// The drain waits for the true time to catch up with a clock jump for at most this long after the last heal. It is
/// twice the largest jump that is drawn by default.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

/// The time until which the drain must look for a missing message because of the run's clock faults. `None` if there
/// was no such fault, or if that time is too far off.
pub fn clock_faults_outlasted_at(facts: &Facts) -> Option<Time> {
    latest_time_shown(facts).filter(|&shown| !is_too_far_off(facts, shown))
}

/// Why a message that was never delivered need not have been lost.
pub(crate) fn doubt(facts: &Facts) -> Option<String> {
    facts.plan.workload.model.properties().redelivers.then_some(())?;
    let down = facts.drained_without.iter().map(NodeId::to_string).reduce(|list, next| list + " " + &next);
    let on_a_failed_node =
        down.map(|nodes| format!("the drain went on without {nodes}, which may still hold it"));
    on_a_failed_node.or_else(|| {
        latest_time_shown(facts).filter(|&shown| is_too_far_off(facts, shown)).map(|_| {
            format!(
                "a clock fault may hide it for longer than the {LONGEST_WAIT:?} that the drain waits; use smaller \
                 jumps forward"
            )
        })
    })
}

fn latest_time_shown(facts: &Facts) -> Option<Time> {
    hidden_until(&facts.journal, facts.healed)
}

/// The latest time that a node's wall clock showed while it was ahead. A store that timed a redelivery by that clock
/// hides the message until the true time gets there.
pub fn hidden_until(journal: &Journal, last_heal: Option<Time>) -> Option<Time> {
    let shown = journal.all_injections().filter_map(|injection| {
        let (Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. }) = injection.fault else {
            return None;
        };
        let ended = injection.healed_at.or(last_heal)?;
        (by.nanos > 0).then(|| Time(ended.0.saturating_add(by.nanos)))
    });
    shown.max_by_key(|time| time.0)
}

fn is_too_far_off(facts: &Facts, shown: Time) -> bool {
    facts.healed.is_some_and(|healed| shown.since(healed) > LONGEST_WAIT)
}
