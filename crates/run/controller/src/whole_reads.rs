//! Limits how often the live view judges the whole run so far.
//!
//! The verdict's rules take all events and the whole journal, which is seconds of work late in a night. The drivers' reports
//! to the nemesis pass through the same process, so the faults would thin out. The verdict itself judges everything again.

use std::time::Duration;

use anyhow::Result;
use results::event_log::{EventLog, LoggedEvent};
use tokio::time::{Instant, timeout};

/// Reads are on average at least this share of the load so far apart. Their cost grows as that does, so they take a fixed
/// share of the time.
const READS_A_LOAD: u32 = 240;
/// So many may come in a row after a quiet time, so that the first news of a failure is never late.
const BURST: u32 = 5;

/// The reads for one purpose.
#[derive(Default)]
pub(crate) struct WholeReads {
    /// When those so far would have ended, had each waited for its turn.
    paid_until: Option<Instant>,
}

impl WholeReads {
    /// Counts a read, if one may be made after so much load.
    pub fn admit(&mut self, loaded: Duration) -> bool {
        let (now, interval) = (Instant::now(), loaded / READS_A_LOAD);
        let paid_until = self.paid_until.unwrap_or(now).max(now) + interval;
        let is_admitted = paid_until <= now + interval * BURST;
        self.paid_until = is_admitted.then_some(paid_until).or(self.paid_until);
        is_admitted
    }
}

/// As [`EventLog::read_where`], if the recorders answer within the `limit`. Unpacking a whole night may take longer.
pub(crate) async fn read_if_answered(
    log: &dyn EventLog,
    limit: Duration,
    known: usize,
    is_wanted: fn(&LoggedEvent) -> bool,
) -> Result<(Vec<LoggedEvent>, usize)> {
    if known > 0 {
        return Ok(timeout(limit, log.read_where(known, is_wanted)).await??);
    }
    timeout(limit, log.read(usize::MAX)).await??;
    Ok(log.read_where(0, is_wanted).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_last_hour_of_a_night_reads_no_more_than_the_first_and_a_burst_is_not_delayed() {
        let (mut reads, began, mut hours_read) = (WholeReads::default(), Instant::now(), [0.0; 6]);
        while let Some(sum) = hours_read.get_mut(began.elapsed().as_secs() as usize / 3600) {
            *sum += if reads.admit(began.elapsed()) { began.elapsed().as_secs_f64() / 3600.0 } else { 0.0 };
            tokio::time::advance(Duration::from_millis(500)).await;
        }
        assert!(hours_read.iter().all(|sum| (220.0..250.0).contains(sum)), "{hours_read:?}");
        tokio::time::advance(Duration::from_secs(600)).await;
        assert_eq!((0..9).filter(|_| reads.admit(began.elapsed())).count(), 5);
    }
}
