//! The time in which something outside the run took CPU time from one of its machines.
//!
//! Such time can earn a pass, and can't cost one: what succeeded in it counts, and what failed in it is made up. The store's
//! limits run more slowly in it, by [`Starvation::counted`]. They don't stop, so a store that is dead for good is blamed even
//! on a host that is never calm. A black box does not say which nodes wait for which, so the slowest machine sets the rate
//! for all. See `journal/starved-time.md`.

use std::time::Duration;

use history::{Interval, Time};
use serde::{Deserialize, Serialize};

use crate::event_log::{HealthEvent, LoggedEvent, RunEvent};
use crate::spans::{Spans, earlier, length, overlap};

/// A machine whose processes get at least this much of the CPU time that they want is calm.
pub const CALM_PERCENT: u8 = 85;
/// A wake-up that is this late may have cost the store an election, or a client its request.
pub const STALL: Duration = Duration::from_millis(100);
/// A spell's share is divided by this. It is an average over the run's threads, and the store's own may have got less.
const SAFETY_FACTOR: u128 = 2;
/// Below this share, timers and requests may fail that have ample slack on a calm machine.
const SEVERE_PERCENT: u8 = 50;
/// No process waits for longer than this many limits. The verdict knows no such bound, so the wait then blames nobody.
pub const MAX_SLOWDOWN: u32 = 32;

/// One stretch of starvation on one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spell {
    pub during: Interval,
    pub share_percent: u8,
    pub latest_wakeup: Duration,
    pub store_delay: Duration,
}

/// When a run's machines were starved.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Starvation {
    anywhere: Spans,
    /// The least share of any machine at each starved time, which is 0 in a stall.
    shares: Shares,
    /// The same for the share of the time in which the store was not kept waiting.
    undelayed: Shares,
}

/// Percentages. Their intervals are sorted, and no two overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Shares(Vec<(Interval, u8)>);

impl Spell {
    pub fn of(logged: &LoggedEvent) -> Option<Spell> {
        let RunEvent::Health(HealthEvent::Starved { share_percent, latest_wakeup, store_delay, .. }) =
            logged.event
        else {
            return None;
        };
        Some(Spell { during: logged.during, share_percent, latest_wakeup, store_delay })
    }

    fn undelayed_percent(self) -> u8 {
        100 - (100.0 * self.store_delay.div_duration_f64(length(self.during))).min(100.0) as u8
    }

    fn usable_percent(self) -> u8 {
        if self.latest_wakeup >= STALL { 0 } else { self.share_percent.min(100) }
    }
}

impl Starvation {
    /// The result does not depend on the order of the events, or on how often one is repeated.
    pub fn of(log: &[LoggedEvent]) -> Starvation {
        let mut starvation = Starvation::default();
        starvation.extend(log.iter().filter_map(Spell::of));
        starvation
    }

    /// When at least one machine was starved.
    pub fn anywhere(&self) -> &Spans {
        &self.anywhere
    }

    /// Whether some machine was starved at some time in `interval`.
    pub fn touches(&self, interval: Interval) -> bool {
        !self.anywhere.touching(interval).is_empty()
    }

    /// Whether some machine stalled in `interval`, or lost over half of its CPU time.
    pub fn was_severe(&self, interval: Interval) -> bool {
        self.shares_within(interval).any(|(_, share)| share < SEVERE_PERCENT)
    }

    /// How much of a limit runs out in `interval`: all of its calm time, half of the machines' share of its starved time,
    /// and nothing of a stall.
    pub fn counted(&self, interval: Interval) -> Duration {
        let lost = |(part, share)| length(part) - slowed(length(part), share);
        length(interval).saturating_sub(self.shares_within(interval).map(lost).sum())
    }

    /// How much of `interval` is left without the time that the store was measured to wait for a processor. A store that
    /// only sleeps has lost none.
    pub fn undelayed(&self, interval: Interval) -> Duration {
        let delay = |(part, share)| length(part) * u32::from(100 - share) / 100;
        length(interval).saturating_sub(self.undelayed.within(interval).map(delay).sum())
    }

