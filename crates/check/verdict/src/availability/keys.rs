//! The silences of single keys, parts of key groups and final reads, from the waits that drivers logged.
//!
//! A subject's waits add up until it is served, whichever drivers logged them. So neither the loss of a driver nor a
//! pause in its requests gives the store a new limit, and the time in which nobody asked does not count.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Class, Interval, NodeId, Time};
use results::event_log::{Failures, LoggedEvent, RunEvent, ServiceEvent, Subject};
use results::journal::Nodes;

use super::silence::{Silence, What};
use super::windows::{Owes, Window};
use results::spans::{Spans, earlier, later, overlap};

/// A driver's clock and the nemesis's may disagree on whether a success came before a window's end by this much.
const CLOCK_MARGIN: Duration = Duration::from_millis(250);
/// Two events may place one instant this far apart.
const PLACING_ERROR: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct KeyWaits<'a>(BTreeMap<&'a Subject, Waits<'a>>);

/// The probes of one wait.
#[derive(Clone, Copy)]
pub(super) struct Probes<'a> {
    pub total: u32,
    /// With the requests that were sent under load.
    pub attempts: u32,
    by_node: &'a [(NodeId, u32)],
    failures_by_class: &'a [(Class, Failures)],
}

impl Probes<'_> {
    /// Leaves out the failed requests of `class`, if one is given.
    pub fn without(self, class: Option<Class>) -> Self {
        let failures = self.failures_by_class.iter().find(|(own, _)| Some(*own) == class);
        let Failures { attempts, probes } = failures.map(|(_, failures)| *failures).unwrap_or_default();
        Probes {
            total: self.total.saturating_sub(probes),
            attempts: self.attempts.saturating_sub(attempts),
            ..self
        }
    }

    pub fn not_sent_to(self, nodes: &Nodes) -> u32 {
        let left_out = self.by_node.iter().filter(|(node, _)| nodes.contains(node));
        left_out.fold(self.total, |rest, (_, count)| rest.saturating_sub(*count))
    }
}

#[derive(Default)]
struct Waits<'a> {
    /// Each `Unserved`, with its probes.
    unserved: Vec<(Interval, Probes<'a>)>,
    /// The parts of those in which no fault had to wait for the subject.
    sporadic: Vec<Interval>,
    served: Vec<Interval>,
    released: Vec<Time>,
}

impl<'a> KeyWaits<'a> {
    pub fn of(log: &'a [LoggedEvent]) -> KeyWaits<'a> {
        let mut all = BTreeMap::<&Subject, Waits>::new();
        for LoggedEvent { during, event, .. } in log {
            let RunEvent::Service(event) = event else { continue };
            match event {
                ServiceEvent::Unserved {
                    subject,
                    attempts,
                    probes,
                    probes_by_node,
                    failures_by_class,
                    sporadic_for,
                } => {
                    let waits = all.entry(subject).or_default();
                    waits.unserved.push((
                        *during,
                        Probes {
                            total: *probes,
                            attempts: *attempts,
                            by_node: probes_by_node,
                            failures_by_class,
                        },
                    ));
                    if !sporadic_for.is_zero() {
                        waits.sporadic.push(Interval { until: during.from + *sporadic_for, ..*during });
                    }
                }
                ServiceEvent::Served { subject } => all.entry(subject).or_default().served.push(*during),
                ServiceEvent::Released { subject } => {
                    all.entry(subject).or_default().released.push(during.until)
                }
                _ => {}
            }
        }
        for waits in all.values_mut() {
            waits.served.sort_by_key(|wait| wait.until.0);
            waits.unserved.sort_by_key(|(wait, _)| wait.until.0);
        }
        KeyWaits(all)
    }

    /// The silences within each of the `windows`.
    pub fn by_window(&self, windows: &[Window], limit: Duration) -> Vec<Vec<Silence>> {
        let mut silences = Vec::from_iter(windows.iter().map(|_| Vec::new()));
        for (&subject, waits) in &self.0 {
            let asked: Spans =
                waits.unserved.iter().map(|(wait, _)| *wait).chain(waits.served.clone()).collect();
            let sporadic = &Spans::from_iter(waits.sporadic.iter().copied());
            let (mut from, mut unserved) = (Time(i64::MIN), &waits.unserved[..]);
            for success in waits.served.iter().map(|wait| Some(wait.until)).chain([None]) {
                let until = success.unwrap_or(Time(i64::MAX));
                let reports =
                    unserved.split_off(..unserved.partition_point(|(wait, _)| wait.until.0 <= until.0));
                let asked = asked.within(Interval { from, until }).filter(|part| part.from != part.until);
                let (asked, reports) = (asked.collect(), reports.unwrap_or_default());
                let is_abandoned = success.is_none() && waits.is_open();
                let unreported = if is_abandoned { limit / Subject::REPORTS_A_LIMIT } else { Duration::ZERO };
                let outage = Outage { subject, asked, sporadic, reports, success, unreported };
                outage.add_to(windows, &mut silences);
                from = until;
            }
        }
        silences
    }

    /// Each wait that ended in a success, and how many probes that took.
    pub fn served(&self) -> Vec<(Interval, Probes<'a>)> {
        let successes = self.0.values().flat_map(|waits| waits.served.iter().map(move |wait| (waits, wait)));
        let probes = successes.filter_map(|(waits, served)| {
            let reports =
                &waits.unserved[..waits.unserved.partition_point(|(it, _)| it.until.0 <= served.until.0)];
            let (_, probes) = reports.last().filter(|(last, _)| last.until.0 > served.from.0)?;
            Some((*served, *probes))
        });
        probes.collect()
    }

    /// The writes that were retried after the load for a whole `limit`, and never succeeded. No later request will show
    /// that they can, so not even an interruption waives them.
    pub fn given_up(&self, limit: Duration) -> impl Iterator<Item = &'a Subject> {
        let is_given_up = move |waits: &Waits| {
            let since = waits.served.last().map_or(Time(i64::MIN), |wait| wait.until);
            let asked: Spans = waits.unserved.iter().map(|(wait, _)| *wait).collect();
            asked.length_within(Interval { from: since, until: Time(i64::MAX) }) > limit
        };
        let last_writes =
            self.0.iter().filter(|(subject, _)| subject.is_final && subject.kind == Subject::WRITE);
        last_writes.filter(move |(_, waits)| is_given_up(waits)).map(|(subject, _)| *subject)
    }

