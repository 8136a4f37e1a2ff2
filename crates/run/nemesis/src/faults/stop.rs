//! The faults that stop nodes at once, and keep them down until the heal.

use std::collections::BTreeMap;
use std::time::Duration;

use adapters::async_trait;
use anyhow::{Result, ensure};
use futures::future::join_all;
use plan::Fault;
use rand::Rng;
use results::event_log::Hazard;
use results::journal::{Nodes, names};
use sandbox::{Action, Circumstance, Condition, Evidence};

use super::{Kind, Mechanism, Outcome, note_met, reporting};
use crate::cluster::evidence_at;
use crate::executor::StepContext;
use crate::supervise::holds::Hold;

/// How long a killed node is asked for its exits before its disk is left undamaged.
const EXITS_TIMEOUT: Duration = Duration::from_secs(3);

/// `kill`: every process of a node gets SIGKILL. What it had written survives, synced or not.
pub(super) const KILL: Kind = Kind { draw: |drawing| Fault::Kill(drawing.victims) };

pub(super) fn kill(nodes: Nodes) -> Stop {
    Stop { nodes, kills: true, then: None }
}

/// `power-loss`: a node is killed, and loses what it had not synced. It may be frozen or dead already.
pub(super) const POWER_LOSS: Kind = Kind { draw: |drawing| Fault::PowerLoss(drawing.victims) };

pub(super) fn power_loss(nodes: Nodes, seed: u64) -> Stop {
    Stop { nodes, kills: false, then: Some(Action::PowerLoss { seed }) }
}

/// `wipe`: a node is killed, and its disk is emptied.
pub(super) const WIPE: Kind = Kind { draw: |drawing| Fault::Wipe(drawing.victims) };

pub(super) fn wipe(nodes: Nodes) -> Stop {
    Stop { nodes, kills: true, then: Some(Action::Wipe) }
}

/// `bit-flip`: a node is killed, and bits are flipped in one of its files.
pub(super) const BIT_FLIP: Kind = Kind {
    draw: |drawing| Fault::BitFlip {
        bits: 1 << drawing.rng.random_range(0..6),
        files: Vec::new(),
        nodes: drawing.victims,
    },
};

pub(super) fn bit_flip(nodes: Nodes, bits: u32, files: Vec<String>, seed: u64) -> Stop {
    Stop { nodes, kills: true, then: Some(Action::FlipBits { bits, files, seed }) }
}

/// `truncate`: a node is killed, and one of its files loses its end.
pub(super) const TRUNCATE: Kind = Kind {
    draw: |drawing| Fault::Truncate {
        bytes: 1 << drawing.rng.random_range(2..16),
        files: Vec::new(),
        nodes: drawing.victims,
    },
};

pub(super) fn truncate(nodes: Nodes, bytes: u64, files: Vec<String>, seed: u64) -> Stop {
    Stop { nodes, kills: true, then: Some(Action::Truncate { bytes, files, seed }) }
}

/// `lost-write`: a node is killed, and one of its last synced writes is undone or moved.
pub(super) const LOST_WRITE: Kind =
    Kind { draw: |drawing| Fault::LostWrite { misdirected: drawing.rng.random(), nodes: drawing.victims } };

pub(super) fn lost_write(nodes: Nodes, is_misdirected: bool, seed: u64) -> Stop {
    Stop { nodes, kills: true, then: Some(Action::LoseWrite { is_misdirected, seed }) }
}

pub(super) struct Stop {
    pub nodes: Nodes,
    /// Whether the fault begins with a kill.
    pub kills: bool,
    /// The action on every node after the kill.
    pub then: Option<Action>,
}

impl Stop {
    /// Another step may have stopped a node already. The probe that follows shows that every node is dead.
    async fn kill(&self, step: &StepContext<'_>) -> Outcome {
        let shared: Nodes =
            self.nodes.iter().copied().filter(|node| step.is_taken_by_another(*node)).collect();
        let answer = step.cluster().act(&self.nodes, &Action::Kill).await;
        Outcome::at(&self.nodes, answer, |node| shared.contains(&node) || step.is_taken_by_another(node))
    }

    /// The kill may have revealed a crash that was under way, which is judged before there is an excuse for it.
    async fn excuse_later_exits(&self, step: &StepContext<'_>, action: &Action) -> Result<()> {
        let collect = |node: &_| step.executor.watchdog.collect_exits(*node, EXITS_TIMEOUT);
        let collected = join_all(self.nodes.iter().map(collect)).await;
        ensure!(!collected.contains(&false), "a node has not reported its exits since the kill");
        let hazard = if *action == Action::Wipe { Hazard::DataLoss } else { Hazard::Corruption };
        Ok(step.executor.failures.expose(hazard, &self.nodes).await?)
    }

    /// The search names files that a node may have yet to make. So where none fits, an optional script takes any.
    async fn inflict(&self, step: &StepContext<'_>, action: &Action) -> Result<Vec<Evidence>> {
        let answer = step.cluster().act(&self.nodes, action).await;
        let mut on_any_file = action.clone();
        if let Action::FlipBits { files, .. } | Action::Truncate { files, .. } = &mut on_any_file {
            files.clear();
        }
        let lacking = reporting(&self.nodes, &answer, Circumstance::NothingToDamage);
        if lacking.is_empty() || on_any_file == *action || !step.running.episode.borrow().script.optional {
            return answer;
        }
        let why = format!(
            "no file of {} matches the step's `files`, so another was damaged",
            names(&lacking).join(" ")
        );
        step.note(|injection| injection.deviation = Some(why));
        let mut pieces = BTreeMap::from_iter(self.nodes.iter().zip(answer?));
        pieces.extend(lacking.iter().zip(step.cluster().act(&lacking, &on_any_file).await?));
        Ok(pieces.into_values().collect())
    }

    async fn damage(&self, step: &StepContext<'_>, action: &Action) -> Outcome {
        if self.kills
            && let Err(error) = self.excuse_later_exits(step, action).await
        {
            return Outcome::Unconfirmed(format!("the fault could not be recorded first: {error}"));
        }
        let answer = self.inflict(step, action).await;
        note_met(step, &self.nodes, &answer);
        let empty = reporting(&self.nodes, &answer, Circumstance::NothingToDamage);
        Outcome::at(&self.nodes, answer, |node| empty.contains(&node))
    }
}

#[async_trait]
impl Mechanism for Stop {
    fn hold(&self) -> Option<(Hold, &Nodes)> {
        Some((Hold::Down, &self.nodes))
    }

    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        let killed = if self.kills { Some(self.kill(step).await) } else { None };
        let then = match &self.then {
            Some(action) => Some(self.damage(step, action).await),
            None => None,
        };
        match (killed, then) {
            (Some(Outcome::Confirmed(killed)), Some(Outcome::Confirmed(then))) => {
                Outcome::Confirmed(format!("{killed}, {then}"))
            }
            (Some(Outcome::Unconfirmed(why)), _) => Outcome::Unconfirmed(why),
            (_, Some(Outcome::NotReached(why))) => Outcome::NothingToDo(why),
            (Some(Outcome::NotReached(_)) | None, None) => Outcome::already_stopped(),
            (_, Some(outcome)) | (Some(outcome), None) => outcome,
        }
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        evidence_at(&self.nodes, step.cluster().probe(&self.nodes, Condition::Dead).await).into()
    }
}
