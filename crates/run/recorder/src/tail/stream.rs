//! Following one stream, a read at a time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use record::{Assembler, FrameNo, Frames, StreamId, Summary, Timed};
use tokio::time::Instant;
use tracing::warn;

use super::Urgency;
use crate::catalog::View;
use crate::reader::{Found, Reader};
use crate::world::World;

/// About 12,000 operations.
const READ_BYTES: usize = 256 << 10;
/// The pause at the end of a stream. An operation is released only with the next clock exchange, and
/// exchanges are this far apart. Every checker polls every stream, so polling is not cheap.
const POLL: Duration = Duration::from_millis(100);

pub struct StreamTail {
    reader: Reader,
    pub assembler: Assembler,
    caught_up: bool,
    urgency: Urgency,
}

#[derive(Default)]
pub struct Step {
    pub ops: Vec<Timed>,
    /// The frames passed that open a chunk.
    pub chunks: Vec<FrameNo>,
    /// Set by the last step.
    pub summary: Option<Summary>,
}

impl StreamTail {
    pub fn new(world: Arc<dyn World>, stream: StreamId, urgency: Urgency) -> StreamTail {
        StreamTail {
            reader: Reader::new(world),
            assembler: Assembler::new(stream, FrameNo(0)),
            caught_up: false,
            urgency,
        }
    }

    pub async fn step(&mut self, view: &View) -> Result<Step> {
        let mut step = Step::default();
        if !self.read(view, &mut step).await? {
            step.summary = Some(self.assembler.end(view.listing.closure().as_ref(), &mut step.ops));
        }
        Ok(step)
    }

    /// Returns whether there may be more.
    async fn read(&mut self, view: &View, step: &mut Step) -> Result<bool> {
        let from = self.assembler.wanted();
        if view.listing.closure().is_some_and(|closure| from >= closure.end.frame) {
            return Ok(false);
        }
        if self.caught_up && from >= view.settled {
            self.urgency.pause(Instant::now(), POLL).await;
        }
        let bytes = match self.reader.read(view, from, READ_BYTES).await? {
            Found::Frames(bytes) => bytes,
            Found::NotYet => bytes::Bytes::new(),
            Found::Lost => return Ok(false),
        };
        self.caught_up = bytes.len() < READ_BYTES / 2;
        let mut footprint = 0;
        for frame in Frames::new(view.listing.stream, from, &bytes).unbroken() {
            if footprint >= Timed::BATCH_BYTES {
                self.caught_up = false;
                break;
            }
            let before = step.ops.len();
            if let Err(malformed) = self.assembler.feed(frame, &mut step.ops) {
                warn!("{} of {} is malformed: {malformed}", frame.number, view.listing.stream.id);
                return Ok(false);
            }
            footprint += Timed::footprint_of(&step.ops[before..]);
            step.chunks.extend(frame.opens_chunk().then_some(frame.number));
        }
        Ok(true)
    }
}
