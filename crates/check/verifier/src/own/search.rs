//! Whether a witness has a legal order, with any help from the operations that it leaves out.
//!
//! Each of those is a *helper*: it may take effect at any time after its start, with any reply, or never. The search visits
//! every configuration that can be reached, those with the fewest helpers first. It takes four shortcuts:
//!
//! - A read whose reply fits is placed at once. It changes nothing, so it can be moved there in any legal order.
//! - Of operations with equal calls and replies, the one that ends first goes first. They can trade places in any order.
//! - Of helpers with equal calls, the one that began first is used first. It is available whenever the others are.
//! - A configuration is skipped if a known one differs only in having used some of its helpers and no others.

use std::collections::VecDeque;

use fixedbitset::FixedBitSet;
use history::own::Datum;
use history::{Moment, TimeLimit};
use rustc_hash::FxHashMap;

use super::steps::{Known, State, Steps};
use crate::{MEMORY, Rejection};

/// The work of trying one step, where comparing two configurations is 1.
pub const STEP_WORK: u64 = 8;
const CONFIGURATION_WORK: u64 = 8 * STEP_WORK;

pub struct Shown<'a> {
    pub call: Known,
    pub reply: &'a Datum,
    pub earliest: Moment,
    pub latest: Moment,
}

/// The helpers that make one call, by their sorted starts.
pub struct Helpers {
    pub call: Known,
    pub starts: Vec<Moment>,
}

pub struct Search<'a> {
    /// Sorted by `latest`.
    pub shown: &'a [Shown<'a>],
    pub helpers: &'a [Helpers],
    /// Whether a helper may take effect more than once, so long as no more take effect than have begun. That allows all
    /// that is really possible, and more, in fewer configurations.
    pub is_relaxed: bool,
    pub max_work: u64,
    pub deadline: TimeLimit,
}

#[derive(Clone)]
struct Configuration {
    placed: FixedBitSet,
    state: State,
    /// The place in `helpers` of each one that was used, sorted. In a relaxed search they are all 0.
    used: Vec<u32>,
}

impl Search<'_> {
    /// `None` if that takes more than `max_work`.
    pub fn is_legal(&self, steps: &mut Steps) -> Result<Option<bool>, Rejection> {
        let placed = FixedBitSet::with_capacity(self.shown.len());
        let mut pending = VecDeque::from([Configuration { placed, state: Steps::INITIAL, used: Vec::new() }]);
        let mut visited: FxHashMap<(FixedBitSet, State), Vec<Vec<u32>>> = FxHashMap::default();
        let (mut work, mut bytes) = (0, 0);
        let size =
            |it: &Configuration| 2 * size_of::<Configuration>() + self.shown.len() / 8 + 4 * it.used.len();
        while let Some(mut now) = pending.pop_front() {
            let is_late = self.deadline.is_reached();
            if is_late || bytes + pending.len() * size(&now) + steps.bytes > MEMORY {
                return Err(Rejection::TooHard);
            }
            if work > self.max_work {
                return Ok(None);
            }
            let Some(limit) = self.place_reads(&mut now, steps)? else { return Ok(Some(true)) };
            let rivals = visited.entry((now.placed.clone(), now.state)).or_default();
            work += rivals.len() as u64;
            if rivals.iter().any(|rival| is_within(rival, &now.used)) {
                continue;
            }
            rivals.push(now.used.clone());
            (work, bytes) = (work + CONFIGURATION_WORK, bytes + size(&now));

            for index in now.placed.zeroes() {
                let op = &self.shown[index];
                if op.earliest > limit
                    || op.call.prepared.is_read
                    || self.has_more_urgent_twin(&now, index, limit)
                {
                    continue;
                }
                work += STEP_WORK;
                for (state, _) in
                    steps.outcomes(now.state, &op.call)?.iter().filter(|(_, reply)| reply == op.reply)
                {
                    let mut next = Configuration { state: *state, ..now.clone() };
                    next.placed.insert(index);
                    pending.push_front(next);
                }
            }
            let begun = |helpers: &Helpers| helpers.starts.partition_point(|&start| start <= limit);
            let has_any_left = now.used.len() < self.helpers.iter().map(begun).sum();
            for (helpers, place) in self.helpers.iter().zip(0..).filter(|_| has_any_left) {
                let spent = now.used.iter().filter(|&&used| used == place && !self.is_relaxed).count();
                if spent == begun(helpers) {
                    continue;
                }
                work += STEP_WORK;
                for (state, _) in steps.outcomes(now.state, &helpers.call)?.iter() {
                    let mut next = Configuration { state: *state, ..now.clone() };
                    next.used.push(if self.is_relaxed { 0 } else { place });
                    next.used.sort_unstable();
                    pending.push_back(next);
                }
            }
        }
        Ok(Some(false))
    }

    /// Returns the earliest end of what is still not placed, since nothing that begins later can be placed yet. `None` if
    /// everything is placed.
    fn place_reads(&self, now: &mut Configuration, steps: &mut Steps) -> Result<Option<Moment>, Rejection> {
        loop {
            let Some(first) = now.placed.zeroes().next() else { return Ok(None) };
            let limit = self.shown[first].latest;
            for (index, op) in self.shown.iter().enumerate().skip(first) {
                let is_due = op.call.prepared.is_read && op.earliest <= limit && !now.placed[index];
                if is_due && steps.outcomes(now.state, &op.call)?.iter().any(|(_, reply)| reply == op.reply) {
                    now.placed.insert(index);
                }
            }
            if !now.placed[first] {
                return Ok(Some(limit));
            }
        }
    }

    fn has_more_urgent_twin(&self, now: &Configuration, index: usize, limit: Moment) -> bool {
        let op = &self.shown[index];
        let mut earlier =
            now.placed.zeroes().take_while(|&other| other < index).map(|other| &self.shown[other]);
        earlier.any(|twin| {
            twin.call.number == op.call.number && twin.reply == op.reply && twin.earliest <= limit
        })
    }
}

/// Whether one sorted list is a sub-multiset of another.
fn is_within(part: &[u32], whole: &[u32]) -> bool {
    let mut rest = whole.iter();
    part.iter().all(|item| rest.any(|other| other == item))
}
