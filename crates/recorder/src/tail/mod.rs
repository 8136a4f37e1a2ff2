//! A checker's end of the record: every operation of the run, as soon as it is acknowledged and timed.
//!
//! A tail keeps nothing that matters. A checker that dies is replaced by one that follows the record
//! again from its beginning, and no writer ever waits for one.

mod convoy;
mod stream;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail};
use fleet::Seat;
use history::{Moment, OpId};
use record::{CHUNK_BYTES, FrameNo, Frames, Search, StreamId, Summary, Timed};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::convoy::Convoy;
use crate::catalog::View;
use crate::lock;
use crate::reader::{Found, Reader};
use crate::world::{Fleet, World};

pub(crate) use stream::StreamTail;

const BATCHES_AHEAD: usize = 8;

pub struct Tail {
    world: Arc<dyn World>,
    batches: mpsc::Receiver<Result<Option<Batch>>>,
    ended: bool,
    bookmarks: Bookmarks,
    _convoy: AbortOnDropHandle<()>,
}

#[derive(Debug)]
pub struct Batch {
    /// In no particular order. Over all batches, each recorded operation comes once.
    pub ops: Vec<Timed>,
    /// No operation in a later batch, and none that a gap hides, began before this. It never falls,
    /// and reaches [`Moment::NEVER`] only at the end of a complete record.
    pub watermark: Moment,
    /// Streams whose last operations have now been given. Each stream comes here once, and the record
    /// is complete if none of them has a gap.
    pub ended: Vec<Summary>,
}

type Bookmarks = Arc<Mutex<BTreeMap<StreamId, Bookmark>>>;

/// How to get back into the part of a stream that has been followed.
#[derive(Clone)]
struct Bookmark {
    /// Settled as far as it has been followed.
    view: View,
    chunks: Vec<FrameNo>,
}

impl Tail {
    /// Follows all streams from their beginnings, including those that are yet to be opened.
    pub fn follow(seat: &Seat) -> Tail {
        Tail::follow_in(Fleet::around(seat))
    }

    pub(crate) fn follow_in(world: Arc<dyn World>) -> Tail {
        let (bookmarks, (sender, batches)) = (Bookmarks::default(), mpsc::channel(BATCHES_AHEAD));
        let convoy = tokio::spawn(Convoy::new(world.clone(), bookmarks.clone()).run(sender));
        Tail { world, batches, ended: false, bookmarks, _convoy: AbortOnDropHandle::new(convoy) }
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

    pub fn fetcher(&self) -> Fetcher {
        Fetcher { world: self.world.clone(), bookmarks: self.bookmarks.clone() }
    }
}

/// A way back to the operations that a [`Tail`] has given.
#[derive(Clone)]
pub struct Fetcher {
    world: Arc<dyn World>,
    bookmarks: Bookmarks,
}

impl Fetcher {
    /// Gets one again, unchanged. `None` if the tail has given no such.
    pub async fn fetch(&self, id: OpId) -> Result<Option<Timed>> {
        let owns = |bookmark: &&Bookmark| bookmark.view.listing.workers.contains(&id.worker);
        let bookmark = lock(&self.bookmarks).values().find(owns).cloned();
        match bookmark {
            Some(bookmark) => bookmark.fetch(Reader::new(self.world.clone()), id).await,
            None => Ok(None),
        }
    }
}

impl Bookmark {
    async fn fetch(self, mut reader: Reader, id: OpId) -> Result<Option<Timed>> {
        let Bookmark { view, chunks } = self;
        let stream = view.listing.stream;
        let mut search = Search::new(stream.id, id, chunks);
        while search.wanted() < view.settled {
            let (from, bytes) = (search.wanted(), if search.is_probing() { 1 } else { CHUNK_BYTES / 4 });
            let Found::Frames(bytes) = reader.read(&view, from, bytes).await? else {
                bail!("{from} of {} is lost, and {id} with it", stream.id);
            };
            for frame in Frames::new(stream, from, &bytes).unbroken() {
                if frame.number != search.wanted() || frame.number >= view.settled {
                    break;
                }
                if let Some(timed) = search.feed(frame)? {
                    return Ok(Some(timed));
                }
            }
        }
        let closure = view.listing.closure().filter(|closure| closure.end.frame == view.settled);
        Ok(closure.and_then(|closure| search.end(Some(&closure))))
    }
}
