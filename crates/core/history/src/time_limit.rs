//! The limit in true time of a search by the checker, the verifier or a team's own model.
//!
//! Whether a search reaches its limit depends on the machine, and decides what a simulated run does next. So that is an input
//! of the run. Its process numbers every look at a limit and [records](record) those that found it reached, and a replay
//! [follows](follow) that list in place of the clock. The numbers repeat because such a process makes one search at a time.

use std::collections::BTreeSet;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

/// A replay that has diverged may make a search that the run did not, and that one must end too.
const MAX_OVERRUN_IN_REPLAY: Duration = Duration::from_secs(600);

static LOG: OnceLock<Mutex<Log>> = OnceLock::new();

#[derive(Clone, Copy, Debug)]
pub struct TimeLimit {
    /// `None` if that is too far off for the clock to represent.
    end: Option<Instant>,
}

#[derive(Default)]
struct Log {
    is_replay: bool,
    looks: u64,
    /// The numbers of the looks that found their limit reached.
    reached: BTreeSet<u64>,
}

impl TimeLimit {
    pub fn after(time: Duration) -> TimeLimit {
        TimeLimit { end: Instant::now().checked_add(time) }
    }

    pub fn is_reached(self) -> bool {
        self.left().is_none()
    }

    /// `None` once the limit is reached.
    pub fn left(self) -> Option<Duration> {
        let Some(end) = self.end else { return Some(Duration::MAX) };
        let now = Instant::now();
        let overrun = now.checked_duration_since(end);
        let is_reached = with_log(|log| log.look(overrun)).unwrap_or(overrun.is_some());
        (!is_reached).then(|| end.saturating_duration_since(now))
    }
}

impl Log {
    /// Whether a limit counts as reached, if the clock is past it by so much.
    fn look(&mut self, overrun: Option<Duration>) -> bool {
        self.looks += 1;
        let tolerated = if self.is_replay { MAX_OVERRUN_IN_REPLAY } else { Duration::ZERO };
        if overrun.is_some_and(|overrun| overrun >= tolerated) {
            self.reached.insert(self.looks);
        }
        self.reached.contains(&self.looks)
    }
}

/// Has this process note which limits are [`reached`]. Call it, or [`follow`], once and before any search.
pub fn record() {
    LOG.get_or_init(Mutex::default);
}

/// Has this process reach the limits that a recorded one has `reached`, and no others.
pub fn follow(reached: BTreeSet<u64>) {
    LOG.get_or_init(|| Mutex::new(Log { is_replay: true, looks: 0, reached }));
}

pub fn reached() -> BTreeSet<u64> {
    with_log(|log| log.reached.clone()).unwrap_or_default()
}

fn with_log<T>(use_it: impl FnOnce(&mut Log) -> T) -> Option<T> {
    LOG.get().map(|log| use_it(&mut log.lock().unwrap_or_else(PoisonError::into_inner)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replay_reaches_the_limits_that_its_run_did_on_a_faster_or_a_slower_machine() {
        let (late, mut run) = (Some(Duration::from_secs(1)), Log::default());
        let found = [None, late, None].map(|overrun| run.look(overrun));
        assert_eq!(found, [false, true, false]);
        for overrun in [None, late] {
            let mut replay = Log { is_replay: true, looks: 0, reached: run.reached.clone() };
            assert_eq!([overrun; 3].map(|overrun| replay.look(overrun)), found);
            assert!(replay.look(Some(MAX_OVERRUN_IN_REPLAY)));
        }
    }
}
