//! Aims the crash points and disk errors of a script at the steps of the tasks that it provokes.
//!
//! The script leaves a placeholder, `at = ["*"]`, whose name says what its node will be doing. Earlier tasks of that cause show
//! which operations are likely to come, and in what order. A node that is crashed before it has finished begins again, so a chain of
//! crash points tries several steps for one provocation.

use std::collections::BTreeMap;
use std::time::Duration;

use plan::{Anchor, CrashEffect, DiskOperation, EventSide, Fault, FaultKind, Names, Script};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use results::events::is_file_operation;
use results::journal::Episode;
use results::transitions::{Cause, Task};

use super::Transitions;
use crate::schedule::rare_steps::changes_a_name;

/// A step is aimed at if this share of the earlier tasks had it.
const LIKELY: f64 = 0.6;
/// A crash point waits only for unlikely steps while at least this share of them all have fired.
const FIRING_GOAL: f64 = 0.85;
/// The other replicas often serve, which ends a crash point's wait, before its node has started.
const START_GRACE: Duration = Duration::from_millis(300);

/// The `nth` operation of its kind in a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Point<'a> {
    kind: &'a str,
    nth: u32,
    side: EventSide,
}

impl Point<'_> {
    fn is_first(&self) -> bool {
        (self.nth, self.side) == (1, EventSide::Before)
    }

    /// What is done at the kind, for the count of tries.
    fn effect(&self, cause: Cause, fault: &Fault<Names>) -> String {
        match fault {
            Fault::DiskError { .. } => format!("disk-error {cause:?}"),
            _ => format!("crash {:?} {} {cause:?}", self.side, self.nth),
        }
    }
}

impl Transitions {
    pub(super) fn count_crash_points(&mut self, episode: &Episode) {
        for (index, (step, injection)) in episode.script.steps.iter().zip(&episode.faults).enumerate() {
            let (kinds, nth, side) = match &step.fault {
                _ if injection.begun.is_none() => continue,
                Fault::CrashPoint { nth, when, .. } => {
                    self.crash_points.0 += 1;
                    self.crash_points.1 += u32::from(!injection.fired.is_empty());
                    (episode.events_that_timed(index), *nth, *when)
                }
                Fault::DiskError { .. } if !injection.not_reached => {
                    (episode.events_that_timed(index), 1, EventSide::Before)
                }
                _ => continue,
            };
            let Some((cause, _)) = cause_of(&episode.script, index) else { continue };
            for kind in kinds {
                let nth = nth.saturating_sub(self.made_by_a_start(&episode.script, index, kind)).max(1);
                self.tries.add(kind, &Point { kind, nth, side }.effect(cause, &step.fault), 1.0);
            }
        }
    }

    /// Narrows each placeholder of `script` to the least tried step that is likely to occur there. An untried step that is
    /// unlikely is waited for beside a likely one, since a miss would hold up the rest of the chain.
    pub(super) fn narrow_placeholders(&self, script: &mut Script, rng: &mut ChaCha8Rng) {
        let (mut tries, (armed, fired)) = (self.tries.clone(), self.crash_points);
        for chain in chains(script) {
            let Some((cause, is_long)) = cause_of(script, chain[0]) else { continue };
            let tasks = self.tasks_like(cause, is_long);
            let fault = script.steps[chain[0]].fault.clone();
            let (mut ranked, mut rare) = (Vec::new(), Vec::new());
            for (point, Place { likelihood, latest, follows_a_name }) in
                points_in(&tasks).into_iter().filter(|(point, _)| can_fail_at(&fault, point))
            {
                let uses = tries.of(point.kind, &point.effect(cause, &fault));
                if likelihood >= LIKELY {
                    // A recovery goes by the files' names, and each set of those is complete just before it changes.
                    let is_telling = changes_a_name(point.kind) && point.side == EventSide::Before;
                    let uses = if is_telling { 0.4 * uses } else { uses + 0.9 };
                    ranked.push((uses + rng.random_range(0.0..1.0), latest, (point, follows_a_name)));
                } else if uses == 0.0 && point.is_first() {
                    rare.push(point.kind.to_owned());
                }
            }
            ranked.sort_by(|(one, ..), (other, ..)| one.total_cmp(other));
            rare.shuffle(rng);
            ranked.truncate(chain.len());
            ranked.sort_by_key(|(_, place, _)| *place);
            let may_miss =
                tasks.is_empty() || !rare.is_empty() && f64::from(fired) >= FIRING_GOAL * f64::from(armed);
            let mut points = ranked.into_iter().map(|(.., point)| point);
            for index in chain {
                match points.next() {
                    Some((point, follows_a_name)) => {
                        tries.add(point.kind, &point.effect(cause, &fault), 1.0);
                        let nth = point.nth.saturating_add(self.made_by_a_start(script, index, point.kind));
                        // A power loss would often undo the change of name.
                        let only_kills = follows_a_name && rng.random_bool(0.7);
                        narrow(&mut script.steps[index].fault, Point { nth, ..point }, only_kills, &mut rare);
                        let deadline =
                            script.steps[index].deadline.as_mut().filter(|_| cause == Cause::Restart);
                        deadline.into_iter().for_each(|deadline| *deadline = deadline.plus(START_GRACE));
                    }
                    None if may_miss => {}
                    None => self.widen(&mut script.steps[index].fault, rng),
                }
            }
        }
    }

