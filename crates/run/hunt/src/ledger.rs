//! A hunt's durable state. Every list in it is bounded, so that it fits in one value of etcd however long the hunt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::mem::take;
use std::time::Duration;

use plan::{Engine, FaultKind, Vars};
use results::Counts;
use serde::{Deserialize, Serialize};
use verdict::{Failure, Verdict};

use crate::leads::Replay;
use crate::starvation::Overtime;
use crate::summary::{UNFIT, clip, outcome_of};
use crate::{Build, Coverage, ExtraRuns, Lead, Pace, Reduction, Sightings, Summary, Uncounted};

/// For each known failure, lead and other verdict, this many runs keep their record and logs.
pub(crate) const RUNS_KEPT_IN_FULL: u64 = 3;
/// A crash's signature has a hash of its message, so a store can have any number.
const MAX_FINDINGS: usize = 200;
const MAX_PROBLEMS: usize = 20;
/// Two bugs can share a signature, so every run that rules out a pass is kept. After this many the search ends.
pub(crate) const MAX_FAILED_RUNS: u64 = 1000;
const MAX_KEPT_RUNS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub tally: Tally,
    /// How long the search took, once it is over.
    pub searched_for: Option<Duration>,
    /// Whether the tally is final.
    pub is_over: bool,
    /// How many runs have been begun, which is the number of the latest.
    pub(crate) started: u64,
    /// How many seeds have been used. A run that is made again has a new number and its old seed.
    pub(crate) seeds: u64,
    /// For each action that a plan has declared, the seed whose run must carry it out.
    #[serde(default)]
    pub(crate) action_owners: BTreeMap<String, u64>,
    /// Whether the search begins no more runs.
    pub(crate) is_closed: bool,
    /// Whether the search's runs are being cancelled, too.
    pub(crate) is_cancelling: bool,
    pub(crate) under_way: BTreeMap<u64, UnderWay>,
    /// The latest runs that were given up. One that was only cut off may yet report a failure.
    pub(crate) given_up: BTreeMap<u64, Attempt>,
    /// The runs to make again.
    pub(crate) repeats: VecDeque<Attempt>,
    /// How many runs in a row never began their load.
    pub(crate) false_starts: u32,
    #[serde(default)]
    pub(crate) overtime: Overtime,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct UnderWay {
    pub machine: String,
    /// `None` for a trial of a shrunk schedule.
    pub attempt: Option<Attempt>,
    /// The index of its part of the search.
    pub part: u32,
    /// Whether any report has listed the run. If not, its order may have been lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_begun: bool,
    /// Whether the run has shown anything that rules out its pass.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_failed: bool,
    /// The [outcomes](Summary::outcomes) for which its files are being saved.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub saving: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub seed: u64,
    /// How many runs of this seed were lost before, and how many starved.
    pub setbacks: u8,
    #[serde(default)]
    pub starvations: u8,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replay: Option<Replay>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_extra: bool,
}

impl Attempt {
    pub fn of(seed: u64) -> Attempt {
        Attempt { seed, setbacks: 0, starvations: 0, replay: None, is_extra: false }
    }
}

/// Identifies a run within its hunt, and displays as the name of its folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunName {
    pub number: u64,
    pub seed: u64,
}

impl fmt::Display for RunName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-seed-{}", self.number, self.seed)
    }
}

/// The combined results of a hunt's runs. Lost, starved and preempted runs add only to their own counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// How many runs had each verdict.
    pub verdicts: BTreeMap<Verdict, u64>,
    /// The same, had the known failures not happened.
    pub verdicts_of_new_failures: BTreeMap<Verdict, u64>,
    /// In the order in which they were counted.
    pub findings: Vec<Finding>,
    /// The signatures that the plan itself lists as known. Each stands for every bug that has it.
    #[serde(default)]
    pub(crate) listed_by_plan: BTreeSet<String>,
    pub leads: Vec<Lead>,
    #[serde(default)]
    pub extra: ExtraRuns,
    /// Why the hunt ended early, and the runs that reached no verdict.
    pub problems: Vec<String>,
    /// The runs that keep their record and logs.
    pub kept: Vec<KeptRun>,
    /// The numbers of those that are only on their own machine.
    #[serde(default)]
    pub unarchived: BTreeSet<u64>,
    /// The result of shrinking each run, by its number.
    pub reductions: BTreeMap<u64, Reduction>,
    /// The kinds of fault that every run but the extra ones left out.
    pub kinds_left_out: BTreeMap<FaultKind, String>,
    pub operations: Counts,
    pub violated_keys: u64,
    pub store_failures: u64,
    /// Of the runs that were not extra.
    pub coverage: Coverage,
    pub lost: u64,
    pub starved: u64,
    pub preempted: u64,
    /// Of the runs that were not extra.
    #[serde(default)]
    pub uncounted: Uncounted,
    /// The seeds that were given up so often that they may be the cause. A pass needs a whole run of each.
    #[serde(default)]
    pub(crate) owed_seeds: BTreeSet<u64>,
    /// The machines that had runs when they were lost or preempted, and have not yet said whether any of those failed.
    #[serde(default)]
    pub unheard: BTreeSet<String>,
    /// The most runs, and the most machines with a run, at any one time.
    pub most_runs: usize,
    pub most_machines: usize,
    /// The same for the runs of the search that were not extra.
    #[serde(default)]
    pub most_own_runs: usize,
    /// Why the latest run was lost or starved.
    pub(crate) last_setback: Option<String>,
    /// The seed of the first run that was given up after it had failed.
    pub(crate) unsaved_failure: Option<u64>,
    /// How many runs passed and confirmed no fix, and the step that the last of them lacked.
    #[serde(default)]
    pub(crate) missed_steps: (u64, String),
    /// How many runs showed the failure that was said to be fixed.
    #[serde(default)]
    pub(crate) recurrences: u64,
    /// Whether a run of the first seed has a verdict. Only that one must inject every kind of fault.
    pub(crate) has_first_run: bool,
    /// How many runs failed, and showed nothing that an earlier one had not.
    pub(crate) repeated_failures: u64,
    /// How many runs had a new failure or a suspicion.
    #[serde(default)]
    pub(crate) failed_runs: u64,
}

