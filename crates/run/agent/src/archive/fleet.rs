//! What the archive's protocol asks of a fleet's machines, about one run. The simulation replaces it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use async_trait::async_trait;
use blake3::Hash;
use coordination::{Access, Machine, MachineName, Member, RoleName, RunId, State, Team};
use parking_lot::Mutex;
use rpc::Identity;
use tokio::fs::File;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::sleep;
use tokio_util::io::InspectReader;

use super::{Condition, Depth};
use crate::request::LinkStaged;
use crate::transfer::{Keep, Transfer, TransferRequest};
use crate::{Agent, FileInfo, Layout, RelativePath};

/// How often a keeper that is restoring its copy must show that it is alive.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// The content of an upload.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// The beginning of a file that may still grow.
    File(&'a Path, u64),
    Bytes(&'a [u8]),
}

pub struct Upload<'a> {
    /// Within the run's part of the archive.
    pub name: &'a RelativePath,
    pub source: Source<'a>,
    /// Any other content is not stored.
    pub hash: Hash,
    /// How long the machine may take to store the file, once it has all of it.
    pub timeout: Duration,
    /// Is told how many bytes have been sent so far.
    pub on_sent: &'a (dyn Fn(u64) + Sync),
}

#[async_trait]
pub trait Fleet: Send + Sync {
    /// The machines whose agents are alive, the best keeper first.
    async fn machines(&self) -> Result<Vec<MachineName>>;

    /// Fails if the machine has no room for a copy of that size. Otherwise says whether it goes to a bucket.
    async fn offer(&self, machine: &MachineName, bytes: u64) -> Result<bool>;
    /// An upload that fails may still be stored, at any later time.
    async fn deposit(&self, machine: &MachineName, upload: Upload<'_>) -> Result<()>;
    /// Links into the `attempt` those of its `files` that the machine has [staged](super::Staging), and says which they were.
    async fn link_staged(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
        files: &[(RelativePath, Hash)],
    ) -> Result<Vec<bool>>;
    /// Copies an archived file to `to`, unless it has another hash than the one given.
    async fn withdraw(
        &self,
        machine: &MachineName,
        name: &RelativePath,
        hash: Option<Hash>,
        to: &Path,
    ) -> Result<()>;
    /// Fails with [`TooLarge`](super::TooLarge) if the file has more than `max_bytes`, and with
    /// [`NotFound`](std::io::ErrorKind::NotFound) if it does not exist.
    async fn read(&self, machine: &MachineName, name: &RelativePath, max_bytes: u64) -> Result<Vec<u8>>;
    /// Reads all of an archived file, and keeps none of it.
    async fn hash(&self, machine: &MachineName, name: &RelativePath) -> Result<Hash>;
    /// The attempts of which the machine's archive has files, finished or not.
    async fn attempts(&self, machine: &MachineName) -> Result<Vec<RelativePath>>;
    /// The files that the machine's archive has of one attempt.
    async fn archived_files(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
    ) -> Result<Vec<RelativePath>>;
    /// Has the machine [restore](super::Keeper::restore) its copy.
    async fn restore(&self, machine: &MachineName, depth: Depth) -> Result<Condition>;
    /// Deletes all that the machine has of the run, and returns whether it had anything.
    async fn delete(&self, machine: &MachineName) -> Result<bool>;

    /// The files in the run's own folder on the machine.
    async fn files(&self, machine: &MachineName) -> Result<Vec<FileInfo>>;
    async fn download(&self, machine: &MachineName, path: &RelativePath, to: &Path) -> Result<()>;
}

/// The real fleet.
pub struct Agents {
    access: Access,
    team: Team,
    run: RunId,
    /// The caller, if it is a controller.
    controller: Option<RoleName>,
    known: Mutex<BTreeMap<MachineName, Agent>>,
    /// Machines that answer although they are not in the fleet.
    pub former_members: Vec<Machine>,
    pub preference: Preference,
}

/// Which machines make the best keepers of a run.
#[derive(Default)]
pub struct Preference {
    /// The free space that a keeper should have before it takes its copy.
    pub room: u64,
    /// The machines that have staged most of the run, in order, each with the room that it would have with none of the run's files.
    staged: Vec<(MachineName, u64)>,
}

impl Preference {
    /// The best keeper has the lowest.
    fn rank(&self, machine: &MachineName, free_bytes: u64) -> (bool, usize) {
        match self.staged.iter().position(|(name, _)| name == machine) {
            Some(index) => (self.staged[index].1 < self.room, index),
            None => (free_bytes < self.room, usize::MAX),
        }
    }
}

impl Agents {
    pub fn new(access: &Access, team: &Team, run: &RunId, controller: Option<RoleName>) -> Agents {
        let (access, team, run) = (access.clone(), team.clone(), run.clone());
        let (known, former_members, preference) = Default::default();
        Agents { access, team, run, controller, known, former_members, preference }
    }

