//! The sequences of faults that the search draws. Each attacks something that every replicated store must do, and none
//! knows of any bug.

use std::time::Duration;

use plan::{Cue, Cut, Fault, FaultKind, Shape};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use results::journal::Nodes;

use super::crashes::{
    Crash, crash, crash_in_election, crash_once_caught_up, fail_disk, interrupt, interrupt_again,
    interrupt_task,
};
use super::draft::{Draft, Injected, LEADER};

pub(super) struct Pattern {
    pub name: &'static str,
    /// The pattern's share of the time under load, relative to the others. Counting episodes instead would favour the slow patterns.
    pub share: f64,
    /// Adds steps to the draft, and returns when they are over. `None` if the plan's kinds can't make the pattern.
    pub draw: fn(&mut Draft) -> Option<Cue>,
}

pub(super) const CALIBRATION: Pattern = Pattern { name: "failover", share: 0.0, draw: failover };

pub(super) static PATTERNS: [Pattern; 14] = [
    Pattern { name: "shifting quorums", share: 16.0, draw: shifting_quorums },
    Pattern { name: "quorum intersection", share: 24.0, draw: quorum_intersection },
    Pattern { name: "interrupted catch-up", share: 18.0, draw: interrupted_catch_up },
    Pattern { name: "interrupted election", share: 7.0, draw: interrupted_election },
    Pattern { name: "degraded service", share: 5.0, draw: degraded_service },
    Pattern { name: "repair", share: 16.0, draw: repair },
    Pattern { name: "failover with wrong clocks", share: 12.0, draw: failover_with_wrong_clocks },
    Pattern { name: "successive failovers", share: 6.0, draw: successive_failovers },
    Pattern { name: "crash recovery", share: 30.0, draw: crash_recovery },
    Pattern { name: "repeated crashes", share: 12.0, draw: repeated_crashes },
    Pattern { name: "failing disks", share: 9.0, draw: failing_disks },
    Pattern { name: "staggered isolation", share: 2.0, draw: staggered_isolation },
    Pattern { name: "disturbed maintenance", share: 20.0, draw: disturbed_maintenance },
    Pattern { name: "random overlap", share: 5.0, draw: random_overlap },
];

const MAX_REPEATED_DAMAGE: usize = 6;

/// The ways to keep nodes from taking part.
const EXCLUSIONS: [(FaultKind, f64); 4] = [
    (FaultKind::Partition, 6.0),
    (FaultKind::Kill, 2.0),
    (FaultKind::Pause, 1.5),
    (FaultKind::PowerLoss, 0.5),
];

/// Keeps `nodes` out until the step that it returns is healed. A node that is cut off may also be frozen or restarted
/// meanwhile, and then comes back to clients before it hears from its peers.
fn exclude(draft: &mut Draft, nodes: &Nodes, at: &Cue) -> Option<Injected> {
    let kind = draft.pick(&EXCLUSIONS, nodes)?;
    Some(exclude_by(draft, kind, nodes, at))
}

/// Excludes `nodes` as `crash` happens. One that is among its `victims` can be stopped only once it runs again.
fn exclude_during(draft: &mut Draft, nodes: &Nodes, crash: &Crash, victims: &Nodes) -> Option<Injected> {
    let kind = draft.pick(&EXCLUSIONS, nodes)?;
    let at = if kind.is_network() || nodes.is_disjoint(victims) { &crash.start } else { &crash.end };
    Some(exclude_by(draft, kind, nodes, at))
}

fn exclude_by(draft: &mut Draft, kind: FaultKind, nodes: &Nodes, at: &Cue) -> Injected {
    let fault = draft.fault(kind, nodes);
    let step = draft.inject(fault, at);
    draft.exclusions.push((nodes.clone(), step.clone()));
    if kind == FaultKind::Partition
        && draft.chance(0.15)
        && let Some(also) = draft.pick(&[(FaultKind::Pause, 2.0), (FaultKind::Kill, 1.0)], nodes)
    {
        let election = draft.knowledge.election_time();
        let length = draft.between(election / 4, election * 2);
        draft.apply(also, nodes, &step.start, length);
    }
    step
}

