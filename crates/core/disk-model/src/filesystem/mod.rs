//! A file system that knows what is durable and what is pending.
//!
//! Every change is applied at once and entered in an undo log. A sync takes from the log what the
//! [persistence model](Persistence) promises, and a power loss undoes a legal part of the rest. Data is in the
//! [`Storage`]; metadata and the undo log are in memory, and the log is bounded by write-back.
//!
//! The caller is trusted as a FUSE server trusts the kernel: it names only inodes that it holds, and has checked
//! permissions, file types, and that no directory is moved into itself.

mod contents;
mod durability;
mod image;
mod inode;
mod loss;
mod lost_write;
mod names;
mod record;
#[cfg(test)]
mod tests;

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::string::String;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;

use self::contents::pages;
pub use self::durability::BegunSync;
pub use self::image::BLOCK;
use self::image::Image;
pub use self::inode::{Attributes, Inode, Kind};
pub use self::loss::SECTOR;
pub use self::lost_write::LostWrite;
use self::lost_write::SyncedWrites;
pub use self::names::Edit;
use self::names::NameChange;
pub use self::record::Record;
use crate::{Errno, Persistence, Result, Storage, Survival};

pub type Ino = u64;
pub type Inodes = BTreeMap<Ino, Inode>;
/// A change's sequence number, from 1.
pub type Seq = u64;

pub const ROOT: Ino = 1;
pub const MAX_NAME: usize = 255;
/// The same limit as ext4 has, which keeps every sum of an offset and a length far from overflow.
const MAX_FILE_SIZE: u64 = 1 << 44;
const BLOCKS_PER_INODE: u64 = 4;

pub struct FileSystem<S> {
    pub image: Image<S>,
    model: Persistence,
    survival: Survival,
    inodes: Inodes,
    last_ino: Ino,
    last_seq: Seq,
    /// Every file with unsynced changes, and perhaps some that have none.
    dirty: BTreeSet<Ino>,
    pending_names: Vec<NameChange>,
    /// Files whose data up to a change is being written back, oldest first.
    ordered_data: VecDeque<(Seq, Ino)>,
    /// The last change before the start of the latest sync that succeeded.
    committed: Seq,
    /// What the last change was at recent times, oldest first.
    ages: VecDeque<(Duration, Seq)>,
    synced_writes: SyncedWrites,
    /// How often the pages of failed syncs have been dropped.
    evictions: u64,
}

impl<S: Storage> FileSystem<S> {
    /// An empty file system.
    pub fn new(storage: S, model: Persistence, survival: Survival) -> FileSystem<S> {
        let root = Attributes {
            kind: Kind::Directory,
            mode: 0o755,
            user: 0,
            group: 0,
            modified: storage.wall_time(),
        };
        FileSystem::load(storage, Inodes::from([(ROOT, Inode::new(root))]), model, survival)
    }

    /// The file system whose index was [replayed](Record::replay) into `inodes`. All of it is durable.
    pub fn load(storage: S, inodes: Inodes, model: Persistence, survival: Survival) -> FileSystem<S> {
        let mut fs = FileSystem {
            image: Image::new(storage),
            model,
            survival,
            last_ino: inodes.keys().copied().max().unwrap_or(ROOT),
            inodes,
            last_seq: 0,
            dirty: BTreeSet::new(),
            pending_names: Vec::new(),
            ordered_data: VecDeque::new(),
            committed: 0,
            ages: VecDeque::new(),
            synced_writes: SyncedWrites::default(),
            evictions: 0,
        };
        fs.keep_reachable();
        fs.image.storage.rewrite_index(&fs.inodes);
        fs
    }

    pub fn inode(&self, ino: Ino) -> &Inode {
        &self.inodes[&ino]
    }

    /// Whether the inode still has a name or a holder.
    pub fn contains(&self, ino: Ino) -> bool {
        self.inodes.contains_key(&ino)
    }

    /// The total number of inodes, and how many are free.
    pub fn inode_counts(&self) -> (u64, u64) {
        let total = self.image.capacity() / BLOCKS_PER_INODE;
        (total, total.saturating_sub(self.inodes.len() as u64))
    }

    /// An inode's path from the root, with no leading slash.
    pub fn path(&self, ino: Ino) -> String {
        String::from_utf8_lossy(&self.path_bytes(ino)).into_owned()
    }

