//! Advisory locks: `flock`, and those of `fcntl` on ranges.

use std::ops::Range;

use libc::*;
use sim_protocol::NodeIndex;

use crate::Kernel;
use crate::abi::{Outcome, Restart, ensure, fail};
use crate::files::{FileId, Kind};
use crate::process::Pid;

const END: u64 = i64::MAX as u64 + 1;
/// Linux follows a chain of waiting processes no further.
const MAX_DEADLOCK_LENGTH: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Owner {
    Process(Pid),
    OpenFile(FileId),
    /// Locks of `flock` conflict only with one another.
    Flock(FileId),
}

#[derive(Clone)]
pub struct Lock {
    /// The file's device and number.
    file: (u64, u64),
    owner: Owner,
    range: Range<u64>,
    is_exclusive: bool,
}

#[derive(Default)]
pub struct Locks {
    held: Vec<Lock>,
    waiters: Vec<Pid>,
}

impl Lock {
    fn touches(&self, other: &Lock) -> bool {
        self.file == other.file && self.range.start <= other.range.end && other.range.start <= self.range.end
    }

    fn conflicts_with(&self, other: &Lock) -> bool {
        self.touches(other)
            && (self.range.start != other.range.end && other.range.start != self.range.end)
            && (self.is_exclusive || other.is_exclusive)
            && self.owner != other.owner
            && matches!(self.owner, Owner::Flock(_)) == matches!(other.owner, Owner::Flock(_))
    }
}

impl Locks {
    /// Takes the lock's range out of its owner's locks.
    fn unlock(&mut self, lock: &Lock) {
        let affected: Vec<Lock> =
            self.held.extract_if(.., |held| held.owner == lock.owner && held.touches(lock)).collect();
        for held in affected {
            let rest = [held.range.start..lock.range.start, lock.range.end..held.range.end];
            self.held.extend(
                rest.into_iter().filter(|range| !range.is_empty()).map(|range| Lock { range, ..held }),
            );
        }
    }

    /// Joins the lock with its owner's alike neighbours, as `F_GETLK` shows them.
    fn lock(&mut self, mut lock: Lock) {
        self.unlock(&lock);
        let wanted = lock.clone();
        let is_alike = |held: &mut Lock| {
            held.owner == wanted.owner && held.is_exclusive == wanted.is_exclusive && held.touches(&wanted)
        };
        for held in self.held.extract_if(.., is_alike) {
            lock.range = lock.range.start.min(held.range.start)..lock.range.end.max(held.range.end);
        }
        self.held.push(lock);
    }
}

impl Kernel {
    fn identity_of(&self, file: FileId) -> Option<(u64, u64)> {
        let Kind::Path(file) = &self.files[file].kind else { return None };
        let status = self.status_of(&file.place);
        Some((status.device, status.number))
    }

    fn change_locks(&mut self, node: NodeIndex, change: impl FnOnce(&mut Locks)) {
        change(&mut self.nodes[node].locks);
        for thread in std::mem::take(&mut self.nodes[node].locks.waiters) {
            if self.threads.get(thread).is_some_and(|thread| thread.call.is_some()) {
                self.wake(thread);
            }
        }
    }

    fn conflict_with(&self, lock: &Lock) -> Option<&Lock> {
        self.node()
            .locks
            .held
            .iter()
            .filter(|held| held.conflicts_with(lock))
            .min_by_key(|held| held.range.start)
    }

    /// Whether the process that holds this lock back waits, perhaps through others, for the process that wants it.
    fn would_deadlock(&self, lock: &Lock) -> bool {
        let awaited_by = |owner: &Owner| {
            let &Owner::Process(pid) = owner else { return None };
            let mut calls =
                self.processes[pid].threads.iter().filter_map(|&id| self.threads[id].call.as_ref());
            let wanted = calls.find_map(|call| call.lock.as_ref().filter(|it| it.owner == *owner))?;
            Some(self.conflict_with(wanted)?.owner)
        };
        let chain = std::iter::successors(self.conflict_with(lock).map(|held| held.owner), awaited_by);
        matches!(lock.owner, Owner::Process(_)) && chain.take(MAX_DEADLOCK_LENGTH).any(|it| it == lock.owner)
    }

    fn acquire(&mut self, lock: Lock, may_wait: bool) -> Outcome {
        if self.conflict_with(&lock).is_some() {
            ensure(may_wait, EAGAIN).and(ensure(!self.would_deadlock(&lock), EDEADLK))?;
            self.call_mut().lock = Some(lock);
            self.nodes[self.current.node].locks.waiters.push(self.current.thread);
            return self.wait(Restart::IfAsked);
        }
        self.change_locks(self.current.node, |locks| locks.lock(lock));
        Ok(0)
    }

