//! Runs one batch: an episode on a healthy store, any others that fit beside it, and then the store's recovery.
//!
//! While steps are running, each shard whose nodes are free gets another episode. An episode frees its nodes only once
//! the load has seen them serve again, so no later fault can cure a hang unseen. When no step is running, the whole store
//! must recover within its limit, as after a single episode. Each episode has its own entry in the journal, and a
//! successor heals all those that have no ending.
//!
//! [`Occupancy`] and [`ScheduleState`] decide, and this module does their I/O. `journal/side-by-side.md` has the options.

mod occupancy;

use std::time::Duration;

use adapters::Shard;
use anyhow::Result;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use results::event_log::ServiceEvent;
use results::journal::{Ending, Episode, Injection, Origin};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, timeout};

use self::occupancy::{Member, Occupancy};
use crate::episode::binding::Binding;
use crate::executor::Executor;
use crate::journal;
use crate::schedule::{Situation, Turn};
use crate::schedule_state::ScheduleState;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a survey may take beside other episodes, which may have frozen many nodes.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(100);

/// An episode that is in the journal, and whose steps are to run.
struct Begun {
    number: usize,
    turn: Turn,
    binding: Binding,
    episode: Episode,
    is_retry: bool,
}

/// An episode whose steps are over, with its place in the journal.
type Healed = Result<(usize, Episode)>;

struct BatchRun<'a, 'p> {
    executor: &'a Executor,
    past: &'a mut ScheduleState<'p>,
    occupancy: Occupancy<'a>,
    /// The load's planned end.
    end: Instant,
    begun: UnboundedSender<Begun>,
    /// The free shards for which the scheduler last had nothing that fitted.
    declined: Vec<usize>,
}

pub(crate) async fn run_batch(
    executor: &Executor,
    past: &mut ScheduleState<'_>,
    first: Turn,
    end: Instant,
) -> Result<()> {
    let ((begun, to_run), (ran, healed)) = (unbounded_channel(), unbounded_channel());
    let occupancy = Occupancy::new(&executor.plan, executor.cluster.now().latest);
    let mut batch = BatchRun { executor, past, occupancy, end, begun, declined: Vec::new() };
    // The steps have a future of their own, so that none is late because another episode is being journalled.
    tokio::select! {
        biased;
        never = run_steps(executor, to_run, ran) => never,
        done = batch.run(first, healed) => done,
    }
}

async fn run_steps(
    executor: &Executor,
    mut begun: UnboundedReceiver<Begun>,
    healed: UnboundedSender<Healed>,
) -> ! {
    let run = async |Begun { number, turn, binding, episode, is_retry }: Begun| -> Healed {
        Ok((number, executor.run_script(&turn, binding, episode, number, is_retry).await?))
    };
    let mut running = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(next) = begun.recv() => running.push(run(next)),
            Some(episode) = running.next() => drop(healed.send(episode)),
        }
    }
}

impl BatchRun<'_, '_> {
    async fn run(&mut self, first: Turn, mut healed: UnboundedReceiver<Healed>) -> Result<()> {
        let executor = self.executor;
        Box::pin(executor.await_ready_after_outside_stop()).await;
        let shards =
            if first.needs_survey() { executor.shards().await } else { executor.leaders.last_known() };
        let (mut member, binding) = self.bind(first, &shards);
        // If an outage is what hid the leader, the episode is spoiled before its first step.
        if let Some(why) = binding.refusal.as_ref().filter(|_| !executor.machine_monitor.is_alarmed()) {
            member.episode.skip(why);
            self.announce(&member.episode).await?;
            executor.conclude(&member.episode, self.past);
            executor.conclude_batch(member.episode.ending.as_ref(), self.past);
            executor.failures.note_repairs().await;
            return Ok(());
        }
        // Another episode may be what made a fault misfire, so a retry runs alone.
        let is_shared = shards.len() > 1 && !self.past.owes_a_retry() && member.can_share(&executor.plan);
        let is_dispensable = member.turn.is_dispensable();
        self.begin(member, binding).await?;

        let mut is_suspended = false;
        while !self.occupancy.is_healed() {
            let _quick_reports = self.occupancy.awaits_service().then(|| executor.traffic.subscribe());
            tokio::select! {
                biased;
                Some(next) = healed.recv() => {
                    let (number, episode) = next?;
                    self.past.note_faults(&episode);
                    self.occupancy.note_heal(number, episode, executor.cluster.now().latest);
                }
                () = executor.suspension.until(true), if is_dispensable && !is_suspended => {
                    is_suspended = true;
                    self.occupancy.close();
                    executor.running.cut_short(|_| true);
                }
                () = sleep(POLL_INTERVAL), if is_shared => self.replace_recovered().await?,
            }
        }
        self.recover().await
    }

