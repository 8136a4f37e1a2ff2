//! Extends a recovery window until the whole store serves.
//!
//! A store that the adapter finds ready may still have a node that refuses every client, or a shard that refuses every
//! write. So the next fault waits until the drivers have seen each node answer, and have no key on which writes keep
//! failing. A healthy store shows that within a few round trips. The timeout is `store.ready.heal`.

use std::time::Duration;

use anyhow::Result;
use history::{GroupModel, Interval, Time};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::deadlines::successors_wait;
use crate::episode::recovery::Doubt;
use crate::executor::Executor;
use crate::journal;
use crate::observe::traffic::{Traffic, Unserved};
use crate::stalls::Stalls;
use crate::supervise::recovery_timer::{Awaited, SHORT_WAIT};

/// The shards are sampled by the writes among this many operations, or within this time if it is shorter.
const SAMPLE: (u32, Duration) = (40, Duration::from_millis(100));
/// The maximum age of the drivers' reports. Service this long before a window's end is known by its end.
const REPORT_LAG: Duration = Duration::from_millis(350);
/// The verdict places service only to within this.
const RECORD_TICK: Duration = Duration::from_millis(1);
/// How often the store's limit is checked if no report arrives.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For each node of the store, how many operations it may take until every node has been asked. It matters at low
/// rates.
const OPERATIONS_A_NODE: u32 = 30;
/// How long after its limit the store is judged by the drivers' past reports, which are 100 ms apart.
const RECALL_MARGIN: Duration = Duration::from_millis(200);

const MAY_BE_CHANCE: &str = "by then that could be chance, since there were few tries or many other requests failed \
    too. If the store is overloaded, lower workload.rate or raise workload.timeout";
const HARDLY_ASKED: &str = "the load sent few such requests, or none. Raise workload.rate or store.ready.heal, or even \
    out workload.mix, workload.leader_share or workload.distribution";

/// What earlier windows have shown.
#[derive(Clone, Copy, Default)]
pub(crate) struct ServiceHistory {
    /// Whether the whole store has ever served.
    pub has_served: bool,
    /// Whether the store has missed its limit. The run can't pass then, and waiting in each window would only delay a
    /// violation.
    pub has_failed: bool,
    /// Whether a predecessor was lost while it put off the blame for a missed limit. The run can't pass, and the store
    /// is blamed only if it is still silent.
    pub was_blame_put_off: bool,
    /// When the latest window began. No fault can have lost a later request.
    pub window_began: Option<Time>,
}

/// What was not served within its limit.
struct Miss {
    unserved: Unserved,
    during: Interval,
    /// The reports that showed it. A later one may not say whether it could be chance, or was asked for.
    seen: Traffic,
}

impl Executor {
    /// Injects nothing `until` then, and longer if necessary, so that the whole store serves both early and late in the
    /// window.
    pub(crate) async fn hold_window(&self, until: Instant, history: &mut ServiceHistory) -> Result<()> {
        let from = self.cluster.now().latest;
        history.window_began = Some(from);
        let late = from + until.saturating_duration_since(Instant::now()).saturating_sub(REPORT_LAG);
        self.await_service(from + self.sample_time(), history).await?;
        sleep_until(until).await;
        self.await_service(late, history).await?;
        self.await_hung_groups(history).await?;
        // The record's window ends at the earliest time at which the next episode can have begun. The operation that
        // was awaited must lie before that, although it may have been reported only just now.
        let now = self.cluster.now();
        sleep(now.latest.since(now.earliest) + RECORD_TICK).await;
        Ok(())
    }

