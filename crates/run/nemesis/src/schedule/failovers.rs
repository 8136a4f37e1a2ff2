//! Changes of leader after which nobody can say who leads, or whether anyone does. So no rotation can go on from them.

use std::time::Duration;

use plan::{Cue, FaultKind};
use results::journal::Nodes;

use super::absence::{Absence, Absent, Notice};
use super::background::{mild, slow_clock};
use super::choices::Axis;
use super::crashes::{hardest_stop, stall};
use super::damage::{self, Files};
use super::draft::{Draft, LEADER};
use super::interruptions::{crash_in_a_new_term, sweep_checkpoint};
use super::knowledge::whole_milliseconds;
use super::rejoin::{Rejoin, State};
use super::rotation::{LagLength, Quorum, first_quorum};

/// Lets the nodes other than the `absent` take over, `from` when they can, and ends the episode once they have served.
pub(super) fn conclude(draft: &mut Draft, absent: &Absent, from: &Cue, may_be_stuck: bool, rejoin: Rejoin) {
    let others = &draft.all() - &absent.nodes;
    let (_, served) = draft.takeover(&others, from, may_be_stuck);
    absent.meanwhile(draft, &served);
    let end = served.plus(draft.few_writes());
    rejoin.draw(draft, absent, true, &others, &end);
}

/// Damages the one node that carries the latest writes into the next quorum. A correct store then waits for its leader. In
/// another, the node leads with what it has left, or votes for one that has missed those writes.
pub(super) fn damaged_carrier(draft: &mut Draft) -> Option<()> {
    let quorum = first_quorum(draft, LagLength::FewWrites, &Cue::default())?;
    let (leavers, carriers) = quorum.leavers_and_carriers(0);
    // A leader that was only paused needs no election afterwards.
    let absence = match draft.allows(FaultKind::Pause, &leavers) {
        true => Absence::Plain(FaultKind::Pause),
        false => Absence::plain(draft, &leavers)?,
    };
    let absent = absence.begin(draft, &leavers, &quorum.end);
    quorum.absent.end(draft, &absent.start);
    let mut whole = damage::inflict(draft, &carriers, Files::Logs, &absent.start)?.end;
    // A node must remember that it has lost data.
    let restarts = [(false, 1.0), (true, draft.weight(FaultKind::Kill, &carriers, 1.0))];
    if draft.choose(Axis::SecondRestart, restarts)? {
        let started = draft.file_written(&carriers, &whole, draft.knowledge.start_limit() / 2);
        let noticed = started.plus(draft.few_writes());
        whole = draft.apply(FaultKind::Kill, &carriers, &noticed, Duration::ZERO).end;
    }
    conclude(draft, &absent, &whole, true, Rejoin::Plain);
    Some(())
}

/// Crashes the voters just after they have elected a leader, and leaves them with the nodes that missed the election. They
/// must remember their votes, and may hold a part of what the winner sent. Twice in a row, that is figure 8 of the Raft paper.
pub(super) fn interrupted_election(draft: &mut Draft) -> Option<()> {
    let length = draft.choose(Axis::LagLength, [(LagLength::None, 3.0), (LagLength::FewWrites, 7.0)])?;
    let mut quorum = first_quorum(draft, length, &Cue::default()).filter(|_| draft.names_leader)?;
    let elections = draft.choose(Axis::Elections, [(1, 2.0), (2, 1.0)])?;
    for election in 0..=elections {
        let (leavers, carriers) = quorum.leavers_and_carriers(0);
        // A winner that is only cut off goes on taking writes in its term.
        let absence = match election > 0 && draft.allows(FaultKind::Partition, &leavers) {
            true => Absence::Plain(FaultKind::Partition),
            false => Absence::plain(draft, &leavers)?,
        };
        let absent = absence.begin(draft, &leavers, &quorum.end);
        let (returners, whole) = (quorum.absent.nodes.clone(), quorum.absent.end(draft, &absent.start));
        if election == elections {
            // A node that led a moment ago may still be named, so only a write shows that this quorum works.
            let served = draft.quorum_served(&whole).plus(draft.few_writes());
            Rejoin::FromTheLog.draw(draft, &absent, true, &returners, &served);
            break;
        }
        // The nodes that lagged at first have the shortest logs throughout.
        let (winners, voters) = if election == 0 { (carriers, returners) } else { (returners, carriers) };
        let end = match crash_in_a_new_term(
            draft,
            &voters,
            &whole,
            election > 0 || !quorum.absent.absence.keeps_running(),
        ) {
            Some(crash) => crash.start,
            None => {
                let elected = draft.leader_among(&(&winners | &voters), &whole);
                if let Some(kind) = hardest_stop(draft, &voters) {
                    draft.apply(kind, &voters, &elected, Duration::ZERO);
                }
                elected
            }
        };
        let members = winners.iter().chain(&voters).copied().collect();
        quorum = Quorum { members, absent, state: State::Deposed, end };
    }
    Some(())
}

