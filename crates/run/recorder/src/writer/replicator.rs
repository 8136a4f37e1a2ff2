//! The task that gets a stream's frames onto a quorum of recorders.
//!
//! It alternates between two steps, which never overlap: it commits a segment to the catalog, or it counts
//! that segment's answers. Whoever fences the stream asks only the latest segment's recorders, so an answer
//! from an earlier one, counted late, could acknowledge a start that the fence then misses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coordination::timeouts::DRIVER_RECORD_TIMEOUT;
use coordination::{Role, RoleKind, RoleName, Stopwatch, watch};
use futures::stream::{FuturesUnordered, StreamExt};
use history::Time;
use record::{Closure, FrameNo, Position, Proof};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use super::buffer::{Next, Progress, Stopped, WriteBuffer};
use crate::Policy;
use crate::listing::{Listing, Segment, State};
use crate::message::{Append, Request, Response};
use crate::world::{World, ask};

/// How long a recorder may take over an append. It doubles while failures follow each other closely,
/// so that disks that are all slow make a slow run and not an endless failover.
const APPEND_LIMIT: Duration = Duration::from_millis(300);
const LONGEST_APPEND_LIMIT: Duration = Duration::from_secs(5);
/// After this long without a failure the append timeout is reset, and a segment that is short of copies looks
/// for more recorders.
const STABLE_AFTER: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How far a copy that the quorum does not need may fall behind.
const LAG_BYTES: usize = 64 << 20;

pub struct Replicator {
    world: Arc<dyn World>,
    policy: Policy,
    listing: Listing,
    buffer: Arc<WriteBuffer>,
    progress: watch::Sender<Progress>,
    suspects: Suspects,
    append_limit: Duration,
    last_failure: Option<Instant>,
    /// When the stream stalled for lack of recorders, and the latest reason.
    stalled: Option<(Stopwatch, String)>,
}

struct Copy {
    recorder: Role,
    stored: FrameNo,
    busy: bool,
}

impl Replicator {
    pub(super) fn new(
        world: Arc<dyn World>,
        policy: Policy,
        listing: Listing,
        buffer: Arc<WriteBuffer>,
        progress: watch::Sender<Progress>,
    ) -> Replicator {
        let (suspects, append_limit) = (Suspects::default(), APPEND_LIMIT);
        Replicator {
            world,
            policy,
            listing,
            buffer,
            progress,
            suspects,
            append_limit,
            last_failure: None,
            stalled: None,
        }
    }

    pub async fn run(mut self) {
        let stopped = loop {
            if let Err(stopped) = self.segment().await {
                break stopped;
            }
        };
        self.buffer.stop(stopped.clone());
        self.progress.send_modify(|progress| progress.stopped = Some(stopped));
    }

    async fn segment(&mut self) -> Result<(), Stopped> {
        let recorders = self.choose().await?;
        if recorders != self.listing.segment.recorders {
            let (epoch, first) = (self.listing.segment.epoch + 1, self.buffer.acknowledged());
            let segment = Segment { epoch, first, recorders, quorum: self.policy.quorum };
            self.commit(Listing { segment, ..self.listing.clone() }).await?;
        }
        self.replicate().await
    }

    async fn choose(&mut self) -> Result<Vec<Role>, Stopped> {
        loop {
            if let Some((_, why)) =
                self.stalled.as_ref().filter(|(since, _)| since.elapsed() > DRIVER_RECORD_TIMEOUT)
            {
                return Err(Stopped::Broken(format!(
                    "no quorum of recorders for {DRIVER_RECORD_TIMEOUT:?}: {why}"
                )));
            }
            let live = self.world.live(RoleKind::Recorder).await.map_err(broken)?;
            let chosen = self.suspects.choose(self.policy, &self.listing, live);
            if chosen.as_ref().is_none_or(|all| all.iter().any(|one| self.suspects.since(one).is_some())) {
                sleep(RETRY_PAUSE).await;
            }
            match chosen {
                Some(recorders) => return Ok(recorders),
                None => self.stall("too few recorders are running on different machines".into()),
            }
        }
    }

    async fn commit(&mut self, listing: Listing) -> Result<(), Stopped> {
        let committed = self.listing.advance(&*self.world, listing).await.map_err(broken)?;
        if committed { Ok(()) } else { Err(Stopped::Fenced) }
    }

    /// Feeds the segment's recorders. Returns when it is time for another segment.
    async fn replicate(&mut self) -> Result<(), Stopped> {
        let (began, stored) = (Instant::now(), self.buffer.acknowledged().frame);
        let recorders = self.listing.segment.recorders.iter().cloned();
        let mut copies: Vec<Copy> =
            recorders.map(|recorder| Copy { recorder, stored, busy: false }).collect();
        let mut appends = FuturesUnordered::new();

        while copies.len() == self.policy.copies || began.elapsed() < STABLE_AFTER || !appends.is_empty() {
            let due = match self.buffer.turn(self.policy)? {
                Next::Wait(due) => due,
                Next::Close { end, at } => return self.close(end, at).await,
            };
            for (index, copy) in copies.iter_mut().enumerate().filter(|(_, copy)| !copy.busy) {
                if let Some(append) = self.buffer.append(self.listing.stream, copy.stored) {
                    copy.busy = true;
                    appends.push(self.send(index, copy.recorder.clone(), append));
                }
            }
            tokio::select! {
                biased;
                Some((index, answer)) = appends.next() => {
                    if !self.handle_response(&mut copies, index, answer)? {
                        break;
                    }
                }
                // While a frame is in flight, new entries need not wake the replicator.
                () = self.buffer.wake.notified(), if copies.iter().any(|copy| !copy.busy) => {}
                () = sleep_until(due.unwrap_or(began)), if due.is_some() => {}
            }
        }
        Ok(())
    }

