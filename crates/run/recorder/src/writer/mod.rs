//! A driver's end of the record: record first, then act.
//!
//! Workers write entries on a shared [`WriteBuffer`], which costs no system call. One task, the [`Replicator`],
//! cuts frames from it and gets them acknowledged. A worker waits only for the frame that holds its
//! start, which also carries its last outcome, so an operation costs one wait and a share of a commit.

mod buffer;
mod replicator;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use clock::{Clock, Exchange, Local};
use coordination::{RoleContext, RoleName, watch};
use history::{OpId, Time};
use record::{CHUNK_BYTES, Encoder, Finish, FrameNo, Overdue, Position, Start, Stream};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use self::buffer::{Progress, WriteBuffer};
use self::replicator::Replicator;
use crate::Policy;
use crate::catalog::Catalog;
use crate::listing::{Listing, Segment, Slot, State};
use crate::world::{RealWorld, World};

pub use buffer::{Stopped, Waits};

const CATALOG_POLL: Duration = Duration::from_millis(100);

/// One stream. Dropping the last clone without [`close`](Self::close) leaves it to be fenced.
#[derive(Clone)]
pub struct Writer {
    world: Arc<dyn World>,
    buffer: Arc<WriteBuffer>,
    progress: watch::Receiver<Progress>,
    stream: Stream,
    opened: Local,
    _replicator: Arc<AbortOnDropHandle<()>>,
}

/// One worker's use of a stream. A worker has at most one.
pub struct WorkerHandle {
    writer: Writer,
    worker: i64,
}

/// An operation that its worker has stopped waiting for. If this is dropped, checking stalls until the stream ends.
pub struct OverdueHandle {
    writer: Writer,
    /// `None` if the stream had stopped.
    overdue: Option<Overdue>,
}

/// The parameters of a new stream.
pub(crate) struct Opening {
    pub driver: RoleName,
    /// Empty for an event stream.
    pub workers: Range<i64>,
    pub salt: u32,
    pub chunk_bytes: usize,
}

impl Writer {
    /// Adds a stream to the run, for workers whose numbers no other stream has.
    pub async fn open(
        context: &RoleContext,
        policy: Policy,
        workers: Range<i64>,
        clock: Clock,
    ) -> anyhow::Result<Writer> {
        ensure!(!workers.is_empty(), "a stream needs at least one worker");
        let driver = context.name.clone();
        let opening = Opening { driver, workers, salt: crate::salt(context), chunk_bytes: CHUNK_BYTES };
        Writer::open_in(RealWorld::around(context), policy, opening, || clock.now()).await
    }

    pub(crate) async fn open_in(
        world: Arc<dyn World>,
        policy: Policy,
        opening: Opening,
        now: impl Fn() -> Local,
    ) -> anyhow::Result<Writer> {
        policy.check()?;
        let listing = register_stream(&*world, policy, &opening).await?;
        let stream = listing.stream;
        let buffer = Arc::new(WriteBuffer::new(Encoder::new(stream, opening.workers, opening.chunk_bytes)));
        let (announce, progress) = watch::channel(Progress::default());
        let replicator =
            tokio::spawn(Replicator::new(world.clone(), policy, listing, buffer.clone(), announce).run());
        Ok(Writer {
            world,
            buffer,
            progress,
            stream,
            opened: now(),
            _replicator: Arc::new(AbortOnDropHandle::new(replicator)),
        })
    }

    pub fn stream(&self) -> Stream {
        self.stream
    }

    pub fn handle(&self, worker: i64) -> WorkerHandle {
        WorkerHandle { writer: self.clone(), worker }
    }

    /// What the worker's next operation will be called, and so which value it writes.
    pub fn next_id(&self, worker: i64) -> OpId {
        self.buffer.next_id(worker)
    }

    /// Nothing can be timed, and so nothing may [start](Self::start), before the first exchange.
    pub fn has_exchange(&self) -> bool {
        self.buffer.has_exchange()
    }

    /// From now on a frame that is awaited waits only for the one before it, and not for the commit interval.
    pub fn commit_at_once(&self) {
        self.buffer.commit_at_once();
    }

    /// From now on commits are made a whole number of commit intervals after `origin`, which must be at least one ago.
    pub fn align(&self, origin: Instant) {
        self.buffer.align(origin);
    }

    /// Writes the start of a worker's next operation. Its request may be sent only once the stream is
    /// [acknowledged](Self::acknowledged) up to the frame that this returns.
    pub fn start(
        &self,
        worker: i64,
        is_awaited: bool,
        start: impl FnOnce(OpId) -> Start,
    ) -> Result<(OpId, FrameNo), Stopped> {
        let write = |encoder: &mut Encoder| encoder.start(worker, &start(encoder.next_id(worker)));
        if is_awaited { self.buffer.write_awaited(write) } else { self.buffer.write_unhurried(write) }
    }

    /// See [`WorkerHandle::finish`].
    pub fn finish(&self, worker: i64, finish: &Finish, payload: &[u8]) {
        self.buffer.note(|encoder| encoder.finish(worker, finish, payload));
    }

    /// Records that the request of the worker's last start has not been sent, and never will be.
    pub fn withdraw(&self, worker: i64) {
        self.buffer.note(|encoder| encoder.unsent(worker));
    }

    /// Ends the lingering of the frames before `end`.
    pub fn hurry(&self, end: FrameNo) {
        if self.buffer.open_frame() < end {
            self.buffer.write_awaited(|_| ()).ok();
        }
    }

    /// Records an exchange with the reference clock. They must come in order.
    ///
    /// An exchange sent before the stream was listed is dropped. So a reader that has not yet seen this
    /// stream knows that none of its operations will be placed in that reader's past.
    pub fn exchange(&self, exchange: Exchange) {
        if exchange.sent >= self.opened {
            self.buffer.note(|encoder| encoder.exchange(exchange));
        }
    }

