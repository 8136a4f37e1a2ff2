//! A batch: the episodes between two recovery windows.
//!
//! Episodes on different shards may run side by side. The store is healthy as a whole only between batches, so all that
//! concerns the whole store is derived from them: which recoveries are judged, which time is free of faults, and what a
//! saved schedule runs as one script. Most stores have one shard, and then each batch is one episode.

use history::Time;

use crate::journal::{Ending, Episode, Journal};

/// At least one episode, in the order in which they began.
#[derive(Clone, Copy)]
pub struct Batch<'a>(&'a [Episode]);

impl Journal {
    pub fn batches(&self) -> impl DoubleEndedIterator<Item = Batch<'_>> + Clone {
        self.episodes.chunk_by(|_, next| next.joins_batch).map(Batch)
    }

    /// How many episodes come before the last batch. Only that batch is still rewritten, or can be voided.
    pub fn settled_episodes(&self) -> usize {
        self.episodes.iter().rposition(|episode| !episode.joins_batch).unwrap_or(0)
    }
}

impl<'a> Batch<'a> {
    pub fn episodes(self) -> &'a [Episode] {
        self.0
    }

    pub fn began(self) -> Time {
        self.0[0].began
    }

    /// The episode that ended last, whose ending is that of the whole store. One that has not ended is last.
    pub fn last_to_end(self) -> &'a Episode {
        let order =
            |episode: &&Episode| (episode.ending.is_none(), episode.ended().map_or(i64::MAX, |at| at.0));
        self.0.iter().max_by_key(order).expect("a batch has an episode")
    }

    /// Whether the whole store must serve before the next batch, for these episodes to count.
    pub fn owes_a_window(self) -> bool {
        self.0.iter().any(|episode| matches!(episode.ending, Some(Ending::Recovered(_) | Ending::Retried(_))))
    }

    /// The last episode to begin by `time`, and those that had not ended when it began.
    pub(super) fn latest(self, time: Time) -> impl Iterator<Item = &'a Episode> {
        let begun = &self.0[..self.0.partition_point(|episode| episode.began.0 <= time.0)];
        let since = begun.last().map_or(time, |last| last.began);
        begun.iter().filter(move |episode| episode.ended().is_none_or(|at| at.0 >= since.0))
    }
}
