//! This agent's care of the runs in its archive: it restores their copies and their entries, and finishes their deletion.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coordination::{Claim, Machine, RunId, Team};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::health::MachineUse;
use super::host::Host;
use super::{ArchiveStore, Config, Folders, blocking, folder};
use crate::archive::{Archive, Condition, Depth, IsLost, Keeper, MAX_MANIFEST_BYTES, TooLarge};

/// Every machine sees the same bucket, so only this many look after it.
const BUCKET_TENDERS: usize = 2;
const MIN_ROUND: Duration = Duration::from_secs(1);
/// A free machine checks each copy's contents once in this many times `--keep`, which is a day by default.
const CHECK_WHEN_FREE: u32 = 24;
/// Reading a whole archive would disturb the run that a machine hosts, so a busy one waits for a week.
const CHECK_WHEN_HOSTING: u32 = 7 * CHECK_WHEN_FREE;
/// Enough for a short run's manifest, and for a night's. A team may have 17 and 7 such restores at once.
const USUAL_MANIFEST_BYTES: [u64; 2] = [1 << 20, 8 << 20];

pub async fn keep_copies(host: &Host) -> Infallible {
    tokio::select! {
        never = tend_directory(host) => never,
        never = tend_bucket(host) => never,
    }
}

/// Gives the runs in a bucket their entries back, if etcd loses those.
async fn tend_bucket(host: &Host) -> Infallible {
    let config = &host.config;
    let Some(bucket) = config.archive_store.as_ref().filter(|store| store.directory.is_none()) else {
        return std::future::pending().await;
    };
    loop {
        let list = async {
            let machines = config.access.store.list(&Machine::ALL).await?;
            let is_on_duty = machines.keys().take(BUCKET_TENDERS).any(|name| name == config.name.as_str());
            if is_on_duty { bucket.all_in_bucket().await } else { Ok(Vec::new()) }
        };
        let runs =
            list.await.inspect_err(|error| warn!("can't list the bucket: {error:#}")).unwrap_or_default();
        let pause = config.keep.max(MIN_ROUND).div_f64(runs.len() as f64 + 1.0);
        sleep(pause).await;
        for (team, run) in runs {
            sleep(pause).await;
            if let Err(error) = adopt_from(bucket, host, &team, &run).await {
                warn!("can't record run {run} of team {team} as archived: {error:#}");
            }
        }
    }
}

async fn adopt_from(bucket: &ArchiveStore, host: &Host, team: &Team, run: &RunId) -> Result<()> {
    let (config, archive) = (&host.config, Archive::of_team(&host.config.access, team, run));
    if archive.entry().await?.is_none()
        && config.access.store.get(&Claim::key(run)).await?.is_none()
        && let Some(attempt) = bucket.last_in_bucket(team, run).await?
    {
        archive.adopt_from_bucket(&config.name, attempt, config.keep).await?;
    }
    Ok(())
}

async fn tend_directory(host: &Host) -> Infallible {
    let config = &host.config;
    let Some(directory) = config.archive_store.as_ref().and_then(ArchiveStore::local_directory) else {
        return std::future::pending().await;
    };
    // When each keeper that has been silent in every round since was first found so.
    let mut silent_since = BTreeMap::new();
    loop {
        let silent = Mutex::new(BTreeMap::new());
        let is_lost = |keeper: &_| {
            let since = silent_since.get(keeper).copied().unwrap_or_else(Instant::now);
            silent.lock().insert(Clone::clone(keeper), since);
            since.elapsed() >= config.keep
        };
        let directory = directory.clone();
        let runs = blocking(move || folder::runs_in(&directory)).await;
        let runs = runs.inspect_err(|error| warn!("can't list the archive: {error:#}")).unwrap_or_default();
        // A round is spread over `--keep`, since a fleet may have 100,000 runs and each takes some reads of etcd.
        let pause = config.keep.max(MIN_ROUND).div_f64(runs.len() as f64 + 1.0);
        sleep(pause).await;
        for (team, run) in runs {
            sleep(pause).await;
            if let Err(error) = tend(host, &team, &run, &is_lost).await {
                warn!("can't look after the archive of run {run} of team {team}: {error:#}");
            }
        }
        silent_since = silent.into_inner();
    }
}

