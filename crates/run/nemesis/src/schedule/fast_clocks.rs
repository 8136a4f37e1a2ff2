//! Runs every replica's clock as fast as the plan tolerates, throughout an episode.
//!
//! Half of an episode is spent waiting for the store's own timeouts. This is an ordinary `clock-rate` fault, which is healed
//! before the store's recovery is judged. See journal/exposures.md for what it gains.

use plan::{Cue, Fault, FaultKind};

use super::draft::Draft;

impl Draft<'_> {
    pub fn haste(&self) -> Option<u8> {
        self.haste_percent.filter(|_| self.allows(FaultKind::ClockRate, &self.all()))
    }

    /// Leaves out the times in which other steps set a node's rate.
    pub fn hasten_until(&mut self, end: &Cue) {
        let (Some(percent), mut steady) = (self.haste(), self.all()) else { return };
        let mut spans = Vec::new();
        for node in self.all() {
            let mut from = Cue::default();
            for (at, healed) in self.spans_of(FaultKind::ClockRate, node) {
                spans.push(([node].into(), std::mem::replace(&mut from, healed), at));
                steady.remove(&node);
            }
            spans.extend((!steady.contains(&node)).then(|| ([node].into(), from, end.clone())));
        }
        spans.extend((!steady.is_empty()).then(|| (steady, Cue::default(), end.clone())));
        for (nodes, from, until) in spans {
            self.hold_between(Fault::ClockRate { nodes, percent: percent.into() }, &from, &until);
        }
    }
}
