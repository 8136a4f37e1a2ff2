//! `faultline hunt`: many short runs of one plan, side by side.
//!
//! A long run keeps one cluster, with one draw of the plan's variables, and a store that has failed once may be
//! damaged for the rest of it. A hunt gives every run a new cluster and a new seed, and ends each at its first failure.

mod findings;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use controller::OnFailure;
use history::count;
use plan::{FaultKind, Overrides, Plan};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::{Phase, Status};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tracing::warn;
use verdict::{RunDir, RunResult};

use self::findings::Findings;
use crate::ci::{CiFlags, Outcome};
use crate::claim::{Claim, Purpose};
use crate::corpus::Corpus;
use crate::exit::usage;
use crate::flags::{self, ModeFlags, PlanFlags};
use crate::folder::{self, publish};
use crate::output::{Output, say};
use crate::run::{Event, Finished, Fleet, Group, Metrics, add_failures};
use crate::shrink::{Request, shrink};
use crate::status_line::{StatusLine, clock};

pub use self::findings::Hunt;

/// The load of each run, unless the plan's is shorter or `--duration` says otherwise.
const LONGEST_LOAD: Duration = Duration::from_secs(60);
/// A run is not begun with less than this left for its load.
const SHORTEST_LOAD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    plan: PlanFlags,

    /// How long to hunt. The last runs have a shorter load, but still wait for the store to recover.
    #[arg(long = "for", value_name = "TIME", default_value = "10m", value_parser = flags::duration)]
    time: Duration,

    /// How many runs go on at once [default: one for every two cores, or as many as the fleet has room for].
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,

    /// End the hunt at the first violation or store failure that the plan does not list as known.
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

    /// Keep the record and the logs of every run, and not just of the first few with each outcome.
    // On, every run can be verified or exported afterwards; neither the gain nor the disk space was measured. Off
    // because a hunt's runs mostly repeat one another. Turn it on to audit a hunt's passes, or to compare many runs of
    // one failure. No journal entry covers it.
    #[arg(long)]
    keep_all: bool,

    #[command(flatten)]
    mode: ModeFlags,

    #[command(flatten)]
    ci: CiFlags,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode> {
    let first = arguments.plan.load()?;
    let (fleet, metrics) = (arguments.mode.access()?, arguments.plan.serve_metrics()?);
    let mut corpus = arguments.plan.corpus.as_deref().map(Corpus::open).transpose()?.unwrap_or_default();
    let folder =
        arguments.plan.out.clone().unwrap_or_else(|| folder::new_under_runs(&format!("{}-hunt", first.name)));
    let _claim = Claim::of(&folder, Purpose::Runs)?;

    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let group = Group::new(fleet.clone(), arguments.jobs, &first).await?;
        let (jobs, seed) = (count(group.jobs() as u64, "run"), first.seed);
        say!("hunting in {} with {jobs} at once, from seed {seed}, into {}", first.name, folder.display());
        let mut findings =
            Hunter::new(&arguments, &first, &folder, &mut corpus, group, metrics).hunt().await?;

        if let Some(time) = arguments.shrink.filter(|_| !findings.is_cut_short()) {
            findings.save(&first.name, &folder);
            shrink_each(&mut findings, &mut corpus, &first, time, arguments.jobs, fleet).await;
        }
        let hunt = findings.save(&first.name, &folder);
        output.print(&hunt, || hunt.render(&folder))?;
        let outcome = Outcome::of(&first.name, &findings.results(), findings.is_cut_short(), &folder);
        Ok(arguments.ci.conclude(&outcome).await)
    })
}

/// Shrinks the runs with new failures. The outcome does not change the hunt's verdict.
async fn shrink_each(
    findings: &mut Findings,
    corpus: &mut Corpus,
    plan: &Plan,
    time: Duration,
    jobs: Option<NonZero<usize>>,
    fleet: Option<Fleet>,
) {
    for (run, signatures) in findings.runs_with_new_failures() {
        let request =
            Request { run: &run, out: None, signatures: &signatures, time, jobs, fleet: fleet.clone() };
        match shrink(request).await {
            Ok(shrunk) => {
                findings.add_shrunk(&run, &shrunk);
                shrunk.plan.iter().for_each(|file| corpus.add_failure(plan, &shrunk.signatures, file));
                if shrunk.interrupted {
                    return;
                }
            }
            Err(error) => warn!("{} was not shrunk: {error:#}", run.display()),
        }
    }
}

struct Hunter<'a> {
    arguments: &'a Arguments,
    /// The plan of the first run.
    first: &'a Plan,
    folder: &'a Path,
    /// Each run is tagged with its number, from 1.
    group: Group<u64>,
    began: Instant,
    started: u64,
    /// Whether more runs may be started.
    is_open: bool,
    findings: Findings,
    /// What the runs so far have learnt, for the next to start from.
    corpus: &'a mut Corpus,
    /// The tasks that write the reports of finished runs, and prune their folders.
    filing: JoinSet<()>,
    line: StatusLine,
    metrics: Option<Metrics>,
}

