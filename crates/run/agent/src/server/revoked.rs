//! Follows the operator's list of revoked certificates, so that a new one needs no restart of the agent and its nodes.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result};
use rpc::Revocations;
use tokio::time::sleep;
use tracing::warn;

use super::Config;

const INTERVAL: Duration = Duration::from_secs(5);

pub async fn read(config: &Config, revocations: &Revocations) -> Result<()> {
    let Some(path) = &config.revoked else { return Ok(()) };
    match tokio::fs::read_to_string(path).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        pem => pem.map_err(Into::into).and_then(|pem| revocations.add(&pem)),
    }
    .with_context(|| format!("can't read {}; copy it again from the fleet's certificates", path.display()))
}

pub async fn keep_reading(config: &Config, revocations: &Revocations) -> Infallible {
    loop {
        sleep(INTERVAL).await;
        read(config, revocations).await.unwrap_or_else(|error| warn!("{error:#}"));
    }
}