async fn tend(host: &Host, team: &Team, run: &RunId, is_lost: IsLost<'_>) -> Result<()> {
    let (config, archive) = (&host.config, Archive::of_team(&host.config.access, team, run));
    let Some(entry) = archive.entry().await? else {
        if archive.is_deleted().await? {
            delete(config, team, run).await?;
        } else if config.access.store.get(&Claim::key(run)).await?.is_none() {
            let memory = host.memory.admit_restore(team, MAX_MANIFEST_BYTES);
            keeper(config, &archive, team, run)?.adopt(config.keep, memory).await?;
        }
        return Ok(());
    };
    let keeper = keeper(config, &archive, team, run)?;
    keeper.sweep_if_idle(config.keep).await?;
    let times = if host.machine_use() == MachineUse::Free { CHECK_WHEN_FREE } else { CHECK_WHEN_HOSTING };
    let is_check_due = keeper.is_check_due(&entry.value, config.keep.saturating_mul(times));
    if is_check_due {
        restore(host, team, run, Depth::Contents).await?;
    }
    archive.replicate(Depth::Names, is_lost, Some(&keeper)).await?;
    // A fleet may have only one directory, so an older run does not ask the other machines in every round.
    let is_recent =
        entry.value.at.elapsed().is_ok_and(|age| age < config.keep.saturating_mul(CHECK_WHEN_FREE));
    if is_check_due || is_recent { archive.add_copy_apart(&keeper).await } else { Ok(()) }
}

/// A manifest's size is not known in advance. So a restore takes little of its team's quota, and begins again with more
/// if it needs to. It holds nothing while it waits, so restores can't deadlock.
pub async fn restore(host: &Host, team: &Team, run: &RunId, depth: Depth) -> Result<Condition> {
    let archive = Archive::of_team(&host.config.access, team, run);
    let within = async |max_manifest_bytes| {
        let _room = host.memory.admit_restore(team, max_manifest_bytes).await?;
        Keeper { max_manifest_bytes, ..keeper(&host.config, &archive, team, run)? }.restore(depth).await
    };
    for max_manifest_bytes in USUAL_MANIFEST_BYTES {
        match within(max_manifest_bytes).await {
            Err(error) if error.is::<TooLarge>() => {}
            restored => return restored,
        }
    }
    within(MAX_MANIFEST_BYTES).await
}

/// Removes all that this machine has of a run that has ended, and returns whether it had anything.
pub async fn delete(config: &Config, team: &Team, run: &RunId) -> Result<bool> {
    let is_claimed =
        config.access.store.value(&Claim::key(run)).await?.is_some_and(|claim| claim.team == *team);
    ensure!(!is_claimed, "run {run} has not ended; cancel it first");
    let Folders::Fleet(_) = config.folders else {
        anyhow::bail!("a local agent does not delete its run's folder")
    };
    let store = config.archive_store.as_ref().context("this machine has no archive")?;
    let (was_archived, folder) = (store.delete(team, run).await?, config.folders.run(team, run));
    let (was_here, guard) = (folder.exists(), config.archive_guard());
    blocking(move || guard.remove(&folder)).await.map(|()| was_here || was_archived)
}

fn keeper<'a>(config: &'a Config, archive: &'a Archive, team: &Team, run: &RunId) -> Result<Keeper<'a>> {
    let store = config.archive_store.as_ref().context("this machine has no archive")?;
    let directory = store.local_directory().context("this machine's archive is a bucket")?;
    Ok(Keeper {
        archive,
        name: &config.name,
        folder: directory.join(format!("{team}/{run}")),
        lock: store.lock(team, run),
        check_room: Box::new(|bytes| store.local().check_room(bytes, config.reserve)),
        max_manifest_bytes: MAX_MANIFEST_BYTES,
    })
}
