//! Resolves paths. A relative one is first made absolute, so every walk begins at the root and `..` is a step back along it.

use disk_model::{Kind, MAX_NAME};
use libc::*;
use sim_protocol::NodeIndex;

use super::fixed::Content;
use super::volumes::MOUNTS;
use super::{Inode, Place};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail};
use crate::files;
use crate::process::Pid;

const MAX_LINKS: u32 = 40;

/// Who resolves a path. It is the supervisor if there is no process.
#[derive(Clone, Copy)]
pub struct Viewer {
    pub node: NodeIndex,
    pub process: Option<Pid>,
}

/// How a call names a file.
#[derive(Clone, Copy)]
pub enum Target {
    /// `path` is an address, and `flags` are `AT_SYMLINK_NOFOLLOW` and the like.
    Path {
        directory: i32,
        path: u64,
        flags: i32,
    },
    Descriptor(i32),
}

/// A path's last step.
pub struct Walk {
    pub parent: Place,
    /// `.`, `..` and an empty name are not entries of `parent`.
    pub name: Vec<u8>,
    pub found: Option<Place>,
    pub ends_with_slash: bool,
}

impl Walk {
    pub fn is_entry(&self) -> bool {
        !matches!(&self.name[..], b"" | b"." | b"..")
    }
}

/// `path` if it is absolute, and otherwise that path below `base`.
pub fn join(base: &[u8], path: &[u8]) -> Vec<u8> {
    if path.starts_with(b"/") {
        path.to_vec()
    } else {
        [base.strip_suffix(b"/").unwrap_or(base), b"/", path].concat()
    }
}

/// The names in a path, with the first at the end.
fn reversed_names(path: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec)
}

impl Kernel {
    pub(crate) fn viewer(&self) -> Viewer {
        Viewer { node: self.current.node, process: Some(self.current.process) }
    }

    pub(crate) fn read_path(&self, address: u64) -> Outcome<Vec<u8>> {
        self.read_string(address, PATH_MAX as usize)
    }

    pub(crate) fn is_directory(&self, place: &Place) -> bool {
        match place {
            &Place::Disk(inode) => self.inode(inode).attributes.kind == Kind::Directory,
            Place::Fixed(fixed) => matches!(fixed.content, Content::Directory(_)),
        }
    }

    pub(super) fn link_target(&self, place: &Place) -> Option<Vec<u8>> {
        match (place, place.content()) {
            (&Place::Disk(inode), _) if let Kind::Symlink(target) = &self.inode(inode).attributes.kind => {
                Some(target.clone())
            }
            (_, Some(Content::Symlink(target))) => Some(target.clone()),
            (_, Some(&Content::OpenFile(inode))) => Some(self.path_of(&Place::Disk(inode))),
            _ => None,
        }
    }

    pub(crate) fn path_of(&self, place: &Place) -> Vec<u8> {
        let inode = match place {
            Place::Fixed(fixed) => return fixed.path.clone(),
            &Place::Disk(inode) => inode,
        };
        let path = self.fs_of(inode).path_bytes(inode.ino);
        let (top, rest) = path.split_at(path.iter().position(|&byte| byte == b'/').unwrap_or(path.len()));
        [MOUNTS.iter().find(|mount| mount.2.as_bytes() == top).map_or("", |mount| mount.0).as_bytes(), rest]
            .concat()
    }

    fn child(&mut self, viewer: Viewer, directory: &Place, name: &[u8]) -> Option<Place> {
        match (directory, directory.content()) {
            (&Place::Disk(inode), _) => {
                self.inode(inode).entry(name).map(|ino| Place::Disk(Inode { ino, ..inode }))
            }
            (Place::Fixed(fixed), Some(Content::Directory(host))) => {
                self.fixed_child(viewer, &fixed.path, host.as_deref(), name)
            }
            _ => None,
        }
    }

    /// Only the last name may be missing.
    pub(super) fn walk(&mut self, viewer: Viewer, path: &[u8], follows_last_link: bool) -> Outcome<Walk> {
        let (mut names, mut above): (Vec<Vec<u8>>, Vec<Place>) = (reversed_names(path).collect(), Vec::new());
        let (mut here, mut name, mut links, mut ends_with_slash) =
            (Place::root(), Vec::new(), 0, path.ends_with(b"/"));
        while let Some(next) = names.pop() {
            name = next;
            ensure(self.is_directory(&here), ENOTDIR).and(ensure(name.len() <= MAX_NAME, ENAMETOOLONG))?;
            self.check_permission(&here, if viewer.process.is_some() { X_OK } else { 0 })?;
            if name == b".." {
                here = above.pop().unwrap_or(here);
            } else if name != b"." {
                let Some(child) = self.child(viewer, &here, &name) else {
                    if let (Place::Fixed(directory), Some(_)) = (&here, viewer.process) {
                        self.host_files.missing.note(&directory.path, &name, names.iter().rev());
                    }
                    ensure(names.is_empty(), ENOENT)?;
                    return Ok(Walk { parent: here, name, found: None, ends_with_slash });
                };
                let Some(target) =
                    self.link_target(&child).filter(|_| follows_last_link || !names.is_empty())
                else {
                    above.push(std::mem::replace(&mut here, child));
                    continue;
                };
                if let Some(&Content::OpenFile(inode)) = child.content()
                    && !self.is_directory(&Place::Disk(inode))
                {
                    above.push(std::mem::replace(&mut here, Place::Disk(inode)));
                    continue;
                }
                links += 1;
                ensure(links <= MAX_LINKS, ELOOP)?;
                ends_with_slash |= names.is_empty() && target.ends_with(b"/");
                names.extend(reversed_names(&target));
                if target.starts_with(b"/") {
                    (here, above, name) = (Place::root(), Vec::new(), Vec::new());
                }
            }
        }
        Ok(Walk { parent: above.pop().unwrap_or_else(Place::root), name, found: Some(here), ends_with_slash })
    }

