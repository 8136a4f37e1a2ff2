//! The recent events of one source, in order, from which the nemesis learns what the store does.
//!
//! A store writes its log thousands of times a second, so repeats of a kind share an entry.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use results::events::REPEAT_WINDOW;
use serde::{Deserialize, Serialize};

/// The oldest entries are dropped beyond this many.
const MAX_ENTRIES: usize = 1024;
/// How far back a repeat is looked for. This bounds the cost of an event when a store floods its log with distinct lines.
const MAX_OPEN_ENTRIES: usize = 64;

/// An event, with its repeats in the next [`REPEAT_WINDOW`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traced {
    pub kind: String,
    pub age: Duration,
    pub count: u32,
}

#[derive(Default)]
pub(super) struct Trace(VecDeque<(Instant, String, u32)>);

impl Trace {
    pub fn add(&mut self, kind: &str, now: Instant) {
        let recent = self.0.iter_mut().rev().take(MAX_OPEN_ENTRIES);
        let mut open = recent.take_while(|(at, ..)| now < *at + REPEAT_WINDOW);
        if let Some((.., count)) = open.find(|(_, other, _)| other == kind) {
            return *count += 1;
        }
        if self.0.len() == MAX_ENTRIES {
            self.0.pop_front();
        }
        self.0.push_back((now, kind.to_owned(), 1));
    }

    pub fn take(&mut self, now: Instant) -> Vec<Traced> {
        self.0.drain(..).map(|(at, kind, count)| Traced { kind, age: now - at, count }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_share_an_entry_for_a_while_and_the_order_of_first_occurrences_is_kept() {
        let (mut trace, began) = (Trace::default(), Instant::now());
        for (kind, quarters) in [("a", 0), ("b", 1), ("a", 3), ("a", 4), ("b", 4)] {
            trace.add(kind, began + REPEAT_WINDOW * quarters / 4);
        }
        let entry = |kind: &str, quarters, count| Traced {
            kind: kind.into(),
            age: REPEAT_WINDOW * quarters / 4,
            count,
        };
        assert_eq!(trace.take(began + REPEAT_WINDOW), [entry("a", 4, 2), entry("b", 3, 2), entry("a", 0, 1)]);
        assert_eq!(trace.take(began + REPEAT_WINDOW), []);
    }

    #[test]
    fn a_flood_of_distinct_events_keeps_only_the_latest() {
        let (mut trace, now) = (Trace::default(), Instant::now());
        (0..2 * MAX_ENTRIES).for_each(|number| trace.add(&number.to_string(), now));
        let taken = trace.take(now);
        assert_eq!((taken.len(), &taken[0].kind), (MAX_ENTRIES, &MAX_ENTRIES.to_string()));
    }
}
