//! Recovery: undoes the faults, waits out any outage of a machine, and confirms that the store is ready.
//!
//! One store serves again in 200 ms and another in 20 s, so the adapter is polled until it finds the store ready,
//! within the plan's limit. No fault is injected meanwhile, and the load continues. A node is only ever recreated on
//! its own machine, so there can't be two of it. If the store does not come back, the nemesis gives up, which ends the
//! run.

use std::time::Duration;

use agent::SurvivingState;
use anyhow::Result;
use futures::future::join_all;
use history::{NodeId, Time};
use results::event_log::{Hazard, ServiceEvent};
use results::journal::{Ending, Injection, Nodes, names};
use sandbox::{Action, Condition, Evidence, State};
use tokio::time::{sleep, timeout};

use crate::cluster::{evidence_at, evidence_of, together};
use crate::deadlines::outage_timeout;
use crate::executor::{Executor, RunningEpisode, StepContext};
use crate::fault_budget::FaultBudget;
use crate::faults;
use crate::retries::retry_for;

/// How long to heal the machines that answer at the start of an outage. The same calls also wait for those that don't.
const PARTIAL_HEAL_TIMEOUT: Duration = Duration::from_secs(5);
const OUTAGE_RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Executor {
    /// Recovers from the `faults` of episodes whose steps have run or were cut short by an outage, and returns their ending.
    pub(crate) async fn recover_from(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
    ) -> Result<Ending> {
        tokio::select! {
            biased;
            () = self.await_true_clocks(faults) => {}
            () = self.machine_monitor.alarm() => {}
        }
        let healed = self.cluster.now().latest;
        let recover = async {
            if !faults.iter().all(Injection::is_settled) {
                self.heal_all(faults).await
            } else if self.pending_change().is_some() {
                self.restore_cluster(faults).await
            } else {
                match self.restart_unless_serving(faults).await {
                    Some(ready) => ready,
                    None => self.await_ready().await,
                }
            }
        };
        Ok(match self.machine_monitor.unless_outage(recover).await {
            Some(recovered) if self.log_if_unready(healed, &recovered).await => Ending::NoRecovery,
            Some(recovered) => self.ending(recovered, Ending::Recovered),
            None => {
                let void =
                    if self.machine_monitor.was_paused() { Ending::Interrupted } else { Ending::Spoiled };
                self.ending(self.recover_with_retries(faults, fault_budget).await?, void)
            }
        })
    }

    /// Spares the run most of a limit after `faults` that failed a disk. Their nodes are restarted if the store is not
    /// ready within a quarter of its limit, or does not serve within as long again. One that has become read-only may well
    /// say that it is ready. The waits are whole limits if the store need not survive that restart.
    async fn restart_unless_serving(&self, faults: &[Injection]) -> Option<Evidence> {
        let failed = faults.iter().filter(|each| each.fault.kind().fails_disk_requests());
        let nodes = &failed.flat_map(Injection::nodes).collect() & &self.failures.owed_a_restart();
        if nodes.is_empty() {
            return None;
        }
        let is_safe = self.failures.tolerates_restart(&nodes);
        let limit = self.plan.store.ready.heal / if is_safe { 4 } else { 1 };
        self.open_window().await;
        let ready = self.await_ready_within(limit).await;
        if ready.confirmed && self.serves_within(limit).await {
            return Some(ready);
        }
        self.restart_after_disk_faults(&nodes, limit, false).await;
        None
    }

    /// After an error from its disk a store may rightly refuse to serve until it is restarted. So no limit counts as
    /// missed until those nodes have been. Restarts any `among` these, and returns whether there was one. If the disk
    /// fault `may_be_old`, a later fault may be what stopped the store.
    pub(crate) async fn restart_after_disk_faults(
        &self,
        among: &Nodes,
        waited: Duration,
        may_be_old: bool,
    ) -> bool {
        let mut nodes = among & &self.failures.owed_a_restart();
        let failing = self.failures.nodes_with(Hazard::is_disk_fault);
        nodes.retain(|node| self.desired.should_run(*node) && !failing.contains(node));
        if !nodes.is_empty() {
            let follows_later_fault = may_be_old && self.failures.has_outlived_disk_faults();
            let restart = ServiceEvent::RestartedAfterDiskFault { nodes: nodes.clone(), follows_later_fault };
            self.windows.close(restart, None);
            self.windows.flush().await;
        }
        if let Err(error) = self.failures.note_restart(&nodes).await {
            // The restart is still owed, so the store's limit begins again.
            tracing::error!("can't journal a restart, so it is put off: {error}");
            return true;
        }
        for node in &nodes {
            let why = format!("the store had not served for {waited:?} since its disk was healed");
            self.watchdog.restart(*node, why).await;
        }
        !nodes.is_empty()
    }

    /// A node that its host has stopped may still be catching up while the store serves, and the plan's next fault would
    /// then be a worse one than the plan allows. So that fault waits for up to one limit. Nobody is blamed for a miss.
    pub(crate) async fn await_ready_after_outside_stop(&self) {
        if self.failures.has_unrecovered_stop() {
            let wait = async {
                self.watchdog.inspect(&self.all()).await;
                drop(self.await_ready_within(self.plan.store.ready.heal).await);
            };
            self.finishing.run_until_cancelled(self.machine_monitor.unless_outage(wait)).await;
        }
    }

    pub(crate) fn ending(&self, recovery: Evidence, if_recovered: fn(Time) -> Ending) -> Ending {
        match recovery.confirmed {
            true => if_recovered(self.cluster.now().latest),
            false => Ending::Stuck(recovery.detail),
        }
    }

    /// Undoes `faults`, however far they got, and any that an earlier attempt left. Then confirms that the cluster is
    /// healthy.
    pub(crate) async fn heal_all(&self, faults: &[Injection]) -> Evidence {
        // No episode begins while a fault is unhealed, so these can't be two episodes' faults.
        let faults = if faults.is_empty() { self.unhealed.lock().clone() } else { faults.to_vec() };
        self.unhealed.lock().clone_from(&faults);
        match self.undo(&faults).await {
            Ok(()) => {
                self.unhealed.lock().clear();
                self.has_undone_faults.set(()).ok();
                self.restore_cluster(&faults).await
            }
            Err(error) => evidence_of(Err(error.context("can't undo a fault"))),
        }
    }

    /// Undoes each fault before it restarts any node, so that none starts on a disk that still fails.
    pub(crate) async fn undo(&self, faults: &[Injection]) -> Result<()> {
        let undo = async |(index, injection): (usize, &Injection)| {
            let mechanism = faults::mechanism(&injection.fault, &self.all(), 0);
            mechanism
                .undo(&StepContext { executor: self, running: &RunningEpisode::default(), index })
                .await?;
            self.failures.note_end_of_fault(injection.fault.kind());
            if let Some(cause) = Hazard::of_disk_fault(injection.fault.kind()) {
                let nodes = injection.fault.groups().into_iter().flatten().copied().collect();
                self.failures.note_heal(cause, &nodes).await;
            }
            Ok(())
        };
        let undone = join_all(faults.iter().enumerate().map(undo)).await;
        // An agent answers only once it has finished a predecessor's requests. An unreachable machine is asked again
        // later.
        let limit =
            if self.machine_monitor.is_alarmed() { Duration::ZERO } else { self.plan.store.ready.heal };
        let revive = async |node: NodeId| {
            let mut status = retry_for(limit, || self.cluster.status(node)).await;
            if status.as_ref().is_ok_and(|status| status.is_terminating) {
                status = self.finish_stop(node).await;
            }
            let action = match status.map(|status| status.state) {
                Ok(State::Paused) => Action::Resume,
                Ok(State::Stopped) if self.desired.should_run(node) => Action::Start,
                _ => return,
            };
            let nodes = Nodes::from([node]);
            if action == Action::Start {
                self.failures.note_start(&nodes).await;
            }
            let evidence = evidence_at(&nodes, self.cluster.act(&nodes, &action).await);
            tracing::info!(evidence.confirmed, "{action:?}: {}", evidence.detail);
        };
        join_all(self.plan.store.provisioned().map(revive)).await;
        undone.into_iter().collect()
    }

    /// Removes every rule, and confirms that the network is connected, every node runs and the store is ready.
    async fn restore_cluster(&self, healed: &[Injection]) -> Evidence {
        let all = self.all();
        self.watchdog.inspect(&all).await;
        let network = match self.network.clear(&*self.cluster).await {
            Ok(()) => self.network.probe(&*self.cluster).await,
            Err(error) => evidence_of(Err(error)),
        };
        Box::pin(self.finish_wait_within_action()).await;
        self.restart_unless_serving(healed).await;
        if self.pending_change().is_some() {
            self.windows.close(ServiceEvent::Interrupted, None);
        }
        // This needs a running store, so it comes after the faults have been undone.
        if let Err(error) = self.restore_membership(self.plan.store.ready.heal).await {
            return evidence_of(Err(error));
        }
        let ready = self.await_ready().await;
        let running = evidence_at(&all, self.cluster.probe(&all, Condition::Running).await);
        together([ready, network, running])
    }

    /// Finishes a predecessor's wait for the store to be ready with a spare, before the members are changed again.
    async fn finish_wait_within_action(&self) {
        let Some(wait) = self.windows.inherited().filter(|wait| wait.is_awaited_by_action) else { return };
        if self.pending_change().is_none() {
            return;
        }
        if self.failures.has_started_a_node() {
            self.windows.close(ServiceEvent::Interrupted, Some(wait.opened));
        } else {
            drop(self.await_ready_within(self.plan.store.ready.heal).await);
            self.windows.close(ServiceEvent::Disturbed, None);
        }
    }

    /// Heals everything, however far `faults` got, and confirms that the store is ready.
    pub(crate) async fn recover(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
    ) -> Result<Evidence> {
        let since = self.cluster.now().latest;
        match self.machine_monitor.unless_outage(self.heal_all(faults)).await {
            Some(evidence) => {
                self.log_if_unready(since, &evidence).await;
                Ok(evidence)
            }
            None => self.recover_with_retries(faults, fault_budget).await,
        }
    }

    /// As [`Self::recover`], but it keeps trying for as long as [`outage_timeout`] allows, and then gives up.
    pub(crate) async fn recover_with_retries(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
    ) -> Result<Evidence> {
        if !faults.is_empty() {
            *self.unhealed.lock() = faults.to_vec();
        }
        if let Some(why) = self.given_up.get() {
            return Ok(Evidence::unconfirmed(why));
        }
        let (limit, mut last_error) =
            (outage_timeout(&self.plan), "the nodes' machines kept becoming unreachable".to_owned());
        let heal = self.heal_until_ready(faults, fault_budget, &mut last_error);
        let why = match self.store.active_time().timeout(limit, Box::pin(heal)).await {
            Some(outcome) => match outcome? {
                Ok(evidence) => {
                    fault_budget.note_recovery(&self.plan);
                    fault_budget.write(&self.store).await?;
                    self.failures.note_budget(&fault_budget.damaged, &fault_budget.killed);
                    self.failures.note_repairs().await;
                    return Ok(evidence);
                }
                Err(refusal) => refusal,
            },
            None => match names(&self.machine_monitor.missing()).as_slice() {
                [] => format!("the store was still not ready after {limit:?}: {last_error}"),
                missing => format!("{} did not come back within {limit:?}", missing.join(" ")),
            },
        };
        self.give_up(why.clone()).await?;
        Ok(Evidence::unconfirmed(why))
    }

    async fn heal_partly(&self, faults: &[Injection]) {
        let partial_heal = async { tokio::join!(self.undo(faults), self.network.clear(&*self.cluster)) };
        timeout(PARTIAL_HEAL_TIMEOUT, partial_heal).await.ok();
    }

    /// Returns once the store is ready, or with the reason that its lost nodes must not be recreated.
    async fn heal_until_ready(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
        last_error: &mut String,
    ) -> Result<Result<Evidence, String>> {
        self.note_outage();
        self.heal_partly(faults).await;
        loop {
            let lost_nodes = self.machine_monitor.lost_nodes().await;
            if lost_nodes.is_empty() {
                match self.machine_monitor.unless_outage(self.fence_and_heal(faults)).await {
                    Some(evidence) if evidence.confirmed => return Ok(Ok(evidence)),
                    Some(evidence) => *last_error = evidence.detail,
                    None => self.note_outage(),
                }
            } else if let Err(refusal) = fault_budget.admit(&self.plan, &lost_nodes) {
                let dead = names(&lost_nodes.into_keys().collect()).join(" ");
                return Ok(Err(format!("{dead} died in an outage, and can't be recreated: {refusal}")));
            } else {
                let emptied = lost_nodes.iter().filter(|(_, state)| **state == SurvivingState::Nothing);
                let mut damaged = &fault_budget.damaged - &self.failures.damaged();
                for node in Nodes::from_iter(emptied.map(|(node, _)| *node)) {
                    self.collect_committed_exits(node).await?;
                    damaged.insert(node);
                }
                self.failures.expose(Hazard::DataLoss, &damaged).await?;
                self.failures.note_budget(&fault_budget.damaged, &fault_budget.killed);
                self.note_deaths(&lost_nodes).await?;
                self.note_recreation(&lost_nodes, faults).await?;
                // The budget is written first, so that a successor counts these nodes too.
                fault_budget.write(&self.store).await?;
                join_all(
                    lost_nodes
                        .into_iter()
                        .map(|(node, surviving_state)| self.recreate(node, surviving_state)),
                )
                .await;
            }
            sleep(OUTAGE_RETRY_PAUSE).await;
        }
    }

    /// Closes the window if a machine is out, or has been. The outage may be a worse fault than the plan allows, so the
    /// cluster's health is not logged for the limit that follows it.
    pub(crate) fn note_outage(&self) {
        if self.machine_monitor.is_alarmed() {
            // The alarm is dated seconds back, and the window must keep the service that it has shown.
            let since = self.machine_monitor.first_silence().into_iter().chain(*self.last_service.lock());
            self.windows.close(ServiceEvent::Interrupted, since.max_by_key(|time| time.0));
        }
    }

    /// Fences first, so that a request that an outage delayed can't arrive after the heal.
    async fn fence_and_heal(&self, faults: &[Injection]) -> Evidence {
        match self.cluster.fence().await {
            Ok(()) => self.heal_all(faults).await,
            Err(error) => Evidence::unconfirmed(format!("{error:#}")),
        }
    }

    /// The machine monitor reports whether this worked.
    async fn recreate(&self, node: NodeId, surviving_state: SurvivingState) {
        let nodes = Nodes::from([node]);
        let _claim = self.watchdog.claim(&nodes).await;
        let recreate = async {
            self.forget_backup().await?;
            if surviving_state == SurvivingState::Nothing {
                self.restore_shared_folder().await?;
            }
            self.network.restore_links(&*self.cluster).await?;
            self.cluster.recreate(node, surviving_state != SurvivingState::Nothing).await?;
            self.failures.note_start(&nodes).await;
            match self.desired.should_run(node) {
                true => self.cluster.act(&nodes, &Action::Start).await,
                false => self.cluster.probe(&nodes, Condition::Dead).await,
            }
        };
        let evidence = evidence_at(&nodes, recreate.await);
        tracing::info!(evidence.confirmed, "recreating {node}: {}", evidence.detail);
    }
}
