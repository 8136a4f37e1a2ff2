//! The requests that a stall of the store kept from being sent.
//!
//! A driver has few workers, and sends little to a node that is silent. So the record has only a few slow operations for a
//! stall that would have delayed hundreds of an open-loop load (coordinated omission). The others are counted here.
//!
//! Reads and writes are taken apart, since a driver sends more of one while the other hangs. They are *stalled* at a
//! moment if calls that had been sent by then were still unanswered a whole limit later, and none that was sent in between
//! was answered in time. They are taken to have been due at the rate at which they were sent otherwise, so a backlog of the
//! tester's own adds nothing. Each share of the keys gives a few bits for each tick, and the shares merge exactly.
//!
//! If only one node or one shard stalls, the others go on answering. The drivers log those stalls, and slow refusals.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use history::{Interval, Time};
use results::event_log::ServiceEvent;
use serde::{Deserialize, Serialize};

use super::{CoverageQuestions, Latencies};

/// Fewer calls than this may be slow by chance, just as the tester stops sending.
const MIN_WAITING: usize = 3;
/// A time in which fewer requests than this were due may have had none by chance.
const MIN_DUE: f64 = 6.0;
const TICKS_A_PAGE: i64 = u64::BITS as i64;

/// The reads of a run, or its writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stalls {
    pages: BTreeMap<i64, Page>,
    /// The calls of the [fault-free](super::CoverageQuestions::fault_free) intervals.
    pub fault_free: Sent,
    /// The calls of the [timed](super::CoverageQuestions::timed) intervals.
    pub timed: Sent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// Those of the ticks in which their share had no prompt answer. Only they can have been sent in a stall.
    pub in_silence: u64,
    pub otherwise: u64,
}

/// One bit for each tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Page {
    /// A call that began then was answered within the limit, or was refused.
    prompt: u64,
    /// More than `index` calls that had begun by then had no answer a whole limit later.
    waiting: [u64; MIN_WAITING],
    /// One of those succeeded in the end.
    slow: u64,
}

impl Stalls {
    /// A tick is 34 ms.
    pub const TICK_BITS: u32 = 25;

    /// The ticks whose calls had their whole `limit` within the `interval`.
    pub fn ticks(interval: &Interval, limit: Duration) -> Range<i64> {
        let last = interval.until.0.saturating_sub_unsigned(limit.as_nanos() as u64);
        (interval.from.0 >> Stalls::TICK_BITS) + 1..last >> Stalls::TICK_BITS
    }

    /// When a `tick` begins.
    pub fn time(tick: i64) -> Time {
        Time(tick << Stalls::TICK_BITS)
    }

    pub fn note_prompt(&mut self, tick: i64) {
        self.pages.entry(page(tick)).or_default().prompt |= bit(tick);
    }

    /// Notes a call that had no answer a whole limit after each of these `ticks`.
    pub fn note_waiting(&mut self, ticks: Range<i64>, succeeded: bool) {
        for tick in ticks {
            let mut one = Page { slow: if succeeded { bit(tick) } else { 0 }, ..Page::default() };
            one.waiting[0] = bit(tick);
            self.pages.entry(page(tick)).or_default().add(one);
        }
    }

    pub(super) fn merge(&mut self, other: Stalls) {
        other.pages.into_iter().for_each(|(number, page)| self.pages.entry(number).or_default().add(page));
        for (own, more) in [(&mut self.fault_free, other.fault_free), (&mut self.timed, other.timed)] {
            own.in_silence += more.in_silence;
            own.otherwise += more.otherwise;
        }
    }

