//! The ways to make nodes restart from their disks, and to disturb what they do then.
//!
//! A store that mishandles a slow, failed or full disk goes on serving from memory. Only a restart shows what it had
//! really saved, and its next checkpoint would hide that again. So each disk fault is followed at once by a crash.

use std::time::Duration;

use plan::{Cue, Fault, FaultKind};
use results::journal::Nodes;

use super::choices::Axis;
use super::damage::{self, Files};
use super::disk_failures::DiskFailure;
use super::draft::{Draft, Injected};
use super::interruptions::{Activity, crash_in};

/// Longer than any episode, so that the crash is what ends the sync.
const STALL: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Crash {
    None,
    /// A kill or a power loss, with nothing before it.
    Plain(FaultKind),
    Damaged,
    /// A crash point in the saving of a write.
    InARequest,
    AfterStalledSync,
    AfterDiskFailure(DiskFailure),
}

/// A crash whose disk fault, if it has one, has been added to the draft.
pub(super) struct Prepared {
    crash: Crash,
    victims: Nodes,
    disk_fault: Option<Injected>,
    /// When the victims have had time to acknowledge what they did not save.
    pub due: Cue,
}

impl Crash {
    /// `none` is the weight of no crash at all, where the others add up to about 10. The disk is damaged only
    /// `with_damage`.
    pub fn choose(draft: &mut Draft, victims: &Nodes, none: f64, with_damage: bool) -> Option<Crash> {
        let stop = hardest_stop(draft, victims);
        let before_a_stop =
            |kind, weight| if stop.is_some() { draft.weight(kind, victims, weight) } else { 0.0 };
        let plain = |kind, weight| (Crash::Plain(kind), draft.weight(kind, victims, weight));
        let mut values = vec![
            (Crash::None, none),
            plain(FaultKind::Kill, 1.0),
            plain(FaultKind::PowerLoss, if draft.plan.store.syncs { 1.0 } else { 6.0 }),
            (Crash::InARequest, draft.weight(FaultKind::CrashPoint, victims, 1.5)),
            (Crash::AfterStalledSync, before_a_stop(FaultKind::SlowDisk, 2.6)),
        ];
        values.extend(DiskFailure::weighted(draft, victims).map(|(failure, interest)| {
            (Crash::AfterDiskFailure(failure), before_a_stop(failure.kind(), 1.4 * interest))
        }));
        values.push((Crash::Damaged, 1.5 * f64::from(with_damage && damage::is_allowed(draft, victims))));
        let crash = draft.choose(Axis::Crash, values)?;
        if let Crash::Plain(kind) = crash {
            draft.count_damage(kind, victims);
        }
        Some(crash)
    }

    pub fn prepare(self, draft: &mut Draft, victims: &Nodes, at: &Cue) -> Prepared {
        let fault = match self {
            Crash::None | Crash::Plain(_) | Crash::Damaged | Crash::InARequest => None,
            Crash::AfterStalledSync => Some(stall(draft, victims)),
            Crash::AfterDiskFailure(failure) => Some(failure.draw(draft, victims)),
        };
        // A write that failed or was cut short does its harm when more are appended after it.
        let is_brief =
            matches!(fault, Some(Fault::DiskFull { .. } | Fault::DiskError { count: Some(_), .. }));
        let mut disk_fault = fault.map(|fault| draft.inject(fault, at));
        let due = match (disk_fault.take_if(|_| is_brief), &disk_fault) {
            (Some(brief), _) => {
                let end = brief.start.plus(draft.few_writes());
                draft.heal(&brief, &end);
                brief.end.plus(draft.few_writes() / 2)
            }
            (_, Some(lasting)) => lasting.start.plus(draft.few_writes()),
            _ => at.clone(),
        };
        Prepared { crash: self, victims: victims.clone(), disk_fault, due }
    }
}

impl Prepared {
    /// Returns the step that stops the victims, if the crash has one.
    pub fn strike(self, draft: &mut Draft, at: &Cue) -> Option<Injected> {
        let kind = match self.crash {
            Crash::None => return None,
            Crash::InARequest => return Some(crash_in(draft, Activity::Request, &self.victims, at)),
            Crash::Damaged => return damage::inflict(draft, &self.victims, Files::Logs, at),
            Crash::Plain(kind) => kind,
            _ => hardest_stop(draft, &self.victims)?,
        };
        let stop = draft.apply(kind, &self.victims, at, Duration::ZERO);
        self.disk_fault.inspect(|step| draft.heal(step, &stop.start));
        Some(stop)
    }
}

/// A power loss if the plan allows one, or else a kill.
pub(super) fn hardest_stop(draft: &Draft, victims: &Nodes) -> Option<FaultKind> {
    [FaultKind::PowerLoss, FaultKind::Kill].into_iter().find(|kind| draft.allows(*kind, victims))
}

/// Syncs that end only with the fault, unless the plan says how slow a disk may be.
pub(super) fn stall(draft: &mut Draft, victims: &Nodes) -> Fault<Nodes> {
    match draft.plan.faults.tuned_size(FaultKind::SlowDisk) {
        Some(_) => draft.fault(FaultKind::SlowDisk, victims),
        None => Fault::SlowDisk { nodes: victims.clone(), by: STALL },
    }
}
