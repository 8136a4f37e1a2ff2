//! Tells whether a process outside the node has sent the store a signal that may be why it stopped or ended.
//!
//! Linux tells neither a parent nor a tracer who sent a signal that `sigwait` or a `signalfd` takes. Only [`HostSignals`]
//! sees every signal, and that takes root and BPF. Without it init guesses nothing: it says that the sender is
//! [unknown](OutsideSignal::Unknown), and the verdict then blames nobody.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{self, SIGHUP, SIGINT, SIGKILL, SIGQUIT, SIGSTOP, SIGTERM, SIGUSR1, SIGUSR2};
use results::{ExitStatus, OutsideSignal};

use super::host_signals::HostSignals;
use super::processes;

const STOP_REQUESTS: [Signal; 2] = [SIGTERM, SIGINT];
/// A store may survive each of these, or end by it. One may ask for a reload or a dump, or hit only a helper.
const DISTURBANCES: [Signal; 6] = [SIGHUP, SIGQUIT, SIGKILL, SIGSTOP, SIGUSR1, SIGUSR2];
/// A store that still listens this long after a request to stop may not be obeying it.
const TIME_TO_CLOSE: Duration = Duration::from_secs(2);

/// What is known since the store was last started.
#[derive(Default)]
pub struct OutsideSignals {
    from_host: Option<HostSignals>,
    /// When one of the host's [`STOP_REQUESTS`] was last noticed, unless the store has survived it.
    last_asked: Option<Instant>,
    has_survived: bool,
}

/// Whether this process may watch the senders of signals, and otherwise the remedy.
pub fn check_signal_watch() -> Result<(), String> {
    let remedy =
        |error| format!("cannot load a BPF program ({error}): run as root, on a host that allows BPF");
    HostSignals::new(None).map(drop).map_err(remedy)
}

impl OutsideSignals {
    /// Covers all that init starts later. `cgroup` is the id of the store's, if it has one.
    pub fn watch(cgroup: Option<u64>) -> OutsideSignals {
        OutsideSignals { from_host: HostSignals::new(cgroup).ok(), ..OutsideSignals::default() }
    }

    pub fn reset(&mut self) {
        self.from_host.iter().for_each(HostSignals::reset);
        (self.last_asked, self.has_survived) = (None, false);
    }

    /// Whether a signal that has not been [seen](Self::has_seen) was not sent.
    pub fn are_all_seen(&self) -> bool {
        self.from_host.as_ref().is_some_and(HostSignals::is_complete)
    }

    /// Call it at each poll of a store that runs, and serves on `port`.
    pub fn look(&mut self, port: u16) {
        for signal in STOP_REQUESTS {
            if self.has_seen(signal) {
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
        let disturbances = || DISTURBANCES.into_iter().filter(|&signal| self.has_seen(signal));
        let was_ended = status.is_orderly() && disturbances().any(|signal| is_death_by(status, signal));
        let was_asked =
            STOP_REQUESTS.into_iter().any(|signal| self.has_seen(signal)) || self.last_asked.is_some();
        if was_ended || was_asked {
            OutsideSignal::Seen
        } else if !self.are_all_seen() {
            OutsideSignal::Unknown
        } else if disturbances().next().is_some() {
            OutsideSignal::Other
        } else if self.has_survived {
            OutsideSignal::Survived
        } else {
            OutsideSignal::None
        }
    }

    /// Whether only a process of the node can have sent the SIGKILL or SIGTERM behind this `status`.
    pub fn is_from_inside(&self, status: &ExitStatus) -> bool {
        status.is_sigkill_or_sigterm()
            && self.at_exit(status) == OutsideSignal::None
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
