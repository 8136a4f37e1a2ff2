//! Resets a node's connections, and probes what a hold has done to its packets.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fault_protocol::{Evidence, HoldState, Resets};
use history::count;
use node_model::Observation;
use sim_supervisor::{HeldPackets, NodeIndex, Simulation};

const MIN_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Resetter {
    /// The fault in force, and when it next resets connections.
    repeating: Option<(Resets, Instant)>,
    /// How many of the store's connections were reset since the fault was last injected.
    aborted: u64,
}

impl Resetter {
    pub fn start(
        &mut self,
        simulation: &mut Simulation,
        node: NodeIndex,
        resets: Resets,
        now: Instant,
    ) -> Result<Evidence> {
        ensure!(resets.every >= MIN_INTERVAL, "connections can be reset at most every {MIN_INTERVAL:?}");
        (self.repeating, self.aborted) = (Some((resets, now)), 0);
        self.repeat(simulation, node, now)?;
        Ok(match simulation.reset_connections(node, resets.of_nodes, resets.of_clients)? {
            0 => Evidence::confirmed("none of those connections is left"),
            left => Evidence::unconfirmed(format!("the store still had {}", count(left, "connection"))),
        })
    }

    pub fn repeat(&mut self, simulation: &mut Simulation, node: NodeIndex, now: Instant) -> Result<()> {
        let Some((resets, _)) = self.repeating else { return Ok(()) };
        self.repeating = now.checked_add(resets.every).map(|due| (resets, due));
        self.aborted = self.aborted.saturating_add(simulation.reset_connections(
            node,
            resets.of_nodes,
            resets.of_clients,
        )?);
        Ok(())
    }

    pub fn stop(&mut self) -> Evidence {
        self.repeating = None;
        Evidence::confirmed("no more connections are reset")
    }

    pub fn next_reset(&self) -> Option<Instant> {
        self.repeating.map(|(_, due)| due)
    }

    pub fn probe(&self) -> Evidence {
        Evidence::new(self.aborted > 0, format!("the store lost {}", count(self.aborted, "connection")))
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
