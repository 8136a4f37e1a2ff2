//! Withdraws the violations and failures that something other than the store may have caused.
//!
//! An excuse does not prevent a pass, since a legal history stays legal. It only withdraws what it covers. Whatever was
//! observed before it began still counts.

use std::collections::BTreeSet;

use history::{Anomaly, Model, NodeId, Time, count};
use results::journal::Nodes;
use results::{StoreFailure, StoreFailureKind};

use crate::attribution::{Answer, Effect, Excuse, Timeline};
use crate::rules::{clients, hidden_messages};
use crate::withdrawals::first_loss;
use crate::{ClockReport, Facts, Tally, Violation, known};

/// The violations and failures that are the store's own.
pub(crate) struct Attribution {
    pub tally: Tally,
    /// Earliest first.
    pub failures: Vec<StoreFailure>,
    /// One reason for each violation or failure that was withdrawn. Each makes the run invalid.
    pub withdrawn: Vec<String>,
    pub note: Option<String>,
}

impl Attribution {
    /// `missed` are the recovery limits that the store missed. The crashes are in the `timeline`.
    pub fn of(
        facts: &Facts,
        timeline: &Timeline,
        clock: &ClockReport,
        tally: Tally,
        missed: Vec<StoreFailure>,
    ) -> Attribution {
        let mut attribution = Attribution { tally, failures: Vec::new(), withdrawn: Vec::new(), note: None };
        let excuses = timeline.excuses();
        let of_crashes: Vec<&Excuse> =
            excuses.iter().filter(|it| it.effects.contains(&Effect::Crash)).collect();
        let crashes = timeline.unaccounted().map(|crash| {
            let own =
                if let Answer::Inconclusive(doubt) = &crash.answer { Some(doubt.to_string()) } else { None };
            // An exit that counts as a kill is no cause of itself.
            let mut earlier =
                of_crashes.iter().filter(|it| own.is_none() || it.during.from != crash.during.from);
            let excuse =
                earlier.find(|it| it.covers(Effect::Crash, &Nodes::from([crash.node]), crash.during));
            (crash.as_failure(), excuse.map(|it| it.why.clone()).or(own))
        });
        let missed = missed.into_iter().map(|failure| {
            let doubt = doubt_of_miss(facts, &excuses, &failure);
            (failure, doubt)
        });
        let mut failures: Vec<_> = crashes.chain(missed).collect();
        failures.sort_by_key(|(failure, _)| failure.during.until.0);
        let mut unrecovered = None;
        for (failure, doubt) in failures {
            let Some(doubt) = doubt else {
                let after_fault = facts.journal.faults_before(failure.during.until);
                attribution.failures.push(StoreFailure { after_fault, ..failure });
                continue;
            };
            let why = format!("{doubt}, so this is not attributed to the store: {}", failure.evidence);
            if !attribution.withdrawn.contains(&why) {
                attribution.withdrawn.push(why);
            }
            if failure.kind == StoreFailureKind::NoRecovery {
                unrecovered.get_or_insert(doubt);
            }
        }
        match unrecovered.filter(|_| !facts.drained_without.is_empty()) {
            Some(doubt) => {
                attribution.withdraw_violations(&format!("{doubt}, and the drain went on without a node"))
            }
            None => attribution.allow_for_lost_data(facts, &excuses),
        }
        // The last check widens operations only if it reads a contradiction itself.
        if facts.clocks_are_suspect && clock.hosts.iter().all(|host| host.contradictions == 0) {
            attribution.withdraw_timed_violations(
                facts,
                "a clock of the tester's broke the drift limit in a part of the record that is lost",
            );
        }
        if let Some(doubt) = hidden_messages::doubt(facts) {
            let proved = Vec::from_iter(facts.drained_at.keys().map(|&key| record::key_name(key)));
            let why = format!("a message was never delivered, but {doubt}");
            attribution.tally.withdraw(Anomaly::LostWrite, &proved, &why);
        }
        attribution
    }

