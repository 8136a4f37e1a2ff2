//! A run's recorders and drivers as tasks of this process, with real TLS links and real disks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clock::{Clock, Exchange};
use coordination::{RoleContext, RoleKind, TestCluster};
use futures::future::{BoxFuture, try_join_all};
use history::{Call, Moment, NodeId, OpId, Reply, Time};
use record::{Answer, Finish, Manifest, Record, Start, Timed};
use recorder::{
    ChunkId, ChunkStore, Collector, Policy, Settings, Stopped, StreamManager, Tail, WorkerHandle, Writer,
    serve,
};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

pub const WORKERS: i64 = 20;

pub type Ops = BTreeMap<OpId, Timed>;

pub struct Stage {
    pub test_cluster: TestCluster,
    pub stream_manager: StreamManager,
    collector: Collector,
    chunks: Arc<Chunks>,
    policy: Policy,
    folder: TempDir,
    recorders: BTreeMap<String, AbortOnDropHandle<anyhow::Result<()>>>,
    load: Arc<Load>,
    tail: JoinHandle<(Ops, Moment)>,
    _tending: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Load {
    /// Every request that would have left a driver.
    sent: Mutex<BTreeSet<OpId>>,
    stopping: AtomicBool,
}

/// A chunk's id is its index.
#[derive(Default)]
struct Chunks(Mutex<Vec<Vec<u8>>>);

impl ChunkStore for Chunks {
    fn put(&self, bytes: Vec<u8>) -> BoxFuture<'_, std::io::Result<ChunkId>> {
        let mut chunks = self.0.lock().unwrap();
        let id = [chunks.len().try_into().unwrap(); 32];
        chunks.push(bytes);
        Box::pin(async move { Ok(id) })
    }

    fn has(&self, _: ChunkId) -> bool {
        true
    }
}

pub type Driver = JoinHandle<Result<(), Stopped>>;

/// Drivers and the reference share this machine's clock.
fn stamp() -> Time {
    Time(Clock::default().now().0)
}

impl Stage {
    pub async fn new(policy: Policy, recorders: u64) -> Stage {
        let (test_cluster, folder) = (TestCluster::start().await.unwrap(), tempfile::tempdir().unwrap());
        let context =
            test_cluster.context(RoleKind::Controller, "controller", "m", folder.path(), &()).await.unwrap();
        let stream_manager =
            StreamManager::of_run(&context.store, &context.dialer, policy, || async { stamp() });
        let tending = stream_manager.clone();
        let chunks = Arc::<Chunks>::default();
        let mut stage = Stage {
            collector: Collector::of_run(&context.store, &context.dialer, chunks.clone()),
            chunks,
            tail: tokio::spawn(follow(Tail::follow(&context))),
            _tending: AbortOnDropHandle::new(tokio::spawn(async move { _ = tending.tend().await })),
            test_cluster,
            stream_manager,
            policy,
            folder,
            recorders: BTreeMap::new(),
            load: Arc::default(),
        };
        for number in 0..recorders {
            stage.add_recorder(&format!("recorder-{number}"), &format!("m{number}"), None).await;
        }
        stage
    }

    pub fn record(&self) -> PathBuf {
        self.folder.path().join("record")
    }

    pub async fn recorder_context(&self, name: &str, machine: &str, limit: Option<u64>) -> RoleContext {
        let (folder, settings) = (self.record().join(name), Settings { limit });
        self.test_cluster.context(RoleKind::Recorder, name, machine, &folder, &settings).await.unwrap()
    }

    pub async fn add_recorder(&mut self, name: &str, machine: &str, limit: Option<u64>) {
        let context = self.recorder_context(name, machine, limit).await;
        self.recorders.insert(name.into(), AbortOnDropHandle::new(tokio::spawn(context.hold(serve))));
    }

    /// Ends a recorder, and takes its disk with it.
    pub async fn destroy(&mut self, name: &str) {
        let task = self.recorders.remove(name).unwrap();
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
        self.test_cluster.evict(RoleKind::Recorder, name).await.unwrap();
        self.wipe(name);
    }

    pub fn wipe(&self, name: &str) {
        let gone = tempfile::tempdir_in(self.folder.path()).unwrap().keep();
        std::fs::rename(self.record().join(name), gone).unwrap();
    }

