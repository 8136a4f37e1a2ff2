//! The files that a controller copies to its machine while the load runs, so that little is left to copy at the run's end.
//!
//! Each is named by its hash, and is never changed. The leader links its own into the run's folder, and knows their hashes without
//! reading them again. A keeper links those that its machine has into the archive, in place of an upload.
//!
//! A staged file has a fixed modification time, so any later write shows, and the file then counts as absent. Damage that leaves
//! no such trace is found as it is in an uploaded file: the archive's contents are checked before any machine prunes the run.
//!
//! The folder is a cache. It is hidden from a fetch, and the agent removes it when the run ends, however that comes about.

use std::collections::HashMap;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use blake3::{Hash, Hasher};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, openat};
use tempfile::TempPath;

use super::has_hash;
use crate::server::folder;
use crate::{FileInfo, RelativePath};

const FOLDER: &str = ".staged";
const DRAFT_PREFIX: &str = ".partial";
/// The modification time of every staged file, since the epoch.
const MODIFIED: Duration = Duration::from_secs(1_000_000_000);

/// One run's staged files on one machine. Its methods block.
#[derive(Clone)]
pub struct Staging {
    folder: PathBuf,
}

/// A file that is being staged, a piece at a time. It is removed if it is dropped.
pub struct Draft {
    path: TempPath,
    hasher: Hasher,
}

/// The hashes of the staged files, by device and inode.
pub(super) struct StagedHashes(HashMap<(u64, u64), Hash>);

impl Staging {
    pub fn of(run_folder: &Path) -> Staging {
        Staging { folder: run_folder.join(FOLDER) }
    }

    pub fn put(&self, bytes: &[u8]) -> io::Result<Hash> {
        let mut draft = self.begin()?;
        draft.append(bytes)?;
        self.finish(draft)
    }

    pub fn begin(&self) -> io::Result<Draft> {
        fs::create_dir_all(&self.folder)?;
        let draft = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempfile_in(&self.folder)?;
        draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
        mark(draft.as_file())?;
        Ok(Draft { path: draft.into_temp_path(), hasher: Hasher::new() })
    }

    pub fn finish(&self, draft: Draft) -> io::Result<Hash> {
        let hash = draft.hasher.finalize();
        draft.open()?.sync_all()?;
        // The file that is here may have links already, which would keep its room.
        if !self.has(&hash) {
            draft.path.persist(self.path(&hash))?;
        }
        Ok(hash)
    }

    pub fn has(&self, hash: &Hash) -> bool {
        self.path(hash).symlink_metadata().is_ok_and(|file| is_unchanged(&file))
    }

    /// Durably gives each of these staged files a name in the `folder`, in place of any file that has that name.
    pub fn place(&self, files: impl IntoIterator<Item = (String, Hash)>, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        for (name, hash) in files {
            fs::remove_file(folder.join(&name)).ok();
            self.link(&hash, &folder.join(name))?;
        }
        folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
    }

    /// Links into a `copy` of the run those of its `files` that are staged here, while there is room. Returns which they were,
    /// once that is durable. An archive on another file system takes none.
    pub(crate) fn link_into_archive(
        &self,
        files: &[(RelativePath, Hash)],
        copy: &Path,
        has_room: impl Fn() -> bool,
    ) -> Result<Vec<bool>> {
        let mut folders = std::collections::BTreeSet::new();
        let link = |(path, hash): &(RelativePath, Hash)| {
            let file = path.in_archive(copy);
            let Some(folder) = file.parent().filter(|_| self.has(hash) && has_room()) else { return false };
            let is_linked = fs::create_dir_all(folder).and_then(|()| self.link(hash, &file)).is_ok();
            // The folders of the attempt, the run and the team may be new too.
            let above = file.ancestors().skip(1).take(path.parts().count() + 3);
            folders.extend(above.filter(|_| is_linked).map(Path::to_owned));
            is_linked
        };
        let are_linked = files.iter().map(link).collect();
        folders.iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(are_linked)
    }

    /// A role can write the run's folder, so no symbolic link is followed, and the file is checked once it has its new name.
    fn link(&self, hash: &Hash, to: &Path) -> io::Result<()> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder = openat(CWD, &self.folder, flags, Mode::empty())?;
        linkat(folder, hash.to_hex().as_str(), CWD, to, AtFlags::empty())?;
        if is_unchanged(&to.symlink_metadata()?) { Ok(()) } else { fs::remove_file(to).and(Err(changed())) }
    }

    /// Reads every staged file, and removes those that are damaged. Returns whether there was one.
    pub fn remove_damaged(&self) -> bool {
        let damaged = self.all().into_iter().filter(|hash| !has_hash(&self.path(hash), hash));
        damaged.filter(|hash| fs::remove_file(self.path(hash)).is_ok()).count() > 0
    }

    /// Removes the drafts that earlier controllers left on this machine.
    pub fn remove_drafts(&self) {
        let is_draft = |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with(DRAFT_PREFIX);
        let drafts = fs::read_dir(&self.folder).into_iter().flatten().flatten().filter(is_draft);
        drafts.for_each(|draft| drop(fs::remove_file(draft.path())));
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(crate) fn bytes(&self) -> u64 {
        folder::size_of(&self.folder)
    }

    pub(super) fn hashes(&self) -> StagedHashes {
        let with_inode = |hash| Some((inode(&self.path(&hash).symlink_metadata().ok()?), hash));
        StagedHashes(self.all().into_iter().filter_map(with_inode).collect())
    }

    fn all(&self) -> Vec<Hash> {
        folder::names_in(&self.folder).unwrap_or_default()
    }

    fn path(&self, hash: &Hash) -> PathBuf {
        self.folder.join(hash.to_hex().as_str())
    }
}

impl Draft {
    pub fn bytes(&self) -> u64 {
        self.hasher.count()
    }

    /// After a failure the draft is of no use.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.open()?;
        self.hasher.update(bytes);
        file.write_all(bytes)?;
        mark(&file)
    }

    fn open(&self) -> io::Result<File> {
        let file = File::options().append(true).open(&self.path)?;
        let now = file.metadata()?;
        if is_unchanged(&now) && now.len() == self.bytes() { Ok(file) } else { Err(changed()) }
    }
}

impl StagedHashes {
    /// The hash of a `file` of the run's `folder`, if it is a link to a staged one. Should the file have changed since, the
    /// hash is still that of what was staged, so the change is found as damage and is not archived as the truth.
    pub fn of(&self, file: &FileInfo, folder: &Path) -> Option<Hash> {
        self.0.get(&inode(&file.path.under(folder).symlink_metadata().ok()?)).copied()
    }
}

fn mark(file: &File) -> io::Result<()> {
    file.set_modified(SystemTime::UNIX_EPOCH + MODIFIED)
}

fn is_unchanged(file: &Metadata) -> bool {
    file.is_file() && file.modified().is_ok_and(|at| at == SystemTime::UNIX_EPOCH + MODIFIED)
}

fn inode(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

fn changed() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "another process has changed the staged file")
}
