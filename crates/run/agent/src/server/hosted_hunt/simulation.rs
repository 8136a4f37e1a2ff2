//! A hunt's simulated runs on this machine.
//!
//! A hunter can't confine a simulator, so the agent starts each supervisor. That confines its simulator as a node would be, and
//! then isolates itself as a role does, before it reads the plan. The agent only relays its latest line of output.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use sandbox::Isolation;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::{oneshot, watch};
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::sync::CancellationToken;

use super::{Child, HostedHunt};
use crate::hunting::{
    OpenSimulation, SIMULATED_FILES, Supervise, SupervisorAssignment, SupervisorState, WatchSupervisor,
};
use crate::server::{blocking, process};

const MAX_LINE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct HostedSimulation {
    /// Beyond the team's reach, unlike the links to them in the run's folder.
    shipped: BTreeMap<String, PathBuf>,
    /// These two are of its latest supervisor.
    state: watch::Sender<SupervisorState>,
    cancel: CancellationToken,
}

impl HostedHunt {
    pub async fn open_simulation(&self, OpenSimulation { number, files }: OpenSimulation) -> Result<()> {
        let (cache, private) = (self.config.cache(&self.team), self.cluster(number));
        let run = self.runs().join(number.to_string());
        let install = move || {
            // The folder is whole before the team can touch it.
            let (draft, copies) = (private.join("run"), private.join("run").join(SIMULATED_FILES));
            fs::create_dir_all(&copies)?;
            cache.install(&files, &copies)?;
            let mut open_to_team = copies.ancestors().skip(1).take_while(|it| it.starts_with(&draft));
            open_to_team.try_for_each(sandbox::give_to_roles)?;
            fs::rename(draft, run)?;
            cache.install(&files, &private.join("files"))
        };
        let (installed, shipped) = oneshot::channel();
        let child = self.add_run(number, |_| async {
            installed.send(blocking(install).await).ok();
            Ok(())
        })?;
        let shipped = shipped.await??;
        child.stop().await;
        let simulation = HostedSimulation { shipped, ..HostedSimulation::default() };
        self.with_children(|all| {
            all.simulations.extend(all.clusters.contains_key(&number).then_some((number, simulation)))
        })
    }

    pub fn supervise(&self, Supervise { number, run, within, unpacks_disks }: Supervise) -> Result<()> {
        let folder = self.runs().join(number.to_string());
        let mut command = Command::from(process::unprivileged_command(&self.config.program, &folder));
        command
            .args(["supervisor", "--assigned", "--yield-core", "--", run.as_str()])
            .arg(within.under(&folder));
        self.with_children(|all| {
            let both = all.simulations.get_mut(&number).zip(all.clusters.get_mut(&number));
            let (simulation, child) = both.context("there is no such simulated run")?;
            ensure!(child.ending().is_some(), "that run has a supervisor already");
            let assignment = SupervisorAssignment {
                host: self.config.confinement(),
                shipped: simulation.shipped.clone(),
                unpacks_disks,
                isolation: Isolation { folder, network: None },
            };
            (simulation.state, simulation.cancel) = Default::default();
            let (state, cancel) = (simulation.state.clone(), simulation.cancel.clone());
            *child = Child::spawn(|stop| async move {
                let ending = host_supervisor(command, &assignment, &state, cancel, stop).await;
                state.send_modify(|it| it.ending = Some(ending.map_err(|error| format!("{error:#}"))));
                Ok(())
            });
            Ok(())
        })?
    }

    pub fn watch_supervisor(
        &self,
        WatchSupervisor { number, cancels }: WatchSupervisor,
    ) -> Result<SupervisorState> {
        let watch = |simulation: &HostedSimulation| {
            if cancels {
                simulation.cancel.cancel();
            }
            simulation.state.borrow().clone()
        };
        self.with_children(|all| all.simulations.get(&number).map(watch))?
            .context("there is no such simulated run")
    }
}

/// Runs a supervisor until it exits or is told to `stop`. Its simulator ends with it.
async fn host_supervisor(
    mut command: Command,
    assignment: &SupervisorAssignment,
    state: &watch::Sender<SupervisorState>,
    cancel: CancellationToken,
    stop: CancellationToken,
) -> Result<()> {
    command.current_dir(Path::new("/")).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut supervisor = command.kill_on_drop(true).spawn()?;
    let (mut input, output) = supervisor.stdin.take().zip(supervisor.stdout.take()).context("no pipe")?;
    let command_it = async {
        // A supervisor that does not read its input has exited, and its output says why.
        input.write_all((serde_json::to_string(assignment)? + "\n").as_bytes()).await.ok();
        cancel.cancelled().await;
        input.write_all(b"\n").await.ok();
        std::future::pending().await
    };
    let follow_it = async {
        let mut lines = FramedRead::new(output, LinesCodec::new_with_max_length(MAX_LINE_BYTES));
        while let Some(line) = lines.next().await.transpose()? {
            state.send_modify(|state| state.line = line);
        }
        let status = supervisor.wait().await?;
        ensure!(status.success(), "{status}");
        Ok(())
    };
    let ending = tokio::select! {
        ending = command_it => ending,
        ending = follow_it => ending,
        () = stop.cancelled() => Err(anyhow!("its agent stopped it")),
    };
    supervisor.kill().await.ok();
    ending
}
