//! Opening, closing and listing.

use disk_model::Kind;
use libc::*;
use sim_protocol::NodeIndex;

use super::fixed::{Content, Device};
use super::{Inode, PathFile, Place};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, only_flags, unsupported};
use crate::files::{self, FileId, LARGE_FILE};

/// What `F_GETFL` shows.
const KEPT_FLAGS: i32 =
    O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DIRECT | O_NOATIME | O_DIRECTORY | O_NOFOLLOW | O_PATH;
const MAX_MAPPED_BYTES: u64 = 2 << 30;
/// The size of a `dirent64` before its name.
const ENTRY_HEADER_BYTES: usize = 19;

impl Kernel {
    pub(crate) fn openat(&mut self, directory: i32, path: u64, mut flags: i32, mode: u32) -> Outcome {
        // As on a file system that lacks it.
        ensure(flags & O_TMPFILE != O_TMPFILE, EOPNOTSUPP)?;
        only_flags(flags, KEPT_FLAGS | O_CREAT | O_EXCL | O_TRUNC | O_CLOEXEC | O_NOCTTY | LARGE_FILE)?;
        if flags & O_PATH != 0 {
            flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
        }
        let has = |wanted: i32| flags & wanted == wanted;
        ensure(!has(O_CREAT | O_DIRECTORY), EINVAL)?;
        let path = self.absolute_path(directory, path)?;
        let follows = path.ends_with(b"/") && !has(O_CREAT) || !has(O_NOFOLLOW) && !has(O_CREAT | O_EXCL);
        let walk = self.walk(self.viewer(), &path, follows)?;
        ensure(!(has(O_CREAT) && walk.ends_with_slash && walk.is_entry()), EISDIR)?;
        let place = if walk.found.is_none() && has(O_CREAT) {
            Place::Disk(self.create(&walk, "create", Kind::File, mode)?)
        } else {
            let place = self.existing(&walk)?;
            ensure(!has(O_CREAT | O_EXCL), EEXIST)?;
            self.check_opening(&place, flags)?;
            match (&place, place.content()) {
                (&Place::Disk(inode), _) if has(O_TRUNC) => self.resize(inode, 0)?,
                (_, Some(&Content::Descriptor(fd))) => return self.dup(fd, has(O_CLOEXEC), 0),
                _ => {}
            }
            place
        };
        let handle = if let Place::Disk(inode) = place { self.open_inode(inode) } else { 0 };
        self.install_new(
            files::Kind::Path(PathFile { place, offset: 0, handle }),
            flags & (KEPT_FLAGS | O_CLOEXEC),
        )
    }

    fn check_opening(&self, place: &Place, flags: i32) -> Outcome<()> {
        let (is_directory, writes) = (self.is_directory(place), flags & (O_ACCMODE | O_TRUNC) != O_RDONLY);
        ensure(is_directory || flags & O_DIRECTORY == 0, ENOTDIR)?;
        ensure(flags & O_PATH != 0 || self.link_target(place).is_none(), ELOOP)?;
        ensure(flags & O_PATH != 0 || self.status_of(place).mode & S_IFMT != S_IFSOCK, ENXIO)?;
        ensure(!is_directory || !writes && flags & O_CREAT == 0, EISDIR)?;
        let reads = flags & O_ACCMODE != O_WRONLY && flags & O_PATH == 0;
        self.check_permission(place, if reads { R_OK } else { 0 } | if writes { W_OK } else { 0 })?;
        ensure(
            !writes || !matches!(place.content(), Some(Content::HostFile { .. } | Content::Text(_))),
            EROFS,
        )
    }

    pub(crate) fn close_path(&mut self, id: FileId, node: NodeIndex, file: &PathFile) {
        self.release_file_locks(node, id);
        if let Place::Disk(inode) = file.place {
            self.close_inode(inode);
        }
    }

    pub(super) fn path_file(&mut self, file: FileId) -> Outcome<&mut PathFile> {
        if let files::Kind::Path(path) = &mut self.files[file].kind { Ok(path) } else { fail(ESPIPE) }
    }

    /// A file on a simulated disk is copied to be mapped or run, and a sparse one can be terabytes long.
    pub(crate) fn check_size_for_mapping(&self, place: &Place) -> Outcome<()> {
        match *place {
            Place::Disk(inode) if self.size_of(inode) > MAX_MAPPED_BYTES => {
                unsupported("mapping a file of over 2 GiB")
            }
            _ => Ok(()),
        }
    }

    /// What a mapping of the file shows, or `None` for zeros.
    pub(crate) fn mappable_place(&mut self, file: FileId, is_written: bool) -> Outcome<Option<Place>> {
        let (flags, place) =
            (self.files[file].flags, self.path_file(file).map_err(|_| ENODEV)?.place.clone());
        ensure(flags & O_PATH == 0, EBADF)?;
        ensure(flags & O_ACCMODE == O_RDWR || flags & O_ACCMODE == O_RDONLY && !is_written, EACCES)?;
        self.check_size_for_mapping(&place)?;
        match place.content() {
            Some(Content::Device(Device::Zero)) => Ok(None),
            None | Some(Content::HostFile { .. } | Content::Text(_)) if !self.is_directory(&place) => {
                Ok(Some(place))
            }
            _ => fail(ENODEV),
        }
    }

    pub(crate) fn getdents(&mut self, fd: i32, address: u64, size: u32) -> Outcome {
        let file = self.file_of_call(fd)?;
        let (place, offset) =
            self.path_file(file).map(|it| (it.place.clone(), it.offset)).map_err(|_| ENOTDIR)?;
        ensure(self.is_directory(&place), ENOTDIR)?;
        // No entry is shorter than 24 bytes.
        let most = size as usize / 24 + 1;
        let dots = [(1, b".".to_vec(), place.clone()), (2, b"..".to_vec(), place.clone())];
        let entries: Vec<(u64, Vec<u8>, Place)> = match &place {
            &Place::Disk(inode) => {
                ensure(self.inode(inode).links > 0, ENOENT)?;
                let later = self.inode(inode).entries.range(offset.saturating_add(1)..).take(most);
                later
                    .map(|(&position, (name, ino))| {
                        (position, name.clone(), Place::Disk(Inode { ino: *ino, ..inode }))
                    })
                    .collect()
            }
            Place::Fixed(fixed) => {
                (3..).zip(self.fixed_children(fixed)).map(|(at, (name, place))| (at, name, place)).collect()
            }
        };
        let mut bytes = Vec::new();
        for (position, name, place) in dots.into_iter().chain(entries).filter(|entry| entry.0 > offset) {
            let (length, status) =
                ((ENTRY_HEADER_BYTES + name.len() + 1).next_multiple_of(8), self.status_of(&place));
            let end = bytes.len() + length;
            if end > size as usize {
                ensure(!bytes.is_empty(), EINVAL)?;
                break;
            }
            bytes.extend([status.number, position].map(u64::to_le_bytes).as_flattened());
            bytes.extend(
                (length as u16).to_le_bytes().into_iter().chain([(status.mode >> 12) as u8]).chain(name),
            );
            bytes.resize(end, 0);
            self.path_file(file)?.offset = position;
        }
        self.write_bytes(address, &bytes).map(|()| bytes.len() as u64)
    }
}
