//! When a driver compacts, and how far.
//!
//! An update that is compacted before any watch delivers it can't be checked, and a run with too many of those is
//! invalid. So a driver never compacts past an update that it still waits for. A compaction also reaches the other
//! drivers' groups, so the controller tells each driver the oldest update that any of them waits for.

use std::collections::HashMap;
use std::time::Duration;

use adapters::Key;
use history::watch::Revision;
use rand::Rng;
use tokio::time::Instant;

use super::group::Group;

/// After so long with no update acknowledged, compactions wait for the watches to resume. One that came first would
/// account for any events that the store had lost.
const OUTAGE: Duration = Duration::from_millis(250);
const RESUMPTION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Compactions {
    next: Option<Instant>,
    /// The highest revision that this driver has asked to compact to.
    highest: Revision,
    /// When the first of the updates failed that have had no success since.
    failing_since: Option<Instant>,
    /// For each group that awaits its final read, its oldest update that no watch has delivered.
    undelivered: HashMap<Key, Option<Revision>>,
    /// The oldest of those over all the drivers, when the controller last asked them.
    oldest_of_all: Option<Revision>,
}

impl Compactions {
    pub fn note_failed_update(&mut self) {
        self.failing_since.get_or_insert_with(Instant::now);
    }

    /// Call this whenever one of the group's updates is acknowledged or delivered.
    pub fn note_deliveries(&mut self, key: Key, group: &Group) {
        self.undelivered.insert(key, group.oldest_undelivered());
    }

    /// Learns what all the drivers wait for, and returns what this one does.
    pub fn exchange(&mut self, oldest_of_all: Option<Revision>) -> Option<Revision> {
        self.oldest_of_all = oldest_of_all;
        self.undelivered.values().flatten().copied().min()
    }

    pub fn note_final_read(&mut self, key: Key) {
        self.undelivered.remove(&key);
    }

    /// Call this after an update of `group` is acknowledged. If a compaction is due, it is the caller's to make, at the
    /// revision that is returned.
    pub fn take_due(&mut self, group: &Group, mean_gap: Duration, rng: &mut impl Rng) -> Option<Revision> {
        let now = Instant::now();
        if self.failing_since.take().is_some_and(|since| now - since > OUTAGE) {
            self.next = self.next.max(Some(now + RESUMPTION));
        }
        if self.next.is_some_and(|next| now < next) {
            return None;
        }
        // While the limit allows no progress, the compaction stays due.
        let limit = self
            .undelivered
            .values()
            .chain([&self.oldest_of_all])
            .flatten()
            .copied()
            .min()
            .unwrap_or(Revision::MAX);
        let revision = group.draw_old_revision(rng).filter(|_| limit > self.highest)?.min(limit);
        self.highest = self.highest.max(revision);
        self.next = Some(now + mean_gap.mul_f64(rng.random_range(0.0..2.0)));
        Some(revision)
    }
}

#[cfg(test)]
mod tests {
    use history::watch::{Batch, Event};

    use super::*;

    fn group(acknowledged: &[Revision], delivered: &[Revision]) -> Group {
        let mut group = Group::default();
        acknowledged.iter().for_each(|&revision| group.acknowledge(&[0], revision));
        let events = delivered.iter().map(|&revision| Event { revision, key: 0, value: None }).collect();
        group.note_delivery(&Batch { events, ..Batch::default() });
        group
    }

    #[test]
    fn a_compaction_stops_at_the_oldest_undelivered_update_of_any_group() {
        let (mut compactions, recent) = (Compactions::default(), group(&[90], &[90]));
        let mut limit_after = |change: &dyn Fn(&mut Compactions)| {
            change(&mut compactions);
            compactions.take_due(&recent, Duration::ZERO, &mut rand::rng())
        };
        assert_eq!(limit_after(&|each| each.note_deliveries(Key(1), &group(&[3, 5, 8], &[3]))), Some(5));
        assert_eq!(limit_after(&|each| each.note_deliveries(Key(0), &recent)), None);
        assert_eq!(limit_after(&|each| each.note_deliveries(Key(1), &group(&[3, 5, 8], &[3, 5]))), Some(8));
        assert_eq!(limit_after(&|each| each.note_final_read(Key(1))), Some(90));
    }

    #[test]
    fn a_compaction_stops_at_the_oldest_undelivered_update_of_another_driver() {
        let (mut slow, mut quick) = (Compactions::default(), Compactions::default());
        slow.note_deliveries(Key(1), &group(&[3, 5, 8], &[3]));
        quick.exchange(slow.exchange(None));
        assert_eq!(quick.take_due(&group(&[90], &[90]), Duration::ZERO, &mut rand::rng()), Some(5));
    }
}
