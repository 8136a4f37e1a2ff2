//! The families of episode. Quorum rotation has most of the time, and the others cover what it leaves out. None knows of
//! any store or bug.

use std::time::Duration;

use plan::{Cue, Cut, Fault, FaultKind, Shape};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use results::journal::Nodes;

use super::absence::Absence;
use super::background::{mild, reset_often};
use super::choices::Axis;
use super::crashes::Crash;
use super::draft::{Draft, LEADER};
use super::interruptions::{Activity, crash_repeatedly, disturb_start, sweep_checkpoint, sweep_start};
use super::rotation::quorum_rotation;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Family {
    /// Only a run's first episode, which measures how long an election takes.
    Failover,
    QuorumRotation,
    EachReplicaAlone,
    Restart,
    InterruptedCheckpoint,
    DegradedService,
    DisturbedMaintenance,
    RandomOverlap,
}

impl Family {
    /// Each family's share of the episodes, relative to the others that the plan and the store allow.
    pub const WEIGHTS: [(Family, f64); 7] = [
        (Family::QuorumRotation, 20.0),
        (Family::EachReplicaAlone, 6.0),
        (Family::Restart, 7.0),
        (Family::InterruptedCheckpoint, 3.0),
        (Family::DegradedService, 2.0),
        (Family::DisturbedMaintenance, 6.0),
        (Family::RandomOverlap, 0.5),
    ];

    pub fn name(self) -> &'static str {
        match self {
            Family::Failover => "failover",
            Family::QuorumRotation => "quorum rotation",
            Family::EachReplicaAlone => "each replica alone",
            Family::Restart => "restart",
            Family::InterruptedCheckpoint => "interrupted checkpoint",
            Family::DegradedService => "degraded service",
            Family::DisturbedMaintenance => "disturbed maintenance",
            Family::RandomOverlap => "random overlap",
        }
    }

    /// Adds an episode's steps to the draft. `None` if the plan's kinds or the shard's size can't make one.
    pub fn draw(self, draft: &mut Draft) -> Option<()> {
        match draft.note(Axis::Family, self) {
            Family::Failover => failover(draft),
            Family::QuorumRotation => quorum_rotation(draft),
            Family::EachReplicaAlone => each_replica_alone(draft),
            Family::Restart => restart(draft),
            Family::InterruptedCheckpoint => interrupted_checkpoint(draft),
            Family::DegradedService => degraded_service(draft),
            Family::DisturbedMaintenance if draft.chance(0.6) => interrupted_actions(draft),
            Family::DisturbedMaintenance => disturbed_action(draft),
            Family::RandomOverlap => random_overlap(draft),
        }
    }
}

/// The plainest ways to keep nodes out.
fn plain_absence(draft: &mut Draft, nodes: &Nodes) -> Option<Absence> {
    let kinds = [FaultKind::Partition, FaultKind::Kill, FaultKind::Pause].map(|kind| (kind, 1.0));
    draft.pick(&kinds, nodes).map(Absence::Plain)
}

fn failover(draft: &mut Draft) -> Option<()> {
    let (leader, followers) = ([LEADER].into(), Some(draft.followers()).filter(|nodes| !nodes.is_empty())?);
    let absent = plain_absence(draft, &leader)?.begin(draft, &leader, &Cue::default());
    let end = draft.leader_among(&followers, &absent.start).plus(draft.moment());
    absent.end(draft, &end);
    Some(())
}

/// Two replicas have no majority but both, so a store that survives the loss of one must let the other serve alone. Has
/// the leader do so, and then the follower, which has missed those writes. Each gets time to give up on its peer.
fn each_replica_alone(draft: &mut Draft) -> Option<()> {
    let (hold, leader) = (draft.plan.faults.hold, [LEADER].into());
    let follower = Some(draft.followers()).filter(|followers| followers.len() == 1)?;
    let lagging = plain_absence(draft, &follower)?.begin(draft, &follower, &Cue::default());
    let switch = lagging.start.plus(draft.between(hold.least, hold.most));
    let deposed = plain_absence(draft, &leader)?.begin(draft, &leader, &switch);
    lagging.end(draft, &deposed.start);
    let end = deposed.start.plus(draft.between(hold.least, hold.most));
    deposed.end(draft, &end);
    Some(())
}

#[derive(Clone, Copy, Debug)]
enum Restarted {
    Leader,
    Every,
}

/// Crashes nodes and keeps none out: all the replicas, so that no healthy copy can cover for the others, or the leader,
/// which is back before it can be replaced, and may have less than it has sent.
fn restart(draft: &mut Draft) -> Option<()> {
    let victims = match draft.choose(Axis::Victims, [(Restarted::Leader, 1.2), (Restarted::Every, 1.0)])? {
        Restarted::Leader => [LEADER].into(),
        Restarted::Every => draft.all(),
    };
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
    if !crash.damages_disk() {
        let served = draft.quorum_served(&stop.end);
        let disturb = if victims == draft.all() && draft.chance(0.75) { sweep_start } else { disturb_start };
        disturb(draft, &victims, &stop, &served);
    }
    Some(())
}

/// Interrupts a checkpoint on every follower, so whichever leads next shows the harm. The wait for one begins with resets.
fn interrupted_checkpoint(draft: &mut Draft) -> Option<()> {
    let victims = Some(draft.followers()).filter(|nodes| !nodes.is_empty()).unwrap_or(draft.all());
    sweep_checkpoint(draft, &victims, &Cue::default())?;
    let until = Cue::default().plus(draft.moment() * 3);
    reset_often(draft, &Cue::default(), &until);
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
        let fault = if draft.chance(0.5) { mild(draft, kind, &victims) } else { draft.fault(kind, &victims) };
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
        if let Some(absence) = plain_absence(draft, &others) {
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
                crash_repeatedly(draft, Activity::Action, &victim, &now, &deadline);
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
