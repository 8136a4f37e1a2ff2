//! What happens to each request on its way to the file system: triggers, injected faults, and the time that a sync takes.
//!
//! All of this happens under one lock. So a trigger's kill and a power cut are each atomic: the store has
//! been sent SIGKILL before any further request is answered, and can never act on an untrue answer.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use rand::Rng;

use super::fail;
use super::faults::{Errors, Faults};
use super::handles::{Handle, Handles};
use super::operation::{Namer, Operation};
use super::protocol::{Alert, SlowedSyncs};
use crate::channel::Channel;
use crate::events::Watch;
use crate::filesystem::{self, BLOCK, Error, FileSystem, Ino, Kind, Seq};
use crate::health::{Cause, Problem, ProblemLog, low_space};
use crate::{DiskFault, DiskFaultKind, DiskOperation, Reaction, When};

/// Longer than any run, and short enough to add to an `Instant`.
const FOREVER: Duration = Duration::from_secs(365 * 24 * 3600);
/// Init reads a table for each [`Alert::IoError`], which would slow a disk that fails every request.
const ERROR_ALERT_INTERVAL: Duration = Duration::from_millis(200);

pub struct Disk {
    pub fs: FileSystem,
    pub watch: Watch,
    pub faults: Faults,
    pub namer: Namer,
    pub handles: Handles,
    pub problems: ProblemLog,
    sync_latency: [Duration; 2],
    held: Vec<HeldSync>,
    has_power: bool,
    expedites: Option<SlowedSyncs>,
    /// When init was last told of an error of the present fault.
    error_alerted: Option<Instant>,
    init: Channel,
}

/// A delayed sync. It saves nothing until it is due, so a power loss meanwhile loses its data.
struct HeldSync {
    operation: Operation,
    ino: Ino,
    handle: Handle,
    until: Seq,
    due: Instant,
    is_slowed: bool,
    reply: Box<dyn FnOnce(nix::Result<()>) + Send>,
}

impl Disk {
    pub fn new(fs: FileSystem, sync_latency: [Duration; 2], init: Channel) -> Disk {
        let (watch, faults, namer, handles, problems, held) = Default::default();
        Disk {
            fs,
            watch,
            faults,
            namer,
            handles,
            problems,
            sync_latency,
            held,
            has_power: true,
            expedites: None,
            error_alerted: None,
            init,
        }
    }

    /// Carries out a request that changes the file system.
    pub fn change<T>(
        &mut self,
        operation: &Operation,
        change: impl FnOnce(&mut FileSystem) -> filesystem::Result<T>,
    ) -> nix::Result<T> {
        self.begin(operation)?;
        let outcome = self.within_quota(operation, change)?;
        // The kernel is told of success even if this kills the store, or its caches would be wrong.
        self.observe(When::After, operation);
        Ok(outcome)
    }

    pub fn read(
        &mut self,
        operation: &Operation,
        ino: Ino,
        offset: u64,
        length: u64,
    ) -> nix::Result<Vec<u8>> {
        if self.expedites.is_none() && self.faults.fails_read(operation, ino, offset..offset + length) {
            return Err(self.injected_error(operation));
        }
        answer(self.fs.read(ino, offset, length))
    }