/// The simplest change of leader, which measures how long one takes. Every run begins with it, so its kind varies.
fn failover(draft: &mut Draft) -> Option<Cue> {
    let leader = [LEADER].into();
    let kinds = [FaultKind::Partition, FaultKind::Kill, FaultKind::Pause].map(|kind| (kind, 1.0));
    let kind = draft.pick(&kinds, &leader)?;
    let fault = match kind {
        FaultKind::Partition => {
            Fault::Partition(vec![Cut { from: leader.clone(), to: draft.followers(), one_way: false }])
        }
        _ => draft.fault(kind, &leader),
    };
    let step = draft.inject(fault, &Cue::default());
    let end = draft.leader_outside(&leader, &step.start).plus(draft.moment());
    draft.heal(&step, &end);
    Some(end)
}

/// Lets only some of the replicas work together, and then others.
///
/// Mostly the sets are bare majorities, and each shares as few nodes as it can with the last. Those shared nodes alone
/// carry the latest writes and votes across, so they are the ones to crash at the switch. Having the newest data, one of
/// them also tends to lead next, which shows clients what it holds. The nodes that were left out must catch up.
fn shifting_quorums(draft: &mut Draft) -> Option<Cue> {
    let (all, stages) = (draft.all(), *[2, 2, 3, 3, 3, 4].choose(&mut draft.rng)?);
    let (mut active, mut leader, mut now) = (all.clone(), Some(LEADER), Cue::default());
    let mut excluded: Option<Injected> = None;
    for stage in 0..stages {
        let next = next_quorum(draft, &active, leader);
        let shared = &active & &next;
        let victims = if draft.chance(0.2) { &active } else { &shared };
        let crashed =
            draft.chance(if stage == 0 { 0.1 } else { 0.6 }).then(|| crash(draft, victims, &now)).flatten();
        let exclusion = match &crashed {
            Some(crashed) => exclude_during(draft, &(&all - &next), crashed, victims),
            None => exclude(draft, &(&all - &next), &now),
        }?;
        if let Some(earlier) = excluded.replace(exclusion.clone()) {
            draft.heal(&earlier, &exclusion.takeover);
        }
        now = crashed.as_ref().map_or(exclusion.start, |crashed| crashed.end.clone());
        let returning = &next - &active;
        let interrupted = draft.chance(0.35).then(|| interrupt(draft, &returning, &now)).flatten();

        let leader_stays = leader.is_some_and(|leader| {
            next.contains(&leader) && (crashed.is_none() || !victims.contains(&leader))
        });
        if !leader_stays {
            now = draft.leader_among(&next, &now);
            leader = shared.first().copied().filter(|_| shared.len() == 1);
        }
        let weights = match stage {
            0 if leader_stays => [1, 6, 2],
            _ if stage + 1 == stages => [0, 1, 0],
            _ => [8, 10, 1],
        };
        now = match interrupted {
            Some(interrupted) if leader_stays => interrupted.end,
            _ => now,
        };
        now = draft.linger(&now, weights);
        active = next;
    }
    draft.heal(&excluded?, &now);
    Some(now)
}

/// Has a bare majority take writes, crashes one of its members, and leaves that one with the nodes that missed them. It
/// alone can then tell what was acknowledged. This is the shortest case of shifting quorums, with one election.
fn quorum_intersection(draft: &mut Draft) -> Option<Cue> {
    let (all, followers) = (draft.all(), draft.followers());
    if all.len() == 2 {
        return each_replica_alone(draft);
    }
    let lagging = draft.some_of(&followers, all.len() - draft.majority());
    let first = &all - &lagging;
    let shared = if draft.chance(0.3) { [LEADER].into() } else { draft.some_of(&(&followers - &lagging), 1) };
    let lag = exclude(draft, &lagging, &Cue::default())?;
    let now = draft.write_served(&lag.start).plus(draft.any_time([3, 1, 0]));
    let crashed = crash(draft, &shared, &now)?;
    switch_quorum(draft, &lag, &(&first - &shared), &crashed, &shared)
}

/// The same for votes: crashes a node as it takes part in an election, and leaves it with the nodes that missed that.
fn interrupted_election(draft: &mut Draft) -> Option<Cue> {
    let (all, followers) = (draft.all(), draft.followers());
    let voters = draft.some_of(&followers, draft.majority());
    let shared = draft.some_of(&voters, 1);
    let lag = exclude(draft, &(&all - &voters), &Cue::default())?;
    let crashed = crash_in_election(draft, &shared, &lag.start)?;
    switch_quorum(draft, &lag, &(&voters - &shared), &crashed, &shared)
}

