//! Has the simulator stall single threads of a store, and asks whether it has.

use std::time::Duration;

use anyhow::Result;
use fault_protocol::Evidence;
use history::count;
use sim_supervisor::{NodeIndex, Simulation};

pub fn set(simulation: &mut Simulation, node: NodeIndex, longest: Duration) -> Result<Evidence> {
    simulation.set_stalls(node, longest)?;
    Ok(Evidence::confirmed(if longest.is_zero() {
        "no thread is stalled"
    } else {
        "threads are set to stall"
    }))
}

pub fn probe(simulation: &mut Simulation, node: NodeIndex) -> Result<Evidence> {
    let stalls = simulation.inspect(node)?.stalls;
    Ok(match stalls.stalls {
        0 => Evidence::unconfirmed("no thread of the store has stalled"),
        begun => Evidence::confirmed(format!("{}, of up to {:.1?}", count(begun, "stall"), stalls.longest)),
    })
}
