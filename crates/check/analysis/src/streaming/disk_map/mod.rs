//! Ordered maps in a temporary file, for the state that a check would otherwise accumulate in memory all night.
//!
//! The maps are tables of one B-tree, which is never committed or synced: a checker that is lost is replaced by one that
//! reads the record again. For the same reason a checkpoint leaves these maps out. The file is created by the first
//! insertion, so a short run has none.

mod file;

use std::io;
use std::marker::PhantomData;
use std::ops::{ControlFlow, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use redb::{Database, ReadableTable, Table, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::file::CheckedFile;

/// The pages that are cached take this part of a check's memory.
const CACHE_SHARE: usize = 8;

/// Where one check keeps what is not in its memory, and how much memory that check may use. Clones share one file.
#[derive(Clone)]
pub struct Scratch {
    folder: PathBuf,
    memory: usize,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    maps: usize,
    /// In this order, since a database waits for its transaction when it is dropped.
    open: Option<(WriteTransaction, Database)>,
}

/// An integer or a tuple of integers. The order on disk is that of [`Ord`].
pub trait DiskKey: for<'a> redb::Key<SelfType<'a> = Self> + Copy + 'static {}

impl<K: for<'a> redb::Key<SelfType<'a> = K> + Copy + 'static> DiskKey for K {}

/// A map that returns exactly what was put into it, or an error.
pub struct DiskMap<K, V> {
    scratch: Scratch,
    name: String,
    len: u64,
    entry: PhantomData<fn() -> (K, V)>,
}

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch::new(&history::spill_folder(), Scratch::DEFAULT_MEMORY)
    }
}

impl Scratch {
    /// The budget of a live checker, which may have two readings of the record at once and must stay under 1 GiB.
    pub const DEFAULT_MEMORY: usize = 256 << 20;

    pub fn new(folder: &Path, memory: usize) -> Scratch {
        Scratch { folder: folder.to_owned(), memory, shared: Arc::default() }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// In bytes.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// Says what to do about an `error` of a temporary file.
    pub(crate) fn explain(&self, error: impl std::fmt::Display) -> io::Error {
        let folder = self.folder.display();
        io::Error::other(format!(
            "can't use a temporary file in {folder} ({error}); check that disk and its room"
        ))
    }

    fn create(&self) -> Result<(WriteTransaction, Database), redb::Error> {
        let file = CheckedFile::new(tempfile::tempfile_in(&self.folder)?);
        let database =
            Database::builder().set_cache_size(self.memory / CACHE_SHARE).create_with_backend(file)?;
        Ok((database.begin_write()?, database))
    }
}

impl<K: DiskKey, V: Serialize + DeserializeOwned> DiskMap<K, V> {
    pub fn new(scratch: &Scratch) -> DiskMap<K, V> {
        let mut shared = scratch.shared.lock();
        shared.maps += 1;
        DiskMap { scratch: scratch.clone(), name: shared.maps.to_string(), len: 0, entry: PhantomData }
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, key: K) -> io::Result<Option<V>> {
        if self.is_empty() {
            return Ok(None);
        }
        self.with_table(|table| table.get(key)?.map(|bytes| unpack(bytes.value())).transpose())
    }

    pub fn insert(&mut self, key: K, value: V) -> io::Result<()> {
        self.extend([(key, value)])
    }

    /// Quicker than an [`insert`](Self::insert) of each, and quickest if the keys ascend. The `entries` must not come
    /// from a map of the same [`Scratch`].
    pub fn extend(&mut self, entries: impl IntoIterator<Item = (K, V)>) -> io::Result<()> {
        let mut entries = entries.into_iter().peekable();
        if entries.peek().is_none() {
            return Ok(());
        }
        self.len += self.with_table(|table| {
            let (mut added, mut bytes) = (0, Vec::new());
            for (key, value) in entries {
                bytes.clear();
                bytes = postcard::to_extend(&value, bytes).map_err(io::Error::other)?;
                added += u64::from(table.insert(key, &bytes[..])?.is_none());
            }
            Ok(added)
        })?;
        Ok(())
    }

    pub fn remove(&mut self, key: K) -> io::Result<Option<V>> {
        Ok(self.remove_all([key])?.pop().map(|(_, value)| value))
    }

