//! Which transitions have met which faults over all the runs of a corpus.
//!
//! What the search aims by is learned again for each build of the store. These counts outlast a build, since each night has
//! another. A run gets them in its plan, so its result follows from its own folder.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use plan::Prior;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Transition, TransitionStep};

/// A step takes up to about 400 bytes of a plan. The shortest and rarest transitions are dropped first.
const MAX_STEPS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct AllRuns {
    pub runs: u64,
    /// The longest first. A step with no faults has met none in any of the runs.
    pub transitions: Vec<Transition>,
}

impl AllRuns {
    pub fn of_one(transitions: Vec<Transition>) -> AllRuns {
        AllRuns { runs: 1, transitions }
    }

    /// The runs that `prior` tells of, and one with these `transitions`. `None` if it tells of none.
    pub fn after(prior: &Prior, transitions: &[Transition]) -> Option<AllRuns> {
        let mut all: AllRuns = serde_json::from_str(&prior.covered).ok()?;
        all.merge(AllRuns::of_one(transitions.to_vec()));
        Some(all)
    }

    /// Two runs may have grouped the same steps differently. Each step stays in the longest transition that has it.
    pub fn merge(&mut self, other: AllRuns) {
        self.runs = self.runs.saturating_add(other.runs);
        self.transitions.extend(other.transitions);
        let (mut totals, mut seen) =
            (BTreeMap::<String, TransitionStep>::new(), BTreeMap::<String, u64>::new());
        for transition in &self.transitions {
            for step in &transition.steps {
                let times = seen.entry(step.event.clone()).or_default();
                *times = times.saturating_add(transition.seen);
                let weight = transition.seen as f64 / (*times).max(1) as f64;
                totals
                    .entry(step.event.clone())
                    .and_modify(|total| total.add(step, weight))
                    .or_insert(step.clone());
            }
        }
        self.sort();
        for transition in &mut self.transitions {
            transition.steps =
                transition.steps.iter().filter_map(|step| totals.remove(&step.event)).collect();
            transition.seen = transition.steps.first().map_or(0, |first| seen[&first.event]);
        }
        self.sort();
        let mut steps = 0;
        self.transitions.retain(|transition| {
            steps += transition.steps.len();
            !transition.steps.is_empty() && steps <= MAX_STEPS
        });
    }

    fn sort(&mut self) {
        self.transitions.sort_by_cached_key(|Transition { steps, seen, .. }| {
            (Reverse((steps.len(), *seen)), steps.first().map(|step| step.event.clone()))
        });
    }
}

impl TransitionStep {
    /// `other` has this share of the occurrences of both.
    fn add(&mut self, other: &TransitionStep, weight: f64) {
        self.share_on_leaders += weight * (other.share_on_leaders - self.share_on_leaders);
        for (&kind, &times) in &other.faults {
            let total = self.faults.entry(kind).or_default();
            *total = total.saturating_add(times);
        }
    }
}

#[cfg(test)]
mod tests {
    use plan::FaultKind;

    use super::*;
    use crate::transitions::Cause;

    /// Each letter is a step. A capital has met one kill.
    fn run(transitions: &[&str]) -> AllRuns {
        let step = |letter: char| TransitionStep {
            event: letter.to_lowercase().collect(),
            share_on_leaders: 0.0,
            faults: letter.is_uppercase().then_some((FaultKind::Kill, 1)).into_iter().collect(),
        };
        let transition = |steps: &&str| Transition {
            cause: Cause::Load,
            seen: 2,
            duration_s: 0.0,
            steps: steps.chars().map(step).collect(),
        };
        AllRuns::of_one(transitions.iter().map(transition).collect())
    }

    #[test]
    fn runs_that_grouped_their_steps_differently_add_up_in_any_order() {
        let runs = [run(&["Ab", "C", "x"]), run(&["abCd"]), run(&["A", "y"])];
        for order in [[0, 1, 2], [2, 0, 1], [1, 2, 0]] {
            let mut all = AllRuns::default();
            order.into_iter().for_each(|index| all.merge(runs[index].clone()));
            let step = |step: &TransitionStep| format!("{}{}", step.event, step.faults.values().sum::<u32>());
            let described = |each: &Transition| (each.steps.iter().map(step).collect::<String>(), each.seen);
            let expected =
                [("a2b0c2d0", 6), ("x0", 2), ("y0", 2)].map(|(steps, seen)| (steps.to_owned(), seen));
            assert_eq!(
                (all.runs, Vec::from_iter(all.transitions.iter().map(described))),
                (3, expected.into())
            );
        }
    }

    #[test]
    fn a_run_with_no_corpus_or_with_unreadable_counts_reports_only_itself() {
        for covered in ["", "{", "[1]"] {
            assert_eq!(AllRuns::after(&Prior { covered: covered.into(), ..Prior::default() }, &[]), None);
        }
    }
}
