//! The coordination store as its users see it: typed values under a prefix.
//!
//! Every call retries through an election or the loss of a member, and a transaction takes effect at most
//! once however often it is sent. So callers need not retry: an error means that the store has been
//! unreachable for the handle's [limit](Coordinator::with_outage_limit), or that the caller is fenced.

pub mod backend;
mod embedded;
mod etcd;
mod gateway;
mod key;
mod lease_owners;
#[cfg(test)]
mod tests;
mod transaction;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rpc::{Dialer, Team};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use self::backend::{Condition, RETRY_PAUSE, Snapshot, Span, Waited};
use self::key::ROOT;
use self::transaction::Receipt;
use crate::{ActiveTime, RunId};

pub(crate) use self::etcd::LAST_RESTORE;
pub(crate) use backend::Backend;
pub use backend::Error;
pub use gateway::{AGENT_SERVICE, Location, resolve};
pub use key::{Dir, Entries, Entry, Key, LeaseId, Revision};
pub use transaction::Transaction;

/// By how many characters of their names the keys of a large directory may be split into pages.
const MAX_PAGE_DEPTH: usize = 16;
/// After this many reads in a row at an earlier revision, a watch believes them: etcd was restored from a backup.
const STALE_READS: usize = 3;
/// A watch waits for changes only if its state was known to be current this recently. Otherwise etcd may have been restored
/// meanwhile, and the state's revision would mean nothing.
const MAX_STATE_AGE: Duration = Duration::from_millis(100);
/// A watch reads this often even if it is told that nothing has changed, since etcd has had bugs that lose events.
const REREAD_INTERVAL: Duration = Duration::from_secs(60);
/// Long enough for an election in etcd, and short enough for a command that someone waits for.
const DEFAULT_OUTAGE_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Coordinator {
    pub(crate) backend: Arc<dyn Backend>,
    prefix: String,
    /// Conditions that are added to every transaction.
    fences: Vec<Condition>,
    /// The lease to which this handle's receipts are attached, so that they are deleted when its process
    /// ends.
    lease: Option<LeaseId>,
    receipts: Arc<Mutex<Vec<Receipt>>>,
    outage_limit: Duration,
    active_time: ActiveTime,
}

impl Coordinator {
    /// A handle to the whole store, through agents. It connects on first use.
    pub fn open(location: Location, dialer: Dialer) -> Self {
        Self::on(gateway::Gateways::new(location, dialer))
    }

    /// A direct handle to etcd, for an agent of a fleet.
    pub fn etcd(members: Vec<SocketAddr>, dialer: Dialer) -> Self {
        Self::on(etcd::Etcd::new(members, dialer))
    }

    /// A new, empty store, for the agent of a run on one machine.
    pub fn embedded() -> Self {
        Self::on(embedded::Embedded::new())
    }

    /// The backend under this handle, so that a simulation can put delays and failures in front of it.
    pub fn backend(&self) -> Arc<dyn Backend> {
        self.backend.clone()
    }

    /// The whole store, through any backend.
    pub fn on(backend: impl Backend + 'static) -> Self {
        Self {
            backend: Arc::new(backend),
            prefix: ROOT.into(),
            fences: Vec::new(),
            lease: None,
            receipts: Arc::default(),
            outage_limit: DEFAULT_OUTAGE_LIMIT,
            active_time: ActiveTime::default(),
        }
    }

    /// A handle whose calls fail only once the store has been unreachable for `limit`, or for the default of 30 s if that
    /// is longer.
    pub fn with_outage_limit(&self, limit: Duration) -> Self {
        Self { outage_limit: limit.max(DEFAULT_OUTAGE_LIMIT), ..self.clone() }
    }

    /// The clock of the role that this handle belongs to. Outside a role it never pauses.
    pub fn active_time(&self) -> &ActiveTime {
        &self.active_time
    }

    /// Expires leases that are not renewed. Every agent must keep this running.
    pub async fn expire_leases(&self) -> ! {
        self.backend.expire_leases().await;
        std::future::pending().await
    }

    /// The part of the whole store that only `team` may see.
    pub fn of_team(&self, team: &Team) -> Self {
        self.under(&format!("teams/{team}"))
    }

    /// The teams that have used the fleet. Only the operator may ask.
    pub async fn teams(&self) -> Result<Vec<Team>, Error> {
        self.retry(|| self.backend.teams()).await
    }

    /// The part of the whole store that belongs to one run.
    pub fn of_run(&self, team: &Team, run: &RunId) -> Self {
        self.of_team(team).under(&format!("runs/{run}"))
    }

    /// The handle has no lease. Its receipts lie under the new prefix, whose readers would learn the lease's id.
    fn under(&self, path: &str) -> Self {
        Self {
            prefix: format!("{}{path}/", self.prefix),
            lease: None,
            receipts: Arc::default(),
            ..self.clone()
        }
    }

