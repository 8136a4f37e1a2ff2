//! A driver's counters. They are for display only, except [`Counts::missed`], which the record can't show.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use record::Answer;
use recorder::Waits;
use results::SuspectGroup;
pub use results::{Counts, DriverProgress as Progress, ErrorCount};

/// Error texts come from the store, so both their number and their length are limited.
const DISTINCT_ERRORS: usize = 500;
const LONGEST_ERROR: usize = 300;
const ERRORS_SHOWN: usize = 10;

/// Counters that the workers update while the controller polls them.
#[derive(Clone, Default)]
pub struct Scoreboard(Arc<Mutex<Scores>>);

#[derive(Default)]
struct Scores {
    counts: Counts,
    errors: BTreeMap<String, u64>,
    waiting: Option<String>,
    suspects_a_loss: bool,
    suspects: Vec<SuspectGroup>,
}

impl Scoreboard {
    pub fn add(&self, counts: Counts) {
        self.0.lock().counts += counts;
    }

    pub fn issued(&self) {
        self.0.lock().counts.issued += 1;
    }

    pub fn set_waiting(&self, what: Option<String>) {
        self.0.lock().waiting = what;
    }

    pub fn set_suspects_a_loss(&self, suspects: bool) {
        self.0.lock().suspects_a_loss = suspects;
    }

    pub fn set_suspects(&self, suspects: Vec<SuspectGroup>) {
        self.0.lock().suspects = suspects;
    }

    pub fn settled(&self, answer: &Answer, error_text: Option<String>) {
        let Scores { counts, errors, .. } = &mut *self.0.lock();
        let (count, outcome) = match answer {
            Answer::Ok(_) => (&mut counts.ok, "ok"),
            Answer::Failed => (&mut counts.failed, "failed"),
            Answer::Unknown => (&mut counts.unknown, "unknown"),
        };
        *count += 1;
        let Some(error_text) = error_text else { return };
        let mut text = format!("{outcome}: {error_text:.LONGEST_ERROR$}");
        if errors.len() >= DISTINCT_ERRORS && !errors.contains_key(&text) {
            text = format!("{outcome}: other errors");
        }
        *errors.entry(text).or_default() += 1;
    }

    pub fn progress(&self, waits: Waits) -> Progress {
        let scores = self.0.lock();
        let mut errors: Vec<_> =
            scores.errors.iter().map(|(text, &count)| ErrorCount { text: text.clone(), count }).collect();
        errors.sort_by_key(|error| Reverse(error.count));
        errors.truncate(ERRORS_SHOWN);
        Progress {
            counts: scores.counts,
            waits,
            errors,
            waiting: scores.waiting.clone(),
            suspects_a_loss: scores.suspects_a_loss,
            suspects: scores.suspects.clone(),
            ..Default::default()
        }
    }
}
