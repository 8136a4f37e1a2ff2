//! Gathering items by key, when there may be more of them than fit in memory.
//!
//! A map from key to list costs an allocation for each key and a cache miss for each item, and can't
//! be spilled. So items are packed, an operation into about 40 bytes, onto one of a thousand shelves by
//! the hash of their key. Shelves go to a temporary file when they outgrow their budget, and are read
//! back and sorted into keys one at a time.

use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, Write};
use std::marker::PhantomData;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use postcard::ser_flavors::Flavor;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A prime, so that the choice of shelf leaves no pattern in the hashes of a shelf's keys.
const SHELVES: u64 = 1021;

pub struct Groups<T> {
    shelves: Vec<Shelf<T>>,
    budget: usize,
    held: usize,
    spill: Option<Arc<File>>,
    spilled: u64,
    scratch: Vec<u8>,
}

/// All the items of some keys.
pub struct Shelf<T> {
    /// Each record is a key and a packed item, both behind their lengths.
    records: Vec<u8>,
    /// Where its earlier records are.
    spilled: Vec<(Arc<File>, Range<u64>)>,
    items: usize,
    item: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned> Groups<T> {
    /// Holds up to `budget` bytes in memory, and the rest in `$TMPDIR`.
    pub fn new(budget: usize) -> Groups<T> {
        let shelf = |_| Shelf { records: Vec::new(), spilled: Vec::new(), items: 0, item: PhantomData };
        Groups {
            shelves: (0..SHELVES).map(shelf).collect(),
            budget,
            held: 0,
            spill: None,
            spilled: 0,
            scratch: Vec::new(),
        }
    }

    pub fn add(&mut self, key: &str, item: &T) -> io::Result<()> {
        self.scratch.clear();
        pack(item, &mut self.scratch)?;
        let shelf = &mut self.shelves[(FxBuildHasher.hash_one(key) % SHELVES) as usize];
        let before = shelf.records.len();
        for part in [key.as_bytes(), &self.scratch] {
            pack(&part.len(), &mut shelf.records)?;
            shelf.records.extend_from_slice(part);
        }
        shelf.items += 1;
        self.held += shelf.records.len() - before;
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
            None => self.spill.insert(Arc::new(tempfile::tempfile()?)),
        };
        for shelf in self.shelves.iter_mut().filter(|shelf| !shelf.records.is_empty()) {
            let records = std::mem::take(&mut shelf.records);
            file.as_ref().write_all(&records)?;
            let start = self.spilled;
            self.spilled += records.len() as u64;
            shelf.spilled.push((Arc::clone(file), start..self.spilled));
        }
        self.held = 0;
        Ok(())
    }

    /// The fullest first, so that cores which share them out finish together.
    pub fn into_shelves(mut self) -> Vec<Shelf<T>> {
        self.shelves.retain(|shelf| shelf.items > 0);
        self.shelves.sort_by_key(|shelf| std::cmp::Reverse(shelf.items));
        self.shelves
    }
}

impl<T: DeserializeOwned> Shelf<T> {
    pub fn items(&self) -> usize {
        self.items
    }

    /// About how many bytes it takes while it is visited, if all of it is one key.
    pub fn footprint(&self) -> usize {
        let spilled: u64 = self.spilled.iter().map(|(_, range)| range.end - range.start).sum();
        spilled as usize + self.records.len() + self.items * (size_of::<T>() + size_of::<&[u8]>())
    }

    /// Calls `visit` with each key and its items, which are in the order that they were added.
    pub fn visit<E: From<io::Error>>(
        self,
        mut visit: impl FnMut(&str, &[T]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut blocks = self.spilled.iter().map(load).collect::<io::Result<Vec<_>>>()?;
        blocks.push(self.records);

        let mut keys: FxHashMap<&str, Vec<&[u8]>> = FxHashMap::default();
        for mut rest in blocks.iter().map(Vec::as_slice) {
            while !rest.is_empty() {
                let (key, packed);
                ((key, packed), rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                keys.entry(key).or_default().push(packed);
            }
        }
        let mut items = Vec::new();
        for (key, packed) in keys {
            items.clear();
            items.reserve_exact(packed.len());
            for bytes in packed {
                items.push(postcard::from_bytes(bytes).map_err(io::Error::other)?);
            }
            visit(key, &items)?;
        }
        Ok(())
    }
}

fn pack(item: &impl Serialize, out: &mut Vec<u8>) -> io::Result<()> {
    /// Postcard's own writers call `memcpy` for each field, and most fields are a byte or two.
    struct ByteByByte<'a>(&'a mut Vec<u8>);

    impl Flavor for ByteByByte<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(item, ByteByByte(out)).map_err(io::Error::other)
}

fn load((file, range): &(Arc<File>, Range<u64>)) -> io::Result<Vec<u8>> {
    let mut block = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut block, range.start)?;
    Ok(block)
}
