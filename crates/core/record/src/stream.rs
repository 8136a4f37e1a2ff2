//! Names for streams and for places in them.

use std::fmt;

use history::{HostId, OpId};
use serde::{Deserialize, Serialize};

/// A run numbers its streams of operations from 0, with no holes, and its event streams likewise from 1,000,000,000.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u32);

/// The operations of one driver process, or the events of one process of any kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    pub id: StreamId,
    /// Random, and part of every frame's checksum, so that frames from another stream or another
    /// run's disk read as damage.
    pub salt: u32,
}

/// A stream numbers its frames from 0. As the end of a range, it is the first frame left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FrameNo(pub u32);

/// A point between two frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The frame that comes next.
    pub frame: FrameNo,
    /// How many operations start before it, by the driver's own count.
    pub issued: u64,
}

const FIRST_OF_EVENTS: u32 = 1_000_000_000;

impl StreamId {
    /// The event stream with this [`index`](Self::index).
    pub fn of_events(index: u32) -> StreamId {
        StreamId(FIRST_OF_EVENTS.saturating_add(index))
    }

    pub fn holds_events(self) -> bool {
        self.0 >= FIRST_OF_EVENTS
    }

    /// The stream's place among those of its kind.
    pub fn index(self) -> u32 {
        self.0.checked_sub(FIRST_OF_EVENTS).unwrap_or(self.0)
    }

    /// Each stream of operations has workers of its own, so a run has no more of them than it can have workers.
    pub(crate) fn is_possible(self) -> bool {
        u64::from(self.index()) < OpId::WORKERS
    }

    /// A stream is timed by one clock, so it stands for the host of its operations.
    pub fn host(self) -> HostId {
        HostId::new(self.0)
    }
}

impl FrameNo {
    pub fn next(self) -> FrameNo {
        FrameNo(self.0.saturating_add(1))
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}stream {}", if self.holds_events() { "event " } else { "" }, self.index())
    }
}

impl fmt::Display for FrameNo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "frame {}", self.0)
    }
}
