//! What a node's init saw of an exit that the tester did not cause. Only the verdict says whose fault it was.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::DeviationKind;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exit {
    /// A random id, so that pollers count each exit once, even if its node is recreated.
    pub id: u64,
    pub status: ExitStatus,
    #[serde(default)]
    pub process: StoreProcess,
    /// The time from the exit until the node reported it.
    #[serde(default)]
    pub age: Duration,
    /// The time to the exit from the node's last power loss, or from its creation if that was later.
    #[serde(default)]
    pub uptime: Duration,
    /// The last injected `EIO` that the process may have had.
    #[serde(default)]
    pub io_error: Option<IoError>,
    /// Whether the tester had sent the store SIGTERM.
    #[serde(default)]
    pub was_terminating: bool,
    #[serde(default)]
    pub outside_signal: OutsideSignal,
    /// Whether a SIGKILL or a SIGTERM ended the process, and BPF shows that only the store can have sent it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_self_inflicted: bool,
    /// Whether the store had just held over half of its memory limit, or much of a machine that had little left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_memory_tight: bool,
    /// The node can't have read any corruption that its disk was given within this time before the exit. The maximum
    /// covers what came with a saved disk too.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub unread_damage: Duration,
    /// What the process had met that Linux rules out.
    #[serde(default)]
    pub deviation: Option<DeviationKind>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExitStatus {
    Code(u8),
    /// A signal, by name, such as `SIGABRT`.
    Signal(String),
    /// The node killed the store for using more memory than this.
    OverMemory {
        limit_bytes: u64,
    },
    /// A supervised server ended, and only its supervisor was told how.
    Unknown,
}

/// Which of a node's processes ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StoreProcess {
    /// The first, so the node is down until the tester starts it.
    #[default]
    Command,
    /// The one that listens on the store's port, under a first process that still runs.
    Server,
    /// Any other. Only its death by a crash signal is reported, since a helper may exit with an error in a healthy store.
    Helper,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IoError {
    /// The time from the delivery to the exit.
    pub age: Duration,
    /// False for a process that ran at the time, and began to listen only later. It is either a worker of the server that
    /// had the error, or a standby.
    pub is_its_own: bool,
}

/// What processes outside the node had sent the store since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OutsideSignal {
    #[default]
    None,
    /// A SIGTERM or a SIGINT, or the SIGKILL, SIGHUP or SIGQUIT that ended the process.
    Seen,
    /// As `Unknown`, but the node had seen no SIGTERM reach a handler. Only records up to version 5 have this.
    Unwatched,
    /// A SIGTERM or a SIGINT after which the store went on listening. It may have ignored that, or been slow to obey.
    Survived,
    /// A signal that need not end a store, and may: SIGHUP, SIGQUIT, SIGSTOP, SIGUSR1, SIGUSR2, or a SIGKILL of another
    /// of its processes.
    Other,
    /// Only BPF shows who sends a signal. The host does not allow it, or the node has too many tasks to watch.
    Unknown,
}

impl Exit {
    /// An exit of the node's command of which nothing else is known.
    pub fn new(id: u64, status: ExitStatus) -> Exit {
        Exit {
            id,
            status,
            process: StoreProcess::Command,
            age: Duration::ZERO,
            uptime: Duration::ZERO,
            io_error: None,
            was_terminating: false,
            outside_signal: OutsideSignal::None,
            is_self_inflicted: false,
            was_memory_tight: false,
            unread_damage: Duration::ZERO,
            deviation: None,
        }
    }

    pub fn had_io_error(&self) -> bool {
        self.io_error.is_some_and(|error| error.is_its_own)
    }

    /// Whether a process outside the node was seen to send the signal that this exit answers.
    pub fn answers_outside_signal(&self) -> bool {
        self.outside_signal == OutsideSignal::Seen && self.status.is_orderly()
    }

    /// The same, unless the store's use of memory may be why.
    pub fn was_caused_by_host(&self) -> bool {
        self.answers_outside_signal() && !self.was_memory_tight
    }

    /// Whether a supervised server stopped in good order. That is no crash, but may have lost data.
    pub fn is_orderly_stop(&self) -> bool {
        self.process == StoreProcess::Server && self.status.is_graceful()
    }
}

/// A signal's name and its number, which is the same on x86-64 and ARM64.
type Signal = (&'static str, u8);
const SIGHUP: Signal = ("SIGHUP", 1);
const SIGINT: Signal = ("SIGINT", 2);
const SIGQUIT: Signal = ("SIGQUIT", 3);
const SIGILL: Signal = ("SIGILL", 4);
const SIGABRT: Signal = ("SIGABRT", 6);
const SIGBUS: Signal = ("SIGBUS", 7);
const SIGFPE: Signal = ("SIGFPE", 8);
const SIGKILL: Signal = ("SIGKILL", 9);
const SIGSEGV: Signal = ("SIGSEGV", 11);
const SIGTERM: Signal = ("SIGTERM", 15);

impl ExitStatus {
    /// Whether the cause is an invalid memory access or division, which is never a deliberate exit.
    pub fn is_hardware_exception(&self) -> bool {
        self.is_any_of(&[SIGSEGV, SIGFPE])
    }

    /// Whether the cause is a signal that stands for a crash, and that no daemon sends to stop a process.
    pub fn is_crash_signal(&self) -> bool {
        self.is_any_of(&[SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV])
    }

    /// Whether the process succeeded, or was told to stop.
    pub fn is_orderly(&self) -> bool {
        *self == ExitStatus::Code(0) || self.is_any_of(&[SIGHUP, SIGINT, SIGKILL, SIGQUIT, SIGTERM])
    }

    /// Whether the process had no chance to stop in good order.
    pub fn is_forced(&self) -> bool {
        self.is_any_of(&[SIGKILL, SIGQUIT])
    }

    /// Whether the process stopped in good order, as it must when it is asked to.
    pub fn is_graceful(&self) -> bool {
        self.is_orderly() && !self.is_forced()
    }

    pub fn is_sigkill(&self) -> bool {
        self.is_any_of(&[SIGKILL])
    }

    /// Whether the cause is a signal that an operator or a daemon such as `earlyoom` sends.
    pub fn is_stop_signal(&self) -> bool {
        self.is_any_of(&[SIGHUP, SIGINT, SIGKILL, SIGTERM])
    }

    pub fn is_sigkill_or_sigterm(&self) -> bool {
        self.is_any_of(&[SIGKILL, SIGTERM])
    }

    /// A shell, or a JVM, passes a signal on as 128 plus its number.
    fn is_any_of(&self, signals: &[Signal]) -> bool {
        signals.iter().any(|(signal, number)| match self {
            ExitStatus::Code(code) => *code == 128 + number,
            ExitStatus::Signal(name) => name == signal,
            ExitStatus::OverMemory { .. } | ExitStatus::Unknown => false,
        })
    }
}

/// A crash's signature is made of this text, so a plan's `known_failures` depend on it.
impl fmt::Display for ExitStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ExitStatus::Code(code) => write!(f, "exit code {code}"),
            ExitStatus::Signal(name) => f.write_str(name),
            ExitStatus::Unknown => f.write_str("an unknown status"),
            ExitStatus::OverMemory { limit_bytes } => {
                write!(f, "SIGKILL for using over {} MiB of memory (store.limits.memory)", limit_bytes >> 20)
            }
        }
    }
}
