//! Requests that timed out, and that the kernel is still trying to send.
//!
//! Closing a socket does not take back what was written to it. After a cut, the kernel's next retransmission
//! may be a minute away, and a dequeue that arrives then hides a message from the drain. So a consumer has
//! not really closed until its bytes are acknowledged or abandoned. The network namespace's socket table
//! shows that for every adapter.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::Result;
use procfs::ProcError;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::info;

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Waits until no connection has anything left to send to `nodes`. Returns how many still have at the
/// timeout.
pub async fn wait_until_sent(nodes: &[SocketAddr], limit: Duration) -> Result<u64> {
    let began = Instant::now();
    loop {
        let peers = spawn_blocking(peers_with_unacked_bytes).await??;
        let left = peers.iter().filter(|&&peer| nodes.iter().any(|node| node.ip() == peer)).count();
        if left == 0 || began.elapsed() >= limit {
            info!(waited = ?began.elapsed(), left, "waited for the requests that were still being sent");
            return Ok(left as u64);
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The far end of each connection that has bytes which are not yet acknowledged.
fn peers_with_unacked_bytes() -> Result<Vec<IpAddr>> {
    let mut sockets = procfs::net::tcp()?;
    match procfs::net::tcp6() {
        Err(ProcError::NotFound(_)) => {}
        more => sockets.extend(more?),
    }
    let owing = sockets.iter().filter(|socket| socket.tx_queue > 0);
    Ok(owing.map(|socket| socket.remote_address.ip().to_canonical()).collect())
}
