//! What a run's faults did to the store, and what they never did. It takes no part in the verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{Interval, count};
use plan::{FaultKind, Prior};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::events::{DURING_START, crash_point, is_file_operation};
use crate::journal::{Episode, Injection, Journal};
use crate::transitions::{AllRuns, Transition};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Coverage {
    pub episodes: u64,
    /// The leader changes of all shards. Only those that the adapter showed are counted.
    pub leader_changes: u64,
    /// How many times a fault stopped a node and it was started again.
    pub restarts: u64,
    /// Each kind of file operation that was seen under load, and each event that a node was crashed at, with the
    /// number of crashes there.
    pub crash_points: BTreeMap<String, u32>,
    /// What the store was seen to do, and the faults that were timed by each step of that.
    #[serde(default)]
    pub transitions: Vec<Transition>,
    /// The same over this run and the earlier ones of its corpus, if there are any.
    #[serde(default)]
    pub all_runs: Option<AllRuns>,
    /// The pairs of kinds that were in force together, as in `kill + partition`.
    pub combinations: BTreeSet<String>,
    /// The share of the load's time in which any fault was in force.
    pub share_under_fault: f64,
    pub median_election_s: Option<f64>,
    /// The events that a script waited for and that did not occur.
    pub events_not_seen: Vec<String>,
}

impl Coverage {
    pub fn of(journal: &Journal, load: Duration) -> Coverage {
        let episodes = || journal.episodes.iter();
        let faults = || episodes().flat_map(confirmed).map(|(injection, _)| injection);
        let seen = episodes().flat_map(|episode| &episode.rare_events).filter(|kind| is_file_operation(kind));
        let mut crash_points: BTreeMap<String, u32> = BTreeMap::new();
        for firing in faults().flat_map(|injection| injection.fired.values()) {
            *crash_points.entry(crash_point(firing)).or_default() += 1;
        }
        for kind in seen {
            if !crash_points.contains_key(&format!("{kind}{DURING_START}")) {
                crash_points.entry(kind.clone()).or_default();
            }
        }
        let restarts = |injection: &Injection| match injection.fault.kind() {
            kind if kind.stops_node() && kind != FaultKind::Pause => injection.nodes().len(),
            _ => injection.fired.len() + injection.restarts as usize,
        };
        let mut elections: Vec<Duration> = episodes().flat_map(Episode::elections).collect();
        elections.sort();
        let under_fault = time_under_fault(&journal.episodes);
        let changes = episodes().flat_map(|episode| &episode.leader_changes);
        Coverage {
            episodes: episodes().filter(|episode| episode.stands()).count() as u64,
            leader_changes: changes.filter(|change| change.from.is_some()).count() as u64,
            restarts: faults().map(restarts).sum::<usize>() as u64,
            crash_points,
            transitions: Transition::all_in(&journal.episodes),
            all_runs: None,
            combinations: episodes().flat_map(combinations).collect(),
            share_under_fault: under_fault
                .div_duration_f64(load.max(under_fault).max(Duration::from_nanos(1))),
            median_election_s: elections.get(elections.len() / 2).map(Duration::as_secs_f64),
            events_not_seen: episodes().flat_map(events_not_seen).collect(),
        }
    }

    pub fn after(self, prior: &Prior) -> Coverage {
        Coverage { all_runs: AllRuns::after(prior, &self.transitions), ..self }
    }

    pub fn crash_points_tried(&self) -> u64 {
        self.crash_points.values().filter(|crashes| **crashes > 0).count() as u64
    }

    /// One line, for people.
    pub fn summary(&self) -> String {
        let crash_points = (!self.crash_points.is_empty()).then(|| {
            format!(
                "{} of {} tried",
                self.crash_points_tried(),
                count(self.crash_points.len() as u64, "crash point")
            )
        });
        let parts = [
            Some(count(self.episodes, "episode")),
            Some(count(self.leader_changes, "leader change")),
            Some(count(self.restarts, "restart")),
            crash_points,
            Some(format!("{} of kinds", count(self.combinations.len() as u64, "pair"))),
            Some(format!("{:.0}% of the time under fault", 100.0 * self.share_under_fault)),
        ];
        parts.into_iter().flatten().collect::<Vec<_>>().join(", ")
    }

    /// What never happened, and so was not tested, as a sentence.
    pub fn gaps(&self) -> Option<String> {
        let gaps = [
            (self.leader_changes == 0, "no leader was ever seen to change"),
            (self.restarts == 0, "no node was ever restarted"),
            (self.crash_points_tried() == 0, "no node was crashed at a file operation"),
            (self.combinations.is_empty(), "no two kinds of fault overlapped"),
        ];
        let gaps: Vec<&str> = gaps.into_iter().filter(|(is_gap, _)| *is_gap).map(|(_, gap)| gap).collect();
        (!gaps.is_empty()).then(|| format!("Not tested: {}.", gaps.join("; ")))
    }
}

fn confirmed(episode: &Episode) -> impl Iterator<Item = (&Injection, Interval)> + Clone {
    episode.faults.iter().filter(|each| each.is_confirmed()).filter_map(|each| Some((each, each.window?)))
}

fn combinations(episode: &Episode) -> Vec<String> {
    let faults = confirmed(episode).map(|(injection, window)| (injection.fault.kind().name(), window));
    let pairs = faults.clone().flat_map(|one| faults.clone().map(move |other| (one, other)));
    pairs
        .filter(|((one, first), (other, second))| {
            one < other && first.from.0 < second.until.0 && second.from.0 < first.until.0
        })
        .map(|((one, _), (other, _))| format!("{one} + {other}"))
        .collect()
}

fn time_under_fault(episodes: &[Episode]) -> Duration {
    let mut windows: Vec<Interval> = episodes.iter().flat_map(confirmed).map(|(_, window)| window).collect();
    windows.sort_by_key(|window| window.from.0);
    let (mut total, mut covered) = (Duration::ZERO, i64::MIN);
    for Interval { from, until } in windows {
        total += until.since(history::Time(from.0.max(covered)));
        covered = covered.max(until.0);
    }
    total
}

fn events_not_seen(episode: &Episode) -> impl Iterator<Item = String> {
    let missed = episode.waits.iter().filter(|wait| !wait.occurred);
    missed
        .map(|wait| format!("episode {} ({}): {}: {}", episode.turn + 1, episode.name, wait.event, wait.what))
}
