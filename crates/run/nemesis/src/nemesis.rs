//! The nemesis's own loop: take over from any predecessor, run the schedule, and heal everything.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use history::Time;
use parking_lot::Mutex;
use plan::Plan;
use results::event_log::{EventLog, Hazard, ServiceEvent};
use results::journal::{Ending, Episode, Journal, Nodes};
use sandbox::Evidence;
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;

use crate::batch::run_batch;
use crate::cluster::Cluster;
use crate::deadlines::outage_timeout;
use crate::episode::incidents::is_within;
use crate::episode::load_end::LoadEnd;
use crate::executor::Executor;
use crate::experiment::Experiment;
use crate::fault_budget::FaultBudget;
use crate::journal;
use crate::requests::{Begin, CollectedExits, DriverReport, Examined, FailureSummary, Progress};
use crate::schedule::Situation;
use crate::schedule_state::ScheduleState;

/// If the first recovery window is longer, the plan's checks run at its start as well as at its end.
const MAX_FIRST_CHECK_DELAY: Duration = Duration::from_secs(2);

pub struct Nemesis {
    /// What predecessors journalled, until it has been replayed.
    inherited: Mutex<Journal>,
    taken_over: SetOnce<()>,
    load: SetOnce<Begin>,
    /// Set by a request that comes only once the load has begun. One that takes over in the final reads gets no other.
    sighted: SetOnce<()>,
    /// By how much the controller has put off the end in `load`.
    extension: watch::Sender<Duration>,
    load_end: LoadEnd,
    may_inject: AtomicBool,
    ignores_holds: AtomicBool,
    /// The latest incident that the last batch has been compared with.
    examined_incident: Mutex<Option<history::Interval>>,
    finished: SetOnce<Evidence>,
    /// Held while the store recovers from an outage between episodes.
    recovering: tokio::sync::Mutex<()>,
    /// Keeps an earlier sighting from being committed over a later one.
    committing_sighting: tokio::sync::Mutex<()>,
    experiment: Arc<Experiment>,
    executor: Executor,
}

impl Nemesis {
    /// `store` must be fenced, so that this is the journal's only writer.
    pub async fn new(
        plan: Plan,
        cluster: Arc<dyn Cluster>,
        store: coordination::Coordinator,
        log: Arc<dyn EventLog>,
    ) -> Result<Nemesis> {
        let journal = journal::read_journal(&store).await?;
        Ok(Nemesis {
            executor: Executor::new(plan, cluster, store, log, &journal).await?,
            inherited: Mutex::new(journal),
            taken_over: SetOnce::new(),
            load: SetOnce::new(),
            sighted: SetOnce::new(),
            extension: watch::Sender::default(),
            load_end: LoadEnd::default(),
            may_inject: AtomicBool::new(true),
            ignores_holds: AtomicBool::new(false),
            examined_incident: Mutex::default(),
            finished: SetOnce::new(),
            recovering: Default::default(),
            committing_sighting: Default::default(),
            experiment: Arc::default(),
        })
    }

    pub(crate) fn making(self, experiment: Arc<Experiment>) -> Nemesis {
        Nemesis { experiment, ..self }
    }

    /// Answers [`Begin`].
    pub fn begin(&self, load: Begin) -> Progress {
        self.load.set(load).ok();
        self.executor.failures.note_load_start(load.start);
        self.executor.is_extension_spent.store(load.is_extension_spent, Ordering::Relaxed);
        let extension = self.load.get().map(|first| load.end.since(first.end)).unwrap_or_default();
        if extension > *self.extension.borrow() {
            self.extension.send_replace(extension);
            self.load_end.put_off();
        }
        let planned = self.executor.running.faults_in_force();
        let outages = self
            .executor
            .machine_monitor
            .missing()
            .into_iter()
            .map(|node| format!("unplanned outage of {node}"));
        Progress {
            in_force: planned.into_iter().chain(outages).collect(),
            done: self.load_end.is_allowed(&self.executor, load.start),
            may_inject: self.may_inject.load(Ordering::Relaxed),
            ignores_holds: self.ignores_holds.load(Ordering::Relaxed),
            invalid_reason: self
                .executor
                .given_up
                .get()
                .or(self.executor.invalid_reason.get())
                .filter(|_| !self.executor.harm.initialized())
                .cloned(),
            has_given_up: self.executor.given_up.initialized() || self.executor.is_overdue_for_good(),
            ends_experiment: self.experiment.is_over(self.executor.cluster.now().latest),
            failures: self.executor.failed_checks.added_to(self.executor.failures.summary()),
            is_load_paused: self.executor.windows.is_load_paused(),
            burst_until: self.executor.bursts.until(self.executor.cluster.now().latest),
            idle_until: self.executor.idleness.until(),
            stopped_waiting: self.executor.windows.stopped_waiting(),
        }
    }

