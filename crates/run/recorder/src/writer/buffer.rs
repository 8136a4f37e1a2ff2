//! Buffers workers' entries for the replicator, and frames until every copy has them.
//!
//! It stays small without a limit of its own: a worker has at most one start and one finish here, and the
//! replicator drops a copy that falls far behind.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use hdrhistogram::Histogram;
use history::{OpId, Time};
use record::{Encoded, Encoder, FrameNo, Position, Stream};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::message::Append;
use crate::{Policy, lock};

pub use results::Waits;

/// A frame of this size is cut at once, and does not wait for the replicator.
const FULL_FRAME_BYTES: usize = 256 << 10;
/// An append takes no further frame once it has this much.
const APPEND_BYTES: usize = 2 << 20;

pub struct WriteBuffer {
    state: Mutex<State>,
    /// Wakes the replicator when its next deadline may have changed, and not for every entry.
    pub wake: Notify,
}

struct State {
    encoder: Encoder,
    /// Since when a worker has been waiting for the open frame.
    awaited: Option<Instant>,
    frames: VecDeque<(Encoded, Option<Instant>)>,
    kept_bytes: usize,
    last_cut: Instant,
    commits_at_once: bool,
    /// If set, frames are cut a whole number of commit intervals after this.
    origin: Option<Instant>,
    closed_at: Option<Time>,
    stopped: Option<Stopped>,
    waits_us: Histogram<u64>,
    last_wait: Duration,
    totals: Waits,
}

/// What the replicator should do once it has sent what there is.
pub enum Next {
    /// Wait for a recorder or a wake-up, until this deadline at the latest.
    Wait(Option<Instant>),
    /// Everything is acknowledged, the closing count included.
    Close { end: Position, at: Time },
}

impl WriteBuffer {
    pub fn new(encoder: Encoder) -> WriteBuffer {
        let state = State {
            encoder,
            awaited: None,
            frames: VecDeque::new(),
            kept_bytes: 0,
            last_cut: Instant::now(),
            commits_at_once: false,
            origin: None,
            closed_at: None,
            stopped: None,
            waits_us: Histogram::new_with_max(3_600_000_000, 2).expect("an hour, to two digits, is valid"),
            last_wait: Duration::ZERO,
            totals: Waits::default(),
        };
        WriteBuffer { state: Mutex::new(state), wake: Notify::new() }
    }

    pub fn next_id(&self, worker: i64) -> OpId {
        lock(&self.state).encoder.next_id(worker)
    }

    pub fn has_exchange(&self) -> bool {
        lock(&self.state).encoder.has_exchange()
    }

    pub fn open_frame(&self) -> FrameNo {
        lock(&self.state).encoder.open_frame()
    }

    pub fn commit_at_once(&self) {
        lock(&self.state).commits_at_once = true;
    }

    pub fn align(&self, origin: Instant) {
        lock(&self.state).origin = Some(origin);
    }

    /// Writes something that nobody waits for. Once the stream has stopped it is dropped, and the
    /// operation that it would have finished stays unknown.
    pub fn note(&self, write: impl FnOnce(&mut Encoder)) {
        self.write_unhurried(write).ok();
    }

    /// As [`write_awaited`](Self::write_awaited) for an entry that may linger.
    pub fn write_unhurried<T>(&self, write: impl FnOnce(&mut Encoder) -> T) -> Result<(T, FrameNo), Stopped> {
        let mut state = lock(&self.state);
        state.check()?;
        let (was_empty, end) = (state.encoder.open_bytes() == 0, state.encoder.open_frame().next());
        let written = write(&mut state.encoder);
        if state.cut_if_full() || was_empty {
            self.wake.notify_one();
        }
        Ok((written, end))
    }

    /// Writes something, and returns how far the stream must be acknowledged to include it.
    pub fn write_awaited<T>(&self, write: impl FnOnce(&mut Encoder) -> T) -> Result<(T, FrameNo), Stopped> {
        let mut state = lock(&self.state);
        state.check()?;
        let written = write(&mut state.encoder);
        let open = state.encoder.open_frame();
        if state.encoder.open_bytes() == 0 {
            return Ok((written, open));
        }
        if state.awaited.is_none() {
            state.awaited = Some(Instant::now());
            self.wake.notify_one();
        }
        Ok((written, open.next()))
    }

    pub fn close(&self, at: Time) {
        let mut state = lock(&self.state);
        if state.check().is_ok() {
            state.encoder.close();
            state.cut();
            state.closed_at = Some(at);
            self.wake.notify_one();
        }
    }

    pub fn stop(&self, why: Stopped) {
        lock(&self.state).stopped = Some(why);
    }

    /// Cuts the open frame if it is due. No frame is cut while another is in flight, so slower disks get
    /// fewer and larger commits.
    pub fn turn(&self, Policy { commit_interval, linger, .. }: Policy) -> Result<Next, Stopped> {
        let mut state = lock(&self.state);
        let idle = state.totals.acknowledged.frame == state.encoder.open_frame();
        let commit_interval = if state.commits_at_once { Duration::ZERO } else { commit_interval };
        let due = state.last_cut + if state.awaited.is_some() { commit_interval } else { linger };
        let due = state.origin.map_or(due, |origin| nearest(due, origin, commit_interval));
        let next = match state.closed_at {
            Some(at) if idle => Next::Close { end: state.totals.acknowledged, at },
            _ if !idle || state.encoder.open_bytes() == 0 => Next::Wait(None),
            _ if Instant::now() < due => Next::Wait(Some(due)),
            _ => {
                state.cut();
                Next::Wait(None)
            }
        };
        state.stopped.clone().map_or(Ok(next), Err)
    }

