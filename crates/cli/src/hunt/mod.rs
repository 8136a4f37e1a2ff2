//! `faultline hunt`: many short runs of one plan, side by side.
//!
//! The crate `hunt` decides which runs are made. `local` makes them on this machine, and `fleet` on a fleet's free ones.

pub mod builds;
mod confirm;
mod cpu;
pub mod fleet;
mod local;
mod overview;
mod progress;
mod result;
mod runs;

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use hunt::{Build, Fix, Hunt, Settings};
use plan::{Engine, Plan};

use crate::ci::CiFlags;
use crate::claim::{Claim, Purpose};
use crate::corpus::Corpus;
use crate::exit::usage;
use crate::flags::{self, ModeFlags, PlanFlags};
use crate::folder;
use crate::output::Output;
use crate::run::{Fleet, Metrics, runs_at_once};

pub use self::overview::percent;
pub use self::result::{FILE, HuntResult};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plan: PlanFlags,

    /// How long to hunt. The last runs have a shorter load, but still wait for the store to recover.
    #[arg(long = "for", value_name = "TIME", default_value = "10m", value_parser = flags::duration)]
    time: Duration,

    /// How many runs go on at once [default: a real run for every two cores and a simulated one for each, or as many as your share of the fleet carries].
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,

    /// End the hunt at the first violation or store failure that is not known.
    // On, a failing hunt frees its machines early; the saving was not measured. Off because the first failure is
    // usually the commonest, and would hide the rest: one ended most of etcd's watch runs within 5 s. Turn it on when
    // only the exit code matters. See journal/published-bugs.md.
    #[arg(long)]
    fail_fast: bool,

    /// Afterwards, shrink each run that was the first to show a new failure, for up to this long each.
    // On, each new failure comes with a short plan: two runs of 160 and 179 steps shrank to 3 and 2. Off because those
    // took 274 and 181 s, which come after the hunt's own time. Turn it on if someone will debug what the hunt finds.
    // See journal/shrinking.md.
    #[arg(long, value_name = "TIME", num_args = 0..=1, default_missing_value = "5m", value_parser = flags::duration)]
    shrink: Option<Duration>,

    /// Keep the record and the logs of every run, and not just of those with a new failure or a suspicion, and the first few
    /// with each other outcome.
    // On, every run can be verified or exported afterwards; neither the gain nor the disk space was measured. Off
    // because a hunt's runs mostly repeat one another. Turn it on to audit a hunt's passes, or to compare many runs of
    // one known failure. No journal entry covers it.
    #[arg(long)]
    keep_all: bool,

    /// Pass only if the runs complete this many episodes of faults [default: about one for each minute of --for, or half
    /// of the count of --against].
    #[arg(long, value_name = "N")]
    min_episodes: Option<u64>,

    /// Take the failures of an earlier build as known, and list those that are gone. Give the folder of that build's
    /// hunt or, on a fleet, its --build.
    #[arg(long, value_name = "BUILD")]
    against: Option<String>,

    /// Confirm a fix: run a shrunk plan until its passes rule out chance, with this confidence.
    #[arg(long, value_name = "CONFIDENCE", num_args = 0..=1, default_missing_value = "0.999", value_parser = confidence,
        conflicts_with_all = ["duration", "rate", "corpus", "build"])]
    confirm: Option<f64>,

    /// Exit as `git bisect run` expects: 0 if the fix is confirmed, 1 as soon as the plan's failure recurs, and otherwise 125.
    // On, a commit that fails in another way, or is not tested enough, is skipped and not called bad. Off because a verdict's
    // exit code is fixed. Turn it on under `git bisect run`. See journal/simulated-shrinking.md.
    #[arg(long, requires = "confirm", conflicts_with = "fleet")]
    bisect: bool,

    #[command(flatten)]
    mode: ModeFlags,

    #[command(flatten)]
    ci: CiFlags,
}

/// A hunt that has yet to begin.
struct Request<'a> {
    arguments: &'a Arguments,
    /// The plan of the first run.
    first: Plan,
    settings: Settings,
    corpus: Corpus,
    folder: &'a std::path::Path,
    metrics: Option<Metrics>,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode> {
    match arguments.bisect {
        true => Ok(hunt(arguments, output).unwrap_or_else(|error| confirm::skip_after(&error, output))),
        false => hunt(arguments, output),
    }
}

fn hunt(arguments: Arguments, output: Output) -> Result<ExitCode> {
    let first = arguments.plan.load()?;
    let (fleet, metrics) = (arguments.mode.access()?, arguments.plan.serve_metrics()?);
    let corpus = arguments.plan.corpus.as_deref().map(Corpus::open).transpose()?.unwrap_or_default();
    let folder =
        arguments.plan.out.clone().unwrap_or_else(|| folder::new_under_runs(&format!("{}-hunt", first.name)));
    let _claim = Claim::of(&folder, Purpose::Runs)?;

    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let settings = arguments.settings(&first, fleet.as_ref()).await?;
        let request = Request { arguments: &arguments, first, settings, corpus, folder: &folder, metrics };
        let ended = match &fleet {
            Some(fleet) => fleet::hunt(fleet, request).await?,
            None => local::hunt(request).await?,
        };
        let code = ended.announce(&arguments.ci, output).await?;
        let confirmation = || ended.ledger.tally.conclude(&ended.settings).confirmation;
        Ok(if arguments.bisect { confirm::code_for_bisect(confirmation().as_ref()) } else { code })
    })
}