    /// The earlier tasks from which to expect the next. A long absence may need a snapshot where a short one does not, and a
    /// node saves a snapshot that it is sent much as it saves its own.
    pub(super) fn tasks_like(&self, cause: Cause, is_long: bool) -> Vec<&Task> {
        let mut tasks: Vec<&Task> = self.behaviour.tasks(cause).collect();
        if cause == Cause::Absence {
            let longest = tasks.iter().map(|task| task.absence).max().unwrap_or(Duration::ZERO);
            let is_alike =
                |task: &Task| if is_long { !task.operations.is_empty() } else { task.absence < longest / 2 };
            tasks.retain(|task| is_alike(task) && !task.follows_a_start);
            if is_long && tasks.is_empty() {
                tasks.extend(self.behaviour.tasks(Cause::Load));
            }
        }
        tasks
    }

    /// How many operations of this `kind` the step of this index must let pass, since its node makes them as it starts and before
    /// it resumes its task. A start that replaces a file has many of a checkpoint's operations, and some are whole checkpoints.
    fn made_by_a_start(&self, script: &Script, index: usize, kind: &str) -> u32 {
        let is_resumed = |cause| match cause {
            Cause::Absence => true,
            Cause::Load => {
                let mut points = points_in(&self.tasks_like(Cause::Load, false)).into_iter();
                points.any(|(point, place)| {
                    place.likelihood >= LIKELY
                        && changes_a_name(point.kind)
                        && self.count_in_a_start(point.kind) == 0
                })
            }
            _ => false,
        };
        let is_crash = script.steps[index].fault.kind() == FaultKind::CrashPoint;
        match cause_of(script, index) {
            Some((cause, _)) if is_crash && follows_a_stop(script, index) && is_resumed(cause) => {
                self.count_in_a_start(kind)
            }
            _ => 0,
        }
    }

    /// The median.
    fn count_in_a_start(&self, kind: &str) -> u32 {
        let count = |task: &Task| {
            let own = task.operations.iter().filter(|(other, _)| other == kind);
            own.fold(0, |sum: u32, (_, repeats)| sum.saturating_add(*repeats))
        };
        let mut counts = Vec::from_iter(self.behaviour.tasks(Cause::Restart).map(count));
        counts.sort();
        counts.get(counts.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Lets a crash point fire at a routine operation too, since the node is unlikely to make any other.
    fn widen(&self, fault: &mut Fault<Names>, rng: &mut ChaCha8Rng) {
        if let Fault::CrashPoint { except, nth, .. } = fault {
            except.retain(|kind| !(is_file_operation(kind) && self.behaviour.routine.contains(kind)));
            *nth = rng.random_range(1..=4);
        }
    }
}

/// Where a [`Point`] has come in some tasks.
#[derive(Default)]
struct Place {
    /// The share of the tasks that had it.
    likelihood: f64,
    latest: usize,
    /// Whether a file had just been renamed, removed or emptied.
    follows_a_name: bool,
}

fn points_in<'a>(tasks: &[&'a Task]) -> BTreeMap<Point<'a>, Place> {
    let mut points = BTreeMap::<Point, Place>::new();
    for task in tasks {
        let mut follows_a_name = false;
        for (index, point) in points_of(task).into_iter().enumerate() {
            let place = points.entry(point).or_default();
            place.likelihood += 1.0 / tasks.len() as f64;
            place.latest = place.latest.max(index);
            place.follows_a_name |= std::mem::replace(&mut follows_a_name, changes_a_name(point.kind));
        }
    }
    // A runtime keeps files in /tmp and the like, and a store that has a data directory seldom recovers from them.
    let is_data = |point: &Point| !point.kind.contains(" /");
    let has_data = points.keys().any(is_data);
    points.retain(|point, _| is_data(point) == has_data);
    points
}