    /// The requests that stalls kept from being sent, in the fault-free intervals, in the timed ones, and in the fault-free
    /// ones again without those whose wait the tester's lags explain. `others` are the
    /// writes if these are the reads, and the reverse. A store may say that it is ready before it answers, so the time from a
    /// recovery to the first prompt answer is left to the limits on recovery, within `after_recoveries`.
    /// `logged` are the drivers' events about these calls.
    pub(crate) fn held_up(
        &self,
        others: &Stalls,
        logged: &[(Interval, &ServiceEvent)],
        questions: &CoverageQuestions,
        after_recoveries: &[Interval],
        limit: Duration,
        workers: usize,
    ) -> [Latencies; 3] {
        let CoverageQuestions { fault_free, timed, .. } = questions;
        let ticks = |intervals: &[Interval]| {
            Vec::from_iter(intervals.iter().map(|it| Stalls::ticks(it, limit))).into_iter().flatten()
        };
        let ahead = (limit.as_nanos() >> Stalls::TICK_BITS) as i64;
        let is_stalled = |&tick: &i64| {
            self.waiting(tick) > 0
                && self.waiting(tick) + others.waiting(tick) >= MIN_WAITING.min(workers)
                && !(tick..=tick + ahead).any(|tick| self.has(tick, |page| page.prompt))
        };
        let flowing = ticks(fault_free).filter(|tick| !is_stalled(tick)).count();
        let due_in_a_tick = self.fault_free.otherwise as f64 / flowing.max(1) as f64;
        let recovering =
            BTreeSet::from_iter(after_recoveries.iter().flat_map(|it| {
                Stalls::ticks(it, limit).take_while(|&tick| !self.has(tick, |page| page.prompt))
            }));
        let samples = [
            (fault_free, self.fault_free, false),
            (timed, self.timed, false),
            (fault_free, self.timed, true),
        ];
        samples.map(|(intervals, sent, forgives_lags)| {
            let counts = |tick: i64, until: Time| {
                !forgives_lags
                    || !questions.lags_explain(Interval { from: Stalls::time(tick + 1), until }, limit)
            };
            let stalled =
                Vec::from_iter(ticks(intervals).filter(is_stalled).filter(|tick| !recovering.contains(tick)));
            let stalls = stalled.chunk_by(|tick, next| tick + 1 == *next);
            let stalls = stalls.filter(|it| (it.len() as f64 + ahead as f64) * due_in_a_tick >= MIN_DUE);
            let stalled = stalls.clone().flat_map(|stall| {
                let answered = Stalls::time(stall[stall.len() - 1] + 1) + limit;
                stall.iter().filter(move |&&tick| counts(tick, answered))
            });
            let unsent =
                |ticks: usize| ((ticks as f64 * due_in_a_tick) as u64).saturating_sub(sent.in_silence);
            let over = unsent(stalled.clone().filter(|&&tick| self.has(tick, |page| page.slow)).count());
            let mut sum = Latencies { within: 0, over, unknown: unsent(stalled.clone().count()) - over };
            sum += of_events(
                logged,
                [intervals, after_recoveries],
                limit,
                &recovering,
                &stalls.flatten().copied().collect(),
                counts,
            );
            sum
        })
    }

    /// Up to [`MIN_WAITING`].
    fn waiting(&self, tick: i64) -> usize {
        (0..MIN_WAITING).take_while(|&index| self.has(tick, |page| page.waiting[index])).count()
    }

    fn has(&self, tick: i64, bits: impl Fn(&Page) -> u64) -> bool {
        self.pages.get(&page(tick)).is_some_and(|page| bits(page) & bit(tick) != 0)
    }
}

/// The slow requests that the drivers logged in the `intervals`, which are in order. Those that were due in the `counted` ticks
/// are not counted again. `counts` says whether a request does that was due in a tick and had to wait until a time.
fn of_events(
    logged: &[(Interval, &ServiceEvent)],
    [intervals, after_recoveries]: [&[Interval]; 2],
    limit: Duration,
    recovering: &BTreeSet<i64>,
    counted: &BTreeSet<i64>,
    counts: impl Fn(i64, Time) -> bool,
) -> Latencies {
    let around = |intervals: &[Interval], tick: i64| {
        let begun = intervals.partition_point(|it| Stalls::ticks(it, limit).start <= tick);
        Some(Stalls::ticks(intervals[..begun].last()?, limit)).filter(|ticks| ticks.contains(&tick))
    };
    let interval_at = |time: Time| {
        let tick = time.0 >> Stalls::TICK_BITS;
        around(intervals, tick).filter(|_| !recovering.contains(&tick))
    };
    let mut sum = Latencies::default();
    for (during, event) in logged {
        match event {
            ServiceEvent::RefusedSlowly { sent, .. } => {
                let within = sent.iter().filter(|(at, _)| interval_at(*at).is_some());
                sum.over += within.map(|(_, count)| u64::from(*count)).sum::<u64>();
            }
            // A stall that began in a fault or after a failure is left to the limits on recovery, for as long as those allow.
            ServiceEvent::Stalled { unsent, was_answered, follows_failure, .. } => {
                let own = interval_at(during.from).filter(|_| !follows_failure).unwrap_or_default();
                let is_overdue =
                    |tick| around(intervals, tick).is_some() && around(after_recoveries, tick).is_none();
                let ticks =
                    Stalls::ticks(during, limit).filter(|&tick| own.contains(&tick) || is_overdue(tick));
                let ticks = ticks.filter(|&tick| !counted.contains(&tick) && counts(tick, during.until));
                let late = (ticks.count() as u128) << Stalls::TICK_BITS;
                let due = late * u128::from(*unsent)
                    / during.until.since(during.from).saturating_sub(limit).as_nanos().max(1);
                *if *was_answered { &mut sum.over } else { &mut sum.unknown } += due as u64;
            }
            _ => {}
        }
    }
    sum
}

impl Page {
    fn add(&mut self, other: Page) {
        self.prompt |= other.prompt;
        self.slow |= other.slow;
        for mut carry in other.waiting {
            for own in &mut self.waiting {
                (*own, carry) = (*own | carry, *own & carry);
            }
        }
    }
}

fn page(tick: i64) -> i64 {
    tick.div_euclid(TICKS_A_PAGE)
}

fn bit(tick: i64) -> u64 {
    1 << tick.rem_euclid(TICKS_A_PAGE)
}
