//! Disk errors and full disks, and which of them the store has been seen to outlive.
//!
//! Most stores stop at the first error from their disks, which is safe, and no different from a crash. To show that one
//! went on wrongly takes a crash and an election. So each failure is first tried where that costs no time, and the
//! elections go to those that the store has outlived.

use std::collections::BTreeMap;
use std::time::Duration;

use plan::{DiskOperation, Fault, FaultKind};
use results::Circumstance;
use results::journal::{Episode, Injection, Nodes};

use super::draft::Draft;

/// By how much a failure's weight is multiplied once a store has mostly outlived it, or has mostly stopped at it.
/// One that is slow to exit sometimes seems to outlive it.
const OUTLIVED: f64 = 5.0;
const STOPPED: f64 = 0.35;
/// A store may answer its clients before it exits, so a shorter failure can't show that it was outlived.
pub(super) const TIME_TO_EXIT: Duration = Duration::from_millis(300);

/// How a pattern begins that only narrows a [`DiskFailure`] to one file.
const ANY_OPERATION: &str = "* ";

/// A failure of whichever request comes next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum DiskFailure {
    Sync,
    Write,
    Full,
}

impl DiskFailure {
    pub fn kind(self) -> FaultKind {
        if self == DiskFailure::Full { FaultKind::DiskFull } else { FaultKind::DiskError }
    }

    /// Each failure with how much it is worth trying on `nodes`, which is 0 if the plan rules it out.
    pub fn weighted(draft: &Draft, nodes: &Nodes) -> [(DiskFailure, f64); 3] {
        [DiskFailure::Sync, DiskFailure::Write, DiskFailure::Full].map(|failure| {
            let interest = draft.knowledge.reactions.interest(&failure.on(nodes, None));
            (failure, draft.weight(failure.kind(), nodes, interest))
        })
    }

    /// Mostly one request fails, which lets a store that retries go on as if nothing were lost. Mostly it is one for the log.
    pub fn draw(self, draft: &mut Draft, nodes: &Nodes) -> Fault<Nodes> {
        let mut fault = self.on(nodes, draft.chance(0.75).then_some(1));
        if let Fault::DiskError { at, .. } = &mut fault
            && draft.chance(0.6)
        {
            at.extend(draft.knowledge.logs().iter().map(|file| format!("{ANY_OPERATION}{file}")));
        }
        fault
    }

    /// An error fails `count` requests, or else all.
    fn on(self, nodes: &Nodes, count: Option<u32>) -> Fault<Nodes> {
        let error = |operation| Fault::DiskError { nodes: nodes.clone(), operation, count, at: Vec::new() };
        match self {
            DiskFailure::Sync => error(DiskOperation::Sync),
            DiskFailure::Write => error(DiskOperation::Write),
            DiskFailure::Full => Fault::DiskFull { nodes: nodes.clone(), free: Default::default() },
        }
    }
}

/// The operation that fails, with its patterns. `None` for a full disk.
type Failed = Option<(DiskOperation, Vec<String>)>;

/// For each failure that a store has met, twice the times that it was still running at the heal, less the other times. It may
/// mishandle a failure in only one role, or only one file.
#[derive(Clone, Default)]
pub(super) struct Reactions(BTreeMap<Failed, i32>);

impl Reactions {
    pub fn observe(&mut self, episode: &Episode) {
        let failures = episode.faults.iter().filter(|each| each.fault.kind().fails_disk_requests());
        for failure in failures.filter(|each| each.is_confirmed()) {
            let had_stopped =
                failure.healed.iter().any(|healed| healed.has(Circumstance::StoppedDuringFault));
            let had_time =
                failure.window.is_some_and(|window| window.until.since(window.from) >= TIME_TO_EXIT)
                    && !episode.faults.iter().any(|other| stops_during(other, failure));
            if had_stopped || had_time {
                *self.0.entry(failed(&failure.fault)).or_default() += if had_stopped { -1 } else { 2 };
            }
        }
    }

    /// What to multiply the weight of this failure by.
    pub fn interest(&self, failure: &Fault<Nodes>) -> f64 {
        self.0.get(&failed(failure)).map_or(1.0, |&lead| if lead > 0 { OUTLIVED } else { STOPPED })
    }

    /// The same for read errors as a whole.
    pub fn interest_in_reads(&self) -> f64 {
        let mut outlived = self.0.iter().filter(|(_, lead)| **lead > 0);
        if outlived.any(|(failed, _)| matches!(failed, Some((DiskOperation::Read, _)))) { 2.0 } else { 1.0 }
    }
}

fn failed(failure: &Fault<Nodes>) -> Failed {
    match failure {
        Fault::DiskError { operation, at, .. } => {
            Some((*operation, at.iter().filter(|it| !it.starts_with(ANY_OPERATION)).cloned().collect()))
        }
        _ => None,
    }
}

fn stops_during(other: &Injection, failure: &Injection) -> bool {
    let is_in_force = |at: history::Time| {
        other.begun.is_some_and(|begun| begun.0 <= at.0) && other.healed_at.is_none_or(|end| at.0 <= end.0)
    };
    (other.fault.kind().stops_node() || other.fault.kind().kills())
        && !other.nodes().is_disjoint(&failure.nodes())
        && failure.healed_at.is_some_and(is_in_force)
}
