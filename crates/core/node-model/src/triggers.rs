//! Init's part in triggers: watching the events that init itself sees, and remembering what has fired.
//!
//! A store prints why it crashes some milliseconds before it exits, and a kill at that line would hide the crash. So
//! a wildcard passes over such a line. A pattern that names its line fires there, whatever the line says.
//! A kill is never put off, since a late one would not test the moment that it is reported for.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use results::events::{LOG_LINES, is_routine_line, may_announce_a_crash};

use crate::hold::Hold;
use fault_protocol::Evidence;
use fault_protocol::events::{
    Firing, Hit, Reaction, START, Traced, Trigger, Watch, When, head_of, kind_of_line, matches,
};

/// The nemesis asks about a trigger long before this many more have fired.
const MAX_FIRINGS: usize = 64;
/// The lines that come this soon after a fatal message may be its stack dump.
const DUMP_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Triggers {
    pub watch: Watch,
    pub hold: Hold,
    /// What the times of the `watch` are counted from.
    origin: Option<Instant>,
    hits: Vec<Hit>,
    last_fatal_line: Option<Instant>,
    was_last_line_routine: bool,
    /// The triggers that have been armed since the store last started.
    armed_since_start: BTreeSet<u64>,
    firings: VecDeque<(u64, Firing)>,
}

impl Triggers {
    /// Matches an event that has already happened against the triggers.
    fn observe(
        &mut self,
        now: Instant,
        kind: &str,
        whole: &str,
        event: &str,
        may_kill: impl Fn(&Trigger) -> bool,
    ) {
        let may_fire = |it: &Trigger| {
            !matches!(it.reaction, Reaction::Kill | Reaction::PowerLoss { .. } | Reaction::Hold)
                || may_kill(it)
        };
        let now = self.since_origin(now);
        for when in [When::Before, When::After] {
            self.hits.extend(self.watch.observe_if(now, when, kind, whole, event, may_fire));
        }
    }

    /// Matches lines that have been read together, by `now`.
    pub fn observe_lines(&mut self, lines: Vec<String>, now: Instant) {
        for line in lines {
            let head = head_of(&line);
            let kind = kind_of_line(head);
            let whole = (head != line && self.watch.is_armed()).then(|| kind_of_line(&line));
            let whole = whole.as_ref().unwrap_or(&kind);
            if may_announce_a_crash(&kind, self.was_last_line_routine) {
                self.last_fatal_line = Some(now);
            }
            self.was_last_line_routine = is_routine_line(&kind);
            let may_be_crashing = self.last_fatal_line.is_some_and(|at| now < at + DUMP_TIME);
            let names_line = |pattern: &String| {
                (matches(pattern, &kind) || matches(pattern, whole)) && !matches(pattern, LOG_LINES)
            };
            self.observe(now, &kind, whole, head, |it| !may_be_crashing || it.any_of.iter().any(names_line));
        }
    }

    pub fn note_stop(&mut self) {
        self.last_fatal_line = None;
    }

    /// `None` disarms all.
    pub fn disarm(&mut self, id: Option<u64>) {
        self.watch.disarm(id);
    }

    pub fn observe_start(&mut self, now: Instant) {
        self.armed_since_start.clear();
        self.observe(now, START, START, START, |_| true);
    }

    pub fn take_trace(&mut self, now: Instant) -> Vec<Traced> {
        let now = self.since_origin(now);
        self.watch.take_trace(now)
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

    fn since_origin(&mut self, now: Instant) -> Duration {
        now - *self.origin.get_or_insert(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ABORTED: &str = "ERROR: current transaction is aborted";
    const MUCH_LATER: Duration = Duration::from_secs(1);

    /// Whether a crash point at the `nth` match of `pattern` fires at the last of `lines`, which come `apart`.
    /// It must fire at no other time.
    fn fires(pattern: &str, nth: usize, lines: &[&str], apart: Duration) -> bool {
        let (mut triggers, mut now) = (Triggers::default(), Instant::now());
        let (any_of, nth) = (vec![pattern.into()], nth as u32);
        let trigger = Trigger { any_of, except: vec![], nth, when: When::After, reaction: Reaction::Kill };
        triggers.watch.arm(1, trigger);
        for line in lines {
            assert!(triggers.take_hits().is_empty(), "before {line}");
            now += apart;
            triggers.observe_lines(vec![line.to_string()], now);
        }
        let at_once = triggers.take_hits().len();
        triggers.observe_lines(Vec::new(), now + MUCH_LATER);
        assert!(triggers.take_hits().is_empty(), "a late kill");
        at_once == 1
    }

    fn fires_at_once(lines: &[&str], apart: Duration) -> bool {
        fires("log: *", lines.len(), lines, apart)
    }

    #[test]
    fn a_crash_point_fires_at_once_at_the_line_that_it_names_just_after_a_fatal_message() {
        assert!(fires("log: *compacting", 1, &[ABORTED, "LOG: compacting"], DUMP_TIME / 2));
    }

    #[test]
    fn a_crash_point_fires_at_once_at_the_line_that_it_names_whatever_its_words() {
        let line = "LOG: compacting, dropped 3 aborted transactions";
        assert!(fires("log: LOG: compacting*", 1, &[line], DUMP_TIME / 2));
        assert!(fires("log: *aborted", 2, &[ABORTED; 2], DUMP_TIME / 2));
    }

    #[test]
    fn a_pattern_sees_the_end_of_a_long_line() {
        assert!(fires("log: *promoted", 1, &[&format!("x{} promoted", "é".repeat(5000))], MUCH_LATER));
    }

    #[test]
    fn a_crash_point_that_passes_over_a_line_fires_at_the_next_that_is_safe() {
        assert!(fires("log: *", 1, &[ABORTED, "a", "b"], DUMP_TIME / 2));
    }

    #[test]
    fn a_wildcard_passes_over_a_fatal_message_even_if_the_store_has_survived_it_before() {
        for pattern in ["log: *", "*"] {
            assert!(!fires(pattern, 1, &["panic: lease expired"; 3], MUCH_LATER));
            assert!(!fires(pattern, 1, &[ABORTED, "panic: lease expired"], MUCH_LATER));
            assert!(!fires(pattern, 1, &["Traceback (most recent call last):"; 3], MUCH_LATER));
        }
    }

    #[test]
    fn only_a_kill_at_a_fatal_message_or_its_dump_is_withheld() {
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
