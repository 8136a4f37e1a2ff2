//! Chooses the step and the action for an episode of [timed actions](crate::schedule::timed_actions).

use std::collections::BTreeSet;

use plan::{ActionKind, Anchor, BACKUP, Fault, FaultKind, Occurrence, Plan, Script};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use results::events::{is_file_operation, may_announce_a_crash};
use results::journal::Episode;
use results::transitions::Cause;

use super::Transitions;
use super::crash_points::cause_named;

/// The wait ends at the first of so many steps, since any one may not occur this time.
const STEPS_A_WAIT: usize = 3;
/// What an action's try at a step counts for against the other actions there.
const OTHER_ACTIONS: f64 = 0.3;
/// What a wait in vain counts for.
const UNMET: f64 = 0.5;
/// Stores log far more lines than they have steps, so a line begins with this many tries.
const HEAD_START_OF_LINES: f64 = 0.35;

/// The actions that concern one node, and can be repeated.
pub(crate) fn actions_of_a_node(plan: &Plan) -> Vec<String> {
    let is_such = |name: &String| {
        !matches!(ActionKind::of(name), ActionKind::Restore | ActionKind::Upgrade) && name != BACKUP
    };
    plan.store.action_names().into_iter().filter(is_such).collect()
}

/// The index of the script's timed action, and the name of the event that it waits for.
fn timed_action(script: &Script) -> Option<(usize, &String)> {
    let is_timed = |name: &String| name.starts_with("timed-action-");
    let index = script.steps.iter().position(|step| step.name.as_ref().is_some_and(is_timed))?;
    let Anchor::Event(event) = &script.steps[index].at.after else { return None };
    Some((index, event))
}

fn effect(action: &str) -> String {
    format!("action {action}")
}

impl Transitions {
    pub(super) fn count_timed_action(&mut self, episode: &Episode) {
        let Some((index, event)) = timed_action(&episode.script) else { return };
        let (Fault::Action { name, .. }, Some(Occurrence::Node { matches, .. })) =
            (&episode.script.steps[index].fault, episode.script.events.get(event).map(|it| &it.on))
        else {
            return;
        };
        match episode.wait_for(&Anchor::Event(event.clone())).and_then(|wait| wait.found.as_ref()) {
            Some((_, step)) => self.tries.add(step, &effect(name), 1.0),
            None => matches.iter().for_each(|step| self.tries.add(step, &effect(name), UNMET)),
        }
    }

    /// Gives the script's timed action, if it has one, the least tried pairs of an action and a step. Until steps are known
    /// it waits for any event.
    pub(super) fn narrow_timed_action(&self, script: &mut Script, plan: &Plan, rng: &mut ChaCha8Rng) {
        let Some((index, event)) = timed_action(script).map(|(index, event)| (index, event.clone())) else {
            return;
        };
        let Some((cause, is_long)) = cause_named(&event, false) else { return };
        let (steps, actions) = (self.steps_of(cause, is_long), actions_of_a_node(plan));
        let tries = |step: &str, action: &str| self.tries.of(step, &effect(action));
        let uses = |action: &String| {
            // The first kind returns at once, and the others take the node away for an election's time.
            let cost = if ActionKind::of(action) == ActionKind::Command { 1.0 } else { 2.0 };
            cost * (steps.iter().map(|step| tries(step, action)).sum::<f64>() + rng.random::<f64>())
        };
        let Some(&action) = least(&actions, uses).first() else { return };
        let uses = |step: &&str| {
            let of_all: f64 = actions.iter().map(|other| tries(step, other)).sum();
            let head_start = if is_file_operation(step) { 0.0 } else { HEAD_START_OF_LINES };
            tries(step, action) + OTHER_ACTIONS * of_all + head_start + rng.random::<f64>()
        };
        let chosen =
            Vec::from_iter(least(&steps, uses).into_iter().take(STEPS_A_WAIT).map(|it| it.to_string()));
        if let Fault::Action { name, .. } = &mut script.steps[index].fault {
            name.clone_from(action);
        }
        if let Some(Occurrence::Node { matches, .. }) = script.events.get_mut(&event).map(|it| &mut it.on)
            && !chosen.is_empty()
        {
            *matches = chosen;
        }
        if ActionKind::of(action) != ActionKind::Command {
            // An action that stops its node would have to wait until the stall had been healed.
            script.steps.retain(|step| step.fault.kind() != FaultKind::SlowDisk);
        }
    }

    /// The file operations of earlier such tasks, and the lines that mostly have this cause.
    fn steps_of(&self, cause: Cause, is_long: bool) -> BTreeSet<&str> {
        let tasks = self.tasks_like(cause, is_long).into_iter();
        let operations = tasks.flat_map(|task| &task.operations).map(|(kind, _)| kind.as_str());
        let lines = self.behaviour.kinds.iter().filter(|(kind, seen)| {
            !is_file_operation(kind)
                && !may_announce_a_crash(kind, false)
                && 2 * seen.by(cause) > seen.total()
        });
        let is_rare = |kind: &&str| !self.behaviour.routine.iter().any(|routine| routine == kind);
        let is_a_line = |kind: &&str| kind.starts_with(results::events::LOG_LINES);
        operations.chain(lines.map(|(kind, _)| kind.as_str()).filter(is_a_line)).filter(is_rare).collect()
    }
}

/// The `values`, with the fewest `uses` first.
fn least<'a, T>(values: impl IntoIterator<Item = &'a T>, mut uses: impl FnMut(&T) -> f64) -> Vec<&'a T> {
    let mut ranked = Vec::from_iter(values.into_iter().map(|value| (uses(value), value)));
    ranked.sort_by(|(one, _), (other, _)| one.total_cmp(other));
    ranked.into_iter().map(|(_, value)| value).collect()
}
