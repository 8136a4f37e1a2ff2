//! Operator actions whose commands run inside a node, and the backup and restore that are built on them.
//!
//! A restore excuses the loss of writes, so its times decide a verdict. Each is taken on the side that can't blame a
//! correct store, and is in the coordination store before any node is touched. A successor finishes a restore that it
//! finds half done, since no store has to survive a mixture of restored and current nodes.

use std::time::Duration;

use agent::{RESTORE_ACKS, RESTORE_NOTICE, RESTORE_READS, RESTORES};
use anyhow::{Context, Result, bail, ensure};
use coordination::timeouts::LOAD_SILENCE_TIMEOUT;
use coordination::{Key, Role, RoleKind};
use futures::future::try_join_all;
use history::{NodeId, Restore, Time};
use plan::{BACKUP, RESTORE, Renderer};
use results::journal::{Nodes, RestoreNotice};
use sandbox::{Action, Circumstance, NodeCommand};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::executor::Executor;

/// The backup that every machine's shared folder holds, if there is one.
const LAST_BACKUP: Key<Option<Backup>> = Key::new("faults/backup");

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Backup {
    pub node: NodeId,
    pub began: Time,
}

impl Executor {
    /// Runs the action and its probe inside `node` until both succeed, for up to `limit`. Returns what was seen.
    pub(crate) async fn carry_out_inside(
        &self,
        action: &str,
        node: NodeId,
        limit: Duration,
    ) -> Result<String> {
        // Each command's folder replaces the other machines', so two at once could lose one's files.
        let _alone = self.shared_folder.lock().await;
        self.await_preludes(limit).await?;
        let deadline = Instant::now() + limit;
        let passes = async {
            let probe = self.renderer(node).action_probe(action, "")?;
            Ok(self.outcome_inside(node, probe, deadline).await?.confirmed)
        };
        self.ensure_probe_can_fail(action, node, passes).await?;
        if action == BACKUP {
            // An attempt that fails may still have overwritten the last backup.
            self.forget_backup().await?;
        }
        self.begin_shared_change(node).await?;
        let (began, seen) = loop {
            let began = self.cluster.now().earliest;
            match self.attempt(action, node, deadline).await {
                Ok(seen) => break (began, seen),
                Err(_) if Instant::now() + 2 * RETRY_PAUSE < deadline => sleep(RETRY_PAUSE).await,
                Err(error) => bail!("{action} of {node} did not succeed in {limit:?}: {error:#}"),
            }
        };
        self.spread_shared_change(node).await?;
        if action == BACKUP && !self.failures.may_back_up_damage(node) {
            self.store.put(&LAST_BACKUP, &Some(Backup { node, began })).await?;
        }
        Ok(seen)
    }

