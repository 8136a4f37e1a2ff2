//! The kinds of anomaly that a violation can show.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The kind of a violation. It is a diagnosis for people: the proof is the witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Anomaly {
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
    /// A lock's token was granted twice, or after a greater one.
    TokenOrder,
    /// A lock's token was accepted after its lease had ended.
    StaleToken,
    /// A lease ended before its time with no release, or a value expired before its time.
    EarlyExpiry,
    /// A `cas` swapped although the value that it expected was gone.
    LostUpdate,
    /// A `cas` was refused although the value that it expected was there.
    FalseRefusal,
    /// One write took effect twice, or one value was delivered twice.
    Duplicate,
    /// Values came out in an order that contradicts how they went in, or how others saw them.
    Reordered,
    /// A cycle of write-write dependencies between transactions.
    #[serde(rename = "G0")]
    G0,
    /// A transaction read a value that an aborted transaction wrote.
    #[serde(rename = "G1a")]
    G1a,
    /// A transaction read part of another's writes to a key.
    #[serde(rename = "G1b")]
    G1b,
    /// A cycle of write-read and write-write dependencies.
    #[serde(rename = "G1c")]
    G1c,
    /// A cycle with one anti-dependency.
    #[serde(rename = "G-single")]
    GSingle,
    /// A cycle with several anti-dependencies, no two of them in a row.
    #[serde(rename = "G-nonadjacent")]
    GNonadjacent,
    /// A cycle with two anti-dependencies in a row.
    #[serde(rename = "G2-item")]
    G2Item,
    /// As `G2-item`, with an anti-dependency from a key that a range read did not return.
    #[serde(rename = "G2")]
    G2,
    /// Two transactions that wrote one key must have overlapped, which snapshot isolation forbids.
    #[serde(rename = "G-SIa")]
    GSia,
    /// `G0` with real time among its dependencies.
    #[serde(rename = "G0-realtime")]
    G0Realtime,
    /// `G1c` with real time among its dependencies.
    #[serde(rename = "G1c-realtime")]
    G1cRealtime,
    /// `G-single` with real time among its dependencies.
    #[serde(rename = "G-single-realtime")]
    GSingleRealtime,
    /// `G-nonadjacent` with real time among its dependencies.
    #[serde(rename = "G-nonadjacent-realtime")]
    GNonadjacentRealtime,
    /// `G2-item` with real time among its dependencies.
    #[serde(rename = "G2-item-realtime")]
    G2ItemRealtime,
    /// `G2` with real time among its dependencies.
    #[serde(rename = "G2-realtime")]
    G2Realtime,
    /// `G-SIa` with real time among its dependencies.
    #[serde(rename = "G-SIa-realtime")]
    GSiaRealtime,
    /// A transaction's read contradicts its own other steps.
    Internal,
    /// Two reads of a list, neither of which is a prefix of the other.
    IncompatibleOrder,
    /// A queue answered that it was empty while it held something.
    FalseEmpty,
    /// A revision was below that of an operation which had already ended.
    RevisionRegression,
    /// One revision was given to two states of a key, or two revisions to one.
    RevisionConflict,
    /// A read showed an older state than its session had already written or read.
    SessionRegression,
    /// Two values at one offset of a log.
    OffsetConflict,
    /// A poll passed over a message that is in the log.
    SkippedMessage,
    /// A committed offset that nobody committed.
    CorruptCommit,
    /// An acknowledged commit of an offset is gone.
    LostCommit,
    /// Only some of a transaction's messages are in the log.
    FracturedTransaction,
    /// A watch passed over a revision that has an event for it.
    MissedEvent,
    /// A response of a watch has only some of a revision's events.
    PartialRevision,
    /// A progress notice is ahead of an event that was not sent.
    FalseProgress,
    /// A progress notice is behind the watch's position.
    StaleProgress,
    /// An event of a key that the watch did not ask for.
    UnrequestedEvent,
    /// A reply that a team's own model allows in no order of the operations.
    IllegalReply,
    /// `G0` with a session's order among its dependencies.
    #[serde(rename = "G0-process")]
    G0Process,
    /// `G1c` with a session's order among its dependencies.
    #[serde(rename = "G1c-process")]
    G1cProcess,
    /// `G-single` with a session's order among its dependencies.
    #[serde(rename = "G-single-process")]
    GSingleProcess,
    /// `G-nonadjacent` with a session's order among its dependencies.
    #[serde(rename = "G-nonadjacent-process")]
    GNonadjacentProcess,
    /// `G2-item` with a session's order among its dependencies.
    #[serde(rename = "G2-item-process")]
    G2ItemProcess,
    /// `G2` with a session's order among its dependencies.
    #[serde(rename = "G2-process")]
    G2Process,
    /// `G-SIa` with a session's order among its dependencies.
    #[serde(rename = "G-SIa-process")]
    GSiaProcess,
    /// A count or a balance that no choice among the writes gives.
    WrongSum,
    /// Two reads of a bank with different totals.
    WrongTotal,
    /// A negative balance, in a bank that allows none.
    NegativeBalance,
    /// Replicas that still differed when they should have converged.
    Divergence,
    /// A value that was read after it should have expired.
    LateExpiry,
}

