//! Repeats an earlier simulated run up to a moment, and alters its faults from there on.
//!
//! Until that moment the scheduler decides as it did before, so the two runs are identical. Afterwards it would react to
//! whatever the alteration changed, and draw other faults. So the earlier run's own turns take its place.

use std::collections::{BTreeMap, BTreeSet};

use history::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::schedule::Turn;

/// A run's turns, by their numbers in its schedule.
pub type Turns = BTreeMap<usize, Turn>;

/// How a run differs from the one that it repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alteration {
    /// From this time on, only `turns` are taken.
    pub from: Time,
    pub turns: Turns,
    /// Steps that take their time and inject nothing, each as its episode's place in the journal and its own in the script.
    pub left_out: BTreeSet<(usize, usize)>,
    /// When the final reads are to begin. A shorter plan would have had another schedule from its start.
    pub load_ends: Time,
}

/// The default alters nothing, and remembers nothing.
#[derive(Default)]
pub struct Experiment {
    alteration: Option<Alteration>,
    taken: Mutex<Turns>,
}

impl Experiment {
    pub fn new(alteration: Option<Alteration>) -> Experiment {
        Experiment { alteration, taken: Mutex::default() }
    }

    /// The turns that the run has taken, for further experiments on it.
    pub fn turns_taken(&self) -> Turns {
        self.taken.lock().clone()
    }

    /// The turns that replace the scheduler's, if any do by `now`.
    pub(crate) fn turns_at(&self, now: Time) -> Option<&Turns> {
        self.alteration.as_ref().filter(|it| now.0 >= it.from.0).map(|it| &it.turns)
    }

    /// Notes that the `episode` at this place takes `turn`, and returns the steps that it is to leave out.
    pub(crate) fn take(&self, episode: usize, number: usize, turn: &Turn) -> BTreeSet<usize> {
        let Some(Alteration { left_out, .. }) = &self.alteration else { return BTreeSet::new() };
        self.taken.lock().insert(number, turn.clone());
        left_out.range((episode, 0)..(episode + 1, 0)).map(|&(_, step)| step).collect()
    }

    pub(crate) fn is_over(&self, now: Time) -> bool {
        self.alteration.as_ref().is_some_and(|it| now.0 >= it.load_ends.0)
    }
}