    /// Ends the episodes whose nodes serve again, and begins others on the shards that are free.
    async fn replace_recovered(&mut self) -> Result<()> {
        let (executor, now) = (self.executor, self.executor.cluster.now().latest);
        let is_disturbed = executor.machine_monitor.is_alarmed() || executor.failures.has_unrecovered_stop();
        if is_disturbed || executor.finishing.is_cancelled() {
            self.occupancy.close();
        }
        let serves = |member: &Member, healed| {
            !is_disturbed
                && executor.traffic.has_recovered(
                    &member.nodes,
                    member.shard,
                    &executor.leaders.last_known(),
                    healed,
                )
        };
        while let Some((number, member)) = self.occupancy.take_recovered(now, serves) {
            self.end(number, member, Ending::Recovered(now), false).await?;
            self.declined.clear();
        }
        if !self.occupancy.takes_more(now) {
            executor.running.cut_short(|episode| episode.origin == Origin::Ageing);
        } else if let Some((member, binding)) = self.next_to_join().await {
            self.begin(member, binding).await?;
        }
        Ok(())
    }

    async fn next_to_join(&mut self) -> Option<(Member, Binding)> {
        let Executor { plan, leaders, traffic, cluster, .. } = self.executor;
        // A node that has stopped answering may hang because of an episode on another shard.
        let silent = &self.executor.all() - &traffic.answering();
        let busy = Vec::from_iter(&self.occupancy.busy(cluster.now().latest) | &silent);
        let free_of = |shards: &[Shard]| {
            Situation { busy: &busy, ..Situation::alone(Duration::ZERO, shards) }.free_shards()
        };
        let free = free_of(&leaders.last_known());
        if free.iter().all(|shard| self.declined.contains(shard)) {
            return None;
        }
        timeout(SURVEY_TIMEOUT, leaders.survey()).await.ok();

        let (shards, under_way) = (leaders.last_known(), self.occupancy.episodes());
        let situation = Situation {
            time_left: self.past.time_for_faults(self.end.saturating_duration_since(Instant::now())),
            shards: &shards,
            under_way: &under_way,
            busy: &busy,
            has_damage: self.occupancy.has_damage(),
        };
        self.declined = situation.free_shards();
        self.declined.first()?;
        let turn = self
            .past
            .propose_at(cluster.now().latest, &situation)
            .filter(|turn| situation.admits(plan, &turn.script))?;
        let (mut member, binding) = self.bind(turn, &shards);
        let is_apart = !member.nodes.iter().any(|node| busy.contains(node));
        (member.can_share(plan) && is_apart && binding.refusal.is_none()).then_some(())?;
        self.declined.clear();
        member.episode.joins_batch = true;
        Some((member, binding))
    }

    fn bind(&self, turn: Turn, shards: &[Shard]) -> (Member, Binding) {
        let (episode, binding) = self.past.bind(&turn, shards, self.executor.cluster.now().earliest);
        (Member { turn, episode, shard: binding.shard, nodes: binding.nodes.clone(), healed: None }, binding)
    }

    async fn begin(&mut self, member: Member, binding: Binding) -> Result<()> {
        let is_retry = self.past.is_retry(&member.episode);
        let number = self.announce(&member.episode).await?;
        let (turn, episode) = (member.turn.clone(), member.episode.clone());
        self.begun.send(Begun { number, turn, binding, episode, is_retry }).ok();
        self.occupancy.add(number, member);
        Ok(())
    }