    /// The first time by which a `limit` that began `from` then has run out.
    pub fn end_of(&self, limit: Duration, mut from: Time) -> Time {
        let mut left = limit;
        for (part, share) in self.shares_within(Interval { from, until: Time(i64::MAX) }) {
            let (calm, starved) = (part.from.since(from), slowed(length(part), share));
            if left <= calm {
                break;
            }
            if left - calm <= starved {
                let nanos = ((left - calm).as_nanos() * 100 * SAFETY_FACTOR).div_ceil(share.into());
                return part.from + Duration::from_nanos(nanos as u64);
            }
            (left, from) = (left - calm - starved, part.until);
        }
        from + left
    }

    /// The end of `wait` in which its last `limit` ran out, or all of a shorter wait.
    pub fn last(&self, limit: Duration, wait: Interval) -> Interval {
        Interval { from: self.end_of(self.counted(wait).saturating_sub(limit), wait.from), ..wait }
    }

    /// Each starved part of `interval`, with the least share of any machine, which is 0 in a stall.
    pub fn shares_within(&self, interval: Interval) -> impl Iterator<Item = (Interval, u8)> {
        self.shares.within(interval)
    }
}

impl Shares {
    fn within(&self, interval: Interval) -> impl Iterator<Item = (Interval, u8)> {
        let first = self.0.partition_point(|(part, _)| part.until.0 < interval.from.0);
        self.0[first..].iter().map_while(move |&(part, share)| Some((overlap(part, interval)?, share)))
    }

    fn lower(&mut self, during: Interval, share: u8) {
        let first = self.0.partition_point(|(part, _)| part.until.0 < during.from.0);
        let end = first + self.0[first..].partition_point(|(part, _)| part.from.0 <= during.until.0);
        let (mut parts, mut at) = (Vec::<(Interval, u8)>::new(), during.from.0);
        let mut add = |from: i64, until: i64, share: u8| match parts.last_mut() {
            _ if from >= until => {}
            Some((last, same)) if *same == share && last.until.0 == from => last.until = Time(until),
            _ => parts.push((Interval { from: Time(from), until: Time(until) }, share)),
        };
        for &(Interval { from, until }, old) in &self.0[first..end] {
            add(from.0, during.from.0, old);
            add(at, from.0, share);
            at = until.0.min(during.until.0);
            add(from.0.max(during.from.0), at, old.min(share));
            add(at, until.0, old);
        }
        add(at, during.until.0, share);
        self.0.splice(first..end, parts);
    }
}

impl Extend<Spell> for Starvation {
    fn extend<I: IntoIterator<Item = Spell>>(&mut self, spells: I) {
        let mut spells =
            Vec::from_iter(spells.into_iter().filter(|it| it.during.from.0 <= it.during.until.0));
        if spells.is_empty() {
            return;
        }
        // Each then changes only the last few shares.
        spells.sort_by_key(|spell| spell.during.from.0);
        for spell in &spells {
            self.shares.lower(spell.during, spell.usable_percent());
            self.undelayed.lower(spell.during, spell.undelayed_percent());
        }
        self.anywhere.extend(spells.iter().map(|spell| spell.during));
    }
}

fn slowed(time: Duration, share_percent: u8) -> Duration {
    Duration::from_nanos((time.as_nanos() * u128::from(share_percent) / (100 * SAFETY_FACTOR)) as u64)
}

/// What the controller tells the other roles of the latest starvation. It is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pub spells: Vec<Spell>,
    /// Every spell up to this time is in the record, and will not change.
    pub known_until: Time,
}

/// The starvation that a process has heard of so far, by which it paces its waits as the verdict will judge them.
#[derive(Clone, Debug, Default)]
pub struct LimitClock {
    starvation: Starvation,
    /// `None` if no machine is measured, as in a simulation.
    known_until: Option<Time>,
}

impl LimitClock {
    pub fn hear(&mut self, News { spells, known_until }: News) {
        self.starvation.extend(spells);
        self.known_until = Some(known_until);
    }

