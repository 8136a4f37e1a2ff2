//! What the drivers say of the load, so that a stall of the tester costs time and not the run.
//!
//! A fault that no operation met is had again. Holding it on instead would let it overlap the next step of
//! its script, and together they might be more than the store tolerates. A calm overlaps nothing, so it is
//! held on until the store has served in it, and so is the end of the load. For that the store has its usual
//! limit, which stands still only while the tester does.
//!
//! The drivers' word can only make an episode void or a calm longer. The record must still bear each out.

#[cfg(test)]
mod tests;

use std::iter::once;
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
        let is_clear = |heard: &Heard| all_met(heard) || flows_again(heard);
        timeout(PATIENCE, self.0.subscribe().wait_for(is_clear)).await.ok();
        !all_met(&self.0.borrow())
    }

    /// Whether the store has served a write, and a read if `plan` has any, that were sent after `since`.
    pub fn is_served(&self, plan: &Plan, since: Time) -> bool {
        self.0.borrow().last_service(plan).is_some_and(|served| served.since(since) > MARGIN)
    }

    /// Whether enough of `wait` has passed without that. The store's limit runs while it may have been asked.
    pub fn is_overdue(&self, plan: &Plan, wait: Interval) -> bool {
        let (lasted, limit) = (wait.until.since(wait.from), plan.store.ready.heal);
        let stalled = self.0.borrow().time_stalled(wait, plan.longest_lull());
        lasted >= limit + stalled.min(PATIENCE)
    }

    /// Whether the load, as it is so far, could gain nothing by going on until the store serves again.
    pub fn may_end(&self, plan: &Plan, load: Interval) -> bool {
        let from = self.0.borrow().last_service(plan).unwrap_or(load.from);
        self.is_served(plan, last_quarter(load).from) || self.is_overdue(plan, Interval { from, ..load })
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

    /// A store that hangs silences the drivers too, so only what a silence has beyond `lull` is their own doing.
    fn time_stalled(&self, wait: Interval, lull: Duration) -> Duration {
        let within = |stretch: &&Interval| stretch.until.0 > wait.from.0 && stretch.from.0 < wait.until.0;
        let stretches = self.stretches.iter().filter(within);
        let begins = once(wait.from).chain(stretches.clone().map(|stretch| stretch.until));
        let ends = stretches.map(|stretch| stretch.from).chain([wait.until]);
        begins.zip(ends).map(|(begin, end)| end.since(begin).saturating_sub(lull)).sum()
    }

    /// The latest time since which both a write and a read have succeeded, or a write if `plan` has no reads.
    fn last_service(&self, plan: &Plan) -> Option<Time> {
        let write = self.last_write?;
        let read = if plan.workload.mix().observes() { self.last_read? } else { write };
        Some(Time(write.0.min(read.0)))
    }
}
