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

/// The controller asks once a second, and keeps all that it is told.
const OCCURRENCES_KEPT: usize = 32;

/// For each cause and node, the latest occurrences, oldest first.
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
        let has_passed =
            |entry: &Entry| entry.problem.cause.is_transient() && entry.seen + Cause::MIN_GAP < new.absent;
        let index = entries.partition_point(has_passed);
        match entries.get_mut(index) {
            Some(entry) => entry.seen = entry.seen.max(new.seen),
            None => entries.push(new),
        }
        entries.drain(..entries.len().saturating_sub(OCCURRENCES_KEPT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are reported, and the seconds that the longest lasted.
    fn occurrences(cause: Cause, seconds: impl Iterator<Item = u64>) -> (usize, u64) {
        let (mut log, start) = (ProblemLog::default(), Instant::now());
        for seen in seconds.map(|second| start + Duration::from_secs(second)) {
            log.add(Entry { problem: Problem::new(cause, ""), absent: seen, seen });
        }
        let longest = log.0.values().flatten().map(|entry| entry.seen - entry.absent).max();
        (log.reports().len(), longest.unwrap_or_default().as_secs())
    }

    #[test]
    fn a_transient_problem_that_returns_is_reported_apart() {
        assert_eq!(occurrences(Cause::LowMemory, [2, 3, 41, 2, 42].into_iter()), (2, 1));
        assert_eq!(occurrences(Cause::LowMemory, 0..1000), (1, 999));
        assert_eq!(occurrences(Cause::LowMemory, (0..1000).step_by(10)), (32, 0));
        assert_eq!(occurrences(Cause::DiskFull, (0..1000).step_by(10)), (1, 990));
    }
}
