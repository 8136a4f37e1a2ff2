//! Where a run keeps its earlier segments, and what their keys are called.
//!
//! Each segment has a cluster, a record and a result of its own. The last one's files are at the top of the run's folder.

use std::path::{Path, PathBuf};

pub const FOLDER: &str = "segments";

/// The folder of an earlier segment. Segments are numbered from 1.
pub fn folder_of(run_folder: &Path, number: usize) -> PathBuf {
    run_folder.join(FOLDER).join(number.to_string())
}

/// What the whole run calls a key of an earlier segment.
pub fn key_name(number: usize, key: &str) -> String {
    format!("s{number}/{key}")
}
