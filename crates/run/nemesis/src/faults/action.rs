//! `action`: something that an operator does to the store, such as a compaction, a change of members or an upgrade.
//!
//! A change of membership is undone by its heal, so every episode begins with the same members. An upgrade stays.

use std::sync::OnceLock;
use std::time::Duration;

use adapters::async_trait;
use anyhow::{Context, Result, bail, ensure};
use history::{NodeId, Time};
use plan::{ActionKind, BACKUP, Fault};
use rand::seq::IteratorRandom;
use results::event_log::ServiceEvent;
use results::journal::{Injection, Nodes};
use sandbox::{Condition, Evidence, NodeCommand};
use tokio::time::Instant;

use super::{Drawing, Kind, Mechanism, Outcome, require};
use crate::cluster::evidence_at;
use crate::executor::{StepContext, Stopped};
use crate::supervise::holds::Hold;

pub(super) const KIND: Kind = Kind { draw };

fn draw(Drawing { plan, victims, rng, .. }: Drawing<'_>) -> Fault<Nodes> {
    let name = plan.store.action_names().into_iter().choose(rng).expect("a plan that draws actions has some");
    super::action(plan, name, victims)
}

pub(super) struct Action {
    name: String,
    kind: ActionKind,
    nodes: Nodes,
    /// What the injection saw, once it has succeeded.
    seen: OnceLock<String>,
    /// The spare that has been added, and when it was started.
    spare: OnceLock<(NodeId, Instant)>,
}

impl Action {
    pub fn new(name: String, nodes: Nodes) -> Action {
        Action { kind: ActionKind::of(&name), name, nodes, seen: OnceLock::new(), spare: OnceLock::new() }
    }

    /// Those of its nodes whose group has this action. None is stopped while an earlier change of members is unfinished,
    /// and none is removed while a disk is damaged, since that might be more than the store tolerates.
    fn eligible(&self, step: &StepContext<'_>) -> Vec<NodeId> {
        let (executor, store) = (step.executor, &step.executor.plan.store);
        let is_safe = (self.kind == ActionKind::Command || executor.pending_change().is_none())
            && !(self.kind.changes_membership() && executor.failures.has_damage());
        let has_it = |node: &NodeId| store.can_carry_out(&self.name, &store.group_of(*node));
        // One restore covers all the nodes.
        let most = match self.kind {
            ActionKind::Restore => usize::from(self.nodes == executor.all()),
            _ => self.nodes.len(),
        };
        self.nodes.iter().copied().filter(|node| is_safe && has_it(node)).take(most).collect()
    }

    async fn carry_out(&self, step: &StepContext<'_>, node: NodeId, is_first: bool) -> Result<String> {
        let (executor, limit) = (step.executor, limit(step));
        // A member that has just joined or restarted is no part of a quorum until it has caught up.
        let follows_restart = executor.failures.is_restart_unsettled() && !is_scripted_under_a_fault(step);
        if self.kind != ActionKind::Command
            && (!is_first || follows_restart || executor.failures.is_membership_unsettled())
        {
            await_ready(step).await?;
        }
        match self.kind {
            ActionKind::Command => {
                Ok(format!("{node}: {}", executor.carry_out(&self.name, node, limit).await?))
            }
            ActionKind::AddMember => {
                let spare = executor.plan.store.group_of(node).spares[0];
                let seen = executor.add_member(spare, limit).await?;
                self.spare.get_or_init(|| (spare, Instant::now()));
                Ok(seen)
            }
            ActionKind::RemoveMember => executor.remove_member(node, limit).await,
            ActionKind::ReplaceMember => {
                let removed = executor.remove_member(node, limit).await?;
                Ok(format!("{removed}, then {}", executor.add_member(node, limit).await?))
            }
            ActionKind::Restore => restore(step).await,
            ActionKind::Restart => restart(step, node, 0).await,
            ActionKind::Upgrade => restart(step, node, 1).await,
            ActionKind::Downgrade if executor.desired.topology().build_of(node) > 0 => {
                restart(step, node, -1).await
            }
            // Only a node that has run a later build can be downgraded.
            ActionKind::Downgrade => {
                let upgraded = restart(step, node, 1).await?;
                await_ready(step).await?;
                Ok(format!("{upgraded}, then {}", restart(step, node, -1).await?))
            }
        }
    }
}

