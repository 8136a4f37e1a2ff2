//! The schedule as it really ran, as a plan.
//!
//! Each fault keeps its nodes and its time. But a store does not repeat its events to the millisecond, or on the same node, so a
//! fault that an event timed waits for that event again.

use std::time::Duration;

use history::Time;
use plan::{Anchor, Cue, Event, Names, Occurrence, Plan, Script, Step};

use crate::journal::{Episode, Journal, names};

impl Journal {
    /// `plan` with its faults replaced by those that really ran. `start` is when the load began.
    pub fn replay(&self, plan: &Plan, start: Time) -> Plan {
        let standing = self.episodes.iter().filter(|episode| episode.stands());
        let mut replay = plan.with_scripts(standing.filter_map(|episode| script(episode, start)).collect());
        replay.workload.duration = plan.workload.duration.max(replay.faults.least_duration());
        replay
    }
}

fn script(episode: &Episode, start: Time) -> Option<Script> {
    let (name, optional) = (episode.name.clone(), episode.script.optional);
    let mut script =
        Script { name, start: Some(millis(start, episode.began)), optional, ..Script::default() };
    for (index, injection) in
        episode.faults.iter().enumerate().filter(|(_, each)| !each.not_reached || each.is_forgone)
    {
        let Some((begun, window)) = injection.begun.zip(injection.window) else { continue };
        let at = millis(episode.began, begun);
        let length = millis(episode.began, window.until).saturating_sub(at).max(Step::SHORTEST);
        let (mut at, mut fault) = (Cue::from(at), injection.fault.map(|nodes| Names(names(nodes))));
        if let Some(step) = episode.script.steps.get(index)
            && let Some((name, event)) = event(episode, &step.at.after)
        {
            let is_kept = |other: &String| {
                other == Names::REST || episode.script.party(other).is_some_and(|(of, _)| of == name)
            };
            if step.fault.groups().iter().all(|names| names.0.iter().all(is_kept)) {
                fault = step.fault.clone();
            }
            at = step.at.clone();
            script.events.insert(name, event);
        }
        script.steps.push(Step::new(at.clone(), at.plus(length), fault));
    }
    Some(script).filter(|script| !script.steps.is_empty())
}

/// A wait for the same kind of event as `anchor` found at a node, if it did.
fn event(episode: &Episode, anchor: &Anchor) -> Option<(String, Event)> {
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
    Some((wait.event.clone(), Event { from: millis(episode.began, began).into(), deadline: None, ..event }))
}

fn millis(from: Time, to: Time) -> Duration {
    Duration::from_millis(to.since(from).as_millis() as u64)
}
