//! JUnit XML: a suite for each verdict, and a test for each way in which it could fall short of a pass.
//!
//! The tests are the same every night, so that a CI server can show since when one has been failing.
//! A violation or a store failure is the store's doing, and is a `failure`. The rest are the test's, and are `error`s.

use std::time::Duration;

use anyhow::Result;
use quick_junit::{NonSuccessKind, Report, TestCase, TestCaseStatus, TestSuite};
use verdict::{RunVerdict, Verdict};

use crate::summary::{FailureEntry, Overview, Subject};

const MAX_KEYS: usize = 20;

const TESTS: [(&str, Verdict); 5] = [
    ("no violation was found", Verdict::Violation),
    ("the store neither crashed nor stayed down", Verdict::StoreFailure),
    ("the record is complete", Verdict::Incomplete),
    ("the test was valid", Verdict::Invalid),
    ("every key was decided", Verdict::Unknown),
];

pub fn render(subjects: &[Subject]) -> Result<String> {
    let mut report = Report::new("faultline");
    report.add_test_suites(subjects.iter().map(suite));
    Ok(report.to_string()?)
}

/// One suite for the whole hunt, with one more test: that none of its failures is new.
pub fn of_hunt(hunt: &Overview) -> Result<String> {
    let mut suite = TestSuite::new(format!("{} hunt", hunt.plan));
    suite.set_time(Duration::try_from_secs_f64(hunt.seconds).unwrap_or_default());
    suite.add_property(("verdict", hunt.verdict.to_string().as_str()));
    for (label, text) in &hunt.figures {
        suite.add_property((*label, printable(text).as_str()));
    }
    let describe = |FailureEntry { signature, details, .. }: &FailureEntry| {
        details.iter().fold(signature.clone(), |lines, (label, text)| format!("{lines}\n    {label}: {text}"))
    };
    let new = Vec::from_iter(hunt.failures.iter().filter(|failure| failure.is_new).map(describe));
    let of_verdicts = TESTS.map(|(name, shortfall)| {
        let reasons = hunt.reasons.iter().filter(|(verdict, _)| *verdict == shortfall);
        let reasons = Vec::from_iter(reasons.map(|(_, why)| why.clone()));
        let is_the_stores = matches!(shortfall, Verdict::Violation | Verdict::StoreFailure);
        (name, !reasons.is_empty() || hunt.verdict == shortfall, is_the_stores, reasons)
    });
    let of_new = ("no new failure was found", !new.is_empty(), true, new);
    for (name, has_failed, is_the_stores, reasons) in of_verdicts.into_iter().chain([of_new]) {
        let mut status = TestCaseStatus::success();
        if has_failed {
            status = TestCaseStatus::non_success(if is_the_stores {
                NonSuccessKind::Failure
            } else {
                NonSuccessKind::Error
            });
            let first_lines = Vec::from_iter(reasons.iter().filter_map(|reason| reason.lines().next()));
            status
                .set_message(printable(&first_lines.join("; ")))
                .set_description(printable(&reasons.join("\n")));
        }
        let mut test = TestCase::new(name, status);
        test.set_classname(suite.name.clone());
        suite.add_test_case(test);
    }
    Ok(Report::new("faultline").add_test_suite(suite).to_string()?)
}

fn suite(subject: &Subject) -> TestSuite {
    let mut suite = TestSuite::new(subject.title());
    suite.add_property(("verdict", subject.run_verdict.verdict().to_string().as_str()));
    suite.add_property(("headline", subject.run_verdict.headline()));
    if let Some(result) = subject.run {
        suite.add_property(("seed", result.run.seed.to_string().as_str()));
        suite.add_property(("run", result.run.id.as_str()));
        for attempt in result.earlier_attempts() {
            let retried = printable(&format!("{}: {}", attempt.description, attempt.why));
            suite.add_property(("retried", retried.as_str()));
        }
        suite.set_time(Duration::try_from_secs_f64(result.load.seconds).unwrap_or_default());
    }
    for (name, shortfall) in TESTS {
        let mut test = TestCase::new(name, status(subject, shortfall));
        test.set_classname(subject.title());
        suite.add_test_case(test);
    }
    suite
}

fn status(subject: &Subject, shortfall: Verdict) -> TestCaseStatus {
    let run_verdict = subject.run_verdict;
    let reasons = run_verdict.reasons().iter().filter(|reason| reason.verdict == shortfall);
    let mut reasons: Vec<&str> = reasons.map(|reason| reason.why.as_str()).collect();
    let hidden = subject.run.and_then(|result| result.hidden_reason()).filter(|(of, _)| *of == shortfall);
    if reasons.is_empty() {
        reasons.extend(hidden.as_ref().map(|(_, why)| why.as_str()));
    }
    if reasons.is_empty() && run_verdict.verdict() != shortfall {
        return TestCaseStatus::success();
    }
    let (kind, description) = match shortfall {
        Verdict::Violation => (NonSuccessKind::Failure, violations(run_verdict)),
        Verdict::Unknown => (NonSuccessKind::Error, unknown_keys(run_verdict)),
        Verdict::StoreFailure => (NonSuccessKind::Failure, store_failures(subject)),
        _ => (NonSuccessKind::Error, reasons.join("\n")),
    };
    let mut status = TestCaseStatus::non_success(kind);
    status.set_type(shortfall.to_string());
    status.set_message(printable(&reasons.join("; "))).set_description(printable(&description));
    status
}

fn violations(run_verdict: &RunVerdict) -> String {
    let mut lines = Vec::new();
    for violation in run_verdict.sample(MAX_KEYS) {
        lines.push(format!("key {}: {}. {}", violation.key, violation.kind, violation.explanation));
        lines
            .extend(violation.witness.iter().take(MAX_KEYS).map(|op| format!("    {:.400}", op.to_string())));
    }
    lines.join("\n")
}

fn store_failures(subject: &Subject) -> String {
    let mut lines = Vec::new();
    for (first, times) in subject.distinct_store_failures().into_iter().take(MAX_KEYS) {
        lines.push(format!(
            "{}: {} ({times} in all, the first {})",
            first.kind,
            first.evidence,
            first.context()
        ));
        lines.extend(first.log.iter().chain(&first.disks).map(|line| format!("    {line}")));
    }
    lines.join("\n")
}

fn unknown_keys(run_verdict: &RunVerdict) -> String {
    let shown = run_verdict.unknown_keys().iter().take(MAX_KEYS);
    shown.map(|unknown| format!("key {}: {}\n", unknown.key, unknown.reason)).collect()
}

/// XML has no way to write these two, and a parser refuses the whole file if it meets one.
fn printable(text: &str) -> String {
    text.replace(['\u{fffe}', '\u{ffff}'], "\u{fffd}")
}
