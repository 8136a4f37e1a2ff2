//! The combined results of a hunt's runs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use history::count;
use plan::{FaultKind, Vars};
use report::summary::{Batch, Member};
use schemars::JsonSchema;
use serde::Serialize;
use tracing::warn;
use verdict::{Failure, RunResult, Verdict};

use crate::folder::note_not_run;
use crate::shrink::Shrunk;
use crate::summary::{self, row};

const FILE: &str = "hunt.json";
/// What the summaries and the index call the runs that a hunt did not make, if it ended early.
pub const THE_REST: &str = "the rest of the hunt";
/// For each signature, and each other verdict, this many runs keep their record and logs.
const RUNS_KEPT_IN_FULL: u64 = 3;

/// The result of a hunt.
#[derive(Clone, Serialize, JsonSchema)]
pub struct Hunt {
    /// The worst of the runs' verdicts. At best `invalid` if there are `problems`.
    verdict: Verdict,
    /// How many runs reached a verdict.
    runs: u64,
    /// How many runs had each verdict.
    verdicts: BTreeMap<Verdict, u64>,
    /// The distinct failures, the earliest first.
    findings: Vec<Finding>,
    /// Why the hunt ended early, and the runs that reached no verdict.
    problems: Vec<String>,
    /// The kinds of fault that every run left out, each with a reason.
    kinds_left_out: BTreeMap<FaultKind, String>,
    jobs: usize,
    seconds: f64,
    operations: u64,
    /// The number of confirmed faults in all the runs.
    faults: u64,
}

/// A distinct failure, as it appeared in the first run to show it.
#[derive(Clone, Serialize, JsonSchema)]
pub struct Finding {
    #[serde(flatten)]
    failure: Failure,
    /// Seconds from the start of the hunt until the failure first showed.
    first_seen_s: f64,
    /// The folder of the first run that showed it.
    run: PathBuf,
    seed: u64,
    vars: Vars,
    /// How many runs showed it.
    runs: u64,
    /// With `--shrink`, the result of shrinking that first run.
    shrunk: Option<Shrunk>,
}

pub struct Findings {
    hunt: Hunt,
    members: Vec<Member>,
}

/// What one more run has added.
pub struct News {
    /// Lines to print at once.
    pub lines: Vec<String>,
    /// Whether few earlier runs had this run's outcome, or it is now the earliest run of a finding.
    pub is_among_the_first: bool,
}

impl Findings {
    pub fn new(jobs: usize) -> Findings {
        let (runs, verdicts, findings, problems, seconds, operations, faults) = Default::default();
        let hunt = Hunt {
            verdict: Verdict::Invalid,
            runs,
            verdicts,
            findings,
            problems,
            kinds_left_out: BTreeMap::new(),
            jobs,
            seconds,
            operations,
            faults,
        };
        Findings { hunt, members: Vec::new() }
    }

    /// Adds a run that showed its first failure, if it had any, `seen` after the hunt began.
    pub fn add(&mut self, folder: &Path, result: RunResult, seen: Duration) -> News {
        let (hunt, verdict) = (&mut self.hunt, result.run_verdict.verdict());
        hunt.runs += 1;
        hunt.operations += result.run_verdict.operations();
        hunt.faults += result.faults.iter().filter(|fault| fault.confirmed).count() as u64;
        let alike = hunt.verdicts.entry(verdict).or_default();
        *alike += 1;
        let mut news = News { lines: Vec::new(), is_among_the_first: *alike <= RUNS_KEPT_IN_FULL };
        if let Some(reason) = result.run_verdict.reasons().first()
            && result.failures.is_empty()
            && news.is_among_the_first
        {
            news.lines.push(format!("{verdict}: {}; see {}", reason.why, folder.display()));
        }
        for failure in &result.failures {
            let (run, seed, vars) = (folder.to_owned(), result.run.seed, result.run.vars.clone());
            let first_seen_s = seen.as_secs_f64();
            hunt.add(
                Finding { failure: failure.clone(), first_seen_s, run, seed, vars, runs: 1, shrunk: None },
                &mut news,
            );
        }
        let variant = format!("#{}", hunt.runs);
        self.members.push(Member { variant, folder: folder.to_owned(), result });
        news
    }

    pub fn note_problem(&mut self, problem: String) {
        if !self.hunt.problems.contains(&problem) {
            self.hunt.problems.push(problem);
        }
    }

    pub fn end(&mut self, elapsed: Duration) {
        let cut_short = self.is_cut_short().then_some(Verdict::Invalid);
        self.hunt.kinds_left_out = self.batch().kinds_left_out().clone();
        let hunt = &mut self.hunt;
        hunt.verdict = hunt.verdicts.keys().copied().chain(cut_short).min().unwrap_or(Verdict::Invalid);
        hunt.findings.sort_by(|a, b| a.first_seen_s.total_cmp(&b.first_seen_s));
        hunt.seconds = elapsed.as_secs_f64();
    }

    /// The runs that were the first to show some failure that is not known, each with those failures' signatures.
    pub fn runs_with_new_failures(&self) -> Vec<(PathBuf, Vec<String>)> {
        let new: Vec<_> =
            self.hunt.findings.iter().filter(|finding| finding.failure.known.is_none()).collect();
        let signature = |finding: &&Finding| finding.failure.signature.clone();
        let by_run = new.chunk_by(|a, b| a.run == b.run);
        by_run.map(|same| (same[0].run.clone(), same.iter().map(signature).collect())).collect()
    }

    /// Gives the result to the findings that `run` was shrunk for.
    pub fn add_shrunk(&mut self, run: &Path, shrunk: &Shrunk) {
        for finding in &mut self.hunt.findings {
            if finding.run == run && shrunk.signatures.contains(&finding.failure.signature) {
                finding.shrunk = Some(shrunk.clone());
            }
        }
    }

