//! Losses that an operation with an unknown outcome would explain.
//!
//! Such a history is legal, so the checker can't reject it. The run has to show that a loss would have been seen.

use history::{Interval, Model, count};
use plan::FaultKind;

use crate::{Analysis, Facts, Reason, Writes};

/// When each fault was in force, in the order that [`Analysis::audited_through`] answers in.
pub(crate) fn fault_windows(facts: &Facts) -> Vec<(FaultKind, Interval)> {
    facts.journal.faults().into_iter().filter_map(|fault| Some((fault.kind, fault.window?))).collect()
}

/// A reason for each kind of fault that could have lost a FIFO queue's messages unseen, every time that it occurred.
pub(crate) fn unaudited_faults(facts: &Facts, analysis: &Analysis) -> Vec<Reason> {
    // Without its final reads the run is invalid already, and the messages that waited longest were never read.
    if !facts.plan.workload.model.properties().needs_audit || !facts.drained {
        return Vec::new();
    }
    let kinds = || fault_windows(facts).into_iter().map(|(kind, _)| kind);
    let audited: Vec<FaultKind> = kinds()
        .zip(&analysis.audited_through)
        .filter_map(|(kind, &audited)| audited.then_some(kind))
        .collect();
    let mut unaudited: Vec<FaultKind> = kinds().filter(|kind| !audited.contains(kind)).collect();
    unaudited.sort_unstable();
    unaudited.dedup();
    let reason = |kind| {
        format!(
            "a message lost to a {kind} could have gone unseen: none waited through one in a queue that had no \
             unknown dequeue; raise workload.audit_queues, or let the load run before the first fault"
        )
    };
    unaudited.into_iter().map(reason).map(Reason::shortfall).collect()
}

pub(crate) fn note(model: Model, writes: Writes) -> Option<String> {
    let Writes { acknowledged, excused, audited, .. } = writes;
    match model.properties().needs_audit {
        _ if excused == 0 => None,
        true => Some(format!(
            "Dequeues with an unknown outcome may explain the absence of {}. {:.0}% of acknowledged messages were \
             delivered from queues with no such dequeue, where any loss would have been a violation.",
            count(excused, "acknowledged message"),
            100.0 * audited as f64 / acknowledged.max(audited).max(1) as f64
        )),
        false => Some(format!(
            "Writes and deletes with an unknown outcome may explain the disappearance of {}.",
            count(excused, "acknowledged value")
        )),
    }
}
