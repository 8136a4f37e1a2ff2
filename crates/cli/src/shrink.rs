//! `faultline shrink`: from a failed run to a small plan that fails the same way.
//!
//! The crate `shrink` chooses the runs. This makes them, and keeps the best plan so far on disk.

pub mod in_hunt;
pub mod plan_file;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use controller::OnFailure;
use history::count;
use plan::{Engine, Overrides, Plan};
use record::Record;
use schemars::JsonSchema;
use serde::Serialize;
use shrink::{Best, Origin, Search, Trial, is_reproduced};
use tokio::time::Instant;
use verdict::{Failure, RunDir, RunResult, Verdict};

use self::plan_file::{HEADER, Heading};
use crate::claim::require_utf8;
use crate::exit::usage;
use crate::flags::{self, EngineFlag, ModeFlags};
use crate::folder::publish;
use crate::output::{Output, say};
use crate::run::{Event, Finished, Fleet, Group};
use crate::status_line::{StatusLine, clock};
use crate::summary::row;

const DEFAULT_FILE: &str = "shrunk.toml";

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of a run that had a violation or a store failure.
    run: PathBuf,

    /// Where to write the plan. Only an earlier shrunk plan is replaced [default: shrunk.toml, in the run's folder].
    #[arg(long, value_name = "PLAN")]
    out: Option<PathBuf>,

    /// The time limit for shrinking.
    #[arg(long = "for", value_name = "TIME", default_value = "10m", value_parser = flags::duration)]
    time: Duration,

    /// How many runs go on at once [default: one for every two cores, for each core in simulation, or as many as the fleet has room for].
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,

    /// Accept only this one of the run's failures [default: any that has the verdict of its first new one].
    #[arg(long, value_name = "SIGNATURE")]
    signature: Option<String>,

    #[command(flatten)]
    engine: EngineFlag,

    #[command(flatten)]
    mode: ModeFlags,
}

/// The run to shrink, and the resources to use.
pub struct Request<'a> {
    pub run: &'a Path,
    pub out: Option<&'a Path>,
    /// The run's failures to choose among. If there are none, its new ones, or else all.
    pub signatures: &'a [String],
    pub time: Duration,
    pub jobs: Option<NonZero<usize>>,
    pub fleet: Option<Fleet>,
    /// `None` for that of the run.
    pub engine: Option<Engine>,
}

/// The result of shrinking.
#[derive(Clone, Default, Serialize, JsonSchema)]
pub struct Shrunk {
    /// The failures that counted as the same.
    pub signatures: Vec<String>,
    /// Where the plan was written. `null` if no plan failed again, after the run that first showed it to fail.
    pub plan: Option<PathBuf>,
    /// How many steps that plan has, or else the original run had.
    steps: usize,
    original_steps: usize,
    /// The kinds of fault in that plan.
    kinds: Vec<String>,
    /// How many of `tries` runs of that plan failed in the same way.
    reproduced: usize,
    /// How many runs of that plan were counted or, if there is no plan, how many runs were made.
    tries: usize,
    /// Whether those were fresh runs. If none had finished, they are the runs that found the plan, which overstate how
    /// often it fails.
    fresh: bool,
    /// The folder of the last failed run of the smallest plan that failed at all.
    run: Option<PathBuf>,
    /// New failures that the original run did not have, each with the first run that showed it.
    other_failures: Vec<OtherFailure>,
    /// The total number of runs.
    runs: usize,
    seconds: f64,
    pub interrupted: bool,
}

