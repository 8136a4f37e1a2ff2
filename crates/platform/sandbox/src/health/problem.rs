//! A bounded log of a host's problems.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use history::NodeId;
use results::health::{Cause, Problem};
use serde::{Deserialize, Serialize};

/// A problem and when it was present. Ages need no clock that the sender and the receiver share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub problem: Problem,
    /// The age of the last sample that did not show the problem.
    pub absent_ago: Duration,
    /// The age of the latest sample that showed it.
    pub seen_ago: Duration,
}

/// For each cause and node, a bounded number of occurrences, oldest first.
#[derive(Default)]
pub struct ProblemLog(BTreeMap<(Cause, Option<NodeId>), Vec<Entry>>);

struct Entry {
    problem: Problem,
    absent: Instant,
    seen: Instant,
}

impl ProblemLog {
    /// Records a problem that is present now, and was not at `absent`.
    pub fn record(&mut self, problem: Problem, absent: Instant) {
        self.add(Entry { problem, absent, seen: Instant::now() });
    }

    /// Records a report from another log, which was asked for it at `asked`.
    pub fn merge(&mut self, Report { problem, absent_ago, seen_ago }: Report, asked: Instant) {
        self.add(Entry { problem, absent: asked - absent_ago, seen: Instant::now() - seen_ago });
    }

    /// The problems, sorted by cause.
    pub fn reports(&self) -> Vec<Report> {
        let report = |entry: &Entry| Report {
            problem: entry.problem.clone(),
            absent_ago: entry.absent.elapsed(),
            seen_ago: entry.seen.elapsed(),
        };
        self.0.values().flatten().map(report).collect()
    }

    fn add(&mut self, new: Entry) {
        let entries = self.0.entry((new.problem.cause, new.problem.node)).or_default();
        let index = entries.partition_point(|entry| entry.seen + Cause::MIN_GAP < new.absent);
        match entries.get_mut(index.min(new.problem.cause.max_occurrences() - 1)) {
            Some(entry) => entry.seen = entry.seen.max(new.seen),
            None => entries.push(new),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn occurrences(cause: Cause, seconds: impl Iterator<Item = u64>) -> usize {
        let (mut log, start) = (ProblemLog::default(), Instant::now());
        for seen in seconds.map(|second| start + Duration::from_secs(second)) {
            log.add(Entry { problem: Problem::new(cause, ""), absent: seen, seen });
        }
        log.reports().len()
    }

    #[test]
    fn a_transient_problem_that_returns_is_reported_apart() {
        assert_eq!(occurrences(Cause::LowMemory, [2, 3, 41, 2, 42].into_iter()), 2);
        assert_eq!(occurrences(Cause::LowMemory, 0..1000), 1);
        assert_eq!(occurrences(Cause::LowMemory, (0..1000).step_by(10)), 32);
        assert_eq!(occurrences(Cause::DiskFull, (0..1000).step_by(10)), 1);
    }
}
