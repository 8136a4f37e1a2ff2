//! The restores of a run. Each is written before it begins and again when it ends, since an episode's own entry may lack
//! the steps of a nemesis that was lost.

use history::{Restore, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreLog {
    /// Those after which every node had an empty disk, and the restore command as its next.
    pub finished: Vec<Restore>,
    /// One that has begun, and whose `until` means nothing yet.
    pub unfinished: Option<Restore>,
    /// The `from` of each restore before which the drivers had read every old key.
    #[serde(default)]
    pub fully_read: Vec<Time>,
}

/// The nemesis's request that the drivers stop writing to the keys in use, since a restore is about to replace them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreNotice {
    /// Counts the notices from 1.
    pub number: usize,
    /// Whether the restore has finished, or was called off.
    pub is_over: bool,
    /// Whether the restore can't wait for reads of those keys, since it must meet another step of its script.
    pub is_urgent: bool,
}

impl RestoreLog {
    pub fn is_empty(&self) -> bool {
        *self == RestoreLog::default()
    }

    /// Keeps whichever of the two was written later.
    pub fn keep_later(&mut self, other: RestoreLog) {
        let progress = |log: &RestoreLog| (log.finished.len(), log.unfinished.is_some());
        if progress(&other) > progress(self) {
            *self = other;
        }
    }
}
