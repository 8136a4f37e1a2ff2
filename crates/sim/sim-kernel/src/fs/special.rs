//! Inodes that no `open` makes: the names of Unix sockets, and `memfd_create`'s files.

use disk_model::{Kind, ROOT};
use libc::*;

use super::paths::Walk;
use super::{Inode, PathFile, Place, Volume};
use crate::abi::{Outcome, Stop, ensure, fail, only_flags};
use crate::{Kernel, files};

/// With the terminator.
const MAX_MEMFD_NAME_BYTES: usize = 250;

impl Kernel {
    /// The caller must [release](Self::release_place) it.
    pub(crate) fn create_socket_inode(&mut self, path: &[u8]) -> Outcome<Inode> {
        let walk = self.walk(self.viewer(), &self.make_absolute(AT_FDCWD, path.to_vec())?, false)?;
        ensure(walk.found.is_none(), EADDRINUSE)?;
        let inode = self.create(&walk, "create", Kind::Socket, 0o777)?;
        self.hold_place(&Place::Disk(inode));
        Ok(inode)
    }

    pub(crate) fn find_socket_inode(&mut self, path: &[u8]) -> Outcome<Inode> {
        match self.find(self.viewer(), &self.make_absolute(AT_FDCWD, path.to_vec())?)? {
            Place::Disk(inode) => Ok(inode),
            Place::Fixed(_) => fail(ECONNREFUSED),
        }
    }

    /// A file of the scratch volume, whose name is removed at once.
    pub(crate) fn memfd_create(&mut self, name: u64, flags: i32) -> Outcome {
        // The other flags came after this kernel's version.
        ensure(flags & !((MFD_CLOEXEC | MFD_ALLOW_SEALING) as i32) == 0, EINVAL)?;
        only_flags(flags, MFD_CLOEXEC as i32)?;
        let too_long =
            |stop| if matches!(stop, Stop::Errno(ENAMETOOLONG)) { Stop::Errno(EINVAL) } else { stop };
        self.read_string(name, MAX_MEMFD_NAME_BYTES).map_err(too_long)?;
        let root = Inode { node: self.current.node, volume: Volume::Scratch, ino: ROOT };
        let walk =
            Walk { parent: Place::Disk(root), name: b"memfd".into(), found: None, ends_with_slash: false };
        let inode = self.create(&walk, "create", Kind::File, 0o777)?;
        let file = PathFile { place: Place::Disk(inode), offset: 0, handle: self.open_inode(inode) };
        let fs = &mut self.disk_of(root).fs;
        fs.set_attributes(inode.ino, |attributes| attributes.mode = 0o777);
        fs.unlink(ROOT, &walk.name)?;
        self.install_new(files::Kind::Path(file), O_RDWR | if flags == 0 { 0 } else { O_CLOEXEC })
    }
}
