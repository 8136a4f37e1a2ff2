//! Merges all streams, and computes the watermark that they have all passed.
//!
//! The watermark must also hold for streams that are not known yet. Such a stream was listed after the
//! catalog was last read, and keeps only clock exchanges sent after it was listed. So its operations come
//! after every timestamp that had been seen before that read of the catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use history::Moment;
use record::{Assembler, FrameNo, Stream, StreamId, Summary, Timed};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Urgency;
use super::fetcher::{Bookmark, Bookmarks};
use super::stream::{Step, StreamTail};
use crate::catalog::{Catalog, View};
use crate::lock;
use crate::world::World;

/// The catalog is read this often, or sooner while catching up, since the watermark waits for it.
const REFRESH: Duration = Duration::from_millis(200);
const REFRESH_OPS: usize = 250_000;
/// How far a stream may run ahead of the slowest. The checker must hold all that lies between.
const LEAD_NS: i128 = 5_000_000_000;

#[derive(Debug)]
pub struct Batch {
    /// The batch's operations, in no particular order. Each recorded operation is in exactly one batch.
    pub ops: Vec<Timed>,
    /// No operation in a later batch, and none that a gap hides, began before this. It never falls,
    /// and reaches [`Moment::NEVER`] only at the end of a complete record.
    pub watermark: Moment,
    /// Streams whose last operations have now been given. Each stream comes here once, and the record
    /// is complete if none of them has a gap.
    pub ended: Vec<Summary>,
    /// The streams whose clocks have broken the drift limit in what was read so far.
    pub suspect_streams: Vec<Summary>,
    /// Where the tail is after this batch, if that [was asked for](super::Tail::ask_for_place).
    pub place: Option<Place>,
}

/// How far a tail has read, so that another can go on from there.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Place(Vec<StreamPlace>);

#[derive(Debug, Serialize, Deserialize)]
struct StreamPlace {
    stream: Stream,
    assembler: Assembler,
    chunks: Vec<FrameNo>,
    watermark: Moment,
    ended: bool,
}

pub struct Merger {
    world: Arc<dyn World>,
    bookmarks: Bookmarks,
    urgency: Urgency,
    catalog: Catalog,
    /// By stream number, as the catalog's listings are.
    lanes: Vec<Lane>,
    steps: JoinSet<(usize, StreamTail, Result<Step>)>,
    refreshed: Option<Instant>,
    ops_since_refresh: usize,
    /// Operations of streams that are not yet in `lanes` begin after this.
    unlisted: Moment,
    watermark: Moment,
    suspect_streams: BTreeMap<StreamId, Summary>,
    pub(super) is_place_wanted: Arc<AtomicBool>,
}

struct Lane {
    /// Absent while it takes a step.
    waiting: Option<StreamTail>,
    watermark: Moment,
    horizon: Moment,
    ended: bool,
}

impl Merger {
    pub(super) fn new(world: Arc<dyn World>, bookmarks: Bookmarks, urgency: Urgency) -> Merger {
        Merger {
            world,
            bookmarks,
            urgency,
            catalog: Catalog::default(),
            lanes: Vec::new(),
            steps: JoinSet::new(),
            refreshed: None,
            ops_since_refresh: 0,
            unlisted: Moment::BEGINNING,
            watermark: Moment::BEGINNING,
            suspect_streams: BTreeMap::new(),
            is_place_wanted: Arc::default(),
        }
    }

    pub async fn run(mut self, from: Place, batches: mpsc::Sender<Result<Option<Batch>>>) {
        if let Err(error) = self.resume(from).await {
            return drop(batches.send(Err(error)).await);
        }
        loop {
            let batch = self.next().await;
            let is_last = !matches!(batch, Ok(Some(_)));
            if batches.send(batch).await.is_err() || is_last {
                return;
            }
        }
    }

    async fn next(&mut self) -> Result<Option<Batch>> {
        while !(self.catalog.ended && self.lanes.iter().all(|lane| lane.ended)) {
            if !self.is_place_wanted.load(Ordering::Relaxed) {
                self.launch();
            } else if self.steps.is_empty() {
                self.is_place_wanted.store(false, Ordering::Relaxed);
                return Ok(Some(Batch { place: Some(self.place()), ..self.batch(Vec::new(), None) }));
            }
            let (ops, summary) = self.wait().await?;
            let lowest = self.lanes.iter().map(|lane| lane.watermark).fold(self.unlisted, Moment::min);
            if lowest > self.watermark || !ops.is_empty() || summary.is_some() {
                self.watermark = self.watermark.max(lowest);
                return Ok(Some(self.batch(ops, summary)));
            }
        }
        Ok(None)
    }

    fn batch(&self, ops: Vec<Timed>, ended: Option<Summary>) -> Batch {
        let (watermark, suspect_streams) = (self.watermark, self.suspect_streams.values().cloned().collect());
        Batch { ops, watermark, ended: ended.into_iter().collect(), suspect_streams, place: None }
    }

