//! The FUSE protocol's requests, in terms of the [`Disk`].
//!
//! Every change comes through the kernel, so the kernel may cache everything until it unmounts. It handles
//! locks itself, and turns a create into a `mknod` and an open. Its write-back cache is off,
//! so that each of the store's writes arrives as it was made.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use disk_model::{Attributes, BLOCK, Errno, Ino, Kind, MAX_NAME, Operation, Result, SECTOR};
use fuser::{
    FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyData, ReplyDirectory,
    ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, Request, SecurityContext,
    SetAttr, TimeOrNow, Whence, WriteFlags,
};

use super::storage::{HostFiles, since_1970};
use super::sync_writes::SyncWrites;
use super::{Disk, Shared};
use crate::health::low_space;
use crate::lock;

const TTL: Duration = Duration::from_secs(24 * 3600);

type FileSystem = disk_model::FileSystem<HostFiles>;

pub struct Server(pub Arc<Shared>, pub SyncWrites);

/// What a request is about: an inode, or a name in a directory.
enum Subject<'a> {
    Inode(INodeNo),
    Entry(INodeNo, &'a OsStr),
}

impl Server {
    fn disk(&self) -> MutexGuard<'_, Disk> {
        lock(&self.0.disk)
    }

    fn begin(
        &self,
        request: &Request,
        verb: &str,
        subjects: &[Subject],
    ) -> (MutexGuard<'_, Disk>, Operation) {
        let mut disk = self.disk();
        let path = |subject: &Subject| match subject {
            Subject::Inode(ino) => disk.fs.path(ino.0),
            Subject::Entry(directory, name) => {
                Path::new(&disk.fs.path(directory.0)).join(name).display().to_string()
            }
        };
        let paths: Vec<String> = subjects.iter().map(path).collect();
        let operation = disk.node.operation(request.pid(), verb, &paths);
        (disk, operation)
    }

    fn make(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        attributes: Attributes,
        reply: ReplyEntry,
    ) {
        let verb = if attributes.kind == Kind::Directory { "mkdir" } else { "create" };
        let (mut disk, operation) = self.begin(request, verb, &[Subject::Entry(parent, name)]);
        let made = disk.change(&operation, |fs| fs.create(parent.0, name.as_bytes(), attributes));
        reply_entry(reply, &mut disk.fs, made);
    }

    fn remove(&self, request: &Request, verb: &str, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (mut disk, operation) = self.begin(request, verb, &[Subject::Entry(parent, name)]);
        reply_empty(reply, disk.change(&operation, |fs| fs.unlink(parent.0, name.as_bytes())));
    }

    fn sync(
        &self,
        request: &Request,
        verb: &str,
        ino: INodeNo,
        handle: FileHandle,
        reply: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        let (mut disk, operation) = self.begin(request, verb, &[Subject::Inode(ino)]);
        let offsets = self.1.take_range(handle.0, request.pid());
        if let Some(due) = disk.sync_range(operation, ino.0, offsets, handle.0, Box::new(reply)) {
            self.0.alarm.bring_forward(disk.node.began + due);
        }
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        // Every kernel that can run a node offers this flag. Without it, a stalled sync would block
        // `io_submit`.
        config.add_capabilities(InitFlags::FUSE_ASYNC_DIO).map_err(|_| std::io::ErrorKind::Unsupported.into())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let fs = &mut self.disk().fs;
        let found = fs.lookup(parent.0, name.as_bytes());
        reply_entry(reply, fs, found);
    }

    fn forget(&self, _: &Request, ino: INodeNo, count: u64) {
        self.disk().fs.release(ino.0, count);
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&TTL, &attributes(&self.disk().fs, ino.0));
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        new: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (mut disk, operation) = self.begin(request, "truncate", &[Subject::Inode(ino)]);
        let update = |old: &mut Attributes| {
            old.mode = new.mode.map_or(old.mode, |mode| mode.bits());
            (old.user, old.group) = (new.uid.unwrap_or(old.user), new.gid.unwrap_or(old.group));
            old.modified = match new.mtime {
                Some(TimeOrNow::SpecificTime(time)) => since_1970(time),
                Some(TimeOrNow::Now) => since_1970(SystemTime::now()),
                None => old.modified,
            };
        };
        let resized = new.size.map_or(Ok(()), |size| disk.change(&operation, |fs| fs.truncate(ino.0, size)));
        match resized.map(|()| disk.fs.set_attributes(ino.0, update)) {
            Ok(()) => reply.attr(&TTL, &attributes(&disk.fs, ino.0)),
            Err(errno) => reply.error(code(errno)),
        }
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        match &self.disk().fs.inode(ino.0).attributes.kind {
            Kind::Symlink(target) => reply.data(target),
            _ => reply.error(code(Errno::EINVAL)),
        }
    }

    fn mknod(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let kind = match kind {
            FileType::RegularFile => Kind::File,
            FileType::NamedPipe => Kind::Pipe,
            FileType::Socket => Kind::Socket,
            _ => return reply.error(code(Errno::EPERM)),
        };
        self.make(request, parent, name, new_attributes(kind, mode, owner), reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(request, parent, name, new_attributes(Kind::Directory, mode, owner), reply);
    }

    fn symlink(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let kind = Kind::Symlink(target.as_os_str().as_bytes().to_vec());
        self.make(request, parent, name, new_attributes(kind, Mode::from_bits_truncate(0o777), owner), reply);
    }

    fn link(&self, request: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (mut disk, operation) =
            self.begin(request, "link", &[Subject::Inode(ino), Subject::Entry(parent, name)]);
        let linked = disk.change(&operation, |fs| fs.link(ino.0, parent.0, name.as_bytes()));
        reply_entry(reply, &mut disk.fs, linked.map(|()| ino.0));
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove(request, "unlink", parent, name, reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove(request, "rmdir", parent, name, reply);
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        // The kernel itself refuses to replace a name that it was asked not to.
        if !(RenameFlags::RENAME_NOREPLACE | RenameFlags::RENAME_EXCHANGE).contains(flags) {
            return reply.error(code(Errno::EINVAL));
        }
        let subjects = [Subject::Entry(parent, name), Subject::Entry(new_parent, new_name)];
        let (mut disk, operation) = self.begin(request, "rename", &subjects);
        let (from, to) = ((parent.0, name.as_bytes()), (new_parent.0, new_name.as_bytes()));
        let exchange = flags.contains(RenameFlags::RENAME_EXCHANGE);
        reply_empty(reply, disk.change(&operation, |fs| fs.rename(from, to, exchange)));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(self.disk().open()), FopenFlags::FOPEN_KEEP_CACHE);
    }

    fn release(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.disk().close(ino.0);
        reply.ok();
    }

    /// Only init is shown holes. A running store may have written to one through a mapping, unknown to the daemon.
    fn lseek(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let (disk, operation) = self.begin(request, "lseek", &[]);
        let contents = &disk.fs.inode(ino.0).contents;
        let data = match operation {
            Operation::Init => contents.next_extent(offset),
            Operation::Store(_) | Operation::Probe => offset..contents.size,
        };
        match whence {
            Whence::Data if !data.is_empty() => reply.offset(data.start),
            Whence::Hole if offset < contents.size => {
                reply.offset(if data.contains(&offset) { data.end } else { offset })
            }
            _ => reply.error(code(Errno::ENXIO)),
        }
    }

    fn read(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (mut disk, operation) = self.begin(request, "read", &[Subject::Inode(ino)]);
        match disk.read(&operation, ino.0, offset, size.into()) {
            Ok(data) => reply.data(&data),
            Err(errno) => reply.error(code(errno)),
        }
    }

    fn write(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        origin: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let is_mapped = origin.contains(WriteFlags::FUSE_WRITE_CACHE);
        let is_direct = !is_mapped && flags.0 & libc::O_DIRECT != 0;
        if is_direct && !(offset | data.len() as u64).is_multiple_of(SECTOR) {
            return reply.error(code(Errno::EINVAL));
        }
        let (mut disk, operation) = self.begin(request, "write", &[Subject::Inode(ino)]);
        let written = match is_mapped {
            true => disk.write_mapped(&operation, ino.0, offset, data),
            false => disk.write(&operation, ino.0, offset, data),
        };
        let is_cached = disk.has_power() && !is_mapped && !is_direct;
        let unwritten = offset + written.unwrap_or(0) as u64..offset + data.len() as u64;
        if is_direct {
            disk.fs.note_sent_to_drive(ino.0);
        } else if is_cached && flags.0 & libc::O_DSYNC != 0 {
            self.1.note(handle.0, request.pid(), offset..unwritten.start);
        }
        drop(disk);
        let finish = move |outcome: Result<()>| match outcome.and(written) {
            Ok(count) => reply.written(count as u32),
            Err(errno) => reply.error(code(errno)),
        };
        let direct_sync = libc::O_DIRECT | libc::O_DSYNC;
        if is_cached && !unwritten.is_empty() {
            self.0.refusals.answer(ino, unwritten, || finish(Ok(())));
        } else if written.is_ok() && flags.0 & direct_sync == direct_sync {
            // The kernel sends no sync after an asynchronous direct write that asked for one.
            self.sync(request, "fsync", ino, handle, finish);
        } else {
            finish(Ok(()));
        }
    }

    fn fallocate(
        &self,
        request: &Request,
        ino: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (mut disk, operation) = self.begin(request, "fallocate", &[Subject::Inode(ino)]);
        let has = |flag| mode.bits() & flag != 0;
        let change = |fs: &mut FileSystem| {
            if has(libc::FALLOC_FL_PUNCH_HOLE) {
                fs.punch_hole(ino.0, offset, length)
            } else if has(!libc::FALLOC_FL_KEEP_SIZE) {
                Err(Errno::EOPNOTSUPP)
            } else {
                fs.allocate(ino.0, offset, length, has(libc::FALLOC_FL_KEEP_SIZE))
            }
        };
        reply_empty(reply, disk.change(&operation, change));
    }

    fn fsync(&self, request: &Request, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(request, "fsync", ino, handle, |outcome| reply_empty(reply, outcome));
    }

    fn fsyncdir(&self, request: &Request, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(request, "fsyncdir", ino, handle, |outcome| reply_empty(reply, outcome));
    }

    fn readdir(&self, _: &Request, ino: INodeNo, _: FileHandle, after: u64, mut reply: ReplyDirectory) {
        let fs = &self.disk().fs;
        let directory = fs.inode(ino.0);
        let dots = [(1, &b"."[..], ino.0), (2, b"..", directory.parent.max(1))]
            .into_iter()
            .filter(|dot| dot.0 > after);
        let dots = dots.map(|(position, name, ino)| (position, name, ino, FileType::Directory));
        let entries = directory.entries.range(after.saturating_add(1)..);
        let entries =
            entries.map(|(&position, (name, ino))| (position, &name[..], *ino, attributes(fs, *ino).kind));
        for (position, name, ino, kind) in dots.chain(entries) {
            if reply.add(INodeNo(ino), position, kind, OsStr::from_bytes(name)) {
                break;
            }
        }
        reply.ok();
    }

    fn statfs(&self, request: &Request, _: INodeNo, reply: ReplyStatfs) {
        let (mut disk, operation) = self.begin(request, "statfs", &[]);
        let free = disk.free_blocks(&operation);
        // A store can stop at a watermark only if it asks how much room is left.
        let low = low_space(disk.fs.image.available() * BLOCK, disk.fs.image.capacity() * BLOCK);
        if let Some(problem) = low.filter(|_| matches!(operation, Operation::Store(_))) {
            disk.node.problems.record(problem, Instant::now());
        }
        let ((inodes, free_inodes), block) = (disk.fs.inode_counts(), BLOCK as u32);
        reply.statfs(
            disk.fs.image.capacity(),
            free,
            free,
            inodes,
            free_inodes,
            block,
            MAX_NAME as u32,
            block,
        );
    }
}

