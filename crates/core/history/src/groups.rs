//! Groups items by key, when there may be more of them than fit in memory.
//!
//! A map from key to list costs an allocation for each key and a cache miss for each item, and can't be
//! spilled. So items are packed, an operation into about 40 bytes, into one of 1,021 buckets by the hash of
//! their key. Buckets are spilled to a temporary file when they outgrow their budget, and are read back and
//! sorted by key one at a time.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, Write};
use std::marker::PhantomData;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use postcard::ser_flavors::Flavor;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A prime, so that the choice of bucket leaves no pattern in the hashes of a bucket's keys.
const BUCKETS: u64 = 1021;
/// Each thread that fills buckets looks at every item.
const MAX_FILLERS: usize = 8;
/// A bucket grows by blocks of up to this many bytes, since one that doubled would touch twice the memory.
const BLOCK: usize = 64 << 10;

pub struct Groups<T> {
    buckets: Vec<Bucket<T>>,
    budget: usize,
    held: usize,
    spill: Option<Arc<File>>,
    spilled: u64,
    scratch: Vec<u8>,
}

/// A key and a packed item, each prefixed with its length. Any thread can make one, which leaves only a copy
/// to the thread that owns the buckets.
#[derive(Clone, Copy)]
pub(crate) struct PackedItem<'a>(pub &'a [u8]);

/// All the items of some keys.
pub struct Bucket<T> {
    /// Packed items, end to end.
    records: Vec<u8>,
    /// The blocks that were filled before `records`.
    full: Vec<Vec<u8>>,
    /// Where the bucket's spilled records are, and their checksums.
    spilled: Vec<(Arc<File>, Range<u64>, u32)>,
    items: usize,
    item: PhantomData<fn() -> T>,
}

struct Chain {
    first: usize,
    last: usize,
    length: usize,
}

impl<T: Serialize + DeserializeOwned> Groups<T> {
    /// Holds up to `budget` bytes in memory, and the rest in the [`spill_folder`](crate::spill_folder).
    pub fn new(budget: usize) -> Groups<T> {
        let bucket = |_| Bucket {
            records: Vec::new(),
            full: Vec::new(),
            spilled: Vec::new(),
            items: 0,
            item: PhantomData,
        };
        Groups {
            buckets: (0..BUCKETS).map(bucket).collect(),
            budget,
            held: 0,
            spill: None,
            spilled: 0,
            scratch: Vec::new(),
        }
    }

    pub fn add(&mut self, key: &str, item: &T) -> io::Result<()> {
        let mut scratch = std::mem::take(&mut self.scratch);
        scratch.clear();
        PackedItem::wrap(key, item, &mut scratch)?;
        self.buckets[PackedItem(&scratch).bucket()].push(&scratch);
        self.held += scratch.len();
        self.scratch = scratch;
        self.keep_to_budget()
    }

    /// Adds items, which must each hold a `T`. Each thread of the rayon pool fills some of the buckets.
    pub(crate) fn add_packed(&mut self, items: &[PackedItem]) -> io::Result<()> {
        let homes: Vec<u16> = items.par_iter().with_min_len(1024).map(|item| item.bucket() as u16).collect();
        let share = self.buckets.len().div_ceil(rayon::current_num_threads().min(MAX_FILLERS));
        self.buckets.par_chunks_mut(share).enumerate().for_each(|(number, own)| {
            for (item, &home) in items.iter().zip(&homes) {
                if let Some(bucket) = own.get_mut(usize::from(home).wrapping_sub(number * share)) {
                    bucket.push(item.0);
                }
            }
        });
        self.held += items.iter().map(|item| item.0.len()).sum::<usize>();
        self.keep_to_budget()
    }

    fn keep_to_budget(&mut self) -> io::Result<()> {
        if self.held > self.budget {
            self.spill().map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("could not spill to disk ({error}); point TMPDIR at more room"),
                )
            })?;
        }
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &self.spill {
            Some(file) => file,
            None => self.spill.insert(Arc::new(tempfile::tempfile_in(crate::spill_folder())?)),
        };
        for bucket in self.buckets.iter_mut().filter(|bucket| !bucket.records.is_empty()) {
            let (start, mut checksum) = (self.spilled, crc32fast::Hasher::new());
            for block in bucket.full.drain(..).chain([std::mem::take(&mut bucket.records)]) {
                file.as_ref().write_all(&block)?;
                checksum.update(&block);
                self.spilled += block.len() as u64;
            }
            bucket.spilled.push((Arc::clone(file), start..self.spilled, checksum.finalize()));
        }
        self.held = 0;
        Ok(())
    }

    pub fn items(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.items).sum()
    }

    /// The buckets, fullest first, so that the cores that share them finish together.
    pub fn into_buckets(mut self) -> Vec<Bucket<T>> {
        self.buckets.retain(|bucket| bucket.items > 0);
        self.buckets.sort_by_key(|bucket| std::cmp::Reverse(bucket.items));
        self.buckets
    }
}

impl<T: DeserializeOwned> Bucket<T> {
    #[inline]
    fn push(&mut self, packed: &[u8]) {
        if self.records.capacity() - self.records.len() < packed.len() {
            let next = Vec::with_capacity((2 * self.records.capacity()).clamp(256, BLOCK).max(packed.len()));
            self.records.shrink_to_fit();
            self.full.push(std::mem::replace(&mut self.records, next));
        }
        self.records.extend_from_slice(packed);
        self.items += 1;
    }

