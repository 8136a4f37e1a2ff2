//! A hunt on this machine.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use agent::Local;
use anyhow::Result;
use history::count;
use hunt::{Directive, Hunt, Ledger, RunState, Saved, Slots};
use plan::Engine;
use report::summary::Member;
use simulated_run::{Parent, Pinned};
use tokio::task::JoinSet;
use tracing::{debug, warn};
use verdict::RunDir;

use super::Request;
use super::progress::Progress;
use super::result::{Ended, THE_REST};
use super::runs::{HuntClock, Plans, Started};
use crate::folder::{self, publish};
use crate::output::say;
use crate::run::{Event, Finished, Group, Options, Runner, runs_at_once};
use crate::shrink::{self, shrink};

struct LocalHunt<'a> {
    request: Request<'a>,
    hunt: Hunt,
    group: Group<Started>,
    clock: HuntClock,
    progress: Progress,
    members: Vec<Member>,
    /// The tasks that write the reports of finished runs, and prune their folders.
    filing: JoinSet<()>,
    first_error: Option<anyhow::Error>,
    /// For each set of shipped files, the first simulated run with them that was kept.
    pinned: Vec<Pinned>,
}

pub(super) async fn hunt(mut request: Request<'_>) -> Result<Ended> {
    let mut group = Group::new(None, request.arguments.jobs, &request.first).await?;
    group.code_coverage = request.arguments.plan.meter();
    request.require_time_to_confirm(group.jobs())?;
    let Request { arguments, first, folder, settings, metrics, .. } = &mut request;
    let slots = Slots {
        real: group.jobs(),
        simulated: match arguments.jobs {
            None if settings.both_engines => runs_at_once(Engine::Simulated)?,
            _ => group.jobs(),
        },
    };
    let mut hunt = Hunt::new(settings.clone(), Ledger::default());
    hunt.capacity = slots;
    settings.min_episodes = arguments.min_episodes(settings, first, hunt.own_jobs());
    let jobs = match hunt.extra_jobs() {
        0 => count(group.jobs() as u64, "run"),
        extra => format!("{} real and {}", hunt.own_jobs(), count(extra as u64, "simulated run")),
    };
    say!(
        "hunting in {} with {jobs} at once, from seed {}, into {}",
        first.name,
        first.seed,
        folder.display()
    );
    folder::note_not_run(folder, &[THE_REST]);
    let progress = Progress::new(&first.name, settings.time, metrics.take());
    let clock = HuntClock::at(Duration::ZERO);
    let (members, filing, first_error, pinned) = Default::default();
    let mut local = LocalHunt { request, hunt, group, clock, progress, members, filing, first_error, pinned };
    local.search().await;

    let LocalHunt { mut request, hunt, progress, members, filing, first_error, group, .. } = local;
    drop(progress);
    filing.join_all().await;
    first_error.filter(|_| members.is_empty()).map_or(Ok(()), Err)?;
    let mut ended = Ended {
        plan: request.first.name.clone(),
        build: request.arguments.plan.build.clone(),
        id: None,
        settings: request.settings.clone(),
        ledger: hunt.ledger().clone(),
        folder: request.folder.to_owned(),
        members,
        shrunk: BTreeMap::new(),
        transitions: request.corpus.covered(),
        code_coverage: group.code_coverage.and_then(|meter| meter.save_total(request.folder)),
    };
    if let Some(time) = request.arguments.shrink.filter(|_| ended.ledger.tally.problems.is_empty()) {
        ended.save();
        shrink_each(&mut ended, &mut request, time).await;
    }
    Ok(ended)
}

