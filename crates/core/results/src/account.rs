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

use std::collections::BTreeSet;
use std::time::Duration;

use history::{Interval, Time};

use crate::event_log::{HealthEvent, LoadEvent, LoggedEvent, RunEvent, SuspensionCause};
use crate::incidents::{Incident, Incidents};
use crate::spans::{Spans, length};
use crate::starvation::{Spell, Starvation};

/// A starved second is worth at least this much of a second of load, so that a load always ends.
const MIN_WORTH: f64 = 0.05;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Account {
    /// The incidents as they were logged, sorted.
    pieces: Vec<Incident>,
    incidents: Incidents,
    lost: Spans,
    suspensions: Vec<Suspension>,
    suspended: Spans,
    probing: Spans,
    starvation: Starvation,
    /// The beginning, the end and the loss of each sample, so that none counts twice.
    unsent_samples: BTreeSet<(i64, i64, Duration)>,
    unsent: Duration,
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
        let mut account = Account::default();
        account.add(log);
        account
    }

    /// Makes this the account [`of`](Self::of) the `events` too. A starved night has several a second, and those cost no more
    /// at its end than at its start.
    pub fn add(&mut self, events: &[LoggedEvent]) {
        let (mut probing, mut repeated, mut has_suspension) = (vec![], vec![], false);
        for &LoggedEvent { during, ref event, .. } in events {
            let mut suspension = |cause, until, is_complete| {
                self.add_suspension(Suspension { cause, from: during.from, until, is_complete });
                has_suspension = true;
            };
            match *event {
                RunEvent::Load(LoadEvent::Suspended { cause }) => suspension(cause, None, false),
                RunEvent::Load(LoadEvent::Resumed { cause, is_complete }) => {
                    suspension(cause, Some(during.until), is_complete)
                }
                RunEvent::Load(LoadEvent::Unsent { lost }) => {
                    let lost = lost.min(length(during));
                    if self.unsent_samples.insert((during.from.0, during.until.0, lost)) {
                        self.unsent = self.unsent.saturating_add(lost);
                    }
                }
                RunEvent::Load(LoadEvent::Repeated) => repeated.push(during),
                RunEvent::Health(HealthEvent::Probing { .. }) => probing.push(during),
                _ => {}
            }
        }
        if has_suspension {
            self.suspended = self.suspensions.iter().map(Suspension::during).collect();
        }
        self.probing.extend(probing);
        self.repeated.extend(repeated);
        self.starvation.extend(events.iter().filter_map(Spell::of));
        self.add_incidents(events.iter().filter_map(Incident::of).collect());
    }

    /// Two controllers may each have logged an end.
    fn add_suspension(&mut self, new: Suspension) {
        match self.suspensions.binary_search_by_key(&new.from.0, |known| known.from.0) {
            Ok(place) => {
                let known = &mut self.suspensions[place];
                known.until = known.until.into_iter().chain(new.until).max_by_key(|until| until.0);
                known.is_complete |= new.is_complete;
            }
            Err(place) => self.suspensions.insert(place, new),
        }
    }

    fn add_incidents(&mut self, pieces: Vec<Incident>) {
        if !pieces.is_empty() {
            self.pieces.extend(pieces);
            self.pieces.sort_by(|a, b| {
                (a.from.0, a.until.0, a.kind, &a.what).cmp(&(b.from.0, b.until.0, b.kind, &b.what))
            });
            self.pieces.dedup();
            self.incidents = Incidents::join(self.pieces.clone());
            self.lost = self.incidents.iter().map(Incident::during).collect();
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
        let counted = self.counted();
        let explained = |(part, share)| counted.length_within(part).mul_f64(1.0 - least_worth(share));
        let at_most = self.starvation.shares_within(interval).map(explained).sum();
        counted.length_within(interval).mul_f64(unsent_share.clamp(0.0, 1.0)).min(at_most)
    }

    /// The load that starvation has kept from being sent, as the time in which the plan offers as much.
    pub fn unsent(&self) -> Duration {
        self.unsent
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
fn least_worth(share_percent: u8) -> f64 {
    (f64::from(share_percent) / 100.0).powi(3).clamp(MIN_WORTH, 1.0)
}

fn outside<const N: usize>(all: [&Spans; N]) -> Spans {
    let always = Interval { from: Time(i64::MIN), until: Time(i64::MAX) };
    Spans::from_iter(all.into_iter().flat_map(|spans| spans.within(always))).gaps_after(Duration::ZERO)
}
