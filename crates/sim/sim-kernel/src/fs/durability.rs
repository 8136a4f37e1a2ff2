//! Syncs, write-back, and what kills and power losses do to a disk.

use std::ops::Range;
use std::time::Duration;

use disk_model::{Handle, Seq, SlowedSyncs};
use fault_protocol::Evidence;
use libc::*;
use sim_protocol::NodeIndex;

use super::volumes::empty_file_system;
use super::{Inode, PathFile, Place, Volume};
use crate::Kernel;
use crate::abi::{Outcome, ensure, fail};
use crate::clock::{MILLISECOND, NEVER, Nanos, SECOND, nanos};
use crate::files::Kind;
use crate::timers::Timer;

const WRITE_BACK_INTERVAL: Nanos = 250 * MILLISECOND;
/// How often stores to mapped pages reach the disk model, which then writes them back as it does any write.
const MAPPED_WRITE_BACK_INTERVAL: Nanos = 30 * SECOND;
/// How often a `sync` looks whether its slow disk has been healed.
const SLOW_DISK_POLL: Nanos = 10 * MILLISECOND;

/// How far a call's sync has got.
#[derive(Clone, Copy, Default)]
pub enum SyncState {
    #[default]
    NotBegun,
    Begun,
    Answered(disk_model::Result<()>),
    /// A `sync` or `syncfs` of the changes up to `until`, which ends at `due`, or at `slow_due` while the disk is slow.
    OfAll {
        until: Seq,
        due: Nanos,
        slow_due: Nanos,
    },
}

impl SyncState {
    pub fn is_under_way(self) -> bool {
        matches!(self, SyncState::Begun | SyncState::OfAll { .. })
    }
}

impl Kernel {
    pub(crate) fn fsync(&mut self, fd: i32) -> Outcome {
        let file = self.file_of_call(fd)?;
        match self.files[file].kind {
            Kind::Path(PathFile { place: Place::Disk(inode), handle, .. }) => {
                self.hold_for_call(file);
                self.sync_inode(inode, handle, 0..u64::MAX)
            }
            // A store may sync each directory above its own.
            Kind::Path(ref path) if self.status_of(&path.place).mode & S_IFMT != S_IFCHR => Ok(0),
            _ => fail(EINVAL),
        }
    }

    /// Makes nothing durable by itself, since it does not flush the drive's cache.
    pub(crate) fn sync_file_range(&mut self, fd: i32) -> Outcome {
        if let Place::Disk(inode) = self.path_file(self.file_of_call(fd)?)?.place {
            self.save_mapped_stores(inode, 0..u64::MAX)?;
            self.disk_of(inode).fs.note_sent_to_drive(inode.ino);
        }
        Ok(0)
    }

    /// Saves only the pages of these `offsets`, as they were before the call's first attempt.
    pub(crate) fn sync_inode(&mut self, inode: Inode, handle: Handle, offsets: Range<u64>) -> Outcome {
        match self.call().sync {
            _ if inode.volume != Volume::Disk => return Ok(0),
            SyncState::Answered(outcome) => {
                self.observe_end_of_sync(outcome.is_err());
                if outcome.is_err() {
                    self.note_failed_sync();
                }
                return Ok(outcome.map(|()| 0)?);
            }
            SyncState::NotBegun => {
                self.save_mapped_stores(inode, offsets.clone())?;
                let verb = if self.is_directory(&Place::Disk(inode)) { "fsyncdir" } else { "fsync" };
                let (operation, thread) =
                    (self.operation(inode, verb, &[(inode.ino, None)]), self.current.thread);
                self.call_mut().sync = SyncState::Begun;
                self.observe_sync(Some(&Place::Disk(inode)));
                let disk = self.disk_of(inode);
                if let Some(due) = disk.sync_range(operation, inode.ino, offsets, handle, Some(thread)) {
                    self.timers.set(nanos(due), Timer::SyncDue(inode.node));
                }
            }
            _ => {}
        }
        self.end_naps_for_sync();
        self.wait_uninterruptibly(NEVER)
    }

    pub(crate) fn finish_due_syncs(&mut self, node: NodeIndex) {
        self.with_disk(node, |disk| disk.finish_due_syncs());
    }

