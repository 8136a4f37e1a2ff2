//! The rules for `leader`, which an adapter need not answer.

use std::time::Duration;

use history::NodeId;
use tokio::time::{sleep, timeout};

use crate::conformance::checks::{Check, check_of};
use crate::conformance::relay::Relay;
use crate::conformance::watched_key::{ANSWER_TIMEOUT, WatchedKey};
use crate::{Adapter, Failure, Target};

pub const LATE_REPLY_RULE: &str = "a late reply to leader reaches no other request";
const POLL: Duration = Duration::from_millis(100);
/// A store that has just become ready may not name its leader at once.
const QUERIES: usize = 10;

/// `None` if the adapter names no leader.
pub async fn naming(adapter: &(dyn Adapter + 'static), target: &Target) -> Option<Check> {
    const RULE: &str = "a leader is one of the nodes";
    for _ in 0..QUERIES {
        let names_a_node =
            timeout(ANSWER_TIMEOUT, adapter.leaders()).await.ok()?.is_ok_and(|nodes| !nodes.is_empty());
        if let Some(name) = timeout(ANSWER_TIMEOUT, adapter.misnamed_leader()).await.ok()? {
            let mistake = format!(
                "`leader` answered {name:?}. Answer with one of `nodes` as it was given, such as \"{}\", or no fault \
                 can be aimed at the leader.",
                target.address(NodeId(0))
            );
            return Some(check_of(RULE, Ok(Some(mistake))));
        }
        if names_a_node {
            return Some(check_of(RULE, Ok(None)));
        }
        sleep(POLL).await;
    }
    None
}

/// The rule is broken if every named leader keeps refusing a key that the `watched` node serves. Otherwise there is no
/// finding, since a follower that forwards requests looks like a leader.
pub async fn refusal(adapter: &(dyn Adapter + 'static), watched: &mut WatchedKey) -> Option<Check> {
    let mut named = Vec::new();
    for _ in 0..QUERIES {
        let shards = timeout(ANSWER_TIMEOUT, adapter.shards()).await.ok()?.ok()?;
        named = shards.iter().map(|shard| shard.leader).collect::<Option<Vec<_>>>()?;
        for &leader in named.iter().filter(|_| !named.contains(&watched.node())) {
            let mut client = watched.connect(adapter, leader).await.ok()?;
            let answer = timeout(ANSWER_TIMEOUT, client.perform(watched.clearing())).await.ok()?;
            matches!(answer, Err(Failure::Certain(_))).then_some(())?;
        }
        if named.is_empty() || named.contains(&watched.node()) {
            return None;
        }
        sleep(POLL).await;
    }
    // The store may have changed its leader, and have yet to say so.
    watched.ask(watched.clearing()).await.ok()?;
    let mistake = format!(
        "`leader` names {}, which refuses the writes that {} takes. Faults that are aimed at the leader would miss it.",
        named[0],
        watched.node()
    );
    Some(check_of("the leader takes writes", Ok(Some(mistake))))
}

/// Asks who leads, and holds back the store's replies until the adapter has answered and its `request_timeout` has passed.
pub async fn delay_replies(adapter: &(dyn Adapter + 'static), relay: &Relay, request_timeout: Duration) {
    // A connection that is already open, as most are in a run, needs no reply before the question can be sent.
    timeout(ANSWER_TIMEOUT, adapter.leaders()).await.ok();
    let held = relay.intercept();
    drop(tokio::join!(timeout(ANSWER_TIMEOUT, adapter.leaders()), sleep(request_timeout.mul_f64(1.25))));
    drop(held);
    sleep(POLL).await;
}

pub fn late_reply(evidence: &str) -> String {
    format!(
        "The store's reply to `leader` came late. {evidence} Close a connection that still owes a reply, or each \
         request will get the reply to the one before it."
    )
}
