//! Open files of every kind, and how threads wait for them.

mod counters;
mod descriptors;
mod epoll;
mod pipe;
mod poll;
mod transfer;

use libc::*;
use sim_protocol::{GuestId, NodeIndex, Stream};

pub use self::descriptors::{Descriptors, LARGE_FILE};
pub use self::pipe::{Pipe, PipeEnds, PipeId};
pub use self::transfer::Transfer;
use crate::Kernel;
use crate::abi::{Outcome, Restart, fail};
use crate::clock::Nanos;
use crate::fs::PathFile;
use crate::net::Socket;
use crate::process::Pid;
use crate::table::id;

/// A set of `POLLIN` and the like, which `epoll` numbers in the same way.
pub type Events = u32;
pub const READABLE: Events = (EPOLLIN | EPOLLRDNORM) as Events;
pub const WRITABLE: Events = (EPOLLOUT | EPOLLWRNORM) as Events;
pub const ERROR: Events = EPOLLERR as Events;
pub const HANGUP: Events = EPOLLHUP as Events;
pub const PEER_HAS_SHUT: Events = EPOLLRDHUP as Events;
pub const ALL_EVENTS: Events = READABLE | WRITABLE | ERROR | HANGUP | PEER_HAS_SHUT;

id!(FileId);

/// What `dup` and `fork` share.
pub struct OpenFile {
    pub kind: Kind,
    pub node: NodeIndex,
    /// The access mode, and the flags of `F_GETFL`.
    pub flags: i32,
    /// Descriptors, and calls that wait for it.
    references: u32,
    /// Threads to wake at its next event. Some may have stopped waiting.
    waiters: Vec<Pid>,
    /// Each `epoll` that has it, with the descriptor under which it was added.
    watchers: Vec<(FileId, i32)>,
}

pub enum Kind {
    Path(PathFile),
    /// One end of a pipe.
    Pipe(PipeEnds),
    /// A guest's standard output or error, which the supervisor reads.
    Output(GuestId, Stream),
    Socket(Socket),
    Event(counters::EventCounter),
    Timer(counters::TimerFile),
    /// A `signalfd`, with its set.
    Signals(u64),
    Epoll(epoll::Epoll),
}

pub fn events_if(condition: bool, events: Events) -> Events {
    if condition { events } else { 0 }
}

impl Kernel {
    /// The caller has the file's one reference.
    pub(crate) fn new_file(&mut self, node: NodeIndex, kind: Kind, flags: i32) -> FileId {
        self.files.add(OpenFile {
            kind,
            node,
            flags,
            references: 1,
            waiters: Vec::new(),
            watchers: Vec::new(),
        })
    }

    pub(crate) fn retain_file(&mut self, id: FileId) {
        self.files[id].references += 1;
    }

    pub(crate) fn release_file(&mut self, id: FileId) {
        self.files[id].references -= 1;
        if self.files[id].references > 0 {
            return;
        }
        // A `connect` waits for room in a listener that it does not hold.
        if matches!(self.files[id].kind, Kind::Socket(_)) {
            self.notify(id, 0);
        }
        let Some(file) = self.files.remove(id) else { return };
        file.watchers.iter().for_each(|&(epoll, fd)| self.forget_interest(epoll, (fd, id)));
        match file.kind {
            Kind::Path(path) => self.close_path(id, file.node, &path),
            Kind::Pipe(ends) => self.close_pipe_ends(ends),
            Kind::Socket(socket) => self.close_socket(id, file.node, socket),
            Kind::Timer(mut timer) => {
                self.timers.cancel(&mut timer.timer);
                self.nodes[file.node].timer_files.remove(&id);
            }
            Kind::Signals(_) => _ = self.nodes[file.node].signal_files.remove(&id),
            Kind::Epoll(epoll) => self.close_epoll(id, epoll),
            Kind::Output(..) | Kind::Event(_) => {}
        }
    }

    pub(crate) fn readiness(&self, id: FileId) -> Events {
        match &self.files[id].kind {
            Kind::Path(_) => READABLE | WRITABLE,
            Kind::Pipe(ends) => self.pipe_readiness(*ends),
            Kind::Output(..) => WRITABLE,
            Kind::Socket(socket) => self.socket_readiness(socket),
            Kind::Event(counter) => counter.readiness(),
            Kind::Timer(timer) => events_if(timer.expirations > 0, READABLE),
            &Kind::Signals(set) => self.signal_file_readiness(set),
            Kind::Epoll(epoll) => events_if(self.has_ready_interest(epoll), READABLE),
        }
    }

    /// Tells all that wait for the file that these events may have happened.
    pub(crate) fn notify(&mut self, id: FileId, events: Events) {
        let Some(file) = self.files.get_mut(id) else { return };
        let watchers = file.watchers.len();
        while let Some(thread) = self.files[id].waiters.pop() {
            if self.threads.get(thread).is_some_and(|thread| thread.call.is_some()) {
                self.wake(thread);
            }
        }
        for index in 0..watchers {
            let (epoll, fd) = self.files[id].watchers[index];
            self.queue_interest(epoll, (fd, id), events);
        }
    }

    pub(crate) fn wake_at_next_event(&mut self, id: FileId) {
        let waiters = &mut self.files[id].waiters;
        if !waiters.contains(&self.current.thread) {
            waiters.push(self.current.thread);
        }
    }

    /// As in Linux, a call that waits keeps its file, even if another thread closes the descriptor.
    pub(crate) fn hold_for_call(&mut self, id: FileId) {
        if self.call_mut().file.replace(id).is_none() {
            self.retain_file(id);
        }
        self.wake_at_next_event(id);
    }

    /// Blocks the current call until the file's next event. It fails with `EAGAIN` if it may not wait, or waits too long.
    pub(crate) fn wait_for_file<T>(
        &mut self,
        id: FileId,
        may_wait: bool,
        timeout: Option<Nanos>,
    ) -> Outcome<T> {
        if may_wait && self.files[id].flags & O_NONBLOCK == 0 {
            self.hold_for_call(id);
            let restart = if timeout.is_some() { Restart::Never } else { Restart::IfAsked };
            self.wait_until(timeout.map(|timeout| self.deadline_after(timeout)), restart)?;
        }
        fail(EAGAIN)
    }
}
