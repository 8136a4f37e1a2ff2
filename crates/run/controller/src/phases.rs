//! The phases of a run, in order.
//!
//! A successor can restart any phase from its beginning. An error in a phase is recorded as a problem, and the run
//! skips to what can still be done, so that it always ends in a verdict.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use futures::future::try_join_all;
use history::{Interval, Time};
use results::event_log::{HealthEvent, LoggedEvent, RunEvent};
use results::{Phase, Problem};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::info;
use verdict::Load;

use crate::deadline::{Deadline, Extensions};
use crate::placement::Slot;
use crate::retirements::Retirements;
use crate::run::Run;
use crate::shares;
use crate::unsent_load::UnsentLoad;
use crate::{Mode, OnFailure};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const QUICK_POLL_INTERVAL: Duration = Duration::from_millis(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the drivers hear that the nemesis is there.
const PACING_INTERVAL: Duration = Duration::from_millis(200);
/// With `--fail-fast`, how long the load goes on after a store failure. A crash often precedes a violation.
const FAIL_FAST_GRACE: Duration = Duration::from_secs(60);
/// With `--fail-fast`, how long the store may take to recover after a witness, so that the run ends within 5 s of it.
const FAIL_FAST_HEAL_LIMIT: Duration = Duration::from_millis(2500);

impl Run {
    pub(crate) async fn run_phases(&self) -> Result<()> {
        loop {
            let phase = self.phase();
            let (outcome, next) = match phase {
                Phase::Starting => (self.unless_stopped(self.start()).await, Phase::Loading),
                Phase::Loading => (self.unless_stopped(self.load_with_settled_reads()).await, Phase::Healing),
                Phase::Healing => (self.heal().await, Phase::Reading),
                Phase::Reading => {
                    (self.unless_stopped(self.read_back_while_checked()).await, Phase::Checking)
                }
                // A controller that can't save a result exits, and its standby tries on another machine.
                Phase::Checking | Phase::Saving => (Ok(()), self.check_and_save().await?),
                Phase::Replacing => return self.publish_status().await,
                Phase::Done => return self.release().await,
            };
            if self.phase() == Phase::Replacing {
                continue;
            }
            if let Err(error) = outcome {
                let problem = error.downcast().unwrap_or_else(|error| Problem::Other(format!("{error:#}")));
                self.note_problem(problem).await?;
            }
            if phase == Phase::Reading {
                self.log_last_incident().await;
                self.log_open_spells();
            }
            let next = if self.state().load.is_none() { next.max(Phase::Checking) } else { next };
            self.update_state(|state| state.phase = next).await?;
            info!("{next}");
        }
    }

    /// Does `work`, unless the run is cancelled or can no longer pass.
    async fn unless_stopped(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let may_stop = self.run_spec.on_failure == OnFailure::Stop || self.phase() == Phase::Loading;
        let is_over =
            self.until(|state| !state.problems.is_empty() || may_stop && self.is_ended_by_violation(state));
        tokio::select! {
            biased;
            () = is_over => Ok(()),
            cancelled = async { self.store.wait_for(&coordination::CANCELLED).await } => {
                cancelled?;
                bail!(Problem::Cancelled)
            }
            done = work => done,
        }
    }

    /// Sends `Begin` in every round, so a replacement driver or nemesis needs no other message.
    pub(crate) async fn load(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        let start = self.state().load.context("the load has no start")?.start;
        let (load, time) = (driver::Begin { since: start }, self.context.active_time());
        let mut driven = time.stopwatch();
        let (mut extensions, mut unsent) = (Extensions::default(), UnsentLoad::default());
        let (mut paced, mut failed, mut last_burst) = (None, None, start);
        let mut undelivered = driver::Undelivered { oldest: None };
        let mut retired_queues = Retirements::default();
        let mut shares = shares::initial(plan).map(|shares| (shares, Instant::now()));
        loop {
            driven = if self.drive(&load).await { time.stopwatch() } else { driven };
            self.share_undelivered(&mut undelivered).await;
            self.share_retired_queues(&mut retired_queues).await;
            if let Some((current, _)) = shares.as_ref().filter(|(_, at)| at.elapsed() > shares::INTERVAL) {
                shares = Some((self.share_load(current).await, Instant::now()));
            }
            let now = match self.now() {
                Some(now) if !self.load_left(now).is_zero() => now,
                _ => self.stamp().await?,
            };
            let unlogged = self.log_unsent_load(&mut unsent, now);
            let (so_far, deadline) = (
                Interval { from: start, until: now },
                Deadline::of(plan, &self.account(), start, now, unlogged),
            );
            let end = extensions.end(&deadline, now, self.worth_making_up(so_far, &deadline));
            // Poll the nemesis after reading `now`, so that `done` covers everything up to `now` even if this task
            // stalls.
            let begin = nemesis::Begin { start, end, is_extension_spent: deadline.is_extension_spent };
            let nemesis = self.roles.poll(RoleKind::Nemesis, &begin, POLL_TIMEOUT).await;
            ensure!(
                driven.elapsed() < ROLE_FAILOVER_TIMEOUT,
                "no driver has answered for {ROLE_FAILOVER_TIMEOUT:?}"
            );
            let nemesis = nemesis.into_iter().next().map(|(_, progress)| progress);
            if let Some(is_paused) = nemesis.as_ref().map(|nemesis| nemesis.is_load_paused)
                && paced.is_none_or(|(was_paused, at)| {
                    was_paused != is_paused || Instant::now() > at + PACING_INTERVAL
                })
            {
                paced = Some((is_paused, Instant::now()));
                self.pace_drivers(is_paused).await;
            }
            let nemesis = nemesis.unwrap_or_default();
            if let Some(until) = nemesis.burst_until.filter(|until| until.0 > now.0.max(last_burst.0)) {
                last_burst = until;
                self.roles.poll(RoleKind::Driver, &driver::Burst { until }, POLL_TIMEOUT).await;
            }
            self.follow_idle_script(nemesis.idle_until, now).await?;
            self.reports().note_nemesis(&nemesis);
            // Nothing after a gap is checked, so more load could not find a violation.
            ensure!(
                self.reports().gap_age() < ROLE_FAILOVER_TIMEOUT,
                "the load was ended, since the live recorders' copy of the record has a gap"
            );
            failed = failed.or(self.failed_at(&nemesis));
            let failed_for = failed.map(|at| now.since(at));
            let has_seen_enough = match (self.run_spec.on_failure, failed_for) {
                (OnFailure::Continue, _) => false,
                (OnFailure::Stop, Some(failed_for)) => failed_for > FAIL_FAST_GRACE,
                (OnFailure::Stop, None) => self.is_invalid_for_good(),
                (OnFailure::ReadBack, _) => failed_for.is_some(),
            };
            if nemesis.has_given_up || nemesis.ends_experiment || has_seen_enough {
                return Ok(());
            }
            let is_settling = self.reports().is_settling;
            let is_hopeless = nemesis.invalid_reason.is_some() || nemesis.ignores_holds;
            if !is_settling
                && nemesis.done
                && now.0 >= end.0
                && !self.has_load_to_make_up(so_far, &mut extensions).await
                && self.is_final(&deadline, so_far).await
                && (is_hopeless || !self.extends_for_probes(so_far, &deadline, &mut extensions).await)
            {
                return self.update_state(|state| state.load = Some(Load { start, end: Some(now) })).await;
            }
            let is_overdue = now.0 >= extensions.latest_end(&deadline, plan).0;
            ensure!(
                !is_overdue || !self.is_final(&deadline, so_far).await,
                "the nemesis never finished its schedule"
            );
            self.await_next_round().await;
        }
    }

    /// Whether the run is invalid, and more load is unlikely to show more. A fault that has garbled one reply may next damage a
    /// value that can be read, and so gets the time that a crash does.
    fn is_invalid_for_good(&self) -> bool {
        let has_faults = !self.run_spec.plan.faults.planned_kinds().is_empty();
        let (reports, grace) = (self.reports(), if has_faults { FAIL_FAST_GRACE } else { Duration::ZERO });
        reports.invalid_reason.is_some()
            || reports.lost_reply.as_ref().is_some_and(|(_, at)| at.elapsed() >= grace)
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

    /// Gives the drivers their `current` shares, and returns the next.
    async fn share_load(&self, current: &driver::Shares) -> driver::Shares {
        let mut busy = vec![0.0; current.0.len()];
        for (driver, fraction) in self.roles.poll(RoleKind::Driver, current, POLL_TIMEOUT).await {
            busy[driver.slot.index as usize] = fraction;
        }
        shares::adjusted(current, &busy)
    }

    /// A compaction reaches every driver's watches, so each must know how far the others' lag.
    async fn share_undelivered(&self, undelivered: &mut driver::Undelivered) {
        if let Some(history::GroupModel::Watch(_)) = self.run_spec.plan.workload.model.group() {
            let drivers = self.roles.poll(RoleKind::Driver, &*undelivered, POLL_TIMEOUT).await;
            undelivered.oldest = drivers.into_iter().filter_map(|(_, oldest)| oldest).min();
        }
    }

    /// One driver's unknown dequeue could explain the loss of any driver's message, so all must leave its queue.
    async fn share_retired_queues(&self, retirements: &mut Retirements) {
        if !self.run_spec.plan.retires_queues() {
            return;
        }
        // The second exchange passes on the news of the first.
        for _ in 0..2 {
            let replies = self.roles.poll(RoleKind::Driver, &retirements.take_request(), POLL_TIMEOUT).await;
            if !retirements.hear(replies.into_iter().map(|(driver, reply)| (driver.number, reply))) {
                return;
            }
        }
    }

    /// Polls the drivers, forwards their reports to the nemesis, and returns whether any driver answered.
    async fn drive(&self, load: &driver::Begin) -> bool {
        let drivers = self.roles.poll(RoleKind::Driver, load, POLL_TIMEOUT).await;
        let mut report = report_of(drivers.iter().map(|(_, activity)| activity));
        let has_reported = |slot| {
            drivers.iter().any(|(driver, recent)| driver.slot == slot && !recent.served.nodes.is_empty())
        };
        report.is_partial = Slot::all(RoleKind::Driver, &self.run_spec.plan)
            .any(|slot| !has_reported(slot) && !self.roles.abandoned.borrow().contains(&slot));
        report.probed.take_if(|_| report.is_partial);
        report.last_incident =
            self.account().incidents().iter().map(|it| it.during()).max_by_key(|it| it.until.0);
        // A first start that failed was another cluster's.
        let of_first_start = u64::from(self.reports().failed_first_start.is_some());
        let failures = self.reports().announced;
        report.has_failure = failures.violated_keys + failures.store_failures > of_first_start;
        let replies = self.roles.poll(RoleKind::Nemesis, &report, POLL_TIMEOUT).await;
        let owed = driver::Owed(replies.into_iter().flat_map(|(_, owed)| owed).collect());
        if !owed.0.is_empty() {
            self.roles.poll(RoleKind::Driver, &owed, POLL_TIMEOUT).await;
        }
        !drivers.is_empty()
    }

    pub(crate) async fn pace_drivers(&self, is_paused: bool) {
        self.roles.poll(RoleKind::Driver, &driver::Pacing { is_paused }, POLL_TIMEOUT).await;
    }

    /// Has the drivers log, until `work` is done, that they are out of the store's way. It is repeated for replacements.
    pub(crate) async fn while_probing<T>(&self, work: impl Future<Output = T>) -> T {
        let probe = async {
            loop {
                self.pace_drivers(true).await;
                sleep(POLL_INTERVAL).await;
            }
        };
        let done = tokio::select! {
            biased;
            done = work => done,
            never = probe => never,
        };
        self.pace_drivers(false).await;
        done
    }

    async fn heal(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        if let Some(Load { start, end: None }) = self.state().load {
            // If no clock answers, the load has no end time, and the run is invalid.
            let end = self.stamp().await.ok();
            self.update_state(|state| state.load = Some(Load { start, end })).await?;
        }
        // A run that can no longer pass does not wait long for a store that may never recover.
        let has_its_answer =
            self.run_spec.on_failure == OnFailure::Stop && self.is_ended_by_violation(&self.state());
        let is_hurried = has_its_answer || !self.state().problems.is_empty();
        let failover = if is_hurried { Duration::ZERO } else { ROLE_FAILOVER_TIMEOUT };
        let request = driver::Stop { is_hurried };
        let stop = |slot| {
            self.roles.ask(slot, &request, plan.workload.timeout * 3 + failover.max(POLL_INTERVAL * 8))
        };
        let heal_limit = match (has_its_answer, is_hurried) {
            (true, _) => FAIL_FAST_HEAL_LIMIT,
            (false, true) => POLL_INTERVAL * 20,
            (false, false) => nemesis::finish_timeout(plan) + failover,
        };
        let has_finished = SetOnce::new();
        let stop_all = try_join_all(Slot::all(RoleKind::Driver, plan).map(stop));
        // A driver stops only once its requests have ended, which a pause does not wait for.
        let clear_the_way = async {
            if timeout(plan.store.ready.heal / 4, has_finished.wait()).await.is_err() {
                self.while_probing(has_finished.wait()).await;
            }
        };
        let finish = async {
            let since = self.now();
            let mut healed = self.roles.ask(Slot::NEMESIS, &nemesis::Finish, heal_limit).await;
            while healed.is_err() && !is_hurried && since.is_some_and(|it| self.is_prolonged(heal_limit, it))
            {
                healed = self.roles.ask(Slot::NEMESIS, &nemesis::Finish, heal_limit / 4).await;
            }
            has_finished.set(()).ok();
            healed
        };
        let (stopped, healed, ()) = tokio::join!(stop_all, finish, clear_the_way);
        self.reports().faults_in_force.clear();
        self.reports().note_drivers(stopped?);
        self.commit_counts().await?;
        if has_its_answer && !healed.as_ref().is_ok_and(|(_, healed)| healed.confirmed) {
            return Ok(());
        }
        let (_, healed) = healed?;
        let is_harmed = self.adopt_harm().await?;
        if is_harmed && !healed.confirmed {
            self.require_healed_survivors().await?;
        }
        ensure!(
            healed.confirmed || is_harmed || self.is_worth_reading_anyway().await?,
            "the store did not recover after the last fault: {}",
            healed.detail
        );
        let (is_unrecovered, healed) = (!healed.confirmed && !is_harmed, self.stamp().await?);
        self.update_state(|state| (state.healed, state.is_unrecovered) = (Some(healed), is_unrecovered)).await
    }

    /// Whether to make the final reads although the store did not recover. That already rules out a pass, and
    /// the nodes that still serve may show a lost write. But a queue that lacks a machine may correctly appear empty.
    async fn is_worth_reading_anyway(&self) -> Result<bool> {
        let journal = nemesis::read_journal_without_episodes(&self.store).await?;
        let is_watched = |logged: &LoggedEvent| logged.event == RunEvent::Health(HealthEvent::ClusterWatched);
        let has_failed = !self.log.read_where(0, is_watched).await?.0.is_empty();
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
    let always = Interval { from: Time(i64::MIN), until: Time(i64::MAX) };
    let mut report = nemesis::DriverReport { probed: Some(always), ..Default::default() };
    for driver::RecentActivity { stretches, outstanding, served, probed, is_paused } in drivers {
        report.stretches.extend(stretches);
        report.outstanding.extend(outstanding);
        report.reads.extend(served.read);
        report.writes.extend(served.write);
        let shard_writes = served.shard_writes.iter().enumerate();
        report.shard_writes.extend(shard_writes.filter_map(|(shard, sent)| Some((shard, (*sent)?))));
        report.shards = report.shards.max(served.shard_writes.len());
        report.nodes.extend(served.nodes.clone());
        report.owed.extend(served.owed.clone());
        report.first_failures.extend(served.first_failures.clone());
        report.shard_waits.extend(served.shard_waits.clone());
        report.unserved_keys.extend(served.unserved_key);
        report.unreadable_keys.extend(served.unreadable_key);
        report.as_of = report.as_of.into_iter().chain(served.as_of).min_by_key(|time| time.0);
        report.is_paused |= is_paused;
        report.last_stall = report.last_stall.into_iter().chain(served.last_stall).max_by_key(|time| time.0);
        report.probed = report.probed.zip(*probed).map(|(all, one)| Interval {
            from: Time(all.from.0.max(one.from.0)),
            until: Time(all.until.0.min(one.until.0)),
        });
    }
    report.probed.take_if(|probed| *probed == always);
    report
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_drivers_have_probed_only_for_as_long_as_all_of_them_have() {
        let probed = |spans: &[Option<(i64, i64)>]| {
            let interval = |(from, until)| Interval { from: Time(from), until: Time(until) };
            let driver = |span: &Option<_>| driver::RecentActivity {
                probed: span.map(interval),
                ..Default::default()
            };
            report_of(Vec::from_iter(spans.iter().map(driver)).iter())
                .probed
                .map(|it| (it.from.0, it.until.0))
        };
        assert_eq!(probed(&[Some((1, 8)), Some((3, 9))]), Some((3, 8)));
        assert_eq!([probed(&[Some((1, 8)), None]), probed(&[])], [None, None]);
    }
}
