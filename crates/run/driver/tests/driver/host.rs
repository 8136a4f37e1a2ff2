//! The machine of the rig's driver, which has every resource and is never busy.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use adapters::async_trait;
use driver::{Host, Segments, ThisProcess};
use tokio::time::{sleep, timeout};

use crate::store::Store;

#[async_trait]
impl Host for Store {
    async fn connect(&self, _: SocketAddr) -> io::Result<()> {
        if self.state().is_listening { Ok(()) } else { Err(io::ErrorKind::ConnectionRefused.into()) }
    }

    async fn peers_with_unacked_bytes(&self) -> anyhow::Result<Vec<IpAddr>> {
        Ok(vec![self.target.nodes[0].ip(); self.state().unsent_requests])
    }

    fn tcp_segments(&self) -> Segments {
        let state = self.state();
        let received = if state.is_delay_the_adapters { state.requests } else { state.delays_ended };
        Segments { sent: state.requests, received }
    }

    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }

    fn max_open_files(&self) -> usize {
        usize::MAX
    }

    fn lacks_descriptors(&self) -> Option<io::Error> {
        None
    }

    /// Other tests may be running in this process.
    fn report_panics_to(&self, report: Box<dyn Fn(String) + Send + Sync>) {
        let own = thread::current().id();
        ThisProcess.report_panics_to(Box::new(move |message| {
            if thread::current().id() == own {
                report(message);
            }
        }));
    }
}

/// A full window stands in for a cut: either way the kernel keeps the bytes of a socket that has been closed.
#[tokio::test]
async fn a_real_host_sees_a_closed_socket_until_its_bytes_have_arrived() {
    // Nothing else on this machine sends there.
    let address = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random());
    let node = TcpListener::bind((address, 0)).unwrap();
    let mut consumer = TcpStream::connect(node.local_addr().unwrap()).unwrap();
    consumer.set_nonblocking(true).unwrap();
    while consumer.write(&[0; 1 << 16]).is_ok() {}
    drop(consumer);
    let await_sending = async |expected: bool| {
        while ThisProcess.peers_with_unacked_bytes().await.unwrap().contains(&address.into()) != expected {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let hang = Duration::from_secs(60);
    timeout(hang, await_sending(true)).await.expect("the closed socket is listed");

    io::copy(&mut node.accept().unwrap().0, &mut io::sink()).unwrap();
    timeout(hang, await_sending(false)).await.expect("the socket is no longer listed");
}