    pub fn write(&mut self, operation: &Operation, ino: Ino, offset: u64, data: &[u8]) -> nix::Result<usize> {
        self.begin(operation)?;
        if self.expedites.is_none() && self.faults.fails(DiskOperation::Write, operation) {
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
    ) -> nix::Result<usize> {
        self.observe(When::Before, operation);
        self.check_power(operation)?;
        let written = answer(self.fs.write(ino, offset, data));
        if written == Err(Errno::ENOSPC) || written.is_ok_and(|written| written < data.len()) {
            self.note_too_small("a mapped page");
        }
        written.inspect(|_| _ = self.observe(When::After, operation))
    }

    /// Returns when the sync is due, if it is held for [`finish_due_syncs`](Self::finish_due_syncs) to answer.
    pub fn sync(
        &mut self,
        operation: Operation,
        ino: Ino,
        handle: Handle,
        reply: impl FnOnce(nix::Result<()>) + Send + 'static,
    ) -> Option<Instant> {
        if let Err(errno) = self.begin(&operation) {
            reply(Err(errno));
            return None;
        }
        let waits = self.expedites.is_none() && matches!(operation, Operation::Store(_));
        let [least, most] = self.sync_latency;
        let usual =
            (waits && !self.fs.is_clean(ino)).then(|| rand::rng().random_range(least..=most.max(least)));
        let extra = self.faults.slow_down(&operation);
        let latency = usual.unwrap_or_default().saturating_add(extra.unwrap_or_default()).min(FOREVER);
        let (until, due, is_slowed) = (self.fs.last_seq(), Instant::now() + latency, extra.is_some());
        let sync = HeldSync { operation, ino, handle, until, due, is_slowed, reply: Box::new(reply) };
        if latency.is_zero() {
            self.finish(sync)
        } else {
            self.held.push(sync);
            self.release_expedited();
        }
        (!latency.is_zero()).then_some(due)
    }

    /// Answers the held syncs that are due, and returns when the next is.
    pub fn finish_due_syncs(&mut self, now: Instant) -> Option<Instant> {
        self.finish_syncs(|sync| sync.due <= now);
        self.held.iter().map(|sync| sync.due).min()
    }

    /// A disk that is stuck in a sync writes nothing else either.
    pub fn write_back(&mut self, now: Instant) {
        if self.has_power && !self.holds_slowed_sync() {
            self.fs.write_back(now).unwrap_or_else(|error| fail(error));
        }
    }

    pub fn sync_all(&mut self) -> io::Result<()> {
        if self.has_power { self.fs.sync_all(self.fs.last_seq()) } else { Ok(()) }
    }

    /// `sync` never fails, since it has no way to tell the store.
    pub fn fails_syncfs(&mut self) -> bool {
        let operation = Operation::sync_all();
        if !self.has_power || !self.faults.fails(DiskOperation::Sync, &operation) {
            return false;
        }
        self.fs.fail_sync_of_all().into_iter().for_each(|ino| self.handles.note_failure(ino, None));
        true
    }

    pub fn note_io_error(&mut self) {
        self.faults.last_io_error = Some(Instant::now());
        self.injected_error(&Operation::sync_all());
    }

    pub fn holds_slowed_sync(&self) -> bool {
        self.held.iter().any(|sync| sync.is_slowed)
    }

    pub fn has_power(&self) -> bool {
        self.has_power
    }

    pub fn cut_power(&mut self) {
        self.alert(&Alert::Kill, &[]);
        self.has_power = false;
        self.expedite(Some(SlowedSyncs::Abandon));
    }

    pub fn restore_power(&mut self, seed: u64) -> io::Result<String> {
        self.has_power = true;
        self.fs.lose_power(seed)
    }

    pub fn expedite(&mut self, slowed: Option<SlowedSyncs>) {
        self.expedites = slowed;
        self.release_expedited();
    }

    fn release_expedited(&mut self) {
        if let Some(slowed) = self.expedites {
            self.finish_syncs(|sync| !sync.is_slowed || slowed != SlowedSyncs::Keep);
        }
    }

    pub fn inject(&mut self, fault: DiskFault) -> io::Result<()> {
        self.heal(fault.kind());
        self.faults.reset_evidence(fault.kind());
        match fault {
            DiskFault::Slow { latency } => self.faults.extra_latency = Some(latency.min(FOREVER)),
            DiskFault::Error { operation, count, any_of } => {
                self.error_alerted = None;
                self.faults.errors =
                    Some(Errors { operation, remaining: count, any_of, unreadable: Vec::new() })
            }
            DiskFault::Full { free_bytes } => {
                self.fs.reclaim()?;
                self.faults.quota = Some(self.fs.image.used() + free_bytes / BLOCK);
                self.faults.is_quota_unread = true;
            }
        }
        Ok(())
    }

    pub fn heal(&mut self, kind: DiskFaultKind) {
        self.faults.clear(kind);
        self.finish_syncs(|sync| kind == DiskFaultKind::Slow && sync.is_slowed);
    }

    /// Sends an alert, and returns once init has acted on it. If init has exited, the node has ended.
    pub fn alert(&mut self, alert: &Alert, descriptors: &[BorrowedFd]) {
        let answer = self.init.send_with(alert, descriptors).and_then(|()| self.init.receive::<()>());
        if !matches!(answer, Ok(Some(()))) {
            std::process::exit(0);
        }
    }

    pub fn within_quota<T>(
        &mut self,
        operation: &Operation,
        work: impl FnOnce(&mut FileSystem) -> filesystem::Result<T>,
    ) -> nix::Result<T> {
        self.fs.image.quota = self.faults.quota.filter(|_| !matches!(operation, Operation::Init));
        let outcome = answer(work(&mut self.fs));
        self.fs.image.quota = None;
        if matches!(outcome, Err(Errno::ENOSPC)) {
            self.note_full(operation);
        }
        outcome
    }

    /// Notes a request that found too little room: because of a fault, or else because the plan's disk is too small.
    fn note_full(&mut self, operation: &Operation) {
        match operation {
            _ if self.faults.quota.is_some() => self.faults.record(DiskFaultKind::Full, operation),
            Operation::Store(event) => self.note_too_small(&format!("`{}`", event.text)),
            Operation::Init | Operation::Probe => {}
        }
    }

    /// A store can stop at a watermark only if it asks how much room is left.
    pub fn note_statfs(&mut self, operation: &Operation) {
        self.faults.record_statfs(operation);
        let low = low_space(self.fs.image.available() * BLOCK, self.fs.image.capacity() * BLOCK);
        if let Some(problem) = low.filter(|_| matches!(operation, Operation::Store(_))) {
            self.problems.record(problem, Instant::now());
        }
    }

    fn note_too_small(&mut self, request: &str) {
        let left = (self.fs.image.available() * BLOCK) >> 20;
        let detail = format!("{request} did not fit in the {left} MiB that were left; raise store.disk");
        self.problems.record(Problem::new(Cause::NodeDiskFull, detail), Instant::now());
    }

    /// Tells init first, while the store has yet to act on the error.
    fn injected_error(&mut self, operation: &Operation) -> Errno {
        let is_due = self.error_alerted.is_none_or(|at| at.elapsed() >= ERROR_ALERT_INTERVAL);
        if is_due && matches!(operation, Operation::Store(_)) {
            self.alert(&Alert::IoError, &[]);
            self.error_alerted = Some(Instant::now());
        }
        Errno::EIO
    }

    /// Fails if the request must not be carried out.
    fn begin(&mut self, operation: &Operation) -> nix::Result<()> {
        let is_killed = self.observe(When::Before, operation);
        if is_killed { Err(Errno::EIO) } else { self.check_power(operation) }
    }

    fn check_power(&self, operation: &Operation) -> nix::Result<()> {
        if self.has_power || matches!(operation, Operation::Init) { Ok(()) } else { Err(Errno::EIO) }
    }

    /// Returns whether a trigger has killed the store.
    fn observe(&mut self, when: When, operation: &Operation) -> bool {
        let Operation::Store(event) = operation else { return false };
        if self.expedites.is_some() || !self.has_power {
            return false;
        }
        let hits = self.watch.observe(when, &event.kind, &event.text);
        let reactions: Vec<Reaction> = hits.iter().map(|hit| hit.reaction).collect();
        hits.into_iter().for_each(|hit| self.alert(&Alert::Hit(hit), &[]));
        self.has_power = !reactions.iter().any(|reaction| matches!(reaction, Reaction::PowerLoss { .. }));
        let is_killed = !self.has_power || reactions.contains(&Reaction::Kill);
        if is_killed {
            self.expedite(Some(SlowedSyncs::Abandon));
        }
        is_killed
    }

    /// One at a time, since finishing one can fire a trigger that finishes the rest.
    fn finish_syncs(&mut self, is_due: impl Fn(&HeldSync) -> bool) {
        while let Some(index) = self.held.iter().position(&is_due) {
            let sync = self.held.remove(index);
            self.finish(sync);
        }
    }

    fn finish(&mut self, HeldSync { operation, ino, handle, until, is_slowed, reply, .. }: HeldSync) {
        if is_slowed {
            self.faults.record_release();
            if self.expedites == Some(SlowedSyncs::Abandon) {
                return reply(Err(Errno::EIO));
            }
        }
        reply(self.check_power(&operation).and_then(|()| self.save(&operation, ino, handle, until)));
    }

    fn save(&mut self, operation: &Operation, ino: Ino, handle: Handle, until: Seq) -> nix::Result<()> {
        let missed_a_failure = self.handles.take_failure(ino, handle);
        let fails = self.expedites.is_none() && self.faults.fails(DiskOperation::Sync, operation);
        let saved = match operation {
            Operation::Store(_) if fails => {
                if self.fs.fail_sync(ino, until) {
                    self.handles.note_failure(ino, Some(handle));
                }
                return Err(self.injected_error(operation));
            }
            Operation::Probe if fails => return Err(Errno::EIO),
            Operation::Store(_) => self.fs.sync(ino, until),
            // Init syncs a directory only for the names that it has made there itself.
            Operation::Init if self.fs.inode(ino).attributes.kind == Kind::Directory => {
                self.fs.sync(ino, until)
            }
            Operation::Init | Operation::Probe => self.fs.sync_data(ino, until),
        };
        saved.unwrap_or_else(|error| fail(error));
        if missed_a_failure && matches!(operation, Operation::Store(_)) {
            self.faults.last_io_error = Some(Instant::now());
            return Err(self.injected_error(operation));
        }
        self.observe(When::After, operation);
        Ok(())
    }
}

/// Converts an outcome to the reply for the kernel.
pub fn answer<T>(outcome: filesystem::Result<T>) -> nix::Result<T> {
    outcome.map_err(|error| match error {
        Error::Refused(errno) => errno,
        Error::Host(error) => fail(error),
    })
}
