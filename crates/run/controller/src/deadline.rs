//! When the load ends: after the plan's duration of time that counts in [the account](results::account), and after it
//! has made up for what was not sent.

use std::time::Duration;

use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use history::{Interval, Time};
use plan::{Plan, Workload};
use results::Counts;
use results::account::Account;
use results::spans::later;

use crate::run::{FailureCounts, Run};

const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A load may be extended by a quarter to make up for the tester's shortfall, and a short one by this much.
const MIN_EXTENSION_LIMIT: Duration = Duration::from_secs(5);
/// The drivers may miss this much more before they hear that the load has ended.
const SHORTFALL_MARGIN: Duration = Duration::from_millis(500);
/// Starved load is made up in full until the load has been extended by so many times its duration. Runs that starve each other
/// would otherwise keep each other going.
const FULL_EXTENSION: u32 = 2;
/// After that it is made up only for a pass that is within reach of a load of so many times its duration.
const LONGEST_LOAD: f64 = 10.0;
/// The verdict counts whole steps of the record, and so finds a little less than the drivers do.
const PASS_MARGIN: f64 = 1.1;

/// A load's account, as of one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Deadline {
    /// The end that suspensions and incidents call for.
    base: Time,
    /// How much starved load may be made up after that.
    unsent: Duration,
    /// How much there is.
    all_unsent: Duration,
    /// How long the episodes took that were repeated for starvation.
    repeated: Duration,
    pub is_extension_spent: bool,
}

/// What the leader keeps from one round of the load to the next.
#[derive(Default)]
pub(crate) struct Extensions {
    for_starvation: Duration,
    /// The end that the latency probes of starved time call for.
    for_probes: Option<Time>,
    /// How much time had counted when the load was first due to end.
    first_due: Option<Duration>,
}

impl Deadline {
    /// So much unsent load is `unlogged` as yet.
    pub fn of(plan: &Plan, account: &Account, start: Time, now: Time, unlogged: Duration) -> Deadline {
        let until = if account.open_suspension().is_some() { now } else { Time(i64::MAX) };
        let (load, limit) = (Interval { from: start, until }, plan.tester.max_extension);
        let (lost, repeated) = (account.lost().length_within(load), account.repeated(load));
        Deadline {
            base: start + plan.workload.duration + account.only_suspended(load) + lost.min(limit),
            unsent: (account.unsent() + unlogged).min(limit.saturating_sub(lost + repeated)),
            all_unsent: account.unsent() + unlogged,
            repeated,
            is_extension_spent: account.extension_needed(load) >= limit,
        }
    }

    pub fn time_left(&self, now: Time) -> Duration {
        (self.base + self.unsent).since(now)
    }
}

impl Extensions {
    /// Starvation puts the end off only to a time that is still to come, since the nemesis begins its last recovery window
    /// again at each change. It puts it off no further than the `most` that is now worth it.
    pub fn end(&mut self, deadline: &Deadline, now: Time, most: Duration) -> Time {
        let wanted = deadline.unsent.min(most.max(self.for_starvation));
        if (deadline.base + wanted).0 > now.0 {
            self.for_starvation = wanted;
        }
        self.agreed_end(deadline)
    }

    fn agreed_end(&self, deadline: &Deadline) -> Time {
        self.for_probes.into_iter().fold(deadline.base + self.for_starvation, later)
    }

    /// When the nemesis must have finished its schedule.
    pub fn latest_end(&self, deadline: &Deadline, plan: &Plan) -> Time {
        let overrun = nemesis::schedule_timeout(plan) + ROLE_FAILOVER_TIMEOUT + deadline.repeated;
        self.agreed_end(deadline) + overrun
    }
}

impl Run {
    fn deadline(&self, start: Time, now: Time) -> Deadline {
        Deadline::of(&self.run_spec.plan, &self.account(), start, now, Duration::ZERO)
    }

    /// How much more load is to come, unless the schedule outlasts it.
    pub(crate) fn load_left(&self, now: Time) -> Duration {
        self.load_so_far().map(|load| self.deadline(load.start, now).time_left(now)).unwrap_or_default()
    }

    /// For how long starvation may extend a `load` that has this `deadline`.
    pub(crate) fn worth_making_up(&self, load: Interval, deadline: &Deadline) -> Duration {
        let (workload, lasted) = (&self.run_spec.plan.workload, self.account().counted().length_within(load));
        let (reports, mut counts) = (self.reports(), Counts::default());
        reports.drivers.values().for_each(|driver| counts += driver.counts);
        let most = useful_extension(workload, counts, 1.0 - deadline.all_unsent.div_duration_f64(lasted));
        let FailureCounts { violated_keys, store_failures, .. } = reports.failures_seen();
        match violated_keys + store_failures {
            _ if reports.invalid_reason.is_some() || reports.ignores_holds => Duration::ZERO,
            0 => most,
            _ => most.min(workload.duration * FULL_EXTENSION),
        }
    }

    /// Whether the record bears out the `deadline` of this `load`: no other incident or suspension has been or is in
    /// progress, that the load could still make up for.
    pub(crate) async fn is_final(&self, deadline: &Deadline, load: Interval) -> bool {
        // Without the record the run can't pass, however long its load.
        if !self.account().suspensions().is_empty() {
            self.flush_events().await.ok();
        }
        self.read_account().await.ok();
        let (account, latest) = (self.account(), self.deadline(load.from, load.until));
        let is_spent = account.lost().length_within(load) > self.run_spec.plan.tester.max_extension;
        account.open_suspension().is_none()
            && latest.base == deadline.base
            && (is_spent || !self.has_unlogged_incident())
    }

