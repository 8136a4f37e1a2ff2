//! The failed run on which experiments are made, and how each of them differs from it.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use history::{Interval, Time};
use nemesis::{Alteration, Turns};
use results::experiments::{Change, Experiments, Window};
use results::journal::{Episode, Injection, Journal};
use shrink::{Branch, Study, Suspect};
use simulated_run::{Experiment, Pinned};
use tracing::warn;
use verdict::{RunDir, RunResult};

use crate::exit::usage;
use crate::replay::timeline;
use crate::run::simulated;
use crate::shrink::{read_ended, shows_any, signatures};

/// An experiment's load goes on for this long after the time of the failure, and for a tenth of the time since it parted from
/// the run, since its faults may come that much later.
const MARGIN: Duration = Duration::from_secs(1);
/// How much of the run is drawn before and after a turning point, and the most entries.
const AROUND: Duration = Duration::from_millis(20);
const MAX_ENTRIES: usize = 120;

pub(super) struct Subject {
    pub run_dir: RunDir,
    pub result: RunResult,
    pub pinned: Pinned,
    pub signatures: Vec<String>,
    /// When the load began, and when the failure had shown.
    pub start: Time,
    pub shown: Time,
    /// Only the episodes that had begun by then.
    journal: Journal,
    /// The turns of those, once the control has told them.
    turns: Turns,
}

impl Subject {
    pub fn read(folder: &Path, chosen: &[String]) -> Result<Subject> {
        let (run_dir, facts, result) = read_ended(folder)?;
        if result.trace.is_none() {
            return Err(usage(
                "experiments need a simulated run that has ended; `faultline shrink RUN --engine simulated` looks for one",
            ));
        }
        let signatures = signatures(&facts, &result, chosen)?;
        let pinned = simulated::load_pinned(&run_dir)?;
        let times = result.load.start.zip(shrink::time_of_failure(&facts, &result, &signatures));
        let (start, shown) =
            times.context("that run failed before its load began; use `faultline replay`").map_err(usage)?;
        if pinned.inputs.experiment.is_some() {
            return Err(usage("that run is itself an experiment; shrink it first"));
        }
        let mut journal = facts.journal;
        journal.episodes.retain(|episode| episode.began.0 <= shown.0);
        Ok(Subject { run_dir, result, pinned, signatures, start, shown, journal, turns: Turns::new() })
    }

    /// The run as it was until it had failed.
    pub fn control(&self) -> Experiment {
        self.experiment(Branch { from: self.shown, has_new_seed: false, without: None })
    }

    /// Takes the turns of the `control`, and any other name that the failure has in a run that ends so early.
    pub fn adopt(&mut self, control: &RunDir, result: &RunResult) -> Result<()> {
        let wanted = self.result.run_verdict.all_violations();
        let wanted = wanted.filter(|it| self.signatures.contains(&self.result.signature_of_anomaly(it.kind)));
        let keys: BTreeSet<&String> = wanted.map(|violation| &violation.key).collect();
        for same in result.run_verdict.all_violations().filter(|violation| keys.contains(&violation.key)) {
            let signature = result.signature_of_anomaly(same.kind);
            self.signatures.extend((!self.signatures.contains(&signature)).then_some(signature));
        }
        if !shows_any(result, &self.signatures) {
            return Err(usage(
                "the failure does not show if the load ends soon after it; shrink the run first",
            ));
        }
        self.turns = simulated_run::turns_taken(control)?;
        self.turns.retain(|turn, _| self.journal.episodes.iter().any(|episode| episode.turn == *turn));
        Ok(())
    }

    /// It goes on from any earlier experiments on the same failure.
    pub fn study(&self) -> Study {
        let suspect = |(step, injection): ((usize, usize), &Injection)| {
            let from = injection.begun.filter(|begun| begun.0 <= self.shown.0)?;
            let until = injection.window.map_or(from, |window| window.until);
            Some(Suspect { step, description: injection.to_string(), during: Interval { from, until } })
        };
        let mut study = Study::new(
            Interval { from: self.start, until: self.shown },
            self.steps().filter_map(suspect).collect(),
        );
        let earlier =
            self.result.trace.as_ref().and_then(|trace| Experiments::saved_in(self.run_dir.folder(), trace));
        let is_alike =
            |earlier: &Experiments| earlier.signatures == self.signatures && earlier.shown == self.shown;
        earlier.filter(is_alike).inspect(|earlier| study.resume(earlier));
        study
    }

    pub fn experiment(&self, Branch { from, has_new_seed, without }: Branch) -> Experiment {
        // A later fault could bring the failure about a second time.
        let is_later =
            |it: &Injection| it.begun.map_or(it.injected.is_none(), |begun| begun.0 > self.shown.0);
        let later = self.steps().filter(|(_, injection)| is_later(injection)).map(|(step, _)| step);
        let load_ends = self.shown + MARGIN + self.shown.since(from) / 10;
        let faults = Alteration {
            from,
            turns: self.turns.clone(),
            left_out: later.chain(without).collect(),
            load_ends,
        };
        Experiment { faults, seed: has_new_seed.then(rand::random) }
    }

    /// Replays the run up to each of its turning points. One that can't be replayed is left out.
    pub async fn windows(&self, experiments: &Experiments) -> Vec<Window> {
        let window = async |(change, during): (Change, Interval)| {
            let shown = Time(during.from.0 - AROUND.as_nanos() as i64)..during.until + AROUND;
            let entries = timeline(&self.pinned, self.pinned.inputs.clone(), shown).await;
            let mut entries =
                entries.inspect_err(|error| warn!("the run's messages are not drawn: {error:#}")).ok()?;
            let middle = during.from.0.midpoint(during.until.0);
            entries.sort_by_key(|entry| entry.at.0.abs_diff(middle));
            entries.truncate(MAX_ENTRIES);
            entries.sort_by_key(|entry| entry.at.0);
            Some(Window { change, during, entries })
        };
        join_all(experiments.turning_points().into_iter().map(window)).await.into_iter().flatten().collect()
    }

    fn steps(&self) -> impl Iterator<Item = ((usize, usize), &Injection)> {
        fn of_episode(
            (number, episode): (usize, &Episode),
        ) -> impl Iterator<Item = ((usize, usize), &Injection)> {
            episode.faults.iter().enumerate().map(move |(step, injection)| ((number, step), injection))
        }
        self.journal.episodes.iter().enumerate().flat_map(of_episode)
    }
}
