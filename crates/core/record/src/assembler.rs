//! Assembles a stream's frames into operations on the run's timeline.
//!
//! An operation is emitted once its finish has been read and a later exchange has confirmed its clock bounds,
//! so operations are emitted roughly in order of their ends. The output depends on the frames alone: a
//! checker that follows a run and a verifier that reads it years later get the same times.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clock::{Bounds, Exchange, Local, Span, Stall, Timeline};
use history::{Moment, Op, OpId, OpSetDigest, Outcome, Revisions, Skew, Time};
use serde::{Deserialize, Serialize};

use crate::{
    Answer, Checkpoint, Closure, Decoder, Entry, Finish, Frame, FrameNo, Gap, Malformed, Margin, Proof,
    Start, StreamId, Widths,
};

/// The time in which a driver sent orphans is counted in steps of this, so that a freeze does not count.
const ORPHAN_STEP: Duration = Duration::from_millis(100);

/// An operation of a run. It lies on just two cache lines, with `key` on one and the flags on the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C, align(64))]
pub struct Timed {
    pub key: u64,
    pub op: Op,
    /// Whether this is the last of a key's final reads, or part of a drain.
    pub is_final: bool,
    /// Whether no exchange confirms the operation's times, because the stream ended first or it was never sent. If so,
    /// it is widened over all the time in which it can have happened, with a skew of 0. It is no load, and overlaps no fault.
    pub orphan: bool,
    /// Whether the outcome came after the timeout. It is checked as any other, but no client was served by it.
    pub is_late: bool,
    pub margin: Margin,
}

const _: () = assert!(size_of::<Timed>() == 128);

impl Timed {
    /// A reader of the record stops at the frame that takes a batch beyond this [footprint](Self::footprint_of). A frame
    /// can unpack to thousands of times its size, since it has only what is new in each list.
    pub const BATCH_BYTES: usize = 8 << 20;

    /// About how many bytes of memory these operations take.
    pub fn footprint_of(ops: &[Timed]) -> usize {
        ops.iter().map(|timed| timed.op.footprint()).sum()
    }

    /// The operation's key, as results and exports show it.
    pub fn key_name(&self) -> String {
        key_name(self.key)
    }
}

/// What results and exports call a run's key.
pub fn key_name(key: u64) -> String {
    format!("k{key}")
}

/// The key that [`key_name`] gives this name.
pub fn key_number(name: &str) -> Option<u64> {
    name.strip_prefix('k')?.parse().ok()
}

/// The totals of a whole stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub stream: StreamId,
    /// How many starts were read. Each came out as one operation.
    pub recorded: u64,
    /// A digest of those starts, taken as they were decoded. A pass must account for exactly these.
    pub op_set_digest: OpSetDigest,
    /// Operations that are unknown because their outcome was never recorded.
    pub in_flight: u64,
    /// Operations with an outcome, but no exchange after it.
    pub orphans: u64,
    /// For how long the driver went on sending operations that no exchange followed, by its own clock.
    #[serde(default)]
    pub untimed_for: Duration,
    /// The largest skew of any operation.
    pub max_skew: Skew,
    /// How often the driver's clock broke the drift limit.
    pub contradictions: u64,
    #[serde(default)]
    pub stalls: Vec<Stall>,
    pub gap: Option<Gap>,
}

/// Reads consecutive frames of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assembler {
    decoder: Decoder,
    first: FrameNo,
    next: FrameNo,
    pending: Pending,
}

/// The operations that have started and not yet come out, and the clock that will time them.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Pending {
    first_worker: i64,
    /// Set when reading began in mid-stream, where a finish may belong to a start that was not read.
    resumed: bool,
    in_flight: Vec<Option<Begun>>,
    /// By worker and sequence number.
    overdue: BTreeMap<(usize, u64), Begun>,
    /// The overdue operation that the next finish belongs to.
    late: Option<(usize, u64)>,
    untimed: Vec<(Begun, Finish)>,
    timeline: Timeline,
    last_exchange: Option<Exchange>,
    closing_count: Option<u64>,
    /// How long the client waited for each outcome other than `ok`, if a reader has asked for that.
    waits: Option<BTreeMap<OpId, Duration>>,
    summary: Summary,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Begun {
    id: OpId,
    start: Start,
    /// When the last exchange before the start was answered, on the driver's clock.
    after: Local,
    /// That exchange's stamp.
    floor: Time,
    is_overdue: bool,
}

