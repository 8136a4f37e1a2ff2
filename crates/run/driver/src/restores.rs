//! What a driver has heard of the run's restores.
//!
//! A blind write after a restore would hide that the backup lacked its key. A read before each write can't prevent that,
//! since the restore may come between the two. So the nemesis announces each restore, and the load moves on to new keys.
//! A driver that hears too late costs that restore its count, which the verdict takes from the record alone.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use coordination::Coordinator;
use parking_lot::Mutex;
use plan::Plan;
use tokio::time::{Instant, sleep};

#[derive(Clone, Default)]
pub struct Restores(Arc<Mutex<Heard>>);

#[derive(Clone, Copy, Default)]
pub struct Heard {
    /// How many restores have been announced.
    pub announced: usize,
    /// When the driver heard that the last of them had finished. `None` until then.
    pub finished: Option<Instant>,
}

impl Restores {
    pub fn heard(&self) -> Heard {
        *self.0.lock()
    }

    pub async fn follow(&self, plan: &Plan, store: &Coordinator) -> ! {
        if !plan.store.has_restore() {
            pending().await
        }
        let mut changes = store.watch(&agent::RESTORES);
        loop {
            match changes.next().await.map(|entry| entry.map(|entry| entry.value)) {
                Ok(Some(log)) => {
                    let announced = log.finished.len() + log.unfinished.iter().len();
                    *self.0.lock() =
                        Heard { announced, finished: log.unfinished.is_none().then(Instant::now) };
                }
                Ok(None) => {}
                // The driver's lease decides whether an outage of the coordination store ends it.
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    }
}
