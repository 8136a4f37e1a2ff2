//! Transactions over a link that loses requests and replies, and delivers requests late.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::backend::{Batch, Snapshot, Span, Waited};
use super::embedded::Embedded;
use super::{Backend, Coordinator, Error, Key, LeaseId, Revision};

#[derive(Clone)]
struct Lossy {
    store: Embedded,
    dice: Arc<Mutex<StdRng>>,
    /// The most writes by which a watch has been behind when it began to wait.
    longest_lag: Arc<Mutex<i64>>,
}

#[async_trait]
impl Backend for Lossy {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(self.clone())
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        self.store.read(span).await
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        let roll = self.dice.lock().unwrap().random_range(0..600);
        tokio::task::yield_now().await;
        match roll {
            0..100 => {}
            100..200 => drop(self.store.apply(batch).await),
            200..300 => {
                let (store, batch) = (self.store.clone(), batch.clone());
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(roll - 200) * 3).await;
                    store.apply(&batch).await
                });
            }
            _ => return self.store.apply(batch).await,
        }
        Err(Error::Unavailable("lost".into()))
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        let lag = self.store.read(span).await?.revision.0 - revision.0;
        let longest = lag.max(*self.longest_lag.lock().unwrap());
        *self.longest_lag.lock().unwrap() = longest;
        self.store.await_change(span, revision).await
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.store.grant(ttl).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.store.renew(lease).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.store.revoke(lease).await
    }

    async fn expire_leases(&self) {
        self.store.expire_leases().await
    }
}

fn lossy_link() -> Lossy {
    let dice = Arc::new(Mutex::new(StdRng::seed_from_u64(1)));
    Lossy { store: Embedded::new(), dice, longest_lag: Arc::default() }
}

fn lossy_store() -> Coordinator {
    Coordinator::on(lossy_link())
}

const NUMBER: Key<u32> = Key::new("number");

#[tokio::test(start_paused = true)]
async fn each_racing_update_takes_effect_exactly_once() {
    let store = lossy_store();
    let count = async || {
        let mut won = Vec::new();
        for _ in 0..200 {
            won.push(store.update(&NUMBER, |old| Some(old.unwrap_or(0) + 1)).await.unwrap().unwrap());
        }
        won
    };
    let mut won = futures::future::join_all([count(), count(), count()]).await.concat();
    won.sort();
    assert_eq!(won, Vec::from_iter(1..=600));
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_write_never_undoes_a_newer_one() {
    let store = lossy_store();
    for number in 0..500 {
        store.put(&NUMBER, &number).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert_eq!(store.value(&NUMBER).await.unwrap(), Some(number));
    }
}

/// A store that can be swapped for another, and that refuses a reply of more than 100 keys.
#[derive(Clone)]
struct Swappable(Arc<Mutex<Embedded>>);

impl Swappable {
    fn now(&self) -> Embedded {
        self.0.lock().unwrap().clone()
    }
}

#[async_trait]
impl Backend for Swappable {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(self.clone())
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        let snapshot = self.now().read(span).await?;
        if snapshot.stored.len() > 100 { Err(Error::Refused("too large".into())) } else { Ok(snapshot) }
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        self.now().apply(batch).await
    }

    async fn await_change(&self, span: &Span, revision: Revision) -> Result<Waited, Error> {
        self.now().await_change(span, revision).await
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.now().grant(ttl).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.now().renew(lease).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.now().revoke(lease).await
    }

    async fn expire_leases(&self) {}
}

#[tokio::test(start_paused = true)]
async fn a_watch_follows_a_store_that_was_restored_from_a_backup() {
    let backend = Swappable(Arc::new(Mutex::new(Embedded::new())));
    let store = Coordinator::on(backend.clone());
    for number in 0..10 {
        store.put(&NUMBER, &number).await.unwrap();
    }
    let mut watch = store.watch(&NUMBER);
    assert!(watch.next().await.unwrap().is_some());
    *backend.0.lock().unwrap() = Embedded::new();
    assert_eq!(tokio::time::timeout(Duration::from_secs(20), watch.next()).await.unwrap().unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_directory_that_fits_in_no_reply_is_read_in_pages() {
    let (store, numbers) =
        (Coordinator::on(Swappable(Arc::new(Mutex::new(Embedded::new())))), super::Dir::new("numbers"));
    for number in 0..3000_u32 {
        store.put(&numbers.key(format!("{number:x}")), &number).await.unwrap();
    }
    assert!(store.list(&numbers).await.is_err());
    let listed = store.list_in_pages(&numbers).await.unwrap();
    assert!(listed.len() == 3000 && listed.iter().all(|(name, entry)| *name == format!("{:x}", entry.value)));
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_often_cancelled_never_waits_from_an_old_revision() {
    let (link, other) = (lossy_link(), Key::<u32>::new("other"));
    let (watched, written) = (Coordinator::on(link.clone()), Coordinator::on(link.store.clone()));
    let mut watch = watched.watch(&NUMBER);
    assert_eq!(watch.next().await.unwrap(), None);
    for number in 0..100 {
        assert!(tokio::time::timeout(Duration::from_secs(1), watch.next()).await.is_err());
        written.put(&other, &number).await.unwrap();
    }
    written.put(&NUMBER, &7).await.unwrap();
    assert_eq!(watch.next().await.unwrap().unwrap().value, 7);
    assert_eq!(*link.longest_lag.lock().unwrap(), 0);
}

/// A store that counts its reads, and whose watches lose every event.
#[derive(Clone)]
struct Quiet {
    store: Embedded,
    reads: Arc<Mutex<u32>>,
}

#[async_trait]
impl Backend for Quiet {
    fn reopen(&self) -> Arc<dyn Backend> {
        Arc::new(self.clone())
    }

    async fn read(&self, span: &Span) -> Result<Snapshot, Error> {
        *self.reads.lock().unwrap() += 1;
        self.store.read(span).await
    }

    async fn apply(&self, batch: &Batch) -> Result<Option<Revision>, Error> {
        self.store.apply(batch).await
    }

    async fn await_change(&self, _: &Span, _: Revision) -> Result<Waited, Error> {
        tokio::time::sleep(super::backend::QUIET_LIMIT).await;
        Ok(Waited::Unchanged)
    }

    async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.store.grant(ttl).await
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool, Error> {
        self.store.renew(lease).await
    }

    async fn revoke(&self, lease: LeaseId) -> Result<(), Error> {
        self.store.revoke(lease).await
    }

    async fn expire_leases(&self) {}
}

#[tokio::test(start_paused = true)]
async fn a_quiet_watch_reads_once_a_minute_and_so_finds_a_change_that_it_was_not_told_of() {
    let backend = Quiet { store: Embedded::new(), reads: Arc::default() };
    let store = Coordinator::on(backend.clone());
    let mut watch = store.watch(&NUMBER);
    assert_eq!(watch.next().await.unwrap(), None);
    let write = async {
        tokio::time::sleep(Duration::from_secs(570)).await;
        store.put(&NUMBER, &7).await.unwrap();
    };
    let (found, ()) = tokio::join!(watch.next(), write);
    assert_eq!((found.unwrap().unwrap().value, *backend.reads.lock().unwrap()), (7, 11));
}
