//! The names of the ways in which a store breaks its promise.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What a violation looks like from outside. It is a diagnosis for people: the proof is the witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// An acknowledged write, append or enqueue is gone, and did not come back.
    LostWrite,
    /// A read returned a state that had already been replaced.
    StaleRead,
    /// A value that nobody wrote.
    CorruptValue,
    /// A value whose only write was reported as failed.
    AbortedRead,
    /// A value that was seen before its write began.
    FutureRead,
    /// A `cas` swapped although the value that it expected was gone.
    LostUpdate,
    /// A `cas` was refused although the value that it expected was there.
    FalseRefusal,
    /// One write took effect twice, or one value was delivered twice.
    Duplicate,
    /// Values came out in an order that contradicts how they went in, or how others saw them.
    Reordered,
    /// A queue answered that it was empty while it held something.
    FalseEmpty,
}

impl Kind {
    /// As in results.
    pub fn name(self) -> &'static str {
        match self {
            Kind::LostWrite => "lost-write",
            Kind::StaleRead => "stale-read",
            Kind::CorruptValue => "corrupt-value",
            Kind::AbortedRead => "aborted-read",
            Kind::FutureRead => "future-read",
            Kind::LostUpdate => "lost-update",
            Kind::FalseRefusal => "false-refusal",
            Kind::Duplicate => "duplicate",
            Kind::Reordered => "reordered",
            Kind::FalseEmpty => "false-empty",
        }
    }

    /// Completes a sentence such as "3 keys …".
    pub fn deed(self) -> &'static str {
        match self {
            Kind::LostWrite => "lost an acknowledged write",
            Kind::StaleRead => "served a stale read",
            Kind::CorruptValue => "returned a value that nobody wrote",
            Kind::AbortedRead => "returned a value whose write had failed",
            Kind::FutureRead => "returned a value before it was written",
            Kind::LostUpdate => "swapped a value that was no longer there",
            Kind::FalseRefusal => "refused a swap that should have succeeded",
            Kind::Duplicate => "duplicated a value",
            Kind::Reordered => "reordered values",
            Kind::FalseEmpty => "answered empty while holding a value",
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
