//! How a wait for the store is paced: when the load is paused, and when the nemesis stops waiting.
//!
//! This concludes nothing. It keeps a wait going until the record has what the verdict needs in order to call the limit
//! missed: a whole limit in which the cluster was watched, and a good part of it in which the drivers probed alone. If
//! it errs, the run is slower or inconclusive. That limit runs slowly on a starved machine, as the verdict's does.

use std::time::Duration;

use coordination::timeouts::LOAD_SILENCE_TIMEOUT;
use history::{Interval, Time};
use results::starvation::LimitClock;

/// A shorter gap between two ticks is only a busy host.
const MIN_STALL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    Load,
    /// The store is overdue, so the load is paused.
    Probe,
    Stop,
}

/// What the tester has seen of its own health.
#[derive(Clone, Copy)]
pub(crate) struct Health {
    /// The latest unbroken interval for which the cluster has been watched. It ends now.
    pub watched: Interval,
    /// The latest for which every driver has probed alone.
    pub probed: Option<Interval>,
    /// When some driver last stalled, or failed to report.
    pub last_absence: Option<Time>,
}

/// The longest that a wait lasts on calm machines, however unhealthy the tester.
pub(crate) fn longest_wait(limit: Duration) -> Duration {
    limit.saturating_mul(3).saturating_add(LOAD_SILENCE_TIMEOUT)
}

/// The pace for a wait whose `limit` began at `since`.
pub(crate) fn pace(
    limit: Duration,
    since: Time,
    Health { watched, probed, last_absence }: Health,
    clock: &LimitClock,
) -> Pace {
    let counted = |from, until| clock.counted(Interval { from, until });
    let waited = watched.until.since(since);
    let from = last_absence.into_iter().fold(later(since, watched.from), later);
    // A driver whose probing began late or broke off has stalled, and logs its keys' waits afresh from then on.
    let from = probed.map(|it| it.from).filter(|began| began.since(from) > limit / 4 * 3).unwrap_or(from);
    let has_probed = probed.is_some_and(|probed| {
        counted(from, probed.until) >= limit + limit / 16
            && counted(later(from, probed.from), probed.until) >= limit / 8 * 3
    });
    // A wait that seems calm may yet turn out to have been starved.
    let has_watched = counted(from, watched.until) >= limit + limit / 8
        && counted(from, clock.known(watched).until) >= limit + limit / 32;
    let is_hopeless =
        waited >= longest_wait(limit) && counted(since, watched.until) >= limit.saturating_mul(3);
    if has_probed && has_watched || is_hopeless {
        Pace::Stop
    } else if waited >= limit / 2 {
        Pace::Probe
    } else {
        Pace::Load
    }
}

/// Extends the `watched` interval to `now`, or begins another after a stall of this process or a machine's outage.
pub(crate) fn watch(watched: Interval, is_outage: bool, now: Time) -> Interval {
    let is_broken = is_outage || now.since(watched.until) >= MIN_STALL;
    Interval { from: if is_broken { now } else { watched.from }, until: later(now, watched.until) }
}

pub(crate) fn later(one: Time, other: Time) -> Time {
    Time(one.0.max(other.0))
}

#[cfg(test)]
mod tests {
    use results::starvation::{News, Spell};

    use super::*;

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    /// When a wait with a limit of 8 s pauses the load and when it stops, in ms. The nemesis is frozen during `stall`, and
    /// the drivers probe from `probes_from` on.
    fn paused_and_stopped(stall: std::ops::Range<u64>, probes_from: u64) -> [u64; 2] {
        paced(stall, probes_from, |_| None)
    }

    /// As [`paused_and_stopped`], with the `news` that the nemesis hears at each time.
    fn paced(stall: std::ops::Range<u64>, probes_from: u64, news: impl Fn(u64) -> Option<News>) -> [u64; 2] {
        let mut clock = LimitClock::default();
        let mut watched = Interval { from: at(0), until: at(0) };
        let paces: Vec<_> = (0..800_000)
            .step_by(100)
            .filter(|now| !stall.contains(now))
            .map(|now| {
                watched = watch(watched, false, at(now));
                let probed = (now > probes_from).then(|| Interval { from: at(probes_from), until: at(now) });
                news(now).into_iter().for_each(|news| clock.hear(news));
                (
                    now,
                    pace(
                        Duration::from_secs(8),
                        at(0),
                        Health { watched, probed, last_absence: None },
                        &clock,
                    ),
                )
            })
            .collect();
        [Pace::Probe, Pace::Stop].map(|wanted| paces.iter().find(|(_, pace)| *pace == wanted).unwrap().0)
    }

    #[test]
    fn a_wait_lasts_for_a_whole_watched_limit_with_probes_in_it_and_is_bounded() {
        assert_eq!(paused_and_stopped(0..0, 4500), [4000, 9000]);
        assert_eq!(paused_and_stopped(2000..2500, 4500), [4000, 9000], "a busy host is no stall");
        assert_eq!(paused_and_stopped(2000..7000, 7500), [7000, 16_000]);
        assert_eq!(paused_and_stopped(0..0, 20_000), [4000, 29_000]);
        assert_eq!(paused_and_stopped(0..0, 60_000), [4000, 54_000]);
    }

    #[test]
    fn a_starved_wait_lasts_for_a_whole_slow_limit_even_if_the_news_is_late() {
        let stopped = |from: u64, share_percent, lag| {
            let news = |now: u64| {
                let during = Interval { from: at(from), until: at(now.saturating_sub(lag)) };
                let spells = vec![Spell { during, share_percent, latest_wakeup: Duration::ZERO }];
                Some(News { spells, known_until: during.until })
            };
            paced(0..0, 4500, news)[1]
        };
        assert_eq!(stopped(0, 50, 0), 36_000);
        assert_eq!(stopped(7500, 50, 2000), 15_500);
        assert_eq!(stopped(0, 0, 0), 288_000, "a wait is bounded");
    }
}
