//! Polls the roles, and publishes the run's status for the live view.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use coordination::timeouts::{GAP_CERTAINTY, MAX_SILENCE};
use coordination::{Key, RoleKind};
use history::{Interval, Skew, Time};
use results::{Phase, Problem, Status};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::run::FailureCounts;
use crate::run::{Run, shorten};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the drivers' counts are committed, and the status is published.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(1);
const INCIDENTS_SHOWN: usize = 10;

pub const STATUS: Key<Status> = Key::new("status");

impl Run {
    /// Returns only if the coordination store fails.
    pub(crate) async fn publish_statuses(&self) -> Result<Infallible> {
        let mut published = (Instant::now(), None);
        loop {
            self.poll_roles().await?;
            self.polled.notify_one();
            let news = Some((self.phase(), self.reports().announced));
            if published.0.elapsed() >= PUBLISH_INTERVAL || published.1 != news {
                published = (Instant::now(), news);
                self.commit_counts().await?;
                // This status only serves the live view, so its loss must not end the controller.
                if !self.is_catching_up()
                    && let Err(error) = self.publish_status().await
                {
                    warn!("can't publish the status: {error:#}");
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Whether this controller has just taken over, and would replace its predecessor's status with zeroes.
    fn is_catching_up(&self) -> bool {
        self.phase() == Phase::Loading && (self.reports().drivers.is_empty() || self.now().is_none())
    }

    pub(crate) async fn poll_roles(&self) -> Result<()> {
        let (drivers, checkers) = tokio::join!(
            self.roles.poll(RoleKind::Driver, &driver::Poll, POLL_TIMEOUT),
            self.roles.poll(RoleKind::Checker, &live_check::Poll, POLL_TIMEOUT),
        );
        let violated = checkers.iter().filter(|(_, progress)| progress.violated_keys > 0);
        let first = violated.filter_map(|(_, progress)| progress.first.or(self.now())).min_by_key(|at| at.0);
        let violated_keys = || self.reports().checkers.values().map(|one| one.violated_keys).sum::<u64>();
        let violated_before = violated_keys();
        {
            let mut reports = self.reports();
            let has_gap =
                self.world.record_health().has_gap || reports.checkers.values().any(|one| one.has_gap);
            let since = reports.gap_since.take().unwrap_or_else(|| self.context.active_time().stopwatch());
            reports.gap_since = has_gap.then_some(since);
            reports.waiting = drivers.iter().find_map(|(_, progress)| progress.waiting.clone());
            reports.note_drivers(drivers);
            reports
                .checkers
                .extend(checkers.into_iter().map(|(checker, progress)| (checker.slot.index, progress)));
        }
        if first.is_some() && self.state().first_violation.is_none() {
            self.update_state(|state| state.first_violation = first).await?;
        }
        if violated_keys() > violated_before {
            self.look_for_new_violation().await?;
        }
        Ok(())
    }

    pub(crate) async fn publish_status(&self) -> Result<()> {
        Ok(self.store.put(&STATUS, &self.status()).await?)
    }

    fn awaited_roles(&self) -> Option<String> {
        let time = self.context.active_time();
        let names = time.silent_roles().into_iter().map(|role| role.name.to_string());
        let names = names.reduce(|list, next| list + ", " + &next).filter(|_| time.is_paused())?;
        Some(format!("{names} to answer again (for at most {MAX_SILENCE:?})"))
    }

    fn status(&self) -> Status {
        let (account, load) = (self.account(), self.load_so_far());
        let load = load.map(|load| Interval { from: load.start, until: load.end.unwrap_or(Time(i64::MAX)) });
        let uncounted = load.map(|load| account.lost().length_within(load)).unwrap_or_default();
        let incidents = account.incidents();
        let (state, reports, now) = (self.state(), self.reports(), self.now());
        let since = |then: i128, now: Time| {
            u64::try_from(now.latest(Skew(0)).0 - then).ok().map(Duration::from_nanos)
        };
        let slowest = reports.checkers.values().map(|checker| checker.watermark.0).min();
        // Once the record is being gathered, what the recorders lose may no longer matter.
        let has_gap = reports.gap_age() >= GAP_CERTAINTY && state.phase < Phase::Checking;
        let gap = has_gap.then(|| "the record has a gap".to_owned());
        let is_skewed = reports.drivers.values().any(|driver| driver.is_skew_over_limit);
        let skew = is_skewed.then(|| "the skew bound stays over tester.skew_limit".to_owned());
        let FailureCounts { violated_keys, store_failures, .. } = reports.failures_to_show(state.phase);
        let store_failure = reports.store_failures.first.as_ref().or(reports.missed.first());
        let store_failure = store_failure.filter(|_| store_failures > 0).map(|it| it.evidence.clone());
        let mut status = Status {
            phase: state.phase,
            elapsed: state
                .load
                .and_then(|load| since(load.start.0.into(), load.end.or(now)?))
                .unwrap_or_default(),
            uncounted,
            incidents: incidents[incidents.len().saturating_sub(INCIDENTS_SHOWN)..].to_vec(),
            acknowledged: self.world.record_health().acknowledged,
            faults_in_force: reports.faults_in_force.clone(),
            checking_lag: slowest.and_then(|watermark| since(watermark, now?)),
            violated_keys,
            store_failures,
            has_suspicion: reports.failures_seen().has_lost_reply
                || state.problems.iter().any(|problem| *problem != Problem::Cancelled),
            cannot_pass: gap
                .or(store_failure)
                .or(reports.invalid_reason.clone())
                .or(reports.lost_reply.clone().map(|(why, _)| why))
                .or(state.problems.first().map(Problem::to_string))
                .or(reports.unexplained_hang.clone())
                .or(skew)
                .or(verdict::too_many_incidents(&self.run_spec.plan, uncounted))
                .map(shorten),
            waiting_for: (reports.has_unsaved_failures && state.phase <= Phase::Saving)
                .then(|| self.awaited_copies().to_owned())
                .or_else(|| self.awaited_roles())
                .or(reports.waiting.clone())
                .or_else(|| self.roles.waits.longest())
                .map(shorten),
            headline: reports.headline.clone(),
            ..Status::default()
        };
        for driver in reports.drivers.values() {
            status.counts += driver.counts;
            status.record_wait_longest = status.record_wait_longest.max(driver.waits.longest);
        }
        self.with_earlier_segments(status, &state.earlier_status)
    }
}
