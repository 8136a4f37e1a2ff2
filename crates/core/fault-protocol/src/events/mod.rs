//! A store's observable events, and triggers that wait for them.
//!
//! An event is a file operation, a line of the log, or a start. Its *kind* is the event with its variable parts masked by `#`,
//! as in `rename snap/#.tmp snap/#.snap`. A pattern is a kind in which `*` matches any text, so a kind is a pattern for
//! itself alone. Triggers are armed in the node, since a round trip to the nemesis would miss the moment.

mod file_operations;
#[cfg(test)]
mod tests;
mod trace;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use disk_model::Fate;
pub use disk_model::When;
pub use results::events::{Firing, START, kind_of_line, mask, matches};
use serde::{Deserialize, Serialize};

pub use self::file_operations::{Namer, is_named_by};
use self::trace::Trace;
pub use self::trace::Traced;

const MAX_PRECEDING: usize = 6;

/// Fires once, at the `nth` event (from 1) that matches one of `any_of` and none of `except`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trigger {
    pub any_of: Vec<String>,
    pub except: Vec<String>,
    pub nth: u32,
    pub when: When,
    pub reaction: Reaction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reaction {
    Kill,
    /// As [`Action::PowerLoss`](crate::Action::PowerLoss).
    PowerLoss {
        seed: u64,
    },
    /// The operation itself is carried out, since a thread that waits for the disk can't be frozen.
    Pause,
    /// A pause that ends when the trigger is disarmed, so that a fault can be put in force before the store goes on.
    Hold,
    Report,
}

impl Reaction {
    /// What the reaction means to the node's disk.
    pub fn fate(self) -> Fate {
        match self {
            Reaction::Kill => Fate::Killed,
            Reaction::PowerLoss { .. } => Fate::LostPower,
            Reaction::Pause | Reaction::Hold | Reaction::Report => Fate::Survives,
        }
    }
}

/// A trigger that has met its event, and whose reaction is still to be carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hit {
    pub id: u64,
    pub when: When,
    pub reaction: Reaction,
    pub kind: String,
    pub event: String,
    pub preceding: Vec<String>,
}

/// Traces the events of one source, and matches them against the armed triggers. Each `now` is the time on one
/// monotonic clock.
#[derive(Default)]
pub struct Watch {
    trace: Trace,
    recent: VecDeque<String>,
    /// The armed triggers by id. Each `nth` counts down.
    armed: BTreeMap<u64, Trigger>,
}

impl Watch {
    pub fn arm(&mut self, id: u64, trigger: Trigger) {
        self.armed.insert(id, trigger);
    }

    /// `None` disarms all.
    pub fn disarm(&mut self, id: Option<u64>) {
        self.armed.retain(|&armed, _| id.is_some_and(|id| id != armed));
    }

    /// The events since the last call, oldest first.
    pub fn take_trace(&mut self, now: Duration) -> Vec<Traced> {
        self.trace.take(now)
    }

    /// Traces an event, and returns the triggers that it fires. Call it before each event, and again after
    /// each that took effect.
    pub fn observe(&mut self, now: Duration, when: When, kind: &str, event: &str) -> Vec<Hit> {
        let whole = self.is_armed().then(|| mask(event));
        self.observe_if(now, when, kind, whole.as_deref().unwrap_or(kind), event, |_| true)
    }

    pub fn is_armed(&self) -> bool {
        !self.armed.is_empty()
    }

    /// As [`Self::observe`], but a trigger that may not fire stays armed for its next event.
    ///
    /// To bound the trace, a `kind` may lack a rare name or the end of a long line. So patterns are also matched against
    /// the `whole` kind, which lacks nothing.
    pub fn observe_if(
        &mut self,
        now: Duration,
        when: When,
        kind: &str,
        whole: &str,
        event: &str,
        may_fire: impl Fn(&Trigger) -> bool,
    ) -> Vec<Hit> {
        if when == When::Before {
            self.note(now, kind);
        }
        let is_due = |_: &u64, trigger: &mut Trigger| {
            let is_in = |patterns: &[String]| {
                patterns.iter().any(|pattern| matches(pattern, kind) || matches(pattern, whole))
            };
            let counts = trigger.when == when && is_in(&trigger.any_of) && !is_in(&trigger.except);
            trigger.nth = trigger.nth.saturating_sub(counts.into());
            counts && trigger.nth == 0 && may_fire(trigger)
        };
        let hit = |(id, Trigger { any_of, reaction, .. })| {
            let mut preceding = Vec::from(self.recent.clone());
            preceding.pop_if(|last| last == kind);
            let is_named = any_of.iter().any(|pattern| matches(pattern, kind));
            let kind = if is_named || whole.len() > LINE_HEAD_BYTES { kind } else { whole };
            Hit { id, when, reaction, kind: kind.to_owned(), event: event.to_owned(), preceding }
        };
        self.armed.extract_if(.., is_due).map(hit).collect()
    }

    fn note(&mut self, now: Duration, kind: &str) {
        self.trace.add(kind, now);
        if self.recent.back().is_none_or(|last| last != kind) {
            if self.recent.len() > MAX_PRECEDING {
                self.recent.pop_front();
            }
            self.recent.push_back(kind.to_owned());
        }
    }
}

/// The rest of a longer line is mostly its fields, which vary.
const LINE_HEAD_BYTES: usize = 240;
/// How much of a line the patterns of triggers see.
const MAX_LINE_BYTES: usize = 64 << 10;

/// The part of a `line` that gives its kind, and that results quote.
pub fn head_of(line: &str) -> &str {
    line[..line.floor_char_boundary(LINE_HEAD_BYTES)].trim_end()
}

/// Splits output into lines, however it was cut into writes.
#[derive(Default)]
pub struct Lines {
    partial: Vec<u8>,
    whole: Vec<String>,
}

impl Lines {
    pub fn feed(&mut self, output: &[u8]) {
        for piece in output.split_inclusive(|&byte| byte == b'\n') {
            self.partial.extend(piece.iter().take(MAX_LINE_BYTES - self.partial.len()));
            if piece.ends_with(b"\n") {
                let line = String::from_utf8_lossy(&self.partial).trim().to_owned();
                self.whole.extend((!line.is_empty()).then_some(line));
                self.partial.clear();
            }
        }
    }

    pub fn take(&mut self) -> Vec<String> {
        std::mem::take(&mut self.whole)
    }
}
