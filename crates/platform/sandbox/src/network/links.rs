//! The links, addresses and forwarding entries of one namespace.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Read, Seek};
use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Context, Result, ensure};
use libc::{
    IFLA_ADDRESS, IFLA_IFNAME, IFLA_INFO_DATA, IFLA_INFO_KIND, IFLA_LINKINFO, IFLA_MTU, IFLA_NET_NS_FD,
};
use nix::sys::socket::SockProtocol;

use super::netlink::{APPEND, Attributes, CREATE, Message, Netlink, REPLACE, field};
use crate::address::{Endpoint, PREFIX_LENGTH, mac};
use crate::namespace::NetworkNamespace;
use crate::{Overlay, wait};

/// Leaves room for VXLAN's headers inside an ordinary network's 1,500 bytes, or a cloud's 1,460.
const MTU: u32 = 1400;

const VETH_INFO_PEER: u16 = 1;
const IFLA_VXLAN_ID: u16 = 1;
const IFLA_VXLAN_LEARNING: u16 = 7;
const IFLA_VXLAN_PORT: u16 = 15;
const IFLA_BRPORT_LEARNING: u16 = 8;
const IFLA_BRPORT_FLOODS: [u16; 3] = [9, 27, 30];
const NTF_STICKY: u8 = 1 << 6;

/// A link's index in its namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link(pub u32);

/// A forwarding entry that sends an endpoint's frames to a peer. With `None`, it is the default for unknown
/// endpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub endpoint: Option<Endpoint>,
    pub peer: SocketAddrV4,
}

pub struct Links(Netlink);

impl Links {
    /// Opens a socket in the calling thread's namespace.
    pub fn open() -> Result<Links> {
        Ok(Links(Netlink::open(SockProtocol::NetlinkRoute)?))
    }

    pub fn add_bridge(&mut self, name: &str, mac: [u8; 6]) -> Result<()> {
        self.add(named(name).bytes(IFLA_ADDRESS, &mac), "bridge", Attributes::new())
    }

    /// Adds a veth pair from this namespace to `far_name` in another.
    pub fn add_veth(
        &mut self,
        name: &str,
        far: &NetworkNamespace,
        far_name: &str,
        mac: [u8; 6],
    ) -> Result<()> {
        let far_end = named(far_name).native(IFLA_MTU, MTU).bytes(IFLA_ADDRESS, &mac);
        let far_end = far_end.native(IFLA_NET_NS_FD, far.descriptor() as u32);
        self.add(named(name), "veth", Attributes::new().nested(VETH_INFO_PEER, far_end))
    }

    /// Creates the link in `hub`. Only its UDP socket is in this namespace.
    pub fn add_vxlan(&mut self, name: &str, hub: &NetworkNamespace, overlay: Overlay) -> Result<()> {
        let settings = Attributes::new()
            .native(IFLA_VXLAN_ID, overlay.id as u32 & 0xff_ffff)
            .bytes(IFLA_VXLAN_PORT, &overlay.port.to_be_bytes())
            .bytes(IFLA_VXLAN_LEARNING, &[0]);
        self.add(named(name).native(IFLA_NET_NS_FD, hub.descriptor() as u32), "vxlan", settings)
    }

    pub fn remove(&mut self, name: &str) -> Result<()> {
        self.change(libc::RTM_DELLINK, 0, named(name)).with_context(|| format!("cannot remove {name}"))
    }

    pub fn bring_up(&mut self, name: &str) -> Result<Link> {
        let up = (libc::IFF_UP as u32).to_ne_bytes();
        let request = Attributes::after(&[&[0; 8], &up, &up]).text(IFLA_IFNAME, name);
        self.change(libc::RTM_NEWLINK, 0, request).with_context(|| format!("cannot bring {name} up"))?;
        Ok(self.describe(name)?.0)
    }

    /// The kernel notices a carrier a little after both ends are up, and drops packets until then.
    pub fn await_carrier(&mut self, name: &str) -> Result<()> {
        let running = wait::until(|| Ok(self.describe(name)?.1 & libc::IFF_RUNNING as u32 != 0))?;
        ensure!(running, "the link {name} did not come up");
        Ok(())
    }

    /// Adds a port to the bridge with learning off, so that where a frame goes never depends on past traffic.
    pub fn plug_in(&mut self, port: Link, bridge: Link) -> Result<()> {
        self.change(libc::RTM_NEWLINK, 0, link(libc::AF_UNSPEC, port).native(libc::IFLA_MASTER, bridge.0))?;
        self.turn_off(port, &[IFLA_BRPORT_LEARNING])
    }

    pub fn stop_flooding(&mut self, port: Link) -> Result<()> {
        self.turn_off(port, &IFLA_BRPORT_FLOODS)
    }

    pub fn add_address(&mut self, link: Link, address: Ipv4Addr) -> Result<()> {
        let header = Attributes::after(&[&[libc::AF_INET as u8, PREFIX_LENGTH, 0, 0], &link.0.to_ne_bytes()]);
        self.change(libc::RTM_NEWADDR, CREATE, header.bytes(libc::IFA_LOCAL, &address.octets()))
    }

