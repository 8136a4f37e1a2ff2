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

/// A backup is a read of every key, and may be as stale as any other.
fn must_hold(settings: &Settings, restore: &Restore, write: &Effect) -> bool {
    after(write.end, settings.max_staleness.unwrap_or(settings.converges_within)) < restore.backup.exact()
}

/// Counts the key as overwritten for each restore that had to keep a value of it, if a later write may have hidden the
/// result from every read. Counts it as read for the first such restore only, so that a night's counters stay small.
pub(super) fn count(settings: &Settings, register: &Register, counts: &mut Counts) {
    let Some(oldest) = register.writes.iter().min_by_key(|write| write.end) else { return };
    // A write with no answer is taken to reach only the nodes that were running when it was sent.
    let reach = |write: &Effect| if write.end == Moment::NEVER { write.at.earliest() } else { write.end };
    let last_reach = register.writes.iter().map(reach).max();
    let all = settings.restores.as_slice().iter().enumerate();
    for (nth, (index, restore)) in all.filter(|(_, restore)| must_hold(settings, restore, oldest)).enumerate()
    {
        let (from, until) = (restore.from.exact(), restore.until.exact());
        if nth > 0 && last_reach < Some(from) {
            break;
        }
        let is_shown = register.reads.iter().any(|read| {
            read.at.earliest() > until
                && register
                    .write_of(read)
                    .is_none_or(|write| write.at.earliest() < from && reach(&write) <= until)
        });
        match is_shown {
            false => counts.add(Restore::counter(Restore::KEYS_OVERWRITTEN, index), 1),
            true if nth == 0 => counts.add(Restore::counter(Restore::KEYS_READ, index), 1),
            true => {}
        }
    }
}
