//! The offered rate, and whether the store or the tester is the cause when the load falls short of it.

use std::time::Duration;

use tokio::time::Instant;

use crate::progress::{Counts, Scoreboard};

/// How far behind the rate a driver may fall and still catch up. What is older is never issued.
const BACKLOG: Duration = Duration::from_millis(250);
/// The pace is advanced every few milliseconds, so after a longer gap the driver itself was not running.
const STALL: Duration = Duration::from_millis(50);
/// How often dropped operations are attributed. Many commits long, and short enough to follow a fault.
const PERIOD: Duration = Duration::from_millis(100);

/// What the controller has last said of a driver's rate.
#[derive(Clone, Copy)]
pub struct Tempo {
    /// See [`Shares`](crate::Shares).
    pub share: f64,
    pub burst_until: Option<Instant>,
}

/// Offers operations by the clock, however fast or slowly the store answers.
pub struct Pace {
    /// Operations a second, or `None` for as many as the workers can do.
    rate: Option<f64>,
    workers: usize,
    /// The time for which load has been offered, weighted by the driver's share.
    elapsed: Duration,
    tempo: Tempo,
    /// What a burst adds to the rate.
    burst_rate: f64,
    /// The operations of a burst that are due. They are beyond the plan's rate, so none counts as offered or as missed.
    extra: f64,
    advanced: Instant,
    offered: u64,
    due: u64,
    /// Since they were last [taken](Self::take_dropped).
    dropped: u64,
    period: Period,
    scoreboard: Scoreboard,
}

/// A time throughout which operations were due, so that no worker was idle for lack of work.
#[derive(Default)]
struct Period {
    /// The part of it that the average worker spent waiting for the store, and the rest.
    in_store: Duration,
    in_tester: Duration,
    sent: u64,
    dropped: u64,
}

impl Period {
    /// The dropped operations that are the tester's. The store's are those that the workers could have sent to a store
    /// that answers at once, and that this store could not have taken even from a tester that never waits.
    fn missed(&self, workers: usize) -> u64 {
        if self.in_store.is_zero() {
            return self.dropped;
        } else if self.in_tester.is_zero() {
            return 0;
        }
        let (ratio, sent) = (self.in_store.div_duration_f64(self.in_tester), self.sent as f64);
        // Some of the tester's time went to operations of the period before, at most one for each worker.
        let more_by_tester = (sent + workers as f64) * ratio;
        let more_by_store = sent / ratio;
        self.dropped - (more_by_tester.min(self.dropped as f64) - more_by_store).round() as u64
    }
}

impl Pace {
    pub fn new(rate: Option<f64>, workers: usize, scoreboard: Scoreboard, now: Instant) -> Pace {
        let period = Period::default();
        Pace {
            rate,
            workers,
            elapsed: Duration::ZERO,
            tempo: Tempo { share: 1.0, burst_until: None },
            burst_rate: 0.0,
            extra: 0.0,
            advanced: now,
            offered: 0,
            due: 0,
            dropped: 0,
            period,
            scoreboard,
        }
    }

    /// A burst adds so many operations a second.
    pub fn with_bursts(self, burst_rate: f64) -> Pace {
        Pace { burst_rate, ..self }
    }

    /// Offers the operations that are due by `now`, and drops those that overflow the backlog. `store_share` is the
    /// share of the workers' time since the last call in which the store held them up.
    pub fn advance(&mut self, now: Instant, store_share: impl FnOnce() -> f64) {
        let passed = now - std::mem::replace(&mut self.advanced, now);
        self.elapsed += passed.mul_f64(self.tempo.share);
        self.extra = match self.tempo.burst_until {
            Some(until) if now <= until => (self.extra + self.burst_rate * passed.as_secs_f64())
                .min(1.0 + self.burst_rate * STALL.as_secs_f64()),
            _ => 0.0,
        };
        let (new, most) = match self.rate {
            Some(rate) => {
                let over = |time: Duration| (time.as_secs_f64() * rate) as u64;
                (over(self.elapsed).saturating_sub(self.offered), over(BACKLOG).max(1))
            }
            None => (1 - self.due, 1),
        };
        let dropped = (self.due + new).saturating_sub(most);
        let in_store = if passed.is_zero() { passed } else { passed.mul_f64(store_share()).min(passed) };
        let missed = if passed > STALL {
            dropped + self.end_period()
        } else {
            self.period.in_store += in_store;
            self.period.in_tester += passed - in_store;
            self.period.dropped += dropped;
            let is_over = self.due == 0 || self.period.in_store + self.period.in_tester >= PERIOD;
            if is_over { self.end_period() } else { 0 }
        };
        (self.offered, self.due) = (self.offered + new, self.due + new - dropped);
        self.dropped += dropped;
        if new + missed > 0 {
            self.scoreboard.add(Counts { offered: new, missed, ..Counts::default() });
        }
    }

    /// In place of [`advance`](Self::advance) while the load is paused. That time offers nothing, and misses nothing.
    pub fn skip(&mut self, now: Instant) {
        self.advanced = now;
    }

    pub fn set_tempo(&mut self, tempo: Tempo) {
        self.tempo = tempo;
    }

    fn end_period(&mut self) -> u64 {
        std::mem::take(&mut self.period).missed(self.workers)
    }

    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.dropped)
    }

    pub fn is_due(&self) -> bool {
        self.due > 0 || self.extra >= 1.0
    }

    pub fn spend(&mut self) {
        match self.due {
            0 => self.extra = (self.extra - 1.0).max(0.0),
            _ => self.due -= 1,
        }
        self.period.sent += 1;
    }
}

#[cfg(test)]
mod tests;
