//! Crashes nodes in the middle of the cluster's first start, if the plan says that the store survives that.
//!
//! A store creates its files and its identity only once, so no later fault can meet that code. The crash comes before any
//! `setup`, which need not be safe to repeat, and before any client has been promised anything.
//!
//! A start that then fails may only show that the plan is wrong. So the cluster is [set up again](crate::false_starts) with
//! no crash, and the store is blamed only if that start succeeds. The run then goes on as any other.
//!
//! A start may have fewer steps than were drawn. The cluster is then set up again too, with an earlier step.

use std::fmt;
use std::time::Duration;

use agent::Agent;
use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use history::{Interval, NodeId};
use plan::{CrashEffect, Persistence, Plan};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use results::events::{LOG_LINES, START};
use results::{Exit, StoreFailure, StoreFailureKind};
use sandbox::{Action, Reaction, State, Trigger, When};
use tokio::time::Instant;
use verdict::attribution::{self, Effect};

use crate::run::Run;

/// How long a node has to reach a step after its first. A JVM on a busy machine needs most of this for its first file.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// The latest file operation or log line at which a node is crashed.
const LAST_STEP: f64 = 60.0;
/// Each false start divides the drawn step by this, so the third start crashes at the first step.
const STEP_DIVISOR: u32 = 8;
/// No other trigger is armed before the load.
const TRIGGER: u64 = 0;
/// The stream of random numbers, which nothing else draws from the run's seed.
const STREAM: u64 = 0xf5 << 56;

/// Why the store did not come up. Any other error of a start is the tester's.
#[derive(Debug)]
pub(crate) struct NotUp(pub String);

impl fmt::Display for NotUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// No node reached the step at which it was to crash.
#[derive(Debug)]
pub(crate) struct NotCrashed;

impl fmt::Display for NotCrashed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("no node reached the file operation or log line that was drawn for `faults.first_start`")
    }
}

/// The nodes to crash after so many `false_starts`, each with its own step.
fn draw(plan: &Plan, false_starts: usize) -> Vec<(NodeId, Trigger)> {
    let Some(worst) = plan.faults.first_start else { return Vec::new() };
    let mut rng = ChaCha8Rng::seed_from_u64(plan.seed);
    rng.set_stream(STREAM);
    let (nodes, sees_files) =
        (plan.store.first_to_start(), plan.persistence().is_some_and(Persistence::needs_fuse));
    let count = if rng.random() { nodes.len() } else { 1 };
    let victims = nodes.into_iter().choose_multiple(&mut rng, count);
    let crash = |node| {
        let mut except = vec![START.to_owned()];
        let skips_log_lines = sees_files && rng.random_bool(0.8) && false_starts == 0;
        except.extend(skips_log_lines.then(|| format!("{LOG_LINES}*")));
        let loses_power = worst == CrashEffect::PowerLoss && rng.random_bool(0.7);
        let step = LAST_STEP.powf(rng.random::<f64>().sqrt()) as u32;
        let trigger = Trigger {
            any_of: vec!["*".to_owned()],
            except,
            nth: step.div_ceil(STEP_DIVISOR.saturating_pow(false_starts as u32)),
            when: if rng.random() { When::Before } else { When::After },
            reaction: if loses_power { Reaction::PowerLoss { seed: rng.random() } } else { Reaction::Kill },
        };
        (node, trigger)
    };
    victims.into_iter().map(crash).collect()
}

impl Run {
    /// Empty once a start has failed after its crashes, since the next is the control.
    pub(crate) fn first_start_crashes(&self) -> Vec<(NodeId, Trigger)> {
        let is_first = self.run_spec.past.segments.is_empty() && self.state().failed_first_start.is_none();
        if is_first { draw(&self.run_spec.plan, self.state().false_starts) } else { Vec::new() }
    }

    pub(crate) fn host_of(&self, node: NodeId) -> Result<Agent> {
        let layout = self.machines.layout();
        let place = layout.places.iter().find(|place| place.nodes.contains(&node)).context("no machine")?;
        self.machines.agent(&place.machine.name)
    }

    /// Call it before the nodes are started.
    pub(crate) async fn arm_first_start(&self) -> Result<()> {
        let arm = async |(node, trigger)| {
            let (host, arm) = (self.host_of(node)?, Action::Arm { id: TRIGGER, trigger });
            // An earlier controller may have started the node, and begun the setup.
            match host.status(node).await?.state {
                State::Stopped => host.act(&[node], &arm).await.map(drop),
                _ => Ok(()),
            }
        };
        try_join_all(self.first_start_crashes().into_iter().map(arm)).await.map(drop)
    }

