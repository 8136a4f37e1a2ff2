//! An agent's configuration.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use coordination::{Access, MachineName, Team};

use super::archive_guard::ArchiveGuard;
use super::cache::Cache;
use super::{ArchiveStore, Folders, HealthLimits, Retention};

#[derive(Clone)]
pub struct Config {
    pub name: MachineName,
    /// Where other machines reach this one: by TCP for the agent, and by UDP for a run's tunnel.
    pub listen: SocketAddr,
    pub access: Access,
    /// The members of the fleet's etcd, whose certificates the agent checks.
    pub etcd: Vec<SocketAddr>,
    pub folders: Folders,
    /// How many cores a hunt may count on, if not all that the agent may use.
    pub cores: Option<usize>,
    /// The `faultline` program, whose subcommands are the roles.
    pub program: PathBuf,
    /// The build id of `program`, which users compare with their own.
    pub build: String,
    /// Keys and the like, to be hidden from stores and adapters.
    pub secrets: Vec<PathBuf>,
    /// The file that lists revoked certificates, if it exists.
    pub revoked: Option<PathBuf>,
    pub archive_store: Option<ArchiveStore>,
    /// How long a run stays on this machine after it has been archived.
    pub keep: Duration,
    /// The disk space that archives and shipped files must leave for runs, if not the default.
    pub reserve: Option<u64>,
    pub retention: Retention,
    pub limits: HealthLimits,
}

impl Config {
    pub(super) fn cache(&self, team: &Team) -> Cache {
        Cache { team: team.clone(), folder: self.folders.cache(team) }
    }

    pub(super) fn archive_guard(&self) -> ArchiveGuard {
        let archive = self.archive_store.as_ref().and_then(ArchiveStore::local_directory);
        ArchiveGuard { data: self.folders.root().into(), archive }
    }

    /// Closes a fleet's data folder and its archive to other users. A disk may become writable only after the agent has
    /// started, so this is repeated before each run and each deposit.
    pub(super) fn keep_private(&self) -> anyhow::Result<()> {
        let Folders::Fleet(data) = &self.folders else { return Ok(()) };
        let archive =
            self.archive_store.as_ref().and_then(|archive_store| archive_store.local().directory.as_ref());
        [data].into_iter().chain(archive).try_for_each(|folder| super::folder::make_private(folder))
    }

    pub(super) fn confinement(&self) -> sandbox::Host {
        let hidden = [self.folders.root().to_owned()].into_iter().chain(self.secrets.clone()).collect();
        sandbox::Host { init: self.program.clone(), hidden }
    }
}
