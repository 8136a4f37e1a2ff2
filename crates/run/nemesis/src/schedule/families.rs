//! The families of episode. Quorum rotation has most of the time, and the others cover what it leaves out. None knows of
//! any store or bug.

use std::time::Duration;

use plan::{Cue, Cut, Fault, FaultKind, Shape};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use results::journal::Nodes;

use super::absence::Absence;
use super::background::mild;
use super::choices::Axis;
use super::crashes::{Crash, hardest_stop};
use super::draft::{Draft, LEADER};
use super::failovers::{self, conclude, followers_with_a_quorum};
use super::interruptions::{Activity, crash_repeatedly, disturb_start, sweep_start, tear_a_write};
use super::rejoin::Rejoin;
use super::rotation::quorum_rotation;
use super::timed_actions::action_in_a_transition;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Family {
    /// Only a run's first episode, which measures how long an election takes.
    Failover,
    QuorumRotation,
    /// A rotation that has the last episode's victim lead. It comes whenever that is owed, and so has no share.
    Exposure,
    DamagedCarrier,
    InterruptedElection,
    InterruptedCatchUp,
    InterruptedCheckpoint,
    LostQuorum,
    EachReplicaAlone,
    Restart,
    DegradedService,
    DisturbedMaintenance,
    ActionInATransition,
    RandomOverlap,
}

impl Family {
    /// Each family's share of the episodes, relative to the others that the plan and the store allow.
    pub const WEIGHTS: [(Family, f64); 12] = [
        (Family::QuorumRotation, 5.0),
        (Family::DamagedCarrier, 3.2),
        (Family::InterruptedElection, 2.0),
        (Family::InterruptedCatchUp, 1.5),
        (Family::InterruptedCheckpoint, 2.0),
        (Family::LostQuorum, 0.9),
        (Family::EachReplicaAlone, 6.0),
        (Family::Restart, 5.5),
        (Family::DegradedService, 1.7),
        (Family::DisturbedMaintenance, 6.0),
        (Family::ActionInATransition, 4.0),
        (Family::RandomOverlap, 0.4),
    ];

    pub fn name(self) -> &'static str {
        match self {
            Family::Failover => "failover",
            Family::QuorumRotation | Family::Exposure => "quorum rotation",
            Family::DamagedCarrier => "damaged carrier",
            Family::InterruptedElection => "interrupted election",
            Family::InterruptedCatchUp => "interrupted catch-up",
            Family::InterruptedCheckpoint => "interrupted checkpoint",
            Family::LostQuorum => "lost quorum",
            Family::EachReplicaAlone => "each replica alone",
            Family::Restart => "restart",
            Family::DegradedService => "degraded service",
            Family::DisturbedMaintenance => "disturbed maintenance",
            Family::ActionInATransition => "action in a transition",
            Family::RandomOverlap => "random overlap",
        }
    }

    /// Adds an episode's steps to the draft. `None` if the plan's kinds or the shard's size can't make one.
    pub fn draw(self, draft: &mut Draft) -> Option<()> {
        match draft.note(Axis::Family, self) {
            Family::Failover => failover(draft),
            Family::QuorumRotation | Family::Exposure => quorum_rotation(draft),
            Family::DamagedCarrier => failovers::damaged_carrier(draft),
            Family::InterruptedElection => failovers::interrupted_election(draft),
            Family::InterruptedCatchUp => failovers::interrupted_catch_up(draft),
            Family::InterruptedCheckpoint => failovers::interrupted_checkpoint(draft),
            Family::LostQuorum => failovers::lost_quorum(draft),
            Family::EachReplicaAlone => each_replica_alone(draft),
            Family::Restart => restart(draft),
            Family::DegradedService => degraded_service(draft),
            Family::DisturbedMaintenance if draft.chance(0.6) => interrupted_actions(draft),
            Family::DisturbedMaintenance => disturbed_action(draft),
            Family::ActionInATransition => action_in_a_transition(draft),
            Family::RandomOverlap => random_overlap(draft),
        }
    }
}

/// Every run begins with this, so its kinds are equally likely.
fn failover(draft: &mut Draft) -> Option<()> {
    let (leader, followers) = ([LEADER].into(), Some(draft.followers()).filter(|nodes| !nodes.is_empty())?);
    let kinds = [FaultKind::Partition, FaultKind::Kill, FaultKind::Pause].map(|kind| (kind, 1.0));
    let absent = Absence::Plain(draft.pick(&kinds, &leader)?).begin(draft, &leader, &Cue::default());
    let end = draft.leader_among(&followers, &absent.start).plus(draft.moment());
    absent.end(draft, &end);
    Some(())
}

