//! Whether a store that told a watch "compacted" had been asked to compact that far.
//!
//! That answer excuses every missing event before it. A compaction reaches all groups, so no group's history can show this.
//! The record does not say how far an operator action compacted, but that is not beyond the next update's revision.

use std::collections::BTreeMap;

use history::watch::{Batch, Call, Reply, Revision, Settings};
use history::{Interval, Op, Outcome};
use serde::{Deserialize, Serialize};

/// A tick is 134 ms, so a night has 160,000.
const TICK_BITS: u32 = 27;

/// The greatest revision in each tick.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compactions {
    /// By the start of a `compact` that may have taken effect.
    requested: BTreeMap<i64, Revision>,
    /// By the end of a poll.
    reported: BTreeMap<i64, Revision>,
    /// By the start of an acknowledged update.
    updated: BTreeMap<i64, Revision>,
}

impl Compactions {
    #[inline]
    pub fn note(&mut self, op: &Op) {
        match (op.call_of::<Settings>(), op.reply_of::<Settings>()) {
            (Some(&Call::Compact { revision }), _) if op.outcome != Outcome::Failed => {
                raise(&mut self.requested, (op.earliest().0 >> TICK_BITS) as i64, revision);
            }
            (_, Some(&Reply::Batch(Batch { compacted: Some(revision), .. }))) => {
                raise(&mut self.reported, (op.latest().0 >> TICK_BITS) as i64, revision);
            }
            (Some(Call::Update(_)), Some(&Reply::Revision(revision))) => {
                raise(&mut self.updated, (op.earliest().0 >> TICK_BITS) as i64, revision);
            }
            _ => {}
        }
    }

    pub(super) fn merge(&mut self, other: Compactions) {
        other.requested.into_iter().for_each(|(tick, revision)| raise(&mut self.requested, tick, revision));
        other.reported.into_iter().for_each(|(tick, revision)| raise(&mut self.reported, tick, revision));
        other.updated.into_iter().for_each(|(tick, revision)| raise(&mut self.updated, tick, revision));
    }

    /// The first revision that was reported before anyone had asked for it. A store may name the one after that asked for.
    /// `actions` are when the operator actions ran that may compact.
    pub(crate) fn first_unrequested(&self, actions: impl IntoIterator<Item = Interval>) -> Option<Revision> {
        let mut requested = self.requested.clone();
        for Interval { from, until } in actions {
            let next_update = self.updated.range((until.0 >> TICK_BITS) + 1..).next();
            raise(&mut requested, from.0 >> TICK_BITS, next_update.map_or(Revision::MAX, |(_, next)| *next));
        }
        let is_unrequested = |&(&tick, &revision): &(&i64, &Revision)| {
            let requested = requested.range(..=tick).next_back().map_or(0, |(_, revision)| *revision);
            revision > requested.saturating_add(1)
        };
        self.reported.iter().find(is_unrequested).map(|(_, revision)| *revision)
    }
}

/// Keeps only the entries that exceed all earlier ones.
fn raise(greatest: &mut BTreeMap<i64, Revision>, tick: i64, revision: Revision) {
    if greatest.range(..=tick).next_back().is_some_and(|(_, earlier)| *earlier >= revision) {
        return;
    }
    while let Some((&later, _)) = greatest.range(tick..).next().filter(|(_, later)| **later <= revision) {
        greatest.remove(&later);
    }
    greatest.insert(tick, revision);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is merged from a share of its own.
    fn unrequested(requested: &[(i64, Revision)], reported: &[(i64, Revision)]) -> Option<Revision> {
        let mut all = Compactions::default();
        requested
            .iter()
            .for_each(|&it| all.merge(Compactions { requested: [it].into(), ..Default::default() }));
        reported
            .iter()
            .for_each(|&it| all.merge(Compactions { reported: [it].into(), ..Default::default() }));
        all.first_unrequested([])
    }

    #[test]
    fn only_an_earlier_request_accounts_for_a_compaction() {
        let requested = [(9, 70), (5, 20), (3, 50)];
        assert_eq!(unrequested(&requested, &[(3, 50), (6, 51), (9, 70), (10, 8)]), None);
        assert_eq!(unrequested(&requested, &[(9, 70), (8, 60)]), Some(60));
        assert_eq!(unrequested(&[], &[(1, 2)]), Some(2));
    }
}
