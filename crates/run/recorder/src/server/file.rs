//! What a recorder remembers of one of its files: which frames are in it, and roughly where.

use std::ops::Range;

use record::{FileName, FrameNo, Frames};

use super::disk::Version;
use crate::message::Ranges;

/// The distance between index marks, and so the most that a read wastes. Tails read a little of a growing
/// file many times a second.
const MARK_BYTES: u64 = 16 << 10;
/// A full file is read in long strides, each of which ends at a mark, so that few marks cost little.
const SPARSE_MARK_BYTES: u64 = 256 << 10;
/// A file is read back about once a second while it is unreadable, and five times a second during the seal.
const MAX_READ_ERRORS: u32 = 20;

#[derive(Clone, Debug)]
pub struct File {
    pub name: FileName,
    /// How many bytes have been synced. A failed write may have left more.
    pub length: u64,
    pub frames: Ranges,
    /// Where some of its frames begin, the first among them.
    marks: Vec<(FrameNo, u64)>,
    /// The file's version when it was last read back and found to hold `frames`.
    pub audited: Option<Version>,
    /// How many bytes the next audit may take from the page cache, since an earlier one read them from the disk.
    pub tested_bytes: u64,
    /// How many attempts in a row to read it back have failed with an error that may pass.
    pub read_errors: u32,
}

impl File {
    pub fn holding(name: FileName, bytes: &[u8]) -> File {
        let mut file = File {
            name,
            length: 0,
            frames: Ranges::default(),
            marks: Vec::new(),
            audited: None,
            tested_bytes: 0,
            read_errors: 0,
        };
        file.extend(bytes);
        file
    }

    /// Whether the file has been unreadable for so long that nobody should wait for it.
    pub fn is_given_up(&self) -> bool {
        self.read_errors > MAX_READ_ERRORS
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

    /// Forgets most of the marks, which would otherwise take a thousandth of the record's size.
    pub fn thin_out(&mut self) {
        self.marks.dedup_by(|(_, offset), (_, kept)| *offset - *kept < SPARSE_MARK_BYTES);
        // Copy the vector, because shrinking it in place fragments the heap.
        self.marks = self.marks.to_vec();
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

#[cfg(test)]
mod tests {
    use clock::{Exchange, Local};
    use history::Time;
    use record::{CHUNK_BYTES, Encoder, Stream, StreamId};

    use super::*;

    const STREAM: Stream = Stream { id: StreamId(0), salt: 7 };

    /// A chunk's worth of frames, each about as large as a night's, in a file that has been thinned out.
    fn full_file() -> (File, Vec<u8>) {
        let (mut encoder, mut bytes) = (Encoder::new(STREAM, 0..1, CHUNK_BYTES), Vec::new());
        while bytes.len() < CHUNK_BYTES {
            for _ in 0..500 {
                encoder.exchange(Exchange { sent: Local(0), received: Local(0), stamp: Time(0), leap_ns: 0 });
            }
            bytes.extend(encoder.cut().unwrap().unwrap().bytes);
        }
        let mut file = File::holding(FileName { stream: STREAM, first: FrameNo(0), serial: 1 }, &bytes);
        file.thin_out();
        (file, bytes)
    }

    #[test]
    fn a_full_file_keeps_few_marks() {
        let (file, _) = full_file();
        assert!(file.marks.capacity() <= 16, "it has room for {}", file.marks.capacity());
    }

    #[test]
    fn every_frame_is_still_found_within_one_stride() {
        let (file, bytes) = full_file();
        for (frame, place) in Frames::new(STREAM, FrameNo(0), &bytes) {
            let (first, range) = file.locate(frame.number, 1).unwrap();
            assert!(range.start <= place.start as u64 && place.end as u64 <= range.end);
            assert!(range.end - range.start < 2 * SPARSE_MARK_BYTES);
            let mut located = Frames::new(STREAM, first, &bytes[range.start as usize..]).unbroken();
            assert!(located.next().is_some(), "{first} does not begin at its mark");
        }
    }
}
