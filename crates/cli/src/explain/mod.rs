//! `faultline explain`: finds by experiment which faults a simulated failure needed, and when it became certain.
//!
//! [`Study`](shrink::Study) chooses the experiments, and `subject` says how each differs from the run. This makes them, and adds what they
//! have shown to the run's report.

mod explained;
mod subject;

use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use history::count;
use plan::{ByteSize, Engine};
use results::experiments::{self, Experiments};
use shrink::Branch;
use simulated_run::{Experiment, Inputs};
use tokio::time::Instant;
use verdict::{RunDir, Verdict};

use self::subject::Subject;
use crate::exit::usage;
use crate::flags;
use crate::folder::add_report;
use crate::output::Output;
use crate::run::{Event, Finished, Group, runs_at_once};
use crate::shrink::{Seen, TimeLimit, shows_any};
use crate::status_line::{StatusLine, clock};

pub use self::explained::Explained;

/// After so many experiments that were no evidence, the rest would not be either.
const MAX_SPOILED: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of a simulated run that had a violation or a store failure. Each experiment repeats its start, so a shrunk
    /// plan's run allows the most.
    run: PathBuf,

    /// The time limit for the experiments [default: 55s with 8 jobs or more, and longer in proportion with fewer].
    #[arg(long = "for", value_name = "TIME", value_parser = flags::duration)]
    time: Option<Duration>,

    /// How many runs go on at once [default: one for each core].
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,

    /// Study only this one of the run's failures [default: any that has the verdict of its first new one].
    #[arg(long, value_name = "SIGNATURE")]
    signature: Option<String>,
}

pub struct Request<'a> {
    pub run: &'a Path,
    /// As [`shrink::Request::signatures`](crate::shrink::Request::signatures).
    pub signatures: &'a [String],
    pub jobs: usize,
}

pub fn run(Arguments { run, time, jobs, signature }: Arguments, output: Output) -> Result<ExitCode> {
    let jobs = jobs.map_or_else(|| runs_at_once(Engine::Simulated), |jobs| Ok(jobs.get()))?;
    let mut limit = TimeLimit::new(time, Engine::Simulated, jobs);
    let request = Request { run: &run, signatures: signature.as_slice(), jobs };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let explained = runtime.block_on(explain(request, &mut limit, &mut StatusLine::new()))?;
    output.print(&explained, || explained.render())?;
    Ok(ExitCode::from(if explained.has_finding() { 0 } else { Verdict::Unknown.exit_code() }))
}

pub async fn explain(
    request: Request<'_>,
    limit: &mut TimeLimit,
    line: &mut StatusLine,
) -> Result<Explained> {
    let subject = Subject::read(request.run, request.signatures)?;
    let within = request.run.join(simulated_run::FOLDER);
    let scratch = tempfile::Builder::new().prefix(".experiments-").tempdir_in(&within).map_err(|error| {
        usage(format!("can't write in {} ({error}); copy the run's folder elsewhere", within.display()))
    })?;
    let (began, cpu_before) = (Instant::now(), limit.cpu_seconds().unwrap_or_default());
    let mut bench = Bench {
        seen: Seen::in_run(&subject.result, &subject.signatures),
        subject,
        group: Group::with_jobs(None, request.jobs)?,
        scratch: scratch.path(),
        limit,
        started: 0,
        explained: Explained::default(),
    };
    let control_took = bench.make_control(line).await?;
    let found = bench.study(control_took, line).await?;
    let Bench { subject, limit, explained, .. } = bench;
    let cpu_s = limit.cpu_seconds().unwrap_or_default() - cpu_before;
    let mut experiments = Experiments {
        trace: subject.result.trace.clone().unwrap_or_default(),
        signatures: subject.signatures.clone(),
        shown: subject.shown,
        ..found
    };
    if !explained.interrupted {
        line.show("explaining · replaying the moments that mattered".into());
        experiments.windows = subject.windows(&experiments).await;
    }
    verdict::write_derived(request.run, experiments::FILE, &serde_json::to_string(&experiments)?)?;
    let (report, seconds) = (add_report(request.run), began.elapsed().as_secs_f64());
    Ok(Explained { report, seconds, cpu_s, ..explained }.with(&experiments, subject.start))
}

