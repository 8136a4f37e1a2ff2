//! One run of one of the plan's check commands.

use serde::{Deserialize, Serialize};

/// It is durable before the command is launched, so an ending that is lost leaves a trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckStart {
    pub name: String,
    /// Unique within the segment.
    pub id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckEvent {
    pub name: String,
    /// That of its [`CheckStart`].
    #[serde(default)]
    pub id: u64,
    /// Whether the nemesis that ran the command was lost, and a successor has this from that one's agent.
    #[serde(default)]
    pub is_inherited: bool,
    /// Whether the nemesis stood still meanwhile, as the command or the store may have too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_stalled: bool,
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
    /// The command gave no answer, and the nemesis stood still meanwhile.
    Stalled,
    /// The command was killed before it had an answer, at the load's end, in an outage or with its nemesis.
    Cancelled,
}

impl CheckEnding {
    pub const PASSED: CheckEnding = CheckEnding::Exited(0);

    /// Whether the command ran to its end, and said no.
    pub fn is_failure(self) -> bool {
        matches!(self, CheckEnding::Exited(1..=69 | 71..=125 | 193..))
    }
}
