//! Quorum rotation: only a bare majority works at a time, and each majority shares as few nodes as it can with the last.
//!
//! Elections take most of a run's time, so each switch of the quorum gives every node a part:
//!
//! | Node | Its part | What that tests |
//! | --- | --- | --- |
//! | The *leaver*, mostly the leader | Is kept out, under load | Leases, requests in flight, a tail that was never committed |
//! | The *carrier*, in both quorums | May be crashed. It alone has the latest writes, so it must lead next | What it saved, and whatever has harmed it so far |
//! | The *returner* | Must catch up before any write succeeds | Truncation, snapshots, votes for a stale node |
//!
//! The returner is the next switch's carrier. Harm to one replica shows only when that replica serves, and so each node
//! leads straight after it has caught up. The last leaver returns to a whole cluster, and is the next episode's first carrier.

use history::NodeId;
use plan::{Cue, FaultKind};
use results::journal::Nodes;

use super::absence::{Absence, Absent, Notice};
use super::background::{self, Failover};
use super::choices::Axis;
use super::crashes::{Crash, hardest_stop};
use super::draft::{Draft, LEADER};
use super::interruptions::{Activity, disturb_catch_up, disturb_start, disturb_tasks};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Leaver {
    Leader,
    Follower,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victims {
    FollowingCarrier,
    LeadingCarrier,
    All,
}

/// How long a quorum serves.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Service {
    /// No write is waited for. A new leader has then replicated little or nothing.
    None,
    FewWrites,
    /// Long enough for clients to read what the leader holds.
    Moment,
    /// Long enough for a checkpoint, after which those who are out need a snapshot.
    Long,
    Longest,
}

/// What a node that returns has to catch up from.
#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Behind,
    FarBehind,
    /// It led, and so has writes that it must give up.
    Deposed,
    DeposedAndFarBehind,
    Damaged,
}

struct Quorum {
    /// Its likely leader first, and the node that joined it last at the end.
    members: Vec<NodeId>,
    absent: Absent,
    leaver: Leaver,
    service: Service,
    /// When its service is over.
    end: Cue,
    /// Whether the store may rightly be waiting for the absent nodes.
    may_be_stuck: bool,
}

impl Quorum {
    fn ends_at_election(&self) -> bool {
        self.service == Service::None && self.leaver == Leaver::Leader
    }
}

pub(super) fn quorum_rotation(draft: &mut Draft) -> Option<()> {
    let mut quorum = first_quorum(draft)?;
    let switches = match quorum.service {
        // The second switch is what has the lagging nodes lead.
        Service::Long => 2,
        _ if draft.owes_exposure() => 1,
        _ => draft.choose(Axis::Switches, [(1, 4.0), (2, 4.0), (3, 0.8)])?,
    };
    for left in (0..switches).rev() {
        // Nobody knows who leads after an election that was cut short, so no further switch can be planned.
        let is_last = left == 0 || quorum.ends_at_election();
        quorum = switch(draft, quorum, is_last)?;
        if is_last {
            break;
        }
    }
    let activity = note_state(draft, &quorum);
    let back = quorum.absent.end(draft, &quorum.end);
    if !quorum.may_be_stuck {
        let ready = draft.ready(&back);
        disturb_catch_up(draft, activity, &quorum.absent.nodes, [&quorum.end, &ready], false);
    }
    Some(())
}

/// Leaves followers out, which takes no election. Slot 1, which the last episode harmed, stays in to be the carrier.
fn first_quorum(draft: &mut Draft) -> Option<Quorum> {
    let majority = draft.majority() as u16;
    let members: Vec<NodeId> = [LEADER].into_iter().chain((1..majority).rev().map(NodeId)).collect();
    let lagging = &draft.all() - &members.iter().copied().collect();
    let absent = Absence::choose_lag(draft, &lagging)?.begin(draft, &lagging, &Cue::default());
    let long = f64::from(draft.knowledge.can_time_a_long_lag());
    let is_free = f64::from(!draft.owes_exposure());
    let values =
        [(Service::None, 3.0 * is_free), (Service::FewWrites, 7.0), (Service::Long, 0.8 * is_free * long)];
    let service = draft.choose(Axis::LagLength, values)?;
    let served = match service {
        // A store that needs every replica has then sent these writes to only some, and has yet to give up on the rest.
        Service::None => absent.start.plus(draft.few_writes()),
        _ => draft.write_served(&absent.start),
    };
    let end = service.end(draft, &[NodeId(1)].into(), &served);
    Some(Quorum { members, absent, leaver: Leaver::Follower, service, end, may_be_stuck: false })
}

