//! The conclusion on latency of a run of record version 5, which sent no probes.
//!
//! That version estimated what a stall had held up, by rules that are gone. So, as for the other conclusions of
//! [old runs](crate::migration), what its stored result says becomes an event.

use history::{Interval, Time};
use results::StoreFailureKind;
use results::event_log::{LatencyEvent, LoggedEvent, RunEvent};

use crate::migration::Version;
use crate::{Facts, RunResult};

/// Every reason that version 5 gave about the latency has these words, and no later version changes its files.
const WORDS: &str = "store.objectives asks for";
const NO_RESULT: &str =
    "store.objectives asks for a latency, which this earlier version of Faultline had not yet judged";

/// `result` reads the result that is stored beside the `facts`.
pub(crate) fn add_conclusion(facts: &mut Facts, result: impl FnOnce() -> Option<RunResult>) {
    let has_conclusion = facts.unrecorded.iter().any(|logged| matches!(logged.event, RunEvent::Latency(_)));
    if facts.ran_as >= Version::V6 || facts.plan.store.objectives.latency.is_none() || has_conclusion {
        return;
    }
    let (missed, inconclusive) = result().map_or((None, Some(NO_RESULT.to_owned())), |result| {
        let mut reasons = result.run_verdict.reasons().iter().map(|reason| reason.why.clone());
        let inconclusive = reasons.find(|why| why.contains(WORDS));
        (
            result.store_failures.into_iter().find(|it| it.kind == StoreFailureKind::Latency).map(Box::new),
            inconclusive,
        )
    });
    facts.unrecorded.push(LoggedEvent {
        source: "migration".into(),
        during: Interval { from: Time(0), until: Time(0) },
        event: RunEvent::Latency(LatencyEvent::JudgedEarlier { missed, inconclusive }),
    });
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use results::StoreFailure;
    use serde_json::{Value, json};

    use super::*;
    use crate::{Analysis, CheckConfig, availability, migration, questions};

    /// The objectives of a stored run of version 5 that has this `result`, as they are judged today.
    fn judged_again(result: Option<Value>) -> (Vec<StoreFailure>, Vec<String>) {
        let stored = include_bytes!("../../../../tests/e2e/tests/check/record-version-5/facts.json");
        let mut facts = migration::read_facts(stored).unwrap();
        facts.plan.store.objectives.latency = Some(Duration::from_millis(50));
        add_conclusion(&mut facts, || result.map(|result| serde_json::from_value(result).unwrap()));
        facts.log.clone_from(&facts.unrecorded);
        let analysis = Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts));
        let found = availability::objectives(&facts, &facts.timeline(), &analysis);
        (found.missed, found.inconclusive.into_iter().map(|reason| reason.why).collect())
    }

    #[test]
    fn a_run_of_version_5_keeps_its_conclusion_and_has_no_pass_without_one() {
        let passed: Value = serde_json::from_str(include_str!(
            "../../../../tests/e2e/tests/check/record-version-5/result.json"
        ))
        .unwrap();
        assert_eq!(judged_again(Some(passed.clone())), (vec![], vec![]));
        assert_eq!(judged_again(None), (vec![], vec![NO_RESULT.to_owned()]));

        let why = "store.objectives asks for 99% within 50ms, and 90 of 900 operations were slower";
        let mut result = passed;
        (result["verdict"], result["reasons"]) =
            (json!("invalid"), json!([{ "verdict": "invalid", "why": why }]));
        assert_eq!(judged_again(Some(result.clone())), (vec![], vec![why.to_owned()]));

        let during = Interval { from: Time(0), until: Time(1) };
        let failure = StoreFailure::new(StoreFailureKind::Latency, [history::NodeId(0)], during, why);
        result["store_failures"] = json!([failure]);
        assert_eq!(judged_again(Some(result)), (vec![failure], vec![]));
    }
}
