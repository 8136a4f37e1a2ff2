//! Maps whose keys are mostly consecutive. Each page is an array of the values that are in use, so a lookup misses the cache
//! once at most, and scattered keys take little more memory than consecutive ones.

use history::evidence::Name;
use rustc_hash::FxHashMap;

const PAGE: u64 = u64::BITS as u64;

/// A value for every number, at first the default.
#[derive(Default)]
pub struct Pages<T>(FxHashMap<u64, Page<T>>);

#[derive(Default)]
struct Page<T> {
    /// A bit for each of the `values`.
    used: u64,
    values: Vec<T>,
}

/// A set of names, as a bitmap of each worker's sequence numbers.
#[derive(Default)]
pub struct Names(FxHashMap<i64, Pages<u64>>);

impl<T: Default> Pages<T> {
    pub fn entry(&mut self, number: u64) -> &mut T {
        let (Page { used, values }, bit) = (self.0.entry(number / PAGE).or_default(), 1 << (number % PAGE));
        if *used == u64::MAX {
            return &mut values[(number % PAGE) as usize];
        }
        let place = (*used & (bit - 1)).count_ones() as usize;
        if *used & bit == 0 {
            if values.len() == values.capacity() {
                values.reserve_exact((values.len() / 2).clamp(1, PAGE as usize - values.len()));
            }
            values.insert(place, T::default());
            *used |= bit;
        }
        &mut values[place]
    }

    /// Every value that has been used.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.0.iter().flat_map(|(page, Page { used, values })| {
            (0..PAGE).filter(move |bit| used >> bit & 1 == 1).map(move |bit| page * PAGE + bit).zip(values)
        })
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn pages_agree_with_a_map_and_have_little_room_to_spare_however_scattered_the_numbers_are() {
        for span in [1000, 100_000, 1 << 24, u64::MAX] {
            let (mut pages, mut map) = (Pages::<u64>::default(), BTreeMap::<u64, u64>::new());
            for step in 1..20_000_u64 {
                let number = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) % span;
                *pages.entry(number) += step;
                *map.entry(number).or_default() += step;
            }
            assert_eq!(BTreeMap::from_iter(pages.iter().map(|(number, sum)| (number, *sum))), map);
            let room: usize = pages.0.values().map(|page| page.values.capacity()).sum();
            assert!(room <= map.len() * 3 / 2, "{room} for {} of {span}", map.len());
        }
    }
}
