//! Maps whose keys are mostly consecutive. Each page is an array, so a lookup misses the cache once at most.

use history::evidence::Name;
use rustc_hash::FxHashMap;

const PAGE: usize = 64;
/// Numbers from here up are far apart, as those of the hottest rank's lists are, and would each have a page to themselves.
const FIRST_SCATTERED: u64 = 1 << 24;

/// A value for every number, at first the default.
#[derive(Default)]
pub struct Pages<T> {
    pages: FxHashMap<u64, Box<[T; PAGE]>>,
    scattered: FxHashMap<u64, T>,
}

/// A set of names, as a bitmap of each worker's sequence numbers.
#[derive(Default)]
pub struct Names(FxHashMap<i64, Pages<u64>>);

impl<T: Default> Pages<T> {
    pub fn entry(&mut self, number: u64) -> &mut T {
        if number >= FIRST_SCATTERED {
            return self.scattered.entry(number).or_default();
        }
        let page = self.pages.entry(number / PAGE as u64);
        &mut page.or_insert_with(|| Box::new(std::array::from_fn(|_| T::default())))[number as usize % PAGE]
    }

    /// Every value that has been used, and the others of its page.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let paged = self.pages.iter().flat_map(|(page, values)| (page * PAGE as u64..).zip(values.iter()));
        paged.chain(self.scattered.iter().map(|(&number, value)| (number, value)))
    }
}

impl Names {
    /// The word and the bit that stand for a name.
    fn locate(&mut self, Name(worker, seq): Name) -> (&mut u64, u64) {
        (self.0.entry(worker).or_default().entry(seq / 64), 1 << (seq % 64))
    }

    pub fn insert(&mut self, name: Name) {
        let (word, bit) = self.locate(name);
        *word |= bit;
    }

    pub fn contains(&mut self, name: Name) -> bool {
        let (word, bit) = self.locate(name);
        *word & bit != 0
    }

    /// Returns whether the name was in the set.
    pub fn remove(&mut self, name: Name) -> bool {
        let (word, bit) = self.locate(name);
        std::mem::replace(word, *word & !bit) & bit != 0
    }
}
