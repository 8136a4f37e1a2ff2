//! Collects one copy of the record from the recorders, most of it while the load still runs.
//!
//! The copy is cut where the streams' chunks begin, whichever recorders gave the frames. So two collectors make the same files,
//! and either one's can stand for the other's in the archive.
//!
//! Only the seal says what the record is. A chunk that was collected early is used if it continues its stream within the sealed
//! end, and its store still has it unchanged. Any other is read again, so a lost or damaged one costs only time.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coordination::Coordinator;
use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use record::{CHUNK_BYTES, FileName, FrameNo, Frames, Manifest, Sealed, Stream};
use rpc::Dialer;
use tokio::time::{Instant, sleep};

use crate::catalog::{Catalog, View};
use crate::lock;
use crate::reader::{Found, Reader};
use crate::world::{RealWorld, World};

const STREAMS_AT_ONCE: usize = 8;
/// A recorder's appends wait for the same core as a read does.
const READ_BYTES: usize = 1 << 20;
/// During the load a collector rests this many times as long as it works, so one that starts late does not slow the recorders.
const REST_FACTOR: u32 = 3;
const MAX_REST: Duration = Duration::from_secs(2);

/// The hash of a chunk's bytes.
pub type ChunkId = [u8; 32];

/// Where a collector keeps its chunks.
pub trait ChunkStore: Send + Sync {
    /// Returns once the chunk would survive a power loss.
    fn put(&self, bytes: Vec<u8>) -> BoxFuture<'_, io::Result<ChunkId>>;

    /// Whether the chunk is still as it was put.
    fn has(&self, id: ChunkId) -> bool;
}

pub struct Collector {
    world: Arc<dyn World>,
    store: Arc<dyn ChunkStore>,
    /// The size at which the streams' writers end a chunk.
    chunk_bytes: usize,
    streams: Mutex<BTreeMap<Stream, Progress>>,
}

#[derive(Default)]
struct Progress {
    /// Each whole chunk by its first frame, with the frame after its last.
    chunks: BTreeMap<FrameNo, (FrameNo, ChunkId)>,
    /// The next chunk is probably whole once the stream is this long. Reading it sooner would be wasted.
    due: FrameNo,
}

/// A chunk, or as much of its beginning as could be read.
struct Chunk {
    bytes: Vec<u8>,
    end: FrameNo,
    is_whole: bool,
}

impl Collector {
    pub fn of_run(store: &Coordinator, dialer: &Dialer, chunks: Arc<dyn ChunkStore>) -> Collector {
        Collector::new_in(Arc::new(RealWorld::of_run(store, dialer)), chunks, CHUNK_BYTES)
    }

    pub(crate) fn new_in(world: Arc<dyn World>, store: Arc<dyn ChunkStore>, chunk_bytes: usize) -> Collector {
        Collector { world, store, chunk_bytes, streams: Mutex::default() }
    }

    /// Collects the chunks of operations that have been completed since the last call. One stream's failure holds up no other.
    pub async fn catch_up(&self) -> Result<()> {
        let (catalog, mut outcome) = (Catalog::read(&*self.world).await?, Ok(()));
        for listing in catalog.listings.iter().filter(|listing| !listing.holds_events()) {
            outcome = outcome.and(self.catch_up_with(&catalog.view(listing)).await);
        }
        outcome
    }

    /// Completes the `wanted` streams of a sealed record, and returns their files. It fails if a record that was whole when
    /// it was sealed is no longer so.
    pub async fn complete(&self, manifest: &Manifest, wanted: &[Sealed]) -> Result<Vec<(FileName, ChunkId)>> {
        let mut catalog = Catalog::read(&*self.world).await?;
        catalog.listings.retain(|listing| wanted.iter().any(|sealed| sealed.stream == listing.stream));
        let views: Vec<View> = catalog.listings.iter().map(|listing| catalog.view(listing)).collect();
        let streams = stream::iter(views).map(|view| self.complete_stream(view));
        let streams: Vec<_> = streams.buffer_unordered(STREAMS_AT_ONCE).try_collect().await?;
        ensure!(
            streams.iter().all(|(_, is_whole)| *is_whole) || !manifest.gaps.is_empty(),
            "part of the record was lost after the seal"
        );
        Ok(streams.into_iter().flat_map(|(files, _)| files).collect())
    }

