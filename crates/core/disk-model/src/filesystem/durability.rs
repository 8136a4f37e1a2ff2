//! What makes changes durable, and what a power loss does to the rest.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;

use super::contents::{Change, Undo, pages};
use super::loss::Loss;
use super::names::{self, NameChange};
use super::{FileSystem, Ino, ROOT, Seq};
use crate::{Eviction, Persistence, Storage};

/// Linux's `dirty_expire_centisecs`.
const WRITE_BACK_AGE: Duration = Duration::from_secs(30);
/// Beyond this, the oldest changes are written back early.
const MAX_UNDO_BYTES: usize = 64 << 20;
/// About what one change of name costs, with the inode that it may keep.
const NAME_CHANGE_BYTES: usize = 1024;
const MAX_NAMES_LISTED: usize = 3;

/// A sync that has begun. It saves nothing until it is [finished](FileSystem::finish_sync).
pub struct BegunSync {
    pub ino: Ino,
    /// The last change before the sync began.
    pub until: Seq,
    /// The inodes whose names the sync saves, wherever those names are.
    named: Vec<Ino>,
    pages: Range<u64>,
}

impl BegunSync {
    /// Leaves out the file's pages that hold none of these `offsets`.
    pub fn of_range(self, offsets: Range<u64>) -> BegunSync {
        BegunSync { pages: pages(&offsets), ..self }
    }
}

impl<S: Storage> FileSystem<S> {
    /// The latest change. A sync that begins now is for this one and those before it.
    pub fn last_seq(&self) -> Seq {
        self.last_seq
    }

    /// Whether a sync of the inode could have nothing to save.
    pub fn is_clean(&self, ino: Ino) -> bool {
        self.inode(ino).contents.is_clean() && self.pending_names.is_empty()
    }

    /// Notes what a sync of the file or directory is to save, if it begins now.
    pub fn begin_sync(&self, ino: Ino) -> BegunSync {
        let named = if self.model == Persistence::OwnName { self.lineage(ino).collect() } else { Vec::new() };
        BegunSync { ino, until: self.last_seq, named, pages: pages(&(0..u64::MAX)) }
    }

    /// Saves what the sync has promised, and no change that was made after it began.
    pub fn finish_sync(&mut self, BegunSync { ino, until, named, pages }: BegunSync) {
        let contents = self.inodes.get_mut(&ino).map(|inode| &mut inode.contents);
        let saved = contents.map_or(Vec::new(), |it| it.save_pages(&mut self.image, until, pages));
        self.synced_writes.note(ino, saved);
        self.commit(until);
        let is_journal = self.model == Persistence::Journal;
        self.save_names(until, &named, |change| {
            is_journal || change.edits.iter().any(|edit| edit.directory == ino)
        });
    }

    /// Saves no name, whatever the model.
    pub fn sync_data(&mut self, ino: Ino, until: Seq) {
        let inode = self.inodes.get_mut(&ino);
        if inode.is_some_and(|inode| !inode.contents.save(&mut self.image, until).is_empty()) {
            self.synced_writes.forget(ino);
        }
    }

    /// Notes that the file's writes so far may be in the drive's cache, which a sync of any range flushes.
    pub fn note_sent_to_drive(&mut self, ino: Ino) {
        self.inode_mut(ino).contents.sent_until = self.last_seq;
    }

    pub fn sync_all(&mut self, until: Seq) {
        for ino in self.dirty.clone() {
            self.sync_data(ino, until);
        }
        self.dirty.retain(|ino| !self.inodes[ino].contents.is_clean());
        self.commit(until);
        self.save_names(until, &[], |_| true);
    }

    /// Fails a sync. As in Linux, the data can still be read, and no later sync saves a page of it that is
    /// not written again. Returns whether there was any.
    pub fn fail_sync(&mut self, ino: Ino, until: Seq) -> bool {
        self.inode_mut(ino).contents.fail_sync(until)
    }

    /// Fails a sync of each of the store's files, and returns those that had data to save.
    pub fn fail_sync_of_all(&mut self) -> Vec<Ino> {
        let mut files = Vec::from_iter(self.dirty.iter().copied());
        files.retain(|&ino| self.inode(ino).parent != ROOT && self.fail_sync(ino, self.last_seq));
        files
    }

