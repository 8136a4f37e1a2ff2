//! When the wait for the store's recovery began, so that a new nemesis does not give the store a new limit.
//!
//! The note outlasts its wait, until [`RecoveryTimer::clear`]. So it also covers the steps that follow: from readiness to
//! the wait for service, and from a missed limit to its entry in the journal.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

pub(crate) use agent::Awaited;
use agent::{READY_IN_TIME, RECOVERY_WAIT};
use coordination::{Coordinator, Error};
use history::Time;
use parking_lot::Mutex;
use results::journal::{Ending, Episode};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// Most waits are over sooner than this. One that does not begin a recovery then costs no write.
pub(crate) const SHORT_WAIT: Duration = Duration::from_millis(250);

pub(crate) struct RecoveryTimer {
    store: Coordinator,
    inherited: Mutex<Option<(Awaited, Time)>>,
    is_written: AtomicBool,
    was_missed: AtomicBool,
}

impl RecoveryTimer {
    /// A wait for readiness that the `last` episode has ended stands for the wait for service that came next.
    pub async fn read(store: Coordinator, last: Option<&Episode>) -> Result<RecoveryTimer, Error> {
        let ready = last.and_then(|episode| match episode.ending {
            Some(Ending::Recovered(at)) => Some(at),
            _ => episode.voided_at(),
        });
        let inherited = store.value(&RECOVERY_WAIT).await?.flatten().map(|noted| match (noted, ready) {
            ((Awaited::Readiness, since), Some(at)) if at.0 >= since.0 => (Awaited::Service, at),
            _ => noted,
        });
        let (is_written, was_missed) = (inherited.is_some().into(), false.into());
        Ok(RecoveryTimer { store, is_written, was_missed, inherited: Mutex::new(inherited) })
    }

    /// When a predecessor began to wait for `what`, if it was lost in that wait and no other has begun since.
    pub fn inherited(&self, what: Awaited) -> Option<Time> {
        self.inherited.lock().filter(|(awaited, _)| *awaited == what).map(|(_, since)| since)
    }

    /// Whether a driver found the store ready within the limit that began at `since`.
    pub async fn was_ready_in_time(&self, since: Time) -> bool {
        self.store.value(&READY_IN_TIME).await.is_ok_and(|noted| noted == Some(since))
    }

    /// Runs a `wait` whose limit counts from `since`, and notes it `after` so long.
    pub async fn time<T>(
        &self,
        what: Awaited,
        since: Time,
        after: Duration,
        wait: impl Future<Output = T>,
    ) -> T {
        if self.inherited.lock().take().is_some_and(|inherited| inherited != (what, since)) {
            self.clear().await;
        }
        let over = CancellationToken::new();
        let wait = async {
            let _over = over.drop_guard_ref();
            wait.await
        };
        let write = async {
            if after.is_zero() || over.run_until_cancelled(sleep(after)).await.is_some() {
                self.is_written.store(true, SeqCst);
                self.write(Some((what, since))).await;
            }
        };
        tokio::join!(wait, write).0
    }

    /// The store was not ready within its limit, although its nodes ran and its network was connected.
    pub fn note_missed(&self) {
        self.was_missed.store(true, SeqCst);
    }

    pub fn was_missed(&self) -> bool {
        self.was_missed.load(SeqCst)
    }

    /// Call it once the wait has been judged, and before anything is done to the store.
    pub async fn clear(&self) {
        self.was_missed.store(false, SeqCst);
        self.inherited.lock().take();
        if self.is_written.load(SeqCst) {
            self.is_written.store(!self.write(None).await, SeqCst);
        }
    }

    /// Only logs a failure, since a nemesis that can't write exits at its next episode.
    async fn write(&self, wait: Option<(Awaited, Time)>) -> bool {
        let written = self.store.put(&RECOVERY_WAIT, &wait).await;
        written.inspect_err(|error| tracing::error!("can't note the wait for the store: {error}")).is_ok()
    }
}
