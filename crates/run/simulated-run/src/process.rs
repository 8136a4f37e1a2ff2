//! The supervisor's process, as a command or a fleet's hunter sees it.
//!
//! The supervisor writes a status on each line of its output. A line on its input cancels the run, and it exits when that input
//! closes, which happens even on SIGKILL. It has its own process group, so that Ctrl-C reaches only the command. On a fleet the
//! agent is its parent, and relays both.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use ::agent::hunting::{Supervise, SupervisorState};
use ::agent::{Agent, Bundle, RelativePath};
use anyhow::{Context, Result, anyhow, bail};
use coordination::RunId;
use results::Status;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::time::sleep;
use verdict::RunDir;

use crate::{Inputs, Pinned};

/// The hidden subcommand of `faultline` that calls [`supervise`](crate::supervise), with a run's id and its folder.
pub const SUBCOMMAND: &str = "supervisor";
pub(crate) const LOG: &str = "supervisor.log";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A line of the supervisor's output.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    Status(Box<Status>),
    /// The supervisor is about to exit with no result.
    Failed {
        why: String,
        is_unfit: bool,
    },
}

/// Who starts the supervisors of a run, its replay and its control.
#[derive(Clone, Default)]
pub enum Parent {
    #[default]
    ThisProcess,
    /// The same, at a priority that starves no real run beside them.
    ThisProcessYielding,
    Agent(Box<HostingAgent>),
}

/// The agent of a fleet's machine that is lent to a hunt, and one of that hunt's runs.
#[derive(Clone)]
pub struct HostingAgent {
    pub agent: Agent,
    pub number: u64,
    pub folder: PathBuf,
    pub files: Bundle,
}

/// Dropping a child ends its run at once.
pub struct SupervisorProcess(Link);

enum Link {
    Child { child: Box<Child>, input: ChildStdin, output: Lines<BufReader<ChildStdout>> },
    Relayed { host: Box<HostingAgent>, last_line: String, is_cancelled: bool },
}

impl Parent {
    /// Saves the `inputs` in a new run's folder, with the files that the plan ships.
    pub async fn pin(&self, inputs: Inputs, run_dir: &RunDir) -> Result<Pinned> {
        let Parent::Agent(host) = self else { return inputs.pin(run_dir) };
        host.agent.open_simulation(host.number, host.files.clone()).await?;
        inputs.pin_beside(host.files.clone(), run_dir)
    }

    /// The folder must have its inputs `pinned`.
    pub async fn start(&self, run: &RunId, pinned: &Pinned, run_dir: &RunDir) -> Result<SupervisorProcess> {
        fs::create_dir_all(run_dir.logs())?;
        let log = File::create_new(run_dir.logs().join(LOG))?;
        if let Parent::Agent(host) = self {
            let within = RelativePath::within(&host.folder, run_dir.folder())?;
            let unpacks_disks = pinned.inputs.plan.store.start_from.is_some();
            host.agent
                .supervise(Supervise { number: host.number, run: run.clone(), within, unpacks_disks })
                .await?;
            let (host, last_line) = (host.clone(), String::new());
            return Ok(SupervisorProcess(Link::Relayed { host, last_line, is_cancelled: false }));
        }
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(SUBCOMMAND).arg(run.as_str()).arg(run_dir.folder().canonicalize()?);
        match self {
            Parent::ThisProcessYielding => command.arg("--yield-core"),
            _ => command.process_group(0),
        };
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        let mut child = command.kill_on_drop(true).spawn().context("can't start the supervisor")?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).context("its pipes are missing")?;
        Ok(SupervisorProcess(Link::Child {
            child: Box::new(child),
            input,
            output: BufReader::new(output).lines(),
        }))
    }
}

impl SupervisorProcess {
    /// `None` once the run's result is saved. The error is [`controller::Unfit`] if this machine can't make the run. Safe to
    /// cancel.
    pub async fn next_status(&mut self) -> Result<Option<Status>> {
        match self.next_line().await?.map(|line| serde_json::from_str(&line)).transpose()? {
            Some(Report::Status(status)) => Ok(Some(*status)),
            Some(Report::Failed { why, is_unfit: true }) => bail!(controller::Unfit(why)),
            Some(Report::Failed { why, .. }) => bail!(why),
            None => Ok(None),
        }
    }

    /// `None` once the supervisor has exited with 0.
    async fn next_line(&mut self) -> Result<Option<String>> {
        let ending = match &mut self.0 {
            Link::Child { child, output, .. } => match output.next_line().await? {
                Some(line) => return Ok(Some(line)),
                None => {
                    child.wait().await.map(|it| if it.success() { Ok(()) } else { Err(it.to_string()) })?
                }
            },
            Link::Relayed { host, last_line, is_cancelled } => loop {
                match host.agent.watch_supervisor(host.number, *is_cancelled).await? {
                    SupervisorState { line, .. } if line != *last_line => {
                        last_line.clone_from(&line);
                        return Ok(Some(line));
                    }
                    SupervisorState { ending: Some(ending), .. } => break ending,
                    _ => sleep(POLL_INTERVAL).await,
                }
            },
        };
        ending
            .map(|()| None)
            .map_err(|how| anyhow!("the simulation's supervisor has died ({how}); see logs/{LOG}"))
    }

    /// Asks the run to end in good order.
    pub async fn cancel(&mut self) {
        match &mut self.0 {
            // A supervisor that has exited has nothing left to cancel.
            Link::Child { input, .. } => drop(input.write_all(b"\n").await),
            Link::Relayed { is_cancelled, .. } => *is_cancelled = true,
        }
    }

    /// Returns once the supervisor can write no more.
    pub async fn kill(self) {
        match self.0 {
            Link::Child { mut child, .. } => drop(child.kill().await),
            Link::Relayed { host, .. } => drop(host.agent.close_cluster(host.number).await),
        }
    }
}