    pub(crate) async fn await_service(&self, since: Time, history: &mut ServiceHistory) -> Result<()> {
        let inherited = self.inherited_wait(Awaited::Service).await;
        let (mut since, began) = (inherited.unwrap_or(since), self.cluster.now().latest);
        let (limit, mut doubt) = (self.plan.store.ready.heal, None);
        let healed = Time(history.window_began.unwrap_or(since).0.min(since.0));
        let mut why_blocked = None;
        while !history.has_failed {
            let wait = Stalls::during(async |stalls| self.unserved_at_limit(since, stalls, &mut doubt).await);
            let Some(Miss { mut unserved, mut during, seen }) =
                self.recovery_timer.time(Awaited::Service, since, SHORT_WAIT, wait).await
            else {
                (history.has_served, history.has_failed) = (true, history.was_blame_put_off);
                // Otherwise this nemesis has had reports throughout, or knows that the tester stalled.
                let waited = self.since(self.traffic.skip_absences(Time(since.0.max(began.0))));
                let is_unwatched = inherited == Some(since) || self.traffic.is_overdue(&self.plan, waited);
                if doubt.is_none() && is_unwatched {
                    doubt = self.doubt_of_unwatched_limit(since).await;
                }
                self.report_doubt(doubt).await?;
                if let Some(why) = why_blocked {
                    journal::create_unserved(&self.store, &why).await?;
                    self.invalid_reason.set(why).ok();
                }
                break;
            };
            let if_restarted = self.failures.has_outlived_disk_faults().then_some(Doubt::LateRestart);
            if self.restart_after_disk_faults(&self.all(), limit, if_restarted).await {
                doubt = if_restarted;
                drop(self.await_ready().await);
                since = self.cluster.now().latest + self.sample_time();
                continue;
            }
            if history.has_served
                && why_blocked.is_none()
                && seen.was_blocked(&self.plan, &unserved, healed, during.until)
            {
                let Some(other) = seen.down_key(&self.plan, self.since(since), healed) else {
                    why_blocked = Some(self.await_free_worker(&unserved, healed).await?);
                    since = self.cluster.now().latest;
                    continue;
                };
                (unserved, during) = other;
            }
            let missed = match seen.asked_for(unserved.clone(), since) {
                None => self.await_down(unserved, HARDLY_ASKED, since, healed).await?,
                Some(asked) if seen.may_be_chance(&asked) => {
                    self.await_down(asked, MAY_BE_CHANCE, since, healed).await?
                }
                Some(asked) => Some(Miss { unserved: asked, during, seen }),
            };
            match missed {
                Some(Miss { unserved, during, seen })
                    if history.has_served && seen.is_silent(&self.plan, during.until) =>
                {
                    self.judge_silence(unserved, during, healed).await?
                }
                // The drivers remember the silence, so a part of an overloaded store may seem to be down.
                Some(_) if history.was_blame_put_off => {}
                Some(Miss { unserved, during, .. }) => {
                    self.report_unserved(unserved, during, history.has_served).await?
                }
                None => {}
            }
            history.has_failed = true;
        }
        self.recovery_timer.clear().await;
        Ok(())
    }

    /// The store was asked for `unserved` late in its limit or not at all, so the run can't pass, and this returns why. The store is
    /// blamed only if it misses another limit, which begins when this returns.
    async fn await_free_worker(&self, unserved: &Unserved, healed: Time) -> Result<String> {
        let (limit, operation_timeout) = (self.plan.store.ready.heal, self.plan.workload.timeout);
        let why = format!(
            "{unserved} within {limit:?} (store.ready.heal), but requests that the fault may have lost held all of a \
            driver's workers or put off its retries, so none was sent in time. Lower workload.timeout from \
            {operation_timeout:?} to under half of store.ready.heal"
        );
        // This stays if the wait is cut short.
        journal::write_provisional_unserved(&self.store, &why).await?;
        self.recovery_timer.clear().await;
        let (mut report, deadline) = (self.traffic.subscribe(), Instant::now() + operation_timeout);
        while self.traffic.is_blocked(&self.plan, unserved, healed) && Instant::now() < deadline {
            timeout(POLL_INTERVAL, report.changed()).await.ok();
        }
        Ok(why)
    }

    /// Waits for the groups whose clients are held by calls that may only be lost, since their next calls show whether the
    /// store serves. A call that is sent by the end of the store's limit may hang for a whole timeout, and the next ones
    /// get one more limit. Those calls are too few to blame the store, so the run is then invalid.
    async fn await_hung_groups(&self, history: &mut ServiceHistory) -> Result<()> {
        let (plan, began) = (&self.plan, self.cluster.now().latest);
        let (limit, operation_timeout) = (plan.store.ready.heal, plan.workload.timeout);
        let longest = limit.saturating_mul(2).saturating_add(operation_timeout);
        while !history.has_failed {
            let seen = self.traffic.snapshot();
            let hung = seen.hung_key(began);
            if hung.is_none() && seen.has_every_sample() {
                break;
            } else if let Some(key) = hung
                && seen.has_exceeded(plan, self.since(began), longest)
            {
                let why = format!(
                    "the reads or the commits of {key} hung or failed for {longest:?}, although no fault was in force, \
                     but each may have been lost. Lower workload.timeout from {operation_timeout:?} to under half of \
                     store.ready.heal, so that there are enough tries to judge the store"
                );
                journal::write_unserved(&self.store, &why).await?;
                self.invalid_reason.set(why).ok();
                history.has_failed = true;
            }
            drop(seen);
            timeout(POLL_INTERVAL, self.traffic.subscribe().changed()).await.ok();
        }
        Ok(())
    }

