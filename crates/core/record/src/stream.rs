//! Names for streams and for places in them.

use std::fmt;

use history::{HostId, OpId};
use serde::{Deserialize, Serialize};

/// A run numbers its streams from 0, with no holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u32);

/// Everything that one driver process recorded.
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

impl StreamId {
    /// Each stream has workers of its own, so a run has no more streams than it can have workers.
    pub(crate) fn is_possible(self) -> bool {
        u64::from(self.0) < OpId::WORKERS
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
        write!(f, "stream {}", self.0)
    }
}

impl fmt::Display for FrameNo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "frame {}", self.0)
    }
}
