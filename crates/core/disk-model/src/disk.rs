//! What happens to each request on its way to the file system: triggers, injected faults, and the time that a sync takes.
//!
//! A request is handled from start to end in one call. So a trigger's kill and a power cut are each atomic: the [`Node`]
//! kills the store before any further request is answered, and the store can never act on an untrue answer.

use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::faults::{Errors, Faults};
use crate::handles::Handles;
use crate::{
    BLOCK, BegunSync, DiskFault, DiskFaultKind, DiskOperation, Errno, Event, FaultMet, FileSystem, Handle,
    Ino, Kind, Operation, Result, Seq, Storage, When,
};

/// Longer than any run, and short enough to add to any clock's time.
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);
/// A node may read a table for each [`Notice::IoError`], which would slow a disk that fails every request.
const ERROR_NOTICE_INTERVAL: Duration = Duration::from_millis(200);

/// The node that a disk belongs to.
pub trait Node {
    /// What it takes to answer a sync later.
    type Reply;

    /// The time on a monotonic clock, with any origin.
    fn now(&self) -> Duration;
    /// Shows a request to the armed triggers, and carries out the reactions of those that fire.
    fn observe(&mut self, when: When, event: &Event) -> Fate;
    /// Whether one of a fault's `patterns` names the request.
    fn matches(&self, patterns: &[String], event: &Event) -> bool;
    /// Acts on the notice. The disk answers nothing until this returns.
    fn notice(&mut self, notice: Notice);
    fn reply(&mut self, reply: Self::Reply, outcome: Result<()>);
}

/// What the triggers did to the store, from the mildest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Survives,
    Killed,
    LostPower,
}

pub enum Notice<'a> {
    /// The disk is about to lose power, so the store must be killed now.
    PowerCut,
    /// A request of the store's is about to get an injected `EIO`. Of errors in quick succession, only some are announced.
    IoError,
    /// A request did not fit although no fault was in force, so the plan's disk is too small. It has no event if it was the
    /// write-back of a mapped page.
    TooSmall { request: Option<&'a Event>, free_bytes: u64 },
}

/// What becomes of the syncs that a slow disk holds, while requests are [expedited](Disk::expedite).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SlowedSyncs {
    Keep,
    /// They end and save nothing. Only for a store that has been killed, and so sees no result.
    Abandon,
    /// They succeed early, for work that needs the inodes which they have locked.
    Finish,
}

pub struct Disk<S, N: Node> {
    pub fs: FileSystem<S>,
    pub node: N,
    faults: Faults,
    handles: Handles,
    sync_latency: [Duration; 2],
    random: ChaCha8Rng,
    held: Vec<HeldSync<N::Reply>>,
    has_power: bool,
    expedites: Option<SlowedSyncs>,
    /// When the node was last told of an error of the present fault.
    error_announced: Option<Duration>,
}

/// A delayed sync. It saves nothing until it is due, so a power loss meanwhile loses its data.
struct HeldSync<R> {
    operation: Operation,
    begun: BegunSync,
    handle: Handle,
    due: Duration,
    is_slowed: bool,
    reply: R,
}

impl<S: Storage, N: Node> Disk<S, N> {
    /// A sync that has anything to save takes a time within `sync_latency`, drawn from `seed`.
    pub fn new(fs: FileSystem<S>, node: N, sync_latency: [Duration; 2], seed: u64) -> Disk<S, N> {
        Disk {
            fs,
            node,
            faults: Faults::default(),
            handles: Handles::default(),
            sync_latency,
            random: ChaCha8Rng::seed_from_u64(seed),
            held: Vec::new(),
            has_power: true,
            expedites: None,
            error_announced: None,
        }
    }

    /// Draws the times of later syncs from another `seed`.
    pub fn reseed(&mut self, seed: u64) {
        self.random = ChaCha8Rng::seed_from_u64(seed);
    }

    /// Numbers a newly opened file, so that it is told once of each later failed sync.
    pub fn open(&mut self) -> Handle {
        self.handles.open()
    }

    /// Notes that a file has been closed. The kill of a power loss closes the store's files too, which a real one does not.
    pub fn close(&mut self, ino: Ino) {
        if self.has_power {
            self.fs.close(ino);
        }
    }

    /// Call it when no file is open any more, as after an unmount.
    pub fn forget_handles(&mut self) {
        self.handles.close_all();
    }

