//! How many transfers a team may have at once.
//!
//! The listener's quota covers a message only until the next one is read. A transfer holds buffers of its own, for as
//! long as its peer keeps it alive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coordination::Team;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::transfer::TransferRequest;

const MIB_PER_TEAM: usize = 512;
/// The archive's writer collects a part of this size before it stores anything.
const MIB_PER_DEPOSIT: u32 = 10;
/// A chunk, and its encoding.
const MIB_PER_OTHER_TRANSFER: u32 = 2;
/// Shorter than the silence after which the peer gives up.
const MAX_WAIT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct TransferQuota(Mutex<BTreeMap<Team, Arc<Semaphore>>>);

impl TransferQuota {
    /// Waits for room for the transfer's buffers.
    pub async fn admit(&self, team: &Team, order: &TransferRequest) -> Result<OwnedSemaphorePermit> {
        let is_deposit = matches!(order, TransferRequest::Deposit { .. });
        let all_free = || Arc::new(Semaphore::new(MIB_PER_TEAM));
        let room = self.0.lock().entry(team.clone()).or_insert_with(all_free).clone();
        let turn = room.acquire_many_owned(if is_deposit { MIB_PER_DEPOSIT } else { MIB_PER_OTHER_TRANSFER });
        Ok(timeout(MAX_WAIT, turn).await.ok().with_context(|| {
            format!("team {team}'s transfers have their limit of {MIB_PER_TEAM} MiB here; make fewer at once")
        })??)
    }
}