/// Whether the step of this index begins while a fault has stopped its nodes, or as that is healed.
fn follows_a_stop(script: &Script, index: usize) -> bool {
    let step = &script.steps[index];
    script.steps.iter().any(|stop| {
        let is_its_cue = matches!(&step.at.after, Anchor::Start(name) | Anchor::End(name) if Some(name) == stop.name.as_ref());
        (is_its_cue || stop.until == step.at) && stop.fault.kind().kills() && stop.fault.groups() == step.fault.groups()
    })
}

/// The moment before each operation, and after the last. Of a run of writes, only the first and the last differ much.
fn points_of(task: &Task) -> Vec<Point<'_>> {
    let (mut points, mut counts) = (Vec::new(), BTreeMap::<&str, u32>::new());
    for (kind, repeats) in &task.operations {
        let count = counts.entry(kind).or_default();
        let nths = [count.saturating_add(1), count.saturating_add(*repeats)];
        points.extend(nths.map(|nth| Point { kind, nth, side: EventSide::Before }));
        *count = nths[1];
    }
    points.dedup();
    points.extend(points.last().map(|&last| Point { side: EventSide::After, ..last }));
    points
}

fn operation_of(kind: &str) -> Option<DiskOperation> {
    let verbs = [("write", DiskOperation::Write), ("fsync", DiskOperation::Sync)];
    verbs.into_iter().find(|(verb, _)| kind.starts_with(verb)).map(|(_, operation)| operation)
}

fn can_fail_at(fault: &Fault<Names>, point: &Point) -> bool {
    point.is_first() && operation_of(point.kind).is_some() || matches!(fault, Fault::CrashPoint { .. })
}

/// Takes one of the `rare` kinds too. The same one in each crash point of a chain could fire them all.
fn narrow(fault: &mut Fault<Names>, point: Point, only_kills: bool, rare: &mut Vec<String>) {
    let only = vec![point.kind.to_owned()];
    match fault {
        Fault::CrashPoint { at, except, nth, when, effect, .. } => {
            *effect = if only_kills { CrashEffect::Kill } else { *effect };
            (*at, *except, *nth, *when) = (only, Vec::new(), point.nth, point.side);
            at.extend(rare.pop_if(|_| point.is_first()));
        }
        Fault::DiskError { at, operation, .. } => {
            (*at, *operation) = (only, operation_of(point.kind).unwrap_or(*operation))
        }
        _ => {}
    }
}

/// The indices of the placeholders. Those of a chain are alike, and each begins as the last one ends.
fn chains(script: &Script) -> Vec<Vec<usize>> {
    let mut chains: Vec<Vec<usize>> = Vec::new();
    for (index, step) in script.steps.iter().enumerate() {
        let (Fault::CrashPoint { at, .. } | Fault::DiskError { at, .. }) = &step.fault else { continue };
        let follows = |&last: &usize| {
            let earlier = &script.steps[last];
            earlier.name.clone().map(Anchor::End).as_ref() == Some(&step.at.after)
                && (earlier.fault.kind(), earlier.fault.groups()) == (step.fault.kind(), step.fault.groups())
                && cause_of(script, last) == cause_of(script, index)
        };
        match chains.iter_mut().find(|chain| chain.last().is_some_and(follows)) {
            _ if at != &["*"] => {}
            Some(chain) => chain.push(index),
            None => chains.push(vec![index]),
        }
    }
    chains
}

/// What will have provoked the task of the step of this index, and whether that is a long absence.
fn cause_of(script: &Script, index: usize) -> Option<(Cause, bool)> {
    let step = &script.steps[index];
    let is_damaged = script.steps[..index]
        .iter()
        .any(|earlier| earlier.fault.kind().damages_disk() && earlier.fault.groups() == step.fault.groups());
    cause_named(step.name.as_ref()?, is_damaged)
}

/// The same for a step or an event that has an activity's `name`, and a number.
pub(super) fn cause_named(name: &str, is_damaged: bool) -> Option<(Cause, bool)> {
    match name.rsplit_once('-')?.0 {
        "task" => Some((Cause::Load, false)),
        "action" => Some((Cause::Action, false)),
        "start" => Some((Cause::Restart, false)),
        "catch-up" => Some((Cause::Absence, false)),
        "rebuild" => Some((if is_damaged { Cause::Damage } else { Cause::Absence }, true)),
        _ => None,
    }
}
