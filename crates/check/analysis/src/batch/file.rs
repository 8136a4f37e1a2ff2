//! Checks a history file.

use std::fs::File;
use std::io::{Read, Seek};
use std::time::Duration;

use checker::{Coverage, ToleratedAnomalies};
use history::{Counts, Format, Model, Moment, Options, RepeatedValue, Skew, Summary, jsonl};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use verdict::{Reason, RunVerdict, Verdict};

use crate::batch::{BatchContext, KeyBatch, Limits, Totals};

/// The result of checking a file.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct Checked {
    #[serde(flatten)]
    pub run_verdict: RunVerdict,
    pub model: Model,
    /// Only for an at-least-once queue.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tolerated_anomalies: Option<ToleratedAnomalies>,
    /// What a group model counts.
    #[serde(default, skip_serializing_if = "Counts::is_empty")]
    pub counts: Counts,
}

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("line {line}: {message}")]
    Malformed { line: u64, message: String },
    /// The file does not say which model it has, and the verdict depends on that.
    #[error(
        "this history is illegal with `{}` and {} with `{}`, and does not say which is meant; add one of those flags",
        .choices[0].flags(),
        if *.is_legal { "legal" } else { "undecided" },
        .choices[1].flags()
    )]
    Ambiguous { choices: Box<[Options; 2]>, is_legal: bool },
    #[error(transparent)]
    Failed(#[from] anyhow::Error),
}

/// Receives the progress of a check, once the file has been read.
pub trait Progress: Sync {
    fn checking(&self, _operations: u64) {}
    fn checked(&self, _more: u64) {}
}

impl Progress for () {}

/// Checks the history in `input`, and writes each decided key's evidence to `evidence`.
pub fn check_file(
    mut input: impl Read + Seek,
    options: &Options,
    limits: Limits,
    evidence: Option<File>,
    progress: &dyn Progress,
) -> Result<(Checked, Summary), FileError> {
    let (checked, summary) = check_as(&mut input, options, limits, evidence, progress)?;
    if let Some(choices @ [_, other]) = &summary.caveats.assumption
        && checked.run_verdict.verdict() == Verdict::Violation
    {
        let verdict = check_as(&mut input, other, limits, None, &())?.0.run_verdict.verdict();
        let is_legal = verdict == Verdict::Pass;
        // Under a wrong first value the violation is an artefact, whether or not the right one gets a verdict.
        if is_legal || verdict == Verdict::Unknown && other.initial.is_some() {
            return Err(FileError::Ambiguous { choices: Box::new(choices.clone()), is_legal });
        }
    }
    Ok((checked, summary))
}

fn check_as(
    mut input: impl Read + Seek,
    options: &Options,
    limits: Limits,
    evidence: Option<File>,
    progress: &dyn Progress,
) -> Result<(Checked, Summary), FileError> {
    let mut key_batch = KeyBatch::new(limits);
    let summary = history::read_into(&mut input, options, &mut key_batch.ops)?;

    progress.checking(key_batch.ops.items() as u64);
    let context = BatchContext {
        header: &summary.header,
        drained: summary.drained,
        last_drains: &summary.last_drains,
        ambiguous_keys: &summary.caveats.ambiguous_keys,
        gap: (!summary.gaps.is_empty()).then_some(Moment::BEGINNING),
        evidence,
        progress: &|more| progress.checked(more),
    };
    let mut totals = key_batch.check(context).map_err(|error| match error.downcast::<RepeatedValue>() {
        Ok(repeated) => repeated.locate(&mut input, options).into(),
        Err(other) => FileError::Failed(other),
    })?;
    match summary.format {
        Format::JsonLines => jsonl::quote(input, totals.tally.witnesses_mut())?,
        _ => history::locate(input, options, totals.tally.witnesses_mut())?,
    }
    let mut checked = conclude(totals, &summary);
    checked.run_verdict.list_at_most(limits.violations);
    Ok((checked, summary))
}

fn conclude(totals: Totals, summary: &Summary) -> Checked {
    let model = summary.header.model;
    let at_least_once = model.properties().redelivers;
    let mut reasons = Vec::new();
    if !summary.gaps.is_empty() {
        reasons.push(Reason::incomplete(summary.gaps.join("; ")));
    }
    if at_least_once && !summary.drained {
        reasons.push(Reason::shortfall(
            "the queues were not drained, so a lost value can't be told from one that waits",
        ));
    }
    reasons.extend(summary.caveats.unchecked.iter().map(Reason::unknown));
    reasons.extend(summary.caveats.untested.iter().map(Reason::shortfall));
    let coverage = Coverage { counts: &totals.counts, is_run: false, was_stopped: false };
    reasons.extend(checker::invalid_reasons(model, &coverage).into_iter().map(Reason::from));

    let mut run_verdict = RunVerdict::reach(totals.tally, reasons).at_level_of(model);
    run_verdict
        .note("A history file carries no proof of faults: the verdict covers these operations and no more.");
    if summary.format != Format::JsonLines {
        let whose = if summary.format == Format::Etcd { "etcd" } else { "Jepsen" };
        run_verdict.note(format!(
            "{whose}'s format carries no proof that it is whole: a lost operation would go unseen."
        ));
    }
    summary.caveats.notes.iter().for_each(|note| run_verdict.note(note));
    if totals.max_skew > Skew(0) {
        let window = 2 * Duration::from_nanos(totals.max_skew.0);
        run_verdict.note(format!(
            "Clock skew leaves operations up to {window:.1?} apart unordered, and hides staleness shorter \
             than that."
        ));
    }
    Checked {
        run_verdict,
        model,
        tolerated_anomalies: at_least_once.then_some(totals.tolerated_anomalies),
        counts: totals.counts,
    }
}

impl From<history::Error> for FileError {
    fn from(error: history::Error) -> FileError {
        match error {
            history::Error::Malformed { line, message } => FileError::Malformed { line, message },
            history::Error::Io(error) => FileError::Failed(error.into()),
        }
    }
}
