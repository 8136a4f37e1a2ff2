//! What shrinking found, for programs and for people.

use std::path::PathBuf;

use history::count;
use schemars::JsonSchema;
use serde::Serialize;

use super::OtherFailure;
use crate::explain::Explained;
use crate::summary::row;

/// The result of shrinking.
#[derive(Clone, Default, Serialize, JsonSchema)]
pub struct Shrunk {
    /// The failures that counted as the same.
    pub signatures: Vec<String>,
    /// Where the plan was written. `null` if no plan failed again, after the run that first showed it to fail.
    pub plan: Option<PathBuf>,
    /// How many steps that plan has, or else the original run had.
    pub(super) steps: usize,
    pub(super) original_steps: usize,
    /// The kinds of fault in that plan.
    pub(super) kinds: Vec<String>,
    /// How many of `tries` runs of that plan failed in the same way.
    pub(super) reproduced: usize,
    /// How many runs of that plan were counted or, if there is no plan, how many runs were made.
    pub(super) tries: usize,
    /// Whether those were fresh runs. If none had finished, they are the runs that found the plan, which overstate how
    /// often it fails.
    pub(super) fresh: bool,
    /// In simulation, the seed and the variation that the plan names. With those it fails every time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) seed: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) variation: Option<u64>,
    /// In simulation, what experiments on `run` have shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) explanation: Option<Explained>,
    /// The folder of the last failed run of the smallest plan that failed at all. In simulation it is a run of `plan`.
    pub(super) run: Option<PathBuf>,
    /// New failures that the original run did not have, each with the first run that showed it.
    pub(super) other_failures: Vec<OtherFailure>,
    /// The total number of runs.
    pub(super) runs: usize,
    pub(super) seconds: f64,
    /// In simulation, the CPU time of all the runs, experiments included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) cpu_s: Option<f64>,
    pub interrupted: bool,
}

impl Shrunk {
    pub(super) fn without_plan(self) -> Shrunk {
        let (plan, kinds, reproduced, fresh, seed, variation) = Default::default();
        Shrunk {
            plan,
            kinds,
            reproduced,
            fresh,
            seed,
            variation,
            steps: self.original_steps,
            tries: self.runs,
            ..self
        }
    }

    /// As in "2 steps, which failed in 19 of 20 fresh runs".
    pub fn describe(&self) -> String {
        let (steps, tries) = (count(self.steps as u64, "step"), self.tries as u64);
        match self.plan {
            Some(_) if let Some(seed) = self.seed => {
                let recurs = match self.fresh {
                    true => format!("and in {} of {}", self.reproduced, count(tries, "other variation")),
                    false => "and too few other variations have for a rate".to_owned(),
                };
                format!("{steps}; with its seed, {seed}, the plan fails every time, {recurs}")
            }
            Some(_) if self.fresh => {
                format!("{steps}, which failed in {} of {}", self.reproduced, count(tries, "fresh run"))
            }
            Some(_) => {
                format!(
                    "{steps}, which failed in {} of {} of the search",
                    self.reproduced,
                    count(tries, "run")
                )
            }
            None => {
                format!("no plan kept failing in {}; give it more time, or more jobs", count(tries, "run"))
            }
        }
    }

    pub(super) fn render(&self) -> String {
        let mut lines = vec![
            if self.plan.is_some() { "REPRODUCED" } else { "NOT REPRODUCED" }.to_owned(),
            row("failure", &self.signatures.join(" or ")),
            row("from", &count(self.original_steps as u64, "step")),
            row("to", &self.describe()),
        ];
        lines.extend((!self.kinds.is_empty()).then(|| row("faults", &self.kinds.join(", "))));
        lines.extend(self.explanation.iter().flat_map(Explained::rows));
        let cpu = self.cpu_s.map(|seconds| format!(", and {seconds:.0} CPU-seconds")).unwrap_or_default();
        lines.push(row("took", &format!("{} in {:.0} s{cpu}", count(self.runs as u64, "run"), self.seconds)));
        lines.extend(self.plan.iter().map(|plan| row("plan", &plan.display().to_string())));
        lines.extend(
            self.run.iter().map(|run| row("report", &run.join(report::html::FILE).display().to_string())),
        );
        if let Some((plan, run)) =
            self.plan.as_ref().zip(self.run.as_ref()).filter(|_| self.seed.is_some() && !self.fresh)
        {
            lines.push(row(
                "for a rate",
                &format!("faultline shrink {} --measure --out {}", run.display(), plan.display()),
            ));
        }
        lines.extend(self.describe_other_failures().map(|other| row("also", &other)));
        lines.join("\n") + "\n"
    }

    pub fn describe_other_failures(&self) -> impl Iterator<Item = String> {
        self.other_failures.iter().map(|other| format!("{}, in {}", other.signature, other.run.display()))
    }
}

#[cfg(test)]
impl Shrunk {
    pub fn with_other_failure(signature: &str) -> Shrunk {
        let other = OtherFailure { signature: signature.to_owned(), run: "shrunk.other-7".into() };
        Shrunk { other_failures: vec![other], ..Shrunk::default() }
    }
}
