//! `connection-reset`: a node's TCP connections are reset again and again. It counts once the store has lost one.

use std::time::Duration;

use adapters::async_trait;
use anyhow::Result;
use plan::{Between, Connections, Fault};
use rand::Rng;
use results::journal::Nodes;
use sandbox::{Action, Condition, Evidence, Resets};

use super::{Drawing, Kind, Mechanism, Outcome, act, note_latecomers, probe_met, require};
use crate::executor::StepContext;

/// The range of the interval between resets: from less than a store takes to reconnect, to enough for it to have
/// requests in flight again.
const INTERVAL: Between = Between::millis(50, 400);
/// Peers' connections are drawn most often. A reset of clients' connections tests little, and leaves many outcomes
/// unknown.
const DRAWN: [Connections; 3] = [Connections::Peers, Connections::Peers, Connections::All];

pub(super) const KIND: Kind = Kind { draw };

pub(super) struct ConnectionReset {
    nodes: Nodes,
    resets: Resets,
}

pub(super) fn mechanism(nodes: Nodes, of: Connections, every: Duration) -> ConnectionReset {
    // The search derives some intervals from an election's length, which may be a few milliseconds.
    let every = every.max(plan::Step::SHORTEST);
    let resets = Resets { of_nodes: of != Connections::Clients, of_clients: of != Connections::Peers, every };
    ConnectionReset { nodes, resets }
}

fn draw(mut drawing: Drawing<'_>) -> Fault<Nodes> {
    let of = match drawing.plan.store.nodes {
        1 => Connections::Clients,
        _ => DRAWN[drawing.rng.random_range(0..DRAWN.len())],
    };
    Fault::ConnectionReset { of, every: drawing.size(INTERVAL), nodes: drawing.victims }
}

#[async_trait]
impl Mechanism for ConnectionReset {
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        Outcome::armed(act(step, &self.nodes, &Action::ResetConnections(self.resets)).await)
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        probe_met(step, &self.nodes, Condition::ConnectionsReset).await
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        let stopped = act(step, &self.nodes, &Action::StopResets).await;
        note_latecomers(step, &self.nodes, Condition::ConnectionsReset).await;
        Some(stopped)
    }

    fn is_probed_after_heal(&self) -> bool {
        true
    }

    async fn undo(&self, step: &StepContext<'_>) -> Result<()> {
        require(act(step, &self.nodes, &Action::StopResets).await)
    }
}
