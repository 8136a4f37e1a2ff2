//! A hunt's progress on stderr and in its metrics. It is drawn from the ledger, so it shows nothing that was not counted.

use std::time::Duration;

use history::{count, thousands};
use hunt::{Ledger, RunName, Tally};
use results::{Phase, Status};
use verdict::Verdict;

use crate::run::{Metrics, add_failures};
use crate::status_line::{StatusLine, clock};

pub struct Progress {
    plan: String,
    time: Duration,
    pub line: StatusLine,
    metrics: Option<Metrics>,
    /// How many of the tally's findings and kept runs have been announced.
    findings: usize,
    kept: usize,
    /// The same for the replays of each lead.
    replays: Vec<u64>,
    has_told_of_simulation: bool,
}

impl Progress {
    pub fn new(plan: &str, time: Duration, metrics: Option<Metrics>) -> Progress {
        let (findings, kept, replays, has_told_of_simulation) = Default::default();
        Progress {
            plan: plan.to_owned(),
            time,
            line: StatusLine::new(),
            metrics,
            findings,
            kept,
            replays,
            has_told_of_simulation,
        }
    }

    /// `running` has the statuses of the runs on this machine, and `place` says where a kept run is.
    pub fn show(
        &mut self,
        ledger: &Ledger,
        elapsed: Duration,
        running: Vec<Status>,
        place: impl Fn(RunName) -> String,
    ) {
        let tally @ Tally { violated_keys, store_failures, .. } = &ledger.tally;
        let has_failed = tally.verdicts.keys().any(|verdict| *verdict != Verdict::Pass);
        let mut total = Status {
            phase: Phase::Loading,
            elapsed,
            counts: tally.operations,
            violated_keys: *violated_keys,
            store_failures: *store_failures,
            cannot_pass: tally.problems.first().cloned().or(has_failed.then(|| describe_runs(tally))),
            ..Status::default()
        };
        for status in running {
            add_failures(&mut total, &status);
            total.counts += status.counts;
            total.faults_in_force.extend(status.faults_in_force);
        }
        // Whoever reads of a finding must also see it in the metrics.
        self.metrics.iter().for_each(|metrics| metrics.show(&self.plan, &total));

        if let Some(why) = tally.extra.problem.as_ref().filter(|_| !self.has_told_of_simulation) {
            self.line.say(&format!("making only real runs: {why}"));
            self.has_told_of_simulation = true;
        }
        for finding in tally.findings.iter().skip(self.findings) {
            let (label, seconds) = (finding.failure.label(), finding.first_seen.as_secs_f64());
            self.line.say(&format!("found {label} after {seconds:.1} s, in {}", place(finding.run)));
        }
        self.replays.resize(tally.leads.len(), 0);
        for (lead, told) in tally.leads.iter().zip(&mut self.replays) {
            if std::mem::replace(told, lead.replays) < lead.replays {
                let outcome = if tally.has_reproduced(lead) { "recurred" } else { "has not recurred" };
                self.line.say(&format!(
                    "replayed {} on the real engine, where it {outcome}",
                    lead.failure.signature
                ));
            }
        }
        for run in tally.kept.iter().skip(self.kept) {
            run.shortfall.iter().for_each(|(verdict, why)| {
                self.line.say(&format!("{verdict}: {why}; see {}", place(run.name)))
            });
        }
        (self.findings, self.kept) = (tally.findings.len(), tally.kept.len());
        let parts = [
            match ledger.searched_for {
                None => format!("hunting · {} of {}", clock(elapsed), clock(self.time)),
                Some(search) => format!("shrinking · {}", clock(elapsed.saturating_sub(search))),
            },
            // A narrow terminal cuts off the end of the line, so the least important parts come last.
            count(tally.findings.len() as u64, "distinct failure"),
            describe_runs(tally),
            format!("{} under way", count(ledger.runs_under_way() as u64, "run")),
            count(tally.coverage.episodes, "episode")
                + &match tally.extra.coverage.episodes {
                    0 => String::new(),
                    simulated => format!(", and {} simulated", thousands(simulated)),
                },
            count(total.counts.issued, "operation"),
        ];
        if !ledger.is_over {
            self.line.show(parts.join(" · "));
        }
    }
}

/// As in "12 finished: 2 violation, 10 pass".
pub fn describe_runs(tally: &Tally) -> String {
    let each = tally.verdicts.iter().map(|(verdict, runs)| format!("{runs} {verdict}"));
    each.reduce(|list, next| list + ", " + &next)
        .map_or("none finished".to_owned(), |each| format!("{} finished: {each}", tally.runs()))
}
