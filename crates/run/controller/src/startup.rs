//! The first phase of a run: starting the store, and waiting until it serves.

use std::time::Duration;

use agent::{Place, RelativePath};
use anyhow::{Context, Result, bail};
use coordination::RoleKind;
use coordination::timeouts::ROLE_FAILOVER_TIMEOUT;
use driver::Prepared;
use futures::future::{join_all, try_join_all};
use history::NodeId;
use plan::Topology;
use sandbox::Action;
use tokio::time::sleep;

use crate::false_starts::{AdapterFailed, InterruptedSetup};
use crate::first_start::NotUp;
use crate::placement::Slot;
use crate::run::Run;
use crate::world::blocking;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Run {
    pub(crate) async fn start_store(&self) -> Result<()> {
        let plan = &self.run_spec.plan;
        // The groups that wait for no other start alongside the tester's own processes.
        let first = plan.store.groups().into_iter().filter(|group| plan.store.spec(group).after.is_empty());
        let first: Vec<NodeId> = first.flat_map(|group| group.nodes).collect();
        self.arm_first_start().await?;
        try_join_all(self.machines.layout().places.iter().map(|place| self.start_nodes(place, &first)))
            .await?;
        self.restart_after_first_crashes().await?;

        let slots = [RoleKind::Recorder, RoleKind::Driver, RoleKind::Nemesis, RoleKind::Clock]
            .map(|kind| Slot::all(kind, plan));
        let everyone = join_all(slots.into_iter().flatten().map(|slot| self.roles.live_role(slot)));
        (self.context.active_time().timeout(ROLE_FAILOVER_TIMEOUT, everyone))
            .await
            .context("the tester's processes did not all start; see logs/")?;
        tokio::select! {
            biased;
            ready = self.retry_if_paused(|| self.prepare(plan.store.ready.start)) => ready?,
            exit = self.await_early_exit() => bail!(NotUp(exit)),
        }
        try_join_all(self.machines.layout().places.iter().map(|place| self.end_founding(place))).await?;
        // Flush the disks, or the first power loss could undo the store's whole set-up, which in production would have
        // been written back long before.
        let flush = async |place: &Place| {
            self.machines.agent(&place.machine.name)?.act(&place.nodes, &Action::Flush).await
        };
        if plan.saves_first_start() {
            try_join_all(
                self.machines.layout().places.iter().filter(|place| !place.nodes.is_empty()).map(flush),
            )
            .await?;
        }
        Ok(())
    }

    /// Starts those of `nodes` that `place` hosts.
    async fn start_nodes(&self, place: &Place, nodes: &[NodeId]) -> Result<()> {
        let nodes: Vec<NodeId> = place.nodes.iter().copied().filter(|node| nodes.contains(node)).collect();
        if nodes.is_empty() {
            return Ok(());
        }
        let evidence = self.machines.agent(&place.machine.name)?.act(&nodes, &Action::Start).await?;
        let crashes = self.first_start_crashes();
        let may_have_crashed = |node| crashes.iter().any(|(victim, _)| *victim == node);
        match nodes.into_iter().zip(evidence).find(|(node, it)| !it.confirmed && !may_have_crashed(*node)) {
            Some((node, evidence)) => {
                bail!("{node} did not start: {}{}", evidence.detail, self.log_tail(node).await)
            }
            None => Ok(()),
        }
    }

    /// Reconfigures each node so that a restart joins the cluster, and does not found another.
    async fn end_founding(&self, place: &Place) -> Result<()> {
        let plan = &self.run_spec.plan;
        for &node in &place.nodes {
            let later = agent::configuration(plan, node, &Topology::founded(&plan.store))?;
            if later != agent::configuration(plan, node, &Topology::founding(&plan.store))? {
                drop(
                    self.machines.agent(&place.machine.name)?.act(&[node], &Action::Configure(later)).await?,
                );
            }
        }
        Ok(())
    }

    async fn prepare(&self, within: Duration) -> Result<()> {
        match self.roles.ask(Slot::NEMESIS, &nemesis::FoundCluster, within + ROLE_FAILOVER_TIMEOUT).await?.1 {
            Ok(nemesis::Founding::Done) => {}
            Ok(nemesis::Founding::Interrupted) => bail!(InterruptedSetup),
            Err(why) => bail!(NotUp(why)),
        }
        let driver = Slot { kind: RoleKind::Driver, index: 0 };
        let extra = Some(driver::extra_registers_timeout(&self.run_spec.plan)).filter(|it| !it.is_zero());
        let limit = within + ROLE_FAILOVER_TIMEOUT + extra.map_or(Duration::ZERO, |extra| 4 * within + extra);
        let not_ready = |why| format!("the store was not ready within {within:?}: {why}");
        match self.roles.ask(driver, &driver::Prepare { within }, limit).await?.1 {
            Prepared::Yes => Ok(()),
            Prepared::Never { why } => bail!("{why}"),
            Prepared::No { why } => bail!(NotUp(not_ready(why))),
            Prepared::AdapterFailed { why } => bail!(AdapterFailed(not_ready(why))),
        }
    }

    /// Returns if a store exits by itself, which at this stage means that its command is wrong.
    async fn await_early_exit(&self) -> String {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(exit) = self.early_exit().await {
                return exit;
            }
        }
    }

    /// After a crash in the first start, a node that exits as the plan expects is started again.
    pub(crate) async fn early_exit(&self) -> Option<String> {
        let statuses =
            join_all(self.machines.agents().into_iter().map(async |agent| agent.statuses().await)).await;
        for (node, status) in statuses.into_iter().flatten().flatten() {
            if let sandbox::State::Exited(how) = status.state {
                if self.follows_first_crash_as_expected(&status.recent_exits) {
                    self.host_of(node).ok()?.act(&[node], &Action::Start).await.ok();
                    continue;
                }
                return Some(format!(
                    "{node} ended before the load began ({how}){}",
                    self.log_tail(node).await
                ));
            }
        }
        None
    }

    /// The end of a node's log, to follow a message about the node.
    async fn log_tail(&self, node: NodeId) -> String {
        match self.last_lines(node).await {
            Ok(lines) => format!("; logs/{node}.log ends:\n{}", lines.join("\n")),
            Err(error) => format!("; logs/{node}.log can't be read: {error:#}"),
        }
    }

    pub(crate) async fn last_lines(&self, node: NodeId) -> Result<Vec<String>> {
        let (host, log) = (self.host_of(node)?, format!("logs/{node}.log").parse::<RelativePath>()?);
        if host.machine().name != self.context.machine {
            self.world.download(&host, &log, &log.under(self.run_dir.folder())).await?;
        }
        Ok(blocking(|| self.run_dir.log_tail(node))?)
    }
}
