//! Turns network rules into one nftables transaction in the hub.
//!
//! Packets are dropped as they cross the bridge, where neither end can tell. Across machines a packet
//! crosses two bridges. Either enforces a cut, but it is delayed only at its sender's, and lost only at
//! its receiver's.

use super::echo;
use super::links::Link;
use super::nftables::{Chain, Family, Steps, Transaction};
use crate::address::{CLIENTS, Endpoint};
use crate::{Effect, Party, Rule, node_address};

// Offsets in an IP packet that has no options.
const PROTOCOL: u32 = 9;
const SOURCE: u32 = 12;
const DESTINATION: u32 = 16;
const PORTS: u32 = 20;
const UDP_PAYLOAD: u32 = 28;

/// The links that rules refer to.
pub struct Hub {
    pub ports: Vec<Endpoint>,
    pub tunnel: Option<Link>,
    pub relay: Option<Link>,
}

/// With no rules there are no tables either, so a healthy network pays nothing.
pub fn replace_all(rules: &[Rule], hub: &Hub) -> Transaction {
    let mut transaction = Transaction::default();
    transaction.clear(Family::Bridge);
    add_drops(&mut transaction, rules, hub.tunnel);
    if let Some(relay) = hub.relay {
        transaction.clear(Family::Netdev);
        for &sender in &hub.ports {
            add_delays(&mut transaction, rules, sender, relay);
        }
    }
    transaction
}

fn add_drops(transaction: &mut Transaction, rules: &[Rule], tunnel: Option<Link>) {
    if rules.iter().all(Rule::is_delay) {
        return;
    }
    let chain = transaction.forward_chain();
    transaction.rule(&chain, exempt_probes().accept());
    for rule in rules.iter().filter(|rule| rule.effect == Effect::Cut) {
        for steps in matching(transaction, &chain, rule) {
            transaction.rule(&chain, steps.discard());
        }
    }
    if let Some(tunnel) = tunnel {
        transaction.rule(&chain, Steps::ipv4().leaving_by(tunnel).accept());
    }
    for rule in rules {
        if let Effect::Loss(share) = rule.effect {
            for steps in matching(transaction, &chain, rule) {
                transaction.rule(&chain, steps.with_chance(share).discard());
            }
        }
    }
}

fn matching(transaction: &mut Transaction, chain: &Chain, rule: &Rule) -> Vec<Steps> {
    let senders = narrow(transaction, chain, &[Steps::ipv4()], SOURCE, &rule.from);
    narrow(transaction, chain, &senders, DESTINATION, &rule.to)
}

fn add_delays(transaction: &mut Transaction, rules: &[Rule], sender: Endpoint, relay: Link) {
    let delays = rules.iter().filter(|rule| rule.is_delay() && rule.from.contains(&sender.party()));
    let mut receivers: Vec<Party> = delays.flat_map(|rule| rule.to.iter().copied()).collect();
    receivers.sort();
    receivers.dedup();
    if receivers.is_empty() {
        return;
    }
    let chain = transaction.ingress_chain(&sender.to_string());
    for steps in narrow(transaction, &chain, &[Steps::ipv4()], DESTINATION, &receivers) {
        transaction.rule(&chain, steps.divert_to(relay));
    }
}

fn exempt_probes() -> Steps {
    Steps::ipv4()
        .bytes_are(PROTOCOL, &[libc::IPPROTO_UDP as u8])
        .bytes_are(PORTS, [echo::PORT.to_be_bytes(); 2].as_flattened())
        .bytes_are(UDP_PAYLOAD, &[echo::EXEMPT])
}

/// Each of `rules`, limited to packets whose address at `offset` is one of the parties'. Nodes make a
/// set and clients a prefix, so a rule may become two.
fn narrow(
    transaction: &mut Transaction,
    chain: &Chain,
    rules: &[Steps],
    offset: u32,
    parties: &[Party],
) -> Vec<Steps> {
    let nodes: Vec<_> = parties
        .iter()
        .filter_map(|party| if let Party::Node(node) = party { Some(node_address(*node)) } else { None })
        .collect();
    let mut narrowed = Vec::new();
    if !nodes.is_empty() {
        let set = transaction.set(chain, &nodes);
        narrowed.extend(rules.iter().map(|steps| steps.clone().address_in(offset, &set)));
    }
    if parties.contains(&Party::Clients) {
        narrowed.extend(rules.iter().map(|steps| steps.clone().bytes_are(offset, &CLIENTS)));
    }
    narrowed
}