    /// The same exactly, since a name need not be UTF-8.
    pub fn path_bytes(&self, ino: Ino) -> Vec<u8> {
        let mut names: Vec<_> = self.lineage(ino).map(|ino| &self.inode(ino).name[..]).collect();
        names.reverse();
        names.join(&b'/')
    }

    pub fn lookup(&self, directory: Ino, name: &[u8]) -> Result<Ino> {
        check_name(name)?;
        self.inode(directory).entry(name).ok_or(Errno::ENOENT)
    }

    /// Keeps an inode even if it loses its last name.
    pub fn hold(&mut self, ino: Ino) {
        self.inode_mut(ino).references += 1;
    }

    pub fn release(&mut self, ino: Ino, count: u64) {
        let inode = self.inode_mut(ino);
        inode.references = inode.references.saturating_sub(count);
        if inode.references == 0 && inode.links == 0 {
            self.dirty.remove(&ino);
            let inode = self.inodes.remove(&ino).expect("it was just used");
            self.image.free(inode.contents.held_blocks());
        }
    }

    pub fn create(&mut self, directory: Ino, name: &[u8], attributes: Attributes) -> Result<Ino> {
        check_name(name)?;
        let blocks = (attributes.kind == Kind::Directory).into();
        if self.inode_counts().1 == 0 {
            self.reclaim();
        }
        if !self.make_room(blocks) || self.inode_counts().1 == 0 {
            return Err(Errno::ENOSPC);
        }
        self.last_ino += 1;
        let ino = self.last_ino;
        self.inodes.insert(ino, Inode::new(attributes));
        self.record(ino, 0..0);
        self.change_names(vec![self.edit(directory, name, Some(ino))], false);
        Ok(ino)
    }

    pub fn link(&mut self, ino: Ino, directory: Ino, name: &[u8]) -> Result<()> {
        check_name(name)?;
        self.change_names(vec![self.edit(directory, name, Some(ino))], true);
        Ok(())
    }

    /// Removes a file or an empty directory.
    pub fn unlink(&mut self, directory: Ino, name: &[u8]) -> Result<()> {
        self.check_empty(self.lookup(directory, name)?)?;
        self.change_names(vec![self.edit(directory, name, None)], false);
        Ok(())
    }

    pub fn rename(&mut self, from: (Ino, &[u8]), to: (Ino, &[u8]), exchange: bool) -> Result<()> {
        check_name(to.1)?;
        let (moved, replaced) = (self.lookup(from.0, from.1)?, self.inode(to.0).entry(to.1));
        replaced.filter(|_| !exchange).map_or(Ok(()), |ino| self.check_empty(ino))?;
        let left = replaced.filter(|_| exchange);
        self.change_names(vec![self.edit(from.0, from.1, left), self.edit(to.0, to.1, Some(moved))], true);
        if replaced.is_some() && !exchange {
            self.order_data(moved);
        }
        Ok(())
    }

    pub fn set_attributes(&mut self, ino: Ino, change: impl FnOnce(&mut Attributes)) {
        change(&mut self.inode_mut(ino).attributes);
        self.record(ino, 0..0);
    }

    pub fn read(&self, ino: Ino, offset: u64, length: u64) -> Vec<u8> {
        self.inode(ino).contents.read(&self.image, offset..offset.saturating_add(length))
    }

    /// The write is short if there is room for only a part of it.
    pub fn write(&mut self, ino: Ino, offset: u64, data: &[u8]) -> Result<usize> {
        let range = checked_range(offset, data.len() as u64)?;
        let new_blocks = self.inode(ino).contents.missing_blocks(&range);
        self.make_room(new_blocks);
        let written = self.change_file(ino, range, |file, image, seq| file.write(image, seq, offset, data));
        if written == 0 && !data.is_empty() {
            return Err(Errno::ENOSPC);
        }
        if new_blocks > 0 {
            self.inode_mut(ino).last_allocating_write = self.last_seq;
        }
        Ok(written)
    }

    pub fn truncate(&mut self, ino: Ino, size: u64) -> Result<()> {
        checked_range(size, 0)?;
        self.inode_mut(ino).was_emptied |= size == 0;
        self.change_file(ino, size..u64::MAX, |file, image, seq| file.resize(image, seq, size));
        Ok(())
    }