impl Summary {
    /// The watermark of a stream that has ended. It never passes a gap.
    pub fn watermark(&self) -> Moment {
        self.gap.as_ref().map_or(Moment::NEVER, |gap| gap.after)
    }
}

impl Assembler {
    /// `first` is frame 0, or any other that opens a chunk. Operations started before it are skipped.
    pub fn new(stream: StreamId, first: FrameNo) -> Assembler {
        let summary = Summary {
            stream,
            recorded: 0,
            op_set_digest: OpSetDigest::default(),
            in_flight: 0,
            orphans: 0,
            untimed_for: Duration::ZERO,
            max_skew: Skew(0),
            contradictions: 0,
            stalls: Vec::new(),
            gap: None,
        };
        let pending = Pending {
            first_worker: 0,
            resumed: first != FrameNo(0),
            in_flight: Vec::new(),
            overdue: BTreeMap::new(),
            late: None,
            untimed: Vec::new(),
            timeline: Timeline::default(),
            last_exchange: None,
            closing_count: None,
            waits: None,
            summary,
        };
        Assembler { decoder: Decoder::default(), first, next: first, pending }
    }

    pub(crate) fn keep_waits(&mut self) {
        self.pending.waits.get_or_insert_default();
    }

    pub(crate) fn take_waits(&mut self) -> BTreeMap<OpId, Duration> {
        self.pending.waits.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// The frame that must come next.
    pub fn wanted(&self) -> FrameNo {
        self.next
    }

    /// Adds to `ops` whatever the frame completes. After an error, only [`end`](Self::end) is of use.
    pub fn feed(&mut self, frame: Frame, ops: &mut Vec<Timed>) -> Result<(), Malformed> {
        if frame.number != self.next || (self.next == self.first && !frame.opens_chunk()) {
            return Err(Malformed("a frame is out of place"));
        }
        self.decoder.decode(
            frame,
            #[inline(always)]
            |entry| self.pending.add(entry, ops),
        )?;
        self.next = self.next.next();
        Ok(())
    }

    /// No operation that is still to come out has an [`Op::earliest`] before this.
    pub fn watermark(&self) -> Moment {
        let oldest = self.pending.begun().map(|begun| begun.floor.exact()).min();
        oldest.unwrap_or(self.horizon())
    }

    /// The stream's totals so far, if an exchange that was read so far broke the drift limit.
    pub fn suspect_summary(&self) -> Option<Summary> {
        (self.pending.timeline.contradictions() > 0).then(|| self.summary(None))
    }

    /// Every operation whose start is not yet read began after this.
    pub fn horizon(&self) -> Moment {
        self.pending.last_exchange.map_or(Moment::BEGINNING, |exchange| exchange.stamp.exact())
    }

    /// Adds the remaining operations to `ops`, and compares what was read with the stream's closure.
    pub fn end(&mut self, closure: Option<&Closure>, ops: &mut Vec<Timed>) -> Summary {
        let (stream, after) = (self.pending.summary.stream, self.horizon());
        let gap = |what| Gap { what: format!("{stream}: {what}"), after, stream: Some(stream) };
        let gap = self.shortfall(closure).map(gap);
        self.pending.flush(closure.and_then(|closure| closure.at), ops);
        self.summary(gap)
    }

    fn summary(&self, gap: Option<Gap>) -> Summary {
        let Pending { timeline, summary, .. } = &self.pending;
        Summary {
            gap,
            contradictions: timeline.contradictions(),
            stalls: timeline.stalls().to_vec(),
            ..*summary
        }
    }

    fn shortfall(&self, closure: Option<&Closure>) -> Option<String> {
        let (next, recorded) = (self.next, self.pending.summary.recorded);
        let Some(Closure { end, proof, .. }) = closure else {
            return Some(format!("nothing from {next} on can be read, and its end is not known"));
        };
        if next < end.frame {
            let missing = end.issued.saturating_sub(recorded);
            return Some(format!(
                "{next} of {} is unreadable in every copy, which loses {missing} operations",
                end.frame.0
            ));
        }
        let own_count = self.pending.closing_count;
        match proof {
            Proof::Unproved => Some(format!("too few recorders were left to prove that it ends at {next}")),
            Proof::Counted if own_count.is_none() => Some("the driver's closing count is missing".into()),
            _ if recorded != end.issued || own_count.is_some_and(|count| count != recorded) => {
                Some(format!("{} operations were issued, but {recorded} are recorded", end.issued))
            }
            Proof::Counted | Proof::Fenced => None,
        }
    }
}

impl Pending {
    #[inline(always)]
    fn add(&mut self, entry: Entry, ops: &mut Vec<Timed>) -> Result<(), Malformed> {
        if self.closing_count.is_some() {
            return Err(Malformed("an entry follows the closing count"));
        }
        match entry {
            Entry::Start { worker, seq, start } => self.start(worker, seq, start, ops)?,
            Entry::Finish { worker, finish, .. } => match self.finished(worker) {
                Some(begun) => self.untimed.push((begun, finish)),
                None if self.resumed => {}
                None => return Err(Malformed("a finish has no start")),
            },
            Entry::Overdue { worker } => match self.in_flight[worker].take() {
                Some(begun) => {
                    _ = self.overdue.insert((worker, begun.id.seq), Begun { is_overdue: true, ..begun })
                }
                None if self.resumed => {}
                None => return Err(Malformed("an overdue operation has no start")),
            },
            Entry::Unsent { worker } => match self.in_flight[worker].take() {
                Some(begun) => ops.push(self.untimed(begun, Answer::Failed)),
                None if self.resumed => {}
                None => return Err(Malformed("an unsent operation has no start")),
            },
            Entry::Late { worker, seq } => self.late = Some((worker, seq)),
            Entry::Exchange(exchange) => self.exchange(exchange, ops)?,
            Entry::Checkpoint(checkpoint) => self.checkpoint(&checkpoint, ops)?,
            Entry::Close { issued } => self.closing_count = Some(issued),
            Entry::Event(_) => return Err(Malformed("an event is among the operations")),
        }
        Ok(())
    }

