//! The faults of a FUSE disk. Each counts only once one of the store's own requests has met it, and outlasts the
//! store's restarts.

use std::time::Duration;

use adapters::async_trait;
use anyhow::Result;
use plan::{Between, ByteSize, DiskOperation, Fault};
use rand::Rng;
use results::journal::Nodes;
use sandbox::{Action, Circumstance, Condition, DiskFault, DiskFaultKind, Evidence};

use super::{Drawing, Kind, Mechanism, Outcome, act, note_latecomers, probe_met, require};
use crate::executor::StepContext;
use crate::supervise::holds::Hold;

const LATENCY: Between = Between::millis(20, 1000);
/// Longer than a drawn fault lasts, so that the heal is what ends the sync.
const STALL: Duration = Duration::from_secs(3600);

/// `slow-disk`: a node's syncs take longer, or stall until the heal.
pub(super) const SLOW_DISK: Kind = Kind { draw: draw_slow_disk };

pub(super) fn slow_disk(nodes: Nodes, latency: Duration) -> FaultyDisk {
    FaultyDisk { nodes, fault: DiskFault::Slow { latency } }
}

fn draw_slow_disk(mut drawing: Drawing<'_>) -> Fault<Nodes> {
    let stalls = drawing.tuned_size.is_none() && drawing.rng.random();
    Fault::SlowDisk { by: if stalls { STALL } else { drawing.size(LATENCY) }, nodes: drawing.victims }
}

/// `disk-error`: a node's reads, writes or syncs fail with `EIO`.
pub(super) const DISK_ERROR: Kind = Kind { draw: draw_disk_error };

pub(super) fn disk_error(
    nodes: Nodes,
    operation: DiskOperation,
    count: Option<u32>,
    any_of: Vec<String>,
) -> FaultyDisk {
    let operation = match operation {
        DiskOperation::Read => sandbox::DiskOperation::Read,
        DiskOperation::Write => sandbox::DiskOperation::Write,
        DiskOperation::Sync => sandbox::DiskOperation::Sync,
    };
    FaultyDisk { nodes, fault: DiskFault::Error { operation, count, any_of } }
}

/// Most stores read their files only as they start, so a read error is left to a scheduler that arms it for a restart.
/// One failure is likelier than a lasting one: it lets a store that retries go on as if nothing were lost.
fn draw_disk_error(Drawing { victims, rng, .. }: Drawing<'_>) -> Fault<Nodes> {
    let operation = if rng.random() { DiskOperation::Sync } else { DiskOperation::Write };
    Fault::DiskError { nodes: victims, operation, count: rng.random_bool(0.6).then_some(1), at: Vec::new() }
}

const BLOCK: u64 = 4096;

/// `disk-full`: a node's disk has little or no room left. The write that fills it is cut short.
pub(super) const DISK_FULL: Kind = Kind { draw: draw_disk_full };

pub(super) fn disk_full(nodes: Nodes, free: ByteSize) -> FaultyDisk {
    FaultyDisk { nodes, fault: DiskFault::Full { free_bytes: free.as_u64() } }
}

/// With a few blocks left, a large write such as a snapshot's begins and then fails.
fn draw_disk_full(Drawing { victims, rng, .. }: Drawing<'_>) -> Fault<Nodes> {
    let blocks = if rng.random_bool(0.7) { 0 } else { rng.random_range(1..=4) };
    Fault::DiskFull { nodes: victims, free: ByteSize(blocks * BLOCK) }
}

pub(super) struct FaultyDisk {
    pub nodes: Nodes,
    pub fault: DiskFault,
}

impl FaultyDisk {
    async fn repair(&self, step: &StepContext<'_>) -> Evidence {
        act(step, &self.nodes, &Action::HealDiskFault(self.fault.kind())).await
    }
}

#[async_trait]
impl Mechanism for FaultyDisk {
    /// A store that stops on an I/O error would stop again at each start, so it is left down until the heal.
    fn hold(&self) -> Option<(Hold, &Nodes)> {
        (self.fault.kind() != DiskFaultKind::Slow).then_some((Hold::MayStop, &self.nodes))
    }

    async fn inject(&self, step: &StepContext<'_>) -> Outcome {
        let evidence = act(step, &self.nodes, &Action::InjectDiskFault(self.fault.clone())).await;
        if evidence.has(Circumstance::EndedStalledSync) {
            step.note(|injection| injection.ended_stalled_sync = true);
        }
        Outcome::armed(evidence)
    }

    async fn probe(&self, step: &StepContext<'_>) -> Outcome {
        probe_met(step, &self.nodes, Condition::DiskFaultMet(self.fault.kind())).await
    }

    async fn heal(&self, step: &StepContext<'_>) -> Option<Evidence> {
        let repaired = self.repair(step).await;
        note_latecomers(step, &self.nodes, Condition::DiskFaultMet(self.fault.kind())).await;
        Some(repaired)
    }

    fn is_probed_after_heal(&self) -> bool {
        true
    }

    async fn undo(&self, step: &StepContext<'_>) -> Result<()> {
        require(self.repair(step).await)
    }
}