    /// Writes an event into an event stream.
    pub(crate) fn event(&self, json: &[u8]) {
        self.buffer.note(|encoder| encoder.event(json));
    }

    /// Asks for a commit of all that has been written so far, and returns how far the stream must be acknowledged for that.
    pub fn commit(&self) -> Result<FrameNo, Stopped> {
        Ok(self.buffer.write_awaited(|_| ())?.1)
    }

    /// Returns once all that has been written so far is on a quorum of disks.
    pub async fn flush(&mut self) -> Result<(), Stopped> {
        let end = self.commit()?;
        self.acknowledged(end).await.map(drop)
    }

    /// Waits until a quorum has every frame before `end`, and returns the first that it does not have.
    pub async fn acknowledged(&mut self, end: FrameNo) -> Result<FrameNo, Stopped> {
        let decided = |progress: &Progress| progress.acknowledged >= end || progress.stopped.is_some();
        let progress = self.progress.wait_for(decided).await.map_err(|_| replicator_died())?;
        progress.stopped.clone().map_or(Ok(progress.acknowledged), Err)
    }

    /// Waits until every earlier stream whose workers `matter` is closed, for as long as that takes.
    pub async fn outlive(&self, matter: impl Fn(&Range<i64>) -> bool) -> anyhow::Result<()> {
        loop {
            let catalog = Catalog::read(&*self.world).await?;
            let operations = catalog.listings.iter().filter(|listing| !listing.holds_events());
            let mut earlier = operations.take_while(|listing| listing.stream != self.stream);
            if earlier.all(|listing| listing.closure().is_some() || !matter(&listing.workers)) {
                return Ok(());
            }
            sleep(CATALOG_POLL).await;
        }
    }

    /// Ends the stream with its count. Call it once every worker has finished, with a stamp of the
    /// reference clock that was taken after that.
    pub async fn close(&self, at: Time) -> Result<(), Stopped> {
        self.buffer.close(at);
        match self.stopped().await {
            Stopped::Closed => Ok(()),
            other => Err(other),
        }
    }

    /// Waits until nothing more can be recorded.
    pub async fn stopped(&self) -> Stopped {
        let mut progress = self.progress.clone();
        let stopped = progress.wait_for(|progress| progress.stopped.is_some()).await;
        stopped.ok().and_then(|progress| progress.stopped.clone()).unwrap_or_else(replicator_died)
    }

    /// For how long the last frame that anyone awaited was awaited.
    pub fn last_wait(&self) -> Duration {
        self.buffer.last_wait()
    }

    pub fn waits(&self) -> Waits {
        self.buffer.waits()
    }
}

impl WorkerHandle {
    /// What the next operation will be called, and so which value it writes.
    pub fn next_id(&self) -> OpId {
        self.writer.buffer.next_id(self.worker)
    }

    /// Returns once the start is on a quorum of disks. Only then may the request be sent. If this is
    /// cancelled, the operation may stay in the record, as unknown.
    pub async fn start(&mut self, start: &Start) -> Result<OpId, Stopped> {
        // Nothing can be timed before the first exchange, which is in the first frame.
        self.writer.acknowledged(FrameNo(1)).await?;
        let (id, end) = self.writer.buffer.write_awaited(|encoder| encoder.start(self.worker, start))?;
        self.writer.acknowledged(end).await?;
        Ok(id)
    }

    /// Records what became of the last start. It is made durable with the next one, or soon anyway.
    /// `payload` is the bytes that were written or read, if the plan keeps them, and otherwise empty.
    pub fn finish(&mut self, finish: &Finish, payload: &[u8]) {
        self.writer.finish(self.worker, finish, payload);
    }

    /// In place of [`finish`](Self::finish), for an operation whose reply may still come.
    pub fn leave_open(&mut self) -> OverdueHandle {
        let mut overdue = None;
        self.writer.buffer.note(|encoder| overdue = Some(encoder.overdue(self.worker)));
        OverdueHandle { writer: self.writer.clone(), overdue }
    }

    /// Returns once the last finish is on a quorum of disks.
    pub async fn flush(&mut self) -> Result<(), Stopped> {
        self.writer.flush().await
    }
}

impl OverdueHandle {
    pub fn finish(self, finish: &Finish, payload: &[u8]) {
        if let Some(overdue) = self.overdue {
            self.writer.buffer.note(|encoder| encoder.finish_late(overdue, finish, payload));
        }
    }
}

fn replicator_died() -> Stopped {
    Stopped::Broken("the stream's replication task has died".into())
}

/// Takes the first free slot of the catalog.
async fn register_stream(world: &dyn World, policy: Policy, opening: &Opening) -> anyhow::Result<Listing> {
    let Opening { driver, workers, salt, .. } = opening;
    loop {
        let catalog = Catalog::read(world).await?;
        ensure!(!catalog.ended, Stopped::Sealed);
        let apart =
            |other: &Listing| other.workers.end <= workers.start || workers.end <= other.workers.start;
        ensure!(catalog.listings.iter().all(apart), "another stream has some of the workers {workers:?}");

        let listing = Listing {
            slot: catalog.next_slot(),
            stream: Stream { id: catalog.next_id(workers.is_empty()), salt: *salt },
            driver: driver.clone(),
            workers: workers.clone(),
            segment: Segment {
                epoch: 0,
                first: Position::default(),
                recorders: vec![],
                quorum: policy.quorum,
            },
            state: State::Open,
        };
        if world.swap(listing.slot, None, Slot::Stream(listing.clone())).await? {
            return Ok(listing);
        }
    }
}