    fn send(
        &self,
        index: usize,
        recorder: Role,
        append: Append,
    ) -> impl Future<Output = (usize, anyhow::Result<Response>)> + use<> {
        let (world, limit) = (self.world.clone(), self.append_limit);
        async move { (index, ask(&*world, &recorder, Request::Append(append), limit).await) }
    }

    /// Takes in one recorder's answer, and returns whether the segment can go on.
    fn handle_response(
        &mut self,
        copies: &mut [Copy],
        index: usize,
        answer: anyhow::Result<Response>,
    ) -> Result<bool, Stopped> {
        match answer {
            Ok(Response::Stored(end)) => (copies[index].stored, copies[index].busy) = (end, false),
            Ok(Response::Fenced(_)) => return Err(Stopped::Fenced),
            other => {
                let error = other.map_or_else(|error| error, Response::unexpected);
                self.blame(&copies[index].recorder, &format!("{error:#}"));
                return Ok(false);
            }
        }
        let mut furthest_first: Vec<&Copy> = copies.iter().collect();
        furthest_first.sort_by_key(|copy| std::cmp::Reverse(copy.stored));
        let (decisive, slowest) = (furthest_first[self.policy.quorum - 1], furthest_first[copies.len() - 1]);

        if decisive.stored > self.progress.borrow().acknowledged {
            self.acknowledge(decisive.stored);
        }
        let lagging = self.buffer.release(slowest.stored) > LAG_BYTES && slowest.stored < decisive.stored;
        if lagging {
            self.blame(&slowest.recorder, "the recorder has fallen too far behind");
        }
        Ok(!lagging)
    }

    fn acknowledge(&mut self, end: FrameNo) {
        self.buffer.acknowledge(end);
        self.progress.send_modify(|progress| progress.acknowledged = end);
        self.stalled = None;
        if self.last_failure.take_if(|at| at.elapsed() > STABLE_AFTER + self.append_limit).is_some() {
            self.append_limit = APPEND_LIMIT;
        }
    }

    fn blame(&mut self, recorder: &Role, why: &str) {
        if self.suspects.since(recorder).is_none() {
            warn!("{} leaves {}: {why}", self.listing.stream.id, recorder.name);
        }
        if self.last_failure.replace(Instant::now()).is_some() {
            self.append_limit = (2 * self.append_limit).min(LONGEST_APPEND_LIMIT);
        }
        self.suspects.add(recorder);
        self.buffer.count_failover();
        self.stall(format!("{}: {why}", recorder.name));
    }

    /// Only an acknowledgement ends a stall, so none begins while there is nothing to acknowledge. An event stream
    /// waits without limit, since its writer may be the controller that starts the recorders.
    fn stall(&mut self, why: String) {
        if self.buffer.is_settled() || self.listing.holds_events() {
            return;
        }
        let since =
            self.stalled.take().map_or_else(|| self.world.active_time().stopwatch(), |(since, _)| since);
        self.stalled = Some((since, why));
    }

    async fn close(&mut self, end: Position, at: Time) -> Result<(), Stopped> {
        let state = State::Closed(Closure { end, proof: Proof::Counted, at: Some(at) });
        self.commit(Listing { state, ..self.listing.clone() }).await?;
        Err(Stopped::Closed)
    }
}

/// The catalog has been out of reach for longer than any lease, and a write to it may have happened.
fn broken(error: anyhow::Error) -> Stopped {
    Stopped::Broken(format!("{error:#}"))
}

/// How long a recorder that failed is avoided. It exceeds a lease's TTL, so a dead recorder is delisted
/// first.
const AVOID_FOR: Duration = Duration::from_secs(5);

/// Which recorders a stream goes to next.
///
/// A lease takes seconds to expire, and workers can't wait that long. So a writer uses its own failure
/// detector: it leaves a recorder at the first failure, and returns to it only if there is no other.
///
/// When each recorder last failed a request of this writer.
#[derive(Default)]
pub struct Suspects(BTreeMap<RoleName, Instant>);

impl Suspects {
    pub fn add(&mut self, recorder: &Role) {
        self.0.retain(|_, since| since.elapsed() < AVOID_FOR);
        self.0.insert(recorder.name.clone(), Instant::now());
    }

    pub fn since(&self, recorder: &Role) -> Option<Instant> {
        self.0.get(&recorder.name).copied().filter(|since| since.elapsed() < AVOID_FOR)
    }

    /// Up to `copies` recorders, with suspects only to make up a quorum. `None` if even that fails.
    pub fn choose(&self, policy: Policy, listing: &Listing, mut live: Vec<Role>) -> Option<Vec<Role>> {
        policy.rotate(listing.stream.id, &mut live);
        live.sort_by_key(|recorder| (self.since(recorder), !listing.segment.recorders.contains(recorder)));

        let mut chosen = policy.pick(&live);
        let trusted = chosen.iter().filter(|recorder| self.since(recorder).is_none()).count();
        chosen.truncate(trusted.max(policy.quorum));
        chosen.sort_by(|a, b| a.name.cmp(&b.name));
        (chosen.len() >= policy.quorum).then_some(chosen)
    }
}