    /// Static ARP entries, which do not count against the host's limit on learned ones.
    pub fn add_neighbours(
        &mut self,
        link: Link,
        neighbours: impl IntoIterator<Item = Endpoint>,
    ) -> Result<()> {
        let message = |neighbour: Endpoint| {
            let entry = entry(libc::AF_INET, link, libc::NUD_PERMANENT, 0, mac(neighbour));
            Message::new(
                libc::RTM_NEWNEIGH,
                CREATE | REPLACE,
                entry.bytes(libc::NDA_DST, &neighbour.address().octets()),
            )
        };
        let messages = Vec::from_iter(neighbours.into_iter().map(message));
        if !messages.is_empty() {
            self.0.send(&messages).context("cannot add static ARP entries")?;
        }
        Ok(())
    }

    /// Tells the bridge which port leads to an endpoint. The entry is sticky, since a new port learns until it is
    /// configured, and learning moves even a static entry.
    pub fn forward(&mut self, endpoint: Endpoint, port: Link) -> Result<()> {
        let flags = libc::NTF_MASTER | NTF_STICKY;
        let entry = entry(libc::AF_BRIDGE, port, libc::NUD_NOARP, flags, mac(endpoint));
        self.change(libc::RTM_NEWNEIGH, CREATE | REPLACE, entry)
    }

    pub fn add_route(&mut self, tunnel: Link, route: Route) -> Result<()> {
        self.change(libc::RTM_NEWNEIGH, CREATE | APPEND, route.entry(tunnel))
    }

    pub fn remove_route(&mut self, tunnel: Link, route: Route) -> Result<()> {
        self.change(libc::RTM_DELNEIGH, 0, route.entry(tunnel))
    }

    fn add(&mut self, link: Attributes, kind: &str, settings: Attributes) -> Result<()> {
        let info = Attributes::new().text(IFLA_INFO_KIND, kind).nested(IFLA_INFO_DATA, settings);
        let request = link.native(IFLA_MTU, MTU).nested(IFLA_LINKINFO, info);
        self.change(libc::RTM_NEWLINK, CREATE | libc::NLM_F_EXCL as u16, request)
            .with_context(|| format!("cannot make a {kind} link"))
    }

    fn turn_off(&mut self, port: Link, features: &[u16]) -> Result<()> {
        let off = features.iter().fold(Attributes::new(), |off, &feature| off.bytes(feature, &[0]));
        self.change(libc::RTM_SETLINK, 0, link(libc::AF_BRIDGE, port).nested(libc::IFLA_PROTINFO, off))
    }

    /// A link's index and flags.
    fn describe(&mut self, name: &str) -> Result<(Link, u32)> {
        let reply = self.0.send(&[Message::new(libc::RTM_GETLINK, 0, named(name))])?.concat();
        Ok((Link(u32::from_ne_bytes(field(&reply, 4)?)), u32::from_ne_bytes(field(&reply, 8)?)))
    }

    fn change(&mut self, kind: u16, flags: u16, request: Attributes) -> Result<()> {
        self.0.send(&[Message::new(kind, flags, request)])?;
        Ok(())
    }
}

/// The names of a namespace's links.
///
/// Netlink would list them only under a lock that all the host's namespaces share, and that is held for
/// seconds while others are torn down. A probe that waited for it would hold up the next fault.
pub struct Inventory(File);

impl Inventory {
    /// Opens the list in the calling thread's namespace.
    pub fn open() -> Result<Inventory> {
        Ok(Inventory(File::open("/proc/thread-self/net/dev")?))
    }

    pub fn names(&mut self) -> Result<BTreeSet<String>> {
        let mut table = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut table)?;
        let name = |row: &str| Some(row.split_once(':')?.0.trim().to_owned());
        Ok(String::from_utf8_lossy(&table).lines().filter_map(name).collect())
    }
}

impl Route {
    fn entry(self, tunnel: Link) -> Attributes {
        let mac = self.endpoint.map_or([0; 6], mac);
        entry(libc::AF_BRIDGE, tunnel, libc::NUD_PERMANENT, libc::NTF_SELF, mac)
            .bytes(libc::NDA_DST, &self.peer.ip().octets())
            .bytes(libc::NDA_PORT, &self.peer.port().to_be_bytes())
    }
}

/// A `struct ifinfomsg`.
fn link(family: i32, link: Link) -> Attributes {
    Attributes::after(&[&[family as u8, 0, 0, 0], &link.0.to_ne_bytes(), &[0; 8]])
}

fn named(name: &str) -> Attributes {
    link(libc::AF_UNSPEC, Link(0)).text(IFLA_IFNAME, name)
}

/// A `struct ndmsg`.
fn entry(family: i32, link: Link, state: u16, flags: u8, mac: [u8; 6]) -> Attributes {
    Attributes::after(&[&[family as u8, 0, 0, 0], &link.0.to_ne_bytes(), &state.to_ne_bytes(), &[flags, 0]])
        .bytes(libc::NDA_LLADDR, &mac)
}
