//! Faults that stop no node, laid over an episode's other steps at no cost in time.

use plan::FaultKind::{ClockJump, ClockRate, ClockStrobe, ConnectionReset, Delay, PacketLoss, SlowDisk};
use plan::{Connections, Cue, Fault, FaultKind};
use rand::Rng;
use results::journal::Nodes;

use super::choices::Axis;
use super::draft::{Draft, Injected};
use super::knowledge::whole_milliseconds;

/// Whose clock is wrong as the leader changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Clock {
    True,
    /// The old leader's lease outlasts its followers' promise.
    LeaverBehind,
    /// The old leader expires things early, and its timestamps are later than its successor's.
    LeaverAhead,
    CarrierBehind,
    /// The new leader forgets sessions, while their requests are being retried.
    CarrierAhead,
    CarrierStrobed,
}

/// The nodes and the moments of one change of leader.
pub(super) struct Failover<'a> {
    pub leavers: &'a Nodes,
    pub carriers: &'a Nodes,
    pub cut: &'a Cue,
    pub elected: &'a Cue,
    pub end: &'a Cue,
}

/// A lease matters only if the `leavers` are to `keep_running`.
pub(super) fn choose_clock(
    draft: &mut Draft,
    leavers: &Nodes,
    carriers: &Nodes,
    keep_running: bool,
) -> Clock {
    let may_lag = keep_running && [ClockJump, ClockRate].iter().any(|kind| draft.allows(*kind, leavers));
    let values = [
        (Clock::True, 4.0),
        (Clock::LeaverBehind, 2.5 * f64::from(may_lag)),
        (Clock::LeaverAhead, draft.weight(ClockJump, leavers, 1.0)),
        (Clock::CarrierBehind, draft.weight(ClockJump, carriers, 1.0)),
        (Clock::CarrierAhead, draft.weight(ClockJump, carriers, 1.5)),
        (Clock::CarrierStrobed, draft.weight(ClockStrobe, carriers, 0.6)),
    ];
    draft.choose(Axis::Clock, values).unwrap_or(Clock::True)
}

impl Clock {
    pub fn stretches_a_lease(self) -> bool {
        self == Clock::LeaverBehind
    }

    /// Adds any jump that must come before the failover. Returns that, and when the failover may begin.
    pub fn prepare(
        self,
        draft: &mut Draft,
        leavers: &Nodes,
        carriers: &Nodes,
        at: &Cue,
    ) -> (Option<Injected>, Cue) {
        let step = match self {
            Clock::True | Clock::LeaverBehind => return (None, at.clone()),
            Clock::LeaverAhead => set_clock(draft, ClockJump, leavers, 1, at),
            Clock::CarrierBehind => set_clock(draft, ClockJump, carriers, -1, at),
            Clock::CarrierAhead => set_clock(draft, ClockJump, carriers, 1, at),
            Clock::CarrierStrobed => set_clock(draft, ClockStrobe, carriers, 1, at),
        };
        let now = if self == Clock::LeaverAhead { step.start.plus(draft.few_writes()) } else { at.clone() };
        (Some(step), now)
    }

    pub fn apply(self, draft: &mut Draft, prepared: Option<Injected>, failover: &Failover) {
        let Failover { leavers, carriers, cut, elected, end } = *failover;
        prepared.inspect(|step| draft.heal(step, end));
        if !self.stretches_a_lease() {
            return;
        }
        // A jump stretches only the lease that is running, so it comes after the cut.
        let mut settings = vec![(ClockJump, leavers, -1, end), (ClockRate, leavers, -1, end)];
        if draft.plan.store.tolerates.clock_rate_percent() < sandbox::STEEPEST_SLEW_PERCENT {
            settings.push((ClockRate, carriers, 1, elected));
        }
        for (kind, nodes, sign, until) in settings {
            if draft.allows(kind, nodes) {
                let step = set_clock(draft, kind, nodes, sign, cut);
                draft.heal(&step, until);
            }
        }
    }
}

/// Has the timeouts of `nodes` expire late, if the plan allows.
pub(super) fn slow_clock(draft: &mut Draft, nodes: &Nodes, at: &Cue, until: &Cue) {
    if draft.allows(ClockRate, nodes) {
        let step = set_clock(draft, ClockRate, nodes, -1, at);
        draft.heal(&step, until);
    }
}

/// May have every clock jump back and forth, so that whatever expires by it does so between a request and its retry.
pub(super) fn maybe_strobe(draft: &mut Draft, at: &Cue, until: &Cue) {
    let all = draft.all();
    if draft.allows(ClockStrobe, &all) && draft.chance(0.5) {
        let step = set_clock(draft, ClockStrobe, &all, 1, at);
        draft.heal(&step, until);
    }
}