    #[inline(always)]
    fn finished(&mut self, worker: usize) -> Option<Begun> {
        match self.late.take() {
            None => self.in_flight[worker].take(),
            Some(late) => self.overdue.remove(&late),
        }
    }

    #[inline(always)]
    fn start(
        &mut self,
        worker: usize,
        seq: u64,
        start: Start,
        ops: &mut Vec<Timed>,
    ) -> Result<(), Malformed> {
        let exchange = self.last_exchange.ok_or(Malformed("a start comes before the first exchange"))?;
        let id = OpId { worker: self.first_worker + worker as i64, seq };
        let begun = Begun { id, start, after: exchange.received, floor: exchange.stamp, is_overdue: false };
        self.summary.recorded += 1;
        self.summary.op_set_digest += OpSetDigest::of(id);
        if let Some(abandoned) = self.in_flight[worker].replace(begun) {
            ops.push(self.without_outcome(abandoned));
        }
        Ok(())
    }

    fn checkpoint(&mut self, checkpoint: &Checkpoint, ops: &mut Vec<Timed>) -> Result<(), Malformed> {
        self.first_worker = checkpoint.first_worker;
        self.in_flight.resize_with(checkpoint.started.len(), || None);
        match checkpoint.last_exchange {
            Some(exchange) if self.last_exchange.is_none() => self.exchange(exchange, ops),
            _ => Ok(()),
        }
    }

    fn exchange(&mut self, exchange: Exchange, ops: &mut Vec<Timed>) -> Result<(), Malformed> {
        self.timeline.push(exchange).map_err(|_| Malformed("the driver's clock runs backwards"))?;
        self.last_exchange = Some(exchange);

        let mut untimed = std::mem::take(&mut self.untimed);
        let mut too_recent = Vec::new();
        for (begun, finish) in untimed.drain(..) {
            // Rounding may have put the send before an exchange that is known to precede it.
            let sent = finish.sent.max(begun.after);
            let end = if matches!(finish.answer, Answer::Ok(_)) { finish.received } else { sent };
            match self.place(sent, end, begun.start.at_home) {
                Some((span, margin)) => {
                    if let Some(waits) = &mut self.waits
                        && !matches!(finish.answer, Answer::Ok(_))
                    {
                        waits.insert(begun.id, finish.received.since(sent));
                    }
                    ops.push(Timed { margin, ..self.timed(begun, span, finish.answer, finish.revisions) })
                }
                None => too_recent.push((begun, finish)),
            }
        }
        untimed.append(&mut too_recent);
        self.untimed = untimed;

        let oldest = self.begun().map(|begun| begun.after).min();
        self.timeline.forget_before(oldest.unwrap_or(exchange.received));
        Ok(())
    }

