//! A run's failures, grouped by a signature that is the same on any key, in any run and on any night.
//!
//! A signature holds only what a bug shows every time: the model and the anomaly, or how a node ended and what it said
//! then. Keys, nodes, times and the faults in force are left out, since one bug meets many of each. So two bugs that
//! look the same from outside share a signature.

use std::collections::{BTreeMap, BTreeSet};

use history::{Anomaly, Model, count, thousands};
use plan::KnownFailure;
use results::{StoreFailure, StoreFailureKind};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::attribution::status_in_evidence;
use crate::{RunResult, Verdict, log_excerpt};

/// An anomaly that shows only in the replies of a known one can't be told from it. So a run has looked for new failures
/// only if at least this percentage of its operations are of keys that passed.
const MIN_CHECKED_PERCENT: u64 = 50;
/// Ends the signature of a crash whose message could not be read. Any bug may be behind it, so it is never known.
const UNREAD: &str = "/unread";

/// Every violation, or every store failure, of one run that has one signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Failure {
    /// Such as `register/stale-read`, `crash/sigabrt/1f3a09c2` or `no-recovery`.
    pub signature: String,
    /// `violation` or `store-failure`.
    pub verdict: Verdict,
    /// The number of violated keys or of store failures.
    pub count: u64,
    /// A description of one of them.
    pub example: String,
    /// The plan's note on the failure, if the plan lists it as known. Otherwise the failure is new.
    pub known: Option<String>,
}

/// How a run's failures compare with those of an earlier build.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Against {
    /// The name of that build.
    pub build: String,
    /// The signatures that are known only because that build had them.
    pub known: BTreeSet<String>,
    /// The signatures that it had too and that count as new all the same, each with the reason.
    pub changed: BTreeMap<String, String>,
    pub gone: Vec<Gone>,
}

/// A failure of the earlier build that no run of this one showed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Gone {
    pub signature: String,
    /// How many of the earlier build's runs showed it.
    pub runs_before: u64,
    /// From 0 to 1: one minus the chance of seeing none in this build's episodes, if it were as frequent as before.
    pub confidence: f64,
}

impl Failure {
    /// Whether an earlier failure with this signature may be taken for the same bug.
    pub fn can_be_known(signature: &str) -> bool {
        !signature.ends_with(UNREAD)
    }

    /// As in "register/stale-read (new)".
    pub fn label(&self) -> String {
        match &self.known {
            None => format!("{} (new)", self.signature),
            Some(note) => format!("{} (known: {note})", self.signature),
        }
    }
}

impl RunResult {
    /// What the run's verdict would be if the known failures had not happened. That may decide an exit code, and no
    /// more.
    pub fn verdict_of_new_failures(&self) -> Verdict {
        let mut violations = self.failures.iter().filter(|failure| failure.verdict == Verdict::Violation);
        match &self.against {
            Some(against) if violations.all(|it| against.known.contains(&it.signature)) => {
                self.verdict_in_a_gate()
            }
            _ => self.verdict_without_known_failures(self.run_verdict.certified_operations()),
        }
    }

    /// The same, for a gate that goes on to compare each known violation with an earlier build's. A second bug behind such
    /// a signature is the gate's to find, so the legal replies of a violated key count too.
    pub fn verdict_in_a_gate(&self) -> Verdict {
        self.verdict_without_known_failures(self.run_verdict.checked_operations())
    }

    fn verdict_without_known_failures(&self, checked_operations: u64) -> Verdict {
        let mut verdicts = self.run_verdict.reasons().iter().map(|reason| reason.verdict);
        let has_looked = self.is_enough(checked_operations) && self.run_verdict.unsearched_keys() == 0;
        let otherwise = if has_looked { Verdict::Pass } else { Verdict::Unknown };
        verdicts.find(|&verdict| !self.is_known(verdict)).unwrap_or(otherwise)
    }

    /// The [verdict of the new failures](Self::verdict_of_new_failures) and its reason, if the store's known failures hide a
    /// verdict that is no failure and no pass.
    pub fn hidden_reason(&self) -> Option<(Verdict, String)> {
        let (verdict, reasons) = (self.verdict_of_new_failures(), self.run_verdict.reasons());
        let is_hidden =
            matches!(verdict, Verdict::Invalid | Verdict::Unknown) && verdict != self.run_verdict.verdict();
        let own = reasons.iter().find(|reason| reason.verdict == verdict).map(|reason| reason.why.clone());
        let why = || own.or_else(|| self.note_on_known_violations());
        Some((verdict, is_hidden.then(why)??))
    }

    /// Whether this `verdict` applies only because of known failures.
    pub fn is_known(&self, verdict: Verdict) -> bool {
        let mut failures = self.failures.iter().filter(|failure| failure.verdict == verdict).peekable();
        failures.peek().is_some() && failures.all(|failure| failure.known.is_some())
    }