    pub fn has_failed_syncs(&self, eviction: Eviction) -> bool {
        self.inodes.values().any(|inode| inode.contents.is_due_for(self.turn_of(eviction)))
    }

    fn turn_of(&self, eviction: Eviction) -> Eviction {
        if eviction == Eviction::Alternating && self.evictions % 2 == 1 {
            Eviction::OnceSkipped
        } else {
            eviction
        }
    }

    /// Writes back old changes. Call it a few times a second, with the time on a monotonic clock.
    pub fn write_back(&mut self, now: Duration) {
        self.ages.push_back((now, self.last_seq));
        while let Some(&(at, seq)) = self.ages.front()
            && (now - at >= WRITE_BACK_AGE || self.undo_bytes() > MAX_UNDO_BYTES)
        {
            self.ages.pop_front();
            self.sync_all(seq);
        }
    }

    /// Makes deletions durable so as to free their blocks, as ext4 does before it reports a full disk.
    pub fn reclaim(&mut self) {
        self.commit(self.last_seq);
        self.save_names(self.last_seq, &[], |_| true);
        for ino in self.dirty.clone() {
            let discard = self
                .inode(ino)
                .contents
                .pending()
                .rfind(|change| matches!(change.undo, Undo::Discard { .. }));
            self.sync_data(ino, discard.map_or(0, |change| change.seq));
        }
    }

    /// Undoes the changes that the seed drops, and describes them. No inode may be held. Files in the root
    /// are the tester's canaries, and lose every unsynced write.
    pub fn lose_power(&mut self, seed: u64) -> String {
        self.image.storage.invalidate_index();
        let is_canary = |fs: &Self, ino: Ino| fs.inode(ino).parent == ROOT;
        let files = self.dirty.iter().filter(|&&ino| !is_canary(self, ino));
        let changes = files.flat_map(|&ino| self.inode(ino).contents.pending()).map(|change| change.seq);
        let pending: Vec<Seq> = changes.chain(self.pending_names.iter().map(|change| change.seq)).collect();
        let mut loss = Loss::draw(seed, self.model, self.survival, &pending, self.committed);

        self.ordered_data.retain(|&(seq, _)| seq > self.committed);
        self.save_ordered_data(|seq| loss.keeps_name(seq));
        self.ordered_data.clear();
        self.inodes.values_mut().for_each(|inode| inode.was_emptied = false);
        names::take_durable(&mut self.pending_names, Seq::MAX, &[], |change| loss.keeps_name(change.seq));
        let lost_names: Vec<String> = self.pending_names.iter().map(|change| self.describe(change)).collect();
        for edit in core::mem::take(&mut self.pending_names).iter().flat_map(|change| &change.edits).rev() {
            self.inode_mut(edit.directory).set_entry(&edit.name, edit.old);
        }

        let mut lost_data = Vec::new();
        for ino in self.inodes.keys().copied().collect::<Vec<_>>() {
            let is_canary = is_canary(self, ino);
            let contents = &mut self.inodes.get_mut(&ino).expect("it was just listed").contents;
            if !contents.is_clean() || contents.has_failed_sync() {
                self.synced_writes.forget(ino);
            }
            if is_canary {
                contents.lose(&mut self.image, &mut Loss::of_all_writes());
            } else if let bytes @ 1.. = contents.lose(&mut self.image, &mut loss) {
                lost_data.push(format!("{bytes} bytes of /{}", self.path(ino)));
            }
        }
        self.dirty.clear();
        self.keep_reachable();
        self.image.storage.rewrite_index(&self.inodes);
        match [lost_data, lost_names].concat() {
            lost if lost.is_empty() => format!("under `{}`, the store lost nothing", self.model),
            lost => format!("under `{}`, {loss}: the store lost {}", self.model, list(&lost)),
        }
    }

