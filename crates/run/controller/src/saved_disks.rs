//! Saving every node's disk at the end of a run, for a later run to start from.

use std::collections::BTreeMap;
use std::time::Duration;

use agent::Place;
use anyhow::{Result, bail, ensure};
use clock::Bounds;
use coordination::RoleKind;
use futures::future::try_join_all;
use history::{Interval, NodeId, Time};
use plan::{FaultKind, SavedDamage, SavedKeys};
use results::event_log::{Hazard, LoggedEvent, ProcessEvent, RunEvent};
use sandbox::{Action, Condition, WRAPPER_DELAY};
use tokio::time::sleep;
use verdict::Facts;
use verdict::attribution::Timeline;

use crate::orphaned_connections::ONCE;
use crate::run::Run;
use crate::world::blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Run {
    /// Stops every node before it copies any disk, so that the copies are of a state that the cluster was in. Adds
    /// the exits that come of it to the `facts`.
    pub(crate) async fn save_final_disks(&self, facts: &mut Facts) -> Result<()> {
        let (layout, plan) = (self.machines.layout(), &self.run_spec.plan);
        // The nemesis would start the nodes again.
        for agent in self.machines.agents() {
            for process in agent.processes().await?.iter().filter(|it| it.kind == RoleKind::Nemesis) {
                agent.stop(&process.name).await?;
            }
        }
        let nodes = plan.store.node_ids().collect();
        let (began, mut still_running) = (self.bounds().await?.earliest, Vec::new());
        if !plan.may_fall_on(&nodes, &Default::default(), &[], FaultKind::kills) {
            still_running =
                try_join_all(layout.places.iter().map(|place| self.terminate(place))).await?.concat();
        }
        self.add_last_exits(facts, began).await?;
        if let Some((node, waited)) = still_running.first() {
            bail!(
                "{node} still ran {waited:.0?} after SIGTERM, and the plan's faults may not kill every node; start the \
                 server with `exec`, or raise store.ready.heal if it needs longer"
            );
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
    /// the tester uses none. Returns the nodes that still run, with how long they had.
    async fn terminate(&self, place: &Place) -> Result<Vec<(NodeId, Duration)>> {
        let agent = self.machines.agent(&place.machine.name)?;
        drop(agent.act(&place.nodes, &Action::Terminate).await?);
        // A server may wait for its sessions to end, and the drivers' idle ones never would.
        drop(agent.act(&place.nodes, &Action::ResetConnections(ONCE)).await);
        let (mut waited, mut still_running) = (Duration::ZERO, Vec::new());
        for &node in &place.nodes {
            while !agent.probe(&[node], Condition::Dead).await?.iter().all(|seen| seen.confirmed) {
                if waited >= nemesis::stop_timeout(&self.run_spec.plan, &agent.status(node).await?) {
                    still_running.push((node, waited));
                    break;
                }
                sleep(POLL_INTERVAL).await;
                waited += POLL_INTERVAL;
            }
        }
        Ok(still_running)
    }

    /// The record is sealed, so the exits since the nemesis last asked are kept with the facts. They are judged as in a
    /// rolling restart that `began` then. Fails if one of them rules out a pass.
    async fn add_last_exits(&self, facts: &mut Facts, began: Time) -> Result<()> {
        let before = Timeline::of(&facts.plan, facts.log.iter());
        let logged = |during, event| LoggedEvent {
            source: format!("{}/save-disks", self.context.name),
            during,
            event: RunEvent::Process(event),
        };
        let mut exits = Vec::new();
        for place in self.machines.layout().places.iter().filter(|place| !place.nodes.is_empty()) {
            let (agent, asked) = (self.machines.agent(&place.machine.name)?, self.bounds().await?.earliest);
            let mut statuses = agent.statuses().await?;
            if statuses.iter().any(|(_, status)| status.has_pending_exit) {
                sleep(WRAPPER_DELAY).await;
                statuses = agent.statuses().await?;
            }
            let polled = Bounds { earliest: asked, latest: self.bounds().await?.latest };
            for (node, status) in statuses {
                for exit in status.recent_exits.into_iter().filter(|exit| !before.has_seen(exit.id)) {
                    let [from, until] = [polled.earliest, polled.latest]
                        .map(|time| Time(time.0.saturating_sub_unsigned(exit.age.as_nanos() as u64)));
                    let event = ProcessEvent::Exited { node, exit, full_disk_unnoticed: false, roles: None };
                    exits.push(logged(Interval { from, until }, event));
                }
            }
        }
        if exits.is_empty() {
            return Ok(());
        }
        let restart = ProcessEvent::FaultBegins { kind: FaultKind::Action };
        exits.insert(0, logged(Interval { from: began, until: began }, restart));
        facts.add_events(exits);
        // The store is blamed only if its machine is found healthy after the exit, by the bounds of both times.
        let now = self.bounds().await?;
        sleep(2 * now.latest.since(now.earliest)).await;
        facts.hosts = self.final_health().await?;
        let after = Timeline::of(&facts.plan, facts.log.iter());
        match after.unaccounted().find(|judged| !before.has_seen(judged.exit.id)) {
            Some(crash) => bail!("{}", crash.describe()),
            None => Ok(()),
        }
    }

    async fn bounds(&self) -> Result<Bounds> {
        let stamp = self.stamp().await?;
        Ok(self.world.now().unwrap_or(Bounds { earliest: stamp, latest: stamp }))
    }
}

fn damage_after(facts: &Facts) -> BTreeMap<String, SavedDamage> {
    let timeline = Timeline::of(&facts.plan, facts.log.iter());
    let corrupt = timeline.exposures().nodes_with(|hazard| hazard == Hazard::Corruption);
    let lost = timeline.kills().damaged().iter().map(|node| (node.to_string(), SavedDamage::DataLoss));
    lost.chain(corrupt.iter().map(|node| (node.to_string(), SavedDamage::Corruption))).collect()
}
