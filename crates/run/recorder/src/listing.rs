//! One stream's entry in the coordination store.
//!
//! Only a stream's latest segment is listed, because only that decides which recorders to fence. Earlier
//! frames are found by asking the recorders: a checksum validates a frame wherever it comes from. So the
//! catalog does not grow with failovers, and restoring a copy needs no write to it.

use std::collections::BTreeMap;
use std::ops::Range;

use coordination::{Role, RoleName};
use record::{Closure, Position, Stream, StreamId};
use serde::{Deserialize, Serialize};

/// One entry of the catalog. Slots are filled from 0, each by whoever creates it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Slot {
    Stream(Listing),
    /// Takes the next number when the record is sealed, so that no stream can.
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub slot: usize,
    pub stream: Stream,
    /// The stream's writer, which for an event stream need not be a driver.
    pub driver: RoleName,
    /// Empty for an event stream.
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

/// A lower bound on each stream's acknowledged position, which the controller publishes.
pub type Published = BTreeMap<StreamId, Position>;

impl Segment {
    /// How many recorders must be fenced so that every quorum includes one.
    pub fn fences_needed(&self) -> usize {
        (self.recorders.len() + 1).saturating_sub(self.quorum)
    }
}

impl Listing {
    pub fn holds_events(&self) -> bool {
        self.stream.id.holds_events()
    }

    pub fn closure(&self) -> Option<Closure> {
        match self.state {
            State::Closed(closure) => Some(closure),
            State::Open | State::Fencing => None,
        }
    }
}
