//! The recovery windows of a run, and the times within each from which the store owed service.

use std::ops::Range;

use history::{Interval, Time};
use results::event_log::{HealthEvent, RunEvent, ServiceEvent};
use results::journal::Ending;

use crate::Facts;
use results::spans::{Spans, earlier, later, length};

/// The end of a window that is still open, or that lasted to the end of the run.
const NEVER: Time = Time(i64::MAX);

/// A time in which no fault was in force, and every node that should run had been started.
pub(super) struct Window {
    pub during: Interval,
    pub owes: Owes,
    pub end: End,
    /// When a readiness check first said yes.
    pub ready: Option<Time>,
    /// The first begins with the window. Another begins if a store that was ready is found not to be.
    pub readiness: Vec<ReadinessWait>,
    /// Its waits for writes, reads and nodes, among [`Windows::waits`]. The first begins at `ready`.
    pub waits: Range<usize>,
    /// Its waits that begin where the load resumed after probing.
    pub resumptions: Range<usize>,
    /// Its wait that begins with the window, if the plan limits the time to recover.
    pub since_heal: Option<usize>,
}

pub(super) struct ReadinessWait {
    pub from: Time,
    /// When a check said yes.
    pub ready: Option<Time>,
    /// When a check last said no, and what it said.
    pub refusal: Option<(Time, String)>,
    /// If the checks said no for a whole limit, the index of that time among [`Windows::waits`].
    pub meanwhile: Option<usize>,
    /// If the yes came late, the index of its limit among [`Windows::waits`].
    pub within_limit: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Owes {
    Everything,
    /// The window lies between two steps of an operator action or a script.
    Readiness,
    /// Nobody saw the store healed after the run's last interruption, but drivers may still have waited for it.
    Keys,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Fault,
    Interruption,
    Restart { follows_later_fault: bool },
    Run,
}

/// In order of time.
pub(super) struct Windows {
    pub all: Vec<Window>,
    pub waits: Vec<Interval>,
    /// When any driver was probing.
    pub probing: Spans,
}

enum Mark<'a> {
    Open(Owes),
    Close(End),
    Readiness { is_ready: bool, detail: &'a str },
}

impl Windows {
    pub fn of(facts: &Facts) -> Windows {
        let is_probing = |event: &RunEvent| matches!(event, RunEvent::Health(HealthEvent::Probing { .. }));
        let probing = facts.log.iter().filter(|it| is_probing(&it.event)).map(|it| it.during).collect();
        let mut windows = Windows { all: Vec::new(), waits: Vec::new(), probing };
        if let Some(load) = facts.load.filter(|_| super::stored_conclusions(facts).is_none()) {
            windows.all = delimit(facts, load.start);
            windows.add_waits(facts, load.end.unwrap_or(NEVER));
        }
        windows
    }