    /// The subjects whose last wait nobody ended, since their drivers were lost.
    pub fn abandoned(&self) -> impl Iterator<Item = &'a Subject> {
        self.0.iter().filter(|(_, waits)| waits.is_open()).map(|(it, _)| *it)
    }
}

impl Waits<'_> {
    fn is_open(&self) -> bool {
        let ended =
            self.served.iter().map(|wait| wait.until.0).chain(self.released.iter().map(|at| at.0)).max();
        self.unserved
            .last()
            .is_some_and(|(wait, _)| ended.is_none_or(|ended| wait.until.since(Time(ended)) > PLACING_ERROR))
    }
}

/// One subject between two of its successes.
struct Outage<'a> {
    subject: &'a Subject,
    asked: Spans,
    sporadic: &'a Spans,
    reports: &'a [(Interval, Probes<'a>)],
    success: Option<Time>,
    /// For how long a driver that was lost may have gone on asking after its last report.
    unreported: Duration,
}

impl Outage<'_> {
    fn add_to(&self, windows: &[Window], silences: &mut [Vec<Silence>]) {
        let Some(whole) = self.asked.hull() else { return };
        let first = windows.partition_point(|window| window.during.until.0 < whole.from.0);
        let overlapped = windows[first..].iter().take_while(|window| window.during.from.0 <= whole.until.0);
        for (window, silences) in overlapped.zip(&mut silences[first..]) {
            silences.extend(self.within(window));
        }
    }

    fn within(&self, window: &Window) -> Option<Silence> {
        let ready = window.ready.filter(|_| window.owes != Owes::Readiness)?;
        let owed = Interval { from: ready, ..window.during };
        self.asked.touching(owed).first()?;
        let lost = self
            .asked
            .hull()
            .and_then(|all| overlap(Interval { from: all.until, until: all.until + self.unreported }, owed));
        let counted: Spans = self.asked.within(owed).chain(lost).collect();
        let during = counted.hull()?;
        let reports = self.reports.iter().filter(|(wait, _)| overlap(*wait, owed).is_some());
        // Each report of a wait repeats the counts of the earlier ones.
        let probes = reports.clone().map(|(_, probes)| probes.total).max().unwrap_or(0);
        let past_end = window.during.until + CLOCK_MARGIN;
        // The load may not have asked for a sporadic subject in this window at all.
        let is_sporadic = self.sporadic.contains(ready) || self.sporadic.contains(owed.until);
        Some(Silence {
            what: What::Key(self.subject.clone()),
            during,
            is_served: self.success.is_some_and(|at| at.0 <= past_end.0),
            last_failure: reports.map(|(wait, _)| earlier(wait.until, owed.until)).reduce(later),
            probes,
            holds_window: during.from == ready && self.asked.contains(past_end) && !is_sporadic,
            counted,
        })
    }
}
