//! A run's private network on one machine.
//!
//! A hub namespace holds a bridge, with a veth to each node and client, a VXLAN tunnel to the run's
//! other sandboxes, and a relay for delays and holds. All rules live in the hub, out of the store's sight, and the host's
//! own namespace gains nothing but the tunnel's UDP socket.

mod beacons;
mod echo;
mod firewall;
mod half_open;
mod heartbeat;
mod held_ports;
mod holds;
mod links;
mod netlink;
mod nftables;
mod outage;
mod packet_socket;
mod probe;
mod relay;
mod reset;
mod sample;
mod sockets;
mod survey;
mod tunnel_probe;
mod tunnel_tag;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use history::NodeId;
use node_model::links as effect;

use self::beacons::Beacons;
use self::echo::Echo;
use self::heartbeat::Heartbeats;
use self::links::{Inventory, Link, Links, Route};
use self::nftables::{Contents, Nftables};
use self::relay::Relay;
use crate::address::Endpoint;
use crate::health::ProblemLog;
use crate::namespace::NetworkNamespace;
use crate::{Overlay, Peer, Rule};

pub use self::half_open::HalfOpen;
pub use self::held_ports::HeldPorts;
pub use self::holds::probe_hold;
pub use self::outage::{Outage, can_destroy_closed_sockets, silence};
pub use self::probe::probe_rules;
#[cfg(feature = "fuzzing")]
pub use self::relay::fuzzing::relay_frames;
pub use self::reset::Resetter;
pub use self::sockets::{SocketTable, States};
pub use self::tunnel_probe::{PathQuality, TunnelProbe};

const BRIDGE: &str = "hub";
const TUNNEL: &str = "tunnel";
/// The two ends of the relay's veth pair. No endpoint has the far end's Ethernet address.
const RELAY_PORT: &str = "relay";
const RELAY_END: (&str, [u8; 6]) = ("relay-end", [0x02, 0xfa, 0, 0, 0, 1]);
const INTERFACE: &str = "eth0";

pub struct Network {
    nodes: u16,
    hub: NetworkNamespace,
    links: Links,
    nftables: Nftables,
    bridge: Link,
    tunnel: Option<Link>,
    routes: BTreeSet<Route>,
    /// Started by the first rule.
    relay: Option<(Link, Relay)>,
    echo: Arc<Echo>,
    heartbeats: Heartbeats,
    /// Started with the tunnel.
    beacons: Option<Beacons>,
    members: BTreeMap<Endpoint, Member>,
    rules: Vec<Rule>,
    /// The nftables generation after the last change of rules, if there are any rules.
    generation: Option<u32>,
    /// What the firewall was given for the `rules`.
    contents: Contents,
    /// The rules that have been removed since the last probe that was confirmed.
    healed: Vec<Rule>,
    /// Whether something else has changed the firewall while it had standing links. Setting them again does not undo that.
    has_lapsed: bool,
}

struct Member {
    namespace: Arc<NetworkNamespace>,
    port: Link,
    /// Configures the member's own namespace, where its link is `interface`.
    inside: Links,
    interface: Link,
    links: Inventory,
    born_with: BTreeSet<String>,
}

impl Network {
    pub fn create(nodes: u16, overlay: Option<Overlay>) -> Result<Network> {
        let hub = NetworkNamespace::new()?;
        let (mut links, nftables) = hub.within(|| Ok((Links::open()?, Nftables::open()?)))?;
        links.add_bridge(BRIDGE, beacons::BRIDGE_ADDRESS)?;
        let bridge = links.bring_up(BRIDGE)?;
        let mut network = Network {
            nodes,
            hub,
            links,
            nftables,
            bridge,
            tunnel: None,
            routes: BTreeSet::new(),
            relay: None,
            echo: Arc::new(Echo::start()?),
            heartbeats: Heartbeats::default(),
            beacons: None,
            members: BTreeMap::new(),
            rules: Vec::new(),
            generation: None,
            contents: Contents::default(),
            healed: Vec::new(),
            has_lapsed: false,
        };
        if let Some(overlay) = overlay {
            network.open_tunnel(overlay).with_context(|| {
                format!(
                    "cannot join other machines, which needs root, VXLAN, nftables for bridges and a free UDP port (tried {})",
                    overlay.port
                )
            })?;
        }
        Ok(network)
    }

