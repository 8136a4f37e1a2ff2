//! A simple, independent verifier of the checker's results.
//!
//! The checker is complex, so it is not trusted. For each key it produces evidence, a legal order or a witness, and
//! this crate checks that evidence against the key's whole history. It shares no logic with the checker, and takes a
//! shortcut only where a sentence or two can show it to be sound.
//!
//! Success is a value that nothing else can construct, [`Certified`] or [`Confirmed`], and a verdict can be built
//! only from those.

#[cfg(test)]
mod case;
mod excerpt;
mod group;
mod ledger;
mod list;
mod lock;
mod log;
mod minimal;
mod order;
mod own;
mod promises;
mod queue;
mod revisions;
mod seal;
mod search;
mod stale_reads;
mod state;
mod transaction;
mod typed;
mod watch;
mod weak_reads;
mod witness;

use history::{OpId, Value};

pub use excerpt::Excerpt;
pub use ledger::{Balance, Discrepancy, Enqueues, Ledger};
pub use minimal::{minimize, needless_operation};
pub use order::{Certified, Replay, confirm_order};
pub use revisions::{confirm_revisions, forget_revisions};
pub use seal::{Seal, Sealer};
pub use search::MEMORY;
pub use stale_reads::{Marked, illegal_stale_read};
pub use witness::{Confirmed, as_write, confirm_witness};

/// Why some evidence proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the order names operation {0}, and the key has fewer than that")]
    OutOfRange(u32),
    #[error("{0} is used twice")]
    Repeated(OpId),
    #[error("the order leaves out {0}, which was acknowledged")]
    Omitted(OpId),
    #[error("the order holds {0}, which failed")]
    Failed(OpId),
    #[error("the order puts {0} after an operation that it precedes")]
    TooLate(OpId),
    #[error("the model does not allow {0} where the order puts it")]
    Disallowed(OpId),
    #[error("an at-least-once queue is confirmed by counting, and takes no order")]
    Ordered,
    #[error("{0} delivered a value that nobody had enqueued, or enqueued one that was lost")]
    Unaccounted(OpId),
    #[error("the witness's {0} is not in the key's history as shown")]
    Altered(OpId),
    #[error("the witness is legal")]
    Legal,
    #[error("the witness is not closed: operations that it leaves out would make it legal")]
    Open,
    #[error("the witness is not closed: it saw {0} and leaves out every write of it")]
    Unwritten(Value),
    #[error("{0} was written twice, and the model needs unique values")]
    NotUnique(Value),
    #[error("the search for a legal order of the witness ran out of time or memory")]
    TooHard,
    #[error("{0} is not a well-formed operation of the model")]
    Malformed(OpId),
    #[error("{0}")]
    Unproved(String),
    /// A mistake in the file of a team's own model.
    #[error("{0}")]
    BrokenModel(String),
}
