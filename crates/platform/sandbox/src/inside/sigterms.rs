//! Tells whether the store has had a signal that stops or ends it from outside its node.
//!
//! Linux does not tell a parent who sent a signal. [`HostSignals`] sees each as it is sent. Where BPF is not allowed, two
//! tracepoints count the SIGTERMs that the node's processes send, and those that their handlers are given. Any excess is
//! taken to have come from the host. Without tracepoints, init traces each process that handles a request to stop, and reads
//! the sender at the delivery. Both miss a signal that is waited for, so neither can show that there was none.

use std::cell::Cell;
use std::time::{Duration, Instant};

use nix::sys::ptrace;
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use results::{ExitStatus, OutsideSignal};

use super::host_signals::HostSignals;
use super::processes;
use crate::health::Counters;

const STOP_REQUESTS: [Signal; 2] = [Signal::SIGTERM, Signal::SIGINT];
/// A store that still listens this long after such a request may not be obeying it.
const TIME_TO_CLOSE: Duration = Duration::from_secs(2);

thread_local! {
    /// Whether a traced thread has been given one of the host's [`STOP_REQUESTS`] since the last look.
    static WAS_DELIVERED: Cell<bool> = const { Cell::new(false) };
}

pub fn is_stop_request(signal: i32) -> bool {
    STOP_REQUESTS.iter().any(|&request| request as i32 == signal)
}

/// Call it as a traced thread is given a signal. A sender outside the thread's PID namespace has no id there.
pub fn note_delivery(thread: Pid, signal: i32) {
    // SAFETY: the `siginfo` of a signal that `kill` has sent has its sender's id.
    let is_from_outside =
        |info: libc::siginfo_t| info.si_code == libc::SI_USER && unsafe { info.si_pid() } == 0;
    let has_one_id = |status: String| {
        processes::status_field(&status, "NSpid").is_some_and(|ids| ids.split_whitespace().count() == 1)
    };
    if is_stop_request(signal)
        && ptrace::getsiginfo(thread).is_ok_and(is_from_outside)
        && processes::read(thread, "status").is_some_and(has_one_id)
    {
        WAS_DELIVERED.set(true);
    }
}

#[derive(Default)]
pub struct Sigterms {
    from_host: Option<HostSignals>,
    sent: Counters,
    handled: Counters,
    /// When one of the host's [`STOP_REQUESTS`] was last noticed, unless the store has survived it.
    last_asked: Option<Instant>,
    has_survived: bool,
}

impl Sigterms {
    /// Covers init and all that it starts later. Counts nothing without root, or without tracepoints.
    pub fn new(cgroup: Option<u64>) -> Sigterms {
        if let Ok(from_host) = HostSignals::new(cgroup) {
            return Sigterms { from_host: Some(from_host), ..Sigterms::default() };
        }
        let count = |name, filter| Counters::open([(name, filter)]).unwrap_or_default();
        let is_sigterm = format!("sig == {}", libc::SIGTERM);
        let is_handled = format!("{is_sigterm} && sa_handler > {}", libc::SIG_IGN);
        let sent = count("signal/signal_generate", is_sigterm);
        let handled =
            if sent.is_empty() { Counters::default() } else { count("signal/signal_deliver", is_handled) };
        Sigterms { sent, handled, ..Sigterms::default() }
    }

    pub fn reset(&mut self) {
        self.from_host.iter().for_each(HostSignals::reset);
        WAS_DELIVERED.set(false);
        self.sent.reset();
        self.handled.reset();
        (self.last_asked, self.has_survived) = (None, false);
    }

    /// Call it at each poll of a store that runs, and serves on `port`.
    pub fn look(&mut self, port: u16) {
        for signal in STOP_REQUESTS {
            if WAS_DELIVERED.take() || self.has_seen(signal) {
                self.forget(signal);
                self.last_asked = Some(Instant::now());
            }
        }
        let is_listening = || processes::listening_on(port).is_ok_and(|server| server.is_some());
        self.has_survived |=
            self.last_asked.take_if(|at| at.elapsed() > TIME_TO_CLOSE && is_listening()).is_some();
    }

    /// What is known of a signal from outside, for a process that has ended with `status`.
    pub fn at_exit(&self, status: &ExitStatus) -> OutsideSignal {
        // A store may survive these: a SIGKILL may hit a helper, and the others may ask for a reload or a dump.
        let was_ended = [Signal::SIGKILL, Signal::SIGHUP, Signal::SIGQUIT]
            .into_iter()
            .any(|signal| is_death_by(status, signal) && self.has_seen(signal));
        let was_asked = STOP_REQUESTS.into_iter().any(|signal| self.has_seen(signal))
            || WAS_DELIVERED.get()
            || self.last_asked.is_some();
        if was_ended || was_asked || self.handled.count() > self.sent.count() {
            OutsideSignal::Seen
        } else if self.has_survived {
            OutsideSignal::Survived
        } else if self.from_host.as_ref().is_some_and(HostSignals::is_complete) {
            OutsideSignal::None
        } else {
            OutsideSignal::Unwatched
        }
    }

    /// Whether only a process of the node can have sent the SIGKILL or SIGTERM behind this `status`. A supervisor may
    /// answer the host's signal to any of its processes with one of its own.
    pub fn is_from_inside(&self, status: &ExitStatus) -> bool {
        let others = [Signal::SIGKILL, Signal::SIGHUP, Signal::SIGQUIT, Signal::SIGSTOP];
        status.is_sigkill_or_sigterm()
            && self.at_exit(status) == OutsideSignal::None
            && !others.into_iter().any(|signal| self.has_seen(signal))
            && self.from_host.as_ref().is_some_and(|from_host| !from_host.has_kill_from_kernel())
    }

    pub fn forget(&self, signal: Signal) {
        self.from_host.iter().for_each(|from_host| from_host.forget(signal));
    }

    pub fn has_seen(&self, signal: Signal) -> bool {
        self.from_host.as_ref().is_some_and(|from_host| from_host.has(signal))
    }
}

/// A shell passes a signal on as 128 plus its number.
fn is_death_by(status: &ExitStatus, signal: Signal) -> bool {
    *status == ExitStatus::Code(128 + signal as u8)
        || matches!(status, ExitStatus::Signal(name) if name == signal.as_str())
}
