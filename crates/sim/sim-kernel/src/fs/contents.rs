//! Reading, writing and resizing files that have a path.

use disk_model::{Kind, SECTOR};
use libc::*;
use sim_protocol::NodeIndex;

use super::fixed::{Content, Device};
use super::volumes::attributes;
use super::{Inode, Place, SyncState, Target, Viewer, Volume};
use crate::Kernel;
use crate::abi::{Buffers, Outcome, ensure, fail};
use crate::files::{self, Transfer};

/// The most that one read of a device, or one of the supervisor's, returns.
const PIECE_BYTES: u64 = 1 << 20;

impl Kernel {
    /// Reads for the kernel itself, so no fault applies.
    pub(crate) fn read_place(&mut self, place: &Place, offset: u64, length: u64) -> Outcome<Vec<u8>> {
        let within = |size: u64| size.saturating_sub(offset).min(length);
        match (place, place.content()) {
            _ if self.is_directory(place) => fail(EISDIR),
            (&Place::Disk(inode), _) => {
                let length = within(self.size_of(inode));
                self.save_mapped_stores(inode, offset..offset + length)?;
                Ok(self.fs_of(inode).read(inode.ino, offset, length))
            }
            (_, Some(Content::HostFile { path, size, .. })) => {
                let mut bytes = vec![0; within(*size) as usize];
                self.host.read_file(path, offset, &mut bytes).map_err(|_| EACCES)?;
                Ok(bytes)
            }
            (_, Some(Content::Text(text))) => {
                Ok(text.iter().skip(offset as usize).take(length as usize).copied().collect())
            }
            (_, Some(Content::Device(Device::Zero))) => Ok(vec![0; length.min(PIECE_BYTES) as usize]),
            (_, Some(Content::Device(Device::Random))) => Ok(self.random_bytes(length.min(PIECE_BYTES))),
            _ => Ok(Vec::new()),
        }
    }

    fn read_as_guest(&mut self, place: &Place, offset: u64, length: u64) -> Outcome<Vec<u8>> {
        match *place {
            Place::Disk(inode) if offset < self.size_of(inode) => {
                let length = length.min(self.size_of(inode) - offset);
                self.save_mapped_stores(inode, offset..offset + length)?;
                let operation = self.operation(inode, "read", &[(inode.ino, None)]);
                Ok(self.disk_of(inode).read(&operation, inode.ino, offset, length)?)
            }
            _ => self.read_place(place, offset, length),
        }
    }

    /// Whether the transfer bypasses the page cache. As on ext4, one that is not aligned for that fails.
    fn is_direct(&self, transfer: &Transfer, inode: Inode, offset: u64) -> Outcome<bool> {
        let is_direct = self.files[transfer.file].flags & O_DIRECT != 0 && inode.volume == Volume::Disk;
        let is_aligned = offset.is_multiple_of(SECTOR) && transfer.buffers.are_aligned_to(SECTOR);
        ensure(!is_direct || is_aligned, EINVAL).map(|()| is_direct)
    }

    pub(crate) fn read_path_file(&mut self, transfer: &Transfer) -> Outcome {
        let file = self.path_file(transfer.file)?;
        let (place, offset, length) =
            (file.place.clone(), transfer.offset.unwrap_or(file.offset), transfer.buffers.length() as u64);
        let readable =
            if let Place::Disk(inode) = place { self.size_of(inode).saturating_sub(offset) } else { 0 };
        if let (&Place::Disk(inode), 1..) = (&place, length.min(readable)) {
            self.is_direct(transfer, inode, offset)?;
        }
        self.check_buffers(&transfer.buffers, 0, length.min(readable) as usize)?;
        let bytes = self.read_as_guest(&place, offset, length)?;
        self.scatter(&transfer.buffers, 0, &bytes)?;
        self.charge_for_bytes(bytes.len());
        if transfer.offset.is_none() {
            self.path_file(transfer.file)?.offset += bytes.len() as u64;
        }
        Ok(bytes.len() as u64)
    }

