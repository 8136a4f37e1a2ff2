//! One file's bytes, and how to undo the changes to them that have not been synced.
//!
//! The image always holds what a read should see. So a sync only forgets a part of the undo log, and an append to a
//! file keeps no data in memory.

use alloc::collections::btree_map::Entry;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use super::Seq;
use super::image::{BLOCK, Block, Image};
use super::loss::{Loss, Point};
use crate::{Eviction, Storage};

/// A file's failed syncs are remembered for this many pages. Further pages are saved despite the failure.
const MAX_UNSAVED_PAGES: usize = 4096;

#[derive(Default)]
pub struct Contents {
    pub size: u64,
    /// The file's blocks, by page. The bytes of a block that lie beyond the size are zeros.
    pub blocks: BTreeMap<u64, Block>,
    pending: VecDeque<Change>,
    /// Set if the last sync failed: the last change that it covered.
    failed_until: Option<Seq>,
    /// Pages that Linux would consider clean although their sync failed, each with what the disk has instead.
    unsaved: BTreeMap<u64, Vec<u8>>,
    /// The changes up to this one may have left the page cache for the drive's.
    pub(super) sent_until: Seq,
}

pub struct Change {
    pub seq: Seq,
    pub old_size: u64,
    pub undo: Undo,
}

pub enum Undo {
    Write(OldBytes),
    Grow,
    /// A truncation or a punched hole. Its blocks are not freed until it is durable.
    Discard {
        range: Range<u64>,
        blocks: BTreeMap<u64, Block>,
        edges: Vec<OldBytes>,
    },
}

pub struct OldBytes {
    pub range: Range<u64>,
    /// The old bytes, without trailing zeros.
    bytes: Vec<u8>,
}

impl Contents {
    pub fn read(&self, image: &Image<impl Storage>, range: Range<u64>) -> Vec<u8> {
        let range = range.start.min(self.size)..range.end.min(self.size);
        let mut data = vec![0; (range.end - range.start) as usize];
        for piece in pieces(range.clone(), BLOCK) {
            if let Some(&block) = self.blocks.get(&(piece.start / BLOCK)) {
                image.read(block, piece.start % BLOCK, &mut data[within(&piece, range.start)]);
            }
        }
        data
    }

    /// Writes as much as there is room for, and returns how much that is.
    pub fn write(&mut self, image: &mut Image<impl Storage>, seq: Seq, offset: u64, data: &[u8]) -> usize {
        let wanted = offset..offset + data.len() as u64;
        let range = offset..self.allocate(image, wanted);
        if range.is_empty() {
            return 0;
        }
        // A page that is dirty again is saved whole by the next sync.
        for (page, bytes) in self.unsaved.extract_if(pages(&range), |_, _| true) {
            let undo =
                Undo::Write(OldBytes { range: page * BLOCK..self.size.min((page + 1) * BLOCK), bytes });
            self.pending.push_back(Change { seq, old_size: self.size, undo });
        }
        let old = self.old_bytes(image, range.clone());
        let data = &data[within(&range, offset)];
        self.put(image, offset, data);
        self.log(seq, Undo::Write(old), self.size.max(range.end));
        data.len()
    }

    /// Gives blocks to as much of the range as there is room for, and returns where that ends.
    pub fn allocate(&mut self, image: &mut Image<impl Storage>, range: Range<u64>) -> u64 {
        for piece in pieces(range.clone(), BLOCK) {
            if let Entry::Vacant(hole) = self.blocks.entry(piece.start / BLOCK) {
                let Some(block) = image.allocate() else { return piece.start };
                hole.insert(block);
            }
        }
        range.end
    }

    /// The first stretch from `offset` on that has no hole. It is empty if only holes are left.
    pub fn next_extent(&self, offset: u64) -> Range<u64> {
        let pages = self.blocks.range(offset / BLOCK..).map(|(&page, _)| page);
        let Some(first) = pages.clone().next() else { return offset..offset };
        let length = pages.zip(first..).take_while(|(page, expected)| page == expected).count() as u64;
        offset.max(first * BLOCK)..self.size.min((first + length) * BLOCK)
    }

    pub fn missing_blocks(&self, range: &Range<u64>) -> u64 {
        let pages = pages(range);
        pages.end - pages.start - self.blocks.range(pages).count() as u64
    }

    pub fn resize(&mut self, image: &mut Image<impl Storage>, seq: Seq, size: u64) {
        if size < self.size {
            let undo = self.discard(image, size..u64::MAX);
            self.log(seq, undo, size);
        } else if size > self.size {
            self.log(seq, Undo::Grow, size);
        }
    }

