//! The verdict on a stored run whose nodes' clocks an earlier build ran several times as fast (`store.speed`).
//!
//! TCP's timers, the clients and all of the store's work kept their true speed. So the store ran on what seemed a much slower
//! machine, and neither a failure nor its absence shows what it does at true speed. Each failure is only a lead.

use history::count;

use crate::{Lead, Reason, RunResult, RunVerdict, Tally, Verdict};

/// The result of a run at any speed, given what it would be at true speed. `tally` has the run's keys, and
/// `others` are its reasons apart from those that the keys give.
pub(crate) fn qualify(mut result: RunResult, tally: &Tally, others: Vec<Reason>) -> RunResult {
    if result.run.speed <= 1 {
        return result;
    }
    result.leads = result.failures.iter().map(|failure| Lead::of(failure, &result)).collect();
    let at_speed = format!("the nodes' clocks ran {} times as fast (store.speed)", result.run.speed);
    let found =
        Vec::from_iter(result.leads.iter().take(3).map(|lead| lead.failure.signature.as_str())).join(", ");
    let mut reasons = vec![Reason::shortfall(match result.leads.len() as u64 {
        0 => format!("{at_speed}, so the run can't pass. It found no lead"),
        leads => format!(
            "{at_speed}, so the run can't pass or blame the store. It found {} ({found}); run its schedule.toml",
            count(leads, "lead")
        ),
    })];
    let mut tally = tally.clone();
    tally.withdraw_violations(&format!("its history is illegal, but {at_speed}"));
    reasons.extend(others.into_iter().filter(|reason| reason.verdict != Verdict::StoreFailure));

    let at_true_speed = std::mem::replace(&mut result.run_verdict, RunVerdict::reach(tally, reasons));
    at_true_speed.notes().iter().for_each(|note| result.run_verdict.note(note));
    (result.failures, result.unattributed_failures) =
        (Vec::new(), std::mem::take(&mut result.store_failures));
    (result.timing.first_violation_s, result.writes.lost) = (None, 0);
    result
}
