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
}

impl IoErrors {
    /// Notes what the disk says as a process ends, and returns what that process may have had.
    pub fn at_exit(&mut self, delivered_ago: Option<Duration>) -> Option<IoError> {
        if let Some(age) = delivered_ago {
            *self = IoErrors { delivered: Some(Instant::now() - age), is_passed_on: false };
        }
        self.delivered.map(|at| IoError { age: at.elapsed(), is_its_own: !self.is_passed_on })
    }

    pub fn is_pending(&self) -> bool {
        self.delivered.is_some()
    }

    /// A server listens on a socket that was opened after the error.
    pub fn note_new_server(&mut self, ran_at_error: bool) {
        *self = IoErrors { delivered: self.delivered.filter(|_| ran_at_error), is_passed_on: true };
    }
}
