//! The ways to keep nodes out of the quorum, and the state that each leaves them in.
//!
//! A node that is out would otherwise be idle, so this is also when it is restarted, at no cost in time.

use std::time::Duration;

use plan::FaultKind::{CrashPoint, Kill, LinkHold, Partition, Pause, PowerLoss, SlowDisk};
use plan::{Cue, Cut, Fault, FaultKind, HoldScope, Shape, Step};
use results::journal::Nodes;

use super::choices::Axis;
use super::crashes::{hardest_stop, stall};
use super::disk_failures::{DiskFailure, TIME_TO_EXIT};
use super::draft::{Draft, Injected, LEADER};
use super::interruptions::{Activity, crash_in};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Absence {
    /// One fault from beginning to end: a partition, a pause, a kill or a power loss.
    Plain(FaultKind),
    /// The nodes hear their peers, and are not heard.
    Unheard,
    /// The nodes are heard, and hear nothing.
    Deaf,
    /// Deaf for a few writes and then cut off. Their peers then hold writes whose outcome the nodes never learn.
    RepliesLost,
    /// The same, but the replies arrive at the end, before any news of the election.
    RepliesHeld,
    /// The nodes reach every peer but the leader.
    CutFromLeader,
    /// Cut off and paused, and resumed first, so that they hear from clients before they hear from their peers.
    ResumedAlone,
    /// The same, but their peers' last replies wait in their sockets, and seem to answer what they ask as they resume.
    ResumedToOldReplies,
    /// Cut off, and restarted with writes that no other node has.
    RestartedAlone,
    CrashedInARequest,
    StalledDisk,
    /// Cut off once a disk error or a full disk has been met.
    FailedDisk(DiskFailure),
}

/// How long an absence may take to come into force.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Notice {
    None,
    /// A fixed time, since the store may have stopped taking writes.
    Brief,
    Any,
}

/// Nodes that are being kept out.
pub(super) struct Absent {
    pub nodes: Nodes,
    pub absence: Absence,
    /// When the fault that keeps them out is injected, and when that is in force.
    pub at: Cue,
    pub start: Cue,
    step: Injected,
    /// The other fault of nodes that are cut off.
    inner: Option<Injected>,
}

impl Absence {
    pub fn plain(draft: &mut Draft, nodes: &Nodes) -> Option<Absence> {
        draft.pick(&[(Partition, 3.0), (Kill, 1.0), (Pause, 1.0)], nodes).map(Absence::Plain)
    }

    /// For followers that only have to fall behind.
    pub fn choose_lag(draft: &mut Draft, nodes: &Nodes) -> Option<Absence> {
        let plain = |kind, weight| (Absence::Plain(kind), draft.weight(kind, nodes, weight));
        let values = [
            plain(Partition, 4.0),
            plain(Kill, 2.0),
            plain(Pause, 2.0),
            plain(PowerLoss, if draft.plan.store.syncs { 1.0 } else { 0.01 }),
            (Absence::Unheard, shaped(draft, Shape::OneWay, nodes, 0.7)),
            (Absence::Deaf, shaped(draft, Shape::OneWay, nodes, 1.0)),
            (Absence::CutFromLeader, shaped(draft, Shape::Bridge, nodes, 1.5)),
        ];
        let failed_disks = failed_disks(draft, nodes, 1.0);
        draft.choose(Axis::Lag, values.into_iter().chain(failed_disks))
    }

    /// Unless the nodes `may_stay` leaders, they are certainly deposed.
    pub fn choose(draft: &mut Draft, nodes: &Nodes, may_stay: bool, notice: Notice) -> Option<Absence> {
        let weight = |kind, weight| draft.weight(kind, nodes, weight);
        let cut_and = |kind, share| if draft.allows(Partition, nodes) { weight(kind, share) } else { 0.0 };
        let mut values = vec![
            (Absence::Plain(Partition), weight(Partition, 2.2)),
            (Absence::Plain(Pause), weight(Pause, 1.2)),
            (Absence::Plain(Kill), weight(Kill, 0.7)),
            (Absence::Plain(PowerLoss), weight(PowerLoss, 0.3)),
            (Absence::Unheard, shaped(draft, Shape::OneWay, nodes, 0.8)),
            (Absence::ResumedAlone, cut_and(Pause, 1.0)),
            (Absence::RestartedAlone, hardest_stop(draft, nodes).map_or(0.0, |kind| cut_and(kind, 1.8))),
        ];
        if notice != Notice::None {
            values.extend([
                (Absence::RepliesLost, shaped(draft, Shape::OneWay, nodes, 2.5)),
                (Absence::RepliesHeld, weight(LinkHold, shaped(draft, Shape::OneWay, nodes, 1.3))),
                (Absence::ResumedToOldReplies, weight(LinkHold, cut_and(Pause, 1.3))),
            ]);
        }
        if notice == Notice::Any {
            values.push((Absence::CrashedInARequest, weight(CrashPoint, 1.0)));
            values.extend(failed_disks(draft, nodes, 1.2));
        }
        if may_stay {
            values.push((Absence::Deaf, shaped(draft, Shape::OneWay, nodes, 0.4)));
            values.push((Absence::StalledDisk, weight(SlowDisk, 1.2)));
        }
        draft.choose(Axis::Absence, values)
    }

