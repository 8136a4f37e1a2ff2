//! What a recorder remembers of one of its files: which frames are in it, and roughly where.

use std::ops::Range;

use record::{FileName, FrameNo, Frames};

use super::disk::Version;
use crate::ranges::Ranges;

/// A read wastes about this much at each end, and the marks take a thousandth of the file's size.
const MARK_BYTES: u64 = 16 << 10;

#[derive(Clone, Debug)]
pub struct File {
    pub name: FileName,
    /// How much of it has been synced. A failed write may have left more.
    pub length: u64,
    pub frames: Ranges,
    /// Where some of its frames begin, the first among them.
    marks: Vec<(FrameNo, u64)>,
    /// What it was when it was last read back and found to hold `frames`.
    pub audited: Option<Version>,
}

impl File {
    pub fn holding(name: FileName, bytes: &[u8]) -> File {
        let mut file = File { name, length: 0, frames: Ranges::default(), marks: Vec::new(), audited: None };
        file.extend(bytes);
        file
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        let next = self.frames.end().unwrap_or(self.name.first);
        for (frame, place) in Frames::new(self.name.stream, next, bytes) {
            let offset = self.length + place.start as u64;
            if self.marks.last().is_none_or(|&(_, last)| offset - last >= MARK_BYTES) {
                self.marks.push((frame.number, offset));
            }
            self.frames.insert(frame.number..frame.number.next());
        }
        self.length += bytes.len() as u64;
        self.audited = None;
    }

    /// Whole frames that include `from` and about `bytes` more: the first of them, and their place.
    pub fn locate(&self, from: FrameNo, bytes: usize) -> Option<(FrameNo, Range<u64>)> {
        if !self.frames.contains(from) {
            return None;
        }
        let (before, after) = self.marks.split_at(self.marks.partition_point(|&(frame, _)| frame <= from));
        let &(first, start) = before.last()?;
        let end = after.iter().map(|&(_, offset)| offset).find(|offset| offset - start >= bytes as u64);
        Some((first, start..end.unwrap_or(self.length)))
    }
}