impl<'a> Hunter<'a> {
    fn new(
        arguments: &'a Arguments,
        first: &'a Plan,
        folder: &'a Path,
        corpus: &'a mut Corpus,
        group: Group<u64>,
        metrics: Option<Metrics>,
    ) -> Hunter<'a> {
        let (began, findings) = (Instant::now(), Findings::new(group.jobs()));
        let (filing, line) = (JoinSet::new(), StatusLine::new());
        Hunter {
            arguments,
            first,
            corpus,
            folder,
            group,
            began,
            started: 0,
            is_open: true,
            findings,
            filing,
            line,
            metrics,
        }
    }

    async fn hunt(mut self) -> Result<Findings> {
        let mut first_error = None;
        loop {
            while self.is_open && self.group.has_room() {
                if let Err(error) = self.start_run() {
                    self.stop_early(format!("{error:#}"));
                    first_error.get_or_insert(error);
                }
            }
            if self.group.is_idle() {
                break;
            }
            match self.group.next().await {
                Event::Finished(finished) => first_error = first_error.or(self.record_run(*finished).err()),
                Event::Interrupted => {
                    self.line.say("ending the hunt; interrupt again to abandon its runs");
                    self.stop_early("the hunt was interrupted".into());
                }
                Event::Tick => self.review(),
            }
        }
        self.filing.join_all().await;
        self.findings.end(self.began.elapsed());
        first_error.filter(|_| self.findings.results().is_empty()).map_or(Ok(self.findings), Err)
    }

    /// Starts a run, or closes the hunt if too little time is left. Every job has one run, however short the
    /// hunt.
    fn start_run(&mut self) -> Result<()> {
        let PlanFlags { file, duration, .. } = &self.arguments.plan;
        let seed = self.first.seed.wrapping_add(self.started);
        let overrides = Overrides { seed: Some(seed), ..self.arguments.plan.overrides() };
        let mut plan = Plan::load(file, &overrides)
            .map_err(|plan_error| usage(format!("with seed {seed}: {plan_error}")))?;

        let (left, least) =
            (self.arguments.time.saturating_sub(self.began.elapsed()), plan.faults.least_duration());
        let wanted = duration.unwrap_or(plan.workload.duration.min(LONGEST_LOAD).max(least));
        let shortest = SHORTEST_LOAD.max(least).min(wanted);
        if left < shortest && self.started >= self.group.jobs() as u64 {
            self.is_open = false;
            return Ok(());
        }
        plan.workload.duration = wanted.min(Duration::from_secs(left.as_secs())).max(shortest);
        self.corpus.inform(&mut plan);
        // A short run would spend much of its time on single faults of the kinds that it had yet to confirm.
        plan.faults.require_every_kind &= self.started == 0;

        // A failure that is easy to cause would end most runs, and hide whatever lies behind it. So the more runs have
        // only repeated a failure, the likelier the next is to lack any one kind of fault, and to go on after a failure.
        let (mut rng, chance) = (ChaCha8Rng::seed_from_u64(seed), self.findings.share_of_repeats().min(0.5));
        leave_out_kinds(&mut plan, || rng.random_bool(chance));
        let goes_on = !plan.known_failures.is_empty() || rng.random_bool(chance);
        let on_failure = if goes_on { OnFailure::Continue } else { OnFailure::ReadBack };
        if self.started == 0 {
            self.corpus.replay_in(&mut plan);
            folder::note_not_run(self.folder, &[findings::THE_REST]);
        }
        self.started += 1;
        self.group.start(
            plan,
            on_failure,
            self.folder.join(format!("{:04}-seed-{seed}", self.started)),
            self.started,
        );
        Ok(())
    }

    fn record_run(
        &mut self,
        Finished { folder, result, seen_at, was_cancelled, had_failed, .. }: Finished<u64>,
    ) -> Result<()> {
        let kept = if was_cancelled { kept_if_cancelled(result, had_failed, &folder) } else { Some(result) };
        let Some(result) = kept else {
            self.filing.spawn_blocking(move || drop(std::fs::remove_dir_all(folder)));
            return Ok(());
        };
        if let Some(why) = self.group.why_runs_cannot_start() {
            self.stop_early(why);
        }
        let result = result.inspect_err(|error| {
            let problem = format!("{} reached no verdict: {error:#}", folder.display());
            self.line.say(&problem);
            self.findings.note_problem(problem);
        })?;

        if self.arguments.fail_fast && result.failures.iter().any(|failure| failure.known.is_none()) {
            self.is_open = false;
            self.group.running().for_each(|run| run.cancel());
        }
        self.metrics.iter().for_each(|metrics| metrics.add_finished(&result));
        self.corpus.add_run(&RunDir::at(&folder));
        let news = self.findings.add(&folder, result.clone(), seen_at - self.began);
        // Whoever reads of a finding must also see it in the metrics.
        self.review();
        news.lines.iter().for_each(|line| self.line.say(line));
        let keeps_record = self.arguments.keep_all || news.is_among_the_first;
        self.filing.spawn_blocking(move || {
            publish(&result, &folder);
            if !keeps_record {
                prune(folder);
            }
        });
        Ok(())
    }

    fn stop_early(&mut self, why: String) {
        self.is_open = false;
        self.findings.note_problem(why);
    }

    fn review(&mut self) {
        let (elapsed, time, running) = (self.began.elapsed(), self.arguments.time, self.group.running());
        if elapsed > time && self.findings.has_runs() && self.group.is_on_a_fleet() {
            // These are waiting for other teams' machines. A run whose store is starting must reach its verdict, and so
            // must the first, which alone has every kind of fault.
            running.clone().filter(|run| run.tag > 1 && !run.has_machines()).for_each(|run| run.cancel());
        }
        let (counts, cannot_pass) =
            (self.findings.counts(), self.findings.first_problem().map(str::to_owned));
        let mut total = Status { phase: Phase::Loading, elapsed, counts, cannot_pass, ..Status::default() };
        for status in running.clone().map(|run| run.status()) {
            add_failures(&mut total, &status);
            total.counts += status.counts;
            total.faults_in_force.extend(status.faults_in_force);
        }
        if let Some(metrics) = &self.metrics {
            metrics.show(&self.first.name, &total);
        }
        let parts = [
            format!("hunting · {} of {}", clock(elapsed), clock(time)),
            // A narrow terminal cuts off the end of the line, so the least important parts come last.
            self.findings.so_far(),
            format!("{} under way", count(running.len() as u64, "run")),
            count(total.counts.issued, "operation"),
        ];
        self.line.show(parts.join(" · "));
    }
}