    /// The next request for a copy that has everything before `first`.
    pub fn append(&self, stream: Stream, first: FrameNo) -> Option<Append> {
        let state = lock(&self.state);
        let (mut frames, mut end) = (Vec::new(), None);
        for (frame, _) in state.frames_from(first) {
            frames.extend_from_slice(&frame.bytes);
            end = Some(frame.end);
            if frames.len() >= APPEND_BYTES {
                break;
            }
        }
        Some(Append {
            stream,
            first,
            frames: frames.into(),
            end: end?,
            acknowledged: state.totals.acknowledged,
        })
    }

    /// Records that a quorum has everything before `end`.
    pub fn acknowledge(&self, end: FrameNo) {
        let State { frames, totals, waits_us, last_wait, .. } = &mut *lock(&self.state);
        let from = frames.partition_point(|(frame, _)| frame.number < totals.acknowledged.frame);
        for (frame, awaited) in frames.range(from..).take_while(|(frame, _)| frame.number < end) {
            if let Some(awaited) = awaited {
                let starts = frame.end.issued - totals.acknowledged.issued;
                *last_wait = awaited.elapsed();
                waits_us.saturating_record_n(last_wait.as_micros() as u64, starts);
            }
            totals.acknowledged = frame.end;
            totals.bytes += frame.bytes.len() as u64;
        }
    }

    pub fn acknowledged(&self) -> Position {
        lock(&self.state).totals.acknowledged
    }

    /// Whether all that has been written is acknowledged.
    pub fn is_settled(&self) -> bool {
        let State { encoder, totals, .. } = &*lock(&self.state);
        totals.acknowledged.frame == encoder.open_frame() && encoder.open_bytes() == 0
    }

    /// Drops the frames before `end`, and returns how many bytes are left.
    pub fn release(&self, end: FrameNo) -> usize {
        let mut state = lock(&self.state);
        while let Some((frame, _)) = state.frames.pop_front_if(|(frame, _)| frame.number < end) {
            state.kept_bytes -= frame.bytes.len();
        }
        state.kept_bytes
    }

    pub fn count_failover(&self) {
        lock(&self.state).totals.failovers += 1;
    }

    pub fn last_wait(&self) -> Duration {
        lock(&self.state).last_wait
    }

    pub fn waits(&self) -> Waits {
        let state = lock(&self.state);
        let at = |quantile| Duration::from_micros(state.waits_us.value_at_quantile(quantile));
        Waits { median: at(0.5), p99: at(0.99), longest: at(1.0), ..state.totals }
    }
}

/// The instant nearest to `due` that is a whole number of `step`s from `origin`.
fn nearest(due: Instant, origin: Instant, step: Duration) -> Instant {
    let latest = due + step / 2;
    let past = (latest - origin).as_nanos().checked_rem(step.as_nanos()).unwrap_or(0);
    latest - Duration::from_nanos(past as u64)
}

impl State {
    fn check(&self) -> Result<(), Stopped> {
        self.stopped.clone().or(self.closed_at.map(|_| Stopped::Closed)).map_or(Ok(()), Err)
    }

    fn frames_from(&self, first: FrameNo) -> impl Iterator<Item = &(Encoded, Option<Instant>)> {
        self.frames.range(self.frames.partition_point(|(frame, _)| frame.number < first)..)
    }

    fn cut_if_full(&mut self) -> bool {
        let full = self.encoder.open_bytes() >= FULL_FRAME_BYTES;
        if full {
            self.cut();
        }
        full
    }

    fn cut(&mut self) {
        self.last_cut = Instant::now();
        match self.encoder.cut() {
            Ok(Some(frame)) => {
                self.kept_bytes += frame.bytes.len();
                self.frames.push_back((frame, self.awaited.take()));
            }
            Ok(None) => {}
            Err(oversized) => self.stopped = Some(Stopped::Broken(oversized.to_string())),
        }
    }
}

/// Why nothing more can be recorded, and so nothing more may be sent to the store.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stopped {
    #[error("the stream is closed")]
    Closed,
    #[error("the record is already sealed")]
    Sealed,
    #[error("this process was declared dead, or the record was sealed, and its stream has been fenced")]
    Fenced,
    #[error("the record can't be written: {0}")]
    Broken(String),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Progress {
    pub acknowledged: FrameNo,
    pub stopped: Option<Stopped>,
}

#[cfg(test)]
mod tests {
    use record::{CHUNK_BYTES, StreamId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_aligned_commit_is_due_at_the_nearest_step_from_its_origin() {
        let (ms, now) = (Duration::from_millis, Instant::now());
        let buffer = WriteBuffer::new(Encoder::new(Stream { id: StreamId(0), salt: 7 }, 0..1, CHUNK_BYTES));
        let (sent, received) = (clock::Local(0), clock::Local(0));
        let exchange = clock::Exchange { sent, received, stamp: Time(0), leap_ns: 0 };
        buffer.write_awaited(|encoder| encoder.exchange(exchange)).unwrap();
        for (origin_ago, due_in) in [(20, 20), (23, 17), (37, 23)] {
            buffer.align(now - ms(origin_ago));
            let next = buffer.turn(Policy { commit_interval: ms(20), ..Policy::default() }).unwrap();
            assert!(matches!(next, Next::Wait(Some(due)) if due == now + ms(due_in)), "{origin_ago}");
        }
    }
}
