//! What a file would hold if the disk had lost or misdirected a write that the store has since synced.
//!
//! The page cache would hide such a write until the store restarted. So nothing is done when the write is made, and the
//! damage is worked out afterwards, from the entries that its sync took out of the undo log.

use alloc::collections::VecDeque;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::contents::{Change, OldBytes, Undo};
use super::{BLOCK, FileSystem, Ino};
use crate::Storage;

const MAX_FILES: usize = 64;
const MAX_WRITES: usize = 8;
/// FUSE cuts longer writes into pieces of this size.
const MAX_WRITE_BYTES: u64 = 128 << 10;

/// The last synced writes of the last files to be synced, latest first. Every later change of such a file is here too, or
/// is pending.
#[derive(Default)]
pub struct SyncedWrites(VecDeque<(Ino, VecDeque<OldBytes>)>);

#[derive(Debug, Serialize, Deserialize)]
pub struct LostWrite {
    /// From the disk's root.
    pub path: String,
    pub range: Range<u64>,
    /// What the range would hold.
    pub stale: Vec<u8>,
    /// Where a misdirected write would have gone, and its bytes.
    pub stray: Option<(u64, Vec<u8>)>,
}

impl SyncedWrites {
    pub fn note(&mut self, ino: Ino, saved: Vec<Change>) {
        let known = self.0.iter().position(|(other, _)| *other == ino).and_then(|index| self.0.remove(index));
        let (_, mut writes) = known.unwrap_or_default();
        for change in saved {
            match change.undo {
                Undo::Write(old) if old.range.end - old.range.start <= MAX_WRITE_BYTES => {
                    writes.push_front(old)
                }
                Undo::Write(_) | Undo::Discard { .. } => writes.clear(),
                Undo::Grow => {}
            }
            writes.truncate(MAX_WRITES);
        }
        if !writes.is_empty() {
            self.0.push_front((ino, writes));
            self.0.truncate(MAX_FILES);
        }
    }

    pub fn forget(&mut self, ino: Ino) {
        self.0.retain(|(other, _)| *other != ino);
    }
}

impl<S: Storage> FileSystem<S> {
    /// Draws a file first, so that one which is seldom written, such as a vote's, is as likely as the log. `None` if no
    /// write's loss would show.
    pub fn draw_lost_write(&self, is_misdirected: bool, seed: u64) -> Option<LostWrite> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut files = Vec::from_iter(self.synced_writes.0.iter().filter(|(ino, _)| self.can_damage(*ino)));
        files.shuffle(&mut random);
        for (ino, writes) in files {
            let contents = &self.inode(*ino).contents;
            let mut candidates = Vec::from_iter(writes.iter().enumerate());
            candidates.shuffle(&mut random);
            for (age, old) in candidates {
                let range = old.range.clone();
                let (mut written, mut stale) =
                    (contents.read(&self.image, range.clone()), old.get(range.clone()));
                let later = writes.iter().take(age).map(|later| later.range.clone());
                for later in later.chain(contents.pending().filter_map(Change::range)) {
                    let [start, end] = [later.start, later.end]
                        .map(|at| (at.clamp(range.start, range.end) - range.start) as usize);
                    stale[start..end].copy_from_slice(&written[start..end]);
                }
                if stale == written {
                    continue;
                }
                // Over another write, a record may keep a valid checksum. In another block it has the same alignment.
                let block = random.random_range(0..contents.size.div_ceil(BLOCK));
                let places = writes
                    .iter()
                    .map(|other| other.range.start)
                    .chain([block * BLOCK + range.start % BLOCK; MAX_WRITES]);
                let is_apart = |place: &u64| {
                    *place < contents.size && place.abs_diff(range.start) >= written.len() as u64
                };
                let place = Vec::from_iter(places.filter(is_apart)).choose(&mut random).copied();
                let stray = place.filter(|_| is_misdirected).map(|place| {
                    written.truncate((contents.size - place) as usize);
                    (place, written)
                });
                if stray.is_some() == is_misdirected {
                    return Some(LostWrite { path: self.path(*ino), range, stale, stray });
                }
            }
        }
        None
    }

    /// Whether the file can be opened by its last name, and has not been truncated since its last sync.
    fn can_damage(&self, ino: Ino) -> bool {
        let Some(inode) = self.inodes.get(&ino) else { return false };
        let found = self
            .path(ino)
            .split('/')
            .try_fold(super::ROOT, |directory, name| self.inode(directory).entry(name.as_bytes()));
        found == Some(ino)
            && !inode.contents.pending().any(|change| matches!(change.undo, Undo::Discard { .. }))
    }
}