impl LocalHunt<'_> {
    async fn search(&mut self) {
        let mut finished = None;
        loop {
            self.report(finished.take());
            self.start_runs();
            let (running, folder) =
                (self.group.running().map(|run| run.status()).collect(), self.request.folder);
            let place = |run: hunt::RunName| folder.join(run.to_string()).display().to_string();
            self.progress.show(self.hunt.ledger(), self.clock.now(), running, place);
            if self.hunt.ledger().is_over {
                return;
            }
            match self.group.next().await {
                Event::Finished(run) => finished = Some(*run),
                Event::Interrupted => {
                    self.progress.line.say("ending the hunt; interrupt again to abandon its runs");
                    self.hunt.interrupt();
                }
                Event::Tick => {}
            }
        }
    }

    fn report(&mut self, mut finished: Option<Finished<Started>>) {
        // No local run is lost, so a failure matters only once its run has ended.
        let mut states = Vec::from_iter(
            self.group.running().map(|run| (run.tag.number, RunState::Running { has_failed: false })),
        );
        if let Some(run) = &finished {
            let no_verdict = |error| {
                if run.tag.is_extra && !run.had_failed {
                    return RunState::Lost(format!("{error:#}"));
                }
                let problem = format!("{} reached no verdict: {error:#}", run.folder.display());
                self.progress.line.say(&problem);
                RunState::NoVerdict(problem)
            };
            states.push((run.tag.number, run.state(self.clock, Saved::Yes).unwrap_or_else(no_verdict)));
        }
        for (number, directive) in self.hunt.receive(Local::MACHINE, states) {
            match (directive, finished.take_if(|run| run.tag.number == number)) {
                (Directive::Counted { is_kept }, Some(run)) => self.file(run, is_kept),
                (_, Some(run)) => {
                    drop(self.filing.spawn_blocking(|| drop(std::fs::remove_dir_all(run.folder))))
                }
                (_, None) => self.group.cancel(number),
            }
        }
    }

    fn file(&mut self, Finished { folder, result, .. }: Finished<Started>, is_kept: bool) {
        let result = match result {
            Ok(result) => result,
            Err(error) => return self.first_error = self.first_error.take().or(Some(error)),
        };
        self.request.corpus.add_run(&RunDir::at(&folder));
        let variant = format!("#{}", self.members.len() + 1);
        self.members.push(Member { variant, folder: folder.clone(), result: result.clone() });
        let is_kept = is_kept || self.request.settings.keep_all;
        if is_kept && result.engine.is_simulated() {
            self.share_files(&folder).unwrap_or_else(|error| debug!("a run keeps its own copies: {error:#}"));
        }
        self.filing.spawn_blocking(move || {
            publish(&result, &folder);
            if !is_kept {
                prune(folder);
            }
        });
    }

    /// A hunt may keep a thousand runs, and each simulated one has a copy of the store's programs.
    fn share_files(&mut self, folder: &Path) -> Result<()> {
        let own = Pinned::load(&RunDir::at(folder))?;
        for earlier in &self.pinned {
            if own.share_files_of(earlier)? {
                return Ok(());
            }
        }
        self.pinned.push(own);
        Ok(())
    }

    fn start_runs(&mut self) {
        let Request { arguments, corpus, folder, .. } = &self.request;
        let with_seed = |seed| arguments.plan_with_seed(seed);
        for order in
            self.hunt.assign(self.clock.now(), Local::MACHINE, self.hunt.capacity, &Plans(with_seed, corpus))
        {
            let ((tag, on_failure), folder) = (Started::now(&order), folder.join(order.name().to_string()));
            self.group.start_with(on_failure, folder, tag, async move |id, options, run_dir| {
                let parent = if order.is_extra { Parent::ThisProcessYielding } else { Parent::ThisProcess };
                let options = Options { parent_of_simulations: parent, ..options };
                Runner { fleet: None, options, corpus: None }.run(order.plan, id, run_dir).await
            });
        }
    }
}

/// Shrinks the runs with new failures. The outcome does not change the hunt's verdict.
async fn shrink_each(ended: &mut Ended, Request { arguments, corpus, .. }: &mut Request<'_>, time: Duration) {
    for (name, signatures) in ended.ledger.tally.runs_with_new_failures() {
        let (run, signatures) = (&ended.folder_of(name), &signatures);
        match shrink(shrink::Request {
            run,
            out: None,
            signatures,
            time: Some(time),
            jobs: arguments.jobs,
            fleet: None,
            engine: None,
            only_measures: false,
        })
        .await
        {
            Ok(shrunk) => {
                arguments.add_to_corpus(corpus, name.seed, &shrunk);
                if ended.shrunk.entry(name.number).or_insert(shrunk).interrupted {
                    return;
                }
            }
            Err(error) => warn!("{} was not shrunk: {error:#}", run.display()),
        }
    }
}

/// Deletes a run's large files, and leaves the result, the plans and the report.
fn prune(folder: PathBuf) {
    let run = RunDir::at(folder);
    for bulk in [
        run.record(),
        run.evidence(),
        run.logs(),
        run.folder().join(results::SAVED_DISKS),
        run.folder().join(simulated_run::FOLDER),
    ] {
        std::fs::remove_dir_all(bulk).ok();
    }
}
