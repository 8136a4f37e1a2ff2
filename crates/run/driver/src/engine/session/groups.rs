//! Short-lived key groups, which bound the checkers' memory.
//!
//! A group belongs to one driver, so that driver knows when the last call on it has ended, and then reads the group so
//! that it can be checked. After the last heal some driver reads every group again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use adapters::Key;
use history::Listed;
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;

use super::Session;

/// The groups that one driver is using, each with a state `S` that its workers share.
pub struct ActiveGroups<S> {
    slots: Mutex<Vec<Option<Member<S>>>>,
    writes_per_group: u64,
}

/// A reference to a group in use. The group's final read is scheduled once it has been replaced and no
/// reference is left.
pub struct Member<S>(Arc<Group<S>>);

struct Group<S> {
    key: Key,
    state: Mutex<S>,
    writes_left: AtomicU64,
    retired: Arc<Mutex<RetiredGroups>>,
}

/// The groups that are no longer in use, and await their final read.
#[derive(Default)]
pub(super) struct RetiredGroups {
    new: VecDeque<Key>,
    /// Those whose final read must be tried again.
    pub unfinished: VecDeque<Key>,
}

impl RetiredGroups {
    /// The group to read now, if any.
    pub fn take_due(&mut self) -> Option<Key> {
        self.new.pop_front().or_else(|| self.unfinished.pop_front())
    }
}

impl<S: Default> ActiveGroups<S> {
    /// Keeps `count` groups in use, and replaces each after so many writes.
    pub fn new(count: usize, writes_per_group: u64) -> ActiveGroups<S> {
        ActiveGroups { slots: Mutex::new(vec![None; count.max(1)]), writes_per_group }
    }

    /// One of the groups: at random, unless the load is paused and this step is to probe a group that waits.
    pub fn enter<M: Listed>(&self, session: &mut Session<M>) -> Member<S> {
        let mut slots = self.slots.lock();
        let slot_of = |group| slots.iter().position(|slot| slot.as_ref().map(Member::key) == Some(group));
        let index = session.aim_probe(slot_of).unwrap_or_else(|| session.rng().random_range(0..slots.len()));
        slots[index].take_if(|member| member.is_retiring());
        let new = || {
            Member(Arc::new(Group {
                key: session.fresh_group(),
                state: Mutex::default(),
                writes_left: self.writes_per_group.into(),
                retired: session.shared.retired.clone(),
            }))
        };
        slots[index].get_or_insert_with(new).clone()
    }

    /// Takes every group out of use. Each retires when the caller drops it.
    pub fn take_all(&self) -> Vec<Member<S>> {
        self.slots.lock().iter_mut().filter_map(Option::take).collect()
    }
}

impl<S> Member<S> {
    pub fn key(&self) -> Key {
        self.0.key
    }

    pub fn state(&self) -> MutexGuard<'_, S> {
        self.0.state.lock()
    }

    pub fn count_write(&self) {
        self.count_writes(1);
    }

    /// `u64::MAX` retires the group at once.
    pub fn count_writes(&self, writes: u64) {
        let spend = |left: u64| Some(left.saturating_sub(writes));
        self.0.writes_left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, spend).ok();
    }

    /// Whether the group has had all its writes. The holder should then drop this soon.
    pub fn is_retiring(&self) -> bool {
        self.0.writes_left.load(Ordering::Relaxed) == 0
    }
}

impl<S> Clone for Member<S> {
    fn clone(&self) -> Member<S> {
        Member(self.0.clone())
    }
}

impl<S> Drop for Group<S> {
    fn drop(&mut self) {
        self.retired.lock().new.push_back(self.key);
    }
}