    pub fn items(&self) -> usize {
        self.items
    }

    /// About how many bytes the bucket takes while it is visited, if all of it is one key.
    pub fn footprint(&self) -> usize {
        let spilled: u64 = self.spilled.iter().map(|(_, range, _)| range.end - range.start).sum();
        let held: usize = self.full.iter().chain([&self.records]).map(Vec::len).sum();
        spilled as usize + held + self.items * (size_of::<T>() + size_of::<(&[u8], usize)>())
    }

    /// Calls `visit` with each item and its key, and holds only one spilled block at a time.
    pub fn each(&self, mut visit: impl FnMut(&str, T) -> io::Result<()>) -> io::Result<()> {
        let mut visit_block = |block: &[u8]| {
            packed_items(block).try_for_each(|(key, packed)| {
                let item = postcard::from_bytes(packed).map_err(io::Error::other)?;
                visit(str::from_utf8(key).map_err(io::Error::other)?, item)
            })
        };
        self.spilled.iter().try_for_each(|place| visit_block(&load(place)?))?;
        self.full.iter().chain([&self.records]).try_for_each(|block| visit_block(block))
    }

    /// Calls `visit` with each key and its items, which are in the order that they were added.
    pub fn visit<E: From<io::Error>>(
        self,
        mut visit: impl FnMut(&str, &[T]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut blocks = self.spilled.iter().map(load).collect::<io::Result<Vec<_>>>()?;
        blocks.extend(self.full.into_iter().chain([self.records]));

        // Each item links to its key's next, which spares an allocation for each key.
        let mut chains: Vec<(&[u8], usize)> = Vec::with_capacity(self.items);
        let mut keys: FxHashMap<&[u8], Chain> = FxHashMap::default();
        for (index, (key, packed)) in blocks.iter().flat_map(|block| packed_items(block)).enumerate() {
            chains.push((packed, index));
            let chain = keys.entry(key).or_insert(Chain { first: index, last: index, length: 0 });
            chains[chain.last].1 = index;
            (chain.last, chain.length) = (index, chain.length + 1);
        }
        let mut items = Vec::new();
        for (key, Chain { first: mut next, length, .. }) in keys {
            items.clear();
            items.reserve_exact(length);
            for _ in 0..length {
                let packed;
                (packed, next) = chains[next];
                items.push(postcard::from_bytes(packed).map_err(io::Error::other)?);
            }
            visit(str::from_utf8(key).map_err(io::Error::other)?, &items)?;
        }
        Ok(())
    }
}

impl<'a> PackedItem<'a> {
    /// Appends a packed item to `out`.
    #[inline]
    pub fn wrap(key: &str, item: &impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
        pack(&key, out)?;
        // Nearly every length takes one byte.
        out.push(0);
        let start = out.len();
        pack(item, out)?;
        match out.len() - start {
            length @ ..0x80 => out[start - 1] = length as u8,
            length => {
                drop(out.splice(start - 1..start, postcard::to_stdvec(&length).map_err(io::Error::other)?))
            }
        }
        Ok(())
    }

    #[inline]
    fn bucket(self) -> usize {
        (FxBuildHasher.hash_one(behind_length(self.0).0) % BUCKETS) as usize
    }

    pub fn open<T: DeserializeOwned>(self) -> io::Result<(&'a str, T)> {
        let (key, packed) = postcard::from_bytes(self.0).map_err(io::Error::other)?;
        Ok((key, postcard::from_bytes(packed).map_err(io::Error::other)?))
    }
}

/// The key and the payload of each packed item.
fn packed_items(mut rest: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let (key, item);
        (key, rest) = behind_length(rest.first().map(|_| rest)?);
        (item, rest) = behind_length(rest);
        Some((key, item))
    })
}

/// The bytes that a length announces, and those after them.
#[inline]
fn behind_length(bytes: &[u8]) -> (&[u8], &[u8]) {
    match bytes {
        [length @ ..0x80, rest @ ..] => rest.split_at(usize::from(*length)),
        _ => postcard::take_from_bytes(bytes).expect("packed items are made only by `wrap`"),
    }
}

#[inline]
pub(crate) fn pack(item: &impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
    /// Postcard's own writers call `memcpy` for each field, and most fields are one byte.
    struct Appender<'a>(&'a mut Vec<u8>);

    impl Flavor for Appender<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            match bytes {
                [byte] => self.0.push(*byte),
                _ => self.0.extend_from_slice(bytes),
            }
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(item, Appender(out)).map_err(io::Error::other)
}

fn load((file, range, checksum): &(Arc<File>, Range<u64>, u32)) -> io::Result<Vec<u8>> {
    let mut block = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut block, range.start)?;
    if crc32fast::hash(&block) != *checksum {
        return Err(io::Error::other("a temporary file was damaged; point TMPDIR at another disk"));
    }
    Ok(block)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_that_changed_on_disk_is_not_loaded() {
        let mut groups = Groups::new(0);
        groups.add("key", &7u8).unwrap();
        groups.spill.as_ref().unwrap().write_all_at(&[6], groups.spilled - 1).unwrap();
        let error = groups.into_buckets()[0].each(|_, _| Ok(())).unwrap_err();
        assert!(error.to_string().contains("damaged"), "{error}");
    }
}
