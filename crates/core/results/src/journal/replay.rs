//! The schedule as it really ran, as a plan.
//!
//! Each fault keeps its nodes and its time. But a store does not repeat its events to the millisecond, or on the same node, so a
//! fault that an event timed waits for that event again.

use std::time::Duration;

use history::Time;
use plan::{Anchor, Cue, Event, Fault, Names, Occurrence, Plan, Script, Step};

use crate::journal::{Batch, Episode, Journal, names};

/// A step that follows an idle stretch at once may seem to begin so much before its end, since the two times have opposite errors.
const ROUNDING: Duration = Duration::from_millis(5);

impl Journal {
    /// `plan` with its faults replaced by those that really ran. `start` is when the load began.
    pub fn replay(&self, plan: &Plan, start: Time) -> Plan {
        let mut replay = plan.with_scripts(self.batches().filter_map(|batch| batch.script(start)).collect());
        // A script's `start` does not count the idle stretches of the scripts before it.
        let mut idle = Duration::ZERO;
        for script in &mut replay.faults.scripts {
            script.start = script.start.map(|start| start.saturating_sub(idle));
            idle += script.idle_time();
        }
        replay.workload.duration = plan.workload.duration.max(replay.faults.least_duration());
        replay
    }
}

impl Batch<'_> {
    /// The faults that really ran. The load began at `start`.
    pub fn script(self, start: Time) -> Option<Script> {
        let name = match self.episodes() {
            [only] => only.name.clone(),
            all => format!("{} episodes side by side", all.len()),
        };
        let (start, optional) = (Some(millis(start, self.began())), self.episodes()[0].script.optional);
        let mut script = Script { name, start, optional, ..Script::default() };
        for episode in self.episodes().iter().filter(|episode| episode.stands()) {
            for wait in episode.idle_stretches() {
                let (ended, within) =
                    (millis(self.began(), wait.ended), Duration::from_millis(wait.lasted.as_millis() as u64));
                let from = cue_at(
                    episode,
                    self.began(),
                    ended.saturating_sub(within).min(ended.saturating_sub(2 * ROUNDING)),
                );
                script
                    .events
                    .insert(wait.event.clone(), Event { on: Occurrence::Idle, from, within, deadline: None });
            }
            (0..episode.faults.len())
                .for_each(|index| _ = add_step(&mut script, self.began(), episode, index));
        }
        Some(script).filter(|script| !script.steps.is_empty())
    }
}

/// Adds the fault of this index, if it took effect, to a `script` that `began` then.
fn add_step(script: &mut Script, began: Time, episode: &Episode, index: usize) -> Option<()> {
    let injection = Some(&episode.faults[index]).filter(|each| !each.not_reached || each.is_forgone)?;
    let at = millis(began, injection.begun?);
    let length = millis(began, injection.window?.until).saturating_sub(at).max(Step::SHORTEST);
    let mut until = cue_at(episode, began, at + length);
    let (mut at, mut fault) = (cue_at(episode, began, at), injection.fault.map(|nodes| Names(names(nodes))));
    if let Some(step) = episode.script.steps.get(index)
        && let Some((name, event)) = event(episode, &step.at.after, began)
    {
        let is_kept = |other: &String| {
            other == Names::REST || episode.script.party(other).is_some_and(|(of, _)| of == name)
        };
        if step.fault.groups().iter().all(|names| names.0.iter().all(is_kept)) {
            let injected = std::mem::replace(&mut fault, step.fault.clone());
            // A drawn crash point may have been allowed no power cut.
            if let (Fault::CrashPoint { effect, .. }, Fault::CrashPoint { effect: real, .. }) =
                (&mut fault, injected)
            {
                *effect = real;
            }
        }
        (at, until) = (step.at.clone(), step.at.plus(length));
        script.events.insert(name, event);
    }
    script.steps.push(Step::new(at, until, fault));
    Some(())
}

/// The moment so long after a script `began`. It counts from the last idle stretch before it, so that the stretch is no part of
/// the script's length, and stays for as long as a step follows it.
fn cue_at(episode: &Episode, began: Time, time: Duration) -> Cue {
    let ends = episode.idle_stretches().map(|wait| (millis(began, wait.ended), &wait.event));
    match ends.filter(|(ended, _)| *ended <= time + ROUNDING).max() {
        Some((ended, name)) => Cue { after: Anchor::Event(name.clone()), delay: time.saturating_sub(ended) },
        None => time.into(),
    }
}

/// A wait for the same kind of event as `anchor` found at a node, if it did.
fn event(episode: &Episode, anchor: &Anchor, script_began: Time) -> Option<(String, Event)> {
    let wait = episode.wait_for(anchor)?;
    let ((node, kind), mut event) = (wait.found.as_ref()?, episode.script.events.get(&wait.event)?.clone());
    if let Occurrence::Node { nodes, matches, nth, .. } = &mut event.on {
        if nodes.0 != [Names::ALL] {
            *nodes = Names(vec![node.to_string()]);
        }
        if *nth == 1 {
            *matches = vec![kind.clone()];
        }
    }
    let began = Time(wait.ended.0.saturating_sub(wait.lasted.as_nanos() as i64));
    Some((wait.event.clone(), Event { from: millis(script_began, began).into(), deadline: None, ..event }))
}

fn millis(from: Time, to: Time) -> Duration {
    Duration::from_millis(to.since(from).as_millis() as u64)
}