    /// Carries out a request that changes the file system.
    pub fn change<T>(
        &mut self,
        operation: &Operation,
        change: impl FnOnce(&mut FileSystem<S>) -> Result<T>,
    ) -> Result<T> {
        self.begin(operation)?;
        let outcome = self.within_quota(operation, change)?;
        // The kernel is told of success even if this kills the store, or its caches would be wrong.
        self.observe(When::After, operation);
        Ok(outcome)
    }

    pub fn read(&mut self, operation: &Operation, ino: Ino, offset: u64, length: u64) -> Result<Vec<u8>> {
        if self.expedites.is_none()
            && self.faults.fails_read(operation, ino, offset..offset + length, &self.node)
        {
            return Err(self.injected_error(operation));
        }
        Ok(self.fs.read(ino, offset, length))
    }

    pub fn write(&mut self, operation: &Operation, ino: Ino, offset: u64, data: &[u8]) -> Result<usize> {
        self.begin(operation)?;
        if self.expedites.is_none() && self.faults.fails(DiskOperation::Write, operation, &self.node) {
            return Err(self.injected_error(operation));
        }
        let written = self.within_quota(operation, |fs| fs.write(ino, offset, data))?;
        if written < data.len() {
            self.note_full(operation);
        }
        self.observe(When::After, operation);
        Ok(written)
    }

    /// Handles the kernel's write-back of a mapped page. It never fails while there is power, since the store
    /// might never be told of the error, and since the page survives a kill.
    pub fn write_mapped(
        &mut self,
        operation: &Operation,
        ino: Ino,
        offset: u64,
        data: &[u8],
    ) -> Result<usize> {
        self.observe(When::Before, operation);
        self.check_power(operation)?;
        let written = self.fs.write(ino, offset, data);
        if written == Err(Errno::ENOSPC) || written.is_ok_and(|written| written < data.len()) {
            self.note_too_small(None);
        }
        written.inspect(|_| _ = self.observe(When::After, operation))
    }

    /// Returns when the sync is due, if it is held for [`finish_due_syncs`](Self::finish_due_syncs) to answer.
    pub fn sync(
        &mut self,
        operation: Operation,
        ino: Ino,
        handle: Handle,
        reply: N::Reply,
    ) -> Option<Duration> {
        self.sync_range(operation, ino, 0..u64::MAX, handle, reply)
    }

    /// As [`sync`](Self::sync), for only the pages that hold these `offsets`. `msync` and `O_DSYNC` promise no more.
    pub fn sync_range(
        &mut self,
        operation: Operation,
        ino: Ino,
        offsets: Range<u64>,
        handle: Handle,
        reply: N::Reply,
    ) -> Option<Duration> {
        if let Err(errno) = self.begin(&operation) {
            self.node.reply(reply, Err(errno));
            return None;
        }
        let waits = self.expedites.is_none() && matches!(operation, Operation::Store(_));
        let [least, most] = self.sync_latency;
        let usual =
            (waits && !self.fs.is_clean(ino)).then(|| self.random.random_range(least..=most.max(least)));
        let extra = self.faults.slow_down(&operation, self.node.now());
        let latency = usual.unwrap_or_default().saturating_add(extra.unwrap_or_default()).min(FOREVER);
        let begun = self.fs.begin_sync(ino).of_range(offsets);
        let (due, is_slowed) = (self.node.now() + latency, extra.is_some());
        let sync = HeldSync { operation, begun, handle, due, is_slowed, reply };
        if latency.is_zero() {
            self.finish(sync)
        } else {
            self.held.push(sync);
            self.release_expedited();
        }
        (!latency.is_zero()).then_some(due)
    }

    /// Answers the held syncs that are due, and returns when the next is.
    pub fn finish_due_syncs(&mut self) -> Option<Duration> {
        let now = self.node.now();
        self.finish_syncs(|sync| sync.due <= now);
        self.held.iter().map(|sync| sync.due).min()
    }

    /// See [`FileSystem::write_back`]. A disk that is stuck in a sync writes nothing else either.
    pub fn write_back(&mut self, now: Duration) {
        if self.has_power && !self.holds_slowed_sync() {
            self.fs.write_back(now);
        }
    }

    /// Finishes a `sync` or `syncfs` that began when `until` was the [last change](FileSystem::last_seq).
    pub fn sync_all(&mut self, until: Seq) {
        if self.has_power {
            self.fs.sync_all(until);
        }
    }

