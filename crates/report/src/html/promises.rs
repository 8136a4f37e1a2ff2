//! The five things that Faultline promises of a verdict, each with this result's evidence.

use history::Format;
use verdict::{KeyCounts, Reason, RunVerdict, Verdict};

use crate::html::source::{Run, Source, Subject};
use crate::html::words::{count, nanos, number};

pub struct Promise {
    pub title: &'static str,
    pub standing: Standing,
    pub evidence: String,
    /// The section that tells more.
    pub section: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Met,
    NotMet,
    /// There is nothing to show either way.
    NotApplicable,
}

impl Standing {
    fn of(met: bool) -> Standing {
        if met { Standing::Met } else { Standing::NotMet }
    }
}

pub fn promises(source: &Source) -> [Promise; 5] {
    let (run_verdict, run) = (source.run_verdict(), source.run());
    let promise = |title, (standing, evidence), section| Promise { title, standing, evidence, section };
    let record = match &source.subject {
        Subject::Run(run) => record(run),
        Subject::File(_, format) => file(run_verdict, *format),
    };
    let (violated, unknown) = (run_verdict.keys().violated > 0, run_verdict.keys().unknown > 0);
    let has_gaps = run.is_some_and(|run| !run.result.record.gaps.is_empty());
    [
        promise("Every operation is on record", record, has_gaps.then_some("gaps")),
        promise("Every violation is confirmed", witnesses(run_verdict), violated.then_some("violations")),
        promise("Order allows for clock skew", clocks(source), run.map(|_| "clocks")),
        promise("Every key is fully checked", keys(run_verdict), unknown.then_some("gaps")),
        promise("Every fault took effect", faults(run), run.map(|_| "faults")),
    ]
}

fn record(run: &Run) -> (Standing, String) {
    let record = &run.result.record;
    let counts = format!("{} issued and {} recorded", number(record.issued), number(record.recorded));
    let evidence = match (record.gaps.len() as u64, record.machines) {
        (0, _) if record.issued == 0 => return (Standing::NotApplicable, "No operation was issued.".into()),
        (0, 0 | 1) => format!("{counts}, with no gap. The record was kept on one machine only."),
        (0, machines) => format!("{counts}, with no gap, and every part on {machines} machines or more."),
        (gaps, _) => format!("The record has {}. As far as is known, {counts}.", count(gaps, "gap")),
    };
    (Standing::of(record.gaps.is_empty()), evidence)
}

fn file(run_verdict: &RunVerdict, format: Format) -> (Standing, String) {
    match (run_verdict.verdict(), format) {
        (Verdict::Incomplete, _) => (Standing::NotMet, "The file has a gap.".into()),
        (_, Format::Etcd) => {
            (Standing::NotApplicable, "etcd's reports can't show that they are whole.".into())
        }
        (_, Format::Jepsen | Format::JepsenJson | Format::JepsenText) => {
            (Standing::NotApplicable, "Jepsen's format can't show that a history is whole.".into())
        }
        (_, Format::JsonLines) => {
            let operations = count(run_verdict.operations(), "operation");
            (Standing::Met, format!("The file holds the {operations} that its trailer counts."))
        }
    }
}

fn witnesses(run_verdict: &RunVerdict) -> (Standing, String) {
    match run_verdict.keys().violated {
        0 => (Standing::NotApplicable, "No violation is reported.".into()),
        violated => {
            let keys = count(violated, "key");
            let evidence =
                format!("A verifier that shares no logic with the checker confirmed the witness of {keys}.");
            (Standing::Met, evidence)
        }
    }
}

fn clocks(source: &Source) -> (Standing, String) {
    match source.run().map(|run| &run.result.clock) {
        Some(_) if source.run_verdict().operations() == 0 => {
            (Standing::NotApplicable, "No operation was timed.".into())
        }
        Some(clock) => {
            let (measured, limit) = (nanos(clock.max_skew_ns), nanos(clock.limit_ns));
            let evidence = format!(
                "Each operation has its own measured bound. The widest is ±{measured}, and the limit ±{limit}."
            );
            (Standing::of(clock.max_skew_ns <= clock.limit_ns), evidence)
        }
        None if source.has_clocks() => {
            (Standing::Met, "The bounds that the file states were applied. They were not verified.".into())
        }
        None => (
            Standing::NotApplicable,
            "In Jepsen's format, the order of the file is the order in time.".into(),
        ),
    }
}

fn keys(run_verdict: &RunVerdict) -> (Standing, String) {
    let KeyCounts { total, passed, violated, unknown } = run_verdict.keys();
    let replayed = format!("The verifier replayed a legal order for {}", count(passed, "key"));
    let is_partial = |reason: &Reason| matches!(reason.verdict, Verdict::Incomplete | Verdict::Unknown);
    match (total, violated, unknown) {
        (0, ..) => (Standing::NotMet, "There was no key to check.".into()),
        (_, _, 0) if run_verdict.reasons().iter().any(is_partial) => {
            (Standing::NotMet, "Some operations may not have been checked, for the reasons above.".into())
        }
        (_, 0, 0) => (Standing::Met, format!("{replayed}, which is all of them.")),
        (_, _, 0) => {
            (Standing::Met, format!("{replayed}, and a witness for the other {}.", number(violated)))
        }
        _ => (
            Standing::NotMet,
            format!("{} of {} could not be decided.", number(unknown), count(total, "key")),
        ),
    }
}

fn faults(run: Option<&Run>) -> (Standing, String) {
    let Some(Run { result, facts, .. }) = run else {
        return (Standing::NotApplicable, "A history file can't show that there were any.".into());
    };
    let missing: Vec<String> = (facts.plan.faults.planned_kinds().into_iter())
        .filter(|&kind| result.attempted_faults().all(|fault| fault.kind != kind))
        .filter(|kind| !result.kinds_left_out.contains_key(kind))
        .map(|kind| kind.to_string())
        .collect();
    let all = count(result.attempted_faults().count() as u64, "fault");
    match result.attempted_faults().filter(|fault| !fault.confirmed).count() as u64 {
        0 if !missing.is_empty() => {
            (Standing::NotMet, format!("Planned and never injected: {}.", missing.join(", ")))
        }
        0 if !facts.journal.invalid_reasons(&facts.plan).is_empty() => {
            (Standing::NotMet, "The schedule was not completed, for the reasons above.".into())
        }
        0 if result.faults.is_empty() => (Standing::NotApplicable, "The plan has no faults.".into()),
        0 => (Standing::Met, format!("{all}, each probed when injected, while it held, and when healed.")),
        unconfirmed => {
            (Standing::NotMet, format!("{} of {all} could not be confirmed.", number(unconfirmed)))
        }
    }
}
