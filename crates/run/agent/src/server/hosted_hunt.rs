//! The hunt to which this machine is lent: its hunter, and a local agent or a [supervisor](simulation) for each of its runs.
//!
//! All that a hunt has here is in one folder of the agent's scratch space, which is deleted when the loan ends, but for
//! [the runs that may hold a finding](hunt_runs). Only its `runs` folder is open to the team. The nodes' disks, where a store
//! can make links, lie beside that.

mod simulation;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coordination::{Location, Machine, RunId, Team};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex as SyncMutex;
use rpc::Credentials;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tracing::warn;

use super::{Config, blocking, folder, hunt_runs, process};
use crate::hunting::{CloseCluster, ClusterEnding, OpenCluster};
use crate::local::Guest;
use crate::{Bundle, HunterAssignment, Local, StartHunter};

/// How long a local agent may take to remove its run before it is killed, which the kernel's own clean-up follows.
const STOP_GRACE: Duration = Duration::from_secs(4);
/// How long the end of a loan waits for the processes, and then for the deletion of the files. A run gets the machine
/// within 10 s, whatever the hunt has done to it.
const PROCESSES_TIMEOUT: Duration = Duration::from_secs(7);
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SOURCES: usize = 4;
const LOG_TAIL_BYTES: u64 = 2000;

pub struct HostedHunt {
    config: Config,
    machine: Machine,
    pub team: Team,
    pub hunt: RunId,
    folder: PathBuf,
    /// Taken by whatever starts a hunter, so that a repeated request finds the first one's work.
    starting: Mutex<()>,
    /// `None` once the loan has ended.
    children: SyncMutex<Option<Children>>,
}

#[derive(Default)]
struct Children {
    hunter: Option<Child>,
    /// The local agent or the supervisor of each run that has a folder here, by the run's number.
    clusters: BTreeMap<u64, Child>,
    /// What else there is of each simulated one.
    simulations: BTreeMap<u64, simulation::HostedSimulation>,
}

/// A task that owns a process.
#[derive(Clone)]
struct Child {
    stop: CancellationToken,
    ending: watch::Receiver<Option<String>>,
}

impl HostedHunt {
    pub fn new(config: Config, machine: Machine, team: Team, hunt: RunId) -> HostedHunt {
        let folder = config.folders.scratch().join(format!("hunt-{:08x}", rand::random::<u32>()));
        let (starting, children) = (Mutex::default(), SyncMutex::new(Some(Children::default())));
        HostedHunt { config, machine, team, hunt, folder, starting, children }
    }

    /// The disk space that the end of the loan would free.
    pub async fn bytes(&self) -> Result<u64> {
        let folder = self.folder.clone();
        blocking(move || Ok(folder::allocated_under(&folder))).await
    }

    pub async fn lacking(&self, files: Bundle) -> Result<std::collections::HashSet<blake3::Hash>> {
        let (cache, config) = (self.config.cache(&self.team), self.config.clone());
        blocking(move || config.keep_private().map(|()| cache.lacking(&files))).await
    }

    pub async fn start_hunter(&self, start: StartHunter, was_preempted: bool) -> Result<()> {
        let (StartHunter { files, sources, credentials, elapsed, replaces }, asked) =
            (start, std::time::Instant::now());
        ensure!(credentials.team()? == self.team, "a hunter must have its own team's credentials");
        let _starting = self.starting.lock().await;
        if !replaces
            && self.with_children(|all| all.hunter.as_ref().is_some_and(|it| it.ending().is_none()))?
        {
            return Ok(());
        }
        self.with_children(std::mem::take)?.stop().await;
        let lacking = self.lacking(files).await?;
        let named = sources.iter().take(if lacking.is_empty() { 0 } else { MAX_SOURCES });
        let look_up = async |name| self.config.access.store.value(&Machine::ALL.key(name)).await;
        let sources = Vec::from_iter(try_join_all(named.map(look_up)).await?.into_iter().flatten());
        for hash in lacking {
            self.config.cache(&self.team).fetch(&self.config.access.dialer, hash, &sources).await?;
            self.with_children(|_| ())?;
        }
        let (hunt, machine, folder) = (self.hunt.clone(), self.machine.clone(), self.runs());
        let (elapsed, agent_pid) = (elapsed.saturating_add(asked.elapsed()), std::process::id());
        let assignment =
            HunterAssignment { hunt, machine, credentials, folder, elapsed, was_preempted, agent_pid };
        let (config, folder) = (self.config.clone(), self.folder.clone());
        let host = |stop| async move {
            let ending = host_hunter(&config, &folder, &assignment, stop).await;
            ending.inspect_err(|error| warn!("the hunter of hunt {} has failed: {error:#}", assignment.hunt))
        };
        self.with_children(|all| all.hunter = Some(Child::spawn(host)))
    }

