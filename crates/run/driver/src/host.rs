//! What a driver asks of the machine that it runs on, beside its adapter.
//!
//! Nothing else in the crate uses a socket, a thread or `/proc`. The time and the record come through the role's context.
//! So with another [`Host`] and the context of an [`InProcessRun`](coordination::InProcessRun), the same driver runs on a
//! paused clock, and one seed gives one history.

use std::fs::{self, File};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use adapters::async_trait;
use procfs::ProcError;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

#[async_trait]
pub trait Host: Send + Sync {
    /// Opens a bare connection to a node, and closes it.
    async fn connect(&self, node: SocketAddr) -> io::Result<()>;

    /// The far end of each connection, open or closed, that has sent bytes which are not yet acknowledged.
    async fn peers_with_unacked_bytes(&self) -> anyhow::Result<Vec<IpAddr>>;

    /// The counters of the clients' network. They stay at 0 on a host that has none.
    fn tcp_segments(&self) -> Segments {
        Segments::default()
    }

    /// For how long the driver's thread has had work to do, since it began.
    fn busy_time(&self) -> Duration;

    fn max_open_files(&self) -> usize;

    /// The error, if the process can't open another file or socket now.
    fn lacks_descriptors(&self) -> Option<io::Error>;

    /// Passes on the message of every later panic, since a client library's own task may panic at a damaged reply.
    fn report_panics_to(&self, report: Box<dyn Fn(String) + Send + Sync>);
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Segments {
    /// Those with new data, and those that open a connection.
    pub sent: u64,
    pub received: u64,
}

/// The host of a driver that is a process of its own.
pub struct ThisProcess;

#[async_trait]
impl Host for ThisProcess {
    async fn connect(&self, node: SocketAddr) -> io::Result<()> {
        TcpStream::connect(node).await.map(drop)
    }

    async fn peers_with_unacked_bytes(&self) -> anyhow::Result<Vec<IpAddr>> {
        spawn_blocking(|| {
            let mut sockets = procfs::net::tcp()?;
            match procfs::net::tcp6() {
                Err(ProcError::NotFound(_)) => {}
                more => sockets.extend(more?),
            }
            let owing = sockets.iter().filter(|socket| socket.tx_queue > 0);
            Ok(owing.map(|socket| socket.remote_address.ip().to_canonical()).collect())
        })
        .await?
    }

    fn tcp_segments(&self) -> Segments {
        let [snmp, netstat] =
            ["/proc/net/snmp", "/proc/net/netstat"].map(|path| fs::read_to_string(path).unwrap_or_default());
        let sent = counter(&snmp, "ActiveOpens").zip(counter(&netstat, "TCPOrigDataSent"));
        let both = sent.zip(counter(&snmp, "InSegs"));
        both.map(|((opens, data), received)| Segments { sent: opens + data, received }).unwrap_or_default()
    }

    fn busy_time(&self) -> Duration {
        Handle::current().metrics().worker_total_busy_duration(0)
    }

    fn max_open_files(&self) -> usize {
        getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
    }

    fn lacks_descriptors(&self) -> Option<io::Error> {
        let is_exhausted =
            |error: &io::Error| matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE));
        File::open("/dev/null").err().filter(is_exhausted)
    }

    fn report_panics_to(&self, report: Box<dyn Fn(String) + Send + Sync>) {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            print(panic);
            report(panic.to_string());
        }));
    }
}

/// The kernel's `table` has a line of names before each line of values.
fn counter(table: &str, name: &str) -> Option<u64> {
    let mut pairs = table
        .lines()
        .zip(table.lines().skip(1))
        .flat_map(|(names, values)| names.split(' ').zip(values.split(' ')));
    pairs.find(|(own, _)| *own == name)?.1.parse().ok()
}
