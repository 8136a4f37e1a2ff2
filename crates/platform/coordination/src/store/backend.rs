//! The interface of a coordination store. Each call is one attempt with a timeout.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use rpc::Team;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Coordinator, Entry, LeaseId, Revision};

/// The longest that [`Backend::await_change`] waits when nothing changes.
pub const QUIET_LIMIT: Duration = Duration::from_secs(3);

#[async_trait]
pub trait Backend: Send + Sync {
    /// A handle to the same store with its own connections.
    fn reopen(&self) -> Arc<dyn Backend>;

    async fn read(&self, span: &Span) -> Result<Snapshot, Error>;

    /// The teams that have any key. Only a fleet's store can list them.
    async fn teams(&self) -> Result<Vec<Team>, Error> {
        Err(Error::Refused("this store has no list of teams".into()))
    }

    /// The batch's revision, or `None` if a condition did not hold and nothing was written.
    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error>;

    /// Returns once something in `span` has changed after `revision`, or sooner.
    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error>;

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error>;

    /// Renews a lease. Returns false if it has already ended.
    async fn renew(&self, lease: LeaseId) -> Result<bool, Error>;

    /// Renews a lease and changes its TTL. Only an agent can, since the gateway limits the TTLs of others.
    async fn renew_for(&self, _lease: LeaseId, _ttl: Duration) -> Result<bool, Error> {
        Err(Error::Refused("only an agent can change the TTL of a lease".into()))
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error>;

    /// Ends the leases that are not renewed, for as long as it is polled.
    async fn expire_leases(&self);
}

/// How [`Backend::await_change`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waited {
    MayHaveChanged,
    /// The caller may wait again without reading. Only a store whose reads are dear takes the trouble to say so.
    Unchanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Span {
    Key(String),
    Prefix(String),
}

impl Span {
    pub fn start(&self) -> &str {
        let (Self::Key(start) | Self::Prefix(start)) = self;
        start
    }

    pub fn contains(&self, key: &str) -> bool {
        match self {
            Self::Key(only) => key == only,
            Self::Prefix(prefix) => key.starts_with(prefix),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub key: String,
    pub json: String,
    pub revision: Revision,
    pub created: Revision,
    pub lease: Option<LeaseId>,
}

impl Stored {
    pub fn parse<T: serde::de::DeserializeOwned>(&self) -> Result<Entry<T>, Error> {
        let value = serde_json::from_str(&self.json).map_err(|cause| Error::malformed(&self.key, cause))?;
        Ok(Entry { value, revision: self.revision, created: self.created, lease: self.lease })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub revision: Revision,
    pub stored: Vec<Stored>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub conditions: Vec<Condition>,
    pub writes: Vec<Write>,
}

/// Holds if `key` was last written at `revision`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Condition {
    pub key: String,
    pub revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write {
    Put { key: String, json: String, lease: Option<LeaseId> },
    Delete(Span),
}

/// How a call to the coordination store can fail.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The store did not answer. A write that fails with this error may have been applied.
    #[error("the coordination store can't be reached: {0}")]
    Unavailable(String),
    #[error("the coordination store refused: {0}")]
    Refused(String),
    #[error("this process is fenced: it has lost its lease or leadership, and may no longer write")]
    Fenced,
    #[error("the value at {key} is malformed: {cause}")]
    Malformed { key: String, cause: String },
}

impl Error {
    pub(super) fn malformed(key: &str, cause: serde_json::Error) -> Self {
        Self::Malformed { key: key.into(), cause: cause.to_string() }
    }
}

pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// No attempt takes longer than this, unless its process was frozen.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(10);

/// How long one call has waited for the store.
pub(super) struct Outage {
    limit: Duration,
    waited: Duration,
    counted_until: Instant,
}

impl Outage {
    pub fn begin(store: &Coordinator) -> Self {
        Self { limit: store.outage_limit, waited: Duration::ZERO, counted_until: Instant::now() }
    }

    /// Returns false if the limit is reached. Otherwise sleeps for a random time that grows with the outage.
    pub async fn back_off(&mut self) -> bool {
        self.waited +=
            std::mem::replace(&mut self.counted_until, Instant::now()).elapsed().min(LONGEST_ATTEMPT);
        if self.waited >= self.limit {
            return false;
        }
        let pause = (self.waited / 8).clamp(RETRY_PAUSE, Duration::from_secs(1));
        sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        true
    }
}

impl Coordinator {
    /// Repeats an attempt that is safe to repeat, while the store is unavailable.
    pub(super) async fn retry<T, F>(&self, attempt: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut outage = Outage::begin(self);
        loop {
            let silence = match attempt().await {
                Err(silence @ Error::Unavailable(_)) => silence,
                result => return result,
            };
            if !outage.back_off().await {
                return Err(silence);
            }
        }
    }
}
