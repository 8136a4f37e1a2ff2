//! Maps one clock's readings to the run's timeline.
//!
//! Between two exchanges the offset is taken to lie anywhere that *either* allows, plus drift. The
//! intersection would be tighter, but is wrong as soon as a clock drifts faster than the limit, and
//! undetectably wrong while the excess is less than a round trip. The union is right for a steady drift of
//! any size. Where the two exchanges show that the limit was broken, even that is dropped, and only their
//! causal bounds are kept.

use std::collections::VecDeque;

use history::{Skew, Time};
use serde::{Deserialize, Serialize};

use crate::drift::DriftMonitor;
use crate::exchange::{drift_over, shift};
use crate::{Bounds, Exchange, Local, Stall};

/// The exchanges of one clock. The bounds that it gives for a reading never change afterwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    segments: VecDeque<Segment>,
    last: Option<Exchange>,
    drift: DriftMonitor,
}

/// An operation's interval on the run's timeline. Both ends are within `skew` of the truth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub start: Time,
    pub end: Time,
    pub skew: Skew,
}

/// An exchange that no pair of monotonic clocks could have produced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a clock ran backwards: {next:?} can't follow {last:?}")]
pub struct Backwards {
    last: Option<Exchange>,
    next: Exchange,
}

/// The readings from one exchange's reply to the next one's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Segment {
    from: Local,
    /// When the closing exchange was sent. Its stamp bounds only the readings up to here.
    asked: Local,
    to: Local,
    causal: Bounds,
    /// `None` if the two exchanges contradict the drift limit.
    offset: Option<(i64, i64)>,
}

impl Timeline {
    /// Adds the next exchange, which must have been sent after the last was received.
    pub fn push(&mut self, next: Exchange) -> Result<(), Backwards> {
        let follows = |last: Exchange| last.received <= next.sent && last.stamp.0 <= next.stamp.0;
        if next.received < next.sent || !self.last.is_none_or(follows) {
            return Err(Backwards { last: self.last, next });
        }
        self.drift.observe(next);
        if let Some(last) = self.last.replace(next) {
            self.segments.push_back(Segment::between(last, next));
        }
        Ok(())
    }

    /// Bounds on a reading. `None` until a later exchange has confirmed them, and for a reading from before
    /// the first exchange.
    #[inline(always)]
    pub fn bounds(&self, at: Local) -> Option<Bounds> {
        self.segments_around(at).map(|(segment, closing)| segment.bounds(at, closing))
    }

    /// Bounds on an operation that hold whatever the clocks did, unless one ran backwards.
    #[inline(always)]
    pub fn causal_bounds(&self, start: Local, end: Local) -> Option<Bounds> {
        let ((first, _), (_, last)) = (self.segments_around(start)?, self.segments_around(end.max(start))?);
        Some(Bounds { earliest: first.causal.earliest, latest: last.causal.latest })
    }

    /// The segment of a reading, and the one whose last exchange was sent after it.
    #[inline(always)]
    fn segments_around(&self, at: Local) -> Option<(&Segment, &Segment)> {
        match self.segments.back() {
            // Nearly every reading is placed as soon as its segment is closed.
            Some(last) if last.from <= at && at < last.asked => Some((last, last)),
            _ => self.search_for_segments(at),
        }
    }

    fn search_for_segments(&self, at: Local) -> Option<(&Segment, &Segment)> {
        let index = self.segment_of(at)?;
        let segment = &self.segments[index];
        let closing = if at <= segment.asked { segment } else { self.segments.get(index + 1)? };
        Some((segment, closing))
    }

    /// Places an operation, once [`bounds`](Self::bounds) has an answer for both its ends. Widened by
    /// its skew, the span reaches exactly from the earliest start to the latest end.
    #[inline(always)]
    pub fn place(&self, start: Local, end: Local) -> Option<Span> {
        let (mut start, mut end) = (self.bounds(start)?, self.bounds(end.max(start))?);
        start.latest.0 = start.latest.0.min(end.latest.0).max(start.earliest.0);
        end.earliest.0 = end.earliest.0.max(start.earliest.0).min(end.latest.0);
        let skew = start.skew().max(end.skew());
        let start = start.earliest.0.saturating_add_unsigned(skew.0);
        let end = end.latest.0.saturating_sub_unsigned(skew.0).max(start);
        Some(Span { start: Time(start), end: Time(end), skew })
    }

