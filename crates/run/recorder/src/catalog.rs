//! A snapshot of all streams' listings, and the compare-and-write that changes one.

use record::{FrameNo, Position, StreamId};

use crate::listing::{Listing, Published, Slot};
use crate::world::World;

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub listings: Vec<Listing>,
    pub published: Published,
    /// Whether no stream can be added.
    pub ended: bool,
}

impl Catalog {
    pub async fn read(world: &dyn World) -> anyhow::Result<Catalog> {
        let (published, slots) = world.catalog().await?;
        let mut catalog = Catalog { published, ..Catalog::default() };
        for slot in slots {
            match slot {
                Slot::Stream(listing) => catalog.listings.push(listing),
                Slot::End => catalog.ended = true,
            }
        }
        Ok(catalog)
    }

    pub fn next_slot(&self) -> usize {
        self.listings.len()
    }

    /// Each kind of stream is numbered by itself, since a stream of operations names their host.
    pub fn next_id(&self, holds_events: bool) -> StreamId {
        let index =
            self.listings.iter().filter(|listing| listing.holds_events() == holds_events).count() as u32;
        if holds_events { StreamId::of_events(index) } else { StreamId(index) }
    }

    /// The furthest position that is known to be permanently part of the stream.
    pub fn settled(&self, listing: &Listing) -> Position {
        let published = self.published.get(&listing.stream.id).copied().unwrap_or_default();
        listing.closure().map_or(listing.segment.first.max(published), |closure| closure.end)
    }

    pub fn view(&self, listing: &Listing) -> View {
        View { listing: listing.clone(), settled: self.settled(listing).frame }
    }
}

impl Listing {
    /// Replaces a listing with `new`, here and in the store. Returns false if another process has changed it.
    pub async fn advance(&mut self, world: &dyn World, new: Listing) -> anyhow::Result<bool> {
        let old = Slot::Stream(self.clone());
        let swapped = world.swap(self.slot, Some(old), Slot::Stream(new.clone())).await?;
        if swapped {
            *self = new;
        }
        Ok(swapped)
    }
}

/// What a reader knows of one stream.
#[derive(Clone, Debug)]
pub struct View {
    pub listing: Listing,
    /// Frames before this one exist, so a missing one is lost and not merely unwritten.
    pub settled: FrameNo,
}
