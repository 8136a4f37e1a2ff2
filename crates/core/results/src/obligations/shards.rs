//! Whether each shard took a write after a heal.
//!
//! The record's operations don't name their shards, so this reads what the nemesis logged of the drivers' reports. How long
//! a shard took is judged from the key that was sent to it, as for any other key.

use history::{Interval, Time};

use crate::event_log::{LoggedEvent, RunEvent, ServiceEvent};

/// The events on shards, each in order of time.
#[derive(Default)]
pub struct ShardWrites {
    /// From when so many shards owed writes.
    owed: Vec<(Time, usize)>,
    /// After when so many had each taken one.
    written: Vec<(Time, usize)>,
}

impl ShardWrites {
    pub fn of(log: &[LoggedEvent]) -> ShardWrites {
        let mut all = ShardWrites::default();
        for LoggedEvent { during, event, .. } in log {
            match *event {
                RunEvent::Service(ServiceEvent::Members { shards, .. }) => {
                    all.owed.push((during.from, shards))
                }
                RunEvent::Service(ServiceEvent::ShardsWritten { shards }) => {
                    all.written.push((during.from, shards))
                }
                _ => {}
            }
        }
        all.owed.sort_by_key(|(from, _)| from.0);
        all.written.sort_by_key(|(from, _)| from.0);
        all
    }

    /// Whether the adapter named shards throughout the `interval`, and they were not all seen to take a write in it.
    pub fn are_missing(&self, interval: Interval) -> bool {
        let count_by = |all: &[(Time, usize)], time: Time| all.partition_point(|(at, _)| at.0 <= time.0);
        let Some(first) = count_by(&self.owed, interval.from).checked_sub(1) else { return false };
        let in_force = self.owed[first..].iter().take_while(|(at, _)| at.0 <= interval.until.0);
        let owed = in_force.map(|&(_, shards)| shards).min().unwrap_or(0);
        let later = &self.written[count_by(&self.written, Time(interval.from.0.saturating_sub(1)))..];
        owed > 0
            && !later.iter().take_while(|(at, _)| at.0 <= interval.until.0).any(|&(_, shards)| shards >= owed)
    }
}