/// A failure that turned up while another was being shrunk.
#[derive(Clone, Serialize, JsonSchema)]
struct OtherFailure {
    signature: String,
    /// The folder of a run that showed it.
    run: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode> {
    let Arguments { run, out, time, jobs, signature, engine, mode } = &arguments;
    let (out, signatures, fleet) = (out.as_deref(), signature.as_slice(), mode.access()?);
    let request = Request { run, out, signatures, time: *time, jobs: *jobs, fleet, engine: engine.engine };
    let shrunk =
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(shrink(request))?;
    output.print(&shrunk, || shrunk.render())?;
    Ok(if shrunk.plan.is_some() { ExitCode::SUCCESS } else { ExitCode::from(Verdict::Unknown.exit_code()) })
}

pub async fn shrink(request: Request<'_>) -> Result<Shrunk> {
    history::require_plain_files(request.run).map_err(usage)?;
    let original = RunDir::at(request.run);
    let unreadable = |error| usage(format!("{error:#}; give the folder of a run that has ended"));
    let (facts, result) = (original.facts().map_err(unreadable)?, original.result().map_err(unreadable)?);
    let signatures = signatures(&result, request.signatures)?;
    let text = original.plan_text().map_err(unreadable)?;
    let overrides = Overrides { engine: request.engine, ..Overrides::default() };
    let plan = Plan::load_text(&text, &original.plan(), &overrides).map_err(usage)?;

    let out = request.out.map_or_else(|| request.run.join(DEFAULT_FILE), Path::to_owned);
    require_utf8(&out)?;
    require_replaceable(&out)?;
    let folder = std::path::absolute(&out)?.with_file_name("");
    let scratch = std::fs::create_dir_all(&folder)
        .and_then(|()| tempfile::Builder::new().prefix(".shrink-").tempdir_in(&folder))
        .map_err(|error| {
            usage(format!("can't write in {} ({error}); give --out another path", folder.display()))
        })?;
    let group = Group::new(request.fleet, request.jobs, &plan).await?;
    let (original_steps, jobs) = (result.faults.len(), count(group.jobs() as u64, "run"));
    say!(
        "shrinking {} for {}, with {jobs} at once",
        count(original_steps as u64, "step"),
        signatures.join(" or ")
    );

    let on_failure =
        if has_other_known_failure(&result, &signatures) { OnFailure::Continue } else { OnFailure::ReadBack };
    let record = Record::in_run_folder(request.run).ok();
    let (engine, origin) = (plan.engine, Origin::of(&facts, &result, &signatures, record.as_ref()));
    let search = Search::new(plan, origin, engine.load_within(request.time));
    let shrunk = Shrunk { signatures, original_steps, ..Shrunk::default() }.without_plan();
    let seen =
        result.failures.iter().map(|failure| &failure.signature).chain(&shrunk.signatures).cloned().collect();
    let (began, line) = (Instant::now(), StatusLine::new());
    let (time, scratch) = (request.time, scratch.path());
    Shrinker {
        search,
        engine,
        group,
        on_failure,
        shrunk,
        out: &out,
        scratch,
        began,
        time,
        example: None,
        seen,
        line,
    }
    .run()
    .await
}

/// A trial that ended at such a failure might never come to the one that is wanted.
fn has_other_known_failure(result: &RunResult, wanted: &[String]) -> bool {
    result.failures.iter().any(|failure| failure.known.is_some() && !wanted.contains(&failure.signature))
}

fn kinds_of(plan: &Plan) -> Vec<String> {
    plan.faults.planned_kinds().iter().map(|kind| kind.name().to_owned()).collect()
}

fn require_replaceable(out: &Path) -> Result<()> {
    let mut start = [0; HEADER.len()];
    let mut is_shrunk_plan = || {
        File::open(out).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == HEADER.as_bytes()
    };
    match out.symlink_metadata().is_ok_and(|found| !found.is_file() || !is_shrunk_plan()) {
        true => Err(usage(format!(
            "{} is there already, and is no shrunk plan; give --out another path",
            out.display()
        ))),
        false => Ok(()),
    }
}

/// One bug often shows as several kinds of anomaly, and which of them comes first varies from run to run.
fn signatures(result: &RunResult, chosen: &[String]) -> Result<Vec<String>> {
    let (verdict, failures) = (result.run_verdict.verdict(), &result.failures);
    if failures.is_empty() {
        return Err(usage(format!(
            "that run's verdict is {verdict}; give one with a violation or a store failure"
        )));
    }
    let has_new = failures.iter().any(|failure| failure.known.is_none());
    let is_wanted = |failure: &&Failure| match chosen {
        [] => failure.known.is_none() || !has_new,
        chosen => chosen.contains(&failure.signature),
    };
    let Some(first) = failures.iter().find(is_wanted) else {
        let all: Vec<&str> = failures.iter().map(|failure| failure.signature.as_str()).collect();
        return Err(usage(format!(
            "that run had no {}; give one of {}",
            chosen.join(" or "),
            all.join(", ")
        )));
    };
    let alike = failures.iter().filter(is_wanted).filter(|failure| failure.verdict == first.verdict);
    let mut signatures: Vec<String> = alike.map(|failure| failure.signature.clone()).collect();
    // A run that stopped at its first violation can't tell a lost write from a stale read. The trials can.
    let may_be_a_loss = result.run_verdict.all_violations().any(|violation| {
        violation.explanation.ends_with(verdict::LOSS_UNDECIDED)
            && signatures.contains(&result.signature_of_anomaly(violation.kind))
    });
    let loss = result.signature_of_anomaly(history::Anomaly::LostWrite);
    if may_be_a_loss && failures.iter().all(|failure| failure.signature != loss) {
        signatures.push(loss);
    }
    Ok(signatures)
}

struct Shrinker<'a> {
    search: Search,
    engine: Engine,
    group: Group<Trial>,
    on_failure: OnFailure,
    shrunk: Shrunk,
    out: &'a Path,
    scratch: &'a Path,
    began: Instant,
    time: Duration,
    /// The last run of the best plan that failed.
    example: Option<(PathBuf, RunResult)>,
    /// The signatures of which the user already has a run.
    seen: BTreeSet<String>,
    line: StatusLine,
}

