//! What the drivers say of the load, so that a stall of the tester costs time and not the run.
//!
//! A fault that no operation met is had again. Holding it on instead would let it overlap the next step of
//! its script, and together they might be more than the store tolerates. A calm overlaps nothing, so it is
//! held on until the store has served in it.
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

    /// Waits for that. The store has its usual limit, which runs only while the drivers are asking.
    pub async fn await_service(&self, plan: &Plan, since: Time) {
        let limit = plan.store.ready.heal;
        let is_settled = |heard: &Heard| heard.is_served(plan, since) || heard.time_sending(since) >= limit;
        self.wait_for(limit + PATIENCE, is_settled).await;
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

    fn time_sending(&self, since: Time) -> Duration {
        self.stretches
            .iter()
            .map(|stretch| stretch.until.since(stretch.from).min(stretch.until.since(since)))
            .sum()
    }

    fn is_served(&self, plan: &Plan, since: Time) -> bool {
        let is_since = |last: Option<Time>| last.is_some_and(|last| last.since(since) > MARGIN);
        is_since(self.last_write) && (is_since(self.last_read) || !plan.workload.mix().observes())
    }
}
