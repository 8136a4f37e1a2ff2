//! How operations ended, by kind and by node, over time.
//!
//! The intervals that matter are known only at the end of a run, so the counts are kept for each 34 ms. A night
//! on 15 nodes takes 20 MB.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use history::{Interval, NodeId, Op, Outcome, Reply, Skew, Time};
use rustc_hash::FxHashMap;
use verdict::{Attempts, Coverage, CoverageQuestions};

use crate::streaming::nanos;

pub(crate) const TICK_BITS: u32 = 25;
pub(crate) const TICKS_A_PAGE: i64 = 256;

#[derive(Default)]
pub(crate) struct Outcomes {
    pages: FxHashMap<i64, Page>,
    /// The name of each kind of operation, in order of appearance.
    names: Vec<&'static str>,
    /// Whether the run may have no operations but those on home keys.
    all_keys_are_home_keys: bool,
    swaps: u64,
    refusals: u64,
    values_shown: u64,
    without_revision: u64,
}

#[derive(Default)]
struct Page {
    /// By kind and tick: how many began, and how many of those succeeded.
    kinds: Vec<[[u16; 2]; TICKS_A_PAGE as usize]>,
    /// By node and tick: the least number of ticks that an operation lasted, or else [`NOT_ANSWERED`].
    nodes: Vec<[u8; TICKS_A_PAGE as usize]>,
}

/// No operation succeeded, or none did that could lie within a stop.
const NOT_ANSWERED: u8 = u8::MAX;

impl Outcomes {
    pub fn new(all_keys_are_home_keys: bool) -> Outcomes {
        Outcomes { all_keys_are_home_keys, ..Outcomes::default() }
    }

    #[inline]
    pub fn note(&mut self, op: &Op) {
        let tick = nanos(op.earliest()) >> TICK_BITS;
        let (at, kind) = (tick.rem_euclid(TICKS_A_PAGE) as usize, self.kind_of(op.call.kind()));
        let page = self.pages.entry(tick.div_euclid(TICKS_A_PAGE)).or_default();
        if page.kinds.len() <= kind {
            page.kinds.resize(kind + 1, [[0; 2]; _]);
        }
        let [total, ok] = &mut page.kinds[kind][at];
        if *total < u16::MAX {
            (*total, *ok) = (*total + 1, *ok + u16::from(op.is_ok()));
        }
        match op.outcome {
            Outcome::Ok { reply: Reply::Swapped, .. } => self.swaps += 1,
            Outcome::Ok { reply: Reply::Refused(_), .. } => self.refusals += 1,
            _ => {}
        }
        if op.shows_a_value() {
            self.values_shown += 1;
            self.without_revision += u64::from(op.revisions.is_none());
        }
        let Some(node) = op.node.filter(|_| !op.call.is_buffered()).map(|node| usize::from(node.0)) else {
            return;
        };
        if page.nodes.len() <= node {
            page.nodes.resize(node + 1, [NOT_ANSWERED; _]);
        }
        let lasted = match op.is_ok() {
            // A home key's times are in order but may be off the timeline, so only other keys can show that a stopped
            // node answered.
            true if op.skew == Skew(0) && !self.all_keys_are_home_keys => NOT_ANSWERED,
            true => ((nanos(op.latest()) >> TICK_BITS) - tick).clamp(0, NOT_ANSWERED.into()) as u8,
            false => NOT_ANSWERED,
        };
        page.nodes[node][at] = page.nodes[node][at].min(lasted);
    }

    /// Comparing addresses nearly always finds the name, and is quicker than comparing text.
    #[inline]
    fn kind_of(&mut self, name: &'static str) -> usize {
        let same_address = self.names.iter().position(|&known| std::ptr::eq(known, name));
        same_address.or_else(|| self.names.iter().position(|&known| known == name)).unwrap_or_else(|| {
            self.names.push(name);
            self.names.len() - 1
        })
    }

    pub fn conclude(&self, questions: &CoverageQuestions) -> Coverage {
        let stops = questions.stops.iter().enumerate();
        Coverage {
            fault_free: self.attempts(&questions.fault_free),
            answered_stops: stops.filter(|(_, stop)| self.has_answered(stop)).map(|(at, _)| at).collect(),
            swaps: self.swaps,
            refusals: self.refusals,
            values_shown: self.values_shown,
            without_revision: self.without_revision,
            ..Coverage::default()
        }
    }

    fn attempts(&self, intervals: &[Interval]) -> BTreeMap<String, Attempts> {
        let mut kinds = vec![Attempts::default(); self.names.len()];
        for (_, page, at) in intervals.iter().flat_map(|&interval| self.ticks(inside(interval))) {
            for (sum, [total, ok]) in kinds.iter_mut().zip(page.kinds.iter().map(|ticks| ticks[at])) {
                *sum += Attempts { total: total.into(), ok: ok.into() };
            }
        }
        self.names.iter().map(|&name| name.to_owned()).zip(kinds).collect()
    }

    fn has_answered(&self, &(node, interval): &(NodeId, Interval)) -> bool {
        let inside = inside(interval);
        self.ticks(inside.clone()).any(|(tick, page, at)| {
            let lasted = page.nodes.get(usize::from(node.0)).map_or(NOT_ANSWERED, |ticks| ticks[at]);
            lasted < NOT_ANSWERED && tick + i64::from(lasted) < inside.end
        })
    }

    /// Each tick, in no order, with its page and its index in that page.
    fn ticks(&self, ticks: Range<i64>) -> impl Iterator<Item = (i64, &Page, usize)> {
        // The `ticks` may be far more than the record's.
        self.pages.iter().flat_map(move |(number, page)| {
            let first = number * TICKS_A_PAGE;
            let own = ticks.start.max(first)..ticks.end.min(first + TICKS_A_PAGE);
            own.map(move |tick| (tick, page, (tick - first) as usize))
        })
    }
}

/// The ticks that lie wholly inside `interval`.
pub(crate) fn inside(Interval { from: Time(from), until: Time(until) }: Interval) -> Range<i64> {
    (from >> TICK_BITS) + 1..until >> TICK_BITS
}
