//! What the controller observed of a run, and the record does not show.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use history::{Anomaly, Interval, NodeId, Time};
use plan::Plan;
use record::{Gap, Prefix, Record};
use results::event_log::LoggedEvent;
use results::journal::{Incident, Journal};
use results::{Harm, Problem};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::attribution::{Answer, Timeline};
use crate::availability::Spans;
use crate::migration::Version;
use crate::segments::EarlierSegment;
use crate::{Hosts, Reason, SimulationFacts, Violation, Withdrawals};

/// A store that stops as soon as it starts would otherwise fill a result's `unplanned`.
const MAX_LISTED_EXITS: usize = 1000;
/// The nemesis finds a node stopped only at its next poll, which takes up to half of this.
const DETECTION_NANOS: i64 = 500_000_000;

/// Each field's first value prevents a pass, so a run that never got far enough to set it can't pass.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Facts {
    /// The format in which these facts are saved.
    pub version: Version,
    /// The record's version in the build that made the run, or 5 for any earlier one. A rule that needs the events of a
    /// later version asks this. The absence of those events does not show that a run is old.
    #[serde(default = "Version::unstated")]
    pub ran_as: Version,
    pub run: String,
    pub plan: Plan,
    pub began: SystemTime,
    pub machines: usize,
    /// `None` if the load is not known to have begun.
    pub load: Option<Load>,
    /// Whether the coordination store showed that the load had not begun, so that no operation was issued.
    #[serde(default)]
    pub ended_before_load: bool,
    pub journal: Journal,
    /// The run's events. Those of one source are in order. They are read from the record, and are no part of
    /// `facts.json`, but for the `unrecorded` ones.
    #[serde(skip)]
    pub log: Vec<LoggedEvent>,
    /// What the record's event streams lack. `None` until they have been read.
    #[serde(skip)]
    pub log_gaps: Option<Vec<Gap>>,
    /// How much of the record can be judged, if it has no manifest.
    #[serde(skip)]
    pub prefix: Option<Prefix>,
    /// The events of the `log` that the record lacks, and that some process still knew.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unrecorded: Vec<LoggedEvent>,
    /// When the last fault had been healed, and the last operation of the load was over.
    pub healed: Option<Time>,
    /// Whether every node reported its exits after the final reads.
    pub exits_collected: bool,
    pub drained: bool,
    /// Failed nodes that the drain did not ask.
    #[serde(default)]
    pub drained_without: Vec<NodeId>,
    /// The queues that still lacked a message after a drain during the load, with when that drain began. It covers the
    /// messages that had been acknowledged by then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub drained_at: BTreeMap<u64, Time>,
    /// Why the run did not go as planned. Each makes it invalid.
    pub problems: Vec<Problem>,
    /// The health of each machine.
    #[serde(default)]
    pub hosts: Hosts,
    /// Failures of the tester that the run survived.
    pub events: Vec<Event>,
    /// The last progress that each driver reported, by name.
    pub drivers: Vec<(String, results::DriverProgress)>,
    /// The violations that the verifier confirmed while the run went on, up to a limit.
    #[serde(default)]
    pub confirmed: Vec<Violation>,
    /// The kinds of those violations after which the controller looked at the nodes and their hosts, and found no excuse.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unexcused: BTreeSet<Anomaly>,
    #[serde(default, skip_serializing_if = "Withdrawals::is_empty")]
    pub withdrawals: Withdrawals,
    /// The recovery limits that the store was seen to miss while the run went on, up to a limit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed: Vec<results::StoreFailure>,
    /// How an earlier cluster failed after a crash in its first start. This one was started with no crash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failed_first_start: Option<results::StoreFailure>,
    /// Whether a checker saw a clock break the drift limit while the run went on.
    #[serde(default)]
    pub clocks_are_suspect: bool,
    /// When the first witness was confirmed, although it may have been [withdrawn](Facts::first_confirmed).
    pub first_violation: Option<Time>,
    /// When every key had been checked.
    pub checked: Option<Time>,
    /// The CPU time and memory of each process, with its machine's name.
    pub usage: Vec<(String, results::Usage)>,
    /// The incident that ended this segment of the run, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub harm: Option<Harm>,
    /// The run's segments before this one, which is its last. All other facts are of this segment alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<EarlierSegment>,
    /// `None` for a real run, and for a simulated one that did not reach its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub simulation: Option<SimulationFacts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub start: Time,
    /// `None` while the load lasts.
    pub end: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// On the run's timeline, if it had begun.
    pub at: Option<Time>,
    pub what: String,
}