    fn is_enough(&self, checked_operations: u64) -> bool {
        let run = &self.run_verdict;
        run.keys().violated == 0 || checked_operations * 100 >= run.operations() * MIN_CHECKED_PERCENT
    }

    /// What the known violations kept from being checked.
    pub(crate) fn note_on_known_violations(&self) -> Option<String> {
        self.failures
            .iter()
            .find(|failure| failure.verdict == Verdict::Violation && failure.known.is_some())?;
        let run = &self.run_verdict;
        let consequence = match self.is_enough(run.certified_operations()) {
            true => String::new(),
            false => format!(
                " --allow-known needs {MIN_CHECKED_PERCENT}% beside a violation that the plan lists: use more keys, or avoid the known failure."
            ),
        };
        let searched = match run.unsearched_keys() {
            0 => "Each violated key was searched for anomalies of other kinds.".to_owned(),
            keys => format!(
                "A new anomaly may be hidden in {} that could not be searched to the end, so --allow-known does not \
                 exit with 0: raise tester.key_timeout or tester.key_memory, or avoid the known failure.",
                count(keys, "violated key")
            ),
        };
        Some(format!(
            "{searched} The keys that passed have {} of {}.{consequence}",
            thousands(run.certified_operations()),
            count(run.operations(), "operation"),
        ))
    }

    /// The signature of the run's violations of this kind.
    pub fn signature_of_anomaly(&self, kind: Anomaly) -> String {
        of_anomaly(self.run.model, kind)
    }

    /// The signature of one of the run's store failures.
    pub fn signature_of(&self, failure: &StoreFailure) -> String {
        of_failure(failure)
    }

    /// For a store that did not recover, each quoted node's first fatal message, without its numbers.
    pub fn first_fatal_lines(&self, failure: &StoreFailure) -> Vec<String> {
        let log = if failure.kind == StoreFailureKind::NoRecovery { &failure.log[..] } else { &[] };
        log_excerpt::first_fatal_messages(log).map(|message| constant_words(&message)).collect()
    }
}

fn of_failure(failure: &StoreFailure) -> String {
    let mut signature = without_message(failure);
    let has_exited = failure.kind == StoreFailureKind::FirstStart && failure.exit_status.is_some();
    if failure.kind != StoreFailureKind::Crash && !has_exited {
        return signature;
    }
    if let Some(message) = log_excerpt::fatal_message(&failure.log) {
        signature += &format!("/{:08x}", crc32fast::hash(constant_words(&message).as_bytes()));
    }
    if log_excerpt::is_partial(&failure.log) { signature + UNREAD } else { signature }
}

pub(crate) fn of_anomaly(model: Model, kind: Anomaly) -> String {
    format!("{model}/{kind}")
}

/// A store failure's signature, up to the part that depends on a crashed node's log.
pub(crate) fn without_message(failure: &StoreFailure) -> String {
    if let Some(name) = &failure.check {
        return format!("{}/{name}", failure.kind);
    }
    if failure.kind != StoreFailureKind::Crash {
        return failure.kind.to_string();
    }
    let status = failure.exit_status.as_deref().unwrap_or_else(|| status_in_evidence(&failure.evidence));
    format!("{}/{}", failure.kind, status.to_lowercase().replace(' ', "-"))
}

/// Violations first, and of those the commonest.
pub(crate) fn group(result: &RunResult, known: &[KnownFailure]) -> Vec<Failure> {
    let failure = |signature: String, verdict, count, example| {
        let known = known
            .iter()
            .find(|known| known.signature == signature && Failure::can_be_known(&signature))
            .map(|known| known.note.clone());
        Failure { signature, verdict, count, example, known }
    };
    let mut failures = Vec::new();
    for (&kind, &keys) in result.run_verdict.violated_by_kind() {
        let listed = result.run_verdict.all_violations().filter(|violation| violation.kind == kind);
        let example = match listed.min_by_key(|violation| violation.witness.len()) {
            Some(violation) => format!("{}: {}", violation.key, violation.explanation),
            None => format!("a key {}", kind.phrase()),
        };
        failures.push(failure(result.signature_of_anomaly(kind), Verdict::Violation, keys, example));
    }
    failures.sort_by_key(|failure| std::cmp::Reverse(failure.count));

    for each in &result.store_failures {
        let signature = result.signature_of(each);
        if let Some(same) = failures.iter_mut().find(|failure| failure.signature == signature) {
            same.count += 1;
            continue;
        }
        let message = log_excerpt::fatal_message(&each.log).filter(|_| each.kind == StoreFailureKind::Crash);
        let message = message.or(each.first_fatal_line.clone());
        let example =
            message.map_or(each.evidence.clone(), |message| format!("{}: {message}", each.evidence));
        failures.push(failure(signature, Verdict::StoreFailure, 1, example));
    }
    failures
}

