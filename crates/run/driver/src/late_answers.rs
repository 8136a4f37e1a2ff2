//! Keeps a late answer in the final reads from being forgotten with the driver that waited for it.
//!
//! A driver commits its longest wait so far, once that is a fair part of the store's limit. Its replacement is asked for
//! the same keys, and adds that to its own longest wait for the same kind of request.

use std::time::Duration;

use anyhow::Result;
use coordination::{Coordinator, Dir};
use tokio::time::sleep;

use crate::Unanswered;
use crate::unanswered::UnansweredRequests;

/// By slot.
const LONGEST_WAITS: Dir<Unanswered> = Dir::new("longest-waits");
/// A wait is committed each time that it has grown by `store.ready.heal` divided by this.
const STEPS: u32 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The longest wait after the load that the drivers of a `slot` have committed.
pub async fn read_longest_wait(store: &Coordinator, slot: u32) -> Result<Option<Unanswered>> {
    Ok(store.value(&LONGEST_WAITS.key(slot)).await?)
}

pub(crate) async fn keep_committing(
    requests: &UnansweredRequests,
    store: &Coordinator,
    slot: u32,
    limit: Duration,
) -> ! {
    let mut committed = Duration::ZERO;
    loop {
        sleep(POLL_INTERVAL).await;
        // The driver's lease decides whether an outage of the coordination store ends it.
        if let Some(longest) = requests.longest_wait()
            && committed < limit
            && longest.lasted >= limit.min(committed + limit / STEPS)
            && store.put(&LONGEST_WAITS.key(slot), &longest).await.is_ok()
        {
            committed = longest.lasted;
        }
    }
}