/// Two replicas have no majority but both, so a store that survives the loss of one must let the other serve alone. Has
/// the leader do so, and then the follower, which has missed those writes. Each gets time to give up on its peer.
fn each_replica_alone(draft: &mut Draft) -> Option<Cue> {
    let hold = draft.plan.faults.hold;
    let lag = exclude(draft, &draft.followers(), &Cue::default())?;
    let switch = lag.start.plus(draft.between(hold.least, hold.most));
    let deposed = exclude(draft, &[LEADER].into(), &switch)?;
    draft.heal(&lag, &deposed.start);
    let end = deposed.start.plus(draft.between(hold.least, hold.most));
    draft.heal(&deposed, &end);
    Some(end)
}

/// As `victims` are `crashed`, keeps out the nodes that are `leaving` and ends the others' `lag`. Then lets clients see the result.
fn switch_quorum(
    draft: &mut Draft,
    lag: &Injected,
    leaving: &Nodes,
    crashed: &Crash,
    victims: &Nodes,
) -> Option<Cue> {
    let exclusion = exclude_during(draft, leaving, crashed, victims)?;
    // A node that came back any earlier might be told what it has missed.
    draft.heal(lag, &exclusion.start);
    // A node may still claim to lead, so only a write shows that the new quorum works.
    let end = draft.write_served(&crashed.end).plus(draft.moment() / 2);
    draft.heal(&exclusion, &end);
    Some(end)
}

/// The nodes that work together after `active`. `leader` is the one that probably leads.
fn next_quorum(draft: &mut Draft, active: &Nodes, leader: Option<history::NodeId>) -> Nodes {
    let all = draft.all();
    // Not every store needs a majority.
    let size = if draft.chance(0.85) { draft.majority() } else { draft.rng.random_range(1..=all.len()) };
    let size = size.min(all.len() - 1).max(1);
    let mut candidates: Vec<_> = all.into_iter().collect();
    candidates.shuffle(&mut draft.rng);
    let is_first = active.len() == candidates.len();
    if is_first || draft.chance(0.8) {
        let keeps_leader = draft.chance(if is_first { 0.55 } else { 0.3 });
        candidates.sort_by_key(|node| (active.contains(node), (leader == Some(*node)) != keeps_leader));
    }
    candidates.into_iter().take(size).collect()
}

/// Lets nodes fall behind, brings them back, and takes the leader away while they catch up or just after. One of them may
/// be the old leader, with writes that it must give up.
fn interrupted_catch_up(draft: &mut Draft) -> Option<Cue> {
    let (all, followers) = (draft.all(), draft.followers());
    let count = draft.rng.random_range(1..=(all.len() - draft.majority()).max(1));
    let candidates = if draft.chance(0.4) { &all } else { &followers };
    let lagging = draft.some_of(candidates, count);
    let lag = exclude(draft, &lagging, &Cue::default())?;
    let serving = if lagging.contains(&LEADER) {
        draft.leader_outside(&lagging, &lag.start)
    } else {
        lag.start.clone()
    };
    let back = draft.linger(&serving, [0, 2, 3]);
    draft.heal(&lag, &back);

    let now = catch_up(draft, &lagging, &lag.end);
    promote(draft, &lagging, now)
}

/// Damages a follower's disk, disturbs its repair, and may then have it lead. It is as far behind as can be without any
/// wait, and the repair needs no election, so this is quick.
fn repair(draft: &mut Draft) -> Option<Cue> {
    let followers = draft.followers();
    let victim = draft.some_of(&followers, 1);
    let kinds = [(FaultKind::BitFlip, 3.0), (FaultKind::Truncate, 1.5), (FaultKind::Wipe, 1.5)];
    let kind = draft.pick(&kinds, &victim)?;
    let mut damage = draft.apply(kind, &victim, &Cue::default(), Duration::ZERO);
    // Each damages one file, and a store has several kinds of file, each with its own checks.
    let repeats = if kind == FaultKind::Wipe { 0 } else { draft.rng.random_range(0..=MAX_REPEATED_DAMAGE) };
    for _ in 0..repeats {
        let repaired = draft.ready(&damage.end);
        damage = draft.apply(kind, &victim, &repaired, Duration::ZERO);
    }
    let now = catch_up(draft, &victim, &damage.end);
    let promoted = draft.chance(0.5).then(|| promote(draft, &victim, now.clone())).flatten();
    promoted.or(Some(now))
}

