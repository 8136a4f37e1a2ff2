//! The parts of groups that have had no success since a call that is not retried hung for half of the store's limit.
//!
//! Such a call may only be lost, so it can't [keep its part waiting](super::unserved) for a whole limit. But the part's
//! only clients may all be held by such calls until `workload.timeout`, and only their next calls show whether the store
//! serves. So these parts are reported apart, and delay the next fault without using up the store's limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use adapters::Key;
use tokio::time::Instant;

use super::Part;
use crate::unserved::OVERDUE_DIVISOR;

/// The reads of one part, or its writes that are not retried.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Scope {
    pub group: u64,
    pub part: Part,
    pub observes: bool,
}

pub(super) struct HungParts {
    /// `store.ready.heal`.
    limit: Duration,
    /// The calls in flight, and when each was issued, but for those whose part has served a later one.
    unanswered: BTreeSet<(Scope, Instant)>,
    hung: BTreeMap<Scope, Hang>,
}

struct Hang {
    since: Instant,
    /// The part is forgotten then if it has no call in flight, since the load may never send it another.
    expires: Instant,
}

impl HungParts {
    pub fn new(limit: Duration) -> HungParts {
        HungParts { limit, unanswered: BTreeSet::new(), hung: BTreeMap::new() }
    }

    pub fn issued(&mut self, scope: Scope, now: Instant) {
        self.unanswered.insert((scope, now));
    }

    /// A call that was `issued` then has ended.
    pub fn ended(&mut self, scope: Scope, issued: Instant, is_ok: bool, now: Instant) {
        self.unanswered.remove(&(scope, issued));
        if is_ok {
            self.hung.remove(&scope);
            while let Some(&earlier) = self.unanswered.range(..(scope, issued)).next_back()
                && earlier.0 == scope
            {
                self.unanswered.remove(&earlier);
            }
        } else if let Some(hang) = self.hung.get_mut(&scope) {
            hang.expires = now + self.limit / OVERDUE_DIVISOR;
        }
    }

    /// The driver did not run for this long, so it could not have sent another call.
    pub fn note_stall(&mut self, stall: Duration) {
        self.hung.values_mut().for_each(|hang| hang.expires += stall);
    }

    /// The group that has hung for longest, and since when.
    pub fn oldest(&mut self, now: Instant) -> Option<(Key, Instant)> {
        for &(scope, since) in self.unanswered.iter().filter(|(_, issued)| now - *issued > self.limit / 2) {
            self.hung.entry(scope).or_insert(Hang { since, expires: now });
        }
        self.hung.retain(|&scope, hang| {
            now < hang.expires
                || self.unanswered.range((scope, hang.since)..).next().is_some_and(|call| call.0 == scope)
        });
        self.hung.iter().map(|(scope, hang)| (Key(scope.group), hang.since)).min_by_key(|&(_, since)| since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const LIMIT: Duration = Duration::from_secs(8);
    const COMMITS: Scope = Scope { group: 7, part: 1, observes: false };

    /// The first and the last ms, of 30 s, in which a part is reported. Each of three clients sends so many `calls`, a
    /// second apart, that hang for a `timeout` of so many ms. The next succeeds if the part `is_served`.
    fn reported(calls: u32, timeout: u32, is_served: bool) -> Option<(u32, u32)> {
        let (mut parts, start, period) = (HungParts::new(LIMIT), Instant::now(), timeout + 1000);
        let is_reported = |&tick: &u32| {
            let (now, nth, offset) = (start + MS * tick, tick / period, tick % period);
            if nth < calls && offset < 3 {
                parts.issued(COMMITS, now);
            } else if nth < calls && (timeout..timeout + 3).contains(&offset) {
                parts.ended(COMMITS, now - MS * timeout, false, now);
            } else if nth == calls && offset == 0 && is_served {
                parts.issued(COMMITS, now);
                parts.ended(COMMITS, now, true, now);
            }
            parts.oldest(now).inspect(|&oldest| assert_eq!(oldest, (Key(7), start))).is_some()
        };
        let ticks = Vec::from_iter((0..30_000).filter(is_reported));
        Some((*ticks.first()?, *ticks.last()?))
    }

    #[test]
    fn a_part_is_reported_while_its_calls_keep_hanging_for_over_half_a_limit_each() {
        let reports = [5000, 7000, 20_000].map(|timeout| reported(100, timeout, false));
        assert_eq!(reports, [Some((4001, 29_999)); 3]);
        assert_eq!(reported(100, 3000, false), None);
    }

    #[test]
    fn a_part_whose_calls_were_lost_is_reported_until_the_next_succeeds_or_none_follows() {
        assert_eq!(reported(1, 7000, true), Some((4001, 7999)));
        assert_eq!(reported(1, 7000, false), Some((4001, 9001)));
    }

    #[test]
    fn a_lost_call_is_forgotten_only_once_its_own_part_has_served_a_later_one() {
        let (mut parts, start) = (HungParts::new(LIMIT), Instant::now());
        parts.issued(COMMITS, start);
        for other in [Scope { observes: true, ..COMMITS }, Scope { part: 2, ..COMMITS }] {
            parts.ended(other, start + MS, true, start + MS);
        }
        assert_eq!(parts.oldest(start + LIMIT), Some((Key(7), start)));
        parts.ended(COMMITS, start + LIMIT, true, start + LIMIT);
        assert_eq!(parts.oldest(start + LIMIT), None);
    }
}