    pub async fn open_cluster(&self, OpenCluster(number): OpenCluster) -> Result<(Location, Credentials)> {
        let (program, run) = (self.config.program.clone(), self.runs().join(number.to_string()));
        let guest = Guest {
            root: self.cluster(number),
            cache: self.config.folders.cache(&self.team),
            hidden: self.config.confinement().hidden,
        };
        let (started, entry) = oneshot::channel();
        let host = |stop: CancellationToken| async move {
            let mut local = Local::start_as(&program, &run, Some(guest)).await?;
            sandbox::give_to_roles(&run)?;
            started.send((local.location.clone(), local.access.credentials.clone())).ok();
            tokio::select! {
                death = local.died() => Err(death),
                () = stop.cancelled() => local.stop_within(STOP_GRACE).await,
            }
        };
        let child = self.add_run(number, host)?;
        match entry.await {
            Ok(entry) => Ok(entry),
            Err(_) => anyhow::bail!(child.stop().await),
        }
    }

    fn add_run<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        number: u64,
        host: impl FnOnce(CancellationToken) -> F,
    ) -> Result<Child> {
        // A run that has ended keeps its folder until it is counted.
        let most = 2 * self.machine.cores;
        let child = self.with_children(|all| {
            let has_room = all.clusters.len() < most && !all.clusters.contains_key(&number);
            has_room.then(|| all.clusters.entry(number).or_insert(Child::spawn(host)).clone())
        })?;
        child.with_context(|| format!("this machine has that run already, or its limit of {most}"))
    }

    pub async fn cluster_ending(&self, ClusterEnding(number): ClusterEnding) -> Result<Option<String>> {
        self.with_children(|all| all.clusters.get(&number).map(Child::ending))?
            .context("there is no such run")
    }

    pub async fn close_cluster(&self, CloseCluster { number, deletes_run }: CloseCluster) -> Result<()> {
        let Some(child) = self.with_children(|all| all.clusters.get(&number).cloned())? else {
            return Ok(());
        };
        child.stop().await;
        if deletes_run {
            let (guard, folders) =
                (self.config.archive_guard(), [self.cluster(number), self.runs().join(number.to_string())]);
            blocking(move || folders.iter().try_for_each(|folder| guard.remove(folder))).await?;
            self.with_children(|all| (all.clusters.remove(&number), all.simulations.remove(&number)))?;
        }
        Ok(())
    }

    /// Ends those of these runs that are here, and returns the ones that were kept for a finding.
    pub async fn hand_in(&self, numbers: BTreeSet<u64>) -> Result<BTreeSet<u64>> {
        let mut clusters = self.with_children(|all| all.clusters.clone())?;
        clusters.retain(|number, _| numbers.contains(number));
        join_all(clusters.values().map(Child::stop)).await;
        let mut kept = BTreeSet::new();
        for number in clusters.into_keys() {
            let (folders, folder) = (self.config.folders.clone(), self.folder.clone());
            let is_kept = blocking(move || hunt_runs::keep_if_finding(&folders, &folder, number)).await?;
            kept.extend(is_kept.then_some(number));
        }
        Ok(kept)
    }

    /// Kills all that the hunt has here, and deletes its files.
    pub async fn end(&self) {
        let Some(children) = self.children.lock().take() else { return };
        let (guard, folder, (stopped, has_stopped)) =
            (self.config.archive_guard(), self.folder.clone(), oneshot::channel());
        let (cache, folders) = (self.config.cache(&self.team), self.config.folders.clone());
        let removal = tokio::spawn(async move {
            children.stop().await;
            stopped.send(()).ok();
            let clear = move || {
                hunt_runs::keep_findings(&folders, &folder)?;
                guard.remove(&folder).and(guard.check(&cache.folder)).and_then(|()| cache.prune())
            };
            if let Err(error) = blocking(clear).await {
                warn!("a hunt has left files behind: {error:#}");
            }
        });
        match timeout(PROCESSES_TIMEOUT, has_stopped).await {
            Ok(_) => drop(timeout(DELETION_TIMEOUT, removal).await),
            Err(_) => warn!("some processes of hunt {} have not ended in {PROCESSES_TIMEOUT:?}", self.hunt),
        }
    }

    fn runs(&self) -> PathBuf {
        self.folder.join(folder::RUNS)
    }

    fn cluster(&self, number: u64) -> PathBuf {
        self.folder.join(format!("cluster-{number}"))
    }

    fn with_children<T>(&self, work: impl FnOnce(&mut Children) -> T) -> Result<T> {
        self.children.lock().as_mut().map(work).context("the hunt's loan of this machine has ended")
    }
}

