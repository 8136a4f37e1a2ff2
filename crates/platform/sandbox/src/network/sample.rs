//! Which pairs one machine probes. In a small cluster that is every pair, and in a large one a sample.
//!
//! The rules divide the nodes into classes, within which the firewall treats all alike. Each endpoint that a fault names is
//! tried in both directions with one node of each class, drawn afresh each time. So a probe costs what its faults change, and
//! still finds a node that is missing from any set of the firewall. The rules are read back for what a sample could miss.

use std::collections::BTreeMap;

use history::NodeId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::echo::Leg;
use crate::address::Endpoint;
use crate::{Party, Rule};

/// All pairs of this many nodes take about 40 ms.
const MAX_UNSAMPLED_NODES: u16 = 32;
/// With more nodes than this, a survey of all pairs is [brief](super::survey).
const MAX_NODES_WITH_FULL_BURSTS: u16 = 8;
/// In a large cluster, each endpoint sends heartbeats to this many nodes of any machine.
const HEARTBEAT_TARGETS: u16 = 3;

/// A local endpoint, a node, and the direction between them that is to be tested.
pub type Path = (Endpoint, Endpoint, Leg);

pub fn is_sampled(nodes: u16) -> bool {
    nodes > MAX_UNSAMPLED_NODES
}

pub fn is_brief(nodes: u16) -> bool {
    nodes > MAX_NODES_WITH_FULL_BURSTS && !is_sampled(nodes)
}

/// A node's pairs are tested where it sends from, and a client's in both directions where it is.
pub fn all_paths(local: &[Endpoint], nodes: u16) -> Vec<Path> {
    let mut paths = Vec::new();
    for &here in local {
        for there in (0..nodes).map(|node| Endpoint::Node(NodeId(node))).filter(|&there| there != here) {
            paths.push((here, there, Leg::Outward));
            paths.extend(matches!(here, Endpoint::Client(_)).then_some((here, there, Leg::Homeward)));
        }
    }
    paths
}

pub fn count_all_paths(local: &[Endpoint], nodes: u16) -> usize {
    let from = |here: &Endpoint| if let Endpoint::Node(_) = here { nodes - 1 } else { 2 * nodes };
    local.iter().map(from).map(usize::from).sum()
}

/// `rules` are those in force, and those whose heal is yet to be confirmed.
pub fn sampled_paths<'a>(
    local: &[Endpoint],
    nodes: u16,
    rules: impl Iterator<Item = &'a Rule>,
    rng: &mut impl Rng,
) -> Vec<Path> {
    let (standing, faults): (Vec<&Rule>, Vec<&Rule>) = rules.partition(|rule| rule.is_standing());
    let mut sides = BTreeMap::<Party, Vec<usize>>::new();
    for (index, side) in faults.iter().flat_map(|rule| [&rule.from, &rule.to]).enumerate() {
        side.iter().for_each(|party| sides.entry(*party).or_default().push(index));
    }
    let mut classes = BTreeMap::<_, Vec<Endpoint>>::new();
    for node in (0..nodes).map(|node| Endpoint::Node(NodeId(node))) {
        classes.entry(sides.get(&node.party())).or_default().push(node);
    }

    // One endpoint shows that a machine which no fault names is still connected.
    let bystander = local.iter().filter(|here| !sides.contains_key(&here.party())).choose(rng);
    let is_probed =
        |here: &&Endpoint| faults.is_empty() || sides.contains_key(&here.party()) || Some(*here) == bystander;
    let mut paths = Vec::new();
    for (&here, class) in
        local.iter().filter(is_probed).flat_map(|it| classes.values().map(move |class| (it, class)))
    {
        // A node's own machine does not know every client, so the clients probe their faults for it.
        let has_fault = |rule: &&Rule| rule.covers(here, class[0]) || rule.covers(class[0], here);
        let wanted =
            if here.party() == Party::Clients && faults.iter().any(has_fault) { class.len() } else { 1 };
        let others = class.choose_multiple(rng, wanted + 1).filter(|there| **there != here).take(wanted);
        paths.extend(others.flat_map(|&there| [Leg::Outward, Leg::Homeward].map(|leg| (here, there, leg))));
    }
    for rule in standing {
        let sender =
            rule.from.iter().filter_map(node_of).filter(|it| local.binary_search(it).is_ok()).choose(rng);
        let receiver = rule.to.choose(rng).and_then(node_of);
        paths.extend(sender.zip(receiver).map(|(here, there)| (here, there, Leg::Outward)));
    }
    paths
}

