//! Seals the record of a run that has lost both its controllers, so that its keys can still be decided.
//!
//! The stream manager keeps no state, and two at once are safe, so the user's command can do this while the recorders
//! live. The run has no final reads, and can't pass.

use std::time::Duration;

use anyhow::{Context, Result};
use clock::Clock;
use clock_sync::Follower;
use coordination::{Access, RunId};
use record::Manifest;
use recorder::StreamManager;
use tokio::time::timeout;

use crate::RunSpec;
use crate::world::stamps_of;

/// Enough to wait for a clock and for a recorder, neither of which answers.
const SEAL_TIMEOUT: Duration = Duration::from_secs(90);

pub async fn seal_abandoned(access: &Access, run: &RunId, run_spec: &RunSpec) -> Result<Manifest> {
    let (store, dialer) = (access.run(run)?, &access.dialer);
    let follower = Follower::of_run(&store, dialer, Clock::default(), Duration::ZERO)?;
    let streams = StreamManager::of_run(&store, dialer, run_spec.policy(), stamps_of(follower));
    let manifest = timeout(SEAL_TIMEOUT, streams.seal()).await.context("the recorders did not answer")??;
    Ok(Manifest { run: Some(run.to_string()), ..manifest })
}