impl Arguments {
    async fn settings(&self, first: &Plan, fleet: Option<&Fleet>) -> Result<Settings> {
        let jobs = self.jobs.map_or(Settings::MAX_JOBS, NonZero::get);
        if jobs > Settings::MAX_JOBS {
            return Err(usage(format!(
                "a hunt has at most {} runs at once; lower --jobs",
                Settings::MAX_JOBS
            )));
        }
        let fix =
            self.confirm.map(|confidence| confirm::fix(&self.plan, confidence, self.bisect)).transpose()?;
        let against = match &self.against {
            Some(build) => Some(builds::find(build, first, fleet).await?),
            None => None,
        };
        let both_engines = fix.is_none() && !self.names_an_engine()?;
        let at_once = match (self.jobs, fleet) {
            (None, None) => runs_at_once(Engine::Simulated)?,
            _ => jobs,
        };
        let settings = Settings {
            // The first run of a confirmation is then the plan as written, which an unchanged build always fails.
            first_seed: first
                .variation
                .filter(|_| fix.as_ref().is_some_and(|fix| fix.varies.is_some()))
                .unwrap_or(first.seed),
            time: self.time,
            load: self.plan.duration,
            is_rate_fixed: self.plan.overrides().rate.is_some(),
            engine: first.engine,
            both_engines,
            cannot_simulate: both_engines
                .then(|| obstacle_to_simulating(against.as_ref(), at_once, fleet))
                .flatten(),
            real_episodes_first: self.min_episodes.unwrap_or(0),
            jobs,
            fail_fast: self.fail_fast || fix.is_some() && !self.bisect && first.engine.is_real(),
            keep_all: self.keep_all,
            // A local hunt has `faultline shrink` do it, which also keeps a run of each shrunk plan.
            shrink: self.shrink.filter(|_| fleet.is_some()),
            min_episodes: 0,
            against,
            fix,
        };
        Ok(Settings {
            min_episodes: self.min_episodes(&settings, first, Hunt::most_own_jobs(&settings)),
            ..settings
        })
    }

    fn names_an_engine(&self) -> Result<bool> {
        let in_file = || anyhow::Ok(Plan::names_its_engine(&std::fs::read_to_string(&self.plan.file)?));
        Ok(self.plan.engine.engine.is_some() || in_file()?)
    }

    fn min_episodes(&self, settings: &Settings, first: &Plan, jobs: usize) -> u64 {
        self.min_episodes.unwrap_or_else(|| settings.default_min_episodes(first, jobs))
    }
}

impl Request<'_> {
    /// Refuses a confirmation whose runs can't all be made in its time, even with so many at once.
    fn require_time_to_confirm(&self, at_once: usize) -> Result<()> {
        let Some(Fix { runs, before, .. }) = &self.settings.fix else { return Ok(()) };
        let at_once = at_once.clamp(1, self.settings.jobs) as u64;
        let needed = self.first.workload.duration.saturating_mul(runs.div_ceil(at_once) as u32);
        match needed <= self.first.engine.load_within(self.settings.time) {
            true => Ok(()),
            false => Err(usage(format!(
                "the plan failed in {} of {} runs, so that confidence needs {runs} passes, which take {} with {at_once} \
                 at once; raise --for, lower --confirm, or get a better rate with a longer `shrink` or, in simulation, `shrink --measure`",
                before.failed,
                before.tries,
                humantime::format_duration(needed)
            ))),
        }
    }
}

/// Why a hunt on both engines can make only real runs, whatever its store.
fn obstacle_to_simulating(against: Option<&Build>, at_once: usize, fleet: Option<&Fleet>) -> Option<String> {
    if at_once == 1 {
        return Some("the hunt has room for one run at a time, which must be real".into());
    }
    if let Some(Build { name, .. }) = against.filter(|build| !build.had_both_engines) {
        return Some(format!(
            "the hunt of {name} did not simulate throughout, so an old failure that only a simulation shows would count as \
             new; hunt in that build again"
        ));
    }
    match fleet {
        Some(_) => None,
        None => simulated_run::installed_programs().err().map(|missing| missing.to_string()),
    }
}

fn confidence(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|it| (0.5..1.0).contains(it))
        .ok_or("give at least 0.5 and less than 1, such as 0.999")
}

impl Arguments {
    fn plan_with_seed(&self, seed: u64) -> anyhow::Result<Plan> {
        Ok(Plan::load(&self.plan.file, &plan::Overrides { seed: Some(seed), ..self.plan.overrides() })?)
    }

    /// The failure is replayed only in plans with the limits of its own `seed`'s draw.
    fn add_to_corpus(&self, corpus: &mut Corpus, seed: u64, shrunk: &crate::shrink::Shrunk) {
        let Some(file) = &shrunk.plan else { return };
        match self.plan_with_seed(seed) {
            Ok(plan) => corpus.add_failure(&plan, &shrunk.signatures, file),
            Err(error) => tracing::warn!("{} was not added to the corpus: {error:#}", file.display()),
        }
    }
}
