//! Detects a hardware exception in any process of the node, such as a database's log writer that its parent replaces.
//!
//! Linux tells only a parent how a process ended. With root, a tracepoint counts each SIGSEGV and SIGFPE that is delivered
//! with no handler, so a runtime that handles its own faults, as the JVM does, is not counted. Without root, init keeps a
//! pidfd for each process that it finds at a poll, which gives the status on Linux 6.15 or later.
//!
//! A count does not say which process it was. The exceptions of the first process and of the server are reported with
//! their exits, so what is left over is a helper's.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use nix::unistd::Pid;

use super::processes::{self, Event};
use super::supervised::{open_pidfd, wait_status};
use crate::ExitStatus;
use crate::health::Counters;

const SIGNALS: [Signal; 2] = [Signal::SIGSEGV, Signal::SIGFPE];
/// How long after the delivery a process shows that it is ending.
const SETTLING_TIME: Duration = Duration::from_millis(200);
/// Each takes one of init's descriptors. The oldest processes are watched, since a store starts its own workers first.
const MAX_WATCHED: usize = 256;

pub struct Exceptions {
    source: Source,
    /// For each of [`SIGNALS`], since when an exception has not been reported.
    unreported: [Option<Instant>; 2],
    due: Option<Instant>,
}

enum Source {
    Tracepoints([Counters; 2]),
    /// A process whose exit has been reported has none, and stays listed until it is reaped.
    Pidfds(BTreeMap<Pid, Option<OwnedFd>>),
}

impl Exceptions {
    /// Covers all that init starts later. Tracepoints are slow to close, so a node that serves nobody does without.
    pub fn new(serves: bool) -> Exceptions {
        let count = |signal: Signal| {
            let filter = format!("sig == {} && sa_handler == {}", signal as i32, libc::SIG_DFL);
            Counters::open([("signal/signal_deliver", filter)]).ok().filter(|counters| !counters.is_empty())
        };
        let source = match serves.then(|| SIGNALS.map(count)) {
            Some([Some(segv), Some(fpe)]) => Source::Tracepoints([segv, fpe]),
            _ => Source::Pidfds(BTreeMap::new()),
        };
        Exceptions { source, unreported: [None; 2], due: None }
    }

    /// Notes the exceptions since the last look.
    pub fn look(&mut self) {
        let mut seen = Vec::new();
        match &mut self.source {
            Source::Tracepoints(counters) => {
                seen.extend(
                    SIGNALS
                        .into_iter()
                        .zip(counters)
                        .filter_map(|(signal, it)| (it.take() > 0).then_some(signal as i32)),
                );
            }
            Source::Pidfds(watched) => {
                // A process that is gone from this list has been reaped, so its pidfd has the status if it ever will.
                let living = processes::numbered("/proc").unwrap_or_default();
                for (_, pidfd) in watched.extract_if(.., |pid, _| !living.contains(pid)) {
                    seen.extend(pidfd.as_ref().and_then(wait_status).and_then(fatal_signal));
                }
                for pid in living {
                    if watched.len() < MAX_WATCHED && !watched.contains_key(&pid) {
                        watched.extend(open_pidfd(pid).ok().map(|pidfd| (pid, Some(pidfd))));
                    }
                }
            }
        }
        seen.into_iter().for_each(|signal| self.note(signal));
    }

    /// Init has reaped this process, and so knows its status on any kernel.
    pub fn note_reaped(&mut self, end: Event) {
        if let Source::Pidfds(watched) = &mut self.source
            && !matches!(watched.remove(&end.pid), Some(None))
        {
            fatal_signal(end.status).into_iter().for_each(|signal| self.note(signal));
        }
    }

    /// The exit of this process is being reported. If that was by an exception, it stands for those that came with it.
    pub fn note_reported(&mut self, process: Pid, status: &ExitStatus) {
        if let Source::Pidfds(watched) = &mut self.source {
            watched.insert(process, None);
        }
        if status.is_hardware_exception() {
            self.take();
        }
    }

    /// When the exceptions that have been noted may be taken, if there are any.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// They may be those of a process that is still ending.
    pub fn put_off(&mut self) {
        self.due = Some(Instant::now() + SETTLING_TIME);
    }

    /// The status of each kind of exception that has not been reported, and how long ago it was first seen.
    pub fn take(&mut self) -> Vec<(ExitStatus, Duration)> {
        self.look();
        self.due = None;
        let unreported = SIGNALS.into_iter().zip(std::mem::take(&mut self.unreported));
        unreported
            .filter_map(|(signal, at)| Some((ExitStatus::Signal(signal.to_string()), at?.elapsed())))
            .collect()
    }

    fn note(&mut self, signal: i32) {
        if let Some(index) = SIGNALS.iter().position(|each| *each as i32 == signal) {
            let at = *self.unreported[index].get_or_insert_with(Instant::now);
            self.due.get_or_insert(at + SETTLING_TIME);
        }
    }
}

fn fatal_signal(status: i32) -> Option<i32> {
    libc::WIFSIGNALED(status).then(|| libc::WTERMSIG(status))
}
