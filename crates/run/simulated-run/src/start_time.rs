//! The date at which a simulation begins.
//!
//! It is fixed, so that a seed gives one run. But a store may rely on a wall clock that does not go back, so a run that starts
//! from saved disks begins after their last change.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use verdict::RunDir;

use crate::inputs::shipped_file;

/// A store can give a file any time. One after the year 2106 is no reading of its clock.
const LATEST_SECONDS: u64 = u32::MAX as u64;

pub fn after_saved_disks(usual: Duration, store: &plan::Store, run_dir: &RunDir) -> Duration {
    let archives = store.node_ids().filter_map(|node| store.saved_disk_of(node));
    // The node that unpacks an archive says what is wrong with it.
    let changes = archives.filter_map(|name| last_change(&shipped_file(run_dir, &name)).ok());
    // An archive's header has only whole seconds.
    changes.map(|seconds| Duration::from_secs(seconds + 1)).fold(usual, Duration::max)
}

fn last_change(archive: &Path) -> io::Result<u64> {
    let (mut archive, mut last) = (tar::Archive::new(zstd::Decoder::new(File::open(archive)?)?), 0);
    for entry in archive.entries()?.raw(true) {
        let seconds = entry?.header().mtime().ok().filter(|&seconds| seconds <= LATEST_SECONDS);
        last = last.max(seconds.unwrap_or(0));
    }
    Ok(last)
}