impl Anomaly {
    /// Whether a witness of this kind may be legal with other times.
    pub fn depends_on_time(self) -> bool {
        !matches!(self, Anomaly::CorruptValue | Anomaly::AbortedRead)
    }

    /// Whether the anomaly is in the revisions that a register returned, and not in its values.
    pub fn is_of_revisions(self) -> bool {
        matches!(self, Anomaly::RevisionRegression | Anomaly::RevisionConflict)
    }

    /// The anomaly's name in results.
    pub fn name(self) -> &'static str {
        match self {
            Anomaly::LostWrite => "lost-write",
            Anomaly::StaleRead => "stale-read",
            Anomaly::CorruptValue => "corrupt-value",
            Anomaly::AbortedRead => "aborted-read",
            Anomaly::FutureRead => "future-read",
            Anomaly::TokenOrder => "token-order",
            Anomaly::StaleToken => "stale-token",
            Anomaly::EarlyExpiry => "early-expiry",
            Anomaly::LostUpdate => "lost-update",
            Anomaly::FalseRefusal => "false-refusal",
            Anomaly::Duplicate => "duplicate",
            Anomaly::Reordered => "reordered",
            Anomaly::G0 => "G0",
            Anomaly::G1a => "G1a",
            Anomaly::G1b => "G1b",
            Anomaly::G1c => "G1c",
            Anomaly::GSingle => "G-single",
            Anomaly::GNonadjacent => "G-nonadjacent",
            Anomaly::G2Item => "G2-item",
            Anomaly::G2 => "G2",
            Anomaly::GSia => "G-SIa",
            Anomaly::G0Realtime => "G0-realtime",
            Anomaly::G1cRealtime => "G1c-realtime",
            Anomaly::GSingleRealtime => "G-single-realtime",
            Anomaly::GNonadjacentRealtime => "G-nonadjacent-realtime",
            Anomaly::G2ItemRealtime => "G2-item-realtime",
            Anomaly::G2Realtime => "G2-realtime",
            Anomaly::GSiaRealtime => "G-SIa-realtime",
            Anomaly::G0Process => "G0-process",
            Anomaly::G1cProcess => "G1c-process",
            Anomaly::GSingleProcess => "G-single-process",
            Anomaly::GNonadjacentProcess => "G-nonadjacent-process",
            Anomaly::G2ItemProcess => "G2-item-process",
            Anomaly::G2Process => "G2-process",
            Anomaly::GSiaProcess => "G-SIa-process",
            Anomaly::Internal => "internal",
            Anomaly::IncompatibleOrder => "incompatible-order",
            Anomaly::FalseEmpty => "false-empty",
            Anomaly::RevisionRegression => "revision-regression",
            Anomaly::SessionRegression => "session-regression",
            Anomaly::OffsetConflict => "offset-conflict",
            Anomaly::SkippedMessage => "skipped-message",
            Anomaly::CorruptCommit => "corrupt-commit",
            Anomaly::LostCommit => "lost-commit",
            Anomaly::FracturedTransaction => "fractured-transaction",
            Anomaly::MissedEvent => "missed-event",
            Anomaly::PartialRevision => "partial-revision",
            Anomaly::FalseProgress => "false-progress",
            Anomaly::StaleProgress => "stale-progress",
            Anomaly::UnrequestedEvent => "unrequested-event",
            Anomaly::IllegalReply => "illegal-reply",
            Anomaly::RevisionConflict => "revision-conflict",
            Anomaly::WrongSum => "wrong-sum",
            Anomaly::WrongTotal => "wrong-total",
            Anomaly::NegativeBalance => "negative-balance",
            Anomaly::Divergence => "divergence",
            Anomaly::LateExpiry => "late-expiry",
        }
    }

    /// Completes a sentence such as "3 keys …".
    pub fn phrase(self) -> &'static str {
        match self {
            Anomaly::LostWrite => "lost an acknowledged write",
            Anomaly::StaleRead => "served a stale read",
            Anomaly::CorruptValue => "returned a value that nobody wrote",
            Anomaly::AbortedRead => "returned a value whose write had failed",
            Anomaly::FutureRead => "returned a value before it was written",
            Anomaly::TokenOrder => "granted fencing tokens out of order",
            Anomaly::StaleToken => "accepted a token whose lease had ended",
            Anomaly::EarlyExpiry => "ended a lease or a ttl early",
            Anomaly::LostUpdate => "swapped a value that was no longer there",
            Anomaly::FalseRefusal => "refused a swap that should have succeeded",
            Anomaly::Duplicate => "duplicated a value",
            Anomaly::Reordered => "reordered values",
            Anomaly::G0 => "had a write cycle (G0)",
            Anomaly::G1a => "had an aborted read (G1a)",
            Anomaly::G1b => "had an intermediate read (G1b)",
            Anomaly::G1c => "had circular information flow (G1c)",
            Anomaly::GSingle => "had read skew (G-single)",
            Anomaly::GNonadjacent => "had a long fork (G-nonadjacent)",
            Anomaly::G2Item => "had write skew (G2-item)",
            Anomaly::G2 => "had write skew on a range (G2)",
            Anomaly::GSia => "committed concurrent writes of one key (G-SIa)",
            Anomaly::G0Realtime => "ordered writes against real time (G0-realtime)",
            Anomaly::G1cRealtime => "ordered writes and reads against real time (G1c-realtime)",
            Anomaly::GSingleRealtime => "served a stale read or lost a write (G-single-realtime)",
            Anomaly::GNonadjacentRealtime => "had a long fork against real time (G-nonadjacent-realtime)",
            Anomaly::G2ItemRealtime => "had write skew against real time (G2-item-realtime)",
            Anomaly::G2Realtime => "had write skew on a range against real time (G2-realtime)",
            Anomaly::GSiaRealtime => "committed concurrent writes of one key, by real time (G-SIa-realtime)",
            Anomaly::G0Process => "ordered writes against a session's order (G0-process)",
            Anomaly::G1cProcess => "ordered writes and reads against a session's order (G1c-process)",
            Anomaly::GSingleProcess => "served a session a stale read (G-single-process)",
            Anomaly::GNonadjacentProcess => {
                "had a long fork against a session's order (G-nonadjacent-process)"
            }
            Anomaly::G2ItemProcess => "had write skew against a session's order (G2-item-process)",
            Anomaly::G2Process => "had write skew on a range against a session's order (G2-process)",
            Anomaly::GSiaProcess => "committed writes of one key against a session's order (G-SIa-process)",
            Anomaly::Internal => "had a transaction that contradicted itself",
            Anomaly::IncompatibleOrder => "returned two lists that can't both be right",
            Anomaly::FalseEmpty => "answered empty while holding a value",
            Anomaly::RevisionRegression => "returned revisions out of order",
            Anomaly::RevisionConflict => "returned revisions that conflict",
            Anomaly::SessionRegression => "served a read that went back within its session",
            Anomaly::OffsetConflict => "held two values at one offset",
            Anomaly::SkippedMessage => "skipped a message",
            Anomaly::CorruptCommit => "returned an offset that nobody committed",
            Anomaly::LostCommit => "lost a committed offset",
            Anomaly::FracturedTransaction => "applied part of a transaction",
            Anomaly::MissedEvent => "left an event out of a watch",
            Anomaly::PartialRevision => "delivered only part of a revision",
            Anomaly::FalseProgress => "sent a progress notice ahead of its events",
            Anomaly::StaleProgress => "sent a progress notice behind its watch",
            Anomaly::UnrequestedEvent => "delivered an event outside the watched range",
            Anomaly::IllegalReply => "gave a reply that the model does not allow",
            Anomaly::WrongSum => "returned a sum that the writes can't give",
            Anomaly::WrongTotal => "changed the total of the balances",
            Anomaly::NegativeBalance => "had a negative balance",
            Anomaly::Divergence => "did not converge",
            Anomaly::LateExpiry => "kept a value after its expiry",
        }
    }
}

impl fmt::Display for Anomaly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