    /// Whether a leader's followers may go on hearing from it.
    pub fn may_keep_the_lead(self) -> bool {
        matches!(self, Absence::Deaf | Absence::StalledDisk)
    }

    /// Whether the process that led may still answer clients, after its successor has taken writes.
    pub fn keeps_running(self) -> bool {
        use Absence::*;
        matches!(
            self,
            Plain(Partition | Pause)
                | Unheard
                | Deaf
                | RepliesLost
                | RepliesHeld
                | CutFromLeader
                | ResumedAlone
                | ResumedToOldReplies
                | StalledDisk
        )
    }

    pub fn begin(self, draft: &mut Draft, nodes: &Nodes, at: &Cue) -> Absent {
        let peers = draft.peers_of(nodes);
        let cut = |from: &Nodes, to: &Nodes, one_way| {
            Fault::Partition(vec![Cut { from: from.clone(), to: to.clone(), one_way }])
        };
        let first = match self {
            Absence::RepliesLost => Some(cut(&peers, nodes, true)),
            Absence::RepliesHeld | Absence::ResumedToOldReplies => Some(Fault::LinkHold {
                from: peers.clone(),
                to: nodes.clone(),
                one_way: true,
                of: HoldScope::Link,
            }),
            Absence::FailedDisk(failure) => Some(failure.draw(draft, nodes)),
            _ => None,
        };
        let first = first.map(|fault| draft.inject(fault, at));
        if let (Absence::ResumedToOldReplies, Some(hold)) = (self, &first) {
            // The pause comes before a leader could notice the silence, and the cut only after the replies have arrived.
            let at = hold.start.plus(Step::SHORTEST + draft.instant());
            let pause = draft.apply(Pause, nodes, &at, Duration::ZERO);
            draft.heal(hold, &pause.start);
            let step = draft.inject(cut(nodes, &peers, false), &hold.end.plus(Step::SHORTEST));
            return Absent {
                nodes: nodes.clone(),
                absence: self,
                at,
                start: step.start.clone(),
                step,
                inner: Some(pause),
            };
        }
        let at = first.as_ref().map_or(at.clone(), |step| step.start.plus(draft.few_writes()));
        let fault = match self {
            Absence::CrashedInARequest => None,
            Absence::Unheard | Absence::RepliesHeld => Some(cut(nodes, &peers, true)),
            Absence::Deaf => Some(cut(&peers, nodes, true)),
            Absence::CutFromLeader => Some(cut(nodes, &[LEADER].into(), false)),
            Absence::StalledDisk => Some(stall(draft, nodes)),
            Absence::Plain(kind) => Some(draft.fault(kind, nodes)),
            _ => Some(cut(nodes, &peers, false)),
        };
        let step = match fault {
            Some(fault) => draft.inject(fault, &at),
            None => crash_in(draft, Activity::Request, nodes, &at),
        };
        first.iter().for_each(|first| draft.heal(first, &step.start));
        let inner = match self {
            Absence::ResumedAlone => Some((Pause, at.clone())),
            Absence::RestartedAlone => {
                hardest_stop(draft, nodes).zip(Some(step.start.plus(draft.few_writes())))
            }
            _ => None,
        };
        let inner = inner.map(|(kind, at)| draft.apply(kind, nodes, &at, Duration::ZERO)).or(first);
        Absent { nodes: nodes.clone(), absence: self, at, start: step.start.clone(), step, inner }
    }
}

impl Absent {
    /// Adds what the nodes go through while their peers serve, which those do from `served` on.
    pub fn meanwhile(&self, draft: &mut Draft, served: &Cue) {
        match &self.inner {
            Some(pause) if matches!(self.absence, Absence::ResumedAlone | Absence::ResumedToOldReplies) => {
                draft.heal(pause, served)
            }
            // A lagging follower is back too soon for this.
            Some(failure) if matches!(self.absence, Absence::FailedDisk(_)) => {
                draft.heal(failure, &failure.start.plus(TIME_TO_EXIT));
            }
            _ => {}
        }
    }

    /// Lets the nodes back, and returns when they are.
    pub fn end(&self, draft: &mut Draft, until: &Cue) -> Cue {
        draft.heal(&self.step, until);
        self.inner
            .iter()
            .filter(|_| self.absence == Absence::RepliesHeld)
            .for_each(|hold| draft.heal(hold, until));
        self.step.end.clone()
    }
}

fn failed_disks(draft: &Draft, nodes: &Nodes, weight: f64) -> [(Absence, f64); 3] {
    DiskFailure::weighted(draft, nodes).map(|(failure, interest)| {
        (Absence::FailedDisk(failure), draft.weight(Partition, nodes, weight * interest.min(2.0)))
    })
}

fn shaped(draft: &Draft, shape: Shape, nodes: &Nodes, weight: f64) -> f64 {
    if draft.allows_shape(shape) { draft.weight(Partition, nodes, weight) } else { 0.0 }
}
