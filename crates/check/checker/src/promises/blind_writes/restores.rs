//! What a key's history may lose to restores, and whether it shows what they kept.

use history::eventual::Settings;
use history::{Counts, Moment, Restore};

use super::{Effect, Read, Register, Successors, after};
use crate::promises::Indexed;

/// The writes that a read must not miss: all but those that an earlier restore may have dropped.
pub(super) struct BindingWrites<'r, 'a> {
    settings: &'r Settings,
    register: &'r Register<'a>,
    /// For each write, the last read to begin among those that returned its value.
    last_seen_by: Vec<Option<Indexed<'a>>>,
    /// How many of the restores `writes` allows for.
    restores: usize,
    /// One that binds only because a read saw it after a restore is `shown_by` that read.
    writes: Successors<'a>,
}

impl<'r, 'a> BindingWrites<'r, 'a> {
    pub fn new(settings: &'r Settings, register: &'r Register<'a>) -> Self {
        let mut last_seen_by = vec![None::<Indexed>; register.writes.len()];
        for (read, write) in register.reads.iter().filter_map(|read| Some((read.at, read.write?))) {
            let last = last_seen_by[write].get_or_insert(read);
            *last = std::cmp::max_by_key(*last, read, |read| read.earliest());
        }
        let writes = Successors::of(register.writes.iter().copied());
        BindingWrites { settings, register, last_seen_by, restores: 0, writes }
    }

    /// Sorted so that the writes are indexed once for each restore.
    pub fn reads(&self) -> Vec<&'r Read<'a>> {
        let mut reads = Vec::from_iter(&self.register.reads);
        reads.sort_by_key(|read| restores_before(self.settings, read).len());
        reads
    }

    pub fn for_read(&mut self, read: &Read) -> &Successors<'a> {
        let restores = restores_before(self.settings, read).len();
        if std::mem::replace(&mut self.restores, restores) != restores {
            let writes = self.register.writes.iter().zip(&self.last_seen_by);
            self.writes =
                Successors::of(writes.filter_map(|(&write, &seen_by)| self.if_kept(write, seen_by)));
        }
        &self.writes
    }

    /// A restore drops a write for good or not at all, so one that was `seen_by` a later read was kept.
    fn if_kept(&self, mut write: Effect<'a>, seen_by: Option<Indexed<'a>>) -> Option<Effect<'a>> {
        let all = self.settings.restores.as_slice();
        for (index, restore) in all[..self.restores].iter().enumerate() {
            let until = restore.until.exact();
            if write.at.earliest() <= until && !must_hold(self.settings, restore, &write) {
                // The restore of an older backup could bring the write back.
                let is_final = || all[index + 1..].iter().all(|later| later.backup.exact() > until);
                write.shown_by = seen_by.filter(|read| read.earliest() > until && is_final())?;
            }
        }
        Some(write)
    }
}

/// The restores that may have come before `read`.
pub(super) fn restores_before(settings: &Settings, read: &Read) -> &'static [Restore] {
    let all = settings.restores.as_slice();
    &all[..all.partition_point(|restore| restore.from.exact() <= read.at.latest())]
}

fn must_hold(settings: &Settings, restore: &Restore, write: &Effect) -> bool {
    after(write.end, settings.backup_lag()) < restore.backup.exact()
}

/// The index of the first restore after `write`, if that had to keep it. If not, no later backup is known to have had it.
fn first_to_keep(settings: &Settings, write: &Effect) -> Option<usize> {
    let all = settings.restores.as_slice();
    let next = all.partition_point(|restore| restore.until.exact() < write.at.earliest());
    must_hold(settings, all.get(next)?, write).then_some(next)
}

/// Counts the key as overwritten for each restore that had to keep a value of it, if a later write may have hidden the
/// result from every read. Counts it as read for the first such restore only, so that a night's counters stay small.
pub(super) fn count(settings: &Settings, register: &Register, counts: &mut Counts) {
    let Some(first) = register.writes.iter().filter_map(|write| first_to_keep(settings, write)).min() else {
        return;
    };
    // A write with no answer is taken to reach only the nodes that were running when it was sent.
    let reach = |write: &Effect| if write.end == Moment::NEVER { write.at.earliest() } else { write.end };
    let last_reach = register.writes.iter().map(reach).max();
    for (index, restore) in settings.restores.as_slice().iter().enumerate().skip(first) {
        let (from, until) = (restore.from.exact(), restore.until.exact());
        if index > first && last_reach < Some(from) {
            break;
        }
        let later = register.reads.iter().filter(|read| read.at.earliest() > until);
        let mut restored = (later.map(|read| register.write_of(read)))
            .filter(|write| write.is_none_or(|write| write.at.earliest() < from && reach(&write) <= until));
        if restored.clone().next().is_none() {
            counts.add(Restore::counter(Restore::KEYS_OVERWRITTEN, index), 1);
        } else if index == first && restored.any(|write| write.is_some()) {
            // `max_loss` may allow a read of nothing, which is no evidence of a backup.
            counts.add(Restore::counter(Restore::KEYS_READ, index), 1);
        }
    }
}
