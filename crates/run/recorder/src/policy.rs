//! The replication policy: number of copies, quorum, placement and commit interval.

use std::time::Duration;

use coordination::Role;
use record::StreamId;
use serde::{Deserialize, Serialize};

/// The replication policy, which all writers of a run and its stream manager share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// How many recorders are sent each frame.
    pub copies: usize,
    /// How many of them must have synced it before it is acknowledged.
    pub quorum: usize,
    /// The least time between two commits. Longer costs less CPU, and holds each request back more.
    pub commit_interval: Duration,
    /// How long entries that nobody waits for may stay buffered, in order to share a commit.
    pub linger: Duration,
    /// Whether copies must be on different machines: always, unless the run has only one.
    pub spread: bool,
}

impl Default for Policy {
    fn default() -> Policy {
        let (commit_interval, linger) = (Duration::from_millis(2), Duration::from_millis(20));
        Policy { copies: 2, quorum: 2, commit_interval, linger, spread: true }
    }
}

impl Policy {
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let Policy { copies, quorum, .. } = *self;
        anyhow::ensure!((1..=copies).contains(&quorum), "set the quorum between 1 and copies ({copies})");
        Ok(())
    }

    /// Whether a copy on `recorder` would fail independently of the copies on `others`.
    pub(crate) fn is_apart<'a>(&self, recorder: &Role, others: impl IntoIterator<Item = &'a Role>) -> bool {
        let together =
            |other: &Role| other.name == recorder.name || (self.spread && other.machine == recorder.machine);
        !others.into_iter().any(together)
    }

    /// The first of `candidates` that are apart from each other, up to `copies` of them.
    pub(crate) fn pick<'a>(&self, candidates: impl IntoIterator<Item = &'a Role>) -> Vec<Role> {
        let mut picked = Vec::new();
        for candidate in candidates {
            if picked.len() < self.copies && self.is_apart(candidate, &picked) {
                picked.push(candidate.clone());
            }
        }
        picked
    }

    /// Gives each stream its own order of preference, so that streams share the recorders evenly.
    pub(crate) fn rotate<T>(&self, stream: StreamId, recorders: &mut [T]) {
        if let Some(turn) = (stream.0 as usize * self.copies).checked_rem(recorders.len()) {
            recorders.rotate_left(turn);
        }
    }
}
