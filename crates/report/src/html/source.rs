//! Reads a result's folder.

use std::path::{Path, PathBuf};

use analysis::batch::Checked;
use anyhow::{Context, Result};
use history::{Format, Header, Moment, Time, jsonl};
use verdict::{Facts, RunDir, RunResult, RunVerdict, Series, ToleratedAnomalies};

use crate::html::words;

pub struct Source {
    pub folder: PathBuf,
    pub header: Header,
    pub subject: Subject,
}

/// What was checked: a run or a history file.
pub enum Subject {
    Run(Box<Run>),
    File(Box<Checked>, Format),
}

pub struct Run {
    pub result: RunResult,
    pub facts: Facts,
    pub series: Series,
}

impl Source {
    pub fn read(folder: &Path) -> Result<Source> {
        history::require_plain_files(folder)?;
        let run_dir = RunDir::at(folder);
        let (header, subject) = if run_dir.exists() { read_run(&run_dir)? } else { read_check(folder)? };
        Ok(Source { folder: folder.to_owned(), header, subject })
    }

    pub fn run_verdict(&self) -> &RunVerdict {
        match &self.subject {
            Subject::Run(run) => &run.result.run_verdict,
            Subject::File(checked, _) => &checked.run_verdict,
        }
    }

    pub fn run(&self) -> Option<&Run> {
        match &self.subject {
            Subject::Run(run) => Some(run),
            Subject::File(..) => None,
        }
    }

    /// The time since the load began. Empty for a file, which has no such beginning.
    pub fn stopwatch(&self, at: Moment) -> String {
        self.run().map(|run| words::clock(run.seconds(at))).unwrap_or_default()
    }

    pub fn tolerated_anomalies(&self) -> Option<ToleratedAnomalies> {
        match &self.subject {
            Subject::Run(run) => run.result.deliveries,
            Subject::File(checked, _) => checked.tolerated_anomalies,
        }
    }

    /// In other tools' formats a time is only a place in the file, and no length of time means anything.
    pub fn has_clocks(&self) -> bool {
        matches!(self.subject, Subject::Run(_) | Subject::File(_, Format::JsonLines))
    }
}

impl Run {
    /// Seconds since the load began, which is how the page tells the time.
    pub fn seconds(&self, at: Moment) -> f64 {
        (at.0 - i128::from(self.result.load.start.unwrap_or_default().0)) as f64 / 1e9
    }

    pub fn clock(&self, at: Time) -> String {
        words::clock(self.seconds(at.exact()))
    }
}

fn read_run(run_dir: &RunDir) -> Result<(Header, Subject)> {
    let run = Run { result: run_dir.result()?, facts: run_dir.facts()?, series: run_dir.series()? };
    Ok((run.result.header(), Subject::Run(Box::new(run))))
}

fn read_check(folder: &Path) -> Result<(Header, Subject)> {
    let unreadable = |path: &Path| format!("can't read {}", path.display());
    let path = folder.join(verdict::RESULT_FILE);
    let read = || verdict::migration::read_result_of_file(&history::read_in(folder, verdict::RESULT_FILE)?);
    let checked: Box<Checked> = read().with_context(|| unreadable(&path))?;

    let plain = Header { model: checked.model, hosts: None };
    let is_copied =
        |format: &Format| *format != Format::JsonLines && folder.join(format.file_name()).is_file();
    if let Some(format) = Format::ALL.into_iter().find(is_copied) {
        return Ok((plain, Subject::File(checked, format)));
    }
    let path = folder.join(Format::JsonLines.file_name());
    let read = || anyhow::Ok(jsonl::read_header(history::open_in(folder, Format::JsonLines.file_name())?)?);
    let header = read().with_context(|| unreadable(&path))?.unwrap_or(plain);
    Ok((Header { model: checked.model, ..header }, Subject::File(checked, Format::JsonLines)))
}