    /// Answers [`Hold`](crate::Hold).
    pub fn hold(&self, is_held: bool) -> bool {
        self.executor.suspension.set(is_held)
    }

    /// Answers [`SightNodes`](crate::SightNodes).
    pub async fn sight_nodes(&self, after: Time) -> Result<bool> {
        self.sighted.set(()).ok();
        let Executor { machine_monitor, watchdog, failures, store, .. } = &self.executor;
        let nodes = &self.executor.all() - &self.executor.lost_nodes();
        let exits = join_all(nodes.iter().map(|node| watchdog.has_logged_exits(*node)));
        let ((), exits) = tokio::join!(machine_monitor.sight_all(after), exits);
        let _committing = self.committing_sighting.lock().await;
        let seen = |nodes: &Nodes| machine_monitor.last_seen(nodes).unwrap_or(after);
        store.put(&journal::NODES_SEEN, &seen(&self.executor.all())).await?;
        Ok(seen(&nodes).0 >= after.0 && !exits.contains(&false) && failures.flush().await.is_ok())
    }

    /// Answers [`PollExits`](crate::PollExits).
    pub async fn poll_exits(&self) -> FailureSummary {
        // Until it has taken over, a successor does not know which exits are expected.
        self.taken_over.wait().await;
        self.executor.watchdog.inspect(&self.executor.all()).await;
        self.executor.failed_checks.added_to(self.executor.failures.summary())
    }

    /// Answers [`CollectExits`](crate::CollectExits).
    pub async fn collect_exits(&self, within: Duration) -> CollectedExits {
        self.taken_over.wait().await;
        let is_silent = async |node| {
            let has_answered = match self.executor.lost_nodes().contains(&node) {
                true => self.executor.collect_saved_exits(node).await,
                false => self.executor.watchdog.collect_exits(node, within).await,
            };
            (!has_answered).then_some(node)
        };
        let silent = join_all(self.executor.plan.store.provisioned().map(is_silent)).await;
        // The verdict needs to know that the store was ready again.
        tokio::time::timeout(within, self.recovering.lock()).await.ok();
        CollectedExits {
            silent: silent.into_iter().flatten().collect(),
            // Read first, so that `last_start` covers every start that is counted.
            starts: self.executor.failures.starts(),
            last_start: self.executor.failures.last_start(),
        }
    }

    /// Answers [`AwaitOutage`](crate::AwaitOutage).
    pub async fn await_outage(&self, since: Time, lost: Nodes) -> bool {
        let Executor { machine_monitor, given_up, plan, .. } = &self.executor;
        machine_monitor.unless_outage(async {}).await;
        let missed = &machine_monitor.missed_since(since) - &lost;
        if missed.is_empty() {
            return false;
        }
        // One that took over during the final reads has not been told to finish.
        self.executor.finishing.cancel();
        tokio::select! {
            biased;
            _ = given_up.wait() => {}
            () = machine_monitor.end_of_alarm() => {}
        }
        let awaited = &missed - &self.executor.lost_nodes();
        tokio::time::timeout(outage_timeout(plan), machine_monitor.return_of(&awaited)).await.is_ok()
    }

