//! The faults that change a node's clocks.
//!
//! A setting outlasts the store's restarts, but only a running store can be seen to read it. So a node that another
//! step has paused, stopped or blocked on its disk need not confirm the fault.

use std::time::Duration;

use adapters::async_trait;
use anyhow::Result;
use plan::{Fault, Offset};
use rand::Rng;
use results::journal::Nodes;
use sandbox::{Action, Circumstance, Clock, Condition, Evidence};

use super::{Drawing, Kind, Mechanism, Outcome, act, note_met, reporting};
use crate::executor::StepContext;

/// `clock-jump`: a node's wall clock is moved, and moved back by the heal.
pub(super) const CLOCK_JUMP: Kind = Kind {
    draw: |mut drawing| Fault::ClockJump {
        by: drawing.offset(drawing.plan.default_clock_jump()),
        nodes: drawing.victims,
    },
};

pub(super) fn clock_jump(nodes: Nodes, by: Offset) -> NodeSetting {
    NodeSetting::wall(nodes, Clock::Offset { millis: by.nanos / 1_000_000 })
}

/// `clock-strobe`: a node's wall clock flips between right and wrong.
pub(super) const CLOCK_STROBE: Kind = Kind { draw: draw_clock_strobe };

pub(super) fn clock_strobe(nodes: Nodes, by: Offset, period: Duration) -> NodeSetting {
    NodeSetting::wall(nodes, Clock::Strobe { millis: by.nanos / 1_000_000, period })
}

fn draw_clock_strobe(mut drawing: Drawing<'_>) -> Fault<Nodes> {
    let period = Duration::from_millis(drawing.rng.random_range(5..=200));
    Fault::ClockStrobe {
        by: drawing.offset(drawing.plan.default_clock_jump()),
        period,
        nodes: drawing.victims,
    }
}

/// `clock-rate`: a node's monotonic clock runs fast or slow, and is slewed back by the heal.
pub(super) const CLOCK_RATE: Kind = Kind { draw: draw_clock_rate };

pub(super) fn clock_rate(nodes: Nodes, percent: i32) -> NodeSetting {
    let (set, reset) = (Action::SetClockRate { percent }, Action::SetClockRate { percent: 0 });
    NodeSetting { nodes, set, witnessed: Condition::ClockRate { percent }, reset }
}

/// Always draws the largest error that the store tolerates, since it shows sooner whatever a smaller one would.
fn draw_clock_rate(drawing: Drawing<'_>) -> Fault<Nodes> {
    let limit = i32::from(drawing.plan.store.tolerates.clock_rate_percent());
    Fault::ClockRate { percent: if drawing.rng.random() { limit } else { -limit }, nodes: drawing.victims }
}

/// A setting of some nodes, which outlasts restarts and which only a running store can confirm.
pub(super) struct NodeSetting {
    pub nodes: Nodes,
    pub set: Action,
    pub witnessed: Condition,
    pub reset: Action,
}

impl NodeSetting {
    pub fn wall(nodes: Nodes, clock: Clock) -> NodeSetting {
        let (set, reset) = (Action::SetClock(clock), Action::SetClock(Clock::True));
        NodeSetting { nodes, set, witnessed: Condition::Clock(clock), reset }
    }

    async fn outcome(
        &self,
        step: &StepContext<'_>,
        answer: impl Future<Output = Result<Vec<Evidence>>>,
    ) -> Outcome {
        let held_before = step.executor.watchdog.held_once_started(&self.nodes).await;
        let answer = answer.await;
        note_met(step, &self.nodes, &answer);
        let held = &held_before | &step.holds().held_nodes();
        // A failing disk's hold ends just before the restart. An exit that no fault excuses is a store failure anyway.
        let exited = reporting(&self.nodes, &answer, Circumstance::StoreExited);
        let stalled = reporting(&self.nodes, &answer, Circumstance::WaitsForDisk);
        Outcome::at(&self.nodes, answer, |node| {
            [&held, &exited, &stalled].iter().any(|nodes| nodes.contains(&node))
        })
    }
}

#[async_trait]
impl Mechanism for NodeSetting {
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        step.executor.watchdog.inspect(&self.nodes).await;
        self.outcome(step, step.cluster().act(&self.nodes, &self.set)).await
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        self.outcome(step, step.cluster().probe(&self.nodes, self.witnessed)).await
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        Some(act(step, &self.nodes, &self.reset).await)
    }

    /// The reset is a write to shared memory, so it takes effect even if the store is not running to confirm it.
    async fn undo(&self, step: &StepContext<'_>) -> Result<()> {
        step.cluster().act(&self.nodes, &self.reset).await.map(drop)
    }
}