/// The nodes that `local[index]` sends heartbeats to, which are always the same. In a large cluster the machine's endpoints
/// also share out every node of the other machines, so an outage between any two machines is still seen.
pub fn heartbeat_targets(local: &[Endpoint], index: usize, nodes: u16) -> Vec<NodeId> {
    if !is_sampled(nodes) {
        return (0..nodes).map(NodeId).collect();
    }
    let own = if let Endpoint::Node(node) = local[index] { node.0 } else { 0 };
    let spread =
        (0..HEARTBEAT_TARGETS).map(|step| NodeId((own + 1 + step * (nodes / HEARTBEAT_TARGETS)) % nodes));
    let share = (0..nodes).skip(index).step_by(local.len()).map(NodeId);
    let remote = share.filter(|node| local.binary_search(&Endpoint::Node(*node)).is_err());
    let mut targets = Vec::from_iter(spread.chain(remote));
    targets.sort();
    targets.dedup();
    targets
}

pub fn node_of(party: &Party) -> Option<Endpoint> {
    if let Party::Node(node) = *party { Some(Endpoint::Node(node)) } else { None }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{ClientId, Effect};

    const NODES: u16 = 90;

    /// Three machines with 30 nodes each, and one with a client.
    fn machines() -> Vec<Vec<Endpoint>> {
        let nodes = Vec::from_iter((0..NODES).map(|node| Endpoint::Node(NodeId(node))));
        nodes.chunks(30).map(<[_]>::to_vec).chain([vec![Endpoint::Client(ClientId(0))]]).collect()
    }

    /// The senders and receivers that all the machines test.
    fn tested(rules: &[Rule], rng: &mut ChaCha8Rng) -> Vec<(Endpoint, Endpoint)> {
        let paths = machines().into_iter().flat_map(|local| sampled_paths(&local, NODES, rules.iter(), rng));
        paths
            .map(|(here, there, leg)| if leg == Leg::Outward { (here, there) } else { (there, here) })
            .collect()
    }

    #[test]
    fn every_party_to_a_rule_is_tested_on_each_side_that_it_is_on() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let parties = Vec::from_iter(machines().concat().into_iter().map(Endpoint::party));
        for _ in 0..100 {
            let mut rule = |_| {
                let sizes = [(); 2].map(|()| rng.random_range(1..=45));
                let mut from =
                    Vec::from_iter(parties.choose_multiple(&mut rng, sizes[0] + sizes[1]).copied());
                Rule { to: from.split_off(sizes[0]), from, effect: Effect::Cut }
            };
            let rules = [(); 3].map(&mut rule);
            let pairs = tested(&rules, &mut rng);
            for rule in &rules {
                let covered = pairs.iter().filter(|(from, to)| rule.covers(*from, *to));
                let (from, to): (BTreeSet<_>, BTreeSet<_>) =
                    covered.map(|(from, to)| (from.party(), to.party())).unzip();
                assert_eq!([from.len(), to.len()], [rule.from.len(), rule.to.len()]);
            }
        }
    }

    #[test]
    fn a_cut_between_two_nodes_costs_a_few_pairs_on_each_machine() {
        let [from, to] = [3, 70].map(|node| vec![Party::Node(NodeId(node))]);
        let pairs = tested(&[Rule { from, to, effect: Effect::Cut }], &mut ChaCha8Rng::seed_from_u64(1));
        assert_eq!(pairs.len(), 2 * (2 * 2 + 4 * 3));
    }

    #[test]
    fn each_machine_sends_heartbeats_to_every_node_of_the_others() {
        for local in machines() {
            let targets = (0..local.len()).flat_map(|index| heartbeat_targets(&local, index, NODES));
            let reached = BTreeSet::from_iter(targets.map(Endpoint::Node).chain(local.iter().copied()));
            assert!((0..NODES).all(|node| reached.contains(&Endpoint::Node(NodeId(node)))));
        }
    }
}
