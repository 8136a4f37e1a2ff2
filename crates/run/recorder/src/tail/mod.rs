//! A checker's end of the record: every operation of the run, as soon as it is acknowledged and timed.
//!
//! A tail has no durable state. A checker that dies is replaced by one that reads the record again from its
//! beginning, and no writer ever waits for a tail.

mod fetcher;
mod merger;
mod stream;
mod urgency;

use std::sync::Arc;

use anyhow::{Context, Result};
use coordination::RoleContext;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::fetcher::Bookmarks;
use self::merger::Merger;
use crate::world::{RealWorld, World};

pub use fetcher::Fetcher;
pub use merger::Batch;
pub(crate) use stream::StreamTail;
pub use urgency::Urgency;

const BATCHES_AHEAD: usize = 8;

pub struct Tail {
    world: Arc<dyn World>,
    batches: mpsc::Receiver<Result<Option<Batch>>>,
    ended: bool,
    bookmarks: Bookmarks,
    urgency: Urgency,
    _merger: AbortOnDropHandle<()>,
}

impl Tail {
    /// Follows all streams from their beginnings, including those that are yet to be opened.
    pub fn follow(context: &RoleContext) -> Tail {
        Tail::follow_in(RealWorld::around(context))
    }

    pub(crate) fn follow_in(world: Arc<dyn World>) -> Tail {
        let (bookmarks, (sender, batches)) = (Bookmarks::default(), mpsc::channel(BATCHES_AHEAD));
        let urgency = Urgency::default();
        let merger = tokio::spawn(Merger::new(world.clone(), bookmarks.clone(), urgency.clone()).run(sender));
        Tail { world, batches, ended: false, bookmarks, urgency, _merger: AbortOnDropHandle::new(merger) }
    }

    /// `None` once the record is sealed and all of it has been given. An error means that this process
    /// is cut off, and says nothing of the record. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        if self.ended {
            return Ok(None);
        }
        let batch = self.batches.recv().await.context("the tail stopped before the record's end")??;
        self.ended = batch.is_none();
        Ok(batch)
    }

    pub fn urgency(&self) -> Urgency {
        self.urgency.clone()
    }

    pub fn fetcher(&self) -> Fetcher {
        Fetcher { world: self.world.clone(), bookmarks: self.bookmarks.clone() }
    }
}