    /// A restore or a repair reads the shared folder, and begins again if a fault interrupts it. So no action may change
    /// the folder until each has succeeded.
    async fn await_preludes(&self, limit: Duration) -> Result<()> {
        let (store, began) = (&self.plan.store, Instant::now());
        if !store.has_restore() && store.groups().iter().all(|group| store.spec(group).repair.is_empty()) {
            return Ok(());
        }
        let probe = Action::Command(NodeCommand::ProbePrelude);
        while !self.cluster.act(&self.all(), &probe).await?.iter().all(|seen| seen.confirmed) {
            ensure!(began.elapsed() < limit, "a node's restore or repair did not end in {limit:?}");
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn attempt(&self, action: &str, node: NodeId, deadline: Instant) -> Result<String> {
        let run = self.renderer(node).action(action)?;
        let output = self.run_inside(node, run, deadline).await?;
        let probe = self.renderer(node).action_probe(action, &output)?;
        if probe.is_empty() {
            return Ok("the command succeeded".to_owned());
        }
        let printed = self.run_inside(node, probe, deadline).await.context("the action's probe failed")?;
        Ok(format!("the plan's probe passed {printed}").trim_end().to_owned())
    }

    /// Returns what `command` printed, if it exits with 0.
    async fn run_inside(&self, node: NodeId, command: Vec<String>, deadline: Instant) -> Result<String> {
        let outcome = self.outcome_inside(node, command, deadline).await?;
        ensure!(outcome.confirmed, outcome.detail);
        Ok(outcome.detail)
    }

    /// Fails if `command` can't be started, or has not ended by the `deadline`. It is then killed.
    async fn outcome_inside(
        &self,
        node: NodeId,
        command: Vec<String>,
        deadline: Instant,
    ) -> Result<sandbox::Evidence> {
        // Another fault may have the node down or paused.
        while let begun = self.command(node, NodeCommand::Begin(command.clone())).await?
            && !begun.confirmed
        {
            ensure!(Instant::now() < deadline, "the command can't be started: {}", begun.detail);
            sleep(RETRY_PAUSE).await;
        }
        while Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            let outcome = self.command(node, NodeCommand::Poll).await?;
            if !outcome.has(Circumstance::CommandIsRunning) {
                return Ok(outcome);
            }
        }
        drop(self.command(node, NodeCommand::Cancel).await?);
        bail!("the command did not end, and was killed")
    }

    async fn command(&self, node: NodeId, command: NodeCommand) -> Result<sandbox::Evidence> {
        let mut pieces = self.cluster.act(&Nodes::from([node]), &Action::Command(command)).await?;
        pieces.pop().with_context(|| format!("{node} did not answer"))
    }

    pub(crate) async fn last_backup(&self) -> Result<Option<Backup>> {
        Ok(self.store.value(&LAST_BACKUP).await?.flatten())
    }

    /// Makes the next restore take a backup of its own.
    pub(crate) async fn forget_backup(&self) -> Result<()> {
        if self.plan.store.has_restore() {
            self.store.put(&LAST_BACKUP, &None).await?;
        }
        Ok(())
    }

    /// Kills and wipes every node, so that its next start restores the `backup`. The caller holds the nodes down.
    pub(crate) async fn restore(&self, backup: Backup, is_urgent: bool) -> Result<()> {
        let is_fully_read = self.announce_restore(is_urgent).await?;
        self.outlast_skew().await;
        let (mut log, from) =
            (self.store.value(&RESTORES).await?.unwrap_or_default(), self.cluster.now().earliest);
        log.unfinished.get_or_insert(Restore { backup: backup.began, from, until: from });
        log.fully_read.extend(is_fully_read.then_some(from));
        self.store.put(&RESTORES, &log).await?;
        self.finish_restore().await
    }

    /// Returns once each driver has stopped writing to the keys in use, or has been evicted. A write that reached the
    /// restored store could hide a key that the backup lacks. Returns whether they have all read their old keys.
    async fn announce_restore(&self, is_urgent: bool) -> Result<bool> {
        let number = self.store.value(&RESTORE_NOTICE).await?.unwrap_or_default().number + 1;
        self.store.put(&RESTORE_NOTICE, &RestoreNotice { number, is_over: false, is_urgent }).await?;
        let (began, limit) = (Instant::now(), LOAD_SILENCE_TIMEOUT + self.plan.workload.timeout);
        loop {
            let acks = self.store.list(&RESTORE_ACKS).await?;
            let mut drivers = self.store.list(&Role::of_kind(RoleKind::Driver)).await?.into_keys();
            let Some(late) = drivers.find(|name| acks.get(name).is_none_or(|ack| ack.value != number)) else {
                let readers =
                    self.store.list(&RESTORE_READS).await?.into_values().filter(|it| it.value == number);
                return Ok(readers.count() >= self.plan.role_counts().drivers as usize);
            };
            ensure!(began.elapsed() < limit, "{late} did not acknowledge the restore in {limit:?}");
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Lets the drivers use the old keys again, after a restore or in place of one.
    pub(crate) async fn end_restore_notice(&self) -> Result<()> {
        if let Some(notice) = self.store.value(&RESTORE_NOTICE).await?.filter(|notice| !notice.is_over) {
            self.store.put(&RESTORE_NOTICE, &RestoreNotice { is_over: true, ..notice }).await?;
        }
        Ok(())
    }

    /// Keeps what has happened apart from what happens next, on the run's timeline too.
    async fn outlast_skew(&self) {
        let now = self.cluster.now();
        sleep(now.latest.since(now.earliest)).await;
    }

    pub(crate) async fn has_unfinished_restore(&self) -> Result<bool> {
        Ok(self.store.value(&RESTORES).await?.is_some_and(|log| log.unfinished.is_some()))
    }

    /// Carries out all of the restore that has begun, if one has. The caller holds the nodes down.
    pub(crate) async fn finish_restore(&self) -> Result<()> {
        let mut log = self.store.value(&RESTORES).await?.unwrap_or_default();
        let Some(restore) = log.unfinished.take() else { return Ok(()) };
        ensure!(
            self.last_backup().await?.is_some(),
            "a machine lost its copy of the backup during a restore"
        );
        let nodes = self.all();
        // A node may be dead already, and then there is nothing to kill.
        drop(self.cluster.act(&nodes, &Action::Kill).await?);
        let prepare = async |node: NodeId| {
            let run = self.renderer(node).action(RESTORE)?;
            let wiped = self.command(node, NodeCommand::Restore(run)).await?;
            ensure!(wiped.confirmed, "{node}: {}", wiped.detail);
            Ok(())
        };
        try_join_all(nodes.iter().copied().map(prepare)).await?;
        log.finished.push(Restore { until: self.cluster.now().latest, ..restore });
        // A second restore of one backup would excuse all that was written since the first.
        self.store.transaction().put(&RESTORES, &log).put(&LAST_BACKUP, &None).commit().await?;
        self.outlast_skew().await;
        self.end_restore_notice().await
    }

    fn renderer(&self, node: NodeId) -> Renderer<'_> {
        self.plan.renderer(node, &self.desired.topology(), sandbox::node_address)
    }
}
