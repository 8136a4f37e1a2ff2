//! `crash-point`: a node is killed, or loses power, exactly before or after one of its events.
//!
//! The injection only arms a trigger in each node. The fault is in force from when the first of them fires.

use std::time::Duration;

use adapters::async_trait;
use anyhow::Result;
use futures::future::{join_all, select_all};
use history::NodeId;
use plan::{CrashEffect, EventSide, Fault, FaultKind};
use rand::Rng;
use results::journal::Nodes;
use sandbox::{Action, Circumstance, Condition, Evidence, Firing, Reaction, Trigger, When};
use tokio::time::sleep;

use super::{Drawing, Kind, Mechanism, Outcome, act, reporting};
use crate::cluster::evidence_of;
use crate::executor::StepContext;
use crate::supervise::holds::Hold;

pub(super) const KIND: Kind = Kind { draw };

/// Draws a crash at one of the next few writes or syncs. A scheduler that has seen the store's events can narrow `at`.
fn draw(Drawing { plan, victims, rng, .. }: Drawing<'_>) -> Fault<Nodes> {
    // If the plan has no power losses, its store may not claim to survive them.
    let loses_power =
        plan.faults.kinds.contains(&FaultKind::PowerLoss) && plan.store.syncs && rng.random_bool(0.75);
    Fault::CrashPoint {
        nodes: victims,
        at: vec!["write *".into(), "fsync *".into()],
        except: Vec::new(),
        nth: rng.random_range(1..=4),
        when: if rng.random() { EventSide::Before } else { EventSide::After },
        effect: if loses_power { CrashEffect::PowerLoss } else { CrashEffect::Kill },
    }
}

pub(super) fn trigger(
    any_of: Vec<String>,
    except: Vec<String>,
    nth: u32,
    side: EventSide,
    effect: CrashEffect,
    seed: u64,
) -> Trigger {
    let when = match side {
        EventSide::Before => When::Before,
        EventSide::After => When::After,
    };
    let reaction = match effect {
        CrashEffect::Kill => Reaction::Kill,
        CrashEffect::PowerLoss => Reaction::PowerLoss { seed },
    };
    Trigger { any_of, except, nth, when, reaction }
}

pub(super) struct CrashPoint {
    nodes: Nodes,
    trigger: Trigger,
    /// A node remembers its firings, so no two triggers of a run may share this.
    id: u64,
}

impl CrashPoint {
    pub fn new(nodes: Nodes, trigger: Trigger) -> CrashPoint {
        CrashPoint { nodes, trigger, id: rand::random() }
    }

    /// The nodes whose triggers are not known to have fired.
    fn armed(&self, step: &StepContext<'_>) -> Nodes {
        &self.nodes - &step.read(|injection| injection.fired.keys().copied().collect())
    }

    /// Journals the firings that are new, and keeps those nodes down.
    async fn collect_firings(&self, step: &StepContext<'_>) -> Result<()> {
        let ask = async |node| (node, step.cluster().await_firing(node, self.id, Duration::ZERO).await);
        for (node, firing) in join_all(self.armed(step).into_iter().map(ask)).await {
            if let Some(firing) = firing? {
                step.holds().take(step.index, Hold::Down, &Nodes::from([node]));
                step.note(|injection| drop(injection.fired.insert(node, firing)));
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Mechanism for CrashPoint {
    fn hold(&self) -> Option<(Hold, &Nodes)> {
        Some((Hold::MayStop, &self.nodes))
    }

    fn acts_at_once(&self) -> bool {
        false
    }

    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        Outcome::armed(
            act(step, &self.nodes, &Action::Arm { id: self.id, trigger: self.trigger.clone() }).await,
        )
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        if let Err(error) = self.collect_firings(step).await {
            return evidence_of(Err(error)).into();
        }
        let fired = step.read(|injection| injection.fired.clone());
        if fired.is_empty() {
            return Outcome::NotReached("no node had the event".into());
        }
        let crashed: Nodes = fired.keys().copied().collect();
        let describe =
            |(firing, dead): (&Firing, Evidence)| if dead.confirmed { firing.evidence.clone() } else { dead };
        let describe = |dead: Vec<Evidence>| fired.values().zip(dead).map(describe).collect();
        let answer = step.cluster().probe(&crashed, Condition::Dead).await.map(describe);
        // A request that was in flight when another fault killed the store can still fire the trigger.
        let were_dead = reporting(&crashed, &answer, Circumstance::NothingToKill);
        Outcome::at(&crashed, answer, |node| were_dead.contains(&node))
    }

    async fn await_effect(&self, step: &StepContext<'_>, limit: Duration) {
        let wait = |node: &NodeId| step.cluster().await_firing(*node, self.id, limit);
        let armed = self.armed(step);
        if armed.is_empty() || select_all(armed.iter().map(wait)).await.0.is_err() {
            sleep(limit).await;
        }
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        let disarmed = act(step, &self.nodes, &Action::Disarm { id: self.id }).await;
        Some(self.collect_firings(step).await.map_or_else(|error| evidence_of(Err(error)), |()| disarmed))
    }

    fn is_probed_after_heal(&self) -> bool {
        true
    }

    /// Disarms every node, since the journal may not yet name the leader that the fault was aimed at.
    async fn undo(&self, step: &StepContext<'_>) -> Result<()> {
        super::require(act(step, &step.executor.all(), &Action::DisarmAll).await)
    }
}