    pub(crate) fn flock(&mut self, fd: i32, operation: i32) -> Outcome {
        let kind = operation & !LOCK_NB;
        ensure([LOCK_SH, LOCK_EX, LOCK_UN].contains(&kind), EINVAL)?;
        let id = self.file_of_call(fd)?;
        let lock = Lock {
            file: self.identity_of(id).ok_or(EINVAL)?,
            owner: Owner::Flock(id),
            range: 0..END,
            is_exclusive: kind == LOCK_EX,
        };
        // Linux gives up the old lock before it tries for the new.
        if self.node().locks.held.iter().any(|held| held.owner == lock.owner) {
            self.change_locks(self.current.node, |locks| locks.unlock(&lock));
        }
        if kind == LOCK_UN { Ok(0) } else { self.acquire(lock, operation & LOCK_NB == 0) }
    }

    pub(crate) fn lock_range(&mut self, id: FileId, command: i32, address: u64) -> Outcome {
        let [kinds, start, length, _] = self.read_words(address)?;
        let (kind, whence, length) =
            (i32::from(kinds as i16), i32::from((kinds >> 16) as i16), length as i64);
        let (file, access) = (self.identity_of(id).ok_or(EINVAL)?, self.files[id].flags & O_ACCMODE);
        let (place, offset) = self.path_file(id).map(|file| (file.place.clone(), file.offset))?;
        let base = match whence {
            SEEK_SET => 0,
            SEEK_CUR => offset,
            SEEK_END => self.status_of(&place).size,
            _ => return fail(EINVAL),
        };
        let start = base.checked_add_signed(start as i64).ok_or(EINVAL)?;
        let other_end = if length == 0 { END } else { start.checked_add_signed(length).ok_or(EINVAL)? };
        ensure(start < END && other_end <= END, EOVERFLOW)
            .and(ensure([F_RDLCK, F_WRLCK, F_UNLCK].contains(&kind), EINVAL))?;
        let owner =
            if command >= F_OFD_GETLK { Owner::OpenFile(id) } else { Owner::Process(self.current.process) };
        let lock = Lock {
            file,
            owner,
            range: start.min(other_end)..start.max(other_end),
            is_exclusive: kind == F_WRLCK,
        };
        match (command, kind) {
            (F_GETLK | F_OFD_GETLK, _) => self.describe_conflict(&lock, address).map(|()| 0),
            (_, F_UNLCK) => {
                self.change_locks(self.current.node, |locks| locks.unlock(&lock));
                Ok(0)
            }
            _ if access == if lock.is_exclusive { O_RDONLY } else { O_WRONLY } => fail(EBADF),
            _ => self.acquire(lock, matches!(command, F_SETLKW | F_OFD_SETLKW)),
        }
    }

    fn describe_conflict(&mut self, lock: &Lock, address: u64) -> Outcome<()> {
        let Some(Lock { owner, range, is_exclusive, .. }) = self.conflict_with(lock).cloned() else {
            return self.write_bytes(address, &(F_UNLCK as i16).to_le_bytes());
        };
        let (kind, length) = (
            if is_exclusive { F_WRLCK } else { F_RDLCK },
            if range.end == END { 0 } else { range.end - range.start },
        );
        let pid = if let Owner::Process(pid) = owner { pid.0 } else { u32::MAX };
        self.write_words(address, [kind as u64, range.start, length, pid.into()])
    }

    /// Closing any descriptor of a file ends the process's locks on it.
    pub(crate) fn release_process_locks(&mut self, pid: Pid, id: FileId) {
        let node = self.files[id].node;
        if self.nodes[node].locks.held.iter().any(|held| held.owner == Owner::Process(pid))
            && let Some(file) = self.identity_of(id)
        {
            self.change_locks(node, |locks| {
                locks.held.retain(|held| (held.file, held.owner) != (file, Owner::Process(pid)))
            });
        }
    }

    pub(super) fn release_file_locks(&mut self, node: NodeIndex, id: FileId) {
        let is_its = |held: &Lock| [Owner::OpenFile(id), Owner::Flock(id)].contains(&held.owner);
        if self.nodes[node].locks.held.iter().any(is_its) {
            self.change_locks(node, |locks| locks.held.retain(|held| !is_its(held)));
        }
    }
}
