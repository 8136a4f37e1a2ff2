//! Calls to the role in each slot, which follow the slot through failovers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow};
use coordination::{ActiveTime, RoleKind};
use futures::future::join_all;
use humantime::format_duration;
use parking_lot::Mutex;
use rpc::Request;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::debug;

use crate::placement::{RoleInstance, Slot};

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// The limit of a call that is bounded by its progress instead.
pub(crate) const UNLIMITED: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Default)]
pub(crate) struct Roles {
    pub live: watch::Sender<BTreeMap<Slot, LiveRole>>,
    /// The slots that are crash-looping or have no machine left, and will not be filled again.
    pub abandoned: watch::Sender<BTreeSet<Slot>>,
    pub waits: Waits,
    pub active_time: ActiveTime,
}

/// A role instance that holds its lease.
#[derive(Clone)]
pub(crate) struct LiveRole {
    pub instance: RoleInstance,
    pub client: rpc::Client,
}

impl Roles {
    /// Asks the role in `slot`, and if necessary its successors, until one answers or `limit` of active time has passed.
    pub async fn ask<R: Request>(
        &self,
        slot: Slot,
        request: &R,
        limit: Duration,
    ) -> Result<(RoleInstance, R::Reply)> {
        let _wait = self.waits.begin(format!("{} {} to answer {}", slot.kind, slot.index, R::NAME), limit);
        let mut last_error = anyhow!("the slot has no live role");
        let keep_asking = async {
            loop {
                let live_role = self.live_role(slot).await;
                last_error = anyhow!("{} has not answered", live_role.instance.name());
                tokio::select! {
                    biased;
                    reply = live_role.client.call_within(request, limit) => match reply {
                        Ok(reply) => return Some((live_role.instance, reply)),
                        // No retry can send a message that is too long.
                        Err(error @ rpc::Error::Malformed(_)) => {
                            last_error = error.into();
                            return None;
                        }
                        Err(error) => last_error = anyhow::Error::new(error).context(live_role.instance.name()),
                    },
                    () = self.await_loss(&live_role.instance) => {}
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        let mut abandoned = self.abandoned.subscribe();
        let answer = tokio::select! {
            biased;
            answer = self.active_time.timeout(limit, keep_asking) => answer.flatten(),
            _ = abandoned.wait_for(|slots| slots.contains(&slot)) => None,
        };
        answer.ok_or_else(|| last_error.context(format!("no {} answered {}", slot.kind, R::NAME)))
    }

    /// Asks every live role of a kind once, and returns the replies that came within `limit`.
    pub async fn poll<R: Request>(
        &self,
        kind: RoleKind,
        request: &R,
        limit: Duration,
    ) -> Vec<(RoleInstance, R::Reply)> {
        let live: Vec<LiveRole> =
            self.live.borrow().values().filter(|one| one.instance.slot.kind == kind).cloned().collect();
        let ask = async |live_role: LiveRole| {
            let reply = live_role.client.call_within(request, limit).await;
            reply
                .inspect_err(|error| debug!("{}: {error}", live_role.instance.name()))
                .ok()
                .map(|reply| (live_role.instance, reply))
        };
        join_all(live.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub async fn live_role(&self, slot: Slot) -> LiveRole {
        let mut live = self.live.subscribe();
        let live = live.wait_for(|live| live.contains_key(&slot)).await.expect("we are the sender");
        live[&slot].clone()
    }

    pub async fn await_loss(&self, instance: &RoleInstance) {
        let is_gone = |live: &BTreeMap<Slot, LiveRole>| {
            live.get(&instance.slot).is_none_or(|now| now.instance != *instance)
        };
        self.live.subscribe().wait_for(is_gone).await.expect("we are the sender");
    }
}

/// The live view shows a wait once it has lasted this long.
const SHOWN_AFTER: Duration = Duration::from_secs(5);

/// The calls that are waiting for an answer, so that the live view can explain a run that seems to stand still. Each
/// has its timeout, by when it began and what it is for.
#[derive(Default)]
pub(crate) struct Waits(Mutex<BTreeMap<(Instant, String), Duration>>);

/// Removes its entry from [`Waits`] when it is dropped.
struct Wait<'a> {
    waits: &'a Waits,
    key: (Instant, String),
}

impl Waits {
    fn begin(&self, what: String, limit: Duration) -> Wait<'_> {
        let key = (Instant::now(), what);
        self.0.lock().insert(key.clone(), limit);
        Wait { waits: self, key }
    }

    /// The oldest wait, as in `checker 0 to answer Unread (12s of at most 1h)`.
    pub fn longest(&self) -> Option<String> {
        let waits = self.0.lock();
        let ((since, what), limit) = waits.first_key_value()?;
        let [waited, limit] = [since.elapsed(), *limit].map(|time| Duration::from_secs(time.as_secs()));
        (waited >= SHOWN_AFTER).then(|| match limit {
            UNLIMITED => format!("{what} ({})", format_duration(waited)),
            _ => format!("{what} ({} of at most {})", format_duration(waited), format_duration(limit)),
        })
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.waits.0.lock().remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_oldest_wait_is_shown_once_it_is_long() {
        let waits = Waits::default();
        let first = waits.begin("driver 0 to answer Stop".into(), Duration::from_secs(90));
        tokio::time::advance(Duration::from_secs(4)).await;
        let _second = waits.begin("driver 1 to answer Stop".into(), Duration::from_secs(90));
        assert_eq!(waits.longest(), None);
        tokio::time::advance(Duration::from_secs(3)).await;
        assert_eq!(waits.longest().unwrap(), "driver 0 to answer Stop (7s of at most 1m 30s)");
        drop(first);
        assert_eq!(waits.longest(), None);
    }
}