    /// Answers [`ExamineCluster`](crate::ExamineCluster).
    pub async fn examine_cluster(&self, since: Time) -> Result<Examined> {
        // One that took over during the final reads has not been told to finish, and has revived no node so far.
        let needs_heal = !self.finished.initialized() && !self.executor.is_whole().await;
        drop(self.finish().await);
        if needs_heal {
            return Ok(Examined::Restarted);
        }
        self.executor.examine_cluster(since).await
    }

    /// Answers [`DriverReport`].
    pub fn note_report(&self, report: DriverReport) -> Vec<results::obligations::Obligation> {
        let Executor { traffic, windows, cluster, plan, .. } = &self.executor;
        if report.has_failure {
            self.executor.evidence.note_failure();
        }
        if let Some((nodes, shards)) = traffic.note_report(report, cluster.now().latest) {
            windows.append_now(ServiceEvent::Members { nodes, shards });
        }
        traffic.take_wanted(plan)
    }

    /// Answers [`Starved`](crate::Starved).
    pub fn hear_of_starvation(&self, news: results::starvation::News) -> bool {
        self.executor.hear_of_starvation(news)
    }

    /// Answers [`AwaitsReport`](crate::AwaitsReport).
    pub async fn awaits_report(&self, within: Duration) -> bool {
        self.executor.traffic.is_awaited(within).await
    }

    /// Answers [`Finish`](crate::Finish).
    pub async fn finish(&self) -> Evidence {
        self.executor.finishing.cancel();
        self.finished.wait().await.clone()
    }

    /// Returns only if the journal can't be written, since then no fault may be injected.
    pub async fn run(&self) -> Result<()> {
        tokio::select! {
            biased;
            failed = self.work() => failed,
            Err(error) = self.executor.watch_for_harmful_kills() => Err(error),
            never = self.executor.machine_monitor.run() => never,
            never = self.executor.keep_watching() => never,
            never = self.executor.keep_watching_relays() => never,
            never = self.executor.keep_checking_after_exits() => never,
            never = self.executor.windows.keep_flushing() => never,
        }
    }

    async fn work(&self) -> Result<()> {
        let load = async || self.executor.finishing.run_until_cancelled(self.load.wait()).await;
        // The watchdog starts only with the load. Until then, the controller may still be starting the nodes. A
        // predecessor's episode shows that the load has begun, but its faults must be undone before a node is started.
        let watch = async {
            tokio::select! {
                biased;
                _ = self.executor.has_undone_faults.wait() => {}
                _ = async { tokio::join!(self.taken_over.wait(), load()) } => {}
                _ = async { tokio::join!(self.taken_over.wait(), self.sighted.wait()) } => {}
            }
            self.executor.watchdog.run().await
        };
        let work = async {
            let mut past = ScheduleState::new(&self.executor.plan);
            past.experiment = self.experiment.clone();
            let inherited = std::mem::take(&mut *self.inherited.lock());
            self.expose_saved_damage(&inherited).await?;
            self.take_over(&inherited, &mut past).await?;
            past.settle(&inherited);
            drop(inherited);
            tracing::info!("has taken over, after {}", history::count(past.episodes() as u64, "episode"));
            self.taken_over.set(()).ok();
            self.log_inherited_checks().await;
            let load = load().await;
            while let Some(load) = load {
                let extended = self.extension.subscribe();
                tokio::select! {
                    biased;
                    followed = self.follow_schedule(*load, &mut past) => followed?,
                    never = self.executor.leaders.keep_surveying(), if !self.executor.plan.faults.planned_kinds().is_empty() => never,
                }
                if !self.guard_end_of_load(&extended, &mut past).await? {
                    break;
                }
            }
            self.load_end.allow();
            self.ignores_holds.store(true, Ordering::Relaxed);
            self.recover_from_outages_until(self.executor.finishing.cancelled(), &mut past).await?;
            self.executor.finish_trials(&past.actions).await?;
            let recovered = self.executor.recover(&[], &mut past.fault_budget).await?;
            if recovered.confirmed {
                self.executor.run_checks().await;
            } else if self.executor.harm.initialized() {
                let healed = Box::pin(self.executor.heal_survivors()).await;
                self.executor.store.put(&journal::SURVIVORS_HEALED, &healed).await?;
            }
            self.log_inherited_checks().await;
            self.executor.windows.flush().await;
            self.finished.set(recovered).ok();
            // The final reads need every node too.
            self.recover_from_outages_until(std::future::pending(), &mut past).await
        };
        tokio::select! {
            biased;
            failed = work => failed,
            never = watch => never,
        }
    }

