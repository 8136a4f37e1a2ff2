//! Resets a node's connections, and probes what a hold has done to its packets.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fault_protocol::{Evidence, HoldState, Resets};
use history::count;
use node_model::Observation;
use sim_supervisor::{HeldPackets, NodeIndex, Simulation};

use super::Node;

const MIN_INTERVAL: Duration = Duration::from_millis(1);

impl Node {
    pub(super) fn start_resets(
        &mut self,
        simulation: &mut Simulation,
        resets: Resets,
        now: Instant,
    ) -> Result<Evidence> {
        ensure!(resets.every >= MIN_INTERVAL, "connections can be reset at most every {MIN_INTERVAL:?}");
        self.resets.begin();
        self.reset_connections(simulation, resets, now)?;
        Ok(match simulation.reset_connections(self.index, resets.of_nodes, resets.of_clients)? {
            0 => Evidence::confirmed("none of those connections is left"),
            left => Evidence::unconfirmed(format!("the store still had {}", count(left, "connection"))),
        })
    }

    pub(super) fn reset_connections(
        &mut self,
        simulation: &mut Simulation,
        resets: Resets,
        now: Instant,
    ) -> Result<()> {
        let aborted = simulation.reset_connections(self.index, resets.of_nodes, resets.of_clients)?;
        self.resets.note_round(resets, aborted, now);
        Ok(())
    }
}

pub fn probe_hold(
    simulation: &mut Simulation,
    sender: NodeIndex,
    id: u64,
    state: HoldState,
) -> Result<Observation> {
    let HeldPackets { packets, resets, released, delivered_by, .. } = simulation.count_held(sender, id)?;
    let (confirmed, detail) = match state {
        HoldState::HasPackets => (packets > 0, format!("{} held", count(packets, "packet"))),
        HoldState::HasResets => (resets > 0, format!("{} kept from the peers", count(resets, "reset"))),
        HoldState::Released if packets == 0 => (true, "there was nothing to release".to_owned()),
        HoldState::Released if released < packets => {
            (false, format!("{} still held", count(packets - released, "packet")))
        }
        HoldState::Released if simulation.now() <= delivered_by => {
            return Ok(Observation {
                evidence: Evidence::unconfirmed("the released packets have yet to arrive"),
                settled: false,
            });
        }
        HoldState::Released => {
            (true, format!("{} released, and the last has arrived", count(packets, "packet")))
        }
    };
    Ok(Evidence::new(confirmed, detail).into())
}