    #[inline(always)]
    fn place(&self, sent: Local, end: Local, at_home: bool) -> Option<(Span, Margin)> {
        let timeline = &self.timeline;
        if !at_home {
            let span = timeline.place(sent, end)?;
            return Some((span, Margin::Causal(Widths::between(span, timeline.causal_bounds(sent, end)))));
        }
        let span = timeline.place_at_home(sent, end)?;
        let measured = (timeline.bounds(sent).zip(timeline.bounds(end.max(sent))))
            .map(|(start, end)| Bounds { earliest: start.earliest, latest: end.latest });
        Some((span, Margin::AtHome(Widths::between(span, measured))))
    }

    /// Emits the operations that no exchange will ever confirm. Without a time at which the stream was
    /// certainly over, an operation has no end, and its outcome becomes unknown.
    fn flush(&mut self, closed_at: Option<Time>, ops: &mut Vec<Timed>) {
        let sends = self.untimed.iter().map(|(_, finish)| finish.sent);
        let since_last = sends.filter(|&sent| self.last_exchange.is_none_or(|last| sent >= last.sent));
        let steps: BTreeSet<_> =
            since_last.map(|sent| sent.0.div_euclid(ORPHAN_STEP.as_nanos() as i64)).collect();
        self.summary.untimed_for += ORPHAN_STEP * steps.len() as u32;
        for (begun, finish) in std::mem::take(&mut self.untimed) {
            let sent = finish.sent.max(begun.after);
            match closed_at.and_then(|closed_at| self.timeline.place_orphan(sent, closed_at)) {
                Some(span) => {
                    self.summary.orphans += 1;
                    ops.push(Timed {
                        orphan: true,
                        ..self.timed(begun, span, finish.answer, finish.revisions)
                    });
                }
                None => ops.push(self.without_outcome(begun)),
            }
        }
        let overdue = std::mem::take(&mut self.overdue).into_values();
        for begun in std::mem::take(&mut self.in_flight).into_iter().flatten().chain(overdue) {
            ops.push(self.without_outcome(begun));
        }
    }

    fn without_outcome(&mut self, begun: Begun) -> Timed {
        self.summary.in_flight += 1;
        self.untimed(begun, Answer::Unknown)
    }

    fn untimed(&mut self, begun: Begun, answer: Answer) -> Timed {
        let span = Span { start: begun.floor, end: begun.floor, skew: Skew(0) };
        Timed { orphan: true, ..self.timed(begun, span, answer, None) }
    }

    #[inline(always)]
    fn timed(
        &mut self,
        begun: Begun,
        span: Span,
        answer: Answer,
        revisions: Option<Box<Revisions>>,
    ) -> Timed {
        self.summary.max_skew = self.summary.max_skew.max(span.skew);
        let Start { key, call, node, is_final, .. } = begun.start;
        let outcome = match answer {
            Answer::Ok(reply) => Outcome::Ok { end: span.end, reply },
            Answer::Failed => Outcome::Failed,
            Answer::Unknown => Outcome::Unknown,
        };
        let host = Some(self.summary.stream.host());
        let op = Op {
            id: begun.id,
            call,
            start: span.start,
            outcome,
            skew: span.skew,
            host,
            node: Some(node),
            revisions,
        };
        Timed { key, op, is_final, orphan: false, is_late: begun.is_overdue, margin: Margin::None }
    }

    fn begun(&self) -> impl Iterator<Item = &Begun> {
        self.in_flight
            .iter()
            .flatten()
            .chain(self.overdue.values())
            .chain(self.untimed.iter().map(|(begun, _)| begun))
    }
}
