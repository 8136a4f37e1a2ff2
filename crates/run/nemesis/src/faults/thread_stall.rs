//! `thread-stall`: single threads of a simulated store stand still, while its others run. It counts once one has.

use std::time::Duration;

use adapters::async_trait;
use anyhow::Result;
use plan::{Between, Fault};
use results::journal::Nodes;
use sandbox::{Action, Condition, Evidence};

use super::{Kind, Mechanism, Outcome, act, note_latecomers, probe_met, require};
use crate::executor::StepContext;

pub(super) const KIND: Kind = Kind {
    draw: |mut drawing| Fault::ThreadStall {
        by: drawing.size(Between::millis(2, 200)),
        nodes: drawing.victims,
    },
};

const HEAL: Action = Action::StallThreads { longest: Duration::ZERO };

pub(super) struct ThreadStall {
    pub nodes: Nodes,
    pub longest: Duration,
}

#[async_trait]
impl Mechanism for ThreadStall {
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        Outcome::armed(act(step, &self.nodes, &Action::StallThreads { longest: self.longest }).await)
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        probe_met(step, &self.nodes, Condition::ThreadStalled).await
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        let healed = act(step, &self.nodes, &HEAL).await;
        note_latecomers(step, &self.nodes, Condition::ThreadStalled).await;
        Some(healed)
    }

    fn is_probed_after_heal(&self) -> bool {
        true
    }

    async fn undo(&self, step: &StepContext<'_>) -> Result<()> {
        require(act(step, &self.nodes, &HEAL).await)
    }
}
