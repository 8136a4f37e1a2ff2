//! What is agreed about the streams, in the coordination store.
//!
//! Only a stream's latest segment is listed, because only that decides whom to fence. Where earlier
//! frames are is not agreed but asked: a frame proves itself by its checksum, whoever has it. So the
//! catalog does not grow with failovers, and restoring a copy needs no write to it.

use std::collections::BTreeMap;
use std::ops::Range;

use fleet::{Role, RoleName};
use record::{Closure, FrameNo, Position, Stream, StreamId};
use serde::{Deserialize, Serialize};

use crate::world::World;

/// What a stream's number stands for. Slots are filled from 0, each by whoever creates it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Slot {
    Stream(Listing),
    /// Takes the next number when the record is sealed, so that no stream can.
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub stream: Stream,
    pub driver: RoleName,
    pub workers: Range<i64>,
    pub segment: Segment,
    pub state: State,
}

/// Where a stream is being written. It is committed before the first write there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// 0 for a stream that has not been placed yet, and so has no recorders.
    pub epoch: u32,
    /// Everything before this was acknowledged in earlier segments.
    pub first: Position,
    pub recorders: Vec<Role>,
    pub quorum: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Open,
    /// The writer can no longer move to other recorders, so fencing these will stop it.
    Fencing,
    Closed(Closure),
}

/// How far each stream is acknowledged at least: the controller's acknowledgement of the record.
pub type Published = BTreeMap<StreamId, Position>;

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub listings: Vec<Listing>,
    pub published: Published,
    /// Whether no stream can be added.
    pub ended: bool,
}

impl Segment {
    /// This many recorders include one of every quorum.
    pub fn fences_needed(&self) -> usize {
        (self.recorders.len() + 1).saturating_sub(self.quorum)
    }
}

impl Listing {
    pub fn closure(&self) -> Option<Closure> {
        match self.state {
            State::Closed(closure) => Some(closure),
            State::Open | State::Fencing => None,
        }
    }

    /// Replaces itself with `new`, here and in the store, unless another has changed it there.
    pub async fn advance(&mut self, world: &dyn World, new: Listing) -> anyhow::Result<bool> {
        let old = Slot::Stream(self.clone());
        let swapped = world.swap(self.stream.id, Some(old), Slot::Stream(new.clone())).await?;
        if swapped {
            *self = new;
        }
        Ok(swapped)
    }
}

impl Catalog {
    pub async fn read(world: &dyn World) -> anyhow::Result<Catalog> {
        let mut catalog = Catalog { published: world.published().await?, ..Catalog::default() };
        for slot in world.slots().await? {
            match slot {
                Slot::Stream(listing) => catalog.listings.push(listing),
                Slot::End => catalog.ended = true,
            }
        }
        Ok(catalog)
    }

    pub fn next_id(&self) -> StreamId {
        StreamId(self.listings.len() as u32)
    }

    /// The furthest point that is known to be part of the stream for good.
    pub fn settled(&self, listing: &Listing) -> Position {
        let published = self.published.get(&listing.stream.id).copied().unwrap_or_default();
        listing.closure().map_or(listing.segment.first.max(published), |closure| closure.end)
    }

    pub fn view(&self, listing: &Listing) -> View {
        View { listing: listing.clone(), settled: self.settled(listing).frame }
    }
}

/// What a reader knows of one stream.
#[derive(Clone, Debug)]
pub struct View {
    pub listing: Listing,
    /// Frames before this exist, so not finding one is a loss and not just the end so far.
    pub settled: FrameNo,
}
