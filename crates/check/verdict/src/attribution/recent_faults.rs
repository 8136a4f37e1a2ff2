//! When each kind of fault is "active or just healed", which is when the plan's `expected_exits` may follow it.
//!
//! That lasts from the fault's beginning until 10 s after the store is ready again, whatever other episodes have begun.

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Interval, Time};
use plan::{FaultKind, Plan};
use results::event_log::ProcessEvent;

const GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub(super) struct RecentFaults {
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

impl RecentFaults {
    pub fn observe(&mut self, plan: &Plan, during: Interval, event: &ProcessEvent) {
        match *event {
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
        all.filter(|(_, recent)| super::excuse::overlap(*recent, during)).map(|(kind, _)| kind).collect()
    }
}