    pub fn punch_hole(&mut self, image: &mut Image<impl Storage>, seq: Seq, range: Range<u64>) {
        let undo = self.discard(image, range);
        self.log(seq, undo, self.size);
    }

    pub fn is_clean(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_failed_sync(&self) -> bool {
        self.failed_until.is_some() || !self.unsaved.is_empty()
    }

    pub fn is_due_for(&self, eviction: Eviction) -> bool {
        match eviction {
            Eviction::None => false,
            Eviction::OnceSkipped => !self.unsaved.is_empty(),
            Eviction::All | Eviction::Alternating => self.has_failed_sync(),
        }
    }

    pub fn pending(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.pending.iter()
    }

    /// Makes the changes up to `until` durable, except those whose sync failed. Returns what has left the undo log.
    pub fn save(&mut self, image: &mut Image<impl Storage>, until: Seq) -> Vec<Change> {
        if self.pending.front().is_none_or(|oldest| oldest.seq > until) {
            return Vec::new();
        }
        let failed_until = self.failed_until.take().unwrap_or(0);
        self.leave_unsaved(image, failed_until);
        let count = self.pending.partition_point(|change| change.seq <= until.max(failed_until));
        let saved = Vec::from_iter(self.pending.drain(..count));
        for change in &saved {
            if let Undo::Discard { blocks, .. } = &change.undo {
                image.free(blocks.values().copied());
            }
        }
        saved
    }

    /// As [`save`](Self::save), but a write to other pages stays pending. Changes of size are saved in order, so one that
    /// these pages need takes all earlier changes along.
    pub fn save_pages(
        &mut self,
        image: &mut Image<impl Storage>,
        until: Seq,
        pages: Range<u64>,
    ) -> Vec<Change> {
        let bytes = pages.start * BLOCK..pages.end.saturating_mul(BLOCK);
        if bytes == (0..u64::MAX) || self.failed_until.is_some() {
            return self.save(image, until);
        }
        let is_wanted = |range: &Range<u64>| range.start < bytes.end && bytes.start < range.end;
        let size_before = |index: usize| self.pending.get(index).map_or(self.size, |change| change.old_size);
        let (mut prefix, mut durable_size) = (self.sent_until.min(until), size_before(0));
        for (index, change) in self.pending.iter().enumerate().take_while(|(_, it)| it.seq <= until) {
            if change.range().is_none_or(|range| is_wanted(&range) && range.end > durable_size) {
                (prefix, durable_size) = (prefix.max(change.seq), size_before(index + 1));
            }
        }
        let mut saved = self.save(image, prefix);
        for change in core::mem::take(&mut self.pending) {
            match &change.undo {
                Undo::Write(old) if change.seq <= until && is_wanted(&old.range) => {
                    let part = |range| Change { undo: Undo::Write(old.part(range)), ..change };
                    let inner = old.range.start.max(bytes.start)..old.range.end.min(bytes.end);
                    let outer = [old.range.start..inner.start, inner.end..old.range.end];
                    self.pending.extend(outer.into_iter().filter(|range| !range.is_empty()).map(part));
                    saved.push(part(inner));
                }
                _ => self.pending.push_back(change),
            }
        }
        saved
    }

    /// The pages that a failed sync may have left unsaved until they are written again.
    pub fn failed_pages(&self) -> BTreeSet<u64> {
        let failed = self.pending.iter().take_while(|change| Some(change.seq) <= self.failed_until);
        let written = failed.filter_map(Change::range).flat_map(|range| pages(&range));
        written.chain(self.unsaved.keys().copied()).collect()
    }

    /// Returns whether the sync had anything to save.
    pub fn fail_sync(&mut self, until: Seq) -> bool {
        let was_dirty = self.pending.front().is_some_and(|oldest| oldest.seq <= until);
        if was_dirty {
            self.failed_until = self.failed_until.max(Some(until));
        }
        was_dirty
    }

    /// The file's blocks, and those that undoing a truncation would restore.
    pub fn held_blocks(&self) -> impl Iterator<Item = Block> {
        let discarded = self.pending.iter().filter_map(|change| match &change.undo {
            Undo::Discard { blocks, .. } => Some(blocks),
            _ => None,
        });
        discarded.chain([&self.blocks]).flat_map(|blocks| blocks.values().copied())
    }

    /// Reverts the data whose sync failed to what the disk has. The caller must recompute which blocks are in
    /// use.
    pub fn evict(&mut self, image: &mut Image<impl Storage>) {
        if let Some(failed_until) = self.failed_until {
            if self.pending.back().is_none_or(|latest| latest.seq <= failed_until) {
                self.lose(image, &mut Loss::of_all_writes());
                return;
            }
            // The pages that have been written since are dirty, and Linux never drops those.
            self.save(image, failed_until);
        }
        self.evict_unsaved(image)
    }

    /// Reverts the pages that a sync failed for and a later sync skipped.
    fn evict_unsaved(&mut self, image: &mut Image<impl Storage>) {
        for (page, bytes) in core::mem::take(&mut self.unsaved) {
            self.put(image, page * BLOCK, &bytes);
        }
    }

    /// Undoes the changes that `loss` drops, makes the rest durable, and returns how many bytes were lost.
    /// The caller must recompute which blocks are in use.
    ///
    /// A truncation is a barrier only for the units that it touches: what came before one that survives is kept, and
    /// what came after one that is lost is lost.
    pub fn lose(&mut self, image: &mut Image<impl Storage>, loss: &mut Loss) -> u64 {
        self.evict_unsaved(image);
        let mut changes = Vec::from(core::mem::take(&mut self.pending));
        let mut surviving = loss.of_file(&changes, self.failed_until.take().is_some());
        let written: u64 =
            changes.iter().filter_map(Change::range).map(|range| range.end - range.start).sum();

        let is_discard = |change: &Change| matches!(change.undo, Undo::Discard { .. });
        let (earlier, later) = changes.split_at(surviving.size.index);
        let first = earlier.iter().rposition(is_discard).map_or(0, |index| index + 1);
        let end =
            later.iter().position(is_discard).map_or(changes.len(), |index| surviving.size.index + index);
        let (size, latest_size) = (surviving.size.size_at(&changes).unwrap_or(self.size), self.size);
        let size_before = |index: usize| changes.get(index).map_or(size, |change| change.old_size);
        let (synced_size, truncated_size, unit) = (size_before(0), size_before(first), loss.unit());
        let discarded = changes.iter().filter_map(Change::discarded);
        let discarded = BTreeSet::from_iter(discarded.map(|range| (range.start, range.end)));
        let is_ordered = |piece: &Range<u64>| {
            let start = piece.start / unit * unit;
            discarded.iter().any(|&(from, until)| from < start + unit && start < until)
        };
        for change in changes[end..].iter_mut().rev() {
            self.undo(image, change, unit, is_ordered);
        }
        // A write that has not been undone may lie beyond the size that its change noted.
        self.size = latest_size.max(self.size);
        if size < self.size {
            self.discard(image, size..u64::MAX);
        }
        self.size = size;

        let mut kept = 0;
        for (index, change) in changes.iter().enumerate().rev() {
            let Undo::Write(old) = &change.undo else { continue };
            for piece in pieces(old.range.start..old.range.end.min(size), unit) {
                let (point, is_ordered) = (Point { index, offset: piece.start }, is_ordered(&piece));
                if is_ordered && index >= end {
                    continue;
                }
                let durable_size = if is_ordered { truncated_size } else { synced_size };
                if (is_ordered && index < first)
                    || point < loss.survives_until(&mut surviving, piece.start, durable_size)
                {
                    kept += piece.end - piece.start;
                } else {
                    self.put(image, piece.start, &old.get(piece));
                }
            }
        }
        written - kept
    }

    /// Of a write, undoes only the pieces of one `unit` that `is_chosen`.
    fn undo(
        &mut self,
        image: &mut Image<impl Storage>,
        change: &mut Change,
        unit: u64,
        is_chosen: impl Fn(&Range<u64>) -> bool,
    ) {
        self.size = change.old_size;
        let overwritten = match &mut change.undo {
            Undo::Grow => &[][..],
            Undo::Write(old) => core::slice::from_ref(old),
            Undo::Discard { blocks, edges, .. } => {
                self.blocks.extend(core::mem::take(blocks));
                edges
            }
        };
        for old in overwritten {
            let chosen = pieces(old.range.clone(), unit).filter(&is_chosen);
            chosen.for_each(|piece| self.put(image, piece.start, &old.get(piece)));
        }
    }

    /// Notes what the disk still has for each page that was last written by a change up to `failed_until`.
    fn leave_unsaved(&mut self, image: &Image<impl Storage>, failed_until: Seq) {
        if failed_until == 0 {
            return;
        }
        let mut rewritten = BTreeSet::new();
        let since_barrier =
            self.pending.iter().rev().take_while(|change| !matches!(change.undo, Undo::Discard { .. }));
        for change in since_barrier {
            let Undo::Write(old) = &change.undo else { continue };
            for piece in pieces(old.range.clone(), BLOCK) {
                let page = piece.start / BLOCK;
                if change.seq > failed_until {
                    rewritten.insert(page);
                }
                if !rewritten.contains(&page)
                    && !self.unsaved.contains_key(&page)
                    && self.unsaved.len() < MAX_UNSAVED_PAGES
                {
                    let cached = self.read(image, page * BLOCK..(page + 1) * BLOCK);
                    self.unsaved.insert(page, cached);
                }
                if let Some(on_disk) = self.unsaved.get_mut(&page) {
                    on_disk[within(&piece, page * BLOCK)].copy_from_slice(&old.get(piece));
                }
            }
        }
    }

    /// Takes the range's whole blocks away, and zeroes the rest of it.
    fn discard(&mut self, image: &mut Image<impl Storage>, range: Range<u64>) -> Undo {
        let touched = pages(&range);
        self.unsaved.retain(|page, _| !touched.contains(page));
        let whole = range.start.div_ceil(BLOCK)..range.end / BLOCK;
        let head = range.start..range.end.min(whole.start * BLOCK);
        let tail = head.end.max(whole.end * BLOCK)..range.end;
        let mut edges = Vec::new();
        for edge in [head, tail]
            .into_iter()
            .filter(|edge| !edge.is_empty() && edge.start < self.size)
            .collect::<Vec<_>>()
        {
            edges.push(self.old_bytes(image, edge.clone()));
            self.put(image, edge.start, &vec![0; (edge.end - edge.start) as usize]);
        }
        let blocks = self.blocks.extract_if(whole.start..whole.end.max(whole.start), |_, _| true).collect();
        Undo::Discard { range, blocks, edges }
    }

    fn old_bytes(&self, image: &Image<impl Storage>, range: Range<u64>) -> OldBytes {
        OldBytes::new(range.clone(), self.read(image, range))
    }

    /// Skips holes, so the caller must have allocated whatever is not to be zeros.
    fn put(&mut self, image: &mut Image<impl Storage>, offset: u64, data: &[u8]) {
        for piece in pieces(offset..offset + data.len() as u64, BLOCK) {
            if let Some(block) = self.blocks.get_mut(&(piece.start / BLOCK)) {
                image.write(block, piece.start % BLOCK, &data[within(&piece, offset)]);
            }
        }
    }

    fn log(&mut self, seq: Seq, undo: Undo, size: u64) {
        self.pending.push_back(Change { seq, old_size: core::mem::replace(&mut self.size, size), undo });
    }
}

impl Change {
    /// What was written, if it is a write.
    pub fn range(&self) -> Option<Range<u64>> {
        if let Undo::Write(old) = &self.undo { Some(old.range.clone()) } else { None }
    }

