//! The disks of a fleet's nodes, which outlive the agent for as long as their run has a claim.
//!
//! A disk that lacks a write could make a correct store look broken. A node's syncs need not reach the
//! machine's own disk, so a node's disk is intact only while the kernel that took its writes is still
//! running. Each disk is therefore marked with the boot id, and a disk from another boot counts as lost. So
//! does a disk that lacks the shutdown marker of its node's last incarnation, as when the machine's disk
//! dropped writes or was restored from a snapshot. The last incarnation is recorded in the coordination
//! store, which is not rolled back with the disk.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use coordination::{Claim, Dir, RunId, Team};
use futures::future::try_join_all;
use history::NodeId;
use plan::Tester;
use sandbox::{Incarnation, Sandbox};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::archive_guard::ArchiveGuard;
use super::folder;
use super::ownership::{is_part_of_a_disk, move_own};
use super::{Config, Folders, blocking};
use crate::SurvivingState;
use crate::server::folder::Space;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Begins the name under which an ended run's disks are removed. It looks like the name of a run that has no claim.
const SET_ASIDE: &str = "discarded-";
/// Long enough to remove a few large files, which may have filled the machine's disk.
const REMOVAL_WAIT: Duration = Duration::from_secs(2);

/// The latest incarnation in which each node's store may have run.
pub const LAST_INCARNATIONS: Dir<Incarnation> = Dir::new("incarnations");

/// Where one node's disk is kept.
pub struct KeptDisk {
    folder: PathBuf,
    guard: ArchiveGuard,
}

impl KeptDisk {
    /// `None` for a local run, which ends with its agent.
    pub fn of(config: &Config, claim: &Claim, node: NodeId) -> Option<KeptDisk> {
        let Folders::Fleet(_) = config.folders else { return None };
        let of_run = config.folders.disks().join(claim.team.as_str()).join(claim.run.as_str());
        Some(KeptDisk { folder: of_run.join(node.to_string()), guard: config.archive_guard() })
    }

    pub fn surviving_state(&self, last_incarnation: Option<Incarnation>) -> Result<SurvivingState> {
        let boot = fs::read(BOOT_ID)?;
        let is_of_this_boot = fs::read(self.mark()).is_ok_and(|mark| mark == boot);
        Ok(match last_incarnation.filter(|_| is_of_this_boot) {
            Some(last) if sandbox::seems_intact(&self.contents(), last)? => SurvivingState::Disk,
            Some(last) if sandbox::lacks_at_most_mapped_pages(&self.contents(), last)? => {
                SurvivingState::DiskAfterPowerLoss
            }
            _ => SurvivingState::Nothing,
        })
    }

    /// The incarnation of the node that uses the disk now.
    pub fn incarnation(&self) -> Result<Incarnation> {
        Incarnation::on(&self.contents())
    }

    /// Calls `make` to build the node in the disk's folder. The folder holds the old disk if `keeps` is set,
    /// and otherwise does not exist.
    pub fn provide(
        &self,
        keeps: bool,
        last_incarnation: Option<Incarnation>,
        make: impl FnOnce(PathBuf) -> Result<()>,
    ) -> Result<()> {
        if keeps {
            ensure!(
                self.surviving_state(last_incarnation)? != SurvivingState::Nothing,
                "the node's disk is lost"
            );
            return make(self.contents());
        }
        // The mark is removed first and written last, so that a partial disk never looks complete.
        if self.mark().exists() {
            fs::remove_file(self.mark())?;
        }
        self.guard.remove(&self.folder)?;
        make(self.contents())?;
        Ok(fs::write(self.mark(), fs::read(BOOT_ID)?)?)
    }

    fn contents(&self) -> PathBuf {
        self.folder.join("disk")
    }

    fn mark(&self) -> PathBuf {
        self.folder.join("boot")
    }
}

/// Removes the disks of runs that have ended.
pub async fn discard_unclaimed(config: &Config) -> Result<()> {
    for (team, run) in runs_with_disks(config)? {
        if config.access.store.value(&Claim::key(&run)).await?.is_none_or(|claim| claim.team != team) {
            discard(config, &team, &run).await?;
        }
    }
    Ok(())
}

