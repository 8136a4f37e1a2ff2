//! Commits the exits of this machine's nodes as they happen.
//!
//! The nemesis polls for exits, but nobody does while it is being replaced, and the machine may be lost with its disk
//! before the next poll. A nemesis reads the committed exits only of a node that it has lost.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use history::{NodeId, Time};
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use super::HostedRun;
use crate::hunting::EXITS_SUFFIX;
use crate::{CommittedExits, SEGMENT};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Bounds the writes to etcd for a store that is crash-looping.
const PAUSE_AFTER_COMMIT: Duration = Duration::from_millis(250);
/// A node announces each exit that it saves. This finds those of a node that has just been added, or that died in between.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// A time on the run's timeline that had passed when this machine was told it.
#[derive(Clone, Copy)]
pub(super) struct TimeSample {
    pub earliest: Time,
    pub received: Instant,
}

impl TimeSample {
    /// A time that has passed by now. 1% is 50 times the drift that a machine's clock is allowed.
    fn earliest_now(self) -> Time {
        self.earliest + self.received.elapsed().mul_f64(0.99)
    }
}

impl HostedRun {
    pub async fn keep_committing_exits(&self) -> Infallible {
        // The length of each node's file of exits, as of its last commit.
        let mut committed = BTreeMap::new();
        loop {
            let (nodes, mut is_due) = (self.persisted.lock().clone(), false);
            for node in nodes {
                let file = self.folder.join(format!("logs/{node}{EXITS_SUFFIX}"));
                let length = tokio::fs::metadata(file).await.map_or(0, |file| file.len());
                if length == 0 || committed.get(&node) == Some(&length) {
                    continue;
                }
                is_due = true;
                let Some(sample) = *self.time_sample.lock() else { continue };
                match self.commit_exits(node, sample).await {
                    Ok(()) => _ = committed.insert(node, length),
                    Err(error) => debug!("can't commit the exits of {node} yet: {error:#}"),
                }
                sleep(PAUSE_AFTER_COMMIT).await;
            }
            if is_due {
                sleep(RETRY_PAUSE).await;
            } else if let Ok(Err(_)) = timeout(IDLE_INTERVAL, self.exit_saved.recv(&mut [0])).await {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn commit_exits(&self, node: NodeId, sample: TimeSample) -> Result<()> {
        let read_after = sample.earliest_now();
        let exits = CommittedExits { exits: self.saved_exits(node).await?, read_after };
        // The run may have gone on to a fresh cluster, whose node of that name is another.
        let store = self.store();
        let write = store.transaction().require(&SEGMENT, self.segment);
        write.put(&CommittedExits::key(node), &exits).commit().await?;
        Ok(())
    }
}
