//! The supervisor's process, as the user's command sees it.
//!
//! The supervisor writes a status on each line of its output. A line on its input cancels the run, and it exits when that input
//! closes, which happens even on SIGKILL. It has its own process group, so that Ctrl-C reaches only the command.

use std::fs::{self, File};
use std::process::Stdio;

use anyhow::{Context, Result, bail};
use coordination::RunId;
use results::Status;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use verdict::RunDir;

/// The hidden subcommand of `faultline` that calls [`supervise`](crate::supervise), with a run's id and its folder.
pub const SUBCOMMAND: &str = "supervisor";
const LOG: &str = "supervisor.log";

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

/// Dropping it ends the run at once.
pub struct SupervisorProcess {
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl SupervisorProcess {
    /// The folder must have its inputs [pinned](crate::Inputs::pin).
    pub fn start(run: &RunId, run_dir: &RunDir) -> Result<SupervisorProcess> {
        fs::create_dir_all(run_dir.logs())?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(SUBCOMMAND).arg(run.as_str()).arg(run_dir.folder().canonicalize()?);
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create_new(run_dir.logs().join(LOG))?);
        let mut child =
            command.process_group(0).kill_on_drop(true).spawn().context("can't start the supervisor")?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).context("its pipes are missing")?;
        Ok(SupervisorProcess { child, input, output: BufReader::new(output).lines() })
    }

    /// `None` once the run's result is saved. The error is [`controller::Unfit`] if this machine can't make the run. Safe to
    /// cancel.
    pub async fn next_status(&mut self) -> Result<Option<Status>> {
        match self.output.next_line().await?.map(|line| serde_json::from_str(&line)).transpose()? {
            Some(Report::Status(status)) => Ok(Some(*status)),
            Some(Report::Failed { why, is_unfit: true }) => bail!(controller::Unfit(why)),
            Some(Report::Failed { why, .. }) => bail!(why),
            None => match self.child.wait().await? {
                status if status.success() => Ok(None),
                status => bail!("the simulation's supervisor has died ({status}); see logs/{LOG}"),
            },
        }
    }

    /// Asks the run to end in good order.
    pub async fn cancel(&mut self) {
        // A supervisor that has exited has nothing left to cancel.
        self.input.write_all(b"\n").await.ok();
    }

    /// Returns once the supervisor can write no more.
    pub async fn kill(mut self) {
        self.child.kill().await.ok();
    }
}
