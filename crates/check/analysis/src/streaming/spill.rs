//! The operations of key groups that are not in use, compressed in a temporary file.
//!
//! A night has millions of retired groups, and each is read again after the last heal. A group is checked whole, so
//! its operations must be kept until then. Each piece names the one before it, so a group needs only one position in
//! memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use history::{Counts, Op};
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;

use crate::streaming::Scratch;

/// Most of a group is the same values, read again and again. Higher levels gain little more.
const COMPRESSION_LEVEL: i32 = 1;

pub struct Spill {
    scratch: Scratch,
    /// Made when it is first needed.
    compressor: Option<Compressor<'static>>,
    file: Option<File>,
    length: u64,
}

/// Where a group's latest piece is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Piece {
    start: u64,
    length: u32,
    checksum: u32,
}

/// What the check of a whole group added to its shard's totals.
#[derive(Default, Serialize, Deserialize)]
pub struct Counted {
    pub counts: Counts,
    pub lost: u64,
    pub unobserved: u64,
}

impl Spill {
    pub fn new(scratch: Scratch) -> Spill {
        Spill { scratch, compressor: None, file: None, length: 0 }
    }

    /// Adds `ops` to the group whose latest piece is `earlier`. `counted` is given if the group has just been checked.
    pub fn append(
        &mut self,
        earlier: Option<Piece>,
        ops: &[Op],
        counted: Option<&Counted>,
    ) -> io::Result<Piece> {
        let bytes = postcard::to_stdvec(&(earlier, ops, counted)).map_err(io::Error::other)?;
        let compressor = self.compressor.take().map_or_else(|| Compressor::new(COMPRESSION_LEVEL), Ok)?;
        let bytes = self.compressor.insert(compressor).compress(&bytes)?;
        let length = bytes.len().try_into().map_err(io::Error::other)?;
        let piece = Piece { start: self.length, length, checksum: crc32fast::hash(&bytes) };
        let written = self.file().and_then(|file| file.write_all_at(&bytes, piece.start));
        written.map_err(|error| self.scratch.explain(error))?;
        self.length += u64::from(length);
        Ok(piece)
    }

    /// A group's operations, in the order in which they were appended, and what its latest check counted.
    pub fn load(&mut self, mut next: Option<Piece>) -> io::Result<(Vec<Op>, Counted)> {
        let (mut pieces, mut latest) = (Vec::new(), None);
        while let Some(Piece { start, length, checksum }) = next {
            let mut bytes = vec![0; length as usize];
            self.file()?.read_exact_at(&mut bytes, start)?;
            if crc32fast::hash(&bytes) != checksum {
                return Err(self.scratch.explain("it was damaged"));
            }
            let (earlier, ops, counted): (_, Vec<Op>, Option<Counted>) =
                postcard::from_bytes(&zstd::decode_all(&bytes[..])?).map_err(io::Error::other)?;
            pieces.push(ops);
            (next, latest) = (earlier, latest.or(counted));
        }
        Ok((pieces.into_iter().rev().flatten().collect(), latest.unwrap_or_default()))
    }

    fn file(&mut self) -> io::Result<&File> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(self.scratch.folder()), Ok)?;
        Ok(self.file.insert(file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_loaded() {
        let mut spill = Spill::new(Scratch::default());
        let first = spill.append(None, &[], None).unwrap();
        let last = spill.append(Some(first), &[], Some(&Counted { lost: 3, ..Counted::default() })).unwrap();
        for bit in 0..8 * spill.length {
            let mut byte = [0];
            spill.file().unwrap().read_exact_at(&mut byte, bit / 8).unwrap();
            spill.file().unwrap().write_all_at(&[byte[0] ^ 1 << (bit % 8)], bit / 8).unwrap();
            assert!(spill.load(Some(last)).is_err(), "bit {bit}");
            spill.file().unwrap().write_all_at(&byte, bit / 8).unwrap();
            assert_eq!(spill.load(Some(last)).unwrap().1.lost, 3);
        }
    }
}
