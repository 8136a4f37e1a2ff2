//! Checking each register's revisions as its operations arrive, with about one operation of memory a key.
//!
//! Every rule is about two operations. The verifier applies the rules to each key's arrivals and its recent operations, and
//! says which of them can then be forgotten. The checker is asked only for the witness.

use history::{KeyHistory, Model, Moment, Op};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::KeyVerdict;

/// One packed operation, and its entry in the map.
const BYTES_A_KEY: usize = 128;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Revisions {
    /// For each key, the operations that a later one may conflict with, packed.
    recent: FxHashMap<u64, Box<[u8]>>,
    /// Keys whose revisions the verifier has rejected.
    rejected: FxHashSet<u64>,
    window: Vec<Op>,
}

impl Revisions {
    /// Takes in the operations of `key` that began since the last watermark and before this one. Returns the verdict
    /// for the first violation among its revisions.
    pub fn extend<'a>(
        &mut self,
        key: u64,
        ops: impl Iterator<Item = &'a Op>,
        watermark: Moment,
        limits: &checker::Limits,
    ) -> Option<KeyVerdict> {
        self.window.clear();
        self.window.extend(ops.filter(|op| op.revisions.is_some()).cloned());
        if self.window.is_empty() || self.rejected.contains(&key) {
            return None;
        }
        if let Some(packed) = self.recent.remove(&key) {
            self.window
                .extend(postcard::from_bytes::<Vec<Op>>(&packed).expect("it was packed from operations"));
        }
        if verifier::confirm_revisions(&self.window).is_err() {
            self.rejected.insert(key);
            let (history, check_result) = (register(&self.window), checker::check_revisions(&self.window)?);
            return Some(KeyVerdict::verify_in_window(history, limits.time, check_result))
                .filter(|key_verdict| matches!(key_verdict, KeyVerdict::Violated { .. }));
        }
        verifier::forget_revisions(&mut self.window, watermark);
        // A copy, since a vector that is shrunk in place fragments the heap.
        self.recent
            .insert(key, postcard::to_stdvec(&self.window).expect("any operation can be packed")[..].into());
        None
    }

    /// About how many bytes this takes.
    pub fn footprint(&self) -> usize {
        self.recent.len() * BYTES_A_KEY
    }

    /// Gives up what is kept for `key`, until it is [inserted](Self::insert) again.
    pub fn remove(&mut self, key: u64) -> Option<Box<[u8]>> {
        self.recent.remove(&key)
    }

    pub fn insert(&mut self, key: u64, recent: Option<Box<[u8]>>) {
        self.recent.extend(recent.map(|recent| (key, recent)));
    }

    /// The keys that can't pass, even with a legal order.
    pub fn into_rejected(self) -> impl Iterator<Item = u64> {
        self.rejected.into_iter()
    }
}

fn register(ops: &[Op]) -> KeyHistory<'_> {
    KeyHistory { model: Model::Register, drained: false, ops }
}
