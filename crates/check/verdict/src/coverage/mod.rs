//! Whether the run tested what its plan asks for: the load, each kind of operation, and each fault.
//!
//! A store that is down, a fault that did nothing and a load that was never sent all give legal histories. So each of
//! these needs evidence of its own. [`reasons`] is the one function that asks for it, from the plan, the fault journal
//! and the record. The nemesis and the drivers use their own reports only to decide what to try again.

mod faults;
mod load;
mod operations;
pub(crate) mod pace;
pub(crate) mod wide_skew;

pub(crate) use self::faults::{counted_journal, fault_windows, trusted_probes, unfaulted_groups};
pub(crate) use self::load::load_cut_short;
pub use self::load::{TESTERS_MIN_SHARE, exceeds_allowance};
pub(crate) use self::operations::{refused_swaps, rereads};
use crate::rules::shortened;
use crate::{Analysis, CoverageQuestions, Facts, Reason};

pub(crate) fn questions(facts: &Facts) -> CoverageQuestions {
    let Some(load) = facts.whole_load() else { return CoverageQuestions::default() };
    CoverageQuestions {
        fault_free: facts.fault_free(load),
        stops: faults::stops(facts).map(|(node, window, _)| (node, window)).collect(),
    }
}

/// The ways in which the run did not test what its plan asks for.
pub(crate) fn reasons(facts: &Facts, analysis: &Analysis) -> Vec<Reason> {
    let mut reasons = Vec::from_iter(load_cut_short(facts).map(Reason::shortfall));
    let journal = counted_journal(facts, analysis);
    // Only the run's last segment owes every fault of the plan.
    let of_journal = if facts.harm.is_some() {
        journal.reasons_of_episodes()
    } else {
        journal.invalid_reasons(&facts.plan)
    };
    reasons.extend(shortened(of_journal.into_iter().map(Reason::from)));
    let Some(load) = facts.whole_load() else { return reasons };
    reasons.extend(crate::incidents::not_made_up(facts, load).map(Reason::shortfall));
    reasons.extend(shortened(faults::without_requests(facts, analysis).map(Reason::shortfall)));
    reasons.extend(wide_skew::shortfalls(facts).into_iter().map(Reason::shortfall));
    reasons.extend(faults::answers_from_stopped_nodes(facts, analysis).map(Reason::suspicion));
    reasons.extend(load::shortfalls(facts, analysis, load));
    reasons.extend(operations::reasons(facts, analysis, load));
    crate::incidents::with_starvation(facts, load, reasons)
}
