//! Which of a store's processes may have had an injected `EIO`, and when.
//!
//! The disk knows only that the store had one. A server that stops at it takes its workers and its wrapper along, so the
//! error stays with the node until a server listens that can't be one of those.

use std::time::{Duration, Instant};

use results::IoError;

#[derive(Default)]
pub struct IoErrors {
    /// The last delivery that a server has ended with, until another is known to have begun afresh.
    delivered: Option<Instant>,
    /// Whether a process that already ran at that time has since opened a listener.
    is_passed_on: bool,
    /// The last delivery, if only helpers have ended since. The server may yet end with it.
    held: Option<Instant>,
    /// The last delivery of all. A helper may have had it, whichever server listens by now.
    last: Option<Instant>,
}

impl IoErrors {
    /// Notes what the disk says as a process ends, and returns what that process may have had.
    pub fn at_exit(&mut self, delivered_ago: Option<Duration>, now: Instant) -> Option<IoError> {
        if let at @ Some(_) = delivered_ago.map(|age| now - age).or(self.held) {
            *self = IoErrors { delivered: at, is_passed_on: false, held: None, last: at };
        }
        self.delivered.map(|at| IoError { age: now - at, is_its_own: !self.is_passed_on })
    }

    /// As [`at_exit`](Self::at_exit), for a process that the server outlives.
    pub fn at_helpers_exit(&mut self, delivered_ago: Option<Duration>, now: Instant) -> Option<IoError> {
        self.held = delivered_ago.map(|age| now - age).or(self.held);
        self.last = self.held.or(self.last);
        self.last.map(|at| IoError { age: now - at, is_its_own: true })
    }

    /// When the error was delivered that the next server may still have had.
    pub fn pending(&self) -> Option<Instant> {
        self.delivered
    }

    /// A server listens on a socket that was opened after the error.
    pub fn note_new_server(&mut self, ran_at_error: bool) {
        (self.delivered, self.is_passed_on) = (self.delivered.filter(|_| ran_at_error), true);
    }
}