    pub fn connect(&mut self, peers: &[Peer]) -> Result<()> {
        if peers.is_empty() && self.routes.is_empty() {
            return Ok(());
        }
        let tunnel =
            self.tunnel.context("this sandbox was made without an overlay, so it can have no peers")?;
        let wanted: BTreeSet<Route> = peers.iter().flat_map(routes_to).collect();
        for stale in &self.routes - &wanted {
            self.links.remove_route(tunnel, stale)?;
            self.routes.remove(&stale);
        }
        for route in &wanted - &self.routes {
            if let Some(endpoint) = route.endpoint {
                ensure!(
                    !self.members.contains_key(&endpoint),
                    "{endpoint} is here, and not at {}",
                    route.peer
                );
                self.links.forward(endpoint, tunnel)?;
                self.introduce(endpoint)?;
            }
            self.links.add_route(tunnel, route)?;
            self.routes.insert(route);
        }
        Ok(())
    }

    /// Gives the endpoint a namespace of its own, wired to the bridge and subject to the rules in force.
    pub fn attach(&mut self, endpoint: Endpoint) -> Result<Arc<NetworkNamespace>> {
        ensure!(!self.members.contains_key(&endpoint), "{endpoint} is in this sandbox already");
        let namespace = Arc::new(NetworkNamespace::new()?);
        let port = endpoint.to_string();
        self.links.add_veth(&port, &namespace, INTERFACE, crate::address::mac(endpoint))?;
        let (mut inside, mut links, socket) =
            namespace.within(|| Ok((Links::open()?, Inventory::open()?, Echo::bind()?)))?;

        inside.bring_up("lo")?;
        let interface = inside.bring_up(INTERFACE)?;
        inside.add_address(interface, endpoint.address())?;
        let nodes = (0..self.nodes).map(|node| Endpoint::Node(NodeId(node)));
        let known = self.members.keys().copied().chain(self.routes.iter().filter_map(|route| route.endpoint));
        let clients = known.filter(|other| matches!(other, Endpoint::Client(_)));
        inside.add_neighbours(interface, nodes.chain(clients).filter(|&other| other != endpoint))?;
        self.introduce(endpoint)?;
        let port = self.plug_in(&port)?;
        self.links.forward(endpoint, port)?;
        inside.await_carrier(INTERFACE)?;

        self.echo.add(endpoint, socket)?;
        if let (Endpoint::Node(_), Some(beacons)) = (endpoint, &self.beacons) {
            beacons.note_node();
        }
        let born_with = links.names()?;
        let member = Member { namespace: namespace.clone(), port, inside, interface, links, born_with };
        self.members.insert(endpoint, member);
        self.rewrite_rules().map(|()| namespace)
    }

    /// Gives every node here a static ARP entry for a client. By default all of a host's namespaces together can learn only
    /// 1,024, and each request would go to every port.
    fn introduce(&mut self, endpoint: Endpoint) -> Result<()> {
        let Endpoint::Client(_) = endpoint else { return Ok(()) };
        let mut nodes = self.members.iter_mut().filter(|(member, _)| matches!(member, Endpoint::Node(_)));
        nodes.try_for_each(|(_, node)| node.inside.add_neighbours(node.interface, [endpoint]))
    }

    pub fn listening_ports(&self, endpoint: Endpoint) -> Result<BTreeSet<u16>> {
        let member =
            self.members.get(&endpoint).with_context(|| format!("{endpoint} is not in this sandbox"))?;
        let listeners = member.namespace.within(|| SocketTable::open()?.list(States::Listening))?;
        Ok(listeners.iter().map(|socket| socket.ports().0).collect())
    }

    /// Removes the endpoint's link at once, even if a process is still in its namespace.
    pub fn detach(&mut self, endpoint: Endpoint) -> Result<()> {
        if let Some(_member) = self.members.remove(&endpoint) {
            self.echo.remove(endpoint);
            self.links.remove(&endpoint.to_string())?;
            self.rewrite_rules()?;
        }
        Ok(())
    }

    /// The rules name each endpoint's port. Rules that were tampered with are left for the probe to find.
    fn rewrite_rules(&mut self) -> Result<()> {
        if !self.rules.is_empty() && !self.was_tampered_with()? {
            self.set_rules(&self.rules.clone())?;
        }
        Ok(())
    }

