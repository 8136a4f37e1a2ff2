//! The `ttl` model on etcd. Each value has a lease of its own.
//!
//! A lease is not always what was asked for. etcd grants only whole seconds, and at least 1.5 election timeouts. A new leader
//! restarts each lease at its full time plus an election timeout, which no client can look up.

use std::collections::HashMap;
use std::time::Duration;

use etcd::kv::Put;
use etcd::lease::{Grant, TimeToLive};
use history::eventual::{Call, Reply};
use history::ttl::Settings;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Member, only_pair, put};
use crate::{Failure, Key, Unsupported, received};

/// etcd refuses to start with a longer one.
const MAX_ELECTION_TIMEOUT_S: i64 = 50;

/// For each lease that a settled read has found alive, when its value must be gone.
#[derive(Default)]
pub struct ExtendedLeases(Mutex<HashMap<i64, Instant>>);

impl ExtendedLeases {
    /// Only the store's first word on the `seconds_left` counts, so a lease that never runs down is still found.
    fn is_overdue(&self, lease: i64, seconds_left: i64, max_lateness: Duration) -> bool {
        let most_left = seconds_left.min(MAX_ELECTION_TIMEOUT_S) as f64 + 1.0 + max_lateness.as_secs_f64();
        let deadline = Instant::now() + Duration::from_secs_f64(most_left.max(0.0));
        Instant::now() >= *self.0.lock().entry(lease).or_insert(deadline)
    }
}

impl Member {
    pub(super) async fn call_ttl(&self, key: Key, call: &Call, settings: Settings) -> Result<Reply, Failure> {
        if let Call::Write { value } = call {
            let lease = self.grant_exactly(settings.ttl).await?.map_err(Failure::certain)?;
            return self
                .call(Put { lease, ..put(key.name().as_bytes(), value.as_bytes()) })
                .await
                .map(|_| Reply::Done);
        }
        let Some(pair) = only_pair(self.pairs(key.to_string(), String::new()).await?) else {
            return Ok(Reply::Value(None));
        };
        let value = received::value(&pair.value);
        if *call == Call::SettledRead && settings.faults_extend && pair.lease != 0 {
            let left = self.call(TimeToLive { id: pair.lease }).await?.seconds;
            if !self.extended_leases.is_overdue(pair.lease, left, settings.max_lateness) {
                return Err(Failure::certain(
                    "too early for a settled read: an election has extended the lease",
                ));
            }
        }
        Ok(Reply::Value(Some(value)))
    }

    /// A new lease's id, unless etcd made it longer than `ttl`.
    pub(super) async fn grant_exactly(&self, ttl: Duration) -> Result<Result<i64, Unsupported>, Failure> {
        let asked = ttl.as_secs_f64().round() as i64;
        let granted = self.call(Grant { seconds: asked, id: 0 }).await?;
        let seconds = granted.seconds;
        Ok((seconds <= asked).then_some(granted.id).ok_or_else(|| {
            Unsupported(format!(
                "etcd grants a lease of {seconds}s for a `ttl` of {ttl:?}; give workload.model a `ttl` of \"{seconds}s\""
            ))
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lease_gets_the_time_that_it_first_had_left_and_no_more() {
        let (leases, second) = (ExtendedLeases::default(), Duration::from_secs(1));
        assert!(!leases.is_overdue(1, 3, second) && !leases.is_overdue(2, i64::MAX, second));
        assert!(leases.is_overdue(3, -2, second));
        tokio::time::advance(4 * second).await;
        assert!(!leases.is_overdue(1, 3, second));
        tokio::time::advance(second).await;
        assert!(leases.is_overdue(1, 3, second));
        tokio::time::advance(47 * second).await;
        assert!(leases.is_overdue(2, i64::MAX, second));
    }
}