/// The step's `within`, if the action may be abandoned. In an optional script the other faults may keep the store from
/// carrying it out until the episode is over, which is not a failure.
fn optional_limit(step: &StepContext<'_>) -> Option<Duration> {
    let script = &step.running.episode.borrow().script;
    (script.optional && script.steps.len() > 1).then(|| script.steps[step.place()].wait_limit())
}

fn limit(step: &StepContext<'_>) -> Duration {
    optional_limit(step).unwrap_or(step.executor.plan.store.ready.heal)
}

/// When the episode's other faults were healed, unless one is in force.
fn undisturbed_since(step: &StepContext<'_>) -> Option<Time> {
    let running = step.running.episode.borrow();
    let others = running.faults.iter().enumerate().filter(|(index, _)| *index != step.place());
    let healed = |fault: &Injection| fault.healed_at.filter(|_| fault.is_settled());
    let mut begun = others.map(|(_, fault)| fault).filter(|fault| fault.begun.is_some());
    begun.try_fold(Time(i64::MIN), |last, fault| Some(Time(last.0.max(healed(fault)?.0))))
}

/// After an error from its disk a store may rightly refuse to serve until the recovery restarts it. As in a recovery, an
/// earlier episode's error keeps the store from being blamed, but does not lift its limit.
fn may_refuse(step: &StepContext<'_>) -> bool {
    let failures = &step.executor.failures;
    !failures.owed_a_restart().is_empty() && !failures.has_outlived_disk_faults()
}

/// When the store's limit began for a wait that `began` then, unless none is due.
fn limit_start(step: &StepContext<'_>, began: Time) -> Option<Time> {
    let is_due = optional_limit(step).is_none() && !may_refuse(step);
    undisturbed_since(step).filter(|_| is_due).map(|healed| Time(began.0.max(healed.0)))
}

/// Waits until the store is ready. A store that misses `ready.heal` with no other fault in force can't pass: a retry
/// would meet a node that has already done the slow part of its start.
async fn await_ready(step: &StepContext<'_>) -> Result<()> {
    let (executor, began) = (step.executor, step.cluster().now().latest);
    let (mut episode, give_up) = (step.running.episode.subscribe(), Instant::now() + limit(step));
    let start = || limit_start(step, began);
    loop {
        // The store has a limit only while no other fault is in force.
        let since = start();
        let wait = async {
            let Some(since) = since else {
                return executor.await_ready_within(give_up.saturating_duration_since(Instant::now())).await;
            };
            executor.windows.open(ServiceEvent::HealedWithinAction);
            let ready = executor.await_ready_since(since).await;
            if executor.failures.owed_a_restart().is_empty() {
                executor.log_if_unready(since, &ready).await;
            }
            if ready.confirmed {
                executor.await_timed_recovery().await;
            }
            executor.note_outage();
            executor.windows.close(ServiceEvent::Disturbed, None);
            ready
        };
        tokio::select! {
            biased;
            ready = wait => return require(ready),
            () = async { while start() == since && episode.changed().await.is_ok() {} } => {
                executor.windows.close(ServiceEvent::Interrupted, None);
            }
        }
    }
}

