//! Whether the run tested what its plan asks for: the load, each kind of operation, and each fault.
//!
//! A store that is down, a fault that did nothing and a load that was never sent all give legal histories. So each of
//! these needs evidence of its own. [`shortfalls`] is the one function that asks for it, from the plan, the fault journal
//! and the record. The nemesis and the drivers use their own reports only to decide what to try again.

mod faults;
mod load;
mod operations;

use history::Interval;

pub(crate) use self::faults::{counted_journal, fault_windows, trusted_probes, unfaulted_groups};
pub use self::load::exceeds_allowance;
pub(crate) use self::load::load_cut_short;
pub(crate) use self::operations::{refused_swaps, rereads};
use crate::rules::listed;
use crate::{Analysis, CoverageQuestions, Facts, Load};

pub(crate) fn questions(facts: &Facts) -> CoverageQuestions {
    let Some(load) = load(facts) else { return CoverageQuestions::default() };
    CoverageQuestions {
        fault_free: facts.fault_free(load),
        timed: crate::availability::timed_intervals(facts, load),
        stops: faults::stops(facts).map(|(node, window, _)| (node, window)).collect(),
    }
}

/// The ways in which the run fell short of its plan. Each makes it invalid.
pub(crate) fn shortfalls(facts: &Facts, analysis: &Analysis) -> Vec<String> {
    let mut reasons = Vec::from_iter(load_cut_short(facts));
    reasons.extend(listed(counted_journal(facts, analysis).invalid_reasons(&facts.plan)));
    let Some(load) = load(facts) else { return reasons };
    reasons.extend(crate::incidents::not_made_up(facts, load));
    reasons.extend(listed(faults::without_requests(facts, analysis)));
    reasons.extend(faults::only_under_wide_skew(facts));
    reasons.extend(faults::answers_from_stopped_nodes(facts, analysis));
    reasons.extend(load::shortfalls(facts, analysis, load));
    reasons.extend(operations::shortfalls(facts, analysis));
    reasons
}

/// Whether there are `reasons`, and each is the `skew` or a shortfall of the tester's own work. Operations that did not
/// succeed, a light load, a recovery that was not seen and an action that was not confirmed may be the store's doing.
pub(crate) fn are_the_testers(
    reasons: &[crate::Reason],
    facts: &Facts,
    analysis: &Analysis,
    skew: Option<String>,
) -> bool {
    use results::journal::Ending;

    let has_recovered = |ending: &Option<Ending>| !matches!(ending, None | Some(Ending::Stuck(_)));
    let is_settled = facts.journal.given_up.is_none()
        && facts.journal.episodes.iter().all(|episode| {
            let mut actions = episode.faults.iter().filter(|it| it.fault.kind() == plan::FaultKind::Action);
            has_recovered(&episode.ending) && actions.all(|action| action.is_settled())
        });
    let Some(load) = load(facts).filter(|_| is_settled && !reasons.is_empty()) else { return false };
    let shortfalls: Vec<String> = listed(counted_journal(facts, analysis).invalid_reasons(&facts.plan))
        .chain(listed(faults::without_requests(facts, analysis)))
        .chain(load::of_the_tester(facts, analysis, load))
        .chain(faults::only_under_wide_skew(facts))
        .chain(skew)
        .collect();
    reasons.iter().all(|reason| shortfalls.contains(&reason.why))
}

/// Those of the [`shortfalls`] that more load could make up for.
pub(crate) fn too_little_load(facts: &Facts, analysis: &Analysis) -> Vec<String> {
    let unsent = load(facts).into_iter().flat_map(|load| load::shortfalls(facts, analysis, load));
    unsent.chain(operations::shortfalls(facts, analysis)).collect()
}

fn load(facts: &Facts) -> Option<Interval> {
    let Load { start, end } = facts.load?;
    Some(Interval { from: start, until: end? })
}
