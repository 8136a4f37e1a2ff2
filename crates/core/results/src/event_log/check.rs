//! One run of one of the plan's check commands.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckEvent {
    pub name: String,
    /// Whether the load had ended.
    #[serde(default)]
    pub is_final: bool,
    pub ending: CheckEnding,
    /// The end of what the command printed, or why it could not be launched.
    #[serde(default)]
    pub output: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CheckEnding {
    /// As in a shell, 126 and 127 mean that a program could not be started, and 128 + n that signal n ended it. The sandbox
    /// exits with 70 if it fails itself.
    Exited(u8),
    NotLaunched,
    TimedOut,
    /// The command did not succeed, and the nemesis stood still meanwhile, as the command or the store may have too.
    Stalled,
}

impl CheckEnding {
    pub const PASSED: CheckEnding = CheckEnding::Exited(0);

    /// Whether the command ran to its end, and said no.
    pub fn is_failure(self) -> bool {
        matches!(self, CheckEnding::Exited(1..=69 | 71..=125 | 193..))
    }
}