/// Withdraws the confirmation of an `add-member` whose spare has not joined. A node may exit while it joins, and the
/// recovery comes after its removal, so nothing else would notice. Other faults may keep the store from being ready, and
/// then the spare only has to stay up.
async fn check_spare(step: &StepContext<'_>, spare: NodeId, started: Instant) {
    let is_alone = || undisturbed_since(step).is_some() && !may_refuse(step);
    let joined = async {
        if is_alone() {
            await_ready(step).await.or_else(|error| if is_alone() { Err(error) } else { Ok(()) })?;
        }
        step.executor.await_steady(spare, started, limit(step)).await
    };
    let was_alone = is_alone();
    if let Err(error) = joined.await {
        let not_reached = !(was_alone && is_alone()) || optional_limit(step).is_some();
        let held = Evidence::unconfirmed(format!("{spare} did not join: {:.400}", format!("{error:#}")));
        step.note(|injection| (injection.held, injection.not_reached) = (Some(held), not_reached));
    }
}

/// Restarts `node` with the build that is `builds_on` places later in the plan's list, or with the nearest one.
async fn restart(step: &StepContext<'_>, node: NodeId, builds_on: isize) -> Result<String> {
    let (executor, store) = (step.executor, &step.executor.plan.store);
    let builds = store.spec(&store.group_of(node)).builds;
    let build = executor.desired.topology().build_of(node).saturating_add_signed(builds_on);
    let build = build.min(builds.len().saturating_sub(1));
    executor.watchdog.hold(step.index, Hold::Down, &Nodes::from([node])).await;
    let stopped = executor.stop_for_build(node, build).await?;
    let started = executor.watchdog.release(step.index).await.context("another fault holds the node down")?;
    executor.failures.note_restart_by_action();
    let stopped = match stopped {
        Stopped::After(time) => format!("{node} stopped {time:.0?} after SIGTERM"),
        Stopped::KilledAfter(limit) => bail!(
            "{node} was killed {limit:.0?} after SIGTERM, so its orderly stop was not tested; start the server with \
             `exec`, or raise store.ready.heal if it needs longer"
        ),
    };
    ensure!(started.confirmed, "{stopped}, and did not start: {}", started.detail);
    step.note(|injection| {
        injection.restarts += 1;
        injection.builds.extend((builds_on > 0).then_some((node, build)));
    });
    Ok(format!(
        "{stopped} and was started{}",
        builds.get(build).map_or(String::new(), |name| format!(" as {name}"))
    ))
}

/// Whether the plan's own script has this step while a fault is in force. The store may not be ready until that is healed,
/// so a wait would cost the overlap that the script asks for.
fn is_scripted_under_a_fault(step: &StepContext<'_>) -> bool {
    let episode = step.running.episode.borrow();
    let mut faults = episode.faults.iter().filter(|each| each.fault.kind() != plan::FaultKind::Action);
    step.executor.plan.faults.scripts.contains(&episode.script)
        && faults.any(|each| each.injected.is_some() && each.healed.is_none())
}

/// Restores the last backup on every node. If there is none, it takes one first.
async fn restore(step: &StepContext<'_>) -> Result<String> {
    let (executor, store) = (step.executor, &step.executor.plan.store);
    if executor.last_backup().await?.is_none() {
        let is_sound =
            |node: &NodeId| store.runs_inside(BACKUP, *node) && !executor.failures.may_back_up_damage(*node);
        let node = store.node_ids().find(is_sound).context("no node with an undamaged disk has a backup")?;
        executor.carry_out(BACKUP, node, limit(step)).await?;
    }
    let backup = executor.last_backup().await?.context("the backup was lost")?;
    executor.watchdog.hold(step.index, Hold::Down, &executor.all()).await;
    let unhealed = step.running.episode.borrow().faults.iter().filter(|each| each.healed.is_none()).count();
    executor.restore(backup, unhealed > 1).await?;
    let started =
        executor.watchdog.release(step.index).await.context("another fault holds the nodes down")?;
    executor.failures.note_restart_by_action();
    ensure!(started.confirmed, "the nodes were wiped, and did not start: {}", started.detail);
    step.note(|injection| injection.restarts += u32::from(store.nodes));
    let age = step.cluster().now().latest.since(backup.began);
    Ok(format!("every node was wiped, and given the backup that {} began {age:.1?} earlier", backup.node))
}

