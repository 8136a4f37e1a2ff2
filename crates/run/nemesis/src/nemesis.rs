//! The nemesis's own loop: take over from any predecessor, run the schedule, and heal everything.

use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use history::Time;
use plan::Plan;
use results::event_log::{EventLog, Hazard, ServiceEvent};
use results::journal::{Covers, Ending, Episode, Injection};
use sandbox::Evidence;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::deadlines::{MAX_RETRIES, min_fault_free};
use crate::episode::action_trials::FirstActions;
use crate::episode::binding::PastRoles;
use crate::episode::load_end::LoadEnd;
use crate::executor::Executor;
use crate::fault_budget::FaultBudget;
use crate::journal;
use crate::observe::events::EventTally;
use crate::requests::{Begin, CollectedExits, DriverReport, Examined, FailureSummary, Progress};
use crate::schedule::{Scheduler, Situation, Turn, scheduler};

pub struct Nemesis {
    /// The episodes that predecessors journalled.
    inherited: Vec<Episode>,
    taken_over: SetOnce<()>,
    load: SetOnce<Begin>,
    load_end: LoadEnd,
    finished: SetOnce<Evidence>,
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
            inherited: journal.episodes,
            taken_over: SetOnce::new(),
            load: SetOnce::new(),
            load_end: LoadEnd::default(),
            finished: SetOnce::new(),
        })
    }

    /// Answers [`Begin`].
    pub fn begin(&self, load: Begin) -> Progress {
        self.load.set(load).ok();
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
            invalid_reason: self.executor.given_up.get().or(self.executor.invalid_reason.get()).cloned(),
            has_given_up: self.executor.given_up.initialized(),
            failures: self.executor.failed_checks.added_to(self.executor.failures.summary()),
            is_load_paused: self.executor.windows.is_load_paused(),
            stopped_waiting: self.executor.windows.stopped_waiting(),
        }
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
        let is_silent =
            async |node| (!self.executor.watchdog.collect_exits(node, within).await).then_some(node);
        let silent = join_all(self.executor.plan.store.provisioned().map(is_silent)).await;
        CollectedExits {
            silent: silent.into_iter().flatten().collect(),
            // Read first, so that `last_start` covers every start that is counted.
            starts: self.executor.failures.starts(),
            last_start: self.executor.failures.last_start(),
        }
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
    pub fn note_report(&self, report: DriverReport) {
        if let Some(nodes) = self.executor.traffic.note_report(report, self.executor.cluster.now().latest) {
            self.executor.windows.append_now(ServiceEvent::Members { nodes });
        }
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
            never = self.executor.machine_monitor.run() => never,
            never = self.executor.keep_watching() => never,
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
            }
            self.executor.watchdog.run().await
        };
        let work = async {
            let mut past = self.take_over().await?;
            self.taken_over.set(()).ok();
            let load = load().await;
            if let Some(load) = load {
                tokio::select! {
                    biased;
                    followed = self.follow_schedule(*load, &mut past) => followed?,
                    never = self.executor.leaders.keep_surveying(), if !self.executor.plan.faults.planned_kinds().is_empty() => never,
                }
            }
            self.guard_end_of_load(&mut past).await?;
            self.recover_from_outages_until(self.executor.finishing.cancelled(), &mut past).await?;
            self.executor.finish_trials(&past.actions).await?;
            let recovered = self.executor.recover(&[], &mut past.fault_budget).await?;
            if recovered.confirmed {
                self.executor.run_checks().await;
            }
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

    /// Heals what a predecessor may have left in force. How much of its episode happened is unknown, so none of it
    /// counts, and its turn is repeated.
    async fn take_over(&self) -> Result<ScheduleState<'_>> {
        let mut past = ScheduleState::new(&self.executor.plan);
        for episode in &self.inherited {
            let mut episode = episode.clone();
            self.open(&episode, &mut past);
            if episode.ending.is_none() {
                tracing::warn!("taking over in the middle of \"{}\"", episode.name);
                past.fault_budget.add(FaultBudget::read(&self.executor.store).await?);
                // The journal may not name the current leader that a step damaged.
                past.fault_budget.damaged.extend(self.executor.failures.nodes_with(Hazard::is_damage));
                self.executor.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
                let restored = self.executor.recover(&episode.faults, &mut past.fault_budget).await?;
                episode.ending = Some(self.executor.ending(restored, Ending::Abandoned));
                journal::write_episode(&self.executor.store, past.episodes, &episode).await?;
            }
            self.conclude(&episode, &mut past);
        }
        let unplanned = FaultBudget::read(&self.executor.store).await?;
        past.stuck |= unplanned.is_fresh();
        past.fault_budget.add(unplanned);
        self.executor.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
        self.executor.failures.note_repairs().await;
        Ok(past)
    }

    async fn follow_schedule(&self, load: Begin, past: &mut ScheduleState<'_>) -> Result<()> {
        let (end, quiet) = (self.instant(load.end), self.executor.plan.faults.quiet);
        let mut turn: Option<Turn> = None;
        if !self.executor.plan.faults.kinds.is_empty() {
            self.executor.finishing.run_until_cancelled(self.executor.shards()).await;
        }
        past.events.begin(&*self.executor.cluster, &self.executor.all()).await;
        while self.can_inject_more(end, past).await? {
            // A retry runs the same script, whatever time is left.
            let is_retry = past.retries > 0;
            let time_left = end
                .saturating_duration_since(Instant::now())
                .saturating_sub(past.recovery.unwrap_or_default());
            let shards = self.executor.leaders.last_known();
            let situation = Situation::alone(if is_retry { Duration::MAX } else { time_left }, &shards);
            turn = turn.filter(|_| is_retry).or_else(|| past.scheduler.propose(&situation));
            let Some(turn) = &turn else { break };
            let earliest = self.instant(load.start) + turn.script.start.unwrap_or_default();
            let begins = earliest.max(Instant::now() + if is_retry { quiet.least } else { turn.quiet });
            match self.executor.machine_monitor.unless_outage(self.hold_recovery_window(begins, past)).await {
                Some(true) => self.perform(turn, past).await?,
                Some(false) => break,
                None => {}
            }
        }
        // A recovery window that an outage interrupted may show no service, so it is repeated.
        while self.executor.given_up.get().is_none() {
            let lacking = min_fault_free(&self.executor.plan).saturating_sub(past.fault_free);
            let until = end.max(Instant::now() + quiet.least.max(lacking));
            match self.executor.machine_monitor.unless_outage(self.hold_recovery_window(until, past)).await {
                Some(_) => break,
                None => self.await_recovery(past).await?,
            }
        }
        Ok(())
    }

    /// Returns once the run is finishing, or can no longer pass.
    async fn guard_end_of_load(&self, past: &mut ScheduleState<'_>) -> Result<()> {
        while !past.stuck && self.executor.given_up.get().is_none() {
            let guard = self.load_end.guard(&self.executor);
            let guard = self.executor.machine_monitor.unless_outage(guard);
            match self.executor.finishing.run_until_cancelled(guard).await {
                Some(Some(())) => break,
                Some(None) => self.await_recovery(past).await?,
                None => break,
            }
        }
        self.load_end.allow();
        Ok(())
    }

    /// Injects nothing `until` then, and longer if the store has not served. Returns false if the run is finishing.
    async fn hold_recovery_window(&self, until: Instant, past: &ScheduleState<'_>) -> bool {
        if past.stuck {
            return self.executor.sleep_unless_finishing(until).await;
        }
        let hold = async {
            self.executor.hold_window(until).await;
            self.executor.run_checks().await;
        };
        self.executor.finishing.run_until_cancelled(hold).await.is_some()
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
                () = self.executor.machine_monitor.alarm(), if self.executor.given_up.get().is_none() => {}
            }
            self.await_recovery(past).await?;
        }
    }

    async fn await_recovery(&self, past: &mut ScheduleState<'_>) -> Result<()> {
        past.stuck = !self.executor.recover_with_retries(&[], &mut past.fault_budget).await?.confirmed;
        Ok(())
    }

    async fn perform(&self, turn: &Turn, past: &mut ScheduleState<'_>) -> Result<()> {
        Box::pin(self.executor.await_ready_after_outside_stop()).await;
        let shards = if turn.needs_leader() {
            self.executor.shards().await
        } else {
            self.executor.leaders.last_known()
        };
        let binding = turn.bind(&self.executor.plan, &shards, &past.roles, &past.fault_budget.damaged);
        let covers = turn.covers.iter().copied().chain(repeat(Covers::default()));
        let mut episode = Episode {
            turn: past.turns,
            name: turn.script.name.clone(),
            script: turn.script.clone(),
            origin: turn.origin,
            waits: Vec::new(),
            leader_changes: Vec::new(),
            rare_events: Vec::new(),
            routine_events: Vec::new(),
            trace: None,
            began: self.executor.cluster.now().earliest,
            faults: binding
                .faults
                .iter()
                .cloned()
                .zip(covers)
                .map(|(fault, covers)| Injection::intended(fault, covers))
                .collect(),
            // If an outage is what hid the leader, the episode is spoiled before its first step.
            ending: binding
                .refusal
                .clone()
                .filter(|_| !self.executor.machine_monitor.is_alarmed())
                .map(Ending::Skipped),
        };
        if let (Some(Ending::Skipped(why)), true) = (episode.ending.clone(), turn.script.optional) {
            episode.faults.iter_mut().for_each(|fault| fault.forgo(&why));
        }
        self.executor.windows.close(ServiceEvent::Disturbed, Some(episode.began));
        journal::write_episode(&self.executor.store, past.episodes, &episode).await?;
        self.open(&episode, past);
        self.executor.failures.note_episode().await?;
        if episode.ending.is_none() {
            episode =
                self.executor.run_script(turn, binding, episode, past.episodes, past.retries > 0).await?;
            past.fault_budget.add(FaultBudget::of_episode(&self.executor.plan, &episode));
            episode.ending = Some(self.executor.recover_from(&episode, &mut past.fault_budget).await?);
            if matches!(episode.ending, Some(Ending::Recovered(_))) {
                self.check_overlap(&mut episode).await;
            }
            if episode.needs_retry() && past.retries < MAX_RETRIES && !self.executor.finishing.is_cancelled()
            {
                episode.ending = Some(Ending::Retried(self.executor.cluster.now().latest));
            } else if episode.script.optional {
                forgo_missed(&mut episode);
            }
            episode.leader_changes = self.executor.leaders.take_changes();
            past.events.describe(&*self.executor.cluster, &self.executor.all(), &mut episode).await;
            journal::write_episode(&self.executor.store, past.episodes, &episode).await?;
        }
        for injection in &episode.faults {
            tracing::info!(confirmed = episode.stands() && injection.is_confirmed(), "{injection}");
        }
        self.conclude(&episode, past);
        self.executor.failures.note_repairs().await;
        Ok(())
    }

    /// Marks the faults that no request overlapped. In a drawn optional script such a fault just counts for nothing, so
    /// it is not worth a retry, or waiting for the requests that are still outstanding. A saved schedule's scripts are
    /// optional too, but are the plan's own, and must be tried again.
    async fn check_overlap(&self, episode: &mut Episode) {
        let is_dispensable = episode.is_dispensable(&self.executor.plan);
        let wait = if is_dispensable { Duration::ZERO } else { self.executor.plan.workload.timeout };
        let check = async |fault: &mut Injection| {
            let Some(window) = fault.window.filter(|_| fault.is_confirmed()) else { return };
            fault.missed_the_load = !self.executor.traffic.overlapped(window, wait).await;
        };
        self.executor.finishing.run_until_cancelled(join_all(episode.faults.iter_mut().map(check))).await;
        if is_dispensable {
            forgo_missed(episode);
        }
    }

    fn open(&self, episode: &Episode, past: &mut ScheduleState<'_>) {
        past.begin(&self.executor.plan, episode);
        self.executor.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
    }

    fn conclude(&self, episode: &Episode, past: &mut ScheduleState<'_>) {
        if let Some(why) = episode.invalid_reasons().into_iter().next().filter(|_| episode.stands()) {
            self.executor.invalid_reason.set(why).ok();
        }
        past.end(&self.executor.plan, episode);
        self.executor.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
    }

    fn instant(&self, time: Time) -> Instant {
        let ahead = time.0.saturating_sub(self.executor.cluster.now().latest.0);
        let (now, gap) = (Instant::now(), Duration::from_nanos(ahead.unsigned_abs()));
        if ahead >= 0 { now + gap } else { now.checked_sub(gap).unwrap_or(now) }
    }
}

