//! Sets of intervals of a run's timeline.

use std::time::Duration;

use history::{Interval, Time};

/// Sorted intervals that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans(Vec<Interval>);

impl Spans {
    /// The whole spans that have some time in common with `interval`.
    pub fn touching(&self, interval: Interval) -> &[Interval] {
        let first = self.0.partition_point(|span| span.until.0 < interval.from.0);
        let count = self.0[first..].partition_point(|span| span.from.0 <= interval.until.0);
        &self.0[first..first + count]
    }

    /// The parts that lie within `interval`.
    pub fn within(&self, interval: Interval) -> impl Iterator<Item = Interval> {
        self.touching(interval).iter().filter_map(move |&span| overlap(span, interval))
    }

    pub fn length_within(&self, interval: Interval) -> Duration {
        self.within(interval).map(length).sum()
    }

    /// From the first span's beginning to the last one's end.
    pub fn hull(&self) -> Option<Interval> {
        Some(Interval { from: self.0.first()?.from, until: self.0.last()?.until })
    }

    pub fn contains(&self, time: Time) -> bool {
        !self.touching(Interval { from: time, until: time }).is_empty()
    }

    /// The gaps between the spans, each without its first `grace`.
    pub fn gaps_after(&self, grace: Duration) -> Spans {
        let begins = [Time(i64::MIN)].into_iter().chain(self.0.iter().map(|span| span.until + grace));
        let ends = self.0.iter().map(|span| span.from).chain([Time(i64::MAX)]);
        begins.zip(ends).map(|(from, until)| Interval { from, until }).collect()
    }
}

impl FromIterator<Interval> for Spans {
    fn from_iter<I: IntoIterator<Item = Interval>>(intervals: I) -> Spans {
        let mut spans = Vec::from_iter(intervals.into_iter().filter(|it| it.from.0 <= it.until.0));
        spans.sort_by_key(|span| span.from.0);
        spans.dedup_by(|next, last| {
            let joins = next.from.0 <= last.until.0;
            if joins {
                last.until = later(last.until, next.until);
            }
            joins
        });
        Spans(spans)
    }
}

/// Costs little if the intervals come near the end of the spans, however many those are.
impl Extend<Interval> for Spans {
    fn extend<I: IntoIterator<Item = Interval>>(&mut self, intervals: I) {
        let new = Spans::from_iter(intervals);
        let Some(earliest) = new.0.first() else { return };
        let untouched = self.0.partition_point(|span| span.until.0 < earliest.from.0);
        let joined = Spans::from_iter(self.0.drain(untouched..).chain(new.0));
        self.0.extend(joined.0);
    }
}

impl From<Spans> for Vec<Interval> {
    fn from(spans: Spans) -> Vec<Interval> {
        spans.0
    }
}

pub fn overlap(one: Interval, other: Interval) -> Option<Interval> {
    let (from, until) = (later(one.from, other.from), earlier(one.until, other.until));
    (from.0 <= until.0).then_some(Interval { from, until })
}

pub fn length(interval: Interval) -> Duration {
    interval.until.since(interval.from)
}

pub fn earlier(one: Time, other: Time) -> Time {
    Time(one.0.min(other.0))
}

pub fn later(one: Time, other: Time) -> Time {
    Time(one.0.max(other.0))
}
