//! Everything that one recorder holds. It is plain blocking code, with no network in it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use record::{CHUNK_BYTES, FrameNo, Stream};

use super::disk::Disk;
use super::stream_store::{Piece, StreamStore};
use crate::lock;
use crate::message::{Append, Fenced, Inventory, Read, Response};

pub struct Storage {
    disk: Box<dyn Disk>,
    stream_stores: Mutex<BTreeMap<Stream, Arc<StreamStore>>>,
    bytes: AtomicU64,
    limit: u64,
    patrols: AtomicU64,
}

impl Storage {
    pub fn new(disk: Box<dyn Disk>, limit: Option<u64>) -> Storage {
        let limit = limit.unwrap_or(u64::MAX);
        Storage { disk, stream_stores: Mutex::default(), bytes: 0.into(), limit, patrols: 0.into() }
    }

    pub fn append(&self, append: &Append) -> Result<Response> {
        self.within_limit(append.frames.len(), || {
            self.stream_store(append.stream).append(&*self.disk, append)
        })
    }

    /// Keeps the first of `frames` that are in `bytes`, and returns where those end.
    pub fn restore(&self, stream: Stream, frames: Range<FrameNo>, bytes: &[u8]) -> Result<FrameNo> {
        let pieces = Piece::split(stream, frames.start, frames.end, bytes);
        let piece = pieces.first().with_context(|| format!("the source no longer has {}", frames.start))?;
        self.within_limit(piece.bytes.len(), || self.stream_store(stream).create(&*self.disk, piece))?;
        Ok(piece.end)
    }

    pub fn fence(&self, stream: Stream) -> Fenced {
        self.stream_store(stream).fence(&*self.disk)
    }

    pub fn read(&self, read: Read) -> Result<Bytes> {
        let stream_store = lock(&self.stream_stores).get(&read.stream).cloned();
        let read = Read { bytes: read.bytes.min(CHUNK_BYTES), ..read };
        let bytes = stream_store.map(|stream_store| stream_store.read(&*self.disk, read)).transpose();
        Ok(bytes
            .with_context(|| format!("can't read {} of {}", read.from, read.stream.id))?
            .unwrap_or_default()
            .into())
    }

    pub fn inventory(&self, audit: bool) -> Inventory {
        let stream_stores = lock(&self.stream_stores).clone();
        if audit {
            stream_stores.values().for_each(|stream_store| stream_store.audit(&*self.disk));
        }
        let streams =
            stream_stores.iter().map(|(&stream, stream_store)| (stream, stream_store.holding())).collect();
        Inventory { streams }
    }

    /// The periodic audit. It keeps up with the writes, so that the audit at the seal has little left to
    /// read.
    pub fn periodic_audit(&self) {
        let stream_stores: Vec<Arc<StreamStore>> = lock(&self.stream_stores).values().cloned().collect();
        let round = self.patrols.fetch_add(1, Ordering::Relaxed) as usize;
        if let Some(turn) = round.checked_rem(stream_stores.len()) {
            stream_stores[turn].schedule_reread();
        }
        stream_stores.iter().for_each(|stream_store| stream_store.audit(&*self.disk));
    }

    fn stream_store(&self, stream: Stream) -> Arc<StreamStore> {
        lock(&self.stream_stores).entry(stream).or_insert_with(|| Arc::new(StreamStore::new(stream))).clone()
    }

    fn within_limit<T>(&self, bytes: usize, write: impl FnOnce() -> Result<T>) -> Result<T> {
        let grown = |used: u64| used.checked_add(bytes as u64).filter(|&total| total <= self.limit);
        self.bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, grown)
            .map_err(|_| anyhow!("the recorder has reached its limit of {} bytes", self.limit))?;
        write().inspect_err(|_| _ = self.bytes.fetch_sub(bytes as u64, Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use clock::{Exchange, Local};
    use history::Time;
    use record::{Encoder, StreamId};

    use super::*;
    use crate::server::disk::Folder;

    fn bytes_read_from_disks() -> u64 {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
    }

    #[test]
    fn an_audit_reads_the_disk_and_not_the_page_cache() {
        // The system's temporary folder may be in memory.
        let folder = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let storage = Storage::new(Box::new(Folder::new(folder.path().into())), None);
        let stream = Stream { id: StreamId(0), salt: 7 };
        let mut encoder = Encoder::new(stream, 0..1, CHUNK_BYTES);
        for _ in 0..100_000 {
            encoder.exchange(Exchange { sent: Local(0), received: Local(0), stamp: Time(0), leap_ns: 0 });
        }
        let frame = encoder.cut().unwrap().unwrap().bytes;
        storage.restore(stream, FrameNo(0)..FrameNo(1), &frame).unwrap();
        let audits: [fn(&Storage); 2] = [|storage| drop(storage.inventory(true)), Storage::periodic_audit];
        for audit in audits {
            let before = bytes_read_from_disks();
            audit(&storage);
            assert!(bytes_read_from_disks() - before >= frame.len() as u64);
        }
    }
}
