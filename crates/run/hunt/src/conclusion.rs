//! A hunt's verdict, from its tally.
//!
//! The verdict is the gravest of the runs'. Lost and starved runs have none, so a hunt that lost most of its runs could
//! pass on the few that were left. A pass therefore needs evidence of its own that enough was tested. It also needs an
//! answer from each machine that was lost with a run, since that run may have failed.

use std::collections::BTreeMap;

use history::count;
use schemars::JsonSchema;
use serde::Serialize;
use verdict::{Failure, Gone, Verdict};

use crate::hunt::MAX_SETBACKS;
use crate::ledger::MAX_FAILED_RUNS;
use crate::starvation::ADVICE;
use crate::{FailureRate, Settings, Tally};

pub struct Conclusion {
    pub verdict: Verdict,
    /// The verdict without the known failures.
    pub verdict_of_new_failures: Verdict,
    /// Each makes the hunt invalid.
    pub problems: Vec<String>,
    /// The signatures that the earlier build had too and that count as new all the same, each with the reason.
    pub changed: BTreeMap<String, String>,
    pub gone: Vec<Gone>,
    pub confirmation: Option<Confirmation>,
}

/// The outcome of `--confirm`.
#[derive(Clone, Debug, PartialEq, Serialize, JsonSchema)]
pub struct Confirmation {
    pub signatures: Vec<String>,
    /// How often the plan failed before the fix.
    pub before: FailureRate,
    /// How many runs had to pass, and how many did.
    pub needed: u64,
    pub passed: u64,
    /// How many of `runs` showed the failure again.
    pub recurred: u64,
    pub runs: u64,
    /// From 0 to 1: one minus the chance of so many passes, had nothing changed or, in simulation, had the failure only
    /// become four times as rare. It is 0 if any run did not pass.
    pub confidence: f64,
    pub confirmed: bool,
}

impl Tally {
    pub fn conclude(&self, settings: &Settings) -> Conclusion {
        let mut problems = self.problems.clone();
        problems.extend((self.failed_runs >= MAX_FAILED_RUNS).then(|| {
            format!(
                "the hunt ended early, since it had kept {MAX_FAILED_RUNS} failed runs; list their failures in \
                 known_failures to search beyond them"
            )
        }));
        let changed = self.changed(settings);
        let is_new = |failure: &Failure| failure.known.is_none() || changed.contains_key(&failure.signature);
        let is_clean = self.passed() == self.runs() && !self.findings.iter().any(|it| is_new(&it.failure));
        if is_clean && problems.is_empty() {
            problems = self.doubt_from_leads().map_or_else(|| self.shortfalls(settings), |doubt| vec![doubt]);
        }
        let gravest = |verdicts: &BTreeMap<Verdict, u64>, has_known: bool| {
            let cut_short = (!problems.is_empty()).then_some(Verdict::Invalid);
            let failures = self.findings.iter().map(|finding| &finding.failure);
            let of_findings = failures.filter(|it| has_known || is_new(it)).map(|it| it.verdict);
            match verdicts.keys().copied().chain(cut_short).chain(of_findings).min() {
                Some(Verdict::Pass) if !self.unheard.is_empty() => Verdict::Incomplete,
                gravest => gravest.unwrap_or(Verdict::Invalid),
            }
        };
        let (verdict, verdict_of_new_failures) =
            (gravest(&self.verdicts, true), gravest(&self.verdicts_of_new_failures, false));
        let confirmation = settings.fix.as_ref().map(|fix| Confirmation {
            signatures: fix.signatures.clone(),
            before: fix.before,
            needed: fix.runs,
            passed: self.passed(),
            recurred: self.recurrences,
            runs: self.runs(),
            confidence: if is_clean { fix.before.confidence_of_a_fall(fix.fall, self.passed()) } else { 0.0 },
            confirmed: verdict_of_new_failures == Verdict::Pass,
        });
        Conclusion {
            verdict,
            verdict_of_new_failures,
            problems,
            changed,
            gone: self.gone(settings),
            confirmation,
        }
    }

    /// A shrunk plan aims at one failure, so a confirmation's rates and circumstances are unlike those of any search.
    fn changed(&self, settings: &Settings) -> BTreeMap<String, String> {
        let Some(base) = settings.against.as_ref().filter(|_| settings.fix.is_none()) else {
            return BTreeMap::new();
        };
        let now = self.figures();
        let compared = now.signatures().into_iter().filter(|it| !self.listed_by_plan.contains(*it));
        compared.filter_map(|it| Some((it.to_owned(), base.change_in(&now, it)?))).collect()
    }

    pub(crate) fn passed(&self) -> u64 {
        self.verdicts_of_new_failures.get(&Verdict::Pass).copied().unwrap_or(0)
    }

    /// Why a hunt whose runs all passed has not earned a pass.
    pub(crate) fn shortfalls(&self, settings: &Settings) -> Vec<String> {
        let (runs, episodes, setbacks) = (self.own_runs(), self.coverage.episodes, self.lost + self.starved);
        let cause = self.last_setback.as_ref().map(|why| format!("; the last was given up because {why}"));
        let cause = cause.unwrap_or_default();
        let unsaved = self.unsaved_failure.map(|seed| {
            format!("a run of seed {seed} had failed or seen something suspicious, and was lost before its evidence was saved; hunt again")
        });
        let (needed, (missed, step)) = (settings.fix.as_ref().map_or(0, |fix| fix.runs), &self.missed_steps);
        if runs < needed && *missed > 0 {
            let missed = count(*missed, "run");
            let why = format!(
                "{runs} of the {needed} runs that confirm the fix were made, since a script did not run as written in {missed}: \
                 {step}; see that this build still has the events and the files that the plan names"
            );
            return unsaved.into_iter().chain([why]).collect();
        }
        if runs == 0 {
            let none = match setbacks + self.preempted {
                0 => "no machine was free for any run; give the hunt more time".to_owned(),
                _ if self.starved > 0 => format!("no run was completed{cause}; {ADVICE}"),
                _ => format!("no run was completed{cause}"),
            };
            return unsaved.into_iter().chain([none]).collect();
        }
        let rules = [
            unsaved,
            (!self.has_first_run && settings.fix.is_none())
                .then(|| format!("no run that must inject every kind of fault was completed{cause}")),
            self.owed_seeds.first().map(|seed| {
                format!("{MAX_SETBACKS} or more runs of seed {seed} were lost or starved, and none completed{cause}; {ADVICE}")
            }),
            (setbacks > runs)
                .then(|| format!("{setbacks} runs were lost or starved, and only {runs} completed{cause}")),
            (episodes < settings.min_episodes).then(|| {
                let (had, minimum) = (count(episodes, "episode"), settings.min_episodes);
                format!(
                    "the hunt completed {had}, and --min-episodes is {minimum}; give it more time or machines"
                )
            }),
            (runs < needed)
                .then(|| format!("{runs} of the {needed} runs that confirm the fix were made; raise --for")),
        ];
        rules.into_iter().flatten().collect()
    }

    fn gone(&self, settings: &Settings) -> Vec<Gone> {
        let has_looked = self.passed() > 0
            && self.own_runs() > 0
            && self.unheard.is_empty()
            && self.coverage.episodes >= settings.min_episodes;
        let base = settings.against.as_ref().filter(|_| has_looked);
        base.map(|base| base.gone_in(&self.figures())).unwrap_or_default()
    }
}