    /// `sync` never fails, since it has no way to tell the store.
    pub fn fails_syncfs(&mut self) -> bool {
        let operation = Operation::sync_all();
        if !self.has_power || !self.faults.fails(DiskOperation::Sync, &operation, &self.node) {
            return false;
        }
        self.fs.fail_sync_of_all().into_iter().for_each(|ino| self.handles.note_failure(ino, None));
        true
    }

    /// Notes that the store is about to be told of a failed `syncfs`.
    pub fn note_io_error(&mut self) {
        self.faults.last_io_error = Some(self.node.now());
        self.injected_error(&Operation::sync_all());
    }

    /// How long ago the store last had an injected `EIO`, if it has had one since the last call.
    pub fn take_io_error(&mut self) -> Option<Duration> {
        self.faults.last_io_error.take().map(|at| self.node.now() - at)
    }

    /// How long a slow disk delays a `sync` or `syncfs` that the store begins now.
    pub fn meet_slow_disk(&mut self) -> Option<Duration> {
        self.faults.slow_down(&Operation::sync_all(), self.node.now())
    }

    pub fn is_slow(&self) -> bool {
        self.faults.extra_latency.is_some()
    }

    /// `None` unless the fault has affected a request of the store's since it was last injected.
    pub fn met(&self, kind: DiskFaultKind) -> Option<FaultMet> {
        self.faults.met(kind, self.node.now())
    }

    /// Whether the disk has been full, and the store neither ran out of space nor asked how much was left.
    pub fn is_full_disk_unnoticed(&self) -> bool {
        self.faults.is_full_disk_unnoticed()
    }

    pub fn holds_slowed_sync(&self) -> bool {
        self.held.iter().any(|sync| sync.is_slowed)
    }

    pub fn has_power(&self) -> bool {
        self.has_power
    }

    pub fn cut_power(&mut self) {
        self.node.notice(Notice::PowerCut);
        self.has_power = false;
        self.expedite(Some(SlowedSyncs::Abandon));
    }

    /// Ends the syncs in flight, which save nothing. For a node that has last writes to make before it
    /// [cuts the power](Self::cut_power), since [expediting](Self::expedite) those would complete the syncs.
    pub fn abandon_syncs(&mut self) {
        let had_power = core::mem::replace(&mut self.has_power, false);
        self.expedite(Some(SlowedSyncs::Abandon));
        self.has_power = had_power;
    }

    /// See [`FileSystem::lose_power`].
    pub fn restore_power(&mut self, seed: u64) -> String {
        self.has_power = true;
        self.fs.lose_power(seed)
    }

    /// A thread that waits for the disk can't be killed or frozen. So while this is set no request fires a trigger or
    /// gets an injected error, and none but a slowed sync is held. A kill by the disk sets it, and the caller clears it.
    pub fn expedite(&mut self, slowed: Option<SlowedSyncs>) {
        self.expedites = slowed;
        self.release_expedited();
    }

    fn release_expedited(&mut self) {
        if let Some(slowed) = self.expedites {
            self.finish_syncs(|sync| !sync.is_slowed || slowed != SlowedSyncs::Keep);
        }
    }

    pub fn inject(&mut self, fault: DiskFault) {
        self.heal(fault.kind());
        self.faults.reset_evidence(fault.kind());
        match fault {
            DiskFault::Slow { latency } => self.faults.extra_latency = Some(latency.min(FOREVER)),
            DiskFault::Error { operation, count, any_of } => {
                self.error_announced = None;
                self.faults.errors =
                    Some(Errors { operation, remaining: count, any_of, unreadable: Vec::new() })
            }
            DiskFault::Full { free_bytes } => {
                self.fs.reclaim();
                self.faults.quota = Some(self.fs.image.used() + free_bytes / BLOCK);
                self.faults.is_quota_unread = true;
            }
        }
    }

    pub fn heal(&mut self, kind: DiskFaultKind) {
        self.faults.clear(kind);
        self.finish_syncs(|sync| kind == DiskFaultKind::Slow && sync.is_slowed);
    }

    fn within_quota<T>(
        &mut self,
        operation: &Operation,
        work: impl FnOnce(&mut FileSystem<S>) -> Result<T>,
    ) -> Result<T> {
        self.fs.image.quota = self.faults.quota.filter(|_| !matches!(operation, Operation::Init));
        let outcome = work(&mut self.fs);
        self.fs.image.quota = None;
        if matches!(outcome, Err(Errno::ENOSPC)) {
            self.note_full(operation);
        }
        outcome
    }

