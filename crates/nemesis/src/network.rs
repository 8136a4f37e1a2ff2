//! The rules in force on the store's network, which overlapping faults share.
//!
//! A probe takes longer than the gap between two steps of a script, so a change never waits for one.
//! Instead a probe that a change overtakes is thrown away, whatever it saw, and made again under the
//! new rules. It then speaks for every fault that is still in force.

use std::collections::BTreeMap;

use anyhow::Result;
use history::NodeId;
use plan::Fault;
use sandbox::{Effect, Evidence, Party, Rule};
use tokio::sync::{Mutex, watch};

use crate::cluster::{Cluster, evidence_of};
use crate::journal::Nodes;

#[derive(Default)]
pub(crate) struct Network {
    /// By the step that they belong to. Locked while a change is on its way to the machines.
    rules: Mutex<BTreeMap<usize, Vec<Rule>>>,
    changing: watch::Sender<()>,
}

impl Network {
    /// Replaces one step's rules; none at all heals it.
    pub async fn set(&self, cluster: &dyn Cluster, step: usize, new: Vec<Rule>) -> Result<()> {
        self.change(cluster, |rules| drop(rules.insert(step, new))).await
    }

    pub async fn clear(&self, cluster: &dyn Cluster) -> Result<()> {
        self.change(cluster, BTreeMap::clear).await
    }

    async fn change(
        &self,
        cluster: &dyn Cluster,
        edit: impl FnOnce(&mut BTreeMap<usize, Vec<Rule>>),
    ) -> Result<()> {
        let mut rules = self.rules.lock().await;
        self.changing.send_replace(());
        edit(&mut rules);
        cluster.set_network(&flat(&rules)).await
    }

    /// It ends, because an episode makes only so many changes.
    pub async fn probe(&self, cluster: &dyn Cluster) -> Evidence {
        loop {
            let (rules, mut changing) = {
                let rules = self.rules.lock().await;
                (flat(&rules), self.changing.subscribe())
            };
            tokio::select! {
                biased;
                _ = changing.changed() => {}
                outcome = cluster.probe_network(&rules) => return evidence_of(outcome),
            }
        }
    }
}

fn flat(rules: &BTreeMap<usize, Vec<Rule>>) -> Vec<Rule> {
    rules.values().flatten().cloned().collect()
}

/// What a fault does to packets, in a store of `all` nodes.
pub(crate) fn rules(fault: &Fault<Nodes>, all: &Nodes) -> Vec<Rule> {
    let with_peers = |nodes: &Nodes, effect| {
        let outward = rule(parties(nodes), parties(all), effect);
        let inward = rule(parties(all.difference(nodes)), parties(nodes), effect);
        [outward, inward].into_iter().filter(|rule| !rule.from.is_empty()).collect()
    };
    match fault {
        Fault::Partition(cuts) => {
            let forth = cuts.iter().map(|cut| (&cut.from, &cut.to));
            let back = cuts.iter().filter(|cut| !cut.one_way).map(|cut| (&cut.to, &cut.from));
            forth.chain(back).map(|(from, to)| rule(parties(from), parties(to), Effect::Cut)).collect()
        }
        Fault::ClientCut(nodes) => vec![
            rule(vec![Party::Clients], parties(nodes), Effect::Cut),
            rule(parties(nodes), vec![Party::Clients], Effect::Cut),
        ],
        Fault::PacketLoss { nodes, percent } => with_peers(nodes, Effect::Loss(f64::from(*percent) / 100.0)),
        Fault::Delay { nodes, by } => with_peers(nodes, Effect::Delay(*by)),
        _ => Vec::new(),
    }
}

fn rule(from: Vec<Party>, to: Vec<Party>, effect: Effect) -> Rule {
    Rule { from, to, effect }
}

fn parties<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> Vec<Party> {
    nodes.into_iter().copied().map(Party::Node).collect()
}
