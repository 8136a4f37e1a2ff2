//! Which of the store's transitions met which faults in a run, and which never did.

use std::collections::BTreeMap;

use plan::{CrashEffect, Fault, FaultKind};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Behaviour, Cause};
use crate::journal::{Episode, Injection};

/// Events that the store has one after another, such as those of a checkpoint or of a move of data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Transition {
    /// What most often came before it.
    pub cause: Cause,
    /// How often its first step was seen. A long run watches only a sample of its episodes.
    pub seen: u64,
    /// The mean time from its first step to its last.
    pub duration_s: f64,
    pub steps: Vec<TransitionStep>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct TransitionStep {
    /// The kind of event.
    pub event: String,
    /// The share of its occurrences that were on a node that led a shard.
    pub share_on_leaders: f64,
    /// How many confirmed faults of each kind it timed. Empty if none was ever aimed at it.
    pub faults: BTreeMap<FaultKind, u32>,
}

impl Transition {
    /// The longest first.
    pub fn all_in(episodes: &[Episode]) -> Vec<Transition> {
        let (mut behaviour, mut met) =
            (Behaviour::default(), BTreeMap::<&str, BTreeMap<FaultKind, u32>>::new());
        for episode in episodes {
            behaviour.observe(episode);
            for (index, injection) in
                episode.faults.iter().enumerate().filter(|(_, each)| each.is_confirmed())
            {
                for event in episode.events_that_timed(index) {
                    *met.entry(event).or_default().entry(effect_of(injection)).or_default() += 1;
                }
            }
        }
        let transition = |sequence: Vec<(&str, std::time::Duration)>| {
            let (first, last) = (&behaviour.kinds[sequence.first()?.0], sequence.last()?.1);
            let step = |&(kind, _): &(&str, _)| TransitionStep {
                event: kind.to_owned(),
                share_on_leaders: behaviour.kinds[kind].on_leaders as f64
                    / behaviour.kinds[kind].total() as f64,
                faults: met.get(kind).cloned().unwrap_or_default(),
            };
            Some(Transition {
                cause: *first.by_cause.iter().max_by_key(|(_, count)| **count)?.0,
                seen: first.total(),
                duration_s: last.as_secs_f64(),
                steps: sequence.iter().map(step).collect(),
            })
        };
        let mut transitions: Vec<_> = behaviour.sequences().into_iter().filter_map(transition).collect();
        transitions.sort_by_key(|transition| std::cmp::Reverse(transition.steps.len()));
        transitions
    }
}

impl Episode {
    /// The kinds of event at which the fault of this index was put in force.
    pub fn events_that_timed(&self, index: usize) -> Vec<&str> {
        let injection = &self.faults[index];
        let cue = self.script.steps.get(index).map(|step| &step.at).filter(|cue| cue.delay.is_zero());
        let found = cue.and_then(|cue| self.wait_for(&cue.after)?.found.as_ref());
        match &injection.fault {
            Fault::CrashPoint { .. } => injection.fired.values().map(|firing| firing.kind.as_str()).collect(),
            Fault::DiskError { at, .. } if at.len() == 1 => vec![&at[0]],
            _ => found.iter().map(|(_, kind)| kind.as_str()).collect(),
        }
    }
}

fn effect_of(injection: &Injection) -> FaultKind {
    match &injection.fault {
        Fault::CrashPoint { effect: CrashEffect::Kill, .. } => FaultKind::Kill,
        Fault::CrashPoint { effect: CrashEffect::PowerLoss, .. } => FaultKind::PowerLoss,
        fault => fault.kind(),
    }
}
