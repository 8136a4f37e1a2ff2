//! Which addresses of a space are mapped, and to what.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use sim_loader::Sites;

use super::shared::SharedObject;
use crate::GUEST_ADDRESSES;

#[derive(Clone)]
pub enum Backing {
    Anonymous,
    /// A private mapping of one of the host's files.
    HostFile,
    /// A private copy of a program or an invented file, which the host can't restore.
    Copy,
    Code(Rc<Sites>),
    /// `may_write` unless its file was opened only for reading.
    Shared {
        object: Rc<SharedObject>,
        may_write: bool,
    },
    /// A private mapping of a file on a disk. A page follows the file until the process stores to it.
    Private(Rc<SharedObject>),
    /// The kernel's own code for rewritten calls.
    Stubs,
}

#[derive(Clone)]
pub struct Area {
    pub range: Range<u64>,
    pub protection: i32,
    pub backing: Backing,
    /// An address minus this, wrapping, is its offset in the file or the shared object.
    pub origin: u64,
}

impl Area {
    /// The part of its file or its shared object that it shows.
    pub fn offsets(&self) -> Range<u64> {
        self.range.start.wrapping_sub(self.origin)..self.range.end.wrapping_sub(self.origin)
    }
}

#[derive(Clone, Default)]
pub struct Areas(BTreeMap<u64, Area>);

impl Areas {
    pub fn iter(&self) -> impl Iterator<Item = &Area> {
        self.0.values()
    }

    pub fn at(&self, address: u64) -> Option<&Area> {
        self.0
            .range(..=address)
            .next_back()
            .map(|(_, area)| area)
            .filter(|area| area.range.contains(&address))
    }

    /// The parts of areas that are within `range`, in order.
    pub fn within(&self, range: &Range<u64>) -> Vec<Area> {
        let first = self.at(range.start).map_or(range.start, |area| area.range.start);
        let clip = |area: &Area| area.range.start.max(range.start)..area.range.end.min(range.end);
        let parts =
            self.0.range(first..range.end).map(|(_, area)| Area { range: clip(area), ..area.clone() });
        parts.filter(|part| !part.range.is_empty()).collect()
    }

    pub fn is_free(&self, range: &Range<u64>) -> bool {
        self.0.range(..range.end).next_back().is_none_or(|(_, area)| area.range.end <= range.start)
    }

    pub fn covers(&self, range: &Range<u64>) -> bool {
        let mapped: u64 = self.within(range).iter().map(|part| part.range.end - part.range.start).sum();
        mapped == range.end - range.start
    }

    /// The highest free range of that length which ends by `top`.
    pub fn find_free(&self, mut top: u64, length: u64) -> Option<Range<u64>> {
        for (_, area) in self.0.range(..top).rev() {
            if top.saturating_sub(area.range.end) >= length {
                break;
            }
            top = area.range.start;
        }
        top.checked_sub(length).filter(|&start| start >= GUEST_ADDRESSES.start).map(|start| start..top)
    }

    /// Replaces what was there. Alike anonymous areas are joined, or a heap would become thousands.
    pub fn insert(&mut self, mut area: Area) {
        self.remove(&area.range);
        for neighbour in [area.range.start.wrapping_sub(1), area.range.end] {
            if let Some(other) = self.at(neighbour)
                && matches!((&area.backing, &other.backing), (Backing::Anonymous, Backing::Anonymous))
                && area.protection == other.protection
            {
                let other = other.range.clone();
                area.range = area.range.start.min(other.start)..area.range.end.max(other.end);
                self.0.remove(&other.start);
            }
        }
        self.0.insert(area.range.start, area);
    }

    pub fn remove(&mut self, range: &Range<u64>) {
        for cut in [range.start, range.end] {
            if let Some((_, area)) =
                self.0.range_mut(..cut).next_back().filter(|(_, area)| area.range.end > cut)
            {
                let upper = Area { range: cut..area.range.end, ..area.clone() };
                area.range.end = cut;
                self.0.insert(cut, upper);
            }
        }
        self.0.extract_if(range.clone(), |_, _| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn areas_agree_with_a_plain_array_of_addresses() {
        const SIZE: u64 = 64;
        let (base, mut random) = (GUEST_ADDRESSES.start, crate::random::Random::seed_from_u64(1));
        let (mut areas, mut plain) = (Areas::default(), [None; SIZE as usize]);
        for _ in 0..5000 {
            let start = random.random_range(0..SIZE);
            let end = random.random_range(start + 1..=SIZE.min(start + 12));
            let (range, cells) = (base + start..base + end, start as usize..end as usize);
            assert_eq!(areas.is_free(&range), plain[cells.clone()].iter().all(Option::is_none));
            assert_eq!(areas.covers(&range), plain[cells.clone()].iter().all(Option::is_some));
            let highest = plain.windows(cells.len()).rposition(|window| window.iter().all(Option::is_none));
            assert_eq!(
                areas.find_free(base + SIZE, end - start).map(|free| (free.start - base) as usize),
                highest
            );

            let protection = random.random_bool(0.6).then(|| random.random_range(0..2));
            match protection {
                Some(protection) => {
                    areas.insert(Area { range, protection, backing: Backing::Anonymous, origin: 0 })
                }
                None => areas.remove(&range),
            }
            plain[cells].fill(protection);
            assert!((0..SIZE).map(|cell| areas.at(base + cell).map(|area| area.protection)).eq(plain));
        }
    }
}
