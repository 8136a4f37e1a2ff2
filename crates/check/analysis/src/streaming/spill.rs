//! The operations of key groups that are not in use, in a temporary file.
//!
//! A night has millions of retired groups, and each is read again after the last heal. A group is checked whole, so
//! its operations must be kept until then. Each piece names the one before it, so a group needs only one position in
//! memory.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use history::{Counts, Op};
use serde::{Deserialize, Serialize};

pub struct Spill {
    folder: PathBuf,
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
    pub fn new(folder: PathBuf) -> Spill {
        Spill { folder, file: None, length: 0 }
    }

    /// Adds `ops` to the group whose latest piece is `earlier`. `counted` is given if the group has just been checked.
    pub fn append(
        &mut self,
        earlier: Option<Piece>,
        ops: &[Op],
        counted: Option<&Counted>,
    ) -> io::Result<Piece> {
        let bytes = postcard::to_stdvec(&(earlier, ops, counted)).map_err(io::Error::other)?;
        let length = bytes.len().try_into().map_err(io::Error::other)?;
        let piece = Piece { start: self.length, length, checksum: crc32fast::hash(&bytes) };
        self.file().and_then(|file| file.write_all_at(&bytes, piece.start)).map_err(|error| {
            let folder = self.folder.display();
            io::Error::new(
                error.kind(),
                format!("can't keep retired key groups in {folder} ({error}); make room there"),
            )
        })?;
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
                let folder = self.folder.display();
                return Err(io::Error::other(format!(
                    "a temporary file in {folder} was damaged; check that disk"
                )));
            }
            let (earlier, ops, counted): (_, Vec<Op>, Option<Counted>) =
                postcard::from_bytes(&bytes).map_err(io::Error::other)?;
            pieces.push(ops);
            (next, latest) = (earlier, latest.or(counted));
        }
        Ok((pieces.into_iter().rev().flatten().collect(), latest.unwrap_or_default()))
    }

    fn file(&mut self) -> io::Result<&File> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.folder), Ok)?;
        Ok(self.file.insert(file))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_loaded() {
        let mut spill = Spill::new(std::env::temp_dir());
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
