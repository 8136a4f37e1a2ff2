//! The rules in force on the store's network, which overlapping faults share with the plan's standing links.
//!
//! A probe takes longer than the gap between two steps of a script, so a change never waits for one. Instead a probe
//! that overlaps a change is discarded, and repeated under the new rules. It then covers every fault that is still in
//! force.

use std::collections::BTreeMap;

use anyhow::Result;
use history::NodeId;
use plan::Plan;
use sandbox::{Effect, Evidence, Party, Rule, StandingLink};
use tokio::sync::{Mutex, watch};

use crate::cluster::{Cluster, evidence_of};

pub(crate) struct Network {
    /// The links between regions and zones, which no heal removes.
    standing: Vec<Rule>,
    /// The rules of each step. Locked while a change is being sent to the machines.
    rules: Mutex<BTreeMap<usize, Vec<Rule>>>,
    changing: watch::Sender<()>,
}

impl Network {
    pub fn of(plan: &Plan) -> Network {
        let standing = plan.network.directed_links().into_iter().map(|(from, to, quality)| {
            let bits_per_second = quality.bandwidth.map(|it| it.bits_per_second);
            let effect = Effect::Standing(StandingLink { delay: quality.delay, bits_per_second });
            Rule { from: parties(&from), to: parties(&to), effect }
        });
        Network { standing: standing.collect(), rules: Mutex::default(), changing: watch::Sender::default() }
    }

    /// Puts the standing links in force in a new cluster, and confirms them.
    pub async fn establish(&self, cluster: &dyn Cluster) -> Result<()> {
        if !self.standing.is_empty() {
            self.clear(cluster).await?;
            let Evidence { confirmed, detail, .. } = self.probe(cluster).await;
            anyhow::ensure!(confirmed, "the links of the plan's network were not confirmed: {detail}");
            tracing::info!("the links of the plan's network are in force: {detail}");
        }
        Ok(())
    }

    /// Sends the rules in force again if the plan has standing links, which a machine loses when it restarts.
    pub async fn restore_links(&self, cluster: &dyn Cluster) -> Result<()> {
        if self.standing.is_empty() { Ok(()) } else { self.change(cluster, |_| ()).await }
    }

    /// Replaces one step's rules. An empty list heals the step.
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
        cluster.set_network(&self.flat(&rules)).await
    }

    /// Repeats the probe until no change overlaps it. The loop ends, since an episode makes a finite number of changes.
    pub async fn probe(&self, cluster: &dyn Cluster) -> Evidence {
        loop {
            let (rules, mut changing) = {
                let rules = self.rules.lock().await;
                (self.flat(&rules), self.changing.subscribe())
            };
            tokio::select! {
                biased;
                _ = changing.changed() => {}
                outcome = cluster.probe_network(&rules) => return evidence_of(outcome),
            }
        }
    }

    fn flat(&self, rules: &BTreeMap<usize, Vec<Rule>>) -> Vec<Rule> {
        self.standing.iter().chain(rules.values().flatten()).cloned().collect()
    }
}

pub(crate) fn parties<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> Vec<Party> {
    nodes.into_iter().copied().map(Party::Node).collect()
}
