//! Checks a run's record in bounded memory, each [`Share`] of its keys independently.
//!
//! During a run, every `faultline checker` process follows the whole record and checks one share. Afterwards,
//! [`check_record`] does the same from the record's folder. Both produce an [`Analysis`](verdict::Analysis), which
//! depends only on the record and the [`CheckConfig`](verdict::CheckConfig), so a lost checker is simply run again.
//!
//! The record comes with a *watermark*: every operation that began before it has been read. Up to the watermark, a
//! `shard` certifies each of its keys incrementally (`follow`). A key for which that fails is a *suspect*, and
//! `recheck` reads the record again for a witness. Key groups are checked whole instead (`groups`), and
//! at-least-once queues by counting their messages (`at_least_once`).

mod arrivals;
mod at_least_once;
pub mod checkpoint;
mod counters;
mod disk_map;
mod finished;
mod follow;
mod groups;
mod keys;
mod later_ops;
mod live;
mod messages;
mod outcomes;
mod outstanding;
mod overwrites;
mod recheck;
mod revisions;
mod service;
mod shard;
mod spill;
mod stored_verdict;
mod traffic;

use history::Moment;
use serde::{Deserialize, Serialize};

pub use self::arrivals::{Arrivals, Batch, Frontier};
pub use self::disk_map::{DiskKey, DiskMap, Scratch};
pub use self::finished::check_record;
pub use self::live::LiveCheck;
pub use self::recheck::{DrainedQueue, Ending, Lookup, Recheck, Suspect, lost_messages};
pub use self::stored_verdict::StoredVerdict;
pub use self::traffic::Traffic;

/// One of several equal parts of a run's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub of: u32,
}

/// The name of one share's evidence file in a result's folder.
pub fn evidence_file(share: u32) -> String {
    format!("share-{share}.bin")
}

impl Share {
    /// Which of `of` shares has `key`. Keys are assigned round-robin, since the lowest numbers are the hottest.
    fn index_of(key: u64, of: u32) -> u32 {
        (key % u64::from(of)) as u32
    }

    pub fn has(self, key: u64) -> bool {
        Share::index_of(key, self.of) == self.index
    }

    /// How many of the share's keys come before `key`.
    fn place_of(self, key: u64) -> u64 {
        key / u64::from(self.of)
    }

    fn key_at(self, place: u64) -> u64 {
        place * u64::from(self.of) + u64::from(self.index)
    }
}

/// A moment in 64 bits, which is half the size, for state that is kept for each of millions of keys. A run's times
/// are far from the limits.
pub(crate) fn nanos(moment: Moment) -> i64 {
    moment.0.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
