//! Several runs of one plan, and the one verdict that stands for them all.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use plan::FaultKind;
use schemars::JsonSchema;
use serde::Serialize;
use verdict::{RunResult, Verdict};

use crate::summary::{Subject, markdown};

/// The result of several runs.
#[derive(Debug, Serialize, JsonSchema)]
pub struct Batch {
    /// The most severe of the runs' verdicts. At best `invalid` if any run was left out.
    verdict: Verdict,
    runs: Vec<Member>,
    /// The variants that were asked for and never reached a verdict.
    left_out: Vec<String>,
    /// The kinds of fault that every run left out, each with the first run's reason.
    kinds_left_out: BTreeMap<FaultKind, String>,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct Member {
    /// What tells this run from the others, such as `bug=none #2`.
    pub variant: String,
    pub folder: PathBuf,
    pub result: RunResult,
}

impl Batch {
    pub fn new(runs: Vec<Member>, left_out: Vec<String>) -> Batch {
        let cut_short = (!left_out.is_empty()).then_some(Verdict::Invalid);
        let verdicts = runs.iter().map(|run| run.result.run_verdict.verdict()).chain(cut_short);
        let mut kinds_left_out =
            runs.first().map(|run| run.result.kinds_left_out.clone()).unwrap_or_default();
        kinds_left_out.retain(|kind, _| runs.iter().all(|run| run.result.kinds_left_out.contains_key(kind)));
        Batch { verdict: verdicts.min().unwrap_or(Verdict::Invalid), runs, left_out, kinds_left_out }
    }

    pub fn kinds_left_out(&self) -> &BTreeMap<FaultKind, String> {
        &self.kinds_left_out
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    pub fn runs(&self) -> &[Member] {
        &self.runs
    }

    pub fn left_out(&self) -> &[String] {
        &self.left_out
    }

    /// Writes the summaries of all the runs together. `plan` names those that were left out.
    pub fn save(&self, plan: &str, folder: &Path) -> Result<()> {
        self.with_subjects(plan, |subjects| {
            super::save(folder, subjects, &markdown::of_many(plan, self, subjects))
        })
    }

    pub(crate) fn with_subjects<T>(&self, plan: &str, work: impl FnOnce(&[Subject]) -> T) -> T {
        let never_ran = verdict::RunVerdict::reach(
            verdict::Tally::default(),
            vec![verdict::Reason::shortfall("the batch ended before this run reached a verdict")],
        );
        let ran = self.runs.iter().map(|run| Subject { variant: &run.variant, ..Subject::run(&run.result) });
        let left_out =
            self.left_out.iter().map(|variant| Subject { variant, ..Subject::history(plan, &never_ran) });
        work(&Vec::from_iter(ran.chain(left_out)))
    }
}
