//! Deletes a run from the machines that it ran on, once it has ended and has been archived for long enough.
//!
//! A run that was never archived is never pruned, because there is no other copy. Nor is one whose archive lacks
//! this machine's files, or has lost a copy. If etcd has forgotten a run that is still here, it is listed again.

use std::path::Path;
use std::time::Duration;

use coordination::{Claim, RunId, Team};
use record::Record;
use tokio::time::sleep;
use tracing::{info, warn};

use super::folder;
use super::ownership::is_not_archived;
use super::{ArchiveStore, Config, Folders, blocking, disks};
use crate::archive::{Archive, Staging};

pub async fn keep_pruning(config: &Config) -> ! {
    loop {
        sleep((config.keep / 4).clamp(Duration::from_secs(1), Duration::from_secs(3600))).await;
        if let Folders::Fleet(data) = &config.folders
            && let Err(error) = prune(config, &data.join(folder::RUNS)).await
        {
            warn!("can't prune old runs: {error:#}");
        }
        let (retention, keep) = (config.retention, config.keep);
        if let Some(archive) = config.archive_store.as_ref().and_then(ArchiveStore::local_directory)
            && let Err(error) = blocking(move || retention.apply(&archive, keep)).await
        {
            warn!("can't trim the archive: {error:#}");
        }
    }
}

async fn prune(config: &Config, runs: &Path) -> anyhow::Result<()> {
    disks::discard_unclaimed(config).await?;
    for (team, run) in folder::runs_in(runs)? {
        if let Err(error) = remove_staged(config, &team, &run).await {
            warn!("can't remove the staged files of run {run} of team {team}: {error:#}");
        }
        if is_due(config, &team, &run).await? {
            config.access.store.of_run(&team, &run).clear().await?;
            let (folder, guard) = (config.folders.run(&team, &run), config.archive_guard());
            blocking(move || guard.remove_own(&folder, 1, is_not_archived)).await?;
            info!("pruned run {run} of team {team}");
        } else if let Err(error) = list_again(config, &team, &run).await {
            warn!("can't list run {run} of team {team}: {error:#}");
        }
    }
    Ok(())
}

/// A run's end removes them, unless its agent died first.
async fn remove_staged(config: &Config, team: &Team, run: &RunId) -> anyhow::Result<()> {
    let (staging, guard) = (Staging::of(&config.folders.run(team, run)), config.archive_guard());
    if tokio::fs::try_exists(staging.folder()).await?
        && config.access.store.get(&Claim::key(run)).await?.is_none()
    {
        blocking(move || guard.remove(staging.folder())).await?;
    }
    Ok(())
}

async fn list_again(config: &Config, team: &Team, run: &RunId) -> anyhow::Result<()> {
    let folder = config.folders.run(team, run);
    // A run that the fleet refused may have a folder too.
    let has_begun = tokio::fs::try_exists(folder.join(Record::FOLDER)).await?;
    if !has_begun || config.access.store.get(&Claim::key(run)).await?.is_some() {
        return Ok(());
    }
    let folder = tokio::fs::metadata(folder).await?;
    let began = folder.created().or_else(|_| folder.modified())?;
    Archive::of_team(&config.access, team, run).list_if_forgotten(began).await
}

async fn is_due(config: &Config, team: &Team, run: &RunId) -> anyhow::Result<bool> {
    let (archive, folder) = (Archive::of_team(&config.access, team, run), config.folders.run(team, run));
    Ok(config.access.store.get(&Claim::key(run)).await?.is_none()
        && (archive.is_deleted().await? || archive.lets_prune(&config.name, &folder, config.keep).await?))
}
