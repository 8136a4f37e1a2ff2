//! What a replay is to look at, which the user's command and the supervisor exchange through the replay's folder.
//!
//! Looking changes nothing in a run, so an inspection is not among its inputs.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sim_cluster::Cluster;
use sim_debugger::{Findings, Inspection, Session};
use verdict::RunDir;

use crate::probes::{give, take};
use crate::{Pinned, system_files};

const WANTED: &str = "inspection.json";
const FINDINGS: &str = "findings.json";

/// Call it once the run's inputs are pinned, and before its supervisor starts. A run that reaches the inspection's stop ends
/// at the next step of its trace, and has no result.
pub fn ask_for_inspection(run_dir: &RunDir, inspection: &Inspection) -> Result<()> {
    give(run_dir, WANTED, inspection)
}

/// Call it once the supervisor has ended.
pub fn take_findings(run_dir: &RunDir) -> Result<Findings> {
    take(run_dir, FINDINGS)?.context("the simulation ended early")
}

/// `None` if no inspection was asked for.
pub(crate) fn attach(cluster: &Cluster, run_dir: &RunDir) -> Result<Option<Session>> {
    let attach = |inspection| cluster.with_simulation(|simulation| Session::attach(inspection, simulation));
    take(run_dir, WANTED)?.map(attach).transpose()
}

pub(crate) fn save_findings(session: Session, cluster: &Cluster, run_dir: &RunDir) -> Result<()> {
    give(run_dir, FINDINGS, &cluster.with_simulation(|simulation| session.finish(simulation)))
}

/// Where this machine has the file that the guests of a run see at `path`, unless it is on a node's disk.
pub fn path_on_host(run_dir: &RunDir, path: &str) -> PathBuf {
    match Path::new(path).strip_prefix(sandbox::FILES) {
        Ok(name) => crate::inputs::shipped_file(run_dir, &name.to_string_lossy()),
        Err(_) => path.into(),
    }
}

/// The paths at which guests see the files that a run ships, and then the system's files that they looked up.
pub fn files_of_guests(pinned: &Pinned, run_dir: &RunDir) -> Result<[Vec<String>; 2]> {
    let mut shipped = Vec::new();
    for (name, root) in pinned.files()? {
        for entry in walkdir::WalkDir::new(&root).sort_by_file_name() {
            let within = entry?.into_path();
            let path = Path::new(sandbox::FILES).join(&name).join(within.strip_prefix(&root)?);
            shipped.extend(PathBuf::from_iter(path.components()).to_str().map(str::to_owned));
        }
    }
    Ok([shipped, system_files::listed(run_dir).into_keys().collect()])
}
