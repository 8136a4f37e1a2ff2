//! Keeps those runs of a hunt that may hold a finding, when the rest of the hunt's folder is deleted.
//!
//! A loan can end at any time, and with no way to tell the hunt. So such a run is moved to the machine's other runs, under the
//! id that it would be archived with. From then on it is like any run that died: a fetch finds it, and it is pruned only once
//! it is archived. The command that concludes the hunt asks every machine for these.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use coordination::{RunId, Team};
use history::Draft;
use tracing::warn;

use super::findings::may_fail_its_hunt;
use super::{Config, Folders, blocking, folder};
use crate::hunting::{id_of_run, number_of_run, prefix_of_runs};

/// In a hunt's folder, beyond the team's reach: the team and the hunt, for an agent that has been restarted.
const OWNER: &str = "owner.json";

pub fn note_owner(hunt_folder: &Path, team: &Team, hunt: &RunId) -> Result<()> {
    Ok(Draft::replace(&hunt_folder.join(OWNER), &serde_json::to_vec(&(team, hunt))?)?)
}

/// Keeps the findings of the hunts that an earlier agent hosted, and removes the rest of their folders.
pub fn keep_abandoned(folders: &Folders) -> Result<()> {
    let entries = fs::read_dir(folders.scratch()).into_iter().flatten().flatten();
    let hunts = entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"hunt-"));
    hunts
        .map(|hunt| keep_findings(folders, &hunt.path()).and_then(|()| folder::remove(&hunt.path())))
        .fold(Ok(()), Result::and)
}

/// Call it once the hunt has no process here.
pub fn keep_findings(folders: &Folders, hunt_folder: &Path) -> Result<()> {
    if !hunt_folder.join(OWNER).exists() {
        return Ok(());
    }
    let numbers = folder::names_in::<u64>(&hunt_folder.join(folder::RUNS))?.into_iter();
    numbers.map(|number| keep_if_finding(folders, hunt_folder, number).map(drop)).fold(Ok(()), Result::and)
}

/// Returns whether the run was kept. Call it once the run has no process.
pub fn keep_if_finding(folders: &Folders, hunt_folder: &Path, number: u64) -> Result<bool> {
    let from = hunt_folder.join(folder::RUNS).join(number.to_string());
    if !from.is_dir() || !may_fail_its_hunt(&from) {
        return Ok(false);
    }
    let (team, hunt): (Team, RunId) = serde_json::from_slice(&fs::read(hunt_folder.join(OWNER))?)?;
    let id = id_of_run(&hunt, number)?;
    // A hunter that is still alive makes the folder of a run that was kept again, to save a result there.
    if folders.run(&team, &id).exists() {
        return Ok(true);
    }
    move_folder(&from, &folders.run(&team, &id)).with_context(|| format!("can't keep {}", from.display()))?;
    warn!("run {id} of team {team} may hold a finding, and stays here until it is archived or deleted");
    Ok(true)
}

fn move_folder(from: &Path, to: &Path) -> Result<()> {
    let parent = to.parent().context("a folder needs a name")?;
    fs::create_dir_all(parent)?;
    match fs::rename(from, to) {
        // An operator may have mounted another disk for the runs.
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            let draft = tempfile::Builder::new().prefix(".partial").tempdir_in(parent)?;
            for file in folder::list(from, &Default::default())? {
                let copy = file.path.under(draft.path());
                copy.parent().map(fs::create_dir_all).transpose()?;
                let mut copy = File::create_new(copy)?;
                std::io::copy(&mut File::open(file.path.under(from))?, &mut copy)?;
                copy.sync_all()?;
            }
            fs::rename(draft.path(), to)?;
            File::open(parent)?.sync_all()?;
            folder::remove(from)
        }
        moved => Ok(moved.and_then(|()| File::open(parent)?.sync_all())?),
    }
}

/// The numbers of the hunt's runs that this machine has kept, or has in its archive. All machines have the same bucket, so
/// only one need look `in_bucket`.
pub async fn list(config: &Config, team: &Team, hunt: &RunId, in_bucket: bool) -> Result<BTreeSet<u64>> {
    let archive = config.archive_store.as_ref().context("this machine has no archive")?;
    let tops = [config.folders.root().join(folder::RUNS)].into_iter().chain(archive.local_directory());
    let mut runs: Vec<RunId> = Vec::new();
    for folder in tops.map(|top| top.join(team.as_str())) {
        runs.extend(blocking(move || folder::names_in::<RunId>(&folder)).await?);
    }
    if in_bucket && archive.directory.is_none() {
        runs.extend(archive.runs_in_bucket(team, &prefix_of_runs(hunt)).await?);
    }
    Ok(runs.iter().filter_map(|run| number_of_run(hunt, run)).collect())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Only a check of its record can tell whether such a run had failed.
    #[test]
    fn known_bug_b_610_a_run_that_was_cut_off_is_kept_until_its_record_is_checked() {
        let run = tempfile::tempdir().unwrap();
        fs::create_dir_all(run.path().join("record/recorder-0")).unwrap();
        fs::write(run.path().join("record/recorder-0/s0-00000000-0000000000-0.frames"), [0; 64]).unwrap();
        assert!(may_fail_its_hunt(run.path()));
    }

    #[test]
    fn a_restarted_agent_keeps_the_runs_of_a_hunt_that_may_hold_a_finding() {
        let data = tempfile::tempdir().unwrap();
        let (folders, team) = (Folders::Fleet(data.path().into()), "red".parse().unwrap());
        drop(folders.take_over().unwrap());
        let keys = json!({"total": 1, "passed": 1, "violated": 0, "unknown": 0});
        let result = |verdict| json!({"verdict": verdict, "keys": keys}).to_string();
        let invalid =
            |class| json!({"verdict": "invalid", "keys": keys, "reasons": [{"class": class}]}).to_string();
        let hunt_folder = folders.scratch().join("hunt-00000000");
        for (file, text) in [
            ("1/result.json", result("pass")),
            ("2/result.json", result("store-failure")),
            ("3/facts.json", String::new()),
            ("4/confirmed.json", String::new()),
            ("5/segments/1/result.json", result("violation")),
            ("6/result.json", "{".into()),
            ("7/result.json", invalid("shortfall")),
            ("8/result.json", invalid("suspicion")),
            ("9/result.json", result("unknown")),
            ("1/logs/n1.exits.jsonl", "\n[]".into()),
            ("3/logs/n1.exits.jsonl", String::new()),
            ("10/logs/n1.exits.jsonl", "\n[]".into()),
        ] {
            let file = hunt_folder.join(folder::RUNS).join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        note_owner(&hunt_folder, &team, &"hunt-abc".parse().unwrap()).unwrap();

        drop(folders.take_over().unwrap());
        let kept = folder::runs_in(&data.path().join(folder::RUNS)).unwrap();
        let kept = BTreeSet::from_iter(kept.iter().map(|(_, run)| run.as_str()));
        assert_eq!(kept, ["habc-2", "habc-4", "habc-5", "habc-6", "habc-8", "habc-9", "habc-10"].into());
        assert!(!folders.scratch().exists());
    }
}