    /// Something `unlucky` has missed its limit, so the run can't pass. But the store is blamed only for what fails
    /// too often for chance, which may take one more limit to show.
    async fn await_down(
        &self,
        unlucky: Unserved,
        excuse: &str,
        since: Time,
        healed: Time,
    ) -> Result<Option<Miss>> {
        let (plan, limit) = (&self.plan, self.plan.store.ready.heal);
        let (mut report, deadline) = (self.traffic.subscribe(), Instant::now() + limit + plan.longest_lull());
        let find_down = || {
            let seen = self.traffic.snapshot();
            let (unserved, during) = seen.down(plan, self.since(since), healed)?;
            Some(Miss { unserved, during, seen })
        };
        // The next report may no longer name it, and the run must not pass then.
        let mut down = find_down();
        if down.is_none() {
            let why = format!("{unlucky} within {limit:?} (store.ready.heal), but {excuse}");
            journal::write_unserved(&self.store, &why).await?;
            self.invalid_reason.set(why).ok();
        }
        while down.is_none() && Instant::now() < deadline && self.traffic.unserved(plan, since).is_some() {
            timeout(POLL_INTERVAL, report.changed()).await.ok();
            down = find_down();
        }
        Ok(down)
    }

    /// No request at all has succeeded for a whole limit, so the run can't pass. But the few that were tried may have
    /// missed the moments in which an overloaded store serves, and only what follows can show that.
    async fn judge_silence(&self, unserved: Unserved, during: Interval, healed: Time) -> Result<()> {
        let limit = self.plan.store.ready.heal;
        let why = format!("{unserved} within {limit:?} (store.ready.heal), but {MAY_BE_CHANCE}");
        // This stays if the wait is cut short.
        journal::write_provisional_unserved(&self.store, &why).await?;
        if self.turns_out_overloaded(during.from, healed).await {
            journal::create_unserved(&self.store, &why).await?;
            self.invalid_reason.set(why).ok();
            return Ok(());
        }
        self.report_unserved(unserved, during, true).await
    }

    /// Whether a silent store serves within one more limit, and then keeps failing most requests with no part of it
    /// down. That must hold throughout the second limit after its first success, when the drivers have forgotten the
    /// silence. A store that hung and has recovered, or has died again, does not pass that test.
    async fn turns_out_overloaded(&self, since: Time, healed: Time) -> bool {
        let (plan, traffic, limit) = (&self.plan, &self.traffic, self.plan.store.ready.heal);
        let mut report = traffic.subscribe();
        let mut lasts_a_limit = async |holds: &(dyn Fn() -> bool + Sync)| {
            let deadline = Instant::now() + limit;
            while holds() {
                if Instant::now() >= deadline {
                    return true;
                }
                timeout(POLL_INTERVAL, report.changed()).await.ok();
            }
            false
        };
        !lasts_a_limit(&|| traffic.is_silent(plan, self.cluster.now().latest)).await
            && lasts_a_limit(&|| true).await
            && lasts_a_limit(&|| {
                let seen = traffic.snapshot();
                seen.fails_most() && seen.down(plan, self.since(since), healed).is_none()
            })
            .await
    }

    /// For a wait that began at `since` and has just been seen to be over. If that is past its limit, as after a
    /// failover, the drivers must have seen the whole store serve in time. A store that they had not is not blamed,
    /// since nobody checked its machines and its network meanwhile.
    pub(crate) async fn doubt_of_unwatched_limit(&self, since: Time) -> Option<Doubt> {
        let (plan, over) = (&self.plan, self.cluster.now().latest);
        let limit = plan.store.ready.heal.max(self.time_to_ask_every_node());
        let mut wait = Interval { from: since, until: since + limit + RECALL_MARGIN };
        let _quick_polls = self.traffic.subscribe();
        while wait.until.0 < over.0 {
            let Some(Some(past)) = self.finishing.run_until_cancelled(self.past_reports.recall(wait)).await
            else {
                return Some(Doubt::Unwatched);
            };
            past.unserved(plan, since)?;
            if past.is_overdue(plan, wait) {
                return Some(Doubt::ServedLate);
            }
            // The tester had stalled, which extends the limit.
            wait.until = wait.until + RECALL_MARGIN;
        }
        None
    }