    pub fn set_rules(&mut self, rules: &[Rule]) -> Result<()> {
        effect::validate(rules, self.nodes)?;
        if rules != self.rules {
            self.echo.cancel_surveys();
        }
        self.has_lapsed |= self.rules.iter().any(Rule::is_standing) && self.was_tampered_with()?;
        let committed = match self.ensure_relay(rules).and_then(|relay| self.commit(rules, relay)) {
            Err(_) if !rules.iter().any(Rule::defers_packets) => self.commit(rules, None),
            outcome => outcome,
        };
        if committed.is_ok() {
            let new_holds = rules.iter().filter(|rule| !self.rules.contains(rule)).filter_map(Rule::hold);
            new_holds.for_each(|(id, _)| self.echo.expect_canaries(id));
            let earlier = std::mem::replace(&mut self.rules, rules.to_vec());
            self.healed.extend(earlier.into_iter().filter(|rule| !rules.contains(rule)));
            self.healed.drain(..self.healed.len().saturating_sub(effect::MAX_RULES));
            self.generation = if rules.is_empty() { None } else { Some(self.nftables.generation()?) };
        }
        if let Some((_, relay)) = &self.relay {
            relay.follow(&self.rules, !self.routes.is_empty())?;
        }
        self.send_canaries();
        committed
    }

    /// Sends one round of heartbeats, and logs the outages that earlier rounds and the beacons have shown.
    pub fn check_health(&mut self, log: &mut ProblemLog) {
        self.heartbeats.round(&self.echo, &self.endpoints(), self.nodes, &self.rules, log);
        self.beacons.iter().for_each(|beacons| beacons.report(log));
    }

    fn endpoints(&self) -> Vec<Endpoint> {
        self.members.keys().copied().collect()
    }

    fn was_tampered_with(&mut self) -> Result<bool> {
        Ok(match self.generation {
            Some(ours) => self.nftables.generation()? != ours,
            None => false,
        })
    }

    fn open_tunnel(&mut self, overlay: Overlay) -> Result<()> {
        Links::open()?.add_vxlan(TUNNEL, &self.hub, overlay)?;
        let tunnel = self.links.bring_up(TUNNEL)?;
        self.nftables.commit_for_good(tunnel_tag::rules(tunnel, overlay))?;
        self.tunnel = Some(self.plug_in(TUNNEL)?);
        let (bridge, tag) = (self.bridge, tunnel_tag::of(overlay));
        self.beacons = Some(self.hub.within(|| Beacons::start(bridge, tunnel, tag))?);
        Ok(())
    }

    /// Gives the relay `rules`, and returns its link. The relay is not started for a healthy network.
    fn ensure_relay(&mut self, rules: &[Rule]) -> Result<Option<Link>> {
        if self.relay.is_none() && !rules.is_empty() {
            self.links.add_veth(RELAY_PORT, &self.hub, RELAY_END.0, RELAY_END.1)?;
            match self.start_relay() {
                Ok(relay) => self.relay = Some(relay),
                Err(error) => return self.links.remove(RELAY_PORT).and(Err(error)),
            }
        }
        self.relay.iter().for_each(|(_, relay)| relay.expect(rules));
        Ok(self.relay.as_ref().map(|(link, _)| *link))
    }

    fn start_relay(&mut self) -> Result<(Link, Relay)> {
        let end = self.links.bring_up(RELAY_END.0)?;
        let port = self.plug_in(RELAY_PORT)?;
        self.links.await_carrier(RELAY_END.0)?;
        self.links.stop_flooding(port)?;
        Ok((port, self.hub.within(|| Relay::start(end))?))
    }

    fn commit(&mut self, rules: &[Rule], relay: Option<Link>) -> Result<()> {
        let ports = self.members.iter().map(|(endpoint, member)| (*endpoint, member.port)).collect();
        self.contents =
            self.nftables.commit(firewall::replace_all(rules, &firewall::Hub { ports, relay })).context(
                "cannot set network rules: the kernel needs nftables, with its bridge and netdev families",
            )?;
        Ok(())
    }

    fn plug_in(&mut self, name: &str) -> Result<Link> {
        let port = self.links.bring_up(name)?;
        self.links.await_carrier(name)?;
        self.links.plug_in(port, self.bridge)?;
        Ok(port)
    }
}

/// For this thread's namespace. The loopback link answers for the whole subnet of any address that it has.
pub fn make_every_address_local() -> Result<()> {
    let mut links = Links::open()?;
    let loopback = links.bring_up("lo")?;
    links.add_address(loopback, Endpoint::Node(NodeId(0)).address())
}

fn routes_to(peer: &Peer) -> impl Iterator<Item = Route> {
    let nodes = peer.nodes.iter().copied().map(Endpoint::Node);
    let clients = peer.clients.iter().copied().map(Endpoint::Client);
    nodes.chain(clients).map(Some).chain([None]).map(|endpoint| Route { endpoint, peer: peer.tunnel })
}
