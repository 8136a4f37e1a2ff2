//! `epoll`. As in Linux, an event only queues an interest, and the file is asked again when the queue is read.

use std::collections::{BTreeMap, VecDeque};

use libc::*;

use super::{ERROR, Events, FileId, HANGUP, Kind, READABLE};
use crate::Kernel;
use crate::abi::{Outcome, Restart, ensure, fail};
use crate::clock::MILLISECOND;

/// `epoll_event` is packed on x86-64.
const EVENT_BYTES: usize = 12;
const MAX_DEPTH: u32 = 5;

/// A descriptor, and the file that it had when it was added.
type Key = (i32, FileId);

#[derive(Default)]
pub struct Epoll {
    interests: BTreeMap<Key, Interest>,
    ready: VecDeque<Key>,
}

struct Interest {
    events: Events,
    data: u64,
    is_queued: bool,
}

impl Kernel {
    fn epoll_mut(&mut self, id: FileId) -> Outcome<&mut Epoll> {
        match self.files.get_mut(id).map(|file| &mut file.kind) {
            Some(Kind::Epoll(epoll)) => Ok(epoll),
            _ => fail(EINVAL),
        }
    }

    pub(crate) fn epoll_create(&mut self, flags: i32) -> Outcome {
        ensure(flags & !EPOLL_CLOEXEC == 0, EINVAL)?;
        self.install_new(Kind::Epoll(Epoll::default()), flags | O_RDWR)
    }

    pub(crate) fn epoll_ctl(&mut self, epoll_fd: i32, operation: i32, fd: i32, address: u64) -> Outcome {
        let read = || Outcome::Ok((self.read_u32(address)?, self.read_words(address.wrapping_add(4))?));
        let (events, [data]) = if operation == EPOLL_CTL_DEL { (0, [0]) } else { read()? };
        let (id, target) = (self.file_of_call(epoll_fd)?, self.file_of_call(fd)?);
        ensure(!matches!(self.files[target].kind, Kind::Path(_)), EPERM).and(ensure(id != target, EINVAL))?;
        let (key, events) = ((fd, target), events | ERROR | HANGUP);
        let is_known = self.epoll_mut(id)?.interests.contains_key(&key);
        match operation {
            EPOLL_CTL_ADD => {
                ensure(!self.watches(target, id, 0), ELOOP).and(ensure(!is_known, EEXIST))?;
                self.epoll_mut(id)?.interests.insert(key, Interest { events, data, is_queued: false });
                self.files[target].watchers.push((id, fd));
            }
            EPOLL_CTL_MOD => {
                let interest = self.epoll_mut(id)?.interests.get_mut(&key).ok_or(ENOENT)?;
                (interest.events, interest.data) = (events, data);
            }
            EPOLL_CTL_DEL => {
                ensure(is_known, ENOENT)?;
                self.forget_interest(id, key);
                self.files[target].watchers.retain(|&watcher| watcher != (id, fd));
            }
            _ => return fail(EINVAL),
        }
        self.queue_interest(id, key, self.readiness(target));
        Ok(0)
    }

    /// Whether `outer` is `inner`, or watches it through any chain of `epoll`s, or has too long a chain.
    fn watches(&self, outer: FileId, inner: FileId, depth: u32) -> bool {
        let Kind::Epoll(epoll) = &self.files[outer].kind else { return false };
        outer == inner
            || depth >= MAX_DEPTH
            || epoll.interests.keys().any(|&(_, file)| self.watches(file, inner, depth + 1))
    }

    pub(super) fn queue_interest(&mut self, id: FileId, key: Key, events: Events) {
        let Ok(epoll) = self.epoll_mut(id) else { return };
        let Some(interest) = epoll.interests.get_mut(&key).filter(|interest| interest.events & events != 0)
        else {
            return;
        };
        if !std::mem::replace(&mut interest.is_queued, true) {
            epoll.ready.push_back(key);
        }
        self.notify(id, READABLE);
    }

    pub(super) fn forget_interest(&mut self, id: FileId, key: Key) {
        if let Ok(epoll) = self.epoll_mut(id)
            && epoll.interests.remove(&key).is_some_and(|interest| interest.is_queued)
        {
            epoll.ready.retain(|&other| other != key);
        }
    }

    pub(super) fn close_epoll(&mut self, id: FileId, epoll: Epoll) {
        epoll
            .interests
            .keys()
            .for_each(|&(_, file)| self.files[file].watchers.retain(|watcher| watcher.0 != id));
    }

    pub(super) fn has_ready_interest(&self, epoll: &Epoll) -> bool {
        epoll.ready.iter().any(|key| self.readiness(key.1) & epoll.interests[key].events != 0)
    }

    pub(crate) fn epoll_wait(&mut self, fd: i32, address: u64, most: i32, timeout_millis: i32) -> Outcome {
        ensure(most > 0, EINVAL)?;
        let (id, mut found) = (self.file_of_call(fd)?, Vec::new());
        for _ in 0..self.epoll_mut(id)?.ready.len() {
            let has_room = found.len() / EVENT_BYTES < most as usize;
            let Some(key) = self.epoll_mut(id)?.ready.pop_front_if(|_| has_room) else { break };
            let (readiness, epoll) = (self.readiness(key.1), self.epoll_mut(id)?);
            let Some(interest) = epoll.interests.get_mut(&key) else { continue };
            let events = readiness & interest.events;
            interest.is_queued = events != 0 && interest.events as i32 & (EPOLLET | EPOLLONESHOT) == 0;
            if events != 0 {
                found.extend(events.to_le_bytes().into_iter().chain(interest.data.to_le_bytes()));
                if interest.events as i32 & EPOLLONESHOT != 0 {
                    interest.events = 0;
                }
            }
            epoll.ready.extend(interest.is_queued.then_some(key));
        }
        if !found.is_empty() {
            return self.write_bytes(address, &found).map(|()| (found.len() / EVENT_BYTES) as u64);
        }
        if timeout_millis != 0 {
            self.hold_for_call(id);
            let timeout =
                u64::try_from(timeout_millis).ok().map(|millis| self.deadline_after(millis * MILLISECOND));
            self.wait_until(timeout, Restart::Never)?;
        }
        Ok(0)
    }
}
