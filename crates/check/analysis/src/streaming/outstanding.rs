//! When a request to the store was outstanding. A fault counts only if one overlapped it.
//!
//! The faults' windows are known only at the end of the run, so this keeps a bit for each millisecond. The
//! record has an end only for an `ok` operation. A failed one counts at its start alone, and an unknown one
//! until its timeout. That may overstate it, so the nemesis also checks each fault against the drivers' exact times.

use std::time::Duration;

use history::{Interval, Op, Outcome, Time};
use rustc_hash::FxHashMap;

const TICK_NS: i64 = 1_000_000;
/// An operation counts for no longer than this, which bounds the work that it costs.
const MAX_SPAN: Duration = Duration::from_secs(60);

pub(crate) struct Outstanding {
    timeout: Duration,
    /// 64 ticks in each.
    words: FxHashMap<i64, u64>,
    /// The last word that was used, by its number. Consecutive operations mostly share one.
    cached: (i64, u64),
    /// The first and the last tick that were noted. A window may be far longer than the record.
    span: (i64, i64),
}

impl Outstanding {
    pub fn new(timeout: Duration) -> Outstanding {
        Outstanding { timeout, words: FxHashMap::default(), cached: (0, 0), span: (i64::MAX, i64::MIN) }
    }

    #[inline]
    pub fn note(&mut self, op: &Op) {
        let span = match op.outcome {
            Outcome::Ok { end, .. } => end.since(op.start),
            Outcome::Unknown => self.timeout,
            Outcome::Failed => Duration::ZERO,
        };
        let (first, last) = (tick(op.start), tick(op.start + span.min(MAX_SPAN)));
        self.span = (self.span.0.min(first), self.span.1.max(last));
        for (number, mask) in masks(first, last) {
            if number != self.cached.0 {
                self.words.insert(self.cached.0, self.cached.1);
                self.cached = (number, self.words.get(&number).copied().unwrap_or_default());
            }
            self.cached.1 |= mask;
        }
    }

    /// Counts only the ticks that lie wholly inside `window`.
    pub fn during(&self, window: Interval) -> bool {
        let word = |number| match self.cached {
            (cached, word) if cached == number => word,
            _ => self.words.get(&number).copied().unwrap_or_default(),
        };
        let (first, last) = self.span;
        masks(first.max(tick(window.from) + 1), last.min(tick(window.until) - 1))
            .any(|(number, mask)| word(number) & mask != 0)
    }
}

fn tick(time: Time) -> i64 {
    time.0.div_euclid(TICK_NS)
}

/// The words that hold the ticks `first..=last`, each with the bits of those ticks.
fn masks(first: i64, last: i64) -> impl Iterator<Item = (i64, u64)> {
    (first >> 6..(last >> 6) + 1).map(move |number| {
        let (low, high) = ((first - (number << 6)).max(0), (last - (number << 6)).min(63));
        (number, (u64::MAX << low) & (u64::MAX >> (63 - high)))
    })
}

#[cfg(test)]
mod tests {
    use history::{Call, OpId, Reply, Skew};

    use super::*;

    fn ms(millis: i64) -> Time {
        Time(millis * TICK_NS)
    }

    /// Whether an operation that starts at `start` ms, with a timeout of 500 ms, overlaps 1000..1200 ms.
    fn overlaps(start: i64, outcome: Outcome) -> bool {
        let (id, call) = (OpId { worker: 0, seq: 0 }, Call::Delete);
        let mut outstanding = Outstanding::new(Duration::from_millis(500));
        for (start, outcome) in [(start, outcome), (-5000, Outcome::Failed)] {
            let op = Op {
                id,
                call: call.clone(),
                start: ms(start),
                outcome,
                skew: Skew(0),
                host: None,
                node: None,
                revisions: None,
            };
            outstanding.note(&op);
        }
        outstanding.during(Interval { from: ms(1000), until: ms(1200) })
    }

    #[test]
    fn an_ok_operation_overlaps_a_window_only_between_its_start_and_its_end() {
        for start in 700..1300 {
            for end in [start, start + 1, start + 63, start + 64, start + 400] {
                let ok = Outcome::Ok { end: ms(end), reply: Reply::Done };
                assert_eq!(overlaps(start, ok), start < 1200 && end > 1000, "{start}..{end}");
            }
        }
    }

    #[test]
    fn a_failed_operation_counts_at_its_start_and_an_unknown_one_until_its_timeout() {
        assert!(!overlaps(999, Outcome::Failed) && overlaps(1001, Outcome::Failed));
        assert!(!overlaps(499, Outcome::Unknown) && overlaps(501, Outcome::Unknown));
    }

    #[test]
    fn nothing_overlaps_a_window_that_the_skew_bound_has_emptied() {
        assert!(
            (-70..70)
                .all(|first| (first - 70..first).all(|last| masks(first, last).all(|(_, mask)| mask == 0)))
        );
    }
}
