//! Compares one run with an earlier build, by the rules that a hunt uses for all of its runs together.
//!
//! The earlier build's failures go into the plan as known, so that the run goes on past them and searches their keys for
//! others. The run itself knows no more than their signatures, so its result is compared afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use plan::Plan;
use serde::{Deserialize, Serialize};
use verdict::{Against, Facts, RunResult, Verdict};

use crate::{Build, Summary};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gate {
    base: Build,
    /// The signatures that the plan itself lists as known. Each stands for every bug that has it.
    listed_by_plan: BTreeSet<String>,
}

impl Gate {
    /// Adds the failures of the `base` to the plan's known ones, and has the plan carry the gate.
    pub fn set_in(plan: &mut Plan, base: &Build) -> Gate {
        let listed_by_plan = plan.known_failures.iter().map(|known| known.signature.clone()).collect();
        plan.known_failures.extend(base.known_failures(true));
        let gate = Gate { base: base.clone(), listed_by_plan };
        plan.against = Some(serde_json::to_string(&gate).expect("a gate's keys are text"));
        gate
    }

    /// The gate that was [set in](Self::set_in) the plan of a run.
    pub fn of(plan: &Plan) -> serde_json::Result<Option<Gate>> {
        plan.against.as_deref().map(serde_json::from_str).transpose()
    }

    /// Adds the comparison to the `result`, in which a failure that has changed becomes new. Without the run's `facts`,
    /// none can be shown to be the same.
    pub fn judge(&self, result: &mut RunResult, facts: Option<&Facts>) {
        let now = Build::of_run(&Summary::of(result, facts, Duration::ZERO, false));
        let mut against = Against {
            build: self.base.name.clone(),
            known: BTreeSet::new(),
            changed: Default::default(),
            gone: Vec::new(),
        };
        for failure in &mut result.failures {
            let signature = failure.signature.clone();
            if failure.known.is_none() || self.listed_by_plan.contains(&signature) {
                continue;
            }
            let unread = facts.is_none().then(|| "the run's faults could not be read".to_owned());
            match unread.or_else(|| self.base.change_in(&now, &signature)) {
                Some(change) => {
                    failure.known = None;
                    against.changed.insert(signature, change);
                }
                None => drop(against.known.insert(signature)),
            }
        }
        result.against = Some(against.clone());
        if result.verdict_of_new_failures() == Verdict::Pass {
            result.against = Some(Against { gone: self.base.gone_in(&now), ..against });
        }
    }
}
