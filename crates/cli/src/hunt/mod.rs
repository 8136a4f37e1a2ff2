//! `faultline hunt`: many short runs of one plan, side by side.
//!
//! The crate `hunt` decides which runs are made. `local` makes them on this machine, and `fleet` on a fleet's free ones.

mod builds;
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
use hunt::{FailureRate, Fix, Rates, Settings};
use plan::{Engine, Plan};

use crate::ci::CiFlags;
use crate::claim::{Claim, Purpose};
use crate::corpus::Corpus;
use crate::exit::usage;
use crate::flags::{self, ModeFlags, PlanFlags};
use crate::folder;
use crate::output::Output;
use crate::run::{Fleet, Metrics, require_engine};
use crate::shrink::plan_file::Heading;

pub use self::result::HuntResult;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plan: PlanFlags,

    /// How long to hunt. The last runs have a shorter load, but still wait for the store to recover.
    #[arg(long = "for", value_name = "TIME", default_value = "10m", value_parser = flags::duration)]
    time: Duration,

    /// How many runs go on at once [default: one for every two cores, for each core in simulation, or as many as your share of the fleet carries].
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

    /// Name this build of the store, such as by its commit, for a later hunt's --against.
    #[arg(long, value_name = "NAME", value_parser = builds::name)]
    build: Option<String>,

    /// Take the failures of an earlier build as known, and list those that are gone. Give the folder of that build's
    /// hunt or, on a fleet, its --build.
    #[arg(long, value_name = "BUILD")]
    against: Option<String>,

    /// Confirm a fix: run a shrunk plan until its passes rule out chance, with this confidence.
    #[arg(long, value_name = "CONFIDENCE", num_args = 0..=1, default_missing_value = "0.999", value_parser = confidence,
        conflicts_with_all = ["duration", "rate", "speed", "corpus", "build"])]
    confirm: Option<f64>,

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
    let first = arguments.plan.load()?;
    let (fleet, metrics) = (arguments.mode.access()?, arguments.plan.serve_metrics()?);
    require_engine(&first, fleet.as_ref())?;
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
        ended.announce(&arguments.ci, output).await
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
        let fix = self.confirm.map(|confidence| self.fix(confidence)).transpose()?;
        let against = match &self.against {
            Some(build) => Some(builds::find(build, first, fleet).await?),
            None => None,
        };
        let settings = Settings {
            first_seed: first.seed,
            time: self.time,
            load: self.plan.duration,
            rates: match (self.plan.overrides().rate, first.engine) {
                (Some(_), _) => Rates::Fixed,
                (None, Engine::Real) => Rates::NearThePlans,
                (None, Engine::Simulated) => Rates::Light,
            },
            jobs,
            fail_fast: self.fail_fast || fix.is_some(),
            keep_all: self.keep_all,
            // A local hunt has `faultline shrink` do it, which also keeps a run of each shrunk plan.
            shrink: self.shrink.filter(|_| fleet.is_some()),
            min_episodes: 0,
            against,
            fix,
        };
        Ok(Settings { min_episodes: self.min_episodes(&settings, first, jobs), ..settings })
    }

    fn min_episodes(&self, settings: &Settings, first: &Plan, jobs: usize) -> u64 {
        self.min_episodes.unwrap_or_else(|| settings.default_min_episodes(first, jobs))
    }

    fn fix(&self, confidence: f64) -> Result<Fix> {
        let file = &self.plan.file;
        let refusal = |why: &str| usage(format!("{} {why}", file.display()));
        let Some(Heading { signatures, reproduced, tries, fresh }) =
            Heading::of(&std::fs::read_to_string(file)?)
        else {
            return Err(refusal(
                "does not say how often it failed; give --confirm a plan from `faultline shrink`",
            ));
        };
        if !fresh {
            return Err(refusal("has no failure rate from fresh runs; shrink its run again, with more time"));
        }
        let before = FailureRate { failed: reproduced as u64, tries: tries as u64 };
        let too_rare =
            || refusal("failed too seldom for that confidence; shrink its run again, or lower --confirm");
        Ok(Fix { signatures, before, runs: before.passes_for(confidence).ok_or_else(too_rare)? })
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
                 at once; raise --for, lower --confirm, or shrink the failure for longer",
                before.failed,
                before.tries,
                humantime::format_duration(needed)
            ))),
        }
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