fn new_attributes(kind: Kind, mode: Mode, owner: Owner) -> Attributes {
    Attributes {
        kind,
        mode: mode.bits(),
        user: owner.uid,
        group: owner.gid,
        modified: since_1970(SystemTime::now()),
    }
}

fn attributes(fs: &FileSystem, ino: Ino) -> FileAttr {
    let inode = fs.inode(ino);
    let Attributes { ref kind, mode, user, group, modified } = inode.attributes;
    let modified = SystemTime::UNIX_EPOCH + modified;
    let (kind, size) = match kind {
        Kind::File => (FileType::RegularFile, inode.contents.size),
        Kind::Directory => (FileType::Directory, BLOCK),
        Kind::Symlink(target) => (FileType::Symlink, target.len() as u64),
        Kind::Pipe => (FileType::NamedPipe, 0),
        Kind::Socket => (FileType::Socket, 0),
    };
    FileAttr {
        ino: INodeNo(ino),
        size,
        blocks: inode.contents.blocks.len() as u64 * (BLOCK / 512),
        atime: modified,
        mtime: modified,
        ctime: modified,
        crtime: modified,
        kind,
        perm: mode,
        nlink: inode.links,
        uid: user,
        gid: group,
        rdev: 0,
        blksize: BLOCK as u32,
        flags: 0,
    }
}

/// The kernel holds the inode from now until it says that it has forgotten it.
fn reply_entry(reply: ReplyEntry, fs: &mut FileSystem, outcome: Result<Ino>) {
    match outcome {
        Ok(ino) => {
            fs.hold(ino);
            reply.entry(&TTL, &attributes(fs, ino), Generation(0));
        }
        Err(errno) => reply.error(code(errno)),
    }
}

fn reply_empty(reply: ReplyEmpty, outcome: Result<()>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(code(errno)),
    }
}

fn code(errno: Errno) -> fuser::Errno {
    fuser::Errno::from_i32(errno as i32)
}
