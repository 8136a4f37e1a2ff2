//! Leaves the store idle for minutes, so that its long timers expire, and then looks at what they have done.
//!
//! Sessions, retention, idle connections and the memory of an absent peer all expire after minutes. What such a timer breaks
//! is often repaired by the next checkpoint or the next contact with the peer. So the faults that follow land at once, and each
//! stretch has them all, since the stretch is what costs. journal/idle-stretches.md has the measurements.

use std::time::Duration;

use plan::{Cue, FaultKind, Faults, Plan};
use results::journal::Nodes;

use super::Situation;
use super::absence::Absence;
use super::background::clients_reset;
use super::choices::Axis;
use super::draft::{Draft, LEADER};
use super::knowledge::Knowledge;

pub(super) const SCRIPT_NAME: &str = "idle stretch";
/// What a timer has broken may show only to later requests and faults.
const MIN_TIME_LEFT: Duration = Duration::from_secs(4);
/// TCP and gRPC wait for up to so long before they try a silent peer again.
const LONGEST_BACKOFF: Duration = Duration::from_secs(120);

/// What the store meets first after the stretch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum First {
    /// The leader serves, and is then cut off as any absent node returns.
    Requests,
    /// The same with no requests before the cut.
    Failover,
    /// The absent node returns to the leader that has given up on it.
    Return,
    Restart,
}

/// The length of the stretch that is due, if one is. It comes after a third of its period, when the store has state to expire.
pub(super) fn due(plan: &Plan, knowledge: &Knowledge, situation: &Situation) -> Option<Duration> {
    let (load, period) = (plan.workload.duration, Faults::IDLE_PERIOD.min(plan.workload.duration));
    let is_due = load.saturating_sub(situation.time_left) >= period * knowledge.idle_stretches + period / 3;
    let has_room = situation.under_way.is_empty() && situation.time_left >= MIN_TIME_LEFT;
    plan.faults.idle.filter(|length| is_due && has_room && !length.is_zero())
}

pub(super) fn draw(draft: &mut Draft, length: Duration) -> Option<()> {
    let (all, leader, followers) = (draft.all(), Nodes::from([LEADER]), draft.followers());
    let has_spare_nodes = followers.len() >= draft.majority();
    // A plan that sets either of these may be saying for how long its store can do without a node.
    let may_be_away =
        draft.plan.faults.absence.map_or(draft.plan.faults.has_default_hold(), |most| length <= most);
    let is_away = draft
        .choose(Axis::IdleAbsence, [(false, 1.0), (true, 3.0 * f64::from(has_spare_nodes && may_be_away))])?;
    let away = draft.some_of(&followers, usize::from(is_away) * (all.len() - draft.majority()));
    let mut absent = Absence::plain(draft, &away).map(|absence| absence.begin(draft, &away, &Cue::default()));
    let loaded = match &absent {
        Some(absent) => draft.write_served(&absent.start).plus(draft.moment()),
        None => Cue::default().plus(draft.moment()),
    };
    // Some deliveries then stay unacknowledged throughout, and some writes unanswered.
    if draft.allows(FaultKind::ConnectionReset, &all) && draft.chance(0.5) {
        let reset = clients_reset(draft, &all);
        draft.hold_between(reset, &Cue::default(), &loaded);
    }
    let mut now = draft.idle(&loaded, length);

    // A leader that is cut off goes on acting on what it remembers, which a crash would erase.
    let failovers = [FaultKind::Partition, FaultKind::Pause, FaultKind::Kill];
    let failover = failovers.into_iter().find(|kind| has_spare_nodes && draft.allows(*kind, &leader));
    let restart = draft.pick(&[(FaultKind::Kill, 1.0), (FaultKind::PowerLoss, 1.0)], &all);
    let firsts = [
        (First::Requests, 3.0),
        (First::Failover, f64::from(failover.is_some())),
        (First::Return, 1.5 * f64::from(absent.is_some())),
        (First::Restart, f64::from(restart.is_some())),
    ];
    let first = draft.choose(Axis::AfterIdle, firsts)?;
    let failover = failover.filter(|_| first != First::Restart);
    let was_away = absent.is_some();
    if let Some(absent) = absent.take_if(|_| first == First::Return || failover.is_none()) {
        now = absent.end(draft, &now);
    }
    if matches!(first, First::Requests | First::Return) {
        now = draft.quorum_served(&now).plus(draft.moment());
    }
    if let Some(kind) = failover {
        let deposed = Absence::Plain(kind).begin(draft, &leader, &now);
        let whole = absent.map_or(deposed.start.clone(), |absent| absent.end(draft, &deposed.start));
        let served = draft.takeover(&followers, &whole, false).1.plus(draft.moment());
        now = deposed.end(draft, &served);
    }
    if first != First::Restart {
        now = draft.ready(&now).plus(draft.few_writes());
    }
    if let Some(kind) = restart {
        now = draft.apply(kind, &all, &now, Duration::ZERO).end;
    }
    if was_away {
        // The store's limit begins only after this, so a peer that has backed off is not blamed.
        draft.ready_within(&now, length.min(LONGEST_BACKOFF));
    }
    Some(())
}