    async fn catch_up_with(&self, view: &View) -> Result<()> {
        let (stream, mut reader) = (view.listing.stream, Reader::new(self.world.clone()));
        loop {
            let (first, due) = self.update(stream, |Progress { chunks, due }| {
                (chunks.last_key_value().map_or(FrameNo(0), |(_, (end, _))| *end), *due)
            });
            if view.settled <= first || view.settled < due && view.listing.closure().is_none() {
                return Ok(());
            }
            let began = Instant::now();
            let Chunk { bytes, end, is_whole } = self.read_chunk(&mut reader, view, first).await?;
            let frames = u64::from(end.0 - first.0) * self.chunk_bytes as u64 / bytes.len().max(1) as u64;
            let due = u64::from(if is_whole { end } else { first }.0) + frames + frames / 8;
            self.update(stream, |progress| progress.due = FrameNo(due.try_into().unwrap_or(u32::MAX)));
            if !is_whole {
                return Ok(());
            }
            self.keep(stream, first, Chunk { bytes, end, is_whole }).await?;
            sleep((began.elapsed() * REST_FACTOR).min(MAX_REST)).await;
        }
    }

    /// Returns a stream's files, and whether they have all of it. They stop at a lost frame, which a reader of the folder sees
    /// as a gap.
    async fn complete_stream(&self, view: View) -> Result<(Vec<(FileName, ChunkId)>, bool)> {
        let (stream, mut reader) = (view.listing.stream, Reader::new(self.world.clone()));
        let (mut files, mut first, mut is_whole) = (Vec::new(), FrameNo(0), true);
        while first < view.settled && is_whole {
            let early = self.update(stream, |progress| progress.chunks.get(&first).copied());
            let (end, id) = match early.filter(|(end, id)| *end <= view.settled && self.store.has(*id)) {
                Some(early) => early,
                None => {
                    let chunk = self.read_chunk(&mut reader, &view, first).await?;
                    is_whole = chunk.is_whole;
                    if chunk.bytes.is_empty() {
                        break;
                    }
                    (chunk.end, self.keep(stream, first, chunk).await?)
                }
            };
            // Files that differ get different names, as the whole chunk and a part of it from another attempt must.
            let serial = u32::from_le_bytes([id[0], id[1], id[2], id[3]]).into();
            files.push((FileName { stream, first, serial }, id));
            first = end;
        }
        Ok((files, first >= view.settled))
    }

    async fn read_chunk(&self, reader: &mut Reader, view: &View, first: FrameNo) -> Result<Chunk> {
        let mut chunk = Chunk { bytes: Vec::new(), end: first, is_whole: true };
        while chunk.end < view.settled {
            let Found::Frames(bytes) = reader.read(view, chunk.end, READ_BYTES).await? else { break };
            let frames = Frames::new(view.listing.stream, chunk.end, &bytes).unbroken();
            for frame in frames.take_while(|frame| frame.number < view.settled) {
                if frame.opens_chunk() && frame.number != first {
                    return Ok(chunk);
                }
                chunk.bytes.extend_from_slice(frame.bytes);
                chunk.end = frame.number.next();
                if chunk.bytes.len() >= self.chunk_bytes {
                    return Ok(chunk);
                }
            }
        }
        Ok(Chunk { is_whole: chunk.end == view.settled && view.listing.closure().is_some(), ..chunk })
    }

    async fn keep(&self, stream: Stream, first: FrameNo, chunk: Chunk) -> Result<ChunkId> {
        let id = self.store.put(chunk.bytes).await;
        let id = id.with_context(|| format!("can't save {first} of {}", stream.id))?;
        if chunk.is_whole {
            self.update(stream, |progress| progress.chunks.insert(first, (chunk.end, id)));
        }
        Ok(id)
    }

    fn update<T>(&self, stream: Stream, change: impl FnOnce(&mut Progress) -> T) -> T {
        change(lock(&self.streams).entry(stream).or_default())
    }
}
