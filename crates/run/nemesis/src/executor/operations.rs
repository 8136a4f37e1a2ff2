//! Carrying out operator actions, each until its probe has seen its effect.
//!
//! A change of members can't be withdrawn: a request that timed out may still be applied. So one that misses its limit
//! stays in the desired state, and the recovery finishes it once every fault is healed.

use std::collections::BTreeSet;
use std::time::Duration;

use adapters::first_answer;
use anyhow::{Context, Result, ensure};
use coordination::Key;
use futures::stream::FuturesUnordered;
use history::NodeId;
use plan::{ADD_MEMBER, ActionKind, NodeGroup, REMOVE_MEMBER, Topology};
use results::event_log::Hazard;
use results::journal::Nodes;
use sandbox::{Action, Condition, Resets, STOP_TIMEOUT, State, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::evidence_at;
use crate::executor::Executor;
use crate::stalls::Stalls;
use crate::supervise::desired::Change;

/// The actions whose probes have been seen to fail when the action had not been run.
const TESTED_PROBES: Key<BTreeSet<String>> = Key::new("faults/tested-probes");

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The timeout of the first attempt. It doubles after each timeout, since the action may just be slow.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
/// How many times an action that reported success is probed before it is repeated.
const PROBES: u32 = 5;
/// How much longer than [`STOP_TIMEOUT`] a stop may take behind wrappers. A store could start new ones without end.
const MAX_STOP_DELAY: Duration = Duration::from_secs(35);
/// How long a stopping node keeps its clients. PostgreSQL waits for its sessions to end, and the load's never would.
const CLIENT_GRACE: Duration = Duration::from_secs(3);
/// A new member that has run for this long has started. The watchdog restarts one that can't several times meanwhile.
const STEADY: Duration = Duration::from_secs(1);
const MAX_PROBATION: Duration = Duration::from_secs(10);
/// Another fault may make a check of readiness hang, and that must not hold up the heal for long.
const JOIN_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// How a node answered SIGTERM.
pub(crate) enum Stopped {
    After(Duration),
    KilledAfter(Duration),
}

/// How long a store has to stop. The time counts from its server's own SIGTERM.
pub fn stop_timeout(plan: &plan::Plan, status: &Status) -> Duration {
    STOP_TIMEOUT.max(plan.store.ready.heal) + status.stop_delay.min(MAX_STOP_DELAY)
}

/// How long a node that was first `started` then has run without an exit.
fn uptime(status: &Status, started: Instant) -> Duration {
    if status.state != State::Running || status.has_pending_exit {
        return Duration::ZERO;
    }
    status.recent_exits.iter().map(|exit| exit.age).fold(started.elapsed(), Duration::min)
}

/// How long it must run to show that it does not exit after every start: twice its longest run that ended in an exit.
fn probation(status: &Status, started: Instant) -> Duration {
    let (mut last_start, mut longest) = (started.elapsed(), Duration::ZERO);
    for exit in &status.recent_exits {
        longest = longest.max(last_start.saturating_sub(exit.age));
        last_start = last_start.min(exit.age);
    }
    (2 * longest).clamp(STEADY, MAX_PROBATION)
}

impl Executor {
    /// Tries for `limit`, and returns what the probe saw.
    pub(crate) async fn carry_out(&self, action: &str, node: NodeId, limit: Duration) -> Result<String> {
        if self.plan.store.runs_inside(action, node) {
            return self.carry_out_inside(action, node, limit).await;
        }
        // Membership is a state, so its probe needs no output and is worth asking after a failed attempt.
        let is_state = ActionKind::of(action).changes_membership();
        let last_refusal = parking_lot::Mutex::new(String::new());
        let attempt = async || {
            // The probes of membership are tested against each other.
            if !is_state {
                self.ensure_probe_can_fail(action, node, self.cluster.passes_unprompted(action, node))
                    .await?;
            }
            let output = match self.cluster.perform_action(action, node).await {
                Ok(output) => output,
                Err(error) if is_state => {
                    return self.cluster.probe_action(action, node, "").await.or(Err(error));
                }
                Err(error) => return Err(error),
            };
            for _ in 1..PROBES {
                match self.cluster.probe_action(action, node, &output).await {
                    Ok(seen) => return Ok(seen),
                    Err(error) => {
                        *last_refusal.lock() = format!(" since the action's probe failed ({error:#})")
                    }
                }
                sleep(RETRY_PAUSE).await;
            }
            self.cluster.probe_action(action, node, &output).await.context("the action's probe failed")
        };
        // Dropping an attempt kills the plan's command. An adapter goes on with it, so its answer is still awaited.
        let store = &self.plan.store;
        let has_command =
            store.spec(&store.group_of(node)).actions.get(action).is_some_and(|it| !it.run.is_empty());
        let (began, mut attempt_timeout, mut overdue) =
            (Instant::now(), FIRST_TIMEOUT, FuturesUnordered::new());
        loop {
            let mut latest = Box::pin(attempt());
            let outcome = timeout(attempt_timeout.min(limit), first_answer(&mut latest, &mut overdue)).await;
            if outcome.is_err() {
                attempt_timeout *= 2;
                overdue.extend((!has_command).then_some(latest));
            } else {
                drop(latest);
            }
            match outcome.with_context(|| format!("no answer{}", last_refusal.lock())).flatten() {
                Err(_) if began.elapsed() < limit => sleep(RETRY_PAUSE).await,
                // Each attempt that was cut short had to begin anew, so a slow one has yet to have the whole limit.
                Err(_)
                    if !is_state
                        && limit >= self.plan.store.ready.heal
                        && (2 * FIRST_TIMEOUT..2 * limit).contains(&attempt_timeout)
                        && began.elapsed() < 2 * limit =>
                {
                    attempt_timeout = limit;
                    sleep(RETRY_PAUSE).await;
                }
                outcome => {
                    return outcome
                        .with_context(|| format!("{action} of {node} did not succeed in {limit:?}"));
                }
            }
        }
    }

    /// A probe that `passes` without its action shows nothing. An action's effect may last, so each probe is tested once in a
    /// run, for all the groups that have the same commands.
    pub(super) async fn ensure_probe_can_fail(
        &self,
        action: &str,
        node: NodeId,
        passes: impl Future<Output = Result<bool>>,
    ) -> Result<()> {
        let (store, own) = (&self.plan.store, self.plan.store.group_of(node));
        let commands = |group: &NodeGroup| store.spec(group).actions.remove(action);
        let Some(ours) = commands(&own).filter(|commands| !commands.probe.is_empty()) else { return Ok(()) };
        let first =
            store.groups().into_iter().find(|group| !ours.inside && commands(group).as_ref() == Some(&ours));
        let mut tested = self.store.value(&TESTED_PROBES).await?.unwrap_or_default();
        if tested.insert(format!("{}/{action}", first.unwrap_or(own).name)) {
            ensure!(
                !passes.await?,
                "the probe of {action} passes before the action has been run, so it can't show an effect"
            );
            self.store.put(&TESTED_PROBES, &tested).await?;
        }
        Ok(())
    }

    /// Makes `node` a member, with an empty disk, and starts it unless a step holds it down.
    pub(crate) async fn add_member(&self, node: NodeId, limit: Duration) -> Result<String> {
        let mut topology = self.desired.topology();
        self.note_membership_change(node).await?;
        // A node that may have joined may have acknowledged writes, so a resumed change does not wipe it.
        if self.desired.change() != Some(Change::Joining(node)) {
            let group = self.plan.store.group_of(node);
            if group.spares.contains(&node) {
                // A cluster may refuse a build that is older than all of its members'.
                let oldest = group.nodes.iter().map(|member| topology.build_of(*member)).min();
                topology.builds.extend(oldest.map(|build| (node, build)));
            }
            self.configure(node, &topology).await?;
            self.act_on(node, Action::Wipe).await?;
            self.desire(topology.clone(), Some(Change::Joining(node))).await?;
        }
        let seen = self.carry_out(ADD_MEMBER, node, limit).await?;
        // The node may exit at once, if a fault keeps it from its peers. The watchdog then restarts it.
        let nodes = Nodes::from([node]);
        if !self.watchdog.holds.is_down(node) {
            self.failures.note_start(&nodes).await;
            drop(self.cluster.act(&nodes, &Action::Start).await?);
        }
        topology.members.insert(node);
        self.desire(topology, None).await.map(|()| seen)
    }

    /// Removes `node` from the cluster, and then stops it.
    pub(crate) async fn remove_member(&self, node: NodeId, limit: Duration) -> Result<String> {
        let mut topology = self.desired.topology();
        self.note_membership_change(node).await?;
        self.desire(topology.clone(), Some(Change::Leaving(node))).await?;
        let seen = self.carry_out(REMOVE_MEMBER, node, limit).await?;
        let is_member = timeout(FIRST_TIMEOUT, self.cluster.probe_action(ADD_MEMBER, node, "")).await;
        ensure!(
            !matches!(is_member, Ok(Ok(_))),
            "the probes of {ADD_MEMBER} and {REMOVE_MEMBER} both pass for {node}, so one of them shows nothing"
        );
        let nodes = Nodes::from([node]);
        // The node may have stopped by itself, and then there is nothing to kill.
        drop(self.cluster.act(&nodes, &Action::Kill).await?);
        self.watchdog.inspect(&nodes).await;
        topology.members.remove(&node);
        self.desire(topology, None).await.map(|()| seen)
    }

    /// Finishes any change that is half done, and then returns the cluster to its founding members.
    pub(crate) async fn restore_membership(&self, limit: Duration) -> Result<Vec<String>> {
        let mut seen = Vec::new();
        while let Some(change) = self.pending_change() {
            seen.push(match change {
                Change::Joining(node) => self.add_member(node, limit).await?,
                Change::Leaving(node) => self.remove_member(node, limit).await?,
            });
        }
        Ok(seen)
    }

    /// Stops `node` with SIGTERM, and prepares its next start to run the build of this index. The caller holds it down.
    pub(crate) async fn stop_for_build(&self, node: NodeId, build: usize) -> Result<Stopped> {
        let mut topology = self.desired.topology();
        let old_files = agent::configuration(&self.plan, node, &topology)?.rendered;
        topology.builds.insert(node, build);
        let mut next = agent::configuration(&self.plan, node, &topology)?;
        let changed = next.rendered.iter().filter(|(name, text)| old_files.get(*name) != Some(text));
        next.outdated = changed.map(|(name, _)| name.clone()).collect();
        self.act_on(node, Action::Configure(next)).await?;
        self.desire(topology, self.desired.change()).await?;
        self.act_on(node, Action::Terminate).await?;
        let (nodes, began) = (Nodes::from([node]), Instant::now());
        let (mut limit, mut has_clients) = (STOP_TIMEOUT, true);
        Stalls::during(async |stalls| {
            while !evidence_at(&nodes, self.cluster.probe(&nodes, Condition::Dead).await).confirmed {
                if stalls.running_time(began) > CLIENT_GRACE && std::mem::take(&mut has_clients) {
                    let once = Resets { of_nodes: false, of_clients: true, every: Duration::MAX };
                    // Only a server that waits for its clients needs this, and it is killed at the limit otherwise.
                    drop(self.cluster.act(&nodes, &Action::ResetConnections(once)).await);
                }
                if stalls.running_time(began) > limit {
                    limit = stop_timeout(&self.plan, &self.cluster.status(node).await?);
                }
                if stalls.running_time(began) > limit {
                    return self.force_stop(node).await.map(|()| Stopped::KilledAfter(limit));
                }
                sleep(RETRY_PAUSE / 10).await;
            }
            Ok(Stopped::After(began.elapsed()))
        })
        .await
    }

    /// The node may stop by itself meanwhile, and then there is nothing to kill.
    async fn force_stop(&self, node: NodeId) -> Result<()> {
        self.failures.note_forced_stop(node).await?;
        self.cluster.act(&Nodes::from([node]), &Action::Kill).await.map(drop)
    }

    /// Finishes a stop by SIGTERM whose step a failover or an outage has cut short.
    pub(crate) async fn finish_stop(&self, node: NodeId) -> Result<Status> {
        let began = Instant::now();
        Stalls::during(async |stalls| {
            loop {
                let status = self.cluster.status(node).await?;
                if !status.is_terminating {
                    return Ok(status);
                }
                if stalls.running_time(began) > stop_timeout(&self.plan, &status) {
                    self.force_stop(node).await?;
                    return self.cluster.status(node).await;
                }
                sleep(RETRY_PAUSE).await;
            }
        })
        .await
    }

    /// Waits until a node that was first `started` then has stayed up for its [`probation`], which has `limit` to begin.
    pub(crate) async fn await_steady(&self, node: NodeId, started: Instant, limit: Duration) -> Result<()> {
        let (began, mut needed) = (Instant::now(), STEADY);
        loop {
            self.note_if_joined(node, started).await;
            if let Ok(status) = self.cluster.status(node).await {
                needed = probation(&status, started);
                if uptime(&status, started) >= needed {
                    return Ok(());
                }
            }
            ensure!(began.elapsed() < limit + needed, "{node} never ran for {needed:.1?} without an exit");
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Stops excusing the exits of a spare that has run for [`STEADY`], if the store is ready with it.
    pub(crate) async fn note_if_joined(&self, node: NodeId, started: Instant) {
        let is_steady =
            async || self.cluster.status(node).await.is_ok_and(|status| uptime(&status, started) >= STEADY);
        if self.failures.nodes_with(|hazard| hazard == Hazard::MembershipChange).contains(&node)
            && is_steady().await
            && matches!(timeout(JOIN_CHECK_TIMEOUT, self.cluster.ready()).await, Ok(Ok(())))
            && is_steady().await
        {
            self.failures.note_joined(node).await;
        }
    }

    /// A node may stop when it learns that it was removed, or when it can't reach the cluster that it is to join.
    async fn note_membership_change(&self, node: NodeId) -> Result<()> {
        if !self.failures.nodes_with(|hazard| hazard == Hazard::MembershipChange).contains(&node) {
            self.failures.expose(Hazard::MembershipChange, &Nodes::from([node])).await?;
        }
        Ok(())
    }

    async fn desire(&self, topology: Topology, change: Option<Change>) -> Result<()> {
        self.desired.set(topology.clone(), change).await?;
        self.cluster.set_topology(topology);
        Ok(())
    }

    async fn configure(&self, node: NodeId, topology: &Topology) -> Result<()> {
        self.act_on(node, Action::Configure(agent::configuration(&self.plan, node, topology)?)).await
    }

    async fn act_on(&self, node: NodeId, action: Action) -> Result<()> {
        let nodes = Nodes::from([node]);
        let evidence = evidence_at(&nodes, self.cluster.act(&nodes, &action).await);
        ensure!(evidence.confirmed, evidence.detail);
        Ok(())
    }
}