    fn add_waits(&mut self, facts: &Facts, load_end: Time) {
        let sampled = facts.log.iter().filter(|it| it.event == RunEvent::Service(ServiceEvent::Sampled));
        let mut samples = Vec::from_iter(sampled.map(|it| it.during.from));
        samples.sort_by_key(|time| time.0);
        for wait in self.all.iter_mut().flat_map(|window| &mut window.readiness) {
            let refused = wait.refusal.as_ref().map(|(until, _)| Interval { from: wait.from, until: *until });
            if let Some(refused) = refused.filter(|it| length(*it) >= facts.plan.store.ready.heal) {
                wait.meanwhile = Some(self.waits.len());
                self.waits.push(refused);
            }
            let due = wait.from + facts.plan.store.ready.heal;
            if wait.ready.is_some_and(|ready| ready.0 > due.0) {
                wait.within_limit = Some(self.waits.len());
                self.waits.push(Interval { from: wait.from, until: due });
            }
        }
        for window in self.all.iter_mut().filter(|window| window.owes == Owes::Everything) {
            let until = earlier(window.during.until, load_end);
            let Some(ready) = window.ready.filter(|ready| ready.0 < until.0) else { continue };
            let mut add = |begins: &mut dyn Iterator<Item = Time>| {
                let first = self.waits.len();
                self.waits
                    .extend(begins.take_while(|from| from.0 < until.0).map(|from| Interval { from, until }));
                first..self.waits.len()
            };
            let later_samples = &samples[samples.partition_point(|time| time.0 <= ready.0)..];
            window.waits = add(&mut [ready].iter().chain(later_samples).copied());
            window.resumptions = add(&mut self
                .probing
                .touching(Interval { from: ready, until })
                .iter()
                .map(|pause| pause.until));
        }
        let is_timed = facts.plan.store.objectives.recovery.is_some();
        for window in self.all.iter_mut().filter(|window| is_timed && window.during.from.0 < load_end.0) {
            window.since_heal = Some(self.waits.len());
            self.waits.push(Interval { until: earlier(window.during.until, load_end), ..window.during });
        }
    }
}

fn delimit(facts: &Facts, load_start: Time) -> Vec<Window> {
    // The load begins only once the store is ready.
    let mut windows = vec![Window::ready_from(load_start, Owes::Everything)];
    let mut closed_by = load_start;
    for (during, mark) in marks(facts) {
        let open = windows.last_mut().filter(|window| window.end == End::Run);
        match (mark, open) {
            (Mark::Open(owes), None) => windows.push(Window::new(during.from, owes)),
            (Mark::Open(Owes::Everything), Some(window)) => window.owes = Owes::Everything,
            (Mark::Close(end), open) => {
                closed_by = during.until;
                if let Some(window) = open {
                    (window.during.until, window.end) = (later(during.from, window.during.from), end);
                }
            }
            (Mark::Readiness { is_ready, detail }, Some(window)) => {
                window.note_check(during, is_ready, detail)
            }
            _ => {}
        }
    }
    if windows.last().is_some_and(|last| last.end != End::Run && last.end != End::Fault) {
        // The tester may take one limit to bring a node back.
        let from = closed_by + facts.plan.store.ready.heal;
        windows.push(Window::ready_from(from, Owes::Keys));
    }
    windows
}

/// In the order in which they were known.
fn marks(facts: &Facts) -> Vec<(Interval, Mark<'_>)> {
    let logged = facts.log.iter().filter_map(|logged| {
        let RunEvent::Service(event) = &logged.event else { return None };
        let mark = match *event {
            ServiceEvent::Healed => Mark::Open(Owes::Everything),
            ServiceEvent::HealedWithinAction | ServiceEvent::HealedWithinScript => {
                Mark::Open(Owes::Readiness)
            }
            ServiceEvent::Disturbed => Mark::Close(End::Fault),
            ServiceEvent::Interrupted => Mark::Close(End::Interruption),
            ServiceEvent::RestartedAfterDiskFault { follows_later_fault, .. } => {
                Mark::Close(End::Restart { follows_later_fault })
            }
            ServiceEvent::Readiness { is_ready, ref detail } => Mark::Readiness { is_ready, detail },
            _ => return None,
        };
        Some((logged.during, mark))
    });
    let begun = facts.journal.episodes.iter().filter(|it| !matches!(it.ending, Some(Ending::Skipped(_))));
    let episodes = begun.map(|it| (Interval { from: it.began, until: it.began }, Mark::Close(End::Fault)));
    // An episode's own events may have the time at which it began.
    let mut marks = Vec::from_iter(episodes.chain(logged));
    marks.sort_by_key(|(during, _)| during.until.0);
    marks
}

impl Window {
    fn new(from: Time, owes: Owes) -> Window {
        Window { ready: None, readiness: vec![ReadinessWait::new(from)], ..Window::ready_from(from, owes) }
    }

    fn ready_from(from: Time, owes: Owes) -> Window {
        let (during, readiness) = (Interval { from, until: NEVER }, Vec::new());
        Window {
            during,
            owes,
            end: End::Run,
            ready: Some(from),
            readiness,
            waits: 0..0,
            resumptions: 0..0,
            since_heal: None,
        }
    }

    fn note_check(&mut self, during: Interval, is_ready: bool, detail: &str) {
        if !is_ready && self.readiness.last().is_none_or(|wait| wait.ready.is_some()) {
            self.readiness.push(ReadinessWait::new(later(during.from, self.during.from)));
        }
        match self.readiness.last_mut().filter(|wait| wait.ready.is_none()) {
            Some(wait) if !is_ready => wait.refusal = Some((during.until, detail.to_owned())),
            Some(wait) if during.from.0 >= wait.from.0 => {
                wait.ready = Some(during.until);
                self.ready.get_or_insert(during.until);
            }
            _ => {}
        }
    }
}

impl ReadinessWait {
    fn new(from: Time) -> ReadinessWait {
        ReadinessWait { from, ready: None, refusal: None, meanwhile: None, within_limit: None }
    }
}
