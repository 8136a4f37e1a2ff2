//! A result's folder: its default name, the runs in it, and the report and summaries that are added to it.

use std::panic;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::ensure;
use coordination::RunId;
use report::RunFolder;
use tracing::warn;
use verdict::{RunDir, RunResult};

/// The runs in the folder of one run, or beneath that of several.
pub struct Contents {
    /// Those with a result, in the order of their folders' names. There is at least one.
    pub runs: Vec<(RunDir, RunResult)>,
    /// How many others died, were never run or can't be read.
    pub lacking: usize,
}

impl Contents {
    pub fn of(folder: &Path) -> anyhow::Result<Contents> {
        let read = |folder: &Path| RunDir::at(folder).result().map(|result| (RunDir::at(folder), result));
        // A result that is no plain file counts too, so that reading it says why it is refused.
        if folder.join(verdict::RESULT_FILE).symlink_metadata().is_ok() || RunDir::at(folder).exists() {
            return Ok(Contents { runs: vec![read(folder)?], lacking: 0 });
        }
        let mut all = RunFolder::all_beneath(folder)?;
        all.sort_by(|a, b| a.path.cmp(&b.path));
        let runs =
            Vec::from_iter(all.iter().filter(|it| it.absence.is_none()).filter_map(|it| read(&it.path).ok()));
        ensure!(!runs.is_empty(), "{} holds no run's result", folder.display());
        Ok(Contents { lacking: all.len() - runs.len(), runs })
    }
}

/// A folder under `runs/` that sorts by time, and that no other command will choose.
pub fn new_under_runs(name: &str) -> PathBuf {
    let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace([':', '-'], "");
    Path::new("runs").join(format!("{now}-{name}-{}", &RunId::random().as_str()[..4]))
}

/// Adds the report and the CI summaries, and returns the report's path. The verdict is already saved, so a
/// failure here does not change it.
pub fn publish(result: &RunResult, folder: &Path) -> Option<PathBuf> {
    if let Err(error) = report::summary::Subject::run(result).save(folder) {
        warn!("{error:#}");
    }
    add_report(folder)
}

/// Writes the report of a new result. A failure here does not change the verdict.
pub fn add_report(folder: &Path) -> Option<PathBuf> {
    let written = panic::catch_unwind(|| report::html::write(folder)).ok()?;
    let later = format!("try `faultline report {}`", folder.display());
    written.inspect_err(|error| warn!("there is no report: {error:#}; {later}")).ok()
}

/// As [`report::html::note_not_run`]. A failure here does not change the verdict.
pub fn note_not_run(folder: &Path, names: &[&str]) {
    if let Err(error) = report::html::note_not_run(folder, names) {
        warn!("{error:#}");
    }
}
