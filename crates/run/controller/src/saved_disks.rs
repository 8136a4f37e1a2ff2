//! Saving every node's disk at the end of a run, for a later run to start from.

use std::collections::BTreeMap;
use std::time::Duration;

use agent::Place;
use anyhow::{Result, ensure};
use coordination::RoleKind;
use futures::future::try_join_all;
use plan::{FaultKind, SavedDamage, SavedKeys};
use results::event_log::Hazard;
use sandbox::{Action, Condition, STOP_TIMEOUT};
use tokio::time::sleep;
use verdict::Facts;
use verdict::attribution::Timeline;

use crate::run::Run;
use crate::world::blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// However many wrappers delay a server's SIGTERM. A store could start new ones without end.
const MAX_STOP_TIME: Duration = Duration::from_secs(45);

impl Run {
    /// Stops every node before it copies any disk, so that the copies are of a state that the cluster was in.
    pub(crate) async fn save_final_disks(&self, facts: &Facts) -> Result<()> {
        let (layout, plan) = (self.machines.layout(), &self.run_spec.plan);
        // The nemesis would start the nodes again.
        for agent in self.machines.agents() {
            for process in agent.processes().await?.iter().filter(|it| it.kind == RoleKind::Nemesis) {
                agent.stop(&process.name).await?;
            }
        }
        let nodes = plan.store.node_ids().collect();
        if !plan.may_fall_on(&nodes, &Default::default(), &[], FaultKind::kills) {
            try_join_all(layout.places.iter().map(|place| self.terminate(place))).await?;
        }
        for place in &layout.places {
            drop(self.machines.agent(&place.machine.name)?.act(&place.nodes, &Action::Kill).await?);
        }
        for place in &layout.places {
            let agent = self.machines.agent(&place.machine.name)?;
            let save = |&node| agent.save_final_disk(node, plan::Tester::MAX_KEEP_DISKS.as_u64());
            try_join_all(place.nodes.iter().map(save)).await?;
        }
        self.gather_folders(&[results::SAVED_DISKS]).await;
        let folder = self.run_dir.folder().join(results::FINAL_DISKS);
        for node in plan.store.node_ids() {
            ensure!(
                folder.join(plan::disk_archive(node)).exists(),
                "{node}'s was not fetched from its machine"
            );
        }
        let old = driver::without_replaced_values(plan.store.saved_keys(&self.context.folder)?, &facts.log);
        blocking(|| {
            crate::saved_keys::write(
                plan,
                self.run_dir.folder(),
                SavedKeys { damage: damage_after(facts), ..old },
            )
        })
    }

    /// Gives each node SIGTERM, and as long to stop as in a rolling restart. Time is counted in polls, so that a pause of
    /// the tester uses none.
    async fn terminate(&self, place: &Place) -> Result<()> {
        let agent = self.machines.agent(&place.machine.name)?;
        drop(agent.act(&place.nodes, &Action::Terminate).await?);
        let mut waited = Duration::ZERO;
        for &node in &place.nodes {
            while !agent.probe(&[node], Condition::Dead).await?.iter().all(|seen| seen.confirmed)
                && waited < MAX_STOP_TIME.min(STOP_TIMEOUT + agent.status(node).await?.stop_delay)
            {
                sleep(POLL_INTERVAL).await;
                waited += POLL_INTERVAL;
            }
        }
        Ok(())
    }
}

fn damage_after(facts: &Facts) -> BTreeMap<String, SavedDamage> {
    let timeline = Timeline::of(&facts.plan, facts.log.iter());
    let corrupt = timeline.exposures().nodes_with(|hazard| hazard == Hazard::Corruption);
    let lost = timeline.kills().damaged().iter().map(|node| (node.to_string(), SavedDamage::DataLoss));
    lost.chain(corrupt.iter().map(|node| (node.to_string(), SavedDamage::Corruption))).collect()
}
