//! The machine of the rig's driver, which has every resource and is never busy.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::thread;
use std::time::Duration;

use adapters::async_trait;
use driver::{Host, ThisProcess};

use crate::store::Store;

#[async_trait]
impl Host for Store {
    async fn connect(&self, _: SocketAddr) -> io::Result<()> {
        if self.state().is_listening { Ok(()) } else { Err(io::ErrorKind::ConnectionRefused.into()) }
    }

    async fn peers_with_unacked_bytes(&self) -> anyhow::Result<Vec<IpAddr>> {
        Ok(vec![self.target.nodes[0].ip(); self.state().unsent_requests])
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