    async fn log_inherited_checks(&self) {
        let Executor { open_checks, cluster, windows, .. } = &self.executor;
        open_checks.log_endings(&**cluster, windows).await
    }

    async fn expose_saved_damage(&self, journal: &Journal) -> Result<()> {
        let corrupt = self.executor.plan.store.saved_with(plan::SavedDamage::Corruption);
        if !corrupt.is_empty() && journal.episodes.is_empty() {
            self.executor.failures.expose(Hazard::Corruption, &corrupt).await?;
        }
        Ok(())
    }

    /// Heals what a predecessor may have left in force. How much of its open episodes happened is unknown, so none of
    /// them counts, and their turns are repeated. The `journal` has the episodes that follow those of the `past`.
    async fn take_over(&self, journal: &Journal, past: &mut ScheduleState<'_>) -> Result<()> {
        past.fault_budget.damaged.extend(self.executor.plan.store.damaged_from_the_start());
        for batch in journal.batches() {
            let (first, mut episodes) = (past.episodes(), batch.episodes().to_vec());
            episodes.iter().for_each(|episode| self.executor.open(episode, past));
            let ending = match batch.last_to_end().ending.clone() {
                Some(ending) => ending,
                None => self.abandon(&mut episodes, first, past).await?,
            };
            episodes.iter().for_each(|episode| self.executor.conclude(episode, past));
            self.executor.conclude_batch(Some(&ending), past);
        }
        let unplanned = FaultBudget::read(&self.executor.store).await?;
        past.stuck |= unplanned.is_fresh();
        past.fault_budget.add(unplanned);
        self.executor.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
        self.executor.failures.note_repairs().await;
        Ok(())
    }

    /// Ends those `episodes` that a predecessor left open. They begin at the place `first` in the journal.
    async fn abandon(
        &self,
        episodes: &mut [Episode],
        first: usize,
        past: &mut ScheduleState<'_>,
    ) -> Result<Ending> {
        let Executor { store, failures, .. } = &self.executor;
        let mut faults = Vec::new();
        for episode in episodes.iter().filter(|episode| episode.ending.is_none()) {
            tracing::warn!("taking over in the middle of \"{}\"", episode.name);
            faults.extend(episode.faults.clone());
        }
        past.fault_budget.add(FaultBudget::read(store).await?);
        // The journal may not name the current leader that a step damaged.
        past.fault_budget.damaged.extend(failures.nodes_with(Hazard::is_damage));
        failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
        let restored = self.executor.recover(&faults, &mut past.fault_budget).await?;
        let ending = self.executor.ending(restored, Ending::Abandoned);
        for (number, episode) in (first..).zip(episodes) {
            if episode.ending.is_none() {
                episode.ending = Some(ending.clone());
                journal::write_episode(store, number, episode).await?;
            }
        }
        Ok(ending)
    }

    async fn follow_schedule(&self, load: Begin, past: &mut ScheduleState<'_>) -> Result<()> {
        let end = || self.instant(load.end + *self.extension.borrow());
        if !self.executor.plan.faults.kinds.is_empty() {
            self.executor.finishing.run_until_cancelled(self.executor.shards()).await;
        }
        past.events.begin(&self.executor).await;
        loop {
            self.may_inject.store(true, Ordering::Relaxed);
            self.inject_faults(load.start, &end, past).await?;
            self.may_inject.store(false, Ordering::Relaxed);
            if self.executor.given_up.initialized() {
                return Ok(());
            }
            // A recovery window that an outage interrupted may show no service, so it is repeated.
            let until = end().max(Instant::now() + past.last_window());
            if self
                .executor
                .machine_monitor
                .unless_outage(self.hold_recovery_window(until, past))
                .await
                .is_some()
                && !self.repeats_last_batch(past).await?
            {
                return Ok(());
            }
        }
    }