    /// A handle whose writes fail with [`Error::Fenced`] once `key` has left `revision`.
    pub fn fenced_by<T>(&self, key: &Key<T>, revision: Revision) -> Self {
        let mut fenced = self.clone();
        fenced.fences.push(Condition { key: self.path(key), revision });
        fenced
    }

    /// A handle whose writes also fail once those of `other` do.
    pub fn fenced_as(&self, other: &Coordinator) -> Self {
        Self { fences: [&self.fences[..], &other.fences].concat(), ..self.clone() }
    }

    /// The fencing token: a successor's handle has a later epoch.
    pub fn epoch(&self) -> Revision {
        self.fences.iter().map(|fence| fence.revision).max().unwrap_or(Revision::ABSENT)
    }

    /// A handle whose own bookkeeping keys are deleted when `lease` ends.
    pub fn held_under(&self, lease: LeaseId) -> Self {
        Self { lease: Some(lease), receipts: Arc::default(), ..self.clone() }
    }

    /// The same handle with connections of its own, for use on another runtime.
    pub(crate) fn reopened(&self) -> Self {
        Self { backend: self.backend.reopen(), ..self.clone() }
    }

    pub async fn get<T: DeserializeOwned>(&self, key: &Key<T>) -> Result<Option<Entry<T>>, Error> {
        self.read(&Span::Key(self.path(key))).await?.stored.first().map(|stored| stored.parse()).transpose()
    }

    pub async fn value<T: DeserializeOwned>(&self, key: &Key<T>) -> Result<Option<T>, Error> {
        Ok(self.get(key).await?.map(|entry| entry.value))
    }

    pub async fn list<T: DeserializeOwned>(&self, dir: &Dir<T>) -> Result<Entries<T>, Error> {
        let span = self.span(dir);
        entries(&span, &self.read(&span).await?)
    }

    /// As [`list`](Self::list), for a directory that may not fit in one reply. It is read in pages, and so not at one
    /// instant. Its keys must be [names](rpc::check_name).
    pub async fn list_in_pages<T: DeserializeOwned>(&self, dir: &Dir<T>) -> Result<Entries<T>, Error> {
        let whole = self.span(dir);
        let pages = |prefix: &str| -> Vec<Span> {
            let letters = ('0'..='9').chain('a'..='z').chain(['-']);
            letters.map(|letter| Span::Prefix(format!("{prefix}{letter}"))).collect()
        };
        let (mut all, mut unread) = (Entries::new(), pages(whole.start()));
        while let Some(page) = unread.pop() {
            match (self.read(&page).await, &page) {
                (Err(Error::Refused(_)), Span::Prefix(prefix))
                    if prefix.len() < whole.start().len() + MAX_PAGE_DEPTH =>
                {
                    unread.extend(pages(prefix));
                    unread.push(Span::Key(prefix.clone()));
                }
                (read, _) => all.extend(entries(&whole, &read?)?),
            }
        }
        Ok(all)
    }

    pub async fn values<T: DeserializeOwned>(&self, dir: &Dir<T>) -> Result<Vec<T>, Error> {
        Ok(self.list(dir).await?.into_values().map(|entry| entry.value).collect())
    }