impl Shrinker<'_> {
    async fn run(mut self) -> Result<Shrunk> {
        let mut error = None;
        loop {
            let left = self.time.saturating_sub(self.began.elapsed());
            let is_over = left.is_zero() || self.shrunk.interrupted || error.is_some();
            // A run that has failed is about to end, and may be the only one that does.
            let is_wanted = |trial, has_failed| !self.search.is_obsolete(trial) && (has_failed || !is_over);
            self.group
                .running()
                .filter(|run| !is_wanted(run.tag, run.has_failed()))
                .for_each(|run| run.cancel());
            while !is_over
                && self.group.has_room()
                && let Some((trial, mut plan)) =
                    self.search.propose(self.engine.load_within(left), self.group.jobs())
            {
                plan.seed = rand::random::<u32>().into();
                let folder = self.scratch.join(plan.seed.to_string());
                self.group.start(plan, self.on_failure, folder, trial);
            }
            if self.group.is_idle() {
                return error.filter(|_| self.shrunk.plan.is_none()).map_or_else(|| Ok(self.finish()), Err);
            }
            match self.group.next().await {
                Event::Finished(finished) => error = error.or(self.record_run(*finished).err()),
                Event::Interrupted => self.shrunk.interrupted = true,
                Event::Tick => self.show_progress(),
            }
        }
    }

    /// Records a finished run. Fails if no more runs should be made.
    fn record_run(
        &mut self,
        Finished { tag: trial, folder, result, was_cancelled, .. }: Finished<Trial>,
    ) -> Result<()> {
        let is_same = |result: &RunResult| {
            result.failures.iter().any(|it| self.shrunk.signatures.contains(&it.signature))
        };
        let spare = match result {
            Ok(result) if is_same(&result) => {
                self.search.observe(trial, Some(Duration::from_secs_f64(result.load.seconds)));
                match self.search.is_of_the_best(trial) {
                    true => {
                        self.example.replace((folder, result)).map(|(older, result)| (older, Some(result)))
                    }
                    false => Some((folder, Some(result))),
                }
            }
            Ok(result) if !was_cancelled && result.load.start.is_some() => {
                self.search.observe(trial, None);
                Some((folder, Some(result)))
            }
            result => {
                self.search.abandon(trial);
                if let Some(why) = self.group.why_runs_cannot_start() {
                    let reason = result?.run_verdict.reasons().first().map(|reason| reason.why.clone());
                    return Err(usage(format!("{why}: {}", reason.unwrap_or_default())));
                }
                Some((folder, result.ok()))
            }
        };
        self.shrunk.runs += usize::from(!was_cancelled);
        if let Some((folder, result)) = spare {
            result.map_or(Ok(()), |result| self.keep_if_new(&folder, &result))?;
            tokio::task::spawn_blocking(move || std::fs::remove_dir_all(folder));
        }
        self.save()
    }

    /// Moves a run beside the plan if it is the first to show some new failure, which may never show again.
    fn keep_if_new(&mut self, folder: &Path, result: &RunResult) -> Result<()> {
        let is_new =
            |failure: &&Failure| failure.known.is_none() && self.seen.insert(failure.signature.clone());
        let new: Vec<&Failure> = result.failures.iter().filter(is_new).collect();
        if new.is_empty() {
            return Ok(());
        }
        let kept = self.out.with_extension(format!("other-{}", result.run.seed));
        std::fs::rename(folder, &kept).with_context(|| format!("can't keep a run as {}", kept.display()))?;
        publish(result, &kept);
        for Failure { signature, .. } in new {
            self.line.say(&format!("another failure, {signature}, is kept in {}", kept.display()));
            self.shrunk.other_failures.push(OtherFailure { signature: signature.clone(), run: kept.clone() });
        }
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        let best = self.search.best().filter(|best| is_reproduced(best.reproduced, best.fresh));
        let Some(Best { plan, steps, reproduced, tries, fresh }) = best else {
            // A plan that failed twice in the search may since have passed its fresh runs.
            self.shrunk.plan.iter().try_for_each(std::fs::remove_file)?;
            self.shrunk = self.shrunk.clone().without_plan();
            return Ok(());
        };
        if steps < self.shrunk.steps || self.shrunk.plan.is_none() {
            self.line.say(&format!(
                "reproduced with {}, after {}",
                count(steps as u64, "step"),
                clock(self.began.elapsed())
            ));
        }
        Heading { signatures: self.shrunk.signatures.clone(), reproduced, tries, fresh }
            .write(plan, self.out)?;
        let kinds = kinds_of(plan);
        self.shrunk = Shrunk {
            plan: Some(self.out.to_owned()),
            steps,
            kinds,
            reproduced,
            tries,
            fresh,
            ..self.shrunk.clone()
        };
        Ok(())
    }

    fn show_progress(&mut self) {
        let Shrunk { plan, steps, reproduced, tries, runs, .. } = &self.shrunk;
        let best = match plan {
            Some(_) => format!("{} failed in {reproduced} of {tries}", count(*steps as u64, "step")),
            None => "not reproduced yet".to_owned(),
        };
        let (elapsed, time) = (clock(self.began.elapsed()), clock(self.time));
        self.line.show(format!(
            "shrinking · {elapsed} of {time} · {} finished · {best}",
            count(*runs as u64, "run")
        ));
    }

    /// Keeps the example beside the plan. An earlier example is a record that can't be made again, so it stays too.
    fn finish(mut self) -> Shrunk {
        if let Some((folder, result)) = self.example.take() {
            let mut kept = self.out.with_extension("run");
            if kept.exists() {
                kept = self.out.with_extension(format!("run-{}", result.run.seed));
            }
            if !kept.exists() && std::fs::rename(&folder, &kept).is_ok() {
                publish(&result, &kept);
                self.shrunk.run = Some(kept);
            } else if let Err(error) = self.keep_if_new(&folder, &result) {
                self.line.say(&format!("{error:#}"));
            }
        }
        Shrunk { seconds: self.began.elapsed().as_secs_f64(), ..self.shrunk }
    }
}

impl Shrunk {
    fn without_plan(self) -> Shrunk {
        let (plan, kinds, reproduced, fresh) = Default::default();
        Shrunk { plan, kinds, reproduced, fresh, steps: self.original_steps, tries: self.runs, ..self }
    }

    /// As in "2 steps, which failed in 19 of 20 fresh runs".
    pub fn describe(&self) -> String {
        let (steps, tries) = (count(self.steps as u64, "step"), self.tries as u64);
        match self.plan {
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

    fn render(&self) -> String {
        let mut lines = vec![
            if self.plan.is_some() { "REPRODUCED" } else { "NOT REPRODUCED" }.to_owned(),
            row("failure", &self.signatures.join(" or ")),
            row("from", &count(self.original_steps as u64, "step")),
            row("to", &self.describe()),
        ];
        lines.extend((!self.kinds.is_empty()).then(|| row("faults", &self.kinds.join(", "))));
        lines.push(row("took", &format!("{} in {:.0} s", count(self.runs as u64, "run"), self.seconds)));
        lines.extend(self.plan.iter().map(|plan| row("plan", &plan.display().to_string())));
        lines.extend(
            self.run.iter().map(|run| row("report", &run.join(report::html::FILE).display().to_string())),
        );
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