/// Two replicas have no majority but both, so a store that survives the loss of one must let the other serve alone. Has
/// the leader do so, and then the follower, which has missed those writes. Each gets time to give up on its peer.
fn each_replica_alone(draft: &mut Draft) -> Option<()> {
    let (hold, leader) = (draft.plan.faults.hold, [LEADER].into());
    let follower = Some(draft.followers()).filter(|followers| followers.len() == 1)?;
    let lagging = Absence::plain(draft, &follower)?.begin(draft, &follower, &Cue::default());
    let switch = lagging.start.plus(draft.between(hold.least, hold.most));
    let deposed = Absence::plain(draft, &leader)?.begin(draft, &leader, &switch);
    lagging.end(draft, &deposed.start);
    let end = deposed.start.plus(draft.between(hold.least, hold.most));
    deposed.end(draft, &end);
    Some(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Restarted {
    /// The leader is back before it can be replaced, and may have less than it has sent.
    Leader,
    Every,
    /// The followers start without their leader, which may have saved more than they did.
    EveryWithTheLeaderLate,
}

/// Crashes the leader, or so many replicas that no healthy copy can cover for them.
fn restart(draft: &mut Draft) -> Option<()> {
    let leader = Nodes::from([LEADER]);
    let may_be_late = followers_with_a_quorum(draft).is_some() && draft.allows(FaultKind::Partition, &leader);
    let values = [
        (Restarted::Leader, 2.2),
        (Restarted::Every, 2.4),
        (Restarted::EveryWithTheLeaderLate, 2.0 * f64::from(may_be_late)),
    ];
    let restarted = draft.choose(Axis::Victims, values)?;
    let victims = if restarted == Restarted::Leader { leader.clone() } else { draft.all() };
    let is_owed = |kind: &FaultKind| {
        let nodes = draft.plan.store.nodes;
        victims.len() == usize::from(nodes)
            && draft.allows(*kind, &victims)
            && !draft.knowledge.has_confirmed_on(*kind, nodes)
    };
    let crash = match Some(FaultKind::Kill).filter(is_owed) {
        Some(kind) => draft.note(Axis::Crash, Crash::Plain(kind)),
        None => Crash::choose(draft, &victims, 0.0, true)?,
    };
    let prepared = crash.prepare(draft, &victims, &Cue::default());
    let due = prepared.due.clone();
    let stop = prepared.strike(draft, &due)?;
    let is_whole = victims == draft.all() && crash != Crash::Damaged;
    let started = if is_whole { sweep_start(draft, &victims, &stop) } else { stop.end.clone() };
    if restarted == Restarted::EveryWithTheLeaderLate {
        let absent = Absence::Plain(FaultKind::Partition).begin(draft, &leader, &stop.start);
        conclude(draft, &absent, &started, crash == Crash::Damaged, Rejoin::Plain);
        return Some(());
    }

    // What a recovery has left wrong on the disk shows at the next.
    let again = hardest_stop(draft, &victims).filter(|_| is_whole);
    let again =
        again.filter(|_| draft.choose(Axis::SecondRestart, [(false, 1.0), (true, 1.2)]) == Some(true));
    let mut served = draft.quorum_served(&started);
    if let Some(kind) = again {
        let stop = match draft.allows(FaultKind::CrashPoint, &victims) && draft.chance(0.5) {
            true => tear_a_write(draft, &victims, &served),
            false => draft.apply(kind, &victims, &served, Duration::ZERO),
        };
        served = draft.quorum_served(&stop.end);
    } else if !is_whole && crash != Crash::Damaged {
        disturb_start(draft, &victims, &stop, &served);
    }
    draft.end_at(&served);
    Some(())
}

/// Three faults that stop no node, at their full sizes, on a store that has all its nodes.
fn degraded_service(draft: &mut Draft) -> Option<()> {
    let end = Cue::default().plus(draft.moment() * 2);
    let stops_nothing = |kind: &FaultKind| match kind {
        FaultKind::Partition | FaultKind::Action => false,
        _ => !(kind.stops_node() || kind.kills() || kind.fails_disk_requests()),
    };
    let mut kinds: Vec<_> =
        FaultKind::ALL.iter().copied().filter(stops_nothing).map(|kind| (kind, 1.0)).collect();
    for _ in 0..3 {
        let victims = draft.any_target();
        let Some(kind) = draft.pick(&kinds, &victims) else { continue };
        kinds.retain(|(other, _)| *other != kind && !other.conflicts_with(kind));
        let fault =
            if draft.chance(0.75) { mild(draft, kind, &victims) } else { draft.fault(kind, &victims) };
        let at = Cue::default().plus(draft.instant());
        let step = draft.inject(fault, &at);
        draft.heal(&step, &end);
    }
    Some(())
}

/// Begins an operator action, and crashes or cuts off nodes just before it or while it is under way. An action waits
/// for a quorum, so no step here waits for the action to end.
fn disturbed_action(draft: &mut Draft) -> Option<()> {
    let victims = draft.any_target();
    let kind = draft.pick(&[(FaultKind::Action, 1.0)], &victims)?;
    let (at, length) = (Cue::default().plus(draft.instant()), draft.any_time([1, 4, 3]));
    let action = draft.apply(kind, &victims, &at, length);
    if let Some(crash) = Crash::choose(draft, &victims, 15.0, true) {
        let prepared = crash.prepare(draft, &victims, &action.start);
        let due = prepared.due.clone();
        prepared.strike(draft, &due);
    }
    for _ in 0..draft.rng.random_range(1..=2) {
        let others = draft.any_target();
        let at =
            if draft.chance(0.3) { Cue::default() } else { action.start.plus(draft.any_time([2, 2, 0])) };
        if let Some(absence) = Absence::plain(draft, &others) {
            let absent = absence.begin(draft, &others, &at);
            let end = absent.start.plus(draft.any_time([0, 3, 2]));
            absent.end(draft, &end);
        }
    }
    Some(())
}

/// Carries out an action at each of up to three nodes, and crashes that node in the middle of it or just after.
fn interrupted_actions(draft: &mut Draft) -> Option<()> {
    let (all, mut now) = (draft.all(), Cue::default());
    for node in draft.some_of(&all, 3).into_iter().rev() {
        let victim = [node].into();
        let kind = draft.pick(&[(FaultKind::Action, 1.0)], &victim)?;
        let action = draft.apply(kind, &victim, &now, Duration::ZERO);
        let kinds = [(FaultKind::CrashPoint, 16.0), (FaultKind::PowerLoss, 1.0), (FaultKind::Kill, 1.0)];
        match draft.pick(&kinds, &victim)? {
            FaultKind::CrashPoint => {
                let deadline = action.end.plus(draft.instant());
                crash_repeatedly(draft, Activity::Action, &victim, &now, Some(&deadline));
            }
            kind => {
                let at = now.plus(draft.any_time([1, 1, 0]));
                draft.apply(kind, &victim, &at, Duration::ZERO);
            }
        }
        now = action.end;
    }
    Some(())
}

/// Any kinds on any nodes, each soon after an earlier one begins or ends. It covers what the other families don't.
fn random_overlap(draft: &mut Draft) -> Option<()> {
    let kinds: Vec<_> = FaultKind::ALL
        .iter()
        .map(|&kind| (kind, if kind.stops_node() || kind == FaultKind::Partition { 3.0 } else { 1.0 }))
        .collect();
    let mut cues = vec![Cue::default()];
    for _ in 0..draft.rng.random_range(2..=4) {
        let victims = draft.any_target();
        let Some(kind) = draft.pick(&kinds, &victims) else { continue };
        let fault = match kind {
            FaultKind::Partition => any_partition(draft, &victims),
            _ => draft.fault(kind, &victims),
        };
        let at = cues[cues.len().saturating_sub(3)..]
            .choose(&mut draft.rng)?
            .clone()
            .plus(draft.any_time([3, 1, 0]));
        let length = draft.any_time([2, 8, 1]);
        let step = draft.hold(fault, &at, length);
        cues.extend([step.start, step.end]);
    }
    Some(())
}

/// Cuts some of the links between `victims` and the other replicas, each one way or both.
fn any_partition(draft: &mut Draft, victims: &Nodes) -> Fault<Nodes> {
    let others = &draft.all() - victims;
    if others.is_empty() || !Shape::ALL.into_iter().all(|shape| draft.allows_shape(shape)) {
        return draft.fault(FaultKind::Partition, victims);
    }
    let count = draft.rng.random_range(1..=others.len());
    let mut sides = [victims.clone(), draft.some_of(&others, count)];
    sides.shuffle(&mut draft.rng);
    let [from, to] = sides;
    Fault::Partition(vec![Cut { from, to, one_way: draft.chance(0.6) }])
}