    /// What a walk must have found.
    pub(super) fn existing(&self, walk: &Walk) -> Outcome<Place> {
        let place = walk.found.clone().ok_or(ENOENT)?;
        ensure(!walk.ends_with_slash || self.is_directory(&place), ENOTDIR).map(|()| place)
    }

    /// Resolves an absolute path, and follows every link.
    pub(crate) fn find(&mut self, viewer: Viewer, path: &[u8]) -> Outcome<Place> {
        self.walk(viewer, path, true).and_then(|walk| self.existing(&walk))
    }

    fn place_at(&self, fd: i32) -> Outcome<Option<Place>> {
        let files::Kind::Path(file) = &self.files[self.file_at(fd)?].kind else { return Ok(None) };
        Ok(Some(file.place.clone()))
    }

    /// The path that a call gives by a directory's descriptor and an address, made absolute.
    pub(super) fn absolute_path(&self, directory: i32, address: u64) -> Outcome<Vec<u8>> {
        self.make_absolute(directory, self.read_path(address)?)
    }

    pub(super) fn make_absolute(&self, directory: i32, path: Vec<u8>) -> Outcome<Vec<u8>> {
        ensure(!path.is_empty(), ENOENT)?;
        if path.starts_with(b"/") {
            return Ok(path);
        }
        let base = if directory == AT_FDCWD {
            Some(self.process().directory.clone())
        } else {
            self.place_at(directory)?
        };
        let base = base.filter(|base| self.is_directory(base)).ok_or(ENOTDIR)?;
        ensure(!self.is_removed(&base), ENOENT).map(|()| join(&self.path_of(&base), &path))
    }

    fn is_removed(&self, place: &Place) -> bool {
        matches!(place, &Place::Disk(inode) if self.inode(inode).links == 0)
    }

    pub(super) fn walk_at(&mut self, directory: i32, address: u64, follows_last_link: bool) -> Outcome<Walk> {
        self.walk(self.viewer(), &self.absolute_path(directory, address)?, follows_last_link)
    }

    /// Turns an empty path with `AT_EMPTY_PATH` into its descriptor.
    pub(super) fn simplify(&self, target: Target) -> Target {
        match target {
            Target::Path { directory: fd @ 0.., path, flags } if flags & AT_EMPTY_PATH != 0 => {
                if matches!(self.read_array(path), Ok([0])) { Target::Descriptor(fd) } else { target }
            }
            _ => target,
        }
    }

    pub(crate) fn place_of(&mut self, target: Target) -> Outcome<Place> {
        match self.simplify(target) {
            Target::Descriptor(fd) => Ok(self.place_at(fd)?.ok_or(EINVAL)?),
            Target::Path { directory, path, flags } => {
                let path = self.absolute_path(directory, path)?;
                let follows = flags & AT_SYMLINK_NOFOLLOW == 0 || path.ends_with(b"/");
                self.walk(self.viewer(), &path, follows).and_then(|walk| self.existing(&walk))
            }
        }
    }

    pub(crate) fn chdir(&mut self, target: Target) -> Outcome {
        let place = self.place_of(target)?;
        ensure(self.is_directory(&place), ENOTDIR)?;
        self.check_permission(&place, X_OK)?;
        self.hold_place(&place);
        let previous = std::mem::replace(&mut self.process_mut().directory, place);
        self.release_place(&previous);
        Ok(0)
    }

    pub(crate) fn getcwd(&mut self, address: u64, size: u64) -> Outcome {
        ensure(!self.is_removed(&self.process().directory), ENOENT)?;
        let path = [self.path_of(&self.process().directory), vec![0]].concat();
        ensure(path.len() as u64 <= size, ERANGE)?;
        self.write_bytes(address, &path).map(|()| path.len() as u64)
    }

    pub(crate) fn readlink(&mut self, directory: i32, path: u64, address: u64, size: i32) -> Outcome {
        ensure(size > 0, EINVAL)?;
        let place = self.place_of(Target::Path { directory, path, flags: AT_SYMLINK_NOFOLLOW })?;
        let Some(mut target) = self.link_target(&place) else { return fail(EINVAL) };
        target.truncate(size as usize);
        self.write_bytes(address, &target).map(|()| target.len() as u64)
    }
}
