//! Init's part in triggers: watching the events that init itself sees, and remembering what has fired.
//!
//! A store prints why it crashes some milliseconds before it exits, and a kill at that line would hide the crash. So
//! such a kill is put off, and is dropped if the store stops meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use results::events::{is_routine_line, may_announce_a_crash};

use crate::Evidence;
use crate::events::{Firing, Hit, Reaction, START, Watch, When, kind_of_line};

/// The nemesis asks about a trigger long before this many more have fired.
const MAX_FIRINGS: usize = 64;
/// The lines that come this soon after a fatal message may be its stack dump.
const DUMP_TIME: Duration = Duration::from_millis(200);
/// How long a store that may be crashing is given to exit.
const EXIT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Triggers {
    pub watch: Watch,
    hits: Vec<Hit>,
    /// The kills that have been put off, each until its time.
    deferred: Vec<(Instant, Hit)>,
    last_fatal_line: Option<Instant>,
    was_last_line_routine: bool,
    /// The triggers that have been armed since the store last started.
    armed_since_start: BTreeSet<u64>,
    firings: VecDeque<(u64, Firing)>,
}

impl Triggers {
    /// Matches an event that has already happened against the triggers.
    fn observe(&mut self, kind: &str, event: &str) {
        for when in [When::Before, When::After] {
            self.hits.extend(self.watch.observe(when, kind, event));
        }
    }

    /// Matches lines that have been read together, by `now`.
    pub fn observe_lines(&mut self, lines: Vec<String>, now: Instant) {
        for line in lines {
            let kind = kind_of_line(&line);
            if may_announce_a_crash(&kind, self.was_last_line_routine) {
                self.last_fatal_line = Some(now);
            }
            self.was_last_line_routine = is_routine_line(&kind);
            self.observe(&kind, &line);
        }
        if self.last_fatal_line.is_some_and(|at| now < at + DUMP_TIME) {
            let kills = |hit: &mut Hit| matches!(hit.reaction, Reaction::Kill | Reaction::PowerLoss { .. });
            self.deferred.extend(self.hits.extract_if(.., kills).map(|hit| (now + EXIT_TIME, hit)));
        }
        self.hits.extend(self.deferred.extract_if(.., |(due, _)| *due <= now).map(|(_, hit)| hit));
    }

    /// When [`Self::observe_lines`] is due, even with no lines.
    pub fn next_due(&self) -> Option<Instant> {
        self.deferred.iter().map(|(due, _)| *due).min()
    }

    pub fn note_stop(&mut self) {
        self.deferred.clear();
        self.last_fatal_line = None;
    }

    /// `None` disarms all.
    pub fn disarm(&mut self, id: Option<u64>) {
        self.watch.disarm(id);
        self.deferred.retain(|(_, hit)| id.is_some_and(|id| id != hit.id));
    }

    pub fn observe_start(&mut self) {
        self.armed_since_start.clear();
        self.observe(START, START);
    }

    pub fn take_hits(&mut self) -> Vec<Hit> {
        std::mem::take(&mut self.hits)
    }

    pub fn record(&mut self, Hit { id, when, kind, event, preceding, .. }: Hit, reaction: Evidence) {
        let side = if when == When::Before { "before" } else { "after" };
        let evidence = Evidence { detail: format!("{side} `{event}`: {}", reaction.detail), ..reaction };
        if self.firing(id).is_some() {
            // The trigger matched events from both sources at once.
            return;
        }
        if self.firings.len() == MAX_FIRINGS {
            self.firings.pop_front();
        }
        let during_start = !self.armed_since_start.remove(&id);
        self.firings.push_back((id, Firing { kind, event, preceding, during_start, evidence }));
    }

    pub fn note_armed(&mut self, id: u64) {
        self.armed_since_start.insert(id);
        self.firings.retain(|(fired, _)| *fired != id);
    }

    pub fn firing(&self, id: u64) -> Option<&Firing> {
        self.firings.iter().find(|(fired, _)| *fired == id).map(|(_, firing)| firing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trigger;

    /// Whether a crash point at the last of `lines`, which come `apart`, fires at once.
    fn fires_at_once(lines: &[&str], apart: Duration) -> bool {
        let (mut triggers, mut now) = (Triggers::default(), Instant::now());
        let (any_of, nth) = (vec!["log: *".into()], lines.len() as u32);
        let trigger = Trigger { any_of, except: vec![], nth, when: When::After, reaction: Reaction::Kill };
        triggers.watch.arm(1, trigger);
        for line in lines {
            now += apart;
            triggers.observe_lines(vec![line.to_string()], now);
        }
        let at_once = triggers.take_hits().len();
        triggers.observe_lines(Vec::new(), now + EXIT_TIME);
        assert_eq!(at_once + triggers.take_hits().len(), 1);
        at_once == 1
    }

    #[test]
    fn only_a_kill_at_a_fatal_message_or_its_dump_is_put_off() {
        let (soon, later) = (DUMP_TIME / 2, DUMP_TIME);
        assert!(fires_at_once(&["became leader"], soon));
        assert!(fires_at_once(&["INFO aborted transaction 7"], soon));
        assert!(fires_at_once(&["[12:00] WARN lost n2", "java.io.IOException: closed"], soon));
        assert!(fires_at_once(&["FATAL: no such user", "became leader"], later));
        assert!(!fires_at_once(&["INFO started", "panic: no info on n2"], later));
        assert!(!fires_at_once(&["INFO started", "Exception in thread main"], later));
        assert!(!fires_at_once(&["Traceback (most recent call last):", "File store.py"], soon));
        assert!(!fires_at_once(&["Error: the log is corrupt"], soon));
    }
}
