//! Runs the checker and then the verifier, over history files and over a run's record.
//!
//! [`batch`] holds each key's operations whole, and [`streaming`] follows a record in bounded memory. Nothing that
//! the checker claims leaves either of them unless the verifier has confirmed it.

pub mod batch;
mod key_verdict;
mod minimal;
pub mod streaming;
mod unrecorded;

use std::path::Path;

use anyhow::{Context, Result};
use record::Record;
use verdict::{Analysis, CheckConfig, Facts, RunDir, RunResult, conclude, questions};

pub use self::key_verdict::KeyVerdict;
pub use self::unrecorded::never_sent;

/// Computes a run's verdict again, from the record as it is now. The evidence of its last segment goes into the folder
/// `evidence`.
pub fn check_run(
    run_dir: &RunDir,
    facts: &Facts,
    check_config: &CheckConfig,
    evidence: Option<&Path>,
) -> Result<(RunResult, Analysis)> {
    let earlier = |number| {
        let (segment, facts) = (run_dir.segment(number), run_dir.segment(number).facts().ok()?);
        Some(check_segment(&segment, &facts, &CheckConfig::after(&facts), None).ok()?.0)
    };
    let (last, analysis) = check_segment(run_dir, facts, check_config, evidence)?;
    Ok((verdict::segments::join(last, facts, (1..=facts.earlier.len()).map(earlier).collect()), analysis))
}

/// As [`check_run`], without the run's earlier segments.
pub fn check_segment(
    run_dir: &RunDir,
    facts: &Facts,
    check_config: &CheckConfig,
    evidence: Option<&Path>,
) -> Result<(RunResult, Analysis)> {
    let questions = questions(facts);
    if !run_dir.record().is_dir() {
        let analysis = Analysis::none(check_config, &questions);
        return Ok((conclude(facts, None, &analysis), analysis));
    }
    let record = Record::open(&run_dir.record())
        .with_context(|| format!("can't read {}", run_dir.record().display()))?
        .of_run(&facts.run)
        .of_result_in(run_dir.folder())
        .with_prefix(facts.prefix.clone());
    let record = results::event_log::with_redeliveries(record, check_config.model);
    let mut analysis = streaming::check_record(&record, check_config, &questions, evidence)?;
    analysis.never_sent = never_sent(&record, verdict::unrecorded_values(facts));
    let mut result = conclude(facts, record.manifest(), &analysis);
    if let Some(why) = record.manifest_error() {
        result.run_verdict.note(format!("The record's manifest could not be used: {why}."));
    }
    run_dir.attach_failure_files(&facts.plan, &mut result);
    Ok((result, analysis))
}