impl Facts {
    /// Adds events that come from elsewhere than the record, unless the log has them.
    pub fn add_events(&mut self, mut events: Vec<LoggedEvent>) {
        events.retain(|logged| !logged.repeats_episode());
        let events = missing_from(&self.log, events);
        self.unrecorded.extend(events.iter().cloned());
        self.log.extend(events);
    }

    /// Takes the log from `record`, and keeps the events that it lacks. Returns how many it has of each source.
    pub fn read_events(&mut self, record: &Record) -> Result<BTreeMap<String, usize>> {
        let (mut log, mut counts, is_sealed) = (Vec::new(), BTreeMap::new(), record.manifest().is_some());
        let gaps = record.each_event(|json| {
            let logged = LoggedEvent::from_json(json)?;
            *counts.entry(logged.source.clone()).or_default() += 1;
            log.extend((!is_sealed || !logged.repeats_episode()).then_some(logged));
            serde_json::Result::Ok(())
        });
        self.log_gaps = Some(gaps.context(
            "the record has an event that this version of Faultline does not know; use the version that wrote it",
        )?);
        if !is_sealed {
            self.add_prefix(&log);
            log.retain(|logged| !logged.repeats_episode());
        }
        let mut others = std::mem::replace(&mut self.log, log);
        others.append(&mut self.unrecorded);
        self.add_events(others);
        Ok(counts)
    }

    /// These facts, with the events that `other` has read.
    pub fn with_events_of(self, Facts { log, log_gaps, unrecorded, prefix, .. }: Facts) -> Facts {
        Facts { log, log_gaps, unrecorded, prefix, ..self }
    }

    /// Whether the run was ended early on purpose, by a cancellation or at its first violation. It then lacks evidence, such
    /// as its final reads, through no fault of the store's.
    pub(crate) fn was_stopped(&self) -> bool {
        self.problems.first() == Some(&Problem::Cancelled) || self.was_stopped_at_violation()
    }

    pub(crate) fn was_stopped_at_violation(&self) -> bool {
        self.problems.is_empty()
            && self.harm.is_none()
            && self.first_violation.is_some()
            && crate::coverage::load_cut_short(self).is_some()
    }

    /// The reason for evidence that a correct store gives in any run that is left to finish.
    pub(crate) fn lacks(&self, why: String) -> Reason {
        if self.was_stopped() { Reason::shortfall(why) } else { Reason::suspicion(why) }
    }

    /// What the run's events say of the store's processes and their hosts.
    pub fn timeline(&self) -> Timeline {
        Timeline::of_run(self)
    }

    pub fn starvation(&self) -> results::starvation::Starvation {
        results::starvation::Starvation::of(&self.log)
    }

    /// When the first of the run's final `violations` was confirmed, if that is known. The loss that an early drain finds is
    /// withdrawn if its message comes after all, and its time then says nothing of the others.
    pub(crate) fn first_confirmed(&self, violations: &[Violation]) -> Option<Time> {
        self.first_confirmed_given(|queue| {
            let name = record::key_name(queue);
            let of_queue = violations.iter().filter(|it| it.key == name);
            of_queue.filter_map(Violation::first_end_of_loss).min_by_key(|end| end.0)
        })
    }