/// Takes the leader away while followers are catching up. The store must not count them as replicas yet, or let one lead.
pub(super) fn interrupted_catch_up(draft: &mut Draft) -> Option<()> {
    let is_long = draft.knowledge.can_time_a_long_lag() && draft.chance(0.15);
    let length = if is_long { LagLength::Long } else { LagLength::FewWrites };
    let quorum = first_quorum(draft, length, &Cue::default())?;
    let ((leavers, current), lagging) = (quorum.leavers_and_carriers(0), &quorum.absent.nodes);
    let end = quorum.end.plus(draft.few_writes() * 2);
    let back = quorum.absent.end(draft, &end);
    let is_running = quorum.absent.absence.keeps_running();
    let crash = (is_running && draft.chance(0.5)).then(|| crash_in_a_new_term(draft, lagging, &end, false));
    let (begun, slowness) = match crash.flatten() {
        Some(crash) => (crash.start, None),
        None => {
            let kind = draft.pick(&[(FaultKind::SlowDisk, 2.0), (FaultKind::Delay, 1.0)], lagging);
            let stalls = kind == Some(FaultKind::SlowDisk) && is_running;
            let fault =
                kind.map(|kind| if stalls { stall(draft, lagging) } else { mild(draft, kind, lagging) });
            let slowness = fault.map(|fault| draft.inject(fault, &end));
            let started = if is_running { back } else { back.plus(draft.few_writes()) };
            let written = draft.file_written(lagging, &started, draft.knowledge.start_limit());
            (written.plus(draft.instant()), slowness)
        }
    };
    let absent = Absence::plain(draft, &leavers)?.begin(draft, &leavers, &begun);
    let stop = hardest_stop(draft, lagging).filter(|_| slowness.is_some() && draft.chance(0.5));
    let stop = stop.map(|kind| draft.apply(kind, lagging, &absent.start, Duration::ZERO));
    let cut_short = stop.map_or(absent.start.clone(), |stop| stop.start);
    slowness.inspect(|step| draft.heal(step, &cut_short));
    // The lagging nodes are then the first to stand for election.
    let head_start = absent.start.plus(whole_milliseconds(draft.knowledge.election_time() / 2));
    slow_clock(draft, &current, &absent.start, &head_start);
    conclude(draft, &absent, &cut_short, false, Rejoin::Plain);
    Some(())
}

/// Leaves the leader alone for longer than its timeouts, and then has the followers take over without it.
pub(super) fn lost_quorum(draft: &mut Draft) -> Option<()> {
    let (leader, followers) = ([LEADER].into(), followers_with_a_quorum(draft)?);
    let kind = draft.pick(&[(FaultKind::Kill, 1.0), (FaultKind::Pause, 1.0)], &followers)?;
    let away = Absence::Plain(kind).begin(draft, &followers, &Cue::default());
    let election = draft.knowledge.election_time();
    let switch = away.start.plus(draft.between(election * 3 / 2, election * 3));
    let absent = Absence::choose(draft, &leader, false, Notice::None)?.begin(draft, &leader, &switch);
    let whole = away.end(draft, &absent.start);
    conclude(draft, &absent, &whole, false, Rejoin::Plain);
    Some(())
}

/// Interrupts a checkpoint on every follower, and then has one of them lead.
pub(super) fn interrupted_checkpoint(draft: &mut Draft) -> Option<()> {
    let victims = Some(draft.followers()).filter(|nodes| !nodes.is_empty()).unwrap_or(draft.all());
    let [first_stop, last_start] = sweep_checkpoint(draft, &victims, &Cue::default())?;
    let leader = [LEADER].into();
    if followers_with_a_quorum(draft).is_some()
        && let Some(absence) = Absence::plain(draft, &leader)
    {
        // A leader replaces the writes that its followers have lost, but some resume a checkpoint only once they hear from it.
        let at = if draft.chance(0.6) { &first_stop } else { &last_start };
        let absent = absence.begin(draft, &leader, at);
        conclude(draft, &absent, &last_start, false, Rejoin::Plain);
    }
    Some(())
}

/// The followers, if they can elect a leader by themselves.
pub(super) fn followers_with_a_quorum(draft: &Draft) -> Option<Nodes> {
    Some(draft.followers()).filter(|followers| followers.len() >= draft.majority())
}
