//! Whether the run tested what its plan asks for: the load, each kind of operation, and each fault.
//!
//! A store that is down, a fault that did nothing and a load that was never sent all give legal histories. So each of
//! these needs evidence of its own. [`shortfalls`] is the one function that asks for it, from the plan, the fault journal
//! and the record. The nemesis and the drivers use their own reports only to decide what to try again.

mod faults;
mod load;
mod operations;

use history::{Interval, NodeId};
use plan::Serves;
use results::journal::Nodes;

pub(crate) use self::faults::{counted_journal, fault_windows, trusted_probes, unfaulted_groups};
pub use self::load::exceeds_allowance;
pub(crate) use self::load::load_cut_short;
pub(crate) use self::operations::{refused_swaps, rereads};
use crate::rules::listed;
use crate::{Analysis, CoverageQuestions, Facts, Load};

pub(crate) fn questions(facts: &Facts) -> CoverageQuestions {
    let Some(load) = load(facts) else { return CoverageQuestions::default() };
    let window = |recovery_window: results::journal::RecoveryWindow| Interval {
        from: recovery_window.from,
        until: recovery_window.until.unwrap_or(load.until),
    };
    CoverageQuestions {
        fault_free: facts.journal.fault_free(load),
        recovery_windows: facts.journal.recovery_windows().into_iter().map(window).collect(),
        stops: faults::stops(facts).map(|(node, window, _)| (node, window)).collect(),
    }
}

/// The ways in which the run fell short of its plan. Each makes it invalid.
pub(crate) fn shortfalls(facts: &Facts, analysis: &Analysis) -> Vec<String> {
    let mut reasons = Vec::from_iter(load_cut_short(facts));
    reasons.extend(listed(counted_journal(facts, analysis).invalid_reasons(&facts.plan)));
    let Some(load) = load(facts) else { return reasons };
    reasons.extend(listed(faults::without_requests(facts, analysis)));
    reasons.extend(faults::answers_from_stopped_nodes(facts, analysis));
    reasons.extend(load::shortfalls(facts, analysis, load));
    reasons.extend(operations::shortfalls(facts, analysis));
    reasons.extend(facts.journal.unserved.clone());
    reasons.extend(listed(silent_nodes(facts, analysis)));
    reasons
}

fn load(facts: &Facts) -> Option<Interval> {
    let Load { start, end } = facts.load?;
    Some(Interval { from: start, until: end? })
}

/// The nemesis waits for each node, on the drivers' reports. This checks those reports against the record.
fn silent_nodes(facts: &Facts, analysis: &Analysis) -> Vec<String> {
    let has_stopped_waiting = facts.journal.unserved.is_some() || !facts.journal.failures.is_empty();
    if facts.plan.serves() == Serves::Leader || has_stopped_waiting {
        return Vec::new();
    }
    // A driver may go on asking a spare for a moment after the heal has removed it.
    let is_member = |node: &NodeId| node.0 < facts.plan.store.nodes;
    let windows = facts.journal.recovery_windows().into_iter().zip(&analysis.coverage.nodes);
    (windows.map(|(recovery_window, seen)| {
        (recovery_window.after, seen.silent().filter(is_member).collect::<Nodes>())
    }))
    .filter(|(_, silent)| !silent.is_empty())
    .map(|(after, silent)| format!("no operation succeeded on {} after {after} was healed", names(&silent)))
    .collect()
}

fn names(nodes: &Nodes) -> String {
    nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(" ")
}
