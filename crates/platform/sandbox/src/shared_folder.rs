//! The folder that commands inside nodes see as [`SHARED`], and its transfer between machines.
//!
//! The folder is off the nodes' disks, so that no fault reaches a backup. A store never sees it, or it could keep its data
//! there. Each machine has a copy. Commands choose what a copy holds, so it is read without following links, and an
//! imported one is unpacked where no command can see it before it takes the old one's place.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::inside::{hand_over, unpack_plain_entries};
use crate::{Beneath, SHARED};

/// The entry of [`SharedFolder::path`] that commands see.
const CURRENT: &str = "current";
/// Exists if a restore or a repair has mounted [`CURRENT`].
const PIN: &str = "pin";
/// The last such copy to be replaced. Its command may still be reading it.
const PINNED: &str = "pinned";
const INCOMING: &str = "incoming";
const EXPORTED: &str = "exported.tar";
const IMPORTED: &str = "imported.tar";
const CHUNK_BYTES: u64 = 1 << 20;

pub struct SharedFolder {
    path: PathBuf,
}

impl SharedFolder {
    pub(crate) fn in_sandbox(folder: &Path) -> SharedFolder {
        SharedFolder { path: folder.join("shared") }
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    /// Returns what commands see. It is made at its first use, so that a sandbox which has no use for it leaves nothing.
    pub(crate) fn create(&self) -> Result<PathBuf> {
        let current = self.path.join(CURRENT);
        fs::create_dir_all(&current)?;
        hand_over(&current).map(|()| current)
    }

    /// Keeps the present copy from being deleted by an import, until a later copy has been pinned.
    pub(crate) fn pin(&self) -> io::Result<()> {
        fs::create_dir_all(self.path.join(PIN))
    }

    /// The next part of an archive of the folder, which is made at `offset` 0. The part is empty at the archive's end.
    pub fn export(&self, offset: u64) -> Result<Vec<u8>> {
        if offset == 0 {
            self.create()?;
            self.pack().with_context(|| format!("cannot pack {SHARED}"))?;
        }
        let (mut archive, mut chunk) = (File::open(self.path.join(EXPORTED))?, Vec::new());
        archive.seek(SeekFrom::Start(offset))?;
        archive.take(CHUNK_BYTES).read_to_end(&mut chunk)?;
        Ok(chunk)
    }

    /// Takes a part that another machine has [exported](Self::export). After the empty one, the archive replaces the folder.
    pub fn import(&self, offset: u64, chunk: &[u8]) -> Result<()> {
        self.create()?;
        let path = self.path.join(IMPORTED);
        let archive = File::options().read(true).write(true).create(true).truncate(offset == 0).open(path)?;
        ensure!(offset <= archive.metadata()?.len(), "a part of {SHARED} is missing");
        if !chunk.is_empty() {
            return Ok(archive.write_all_at(chunk, offset)?);
        }
        self.remove(INCOMING)?;
        let incoming = self.path.join(INCOMING);
        fs::create_dir(&incoming)?;
        hand_over(&incoming)?;
        let give = |path: &Path| path.ancestors().take_while(|it| *it != incoming).try_for_each(hand_over);
        unpack_plain_entries(BufReader::new(archive), &incoming, give)
            .with_context(|| format!("cannot unpack {SHARED}"))?;
        if fs::remove_dir(self.path.join(PIN)).is_ok() {
            self.remove(PINNED)?;
            fs::rename(self.path.join(CURRENT), self.path.join(PINNED))?;
        }
        self.remove(CURRENT)?;
        Ok(fs::rename(&incoming, self.path.join(CURRENT))?)
    }

    fn pack(&self) -> io::Result<()> {
        let current = Beneath::open(&self.path)?.directory(CURRENT)?;
        let mut archive = tar::Builder::new(BufWriter::new(File::create(self.path.join(EXPORTED))?));
        archive.sparse(false);
        for path in current.tree(Path::new("."))? {
            let metadata = current.inspect(&path)?.metadata()?;
            if !metadata.is_file() && !metadata.is_dir() {
                continue;
            }
            let modified = format!("{}.{:09}", metadata.mtime(), metadata.mtime_nsec());
            archive.append_pax_extensions([("mtime", modified.as_bytes())])?;
            if metadata.is_file() {
                archive.append_file(&path, &mut current.read(&path)?)?;
            } else {
                let mut header = tar::Header::new_gnu();
                header.set_metadata(&metadata);
                archive.append_data(&mut header, &path, io::empty())?;
            }
        }
        archive.into_inner()?.flush()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match Beneath::open(&self.path)?.remove(name.as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn folder() -> (tempfile::TempDir, SharedFolder) {
        let sandbox = tempfile::tempdir().unwrap();
        let folder = SharedFolder::in_sandbox(sandbox.path());
        folder.create().unwrap();
        (sandbox, folder)
    }

    fn transfer(from: &SharedFolder, to: &SharedFolder) {
        let mut offset = 0;
        loop {
            let chunk = from.export(offset).unwrap();
            to.import(offset, &chunk).unwrap();
            offset += chunk.len() as u64;
            if chunk.is_empty() {
                break;
            }
        }
    }

    #[test]
    fn a_copy_has_the_times_and_modes_of_files_and_directories() {
        let ((_one, from), (_other, to)) = (folder(), folder());
        let (source, copy) = (from.path.join(CURRENT), to.path.join(CURRENT));
        fs::create_dir(source.join("backup")).unwrap();
        fs::write(source.join("backup/db"), "").unwrap();
        let time = std::time::UNIX_EPOCH + std::time::Duration::new(1_000_000, 123_456_789);
        for name in ["backup/db", "backup"] {
            File::open(source.join(name)).unwrap().set_modified(time).unwrap();
            fs::set_permissions(source.join(name), fs::Permissions::from_mode(0o770)).unwrap();
        }
        transfer(&from, &to);
        for metadata in ["backup/db", "backup"].map(|name| copy.join(name).metadata().unwrap()) {
            assert_eq!((metadata.modified().unwrap(), metadata.mode() & 0o777), (time, 0o770));
        }
    }

    #[test]
    fn imports_leave_a_restore_the_copy_that_it_has_mounted() {
        let ((_one, from), (_other, to)) = (folder(), folder());
        fs::write(to.path.join(CURRENT).join("backup"), "").unwrap();
        to.pin().unwrap();
        let mounted = Beneath::open(to.path.join(CURRENT)).unwrap();
        (0..2).for_each(|_| transfer(&from, &to));
        assert!(mounted.read("backup").is_ok() && !to.path.join(CURRENT).join("backup").exists());
    }

    #[test]
    fn a_copy_replaces_the_old_one_and_has_no_link() {
        let ((_one, from), (_other, to)) = (folder(), folder());
        let (source, copy) = (from.path.join(CURRENT), to.path.join(CURRENT));
        let large: Vec<u8> = (0..3 * CHUNK_BYTES).map(|index| (index % 251) as u8).collect();
        fs::create_dir_all(source.join("backup/empty")).unwrap();
        fs::write(source.join("backup/db"), &large).unwrap();
        symlink("backup/db", source.join("link")).unwrap();
        fs::write(copy.join("older"), "").unwrap();

        transfer(&from, &to);
        assert!(fs::read(copy.join("backup/db")).unwrap() == large && copy.join("backup/empty").is_dir());
        assert_eq!(fs::read_dir(copy).unwrap().count(), 1);
    }

    #[test]
    fn an_import_with_a_gap_is_refused() {
        assert!(folder().1.import(1 << 40, b"x").is_err());
    }
}
