//! Logs how much of the load starvation has kept from being sent, whether the store or the tester was slow.
//!
//! The agents report starvation only afterwards, so each sample of the drivers' counts waits for those reports. A run on
//! calm hosts logs nothing here.

use std::collections::VecDeque;
use std::time::Duration;

use history::{Interval, Time};
use results::Counts;
use results::event_log::{LoadEvent, RunEvent};

use crate::run::Run;

const SAMPLE_LENGTH: Duration = Duration::from_millis(500);
/// Requests beyond the rate, such as a burst's, pay for at most one part in so many of the next sample.
const MAX_CARRIED_SHARE: u64 = 2;

#[derive(Default)]
pub(crate) struct UnsentLoad {
    last: Option<(Time, Counts)>,
    /// The operations that were sent beyond those offered.
    surplus: u64,
    /// Each with the share of its load that was not sent.
    samples: VecDeque<(Interval, f64)>,
}

impl UnsentLoad {
    /// Takes the `counts` of all drivers together.
    fn sample(&mut self, now: Time, counts: Counts) {
        let (from, last) = *self.last.get_or_insert((now, counts));
        let offered = counts.offered.saturating_sub(last.offered);
        if now.since(from) < SAMPLE_LENGTH || offered == 0 {
            return;
        }
        let sent = counts.issued.saturating_sub(last.issued) + self.surplus;
        let unsent = offered.saturating_sub(sent).max(counts.missed.saturating_sub(last.missed));
        self.surplus = sent.saturating_sub(offered).min(offered / MAX_CARRIED_SHARE);
        self.last = Some((now, counts));
        self.samples.push_back((Interval { from, until: now }, unsent as f64 / offered as f64));
    }
}

impl Run {
    pub(crate) fn log_unsent_load(&self, unsent: &mut UnsentLoad, now: Time) {
        let mut counts = Counts::default();
        self.reports().drivers.values().for_each(|driver| counts += driver.counts);
        unsent.sample(now, counts);
        let is_known =
            |(during, _): &mut (Interval, f64)| self.starvation.lock().clock.known(*during) == *during;
        while let Some((during, share)) = unsent.samples.pop_front_if(is_known) {
            let lost = self.account().taken_by_starvation(during, share);
            if !lost.is_zero() {
                self.log_to_account(during, RunEvent::Load(LoadEvent::Unsent { lost }));
            }
        }
    }
}