    fn discarded(&self) -> Option<Range<u64>> {
        if let Undo::Discard { range, .. } = &self.undo { Some(range.clone()) } else { None }
    }

    pub fn memory(&self) -> usize {
        size_of::<Change>() + if let Undo::Write(old) = &self.undo { old.bytes.len() } else { 0 }
    }
}

impl OldBytes {
    fn new(range: Range<u64>, mut bytes: Vec<u8>) -> OldBytes {
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        bytes.shrink_to_fit();
        OldBytes { range, bytes }
    }

    fn part(&self, range: Range<u64>) -> OldBytes {
        OldBytes::new(range.clone(), self.get(range))
    }

    pub fn get(&self, part: Range<u64>) -> Vec<u8> {
        let part = within(&part, self.range.start);
        let mut bytes =
            self.bytes.get(part.start..part.end.min(self.bytes.len())).unwrap_or_default().to_vec();
        bytes.resize(part.len(), 0);
        bytes
    }
}

/// The pages that a range of bytes touches.
pub fn pages(range: &Range<u64>) -> Range<u64> {
    range.start / BLOCK..range.end.div_ceil(BLOCK)
}

/// Cuts a range at every multiple of `unit`.
fn pieces(mut rest: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    core::iter::from_fn(move || {
        let piece = rest.start..rest.end.min((rest.start / unit + 1) * unit);
        rest.start = rest.start.max(piece.end);
        (!piece.is_empty()).then_some(piece)
    })
}

/// Where a range lies in a buffer that starts at `origin`.
fn within(range: &Range<u64>, origin: u64) -> Range<usize> {
    (range.start - origin) as usize..(range.end - origin) as usize
}
