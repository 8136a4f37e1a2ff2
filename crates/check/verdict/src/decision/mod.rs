//! Verdicts, and the only way to compute one.
//!
//! No caller chooses a verdict. Each key goes into a [`Tally`], which counts it as passed or violated only when given
//! the verifier's proof. [`RunVerdict::reach`] reads the tally, adds the caller's reasons, and takes the most severe.
//! A caller can give a [`Reason`] against a pass but none for one, so a run passes only if every key is certified and
//! there is no reason.
//!
//! The fields of both types are private to this module, so the rest of the crate is a caller like any other.

mod key_set;
mod listing;
mod reason;
mod run_verdict;
mod tally;
mod violation;

use key_set::KeySet;
pub use listing::Listing;
pub use reason::{Reason, Verdict};
pub use run_verdict::RunVerdict;
pub use tally::{KeyCounts, Tally, UnknownKey};
pub use violation::Violation;
