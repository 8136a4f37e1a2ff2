//! The parts of groups that have had no success since a call that is not retried hung for half of the store's limit.
//!
//! Such a call may only be lost, so it can't [keep its part waiting](super::unserved) for a whole limit. But the part's
//! only clients may all be held by such calls until `workload.timeout`, and only their next calls show whether the store
//! serves. So these parts are reported apart, and delay the next fault without using up the store's limit.
//!
//! The next call may be long in coming: a [lane](crate::lanes) that hangs gets only probes, which are further apart the
//! longer the timeout is, and each goes to any one part. So a hang lasts while such a call waits or is in flight.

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

impl Scope {
    /// Whether both are reads, or both writes, of one group.
    fn is_sibling_of(self, other: Scope) -> bool {
        (self.group, self.observes) == (other.group, other.observes)
    }
}

pub(super) struct HungParts {
    /// `store.ready.heal`.
    limit: Duration,
    /// Whether `workload.timeout` is at least half of the limit. Otherwise a call hangs that long only if the tester stalls.
    has_long_timeout: bool,
    /// The calls in flight, and when each was issued, but for those whose part has served a later one.
    unanswered: BTreeSet<(Scope, Instant)>,
    hung: BTreeMap<Scope, Hang>,
}

struct Hang {
    since: Instant,
    /// The part is forgotten then if it has no call in flight, since the load may never send it another.
    expires: Instant,
    /// Whether another part of the group has served such a call since. Until then, a call to any of them stands for all.
    has_sibling_served: bool,
}

impl HungParts {
    pub fn new(limit: Duration, timeout: Duration) -> HungParts {
        let has_long_timeout = timeout >= limit / 2;
        HungParts { limit, has_long_timeout, unanswered: BTreeSet::new(), hung: BTreeMap::new() }
    }

    /// A call is still waiting for a permit.
    pub fn held_back(&mut self, scope: Scope, now: Instant) {
        for (&hung, hang) in self.hung.iter_mut().filter(|_| self.has_long_timeout) {
            if hung == scope || hung.is_sibling_of(scope) && !hang.has_sibling_served {
                hang.expires = hang.expires.max(now + self.limit / OVERDUE_DIVISOR);
            }
        }
    }

    pub fn issued(&mut self, scope: Scope, now: Instant) {
        self.unanswered.insert((scope, now));
    }

    /// A call that was `issued` then has ended.
    pub fn ended(&mut self, scope: Scope, issued: Instant, is_ok: bool, now: Instant) {
        self.unanswered.remove(&(scope, issued));
        if is_ok {
            self.hung.remove(&scope);
            for (hung, hang) in &mut self.hung {
                hang.has_sibling_served |= hung.is_sibling_of(scope);
            }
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
            self.hung.entry(scope).or_insert(Hang { since, expires: now, has_sibling_served: false });
        }
        for (&scope, hang) in self.hung.iter_mut().filter(|(_, hang)| !hang.has_sibling_served) {
            if self.has_long_timeout && self.unanswered.iter().any(|call| call.0.is_sibling_of(scope)) {
                hang.expires = hang.expires.max(now + self.limit / OVERDUE_DIVISOR);
            }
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
        let (mut parts, start, period) =
            (HungParts::new(LIMIT, MS * timeout), Instant::now(), timeout + 1000);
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
        let (mut parts, start) = (HungParts::new(LIMIT, LIMIT), Instant::now());
        parts.issued(COMMITS, start);
        for other in [Scope { observes: true, ..COMMITS }, Scope { part: 2, ..COMMITS }] {
            parts.ended(other, start + MS, true, start + MS);
        }
        assert_eq!(parts.oldest(start + LIMIT), Some((Key(7), start)));
        parts.ended(COMMITS, start + LIMIT, true, start + LIMIT);
        assert_eq!(parts.oldest(start + LIMIT), None);
    }

    const READS: Scope = Scope { observes: true, ..COMMITS };
    const OTHER_PART: Scope = Scope { part: 2, ..READS };

    /// A read hangs for 10 s, and then `follows` is called every 100 ms. Returns the last ms, of 30 s, in which the
    /// group is reported as hung since that read.
    fn last_reported(timeout: Duration, follows: impl Fn(&mut HungParts, u32, Instant)) -> u32 {
        let (mut parts, start) = (HungParts::new(LIMIT, timeout), Instant::now());
        parts.issued(READS, start);
        let is_reported = |&tick: &u32| {
            let now = start + MS * tick;
            if tick == 10_000 {
                parts.ended(READS, start, false, now);
            } else if tick > 10_000 {
                follows(&mut parts, tick, now);
            }
            parts.oldest(now) == Some((Key(7), start))
        };
        *Vec::from_iter((0..=30_000).step_by(100).filter(is_reported)).last().unwrap()
    }

    /// The next read waits for a probe for half a limit, and then hangs.
    fn probe_of(scope: Scope) -> impl Fn(&mut HungParts, u32, Instant) {
        move |parts, tick, now| match tick {
            ..14_000 => parts.held_back(scope, now),
            14_000 => parts.issued(scope, now),
            _ => {}
        }
    }

    #[test]
    fn a_hang_is_remembered_while_the_next_call_of_its_group_waits_for_a_probe_and_hangs() {
        assert_eq!([READS, OTHER_PART].map(|next| last_reported(LIMIT * 3, probe_of(next))), [30_000; 2]);
    }

    #[test]
    fn a_hang_is_not_prolonged_by_another_group_or_kind_of_call_or_with_a_short_timeout() {
        for next in [COMMITS, Scope { group: 8, ..READS }] {
            assert_eq!(last_reported(LIMIT * 3, probe_of(next)), 11_900);
        }
        assert_eq!(last_reported(LIMIT / 2 - MS, probe_of(READS)), 11_900);
    }

    #[test]
    fn once_another_part_has_served_only_its_own_calls_prolong_a_hang() {
        let last = |next| {
            last_reported(LIMIT * 3, |parts, tick, now| match tick {
                10_100 => parts.ended(OTHER_PART, now, true, now),
                _ => probe_of(next)(parts, tick, now),
            })
        };
        assert_eq!([READS, OTHER_PART].map(last), [30_000, 11_900]);
    }

    /// The store is correct, and the load sends no other read to the part whose read was lost.
    #[test]
    fn a_hang_ends_although_the_other_parts_of_its_group_always_have_a_call_in_flight() {
        let last = last_reported(LIMIT * 3, |parts, tick, now| {
            if tick > 10_100 {
                parts.ended(OTHER_PART, now - MS * 100, true, now);
            }
            parts.issued(OTHER_PART, now);
        });
        assert_eq!(last, 12_000);
    }
}
