//! The phases of a run, in order.
//!
//! A successor can restart any phase from its beginning. An error in a phase is recorded as a problem, and the run
//! skips to what can still be done, so that it always ends in a verdict.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use futures::future::try_join_all;
use history::Interval;
use results::{Phase, StoreFailureKind};
use tokio::time::{Instant, sleep_until};
use tracing::info;
use verdict::Load;

use crate::placement::Slot;
use crate::run::Run;
use crate::{Mode, OnFailure};

pub(crate) const WAS_CANCELLED: &str = "the run was cancelled";

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUICK_POLL_INTERVAL: Duration = Duration::from_millis(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// With `--fail-fast`, how long the load goes on after a store failure. A crash often precedes a violation.
const FAIL_FAST_GRACE: Duration = Duration::from_secs(60);
/// A load may be extended by a quarter to make up for the tester's shortfall, and a short one by this much.
const MIN_EXTENSION_LIMIT: Duration = Duration::from_secs(5);
/// The drivers may miss this much more before they hear that the load has ended.
const SHORTFALL_MARGIN: Duration = Duration::from_millis(500);

impl Run {
    pub(crate) async fn run_phases(&self) -> Result<()> {
        loop {
            let phase = self.phase();
            let (outcome, next) = match phase {
                Phase::Starting => (self.unless_stopped(self.start()).await, Phase::Loading),
                Phase::Loading => (self.unless_stopped(self.load()).await, Phase::Healing),
                Phase::Healing => (self.heal().await, Phase::Reading),
                Phase::Reading => {
                    (self.unless_stopped(self.read_back_while_checked()).await, Phase::Checking)
                }
                // A controller that can't save a result exits, and its standby tries on another machine.
                Phase::Checking | Phase::Saving => (Ok(self.check_and_save().await?), Phase::Done),
                Phase::Done => return self.release().await,
            };
            if let Err(problem) = outcome {
                self.note_problem(format!("{problem:#}")).await?;
            }
            let next = if self.state().load.is_none() { next.max(Phase::Checking) } else { next };
            self.update_state(|state| state.phase = next).await?;
            info!("{next}");
        }
    }

    /// Does `work`, unless the run is cancelled or can no longer pass.
    async fn unless_stopped(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let fail_fast = match self.run_spec.on_failure {
            OnFailure::Continue => false,
            OnFailure::Stop => true,
            OnFailure::ReadBack => self.phase() == Phase::Loading,
        };
        let is_over =
            self.until(|state| !state.problems.is_empty() || fail_fast && state.first_violation.is_some());
        tokio::select! {
            biased;
            () = is_over => Ok(()),
            cancelled = async { self.store.wait_for(&coordination::CANCELLED).await } => {
                cancelled?;
                bail!(WAS_CANCELLED)
            }
            done = work => done,
        }
    }

    /// Sends `Begin` in every round, so a replacement driver or nemesis needs no other message.
    async fn load(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        let start = self.state().load.context("the load has no start")?.start;
        let end = start + plan.workload.duration;
        let overdue = end + nemesis::schedule_timeout(plan) + ROLE_FAILOVER_TIMEOUT;
        let (load, faults) = (driver::Begin { since: start }, nemesis::Begin { start, end });
        let (mut driven, mut first_due) = (Instant::now(), None);
        let mut undelivered = driver::Undelivered { oldest: None };
        loop {
            driven = if self.drive(&load).await { Instant::now() } else { driven };
            self.share_undelivered(&mut undelivered).await;
            let now = match self.now() {
                Some(now) if now.0 < end.0 => now,
                _ => self.stamp().await?,
            };
            // Poll the nemesis after reading `now`, so that `done` covers everything up to `now` even if this task
            // stalls.
            let nemesis = self.roles.poll(RoleKind::Nemesis, &faults, POLL_TIMEOUT).await;
            ensure!(
                driven.elapsed() < ROLE_FAILOVER_TIMEOUT,
                "no driver has answered for {ROLE_FAILOVER_TIMEOUT:?}"
            );
            let nemesis = nemesis.into_iter().next().map(|(_, progress)| progress).unwrap_or_default();
            self.reports().note_nemesis(&nemesis);
            if let Some(wait) = nemesis.unwatched {
                self.recall(wait).await;
            }
            // Nothing after a gap is checked, so more load could not find a violation.
            ensure!(
                self.reports().gap_age() < ROLE_FAILOVER_TIMEOUT,
                "the load was ended, since the live recorders' copy of the record has a gap"
            );
            let failed_for = nemesis.failures.first.map(|first| now.since(first.during.until));
            let has_seen_enough = match self.run_spec.on_failure {
                OnFailure::Continue => false,
                OnFailure::Stop => failed_for > Some(FAIL_FAST_GRACE),
                OnFailure::ReadBack => failed_for.is_some(),
            };
            if nemesis.has_given_up || has_seen_enough {
                return Ok(());
            }
            let is_due = nemesis.done && now.0 >= end.0;
            if is_due
                && !self.has_load_to_make_up(now.since(start), now.since(*first_due.get_or_insert(now))).await
            {
                return self.update_state(|state| state.load = Some(Load { start, end: Some(now) })).await;
            }
            ensure!(now.0 < overdue.0, "the nemesis never finished its schedule");
            self.await_next_round().await;
        }
    }

    /// Whether the tester has left so much unsent that the run would be invalid, and may still extend the load for that.
    async fn has_load_to_make_up(&self, lasted: Duration, extended: Duration) -> bool {
        let workload = &self.run_spec.plan.workload;
        let left = MIN_EXTENSION_LIMIT.max(workload.duration / 4).saturating_sub(extended);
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

    /// Polls quickly while the nemesis waits for the drivers' report, since that wait is most of the time between two
    /// episodes.
    async fn await_next_round(&self) {
        let (began, question) = (Instant::now(), nemesis::AwaitsReport { within: POLL_INTERVAL });
        let answers =
            self.roles.poll(RoleKind::Nemesis, &question, POLL_INTERVAL + QUICK_POLL_INTERVAL).await;
        let is_wanted = answers.iter().any(|&(_, is_wanted)| is_wanted);
        sleep_until(began + if is_wanted { QUICK_POLL_INTERVAL } else { POLL_INTERVAL }).await;
    }

    /// A compaction reaches every driver's watches, so each must know how far the others' lag.
    async fn share_undelivered(&self, undelivered: &mut driver::Undelivered) {
        if let Some(history::GroupModel::Watch(_)) = self.run_spec.plan.workload.model.group() {
            let drivers = self.roles.poll(RoleKind::Driver, &*undelivered, POLL_TIMEOUT).await;
            undelivered.oldest = drivers.into_iter().filter_map(|(_, oldest)| oldest).min();
        }
    }

    /// Polls the drivers, forwards their reports to the nemesis, and returns whether any driver answered.
    async fn drive(&self, load: &driver::Begin) -> bool {
        let drivers = self.roles.poll(RoleKind::Driver, load, POLL_TIMEOUT).await;
        let mut report = report_of(drivers.iter().map(|(_, activity)| activity));
        let has_reported = |slot| {
            let is_live = |served: &driver::Served| !served.nodes.is_empty() && !served.is_stalled;
            drivers.iter().any(|(driver, recent)| driver.slot == slot && is_live(&recent.served))
        };
        report.is_partial = Slot::all(RoleKind::Driver, &self.run_spec.plan)
            .any(|slot| !has_reported(slot) && !self.roles.abandoned.borrow().contains(&slot));
        self.roles.poll(RoleKind::Nemesis, &report, POLL_TIMEOUT).await;
        !drivers.is_empty()
    }

    /// Tells the nemesis what the drivers had seen by the end of a past `wait`. Every driver must answer, since any may
    /// have had a key that was still waiting. One that has been replaced since knows nothing.
    async fn recall(&self, wait: Interval) {
        let drivers = self.roles.poll(RoleKind::Driver, &driver::Recall { wait }, POLL_TIMEOUT).await;
        let known = || drivers.iter().filter_map(|(_, activity)| activity.as_ref());
        if drivers.len() == self.run_spec.plan.role_counts().drivers as usize && known().next().is_some() {
            let past = nemesis::PastReport { wait, report: report_of(known()) };
            self.roles.poll(RoleKind::Nemesis, &past, POLL_TIMEOUT).await;
        }
    }

    async fn heal(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        if let Some(Load { start, end: None }) = self.state().load {
            // If no clock answers, the load has no end time, and the run is invalid.
            let end = self.stamp().await.ok();
            self.update_state(|state| state.load = Some(Load { start, end })).await?;
        }
        // A run that can no longer pass does not wait long for a store that may never recover.
        let failover = if self.state().problems.is_empty() { ROLE_FAILOVER_TIMEOUT } else { Duration::ZERO };
        let stop = |slot| {
            self.roles.ask(slot, &driver::Stop, plan.workload.timeout * 3 + failover.max(POLL_INTERVAL * 8))
        };
        let heal_limit =
            if failover.is_zero() { POLL_INTERVAL * 20 } else { nemesis::finish_timeout(plan) + failover };
        let (stopped, healed) = tokio::join!(
            try_join_all(Slot::all(RoleKind::Driver, plan).map(stop)),
            self.roles.ask(Slot::NEMESIS, &nemesis::Finish, heal_limit),
        );
        self.reports().faults_in_force.clear();
        self.reports().note_drivers(stopped?);
        self.commit_counts().await?;
        let (_, healed) = healed?;
        ensure!(
            healed.confirmed || self.is_worth_reading_anyway().await?,
            "the store did not recover after the last fault: {}",
            healed.detail
        );
        let healed = self.stamp().await?;
        self.update_state(|state| state.healed = Some(healed)).await
    }

    /// Whether to make the final reads although the store did not recover. The journal already rules out a pass, and
    /// the nodes that still serve may show a lost write. But a queue that lacks a machine may correctly appear empty.
    async fn is_worth_reading_anyway(&self) -> Result<bool> {
        let journal = nemesis::read_journal(&self.store).await?;
        let has_failed = journal.store_failures().any(|failure| failure.kind == StoreFailureKind::NoRecovery);
        Ok(has_failed
            || journal.given_up.is_some() && !self.run_spec.plan.workload.model.properties().needs_drain)
    }

    /// On a fleet, frees the machines, which ends this process too. A local run ends with its command.
    async fn release(&self) -> Result<()> {
        self.publish_status().await?;
        if self.run_spec.mode == Mode::Fleet {
            self.world.release_machines().await?;
        }
        std::future::pending().await
    }
}

fn report_of<'a>(drivers: impl Iterator<Item = &'a driver::RecentActivity>) -> nemesis::DriverReport {
    let (mut report, mut untested_keys) = (nemesis::DriverReport::default(), Vec::new());
    let convert = |&driver::Tries { node, observes, ref issued, hangs }: &driver::Tries| nemesis::Tries {
        node,
        observes,
        issued: issued.clone(),
        hangs,
    };
    for driver::RecentActivity { stretches, outstanding, served } in drivers {
        report.stretches.extend(stretches);
        report.outstanding.extend(outstanding);
        report.reads.extend(served.read);
        report.writes.extend(served.write);
        report.nodes.extend(served.nodes.clone());
        report.unserved_keys.extend(served.unserved_key);
        report.unreadable_keys.extend(served.unreadable_key);
        report.unlucky_keys.extend(&served.unlucky_keys);
        report.hung_keys.extend(served.hung_key);
        report.as_of = report.as_of.into_iter().chain(served.as_of).min_by_key(|time| time.0);
        let driver::Availability {
            has_successes,
            may_be_overloaded,
            fails_most,
            fails_writes,
            fails_reads,
            failing_nodes,
        } = &served.availability;
        let keys = served.unserved_key.into_iter().chain(served.unreadable_key);
        if !has_successes {
            untested_keys.extend(keys);
        }
        report.has_successes |= has_successes;
        report.tries.extend(served.tries.iter().map(convert));
        report.key_tries.extend(served.key_tries.iter().map(|(key, tries)| (*key, convert(tries))));
        report.overload.is_possible |= may_be_overloaded;
        report.overload.fails_most |= fails_most;
        report.overload.fails_writes |= fails_writes;
        report.overload.fails_reads |= fails_reads;
        report.overload.failing_nodes.extend(failing_nodes);
    }
    // A driver with few workers may have no success at all while the others see an overloaded store.
    if report.overload.is_possible {
        report.unlucky_keys.extend(untested_keys);
    }
    report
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
    fn the_key_of_a_driver_with_no_success_may_be_unlucky_only_if_another_sees_an_overload() {
        for may_be_overloaded in [false, true] {
            let mut drivers = [(); 2].map(|()| driver::RecentActivity::default());
            drivers[0].served.unserved_key = Some((7, history::Time(0)));
            drivers[1].served.availability =
                driver::Availability { has_successes: true, may_be_overloaded, ..Default::default() };
            assert_eq!(report_of(drivers.iter()).unlucky_keys.len(), usize::from(may_be_overloaded));
        }
    }

    #[test]
    fn a_waiting_key_is_reported_with_the_requests_of_its_own_lanes() {
        use history::{NodeId, Time};
        let tries = |node, at| driver::Tries {
            node: NodeId(node),
            observes: false,
            issued: vec![Time(at), Time(1)],
            hangs: true,
        };
        let mut drivers = [(); 2].map(|()| driver::RecentActivity::default());
        drivers[0].served.unserved_key = Some((7, Time(0)));
        drivers[0].served.key_tries = vec![(7, tries(0, 2))];
        drivers[0].served.tries = vec![tries(0, 2), tries(1, 3)];
        drivers[1].served.tries = vec![tries(0, 9)];
        let reported = report_of(drivers.iter()).key_tries.into_iter().map(|(key, it)| (key, it.issued));
        assert_eq!(Vec::from_iter(reported), [(7, vec![Time(2), Time(1)])]);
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
