//! The ports that closed sockets still hold after a power loss, on a kernel that can't destroy those.
//!
//! A socket has the `SO_REUSEADDR` of the listener that accepted it. So a trial with that option fails only if the store
//! binds without it, and then the store's own `bind` is about to fail too.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, SockaddrStorage, sockopt};

/// Acts on the network namespace of the thread that calls it.
pub struct HeldPorts {
    store_port: Option<u16>,
    ports: BTreeSet<u16>,
}

impl HeldPorts {
    pub fn new(store_port: Option<u16>) -> HeldPorts {
        HeldPorts { store_port, ports: BTreeSet::new() }
    }

    /// Leaves out the ports that the kernel chose for outgoing connections, since no server asks for one of those again.
    pub fn note(&mut self, ports: &[u16]) {
        let is_asked_for = |port: &&u16| {
            Some(**port) == self.store_port || !ephemeral_ports().is_some_and(|range| range.contains(port))
        };
        self.ports.extend(ports.iter().filter(is_asked_for));
    }

    /// Call it just before each start, while the store is dead.
    pub fn would_refuse_the_store(&mut self) -> bool {
        self.ports.retain(|&port| {
            is_in_use((Ipv4Addr::UNSPECIFIED, port).into()) || is_in_use((Ipv6Addr::UNSPECIFIED, port).into())
        });
        !self.ports.is_empty()
    }
}

fn ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

/// Does not listen, so no peer connects to the trial.
fn is_in_use(address: SocketAddr) -> bool {
    let family = if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    let trial = socket::socket(family, SockType::Stream, SockFlag::SOCK_CLOEXEC, None).and_then(|trial| {
        socket::setsockopt(&trial, sockopt::ReuseAddr, &true)?;
        socket::bind(trial.as_raw_fd(), &SockaddrStorage::from(address))
    });
    trial == Err(Errno::EADDRINUSE)
}
