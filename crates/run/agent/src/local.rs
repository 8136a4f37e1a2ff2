//! A one-machine fleet for a local run: a private agent with an embedded coordination store.
//!
//! The agent is a child process, so that if either process is killed, the other cleans up. It stops when its
//! standard input closes, which happens even on SIGKILL. It has its own process group, so that Ctrl-C reaches
//! only the user's command, which can then end the run cleanly.

use std::io::{self, BufRead, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use coordination::{Access, Coordinator, Location, Machine};
use rpc::{Authority, Credentials, Dialer, Identity};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::server::cache::Cache;
use crate::{Config, Folders, server};

const START_LIMIT: Duration = Duration::from_secs(60);
const STOP_LIMIT: Duration = Duration::from_secs(60);

/// The agent's first and only line of input. It answers with the store's [`Location`].
#[derive(Serialize, Deserialize)]
struct Handover {
    credentials: Credentials,
    folder: PathBuf,
    guest: Option<Guest>,
}

/// What a fleet's agent tells a local agent that it starts for a hunt. A team can write in that run's folder.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Guest {
    /// The local agent's own folder.
    pub root: PathBuf,
    pub cache: PathBuf,
    /// What the fleet's agent hides from stores and adapters.
    pub hidden: Vec<PathBuf>,
}

impl Handover {
    fn folders(&self) -> Folders {
        let run = self.folder.clone();
        match self.guest.clone() {
            Some(Guest { root, cache, .. }) => Folders::Guest { root, run, cache },
            None => Folders::Local(run),
        }
    }
}

/// A running local agent. Dropping it stops the agent without waiting.
pub struct Local {
    pub access: Access,
    pub(crate) location: Location,
    agent: Child,
    lifeline: ChildStdin,
    folders: Folders,
}

impl Local {
    /// The name of its one machine.
    pub const MACHINE: &str = "local";

    /// `program` is `faultline`, and `folder` is the run's folder.
    pub async fn start(program: &Path, folder: &Path) -> anyhow::Result<Self> {
        Self::start_as(program, folder, None).await
    }

    pub(crate) async fn start_as(
        program: &Path,
        folder: &Path,
        guest: Option<Guest>,
    ) -> anyhow::Result<Self> {
        std::fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
        let authority = Authority::generate()?;
        let handover = Handover {
            credentials: authority.issue(&Identity::Agent)?,
            folder: folder.canonicalize()?,
            guest,
        };
        let mut command = Command::new(program);
        command.args(["agent", "--local"]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut agent = command.spawn().with_context(|| format!("can't start {}", program.display()))?;
        let (mut lifeline, output) =
            agent.stdin.take().zip(agent.stdout.take()).context("the agent's pipes are missing")?;
        lifeline.write_all((serde_json::to_string(&handover)? + "\n").as_bytes()).await?;

        let ready = async {
            let line = BufReader::new(output).lines().next_line().await?.context("the agent has exited")?;
            anyhow::Ok(serde_json::from_str::<Location>(&line)?)
        };
        let location = tokio::select! {
            location = timeout(START_LIMIT, ready) => location?.context("the agent did not start")?,
            status = agent.wait() => anyhow::bail!("the agent did not start ({})", status?),
        };
        let access = Access::new(location.clone(), authority.issue(&Identity::Team("local".parse()?))?)?;
        Ok(Self { access, location, agent, lifeline, folders: handover.folders() })
    }

    /// The run's own copies of what it ships. Its nodes run the very file that is [put](Cache::put) there beforehand.
    pub fn cache(&self) -> anyhow::Result<Cache> {
        let team = self.access.credentials.team()?;
        Ok(Cache { folder: self.folders.cache(&team), team })
    }

    /// Returns if the agent dies, which takes the whole run with it. Safe to cancel.
    pub async fn died(&mut self) -> anyhow::Error {
        match self.agent.wait().await {
            Ok(status) => anyhow::anyhow!("the agent has died ({status}), and the run with it"),
            Err(error) => anyhow::Error::new(error).context("lost track of the agent"),
        }
    }

    /// Returns once every role and node is gone, and only the run's own files are left.
    pub async fn stop(self) -> anyhow::Result<()> {
        let folders = self.folders.clone();
        self.stop_within(STOP_LIMIT).await?;
        folders.take_over().map(drop)
    }

    /// Kills the agent if it has not stopped within `limit`.
    pub(crate) async fn stop_within(mut self, limit: Duration) -> anyhow::Result<()> {
        drop(self.lifeline);
        if timeout(limit, self.agent.wait()).await.is_err() {
            self.agent.kill().await?;
        }
        Ok(())
    }

    /// The body of `faultline agent --local`.
    pub async fn serve(build: &str) -> anyhow::Result<()> {
        let mut line = String::new();
        io::stdin().lock().read_line(&mut line)?;
        ensure!(!line.is_empty(), "a local agent is started by `faultline run`");
        let handover: Handover = serde_json::from_str(&line)?;
        let (folders, Handover { credentials, guest, .. }) = (handover.folders(), handover);
        let store = Coordinator::embedded();

        let (alive, orphaned) = oneshot::channel::<()>();
        std::thread::spawn(move || {
            // However the reading ends, the parent has gone.
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            drop(alive);
        });
        let terminated = server::termination()?;
        let stop = async {
            tokio::select! {
                _ = orphaned => {}
                () = terminated => {}
            }
        };
        let config = Config {
            etcd: Vec::new(),
            name: Self::MACHINE.parse()?,
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            access: Access { store: store.clone(), dialer: Dialer::new(&credentials)?, credentials },
            folders,
            cores: None,
            program: std::env::current_exe()?,
            build: build.into(),
            revoked: None,
            secrets: guest.map(|guest| guest.hidden).unwrap_or_default(),
            archive_store: None,
            keep: Duration::MAX,
            reserve: None,
            retention: Default::default(),
            limits: Default::default(),
        };
        tokio::try_join!(server::serve(config, Box::pin(stop)), async {
            timeout(START_LIMIT, announce(&store)).await?
        })
        .map(drop)
    }
}

/// Prints the agent's address for its parent, once the agent has joined its own fleet.
async fn announce(store: &Coordinator) -> anyhow::Result<()> {
    let machine = store.wait_for(&Machine::ALL.key(Local::MACHINE)).await?;
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&Location::from(machine.agent.socket))?)?)
}