    /// Starts each node again that reaches its step in time. Fails with [`NotCrashed`] if none does.
    pub(crate) async fn restart_after_first_crashes(&self) -> Result<()> {
        let restart = async |(node, Trigger { when, reaction, nth, .. })| {
            let host = self.host_of(node)?;
            // The first step has as long as a whole start, since no earlier one is left to try.
            let deadline = Instant::now() + self.run_spec.plan.store.ready.start;
            while host.await_firing(node, TRIGGER, STEP_TIMEOUT).await?.is_none()
                && nth == 1
                && Instant::now() < deadline
                && self.early_exit().await.is_none()
            {}
            drop(host.act(&[node], &Action::Disarm { id: TRIGGER }).await?);
            let Some(firing) = host.await_firing(node, TRIGGER, Duration::ZERO).await? else { return Ok(()) };
            ensure!(firing.evidence.confirmed, "the crash of {node} failed: {}", firing.evidence.detail);
            let fault = if reaction == Reaction::Kill { "kill" } else { "power loss" };
            let side = if when == When::Before { "before" } else { "after" };
            let crash = format!("{fault} of {node} {side} `{:.200}`", firing.event);
            tracing::info!("in the first start: {crash}");
            self.update_state(|state| _ = state.first_crashes.insert(node, crash.clone())).await?;
            // A node that exits at once is noticed as in any other start.
            host.act(&[node], &Action::Start).await.map(drop)
        };
        let planned = try_join_all(self.first_start_crashes().into_iter().map(restart)).await?;
        if planned.is_empty() || !self.state().first_crashes.is_empty() {
            return Ok(());
        }
        Err(self.early_exit().await.map_or_else(|| anyhow!(NotCrashed), |exit| anyhow!(NotUp(exit))))
    }

    /// Whether the last of a node's `exits` came after a crash, and is one that the plan expects then.
    pub(crate) fn follows_first_crash_as_expected(&self, exits: &[Exit]) -> bool {
        let plan = &self.run_spec.plan;
        let is_expected = |exit| attribution::is_expected(plan, exit, &attribution::first_start_kinds(plan));
        !self.state().first_crashes.is_empty() && exits.last().is_some_and(is_expected)
    }

    /// The store's failure, unless a host may have caused the `error` that followed the crashes.
    pub(crate) async fn failure_of_first_start(&self, error: &anyhow::Error) -> Result<Option<StoreFailure>> {
        let (plan, crashes) = (&self.run_spec.plan, self.state().first_crashes);
        let (mut exited, mut log) = (Vec::new(), Vec::new());
        for node in plan.store.node_ids() {
            if let State::Exited(how) = self.host_of(node)?.status(node).await?.state {
                exited.push((node, how));
            }
        }
        let (at, effect) =
            (self.stamp().await?, if exited.is_empty() { Effect::Silence } else { Effect::Crash });
        self.check_hosts_of_nodes(at).await?;
        let excuses = self.final_health().await?.excuses(plan);
        if excuses.iter().any(|excuse| excuse.during.from.0 <= at.0 && excuse.effects.contains(&effect))
            || effect == Effect::Silence
                && self
                    .starvation
                    .lock()
                    .clock
                    .starvation()
                    .was_severe(history::Interval { from: history::Time(i64::MIN), until: at })
        {
            return Ok(None);
        }
        let nodes = match exited.is_empty() {
            true => Vec::from_iter(crashes.keys().copied()),
            false => exited.iter().map(|(node, _)| *node).collect(),
        };
        for &node in &nodes {
            let lines = self.last_lines(node).await.unwrap_or_default();
            log.extend(lines.iter().map(|line| format!("{node}: {line}")));
            if let Err(error) = self.host_of(node)?.save_disk(node, plan.tester.keep_disks.as_u64()).await {
                tracing::warn!("can't save the disk of {node}: {error:#}");
            }
        }
        let why = format!("{error:#}");
        let why = why.split("; logs/").next().unwrap_or_default();
        let (at, evidence) = (
            self.stamp().await?,
            format!("the store did not survive a crash in its first start: {why:.400}"),
        );
        Ok(Some(StoreFailure {
            exit_status: exited.into_iter().next().map(|(_, how)| how.to_string()),
            after_fault: Some(Vec::from_iter(crashes.into_values()).join(" and ")),
            log,
            ..StoreFailure::new(
                StoreFailureKind::FirstStart,
                nodes,
                Interval { from: at, until: at },
                evidence,
            )
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use plan::Overrides;

    use super::*;

    fn crashes(faults: &str) -> Vec<Vec<(NodeId, Trigger)>> {
        crashes_after(0, faults)
    }

    fn crashes_after(false_starts: usize, faults: &str) -> Vec<Vec<(NodeId, Trigger)>> {
        let text = format!(
            "store = {{ nodes = 3, port = 1, command = ['db'], adapter.kind = 'refstore' }}\n{faults}"
        );
        let plan = |seed| {
            Plan::parse(&text, Path::new("p.toml"), &Overrides { seed: Some(seed), ..Overrides::default() })
        };
        (0..200).map(|seed| draw(&plan(seed).unwrap(), false_starts)).collect()
    }

    #[test]
    fn no_crash_is_worse_than_the_plans_and_the_seeds_reach_early_and_late_steps() {
        assert!(crashes("faults.kinds = 'all'").iter().all(Vec::is_empty));
        assert!(
            crashes("faults.first_start = 'kill'")
                .concat()
                .iter()
                .all(|(_, it)| it.reaction == Reaction::Kill)
        );

        let drawn = crashes("faults.first_start = 'power-loss'");
        assert_eq!(BTreeSet::from_iter(drawn.iter().map(Vec::len)), [1, 3].into());
        let steps = BTreeSet::from_iter(drawn.concat().iter().map(|(_, trigger)| trigger.nth));
        assert!((1..=20).all(|step| steps.contains(&step)) && steps.last() > Some(&50), "{steps:?}");
        assert!(drawn.concat().iter().any(|(_, it)| it.reaction != Reaction::Kill));
    }

    #[test]
    fn the_third_start_crashes_at_the_first_step_of_any_sort() {
        let drawn = crashes_after(2, "faults.first_start = 'kill'").concat();
        assert!(drawn.iter().all(|(_, trigger)| trigger.nth == 1 && trigger.except == [START]));
    }
}