    /// Drops the data that failed syncs left only in the cache, as Linux may at any time. No inode may be
    /// held.
    pub fn evict_failed_syncs(&mut self, eviction: Eviction) {
        let (is_due, eviction) = (self.has_failed_syncs(eviction), self.turn_of(eviction));
        self.evictions += u64::from(is_due);
        self.image.storage.invalidate_index();
        for (ino, inode) in self.inodes.iter_mut().filter(|(_, inode)| inode.contents.is_due_for(eviction)) {
            self.synced_writes.forget(*ino);
            inode.contents.evict(&mut self.image);
        }
        // The kernel does not say what it forgets when it unmounts.
        self.inodes.values_mut().for_each(|inode| inode.references = 0);
        let referred: Vec<Ino> = self.pending_names.iter().flat_map(NameChange::inodes).collect();
        referred.into_iter().for_each(|ino| self.hold(ino));
        self.inodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|ino| self.release(ino, 0));
        self.image.keep_only(self.inodes.values().flat_map(|inode| inode.contents.held_blocks()));
        self.image.storage.rewrite_index(&self.inodes);
    }

    /// Recomputes link counts and free blocks from the directories, when nothing is pending or held.
    pub(super) fn keep_reachable(&mut self) {
        self.inodes.values_mut().for_each(|inode| (inode.links, inode.references) = (0, 0));
        self.inode_mut(ROOT).links = 1;
        let (mut reached, mut directories) = (BTreeSet::from([ROOT]), vec![ROOT]);
        while let Some(directory) = directories.pop() {
            for (name, ino) in self.inode(directory).entries.clone().into_values() {
                let inode = self.inode_mut(ino);
                (inode.links, inode.parent, inode.name) = (inode.links + 1, directory, name);
                directories.extend(reached.insert(ino).then_some(ino));
            }
        }
        self.inodes.retain(|ino, _| reached.contains(ino));
        self.image.keep_only(self.inodes.values().flat_map(|inode| inode.contents.held_blocks()));
    }

    /// Under `journal`, begins to write back a file that has just replaced another's data. Ext4 does so by default
    /// (`auto_da_alloc`), but only if an unsynced write has needed new blocks, so never for a preallocated file.
    pub(super) fn order_data(&mut self, ino: Ino) {
        let inode = self.inode(ino);
        let is_unallocated = inode.contents.pending().any(|change| change.seq == inode.last_allocating_write);
        if self.model == Persistence::Journal && is_unallocated {
            self.ordered_data.push_back((self.last_seq, ino));
        }
    }

    /// Ext4 does not wait for that write-back (`dioread_nolock`). So the sync that commits the replacement may come too
    /// soon for the data, and only the next one saves it.
    fn commit(&mut self, until: Seq) {
        let earlier = self.committed;
        self.committed = earlier.max(until);
        self.save_ordered_data(|seq| seq <= earlier);
    }

    fn save_ordered_data(&mut self, mut is_durable: impl FnMut(Seq) -> bool) {
        while let Some(&(seq, ino)) = self.ordered_data.front().filter(|(seq, _)| is_durable(*seq)) {
            self.ordered_data.pop_front();
            self.sync_data(ino, seq);
        }
    }

    fn save_names(&mut self, until: Seq, named: &[Ino], chosen: impl FnMut(&NameChange) -> bool) {
        for change in names::take_durable(&mut self.pending_names, until, named, chosen) {
            change.inodes().for_each(|ino| self.release(ino, 1));
        }
    }

    fn undo_bytes(&self) -> usize {
        let data: usize =
            self.dirty.iter().flat_map(|&ino| self.inode(ino).contents.pending()).map(Change::memory).sum();
        data + self.pending_names.len() * NAME_CHANGE_BYTES
    }

    fn describe(&self, change: &NameChange) -> String {
        let edit = change.edits.last().expect("a change has an edit");
        let what = match (edit.new, change.moves) {
            (None, _) => "removal of",
            (Some(_), true) => "new name",
            (Some(_), false) => "creation of",
        };
        format!("the {what} /{}/{}", self.path(edit.directory), String::from_utf8_lossy(&edit.name))
    }
}

fn list(items: &[String]) -> String {
    match items.split_at_checked(MAX_NAMES_LISTED) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => items.join(", "),
    }
}
