//! A lease that is renewed for as long as it is held.
//!
//! The lease is renewed on a dedicated thread and connection, so that a busy process does not lose it. The
//! holder does not stop just because the lease may have expired: leases do not age during an etcd election,
//! and stopping early would turn each election into the loss of every role. Safety never depends on the
//! holder stopping in time, but on fenced writes and on [`Lease::holds_until`].

use std::thread;
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, warn};

use crate::timeouts::MAX_OUTAGE;
use crate::watch;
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
        renew_on_own_thread(renewal).map(|()| lease)
    }

    /// Returns the lease, and the future that renews it for as long as the caller polls it.
    pub async fn take_with_renewal(
        store: &Coordinator,
        ttl: Duration,
    ) -> anyhow::Result<(Self, impl Future<Output = ()> + Send + use<>)> {
        let asked = Instant::now();
        let id = store.grant(ttl).await?;
        Ok(Self::kept_by(SingleLease { store: store.reopened(), id }, id, asked, ttl))
    }

    /// A lease that holds for `ttl` after `asked`, and after each `renewal` by the returned future.
    pub(crate) fn kept_by<R: Renewal>(
        renewal: R,
        id: LeaseId,
        asked: Instant,
        ttl: Duration,
    ) -> (Self, impl Future<Output = ()> + Send + use<R>) {
        let (status, holds_until) = watch::channel(Some(earliest_expiry(asked, ttl)));
        (Self { id, holds_until }, keep(renewal, ttl, status))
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

    /// Returns when the store reports that the lease has ended, or has been unreachable for [`MAX_OUTAGE`].
    pub async fn lost(&self) {
        // An error means that the renewal thread has exited, which also loses the lease.
        self.holds_until.clone().wait_for(Option::is_none).await.ok();
    }
}

/// The earliest expiry of a lease that was renewed at `asked`. The store starts counting after the request is
/// sent, and 10% is subtracted for clock drift.
pub(crate) fn earliest_expiry(asked: Instant, ttl: Duration) -> Instant {
    asked + ttl.mul_f64(0.9)
}

pub(crate) fn renew_on_own_thread(renewal: impl Future<Output = ()> + Send + 'static) -> anyhow::Result<()> {
    thread::Builder::new().name("lease".into()).spawn(move || {
        match tokio::runtime::Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => runtime.block_on(renewal),
            Err(error) => warn!("can't renew a lease: {error}"),
        }
    })?;
    Ok(())
}

/// The calls to the store that keep a [`Lease`].
#[async_trait]
pub(crate) trait Renewal: Send {
    /// Makes one attempt. Returns false if the lease is lost.
    async fn renew(&mut self) -> Result<bool, Error>;

    async fn revoke(&mut self) -> Result<(), Error>;
}

struct SingleLease {
    store: Coordinator,
    id: LeaseId,
}

#[async_trait]
impl Renewal for SingleLease {
    async fn renew(&mut self) -> Result<bool, Error> {
        self.store.backend.renew(self.id).await
    }

    async fn revoke(&mut self) -> Result<(), Error> {
        self.store.revoke(self.id).await
    }
}

async fn keep(mut renewal: impl Renewal, ttl: Duration, status: watch::Sender<Option<Instant>>) {
    tokio::select! {
        biased;
        () = renew_until_lost(&mut renewal, ttl, &status) => drop(status.send_replace(None)),
        // If this fails, the lease runs out by itself.
        () = status.closed() => drop(timeout(ttl, renewal.revoke()).await),
    }
}

async fn renew_until_lost(
    renewal: &mut impl Renewal,
    ttl: Duration,
    status: &watch::Sender<Option<Instant>>,
) {
    let mut failing_since = None;
    loop {
        // Quick retries can save a lease that is about to expire. Later ones would only burden a store that returns.
        let is_urgent = failing_since.is_some_and(|since: Instant| since.elapsed() < 10 * ttl);
        sleep(ttl / if is_urgent { RETRIES_PER_TTL } else { RENEWALS_PER_TTL }).await;
        let asked = Instant::now();
        match renewal.renew().await {
            Ok(true) => {
                status.send_replace(Some(earliest_expiry(asked, ttl)));
                failing_since = None;
            }
            Ok(false) => return,
            Err(error) if failing_since.get_or_insert_with(Instant::now).elapsed() > MAX_OUTAGE => {
                return warn!("giving up a lease: {error}");
            }
            Err(error) => debug!("can't renew a lease yet: {error}"),
        }
    }
}
