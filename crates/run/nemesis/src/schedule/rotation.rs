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
//! leads straight after it has caught up. The first carrier is harmed by a [prelude](super::preludes), or else by the last
//! episode's [ending](super::rejoin).

use history::NodeId;
use plan::{Cue, FaultKind};
use results::journal::Nodes;

use super::absence::{Absence, Absent, Notice};
use super::background::{self, Failover};
use super::choices::Axis;
use super::crashes::{Crash, hardest_stop};
use super::draft::{Draft, LEADER, VICTIM};
use super::interruptions::{disturb_catch_up, disturb_start, disturb_tasks};
use super::preludes::Prelude;
use super::rejoin::{Rejoin, State};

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

/// For how long the first quorum's followers are left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LagLength {
    /// No write is waited for. A store that needs every replica has then sent some writes to only some, and has yet to give up
    /// on the rest.
    None,
    FewWrites,
    /// Until a checkpoint, after which they need a snapshot.
    Long,
}

pub(super) struct Quorum {
    /// Its likely leader first, and the node that joined it last at the end.
    pub members: Vec<NodeId>,
    pub absent: Absent,
    /// What the absent nodes will have to catch up from.
    pub state: State,
    /// When the quorum has done its part, and may be replaced.
    pub end: Cue,
}

impl Quorum {
    /// The members that make way for the absent nodes, and those that stay. The first `spared` members stay.
    pub fn leavers_and_carriers(&self, spared: usize) -> (Nodes, Nodes) {
        let leavers: Nodes =
            self.members.iter().copied().skip(spared).take(self.absent.nodes.len()).collect();
        let carriers = &self.members.iter().copied().collect() - &leavers;
        (leavers, carriers)
    }
}

pub(super) fn quorum_rotation(draft: &mut Draft) -> Option<()> {
    let prelude = if draft.owes_exposure() { Prelude::None } else { Prelude::choose(draft)? };
    let now = prelude.draw(draft)?;
    let (length, switches) = match prelude {
        // The second switch is what has the lagging nodes lead.
        Prelude::LongLag => (draft.note(Axis::LagLength, LagLength::Long), 2),
        _ => {
            let lengths = [(LagLength::None, 1.5), (LagLength::FewWrites, 7.0)];
            let length = draft.choose(Axis::LagLength, lengths)?;
            (length, draft.choose(Axis::Switches, [(1, 6.0), (2, 2.0), (3, 0.3)])?)
        }
    };
    let mut quorum = first_quorum(draft, length, &now)?;
    for left in (0..switches).rev() {
        quorum = switch(draft, quorum, left == 0)?;
    }
    Some(())
}

/// Leaves followers out, which takes no election. The [`VICTIM`] stays in to be the carrier.
pub(super) fn first_quorum(draft: &mut Draft, length: LagLength, at: &Cue) -> Option<Quorum> {
    let majority = draft.majority() as u16;
    let members: Vec<NodeId> = [LEADER].into_iter().chain((1..majority).rev().map(NodeId)).collect();
    let serving = members.iter().copied().collect();
    let lagging = &draft.all() - &serving;
    let absent = Absence::choose_lag(draft, &lagging)?.begin(draft, &lagging, at);
    let (state, end) = match length {
        LagLength::None => (State::Behind, absent.start.plus(draft.few_writes())),
        LagLength::FewWrites => {
            (State::Behind, draft.write_served(&absent.start).plus(draft.few_writes() / 2))
        }
        LagLength::Long => {
            let (served, source) = (draft.write_served(&absent.start), [VICTIM].into());
            let end = background::serve_past_a_checkpoint(draft, &serving, &source, &served);
            disturb_tasks(draft, &source, &served, &end);
            (State::FarBehind, end)
        }
    };
    Some(Quorum { members, absent, state, end })
}

/// Replaces the `old` quorum with its absent nodes and as few of its members as can be. After the last switch, every node
/// is let back.
fn switch(draft: &mut Draft, old: Quorum, is_last: bool) -> Option<Quorum> {
    let leaver = draft.choose(
        Axis::Leaver,
        [(Leaver::Leader, 6.0), (Leaver::Follower, f64::from(!draft.owes_exposure()))],
    )?;
    let (leavers, carriers) = old.leavers_and_carriers(usize::from(leaver == Leaver::Follower));
    let returners = old.absent.nodes.clone();
    let nodes = &carriers | &returners;

    let (crash, victims) = choose_crash(draft, &carriers, leaver)?;
    let notice = match crash {
        Crash::InARequest => Notice::None,
        Crash::None | Crash::Plain(_) => Notice::Any,
        _ => Notice::Brief,
    };
    let absence = match victims == carriers {
        true => Absence::choose(draft, &leavers, is_last && !draft.owes_exposure(), notice)?,
        // A node that is being restarted can't be kept out by stopping it.
        false => draft.note(Axis::Absence, Absence::Plain(FaultKind::Partition)),
    };

    let clock = background::choose_clock(draft, &leavers, &carriers, absence.keeps_running());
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

    let (elected, mut served) = match leaver {
        Leaver::Leader => draft.takeover(&nodes, &whole, absence.may_keep_the_lead()),
        // The leader is still named, so only a write shows that its quorum works.
        Leaver::Follower => {
            let served = draft.quorum_served(&whole);
            (served.clone(), served)
        }
    };
    stop.inspect(|stop| disturb_start(draft, &carriers, stop, &elected));
    let activity = old.state.note(draft);
    if let Some(restart) = disturb_catch_up(draft, activity, &returners, [&absent.start, &served], true) {
        served = draft.write_served(&restart.end);
    }
    absent.meanwhile(draft, &served);

    let has_led = leaver == Leaver::Leader;
    let rejoin = is_last.then(|| Rejoin::choose(draft, &absent));
    // A leader goes on serving after the last switch, so only its predecessor's clients need more time.
    let is_brief = is_last && !(absence.keeps_running() && (clock.stretches_a_lease() || draft.chance(0.4)));
    let read = served.plus(if is_brief { draft.few_writes() / 2 } else { draft.moment() });
    let failover = Failover {
        leavers: &leavers,
        carriers: &carriers,
        cut: &absent.start,
        elected: &elected,
        end: &read,
    };
    clock.apply(draft, skew, &failover);
    background::lay_over(draft, &nodes, &whole, &read);
    rejoin.inspect(|rejoin| rejoin.draw(draft, &absent, has_led, &carriers, &read));

    let members = carriers.iter().chain(&returners).copied().collect();
    Some(Quorum { members, absent, state: if has_led { State::Deposed } else { State::Behind }, end: read })
}

/// How the `carriers` are crashed, and which nodes with them. A crash shows what is wrong on a disk, and hides what is wrong
/// only in memory.
fn choose_crash(draft: &mut Draft, carriers: &Nodes, leaver: Leaver) -> Option<(Crash, Nodes)> {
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
    Some((Crash::choose(draft, &nodes, none, false)?, nodes))
}