    pub async fn add_driver(&self, number: i64, payload: usize) -> Driver {
        let (name, workers) = (format!("driver-{number}"), number * WORKERS..(number + 1) * WORKERS);
        let context =
            self.test_cluster.context(RoleKind::Driver, &name, "m", self.folder.path(), &()).await.unwrap();
        let writer = Writer::open(&context, self.policy, workers.clone(), Clock::default()).await.unwrap();
        let load = self.load.clone();
        tokio::spawn(async move {
            let keep_time = async {
                loop {
                    exchange(&writer);
                    sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::select! {
                worked = try_join_all(workers.map(|worker| load.work(writer.handle(worker), payload))) => worked?,
                never = keep_time => never,
            };
            writer.close(exchange(&writer)).await
        })
    }

    /// Waits for this many more requests.
    pub async fn carry(&self, more: usize) {
        let enough = self.load.sent.lock().unwrap().len() + more;
        until("the load moves", || self.load.sent.lock().unwrap().len() >= enough).await;
    }

    /// Waits until the published position has passed all that was sent so far, and has all its copies.
    pub async fn settle(&self) {
        for _ in 0..3 {
            let sent = self.load.sent.lock().unwrap().len() as u64;
            let health = || self.stream_manager.health();
            until("the copies are whole", || health().acknowledged > sent && health().short_frames == 0)
                .await;
        }
    }

    pub async fn close(&self, drivers: impl IntoIterator<Item = Driver>) {
        self.load.stopping.store(true, Ordering::Relaxed);
        for driver in drivers {
            driver.await.unwrap().unwrap();
        }
    }

    /// Seals, and demands that the tail, the recorders' folders and a collected copy all hold the same
    /// operations, with every request among them.
    pub async fn expect_complete(&mut self) -> (Manifest, Ops) {
        let manifest = self.stream_manager.seal().await.unwrap();
        assert_eq!((&manifest.gaps, manifest.recorded), (&vec![], manifest.issued()));
        let (followed, watermark) = (&mut self.tail).await.unwrap();
        assert_eq!(watermark, Moment::NEVER);
        assert_eq!(followed.len() as u64, manifest.issued());
        assert!(self.load.sent.lock().unwrap().iter().all(|id| followed.contains_key(id)));

        let collected = self.folder.path().join("elsewhere");
        manifest.save(&self.record()).unwrap();
        let files = self.collector.complete(&manifest, &manifest.streams).await.unwrap();
        std::fs::create_dir_all(collected.join(Record::COLLECTED)).unwrap();
        for (name, id) in files {
            let bytes = &self.chunks.0.lock().unwrap()[usize::from(id[0])];
            std::fs::write(collected.join(Record::COLLECTED).join(name.to_string()), bytes).unwrap();
        }
        manifest.save(&collected).unwrap();
        for folder in [self.record(), collected] {
            let mut ops = Ops::new();
            let keep =
                |timed: &Timed| ops.insert(timed.op.id, timed.clone()).map_or(Ok(()), |twin| Err(twin.op.id));
            assert_eq!(Record::open(&folder).unwrap().each(keep).expect("an operation came twice").gaps, []);
            assert!(ops == followed, "{} differs from the tail", folder.display());
        }
        (manifest, followed)
    }
}

impl Load {
    async fn work(&self, mut handle: WorkerHandle, payload: usize) -> Result<(), Stopped> {
        let (clock, payload) = (Clock::default(), vec![7; payload]);
        while !self.stopping.load(Ordering::Relaxed) {
            let call = Call::Write(handle.next_id().value().into());
            let id = handle
                .start(&Start { key: 1, call, node: NodeId(0), is_final: false, at_home: false })
                .await?;
            self.sent.lock().unwrap().insert(id);
            let sent = clock.now();
            sleep(Duration::from_millis(2)).await;
            handle.finish(
                &Finish { sent, received: clock.now(), answer: Answer::Ok(Reply::Done), revisions: None },
                &payload,
            );
        }
        Ok(())
    }
}

fn exchange(writer: &Writer) -> Time {
    let (sent, stamp, received) = (Clock::default().now(), stamp(), Clock::default().now());
    writer.exchange(Exchange { sent, received, stamp, leap_ns: 0 });
    stamp
}

async fn follow(mut tail: Tail) -> (Ops, Moment) {
    let (mut ops, mut watermark) = (Ops::new(), Moment::BEGINNING);
    while let Some(batch) = tail.next().await.unwrap() {
        assert!(batch.ops.iter().all(|timed| timed.op.earliest() >= watermark));
        ops.extend(batch.ops.into_iter().map(|timed| (timed.op.id, timed)));
        watermark = batch.watermark;
    }
    if watermark == Moment::NEVER {
        for timed in ops.values().step_by(ops.len() / 5 + 1) {
            assert_eq!(tail.fetcher().fetch(timed.op.id).await.unwrap().as_ref(), Some(timed));
        }
    }
    (ops, watermark)
}

async fn until(what: &str, holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), waiting)
        .await
        .unwrap_or_else(|_| panic!("gave up waiting until {what}"));
}
