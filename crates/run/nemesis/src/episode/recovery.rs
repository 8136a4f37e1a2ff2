//! Recovery: undoes the faults, waits out any outage of a machine, and confirms that the store is ready.
//!
//! One store serves again in 200 ms and another in 20 s, so the adapter is polled until it finds the store ready,
//! within the plan's limit. No fault is injected meanwhile, and the load continues. A node is only ever recreated on
//! its own machine, so there can't be two of it. If the store does not come back, the nemesis gives up, which ends the
//! run.

use std::time::Duration;

use agent::SurvivingState;
use anyhow::{Result, bail};
use futures::future::join_all;
use history::{Interval, NodeId, Time};
use results::event_log::Hazard;
use results::journal::{Ending, Episode, Injection, Nodes, names};
use sandbox::{Action, Condition, Evidence, State};
use tokio::time::{sleep, timeout};

use crate::cluster::{evidence_at, evidence_of, together};
use crate::deadlines::{outage_timeout, successors_wait};
use crate::executor::{Executor, StepContext, retry_for};
use crate::fault_budget::FaultBudget;
use crate::observe::traffic::Unserved;
use crate::stalls::Stalls;
use crate::supervise::recovery_timer::{Awaited, SHORT_WAIT};
use crate::{faults, journal};

/// The timeout for the one attempt after the limit, on which a verdict against the store rests.
const LAST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long to heal the machines that answer at the start of an outage. The same calls also wait for those that don't.
const PARTIAL_HEAL_TIMEOUT: Duration = Duration::from_secs(5);
const OUTAGE_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Why a store that recovered only after its limit can be neither blamed nor passed.
#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    /// Nobody watched it for a part of its limit.
    Failover,
    /// Nobody saw its limit end, and the drivers had not seen all of it serve by then.
    ServedLate,
    /// Nobody saw its limit end, and no driver can say what it had served by then.
    Unwatched,
    /// Nobody saw its limit end, and no driver had found it ready by then.
    Unready,
    /// It needed the restart that an old disk fault had earned, but a later fault may be what stopped it.
    LateRestart,
    /// It missed the limit that followed an outage, which may have been a worse fault than the plan allows.
    Outage,
    /// A key failed for that long only if the time before its driver was replaced is counted.
    NewDriver,
    /// It missed its limit by no more than the time for which the nemesis stood still.
    Stall,
}

