//! When a clock that had run fast ran slow to pay back its lead, which stretches each of the store's timers.
//!
//! The nemesis waits out a steep slew before any limit begins. A gentle one can last for nine times as long as its fault,
//! and so through many recoveries. Their limits are by the slow clock instead.

use std::collections::BTreeMap;
use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::{Fault, SLEW_PERCENTS};

use crate::Facts;
use results::spans::{Spans, length, overlap};

const STEEPEST: u32 = SLEW_PERCENTS.0 as u32;
const GENTLE: u32 = SLEW_PERCENTS.1 as u32;

/// The beginning of each slew, for as long as its fault lasted. That is all of a steep one.
pub(super) fn slews_first_parts(facts: &Facts) -> impl Iterator<Item = Interval> {
    let faults = facts.journal.episodes.iter().flat_map(|episode| &episode.faults);
    faults.filter(|it| matches!(it.fault, Fault::ClockRate { percent: 1.., .. })).filter_map(|it| {
        let (begun, healed) = it.begun.zip(it.healed_at)?;
        Some(Interval { from: healed, until: healed + healed.since(begun) })
    })
}

/// When a request has [longer](plan::Objectives::by_a_slewing_clock) to meet the limit on latency.
pub(super) fn slewed_intervals(facts: &Facts) -> Spans {
    let gentle = Slews::of(facts).0.into_iter().filter(|(.., percent)| *percent <= GENTLE);
    gentle.map(|(during, ..)| during).collect()
}

/// By what percentage the slowest clock runs slow from this `time` on, and for how long some clock does.
pub fn slew_at(facts: &Facts, time: Time) -> (u32, Duration) {
    let unfinished = Slews::of(facts).0.into_iter().filter(|(during, ..)| during.until.0 > time.0);
    unfinished.fold((0, Duration::ZERO), |(steepest, longest), (during, _, percent)| {
        (steepest.max(percent), longest.max(during.until.since(time)))
    })
}

/// Each slew, with its node and its percentage.
pub(super) struct Slews(Vec<(Interval, NodeId, u32)>);

impl Slews {
    pub fn of(facts: &Facts) -> Slews {
        let (mut slews, mut latest) =
            (Vec::<(Interval, NodeId, u32)>::new(), BTreeMap::<NodeId, usize>::new());
        for injection in facts.journal.episodes.iter().flat_map(|episode| &episode.faults) {
            let Fault::ClockRate { percent: percent @ 1.., nodes } = &injection.fault else { continue };
            let Some((begun, healed)) = injection.begun.zip(injection.healed_at) else { continue };
            let fast = percent.unsigned_abs();
            let slow = if fast > STEEPEST { GENTLE } else { fast };
            for &node in nodes {
                let mut lead = healed.since(begun).saturating_mul(fast) / 100;
                // The fault interrupts any slew that is under way, and adds to its lead.
                if let Some((earlier, _, rate)) =
                    latest.insert(node, slews.len()).map(|index| &mut slews[index])
                {
                    lead += earlier.until.since(begun) * *rate / 100;
                    earlier.until = Time(earlier.until.0.min(begun.0));
                }
                slews.push((
                    Interval { from: healed, until: healed + lead.saturating_mul(100) / slow },
                    node,
                    slow,
                ));
            }
        }
        Slews(slews)
    }

    /// The most time that one node's clock lost to gentle slews within `interval`.
    pub fn lost_within(&self, interval: Interval) -> Duration {
        let mut lost = BTreeMap::<NodeId, Duration>::new();
        for &(during, node, percent) in self.0.iter().filter(|(.., percent)| *percent <= GENTLE) {
            if let Some(part) = overlap(during, interval) {
                *lost.entry(node).or_default() += length(part) * percent / 100;
            }
        }
        lost.into_values().max().unwrap_or_default()
    }
}