/// Replaces the `old` quorum with its absent nodes and as few of its members as can be.
fn switch(draft: &mut Draft, old: Quorum, is_last: bool) -> Option<Quorum> {
    // The switch after an election must come before the new leader has replicated anything.
    let is_urgent = old.ends_at_election();
    let leavers =
        [(Leaver::Leader, 9.0), (Leaver::Follower, f64::from(!is_urgent && !draft.owes_exposure()))];
    let leaver = draft.choose(Axis::Leaver, leavers)?;
    let (returners, skipped) = (old.absent.nodes.clone(), usize::from(leaver == Leaver::Follower));
    let leavers: Nodes = old.members.iter().copied().skip(skipped).take(returners.len()).collect();
    let carriers = &old.members.iter().copied().collect() - &leavers;
    let nodes = &carriers | &returners;

    let (crash, victims) = choose_crash(draft, &carriers, leaver, is_urgent, is_last)?;
    let absence = match victims == carriers {
        // If the store rightly waits for it, a leader that was only paused needs no election afterwards.
        true if crash.damages_disk() && draft.allows(FaultKind::Pause, &leavers) => {
            Absence::Plain(FaultKind::Pause)
        }
        true => Absence::choose(
            draft,
            &leavers,
            is_last,
            match crash {
                _ if is_urgent => Notice::None,
                Crash::InARequest => Notice::None,
                Crash::None | Crash::Plain(_) => Notice::Any,
                _ => Notice::Brief,
            },
        )?,
        // A node that is being restarted can't be kept out by stopping it.
        false => draft.note(Axis::Absence, Absence::Plain(FaultKind::Partition)),
    };
    let may_be_stuck = crash.damages_disk() || matches!(absence, Absence::Deaf | Absence::StalledDisk);
    let unless_exposing = |weight| if draft.owes_exposure() { 0.0 } else { weight };
    let service = match is_last {
        true if may_be_stuck => draft.note(Axis::Service, Service::Moment),
        // A repair may depose the leader, and replaces what a long lag would set up.
        true if matches!(absence, Absence::Damaged(_)) => match draft.owes_exposure() {
            true => Service::Moment,
            false => Service::FewWrites,
        },
        // The leader goes on serving after the last switch, so its clients seldom need extra time.
        true => {
            let long = f64::from(draft.knowledge.can_time_a_long_lag());
            let values = [
                (Service::None, unless_exposing(2.0)),
                (Service::FewWrites, unless_exposing(1.0)),
                (Service::Moment, 4.0),
                (Service::Long, 3.2 * long),
                (Service::Longest, 0.5 * long),
            ];
            draft.choose(Axis::Service, values)?
        }
        false => {
            let elects = f64::from(leaver == Leaver::Leader && draft.names_leader);
            draft
                .choose(Axis::Interlude, [(Service::None, unless_exposing(elects)), (Service::Moment, 1.2)])?
        }
    };

    let may_be_stale = absence.keeps_running() && service != Service::None;
    let clock = background::choose_clock(draft, &leavers, &carriers, may_be_stale, !is_urgent);
    let (skew, now) = clock.prepare(draft, &leavers, &carriers, &old.end);
    let prepared = crash.prepare(draft, &victims, &now);
    let due = prepared.due.clone();
    let (absent, stop) = if crash == Crash::InARequest {
        let stop = prepared.strike(draft, &due)?;
        (absence.begin(draft, &leavers, &stop.start), Some(stop))
    } else {
        let absent = absence.begin(draft, &leavers, &due);
        let stop = prepared.strike(draft, &absent.at);
        (absent, stop)
    };
    // A node that came back any earlier might be told what it has missed.
    let mut whole = old.absent.end(draft, &absent.start);
    if let Some(stop) = &stop {
        draft.heal(stop, &absent.start);
        whole = stop.end.clone();
    }

    // A node that led a moment ago may still be named, so only a write shows that its quorum works.
    let awaits_leader = leaver == Leaver::Leader && !is_urgent && draft.names_leader;
    let elected = match (awaits_leader, may_be_stuck) {
        (false, _) => draft.quorum_served(&whole),
        (true, true) => draft.leader_if_any(&nodes, &whole),
        (true, false) => draft.leader_among(&nodes, &whole),
    };
    let mut served = if awaits_leader && service != Service::None {
        draft.write_served(&elected)
    } else {
        elected.clone()
    };
    if let Some(stop) = stop.filter(|_| !may_be_stuck && !is_urgent) {
        disturb_start(draft, &carriers, &stop, &elected);
    }
    let activity = note_state(draft, &old);
    if service != Service::None
        && !may_be_stuck
        && let Some(restart) = disturb_catch_up(draft, activity, &returners, [&whole, &served], true)
    {
        served = draft.write_served(&restart.end);
    }
    absent.meanwhile(draft, &served);
    let end = match service {
        Service::None if !is_last => background::slow_replication(draft, &whole, &elected),
        _ => service.end(draft, &carriers, &served),
    };

    let failover =
        Failover { leavers: &leavers, carriers: &carriers, cut: &absent.start, elected: &elected, end: &end };
    clock.apply(draft, skew, &failover);
    match service {
        Service::None => {}
        Service::FewWrites | Service::Moment => background::lay_over(draft, &nodes, &whole, &end),
        Service::Long | Service::Longest => {
            disturb_tasks(draft, &returners, &served, &end);
            background::reset_connections(draft, &nodes, &served, &end);
        }
    }
    // After an election that led to nothing, the node that returns has the longer log.
    let order = if is_urgent { [&returners, &carriers] } else { [&carriers, &returners] };
    let members = order.into_iter().flatten().copied().collect();
    Some(Quorum { members, absent, leaver, service, end, may_be_stuck })
}