struct Begun {
    /// The control has none.
    branch: Option<Branch>,
    experiment: Experiment,
    at: Instant,
}

/// The experiments on one run.
struct Bench<'a> {
    subject: Subject,
    group: Group<Begun>,
    scratch: &'a Path,
    limit: &'a mut TimeLimit,
    started: u64,
    seen: Seen,
    explained: Explained,
}

impl Bench<'_> {
    /// Repeats the run until it has failed. If that does not give the failure, no other experiment would mean anything.
    /// Returns how long it took.
    async fn make_control(&mut self, line: &mut StatusLine) -> Result<Duration> {
        self.start(None, self.subject.control());
        let Finished { tag: control, folder, result, .. } = loop {
            match self.group.next().await {
                Event::Finished(run) => break *run,
                Event::Interrupted => return Err(usage("interrupted before the first experiment")),
                Event::Tick => line.show("explaining · replaying the run".into()),
            }
        };
        let (result, run_dir) = (result?, RunDir::at(folder));
        let took = self.limit.note(control.at, &result);
        if !control.experiment.kept_to(&self.subject.run_dir, &run_dir)? {
            return Err(usage("that run does not replay exactly; `faultline replay` says what has changed"));
        }
        self.subject.adopt(&run_dir, &result)?;
        self.seen.add(&self.subject.signatures);
        Ok(took)
    }

    async fn study(&mut self, control_took: Duration, line: &mut StatusLine) -> Result<Experiments> {
        let (mut study, mut spoiled) = (self.subject.study(), 0);
        loop {
            // Runs that fail end sooner, so none is cut off at the time limit, and none begins that might outlast it.
            // The replays of the turning points follow, and take as long again.
            let is_late = self.limit.left() < 2 * control_took;
            let is_over = is_late || self.explained.interrupted || spoiled >= MAX_SPOILED;
            while !is_over
                && self.group.has_room()
                && let Some(branch) = study.propose()
            {
                self.start(Some(branch), self.subject.experiment(branch));
            }
            if self.group.is_idle() {
                self.explained.is_complete = study.propose().is_none();
                return Ok(study.experiments());
            }
            match self.group.next().await {
                Event::Finished(run) => {
                    let (branch, has_failed) =
                        (run.tag.branch.expect("the control is over"), self.judge(*run)?);
                    spoiled += usize::from(has_failed.is_none());
                    study.observe(branch, has_failed);
                }
                Event::Interrupted => self.explained.interrupted = true,
                Event::Tick => {
                    let (elapsed, begun) = (clock(self.limit.spent()), count(self.started, "experiment"));
                    line.show(format!("explaining · {elapsed} of {} · {begun}", clock(self.limit.time)));
                }
            }
        }
    }

    fn start(&mut self, branch: Option<Branch>, experiment: Experiment) {
        self.started += 1;
        let (pinned, folder) = (self.subject.pinned.clone(), self.scratch.join(self.started.to_string()));
        let mut inputs = Inputs {
            experiment: Some(experiment.clone()),
            cancelled_at: None,
            time_limits_reached: None,
            ..pinned.inputs.clone()
        };
        inputs.plan.tester.keep_disks = ByteSize(0);
        self.group.start_pinned(pinned, inputs, folder, Begun { branch, experiment, at: Instant::now() });
    }

    /// Whether the run showed the failure. `None` if it was cut short, or parted from the original before its moment.
    fn judge(&mut self, run: Finished<Begun>) -> Result<Option<bool>> {
        let (Finished { tag: Begun { experiment, at, .. }, folder, result, was_cancelled, .. }, subject) =
            (run, &self.subject);
        let (Ok(result), run_dir) = (result, RunDir::at(&folder)) else { return Ok(None) };
        self.limit.note(at, &result);
        let has_ended = !was_cancelled && run_dir.facts()?.simulation.is_some_and(|it| it.failure.is_none());
        let counts = has_ended && experiment.kept_to(&subject.run_dir, &run_dir)?;
        let has_failed = counts.then(|| shows_any(&result, &subject.signatures));
        let kept = self.scratch.with_file_name(format!("other-{}", result.run.id));
        self.explained.other_failures.extend(self.seen.keep_if_new(&folder, &result, &kept)?);
        tokio::task::spawn_blocking(|| fs::remove_dir_all(folder));
        Ok(has_failed)
    }
}