    /// Notes a request that found too little room: because of a fault, or else because the plan's disk is too small.
    fn note_full(&mut self, operation: &Operation) {
        match operation {
            _ if self.faults.quota.is_some() => {
                self.faults.record(DiskFaultKind::Full, operation, self.node.now())
            }
            Operation::Store(event) => self.note_too_small(Some(event)),
            Operation::Init | Operation::Probe => {}
        }
    }

    /// Answers a `statfs`: how many blocks its sender could still fill.
    pub fn free_blocks(&mut self, operation: &Operation) -> u64 {
        self.faults.record_statfs(operation);
        self.within_quota(operation, |fs| Ok(fs.image.available())).unwrap_or(0)
    }

    fn note_too_small(&mut self, request: Option<&Event>) {
        self.node.notice(Notice::TooSmall { request, free_bytes: self.fs.image.available() * BLOCK });
    }

    /// Tells the node first, while the store has yet to act on the error.
    fn injected_error(&mut self, operation: &Operation) -> Errno {
        let is_due = self.error_announced.is_none_or(|at| self.node.now() - at >= ERROR_NOTICE_INTERVAL);
        if is_due && matches!(operation, Operation::Store(_)) {
            self.node.notice(Notice::IoError);
            self.error_announced = Some(self.node.now());
        }
        Errno::EIO
    }

    /// Fails if the request must not be carried out.
    fn begin(&mut self, operation: &Operation) -> Result<()> {
        let is_killed = self.observe(When::Before, operation);
        if is_killed { Err(Errno::EIO) } else { self.check_power(operation) }
    }

    fn check_power(&self, operation: &Operation) -> Result<()> {
        if self.has_power || matches!(operation, Operation::Init) { Ok(()) } else { Err(Errno::EIO) }
    }

    /// Returns whether a trigger has killed the store.
    fn observe(&mut self, when: When, operation: &Operation) -> bool {
        let Operation::Store(event) = operation else { return false };
        if self.expedites.is_some() || !self.has_power {
            return false;
        }
        let fate = self.node.observe(when, event);
        self.has_power = fate != Fate::LostPower;
        let is_killed = fate != Fate::Survives;
        if is_killed {
            self.expedite(Some(SlowedSyncs::Abandon));
        }
        is_killed
    }

    /// One at a time, since finishing one can fire a trigger that finishes the rest.
    fn finish_syncs(&mut self, is_due: impl Fn(&HeldSync<N::Reply>) -> bool) {
        while let Some(index) = self.held.iter().position(&is_due) {
            let sync = self.held.remove(index);
            self.finish(sync);
        }
    }

    fn finish(&mut self, sync: HeldSync<N::Reply>) {
        let HeldSync { operation, begun, handle, is_slowed, reply, .. } = sync;
        if is_slowed {
            self.faults.record_release(self.node.now());
            if self.expedites == Some(SlowedSyncs::Abandon) {
                return self.node.reply(reply, Err(Errno::EIO));
            }
        }
        let outcome = self.check_power(&operation).and_then(|()| self.save(&operation, begun, handle));
        self.node.reply(reply, outcome);
    }

    fn save(&mut self, operation: &Operation, begun: BegunSync, handle: Handle) -> Result<()> {
        let BegunSync { ino, until, .. } = begun;
        let missed_a_failure = self.handles.take_failure(ino, handle);
        let fails = self.expedites.is_none() && self.faults.fails(DiskOperation::Sync, operation, &self.node);
        match operation {
            Operation::Store(_) if fails => {
                if self.fs.fail_sync(ino, until) {
                    self.handles.note_failure(ino, Some(handle));
                }
                return Err(self.injected_error(operation));
            }
            Operation::Probe if fails => return Err(Errno::EIO),
            Operation::Store(_) => self.fs.finish_sync(begun),
            // Init syncs a directory only for the names that it has made there itself.
            Operation::Init if self.fs.inode(ino).attributes.kind == Kind::Directory => {
                self.fs.finish_sync(begun)
            }
            Operation::Init | Operation::Probe => self.fs.sync_data(ino, until),
        }
        if missed_a_failure && matches!(operation, Operation::Store(_)) {
            self.faults.last_io_error = Some(self.node.now());
            return Err(self.injected_error(operation));
        }
        self.observe(When::After, operation);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
