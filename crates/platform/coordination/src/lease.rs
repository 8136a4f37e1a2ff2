//! A lease that is renewed for as long as it is held.
//!
//! The lease is renewed on a dedicated thread and connection, so that a busy process does not lose it. The
//! holder does not stop just because the lease may have expired: leases do not age during an etcd election,
//! and stopping early would turn each election into the loss of every role. Safety never depends on the
//! holder stopping in time, but on fenced writes and on [`Lease::holds_until`].

use std::thread;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::timeouts::COORDINATION_OUTAGE_TIMEOUT;
use crate::{Coordinator, Error, LeaseId};

const RENEWALS_PER_TTL: u32 = 5;
const RETRIES_PER_TTL: u32 = 30;
const CONFIRMATION_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A lease that is renewed in the background. Dropping the last clone revokes it.
#[derive(Clone)]
pub struct Lease {
    id: LeaseId,
    /// The earliest time at which the lease can expire. `None` once it is lost.
    holds_until: watch::Receiver<Option<Instant>>,
}

impl Lease {
    pub async fn take(store: &Coordinator, ttl: Duration) -> anyhow::Result<Self> {
        let (lease, renewal) = Self::take_with_renewal(store, ttl).await?;
        thread::Builder::new().name("lease".into()).spawn(move || {
            match tokio::runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime.block_on(renewal),
                Err(error) => warn!("can't renew a lease: {error}"),
            }
        })?;
        Ok(lease)
    }

    /// Returns the lease, and the future that renews it for as long as the caller polls it.
    pub async fn take_with_renewal(
        store: &Coordinator,
        ttl: Duration,
    ) -> anyhow::Result<(Self, impl Future<Output = ()> + Send + use<>)> {
        let asked = Instant::now();
        let id = store.grant(ttl).await?;
        let (status, holds_until) = watch::channel(Some(earliest_expiry(asked, ttl)));
        Ok((Self { id, holds_until }, Renewer { store: store.reopened(), id, ttl, status }.keep()))
    }

    pub fn id(&self) -> LeaseId {
        self.id
    }

    /// The lease can't run out before this instant, which may have passed. `None` once it is lost.
    pub fn holds_until(&self) -> Option<Instant> {
        *self.holds_until.borrow()
    }

    pub fn certainly_holds(&self) -> bool {
        self.holds_until().is_some_and(|end| Instant::now() < end)
    }

    /// Whether the last renewal of a lease with this `ttl` was recent. If not, this process can't reach the store.
    pub fn is_being_renewed(&self, ttl: Duration) -> bool {
        self.holds_until().is_some_and(|end| Instant::now() + ttl / 2 < end)
    }

    /// Renews the lease now, which shows that no agent had noticed a restore of etcd before this call. Tries until the
    /// lease is lost.
    pub async fn confirm(&self, store: &Coordinator) -> Result<(), Error> {
        while self.holds_until().is_some() {
            match store.backend.renew(self.id).await {
                Ok(true) => return Ok(()),
                Ok(false) => break,
                Err(_) => sleep(CONFIRMATION_RETRY_PAUSE).await,
            }
        }
        Err(Error::Fenced)
    }

    /// Ends the lease now, for a process that is about to exit. If that fails, it runs out by itself.
    pub async fn give_up(&self, store: &Coordinator) {
        if self.holds_until().is_some() {
            timeout(Duration::from_secs(1), store.revoke(self.id)).await.ok();
        }
    }

    /// Returns when the store reports that the lease has ended, or has been unreachable for 30 s.
    pub async fn lost(&self) {
        // An error means that the renewal thread has exited, which also loses the lease.
        self.holds_until.clone().wait_for(Option::is_none).await.ok();
    }
}

/// The earliest expiry of a lease that was renewed at `asked`. The store starts counting after the request is
/// sent, and 10% is subtracted for clock drift.
fn earliest_expiry(asked: Instant, ttl: Duration) -> Instant {
    asked + ttl.mul_f64(0.9)
}

struct Renewer {
    store: Coordinator,
    id: LeaseId,
    ttl: Duration,
    status: watch::Sender<Option<Instant>>,
}

impl Renewer {
    async fn keep(self) {
        tokio::select! {
            biased;
            () = self.renew_until_lost() => drop(self.status.send_replace(None)),
            // If this fails, the lease runs out by itself.
            () = self.status.closed() => drop(timeout(self.ttl, self.store.revoke(self.id)).await),
        }
    }

    async fn renew_until_lost(&self) {
        let mut failing_since = None;
        loop {
            sleep(self.ttl / if failing_since.is_some() { RETRIES_PER_TTL } else { RENEWALS_PER_TTL }).await;
            let asked = Instant::now();
            match self.store.backend.renew(self.id).await {
                Ok(true) => {
                    self.status.send_replace(Some(earliest_expiry(asked, self.ttl)));
                    failing_since = None;
                }
                Ok(false) => return,
                Err(error)
                    if failing_since.get_or_insert_with(tokio::time::Instant::now).elapsed()
                        > COORDINATION_OUTAGE_TIMEOUT =>
                {
                    return warn!("giving up a lease: {error}");
                }
                Err(error) => debug!("can't renew a lease yet: {error}"),
            }
        }
    }
}