    /// Places an operation that is only ever compared with others of this clock, or across a causal
    /// barrier. Then any mapping that keeps readings in their order is exact, and the skew is 0. This
    /// one runs straight from stamp to stamp, so that a stamp is such a barrier.
    pub fn place_at_home(&self, start: Local, end: Local) -> Option<Span> {
        let map = |at| Some(self.segments[self.segment_of(at)?].interpolate(at));
        Some(Span { start: map(start)?, end: map(end.max(start))?, skew: Skew(0) })
    }

    /// A time that certainly is not after the reading, by causality alone: no reading from `at` on
    /// will ever be placed before it. `None` before the first exchange.
    pub fn floor(&self, at: Local) -> Option<Time> {
        let last = self.last?;
        if last.received <= at {
            return Some(last.stamp);
        }
        Some(self.segments[self.segment_of(at)?].causal.earliest)
    }

    /// Places one of a dead driver's last operations, which no exchange will ever confirm. It is widened from
    /// its [`floor`](Self::floor) to a time known to be after the driver's last record.
    pub fn place_orphan(&self, start: Local, closed_at: Time) -> Option<Span> {
        let start = self.floor(start)?;
        Some(Span { start, end: Time(closed_at.0.max(start.0)), skew: Skew(0) })
    }

    /// Frees what is needed only for readings before `at`.
    pub fn forget_before(&mut self, at: Local) {
        let done = self.segments.partition_point(|segment| segment.to <= at);
        self.segments.drain(..done);
    }

    /// How many exchanges broke the drift limit.
    pub fn contradictions(&self) -> u64 {
        self.drift.contradictions
    }

    /// When the run's timeline fell behind this clock by more than the drift limit allows.
    pub fn stalls(&self) -> &[Stall] {
        &self.drift.stalls
    }

    fn segment_of(&self, at: Local) -> Option<usize> {
        let index = self.segments.partition_point(|segment| segment.to <= at);
        (self.segments.get(index)?.from <= at).then_some(index)
    }
}

/// No reading between the first two of three consecutive exchanges has a wider skew bound than this.
pub fn widest_skew([first, second, third]: [Exchange; 3]) -> Skew {
    let causal = Bounds { earliest: first.stamp, latest: third.stamp }.skew();
    let offsets = Segment::between(first, second).offset.zip(Segment::between(second, third).offset);
    offsets.map_or(causal, |(before, after)| {
        causal
            .min(Bounds { earliest: Time(before.0.min(after.0)), latest: Time(before.1.max(after.1)) }.skew())
    })
}

impl Segment {
    fn between(first: Exchange, second: Exchange) -> Segment {
        let drift = drift_over(first.sent, second.received);
        let (before, after) = (first.offset(), second.offset());
        let union =
            (before.0.min(after.0).saturating_sub(drift), before.1.max(after.1).saturating_add(drift));
        Segment {
            from: first.received,
            asked: second.sent,
            to: second.received,
            causal: Bounds { earliest: first.stamp, latest: second.stamp },
            offset: first.agrees_with(&second).then_some(union),
        }
    }

    /// Bounds on a reading in this segment. One taken during an exchange may lie on either side of its stamp,
    /// and so in the next segment. `closing` is then that next segment, and otherwise this one.
    #[inline(always)]
    fn bounds(&self, at: Local, closing: &Segment) -> Bounds {
        let causal = Bounds { earliest: self.causal.earliest, latest: closing.causal.latest };
        let Some((before, after)) = self.offset.zip(closing.offset) else { return causal };
        let (least, most) = (before.0.min(after.0), before.1.max(after.1));
        let within = |time: Time| Time(time.0.max(causal.earliest.0).min(causal.latest.0));
        Bounds { earliest: within(shift(at, least)), latest: within(shift(at, most)) }
    }

    fn interpolate(&self, at: Local) -> Time {
        let Bounds { earliest, latest } = self.causal;
        let since_start = |reading: Local| u128::from(reading.0.abs_diff(self.from.0));
        let gained = u128::from(latest.0.abs_diff(earliest.0)) * since_start(at) / since_start(self.to);
        Time(earliest.0.saturating_add_unsigned(gained as u64))
    }
}
