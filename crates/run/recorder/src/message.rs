//! What a recorder can be asked. Every request is safe to repeat, and to deliver late.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use coordination::Role;
use record::{FrameNo, Position, Stream};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `Stored` or `Fenced`.
    Append(Append),
    /// Answered by `Frames`.
    Read(Read),
    /// Refuse the stream's appends from now on. Answered by `Fenced`.
    Fence(Stream),
    /// Copy as many of these frames as one read gives. Answered by `Stored`.
    Restore { stream: Stream, frames: Range<FrameNo>, source: Role },
    /// Answered by `Inventory`. With `audit`, only after checking the disk.
    Inventory { audit: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// The frames sent, which end here, are synced.
    Stored(FrameNo),
    Fenced(Fenced),
    /// Consecutive frames from the one asked for, or none.
    Frames(Bytes),
    Inventory(Inventory),
    Refused(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub stream: Stream,
    pub first: FrameNo,
    pub frames: Bytes,
    pub end: Position,
    /// The position up to which the writer has acknowledgements from a quorum.
    pub acknowledged: Position,
}

/// A request for frames. It returns only those that the recorder or the reader knows to be acknowledged.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Read {
    pub stream: Stream,
    pub from: FrameNo,
    pub settled: FrameNo,
    /// Roughly how many bytes are wanted. A frame is never cut.
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fenced {
    /// The furthest position that this recorder ever acknowledged, whatever its disk holds now.
    pub reached: Position,
    /// Whether the recorder's disk still has the last of those frames.
    pub intact: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    pub streams: BTreeMap<Stream, Holding>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    pub frames: Ranges,
    pub acknowledged: Position,
    /// Whether one of its files can't be read.
    pub has_read_errors: bool,
    /// Whether it may hold more, in a file that has only recently become unreadable.
    pub is_in_doubt: bool,
}

impl Response {
    /// The error for a response of an unexpected kind.
    pub fn unexpected(self) -> anyhow::Error {
        match self {
            Response::Refused(why) => anyhow::Error::msg(why),
            _ => anyhow::anyhow!("the recorder sent an unexpected response"),
        }
    }
}

/// Sorted ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(Vec<Range<FrameNo>>);

impl Ranges {
    pub fn insert(&mut self, new: Range<FrameNo>) {
        let from = self.0.partition_point(|range| range.end < new.start);
        let to = self.0.partition_point(|range| range.start <= new.end);
        let joined = self.0[from..to].iter().fold(new, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(from..to, [joined]);
    }

    pub fn contains(&self, frame: FrameNo) -> bool {
        let index = self.0.partition_point(|range| range.end <= frame);
        self.0.get(index).is_some_and(|range| range.contains(&frame))
    }

    /// The frame after the last.
    pub fn end(&self) -> Option<FrameNo> {
        self.0.last().map(|range| range.end)
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<FrameNo>> {
        self.0.iter().cloned()
    }
}

impl FromIterator<Range<FrameNo>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<FrameNo>>>(ranges: I) -> Ranges {
        let mut set = Ranges::default();
        for range in ranges {
            set.insert(range);
        }
        set
    }
}
