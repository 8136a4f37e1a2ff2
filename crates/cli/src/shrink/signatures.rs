//! Which failures count as the one that is being studied.

use anyhow::Result;
use history::Anomaly;
use hunt::UNDECIDED_LOSSES;
use verdict::{Facts, Failure, RunResult};

use crate::exit::usage;

/// One bug often shows as several kinds of anomaly, and which of them comes first varies from run to run.
pub fn signatures(facts: &Facts, result: &RunResult, chosen: &[String]) -> Result<Vec<String>> {
    let (verdict, failures) = (result.run_verdict.verdict(), &result.failures);
    if failures.is_empty() {
        return Err(usage(format!(
            "that run's verdict is {verdict}; give one with a violation or a store failure"
        )));
    }
    let has_new = failures.iter().any(|failure| failure.known.is_none());
    let is_wanted = |failure: &&Failure| match chosen {
        [] => failure.known.is_none() || !has_new,
        chosen => chosen.contains(&failure.signature),
    };
    let Some(first) = failures.iter().find(is_wanted) else {
        let all: Vec<&str> = failures.iter().map(|failure| failure.signature.as_str()).collect();
        return Err(usage(format!(
            "that run had no {}; give one of {}",
            chosen.join(" or "),
            all.join(", ")
        )));
    };
    let alike = failures.iter().filter(is_wanted).filter(|failure| failure.verdict == first.verdict);
    let mut signatures: Vec<String> = alike.map(|failure| failure.signature.clone()).collect();
    // A run with no final reads can't tell a lost write from a stale read. The trials can.
    let is_undecided = |kind| !facts.drained && signatures.contains(&result.signature_of_anomaly(kind));
    let loss = result.signature_of_anomaly(Anomaly::LostWrite);
    if UNDECIDED_LOSSES.into_iter().any(is_undecided)
        && failures.iter().all(|failure| failure.signature != loss)
    {
        signatures.push(loss);
    }
    Ok(signatures)
}

/// Whether the run has one of these `signatures`, if only as a lead that has had no control.
pub fn shows_any(result: &RunResult, signatures: &[String]) -> bool {
    let mut failures = result.failures.iter().chain(result.leads.iter().map(|lead| &lead.failure));
    failures.any(|failure| signatures.contains(&failure.signature))
}