/// Most jumps are nearly as large as the plan allows, since a large one shows whatever a smaller one would.
fn set_clock(draft: &mut Draft, kind: FaultKind, nodes: &Nodes, sign: i32, at: &Cue) -> Injected {
    let mut fault = draft.fault(kind, nodes);
    match &mut fault {
        Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. } => {
            let range = draft.plan.faults.tuned_size(kind).unwrap_or(draft.plan.default_clock_jump());
            let large = draft.between(range.least.max(range.most * 3 / 4), range.most).as_nanos() as i64;
            by.nanos = if draft.chance(0.7) { large } else { by.nanos.abs() } * i64::from(sign);
        }
        Fault::ClockRate { percent, .. } => *percent = percent.abs() * sign,
        _ => {}
    }
    draft.inject(fault, at)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Background {
    None,
    /// On the whole quorum.
    Everywhere(FaultKind),
    OnOne(FaultKind),
    /// Clients lose replies, so deliveries stay unacknowledged and writes are retried.
    ClientsReset,
}

/// May lay one fault over the `quorum`. Slow links and disks widen every race in a failover or a catch-up.
pub(super) fn lay_over(draft: &mut Draft, quorum: &Nodes, at: &Cue, until: &Cue) {
    let one = draft.some_of(quorum, 1);
    let everywhere = |kind, weight| (Background::Everywhere(kind), draft.weight(kind, quorum, weight));
    let on_one = |kind, weight| (Background::OnOne(kind), draft.weight(kind, &one, weight));
    let values = [
        (Background::None, 9.0),
        everywhere(Delay, 1.5),
        everywhere(PacketLoss, 0.2),
        on_one(SlowDisk, 1.5),
        on_one(ConnectionReset, 0.5),
        on_one(FaultKind::CpuStarvation, 0.3),
        (Background::ClientsReset, draft.weight(ConnectionReset, quorum, 1.0)),
    ];
    let fault = match draft.choose(Axis::Background, values) {
        None | Some(Background::None) => return,
        Some(Background::Everywhere(kind)) => mild(draft, kind, quorum),
        Some(Background::OnOne(kind)) => mild(draft, kind, &one),
        Some(Background::ClientsReset) => clients_reset(draft, quorum),
    };
    draft.hold_between(fault, at, until);
}

/// Lets the `quorum` serve `from` then until one of the `sources` has made a checkpoint, and returns when that is. Connections
/// may be reset meanwhile, so that the checkpoint holds requests that are half done. Other faults would delay it.
pub(super) fn serve_past_a_checkpoint(draft: &mut Draft, quorum: &Nodes, sources: &Nodes, from: &Cue) -> Cue {
    let limit = draft.checkpoint_limit();
    // A store keeps some of its log from before a checkpoint.
    let kept = if draft.chance(0.9) {
        draft.between(limit / 12, limit / 8)
    } else {
        draft.between(limit / 3, limit / 2)
    };
    let behind = from.plus(kept);
    let end = draft.checkpoint(sources, &behind, limit).plus(draft.few_writes() / 2);
    if !draft.allows(ConnectionReset, quorum) {
        return end;
    }
    if draft.chance(if draft.plan.workload.model.properties().redelivers { 0.8 } else { 0.15 }) {
        let fault = clients_reset(draft, quorum);
        draft.hold_between(fault, from, &end);
    } else if draft.chance(0.7)
        && let Some(begun) = draft.checkpoint_begun(sources, &behind, &end)
    {
        draft.inject(
            Fault::ConnectionReset { nodes: sources.clone(), of: Connections::Peers, every: limit },
            &begun,
        );
    }
    end
}

/// Slows the links of `nodes`, so that a transfer takes several round trips, and resets it after a few of them.
pub(super) fn cut_transfers(draft: &mut Draft, nodes: &Nodes, at: &Cue, caught_up: &Cue) {
    let by = draft.few_writes() / 4;
    let until = draft.sooner(caught_up, at, whole_milliseconds(draft.knowledge.plain_election_time()));
    if draft.allows(Delay, nodes) && draft.plan.faults.tuned_size(Delay).is_none() {
        draft.hold_between(Fault::Delay { nodes: nodes.clone(), by }, at, &until);
    }
    let every = by * draft.rng.random_range(6..=16);
    draft.hold_between(
        Fault::ConnectionReset { nodes: nodes.clone(), of: Connections::Peers, every },
        at,
        &until,
    );
}

pub(super) fn clients_reset(draft: &mut Draft, nodes: &Nodes) -> Fault<Nodes> {
    Fault::ConnectionReset { nodes: nodes.clone(), of: Connections::Clients, every: draft.few_writes() * 2 }
}

/// A fault of `kind` that still lets elections succeed, unless the plan gives its size.
pub(super) fn mild(draft: &mut Draft, kind: FaultKind, victims: &Nodes) -> Fault<Nodes> {
    let (mut fault, election) = (draft.fault(kind, victims), draft.knowledge.election_time());
    match &mut fault {
        _ if draft.plan.faults.tuned_size(kind).is_some() => {}
        Fault::Delay { by, .. } | Fault::SlowDisk { by, .. } => {
            *by = (*by).min(draft.between(election / 80, election / 20));
        }
        Fault::PacketLoss { percent, .. } => *percent = (*percent).min(10),
        Fault::CpuStarvation { percent, .. } => *percent = 50,
        _ => {}
    }
    fault
}
