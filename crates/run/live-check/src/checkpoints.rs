//! A checker's checkpoints, which let its successor catch up in seconds however long the record is.
//!
//! A checkpoint takes no part in a pass. It holds no certificate and no evidence, and the successor also reads the whole
//! record again, in the background. So one that is lost, stale or damaged costs only time, and none is ever synced. Each
//! checker keeps its latest on its own machine, and both controllers copy it to theirs.

use std::convert::Infallible;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use agent::{Agent, Layout, RelativePath, WORK};
use anyhow::{Context, Result, ensure};
use coordination::{Role, RoleContext, RoleKind};
use futures::future::join_all;
use history::Moment;
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::blocking::in_place;

/// The least time between two checkpoints.
pub(crate) const INTERVAL: Duration = Duration::from_secs(10);
/// The machine of a lost checker may be lost too.
const LIST_TIMEOUT: Duration = Duration::from_millis(750);
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(20);

/// A file that is named `SHARE.WATERMARK`.
struct Found {
    share: u32,
    watermark: i128,
    path: RelativePath,
    agent: Agent,
}

/// Keeps the latest checkpoint of each share on this role's machine. Never returns.
pub async fn copy_checkpoints(context: &RoleContext) -> Infallible {
    loop {
        sleep(INTERVAL).await;
        let copy = async {
            for found in latest(context, RoleKind::Checker).await? {
                fetch(context, &found).await?;
            }
            anyhow::Ok(())
        };
        if let Ok(Err(error)) = timeout(10 * FETCH_TIMEOUT, copy).await {
            debug!("can't copy the checkers' checkpoints: {error:#}");
        }
    }
}

pub(crate) fn save(context: &RoleContext, share: u32, watermark: Moment, mut bytes: Vec<u8>) -> Result<()> {
    let (folder, draft) = (own_folder(context), context.folder.join(".checkpoint"));
    bytes.extend_from_slice(blake3::hash(&bytes).as_bytes());
    fs::create_dir_all(&folder)?;
    fs::write(&draft, bytes).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    fs::rename(draft, folder.join(format!("{share}.{}", watermark.0)))?;
    remove_older(context, share, watermark.0)
}

/// The latest checkpoint of the `share` that this machine or a controller's has.
pub(crate) async fn load(context: &RoleContext, share: u32) -> Result<Option<Vec<u8>>> {
    let all = latest(context, RoleKind::Controller).await?;
    let Some(found) = all.iter().find(|found| found.share == share) else { return Ok(None) };
    fetch(context, found).await?;
    let mut bytes = in_place(|| fs::read(found.path.under(&context.run_folder)))?;
    let hash = bytes.split_off(bytes.len().checked_sub(blake3::OUT_LEN).context("the checkpoint is empty")?);
    ensure!(blake3::hash(&bytes) == hash[..], "{} is damaged", found.path);
    Ok(Some(bytes))
}

/// The latest of each share, on this machine and those of the roles of that `kind`.
async fn latest(context: &RoleContext, kind: RoleKind) -> Result<Vec<Found>> {
    let (layout, roles) = (
        context.store.value(&Layout::KEY).await?.unwrap_or_default(),
        context.store.values(&Role::of_kind(kind)).await?,
    );
    let machines = layout.places.iter().map(|place| &place.machine);
    let machines =
        machines.filter(|it| it.name == context.machine || roles.iter().any(|role| role.machine == it.name));
    let agents = Vec::from_iter(machines.map(|machine| Agent::new(&context.access, &context.run, machine)));
    let mut all = Vec::from_iter(join_all(agents.into_iter().map(list)).await.into_iter().flatten());
    all.sort_by_key(|found| (found.share, std::cmp::Reverse(found.watermark)));
    all.dedup_by_key(|found| found.share);
    Ok(all)
}

async fn list(agent: Agent) -> Vec<Found> {
    let Ok(Ok(files)) = timeout(LIST_TIMEOUT, agent.files(&folder())).await else { return Vec::new() };
    let found = |path: RelativePath| {
        let (share, watermark) = parse(path.parts().last()?)?;
        Some(Found { share, watermark, path, agent: agent.clone() })
    };
    files.into_iter().filter_map(|file| found(file.path)).collect()
}

async fn fetch(context: &RoleContext, Found { share, watermark, path, agent }: &Found) -> Result<()> {
    let own = path.under(&context.run_folder);
    if !own.exists() && agent.machine().name != context.machine {
        agent.download(path, &own).await?;
        remove_older(context, *share, *watermark)?;
    }
    Ok(())
}

fn remove_older(context: &RoleContext, share: u32, watermark: i128) -> Result<()> {
    for entry in fs::read_dir(own_folder(context))?.flatten() {
        if entry
            .file_name()
            .to_str()
            .and_then(parse)
            .is_some_and(|(of, as_of)| of == share && as_of < watermark)
        {
            fs::remove_file(entry.path()).ok();
        }
    }
    Ok(())
}

fn parse(name: &str) -> Option<(u32, i128)> {
    let (share, watermark) = name.split_once('.')?;
    Some((share.parse().ok()?, watermark.parse().ok()?))
}

fn folder() -> RelativePath {
    format!("{WORK}/checkpoints").parse().expect("a plain path")
}

fn own_folder(context: &RoleContext) -> PathBuf {
    folder().under(&context.run_folder)
}
