//! When the wait for the store's recovery began, so that a new nemesis does not give the store a new limit.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use coordination::{Coordinator, Error, Key};
use history::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const KEY: Key<Option<(Awaited, Time)>> = Key::new("faults/recovery-wait");
/// Most waits are over sooner than this, and cost no write.
const SHORT_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Awaited {
    /// That the adapter finds the store ready.
    Readiness,
    /// That the store serves the load.
    Service,
}

pub(crate) struct RecoveryTimer {
    store: Coordinator,
    inherited: Mutex<Option<(Awaited, Time)>>,
    is_written: AtomicBool,
}

impl RecoveryTimer {
    pub async fn read(store: Coordinator) -> Result<RecoveryTimer, Error> {
        let inherited = store.value(&KEY).await?.flatten();
        Ok(RecoveryTimer { store, is_written: inherited.is_some().into(), inherited: Mutex::new(inherited) })
    }

    /// When a predecessor began to wait for `what`, if it was lost in that wait and no other has begun since.
    pub fn inherited(&self, what: Awaited) -> Option<Time> {
        self.inherited.lock().filter(|(awaited, _)| *awaited == what).map(|(_, since)| since)
    }

    /// Runs a `wait` whose limit counts from `since`. If it is cancelled, call [`Self::clear`] before the next fault.
    pub async fn time<T>(&self, what: Awaited, since: Time, wait: impl Future<Output = T>) -> T {
        if self.inherited.lock().take().is_some_and(|inherited| inherited != (what, since)) {
            self.clear().await;
        }
        let over = CancellationToken::new();
        let wait = async {
            let _over = over.drop_guard_ref();
            wait.await
        };
        let write = async {
            if over.run_until_cancelled(sleep(SHORT_WAIT)).await.is_some() {
                self.is_written.store(true, SeqCst);
                self.write(Some((what, since))).await;
            }
        };
        let (outcome, ()) = tokio::join!(wait, write);
        self.clear().await;
        outcome
    }

    pub async fn clear(&self) {
        self.inherited.lock().take();
        if self.is_written.load(SeqCst) {
            self.is_written.store(!self.write(None).await, SeqCst);
        }
    }

    /// Only logs a failure, since a nemesis that can't write exits at its next episode.
    async fn write(&self, wait: Option<(Awaited, Time)>) -> bool {
        let written = self.store.put(&KEY, &wait).await;
        written.inspect_err(|error| tracing::error!("can't note the wait for the store: {error}")).is_ok()
    }
}