/// How the `carriers` are crashed, and which nodes with them.
fn choose_crash(
    draft: &mut Draft,
    carriers: &Nodes,
    leaver: Leaver,
    is_urgent: bool,
    is_last: bool,
) -> Option<(Crash, Nodes)> {
    if is_urgent {
        // The carriers have just voted, and must remember that.
        let stop = hardest_stop(draft, carriers).filter(|_| draft.chance(0.75));
        return Some((stop.map_or(Crash::None, Crash::Plain), carriers.clone()));
    }
    let all = draft.all();
    let may_crash_all = hardest_stop(draft, &all).is_some() && draft.allows(FaultKind::Partition, carriers);
    let victims = match leaver {
        Leaver::Follower => draft.note(Axis::Victims, Victims::LeadingCarrier),
        Leaver::Leader => {
            let values = [(Victims::FollowingCarrier, 12.0), (Victims::All, 0.7 * f64::from(may_crash_all))];
            draft.choose(Axis::Victims, values)?
        }
    };
    let (nodes, none) = match victims {
        Victims::FollowingCarrier => (carriers.clone(), 9.0),
        Victims::LeadingCarrier => (carriers.clone(), 0.01),
        Victims::All => (all, 0.0),
    };
    Some((
        Crash::choose(draft, &nodes, none, is_last && leaver == Leaver::Leader && !draft.owes_exposure())?,
        nodes,
    ))
}

/// Notes the state of the nodes that were absent from `quorum`, and returns how they are likely to catch up.
fn note_state(draft: &mut Draft, quorum: &Quorum) -> Activity {
    let state = match (quorum.leaver, quorum.service >= Service::Long) {
        _ if matches!(quorum.absent.absence, Absence::Damaged(_)) => State::Damaged,
        (Leaver::Follower, false) => State::Behind,
        (Leaver::Follower, true) => State::FarBehind,
        (Leaver::Leader, false) => State::Deposed,
        (Leaver::Leader, true) => State::DeposedAndFarBehind,
    };
    let is_rebuilt = !matches!(draft.note(Axis::State, state), State::Behind | State::Deposed);
    if draft.note(Axis::OwesExposure, is_rebuilt) { Activity::Rebuild } else { Activity::CatchUp }
}

impl Service {
    /// When service that began at `served` ends. The absent nodes will catch up from one of the `sources`.
    fn end(self, draft: &mut Draft, sources: &Nodes, served: &Cue) -> Cue {
        let limit = draft.checkpoint_limit();
        // A store keeps some of its log from before a checkpoint.
        let lead = match self {
            Service::None => return served.clone(),
            Service::FewWrites => return served.plus(draft.few_writes() / 2),
            Service::Moment => return served.plus(draft.moment()),
            Service::Long => draft.between(limit / 12, limit / 6),
            Service::Longest => draft.between(limit / 3, limit * 2 / 3),
        };
        draft.checkpoint(sources, &served.plus(lead), limit).plus(draft.few_writes() / 2)
    }
}