fn constant_words(message: &str) -> String {
    log_excerpt::constant_words(message).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn words(log: &[&str]) -> Option<String> {
        let lines: Vec<String> = log.iter().map(|line| line.to_string()).collect();
        log_excerpt::fatal_message(&lines).map(|message| constant_words(&message))
    }

    #[test]
    fn a_crash_is_known_by_its_message_whatever_the_node_the_date_and_the_numbers() {
        let monday = words(&["n1: Mon Jan 4 panic: index 17 out of range at 0xc0001a", "n1: main.apply()"]);
        let friday = words(&["n3: elected", "n3: Fri Feb 5 panic: index 9 out of range at 0x7f3e10"]);
        assert_eq!(monday.as_deref(), Some("panic index out of range at"));
        assert_eq!(monday, friday);
    }

    #[test]
    fn a_stored_value_is_no_part_of_a_signature() {
        for value in ["0000200000022oZQsY_NXVuG05hL0Z-U", "000010000000a-Ab_cd", "00001000000f1Q9x"] {
            let line = format!("n1: panic: bad_checksum of v_{value}, in the write-ahead log");
            assert_eq!(words(&[&line]).unwrap(), "panic bad checksum of v in the write ahead log");
        }
    }

    proptest::proptest! {
        #[test]
        fn a_message_with_no_payload_keeps_its_words(message in "([g-zé_ .-]{0,4}[0-9a-f]{0,12}[g-zé_ .-]){0,6}") {
            let words = message.split(|it: char| !it.is_alphanumeric());
            let words = Vec::from_iter(words.filter(|word| !word.is_empty() && !word.contains(char::is_numeric)));
            proptest::prop_assert_eq!(constant_words(&message), words.join(" "));
        }
    }

    #[test]
    fn a_message_on_the_line_after_its_place_tells_two_panics_in_one_file_apart() {
        let panic = |message| words(&["n1: thread 'main' panicked at src/log.rs:12:5:", message]);
        assert_ne!(panic("n1: the term went back"), panic("n1: the log has a hole"));
    }

    #[test]
    fn assertions_differ_by_their_operators_and_numbers_and_not_by_their_lines() {
        let forms = [
            ["n1: thread 'main' panicked at src/log.rs:LINE:5:", "n1: assertion failed: CLAIM"],
            ["n1: === ASSERTION FAILED ===", "n1: ==> db.c:LINE 'CLAIM' is not true"],
            ["n1: elected", "n1: db: log.c:LINE: apply: Assertion `CLAIM' failed."],
            ["n1: elected", "n1: Assertion failed: CLAIM (log.c: apply: LINE)"],
        ];
        for form in forms {
            let of = |claim, line| {
                let lines = form.map(|it| it.replace("CLAIM", claim).replace("LINE", line));
                words(&[&lines[0], &lines[1]])
            };
            let all = ["size(a) > 0", "size(a) >= 0", "size(a) > 1"].map(|claim| of(claim, "12"));
            assert_eq!(std::collections::BTreeSet::from_iter(&all).len(), 3, "{all:?}");
            assert_eq!(of("size(a) > 0", "90"), all[0]);
        }
        let formatted = |page| words(&[&format!("n1: panic: assertion failed: page {page} is free")]);
        assert_eq!(formatted(7), formatted(9));
    }

    #[test]
    fn a_message_beside_a_gap_in_the_log_does_not_make_a_crash_known() {
        let during = history::Interval { from: history::Time(0), until: history::Time(0) };
        let mut crash =
            StoreFailure::new(StoreFailureKind::Crash, [history::NodeId(0)], during, String::new());
        crash.log.push("n1: panic: survived".into());
        let whole = of_failure(&crash);
        crash.log.insert(0, format!("n1: {}", log_excerpt::LINES_MISSING));
        assert_eq!(of_failure(&crash), whole + UNREAD);
    }

    #[test]
    fn each_stuck_node_is_known_by_its_first_fatal_line() {
        let log = [
            "n1: elected",
            "n2: 10:01 WARN caught an exception",
            "n2: panic: no entry 7",
            "n2: fatal: exiting",
        ];
        let log = log.map(String::from);
        assert_eq!(Vec::from_iter(log_excerpt::first_fatal_messages(&log)), ["panic: no entry 7"]);
    }

    #[test]
    fn an_error_counts_only_if_it_was_the_last_thing_said() {
        let exit = "n1: faultline: the store ended by itself";
        assert_eq!(words(&["n1: Error: bad checksum", exit]).as_deref(), Some("Error bad checksum"));
        assert_eq!(words(&["n1: error: peer unreachable", "n1: elected", exit]), None);
    }
}
