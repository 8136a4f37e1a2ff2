//! A stream's files, and taking each frame from whichever of them has it intact.

use std::fmt;
use std::io::Read;
use std::ops::Range;
use std::path::PathBuf;

use history::Folder;

use crate::{CHUNK_BYTES, Frame, FrameNo, Frames, MAX_FRAME_BYTES, Stream, StreamId};

/// A file holds consecutive frames of one chunk, and nothing else. Its name says which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileName {
    pub stream: Stream,
    pub first: FrameNo,
    /// Distinguishes files that begin at the same frame, as a damaged one and its replacement do.
    pub serial: u64,
}

/// The record's folder, and a file's path beneath it.
pub(crate) type Location = (Folder, PathBuf);

/// A cursor over all the files of one stream. It is fastest when asked for rising numbers.
pub(crate) struct Copies<'a> {
    /// Sorted by first frame.
    files: &'a [(FileName, Location)],
    /// For each file that has been read, the frame after its last.
    ends: Vec<Option<FrameNo>>,
    /// The last two files read, the latest first: two copies with damage take turns.
    loaded: Vec<Loaded>,
}

struct Loaded {
    bytes: Vec<u8>,
    frames: Vec<(FrameNo, Range<usize>)>,
}

impl FileName {
    pub fn parse(name: &str) -> Option<FileName> {
        let mut fields = name.strip_prefix(['s', 'e'])?.strip_suffix(".frames")?.split('-');
        let index = fields.next()?.parse().ok()?;
        let id = if name.starts_with('e') { StreamId::of_events(index) } else { StreamId(index) };
        if !id.is_possible() || id.index() != index {
            return None;
        }
        let salt = u32::from_str_radix(fields.next()?, 16).ok()?;
        let first = FrameNo(fields.next()?.parse().ok()?);
        Some(FileName { stream: Stream { id, salt }, first, serial: fields.next()?.parse().ok()? })
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FileName { stream, first, serial } = self;
        let kind = if stream.id.holds_events() { 'e' } else { 's' };
        write!(f, "{kind}{}-{:08x}-{:010}-{serial}.frames", stream.id.index(), stream.salt, first.0)
    }
}

impl<'a> Copies<'a> {
    pub fn new(files: &'a [(FileName, Location)]) -> Copies<'a> {
        Copies { files, ends: vec![None; files.len()], loaded: Vec::new() }
    }

    pub fn frame(&mut self, number: FrameNo) -> Option<Frame<'_>> {
        if !self.loaded.iter().any(|loaded| loaded.frame(number).is_some()) {
            let loaded = self.load(number)?;
            self.loaded.insert(0, loaded);
            self.loaded.truncate(2);
        }
        self.loaded.iter().find_map(|loaded| loaded.frame(number))
    }

    fn load(&mut self, number: FrameNo) -> Option<Loaded> {
        let candidates = self.files.partition_point(|(name, _)| name.first <= number);
        (0..candidates).rev().find_map(|index| {
            if self.ends[index].is_some_and(|end| end <= number) {
                return None;
            }
            let loaded = Loaded::read(&self.files[index]);
            self.ends[index] = Some(loaded.frames.last().map_or(FrameNo(0), |(last, _)| last.next()));
            loaded.frame(number).is_some().then_some(loaded)
        })
    }
}

impl Loaded {
    fn read((name, (folder, path)): &(FileName, Location)) -> Loaded {
        let mut bytes = Vec::new();
        let limit = (CHUNK_BYTES + MAX_FRAME_BYTES) as u64;
        // A file that can't be read is one more damaged copy. What was read before the error counts,
        // and a frame that no copy yields is reported as a gap.
        let _ = folder.file(path).and_then(|file| {
            bytes.reserve_exact(file.metadata().map_or(0, |about| about.len().min(limit)) as usize);
            file.take(limit).read_to_end(&mut bytes)
        });
        let frames = Frames::new(name.stream, name.first, &bytes);
        Loaded { frames: frames.map(|(frame, place)| (frame.number, place)).collect(), bytes }
    }

    fn frame(&self, number: FrameNo) -> Option<Frame<'_>> {
        let if_undamaged = number.0.checked_sub(self.frames.first()?.0.0)? as usize;
        let index = match self.frames.get(if_undamaged) {
            Some((found, _)) if *found == number => if_undamaged,
            _ => self.frames.binary_search_by_key(&number, |(found, _)| *found).ok()?,
        };
        Some(Frame { number, bytes: &self.bytes[self.frames[index].1.clone()] })
    }
}
