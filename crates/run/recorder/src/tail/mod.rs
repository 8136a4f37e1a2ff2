//! A checker's end of the record: every operation of the run, as soon as it is acknowledged and timed.
//!
//! A tail has no durable state, and no writer ever waits for one.

mod fetcher;
mod merger;
mod stream;
mod urgency;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use coordination::RoleContext;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::fetcher::Bookmarks;
use self::merger::Merger;
use crate::world::{RealWorld, World};

pub use fetcher::Fetcher;
pub use merger::{Batch, Place};
pub(crate) use stream::StreamTail;
pub use urgency::Urgency;

const BATCHES_AHEAD: usize = 8;

pub struct Tail {
    world: Arc<dyn World>,
    batches: mpsc::Receiver<Result<Option<Batch>>>,
    ended: bool,
    bookmarks: Bookmarks,
    urgency: Urgency,
    is_place_wanted: Arc<AtomicBool>,
    _merger: AbortOnDropHandle<()>,
}

impl Tail {
    /// Follows all streams from their beginnings, including those that are yet to be opened.
    pub fn follow(context: &RoleContext) -> Tail {
        Tail::follow_in(RealWorld::around(context))
    }

    /// Follows all streams from where another tail was. The first batch is an error if that was in another record.
    pub fn resume(context: &RoleContext, from: Place) -> Tail {
        Tail::resume_in(RealWorld::around(context), from)
    }

    pub(crate) fn follow_in(world: Arc<dyn World>) -> Tail {
        Tail::resume_in(world, Place::default())
    }

    pub(crate) fn resume_in(world: Arc<dyn World>, from: Place) -> Tail {
        let (bookmarks, (sender, batches)) = (Bookmarks::default(), mpsc::channel(BATCHES_AHEAD));
        let urgency = Urgency::default();
        let merger = Merger::new(world.clone(), bookmarks.clone(), urgency.clone());
        let (is_place_wanted, merger) =
            (merger.is_place_wanted.clone(), tokio::spawn(merger.run(from, sender)));
        Tail {
            world,
            batches,
            ended: false,
            bookmarks,
            urgency,
            is_place_wanted,
            _merger: AbortOnDropHandle::new(merger),
        }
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

    /// Has one of the next batches carry the tail's [`Place`].
    pub fn ask_for_place(&self) {
        self.is_place_wanted.store(true, Ordering::Relaxed);
    }

    pub fn urgency(&self) -> Urgency {
        self.urgency.clone()
    }

    pub fn fetcher(&self) -> Fetcher {
        Fetcher { world: self.world.clone(), bookmarks: self.bookmarks.clone() }
    }
}
