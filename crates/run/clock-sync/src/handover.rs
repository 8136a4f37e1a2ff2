//! Carries the run's time over the loss of both clocks at once.
//!
//! A new reference must start from the latest that the old one could read. Any follower knows that bound, so the controllers
//! give theirs to a clock that finds no reference. The request and the reply go through the coordination store. The time
//! that they take widens the new epoch's leap, and so the skew bounds of the operations that were in flight.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use clock::{Bounds, Exchange, Local};
use coordination::{Dir, RoleContext};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Follower;

/// Both are by the name of the clock that asks, which does so once.
const REQUESTS: Dir<()> = Dir::new("clock/requests");
const REPLIES: Dir<Reading> = Dir::new("clock/replies");
/// A standby that has heard the reference makes a much smaller leap, and gets this long to take over.
const HEAD_START: Duration = Duration::from_secs(2);

/// The run's time at some instant between a request and its reply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Reading {
    bounds: Bounds,
    /// That of the last epoch that the follower had heard of.
    leap_ns: u64,
}

/// Follows the reference clock, and answers each clock that finds none. Returns only if the coordination store fails.
pub async fn hand_over_time(context: &RoleContext) -> anyhow::Result<Infallible> {
    let follower = Follower::start(context, context.clock.clone())?;
    follower.fresh().await;
    let (mut requests, mut answered) = (context.store.watch_dir(&REQUESTS), BTreeSet::new());
    loop {
        for clock in requests.next().await?.into_keys().filter(|clock| answered.insert(clock.clone())) {
            let last = follower.last().expect("it has been fresh");
            let reading = Reading { bounds: last.extrapolate(context.clock.now()), leap_ns: last.leap_ns };
            context.store.put(&REPLIES.key(clock), &reading).await?;
        }
    }
}

/// What an exchange with the lost reference would have told this clock. Waits for as long as no follower answers.
pub(crate) async fn ask_followers(context: &RoleContext) -> anyhow::Result<Exchange> {
    sleep(HEAD_START).await;
    let sent = context.clock.now();
    context.store.put(&REQUESTS.key(&context.name), &()).await?;
    let Reading { bounds, leap_ns } = context.store.wait_for(&REPLIES.key(&context.name)).await?;
    // An exchange has one stamp, so the follower's own uncertainty counts as a part of the round trip.
    let received = Local(context.clock.now().0 + (bounds.latest.0 - bounds.earliest.0));
    Ok(Exchange { sent, received, stamp: bounds.latest, leap_ns })
}