    /// Makes the `episode` durable before any of its faults, and returns its place in the journal.
    async fn announce(&mut self, episode: &Episode) -> Result<usize> {
        let Executor { windows, failures, store, .. } = self.executor;
        windows.close(ServiceEvent::Disturbed, Some(episode.began));
        let number = self.past.episodes();
        journal::write_episode(store, number, episode).await?;
        if episode.joins_batch {
            // A running step may have damaged a current leader.
            self.past.fault_budget.damaged.extend(failures.damaged());
        }
        self.executor.open(episode, self.past);
        if !episode.joins_batch {
            failures.note_episode().await?;
        }
        Ok(number)
    }

    /// Ends the episodes that are left, with the recovery of the whole store.
    async fn recover(&mut self) -> Result<()> {
        let members = self.occupancy.take_all();
        let faults = Vec::from_iter(members.values().flat_map(|member| member.episode.faults.clone()));
        let ending = self.executor.recover_from(&faults, &mut self.past.fault_budget).await?;
        let last = members.keys().last().copied();
        for (number, member) in members {
            self.end(number, member, ending.clone(), Some(number) == last).await?;
        }
        self.executor.conclude_batch(Some(&ending), self.past);
        self.executor.failures.note_repairs().await;
        Ok(())
    }

    async fn end(
        &mut self,
        number: usize,
        Member { turn, mut episode, .. }: Member,
        ending: Ending,
        is_last: bool,
    ) -> Result<()> {
        let executor = self.executor;
        if matches!(episode.ending.insert(ending), Ending::Recovered(_)) {
            self.check_overlap(&mut episode).await;
        }
        executor.discount_incidents(&mut episode);
        executor.discount_starvation(&mut episode, &turn, self.past).await;
        if !executor.finishing.is_cancelled() && self.past.plan_retry(&episode, turn) {
            episode.ending = Some(Ending::Retried(executor.cluster.now().latest));
        } else if episode.script.optional {
            forgo_missed(&mut episode);
        }
        episode.leader_changes = executor.leaders.take_changes();
        // What provoked an event can be told only once every episode of the batch is known.
        if is_last {
            self.past.events.describe(executor, &mut episode).await;
        }
        journal::write_episode(&executor.store, number, &episode).await?;
        for injection in &episode.faults {
            tracing::info!(confirmed = episode.stands() && injection.is_confirmed(), "{injection}");
        }
        executor.conclude(&episode, self.past);
        Ok(())
    }

    /// Marks the faults that no request overlapped. In a drawn optional script such a fault just counts for nothing, so
    /// it is not worth a retry, or waiting for the requests that are still outstanding. A saved schedule's scripts are
    /// optional too, but are the plan's own, and must be tried again.
    async fn check_overlap(&self, episode: &mut Episode) {
        let Executor { plan, traffic, finishing, .. } = self.executor;
        let is_dispensable = episode.is_dispensable(plan);
        let wait = if is_dispensable { Duration::ZERO } else { plan.workload.timeout };
        let check = async |fault: &mut Injection| {
            let Some(window) = fault.window.filter(|_| fault.is_confirmed()) else { return };
            fault.missed_the_load = !traffic.overlapped(window, wait).await;
        };
        finishing.run_until_cancelled(join_all(episode.faults.iter_mut().map(check))).await;
        if is_dispensable {
            forgo_missed(episode);
        }
    }
}

/// Counts each fault of an optional script that overlapped no request as not reached.
fn forgo_missed(episode: &mut Episode) {
    let missed = episode.faults.iter_mut().filter(|fault| fault.missed_the_load);
    missed.for_each(Injection::forgo_for_lack_of_load);
}

/// What is done alike for this nemesis's episodes and for those that it finds in the journal.
impl Executor {
    pub(crate) fn open(&self, episode: &Episode, past: &mut ScheduleState<'_>) {
        past.begin(episode);
        self.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
    }

    pub(crate) fn conclude(&self, episode: &Episode, past: &mut ScheduleState<'_>) {
        if let Some(reason) = episode.invalid_reasons().into_iter().next().filter(|_| episode.stands()) {
            self.invalid_reason.set(reason.why).ok();
        }
        past.end(episode);
    }

    pub(crate) fn conclude_batch(&self, ending: Option<&Ending>, past: &mut ScheduleState<'_>) {
        past.end_batch(ending);
        *self.last_service.lock() = None;
        self.failures.note_budget(&past.fault_budget.damaged, &past.fault_budget.killed);
    }
}
