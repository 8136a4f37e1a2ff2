//! `cpu-starvation`: a node's store runs for only a small share of the time.

use plan::Fault;
use rand::Rng;
use results::journal::Nodes;
use sandbox::{Action, Condition};

use super::Kind;
use super::clock::NodeSetting;

pub(super) const STARVATION: Kind = Kind {
    draw: |drawing| Fault::CpuStarvation {
        percent: 1 << drawing.rng.random_range(0..5),
        nodes: drawing.victims,
    },
};

pub(super) fn starvation(nodes: Nodes, percent: u8) -> NodeSetting {
    let (set, reset) = (Action::SetCpuShare { percent }, Action::SetCpuShare { percent: 100 });
    NodeSetting { nodes, set, witnessed: Condition::CpuStarved, reset }
}
