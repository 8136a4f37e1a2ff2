//! Turns network rules into one nftables transaction in the hub.
//!
//! Frames are dropped as they cross the bridge, where neither end can tell. A rule knows the sender by its
//! Ethernet address, which a store has no privilege to change, and the receiver by the port that the frame
//! leaves by. So it applies to every protocol, and to each copy of a broadcast or multicast.
//!
//! Across machines a frame crosses two bridges. It is delayed or held at its sender's, and dropped at its receiver's. A
//! cut is also enforced at the sender's wherever the frame's destination says who the receiver is.

use std::collections::BTreeSet;

use super::echo;
use super::links::Link;
use super::nftables::{Chain, Family, Field, Steps, Transaction};
use crate::address::{CLIENTS, Endpoint};
use crate::{Effect, HoldScope, Party, Rule, node_address};

// An endpoint's Ethernet address ends in its IPv4 address.
const DESTINATION: Field = Field::Ethernet(2);
const SOURCE: Field = Field::Ethernet(8);
// In an IPv4 packet that has no options.
const PROTOCOL: Field = Field::Ip(9);
const PORTS: Field = Field::Ip(20);
const UDP_PAYLOAD: Field = Field::Ip(28);

/// The links that rules refer to.
pub struct Hub {
    pub ports: Vec<(Endpoint, Link)>,
    pub relay: Option<Link>,
}

impl Hub {
    /// The ports of those of the `parties` that are on this machine.
    fn ports_of<'a>(
        &self,
        parties: impl IntoIterator<Item = &'a Party>,
    ) -> impl Iterator<Item = (Endpoint, Link)> {
        let parties = BTreeSet::from_iter(parties.into_iter().copied());
        self.ports.iter().copied().filter(move |(endpoint, _)| parties.contains(&endpoint.party()))
    }
}

/// With no rules there are no tables either, so a healthy network pays nothing.
pub fn replace_all(rules: &[Rule], hub: &Hub) -> Transaction {
    let mut transaction = Transaction::default();
    transaction.clear(Family::Bridge);
    add_drops(&mut transaction, rules, hub);
    if let Some(relay) = hub.relay {
        transaction.clear(Family::Netdev);
        add_diversions(&mut transaction, rules, hub, relay);
    }
    transaction
}

fn add_drops(transaction: &mut Transaction, rules: &[Rule], hub: &Hub) {
    if rules.iter().all(|rule| dropped_by(rule).is_none()) {
        return;
    }
    let chain = transaction.forward_chain();
    transaction.rule(&chain, exempt_probes().accept());
    for (rule, frames) in rules.iter().filter_map(|rule| Some((rule, dropped_by(rule)?))) {
        let senders = narrow(transaction, &chain, &[frames], SOURCE, &rule.from);
        let mut matching = leaving_for(transaction, &chain, &senders, &rule.to, hub);
        if rule.effect == Effect::Cut {
            matching.extend(narrow(transaction, &chain, &senders, DESTINATION, &rule.to));
        }
        for steps in matching {
            let steps = if let Effect::Loss(share) = rule.effect { steps.with_chance(share) } else { steps };
            transaction.rule(&chain, steps.discard());
        }
    }
}

/// The frames that `rule` may drop, of those between its parties.
fn dropped_by(rule: &Rule) -> Option<Steps> {
    let involves_clients = rule.from.iter().chain(&rule.to).any(|party| *party == Party::Clients);
    match rule.effect {
        // Nodes find a client that no peer lists by ARP. Without it the probes could not reach that, and a heal would take seconds.
        Effect::Cut | Effect::Loss(_) if involves_clients => Some(Steps::all_but_arp()),
        Effect::Cut | Effect::Loss(_) => Some(Steps::all()),
        // A broadcast can't be held for only some of its receivers.
        Effect::Hold { scope: HoldScope::Link, .. } => Some(Steps::all().sent_to_a_group()),
        Effect::Hold { .. } | Effect::Delay(_) | Effect::Standing(_) => None,
    }
}

/// Sends to the relay what the rules delay or hold, and the TCP segments that they may drop.
fn add_diversions(transaction: &mut Transaction, rules: &[Rule], hub: &Hub, relay: Link) {
    let senders = hub.ports_of(rules.iter().flat_map(|rule| &rule.from));
    let tcp = Steps::ipv4().bytes_are(PROTOCOL, &[libc::IPPROTO_TCP as u8]);
    for chain in transaction.ingress_chains(&Vec::from_iter(senders.map(|(sender, _)| sender.to_string()))) {
        for rule in rules.iter().filter(|rule| hub.ports_of(&rule.from).next().is_some()) {
            let frames = if rule.defers_packets() { Steps::all_but_arp() } else { tcp.clone() };
            let sent = narrow(transaction, &chain, &[frames], SOURCE, &rule.from);
            let mut diverted = narrow(transaction, &chain, &sent, DESTINATION, &rule.to);
            if rule.is_delay() {
                // The bridge has not yet copied a broadcast or multicast, so all its receivers get it late.
                diverted.extend(sent.into_iter().map(Steps::sent_to_a_group));
            }
            diverted.into_iter().for_each(|steps| transaction.rule(&chain, steps.divert_to(relay)));
        }
    }
}

fn exempt_probes() -> Steps {
    Steps::ipv4()
        .bytes_are(PROTOCOL, &[libc::IPPROTO_UDP as u8])
        .bytes_are(PORTS, [echo::PORT.to_be_bytes(); 2].as_flattened())
        .bytes_are(UDP_PAYLOAD, &[echo::EXEMPT])
}

/// Each of `rules`, limited to frames that leave by the port of one of the parties on this machine.
fn leaving_for(
    transaction: &mut Transaction,
    chain: &Chain,
    rules: &[Steps],
    parties: &[Party],
    hub: &Hub,
) -> Vec<Steps> {
    let ports = hub.ports_of(parties).map(|(_, link)| link.0.to_ne_bytes());
    let Some(set) = transaction.set(chain, ports.collect()) else { return Vec::new() };
    rules.iter().map(|steps| steps.clone().leaving_by(&set)).collect()
}

/// Each of `rules`, limited to frames whose address in `field` is one of the parties'. Nodes make a
/// set and clients a prefix, so a rule may become two.
fn narrow(
    transaction: &mut Transaction,
    chain: &Chain,
    rules: &[Steps],
    field: Field,
    parties: &[Party],
) -> Vec<Steps> {
    let address = |party: &Party| match party {
        Party::Node(node) => Some(node_address(*node).octets()),
        Party::Clients => None,
    };
    let mut narrowed = Vec::new();
    if let Some(set) = transaction.set(chain, parties.iter().filter_map(address).collect()) {
        narrowed.extend(rules.iter().map(|steps| steps.clone().address_in(field, &set)));
    }
    if parties.contains(&Party::Clients) {
        narrowed.extend(rules.iter().map(|steps| steps.clone().bytes_are(field, &CLIENTS)));
    }
    narrowed
}
