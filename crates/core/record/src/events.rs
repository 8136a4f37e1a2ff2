//! Event streams: what a process saw, apart from operations.
//!
//! They are framed, replicated and sealed as operations are, and kept in streams of their own, so that reading them
//! costs nothing for each operation. An event is JSON, whose meaning this crate does not know. So a new kind of event
//! needs no new version of the record.

use crate::{Decoder, Entry, Frame, FrameNo, Gap, Malformed, Proof, Sealed};

impl<'a> Frame<'a> {
    /// The events in a frame of an event stream.
    pub fn events(self) -> Result<Vec<&'a [u8]>, Malformed> {
        let mut events = Vec::new();
        Decoder::default().decode(self, |entry| {
            match entry {
                Entry::Event([]) | Entry::Checkpoint(_) => {}
                Entry::Event(json) => events.push(json),
                _ => return Err(Malformed("an operation is among the events")),
            }
            Ok(())
        })?;
        Ok(events)
    }
}

impl Sealed {
    /// What an event stream lacks, if it can be read up to the frame `next`. An event may speak of any earlier time, so
    /// such a gap has no lower bound.
    pub fn missing_events(&self, next: FrameNo) -> Option<Gap> {
        let (stream, writer, end) = (self.stream.id, &self.driver, self.closure.end.frame);
        let what = if next < end {
            format!(
                "{stream}: {next} of {} is unreadable in every copy, which loses events of {writer}",
                end.0
            )
        } else if self.closure.proof == Proof::Unproved {
            format!("{stream}: too few recorders were left to prove where the events of {writer} end")
        } else {
            return None;
        };
        Some(Gap { stream: Some(stream), ..Gap::anywhere(what) })
    }
}