/// Frees the names of the disks of every run but one, and waits only briefly for their room. A store may have left millions
/// of files, and the next run must not wait for their removal. If the agent stops first, pruning finishes it.
pub async fn discard_all_but(config: &Config, keeping: Option<&Claim>) -> Result<()> {
    let is_kept =
        |team: &Team, run: &RunId| keeping.is_some_and(|claim| (&claim.team, &claim.run) == (team, run));
    let mut removals = Vec::new();
    for (team, run) in runs_with_disks(config)? {
        if is_kept(&team, &run) || run.as_str().starts_with(SET_ASIDE) {
            continue;
        }
        let (of_team, guard) = (config.folders.disks().join(team.as_str()), config.archive_guard());
        let (disks, aside) =
            (of_team.join(run.as_str()), of_team.join(format!("{SET_ASIDE}{:016x}", rand::random::<u64>())));
        let (removed, removal) = oneshot::channel();
        let set_aside = move || {
            guard.check(&disks)?;
            move_own(&disks, 2, is_part_of_a_disk, &aside)?;
            // A thread of its own, since the runtime waits for its blocking tasks when the agent stops.
            Ok(thread::Builder::new()
                .spawn(move || removed.send(guard.remove_own(&aside, 2, is_part_of_a_disk)))?)
        };
        blocking(set_aside).await?;
        removals.push(removal);
    }
    let finished = timeout(REMOVAL_WAIT, try_join_all(removals)).await.unwrap_or(Ok(Vec::new()));
    finished?.into_iter().collect()
}

fn runs_with_disks(config: &Config) -> Result<Vec<(Team, RunId)>> {
    match config.folders {
        Folders::Fleet(_) => folder::runs_in(&config.folders.disks()),
        Folders::Local(_) | Folders::Guest { .. } => Ok(Vec::new()),
    }
}

async fn discard(config: &Config, team: &Team, run: &RunId) -> Result<()> {
    let disks = config.folders.disks().join(team.as_str()).join(run.as_str());
    let guard = config.archive_guard();
    blocking(move || guard.remove_own(&disks, 2, is_part_of_a_disk)).await
}

/// The fastest level, because the node waits for the copy.
const ZSTD_LEVEL: i32 = 1;

/// What a saved disk holds, if the node's files exceed the limit.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    NewestFiles,
    /// The same, of a store that is not frozen for the copy.
    NewestFilesInUse,
    WholeOrNothing,
}

/// Does nothing if the node has a copy already: its first failure is the one that explains the rest.
pub(crate) fn save(sandbox: &Sandbox, node: NodeId, extent: Extent, limit: u64, folder: &Path) -> Result<()> {
    save_archive(node, extent, limit, folder, |limit, out| match extent {
        Extent::NewestFiles => sandbox.snapshot(node, limit, out),
        Extent::NewestFilesInUse => {
            // The run still needs room for its record and its result.
            let share = Space::at(folder)?.free / 4 / sandbox.nodes().len().max(1) as u64;
            sandbox.copy_files(node, limit.min(share), out)
        }
        Extent::WholeOrNothing => sandbox.save_disk(node, limit, out),
    })
}

/// Does nothing if the `run`'s folder has that node's already.
pub(crate) fn save_stacks(sandbox: &Sandbox, node: NodeId, run: &Path) -> Result<()> {
    match File::create_new(run.join(results::saved_stacks(node))) {
        Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
        file => sandbox.write_stacks(node, file?),
    }
}

/// Compresses into `folder` the archive that `pack` writes, given its limit, unless the folder has one of that node.
pub fn save_archive(
    node: NodeId,
    extent: Extent,
    limit: u64,
    folder: &Path,
    pack: impl FnOnce(u64, &mut zstd::Encoder<'static, File>) -> Result<()>,
) -> Result<()> {
    let path = folder.join(plan::disk_archive(node));
    // Drawn first, so that a simulated run draws the same numbers whatever the limit.
    let draft = folder.join(format!(".{node}.{:08x}", rand::random::<u32>()));
    if limit == 0 && extent != Extent::WholeOrNothing || path.exists() {
        return Ok(());
    }
    fs::create_dir_all(folder)?;
    let write = || {
        let mut encoder = zstd::Encoder::new(File::create_new(&draft)?, ZSTD_LEVEL)?;
        pack(limit.min(Tester::MAX_KEEP_DISKS.as_u64()), &mut encoder)?;
        encoder.finish()?;
        Ok(fs::rename(&draft, &path)?)
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft)))
}
