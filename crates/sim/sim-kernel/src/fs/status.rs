//! Files' attributes. Every file on a disk is the guests' own, so only its owner's permissions count.

use std::time::Duration;

use disk_model::{BLOCK, Kind, MAX_NAME};
use libc::*;
use xxhash_rust::xxh3::xxh3_64;

use super::fixed::Content;
use super::{Place, Target};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail, time_words};
use crate::clock::{Clock, nanos};
use crate::files;
use crate::process::USER;

/// The device of files that have no path. Fixed files, the disk and the scratch volume have the next three.
const FIRST_DEVICE: u64 = 10;

#[derive(Default)]
pub struct Status {
    pub device: u64,
    pub number: u64,
    pub mode: u32,
    pub size: u64,
    links: u64,
    owner: u32,
    blocks: u64,
    modified: Duration,
}

impl Kernel {
    pub(crate) fn status_of(&self, place: &Place) -> Status {
        let fixed = match place {
            Place::Fixed(fixed) => fixed,
            &Place::Disk(at) => {
                let inode = self.inode(at);
                let (kind, size) = match &inode.attributes.kind {
                    Kind::Directory => (S_IFDIR, BLOCK),
                    Kind::Symlink(target) => (S_IFLNK, target.len() as u64),
                    Kind::Socket => (S_IFSOCK, 0),
                    _ => (S_IFREG, inode.contents.size),
                };
                return Status {
                    device: FIRST_DEVICE + 2 + at.volume as u64,
                    number: at.ino,
                    mode: kind | u32::from(inode.attributes.mode),
                    size,
                    links: inode.links.into(),
                    owner: USER,
                    blocks: inode.contents.blocks.len() as u64,
                    modified: inode.attributes.modified,
                };
            }
        };
        let (mode, size) = match &fixed.content {
            Content::Directory(_) => (S_IFDIR | 0o755, BLOCK),
            &Content::HostFile { size, is_executable, .. } => {
                (S_IFREG | if is_executable { 0o755 } else { 0o644 }, size)
            }
            Content::Symlink(target) => (S_IFLNK | 0o777, target.len() as u64),
            Content::OpenFile(_) => (S_IFLNK | 0o700, 64),
            Content::Text(text) => (S_IFREG | 0o444, text.len() as u64),
            Content::Device(_) => (S_IFCHR | 0o666, 0),
            Content::Descriptor(_) => (S_IFIFO | 0o600, 0),
        };
        let (device, number) = (FIRST_DEVICE + 1, xxh3_64(&fixed.path) >> 1);
        Status { device, number, mode, size, links: 1, blocks: size.div_ceil(BLOCK), ..Status::default() }
    }

    pub(crate) fn stat(&mut self, target: Target, address: u64) -> Outcome {
        let status = match self.simplify(target) {
            Target::Descriptor(fd) => {
                let file = self.file_at(fd)?;
                let of_mode = |mode| Status {
                    device: FIRST_DEVICE,
                    number: file.0.into(),
                    mode,
                    links: 1,
                    owner: USER,
                    ..Status::default()
                };
                match &self.files[file].kind {
                    files::Kind::Path(file) => self.status_of(&file.place),
                    files::Kind::Pipe(_) | files::Kind::Output(..) => of_mode(S_IFIFO | 0o600),
                    files::Kind::Socket(_) => of_mode(S_IFSOCK | 0o777),
                    _ => of_mode(0o600),
                }
            }
            target => self.place_of(target).map(|place| self.status_of(&place))?,
        };
        let Status { device, number, mode, size, links, owner, blocks, modified } = status;
        let ([seconds, nanoseconds], owner) = (time_words(nanos(modified), 1), u64::from(owner));
        self.write_words(
            address,
            [device, number, links, u64::from(mode) | owner << 32, owner, 0, size, BLOCK, blocks * 8],
        )?;
        self.write_words(
            address + 72,
            [seconds, nanoseconds, seconds, nanoseconds, seconds, nanoseconds, 0, 0, 0],
        )
        .map(|()| 0)
    }

    pub(crate) fn statfs(&mut self, target: Target, address: u64) -> Outcome {
        let (blocks, free, (inodes, free_inodes)) = match self.place_of(target)? {
            Place::Disk(inode) => {
                let (operation, disk) = (self.operation(inode, "statfs", &[]), self.disk_of(inode));
                (disk.fs.image.capacity(), disk.free_blocks(&operation), disk.fs.inode_counts())
            }
            Place::Fixed(_) => (1 << 18, 0, (1 << 16, 0)),
        };
        let (kind, name) = (FUSE_SUPER_MAGIC as u64, MAX_NAME as u64);
        self.write_words(
            address,
            [kind, BLOCK, blocks, free, free, inodes, free_inodes, 0, name, BLOCK, 0, 0, 0, 0, 0],
        )
        .map(|()| 0)
    }

    /// `wanted` is a set of `R_OK`, `W_OK` and `X_OK`.
    pub(super) fn check_permission(&self, place: &Place, wanted: i32) -> Outcome<()> {
        let &Place::Disk(inode) = place else { return Ok(()) };
        ensure(i32::from(self.inode(inode).attributes.mode >> 6) & wanted == wanted, EACCES)
    }

    pub(crate) fn access(&mut self, target: Target, wanted: i32) -> Outcome {
        ensure(wanted & !(R_OK | W_OK | X_OK) == 0, EINVAL)?;
        let place = self.place_of(target)?;
        self.check_permission(&place, wanted)?;
        ensure(
            wanted & W_OK == 0
                || matches!(place.content(), None | Some(Content::Device(_) | Content::Descriptor(_))),
            EROFS,
        )?;
        ensure(
            wanted & X_OK == 0 || self.is_directory(&place) || self.status_of(&place).mode & 0o111 != 0,
            EACCES,
        )
        .map(|()| 0)
    }

    fn change_attributes(
        &mut self,
        target: Target,
        change: impl FnOnce(&mut disk_model::Attributes),
    ) -> Outcome {
        let Place::Disk(inode) = self.place_of(target)? else { return fail(EROFS) };
        self.disk_of(inode).fs.set_attributes(inode.ino, change);
        Ok(0)
    }

    pub(crate) fn chmod(&mut self, target: Target, mode: u32) -> Outcome {
        self.change_attributes(target, |attributes| attributes.mode = mode as u16 & 0o7777)
    }

    /// Only the time of modification is kept.
    pub(crate) fn utimens(&mut self, target: Target, times: u64) -> Outcome {
        let [.., fraction] = if times == 0 { [UTIME_NOW as u64; 4] } else { self.read_words(times)? };
        let time = match fraction as i64 {
            UTIME_OMIT => None,
            UTIME_NOW => Some(self.read_clock(Clock::Wall)),
            _ => Some(self.read_time(times + 16, 1)?),
        };
        self.change_attributes(target, |attributes| {
            attributes.modified = time.map_or(attributes.modified, Duration::from_nanos)
        })
    }
}
