//! When each kind of fault is "active or just healed", which is when the plan's `expected_exits` may follow it.
//!
//! That lasts from the fault's beginning until 10 s after the store is ready again, whatever other episodes have begun.
//! The crash of `faults.first_start` has no event, and lasts until the load begins.

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Interval, Time};
use plan::{CrashEffect, FaultKind, Plan};
use results::event_log::ProcessEvent;
use results::spans::earlier;

const GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(super) struct RecentFaults {
    first_start: BTreeSet<FaultKind>,
    load_start: Time,
    /// Each with its beginning, oldest first.
    active: Vec<(FaultKind, Time)>,
    /// In the order of their heals.
    healed: Vec<HealedFault>,
    /// How many of those the store has recovered from.
    recovered: usize,
}

#[derive(Clone, Debug)]
struct HealedFault {
    kind: FaultKind,
    at: Time,
    recent: Interval,
}

/// The kinds of fault that the crash of `faults.first_start` may be.
pub fn first_start_kinds(plan: &Plan) -> BTreeSet<FaultKind> {
    match plan.faults.first_start {
        None => BTreeSet::new(),
        Some(CrashEffect::Kill) => [FaultKind::Kill].into(),
        Some(CrashEffect::PowerLoss) => [FaultKind::Kill, FaultKind::PowerLoss].into(),
    }
}

impl RecentFaults {
    pub fn new(plan: &Plan) -> RecentFaults {
        let (first_start, load_start) = (first_start_kinds(plan), Time(i64::MAX));
        RecentFaults { first_start, load_start, active: Vec::new(), healed: Vec::new(), recovered: 0 }
    }

    pub fn end_first_start(&mut self, load_start: Time) {
        self.load_start = earlier(self.load_start, load_start);
    }

    pub fn observe(&mut self, plan: &Plan, during: Interval, event: &ProcessEvent) {
        match *event {
            // A successor of the nemesis reads its predecessor's events before it learns when the load began.
            ProcessEvent::EpisodeBegins { .. } => self.end_first_start(during.from),
            ProcessEvent::FaultBegins { kind } => self.active.push((kind, during.from)),
            ProcessEvent::FaultEnds { kind } => {
                let ended = match kind {
                    Some(kind) => {
                        self.active.iter().position(|it| it.0 == kind).map_or(0..0, |at| at..at + 1)
                    }
                    None => 0..self.active.len(),
                };
                // Exits that keep the store from being ready must not be expected for ever.
                let (at, until) = (during.until, during.until + plan.store.ready.heal + GRACE);
                let healed = |(kind, from)| HealedFault { kind, at, recent: Interval { from, until } };
                self.healed.extend(self.active.drain(ended).map(healed));
            }
            ProcessEvent::StoreReady { .. } => {
                let awaited = self.healed[self.recovered..].iter_mut();
                for fault in awaited.take_while(|fault| fault.at.0 <= during.until.0) {
                    fault.recent.until.0 = fault.recent.until.0.min((during.until + GRACE).0);
                    self.recovered += 1;
                }
            }
            _ => {}
        }
    }

    pub fn kinds(&self, during: Interval) -> BTreeSet<FaultKind> {
        let active = self.active.iter().map(|&(kind, from)| (kind, super::excuse::from(from)));
        let all = active.chain(self.healed.iter().map(|fault| (fault.kind, fault.recent)));
        let recent = all.filter(|(_, recent)| super::excuse::overlap(*recent, during)).map(|(kind, _)| kind);
        recent
            .chain(self.first_start.iter().copied().filter(|_| during.until.0 < self.load_start.0))
            .collect()
    }
}
