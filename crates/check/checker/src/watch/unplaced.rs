//! Rule 10: an update with an unknown outcome that a read has shown took effect, and so owes its events.

use std::ops::ControlFlow::Continue;

use history::Anomaly;
use history::watch::{Call, Key, Reply, Revision, Settings};

use super::rules::{Checked, Revisions, Rules, as_poll, violation};
use super::updates::{as_update, edits};

impl Rules<'_> {
    /// `proof` is whatever else it takes to tell that `read` shows `update`.
    pub(super) fn check_shown_update(
        &self,
        update: u32,
        read: u32,
        proof: &[u32],
        subset: &[u32],
        revisions: &Revisions,
    ) -> Checked {
        if self.op(update).is_ok() || subset.binary_search(&update).is_err() {
            return Continue(());
        }
        let mut before_it = revisions.entries.iter().take_while(|entry| entry.value != update);
        let Some(later) = before_it.find(|entry| self.op(read).precedes(self.op(entry.value))) else {
            return Continue(());
        };
        let (earlier, mut witness) = self.last_revision_before(update, subset, revisions);
        for (key, _) in as_update(self.op(update)).into_iter().flat_map(edits) {
            let Some(polls) = self.polls_between(earlier, later.offset, key, subset) else { continue };
            witness.extend(polls.into_iter().chain([update, read, later.value, later.op]));
            witness.extend(proof);
            let explanation = format!(
                "The {} showed that the {} took effect, between revisions {earlier} and {}. Polls of key {key} covered \
                 those revisions, and had no event of it.",
                self.name(read),
                self.name(update),
                later.offset
            );
            return violation(Anomaly::MissedEvent, &witness, explanation);
        }
        Continue(())
    }

    /// The greatest revision that the store had reached before `update` began, and the operations that show that.
    fn last_revision_before(
        &self,
        update: u32,
        subset: &[u32],
        revisions: &Revisions,
    ) -> (Revision, Vec<u32>) {
        let watches = subset.iter().filter_map(|&index| {
            match (self.op(index).call_of::<Settings>()?, self.op(index).reply_of::<Settings>()?) {
                (Call::Watch { .. }, &Reply::Revision(revision)) => Some((revision, [index; 2])),
                _ => None,
            }
        });
        let placed = revisions.entries.iter().map(|entry| (entry.offset, [entry.op, entry.value]));
        let reached = placed.chain(watches).filter(|(_, [by, _])| self.op(*by).precedes(self.op(update)));
        reached.max().map_or((0, Vec::new()), |(revision, ops)| (revision, ops.into()))
    }

    /// The fewest polls of `key` that cover every revision above `reached` and below `end`.
    fn polls_between(
        &self,
        mut reached: Revision,
        end: Revision,
        key: Key,
        subset: &[u32],
    ) -> Option<Vec<u32>> {
        let covers = Vec::from_iter(subset.iter().filter_map(|&index| {
            let (poll, batch) = as_poll(self.op(index)).filter(|(poll, _)| poll.keys.contains(key))?;
            let first = batch.events.first().map_or(poll.from, |event| event.revision.min(poll.from));
            Some((batch.events.last().map(|event| event.revision).max(batch.progress)?, first, index))
        }));
        let mut polls = Vec::new();
        while reached.saturating_add(1) < end {
            let &(last, _, poll) =
                covers.iter().filter(|&&(last, first, _)| (first..=last).contains(&(reached + 1))).max()?;
            polls.push(poll);
            reached = last;
        }
        Some(polls)
    }
}
