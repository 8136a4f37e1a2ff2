//! The facts of a run that died, from the events in its record.
//!
//! Such a record has no manifest, and the coordination store may have gone with the run. The controller repeats its facts
//! as [`ControlEvent`]s, and marks each time up to which they and every excuse are complete. The record is judged up to the
//! last mark whose events can all be read. The facts that only a pass needs are not repeated, since a prefix never passes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use history::{Interval, Time};
use record::{Prefix, StreamId};
use results::Problem;
use results::event_log::{ControlEvent, LoggedEvent, ProcessEvent, RunEvent};

use crate::{Circumstances, Facts, Load};

/// The latest [`ControlEvent`] about each subject. The controller keeps one too, to know what it has yet to log.
#[derive(Debug, Default)]
pub struct LoggedFacts {
    latest: BTreeMap<Subject, ControlEvent>,
    forgotten_episodes: usize,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Stream(StreamId),
    Progress,
    Problem(Problem),
    FailedFirstStart,
    Episode(usize),
    Unplanned(usize),
    GaveUp,
    /// By the time of its start.
    Restored(i64),
    Restoring,
}

impl LoggedFacts {
    /// From the events of one load, which may be those of several controllers in any order.
    pub fn of<'a>(log: impl IntoIterator<Item = &'a LoggedEvent>) -> LoggedFacts {
        let mut events = Vec::from_iter(log.into_iter().filter_map(as_control));
        events.sort_by_key(|(during, _)| during.until.0);
        let mut logged = LoggedFacts::default();
        events.into_iter().for_each(|(_, event)| _ = logged.update(event));
        logged
    }

    /// Returns whether `event` says anything new.
    pub fn update(&mut self, event: &ControlEvent) -> bool {
        let subject = match event {
            ControlEvent::Stream(listed) => Subject::Stream(listed.stream.id),
            ControlEvent::Progress { .. } => Subject::Progress,
            ControlEvent::Problem(problem) => Subject::Problem(problem.clone()),
            ControlEvent::FailedFirstStart(_) => Subject::FailedFirstStart,
            ControlEvent::Episode { number, .. } => Subject::Episode(*number),
            ControlEvent::Unplanned { number, .. } => Subject::Unplanned(*number),
            ControlEvent::GaveUp(_) => Subject::GaveUp,
            ControlEvent::Restored { restore, .. } => Subject::Restored(restore.from.0),
            ControlEvent::Restoring(_) => Subject::Restoring,
            ControlEvent::PrefixEnds { .. } => return true,
        };
        self.latest.insert(subject, event.clone()).as_ref() != Some(event)
    }

    /// Forgets the journal's first episodes that are logged with their endings, and so are not logged again. Returns how many
    /// there have been.
    pub fn forget_ended_episodes(&mut self) -> usize {
        while let Entry::Occupied(next) = self.latest.entry(Subject::Episode(self.forgotten_episodes))
            && matches!(next.get(), ControlEvent::Episode { episode, .. } if episode.ending.is_some())
        {
            next.remove();
            self.forgotten_episodes += 1;
        }
        self.forgotten_episodes
    }
}

impl Facts {
    /// Adds what the `recorded` events say of the longest prefix that they cover. Facts from elsewhere may be later, and stay.
    pub(crate) fn add_prefix(&mut self, recorded: &[LoggedEvent]) {
        let Some(Interval { from: start, until }) = self.longest_prefix(recorded) else { return };
        let is_within =
            |logged: &&LoggedEvent| logged.during.from == start && logged.during.until.0 <= until.0;
        let (mut known, mut streams) = (Circumstances::default(), Vec::new());
        for event in LoggedFacts::of(recorded.iter().filter(is_within)).latest.into_values() {
            match event {
                ControlEvent::Stream(listed) => streams.push(listed),
                ControlEvent::Progress { load_ended, healed, drained_without, harm } => {
                    known.load = Some(Load { start, end: load_ended });
                    (known.healed, known.drained_without) = (healed, drained_without);
                    self.harm = self.harm.take().or(harm);
                }
                ControlEvent::Problem(problem) if self.problems.contains(&problem) => {}
                ControlEvent::Problem(problem) => self.problems.push(problem),
                ControlEvent::FailedFirstStart(failure) => known.failed_first_start = Some(*failure),
                ControlEvent::Episode { episode, .. } => known.journal.episodes.push(*episode),
                ControlEvent::Unplanned { incident, .. } => known.journal.incidents.push(incident),
                ControlEvent::GaveUp(why) => known.journal.given_up = Some(why),
                ControlEvent::Restored { restore, was_read } => {
                    known.journal.restores.fully_read.extend(was_read.then_some(restore.from));
                    known.journal.restores.finished.push(restore);
                }
                ControlEvent::Restoring(restore) => known.journal.restores.unfinished = restore,
                ControlEvent::PrefixEnds { .. } => {}
            }
        }
        let lost = self.harm.as_ref().map(|harm| harm.lost.clone()).unwrap_or_default();
        for logged in recorded {
            if let RunEvent::Process(ProcessEvent::HostChecked { machine, nodes }) = &logged.event
                && nodes.iter().any(|node| !lost.contains(node))
            {
                known.hosts.checked(machine, nodes, Some(until));
            }
        }
        known.add_to(self);
        self.prefix = Some(Prefix { until, streams });
    }

    /// From the load's start to the last mark of this segment whose events were all `recorded`.
    fn longest_prefix(&self, recorded: &[LoggedEvent]) -> Option<Interval> {
        let mut counts = BTreeMap::<&str, usize>::new();
        recorded.iter().for_each(|logged| *counts.entry(&logged.source).or_default() += 1);
        let is_whole = |event: &ControlEvent| match event {
            ControlEvent::PrefixEnds { run, segments_ended, events } => {
                (run, *segments_ended) == (&self.run, self.earlier.len())
                    && events
                        .iter()
                        .all(|(source, needed)| counts.get(source.as_str()).unwrap_or(&0) >= needed)
            }
            _ => false,
        };
        let marks = recorded.iter().filter_map(as_control).filter(|(_, event)| is_whole(event));
        marks.map(|(during, _)| during).max_by_key(|during| during.until.0)
    }

    /// The journal has every fault that began before this, and the record is checked no further if the load went on.
    pub(crate) fn journalled_until(&self) -> Option<Time> {
        self.healed.or(self.prefix.as_ref().map(|prefix| prefix.until))
    }
}

fn as_control(logged: &LoggedEvent) -> Option<(Interval, &ControlEvent)> {
    if let RunEvent::Control(event) = &logged.event { Some((logged.during, event)) } else { None }
}