/// Counts each fault of an optional script that overlapped no request as not reached.
fn forgo_missed(episode: &mut Episode) {
    let missed = episode.faults.iter_mut().filter(|fault| fault.missed_the_load);
    missed.for_each(Injection::forgo_for_lack_of_load);
}

/// What the episodes so far imply for the next one.
struct ScheduleState<'a> {
    scheduler: Box<dyn Scheduler + 'a>,
    roles: PastRoles,
    actions: FirstActions,
    events: EventTally,
    /// The shortest recovery so far, which is the best estimate of the next.
    recovery: Option<Duration>,
    /// The time between the episodes so far, and when the last of them ended.
    fault_free: Duration,
    recovered: Option<Time>,
    episodes: usize,
    turns: usize,
    /// How many times the current turn has been retried.
    retries: u32,
    fault_budget: FaultBudget,
    /// Whether the store has not recovered from the last episode. No fault is injected until it has.
    stuck: bool,
}

impl<'a> ScheduleState<'a> {
    fn new(plan: &'a Plan) -> ScheduleState<'a> {
        let (roles, events, recovery, episodes, turns, retries, fault_budget, stuck) = Default::default();
        ScheduleState {
            scheduler: scheduler(plan),
            roles,
            actions: FirstActions::default(),
            events,
            recovery,
            fault_free: Duration::ZERO,
            recovered: None,
            episodes,
            turns,
            retries,
            fault_budget,
            stuck,
        }
    }

    fn begin(&mut self, plan: &Plan, episode: &Episode) {
        if !matches!(episode.ending, Some(Ending::Skipped(_))) {
            self.fault_budget.add(FaultBudget::of_episode(plan, episode));
        }
    }

    fn end(&mut self, plan: &Plan, episode: &Episode) {
        self.scheduler.observe(episode);
        self.roles.observe(episode);
        self.actions.observe(plan, self.episodes, episode);
        self.recovery = self.recovery.into_iter().chain(episode.recovery_time()).min();
        self.fault_free += self.recovered.take().map_or(Duration::ZERO, |at| episode.began.since(at));
        if let Some(Ending::Recovered(at)) = episode.ending {
            self.recovered = Some(at);
        }
        self.episodes += 1;
        self.turns = episode.turn + usize::from(episode.stands());
        let is_retried = matches!(episode.ending, Some(Ending::Retried(_)));
        self.retries = if episode.stands() { 0 } else { self.retries + u32::from(is_retried) };
        self.stuck = matches!(episode.ending, Some(Ending::Stuck(_) | Ending::NoRecovery));
        if !self.stuck {
            self.fault_budget.note_recovery(plan);
        }
    }
}
