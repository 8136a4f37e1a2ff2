//! An exit of a store's process that the tester did not cause.

use std::fmt;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde::{Deserialize, Serialize};

/// A first process that ends this soon after its server is a wrapper, and the two exits are one crash.
pub const WRAPPER_DELAY: Duration = Duration::from_secs(1);
/// A store that has not stopped this long after SIGTERM is killed, as by a service manager.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exit {
    /// A random id, so that pollers count each exit once, even if its node is recreated.
    pub id: u64,
    pub status: ExitStatus,
    /// The time since the exit.
    pub age: Duration,
    /// The time to the exit from the node's last power loss, or from its creation if that was later.
    #[serde(default)]
    pub uptime: Duration,
    /// Whether a request of the store's got an injected `EIO` between its start and this exit.
    pub had_io_error: bool,
    /// Whether the tester had sent the store SIGTERM.
    pub was_terminating: bool,
    /// Whether the store had been sent a SIGTERM from outside its node since its start.
    #[serde(default)]
    pub had_outside_sigterm: bool,
    /// Whether this is a supervised server that then stopped in good order, or that a SIGKILL from outside ended.
    /// That is no crash, but may have lost data.
    #[serde(default)]
    pub is_orderly_stop: bool,
    /// What the process may just have met that Linux rules out, and that a correct store may stop at.
    #[serde(default)]
    pub doubt: Option<String>,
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

impl Exit {
    pub(crate) fn earlier_by(self, delay: Duration) -> Exit {
        Exit { age: self.age + delay, uptime: self.uptime.saturating_sub(delay), ..self }
    }
}

impl ExitStatus {
    /// Whether the cause is an invalid memory access or division, which is never a deliberate exit.
    pub fn is_hardware_exception(&self) -> bool {
        self.is_any_of(&[Signal::SIGSEGV, Signal::SIGFPE])
    }

    /// Whether the process succeeded, or was told to stop.
    pub(crate) fn is_orderly(&self) -> bool {
        use Signal::{SIGHUP, SIGINT, SIGKILL, SIGQUIT, SIGTERM};
        *self == ExitStatus::Code(0) || self.is_any_of(&[SIGHUP, SIGINT, SIGKILL, SIGQUIT, SIGTERM])
    }

    /// A shell, or a JVM, passes a signal on as 128 plus its number.
    pub(crate) fn is_any_of(&self, signals: &[Signal]) -> bool {
        signals.iter().any(|&signal| match self {
            ExitStatus::Code(code) => i32::from(*code) == 128 + signal as i32,
            ExitStatus::Signal(name) => name == signal.as_str(),
            ExitStatus::OverMemory { .. } | ExitStatus::Unknown => false,
        })
    }
}

impl fmt::Display for ExitStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ExitStatus::Code(code) => write!(f, "exit code {code}"),
            ExitStatus::Signal(name) => f.write_str(name),
            ExitStatus::Unknown => f.write_str(results::UNKNOWN_STATUS),
            ExitStatus::OverMemory { limit_bytes } => {
                write!(f, "SIGKILL for using over {} MiB of memory (store.limits.memory)", limit_bytes >> 20)
            }
        }
    }
}
