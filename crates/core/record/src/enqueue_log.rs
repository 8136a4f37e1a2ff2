//! Which queue each message of a run was sent to, in a temporary file.
//!
//! An at-least-once queue may deliver a message again hours later, so its check must remember every enqueue: a night has
//! 400 million. A value names its writer, and each worker's values ascend. So they are kept by worker, as differences, at
//! about 4 bytes a message. Memory holds each worker's last block, and 32 bytes for each block that is in the file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use history::OpId;
use rustc_hash::FxHashMap;

/// A lookup decodes one block.
const BLOCK_BYTES: usize = 1024;
/// Two varints.
const MAX_ENTRY_BYTES: usize = 20;

pub struct EnqueueLog {
    folder: PathBuf,
    file: Option<File>,
    length: u64,
    workers: FxHashMap<i64, Worker>,
}

#[derive(Default)]
struct Worker {
    stored: Vec<StoredBlock>,
    /// For each message, its sequence number less that of the one before, and its queue.
    open: Vec<u8>,
    open_seqs: Seqs,
    last_seq: u32,
}

struct StoredBlock {
    seqs: Seqs,
    offset: u64,
    length: u32,
    checksum: u32,
}

/// The least and the greatest sequence number in a block.
#[derive(Clone, Copy, Default)]
struct Seqs(Option<(u32, u32)>);

impl EnqueueLog {
    /// The file is made in `folder`, once there is a full block.
    pub fn new(folder: &Path) -> EnqueueLog {
        EnqueueLog { folder: folder.to_owned(), file: None, length: 0, workers: FxHashMap::default() }
    }

    /// Messages may be added in any order.
    pub fn add(&mut self, queue: u64, value: i64) -> io::Result<()> {
        let (number, seq) = split(value);
        let worker = self.workers.entry(number).or_default();
        let entry = (seq.wrapping_sub(worker.last_seq) as i32, queue);
        let scratch = &mut [0; MAX_ENTRY_BYTES];
        worker.open.extend_from_slice(postcard::to_slice(&entry, scratch).map_err(io::Error::other)?);
        (worker.open_seqs, worker.last_seq) = (worker.open_seqs.with(seq), seq);
        if worker.open.len() + MAX_ENTRY_BYTES <= BLOCK_BYTES {
            return Ok(());
        }
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.folder), Ok);
        file.and_then(|file| self.file.insert(file).write_all_at(&worker.open, self.length)).map_err(
            |error| {
                let folder = self.folder.display();
                io::Error::new(
                    error.kind(),
                    format!("can't keep enqueues in {folder} ({error}); make room there"),
                )
            },
        )?;
        worker.stored.push(StoredBlock {
            seqs: std::mem::take(&mut worker.open_seqs),
            offset: self.length,
            length: worker.open.len() as u32,
            checksum: crc32fast::hash(&worker.open),
        });
        (self.length, worker.last_seq) = (self.length + worker.open.len() as u64, 0);
        worker.open.clear();
        Ok(())
    }

    pub fn contains(&self, queue: u64, value: i64) -> io::Result<bool> {
        let (number, seq) = split(value);
        let Some(worker) = self.workers.get(&number) else { return Ok(false) };
        if worker.open_seqs.may_hold(seq) && holds(&worker.open, queue, seq)? {
            return Ok(true);
        }
        for block in worker.stored.iter().rev().filter(|block| block.seqs.may_hold(seq)) {
            if holds(&self.load(block)?, queue, seq)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn load(&self, block: &StoredBlock) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; block.length as usize];
        self.file.as_ref().expect("a block was stored in it").read_exact_at(&mut bytes, block.offset)?;
        if crc32fast::hash(&bytes) != block.checksum {
            let folder = self.folder.display();
            return Err(io::Error::other(format!(
                "a temporary file in {folder} was damaged; check that disk"
            )));
        }
        Ok(bytes)
    }
}

impl Seqs {
    fn with(self, seq: u32) -> Seqs {
        Seqs(Some(self.0.map_or((seq, seq), |(least, greatest)| (least.min(seq), greatest.max(seq)))))
    }

    fn may_hold(self, seq: u32) -> bool {
        self.0.is_some_and(|(least, greatest)| (least..=greatest).contains(&seq))
    }
}

fn split(value: i64) -> (i64, u32) {
    let OpId { worker, seq } = OpId::writer_of(value);
    (worker, seq as u32)
}

fn holds(mut block: &[u8], queue: u64, seq: u32) -> io::Result<bool> {
    let mut last_seq = 0_u32;
    while !block.is_empty() {
        let (step, sent_to): (i32, u64);
        ((step, sent_to), block) = postcard::take_from_bytes(block).map_err(io::Error::other)?;
        last_seq = last_seq.wrapping_add_signed(step);
        if (sent_to, last_seq) == (queue, seq) {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_contains_what_a_set_does() {
        let (mut rng, mut set) = (ChaCha8Rng::seed_from_u64(1), BTreeSet::new());
        let mut log = EnqueueLog::new(&std::env::temp_dir());
        for step in 0..30_000_i64 {
            let mut draw = |spread: i64| {
                let value = match rng.random_ratio(1, 100) {
                    true => rng.random(),
                    false => rng.random_range(-1..2_i64) << 32 | (step - rng.random_range(0..=spread)).abs(),
                };
                ([0, 1, u64::MAX][rng.random_range(0..3)], value)
            };
            let (added, sought) = (draw(20), draw(step));
            log.add(added.0, added.1).unwrap();
            set.insert(added);
            assert_eq!(log.contains(sought.0, sought.1).unwrap(), set.contains(&sought), "{sought:?}");
        }
        assert!(log.length > 0 && set.iter().all(|&(queue, value)| log.contains(queue, value).unwrap()));
    }

    #[test]
    fn a_damaged_block_is_an_error() {
        let mut log = EnqueueLog::new(&std::env::temp_dir());
        (0..2000).for_each(|value| log.add(7, value).unwrap());
        log.file.as_ref().unwrap().write_all_at(&[8], 1).unwrap();
        assert!(log.contains(7, 0).unwrap_err().to_string().contains("damaged"));
    }
}
