//! Restores the violations that were confirmed during a run, and that its last analysis lacks.
//!
//! A witness stays valid when the tester later loses the checker that found it, or the part of the record that holds it.
//! But the record also has what may excuse it, so with a gap there it needs a later check of the hosts.

use std::collections::BTreeSet;

use history::{Anomaly, Time, count};
use serde_json::Value as Json;

use crate::{ClockReport, Facts, Hosts, Tally, Violation};

pub(crate) struct Restored {
    /// A reason against a pass for each key that has a witness, and passed all the same, and one for the violations that
    /// the clocks or the hosts put in doubt.
    pub doubts: Vec<String>,
    pub note: Option<String>,
}

impl Restored {
    /// `is_whole` says that `tally` counts every key of the run.
    pub fn add_to(tally: &mut Tally, facts: &Facts, clock: &ClockReport, is_whole: bool) -> Restored {
        let before = tally.keys().violated;
        let trusts_clocks =
            !facts.clocks_are_suspect && clock.hosts.iter().all(|host| host.contradictions == 0);
        let certain =
            facts.confirmed.iter().filter(|violation| trusts_clocks || holds_under_any_clock(violation));
        let timeline = (!is_whole && !facts.confirmed.is_empty()).then(|| facts.timeline());
        let (certain, unchecked): (Vec<_>, Vec<_>) = certain.partition(|violation| {
            timeline.as_ref().is_none_or(|it| were_checked_after(it.hosts(), violation, facts))
        });
        let contradicted = certain.into_iter().filter(|violation| !tally.restore(violation, is_whole));
        // A message that an early drain did not find may still have been delivered afterwards.
        let was_drained = |name: &str| facts.drained_at.keys().any(|&key| record::key_name(key) == name);
        let mut doubts =
            Vec::from_iter(contradicted.filter(|found| !was_drained(&found.key)).map(|found| {
                format!("a bug in Faultline: {} has both a witness and a legal order", found.key)
            }));
        doubts.extend(left_out(tally, facts).filter(|_| !trusts_clocks));
        doubts.extend(unlisted(tally, unchecked).map(|keys| {
            format!(
                "the history of {keys} was illegal, but the run ended before its hosts were checked again, and the record \
                 is not whole, so a host's failure may be the cause"
            )
        }));
        let restored = tally.keys().violated - before;
        let note = (restored > 0).then(|| {
            format!(
                "The verifier confirmed the violation of {} during the run, and that could not be repeated from the \
                 record afterwards. The checkers may have found more than they kept.",
                count(restored, "key")
            )
        });
        Restored { doubts, note }
    }
}

/// Each violation was confirmed under the measured skew bounds, in the part of its history that those put first. Once a
/// clock has broken its limit, even a value that nobody wrote may be that of a write which seemed to come later.
fn left_out(tally: &Tally, facts: &Facts) -> Option<String> {
    unlisted(tally, &facts.confirmed).map(|keys| {
        format!(
            "the history of {keys} seemed illegal during the run, but a clock of the tester's broke the drift limit, and \
             the record does not show that without trusting the clocks"
        )
    })
}

/// How many of the `violations` the `tally` lacks, in words, if any.
fn unlisted<'a>(tally: &Tally, violations: impl IntoIterator<Item = &'a Violation>) -> Option<String> {
    let listed: BTreeSet<_> = tally.violations().iter().map(|violation| &violation.key).collect();
    let keys = violations.into_iter().filter(|violation| !listed.contains(&violation.key)).count();
    (keys > 0).then(|| count(keys as u64, "key").to_string())
}

/// Whether the controller asked the hosts for their problems after the witness's last operation began. It does so before it
/// shows a violation. A machine that was silent while another answered has an excuse of its own.
fn were_checked_after(hosts: &Hosts, violation: &Violation, facts: &Facts) -> bool {
    let Some(began) = violation.witness.iter().filter_map(|op| op["start"].as_i64()).max() else {
        return true;
    };
    // An operation may be dated late by its clock's skew, and a check early by twice as much.
    let slack = facts.plan.tester.skew_limit.saturating_mul(3).as_nanos().try_into().unwrap_or(u64::MAX);
    let since = Time(began.saturating_sub_unsigned(slack));
    facts.plan.store.provisioned().any(|node| hosts.was_checked_after(node, since))
}

/// Whether the witness is one reply with a value that is no payload. The record has such a value as text, and no client of a
/// run writes one at any time.
pub(super) fn holds_under_any_clock(violation: &Violation) -> bool {
    fn has_text(json: &Json, is_value: bool) -> bool {
        let holds_values =
            |field: &str| ["value", "values", "found", "list", "entries", "messages"].contains(&field);
        match json {
            Json::String(_) => is_value,
            Json::Array(items) => items.iter().any(|item| has_text(item, is_value)),
            Json::Object(fields) => fields.iter().any(|(name, it)| has_text(it, holds_values(name))),
            _ => false,
        }
    }
    violation.kind == Anomaly::CorruptValue && matches!(&violation.witness[..], [op] if has_text(op, false))
}
