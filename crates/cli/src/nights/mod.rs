//! What a fleet's runs and hunts came to, for `fleet runs`, `fleet report` and `run --against`.
//!
//! A night's result has megabytes, and only an agent can read the archive. So each run and hunt has a small `Digest` in its
//! team's part of etcd. The `catalog` lists the runs from the fleet's own entries, and only then looks up their digests, so a
//! run whose digest is lost is still listed, and gets another from its archive. The rest is pure: the `calendar` says which night
//! a run belongs to, `failures` what is new, known and gone, and `table` arranges them.

mod calendar;
pub mod catalog;
mod digest;
mod failures;
mod table;
#[cfg(test)]
mod tests;

pub use self::calendar::Calendar;
pub use self::digest::{
    Digest, PlaceInBatch, Setup, forget, pending_gate, record_hunt, record_run, record_submission,
};
pub use self::table::table;