    /// Notes that the machine has staged most of the run, if it answers.
    pub async fn prefer_staged(&mut self, machine: MachineName) {
        if let Ok(disk) = async { self.agent(&machine).await?.disk_use().await }.await {
            self.preference.staged.push((machine, disk.room.saturating_add(disk.run)));
        }
    }

    async fn agent(&self, name: &MachineName) -> Result<Agent> {
        let known = self.known.lock().get(name).cloned();
        if let Some(agent) = known {
            return Ok(agent);
        }
        let machine = self.access.store.value(&Machine::ALL.key(name)).await?;
        Ok(self.remember(&machine.with_context(|| format!("machine {name} is not in the fleet"))?))
    }

    fn remember(&self, machine: &Machine) -> Agent {
        let agent = Agent::new(&self.access, &self.run, machine);
        self.known.lock().insert(machine.name.clone(), agent.clone());
        agent
    }

    async fn open(&self, machine: &MachineName, name: &RelativePath) -> Result<Transfer> {
        let (team, run, path) = (self.team.clone(), self.run.clone(), name.clone());
        let order = match self.access.credentials.identity()? {
            Identity::Agent | Identity::Operator => TransferRequest::Replicate { team, run, path },
            _ => TransferRequest::Withdraw { run, path },
        };
        self.agent(machine).await?.order(order).await
    }
}

#[async_trait]
impl Fleet for Agents {
    /// Among those of one [rank](Preference::rank), the first are those that hosted the run's nodes: they are idle by now and hold no part of the record, whereas
    /// others may carry another run's load. Sick and drained machines come last.
    async fn machines(&self) -> Result<Vec<MachineName>> {
        let run_store = self.access.store.of_run(&self.team, &self.run);
        let layout = run_store.value(&Layout::KEY).await?.unwrap_or_default();
        let is_idle = |machine: &Machine| {
            layout.places.iter().any(|place| place.machine == *machine && !place.nodes.is_empty())
        };
        // Spreads runs over the machines, while a second attempt goes to the same ones.
        let sort_key =
            |machine: &Machine| *blake3::hash(format!("{}/{}", self.run, machine.name).as_bytes()).as_bytes();
        let mut members = Member::all(&self.access.store).await?;
        members.sort_by_cached_key(|member| {
            let is_out = !matches!(member.state(), State::Healthy | State::Degraded | State::Checking);
            let free_bytes = member.health.as_ref().map_or(0, |health| health.free_disk_bytes);
            let rank = self.preference.rank(&member.machine.name, free_bytes);
            (is_out, rank, !is_idle(&member.machine), sort_key(&member.machine))
        });
        let members = members.iter().map(|member| &member.machine);
        let former =
            self.former_members.iter().filter(|it| members.clone().all(|member| member.name != it.name));
        Ok(members
            .clone()
            .chain(former)
            .map(|machine| self.remember(machine).machine().name.clone())
            .collect())
    }