    /// One witness from before the first such excuse proves the store wrong, and then all violations are reported. A known
    /// violation proves nothing of any other kind.
    fn allow_for_lost_data(&mut self, facts: &Facts, excuses: &[Excuse]) {
        let Some((from, why)) = &first_loss(facts, excuses) else { return };
        let (tally, model) = (&self.tally, facts.plan.workload.model);
        let early = |kind| if has_a_time(kind, model) { tally.witnesses_before(kind, *from) } else { 0 };
        let first = facts.first_confirmed_given(|queue| tally.first_end_of_loss(queue));
        let earlier = tally.kinds().map(early).sum::<u64>().max(first.is_some_and(|at| at.0 < from.0).into());
        let (known, new): (Vec<_>, Vec<_>) =
            tally.kinds().partition(|&kind| known::lists_anomaly(&facts.plan, kind));
        let violated = self.tally.keys().violated;
        if earlier == 0 {
            self.withdraw_violations(why);
        } else if !known.is_empty() && new.iter().all(|&kind| early(kind) == 0) {
            for kind in new {
                self.withdrawn.push(format!("{why}, so a later {kind} is not attributed to the store"));
                self.tally.withdraw(kind, &[], &format!("its history is illegal, but {why}"));
            }
        } else if earlier < violated {
            self.note = Some(format!(
                "Only {earlier} of the {violated} witnesses are known to have ended before {why}. \
                 The rest may not be the store's fault."
            ));
        }
    }

    fn withdraw_timed_violations(&mut self, facts: &Facts, why: &str) {
        let mut certain = self.tally.certain();
        facts.confirmed.iter().filter(|it| it.under_causal_bounds).for_each(|it| certain.insert(&it.key));
        if certain.is_empty() {
            return self.withdraw_violations(why);
        }
        for kind in Vec::from_iter(self.tally.kinds()) {
            self.tally.withdraw_except(kind, &certain, &format!("its history is illegal, but {why}"));
        }
    }

    fn withdraw_violations(&mut self, why: &str) {
        let violated = self.tally.keys().violated;
        if violated > 0 {
            let keys = count(violated, "key");
            self.withdrawn
                .insert(0, format!("{why}, so the illegal history of {keys} is not attributed to the store"));
            self.tally.withdraw_violations(&format!("its history is illegal, but {why}"));
        }
    }
}

/// The kinds of the `confirmed` violations that no event or host's problem in `facts` can excuse. The answer is final if the
/// nodes and their hosts were looked at after the violations were confirmed.
pub fn unexcused_anomalies(facts: &Facts) -> BTreeSet<Anomaly> {
    let first_loss = first_loss(facts, &facts.timeline().excuses()).map(|(from, _)| from.0);
    let is_unexcused = |violation: &&Violation| {
        let seen = last_observation(violation, facts.plan.workload.model);
        let seen = seen.or_else(|| facts.first_confirmed(&facts.confirmed));
        first_loss.is_none_or(|loss| seen.is_some_and(|seen| seen.0 < loss))
    };
    facts.confirmed.iter().filter(is_unexcused).map(|violation| violation.kind).collect()
}

/// Why a missed limit is not attributed to the store, if it is not.
pub(crate) fn doubt_of_miss(facts: &Facts, excuses: &[Excuse], miss: &StoreFailure) -> Option<String> {
    let of_clients =
        || clients::doubt(facts, miss.during).filter(|_| miss.kind == StoreFailureKind::NoRecovery);
    excuse_for_silence(facts, excuses, miss).or_else(of_clients)
}

/// One whole limit with no excuse is enough for blame, so only the last of a longer wait matters.
fn excuse_for_silence(facts: &Facts, excuses: &[Excuse], failure: &StoreFailure) -> Option<String> {
    let last_limit = facts.starvation().last(facts.plan.store.ready.heal, failure.during);
    let nodes = failure.nodes.iter().filter_map(|name| NodeId::named(name)).collect();
    let covers = |excuse: &&Excuse| excuse.covers_wait(&nodes, last_limit);
    excuses.iter().find(covers).map(|excuse| excuse.why.clone())
}

/// By when everything that makes a witness illegal had happened. `None` if the witness does not show that.
fn last_observation(violation: &Violation, model: Model) -> Option<Time> {
    violation.witness_end().filter(|_| has_a_time(violation.kind, model))
}

/// The witness of a lost message is confirmed against the whole history, since the message is missed only at the drain.
fn has_a_time(kind: Anomaly, model: Model) -> bool {
    !(model.properties().redelivers && kind == Anomaly::LostWrite)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_loss_of_a_message_that_may_be_redelivered_has_no_time() {
        let model = serde_json::from_str(r#""at-least-once-queue""#).unwrap();
        let seen = |kind| {
            let witness = vec![serde_json::json!({"start": 1, "end": 2})];
            last_observation(&Violation::new("k0".into(), kind, String::new(), witness), model)
        };
        assert_eq!([Anomaly::CorruptValue, Anomaly::LostWrite].map(seen), [Some(Time(2)), None]);
    }
}