    /// As [`first_confirmed`](Self::first_confirmed), given the [`Violation::first_end_of_loss`] of each queue.
    pub(crate) fn first_confirmed_given(&self, first_end: impl Fn(u64) -> Option<Time>) -> Option<Time> {
        let first = self.first_violation?;
        let mut drains = self.drained_at.iter().filter(|(_, began)| began.0 <= first.0).peekable();
        let still_stands = |(key, began): (&u64, &Time)| first_end(*key).is_some_and(|end| end.0 <= began.0);
        (drains.peek().is_none() || drains.any(still_stands)).then_some(first)
    }

    /// Whether the `violation` is the loss of a message that the early drain of that queue looked for.
    pub(crate) fn is_loss_at_early_drain(&self, violation: &Violation, key: u64) -> bool {
        let Some(began) = self.drained_at.get(&key) else { return false };
        violation.key == record::key_name(key)
            && violation.first_end_of_loss().is_some_and(|end| end.0 <= began.0)
    }

    /// The unplanned events, with the first exits that something accounts for, in order of time.
    pub(crate) fn unplanned(&self) -> Vec<Incident> {
        let mut incidents = self.journal.unplanned();
        incidents.extend(self.timeline().incidents().take(MAX_LISTED_EXITS));
        incidents.sort_by_key(|incident| incident.at.0);
        incidents
    }

    /// As [`Journal::fault_free`], without incidents, and without the store's recovery from each unplanned event.
    pub(crate) fn fault_free(&self, load: Interval) -> Vec<Interval> {
        let timeline = self.timeline();
        let exits = timeline.exits().iter().filter(|exit| matches!(exit.answer, Answer::Accounted(_)));
        let others = self.journal.incidents.iter().map(|incident| Interval {
            from: Time(incident.at.0.saturating_sub(DETECTION_NANOS)),
            until: incident.at,
        });
        let recoveries: Spans =
            exits.map(|exit| exit.during).chain(others).map(|event| timeline.recovery_from(event)).collect();
        let calm = recoveries.gaps_after(Duration::ZERO);
        self.counted(self.journal.fault_free(load).into_iter().flat_map(|interval| calm.within(interval)))
    }

    /// The controller's events and the nemesis's retries, in order of time.
    pub(crate) fn all_events(&self) -> Vec<Event> {
        let mut events = self.events.clone();
        for (at, what) in self.journal.retries() {
            let later = events.iter().position(|event| event.at.is_some_and(|other| other.0 > at.0));
            events.insert(later.unwrap_or(events.len()), Event { at: Some(at), what });
        }
        events
    }

    /// The facts of a run in which nothing has happened yet.
    pub fn new(run: String, plan: Plan, began: SystemTime, machines: usize) -> Facts {
        Facts {
            version: Version::default(),
            ran_as: Version::default(),
            run,
            plan,
            began,
            machines,
            load: None,
            ended_before_load: false,
            journal: Journal::default(),
            log: Vec::new(),
            log_gaps: None,
            prefix: None,
            unrecorded: Vec::new(),
            healed: None,
            exits_collected: false,
            drained: false,
            drained_without: Vec::new(),
            drained_at: BTreeMap::new(),
            problems: Vec::new(),
            hosts: Hosts::default(),
            events: Vec::new(),
            drivers: Vec::new(),
            confirmed: Vec::new(),
            unexcused: BTreeSet::new(),
            withdrawals: Withdrawals::default(),
            missed: Vec::new(),
            failed_first_start: None,
            clocks_are_suspect: false,
            first_violation: None,
            checked: None,
            usage: Vec::new(),
            harm: None,
            earlier: Vec::new(),
            simulation: None,
        }
    }
}

/// Each of the `events` that `log` lacks, once.
pub(crate) fn missing_from(log: &[LoggedEvent], mut events: Vec<LoggedEvent>) -> Vec<LoggedEvent> {
    if !events.is_empty() {
        let times = HashSet::<_>::from_iter(events.iter().map(|event| event.during.until.0));
        let alike = log.iter().filter(|logged| times.contains(&logged.during.until.0));
        let mut known: HashSet<_> = alike.map(LoggedEvent::to_json).collect();
        events.retain(|event| known.insert(event.to_json()));
    }
    events
}
