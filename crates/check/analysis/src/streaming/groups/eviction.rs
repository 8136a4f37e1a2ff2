//! Keeps a shard's groups within its memory. The summaries of retired groups go to disk once there are too many, and so do the
//! operations of the largest groups that are in use.
//!
//! A group is in one place at a time, and is recalled before any use.

use std::io::{self, Write};
use std::ops::{Bound, ControlFlow};

use history::Anomaly;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use verifier::{Seal, Sealer};

use super::{Group, GroupShard, State};
use crate::streaming::spill::Piece;
use crate::streaming::{DiskMap, Scratch};

/// The summaries in memory take this part of a check's memory, at about so many bytes each.
const MEMORY_SHARE: usize = 8;
const BYTES_EACH: usize = 256;
/// The operations of the groups in use take this part. The check of one group needs the rest.
const OPEN_SHARE: usize = 4;
/// The most groups that are read from disk at a time, when all of them are wanted.
const PAGE: usize = 1 << 12;

pub(super) struct EvictedGroups {
    on_disk: DiskMap<u64, Evicted>,
    sealer: Sealer,
    max_retired: usize,
    /// How many groups the last eviction left in memory, since they were in use.
    in_use: usize,
    max_open_bytes: u64,
    /// At least the memory that the groups' operations take. It is corrected when it reaches the limit.
    pub open_bytes: u64,
}

/// A superset of some groups, in little space. Each driver numbers its groups in ascending order from a base of its own, so
/// this keeps the highest in each wide span of numbers.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GroupBounds(FxHashMap<u64, u64>);

impl GroupBounds {
    const SPAN: u64 = 1 << 28;

    pub fn insert(&mut self, key: u64) {
        let highest = self.0.entry(key / GroupBounds::SPAN).or_default();
        *highest = key.max(*highest);
    }

    pub fn may_have(&self, key: u64) -> bool {
        self.0.get(&(key / GroupBounds::SPAN)).is_some_and(|&highest| key <= highest)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// A [`Group`], with the fields that a checkpoint leaves out.
#[derive(Serialize, Deserialize)]
struct Evicted {
    group: Group,
    state: SealedState,
    spilled: Option<Piece>,
}

/// A [`State`] that has no operations in memory.
#[derive(Serialize, Deserialize)]
enum SealedState {
    Open,
    Passed(Seal),
    Violated(Anomaly),
    Undecided(Box<str>),
    Unresolved,
}

impl EvictedGroups {
    pub fn new(scratch: &Scratch) -> EvictedGroups {
        let max_retired = scratch.memory() / MEMORY_SHARE / BYTES_EACH;
        EvictedGroups {
            on_disk: DiskMap::new(scratch),
            sealer: Sealer::default(),
            max_retired,
            in_use: 0,
            max_open_bytes: (scratch.memory() / OPEN_SHARE) as u64,
            open_bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.on_disk.is_empty()
    }

    /// The first groups from the one numbered `from` that are wanted, up to `limit` of them.
    pub fn find(&self, from: u64, limit: usize, is_wanted: impl Fn(&Group) -> bool) -> io::Result<Vec<u64>> {
        let mut found = Vec::new();
        self.on_disk.scan(from.., |key, evicted| {
            found.extend(is_wanted(&self.unseal(evicted)).then_some(key));
            if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(found)
    }

    /// Visits every group, for the last time.
    pub fn drain(self, mut visit: impl FnMut(u64, Group)) -> io::Result<()> {
        self.on_disk.scan((Bound::<u64>::Unbounded, Bound::Unbounded), |key, evicted| {
            visit(key, self.unseal(evicted));
            ControlFlow::Continue(())
        })
    }

    fn seal(&self, mut group: Group) -> Evicted {
        let state = match std::mem::take(&mut group.state) {
            State::Open(_) => SealedState::Open,
            State::Passed(proof) => SealedState::Passed(self.sealer.seal_certificate(proof)),
            State::Violated(kind) => SealedState::Violated(kind),
            State::Undecided(reason) => SealedState::Undecided(reason),
            State::Unresolved => SealedState::Unresolved,
        };
        Evicted { spilled: group.spilled, state, group }
    }

    fn unseal(&self, Evicted { group, state, spilled }: Evicted) -> Group {
        let state = match state {
            SealedState::Open => State::Open(Vec::new()),
            SealedState::Passed(seal) => {
                self.sealer.unseal_certificate(seal).map_or(State::Unresolved, State::Passed)
            }
            SealedState::Violated(kind) => State::Violated(kind),
            SealedState::Undecided(reason) => State::Undecided(reason),
            SealedState::Unresolved => State::Unresolved,
        };
        Group { state, spilled, ..group }
    }
}

impl<W: Write> GroupShard<W> {
    /// Brings those of the groups that are on disk into memory, where they stay until [`keep_to_budget`](Self::keep_to_budget).
    pub(super) fn recall(&mut self, keys: impl Iterator<Item = u64>) -> io::Result<()> {
        for (key, evicted) in
            self.evicted.on_disk.remove_all(keys.filter(|key| !self.groups.contains_key(key)))?
        {
            self.groups.insert(key, self.evicted.unseal(evicted));
        }
        Ok(())
    }

    pub(super) fn keep_to_budget(&mut self) -> io::Result<()> {
        if self.evicted.open_bytes > self.evicted.max_open_bytes {
            self.spill_largest()?;
        }
        if self.groups.len() <= self.evicted.in_use + self.evicted.max_retired {
            return Ok(());
        }
        let retired =
            self.groups.extract_if(|_, group| !matches!(&group.state, State::Open(ops) if !ops.is_empty()));
        let mut retired = Vec::from_iter(retired.map(|(key, group)| (key, self.evicted.seal(group))));
        retired.sort_unstable_by_key(|(key, _)| *key);
        self.evicted.in_use = self.groups.len();
        self.evicted.on_disk.extend(retired)
    }

    fn spill_largest(&mut self) -> io::Result<()> {
        let open = self.groups.iter().filter(|(_, group)| matches!(group.state, State::Open(_)));
        let mut sizes = Vec::from_iter(open.map(|(&key, group)| (group.unspilled_bytes, key)));
        sizes.sort_unstable();
        self.evicted.open_bytes = sizes.iter().map(|(bytes, _)| bytes).sum();
        while self.evicted.open_bytes > self.evicted.max_open_bytes / 4 * 3
            && let Some((bytes, key)) = sizes.pop()
        {
            self.spill_open(key)?;
            self.evicted.open_bytes -= bytes;
        }
        Ok(())
    }

    /// Recalls the groups on disk that have had an operation since their last check, some at a time, and visits them.
    pub(super) fn visit_reopened(
        &mut self,
        mut visit: impl FnMut(&mut Self, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut from = Some(0);
        while let Some(first) = from {
            let keys = self.evicted.find(first, PAGE, |group| matches!(group.state, State::Open(_)))?;
            from = keys.last().and_then(|last| last.checked_add(1));
            self.recall(keys.iter().copied())?;
            keys.into_iter().try_for_each(|key| visit(self, key))?;
            self.keep_to_budget()?;
        }
        Ok(())
    }
}