/// Mostly crashes `nodes` as they catch up, `from` when they are back. Returns a time during that or soon after it.
fn catch_up(draft: &mut Draft, nodes: &Nodes, from: &Cue) -> Cue {
    let caught_up = draft.ready(from);
    let interrupted = draft.chance(0.7).then(|| interrupt_task(draft, nodes, from, &caught_up)).flatten();
    let now = (crash_once_caught_up(draft, nodes, &caught_up).or(interrupted))
        .unwrap_or_else(|| if draft.chance(0.5) { caught_up } else { from.clone() });
    now.plus(draft.any_time([3, 1, 0]))
}

/// Takes the leader away, mostly so that one of `nodes` follows it, and lets clients see what that one holds.
fn promote(draft: &mut Draft, nodes: &Nodes, now: Cue) -> Option<Cue> {
    let leader = [draft.current_leader()].into();
    // With the others left out for a moment first, `nodes` have the newest data, and so tend to win the election.
    let needed = draft.majority().saturating_sub(nodes.len() + 1);
    let others: Nodes = (&draft.followers() - nodes).into_iter().skip(needed).collect();
    let head_start =
        (!nodes.contains(&LEADER) && draft.chance(0.7)).then(|| exclude(draft, &others, &now)).flatten();
    let now = head_start.as_ref().map_or(now, |step| draft.write_served(&step.start).plus(draft.instant()));
    let deposed = exclude(draft, &leader, &now)?;
    head_start.inspect(|step| draft.heal(step, &deposed.takeover));
    let elected = draft.leader_outside(&leader, &deposed.start);
    let end = draft.linger(&elected, [0, 1, 0]);
    draft.heal(&deposed, &end);
    Some(end)
}

/// Removes each leader soon after it is elected, and lets the earlier ones back at different times.
fn successive_failovers(draft: &mut Draft) -> Option<Cue> {
    let (rounds, mut now) = (draft.rng.random_range(1..=3), Cue::default());
    let mut deposed: Vec<Injected> = Vec::new();
    let tolerated = (draft.all().len() - draft.majority()).max(1);
    for round in 0..rounds {
        let leader = [if round == 0 { LEADER } else { draft.current_leader() }].into();
        let step = exclude(draft, &leader, &now)?;
        let kept = draft.rng.random_range(0..tolerated).min(deposed.len());
        for earlier in deposed.drain(..deposed.len() - kept) {
            draft.heal(&earlier, &step.takeover);
        }
        let weights = if round + 1 == rounds { [3, 8, 1] } else { [6, 4, 0] };
        let elected = draft.leader_outside(&leader, &step.start);
        now = draft.linger(&elected, weights);
        deposed.push(step);
    }
    deposed.iter().for_each(|step| draft.heal(step, &now));
    Some(now)
}

/// Replaces the leader while its clock disagrees with its followers'. If it is behind, its lease outlasts their promise.
/// If it is ahead, its timestamps are later than its successor's.
fn failover_with_wrong_clocks(draft: &mut Draft) -> Option<Cue> {
    let leader = Nodes::from([LEADER]);
    let victims = if draft.chance(0.7) { leader.clone() } else { draft.followers() };
    let kind = draft.pick(&[(FaultKind::ClockJump, 3.0), (FaultKind::ClockRate, 2.0)], &victims)?;
    let is_leader_behind = draft.chance(0.7);
    let sign = if is_leader_behind == (victims == leader) { -1 } else { 1 };
    let mut fault = draft.fault(kind, &victims);
    match &mut fault {
        Fault::ClockJump { by, .. } => by.nanos = by.nanos.abs() * i64::from(sign),
        Fault::ClockRate { percent, .. } => *percent = percent.abs() * sign,
        _ => {}
    }
    // A jump stretches only the lease that is running, and a timestamp needs a write.
    let is_after_the_cut = is_leader_behind && kind == FaultKind::ClockJump && draft.chance(0.7);
    let (clock, deposed) = if is_after_the_cut {
        let deposed = exclude(draft, &leader, &Cue::default())?;
        (draft.inject(fault, &deposed.start), deposed)
    } else {
        let clock = draft.inject(fault, &Cue::default());
        let written = draft.write_served(&clock.start).plus(draft.instant());
        (clock, exclude(draft, &leader, &written)?)
    };
    let elected = draft.leader_outside(&leader, &deposed.start);
    let end = draft.linger(&elected, [0, 1, 0]);
    [clock, deposed].iter().for_each(|step| draft.heal(step, &end));
    Some(end)
}

