//! The layout of an agent's data folder.
//!
//! A run's folder is the only place that its team can read. Nodes' disks lie elsewhere, so
//! nothing that a store plants there, such as a link to the agent's key, can be followed.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use coordination::{Revision, RunId, Team};
use rustix::process::{getegid, geteuid};
use walkdir::WalkDir;

use super::ownership;
use crate::path::is_hidden;
use crate::{FileInfo, RelativePath};

pub const CACHE: &str = "cache";
pub const RUNS: &str = "runs";
pub const SANDBOX: &str = "site";
/// Enough for the largest image that a run may unpack.
const MAX_RESERVED_INODES: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub enum Folders {
    /// The agent's own data folder, which holds a folder for each run.
    Fleet(PathBuf),
    /// The folder of the only run that this agent will serve.
    Local(PathBuf),
    /// As `Local`, for one run of a fleet's hunt. The agent keeps its own files out of the `run`'s folder, and shares the
    /// team's `cache` with the fleet's agent.
    Guest { root: PathBuf, run: PathBuf, cache: PathBuf },
}

impl Folders {
    pub(crate) fn is_fleet(&self) -> bool {
        matches!(self, Self::Fleet(_))
    }

    pub(crate) fn root(&self) -> &Path {
        let (Self::Fleet(root) | Self::Local(root) | Self::Guest { root, .. }) = self;
        root
    }

    /// Holds the record and the logs, and outlives the run.
    pub(crate) fn run(&self, team: &Team, run: &RunId) -> PathBuf {
        match self {
            Self::Fleet(data) => data.join(RUNS).join(team.as_str()).join(run.as_str()),
            Self::Local(run) | Self::Guest { run, .. } => run.clone(),
        }
    }

    /// Holds installed files and a local run's disks. It is removed when the run or the agent ends.
    pub(crate) fn scratch(&self) -> PathBuf {
        self.root().join(".scratch")
    }

    /// A hunt's folder stays, since it may hold a finding.
    pub(crate) fn clear_scratch(&self) -> anyhow::Result<()> {
        match self {
            Self::Fleet(_) => ownership::remove_own(&self.scratch(), 1, ownership::is_scratch),
            Self::Local(_) | Self::Guest { .. } => remove(&self.scratch()),
        }
    }

    /// Holds the nodes' disks.
    pub(crate) fn disks(&self) -> PathBuf {
        match self {
            Self::Fleet(data) => data.join("disks"),
            Self::Local(_) | Self::Guest { .. } => self.scratch(),
        }
    }

    /// The folder of the sandbox for the segment with this `epoch`. On a fleet it holds only [`sandbox::SHARED`], which must
    /// outlive the agent as the nodes' disks do.
    pub(crate) fn sandbox(&self, team: &Team, run: &RunId, epoch: Revision) -> PathBuf {
        match self {
            Self::Fleet(_) => self.disks().join(format!("{team}/{run}/{SANDBOX}-{}", epoch.number())),
            Self::Local(_) | Self::Guest { .. } => self.scratch().join(SANDBOX),
        }
    }

    /// What a fleet's run has in [`sandbox::SHARED`], with the copies that are made to send it.
    pub(crate) fn shared_bytes(&self, team: &Team, run: &RunId) -> u64 {
        let entries =
            fs::read_dir(self.disks().join(format!("{team}/{run}"))).into_iter().flatten().flatten();
        let sandboxes =
            entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(SANDBOX.as_bytes()));
        sandboxes.map(|sandbox| allocated_under(&sandbox.path())).sum()
    }

    /// Each team has its own cache, so that no team can learn what another ships.
    pub(crate) fn cache(&self, team: &Team) -> PathBuf {
        match self {
            Self::Fleet(data) => data.join(CACHE).join(team.as_str()),
            Self::Local(_) => self.scratch().join("cache"),
            Self::Guest { cache, .. } => cache.clone(),
        }
    }

    /// Locks the data folder against other agents until the result is dropped, and removes what the previous
    /// agent left. Fails if the agent would delete someone else's files there.
    pub(crate) fn take_over(&self) -> anyhow::Result<File> {
        let root = self.root();
        let open =
            || DirBuilder::new().recursive(true).mode(0o700).create(root).and_then(|()| File::open(root));
        let lock = open().with_context(|| format!("can't make {}", root.display()))?;
        lock.try_lock().with_context(|| format!("another agent is using {}", root.display()))?;
        if let Self::Fleet(_) = self {
            ownership::adopt(self)?;
            super::hunt_runs::keep_abandoned(self).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
        // An agent whose disk is read-only still joins the fleet, to say so.
        if let Err(error) = self.clear_scratch() {
            tracing::warn!("{error:#}");
        }
        Ok(lock)
    }
}

/// The size of a file system, and how much of it a user other than root can still write.
#[derive(Clone, Copy, Default)]
pub struct Space {
    pub total: u64,
    pub free: u64,
    /// Whether fewer inodes are free than the reserve of them: a tenth, up to [`MAX_RESERVED_INODES`].
    lacks_inodes: bool,
}

impl Space {
    pub fn at(folder: &Path) -> anyhow::Result<Space> {
        let disk = rustix::fs::statvfs(folder).with_context(|| format!("can't read {}", folder.display()))?;
        // A file system with no limit on inodes reports a total of 0.
        let lacks_inodes = disk.f_favail < (disk.f_files / 10).min(MAX_RESERVED_INODES);
        Ok(Space { total: disk.f_blocks * disk.f_frsize, free: disk.f_bavail * disk.f_frsize, lacks_inodes })
    }