impl Children {
    /// The hunter goes first, or it would report the end of its runs as their result.
    async fn stop(self) {
        join_all(self.hunter.iter().map(Child::stop)).await;
        join_all(self.clusters.values().map(Child::stop)).await;
    }
}

impl Child {
    fn spawn<F: Future<Output = Result<()>> + Send + 'static>(
        host: impl FnOnce(CancellationToken) -> F,
    ) -> Child {
        let (stop, (ended, ending)) = (CancellationToken::new(), watch::channel(None));
        let host = host(stop.clone());
        let describe =
            |ending: Result<()>| ending.map_or_else(|error| format!("{error:#}"), |()| "stopped".into());
        tokio::spawn(async move { ended.send_replace(Some(describe(host.await))) });
        Child { stop, ending }
    }

    fn ending(&self) -> Option<String> {
        self.ending.borrow().clone()
    }

    /// Returns how the process ended.
    async fn stop(&self) -> String {
        self.stop.cancel();
        self.ending.clone().wait_for(Option::is_some).await.ok();
        self.ending().unwrap_or_default()
    }
}

/// Runs a hunter in an emptied `folder`, until it exits or is told to `stop`.
async fn host_hunter(
    config: &Config,
    folder: &Path,
    assignment: &HunterAssignment,
    stop: CancellationToken,
) -> Result<()> {
    let (guard, folder, runs) = (config.archive_guard(), folder.to_owned(), assignment.folder.clone());
    let (folders, team, hunt) =
        (config.folders.clone(), assignment.credentials.team()?, assignment.hunt.clone());
    let mut log = blocking(move || {
        hunt_runs::keep_findings(&folders, &folder)?;
        guard.remove(&folder)?;
        fs::create_dir_all(&runs)?;
        hunt_runs::note_owner(&folder, &team, &hunt)?;
        sandbox::give_to_roles(&runs)?;
        Ok(File::options().create(true).read(true).append(true).open(folder.join("hunter.log"))?)
    })
    .await?;
    // The hunter asks to die with the thread that starts it, which is the agent's only async thread.
    let mut command = Command::from(process::unprivileged_command(&config.program, &assignment.folder));
    command.args(["hunter", "--hunt", assignment.hunt.as_str(), "--machine", config.name.as_str()]);
    command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log.try_clone()?);
    let mut hunter = command.process_group(0).kill_on_drop(true).spawn()?;
    let (mut input, line) =
        (hunter.stdin.take().context("no pipe")?, serde_json::to_string(assignment)? + "\n");
    let status = tokio::select! {
        status = async { input.write_all(line.as_bytes()).await.and(hunter.wait().await) } => status?,
        () = stop.cancelled() => return Ok(hunter.kill().await?),
    };
    // The log is deleted with the folder, so its end goes into the agent's own.
    let mut tail = Vec::new();
    log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    log.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
    ensure!(status.success(), "{status}, after {:?}", String::from_utf8_lossy(&tail));
    Ok(())
}
