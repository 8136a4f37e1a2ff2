//! The one account of a load's time, as a pure function of the run's events.
//!
//! The controller sets the load's end by it, and the verdict and the verifier judge the load by it, so they can't
//! disagree on which time counts. A successor needs no state of its own for that.
//!
//! | Time that is | Because | Counts towards the duration | Uses `tester.max_extension` |
//! | --- | --- | --- | --- |
//! | Lost | Of an [incident](crate::incidents) | No | Yes |
//! | Suspended | Of an idle stretch, settled reads or an early drain | No | No |
//! | Probing | The store was overdue | Yes, but no load is owed | No |
//! | Starved | [Something else](crate::starvation) took a machine's CPU time | Yes, and what failed is made up | For that |
//! | Loaded | Otherwise | Yes | No |

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, Time};

use crate::event_log::{HealthEvent, LoadEvent, LoggedEvent, RunEvent, SuspensionCause};
use crate::incidents::{Incident, Incidents};
use crate::spans::{Spans, length, overlap};
use crate::starvation::Starvation;

/// A starved second is worth at least this much of a second of load, so that a load always ends.
const MIN_WORTH: f64 = 0.05;
/// A machine whose threads wake this late has stood still, whatever share of the CPU time it got on average.
const STANDSTILL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Account {
    incidents: Incidents,
    lost: Spans,
    suspensions: Vec<Suspension>,
    suspended: Spans,
    probing: Spans,
    starvation: Starvation,
    /// Each report of a starved machine, with the least that a second of its time is worth.
    least_worth: Vec<(Interval, f64)>,
    unsent: Vec<(Interval, Duration)>,
    repeated: Spans,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Suspension {
    pub cause: SuspensionCause,
    pub from: Time,
    /// `None` while it lasts.
    pub until: Option<Time>,
    /// Whether it has ended, and was not given up.
    pub is_complete: bool,
}

impl Suspension {
    pub fn during(&self) -> Interval {
        Interval { from: self.from, until: self.until.unwrap_or(Time(i64::MAX)) }
    }
}

impl Account {
    /// Whether [`of`](Self::of) reads this event.
    pub fn depends_on(logged: &LoggedEvent) -> bool {
        use HealthEvent::{Probing, Starved};
        matches!(logged.event, RunEvent::Load(_) | RunEvent::Health(Probing { .. } | Starved { .. }))
            || Incident::of(logged).is_some()
    }

    /// The result does not depend on the order of the events, or on how often one is repeated.
    pub fn of(log: &[LoggedEvent]) -> Account {
        let mut suspensions = BTreeMap::<i64, Suspension>::new();
        let (mut probing, mut least_worth, mut unsent, mut repeated) = (vec![], vec![], vec![], vec![]);
        for &LoggedEvent { during, ref event, .. } in log {
            let mut suspension = |cause, until: Option<Time>, is_complete: bool| {
                let new = Suspension { cause, from: during.from, until, is_complete };
                // Two controllers may each have logged an end.
                let known = suspensions.entry(during.from.0).or_insert(new);
                known.until = known.until.into_iter().chain(until).max_by_key(|until| until.0);
                known.is_complete |= is_complete;
            };
            match *event {
                RunEvent::Load(LoadEvent::Suspended { cause }) => suspension(cause, None, false),
                RunEvent::Load(LoadEvent::Resumed { cause, is_complete }) => {
                    suspension(cause, Some(during.until), is_complete)
                }
                RunEvent::Load(LoadEvent::Unsent { lost }) => unsent.push((during, lost.min(length(during)))),
                RunEvent::Load(LoadEvent::Repeated) => repeated.push(during),
                RunEvent::Health(HealthEvent::Probing { .. }) => probing.push(during),
                RunEvent::Health(HealthEvent::Starved { share_percent, latest_wakeup, .. }) => {
                    least_worth.push((during, worth_of(share_percent, latest_wakeup)))
                }
                _ => {}
            }
        }
        unsent.sort_by_key(|&(during, lost)| (during.from.0, during.until.0, lost));
        unsent.dedup();
        least_worth.sort_by_key(|&(during, worth)| (during.from.0, during.until.0, worth.to_bits()));
        least_worth.dedup();
        let incidents = Incidents::of(log);
        Account {
            lost: incidents.iter().map(Incident::during).collect(),
            incidents,
            suspended: suspensions.values().map(Suspension::during).collect(),
            suspensions: suspensions.into_values().collect(),
            probing: probing.into_iter().collect(),
            starvation: Starvation::of(log),
            least_worth,
            unsent,
            repeated: repeated.into_iter().collect(),
        }
    }

    pub fn incidents(&self) -> &Incidents {
        &self.incidents
    }

    /// The earliest first.
    pub fn suspensions(&self) -> &[Suspension] {
        &self.suspensions
    }

    pub fn open_suspension(&self) -> Option<Suspension> {
        self.suspensions.iter().copied().find(|suspension| suspension.until.is_none())
    }

    pub fn lost(&self) -> &Spans {
        &self.lost
    }

    pub fn suspended(&self) -> &Spans {
        &self.suspended
    }

    pub fn probing(&self) -> &Spans {
        &self.probing
    }

    pub fn starvation(&self) -> &Starvation {
        &self.starvation
    }

    /// The time that counts towards the plan's duration.
    pub fn counted(&self) -> Spans {
        outside([&self.lost, &self.suspended])
    }

    /// The time in which the load was meant to run, even if an incident kept it from that.
    pub fn unsuspended(&self) -> Spans {
        outside([&self.suspended])
    }

    /// The time in which the drivers were offered the plan's rate.
    pub fn offered(&self) -> Spans {
        outside([&self.suspended, &self.probing])
    }

    /// How much of `interval` was suspended and not lost. The load makes up for that without limit.
    pub fn only_suspended(&self, interval: Interval) -> Duration {
        let not_lost = |part| length(part).saturating_sub(self.lost.length_within(part));
        self.suspended.within(interval).map(not_lost).sum()
    }

    /// How much of the load of an `interval` starvation has cost, if that `unsent_share` of it was not sent.
    ///
    /// A load that is too heavy for its cores, or for a slow store, is not sent on a calm host either. So starvation is
    /// charged no more than its severity could explain.
    pub fn taken_by_starvation(&self, interval: Interval, unsent_share: f64) -> Duration {
        let reports = self.least_worth.iter().filter(|(during, _)| overlap(*during, interval).is_some());
        let least_worth = reports.map(|(_, worth)| *worth).fold(1.0, f64::min);
        let counted = self.counted();
        let starved = self.starvation.anywhere().within(interval).map(|part| counted.length_within(part));
        let at_most = starved.sum::<Duration>().mul_f64(1.0 - least_worth);
        counted.length_within(interval).mul_f64(unsent_share.clamp(0.0, 1.0)).min(at_most)
    }

    /// The load that starvation has kept from being sent, as the time in which the plan offers as much.
    pub fn unsent(&self) -> Duration {
        self.unsent.iter().map(|(_, lost)| *lost).sum()
    }

    /// The length of the episodes in `load` that misfired in starved time.
    pub fn repeated(&self, load: Interval) -> Duration {
        self.repeated.length_within(load)
    }

    /// How much of `tester.max_extension` it takes to make up for all that went wrong in `load`.
    pub fn extension_needed(&self, load: Interval) -> Duration {
        self.lost.length_within(load) + self.unsent() + self.repeated(load)
    }
}

/// A request waits for a core at each of its hops, so throughput falls much faster than the share of CPU time.
fn worth_of(share_percent: u8, latest_wakeup: Duration) -> f64 {
    let share = if latest_wakeup < STANDSTILL { f64::from(share_percent) / 100.0 } else { 0.0 };
    share.powi(3).clamp(MIN_WORTH, 1.0)
}

fn outside<const N: usize>(all: [&Spans; N]) -> Spans {
    let always = Interval { from: Time(i64::MIN), until: Time(i64::MAX) };
    Spans::from_iter(all.into_iter().flat_map(|spans| spans.within(always))).gaps_after(Duration::ZERO)
}