    /// The reserve in bytes: as `configured`, or else a tenth, up to 5 GiB.
    pub fn reserve(self, configured: Option<u64>) -> u64 {
        configured.unwrap_or((self.total / 10).min(5 << 30))
    }

    /// Whether writing `bytes` more would leave less than the `reserve`. Empty files take no bytes, so inodes have a
    /// reserve too.
    pub fn is_short_after(self, bytes: u64, reserve: Option<u64>) -> bool {
        self.lacks_inodes || self.free < bytes.saturating_add(self.reserve(reserve))
    }
}

/// Closes a folder to every other user, and makes it if it is absent. Roles must be able to read the files in it, so
/// nothing else keeps the machine's users and its stores out of the teams' runs.
pub fn make_private(folder: &Path) -> anyhow::Result<()> {
    const STICKY: u32 = 0o1000;
    let close = || {
        folder.parent().map_or(Ok(()), fs::create_dir_all)?;
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        match fs::metadata(folder)?.mode() {
            mode if mode & STICKY != 0 => {
                Err(io::Error::other("all users share it; name a folder within it"))
            }
            mode if mode & 0o077 != 0 => fs::set_permissions(folder, fs::Permissions::from_mode(0o700)),
            _ => Ok(()),
        }
    };
    match close() {
        // An agent whose disk is full or read-only still joins the fleet, to say so.
        Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem || !folder.exists() => {
            tracing::warn!("can't make {} private yet: {error}", folder.display());
            Ok(())
        }
        closed => closed.with_context(|| format!("can't make {} private", folder.display())),
    }
}

pub fn remove(folder: &Path) -> anyhow::Result<()> {
    match sandbox::remove_tree(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("can't remove {}", folder.display())),
    }
}

/// Makes a role's `own` folder, and lets it write there and wherever a controller gathers the run's files.
pub fn open_to_role(run: &Path, own: PathBuf) -> anyhow::Result<()> {
    for folder in [own, run.join("logs"), run.join(history::evidence::FOLDER)] {
        fs::create_dir_all(&folder)?;
        folder.ancestors().take_while(|above| above.starts_with(run)).try_for_each(sandbox::give_to_roles)?;
    }
    Ok(())
}

/// Changes the owner of the roles' files to the agent's user, who on one machine is the user that ran the
/// command.
pub fn take_back(run: &Path) -> anyhow::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    for entry in WalkDir::new(run).into_iter().flatten() {
        if entry.metadata().is_ok_and(|metadata| metadata.uid() == sandbox::ROLE_USER) {
            lchown(entry.path(), Some(user), Some(group))?;
        }
    }
    Ok(())
}

/// Lists a folder's files, except [hidden](is_hidden) ones.
pub fn list(run: &Path, folder: &RelativePath) -> anyhow::Result<Vec<FileInfo>> {
    let is_shown = |entry: &walkdir::DirEntry| {
        entry.depth() == 0 || !entry.path().strip_prefix(run).is_ok_and(is_hidden)
    };
    let mut files = Vec::new();
    for entry in WalkDir::new(folder.under(run)).sort_by_file_name().into_iter().filter_entry(is_shown) {
        match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
            Ok((metadata, entry)) if metadata.is_file() => {
                files
                    .push(FileInfo { path: RelativePath::within(run, entry.path())?, bytes: metadata.len() });
            }
            Err(error) if error.io_error().map(io::Error::kind) != Some(io::ErrorKind::NotFound) => {
                return Err(error.into());
            }
            _ => {}
        }
    }
    Ok(files)
}

/// The bytes of the files under a folder.
pub fn size_of(folder: &Path) -> u64 {
    each_once(WalkDir::new(folder)).filter(Metadata::is_file).map(|file| file.len()).sum()
}

/// As [`size_of`], without the holes of sparse files, such as the images of nodes' disks.
pub fn allocated_under(folder: &Path) -> u64 {
    each_once(WalkDir::new(folder).same_file_system(true)).map(|entry| entry.blocks() * 512).sum()
}

/// A file with several names takes its room once.
fn each_once(entries: WalkDir) -> impl Iterator<Item = Metadata> {
    let (entries, mut seen) =
        (entries.into_iter().flatten().flat_map(|entry| entry.metadata()), HashSet::new());
    entries.filter(move |it| !it.is_file() || it.nlink() == 1 || seen.insert((it.dev(), it.ino())))
}

/// The runs in a folder that has one for each team, and in that one for each run.
pub fn runs_in(folder: &Path) -> anyhow::Result<Vec<(Team, RunId)>> {
    let mut runs = Vec::new();
    for team in names_in::<Team>(folder)? {
        runs.extend(names_in(&folder.join(team.as_str()))?.into_iter().map(|run| (team.clone(), run)));
    }
    Ok(runs)
}

/// The entries of a folder that are named as a `T` is.
pub fn names_in<T: FromStr>(folder: &Path) -> anyhow::Result<Vec<T>> {
    if !folder.is_dir() {
        return Ok(Vec::new());
    }
    let entries: Vec<_> = fs::read_dir(folder)?.collect::<Result<_, _>>()?;
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn known_bug_kn_63_the_default_reserve_of_a_large_disk_holds_a_night() {
        assert!(Space { total: 1 << 40, ..Space::default() }.reserve(None) >= 27_000_000_000);
    }
}
