//! `pause`: every process of a node is frozen.

use adapters::async_trait;
use anyhow::Result;
use plan::Fault;
use results::journal::Nodes;
use sandbox::{Action, Condition, Evidence, State};

use super::{Kind, Mechanism, Outcome, note_met};
use crate::executor::StepContext;
use crate::supervise::holds::Hold;

pub(super) const KIND: Kind = Kind { draw: |drawing| Fault::Pause(drawing.victims) };

pub(super) struct Pause(pub Nodes);

#[async_trait]
impl Mechanism for Pause {
    fn hold(&self) -> Option<(Hold, &Nodes)> {
        Some((Hold::Paused, &self.0))
    }

    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        match self.outcome(step, step.cluster().act(&self.0, &Action::Pause).await).await {
            Outcome::NotReached(_) => Outcome::already_stopped(),
            outcome => outcome,
        }
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        self.outcome(step, step.cluster().probe(&self.0, Condition::Paused).await).await
    }
}

impl Pause {
    /// Another step may stop a node before or during its pause. The node then stays down until both have ended.
    async fn outcome(&self, step: &StepContext<'_>, answer: Result<Vec<Evidence>>) -> Outcome {
        for (&node, _) in self.0.iter().zip(answer.iter().flatten()).filter(|(_, piece)| !piece.confirmed) {
            let status = step.cluster().status(node).await;
            let is_stopped =
                status.is_ok_and(|status| matches!(status.state, State::Stopped | State::Exited(_)));
            if is_stopped && step.is_taken_by_another(node) {
                step.holds().take(step.index, Hold::Down, &Nodes::from([node]));
            }
        }
        note_met(step, &self.0, &answer);
        Outcome::at(&self.0, answer, |node| step.holds().of(step.index, node) == Some(Hold::Down))
    }
}