    /// `syncfs` has a descriptor, and can fail.
    pub(crate) fn sync_all(&mut self, fd: Option<i32>) -> Outcome {
        let node = self.current.node;
        let SyncState::OfAll { until, due, slow_due } = self.call().sync else {
            if let Some(file) = fd.map(|fd| self.file_of_call(fd)).transpose()?
                && !matches!(
                    self.files[file].kind,
                    Kind::Path(PathFile { place: Place::Disk(Inode { volume: Volume::Disk, .. }), .. })
                )
            {
                return Ok(0);
            }
            self.save_all_mapped_stores(node)?;
            let (due, disk) =
                (self.now + nanos(self.node().spec.disk.sync_latency[1]), self.volume(node, Volume::Disk));
            let (until, slow_due) = (disk.fs.last_seq(), due + disk.meet_slow_disk().map_or(0, nanos));
            self.call_mut().sync = SyncState::OfAll { until, due, slow_due };
            self.observe_sync(None);
            return self.wait_uninterruptibly(due);
        };
        let (now, disk) = (self.now, self.volume(node, Volume::Disk));
        if now < due || disk.is_slow() && now < slow_due {
            return self.wait_uninterruptibly(due.max(now + SLOW_DISK_POLL).min(slow_due));
        }
        let has_failed = fd.is_some() && disk.fails_syncfs();
        if has_failed {
            disk.note_io_error();
            self.note_failed_sync();
        } else {
            disk.sync_all(until)
        }
        self.observe_end_of_sync(has_failed);
        ensure(!has_failed, EIO).map(|()| 0)
    }

    pub(crate) fn write_back(&mut self, node: NodeIndex) {
        if self.now % MAPPED_WRITE_BACK_INTERVAL < WRITE_BACK_INTERVAL {
            let outcome = self.save_all_mapped_stores(node);
            self.end_if_failed("a write-back", outcome);
            self.attend_to_disk(node);
        }
        let now = Duration::from_nanos(self.now);
        [Volume::Disk, Volume::Scratch, Volume::Shared]
            .into_iter()
            .for_each(|volume| self.volume(node, volume).write_back(now));
        self.timers.set(self.now + WRITE_BACK_INTERVAL, Timer::WriteBack(node));
    }

    pub(crate) fn flush_disk(&mut self, node: NodeIndex) {
        let outcome = self.save_all_mapped_stores(node);
        self.end_if_failed("a flush", outcome);
        self.with_disk(node, |disk| disk.sync_all(disk.fs.last_seq()));
    }

    /// Call it before the node's processes are ended, so that their last stores to mapped pages fire no trigger.
    pub(crate) fn prepare_disk_for_kill(&mut self, node: NodeIndex) {
        self.volume(node, Volume::Disk).expedite(Some(SlowedSyncs::Abandon));
    }

    pub(crate) fn settle_disk_after_kill(&mut self, node: NodeIndex) {
        self.detach_sent_pages(|inode| inode.node == node, 0);
        let (eviction, disk) = (self.nodes[node].spec.disk.eviction, self.volume(node, Volume::Disk));
        disk.expedite(None);
        disk.forget_handles();
        if disk.has_power() && disk.fs.has_failed_syncs(eviction) {
            disk.fs.evict_failed_syncs(eviction);
        }
        self.attend_to_disk(node);
    }

    pub(crate) fn lose_power(&mut self, node: NodeIndex, seed: u64) -> Evidence {
        // From here on no store to a mapped page fires a trigger, which could cut the power a second time.
        self.volume(node, Volume::Disk).abandon_syncs();
        let outcome = self.save_all_mapped_stores(node);
        self.end_if_failed("a power loss", outcome);
        self.volume(node, Volume::Disk).cut_power();
        self.forget_connections(node);
        self.kill_node(node);
        self.reboot(node);
        super::canary::restore_power(self.volume(node, Volume::Disk), seed)
    }

    pub(crate) fn wipe(&mut self, node: NodeIndex) {
        self.kill_node(node);
        self.reboot(node);
        self.empty_volume(node, Volume::Disk);
        self.nodes[node].unread_damage = Default::default();
    }

    pub(crate) fn empty_memory(&mut self, node: NodeIndex) {
        self.empty_volume(node, Volume::Scratch);
    }

    fn empty_volume(&mut self, node: NodeIndex, volume: Volume) {
        let time = self.volume(node, volume).fs.image.storage.wall_time;
        self.volume(node, volume).fs = empty_file_system(&self.nodes[node].spec.disk, volume, time);
    }
}
