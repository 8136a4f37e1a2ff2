//! The probes of `--code-coverage`, which the user's command and the supervisor exchange through the run's folder.
//!
//! Probes change nothing in a run, so they are not among its inputs, and a replay has none.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use history::{Draft, Time};
use sim_cluster::Cluster;
use verdict::RunDir;

use crate::FOLDER;

const WANTED: &str = "probes.json";
const HITS: &str = "probe-hits.json";

/// The ascending offsets of the instructions to probe in each shipped program, by its name.
pub type Probes = BTreeMap<String, Vec<u64>>;
/// For each of those, when it first ran on any node.
pub type FirstHits = BTreeMap<String, Vec<Option<Time>>>;

fn path(run_dir: &RunDir, name: &str) -> PathBuf {
    run_dir.folder().join(FOLDER).join(name)
}

/// Call it once the run's inputs are pinned, and before its supervisor starts.
pub fn ask_for_probes(run_dir: &RunDir, probes: &Probes) -> Result<()> {
    give(run_dir, WANTED, probes)
}

/// Call it once the supervisor has ended.
pub fn take_first_hits(run_dir: &RunDir) -> Result<FirstHits> {
    take(run_dir, HITS)?.context("the simulation ended early")
}

pub(crate) fn give(run_dir: &RunDir, name: &str, value: &impl serde::Serialize) -> Result<()> {
    Ok(Draft::replace(&path(run_dir, name), &serde_json::to_vec(value)?)?)
}

pub(crate) fn take<T: serde::de::DeserializeOwned>(run_dir: &RunDir, name: &str) -> Result<Option<T>> {
    let json = match fs::read(path(run_dir, name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        json => json?,
    };
    fs::remove_file(path(run_dir, name))?;
    Ok(Some(serde_json::from_slice(&json)?))
}

/// Each probed program's name, its number in the simulation, and how many probes it has.
pub(crate) struct Attached(Vec<(String, u64, usize)>);

impl Attached {
    /// `None` if no probe was asked for.
    pub fn to(cluster: &Cluster, run_dir: &RunDir) -> Result<Option<Attached>> {
        let attach = |(name, offsets): (String, Vec<u64>)| {
            let (path, count) = (format!("{}/{name}", sandbox::FILES), offsets.len());
            anyhow::Ok((name, cluster.with_simulation(|it| it.add_probes(&path, offsets))?, count))
        };
        take(run_dir, WANTED)?
            .map(|probes: Probes| probes.into_iter().map(attach).collect::<Result<_>>().map(Attached))
            .transpose()
    }

    /// `origin` is the run's time at the start of the simulation.
    pub fn save_hits(self, cluster: &Cluster, origin: Time, run_dir: &RunDir) -> Result<()> {
        let mut hits = FirstHits::new();
        for (name, program, count) in self.0 {
            let times = cluster.with_simulation(|it| it.first_hits(program))?;
            ensure!(times.len() == count, "the simulator lost count of the probes in {name}");
            let in_run =
                |time: std::time::Duration| Time(origin.0 + time.min(cluster.now()).as_nanos() as i64);
            hits.insert(name, times.into_iter().map(|time| time.map(in_run)).collect());
        }
        give(run_dir, HITS, &hits)
    }
}