    /// Runs batches until the scheduler has none that fits before the load's `end`.
    async fn inject_faults(
        &self,
        start: Time,
        end: impl Fn() -> Instant,
        past: &mut ScheduleState<'_>,
    ) -> Result<()> {
        let mut packed = past.episodes().saturating_sub(2 * journal::PAGE);
        while self.can_inject_more(end(), past).await? {
            let time_left = past.time_for_faults(end().saturating_duration_since(Instant::now()));
            let shards = self.executor.leaders.last_known();
            let now = self.executor.cluster.now().latest;
            let Some(turn) = past.propose_at(now, &Situation::alone(time_left, &shards)) else { break };
            let earliest = self.instant(start) + turn.script.start.unwrap_or_default() + past.idle;
            let begins = earliest.max(Instant::now() + turn.quiet);
            match self.executor.machine_monitor.unless_outage(self.hold_recovery_window(begins, past)).await {
                Some(true) if self.repeats_last_batch(past).await? => {}
                Some(true) if let Some(why) = past.spent_upgrade() => {
                    return self.executor.ask_for_fresh_cluster(why).await;
                }
                Some(true) => {
                    // The last batch may yet be voided, so only those before it are packed.
                    let first = past.episodes();
                    let _no_copies = self.executor.evidence.hold_off().await;
                    Box::pin(run_batch(&self.executor, past, turn, end())).await?;
                    if past.episodes() > first {
                        journal::pack_pages(
                            &self.executor.store,
                            std::mem::replace(&mut packed, first)..first,
                        )
                        .await?;
                    }
                    if past.episodes() >= past.settled_episodes() + journal::PAGE {
                        self.last_batch(past).await?;
                    }
                }
                Some(false) => break,
                None => {}
            }
        }
        Ok(())
    }

    /// Returns false once the run is finishing or can no longer pass, and true if the load has been `extended`.
    async fn guard_end_of_load(
        &self,
        extended: &watch::Receiver<Duration>,
        past: &mut ScheduleState<'_>,
    ) -> Result<bool> {
        while !past.stuck && self.executor.given_up.get().is_none() {
            let guard = self.unless_suspended(|| self.load_end.guard(&self.executor));
            let guard = self.executor.machine_monitor.unless_outage(guard);
            // A suspension puts the end off as it goes, and must not be interrupted for that.
            let resumed_with_more_time = async {
                extended.clone().changed().await.ok();
                self.executor.suspension.until(false).await
            };
            let guarded = tokio::select! {
                biased;
                guarded = self.executor.finishing.run_until_cancelled(guard) => guarded,
                () = resumed_with_more_time => None,
            };
            self.load_end.put_off();
            match guarded {
                Some(None) => self.await_recovery(past).await?,
                Some(Some(())) => break,
                None => return Ok(!self.executor.finishing.is_cancelled()),
            }
        }
        Ok(false)
    }

    /// Injects nothing `until` then, and longer if the store has not served. Returns false if the run is finishing.
    async fn hold_recovery_window(&self, until: Instant, past: &ScheduleState<'_>) -> bool {
        if past.stuck {
            return self.executor.sleep_unless_finishing(until).await;
        }
        let hold = async {
            // Only a check that has passed can blame the store, which the load alone may break.
            if self.executor.owes_a_first_check() && until > Instant::now() + MAX_FIRST_CHECK_DELAY {
                self.unless_suspended(|| self.executor.hold_window(Instant::now())).await;
                self.executor.run_checks().await;
            }
            self.unless_suspended(|| self.executor.hold_window(until)).await;
            self.executor.run_checks().await;
        };
        self.executor.finishing.run_until_cancelled(hold).await.is_some()
    }

    async fn unless_suspended<W: Future<Output = ()>>(&self, work: impl Fn() -> W) {
        Box::pin(self.executor.suspension.around(|| self.executor.hold_window(Instant::now()), work)).await
    }

