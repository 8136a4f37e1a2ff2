//! When the drivers say that they were sending, so that a stall of the tester costs a fault and not the run.
//!
//! A fault that no operation met is had again. Holding it on instead would let it overlap the next step of
//! its script, and together they might be more than the store tolerates. The drivers' word can only make an
//! episode void: one that stands must still be borne out by the record.

use std::time::Duration;

use history::{Interval, Time};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::journal::Episode;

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

/// Stretches in which requests were sent, in order and apart. `None` until there has been any word.
#[derive(Default)]
pub(crate) struct Traffic(watch::Sender<Option<Vec<Interval>>>);

impl Traffic {
    pub fn hear(&self, news: Vec<Interval>) {
        self.0.send_modify(|stretches| {
            let stretches = stretches.get_or_insert_default();
            stretches.extend(news);
            stretches.sort_by_key(|stretch| stretch.from.0);
            stretches.dedup_by(|next, last| {
                let joins = next.from.since(last.until) < MARGIN;
                if joins {
                    last.until.0 = last.until.0.max(next.until.0);
                }
                joins
            });
            stretches.drain(..stretches.len().saturating_sub(MOST_STRETCHES));
        });
    }

    /// Whether there was a fault that no operation met. It waits only while that is in doubt, which ends when
    /// the load is seen to flow again.
    pub async fn missed(&self, episode: &Episode, operation_timeout: Duration) -> bool {
        let windows = episode.faults.iter().filter_map(|fault| fault.window);
        let reaches: Vec<Interval> = windows.map(|window| reach(window, operation_timeout)).collect();
        let all_met = |stretches: &[Interval]| {
            reaches.iter().all(|reach| stretches.iter().any(|stretch| meets(stretch, reach)))
        };
        let flows_again = |stretches: &[Interval]| {
            stretches.last().is_some_and(|last| reaches.iter().all(|reach| last.until.0 > reach.until.0))
        };
        let is_clear = |heard: &Option<Vec<Interval>>| {
            heard.as_deref().is_none_or(|stretches| all_met(stretches) || flows_again(stretches))
        };
        timeout(PATIENCE, self.0.subscribe().wait_for(is_clear)).await.ok();
        self.0.borrow().as_deref().is_some_and(|stretches| !all_met(stretches))
    }
}

fn meets(stretch: &Interval, reach: &Interval) -> bool {
    stretch.until.since(reach.from) > MARGIN && reach.until.since(stretch.from) > MARGIN
}