    /// Returns the entries of those `keys` that have one.
    pub fn remove_all(&mut self, keys: impl IntoIterator<Item = K>) -> io::Result<Vec<(K, V)>> {
        if self.is_empty() {
            return Ok(Vec::new());
        }
        let removed = self.with_table(|table| {
            let mut removed = Vec::new();
            for key in keys {
                if let Some(bytes) = table.remove(key)? {
                    removed.push((key, unpack(bytes.value())?));
                }
            }
            Ok(removed)
        })?;
        self.len -= removed.len() as u64;
        Ok(removed)
    }

    /// The first entries within `keys`, up to `limit` of them.
    pub fn range(&self, keys: impl RangeBounds<K>, limit: usize) -> io::Result<Vec<(K, V)>> {
        let mut entries = Vec::new();
        if limit > 0 {
            self.scan(keys, |key, value| {
                entries.push((key, value));
                if entries.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
        Ok(entries)
    }

    /// Visits the entries within `keys` in ascending order. `visit` must not use a map of the same [`Scratch`].
    pub fn scan(
        &self,
        keys: impl RangeBounds<K>,
        mut visit: impl FnMut(K, V) -> ControlFlow<()>,
    ) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        self.with_table(|table| {
            for entry in table.range((keys.start_bound().cloned(), keys.end_bound().cloned()))? {
                let (key, bytes) = entry?;
                if visit(key.value(), unpack(bytes.value())?).is_break() {
                    break;
                }
            }
            Ok(())
        })
    }

    fn with_table<T>(
        &self,
        work: impl FnOnce(&mut Table<K, &'static [u8]>) -> Result<T, redb::Error>,
    ) -> io::Result<T> {
        let open = &mut self.scratch.shared.lock().open;
        let attempt = || {
            let (transaction, _) = match open {
                Some(open) => open,
                None => open.insert(self.scratch.create()?),
            };
            work(&mut transaction.open_table(TableDefinition::new(&self.name))?)
        };
        attempt().map_err(|error| self.scratch.explain(error))
    }
}

#[cfg(test)]
thread_local! {
    pub(crate) static ENTRIES_READ: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

fn unpack<V: DeserializeOwned>(bytes: &[u8]) -> Result<V, redb::Error> {
    #[cfg(test)]
    ENTRIES_READ.set(ENTRIES_READ.get() + 1);
    Ok(postcard::from_bytes(bytes).map_err(io::Error::other)?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The cache holds about 8 pages, so most of each map is in the file.
    #[test]
    fn two_maps_in_one_file_agree_with_maps_in_memory() {
        let scratch = Scratch::new(&std::env::temp_dir(), 256 << 10);
        let mut pairs = [(); 2].map(|()| (DiskMap::<(u64, i64), Vec<u8>>::new(&scratch), BTreeMap::new()));
        let mut rng = SmallRng::seed_from_u64(1);
        for step in 0..5000 {
            let (on_disk, in_memory) = &mut pairs[rng.random_range(0..2)];
            let key = (rng.random_range(0..30) << 7, rng.random_range(-20..20));
            match rng.random_range(0..5) {
                0 => assert_eq!(on_disk.remove(key).unwrap(), in_memory.remove(&key)),
                1 => assert_eq!(on_disk.get(key).unwrap().as_ref(), in_memory.get(&key)),
                2 => {
                    let range = key..=(key.0, i64::MAX);
                    let expected =
                        in_memory.range(range.clone()).take(5).map(|(&key, value)| (key, Vec::clone(value)));
                    assert_eq!(on_disk.range(range, 5).unwrap(), Vec::from_iter(expected));
                }
                _ => {
                    let value = vec![step as u8; 1 << rng.random_range(0..15)];
                    on_disk.insert(key, value.clone()).unwrap();
                    in_memory.insert(key, value);
                }
            }
            assert_eq!(on_disk.len(), in_memory.len() as u64);
        }
    }

    #[test]
    fn a_folder_is_needed_only_by_an_insertion_and_is_named_if_it_is_missing() {
        let mut map = DiskMap::<u64, u8>::new(&Scratch::new("/no/such/folder".as_ref(), 1 << 20));
        assert_eq!((map.get(1).unwrap(), map.remove(1).unwrap()), (None, None));
        let error = map.insert(1, 1).unwrap_err().to_string();
        assert!(error.contains("/no/such/folder"), "{error}");
    }
}
