//! Short-lived key groups, which bound the checkers' memory.
//!
//! A group belongs to one driver, so that driver knows when the last call on it has ended, and then reads the group so
//! that it can be checked. After the last heal some driver reads every group again.

use std::collections::{BTreeMap, VecDeque};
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
    /// For the shards that owed a write while no group in the `slots` was theirs. Only aimed steps use these.
    by_shard: Mutex<BTreeMap<usize, Member<S>>>,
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
        ActiveGroups {
            slots: Mutex::new(vec![None; count.max(1)]),
            by_shard: Mutex::default(),
            writes_per_group,
        }
    }

    /// One of the groups: at random, unless the step is [aimed](Session::aim), or is to probe a group that waits.
    pub fn enter<M: Listed>(&self, session: &mut Session<M>) -> Member<S> {
        self.by_shard.lock().retain(|_, member| !member.is_retiring());
        if let Some(member) = self.enter_aimed(session) {
            return member;
        }
        let (mut slots, by_shard) = (self.slots.lock(), self.by_shard.lock());
        let find =
            |group| slots.iter().flatten().chain(by_shard.values()).find(|it| it.key() == group).cloned();
        if let Some(waiting) = session.aim_probe(find).filter(|member| !member.is_retiring()) {
            return waiting;
        }
        let index = session.rng().random_range(0..slots.len());
        slots[index].take_if(|member| member.is_retiring());
        slots[index].get_or_insert_with(|| self.new_group(session)).clone()
    }

    /// A group in the shard or on the node that the step is aimed at, if it is aimed at one.
    fn enter_aimed<M: Listed>(&self, session: &mut Session<M>) -> Option<Member<S>> {
        let shard = session.aimed_shard()?;
        let (mut slots, mut by_shard) = (self.slots.lock(), self.by_shard.lock());
        for slot in slots.iter_mut().filter(|slot| slot.as_ref().is_none_or(Member::is_retiring)).take(1) {
            *slot = Some(self.new_group(session));
        }
        let mut in_use = slots.iter().flatten().chain(by_shard.values());
        let found =
            in_use.find(|member| !member.is_retiring() && session.can_reach_aim(member.key())).cloned();
        found.or_else(|| {
            session.skip_to_shard(shard);
            Some(by_shard.entry(shard).insert_entry(self.new_group(session)).get().clone())
        })
    }

    /// Whether the load's own steps come to this group.
    pub fn is_in_the_load(&self, group: Key) -> bool {
        self.slots.lock().iter().flatten().any(|member| member.key() == group)
    }

    fn new_group<M: Listed>(&self, session: &mut Session<M>) -> Member<S> {
        Member(Arc::new(Group {
            key: session.fresh_group(),
            state: Mutex::default(),
            writes_left: self.writes_per_group.into(),
            retired: session.shared.retired.clone(),
        }))
    }

    /// Takes every group out of use. Each retires when the caller drops it.
    pub fn take_all(&self) -> Vec<Member<S>> {
        let by_shard = std::mem::take(&mut *self.by_shard.lock()).into_values();
        self.slots.lock().iter_mut().filter_map(Option::take).chain(by_shard).collect()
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
