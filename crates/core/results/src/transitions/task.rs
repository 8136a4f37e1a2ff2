//! The file operations that one node makes for one purpose, such as a checkpoint or the installation of a snapshot.
//!
//! A crash point needs the exact order, repeats included, and stores use the same files for several purposes. So the latest
//! tasks of each cause are kept whole.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use history::{Interval, NodeId, Time};
use serde::{Deserialize, Serialize};

use super::cause::{Cause, Disturbances};
use crate::events::{START, Sighting, is_file_operation};

const TASKS_KEPT: usize = 16;
const MAX_OPERATIONS: usize = 64;
/// Under load, a longer gap between two operations begins another task.
const LONGEST_GAP: Duration = Duration::from_millis(150);
const START_TIME: Duration = Duration::from_secs(2);
const MAX_PENDING: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// How long the fault that provoked it was in force.
    pub absence: Duration,
    /// Whether the node was started meanwhile, so that the operations begin with those of a start.
    #[serde(default)]
    pub follows_a_start: bool,
    /// The kinds of operation, each with its immediate repeats from 1. Empty if the fault provoked nothing.
    pub operations: Vec<(String, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tasks {
    latest: BTreeMap<Cause, VecDeque<Task>>,
    /// By node, the starts and operations of the tasks that may go on in the next trace.
    #[serde(skip)]
    pending: BTreeMap<NodeId, Vec<(Time, String, u32)>>,
    /// The time that the traces have covered without a gap.
    #[serde(skip)]
    traced: Option<Interval>,
}

impl Tasks {
    pub fn of(&self, cause: Cause) -> impl Iterator<Item = &Task> {
        self.latest.get(&cause).into_iter().flatten()
    }

    pub fn observe(&mut self, during: Interval, sightings: &[Sighting], disturbances: &Disturbances) {
        let earlier = self.traced.filter(|earlier| earlier.until == during.from);
        let traced = *self.traced.insert(Interval { from: earlier.unwrap_or(during).from, ..during });
        self.pending.retain(|_, pending| earlier.is_some() && pending.len() < MAX_PENDING);
        for each in sightings.iter().filter(|each| each.kind == START || is_file_operation(each.kind)) {
            self.pending.entry(each.node).or_default().push((each.at, each.kind.to_owned(), each.count));
        }

        let mut tasks = Vec::new();
        for (&node, pending) in &mut self.pending {
            let is_unprovoked = |(at, ..): &mut (Time, _, _)| disturbances.recovery_at(node, *at).is_none();
            let unprovoked: Vec<_> = pending.extract_if(.., is_unprovoked).collect();
            // The node had exited by itself.
            let starts: Vec<Time> =
                unprovoked.iter().filter(|(_, kind, _)| kind == START).map(|(at, ..)| *at).collect();
            let is_starting =
                |at: Time| starts.iter().any(|start| start.0 <= at.0 && at.since(*start) < START_TIME);
            for burst in unprovoked.chunk_by(|(one, ..), (next, ..)| next.since(*one) <= LONGEST_GAP) {
                match burst {
                    [.., (last, ..)] if during.until.since(*last) <= LONGEST_GAP => {
                        pending.extend_from_slice(burst)
                    }
                    _ if burst.iter().any(|(at, ..)| is_starting(*at)) => {}
                    _ => tasks.push((Cause::Load, task(burst))),
                }
            }
        }
        let has_ended = |until: Time| (during.from.0..during.until.0).contains(&until.0);
        for recovery in disturbances.recoveries.iter().filter(|each| has_ended(each.during.until)) {
            let is_its_own =
                |(at, ..): &mut (Time, _, _)| disturbances.recovery_at(recovery.node, *at) == Some(recovery);
            let own: Vec<_> =
                self.pending.entry(recovery.node).or_default().extract_if(.., is_its_own).collect();
            // Of a task that crashes interrupted, the longest attempt is the nearest to the whole.
            let longest = own.split(|(_, kind, _)| kind == START).max_by_key(|attempt| attempt.len());
            if recovery.during.from.0 >= traced.from.0 {
                let (absence, follows_a_start) =
                    (recovery.absence, own.iter().any(|(_, kind, _)| kind == START));
                tasks.push((
                    recovery.cause,
                    Task { absence, follows_a_start, ..task(longest.unwrap_or_default()) },
                ));
            }
        }
        tasks.into_iter().for_each(|(cause, task)| self.add(cause, [task]));
    }

    pub fn merge(&mut self, other: Tasks) {
        other.latest.into_iter().for_each(|(cause, tasks)| self.add(cause, tasks));
    }

    /// Drops each task that has an operation of any other kind, and the older half of the rest.
    pub fn condense(&mut self, is_kept: impl Fn(&str) -> bool) {
        for tasks in self.latest.values_mut() {
            tasks.retain(|task| task.operations.iter().all(|(kind, _)| is_kept(kind)));
            tasks.drain(..tasks.len().saturating_sub(TASKS_KEPT / 2));
        }
    }

    fn add(&mut self, cause: Cause, tasks: impl IntoIterator<Item = Task>) {
        let latest = self.latest.entry(cause).or_default();
        latest.extend(tasks);
        latest.drain(..latest.len().saturating_sub(TASKS_KEPT));
    }
}

fn task(events: &[(Time, String, u32)]) -> Task {
    let operations = events.iter().take(MAX_OPERATIONS).map(|(_, kind, count)| (kind.clone(), *count));
    Task { operations: operations.collect(), ..Task::default() }
}
