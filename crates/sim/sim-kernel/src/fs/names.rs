//! Making, removing and moving names. The disk model trusts its caller, so every check that Linux makes is here.

use disk_model::{Kind, ROOT};
use libc::*;

use super::paths::Walk;
use super::volumes::attributes;
use super::{Inode, Place};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail};

/// A directory's descriptor, and the address of a path.
type PathAt = (i32, u64);

fn writable(place: &Place) -> Outcome<Inode> {
    if let &Place::Disk(inode) = place { Ok(inode) } else { fail(EROFS) }
}

impl Kernel {
    /// A directory whose entries are about to change.
    fn changeable(&self, directory: &Place) -> Outcome<Inode> {
        self.check_permission(directory, W_OK).and(writable(directory))
    }

    pub(super) fn create(&mut self, walk: &Walk, verb: &str, kind: Kind, mode: u32) -> Outcome<Inode> {
        ensure(walk.found.is_none(), EEXIST)?;
        ensure(!walk.ends_with_slash || kind == Kind::Directory, ENOENT)?;
        let (parent, umask) = (
            self.changeable(&walk.parent)?,
            if matches!(kind, Kind::Symlink(_)) { 0 } else { self.process().umask },
        );
        let operation = self.operation(parent, verb, &[(parent.ino, Some(&walk.name))]);
        let ino = self.disk_of(parent).change(&operation, |fs| {
            fs.create(parent.ino, &walk.name, attributes(kind, mode & !umask, fs.image.storage.wall_time))
        })?;
        Ok(Inode { ino, ..parent })
    }

    pub(crate) fn mkdir(&mut self, directory: i32, path: u64, mode: u32) -> Outcome {
        let walk = self.walk_at(directory, path, false)?;
        self.create(&walk, "mkdir", Kind::Directory, mode & 0o1777).map(|_| 0)
    }

    pub(crate) fn symlink(&mut self, target: u64, directory: i32, path: u64) -> Outcome {
        let target = self.read_path(target)?;
        ensure(!target.is_empty(), ENOENT)?;
        let walk = self.walk_at(directory, path, false)?;
        self.create(&walk, "create", Kind::Symlink(target), 0o777).map(|_| 0)
    }

    pub(crate) fn unlink(&mut self, directory: i32, path: u64, flags: i32) -> Outcome {
        ensure(flags & !AT_REMOVEDIR == 0, EINVAL)?;
        let walk = self.walk_at(directory, path, false)?;
        match (flags, self.is_directory(&self.existing(&walk)?)) {
            (0, true) => return fail(EISDIR),
            (AT_REMOVEDIR, false) => return fail(ENOTDIR),
            _ => ensure(walk.name != b".", EINVAL).and(ensure(walk.is_entry(), ENOTEMPTY))?,
        }
        let parent = self.changeable(&walk.parent)?;
        let operation = self.operation(
            parent,
            if flags == 0 { "unlink" } else { "rmdir" },
            &[(parent.ino, Some(&walk.name))],
        );
        self.disk_of(parent).change(&operation, |fs| fs.unlink(parent.ino, &walk.name))?;
        Ok(0)
    }

    pub(crate) fn link(&mut self, from: PathAt, to: PathAt, flags: i32) -> Outcome {
        ensure(flags & !AT_SYMLINK_FOLLOW == 0, EINVAL)?;
        let path = self.absolute_path(from.0, from.1)?;
        let from = self.walk(self.viewer(), &path, flags != 0 || path.ends_with(b"/"))?;
        let (source, walk) = (self.existing(&from)?, self.walk_at(to.0, to.1, false)?);
        ensure(walk.found.is_none(), EEXIST).and(ensure(!walk.ends_with_slash, ENOENT))?;
        let (parent, inode) = (self.changeable(&walk.parent)?, writable(&source).map_err(|_| EXDEV)?);
        let directory = if self.is_directory(&source) { &source } else { &from.parent };
        ensure(self.mount_of(directory) == self.mount_of(&walk.parent), EXDEV)?;
        ensure(!self.is_directory(&source), EPERM)?;
        let operation = self.operation(parent, "link", &[(inode.ino, None), (parent.ino, Some(&walk.name))]);
        self.disk_of(parent).change(&operation, |fs| fs.link(inode.ino, parent.ino, &walk.name))?;
        Ok(0)
    }

    pub(crate) fn rename(&mut self, from: PathAt, to: PathAt, flags: u32) -> Outcome {
        ensure([0, RENAME_NOREPLACE, RENAME_EXCHANGE].contains(&flags), EINVAL)?;
        let (from, to) = (self.walk_at(from.0, from.1, false)?, self.walk_at(to.0, to.1, false)?);
        ensure(from.is_entry() && to.is_entry(), EBUSY)?;
        ensure(self.mount_of(&from.parent) == self.mount_of(&to.parent), EXDEV)?;
        let (old_parent, new_parent) = (self.changeable(&from.parent)?, self.changeable(&to.parent)?);
        let source = from.found.as_ref().ok_or(ENOENT)?;
        let (moved, replaced) = (writable(source)?, to.found.as_ref().map(writable).transpose()?);
        let (moves_directory, exchanges) = (self.is_directory(source), flags == RENAME_EXCHANGE);
        ensure(flags != RENAME_NOREPLACE || replaced.is_none(), EEXIST)
            .and(ensure(!exchanges || replaced.is_some(), ENOENT))?;
        ensure(moves_directory || !from.ends_with_slash && !to.ends_with_slash, ENOTDIR)?;
        ensure(!self.is_within(new_parent, moved), EINVAL)?;
        if let Some(replaced) = replaced {
            ensure(!self.is_within(old_parent, replaced), if exchanges { EINVAL } else { ENOTEMPTY })?;
            if replaced == moved {
                return Ok(0);
            }
            let is_same_kind = self.is_directory(&Place::Disk(replaced)) == moves_directory;
            ensure(exchanges || is_same_kind, if moves_directory { ENOTDIR } else { EISDIR })?;
        }
        let (old, new) = ((old_parent.ino, &from.name[..]), (new_parent.ino, &to.name[..]));
        let operation = self.operation(moved, "rename", &[(old.0, Some(old.1)), (new.0, Some(new.1))]);
        self.disk_of(moved).change(&operation, |fs| fs.rename(old, new, exchanges))?;
        Ok(0)
    }

    /// Whether a directory is `ancestor`, or below it.
    fn is_within(&self, directory: Inode, ancestor: Inode) -> bool {
        self.lineage(directory).any(|inode| inode == ancestor)
    }

    /// The top of the mount that a directory is in, or `None` for those that can't be changed. `/data` and `/tmp` are on one
    /// disk, but no name can move between their mounts.
    fn mount_of(&self, directory: &Place) -> Option<Inode> {
        self.lineage(writable(directory).ok()?).last()
    }

    /// A directory and those above it, short of its volume's root.
    fn lineage(&self, directory: Inode) -> impl Iterator<Item = Inode> {
        let parent = |&inode: &Inode| Some(Inode { ino: self.inode(inode).parent, ..inode });
        std::iter::successors(Some(directory), parent).take_while(|inode| inode.ino != ROOT)
    }
}
