//! A simulated run, from the first launch to the verdict.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coordination::RoleKind;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::actors::keep_replacing;
use super::environment::Simulation;
use super::events;
use super::faults::{self, FaultMode};
use super::oracle::{self, Followed, Outcome};
use crate::{StreamManager, Tail};

pub async fn run(simulation: Simulation, fault_mode: FaultMode) -> Result<Outcome, String> {
    let stopping = Arc::new(AtomicBool::new(false));
    let replacing =
        AbortOnDropHandle::new(tokio::spawn(keep_replacing(simulation.clone(), stopping.clone())));
    let live = tokio::spawn(Followed::from(Tail::follow_in(simulation.register(RoleKind::Checker).1)));

    // In a storm every copy of an event may be out of reach for a while, which only the sealed record can judge.
    let faults = tokio::select! {
        biased;
        faults = faults::inject_faults(&simulation, fault_mode) => faults,
        why = events::keep_reading(simulation.clone()), if matches!(fault_mode, FaultMode::OneAtATime) => return Err(why),
    };
    stopping.store(true, Ordering::Relaxed);
    // Sometimes too soon for the drivers to close, so that the seal has to fence them.
    simulation.pause(400).await;

    // One stream manager dies in the middle of sealing, and its successor starts again.
    let doomed = stream_manager(&simulation);
    tokio::select! {
        biased;
        _ = doomed.seal() => {}
        () = simulation.pause(100) => {}
    }
    let manifest =
        stream_manager(&simulation).seal().await.map_err(|error| format!("sealing failed: {error:#}"))?;
    let live = live.await.unwrap()?;
    let late = Followed::from(Tail::follow_in(simulation.register(RoleKind::Checker).1)).await?;
    // Any driver that is still running gets its chance to send what it should not.
    sleep(Duration::from_secs(2)).await;
    drop(replacing);

    let events = events::check_sealed(&simulation, &manifest).await?;
    let outcome = oracle::judge(&simulation.state(), &manifest, [&live, &late], faults, events);
    for process in std::mem::take(&mut simulation.state().processes).into_values() {
        process.task.abort();
    }
    outcome
}

fn stream_manager(simulation: &Simulation) -> StreamManager {
    let clock = simulation.clone();
    StreamManager::new_in(simulation.register(RoleKind::Nemesis).1, simulation.policy, move || {
        std::future::ready(clock.now())
    })
}
