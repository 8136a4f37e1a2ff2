//! Getting a stream's frames from whichever recorder has them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use coordination::{Role, RoleKind};
use futures::stream::{FuturesUnordered, StreamExt};
use record::{FrameNo, Frames};
use tokio::time::sleep;

use crate::catalog::View;
use crate::message::{Read, Request, Response};
use crate::world::{World, ask};

/// The timeout for the current source. A search of all recorders has a longer one.
const READ_LIMIT: Duration = Duration::from_millis(500);
const SEARCH_LIMIT: Duration = Duration::from_secs(5);
const SEARCH_PAUSE: Duration = Duration::from_millis(250);
/// How many times every live recorder must report a frame missing before it counts as lost.
const MISSING_REPORTS: usize = 3;
/// How long to wait for a recorder that holds its lease but does not answer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Reads a stream from one recorder, and switches only when that lacks a frame.
pub struct Reader {
    world: Arc<dyn World>,
    source: Option<Role>,
    switches: usize,
}

pub enum Found {
    /// Consecutive intact frames, from the one asked for.
    Frames(Bytes),
    /// The frame is not known to be acknowledged yet.
    NotYet,
    /// The frame was acknowledged, and no live recorder has it.
    Lost,
}

impl Reader {
    pub fn new(world: Arc<dyn World>) -> Reader {
        Reader { world, source: None, switches: 0 }
    }

    /// Reads frames starting at `from`. Fails only if this process is cut off and can't tell whether they
    /// exist.
    pub async fn read(&mut self, view: &View, from: FrameNo, bytes: usize) -> Result<Found> {
        let read = Read { stream: view.listing.stream, from, settled: view.settled, bytes };
        self.follow_segment(view, from);
        if let Some(source) = &self.source {
            match read_from(&*self.world, source, read, READ_LIMIT).await {
                Ok(Some(frames)) => return Ok(Found::Frames(frames)),
                Ok(None) => {}
                Err(_) => (self.source, self.switches) = (None, self.switches + 1),
            }
        }
        if from < view.settled { self.search(read).await } else { Ok(Found::NotYet) }
    }

    /// New frames come only to the latest segment's recorders.
    fn follow_segment(&mut self, view: &View, from: FrameNo) {
        let segment = &view.listing.segment;
        let will_do = |source| from < view.settled || segment.recorders.contains(source);
        if !self.source.as_ref().is_some_and(will_do) {
            let turn = self.switches + view.listing.stream.id.0 as usize;
            self.source =
                turn.checked_rem(segment.recorders.len()).map(|turn| segment.recorders[turn].clone());
        }
    }

    async fn search(&mut self, read: Read) -> Result<Found> {
        let (began, world, mut missing_reports) = (self.world.active_time().stopwatch(), &*self.world, 0);
        let one_frame = Read { bytes: 1, ..read };
        while missing_reports < MISSING_REPORTS {
            let ask_one =
                async |recorder: Role| (read_from(world, &recorder, one_frame, SEARCH_LIMIT).await, recorder);
            let mut answers: FuturesUnordered<_> =
                world.live(RoleKind::Recorder).await?.into_iter().map(ask_one).collect();
            let mut silent = None;
            while let Some((answer, recorder)) = answers.next().await {
                match answer {
                    Ok(Some(frames)) => {
                        self.source = Some(recorder);
                        return Ok(Found::Frames(frames));
                    }
                    Ok(None) => {}
                    Err(error) => silent = Some(error),
                }
            }
            match silent {
                None => missing_reports += 1,
                Some(_) if began.elapsed() < SILENCE_TIMEOUT => {}
                Some(error) => bail!("can't read {} of {}: {error:#}", read.from, read.stream.id),
            }
            sleep(SEARCH_PAUSE).await;
        }
        Ok(Found::Lost)
    }
}

async fn read_from(world: &dyn World, recorder: &Role, read: Read, limit: Duration) -> Result<Option<Bytes>> {
    match ask(world, recorder, Request::Read(read), limit).await? {
        Response::Frames(bytes) => {
            let begins_well = Frames::new(read.stream, read.from, &bytes).unbroken().next().is_some();
            Ok(begins_well.then_some(bytes))
        }
        other => Err(other.unexpected()),
    }
}
