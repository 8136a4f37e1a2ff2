//! Requests that timed out, and that the kernel is still trying to send.
//!
//! Closing a socket does not take back what was written to it. After a cut, the kernel's next retransmission
//! may be a minute away, and a dequeue that arrives then hides a message from the drain. So a consumer has
//! not really closed until its bytes are acknowledged or abandoned. The network namespace's socket table
//! shows that for every adapter.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::Host;

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Waits until no connection has anything left to send to `nodes`. Returns how many still have at the
/// timeout.
pub async fn wait_until_sent(host: &dyn Host, nodes: &[SocketAddr], limit: Duration) -> Result<u64> {
    let began = Instant::now();
    loop {
        let peers = host.peers_with_unacked_bytes().await?;
        let left = peers.iter().filter(|&&peer| nodes.iter().any(|node| node.ip() == peer)).count();
        if left == 0 || began.elapsed() >= limit {
            info!(waited = ?began.elapsed(), left, "waited for the requests that were still being sent");
            return Ok(left as u64);
        }
        sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Write};
    use std::net::{Ipv4Addr, TcpListener, TcpStream};

    use super::*;
    use crate::ThisProcess;

    /// A full window stands in for a cut: either way the kernel keeps the bytes of a socket that has been closed.
    #[tokio::test]
    async fn a_closed_socket_counts_until_its_peer_has_taken_its_bytes() {
        // Nothing else on this machine sends there.
        let address = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
        let node = TcpListener::bind((address, 0)).unwrap();
        let nodes = [node.local_addr().unwrap()];
        let mut consumer = TcpStream::connect(nodes[0]).unwrap();
        consumer.set_nonblocking(true).unwrap();
        while consumer.write(&[0; 1 << 16]).is_ok() {}
        drop(consumer);
        assert_eq!(wait_until_sent(&ThisProcess, &nodes, Duration::from_millis(200)).await.unwrap(), 1);

        io::copy(&mut node.accept().unwrap().0, &mut io::sink()).unwrap();
        assert_eq!(wait_until_sent(&ThisProcess, &nodes, Duration::from_secs(30)).await.unwrap(), 0);
    }
}
