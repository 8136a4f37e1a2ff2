//! The exits of a node's store that the tester did not cause.

use std::collections::VecDeque;
use std::time::Instant;

use fault_protocol::{Exit, WRAPPER_DELAY};

/// A supervisor may restart its server many times while the nemesis is being replaced.
const RECENT_EXITS: usize = 32;

#[derive(Default)]
pub struct Exits {
    count: u32,
    /// The age of each is as of its time.
    recent: VecDeque<(Exit, Instant)>,
    /// Whether the last exit is that of a server whose first process has been running since.
    is_supervised: bool,
}

impl Exits {
    /// Notes the crash of a server whose first process still runs, and returns its id.
    pub fn note_supervised(&mut self, exit: Exit, now: Instant) -> u64 {
        let id = self.note_alone(exit, now);
        self.is_supervised = true;
        id
    }

    /// Notes an exit that no wrapper's is a part of, and returns its id. It replaces the last if that has the same id.
    pub fn note_alone(&mut self, exit: Exit, now: Instant) -> u64 {
        self.settle();
        let id = exit.id;
        if self.recent.pop_back_if(|(last, _)| last.id == id).is_none() {
            self.count += 1;
        }
        if self.recent.len() == RECENT_EXITS {
            self.recent.pop_front();
        }
        self.recent.push_back((exit, now));
        id
    }

    /// Notes the end of the first process, and returns its id. If that was a wrapper of a server which has just
    /// crashed, the two are one exit.
    pub fn note_end(&mut self, mut exit: Exit, now: Instant) -> u64 {
        if let Some(server) = self.all(now).last().filter(|_| self.is_pending(now)) {
            // No fault excuses a hardware exception, so the wrapper's own status must not replace one.
            let hides_it = server.status.is_hardware_exception() && !exit.status.is_hardware_exception();
            let status = if hides_it { server.status.clone() } else { exit.status };
            exit =
                Exit { status, process: exit.process, io_error: exit.io_error.or(server.io_error), ..server };
        }
        self.note_alone(exit, now)
    }

    /// No wrapper's exit can follow the last crash any more.
    pub fn settle(&mut self) {
        self.is_supervised = false;
    }

    /// Whether the last exit is not reported yet, since a wrapper's may still follow it.
    pub fn is_pending(&self, now: Instant) -> bool {
        self.is_supervised && self.recent.back().is_some_and(|(_, at)| now - *at < WRAPPER_DELAY)
    }

    pub fn count(&self, now: Instant) -> u32 {
        self.count - u32::from(self.is_pending(now))
    }

    pub fn recent(&self, now: Instant) -> Vec<Exit> {
        self.all(now).take(self.recent.len() - usize::from(self.is_pending(now))).collect()
    }

    /// As [`Self::recent`], with one that is pending.
    pub fn all(&self, now: Instant) -> impl Iterator<Item = Exit> {
        self.recent.iter().map(move |(exit, at)| Exit { age: exit.age + (now - *at), ..exit.clone() })
    }
}
