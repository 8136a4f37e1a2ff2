//! The recent part of the Raft log, in memory.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::broker::Command;

pub type Index = u64;
pub type Term = u64;

/// The greater of two logs' last positions is that of the more up-to-date log.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Position {
    pub term: Term,
    pub index: Index,
}

#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub struct Entry {
    pub at: Position,
    pub command: Command,
}

impl Entry {
    /// Stands in the write-ahead log for all that a checkpoint at this position covers.
    pub fn marker(at: Position) -> Entry {
        Entry { at, command: Command::Nothing }
    }
}

pub struct Log {
    /// The position just before the first entry.
    pub base: Position,
    entries: VecDeque<Entry>,
}

impl Log {
    pub fn after(base: Position) -> Log {
        Log { base, entries: VecDeque::new() }
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.at)
    }

    pub fn position(&self, index: Index) -> Option<Position> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.at),
        }
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    /// Drops the entry that had this index, and all after it.
    pub fn put(&mut self, entry: Entry) {
        self.entries.truncate((entry.at.index - self.base.index - 1) as usize);
        self.entries.push_back(entry);
    }

    pub fn forget_through(&mut self, index: Index) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.at.index <= index) {
            self.base = entry.at;
        }
    }
}