    fn time_to_ask_every_node(&self) -> Duration {
        self.time_for(OPERATIONS_A_NODE * u32::from(self.plan.store.nodes))
    }

    /// Returns `None` once the whole store has served `since` then, or else what it had not by its limit.
    async fn unserved_at_limit(
        &self,
        since: Time,
        stalls: &Stalls,
        doubt: &mut Option<Doubt>,
    ) -> Option<Miss> {
        let plan = &self.plan;
        let all_asked = since + self.time_to_ask_every_node();
        let began = Time(since.0.max(self.cluster.now().latest.0));
        let (watched, mut report) = (Instant::now() + successors_wait(plan), self.traffic.subscribe());
        loop {
            let seen = self.traffic.snapshot();
            if let Some(unserved) = seen.unserved(plan, since) {
                let during = self.since(seen.limit_began(&unserved, since));
                if seen.is_overdue(plan, during) && during.until.0 >= all_asked.0 {
                    if Instant::now() < watched {
                        if seen.has_had_its_limit(plan, during) {
                            *doubt = Some(Doubt::Failover);
                        }
                    } else if during.until.since(during.from) < plan.store.ready.heal + stalls.total() {
                        // The drivers' reports show no stall that is shorter than their timeout.
                        *doubt = Some(Doubt::Stall);
                    } else {
                        return Some(Miss { unserved, during, seen });
                    }
                } else if !seen.is_overdue(plan, during)
                    && seen.has_had_its_limit(plan, self.since(seen.skip_absences(began)))
                {
                    doubt.get_or_insert(Doubt::NewDriver);
                }
            } else if seen.has_every_sample() {
                return None;
            }
            drop(seen);
            timeout(POLL_INTERVAL, report.changed()).await.ok();
        }
    }

    /// Whether the whole store serves within `limit`. True if the load ends first.
    pub(crate) async fn serves_within(&self, limit: Duration) -> bool {
        let (since, mut report) = (self.cluster.now().latest + self.sample_time(), self.traffic.subscribe());
        while self.traffic.unserved(&self.plan, since).is_some() && !self.finishing.is_cancelled() {
            if self.traffic.has_exceeded(&self.plan, self.since(since), limit) {
                return false;
            }
            timeout(POLL_INTERVAL, report.changed()).await.ok();
        }
        true
    }

    fn sample_time(&self) -> Duration {
        let (operations, longest) = SAMPLE;
        self.time_for(operations).min(longest)
    }

    /// How long the plan takes to offer so many operations.
    fn time_for(&self, operations: u32) -> Duration {
        Duration::from_secs(operations.into()).checked_div(self.plan.workload.rate).unwrap_or_default()
    }

    /// Journals a store failure only if the store `has_served` in full before. Otherwise the plan may be wrong, and the
    /// run is invalid.
    async fn report_unserved(&self, unserved: Unserved, waited: Interval, has_served: bool) -> Result<()> {
        let limit = self.plan.store.ready.heal;
        let mut why =
            format!("{unserved} within {limit:?} (store.ready.heal), although no fault was in force");
        why += match (&unserved, self.plan.workload.model.group()) {
            (Unserved::Key(_), Some(GroupModel::Log(_))) => {
                ". The sends to each partition, and the commits of each consumer group, count separately"
            }
            (Unserved::Key(_), Some(GroupModel::Lock(_))) => {
                ". `busy` is no success if nobody can hold the lock"
            }
            _ => "",
        };
        let nodes = if let Unserved::Nodes(nodes) = &unserved { nodes.clone() } else { self.all() };
        if has_served
            && self.traffic.has_had_its_limit(&self.plan, waited)
            && self.is_free_of_faults().await
            && self.failures.note_no_recovery(nodes, waited, &why).await?
        {
            return Ok(());
        }
        if !has_served && matches!(unserved, Unserved::Nodes(_)) {
            why += r#". If only the leader serves clients, set store.serves = "leader""#;
        }
        journal::write_unserved(&self.store, &why).await?;
        self.invalid_reason.set(why).ok();
        Ok(())
    }
}
