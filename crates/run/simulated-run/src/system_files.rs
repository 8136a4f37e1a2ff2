//! The hash of each file that guests found in the system's folders, such as the C library.
//!
//! Those are not copied, since a JVM's would make every run's folder large. So a replay can only say which have changed.
//! Each line of the list has a hash and a path.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Result;
use sim_cluster::Cluster;
use verdict::RunDir;

use crate::FOLDER;

const FILE: &str = "system-files.txt";

/// Saves nothing if the simulation has failed, since the simulator answers no more.
pub(crate) fn save(cluster: &Cluster, run_dir: &RunDir) -> Result<()> {
    let Ok(files) = cluster.with_simulation(|simulation| simulation.hash_host_files(sandbox::FILES)) else {
        return Ok(());
    };
    let line = |(path, hash): &(String, u64)| format!("{hash:016x} {}\n", path.escape_debug());
    Ok(fs::write(run_dir.folder().join(FOLDER).join(FILE), String::from_iter(files.iter().map(line)))?)
}

/// The paths of the files that both a run and its replay found, and that differ.
pub fn changed_system_files(run: &RunDir, replay: &RunDir) -> Vec<String> {
    let [before, now] = [run, replay].map(listed);
    let is_changed = |(path, hash): &(String, String)| before.get(path).is_some_and(|before| before != hash);
    now.into_iter().filter(is_changed).map(|(path, _)| path).collect()
}

/// Each file's hash, by its path.
pub(crate) fn listed(run_dir: &RunDir) -> BTreeMap<String, String> {
    let list = history::read_in(run_dir.folder(), Path::new(FOLDER).join(FILE)).unwrap_or_default();
    let by_path = |line: &str| line.split_once(' ').map(|(hash, path)| (path.to_owned(), hash.to_owned()));
    BTreeMap::from_iter(String::from_utf8_lossy(&list).lines().filter_map(by_path))
}