/// A distinct failure, as it appeared in the first run to show it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding {
    pub failure: Failure,
    /// From the start of the hunt.
    pub first_seen: Duration,
    pub run: RunName,
    pub vars: Vars,
    /// How it showed in the extra runs, and in the others.
    #[serde(flatten)]
    pub own: Seen,
    #[serde(default)]
    pub extra: Seen,
    #[serde(default)]
    pub engine_of_run: Engine,
    /// The latest run that showed it in a way that neither an earlier run nor the earlier build had.
    #[serde(default)]
    pub unusual_run: Option<RunName>,
}

/// How many runs showed a failure, and how.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub runs: u64,
    #[serde(default)]
    pub sightings: Sightings,
}

impl Finding {
    pub fn runs(&self) -> u64 {
        self.own.runs + self.extra.runs
    }

    pub(crate) fn seen(&self, in_extra_runs: bool) -> &Seen {
        if in_extra_runs { &self.extra } else { &self.own }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptRun {
    pub name: RunName,
    /// The verdict and its reason, if the run is one of the first with that verdict to show no failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<(Verdict, String)>,
}

impl Ledger {
    pub fn runs_under_way(&self) -> usize {
        self.under_way.len()
    }

    /// The number of the latest run that was begun.
    pub fn last_run(&self) -> u64 {
        self.started
    }

    /// The numbers of the latest runs that were lost or preempted.
    pub fn runs_given_up(&self) -> BTreeSet<u64> {
        self.given_up.keys().copied().collect()
    }

    /// What a later hunt compares itself with.
    pub fn as_build(&self, name: &str, engine: Engine, files: Option<String>) -> Build {
        let (figures, jobs) = (self.tally.figures(), self.tally.most_own_runs);
        let pace = self.searched_for.map(|time| Pace { episodes: figures.episodes, time, jobs });
        Build { name: name.to_owned(), engine, files, pace, ..figures }
    }

    /// Whether this ledger lacks anything that an `earlier` read of it had, and that a hunt never takes back.
    pub fn has_forgotten(&self, earlier: &Ledger) -> bool {
        let (now, then) = (&self.tally, &earlier.tally);
        let has = |it: &Finding| now.findings.iter().any(|own| own.failure.signature == it.failure.signature);
        self.started < earlier.started
            || now.runs() < then.runs()
            || now.unsaved_failure < then.unsaved_failure
            || !then.findings.iter().all(has)
            || !now.kept.starts_with(&then.kept)
            || !now.problems.starts_with(&then.problems)
    }
}

impl Tally {
    /// How many runs reached a verdict that counts.
    pub fn runs(&self) -> u64 {
        self.verdicts.values().sum()
    }

    pub(crate) fn note_problem(&mut self, problem: &str) {
        let problem = clip(problem);
        if !self.problems.contains(&problem) && self.problems.len() < MAX_PROBLEMS {
            self.problems.push(problem);
        }
    }

    /// How many of those were not extra.
    pub fn own_runs(&self) -> u64 {
        self.runs() - self.extra.runs()
    }

    /// The runs, the episodes and the failures on each engine.
    pub(crate) fn figures(&self) -> Build {
        let of = |runs, coverage: &Coverage, uncounted, is_extra| {
            let seen = self.findings.iter().map(|it| (it.failure.signature.clone(), it.seen(is_extra)));
            let (failures, sightings) = seen
                .filter(|(_, seen)| seen.runs > 0)
                .map(|(signature, seen)| {
                    ((signature.clone(), seen.runs), (signature, seen.sightings.clone()))
                })
                .unzip();
            Build { runs, episodes: coverage.episodes, uncounted, failures, sightings, ..Build::default() }
        };
        let extra = of(self.extra.runs(), &self.extra.coverage, self.extra.uncounted, true);
        Build {
            had_both_engines: extra.runs > 0 && self.extra.problem.is_none(),
            extra: (extra.runs > 0 || !extra.failures.is_empty()).then(|| Box::new(extra)),
            ..of(self.own_runs(), &self.coverage, self.uncounted, false)
        }
    }

    /// How many counted runs had this [outcome](Summary::outcomes). Once the findings are full, no more are wanted.
    pub(crate) fn runs_with(&self, outcome: &str) -> u64 {
        let of_verdicts = self.verdicts.iter().flat_map(|(verdict, runs)| {
            let extra = self.extra.verdicts.get(verdict).copied().unwrap_or(0);
            [(outcome_of(*verdict, false), runs - extra), (outcome_of(*verdict, true), extra)]
        });
        let mut counts = of_verdicts.chain([(UNFIT.to_owned(), self.extra.unfit.len() as u64)]);
        let of_signature = self.findings.iter().find(|finding| finding.failure.signature == outcome);
        let otherwise = if self.findings.len() < MAX_FINDINGS { 0 } else { RUNS_KEPT_IN_FULL };
        let of_lead = self.leads.iter().find(|lead| lead.outcome() == outcome).map(|lead| lead.runs);
        (counts.find_map(|(it, runs)| (it == outcome).then_some(runs)))
            .or(of_signature.map(Finding::runs))
            .or(of_lead)
            .unwrap_or(otherwise)
    }

    /// The signatures that a run showed in a way that neither the counted runs nor the `base` did on its engine.
    pub(crate) fn unusual_in(&self, summary: &Summary, base: Option<&Build>) -> Vec<String> {
        let base = base.and_then(|base| base.by_engine().nth(summary.is_extra.into()));
        let is_unusual = |(signature, sightings): &(&String, &Sightings)| {
            let finding = self.findings.iter().find(|it| it.failure.signature == **signature);
            let so_far = finding.map(|it| &it.seen(summary.is_extra).sightings);
            let before = base.and_then(|base| base.sightings.get(*signature));
            before.is_some() && sightings.adds_to(&Vec::from_iter(before.into_iter().chain(so_far)))
        };
        summary.sightings.iter().filter(is_unusual).map(|(signature, _)| signature.clone()).collect()
    }

    pub(crate) fn can_keep_more(&self) -> bool {
        self.kept.len() < MAX_KEPT_RUNS
    }

    /// Adds a run's failures, and returns whether the run is now the example of any. Only one that `is_saved` can be.
    pub(crate) fn add_failures(&mut self, run: RunName, summary: &Summary, is_saved: bool) -> bool {
        let mut is_example = false;
        for failure in &summary.failures {
            let example = Finding {
                failure: failure.clone(),
                first_seen: summary.seen,
                run,
                vars: summary.vars.clone(),
                own: Seen::default(),
                extra: Seen::default(),
                engine_of_run: summary.engine,
                unusual_run: None,
            };
            let index = self.findings.iter().position(|same| same.failure.signature == failure.signature);
            let finding = match index {
                Some(index) => &mut self.findings[index],
                None if self.findings.len() < MAX_FINDINGS => {
                    assert!(is_saved, "a finding is counted only once its run is saved");
                    self.findings.push(example.clone());
                    self.findings.last_mut().expect("it was just added")
                }
                None => {
                    self.note_problem(&format!("only the first {MAX_FINDINGS} distinct failures are listed"));
                    continue;
                }
            };
            // Runs do not finish in the order in which they fail.
            if index.is_none() || is_saved && example.first_seen < finding.first_seen {
                let (own, extra) = (take(&mut finding.own), take(&mut finding.extra));
                *finding = Finding { own, extra, unusual_run: finding.unusual_run, ..example };
                is_example = true;
            }
            let seen = if summary.is_extra { &mut finding.extra } else { &mut finding.own };
            seen.runs += 1;
            summary.sightings.get(&failure.signature).into_iter().for_each(|it| seen.sightings.add(it));
        }
        is_example
    }

    /// Adds a run of the search that earns nothing to the measure of the failures' rates.
    pub(crate) fn add_uncounted(&mut self, summary: &Summary) {
        let uncounted = if summary.is_extra { &mut self.extra.uncounted } else { &mut self.uncounted };
        uncounted.add(Uncounted { runs: summary.has_begun_load.into(), episodes: summary.coverage.episodes });
    }

    /// Adds all of a run but its failures.
    pub(crate) fn add_figures(&mut self, summary: Summary) {
        if summary.is_extra {
            *self.extra.verdicts.entry(summary.verdict).or_default() += 1;
            self.extra.coverage.add(summary.coverage);
        } else {
            if self.own_runs() == 0 {
                self.kinds_left_out.clone_from(&summary.kinds_left_out);
            }
            self.kinds_left_out.retain(|kind, _| summary.kinds_left_out.contains_key(kind));
            self.coverage.add(summary.coverage);
        }
        *self.verdicts.entry(summary.verdict).or_default() += 1;
        *self.verdicts_of_new_failures.entry(summary.verdict_of_new_failures).or_default() += 1;
        for Failure { verdict, count, .. } in summary.failures {
            *if verdict == Verdict::Violation {
                &mut self.violated_keys
            } else {
                &mut self.store_failures
            } += count;
        }
        self.operations += summary.operations;
    }
}