    /// Puts off the end of a `load` that is due, if it has latency probes to make again. Returns whether it did.
    pub(crate) async fn extends_for_probes(
        &self,
        load: Interval,
        deadline: &Deadline,
        extensions: &mut Extensions,
    ) -> bool {
        let lost = self.account().lost().length_within(load);
        let left =
            self.run_spec.plan.tester.max_extension.saturating_sub(lost + load.until.since(deadline.base));
        let more = self.time_for_starved_probes(load, left).await;
        extensions.for_probes = (!more.is_zero()).then(|| load.until + more).or(extensions.for_probes);
        !more.is_zero()
    }

    /// Whether the tester has left so much of a `load` unsent that the run would be invalid, and may still extend the load
    /// for that. Call it only once the load is due to end.
    pub(crate) async fn has_load_to_make_up(&self, load: Interval, extensions: &mut Extensions) -> bool {
        let (workload, account) = (&self.run_spec.plan.workload, self.account());
        let counted = account.counted().length_within(load).saturating_sub(extensions.for_starvation);
        let extended = counted.saturating_sub(*extensions.first_due.get_or_insert(counted));
        let left = shortfall_limit(workload).saturating_sub(extended);
        let lasted = account.unsuspended().length_within(load);
        let seems_so = || {
            let delivered = |driver: &driver::Progress| driver.counts.offered - driver.counts.missed;
            let delivered: u64 = self.reports().drivers.values().map(delivered).sum();
            Duration::from_secs(delivered)
                .checked_div(workload.rate)
                .is_some_and(|delivered| is_worth_extending(delivered, lasted, left, workload.duration))
        };
        if !seems_so() {
            return false;
        }
        // Counts that are a moment old overstate the shortfall.
        let drivers = self.roles.poll(RoleKind::Driver, &driver::Poll, POLL_TIMEOUT).await;
        self.reports().note_drivers(drivers);
        seems_so()
    }
}

/// For how long to make up for starvation, if the load goes on with these `counts`, and starvation leaves so much `worth` of
/// each second.
///
/// A load that would be too light even then is not extended at all. That would gain no pass, and would cost a short run the
/// one that it has by the seconds that are always allowed.
fn useful_extension(workload: &Workload, counts: Counts, worth: f64) -> Duration {
    let planned = workload.duration.as_secs_f64();
    let time_for =
        |share: f64, sent: u64| planned * PASS_MARGIN * share * counts.offered as f64 / sent.max(1) as f64;
    let for_min_rate = time_for(workload.min_rate, counts.issued);
    let for_the_tester = time_for(verdict::TESTERS_MIN_SHARE, counts.offered.saturating_sub(counts.missed));
    let longest = planned / worth.max(LONGEST_LOAD.recip());
    if for_min_rate > longest || for_the_tester > longest + shortfall_limit(workload).as_secs_f64() {
        return Duration::ZERO;
    }
    let needed = Duration::from_secs_f64(for_min_rate.max(for_the_tester));
    needed.saturating_sub(workload.duration).max(workload.duration * FULL_EXTENSION)
}

fn shortfall_limit(workload: &Workload) -> Duration {
    MIN_EXTENSION_LIMIT.max(workload.duration / 4)
}

/// Whether to go on with a load that has `delivered` so much of the time that it `lasted`, and has an extension `left`.
///
/// More load can use up the seconds that are always allowed. So a load that is only just within its allowance is
/// extended only if, at its rate so far, that would make it safe.
fn is_worth_extending(delivered: Duration, lasted: Duration, left: Duration, planned: Duration) -> bool {
    if delivered.is_zero() || lasted.is_zero() || left.is_zero() {
        return false;
    }
    let exceeds = |lost, lasted| verdict::exceeds_allowance(lost, lasted, planned);
    let lost = lasted.saturating_sub(delivered);
    let lost_by_then = lost.mul_f64((lasted + left).div_duration_f64(lasted));
    exceeds(lost, lasted)
        || exceeds(lost + SHORTFALL_MARGIN, lasted)
            && !exceeds(lost_by_then + SHORTFALL_MARGIN, lasted + left)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_extension_is_only_for_a_pass_that_lacks_load_and_is_within_reach() {
        let workload = Workload { duration: Duration::from_secs(10), rate: 100, ..Workload::default() };
        let extension = |issued, missed, worth| {
            let counts = Counts { offered: 1000, issued, missed, ..Counts::default() };
            useful_extension(&workload, counts, worth).as_secs()
        };
        assert_eq!([200, 60, 20].map(|issued| extension(issued, 0, 0.05)), [20, 35, 0]);
        assert_eq!([500, 150, 50].map(|issued| extension(issued, 1000 - issued, 0.05)), [20, 48, 0]);
        // This load would be too heavy for its tester on a calm host too.
        assert_eq!(extension(150, 850, 0.5), 0);
    }

    #[test]
    fn a_load_within_its_allowance_is_not_extended_until_it_is_over_it() {
        let extends = |delivered_ms, seconds| {
            let planned = Duration::from_secs(seconds);
            is_worth_extending(Duration::from_millis(delivered_ms), planned, MIN_EXTENSION_LIMIT, planned)
        };
        // At this rate, 13 s would lose 7.6 s.
        assert!(!extends(3300, 8));
        assert!(extends(2900, 8));
        assert!(extends(11_300, 16));
        assert!(!extends(12_000, 16));
    }
}
