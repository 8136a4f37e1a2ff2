//! Compare-and-write, with an outcome that is known even when the reply is lost.
//!
//! Resending a transaction would be wrong in two ways: it could report a conflict to the process that had
//! won, and the first copy could still land later, on top of newer writes. So each transaction also compares
//! and rewrites a receipt, a key that nobody else writes. After a timeout the sender tries to void the
//! receipt. Only one of the two writes can succeed, and the receipt then says which did.

use serde::{Deserialize, Serialize};

use super::backend::{Batch, Condition, Outage, Span, Write};
use super::{Coordinator, DEFAULT_OUTAGE_LIMIT, Dir, Error, Key, LeaseId, Revision};

const RECEIPTS: Dir<Outcome> = Dir::new("receipts");

#[derive(PartialEq, Serialize, Deserialize)]
enum Outcome {
    Applied,
    Void,
}

/// A receipt key. It serves one transaction at a time, and is then reused.
pub(super) struct Receipt {
    key: Key<Outcome>,
    revision: Revision,
}

/// Writes that all happen at one instant if every requirement holds, and otherwise not at all.
/// It may write each key once, and etcd allows it 120 requirements and 120 writes.
#[must_use = "a transaction does nothing until it is committed"]
pub struct Transaction<'a> {
    store: &'a Coordinator,
    batch: Result<Batch, Error>,
}

impl<'a> Transaction<'a> {
    pub(super) fn new(store: &'a Coordinator) -> Self {
        Self { store, batch: Ok(Batch::default()) }
    }

    /// Requires that `key` was last written at `revision`, which may be [`Revision::ABSENT`].
    pub fn require<T>(mut self, key: &Key<T>, revision: Revision) -> Self {
        if let Ok(batch) = &mut self.batch {
            batch.conditions.push(Condition { key: self.store.path(key), revision });
        }
        self
    }

    pub fn put<T: Serialize>(self, key: &Key<T>, value: &T) -> Self {
        self.put_with(key, value, None)
    }

    /// The key is deleted when the lease ends.
    pub fn put_under<T: Serialize>(self, lease: LeaseId, key: &Key<T>, value: &T) -> Self {
        self.put_with(key, value, Some(lease))
    }

    pub fn delete<T>(self, key: &Key<T>) -> Self {
        let span = Span::Key(self.store.path(key));
        self.write(Ok(Write::Delete(span)))
    }

    pub fn delete_all<T>(self, dir: &Dir<T>) -> Self {
        let span = self.store.span(dir);
        self.write(Ok(Write::Delete(span)))
    }

    fn put_with<T: Serialize>(self, key: &Key<T>, value: &T, lease: Option<LeaseId>) -> Self {
        let key = self.store.path(key);
        let json = serde_json::to_string(value).map_err(|cause| Error::malformed(&key, cause));
        self.write(json.map(|json| Write::Put { key, json, lease }))
    }

    fn write(mut self, write: Result<Write, Error>) -> Self {
        self.batch = self.batch.and_then(|mut batch| {
            batch.writes.push(write?);
            Ok(batch)
        });
        self
    }

    /// Returns the revision of the writes, or `None` if a requirement did not hold.
    pub async fn commit(self) -> Result<Option<Revision>, Error> {
        let Self { store, batch } = self;
        let mut batch = batch?;
        batch.conditions.extend(store.fences.iter().cloned());
        // A receipt whose transaction is cancelled or in doubt is never put back.
        let spare = store.receipts.lock().pop();
        let mut receipt = spare.unwrap_or_else(Receipt::new);
        let outcome = receipt.apply_once(store, &batch).await?;
        if outcome.is_none() {
            // The receipt may be what failed, if all of this handle's keys have been cleared.
            store.fenced_by(&receipt.key, receipt.revision).check_fences().await?;
        }
        store.receipts.lock().push(receipt);
        Ok(outcome)
    }
}

impl Receipt {
    fn new() -> Self {
        Self { key: RECEIPTS.key(format!("{:016x}", rand::random::<u64>())), revision: Revision::ABSENT }
    }

    async fn apply_once(&mut self, store: &Coordinator, batch: &Batch) -> Result<Option<Revision>, Error> {
        let mut outage = Outage::begin(store);
        loop {
            let silence =
                match store.backend.apply(&self.attach(store, batch.clone(), Outcome::Applied)?).await {
                    Err(silence @ Error::Unavailable(_)) => silence,
                    outcome => {
                        return outcome.inspect(|written| self.revision = written.unwrap_or(self.revision));
                    }
                };
            if self.settle(store).await? == Outcome::Applied {
                return Ok(Some(self.revision));
            }
            if !outage.back_off().await {
                return Err(silence);
            }
        }
    }

    /// Finds out whether the last attempt was applied, and if not, makes sure that it never is.
    async fn settle(&mut self, store: &Coordinator) -> Result<Outcome, Error> {
        let void = self.attach(store, Batch::default(), Outcome::Void)?;
        store.retry(|| store.backend.apply(&void)).await?;
        let mut staleness = Outage::begin(&store.with_outage_limit(DEFAULT_OUTAGE_LIMIT));
        loop {
            // Some write has replaced the old receipt by now, so a read that shows it is stale.
            match store.get(&self.key).await? {
                Some(settled) if settled.revision > self.revision => {
                    self.revision = settled.revision;
                    return Ok(settled.value);
                }
                _ => store.check_fences().await?,
            }
            if !staleness.back_off().await {
                return Err(Error::Unavailable("a transaction's receipt has vanished".into()));
            }
        }
    }

    fn attach(&self, store: &Coordinator, batch: Batch, outcome: Outcome) -> Result<Batch, Error> {
        let transaction = Transaction { store, batch: Ok(batch) };
        transaction.require(&self.key, self.revision).put_with(&self.key, &outcome, store.lease).batch
    }
}

impl Coordinator {
    pub(crate) async fn check_fences(&self) -> Result<(), Error> {
        if self.fences.is_empty() {
            return Ok(());
        }
        let batch = Batch { conditions: self.fences.clone(), writes: Vec::new() };
        self.retry(|| self.backend.apply(&batch)).await?.map(drop).ok_or(Error::Fenced)
    }
}
