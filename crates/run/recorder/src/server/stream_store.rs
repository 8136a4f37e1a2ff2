//! One stream on one recorder.

use std::io::{self, ErrorKind};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use record::{FileName, FrameNo, Frames, Position, Stream};
use tracing::warn;

use super::disk::Disk;
use super::file::File;
use crate::lock;
use crate::message::{Append, Fenced, Holding, Read, Response};

pub struct StreamStore {
    stream: Stream,
    /// Held for the whole of an append, so that a fence falls cleanly before it or after it.
    promises: Mutex<Promises>,
    /// Never held while the disk works, so that readers don't wait for a sync.
    index: Mutex<Index>,
}

#[derive(Default)]
struct Promises {
    reached: Position,
    fenced: bool,
    /// The file that the next frame may be added to.
    open: Option<usize>,
}

#[derive(Default)]
struct Index {
    /// Append-only, so an index identifies a file. A lost file stays in the list with no frames.
    files: Vec<File>,
    serials: u64,
    acknowledged: Position,
    /// Which file is read back next although it seems unchanged.
    periodic_audit: usize,
}

/// Consecutive, intact frames that belong in one file.
pub struct Piece<'a> {
    pub first: FrameNo,
    pub end: FrameNo,
    pub bytes: &'a [u8],
    opens_chunk: bool,
}

impl<'a> Piece<'a> {
    /// The frames from `first` up to `end` or to any damage, split where a chunk begins.
    pub fn split(stream: Stream, first: FrameNo, end: FrameNo, bytes: &'a [u8]) -> Vec<Piece<'a>> {
        let (mut pieces, mut start, mut offset) = (Vec::<Piece>::new(), 0, 0);
        for (frame, place) in Frames::new(stream, first, bytes) {
            let expected = pieces.last().map_or(first, |piece| piece.end);
            if frame.number != expected || place.start != offset || frame.number >= end {
                break;
            }
            if pieces.is_empty() || frame.opens_chunk() {
                start = offset;
                pieces.push(Piece { first: expected, end, bytes, opens_chunk: frame.opens_chunk() });
            }
            offset = place.end;
            if let Some(piece) = pieces.last_mut() {
                (piece.end, piece.bytes) = (expected.next(), &bytes[start..offset]);
            }
        }
        pieces
    }
}

impl StreamStore {
    pub fn new(stream: Stream) -> StreamStore {
        StreamStore { stream, promises: Mutex::default(), index: Mutex::default() }
    }

    /// Stores the frames. Duplicates are stored again, since the disk may have lost the first copy.
    pub fn append(&self, disk: &dyn Disk, append: &Append) -> Result<Response> {
        let pieces = Piece::split(self.stream, append.first, append.end.frame, &append.frames);
        ensure!(
            pieces.last().is_some_and(|last| last.end == append.end.frame),
            "the frames arrived corrupted"
        );

        let mut promises = lock(&self.promises);
        if promises.fenced {
            return Ok(Response::Fenced(self.report_outcomes(&promises)));
        }
        {
            let mut index = lock(&self.index);
            index.acknowledged = index.acknowledged.max(append.acknowledged);
        }
        for piece in &pieces {
            let extended = promises.open.take().filter(|&open| self.extend(disk, open, piece));
            promises.open = Some(extended.map_or_else(|| self.create(disk, piece), Ok)?);
        }
        promises.reached = promises.reached.max(append.end);
        Ok(Response::Stored(append.end.frame))
    }

    /// Returns false if the piece needs a new file. A file is never written again after a failure,
    /// because a second sync may succeed without having saved what the first did not.
    fn extend(&self, disk: &dyn Disk, open: usize, piece: &Piece) -> bool {
        let (name, length, end) = {
            let file = &lock(&self.index).files[open];
            (file.name, file.length, file.frames.end())
        };
        if piece.opens_chunk || end != Some(piece.first) {
            return false;
        }
        let extended = disk.extend(name, length, piece.bytes);
        match &extended {
            Ok(()) => lock(&self.index).files[open].extend(piece.bytes),
            Err(error) => warn!("can't add to {name}: {error}"),
        }
        extended.is_ok()
    }

    pub fn create(&self, disk: &dyn Disk, piece: &Piece) -> Result<usize> {
        let name = {
            let mut index = lock(&self.index);
            index.serials += 1;
            FileName { stream: self.stream, first: piece.first, serial: index.serials }
        };
        disk.create(name, piece.bytes).with_context(|| format!("can't write {name}"))?;
        let file = File::holding(name, piece.bytes);
        let mut index = lock(&self.index);
        if let Some(previous) = index.files.last_mut() {
            previous.thin_out();
        }
        index.files.push(file);
        Ok(index.files.len() - 1)
    }

    pub fn fence(&self, disk: &dyn Disk) -> Fenced {
        lock(&self.promises).fenced = true;
        self.audit(disk);
        self.report_outcomes(&lock(&self.promises))
    }

