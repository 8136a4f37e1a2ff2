//! When the store has been left alone for as long as its model allows it to settle.
//!
//! That time runs once from the last heal or write, and again from each restart of a node. A driver can't tell a restart
//! from a refusal, so the controller keeps asking the nemesis, and passes each answer on. It asks only after the previous
//! answer has been delivered. So an answer that is unchanged shows that no node had restarted when the previous one arrived.
//!
//! The time is by the slowest node's clock, which the tester may still be running slow to undo a fast one.

use std::time::Duration;

use tokio::time::Instant;

use crate::Disturbances;

/// A store may be expected to stop at any rate, so the final reads wait out only so many restarts.
const MAX_AWAITED_RESTARTS: u32 = 8;

#[derive(Default)]
pub struct Settling {
    quiet: Option<QuietPeriod>,
    /// The last time at which a node may have been restarting.
    last_doubt: Option<Instant>,
}

/// A run of equal reports.
struct QuietPeriod {
    report: Disturbances,
    began: Instant,
    confirmed_until: Option<Instant>,
    last_report: Instant,
    /// How many periods before this one belong to the same final reads.
    restarts: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Stage {
    /// The time is running. If it `is_awaited`, it does not count towards `final_reads_timeout`.
    Settling {
        left: Duration,
        is_awaited: bool,
    },
    /// A node may have restarted, and the next reports will tell.
    Unconfirmed,
    Settled,
}

impl Settling {
    pub fn hear(&mut self, report: Disturbances, now: Instant) {
        match &mut self.quiet {
            Some(quiet) if quiet.report == report => {
                quiet.confirmed_until = Some(std::mem::replace(&mut quiet.last_report, now));
            }
            quiet => {
                let earlier = quiet.take().filter(|it| it.report.reads_began == report.reads_began);
                let restarts = earlier.map_or(0, |earlier| earlier.restarts + 1);
                *quiet = Some(QuietPeriod {
                    report,
                    began: now,
                    confirmed_until: None,
                    last_report: now,
                    restarts,
                });
            }
        }
    }

    /// Holds back the settled reads until a report covers `now`.
    pub fn doubt(&mut self, now: Instant) {
        self.last_doubt = Some(now);
    }

    /// When a store that has so much `time` must have settled, unless the reports change again.
    pub fn due(&self, time: Duration) -> Option<Instant> {
        let QuietPeriod { began, report: Disturbances { slew: (percent, left), .. }, .. } =
            *self.quiet.as_ref()?;
        Some(began + time + (time * percent / (100 - percent)).min(left * percent / 100))
    }

    /// For a model that gives the store so much `time`.
    pub fn stage(&self, time: Duration, now: Instant) -> Stage {
        let Some((quiet, due)) = self.quiet.as_ref().zip(self.due(time)) else { return Stage::Unconfirmed };
        if now < due {
            Stage::Settling { left: due - now, is_awaited: quiet.restarts <= MAX_AWAITED_RESTARTS }
        } else if quiet.confirmed_until < self.last_doubt.max(Some(due)) {
            Stage::Unconfirmed
        } else {
            Stage::Settled
        }
    }
}

#[cfg(test)]
mod tests {
    use history::Time;

    use super::*;

    const UNDISTURBED: Disturbances =
        Disturbances { reads_began: Time(0), nemesis: 0, starts: 0, slew: (0, Duration::ZERO) };

    /// Plays one event each second, and returns the stage after the last, for a store that has 3 s. A digit is a report of
    /// so many starts, and `x` is a failed read.
    fn stage_after(events: &str) -> Stage {
        let (mut settling, mut now) = (Settling::default(), Instant::now());
        for event in events.chars() {
            now += Duration::from_secs(1);
            match event.to_digit(10).map(u64::from) {
                Some(starts) => settling.hear(Disturbances { starts, ..UNDISTURBED }, now),
                None => settling.doubt(now),
            }
        }
        settling.stage(Duration::from_secs(3), now)
    }

    fn settling(seconds: u64, is_awaited: bool) -> Stage {
        Stage::Settling { left: Duration::from_secs(seconds), is_awaited }
    }

    #[test]
    fn the_store_has_settled_once_a_report_covers_the_whole_time() {
        let stages = ["", "000", "0000", "00000"].map(stage_after);
        assert_eq!(stages, [Stage::Unconfirmed, settling(1, true), Stage::Unconfirmed, Stage::Settled]);
    }

    #[test]
    fn a_refusal_waits_for_a_later_report_and_not_for_the_time() {
        let stages = ["00000x", "00000x0", "00000x00"].map(stage_after);
        assert_eq!(stages, [Stage::Unconfirmed, Stage::Unconfirmed, Stage::Settled]);
    }

    #[test]
    fn a_restart_begins_the_time_again_even_if_no_read_failed() {
        let stages = ["00011", "00000x01", "00011111"].map(stage_after);
        assert_eq!(stages, [settling(2, true), settling(3, true), Stage::Settled]);
    }

    #[test]
    fn the_time_is_by_a_clock_that_runs_slow_for_as_long_as_it_does() {
        let stage = |seconds| {
            let (mut settling, now) = (Settling::default(), Instant::now());
            settling.hear(Disturbances { slew: (50, Duration::from_secs(seconds)), ..UNDISTURBED }, now);
            settling.stage(Duration::from_secs(3), now)
        };
        assert_eq!([0, 2, 60].map(stage), [3, 4, 6].map(|seconds| settling(seconds, true)));
    }

    #[test]
    fn a_store_that_keeps_restarting_is_not_awaited_for_ever() {
        assert_eq!(stage_after("0123456789"), settling(3, false));
    }
}
