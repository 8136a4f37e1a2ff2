//! Tells a role that is cut off from the coordination store from an outage of that store.
//!
//! In both cases the role's lease is not renewed, and the reference may fall silent. After an outage the same role gets
//! a later exchange, which bounds what it did meanwhile. A role that alone is cut off, as by a stalled agent, never
//! learns of the next reference and is fenced, so nothing would bound its operations. The run's clocks are on two
//! machines, and one whose own lease is being renewed shows that the store is up.

use std::time::Duration;

use coordination::timeouts::HEARTBEAT_TTL;
use coordination::{Role, RoleContext, RoleKind};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Follower;

const INTERVAL: Duration = Duration::from_millis(100);
const ANSWER_LIMIT: Duration = Duration::from_millis(500);
/// A verdict allows a second of operations after the last exchange.
const SILENCE: Duration = Duration::from_millis(300);

/// Asks a clock whether its lease is being renewed.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReachesStore;

rpc::requests! {
    ReachesStore => bool;
}

impl Follower {
    /// Makes this follower stale as soon as the reference is silent while only this role is cut off.
    pub async fn detect_cut_off(&self, context: &RoleContext) -> ! {
        let (sender, clocks) = watch::channel(Vec::new());
        let mut changes = context.store.watch_dir(&Role::of_kind(RoleKind::Clock));
        let list_clocks = async {
            loop {
                match changes.next().await {
                    Ok(roles) => {
                        let dial =
                            |role: coordination::Entry<Role>| context.dialer.client(role.value.address);
                        sender.send_replace(roles.into_values().map(dial).collect());
                    }
                    // The role's lease decides whether an outage of the coordination store ends it.
                    Err(_) => sleep(ANSWER_LIMIT).await,
                }
            }
        };
        let is_suspect =
            || !self.has_exchanged_within(SILENCE) && !context.lease.is_being_renewed(HEARTBEAT_TTL);
        let detect = async {
            loop {
                sleep(INTERVAL).await;
                let clocks = clocks.borrow().clone();
                self.set_cut_off(is_suspect() && any_reaches_store(clocks).await && is_suspect());
            }
        };
        tokio::select! {
            biased;
            never = list_clocks => never,
            never = detect => never,
        }
    }
}

pub(crate) async fn any_reaches_store(clocks: Vec<rpc::Client>) -> bool {
    let ask = |clock: rpc::Client| async move { clock.call_within(&ReachesStore, ANSWER_LIMIT).await };
    let mut answers: JoinSet<_> = clocks.into_iter().map(ask).collect();
    while let Some(answer) = answers.join_next().await {
        if matches!(answer, Ok(Ok(true))) {
            return true;
        }
    }
    false
}
