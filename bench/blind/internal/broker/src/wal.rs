//! The write-ahead log. One thread writes and another syncs, so that a batch is written while the last is synced.
//!
//! Files are only appended to: a record replaces every earlier one with the same or a higher index.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use borsh::BorshDeserialize;

use crate::disk::{Disk, File};
use crate::lock::{Lock, Signal};
use crate::log::{Entry, Index, Log, Position};
use crate::message::encode;

const SEGMENT_BYTES: usize = 256 << 10;
/// Beyond this many, a segment that a checkpoint covers is deleted before its retention has passed.
const RETAINED_SEGMENTS: usize = 8;

/// A number of records, counted from the start of this process.
type Count = u64;

pub struct Wal {
    disk: Arc<dyn Disk>,
    buffer: Lock<Buffer>,
    files: Lock<Files>,
    appended: Signal,
    written: Signal,
    synced: Signal,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    highest: Index,
    appended: Count,
    synced: Count,
}

struct Files {
    file: Arc<dyn File>,
    active: Segment,
    closed: VecDeque<Segment>,
    written: Count,
    /// A checkpoint covers the entries up to here.
    released: Index,
}

struct Segment {
    number: u64,
    bytes: usize,
    highest: Index,
    created: SystemTime,
}

impl Segment {
    fn new(number: u64) -> Segment {
        Segment { number, bytes: 0, highest: 0, created: SystemTime::now() }
    }

    fn name(&self) -> String {
        format!("{:08}.wal", self.number)
    }

    fn age(&self) -> Duration {
        self.created.elapsed().unwrap_or_default()
    }
}

impl Wal {
    /// Copies the live entries to a new segment, since what can be read may not be on the disk after a failed sync.
    pub fn recover(disk: Arc<dyn Disk>, checkpoint: Position) -> (Wal, Log) {
        let numbers = disk.names().into_iter().filter_map(|name| name.strip_suffix(".wal")?.parse().ok());
        let old: Vec<Segment> = numbers.map(Segment::new).collect();
        let records = old.iter().flat_map(|segment| decode(&disk.read(&segment.name()).unwrap_or_default()));
        let log = replay(records, checkpoint);

        let mut bytes = record(&Entry::marker(checkpoint));
        bytes.extend(log.entries_after(checkpoint.index).flat_map(record));
        let number = old.last().map_or(1, |segment| segment.number + 1);
        let active = Segment { bytes: bytes.len(), highest: log.last().index, ..Segment::new(number) };
        let file = disk.replace(&active.name(), &bytes);
        old.iter().for_each(|segment| disk.remove(&segment.name()));
        disk.sync_names();

        let files = Files { file, active, closed: VecDeque::new(), written: 0, released: checkpoint.index };
        let [appended, written, synced] = Default::default();
        (Wal { disk, buffer: Lock::default(), files: Lock::new(files), appended, written, synced }, log)
    }

    pub fn append(&self, entry: &Entry) {
        let mut buffer = self.buffer.lock();
        buffer.bytes.extend(record(entry));
        buffer.highest = buffer.highest.max(entry.at.index);
        buffer.appended += 1;
        self.appended.notify();
    }

    pub fn unsynced_records(&self) -> Count {
        let buffer = self.buffer.lock();
        buffer.appended - buffer.synced
    }

    /// Waits until all that has been appended so far is durable.
    pub fn flush(&self) {
        let appended = self.buffer.lock().appended;
        drop(self.synced.wait_until(&self.buffer, |buffer| buffer.synced >= appended));
    }

    /// One turn of the writer thread.
    pub fn write_batch(&self) {
        let mut buffer = self.appended.wait_until(&self.buffer, |buffer| !buffer.bytes.is_empty());
        let (bytes, highest, count) =
            (mem::take(&mut buffer.bytes), mem::take(&mut buffer.highest), buffer.appended);
        drop(buffer);

        let mut files = self.files.lock();
        if files.active.bytes >= SEGMENT_BYTES {
            self.roll(&mut files);
        }
        files.file.append(&bytes);
        files.active.bytes += bytes.len();
        files.active.highest = files.active.highest.max(highest);
        files.written = count;
        self.written.notify();
    }

    /// One turn of the syncer thread.
    pub fn sync_batch(&self) {
        let synced = self.buffer.lock().synced;
        let files = self.written.wait_until(&self.files, |files| files.written > synced);
        let (file, written) = (files.file.clone(), files.written);
        drop(files);
        file.sync();
        self.buffer.lock().synced = written;
        self.synced.notify();
    }

    pub fn release_through(&self, index: Index) {
        self.files.lock().released = index;
    }

    pub fn roll_if_older_than(&self, age: Duration) {
        let mut files = self.files.lock();
        if files.active.bytes > 0 && files.active.age() >= age {
            self.roll(&mut files);
        }
    }

    /// Syncs each deletion, so that no power loss leaves a gap between segments.
    pub fn enforce_retention(&self, retention: Duration) {
        while let Some(segment) = self.take_expired(retention) {
            self.disk.remove(&segment.name());
            self.disk.sync_names();
            eprintln!("INFO deleted segment {}", segment.number);
        }
    }

    fn take_expired(&self, retention: Duration) -> Option<Segment> {
        let mut files = self.files.lock();
        let (too_many, released) = (files.closed.len() > RETAINED_SEGMENTS, files.released);
        files
            .closed
            .pop_front_if(|oldest| (oldest.age() >= retention || too_many) && oldest.highest <= released)
    }

    fn roll(&self, files: &mut Files) {
        files.file.sync();
        let next = Segment::new(files.active.number + 1);
        files.file = self.disk.create(&next.name());
        self.disk.sync_names();
        eprintln!("INFO rolled to segment {}", next.number);
        files.closed.push_back(mem::replace(&mut files.active, next));
    }
}

fn record(entry: &Entry) -> Vec<u8> {
    let body = encode(entry);
    encode(&(crc32fast::hash(&body), body))
}

/// Stops at the first torn record.
fn decode(mut bytes: &[u8]) -> Vec<Entry> {
    let next = || {
        let (checksum, body) = <(u32, Vec<u8>)>::deserialize(&mut bytes).ok()?;
        (crc32fast::hash(&body) == checksum).then(|| borsh::from_slice(&body).ok())?
    };
    std::iter::from_fn(next).collect()
}

fn replay(records: impl Iterator<Item = Entry>, checkpoint: Position) -> Log {
    let mut run: Vec<Entry> = Vec::new();
    for entry in records {
        while run.pop_if(|last| last.at.index >= entry.at.index).is_some() {}
        if run.last().is_some_and(|last| last.at.index + 1 != entry.at.index) {
            run.clear();
        }
        run.push(entry);
    }
    let first = run.first().map_or(0, |entry| entry.at.index);
    assert!(first <= checkpoint.index + 1, "the log begins at {first}, after the checkpoint");
    let mut log = Log::after(checkpoint);
    // A log that disagrees with an installed checkpoint is a deposed leader's.
    if !run.iter().any(|entry| entry.at.index == checkpoint.index && entry.at != checkpoint) {
        run.into_iter().filter(|entry| entry.at.index > checkpoint.index).for_each(|entry| log.put(entry));
    }
    log
}