    /// Of the runs so far, the share that failed and were not the first to show any of their failures.
    pub fn share_of_repeats(&self) -> f64 {
        let is_first =
            |member: &Member| self.hunt.findings.iter().any(|finding| finding.run == member.folder);
        let repeats =
            self.members.iter().filter(|member| !member.result.failures.is_empty() && !is_first(member));
        repeats.count() as f64 / self.members.len().max(1) as f64
    }

    pub fn has_runs(&self) -> bool {
        self.hunt.runs > 0
    }

    pub fn is_cut_short(&self) -> bool {
        !self.hunt.problems.is_empty()
    }

    pub fn first_problem(&self) -> Option<&str> {
        self.hunt.problems.first().map(String::as_str)
    }

    fn batch(&self) -> Batch {
        Batch::new(
            self.members.clone(),
            self.first_problem().map(|_| THE_REST.to_owned()).into_iter().collect(),
        )
    }

    pub fn results(&self) -> Vec<&RunResult> {
        self.members.iter().map(|member| &member.result).collect()
    }

    /// The operation counts of the finished runs.
    pub fn counts(&self) -> driver::Counts {
        let mut counts = driver::Counts { issued: self.hunt.operations, ..Default::default() };
        for load in self.members.iter().map(|member| &member.result.load) {
            counts += driver::Counts {
                ok: load.ok,
                failed: load.failed,
                unknown: load.unknown,
                ..Default::default()
            };
        }
        counts
    }

    pub fn so_far(&self) -> String {
        format!("{} · {}", count(self.hunt.findings.len() as u64, "distinct failure"), self.hunt.tally())
    }

    /// Writes the hunt's result, its CI summaries and an index of its runs. A failure here does not change
    /// the verdict.
    pub fn save(&self, plan: &str, folder: &Path) -> Hunt {
        note_not_run(folder, self.is_cut_short().then_some(THE_REST).as_slice());
        let save = || {
            verdict::write_derived(folder, FILE, &(serde_json::to_string_pretty(&self.hunt)? + "\n"))?;
            self.batch().save(plan, folder)?;
            self.has_runs().then(|| report::html::write_index(folder)).transpose()
        };
        if let Err(error) = save() {
            warn!("{error:#}");
        }
        self.hunt.clone()
    }
}

impl Hunt {
    fn add(&mut self, found: Finding, news: &mut News) {
        let same = self.findings.iter_mut().find(|same| same.failure.signature == found.failure.signature);
        let Some(same) = same else {
            let (label, seconds) = (found.failure.label(), found.first_seen_s);
            news.lines.push(format!("found {label} after {seconds:.1} s, in {}", found.run.display()));
            news.is_among_the_first = true;
            return self.findings.push(found);
        };
        // Runs do not finish in the order in which they fail.
        let is_earlier = found.first_seen_s < same.first_seen_s;
        same.runs += 1;
        news.is_among_the_first |= is_earlier || same.runs <= RUNS_KEPT_IN_FULL;
        if is_earlier {
            *same = Finding { runs: same.runs, ..found };
        }
    }

    /// As in "12 finished: 2 violation, 10 pass".
    fn tally(&self) -> String {
        let each = self.verdicts.iter().map(|(verdict, runs)| format!("{runs} {verdict}"));
        each.reduce(|list, next| list + ", " + &next)
            .map_or("none finished".to_owned(), |each| format!("{} finished: {each}", self.runs))
    }

    pub fn render(&self, folder: &Path) -> String {
        let color = summary::color(self.verdict);
        let tried = format!("{} and {}", count(self.operations, "operation"), count(self.faults, "fault"));
        let mut lines = vec![
            format!("{color}{}{color:#}", self.verdict.to_string().to_uppercase()),
            row("runs", &self.tally()),
            row("tried", &format!("{tried} in {:.0} s", self.seconds)),
        ];
        lines.extend(self.problems.iter().map(|problem| row("invalid", problem)));
        lines.extend(summary::left_out_row(&self.kinds_left_out));
        lines.push(row("folder", &folder.display().to_string()));
        for Finding { failure, first_seen_s, run, runs, shrunk, .. } in &self.findings {
            lines.extend([
                format!("\n{}", failure.label()),
                row("seen", &format!("in {}, first after {first_seen_s:.1} s", count(*runs, "run"))),
                row("example", &failure.example.replace(char::is_control, " ")),
                row("run", &run.display().to_string()),
            ]);
            lines.extend(shrunk.iter().map(|shrunk| row("shrunk", &shrunk.describe())));
            lines.extend(
                shrunk
                    .iter()
                    .flat_map(|shrunk| &shrunk.plan)
                    .map(|plan| row("plan", &plan.display().to_string())),
            );
            lines.extend(shrunk.iter().flat_map(Shrunk::other_failure_rows));
        }
        lines.join("\n") + "\n"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_summary_lists_a_failure_that_only_shrinking_found() {
        let (signature, example) = ("register/stale-read".into(), String::new());
        let failure = Failure { signature, example, verdict: Verdict::Violation, known: None, count: 1 };
        let (first_seen_s, run, seed, vars, runs) = Default::default();
        let shrunk = Some(Shrunk::with_other_failure("register/lost-write"));
        let mut hunt = Findings::new(1).hunt;
        hunt.findings.push(Finding { failure, first_seen_s, run, seed, vars, runs, shrunk });
        let summary = hunt.render(Path::new("hunt"));
        assert!(summary.contains("register/lost-write, in shrunk.other-7"), "{summary}");
    }
}
