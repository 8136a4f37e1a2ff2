//! Reads every event stream as far as it is acknowledged.
//!
//! A round costs one request to each recorder, and one more for each stream that has grown.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use record::{CHUNK_BYTES, FrameNo, Frames, StreamId};
use results::event_log::LoggedEvent;
use tokio::time::sleep;
use tracing::warn;

use super::packed::PackedEvents;
use crate::catalog::{Catalog, View};
use crate::listing::Listing;
use crate::lock;
use crate::reader::{Found, Reader};
use crate::stream_manager::Survey;
use crate::world::World;

/// How long to wait for recorders that hold their leases and do not answer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Follower {
    world: Arc<dyn World>,
    streams: BTreeMap<StreamId, Cursor>,
}

struct Cursor {
    reader: Reader,
    /// `None` once a frame has been found lost. The sealed record reports that as a gap.
    next: Option<FrameNo>,
}

impl Follower {
    pub fn new(world: Arc<dyn World>) -> Follower {
        Follower { world, streams: BTreeMap::new() }
    }

    /// Adds to `events` the new ones, among them all whose flush had returned before this call. Safe to cancel.
    pub async fn catch_up(&mut self, events: &Mutex<PackedEvents>) -> Result<()> {
        let (survey, catalog) = self.survey().await?;
        for listing in catalog.listings.iter().filter(|listing| listing.holds_events()) {
            let settled = catalog.settled(listing).max(survey.acknowledged(listing.stream)).frame;
            let new = || Cursor { reader: Reader::new(self.world.clone()), next: Some(FrameNo(0)) };
            let cursor = self.streams.entry(listing.stream.id).or_insert_with(new);
            cursor.read(&View { listing: listing.clone(), settled }, events).await?;
        }
        Ok(())
    }

    /// Asks until some recorder of each quorum has answered, or every recorder that is left.
    async fn survey(&self) -> Result<(Survey, Catalog)> {
        let began = self.world.active_time().stopwatch();
        loop {
            // The catalog comes second, since a writer that moves to other recorders lists how far it had come.
            let survey = Survey::take(&*self.world, false).await?;
            let catalog = Catalog::read(&*self.world).await?;
            let is_known = |listing: &Listing| {
                !listing.holds_events() || listing.closure().is_some() || survey.can_fence(&listing.segment)
            };
            if survey.silent == 0 || catalog.listings.iter().all(is_known) {
                return Ok((survey, catalog));
            }
            ensure!(
                began.elapsed() < SILENCE_TIMEOUT,
                "too few recorders have answered for {SILENCE_TIMEOUT:?}"
            );
            sleep(RETRY_PAUSE).await;
        }
    }
}

impl Cursor {
    async fn read(&mut self, view: &View, events: &Mutex<PackedEvents>) -> Result<()> {
        let stream = view.listing.stream;
        while let Some(from) = self.next.filter(|&next| next < view.settled) {
            let Found::Frames(bytes) = self.reader.read(view, from, CHUNK_BYTES).await? else {
                warn!("{from} of {} is lost, and later events of {} with it", stream.id, view.listing.driver);
                self.next = None;
                break;
            };
            for frame in Frames::new(stream, from, &bytes).unbroken() {
                let read = frame.events()?;
                let sources = read.iter().map(|json| LoggedEvent::from_json(json).map(|event| event.source));
                for (source, json) in sources.collect::<Result<Vec<_>, _>>()?.into_iter().zip(read) {
                    lock(events).push(source, json);
                }
                self.next = Some(frame.number.next());
            }
        }
        Ok(())
    }
}
