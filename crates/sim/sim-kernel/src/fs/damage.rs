//! Lists and damages the files on a node's disk for the supervisor, and notes whether a guest may have read the damage.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use disk_model::{BLOCK, FileSystem, Ino, Kind, Memory, ROOT};
use fault_protocol::Evidence;
use node_model::damage::{self, Files};
use sim_protocol::{Damage, FileEntry, FileKind, NodeIndex};

use super::{Inode, Place, Viewer, Volume, join};
use crate::Kernel;
use crate::clock::Nanos;

/// Only damage that the store may have read can excuse an exit. A guest reads, maps or copies a file only after opening it.
#[derive(Default)]
pub struct UnreadDamage {
    /// When the last damage was done that a guest may have read.
    pub last_read: Option<Nanos>,
    /// The damaged files that no guest has opened, with when each was damaged.
    files: BTreeMap<Ino, Nanos>,
}

struct NodeFiles<'a>(&'a mut Kernel, NodeIndex);

impl Kernel {
    pub(super) fn note_opening(&mut self, inode: Inode) {
        if inode.volume == Volume::Disk {
            let unread = &mut self.nodes[inode.node].unread_damage;
            unread.last_read = unread.last_read.max(unread.files.remove(&inode.ino));
        }
    }

    pub(crate) fn damage(&mut self, node: NodeIndex, damage: Damage, seed: u64) -> Result<Evidence> {
        ensure!(self.live_processes(node).is_empty(), "only a node with no process can be damaged");
        let paths = |files: Vec<OsString>| Vec::from_iter(files.into_iter().map(PathBuf::from));
        let disk = &mut NodeFiles(self, node);
        match damage {
            Damage::FlipBits { bits, files } => damage::flip_bits(disk, &paths(files), bits, seed),
            Damage::Truncate { bytes, files } => damage::truncate(disk, &paths(files), bytes, seed),
            Damage::LoseWrite { is_misdirected } => match disk.fs().draw_lost_write(is_misdirected, seed) {
                Some(lost) => damage::lose_write(disk, &Path::new("/").join(&lost.path), lost),
                None => Ok(damage::nothing_to_damage()),
            },
        }
    }

    /// Each directory in the disk's root is mounted under the same name.
    pub(crate) fn list_files(&self, node: NodeIndex) -> Vec<FileEntry> {
        let fs = &self.nodes[node].volumes.disk.fs;
        let (mut entries, mut unlisted) = (Vec::new(), vec![(b"/".to_vec(), ROOT)]);
        while let Some((above, directory)) = unlisted.pop() {
            for (name, ino) in fs.inode(directory).entries.values() {
                let (path, disk_model::Inode { attributes, contents, .. }) =
                    (join(&above, name), fs.inode(*ino));
                let kind = match &attributes.kind {
                    Kind::Directory => {
                        unlisted.push((path.clone(), *ino));
                        FileKind::Directory
                    }
                    _ if directory == ROOT => continue,
                    Kind::Symlink(target) => FileKind::Symlink(OsStr::from_bytes(target).to_owned()),
                    Kind::File => {
                        let has_holes = contents.blocks.len() as u64 * BLOCK < contents.size;
                        FileKind::Regular { bytes: contents.size, has_holes }
                    }
                    Kind::Pipe | Kind::Socket => continue,
                };
                let (path, mode, modified) = (OsString::from_vec(path), attributes.mode, attributes.modified);
                entries.push(FileEntry { path, kind, inode: *ino, mode, modified });
            }
        }
        entries.sort_by(|one, other| Path::new(&one.path).cmp(Path::new(&other.path)));
        entries
    }
}

impl NodeFiles<'_> {
    fn fs(&self) -> &FileSystem<Memory> {
        &self.0.nodes[self.1].volumes.disk.fs
    }

    fn change(
        &mut self,
        path: &Path,
        change: impl FnOnce(&mut FileSystem<Memory>, Ino) -> disk_model::Result<()>,
    ) -> Result<()> {
        let ino = self.open(path)?;
        let fs = &mut self.0.volume(self.1, Volume::Disk).fs;
        change(fs, ino).map_err(|errno| anyhow!("cannot change {}: {errno:?}", path.display()))?;
        fs.sync_data(ino, fs.last_seq());
        Ok(())
    }
}

impl Files for NodeFiles<'_> {
    type File = Ino;

    fn open(&mut self, path: &Path) -> Result<Ino> {
        match self.0.find(Viewer { node: self.1, process: None }, path.as_os_str().as_bytes()) {
            Ok(Place::Disk(at))
                if at.volume == Volume::Disk && self.0.inode(at).attributes.kind == Kind::File =>
            {
                Ok(at.ino)
            }
            _ => bail!("{} is no regular file on the node's disk", path.display()),
        }
    }

    fn length(&self, &file: &Ino) -> Result<u64> {
        Ok(self.fs().inode(file).contents.size)
    }

    fn extents(&self, &file: &Ino) -> Result<Vec<Range<u64>>> {
        let next =
            |offset| Some(self.fs().inode(file).contents.next_extent(offset)).filter(|it| !it.is_empty());
        Ok(std::iter::successors(next(0), |last| next(last.end)).collect())
    }

    fn read(&self, &file: &Ino, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let bytes = self.fs().read(file, offset, buffer.len() as u64);
        ensure!(bytes.len() == buffer.len(), "the file ends within the bytes to damage");
        buffer.copy_from_slice(&bytes);
        Ok(())
    }

    fn patch(&mut self, path: &Path, patches: &[(u64, Vec<u8>)]) -> Result<()> {
        self.change(path, |fs, ino| {
            patches.iter().try_for_each(|(at, bytes)| fs.write(ino, *at, bytes).map(drop))
        })
    }

    fn cut(&mut self, path: &Path, length: u64) -> Result<()> {
        self.change(path, |fs, ino| fs.truncate(ino, length))
    }

    fn note_damage(&mut self, path: Option<&Path>) {
        let (file, now) = (path.and_then(|path| self.open(path).ok()), self.0.now);
        let unread = &mut self.0.nodes[self.1].unread_damage;
        match file {
            Some(ino) => _ = unread.files.insert(ino, now),
            None => unread.last_read = Some(now),
        }
    }
}
