//! A shortage of CPU time, seen in how late a sleeping thread wakes.
//!
//! That one measure covers other processes, a cgroup's quota and a hypervisor. A store that spins in a few threads must still
//! be blamed for its hang, so a machine that is merely busy has no problem. See `journal/bugs/W-56-starved-host.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{Cause, Problem};

pub(super) const SLEEP: Duration = Duration::from_millis(100);
const SLEEPS: usize = 20;
/// About what 20 busy threads on each processor cause.
const MAX_MEAN_DELAY: Duration = Duration::from_millis(5);
/// No delay counts for more, so that one freeze of this process is no shortage.
const LONGEST_DELAY: Duration = Duration::from_millis(25);

/// When each of the last sleeps began, and how late it ended.
#[derive(Default)]
pub(super) struct Wakeups(VecDeque<(Instant, Duration)>);

impl Wakeups {
    /// Takes one sleep. Returns the problem, if there is one, with a time before it.
    pub fn note(&mut self, began: Instant, lasted: Duration) -> Option<(Problem, Instant)> {
        self.0.push_back((began, lasted.saturating_sub(SLEEP)));
        self.0.drain(..self.0.len().saturating_sub(SLEEPS));
        let mean =
            self.0.iter().map(|(_, delay)| LONGEST_DELAY.min(*delay)).sum::<Duration>() / SLEEPS as u32;
        let detail =
            || format!("a thread woke at least {mean:.0?} late on average; run less beside the store");
        (mean > MAX_MEAN_DELAY).then(|| (Problem::new(Cause::CpuShortage, detail()), self.0[0].0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_machine_and_one_freeze_are_no_shortage_and_a_shortage_ends() {
        let (mut wakeups, now) = (Wakeups::default(), Instant::now());
        let mut after = |sleeps, millis| {
            let found = (0..sleeps).map(|_| wakeups.note(now, SLEEP + Duration::from_millis(millis)));
            found.fold(false, |_, problem| problem.is_some())
        };
        assert_eq!([after(40, 3), after(1, 60_000), after(20, 8), after(20, 0)], [false, false, true, false]);
    }
}
