//! The task that writes one process's events into its stream.
//!
//! Each batch is followed by a heartbeat, for two reasons. Recorders give out only the frames that they know to be
//! acknowledged, and learn that from the next frame. And a writer leaves a lost recorder only when an append fails, so
//! an idle stream could outlive all of its recorders, and then nothing could prove where it ends.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clock::Local;
use coordination::RoleName;
use tokio::time::timeout;

use super::Outbox;
use crate::world::World;
use crate::writer::Opening;
use crate::{Policy, Stopped, Writer, lock};

/// How long an event that nobody waits for may be held back, in order to share a commit.
const LINGER: Duration = Duration::from_millis(20);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// Small, because a recorder reads back every file that has changed, and the last one always has.
const CHUNK_BYTES: usize = 256 << 10;

pub struct Committer {
    pub world: Arc<dyn World>,
    pub policy: Policy,
    pub outbox: Arc<Outbox>,
}

impl Committer {
    pub async fn run(self, source: RoleName, salt: u32) {
        let Err(stopped) = self.keep_committing(source, salt).await;
        self.outbox.progress.send_modify(|progress| progress.stopped = Some(stopped));
    }

    async fn keep_committing(&self, source: RoleName, salt: u32) -> Result<Infallible, Stopped> {
        self.outbox.appended.notified().await;
        let opening = Opening { driver: source, workers: 0..0, salt, chunk_bytes: CHUNK_BYTES };
        let policy = Policy { commit_interval: Duration::ZERO, ..self.policy };
        let mut writer =
            Writer::open_in(self.world.clone(), policy, opening, || Local(0)).await.map_err(|error| {
                error.downcast().unwrap_or_else(|error| Stopped::Broken(format!("{error:#}")))
            })?;
        loop {
            self.commit(&mut writer).await?;
            if timeout(HEARTBEAT_INTERVAL, self.outbox.appended.notified()).await.is_ok() {
                timeout(LINGER, self.outbox.flushing.notified()).await.ok();
            }
        }
    }

    async fn commit(&self, writer: &mut Writer) -> Result<(), Stopped> {
        let count = {
            let queue = lock(&self.outbox.queue);
            queue.iter().for_each(|event| writer.event(&event.to_json()));
            queue.len()
        };
        writer.flush().await?;
        writer.event(&[]);
        writer.flush().await?;
        lock(&self.outbox.queue).drain(..count);
        self.outbox.progress.send_modify(|progress| progress.committed += count as u64);
        Ok(())
    }
}
