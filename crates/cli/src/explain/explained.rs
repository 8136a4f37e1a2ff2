//! What the experiments found, for programs and for people. Times count from the start of the load.

use std::path::PathBuf;

use history::{Time, count};
use results::FailureRate;
use results::experiments::{Chance, Experiments, Finding, TestedFault};
use schemars::JsonSchema;
use serde::Serialize;

use crate::shrink::OtherFailure;
use crate::summary::row;

/// How much time a suggested replay shows on each side of a moment.
const AROUND_S: f64 = 0.01;

/// What experiments on a failed simulated run have shown.
#[derive(Clone, Default, Serialize, JsonSchema)]
pub struct Explained {
    /// The failures that counted as the same.
    pub(super) signatures: Vec<String>,
    /// When the load began. `replay` counts from the start of the run, so add this to a time that it is to be given.
    pub(super) load_start_s: f64,
    /// Seconds into the load by which the run had shown one.
    pub(super) shown_s: f64,
    /// The first tested moment from which every run failed. `null` if none had enough runs.
    pub(super) certain_by_s: Option<f64>,
    /// The last tested moment from which some run did not fail. `null` if there is none.
    pub(super) in_doubt_at_s: Option<f64>,
    /// In order of time.
    pub(super) chances: Vec<ChanceFrom>,
    /// In order of time.
    pub(super) faults: Vec<FaultFinding>,
    /// Whether every experiment that could have told more was made.
    pub(super) is_complete: bool,
    /// New violations that the run did not have, each with the first experiment that showed it.
    pub(super) other_failures: Vec<OtherFailure>,
    pub(super) report: Option<PathBuf>,
    pub runs: u64,
    pub(super) seconds: f64,
    pub(super) cpu_s: f64,
    pub interrupted: bool,
}

/// How often the failure came in runs that had a new seed from this moment on.
#[derive(Clone, Serialize, JsonSchema)]
pub(super) struct ChanceFrom {
    at_s: f64,
    #[serde(flatten)]
    rate: FailureRate,
}

#[derive(Clone, Serialize, JsonSchema)]
pub(super) struct FaultFinding {
    fault: String,
    at_s: f64,
    finding: Finding,
    /// Whether the failure came with no other change than leaving the fault out. `null` if that was not tried.
    failed_with_the_same_seed: Option<bool>,
    /// Of runs that had a new seed from just before the fault.
    with: FailureRate,
    without: FailureRate,
}

impl Explained {
    /// The load began at `start`.
    pub(super) fn with(self, experiments: &Experiments, start: Time) -> Explained {
        let seconds = |at: Time| (at.0 - start.0) as f64 / 1e9;
        let finding = |tested: &TestedFault| {
            let TestedFault { fault, begun, failed_with_the_same_seed, with, without, .. } = tested.clone();
            FaultFinding {
                fault,
                at_s: seconds(begun),
                finding: tested.finding(),
                failed_with_the_same_seed,
                with,
                without,
            }
        };
        let chance = |&Chance { at, rate }| ChanceFrom { at_s: seconds(at), rate };
        let in_doubt = experiments.chances.iter().rfind(|it| it.rate.failed < it.rate.tries);
        Explained {
            signatures: experiments.signatures.clone(),
            load_start_s: start.0 as f64 / 1e9,
            shown_s: seconds(experiments.shown),
            certain_by_s: experiments.certainty().map(|certainty| seconds(certainty.by.at)),
            in_doubt_at_s: in_doubt.map(|chance| seconds(chance.at)),
            chances: experiments.chances.iter().map(chance).collect(),
            faults: experiments.faults.iter().map(finding).collect(),
            runs: experiments.runs,
            ..self
        }
    }

    pub(super) fn has_finding(&self) -> bool {
        self.certain_by_s.is_some() || self.faults.iter().any(|fault| fault.finding != Finding::Undecided)
    }

    pub fn rows(&self) -> Vec<String> {
        let having = |finding| self.faults.iter().filter(move |fault| fault.finding == finding);
        let mattered = |FaultFinding { fault, at_s, with, without, .. }: &FaultFinding| {
            row(
                "mattered",
                &format!("{fault} at {at_s:.3} s: {with} runs failed with it, and {without} without"),
            )
        };
        let mut rows: Vec<String> = having(Finding::Mattered).map(mattered).collect();
        for (label, finding) in [("not needed", Finding::NotNeeded), ("undecided", Finding::Undecided)] {
            let faults = having(finding).count() as u64;
            rows.extend((faults > 0).then(|| row(label, &count(faults, "fault"))));
        }
        let certain = match (self.in_doubt_at_s, self.certain_by_s) {
            (Some(after), Some(by)) => format!("between {after:.3} s and {by:.3} s into the load"),
            (None, Some(_)) => "from the start of the load, whatever the seed".to_owned(),
            (Some(after), None) => format!("not before {after:.3} s into the load"),
            (None, None) => "not found".to_owned(),
        };
        rows.push(row("certain", &certain));
        if let Some((after, by)) = self.in_doubt_at_s.zip(self.certain_by_s) {
            let (from, until) =
                ((self.load_start_s + after - AROUND_S).max(0.0), self.load_start_s + by + AROUND_S);
            rows.push(row(
                "to look",
                &format!("faultline replay RUN --from {from:.3}s --until {until:.3}s --timeline"),
            ));
        }
        rows.extend(
            (!self.is_complete)
                .then(|| row("more", "`faultline explain` with a longer --for would tell more")),
        );
        let other = |it: &OtherFailure| row("also", &format!("{}, in {}", it.signature, it.run.display()));
        rows.into_iter().chain(self.other_failures.iter().map(other)).collect()
    }

    pub(super) fn render(&self) -> String {
        let headline = if self.has_finding() { "EXPLAINED" } else { "NOT EXPLAINED" };
        let failure = format!("{}, by {:.3} s", self.signatures.join(" or "), self.shown_s);
        let mut lines = vec![headline.to_owned(), row("failure", &failure)];
        lines.extend(self.rows());
        let took = format!(
            "{} in {:.0} s, and {:.0} CPU-seconds",
            count(self.runs, "run"),
            self.seconds,
            self.cpu_s
        );
        lines.push(row("took", &took));
        lines.extend(self.report.iter().map(|report| row("report", &report.display().to_string())));
        lines.join("\n") + "\n"
    }
}
