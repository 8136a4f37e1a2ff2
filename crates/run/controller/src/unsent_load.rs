//! Logs how much of the load starvation has kept from being sent, whether the store or the tester was slow.
//!
//! The agents report starvation only afterwards, so each sample of the drivers' counts waits for those reports. A run on
//! calm hosts logs nothing here.

use std::collections::VecDeque;
use std::time::Duration;

use history::{Interval, Time};
use results::Counts;
use results::account::Account;
use results::event_log::{LoadEvent, RunEvent};

use crate::run::Run;

const SAMPLE_LENGTH: Duration = Duration::from_millis(500);
/// A sample that no report of starvation has covered by this age gets none.
const MAX_REPORT_LAG: Duration = Duration::from_secs(10);
/// A driver that has fallen behind by a part of a sample still catches up, so what it sends early counts for the next.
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

    /// The oldest sample for which no more reports are awaited, with the load that starvation took from it.
    fn take(&mut self, account: &Account, now: Time) -> Option<(Interval, Duration)> {
        let reported = account.starvation().anywhere().hull().map(|starved| starved.until.0);
        let (during, unsent) = self.samples.pop_front_if(|(during, _)| {
            Some(during.until.0) <= reported || now.since(during.until) > MAX_REPORT_LAG
        })?;
        Some((during, account.taken_by_starvation(during, unsent)))
    }
}

impl Run {
    pub(crate) fn log_unsent_load(&self, unsent: &mut UnsentLoad, now: Time) {
        let (account, mut counts) = (self.account(), Counts::default());
        self.reports().drivers.values().for_each(|driver| counts += driver.counts);
        unsent.sample(now, counts);
        while let Some((during, lost)) = unsent.take(&account, now) {
            if !lost.is_zero() {
                self.log_to_account(during, RunEvent::Load(LoadEvent::Unsent { lost }));
            }
        }
    }
}