/// Unless the plan can't do without them.
fn leave_out_kinds(plan: &mut Plan, mut is_left_out: impl FnMut() -> bool) {
    let left_out: Vec<FaultKind> = plan.faults.kinds.iter().copied().filter(|_| is_left_out()).collect();
    let mut fewer = plan.clone();
    fewer
        .faults
        .kinds
        .leave_out(|kind| left_out.contains(&kind).then(|| "the hunt drew a subset of the kinds".into()));
    if !fewer.faults.kinds.is_empty() && fewer.check().is_ok() {
        *plan = fewer;
    }
}

/// Deletes a run's large files, and leaves the result, the plans and the report.
fn prune(folder: PathBuf) {
    let run = RunDir::at(folder);
    for bulk in [run.record(), run.evidence(), run.logs(), run.folder().join(results::SAVED_DISKS)] {
        std::fs::remove_dir_all(bulk).ok();
    }
}

/// What counts of a run that was cancelled, or `None` if it had found nothing. The interrupt also ends the fetch of a
/// fleet's run, whose result may be in the `folder` by then.
fn kept_if_cancelled(
    result: Result<RunResult>,
    had_failed: bool,
    folder: &Path,
) -> Option<Result<RunResult>> {
    let has_failures = |result: &RunResult| !result.failures.is_empty();
    let error = match result {
        Ok(result) => return has_failures(&result).then_some(Ok(result)),
        Err(error) => error,
    };
    let Some(fetched) = RunDir::at(folder).result().ok().filter(has_failures) else {
        return had_failed.then_some(Err(error));
    };
    warn!("{} is not complete: {error:#}", folder.display());
    Some(Ok(fetched))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_run_that_had_failed_is_kept_although_its_fetch_was_cut_short() {
        use results::event_log::{LoggedEvent, RunEvent, ServiceEvent};
        use results::{StoreFailure, StoreFailureKind};
        use verdict::{Analysis, CheckConfig, Facts, conclude, questions};

        let folder = tempfile::tempdir().unwrap();
        let kept = |had_failed| {
            kept_if_cancelled(Err(anyhow::anyhow!("interrupted")), had_failed, folder.path())
                .map(|it| it.is_ok())
        };
        assert_eq!([kept(false), kept(true)], [None, Some(false)]);

        let store = "store = { nodes = 1, port = 1, command = ['db'], adapter.kind = 'refstore' }";
        let plan = Plan::parse(store, Path::new("plan.toml"), &Overrides::default()).unwrap();
        let mut facts = Facts::new("0123456789ab".into(), plan, std::time::SystemTime::UNIX_EPOCH, 1);
        let (n1, during) =
            ([history::NodeId(0)], history::Interval { from: history::Time(1), until: history::Time(2) });
        facts.hosts.checked("m1", &n1, Some(history::Time(i64::MAX)));
        let failure = StoreFailure::new(StoreFailureKind::NoRecovery, n1, during, "n1 is down");
        let event = RunEvent::Service(ServiceEvent::JudgedLive { missed: vec![failure], inconclusive: None });
        facts.log.push(LoggedEvent { source: "migration".into(), during, event });
        let result =
            conclude(&facts, None, &Analysis::none(&CheckConfig::of(&facts.plan), &questions(&facts)));
        std::fs::write(folder.path().join("result.json"), serde_json::to_vec(&result).unwrap()).unwrap();
        assert_eq!(kept(false), Some(true));
    }
}
