//! Resets a node's TCP connections, as a firewall that has lost its state or a restarted proxy would.
//!
//! The kernel aborts each socket, which drops what was buffered at this end and sends the other end an RST.
//! A firewall rule that rejects with a reset would reach only a sender, and so never an idle connection.

use std::io::{ErrorKind, Read};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use history::count;
use node_model::resets::ResetSchedule;

use super::outage::Connection;
use super::sockets::{Socket, SocketTable, States};
use crate::address::Endpoint;
use crate::{Evidence, Resets};

/// Listing sockets walks a table that the whole host shares, which takes milliseconds.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// Loopback delivers the RST before the kernel returns, unless it defers its interrupts to a thread.
const CANARY_TIMEOUT: Duration = Duration::from_secs(1);

/// Acts on the network namespace of the thread that calls it.
#[derive(Default)]
pub struct Resetter {
    pub schedule: ResetSchedule,
}

impl Resetter {
    pub fn start(&mut self, resets: Resets) -> Result<Evidence> {
        ensure!(resets.every >= MIN_INTERVAL, "connections can be reset at most every {MIN_INTERVAL:?}");
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let mut canary = TcpStream::connect(listener.local_addr()?)?;
        let _accepted = listener.accept()?;
        self.schedule.begin();
        let survivors =
            self.reset(resets, Some((listener.local_addr()?.port(), canary.local_addr()?.port())))?;

        canary.set_read_timeout(Some(CANARY_TIMEOUT))?;
        Ok(if !canary.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::ConnectionReset) {
            Evidence::unconfirmed("the far end of a canary connection got no reset")
        } else if survivors > 0 {
            Evidence::unconfirmed(format!("the store still has {}", count(survivors, "connection")))
        } else {
            Evidence::confirmed("the far end of a canary connection got a reset")
        })
    }

    pub fn reset_if_due(&mut self) -> Result<()> {
        let due = self.schedule.take_due(Instant::now());
        due.map_or(Ok(()), |resets| self.reset(resets, None).map(drop))
    }

    /// Resets the chosen connections, and the socket with the local and remote ports `canary`. Returns how
    /// many sockets survived.
    fn reset(&mut self, resets: Resets, canary: Option<(u16, u16)>) -> Result<u64> {
        let mut table = SocketTable::open()?;
        let (mut survivors, mut aborted) = (0, 0);
        for socket in table.list(States::Established)? {
            let is_victim = socket.peer().is_some_and(|peer| match peer {
                Endpoint::Node(_) => resets.of_nodes,
                Endpoint::Client(_) => resets.of_clients,
            });
            if (is_victim || Some(socket.ports()) == canary) && table.abort(&socket)? {
                let survived = table.has(&socket);
                survivors += u64::from(survived);
                aborted += u64::from(is_victim && !survived);
            }
        }
        self.schedule.note_round(resets, aborted, Instant::now());
        Ok(survivors)
    }
}

/// Destroys every TCP socket in the calling thread's namespace, whatever its state. Returns the connections that there were,
/// and the local port of each socket that is left. A kernel without `CONFIG_INET_DIAG_DESTROY` leaves them all.
pub fn destroy_all() -> Result<(Vec<Connection>, Vec<u16>)> {
    let mut table = SocketTable::open()?;
    let sockets = table.list(States::Any)?;
    let left =
        sockets.iter().filter(|socket| table.abort(socket).is_err()).map(|socket| socket.ports().0).collect();
    Ok((sockets.iter().filter_map(Socket::connection).collect(), left))
}
