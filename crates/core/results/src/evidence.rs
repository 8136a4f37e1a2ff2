//! The result of one probe.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// What a probe saw.
#[must_use]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// Whether the effect was seen. That a command succeeded is never enough.
    pub confirmed: bool,
    /// What was seen, or what was seen instead, for people. No decision may depend on it.
    pub detail: String,
    #[serde(default)]
    pub circumstances: BTreeSet<Circumstance>,
}

/// A finding of a probe that the nemesis acts on, beside whether the effect was seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Circumstance {
    /// A kill found the store dead.
    NothingToKill,
    /// A bit flip, a truncation or a lost write found no file to damage, as after a wipe.
    NothingToDamage,
    /// The store could not show the effect, since it has exited by itself.
    StoreExited,
    /// No thread can be seen to read the clock, since the store waits for its slow disk.
    WaitsForDisk,
    /// An operator's command inside the node has yet to end.
    CommandIsRunning,
    /// Injecting read errors ended a stalled sync. That empties the kernel's cache, for which no sync may be held.
    EndedStalledSync,
    /// A heal found that the store had stopped during the fault, and started it again.
    StoppedDuringFault,
}

impl Evidence {
    pub fn new(confirmed: bool, detail: impl Into<String>) -> Evidence {
        Evidence { confirmed, detail: detail.into(), circumstances: BTreeSet::new() }
    }

    pub fn confirmed(detail: impl Into<String>) -> Evidence {
        Evidence::new(true, detail)
    }

    pub fn unconfirmed(detail: impl Into<String>) -> Evidence {
        Evidence::new(false, detail)
    }

    pub fn with(mut self, circumstance: Circumstance) -> Evidence {
        self.circumstances.insert(circumstance);
        self
    }

    pub fn has(&self, circumstance: Circumstance) -> bool {
        self.circumstances.contains(&circumstance)
    }
}