    pub(crate) fn write_path_file(&mut self, transfer: &Transfer) -> Outcome {
        let (flags, file) = (self.files[transfer.file].flags, self.path_file(transfer.file)?);
        let (length, position, handle) = (transfer.buffers.length(), file.offset, file.handle);
        // Only a device can be open for writing and not be on a disk.
        let Place::Disk(inode) = file.place else { return Ok(length as u64) };
        if length == 0 {
            return Ok(0);
        }
        let mut offsets = 0..0;
        if matches!(self.call().sync, SyncState::NotBegun) {
            let offset =
                if flags & O_APPEND != 0 { self.size_of(inode) } else { transfer.offset.unwrap_or(position) };
            let is_direct = self.is_direct(transfer, inode, offset)?;
            let bytes = self.gather(&transfer.buffers, 0, length)?;
            let operation = self.operation(inode, "write", &[(inode.ino, None)]);
            let written = self.disk_of(inode).write(&operation, inode.ino, offset, &bytes)?;
            self.update_mappings(inode, offset, &bytes[..written])?;
            if is_direct {
                self.disk_of(inode).fs.note_sent_to_drive(inode.ino);
            }
            (self.call_mut().progress, offsets) = (written, offset..offset + written as u64);
            if transfer.offset.is_none() {
                self.path_file(transfer.file)?.offset = offset + written as u64;
            }
        }
        if flags & O_DSYNC != 0 {
            self.hold_for_call(transfer.file);
            self.sync_inode(inode, handle, offsets)?;
        }
        Ok(self.call().progress as u64)
    }

    /// A retry reads the same bytes again, since the source's offset moves only at the end.
    pub(crate) fn sendfile(&mut self, target: i32, source: i32, offset_address: u64, count: u64) -> Outcome {
        let file = self.file_at(source)?;
        ensure(
            self.files[file].flags & O_ACCMODE != O_WRONLY && self.files[file].flags & O_PATH == 0,
            EBADF,
        )?;
        let (place, position) =
            self.path_file(file).map(|it| (it.place.clone(), it.offset)).map_err(|_| EINVAL)?;
        let [offset] = if offset_address == 0 { [position] } else { self.read_words(offset_address)? };
        ensure(offset as i64 >= 0 && self.status_of(&place).mode & S_IFMT == S_IFREG, EINVAL)?;
        ensure(self.files[self.file_of_call(target)?].flags & O_APPEND == 0, EINVAL)?;
        let bytes = self.read_as_guest(&place, offset, count.min(PIECE_BYTES))?;
        if bytes.len() < self.call().progress {
            return Ok(self.call().progress as u64);
        }
        let origin = if let Place::Disk(inode) = place { Some((inode, offset)) } else { None };
        let sent = self.write(target, Buffers::of_file(bytes, origin), None)?;
        match offset_address {
            0 => self.path_file(file)?.offset += sent,
            _ => self.write_words(offset_address, [offset + sent])?,
        }
        Ok(sent)
    }

    pub(crate) fn lseek(&mut self, fd: i32, distance: i64, whence: i32) -> Outcome {
        let file = self.file_of_call(fd)?;
        if matches!(
            self.files[file].kind,
            files::Kind::Event(_) | files::Kind::Timer(_) | files::Kind::Epoll(_)
        ) {
            return Ok(0);
        }
        let (place, position) = self.path_file(file).map(|file| (file.place.clone(), file.offset))?;
        let size = self.status_of(&place).size;
        let offset = match whence {
            SEEK_SET => Some(distance),
            SEEK_CUR => distance.checked_add_unsigned(position),
            SEEK_END => distance.checked_add_unsigned(size),
            // As on a file system that reports no holes.
            SEEK_DATA | SEEK_HOLE if distance as u64 >= size => return fail(ENXIO),
            SEEK_DATA => Some(distance),
            SEEK_HOLE => Some(size as i64),
            _ => None,
        };
        let offset = offset.and_then(|offset| u64::try_from(offset).ok()).ok_or(EINVAL)?;
        self.path_file(file)?.offset = offset;
        Ok(offset)
    }

    pub(super) fn resize(&mut self, inode: Inode, size: u64) -> Outcome<()> {
        let (operation, old_size) =
            (self.operation(inode, "truncate", &[(inode.ino, None)]), self.size_of(inode));
        self.disk_of(inode).change(&operation, |fs| fs.truncate(inode.ino, size))?;
        self.detach_sent_pages(|other| other == inode, size);
        self.clear_mappings(inode, size.min(old_size)..u64::MAX)
    }