    pub fn starvation(&self) -> &Starvation {
        &self.starvation
    }

    /// The part of `interval` that no news can change.
    pub fn known(&self, interval: Interval) -> Interval {
        Interval {
            until: self.known_until.map_or(interval.until, |at| earlier(at, interval.until)),
            ..interval
        }
    }

    /// As [`Starvation::counted`]. Once a wait has been starved, its time counts only when it is known.
    pub fn counted(&self, wait: Interval) -> Duration {
        match self.starvation.touches(wait) {
            true => self.starvation.counted(self.known(wait)).max(length(wait) / MAX_SLOWDOWN),
            false => length(wait),
        }
    }

    /// Whether starvation has kept a `limit` from running out in `wait`.
    pub fn prolongs(&self, limit: Duration, wait: Interval) -> bool {
        self.starvation.touches(wait) && self.counted(wait) < limit
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn span(from: u32, until: u32) -> Interval {
        Interval { from: Time(0) + MS * from, until: Time(0) + MS * until }
    }

    fn spell(from: u32, until: u32, share_percent: u8, wakeup: u32) -> Spell {
        Spell {
            during: span(from, until),
            share_percent,
            latest_wakeup: MS * wakeup,
            store_delay: MS * (until - from) / 4,
        }
    }

    fn starvation(spells: &[Spell]) -> Starvation {
        let mut starvation = Starvation::default();
        spells.iter().for_each(|spell| starvation.extend([*spell]));
        starvation
    }

    #[test]
    fn a_limit_runs_at_half_of_the_slowest_machines_share_and_not_at_all_in_a_stall() {
        let starved =
            starvation(&[spell(1000, 5000, 80, 5), spell(2000, 3000, 40, 5), spell(4000, 4500, 80, 100)]);
        assert_eq!(starved.counted(span(0, 6000)), MS * (1000 + 400 + 200 + 400 + 200 + 1000));
        assert_eq!(starved.end_of(MS * 1500, Time(0)), Time(0) + MS * 2500);
        assert_eq!(starved.undelayed(span(0, 6000)), MS * 5000);
        assert_eq!(starved.last(MS * 1400, span(0, 6000)), span(3500, 6000));
    }

    #[test]
    fn a_starved_wait_counts_only_its_known_time_and_is_bounded() {
        let mut clock = LimitClock::default();
        clock.hear(News { spells: vec![spell(1000, 2000, 50, 0)], known_until: Time(0) + MS * 2000 });
        assert_eq!([span(1000, 3000), span(2500, 3000)].map(|it| clock.counted(it)), [MS * 250, MS * 500]);
        assert!(
            clock.prolongs(MS * 1000, span(1000, 32_000)) && !clock.prolongs(MS * 1000, span(1000, 33_000))
        );
    }

    proptest! {
        #[test]
        fn spells_in_any_order_count_as_each_millisecond_does(
            drawn in prop::collection::vec((0..40u32, 0..15u32, 0..85u8, 0..120u32), 0..8),
            (from, lasted) in (0..40u32, 0..30u32),
        ) {
            let mut spells = Vec::from_iter(drawn.iter().map(|&(at, long, share, late)| spell(at, at + long, share, late)));
            let (starved, wait) = (starvation(&spells), span(from, from + lasted));
            let of_one = |at: u32| {
                let covering = spells.iter().filter(|it| overlap(it.during, span(at, at + 1)).is_some_and(|it| length(it) == MS));
                covering.map(|it| slowed(MS, it.usable_percent())).min().unwrap_or(MS)
            };
            let counted = starved.counted(wait);
            prop_assert_eq!(counted, (from..from + lasted).map(of_one).sum::<Duration>());
            let end = starved.end_of(counted, wait.from);
            prop_assert!(end.0 <= wait.until.0);
            prop_assert_eq!(starved.counted(Interval { until: end, ..wait }), counted);
            spells.reverse();
            prop_assert_eq!(starvation(&spells), starved);
        }
    }
}