/// Crashes nodes so that no healthy copy can cover for them: all the replicas, the followers as their leader is taken
/// away, or the leader alone, which is back before it can be replaced. It needs one election at most, and so is quick.
fn crash_recovery(draft: &mut Draft) -> Option<Cue> {
    let (all, followers, leader) = (draft.all(), draft.followers(), Nodes::from([LEADER]));
    let (victims, late) = match draft.rng.random_range(0..20) {
        0..6 => (all, Nodes::new()),
        6..9 => (all.clone(), draft.some_of(&all, all.len() - draft.majority())),
        9..15 => (followers, leader),
        _ => (leader, Nodes::new()),
    };
    let victims = &victims;
    let crashed = crash(draft, victims, &Cue::default())?;
    let Some(exclusion) = exclude_during(draft, &late, &crashed, victims) else { return Some(crashed.end) };
    let elected = draft.leader_outside(&late, &crashed.end);
    let end = draft.linger(&elected, [0, 1, 0]);
    draft.heal(&exclusion, &end);
    Some(end)
}

/// Crashes each follower on its own, three times, and then has one of them lead.
fn repeated_crashes(draft: &mut Draft) -> Option<Cue> {
    let (all, followers) = (draft.all(), draft.followers());
    let victims = if followers.is_empty() || draft.chance(0.3) { all } else { followers };
    let mut now = Cue::default();
    for node in draft.some_of(&victims, 3) {
        let mut last = interrupt(draft, &[node].into(), &Cue::default())?;
        for _ in 0..2 {
            last = interrupt_again(draft, &[node].into(), &last)?;
        }
        now = last.end;
    }
    Some(replace_leader(draft, now))
}

/// Fails or fills disks a few times, and crashes nothing. A restart would rebuild whatever a mishandled error had left
/// in memory.
fn failing_disks(draft: &mut Draft) -> Option<Cue> {
    let mut now = Cue::default();
    for _ in 0..draft.rng.random_range(2..=4) {
        let victims = draft.any_target();
        let kind = draft.pick(&[(FaultKind::DiskError, 3.0), (FaultKind::DiskFull, 2.0)], &victims)?;
        let repaired = fail_disk(draft, kind, &victims, &now);
        now = draft.write_served(&repaired).plus(draft.instant());
    }
    Some(if draft.chance(0.3) { replace_leader(draft, now) } else { now })
}

/// Has another node lead for a moment, if the plan's kinds can.
fn replace_leader(draft: &mut Draft, now: Cue) -> Cue {
    promote(draft, &draft.followers(), now.clone()).unwrap_or(now)
}

/// Cuts nodes off one at a time, and reconnects them in another order. FoundationDB calls it swizzle-clogging.
fn staggered_isolation(draft: &mut Draft) -> Option<Cue> {
    let (all, mut now) = (draft.all(), Cue::default());
    let count = draft.rng.random_range(2..=5);
    let mut steps = Vec::new();
    for node in draft.some_of(&all, count) {
        steps.push(exclude(draft, &[node].into(), &now)?);
        now = now.plus(draft.any_time([1, 1, 0]));
    }
    steps.shuffle(&mut draft.rng);
    for step in steps {
        now = now.plus(draft.moment());
        draft.heal(&step, &now);
    }
    Some(now)
}

/// Begins an operator action, and crashes or cuts off nodes just before it or while it is under way. An action waits
/// for a quorum, so no step here waits for the action to end.
fn disturbed_maintenance(draft: &mut Draft) -> Option<Cue> {
    if draft.chance(0.6) {
        return interrupted_actions(draft);
    }
    let victims = draft.any_target();
    let kind = draft.pick(&[(FaultKind::Action, 1.0)], &victims)?;
    let (at, length) = (Cue::default().plus(draft.instant()), draft.any_time([1, 4, 3]));
    let action = draft.apply(kind, &victims, &at, length);
    if draft.chance(0.4) {
        crash(draft, &victims, &action.start);
    }
    for _ in 0..draft.rng.random_range(1..=2) {
        let others = draft.any_target();
        let at =
            if draft.chance(0.3) { Cue::default() } else { action.start.plus(draft.any_time([2, 2, 0])) };
        if let Some(exclusion) = exclude(draft, &others, &at) {
            let end = exclusion.start.plus(draft.any_time([0, 3, 2]));
            draft.heal(&exclusion, &end);
        }
    }
    Some(action.end)
}

