//! How much of an agent's memory a team's transfers, and the restores of its archives, may hold at once.
//!
//! The listener's quota covers a message only until the next one is read. A transfer holds buffers of its own, for as
//! long as its peer keeps it alive. A restore holds manifests, and the buffers of its downloads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::Team;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::archive::{MAX_MANIFEST_BYTES, MEMORY_PER_MANIFEST_BYTE, PART_BYTES};
use crate::transfer::TransferRequest;

const MIB_PER_TEAM: u32 = 512;
const MIB_PER_DEPOSIT: u32 = (PART_BYTES >> 20) as u32;
/// A chunk, and its encoding.
const MIB_PER_OTHER_TRANSFER: u32 = 2;
/// The buffers of 8 downloads.
const MIB_PER_RESTORE: u32 = 24;
/// Shorter than the silence after which the peer gives up.
const MAX_TRANSFER_WAIT: Duration = Duration::from_secs(15);
/// The agent's own upkeep waits too, with the other teams' runs behind it.
const MAX_RESTORE_WAIT: Duration = Duration::from_secs(120);

const _: () = assert!(mib_of_restore(MAX_MANIFEST_BYTES) <= MIB_PER_TEAM);

/// Transfers and restores have separate quotas, so that a long restore refuses no deposit.
#[derive(Default)]
pub struct MemoryQuotas {
    transfers: Quota,
    restores: Quota,
}

#[derive(Default)]
struct Quota(Mutex<BTreeMap<Team, Arc<Semaphore>>>);

impl MemoryQuotas {
    /// Waits for room for the transfer's buffers.
    pub async fn admit_transfer(&self, team: &Team, order: &TransferRequest) -> Result<OwnedSemaphorePermit> {
        let is_deposit = matches!(order, TransferRequest::Deposit { .. });
        let mib = if is_deposit { MIB_PER_DEPOSIT } else { MIB_PER_OTHER_TRANSFER };
        self.transfers.take(team, "transfers", mib, MAX_TRANSFER_WAIT).await
    }

    /// Waits for room for a restore that reads no manifest over `max_manifest_bytes`.
    pub async fn admit_restore(&self, team: &Team, max_manifest_bytes: u64) -> Result<OwnedSemaphorePermit> {
        self.restores.take(team, "restores", mib_of_restore(max_manifest_bytes), MAX_RESTORE_WAIT).await
    }
}

impl Quota {
    async fn take(
        &self,
        team: &Team,
        what: &str,
        mib: u32,
        max_wait: Duration,
    ) -> Result<OwnedSemaphorePermit> {
        let all_free = || Arc::new(Semaphore::new(MIB_PER_TEAM as usize));
        let room = self.0.lock().entry(team.clone()).or_insert_with(all_free).clone();
        Ok(timeout(max_wait, room.acquire_many_owned(mib)).await.ok().with_context(|| {
            format!("team {team}'s {what} have their limit of {MIB_PER_TEAM} MiB here; make fewer at once")
        })??)
    }
}

const fn mib_of_restore(max_manifest_bytes: u64) -> u32 {
    MIB_PER_RESTORE + (max_manifest_bytes * MEMORY_PER_MANIFEST_BYTE).div_ceil(1 << 20) as u32
}
