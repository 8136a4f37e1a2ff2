//! The faults that act on packets, through rules in the store's network.

use std::ops::Range;
use std::time::Duration;

use adapters::async_trait;
use history::NodeId;
use plan::{Between, Cut, Fault, Shape};
use rand::Rng;
use results::journal::Nodes;
use sandbox::{Effect, Evidence, Party, Rule};

use super::{Drawing, Kind, Mechanism, Outcome};
use crate::cluster::evidence_of;
use crate::cluster::network::parties;
use crate::executor::StepContext;

/// `partition`: packets between nodes are dropped.
pub(super) const PARTITION: Kind = Kind { draw: draw_partition };

pub(super) fn partition(cuts: &[Cut<Nodes>]) -> LinkRules {
    let forth = cuts.iter().map(|cut| (&cut.from, &cut.to));
    let back = cuts.iter().filter(|cut| !cut.one_way).map(|cut| (&cut.to, &cut.from));
    let rule = |(from, to)| Rule { from: parties(from), to: parties(to), effect: Effect::Cut };
    LinkRules(forth.chain(back).map(rule).collect())
}

/// A ring takes a cut for each node. With more nodes than this it is made of a few arcs, whose nodes all reach the same majority.
const MAX_RING_NODES: usize = 32;
const RING_ARCS: usize = 5;

/// Orders the nodes with the victims first, and cuts between ranges of them. A shape that needs more nodes than there
/// are is replaced by the nearest one that does not.
fn draw_partition(Drawing { plan, victims, shape, rng, .. }: Drawing<'_>) -> Fault<Nodes> {
    let others = plan.store.node_ids().filter(|node| !victims.contains(node));
    let row: Vec<NodeId> = victims.iter().copied().chain(others).collect();
    let (victims, nodes, half) = (victims.len(), row.len(), row.len() / 2);
    let side = |places: Range<usize>| row[places].iter().copied().collect();
    let cut = |from, to, one_way| Cut { from: side(from), to: side(to), one_way };
    Fault::Partition(match shape {
        Shape::Isolate => vec![cut(0..victims, victims..nodes, false)],
        Shape::OneWay if rng.random() => vec![cut(0..victims, victims..nodes, true)],
        Shape::OneWay => vec![cut(victims..nodes, 0..victims, true)],
        Shape::Ring if nodes > 3 => {
            let arcs = if nodes <= MAX_RING_NODES { nodes } else { RING_ARCS };
            let (reach, span) =
                ((arcs / 2).div_ceil(2), |it: Range<usize>| it.start * nodes / arcs..it.end * nodes / arcs);
            let beyond = |arc: usize| arc + reach + 1..(arc + arcs - reach).min(arcs);
            let cut_off = (0..arcs).filter(|arc| !beyond(*arc).is_empty());
            cut_off.map(|arc| cut(span(arc..arc + 1), span(beyond(arc)), false)).collect()
        }
        Shape::Bridge | Shape::Ring if nodes > 2 => vec![cut(0..half, half + 1..nodes, false)],
        Shape::Halves | Shape::Bridge | Shape::Ring => vec![cut(0..half, half..nodes, false)],
    })
}

/// `client-cut`: clients can't reach some nodes, which still reach their peers.
pub(super) const CLIENT_CUT: Kind = Kind { draw: |drawing| Fault::ClientCut(drawing.victims) };

pub(super) fn client_cut(nodes: &Nodes) -> LinkRules {
    let cut = |from, to| Rule { from, to, effect: Effect::Cut };
    LinkRules(vec![cut(vec![Party::Clients], parties(nodes)), cut(parties(nodes), vec![Party::Clients])])
}

/// `packet-loss`: a share of the packets between some nodes and their peers is dropped.
pub(super) const PACKET_LOSS: Kind = Kind {
    draw: |drawing| Fault::PacketLoss { percent: drawing.rng.random_range(10..=50), nodes: drawing.victims },
};

pub(super) fn packet_loss(nodes: &Nodes, all: &Nodes, percent: u8) -> LinkRules {
    LinkRules::with_peers(nodes, all, Effect::Loss(f64::from(percent) / 100.0))
}

const DELAY_RANGE: Between = Between::millis(10, 300);

/// `delay`: packets between some nodes and their peers arrive late.
pub(super) const DELAY: Kind =
    Kind { draw: |mut drawing| Fault::Delay { by: drawing.size(DELAY_RANGE), nodes: drawing.victims } };

pub(super) fn delay(nodes: &Nodes, all: &Nodes, by: Duration) -> LinkRules {
    LinkRules::with_peers(nodes, all, Effect::Delay(by))
}

pub(super) struct LinkRules(pub Vec<Rule>);

impl LinkRules {
    /// Applies `effect` to the packets between `nodes` and their peers, in both directions.
    pub fn with_peers(nodes: &Nodes, all: &Nodes, effect: Effect) -> LinkRules {
        let outward = Rule { from: parties(nodes), to: parties(all), effect };
        let inward = Rule { from: parties(all.difference(nodes)), to: parties(nodes), effect };
        LinkRules([outward, inward].into_iter().filter(|rule| !rule.from.is_empty()).collect())
    }
}

#[async_trait]
impl Mechanism for LinkRules {
    /// The window opens before the probe, which may take longer than a short fault lasts.
    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        let set = step.executor.network.set(step.cluster(), step.index, self.0.clone()).await;
        step.open_window();
        probe_after(step, set).await.into()
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        step.executor.network.probe(step.cluster()).await.into()
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        Some(probe_after(step, step.executor.network.set(step.cluster(), step.index, Vec::new()).await).await)
    }
}

async fn probe_after(step: &StepContext<'_>, change: anyhow::Result<()>) -> Evidence {
    match change {
        Ok(()) => step.executor.network.probe(step.cluster()).await,
        Err(error) => evidence_of(Err(error)),
    }
}