/// Carries out an action at each of up to three nodes, and crashes that node in the middle of it or just after.
fn interrupted_actions(draft: &mut Draft) -> Option<Cue> {
    let (all, mut now) = (draft.all(), Cue::default());
    for node in draft.some_of(&all, 3).into_iter().rev() {
        let victim = [node].into();
        let kind = draft.pick(&[(FaultKind::Action, 1.0)], &victim)?;
        let action = draft.apply(kind, &victim, &now, Duration::ZERO);
        let deadline = action.end.plus(draft.instant());
        interrupt_task(draft, &victim, &now, &deadline)?;
        now = action.end;
    }
    Some(now)
}

/// Any kinds on any nodes, each soon after an earlier one begins or ends. It covers what the other patterns don't.
fn random_overlap(draft: &mut Draft) -> Option<Cue> {
    let kinds: Vec<_> = FaultKind::ALL
        .iter()
        .map(|&kind| (kind, if kind.stops_node() || kind == FaultKind::Partition { 3.0 } else { 1.0 }))
        .collect();
    let (mut cues, mut end) = (vec![Cue::default()], None);
    for _ in 0..draft.rng.random_range(2..=6) {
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
        let length = draft.any_time([1, 6, 2]);
        let step = draft.hold(fault, &at, length);
        cues.extend([step.start, step.end.clone()]);
        end = Some(step.end);
    }
    end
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

/// Faults under which a store should go on serving.
const BACKGROUND: [(FaultKind, f64); 8] = [
    (FaultKind::ClockJump, 1.2),
    (FaultKind::ClockStrobe, 0.5),
    (FaultKind::ClockRate, 0.7),
    (FaultKind::Delay, 2.0),
    (FaultKind::SlowDisk, 2.0),
    (FaultKind::PacketLoss, 0.5),
    (FaultKind::ClientCut, 1.0),
    (FaultKind::ConnectionReset, 2.0),
];

/// Several such faults at once, on a store that keeps serving. Over another pattern they often meet a store that has no
/// leader, and so no request in flight between its nodes.
fn degraded_service(draft: &mut Draft) -> Option<Cue> {
    let end = Cue::default().plus(Duration::from_millis(200) + draft.moment());
    lay_over(draft, &end, 3);
    Some(end)
}

/// Lays up to two such faults over a pattern that lasts until `end`. A wrong clock matters only during a failover. Slow
/// links and disks widen every race in one, as long as they are not so slow that no election succeeds.
pub(super) fn add_background(draft: &mut Draft, end: &Cue) {
    let count = *[0, 0, 1, 1, 2].choose(&mut draft.rng).unwrap_or(&0);
    lay_over(draft, end, count);
}

fn lay_over(draft: &mut Draft, end: &Cue, count: usize) {
    let mut kinds: Vec<_> = BACKGROUND.into_iter().filter(|(kind, _)| !draft.conflicts_with(*kind)).collect();
    let cues = draft.injection_cues();
    for _ in 0..count {
        let victims = draft.any_target();
        let Some(kind) = draft.pick(&kinds, &victims) else { continue };
        kinds.retain(|(other, _)| !other.conflicts_with(kind));
        let at = if draft.chance(0.5) { cues.first() } else { cues.choose(&mut draft.rng) };
        let at = at.cloned().unwrap_or_default().plus(draft.instant());
        if matches!(kind, FaultKind::Delay | FaultKind::PacketLoss) && draft.may_isolate(&victims) {
            continue;
        }
        let mut fault = draft.fault(kind, &victims);
        if let Fault::Delay { by, .. } | Fault::SlowDisk { by, .. } = &mut fault
            && draft.plan.faults.tuned_size(kind).is_none()
        {
            let election = draft.knowledge.election_time();
            *by = (*by).min(draft.between(election / 40, election / 6));
        }
        let step = draft.inject(fault, &at);
        draft.heal(&step, end);
    }
}
