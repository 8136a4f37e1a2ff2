//! The rules of the network between nodes and clients, and their probe.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use fault_protocol::{ClientId, Endpoint, Evidence, MAX_NODES, Rule};
use history::NodeId;
use node_model::survey::{Pair, SAMPLES, assess, samples_of_a_lossy_pair};
use sim_supervisor::{NodeIndex, SURVEY_BYTES};

use crate::Cluster;
use crate::world::World;

/// The machine that stands for all clients in a survey, since a rule treats them alike. No other has its address.
const SURVEYOR: ClientId = ClientId(65_500);

impl Cluster {
    /// Replaces all the network's rules at one instant. An empty list heals.
    pub fn set_network(&self, rules: &[Rule]) -> Result<()> {
        node_model::links::validate(rules, MAX_NODES)?;
        Ok(self.with(|world| world.simulation.set_rules(rules.to_vec()))?)
    }

    /// Checks what becomes of datagrams between each ordered pair against the rules, but for the pairs with a `lost` node.
    pub fn probe_network(&self, rules: &[Rule], lost: &BTreeSet<NodeId>) -> Result<Evidence> {
        let client = self.add_client(SURVEYOR)?.index();
        self.with(|world| {
            let evidence = assess(&survey(world, client, rules, lost)?);
            // A datagram can't test a hold that takes only some connections.
            for (id, _) in rules.iter().filter_map(Rule::hold).filter(|_| evidence.confirmed) {
                if !world.simulation.count_held(NodeIndex(0), id)?.is_in_force {
                    return Ok(Evidence::unconfirmed(format!("the hold {id} takes no packet")));
                }
            }
            Ok(evidence)
        })
    }
}

fn survey(
    world: &mut World,
    client: NodeIndex,
    rules: &[Rule],
    lost: &BTreeSet<NodeId>,
) -> Result<Vec<Pair>> {
    let nodes = world.nodes.iter().filter(|(id, _)| !lost.contains(id));
    let nodes = nodes.map(|(&id, node)| (Endpoint::Node(id), node.index));
    let indices = BTreeMap::from_iter(nodes.chain([(Endpoint::Client(SURVEYOR), client)]));
    let ends = indices.keys().flat_map(|&from| indices.keys().map(move |&to| (from, to)));
    let ends = ends.filter(|(from, to)| from != to);
    let mut pairs = Vec::from_iter(ends.map(|(from, to)| Pair::new(from, to, rules)));
    let lossy_samples = samples_of_a_lossy_pair(pairs.iter());
    pairs.iter_mut().for_each(|pair| pair.sent = if pair.is_lossy() { lossy_samples } else { SAMPLES });

    let asked = pairs.iter().map(|pair| (indices[&pair.from], indices[&pair.to], pair.sent)).collect();
    let transits = world.simulation.survey(asked)?;
    let transits = BTreeMap::from_iter(pairs.iter().map(|pair| (pair.from, pair.to)).zip(transits));
    for pair in &mut pairs {
        let (there, back) = (transits[&(pair.from, pair.to)], transits[&(pair.to, pair.from)]);
        (pair.arrived, pair.round_trip) = (there.arrived, Some(there.time.saturating_add(back.time)));
        pair.train_time = pair.effect.standing.transmission_time(SURVEY_BYTES);
    }
    Ok(pairs)
}