impl Executor {
    /// Recovers from an episode whose steps have run or were cut short by an outage, and returns its ending.
    pub(crate) async fn recover_from(
        &self,
        episode: &Episode,
        fault_budget: &mut FaultBudget,
    ) -> Result<Ending> {
        let healed = self.cluster.now().latest;
        let recover = async {
            if !episode.faults.iter().all(Injection::is_settled) {
                self.heal_all(&episode.faults).await
            } else if self.pending_change().is_some() {
                self.restore_cluster(&episode.faults).await
            } else {
                match self.restart_unless_serving(&episode.faults).await {
                    Some(ready) => ready,
                    None => self.await_ready().await,
                }
            }
        };
        Ok(match self.machine_monitor.unless_outage(recover).await {
            Some(recovered) if self.is_no_recovery(healed, &recovered).await? => Ending::NoRecovery,
            Some(recovered) => self.ending(recovered, Ending::Recovered),
            None => {
                self.ending(self.recover_with_retries(&episode.faults, fault_budget).await?, Ending::Spoiled)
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
        let ready = self.await_ready_within(limit).await;
        if ready.confirmed && self.serves_within(limit).await {
            return Some(ready);
        }
        self.restart_after_disk_faults(&nodes, limit, None).await;
        None
    }

    /// After an error from its disk a store may rightly refuse to serve until it is restarted. So no limit counts as
    /// missed until those nodes have been. Restarts any `among` these, and returns whether there was one. The `doubt` that
    /// the restart raises is journalled first, since a successor would give the store a new limit.
    pub(crate) async fn restart_after_disk_faults(
        &self,
        among: &Nodes,
        waited: Duration,
        doubt: Option<Doubt>,
    ) -> bool {
        let mut nodes = among & &self.failures.owed_a_restart();
        let failing = self.failures.nodes_with(Hazard::is_disk_fault);
        nodes.retain(|node| self.desired.should_run(*node) && !failing.contains(node));
        let noted = async {
            if !nodes.is_empty() && doubt.is_some() {
                let why = format!(
                    "the store did not serve after {waited:?}, and the nodes were then restarted whose disks had failed \
                     or been full in an earlier episode"
                );
                journal::write_provisional_unserved(&self.store, &why).await?;
            }
            anyhow::Ok(self.failures.note_restart(&nodes).await?)
        };
        if let Err(error) = noted.await {
            // The restart is still owed, so the store's limit begins again.
            tracing::error!("can't journal a restart, so it is put off: {error}");
            return true;
        }
        for node in &nodes {
            self.recovery_timer.clear().await;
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

    /// When a predecessor began to wait for `what`, if the store has been left alone since. Nothing restarts a node while
    /// there is no nemesis, so a store that needed that gets its whole limit.
    pub(crate) async fn inherited_wait(&self, what: Awaited) -> Option<Time> {
        let since = self.recovery_timer.inherited(what)?;
        self.watchdog.inspect(&self.all()).await;
        (!self.failures.has_started_a_node()).then_some(since)
    }

    /// Journals a store failure, and returns true, if a `recovery` that began at `since` failed through the store's own
    /// fault. That requires that no fault is left, and that the store was asked after its limit.
    pub(crate) async fn is_no_recovery(&self, since: Time, recovery: &Evidence) -> Result<bool> {
        if recovery.confirmed {
            return Ok(false);
        }
        let until = self.cluster.now().latest;
        let examine = async {
            let is_healed = self.is_free_of_faults().await;
            // If the nemesis itself stalled through the limit, this is the first time that the store is asked.
            self.last_attempt().await.err().filter(|_| is_healed)
        };
        let Some(error) = self.machine_monitor.unless_outage(examine).await.flatten() else {
            return Ok(false);
        };
        if adapters::is_own_failure(&error) {
            let why = format!("the store's recovery could not be checked: {error:#}");
            journal::write_unserved(&self.store, &why).await?;
            return Ok(false);
        }
        let limit = self.plan.store.ready.heal;
        if until.since(since) < limit {
            return Ok(false);
        }
        let why = format!("not ready within {limit:?} (store.ready.heal): {:.400}", format!("{error:#}"));
        let suspects = self.unready_nodes(since + limit / 2);
        Ok(self.failures.note_no_recovery(suspects, Interval { from: since, until }, &why).await?)
    }

    /// Asks once more whether the store is ready. A yes that comes late counts only if the next check is slow too. If that
    /// is quick, the first was waiting for the store.
    async fn last_attempt(&self) -> Result<()> {
        let wait = LAST_ATTEMPT_TIMEOUT.max(adapters::hang_detection_time(&self.plan));
        let mut check = self.cluster.ready();
        if let Ok(answer) = timeout(wait, &mut check).await {
            return answer;
        }
        match timeout(self.plan.store.ready.heal.saturating_sub(wait), check).await {
            Ok(Ok(())) if timeout(wait, self.cluster.ready()).await.is_err() => Ok(()),
            _ => bail!("no answer"),
        }
    }

    /// The nodes that may have kept the store from being ready. One whose disk was damaged, and that does not claim to
    /// repair it, may rightly refuse; it accounts for the failure if the rest have served the load `since` then.
    fn unready_nodes(&self, since: Time) -> Nodes {
        let mut damaged = self.failures.damaged();
        damaged.retain(|node| !self.plan.store.group_of(*node).tolerates.repairs);
        match self.traffic.unserved(&self.plan, since) {
            None if !damaged.is_empty() => damaged,
            Some(Unserved::Nodes(silent)) if silent.is_subset(&damaged) => damaged,
            _ => self.all(),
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
            mechanism.undo(&StepContext { executor: self, index }).await?;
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
        if let Err(error) = Box::pin(self.finish_wait_within_action()).await {
            return evidence_of(Err(error));
        }
        self.restart_unless_serving(healed).await;
        // This needs a running store, so it comes after the faults have been undone.
        if let Err(error) = self.restore_membership(self.plan.store.ready.heal).await {
            return evidence_of(Err(error));
        }
        let ready = self.await_ready().await;
        let running = evidence_at(&all, self.cluster.probe(&all, Condition::Running).await);
        if !ready.confirmed && network.confirmed && running.confirmed {
            self.recovery_timer.note_missed();
        }
        together([ready, network, running])
    }

    /// Finishes a predecessor's wait for the store to be ready with a spare, before the members are
    /// changed again. A miss makes the run invalid, as it would have for the predecessor.
    async fn finish_wait_within_action(&self) -> Result<()> {
        if self.pending_change().is_none() || self.recovery_timer.inherited(Awaited::Readiness).is_none() {
            return Ok(());
        }
        if self.inherited_wait(Awaited::Readiness).await.is_some()
            && !self.await_ready().await.confirmed
            && !self.machine_monitor.is_alarmed()
        {
            self.report_miss_within_action().await?;
        }
        self.recovery_timer.clear().await;
        Ok(())
    }

    pub(crate) async fn report_miss_within_action(&self) -> Result<()> {
        let limit = self.plan.store.ready.heal;
        let why = format!("the store was not ready within {limit:?} (store.ready.heal) during an action");
        Ok(journal::write_unserved(&self.store, &why).await?)
    }

    pub(crate) async fn await_ready(&self) -> Evidence {
        let (limit, mut doubt) = (self.plan.store.ready.heal, None);
        loop {
            let now = self.cluster.now().latest;
            let since = self.inherited_wait(Awaited::Readiness).await.unwrap_or(now);
            let left = limit.saturating_sub(now.since(since));
            let wait = Stalls::during(async |stalls| {
                let mut ready = self.await_ready_within(left).await;
                let extra = successors_wait(&self.plan).saturating_sub(left);
                if !ready.confirmed && !extra.is_zero() {
                    doubt = Some(Doubt::Failover);
                    ready = self.await_ready_within(extra).await;
                }
                let mut added = Duration::ZERO;
                while !ready.confirmed && stalls.total() > added {
                    let stalled = stalls.total();
                    doubt = Some(Doubt::Stall);
                    let late =
                        self.await_ready_within(stalled - std::mem::replace(&mut added, stalled)).await;
                    ready = if late.confirmed { late } else { ready };
                }
                ready
            });
            // No fault comes just before the last wait of a run.
            let after = if self.finishing.is_cancelled() { SHORT_WAIT } else { Duration::ZERO };
            let ready = self.recovery_timer.time(Awaited::Readiness, since, after, wait).await;
            if ready.confirmed {
                if doubt.is_none() {
                    doubt = self.doubt_of_unwatched_limit(since).await;
                }
                if left.is_zero() && !self.recovery_timer.was_ready_in_time(since).await {
                    doubt.get_or_insert(Doubt::Unready);
                }
                return match self.report_doubt(doubt).await {
                    Ok(()) => ready,
                    Err(error) => evidence_of(Err(error)),
                };
            }
            doubt = self.failures.has_outlived_disk_faults().then_some(Doubt::LateRestart);
            if !self.restart_after_disk_faults(&self.all(), limit, doubt).await {
                return ready;
            }
        }
    }

    /// Makes the run invalid if there is a `doubt`.
    pub(crate) async fn report_doubt(&self, doubt: Option<Doubt>) -> Result<()> {
        let limit = self.plan.store.ready.heal;
        let cause = match doubt {
            None => return Ok(()),
            Some(doubt @ (Doubt::ServedLate | Doubt::Unwatched | Doubt::Unready)) => {
                let seen = match doubt {
                    Doubt::ServedLate => "the drivers had not seen all of the store serve by then",
                    Doubt::Unready => "no driver had found the store ready by then",
                    _ => "no driver can say whether the store had served by then",
                };
                let why = format!(
                    "the store's limit of {limit:?} (store.ready.heal) ended while no nemesis watched its nodes, and {seen}"
                );
                return Ok(journal::write_unserved(&self.store, &why).await?);
            }
            Some(Doubt::Failover) => "it may have recovered for a time while the nemesis was being replaced",
            Some(Doubt::Stall) => {
                "the nemesis stood still for a part of that time, and the store may have too"
            }
            Some(Doubt::Outage) => "that followed an unplanned outage of a machine",
            Some(Doubt::NewDriver) => "it may have recovered for a time while a driver was being replaced",
            Some(Doubt::LateRestart) => {
                "it recovered once the nodes were restarted whose disks had failed or been full in an earlier episode, \
                 as a correct store may; to see whether the last episode before that restart is the cause, replay it alone \
                 from schedule.toml"
            }
        };
        let why = format!("the store did not serve after {limit:?} (store.ready.heal), but {cause}");
        Ok(journal::write_unserved(&self.store, &why).await?)
    }

    /// Heals everything, however far `faults` got, and confirms that the store is ready.
    pub(crate) async fn recover(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
    ) -> Result<Evidence> {
        let since = self.recovery_timer.inherited(Awaited::Readiness).unwrap_or(self.cluster.now().latest);
        match self.machine_monitor.unless_outage(self.heal_all(faults)).await {
            Some(evidence) => self.is_no_recovery(since, &evidence).await.map(|_| evidence),
            None => self.recover_with_retries(faults, fault_budget).await,
        }
    }

    /// As [`Self::recover`], but it keeps trying for as long as [`outage_timeout`] allows, and then gives up.
    pub(crate) async fn recover_with_retries(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
    ) -> Result<Evidence> {
        if let Some(why) = self.given_up.get() {
            return Ok(Evidence::unconfirmed(why));
        }
        let (limit, mut last_error) =
            (outage_timeout(&self.plan), "the nodes' machines kept becoming unreachable".to_owned());
        let why = match timeout(limit, self.heal_until_ready(faults, fault_budget, &mut last_error)).await {
            Ok(outcome) => match outcome? {
                Ok(evidence) => {
                    fault_budget.note_recovery(&self.plan);
                    fault_budget.write(&self.store).await?;
                    self.failures.note_budget(&fault_budget.damaged, &fault_budget.killed);
                    self.failures.note_repairs().await;
                    return Ok(evidence);
                }
                Err(refusal) => refusal,
            },
            Err(_) => match names(&self.machine_monitor.missing()).as_slice() {
                [] => format!("the store was still not ready after {limit:?}: {last_error}"),
                missing => format!("{} did not come back within {limit:?}", missing.join(" ")),
            },
        };
        tracing::warn!("giving up: {why}");
        journal::write_given_up(&self.store, &why).await?;
        self.given_up.set(why.clone()).ok();
        Ok(Evidence::unconfirmed(why))
    }

    /// Returns once the store is ready, or with the reason that its lost nodes must not be recreated.
    async fn heal_until_ready(
        &self,
        faults: &[Injection],
        fault_budget: &mut FaultBudget,
        last_error: &mut String,
    ) -> Result<Result<Evidence, String>> {
        self.recovery_timer.clear().await;
        let partial_heal = async { tokio::join!(self.undo(faults), self.network.clear(&*self.cluster)) };
        timeout(PARTIAL_HEAL_TIMEOUT, partial_heal).await.ok();
        // With no outage, the store is stuck in an episode, and the journal says so already.
        let mut doubt = self.machine_monitor.is_alarmed().then_some(Doubt::Outage);
        loop {
            let lost_nodes = self.machine_monitor.lost_nodes().await;
            if lost_nodes.is_empty() {
                match self.machine_monitor.unless_outage(self.fence_and_heal(faults)).await {
                    Some(evidence) if evidence.confirmed => return Ok(Ok(evidence)),
                    Some(evidence) => {
                        *last_error = evidence.detail;
                        self.report_doubt(doubt.take_if(|_| self.recovery_timer.was_missed())).await?;
                    }
                    None => self.recovery_timer.clear().await,
                }
            } else if let Err(refusal) = fault_budget.admit(&self.plan, &lost_nodes) {
                let dead = names(&lost_nodes.into_keys().collect()).join(" ");
                return Ok(Err(format!("{dead} died in an outage, and can't be recreated: {refusal}")));
            } else {
                let emptied = lost_nodes.iter().filter(|(_, state)| **state == SurvivingState::Nothing);
                let mut damaged = &fault_budget.damaged - &self.failures.damaged();
                damaged.extend(emptied.map(|(node, _)| *node));
                self.failures.expose(Hazard::DataLoss, &damaged).await?;
                self.failures.note_budget(&fault_budget.damaged, &fault_budget.killed);
                self.note_deaths(&lost_nodes).await?;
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
