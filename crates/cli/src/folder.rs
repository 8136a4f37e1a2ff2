//! A result's folder: its default name, and the report and summaries that are added to it.

use std::panic;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use coordination::RunId;
use tracing::warn;
use verdict::RunResult;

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
