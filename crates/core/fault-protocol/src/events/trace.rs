//! The recent events of one source, in order, from which the nemesis learns what the store does.
//!
//! A store writes its log thousands of times a second, so immediate and frequent repeats of a kind share an entry.

use std::collections::VecDeque;
use std::time::Duration;

use results::events::{ENTRIES_A_WINDOW, REPEAT_WINDOW};
use serde::{Deserialize, Serialize};

/// The oldest entries are dropped beyond this many.
const MAX_ENTRIES: usize = 4096;
/// How far back a repeat is looked for. This bounds the cost of an event when a store floods its log with distinct lines.
const MAX_OPEN_ENTRIES: usize = 64;

/// An event, with the repeats that share its entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traced {
    pub kind: String,
    pub age: Duration,
    pub count: u32,
}

#[derive(Default)]
pub(super) struct Trace(VecDeque<(Duration, String, u32)>);

impl Trace {
    pub fn add(&mut self, kind: &str, now: Duration) {
        let recent = self.0.iter_mut().rev().take(MAX_OPEN_ENTRIES);
        let open = recent.take_while(|(at, ..)| now < *at + REPEAT_WINDOW).enumerate();
        let mut alike = open.filter(|(_, (_, other, _))| other == kind);
        if let Some((later_entries, (.., count))) = alike.next()
            && (later_entries == 0 || 1 + alike.count() >= ENTRIES_A_WINDOW)
        {
            return *count += 1;
        }
        if self.0.len() == MAX_ENTRIES {
            self.0.pop_front();
        }
        self.0.push_back((now, kind.to_owned(), 1));
    }

    pub fn take(&mut self, now: Duration) -> Vec<Traced> {
        self.0.drain(..).map(|(at, kind, count)| Traced { kind, age: now - at, count }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_order_of_events_is_kept_until_a_kind_has_repeated_often() {
        let (mut trace, began) = (Trace::default(), Duration::ZERO);
        "aababababab".chars().for_each(|kind| trace.add(&kind.to_string(), began));
        trace.add("b", began + REPEAT_WINDOW);
        let taken = trace.take(began + REPEAT_WINDOW);
        let entries: String = taken.iter().map(|entry| format!("{}{} ", entry.kind, entry.count)).collect();
        assert_eq!(entries, "a2 b1 a1 b1 a1 b1 a2 b2 b1 ");
        assert_eq!((taken[0].age, taken[8].age), (REPEAT_WINDOW, Duration::ZERO));
        assert_eq!(trace.take(began + REPEAT_WINDOW), []);
    }

    #[test]
    fn a_flood_of_distinct_events_keeps_only_the_latest() {
        let (mut trace, now) = (Trace::default(), Duration::ZERO);
        (0..2 * MAX_ENTRIES).for_each(|number| trace.add(&number.to_string(), now));
        let taken = trace.take(now);
        assert_eq!((taken.len(), &taken[0].kind), (MAX_ENTRIES, &MAX_ENTRIES.to_string()));
    }
}