    /// No lane may be taking a step.
    fn place(&self) -> Place {
        let bookmarks = lock(&self.bookmarks);
        let places = self.lanes.iter().zip(&self.catalog.listings).map(|(lane, listing)| StreamPlace {
            stream: listing.stream,
            assembler: lane.waiting.as_ref().expect("no step is under way").assembler.clone(),
            chunks: bookmarks
                .get(&listing.stream.id)
                .map(|bookmark| bookmark.chunks.clone())
                .unwrap_or_default(),
            watermark: lane.watermark,
            ended: lane.ended,
        });
        Place(places.collect())
    }

    async fn resume(&mut self, Place(streams): Place) -> Result<()> {
        if !streams.is_empty() {
            self.refresh().await?;
        }
        for (index, StreamPlace { stream, assembler, chunks, watermark, ended }) in
            streams.into_iter().enumerate()
        {
            let is_listed = self.catalog.listings.get(index).is_some_and(|listing| listing.stream == stream);
            anyhow::ensure!(is_listed, "{} of that place is not in this record", stream.id);
            self.bookmark(index, assembler.wanted(), chunks);
            let lane = &mut self.lanes[index];
            (lane.watermark, lane.horizon, lane.ended) = (watermark, assembler.horizon(), ended);
            lane.waiting.as_mut().expect("no step has been taken").assembler = assembler;
        }
        Ok(())
    }

    fn launch(&mut self) {
        let slowest = self.lanes.iter().filter(|lane| !lane.ended).map(|lane| lane.horizon).min();
        let in_step = |lane: &Lane| slowest.is_some_and(|slowest| lane.horizon.0 <= slowest.0 + LEAD_NS);
        for (index, lane) in
            self.lanes.iter_mut().enumerate().filter(|(_, lane)| !lane.ended && in_step(lane))
        {
            if let Some(mut tail) = lane.waiting.take() {
                let view = self.catalog.view(&self.catalog.listings[index]);
                self.steps.spawn(async move {
                    let step = tail.step(&view).await;
                    (index, tail, step)
                });
            }
        }
    }

    /// Waits until a tail has taken a step, or the catalog has been read again.
    async fn wait(&mut self) -> Result<(Vec<Timed>, Option<Summary>)> {
        let due = self.refreshed.map(|at| at + REFRESH).filter(|_| self.ops_since_refresh < REFRESH_OPS);
        if let Some(due) = due.filter(|&due| Instant::now() < due) {
            tokio::select! {
                biased;
                Some(stepped) = self.steps.join_next() => {
                    let (index, tail, step) = stepped?;
                    return Ok(self.arrive(index, tail, step?));
                }
                () = self.urgency.pause(due - REFRESH, REFRESH) => {}
            }
        }
        self.refresh().await?;
        Ok((Vec::new(), None))
    }

    fn arrive(&mut self, index: usize, tail: StreamTail, step: Step) -> (Vec<Timed>, Option<Summary>) {
        self.ops_since_refresh += step.ops.len();
        self.suspect_streams
            .extend(tail.assembler.suspect_summary().map(|summary| (summary.stream, summary)));
        self.bookmark(index, tail.assembler.wanted(), step.chunks);

        let lane = &mut self.lanes[index];
        lane.horizon = tail.assembler.horizon();
        lane.watermark = step.summary.as_ref().map_or_else(|| tail.assembler.watermark(), Summary::watermark);
        (lane.ended, lane.waiting) = (step.summary.is_some(), Some(tail));
        (step.ops, step.summary)
    }

    fn bookmark(&self, index: usize, settled: FrameNo, chunks: Vec<FrameNo>) {
        let view = View { listing: self.catalog.listings[index].clone(), settled };
        let mut bookmarks = lock(&self.bookmarks);
        let id = view.listing.stream.id;
        let mut all_chunks = bookmarks.remove(&id).map(|old| old.chunks).unwrap_or_default();
        all_chunks.extend(chunks);
        bookmarks.insert(id, Bookmark { view, chunks: all_chunks });
    }

    async fn refresh(&mut self) -> Result<()> {
        let seen = self.lanes.iter().map(|lane| lane.horizon).fold(self.unlisted, Moment::max);
        let mut catalog = Catalog::read(&*self.world).await?;
        catalog.listings.retain(|listing| !listing.holds_events());
        anyhow::ensure!(catalog.listings.len() >= self.lanes.len(), "the catalog has lost streams");

        for listing in &catalog.listings[self.lanes.len()..] {
            let waiting = Some(StreamTail::new(self.world.clone(), listing.stream.id, self.urgency.clone()));
            self.lanes.push(Lane {
                waiting,
                watermark: Moment::BEGINNING,
                horizon: Moment::BEGINNING,
                ended: false,
            });
        }
        self.unlisted = if catalog.ended { Moment::NEVER } else { seen };
        (self.catalog, self.refreshed, self.ops_since_refresh) = (catalog, Some(Instant::now()), 0);
        Ok(())
    }
}