    pub(crate) fn truncate(&mut self, target: Target, size: i64) -> Outcome {
        ensure(size >= 0, EINVAL)?;
        if let Target::Descriptor(fd) = target {
            ensure(self.files[self.file_of_call(fd)?].flags & O_ACCMODE != O_RDONLY, EINVAL)?;
        }
        match self.place_of(target)? {
            place if self.is_directory(&place) => fail(EISDIR),
            Place::Disk(inode) => {
                let is_named = matches!(target, Target::Path { .. });
                self.check_permission(&Place::Disk(inode), if is_named { W_OK } else { 0 })?;
                self.resize(inode, size as u64).map(|()| 0)
            }
            place => fail(if place.host_path().is_some() { EROFS } else { EINVAL }),
        }
    }

    pub(crate) fn fallocate(&mut self, fd: i32, mode: i32, offset: i64, length: i64) -> Outcome {
        const PUNCH: i32 = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
        let file = self.file_of_call(fd)?;
        ensure(offset >= 0 && length > 0, EINVAL)?;
        ensure([0, FALLOC_FL_KEEP_SIZE, PUNCH].contains(&mode), EOPNOTSUPP)?;
        ensure(self.files[file].flags & O_ACCMODE != O_RDONLY, EBADF)?;
        let Place::Disk(inode) = self.path_file(file)?.place else { return fail(ENODEV) };
        let (operation, offset, length) =
            (self.operation(inode, "fallocate", &[(inode.ino, None)]), offset as u64, length as u64);
        if mode == PUNCH {
            self.disk_of(inode).change(&operation, |fs| fs.punch_hole(inode.ino, offset, length))?;
            self.detach_sent_pages(|other| other == inode, offset);
            self.clear_mappings(inode, offset..offset + length)?;
        } else {
            self.disk_of(inode).change(&operation, |fs| fs.allocate(inode.ino, offset, length, mode != 0))?;
            self.note_size(inode);
        }
        Ok(0)
    }

    /// For the supervisor. The file is executable, and it and each directory that gets a new name are synced.
    pub(crate) fn put_file(&mut self, node: NodeIndex, path: &str, contents: &[u8]) -> Outcome<()> {
        let viewer = Viewer { node, process: None };
        for end in path.match_indices('/').map(|(end, _)| end).chain([path.len()]) {
            let walk = self.walk(viewer, &path.as_bytes()[..end], true)?;
            if walk.found.is_none() {
                let Place::Disk(parent) = walk.parent else { return fail(EROFS) };
                let ((kind, mode), fs) = (
                    if end == path.len() { (Kind::File, 0o700) } else { (Kind::Directory, 0o755) },
                    &mut self.disk_of(parent).fs,
                );
                fs.create(parent.ino, &walk.name, attributes(kind, mode, fs.image.storage.wall_time))?;
                fs.finish_sync(fs.begin_sync(parent.ino));
            }
        }
        let inode = match self.find(viewer, path.as_bytes())? {
            place if self.is_directory(&place) => return fail(EISDIR),
            Place::Disk(inode) => inode,
            Place::Fixed(_) => return fail(EROFS),
        };
        self.trace.add_bytes(contents);
        let fs = &mut self.disk_of(inode).fs;
        fs.truncate(inode.ino, 0)?;
        ensure(fs.write(inode.ino, 0, contents)? == contents.len(), ENOSPC)?;
        fs.sync_data(inode.ino, fs.last_seq());
        self.clear_mappings(inode, 0..u64::MAX).and(self.update_mappings(inode, 0, contents))
    }

    /// What the page cache has at this offset, up to the end of the file. It changes nothing, and no fault applies.
    pub(crate) fn read_cached(&self, inode: Inode, offset: u64, length: u64) -> Outcome<Vec<u8>> {
        let mut bytes = self.fs_of(inode).read(inode.ino, offset, length);
        self.show_mapped_stores(inode, offset, &mut bytes).map(|()| bytes)
    }

    /// For the supervisor.
    pub(crate) fn get_file(&mut self, node: NodeIndex, path: &[u8], offset: u64) -> Outcome<Vec<u8>> {
        match self.find(Viewer { node, process: None }, path)? {
            place if self.is_directory(&place) => fail(EISDIR),
            Place::Disk(inode) => self.read_cached(inode, offset, PIECE_BYTES),
            Place::Fixed(_) => fail(EXDEV),
        }
    }
}
