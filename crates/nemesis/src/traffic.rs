//! What the drivers say of the load, so that a stall of the tester costs time and not the run.
//!
//! A fault that no operation met is had again. Holding it on instead would let it overlap the next step of
//! its script, and together they might be more than the store tolerates. A calm overlaps nothing, so it is
//! held on until the store has served in it, and so is the end of the load. For that the store has its usual
//! limit, which stands still only while the tester does.
//!
//! The drivers' word can only make an episode void or a calm longer. The record must still bear each out.

use std::time::Duration;

use history::{Interval, Time};
use plan::Plan;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::journal::Episode;
use crate::rpc::Sending;

/// For the load to flow again, which may take a new driver, or a new controller to tell of it.
const PATIENCE: Duration = Duration::from_secs(30);
/// The drivers' times are rough, so what lies this near to an edge may be beyond it in the record.
const MARGIN: Duration = Duration::from_millis(10);
/// Older stretches are forgotten.
const MOST_STRETCHES: usize = 4096;

/// When an operation must have begun to have met a fault. One that is shorter than the operations' `timeout`
/// may catch every worker waiting, and none beginning.
pub fn reach(window: Interval, timeout: Duration) -> Interval {
    let Interval { from, until } = window;
    Interval { from: Time(from.0.min(until.0 - timeout.as_nanos() as i64)), until }
}

/// In which a store must have served, or it could have stopped early on.
pub fn last_quarter(load: Interval) -> Interval {
    Interval { from: Time(load.until.0 - (load.until.0 - load.from.0) / 4), ..load }
}

#[derive(Default)]
pub(crate) struct Traffic(watch::Sender<Heard>);

#[derive(Default)]
struct Heard {
    /// In order and apart.
    stretches: Vec<Interval>,
    last_read: Option<Time>,
    last_write: Option<Time>,
}

impl Traffic {
    pub fn hear(&self, news: Sending) {
        self.0.send_modify(|heard| heard.add(news));
    }

    /// Whether there was a fault that no operation met. It waits only while that is in doubt, which ends when
    /// the load is seen to flow again.
    pub async fn missed(&self, episode: &Episode, operation_timeout: Duration) -> bool {
        let windows = episode.faults.iter().filter_map(|fault| fault.window);
        let reaches: Vec<Interval> = windows.map(|window| reach(window, operation_timeout)).collect();
        let all_met = |heard: &Heard| reaches.iter().all(|reach| heard.meets(reach));
        let flows_again = |heard: &Heard| reaches.iter().all(|reach| heard.has_sent_since(reach.until));
        self.wait_for(PATIENCE, |heard| all_met(heard) || flows_again(heard)).await;
        !all_met(&self.0.borrow())
    }

    /// Whether the store has served a write, and a read if `plan` has any, that were sent after `since`.
    pub fn is_served(&self, plan: &Plan, since: Time) -> bool {
        self.0.borrow().is_served(plan, since)
    }

    /// Waits until it has, or has had its chance.
    pub async fn await_service(&self, plan: &Plan, since: Time) {
        let is_settled =
            |heard: &Heard| heard.is_served(plan, since) || heard.has_had_its_chance(plan, since);
        self.wait_for(longest_hold(plan), is_settled).await;
    }

    /// Whether the load, as it is so far, could gain nothing by going on until the store serves again.
    pub fn may_end(&self, plan: &Plan, load: Interval) -> bool {
        let heard = self.0.borrow();
        let served = heard.last_service(plan).unwrap_or(load.from);
        heard.is_served(plan, last_quarter(load).from)
            || heard.has_had_its_chance(plan, served)
            || load.until.since(served) >= longest_hold(plan)
    }

    async fn wait_for(&self, limit: Duration, holds: impl Fn(&Heard) -> bool) {
        timeout(limit, self.0.subscribe().wait_for(holds)).await.ok();
    }
}

impl Heard {
    fn add(&mut self, Sending { stretches, reads, writes }: Sending) {
        self.last_read = reads.into_iter().chain(self.last_read).max_by_key(|time| time.0);
        self.last_write = writes.into_iter().chain(self.last_write).max_by_key(|time| time.0);
        self.stretches.extend(stretches);
        self.stretches.sort_by_key(|stretch| stretch.from.0);
        self.stretches.dedup_by(|next, last| {
            let joins = next.from.since(last.until) < MARGIN;
            if joins {
                last.until.0 = last.until.0.max(next.until.0);
            }
            joins
        });
        self.stretches.drain(..self.stretches.len().saturating_sub(MOST_STRETCHES));
    }

    fn meets(&self, reach: &Interval) -> bool {
        let meets = |stretch: &Interval| {
            stretch.until.since(reach.from) > MARGIN && reach.until.since(stretch.from) > MARGIN
        };
        self.stretches.iter().any(meets)
    }

    fn has_sent_since(&self, time: Time) -> bool {
        self.stretches.last().is_some_and(|last| last.until.0 > time.0)
    }

    /// Whether the store has been asked for all of its limit. A store that hangs silences the drivers too,
    /// so only a silence that it can't have caused is taken off.
    fn has_had_its_chance(&self, plan: &Plan, since: Time) -> bool {
        let (mut asked, mut until, lull) = (Duration::ZERO, since, plan.longest_lull());
        for stretch in self.stretches.iter().filter(|stretch| stretch.until.0 > since.0) {
            let silence = stretch.from.since(until);
            asked += stretch.until.since(until) - silence.saturating_sub(lull);
            until = stretch.until;
        }
        asked >= plan.store.ready.heal
    }

    fn is_served(&self, plan: &Plan, since: Time) -> bool {
        self.last_service(plan).is_some_and(|served| served.since(since) > MARGIN)
    }

    /// The latest time since which both a write and a read have succeeded, or a write if `plan` has no reads.
    fn last_service(&self, plan: &Plan) -> Option<Time> {
        let write = self.last_write?;
        let read = if plan.workload.mix().observes() { self.last_read? } else { write };
        Some(Time(write.0.min(read.0)))
    }
}

fn longest_hold(plan: &Plan) -> Duration {
    plan.store.ready.heal + PATIENCE
}
