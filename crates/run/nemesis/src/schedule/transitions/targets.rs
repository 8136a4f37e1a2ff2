//! The transitions that a store begins by itself, and how much of a run they deserve.

use std::time::Duration;

use results::events::{LOG_LINES, is_file_operation, may_announce_a_crash};
use results::transitions::{Behaviour, Cause};

use super::effects::{Class, EFFECTS};
use super::{Setting, Tries};

/// A transition that occurs at least this often is worth an episode's wait.
const WORTH_WAITING: Duration = Duration::from_secs(5);
/// One that occurs this often is worth a trigger in other episodes.
const WORTH_ARMING: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub(super) struct Target<'a> {
    /// Occurrences a second.
    pub rate: f64,
    /// Whether it has been seen while no fault was in force or had just been.
    is_unprovoked: bool,
    lines: Vec<&'a str>,
    file_operations: Vec<&'a str>,
}

impl<'a> Target<'a> {
    /// A line such as "lost the connection" only reports a fault, and other episodes aim at a node's recovery.
    pub fn all_of(behaviour: &'a Behaviour) -> Vec<Target<'a>> {
        let is_a_step = |kind: &&str| {
            let seen = &behaviour.kinds[*kind];
            3 * seen.by(Cause::Load) >= seen.total()
        };
        let target = |mut sequence: Vec<(&'a str, Duration)>| {
            // A kill at a store's last words would hide its crash. A line that other steps follow is not those.
            while sequence.pop_if(|(kind, _)| may_announce_a_crash(kind, false)).is_some() {}
            let steps = sequence.iter().map(|(kind, _)| *kind).filter(is_a_step);
            Some(Target {
                rate: steps.clone().map(|kind| behaviour.rate_of(kind)).reduce(f64::max)?,
                is_unprovoked: steps.clone().any(|kind| behaviour.kinds[kind].in_calm > 0),
                lines: steps.clone().filter(|kind| kind.starts_with(LOG_LINES)).collect(),
                file_operations: steps.filter(|kind| is_file_operation(kind)).collect(),
            })
        };
        behaviour.sequences().into_iter().filter_map(target).collect()
    }

    /// Whether it coordinates something, but too seldom to be waited for.
    pub fn is_rare(&self) -> bool {
        let [least, most] = [WORTH_ARMING, WORTH_WAITING].map(|period| period.as_secs_f64().recip());
        self.lines.len() > 2 && self.is_unprovoked && (least..most).contains(&self.rate)
    }

    /// The steps that suit this class of effect, and how many tries each counts as having had before its first. A lone line
    /// mostly reports what is over, and nothing passes between nodes from one file operation to the next.
    pub fn steps_for(&self, class: Class) -> (&[&'a str], f64) {
        match self.lines.len() {
            _ if class == Class::Crash => (&self.file_operations, 0.0),
            0 => (&self.file_operations[..self.file_operations.len().min(1)], 0.7),
            1 if !self.file_operations.is_empty() => (&self.lines, 2.0),
            1 => (&self.lines, 1.0),
            _ => (&self.lines, 0.0),
        }
    }
}

/// About how many frequent steps of coordination the store has. A step counts for less once it has met every
/// effect. One line of a transition that has file operations, such as a checkpoint, does not count.
fn coordination(targets: &[Target], tries: &Tries) -> f64 {
    let rounds = |step: &str| {
        EFFECTS.iter().map(|effect| tries.of(step, effect.name)).sum::<f64>() / EFFECTS.len() as f64
    };
    let steps = |target: &Target| {
        let lines: f64 = target.lines.iter().map(|step| 1.0 / (1.0 + rounds(step)).sqrt().sqrt()).sum();
        let local = if target.file_operations.is_empty() { 0.5 } else { 1.0 };
        (lines - local).max(0.0) * (target.rate * WORTH_WAITING.as_secs_f64()).min(1.0).powi(2)
    };
    targets.iter().map(steps).sum()
}

/// The share of a run's time for episodes that only disturb these `targets`.
pub(super) fn share(targets: &[Target], tries: &Tries, setting: &Setting) -> f64 {
    let steps = coordination(targets, tries);
    if setting.can_move_data() { (steps / (steps + 3.0)).min(0.8) } else { (steps / (steps + 25.0)).min(0.1) }
}
