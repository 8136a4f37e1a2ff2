//! How long the nemesis may take, as a function of the plan. The controller waits for that long, and then for a failover.

use std::time::Duration;

use coordination::timeouts::MIN_MACHINE_OUTAGE;
use plan::Plan;

use crate::schedule::Schedule;

/// Maximum retries of an episode with a fault that was unconfirmed, or that missed the load or another step. After that the
/// episode is kept, and makes the run invalid.
///
/// On a shared host about 1 fault in 100 fails in that way: another process flushes the disks just before a power loss,
/// or the drivers stall. A night has thousands of faults, so the load is extended for a retry if necessary.
pub(crate) const MAX_RETRIES: u32 = 3;
const MAX_MACHINE_OUTAGE: Duration = Duration::from_secs(15 * 60);
const MIN_GRACE_AFTER_A_MISS: Duration = Duration::from_secs(10);
/// Enough operations that even a kind with 2% of the mix is among them, or this long if that is shorter.
const FAULT_FREE_SAMPLE: (u32, Duration) = (1000, Duration::from_secs(1));

/// The least time without faults in a whole load, from which the verdict takes `store.min_success`. A plan that sets
/// `quiet` has seen to that itself.
pub(crate) fn min_fault_free(plan: &Plan) -> Duration {
    let (operations, longest) = FAULT_FREE_SAMPLE;
    let time = Duration::from_secs(operations.into()).checked_div(plan.workload.rate).unwrap_or_default();
    if plan.faults.quiet.most.is_zero() { time.clamp(longest / 2, longest) } else { Duration::ZERO }
}

/// How long the nemesis waits for every node to be back and the store to be ready. A longer run is worth a longer wait.
pub fn outage_timeout(plan: &Plan) -> Duration {
    plan.workload.duration.clamp(MIN_MACHINE_OUTAGE, MAX_MACHINE_OUTAGE).saturating_add(plan.store.ready.heal)
}

/// How much longer a store that has missed its limit has to become ready, until the run reads what it can and ends. One
/// that is only slow may yet show a violation, and the longer the run, the more that is worth. If the plan lists the miss
/// as known, a late recovery also saves the run's verdict on new failures. See journal/after-a-missed-recovery.md.
pub(crate) fn grace_after_a_miss(plan: &Plan) -> Duration {
    let limit = plan.store.ready.heal;
    let of_limit = if verdict::known::lists_missed_recovery(plan) { limit } else { limit / 4 };
    MIN_GRACE_AFTER_A_MISS.max(of_limit).max(plan.workload.duration / 10)
}

/// How long the answer to [`Finish`](crate::Finish) may take. The store may first have to recover from an episode, or
/// from an outage, whose survivors may have another. The trials of actions with no network must end too.
pub fn finish_timeout(plan: &Plan) -> Duration {
    let recoveries = plan.store.ready.heal.saturating_mul(3).saturating_add(Duration::from_secs(60));
    recoveries.saturating_add(outage_timeout(plan).saturating_mul(2)).saturating_add(longest_check(plan))
}

/// How long after the load's planned end the schedule may still be running, with 10 slow recoveries and 2 outages.
/// Each recovery may also wait for a lost call to time out.
pub fn schedule_timeout(plan: &Plan) -> Duration {
    let recovery = 2 * plan.store.ready.heal + plan.workload.timeout + longest_check(plan);
    max_overrun(plan) + 10 * recovery + 2 * outage_timeout(plan)
}

/// The plan's checks run side by side. The last run of one may begin after another that began within its `settle`.
fn longest_check(plan: &Plan) -> Duration {
    plan.store.checks.values().map(|check| 2 * (check.settle + check.timeout)).max().unwrap_or_default()
}

/// How long faults may go on after the load's planned end, not counting the waits for the store to recover.
fn max_overrun(plan: &Plan) -> Duration {
    let faults = &plan.faults;
    let required = Schedule::new(plan).take_while(|turn| turn.is_required);
    let first_round: Duration = required.map(|turn| turn.quiet + turn.script.length()).sum();
    let longest_drawn: Duration = faults.kinds.iter().map(|kind| faults.hold_of(*kind).most).sum();
    // A sequence has at most 4 stages, each with a wait for an election and a pause.
    let longest_sequence = 4 * (4 * plan.store.ready.heal + faults.hold.most);
    faults.least_duration() + (first_round + longest_drawn + longest_sequence) * (MAX_RETRIES + 1)
}