    /// Notes that one of the file's descriptors has been closed.
    pub fn close(&mut self, ino: Ino) {
        if self.inodes.get_mut(&ino).is_some_and(|inode| core::mem::take(&mut inode.was_emptied)) {
            self.last_seq += 1;
            self.order_data(ino);
        }
    }

    pub fn allocate(&mut self, ino: Ino, offset: u64, length: u64, keep_size: bool) -> Result<()> {
        let range = checked_range(offset, length)?;
        if !self.make_room(self.inode(ino).contents.missing_blocks(&range)) {
            return Err(Errno::ENOSPC);
        }
        self.change_file(ino, range.clone(), |file, image, seq| {
            let end = file.allocate(image, range);
            if !keep_size {
                file.resize(image, seq, file.size.max(end));
            }
        });
        Ok(())
    }

    pub fn punch_hole(&mut self, ino: Ino, offset: u64, length: u64) -> Result<()> {
        let range = checked_range(offset, length)?;
        self.change_file(ino, range.clone(), |file, image, seq| file.punch_hole(image, seq, range));
        Ok(())
    }

    fn change_file<T>(
        &mut self,
        ino: Ino,
        range: Range<u64>,
        change: impl FnOnce(&mut contents::Contents, &mut Image<S>, Seq) -> T,
    ) -> T {
        self.last_seq += 1;
        let inode = self.inodes.get_mut(&ino).expect("the caller holds it");
        let outcome = change(&mut inode.contents, &mut self.image, self.last_seq);
        inode.attributes.modified = self.image.storage.wall_time();
        self.dirty.insert(ino);
        self.record(ino, pages(&range));
        outcome
    }

    fn edit(&self, directory: Ino, name: &[u8], new: Option<Ino>) -> Edit {
        Edit { directory, name: name.to_vec(), old: self.inode(directory).entry(name), new }
    }

    fn change_names(&mut self, edits: Vec<Edit>, moves: bool) {
        let now = self.image.storage.wall_time();
        for Edit { directory, name, old, new } in &edits {
            let parent = self.inode_mut(*directory);
            parent.set_entry(name, *new);
            parent.attributes.modified = now;
            if let Some(old) = *old {
                self.inode_mut(old).links -= 1;
            }
            if let Some(new) = *new {
                let inode = self.inode_mut(new);
                (inode.links, inode.parent, inode.name) = (inode.links + 1, *directory, name.clone());
            }
        }
        self.image.storage.append_to_index(|| Record::Names(edits.clone()), &self.inodes);
        self.last_seq += 1;
        let destinations = edits.iter().filter(|edit| edit.new.is_some());
        let ancestors = destinations.flat_map(|edit| self.lineage(edit.directory)).collect();
        let change = NameChange { seq: self.last_seq, edits, ancestors, moves };
        change.inodes().for_each(|ino| self.hold(ino));
        self.pending_names.push(change);
    }

    /// Whether this many blocks are available, once what was deleted has been freed.
    fn make_room(&mut self, blocks: u64) -> bool {
        if self.image.available() < blocks {
            self.reclaim();
        }
        self.image.available() >= blocks
    }

    fn record(&mut self, ino: Ino, pages: Range<u64>) {
        self.image.storage.append_to_index(|| Record::of(ino, &self.inodes[&ino], pages), &self.inodes);
    }

    fn check_empty(&self, ino: Ino) -> Result<()> {
        if self.inode(ino).entries.is_empty() { Ok(()) } else { Err(Errno::ENOTEMPTY) }
    }

    /// The inode and the directories above it, short of the root and of any that is gone.
    fn lineage(&self, ino: Ino) -> impl Iterator<Item = Ino> {
        core::iter::successors(Some(ino), |ino| Some(self.inodes.get(ino)?.parent))
            .take_while(|ino| *ino != ROOT && self.inodes.contains_key(ino))
    }

    fn inode_mut(&mut self, ino: Ino) -> &mut Inode {
        self.inodes.get_mut(&ino).expect("the caller holds it")
    }
}

fn check_name(name: &[u8]) -> Result<()> {
    if name.len() > MAX_NAME { Err(Errno::ENAMETOOLONG) } else { Ok(()) }
}

fn checked_range(offset: u64, length: u64) -> Result<Range<u64>> {
    let end = offset.checked_add(length).filter(|&end| end <= MAX_FILE_SIZE).ok_or(Errno::EFBIG)?;
    Ok(offset..end)
}