    /// Waits out any outage, and returns whether more faults are worth injecting. A store that missed its recovery
    /// limit can't pass, but if it recovers before the load's `end`, more faults may still show a violation.
    async fn can_inject_more(&self, end: Instant, past: &mut ScheduleState<'_>) -> Result<bool> {
        let is_alarmed = self.executor.machine_monitor.is_alarmed();
        if is_alarmed || past.stuck {
            tokio::select! {
                biased;
                _ = self.executor.sleep_unless_finishing(end), if !is_alarmed => {}
                waited = self.await_recovery(past) => waited?,
            }
        }
        Ok(!past.stuck && self.executor.given_up.get().is_none())
    }

    async fn recover_from_outages_until(
        &self,
        until: impl Future<Output = ()>,
        past: &mut ScheduleState<'_>,
    ) -> Result<()> {
        let mut until = std::pin::pin!(until);
        loop {
            tokio::select! {
                biased;
                () = &mut until => return Ok(()),
                // Nothing is left to heal, and the run may end before a new recovery window has shown anything.
                () = self.executor.machine_monitor.pause(), if self.finished.initialized() => {
                    self.executor.machine_monitor.outlast_pause().await;
                    continue;
                }
                () = self.executor.machine_monitor.alarm(), if self.executor.given_up.get().is_none() => {}
            }
            self.await_recovery(past).await?;
        }
    }

    async fn await_recovery(&self, past: &mut ScheduleState<'_>) -> Result<()> {
        let _recovering = self.recovering.lock().await;
        let is_interrupted = self.executor.is_last_batch_interrupted();
        past.stuck = !self.executor.recover_with_retries(&[], &mut past.fault_budget).await?.confirmed;
        if is_interrupted && !past.stuck && !self.executor.finishing.is_cancelled() {
            self.repeat_last_batch(past, false).await?;
        }
        Ok(())
    }

    /// Call it once the store has served after that batch.
    async fn repeats_last_batch(&self, past: &mut ScheduleState<'_>) -> Result<bool> {
        if self.executor.was_late_for_starvation(past.episodes()).await {
            return self.repeat_last_batch(past, true).await.map(|()| true);
        }
        self.repeats_batch_within_incident(past).await
    }

    /// A stall of the drivers is reported only once it has ended, which may be after the batch that it covered.
    async fn repeats_batch_within_incident(&self, past: &mut ScheduleState<'_>) -> Result<bool> {
        let Some(incident) = self.executor.traffic.last_incident() else { return Ok(false) };
        let is_new = self.examined_incident.lock().replace(incident) != Some(incident);
        if !is_new
            || self.executor.finishing.is_cancelled()
            || !is_within(&self.last_batch(past).await?, incident)
        {
            return Ok(false);
        }
        self.repeat_last_batch(past, false).await.map(|()| true)
    }

    async fn repeat_last_batch(&self, past: &mut ScheduleState<'_>, was_starved: bool) -> Result<()> {
        let mut last = self.last_batch(past).await?;
        self.executor.void(&mut last, past.settled_episodes(), was_starved).await?;
        // The scheduler has counted that batch, so it starts again from before it.
        past.rewind();
        Box::pin(self.take_over(&last, past)).await
    }

    /// The journal with only its last batch. All earlier ones are settled in the `past`, and are never read again.
    async fn last_batch(&self, past: &mut ScheduleState<'_>) -> Result<Journal> {
        let mut journal = journal::read_journal_from(&self.executor.store, past.settled_episodes()).await?;
        past.settle(&journal);
        journal.episodes.drain(..journal.settled_episodes());
        Ok(journal)
    }

    fn instant(&self, time: Time) -> Instant {
        let ahead = time.0.saturating_sub(self.executor.cluster.now().latest.0);
        let (now, gap) = (Instant::now(), Duration::from_nanos(ahead.unsigned_abs()));
        if ahead >= 0 { now + gap } else { now.checked_sub(gap).unwrap_or(now) }
    }
}