    pub fn transaction(&self) -> Transaction<'_> {
        Transaction::new(self)
    }

    /// Writes unconditionally. Use it only for a key that has one writer.
    pub async fn put<T: Serialize>(&self, key: &Key<T>, value: &T) -> Result<(), Error> {
        self.transaction().put(key, value).commit().await.map(drop)
    }

    /// Writes the key if it is absent. Returns false if it already exists.
    pub async fn create<T: Serialize>(&self, key: &Key<T>, value: &T) -> Result<bool, Error> {
        Ok(self.transaction().require(key, Revision::ABSENT).put(key, value).commit().await?.is_some())
    }

    pub async fn delete<T>(&self, key: &Key<T>) -> Result<(), Error> {
        self.transaction().delete(key).commit().await.map(drop)
    }

    /// Replaces the value with the result of `change`, and retries on a conflict. Returns the value written,
    /// or `None` if `change` declined.
    pub async fn update<T: Serialize + DeserializeOwned>(
        &self,
        key: &Key<T>,
        mut change: impl FnMut(Option<T>) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        loop {
            let old = self.get(key).await?;
            let revision = old.as_ref().map_or(Revision::ABSENT, |entry| entry.revision);
            let Some(new) = change(old.map(|entry| entry.value)) else { return Ok(None) };
            if self.transaction().require(key, revision).put(key, &new).commit().await?.is_some() {
                return Ok(Some(new));
            }
        }
    }

    /// Deletes everything under this handle's prefix.
    pub async fn clear(&self) -> Result<(), Error> {
        let writes = vec![backend::Write::Delete(Span::Prefix(self.prefix.clone()))];
        let batch = backend::Batch { conditions: self.fences.clone(), writes };
        self.retry(|| self.backend.apply(&batch)).await?.map(drop).ok_or(Error::Fenced)
    }

    pub fn watch<T: DeserializeOwned>(&self, key: &Key<T>) -> Watch<Option<Entry<T>>> {
        let first =
            |_: &Span, snapshot: &Snapshot| snapshot.stored.first().map(|one| one.parse()).transpose();
        Watch::new(self.clone(), Span::Key(self.path(key)), first)
    }

    pub fn watch_dir<T: DeserializeOwned>(&self, dir: &Dir<T>) -> Watch<Entries<T>> {
        Watch::new(self.clone(), self.span(dir), entries)
    }

    /// Waits, for as long as it takes, until the key exists.
    pub async fn wait_for<T: DeserializeOwned>(&self, key: &Key<T>) -> Result<T, Error> {
        let mut watch = self.watch(key);
        loop {
            if let Some(entry) = watch.next().await? {
                return Ok(entry.value);
            }
        }
    }

    pub(crate) async fn wait_for_absence<T: DeserializeOwned>(&self, key: &Key<T>) -> Result<(), Error> {
        let mut watch = self.watch(key);
        while watch.next().await?.is_some() {}
        Ok(())
    }

    /// Ends a lease now, and deletes what is kept under it.
    pub async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.retry(|| self.backend.revoke(lease)).await
    }

    /// Grants a lease without renewing it. [`Lease::take`](crate::Lease::take) also renews it.
    pub async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.retry(|| self.backend.grant(ttl)).await
    }

    pub(crate) async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.retry(|| self.backend.renew(lease)).await
    }

    pub(crate) async fn renew_for(&self, lease: LeaseId, ttl: Duration) -> Result<bool, Error> {
        self.retry(|| self.backend.renew_for(lease, ttl)).await
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        self.retry(|| self.backend.read(span)).await
    }

    fn path<T>(&self, key: &Key<T>) -> String {
        format!("{}{}", self.prefix, key.path)
    }

    fn span<T>(&self, dir: &Dir<T>) -> Span {
        Span::Prefix(format!("{}{}/", self.prefix, dir.path))
    }
}

fn entries<T: DeserializeOwned>(span: &Span, snapshot: &Snapshot) -> Result<Entries<T>, Error> {
    let name = |key: &str| key.strip_prefix(span.start()).unwrap_or(key).to_owned();
    snapshot.stored.iter().map(|stored| Ok((name(&stored.key), stored.parse()?))).collect()
}

/// Follows a key or a directory as it changes.
///
/// A watch yields states, not events: the store only says that something has changed, and we read
/// again. What is watched is small, and this way a lost connection or a compaction can't lose anything.
pub struct Watch<T> {
    store: Coordinator,
    span: Span,
    parse: fn(&Span, &Snapshot) -> Result<T, Error>,
    seen: Option<Snapshot>,
    last_read: Instant,
    /// When the state was last read, or said to be unchanged.
    confirmed: Instant,
    stale_reads: usize,
}

impl<T> Watch<T> {
    pub(super) fn new(
        store: Coordinator,
        span: Span,
        parse: fn(&Span, &Snapshot) -> Result<T, Error>,
    ) -> Self {
        let now = Instant::now();
        Self { store, span, parse, seen: None, last_read: now, confirmed: now, stale_reads: 0 }
    }

    /// The first call returns the present state, and each later one waits for a newer state.
    /// States that pass between calls are skipped. Safe to cancel, at the cost of a connection.
    pub async fn next(&mut self) -> Result<T, Error> {
        loop {
            if let Some(seen) = &self.seen
                && self.confirmed.elapsed() <= MAX_STATE_AGE
            {
                match self.store.backend.await_change(&self.span, seen.revision).await {
                    Ok(Waited::Unchanged)
                        if self.stale_reads == 0 && self.last_read.elapsed() < REREAD_INTERVAL =>
                    {
                        self.confirmed = Instant::now();
                        continue;
                    }
                    Ok(_) => {}
                    // If the error persists, the next read reports it.
                    Err(_) => sleep(RETRY_PAUSE).await,
                }
            }
            let now = self.store.read(&self.span).await?;
            (self.last_read, self.confirmed) = (Instant::now(), Instant::now());
            let is_stale = self.seen.as_ref().is_some_and(|seen| now.revision < seen.revision);
            self.stale_reads = if is_stale { self.stale_reads + 1 } else { 0 };
            match &mut self.seen {
                Some(seen) if now.revision < seen.revision && self.stale_reads < STALE_READS => {}
                Some(seen) if now.stored == seen.stored => seen.revision = now.revision,
                unseen => return (self.parse)(&self.span, unseen.insert(now)),
            }
        }
    }
}