    fn report_outcomes(&self, promises: &Promises) -> Fenced {
        let last = promises.reached.frame.0.checked_sub(1).map(FrameNo);
        let held = |last| {
            lock(&self.index).files.iter().any(|file| file.read_errors == 0 && file.frames.contains(last))
        };
        Fenced { reached: promises.reached, intact: last.is_none_or(held) }
    }

    /// Returns the frames that the disk can deliver intact now. The audit reports any that it can't. Fails if the disk
    /// may have the first, since a reader takes an empty answer to mean that it does not.
    pub fn read(&self, disk: &dyn Disk, read: Read) -> io::Result<Vec<u8>> {
        let (end, places) = {
            let index = lock(&self.index);
            let end = read.settled.max(index.acknowledged.frame);
            let files = index.files.iter().rev().filter(|file| read.from < end && !file.is_given_up());
            (
                end,
                Vec::from_iter(
                    files.filter_map(|file| Some((file.name, file.locate(read.from, read.bytes)?))),
                ),
            )
        };
        let intact = |first, bytes: &[u8]| {
            let (_, from) =
                Frames::new(self.stream, first, bytes).find(|(frame, _)| frame.number == read.from)?;
            let pieces = Piece::split(self.stream, read.from, end, &bytes[from.start..]);
            Some(pieces.first()?.bytes.to_vec())
        };
        let mut otherwise = Ok(Vec::new());
        for (name, (first, place)) in places {
            match empty_if_gone(disk.read(name, place)).map(|bytes| intact(first, &bytes)) {
                Ok(Some(frames)) => return Ok(frames),
                Ok(None) => {}
                Err(error) => otherwise = Err(error),
            }
        }
        otherwise
    }

    /// An unreadable file is left out, so that its frames get another copy.
    pub fn holding(&self) -> Holding {
        let index = lock(&self.index);
        let readable = index.files.iter().filter(|file| file.read_errors == 0);
        Holding {
            frames: readable.flat_map(|file| file.frames.iter()).collect(),
            acknowledged: index.acknowledged,
            has_read_errors: index.files.iter().any(|file| file.read_errors > 0),
            is_in_doubt: index.files.iter().any(|file| file.read_errors > 0 && !file.is_given_up()),
        }
    }

    /// Reads back every file that has changed since it was last read back.
    pub fn audit(&self, disk: &dyn Disk) {
        let count = lock(&self.index).files.len();
        for place in 0..count {
            let (name, audited, is_lost) = {
                let file = &lock(&self.index).files[place];
                (file.name, file.audited, file.frames.end().is_none())
            };
            if !is_lost
                && (audited.is_none() || disk.version(name).ok() != audited)
                && let Err(error) = self.read_back(disk, place)
            {
                let file = &mut lock(&self.index).files[place];
                if file.read_errors == 0 {
                    warn!("can't read {name}, and will keep trying: {error}");
                }
                (file.audited, file.read_errors) = (None, file.read_errors.saturating_add(1));
            }
        }
    }

    /// Makes the next audit reread one more file, in rotation, because bit rot does not change a file's
    /// metadata.
    pub fn schedule_reread(&self) {
        let mut index = lock(&self.index);
        index.periodic_audit += 1;
        if let Some(place) = index.periodic_audit.checked_rem(index.files.len()) {
            let file = &mut index.files[place];
            (file.audited, file.tested_bytes) = (None, 0);
        }
    }

    /// Forgets frames only if their file is gone or their checksums fail. Any other error may pass.
    fn read_back(&self, disk: &dyn Disk, place: usize) -> io::Result<()> {
        let (found, as_expected) = self.inspect(disk, place)?;
        if as_expected {
            let file = &mut lock(&self.index).files[place];
            (file.audited, file.read_errors) = (found.audited.filter(|_| file.length == found.length), 0);
            file.tested_bytes = found.length;
            return Ok(());
        }
        warn!("{} is damaged or gone; what it held will be restored from another copy", found.name);
        // Look again with appends held off, since it may have grown meanwhile.
        let mut promises = lock(&self.promises);
        promises.open.take_if(|open| *open == place);
        let (found, _) = self.inspect(disk, place)?;
        lock(&self.index).files[place] = found;
        Ok(())
    }

    /// What the disk has of a file, and whether that is what it should.
    fn inspect(&self, disk: &dyn Disk, place: usize) -> io::Result<(File, bool)> {
        let expected = lock(&self.index).files[place].clone();
        let audited = disk.version(expected.name).ok();
        let evicted = disk.evict(expected.name, expected.tested_bytes);
        let bytes = empty_if_gone(evicted.and_then(|()| disk.read(expected.name, 0..expected.length)))?;
        let mut found = File::holding(expected.name, &bytes);
        found.audited = audited;
        let as_expected = found.frames == expected.frames;
        Ok((found, as_expected))
    }
}

fn empty_if_gone(read: io::Result<Vec<u8>>) -> io::Result<Vec<u8>> {
    read.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(Vec::new()) } else { Err(error) })
}