#[async_trait]
impl Mechanism for Action {
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        let nodes = self.eligible(step);
        if nodes.is_empty() {
            return Outcome::NotReached(
                "these nodes lack the action, or the store is already short of a member".into(),
            );
        }
        step.open_window();
        let mut seen = Vec::new();
        for node in nodes {
            match self.carry_out(step, node, seen.is_empty()).await.map_err(|error| format!("{error:#}")) {
                Ok(effect) => {
                    let met =
                        if self.kind == ActionKind::Restore { self.nodes.clone() } else { [node].into() };
                    step.note(|injection| injection.met.extend(met));
                    seen.push(effect);
                }
                Err(why) if optional_limit(step).is_none() => {
                    return Outcome::Unconfirmed(format!("{why:.400}"));
                }
                Err(why) if seen.is_empty() => return Outcome::NotReached(format!("{why:.400}")),
                Err(_) => {
                    let why = format!("the action was abandoned at {node}");
                    // A script of the plan's own counts only if it ran as written.
                    let is_own =
                        step.executor.plan.faults.scripts.contains(&step.running.episode.borrow().script);
                    if is_own {
                        step.note(|injection| injection.deviation = Some(why.clone()));
                    }
                    seen.push(why);
                    break;
                }
            }
        }
        Outcome::Confirmed(self.seen.get_or_init(|| format!("{:.400}", seen.join(", "))).clone())
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        if let Some(&(spare, started)) = self.spare.get() {
            step.executor.note_if_joined(spare, started).await;
        }
        match (self.seen.get(), self.kind) {
            (None, _) if step.read(|injection| injection.not_reached) => Outcome::NotReached(
                step.read(|injection| injection.injected.clone()).map(|seen| seen.detail).unwrap_or_default(),
            ),
            (None, _) => Outcome::Unconfirmed("the action was not carried out".into()),
            (Some(_), ActionKind::RemoveMember) => {
                evidence_at(&self.nodes, step.cluster().probe(&self.nodes, Condition::Dead).await).into()
            }
            (Some(_), _) => Outcome::Confirmed("the action was probed when it was carried out".into()),
        }
    }

    fn acts_at_once(&self) -> bool {
        false
    }

    async fn undo(&self, step: &StepContext<'_>) -> Result<()> {
        let executor = step.executor;
        if self.kind == ActionKind::Restore && executor.has_unfinished_restore().await? {
            // The claim keeps the watchdog from starting a node before all have been wiped.
            let _claims = executor.watchdog.claim(&self.nodes).await;
            executor.failures.note_stop(&self.nodes).await;
            return executor.finish_restore().await;
        }
        if self.kind == ActionKind::Restore {
            return executor.end_restore_notice().await;
        }
        let mut nodes = self.nodes.clone();
        nodes.retain(|node| {
            self.kind == ActionKind::Command && executor.plan.store.runs_inside(&self.name, *node)
        });
        if !nodes.is_empty() {
            drop(step.cluster().act(&nodes, &sandbox::Action::Command(NodeCommand::Cancel)).await?);
        }
        Ok(())
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        if let Err(error) = self.undo(step).await {
            return Some(Evidence::unconfirmed(format!("{error:#}")));
        }
        if let Some(&(spare, started)) = self.spare.get() {
            check_spare(step, spare, started).await;
        }
        Some(match step.executor.restore_membership(limit(step)).await {
            Ok(seen) if seen.is_empty() => Evidence::confirmed("there is nothing to undo"),
            Ok(seen) => Evidence::confirmed(seen.join(", ")),
            Err(_) if optional_limit(step).is_some() => {
                Evidence::confirmed("the members are restored after the last heal")
            }
            Err(error) => Evidence::unconfirmed(format!("{error:#}")),
        })
    }
}