    async fn offer(&self, machine: &MachineName, bytes: u64) -> Result<bool> {
        self.agent(machine).await?.offer_archive(bytes).await
    }

    async fn deposit(&self, machine: &MachineName, upload: Upload<'_>) -> Result<()> {
        let source: Box<dyn AsyncRead + Send + Unpin> = match upload.source {
            Source::File(path, bytes) => Box::new(File::open(path).await?.take(bytes)),
            Source::Bytes(bytes) => Box::new(bytes),
        };
        let mut sent = 0;
        let source = InspectReader::new(source, |chunk| {
            sent += chunk.len() as u64;
            (upload.on_sent)(sent);
        });
        let (run, path, controller) = (self.run.clone(), upload.name.clone(), self.controller.clone());
        let agent = self.agent(machine).await?;
        let mut transfer = agent.order(TransferRequest::Deposit { run, path, controller }).await?;
        transfer.send_exactly(source, upload.hash, upload.timeout).await
    }

    async fn link_staged(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
        files: &[(RelativePath, Hash)],
    ) -> Result<Vec<bool>> {
        self.agent(machine).await?.ask(LinkStaged(attempt.clone(), files.to_vec())).await
    }

    async fn withdraw(
        &self,
        machine: &MachineName,
        name: &RelativePath,
        hash: Option<Hash>,
        to: &Path,
    ) -> Result<()> {
        self.open(machine, name).await?.receive_file(to, hash.map_or(Keep::Durably, Keep::Copy)).await
    }

    async fn read(&self, machine: &MachineName, name: &RelativePath, max_bytes: u64) -> Result<Vec<u8>> {
        self.open(machine, name).await?.receive_bytes(max_bytes).await
    }

    async fn hash(&self, machine: &MachineName, name: &RelativePath) -> Result<Hash> {
        let mut transfer = self.open(machine, name).await?;
        let hash = transfer.receive(&mut tokio::io::sink()).await?;
        transfer.confirm().await.map(|()| hash)
    }

    async fn attempts(&self, machine: &MachineName) -> Result<Vec<RelativePath>> {
        self.agent(machine).await?.list_attempts(&self.team).await
    }

    async fn archived_files(
        &self,
        machine: &MachineName,
        attempt: &RelativePath,
    ) -> Result<Vec<RelativePath>> {
        self.agent(machine).await?.list_archived_files(&self.team, attempt).await
    }

    /// Restoring a night's run takes minutes, so a frozen keeper is noticed by another request.
    async fn restore(&self, machine: &MachineName, depth: Depth) -> Result<Condition> {
        let agent = self.agent(machine).await?;
        let silence = async {
            loop {
                sleep(PROBE_INTERVAL).await;
                agent.list_attempts(&self.team).await?;
            }
        };
        tokio::select! {
            condition = agent.restore_copy(&self.team, depth) => condition,
            error = silence => error,
        }
    }

    async fn delete(&self, machine: &MachineName) -> Result<bool> {
        self.agent(machine).await?.delete_run(&self.team).await
    }

    async fn files(&self, machine: &MachineName) -> Result<Vec<FileInfo>> {
        self.agent(machine).await?.files(&RelativePath::default()).await
    }

    async fn download(&self, machine: &MachineName, path: &RelativePath, to: &Path) -> Result<()> {
        self.agent(machine).await?.download(path, to).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_would_keep_room_for_the_next_run_is_a_better_keeper_than_one_that_has_staged_this_one()
    {
        let name = |name: &str| name.parse::<MachineName>().unwrap();
        let preference = Preference { room: 60, staged: vec![(name("leader"), 59), (name("standby"), 60)] };
        let mut machines = [("full", 59), ("leader", 0), ("empty", 100), ("standby", 0)];
        machines.sort_by_key(|(machine, free_bytes)| preference.rank(&name(machine), *free_bytes));
        assert_eq!(machines.map(|(machine, _)| machine), ["standby", "empty", "leader", "full"]);
    }
}
