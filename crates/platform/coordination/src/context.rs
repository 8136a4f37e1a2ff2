//! A role is one process of a run. This module starts it, publishes its address and holds its lease.

use std::convert::Infallible;
use std::io::BufRead;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use clock::Clock;
use nix::sys::prctl;
use nix::sys::signal::Signal;
use rpc::{Address, Credentials, Dialer, Listener};
use sandbox::Isolation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::heartbeat::{self, Heartbeat};
use crate::lease::renew_on_own_thread;
use crate::timeouts::{HEARTBEAT_TTL, MAX_OUTAGE};
use crate::{
    Access, ActiveTime, Coordinator, Dir, Error, Key, Lease, Location, MachineName, Revision, RoleKind,
    RoleName, RunId,
};

const MAX_EXIT_ERROR_CHARS: usize = 500;

/// What an agent tells a role that it launches, as one line on its standard input. For a role that uses
/// the store, that input is then a [`sandbox::Launcher`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub run: RunId,
    pub kind: RoleKind,
    pub name: RoleName,
    pub machine: MachineName,
    /// The address to listen on.
    pub host: IpAddr,
    pub store: Location,
    pub credentials: Credentials,
    /// The run's folder on this machine.
    pub run_folder: PathBuf,
    /// The role's own folder, which starts empty.
    pub folder: PathBuf,
    /// How the role drops its privileges. `None` for a role that no agent has started.
    pub isolation: Option<Isolation>,
    /// The agent's pid. The role is killed when that process dies.
    pub agent_pid: Option<u32>,
    pub settings: serde_json::Value,
}

impl Assignment {
    /// For a role that is a task of this process. It has no folder and no settings.
    pub fn without_agent(kind: RoleKind, name: RoleName, credentials: Credentials) -> anyhow::Result<Self> {
        Ok(Assignment {
            run: "rehearsal".parse()?,
            kind,
            name,
            machine: "here".parse()?,
            host: Ipv4Addr::LOCALHOST.into(),
            store: SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into(),
            credentials,
            run_folder: Default::default(),
            folder: Default::default(),
            isolation: None,
            agent_pid: None,
            settings: Default::default(),
        })
    }
}

/// A live role, as others see it. It is published under the role's lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    pub kind: RoleKind,
    pub name: RoleName,
    pub machine: MachineName,
    pub address: Address,
}

impl RoleKind {
    /// Whether a role of this kind lives on when its run replaces the store's cluster.
    pub fn outlives_a_segment(self) -> bool {
        matches!(self, RoleKind::Controller | RoleKind::Clock)
    }
}

impl Role {
    /// Every live role of a run.
    pub const ALL: Dir<Role> = Dir::new("roles");

    /// The live roles of one kind, by name.
    pub fn of_kind(kind: RoleKind) -> Dir<Role> {
        Self::ALL.dir(kind)
    }

    /// The error with which each failed role exited, by role name. A role that was killed or lost its lease
    /// has no entry.
    pub const EXIT_ERRORS: Dir<String> = Dir::new("exit-errors");

    /// How each driver that crashed ended, by role name. Its agent writes this, since the driver had no chance to.
    pub const CRASHES: Dir<String> = Dir::new("crashes");

    pub fn key(kind: RoleKind, name: &RoleName) -> Key<Role> {
        Self::of_kind(kind).key(name)
    }
}

/// What a running role has: its lease, its listener and its handle to the coordination store. It dereferences
/// to its [`Assignment`]. Dropping the last clone revokes the lease.
#[derive(Clone)]
pub struct RoleContext {
    assignment: Arc<Assignment>,
    /// The run's part of the store. Writes through it fail once this role's lease has ended.
    pub store: Coordinator,
    pub lease: Lease,
    pub dialer: Dialer,
    /// Access to what lies outside the run's part of the store, such as the list of machines.
    pub access: Access,
    /// The role's listener, which admits only this run's team.
    pub listener: Arc<Listener>,
    /// The machine's clock, or a simulation's.
    pub clock: Clock,
}

impl RoleContext {
    /// Runs a role's process from start to exit. Call it from `main`, before any other thread exists.
    pub fn run<F>(
        mut runtime: tokio::runtime::Builder,
        serve: impl FnOnce(RoleContext) -> F,
    ) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>>,
    {
        let mut line = String::new();
        std::io::stdin().lock().read_line(&mut line)?;
        let assignment: Assignment = serde_json::from_str(&line)
            .context("found no assignment on standard input: roles are started by `faultline run`")?;
        if let Some(isolation) = &assignment.isolation {
            isolation
                .enter(|| Ok(rpc::keep_sockets_in_this_namespace()?))
                .context("can't isolate the role")?;
        }
        assignment.agent_pid.map(die_with_agent).transpose()?;
        let runtime = runtime.enable_all().build()?;
        let ended = runtime.block_on(async { Self::take(assignment).await?.hold(serve).await });
        // Don't wait for stuck blocking tasks: a role that has been replaced must exit.
        runtime.shutdown_background();
        ended
    }

    pub async fn take(assignment: Assignment) -> anyhow::Result<Self> {
        let Assignment { run, name, credentials, .. } = assignment.clone();
        let mut access = Access::new(assignment.store.clone(), credentials.clone())?;
        access.store = access.store.with_outage_limit(MAX_OUTAGE);
        let access = access.only_to_fleet(assignment.host).await?;
        let listener = crate::listen_as_role(assignment.host, &format!("{run}/{name}"), &credentials).await?;
        let (context, renewal) = Self::register(assignment, access, listener).await?;
        renew_on_own_thread(renewal).map(|()| context)
    }

    /// Publishes the role at the address of `listener`. Also returns the future that renews its lease.
    pub async fn register(
        assignment: Assignment,
        access: Access,
        listener: Listener,
    ) -> anyhow::Result<(Self, impl Future<Output = ()> + Send + use<>)> {
        let Assignment { run, kind, name, machine, .. } = assignment.clone();
        let (dialer, store, key) = (access.dialer.clone(), access.run(&run)?, Role::key(kind, &name));
        let role = Role { kind, name, machine, address: listener.address().clone() };
        let (revision, lease, renewal) = Heartbeat::start(&store, role).await?;
        let store = store.held_under(lease.id()).fenced_by(&key, revision);
        let (assignment, listener) = (Arc::new(assignment), Arc::new(listener));
        Ok((Self { assignment, store, lease, dialer, access, listener, clock: Clock::default() }, renewal))
    }

    pub fn active_time(&self) -> &ActiveTime {
        self.store.active_time()
    }

    /// Runs `serve` until it returns or the lease is lost.
    pub async fn hold<F>(self, serve: impl FnOnce(RoleContext) -> F) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>>,
    {
        let (name, lease, store) = (self.name.clone(), self.lease.clone(), self.store.clone());
        let ended = tokio::select! {
            biased;
            ended = serve(self) => ended,
            () = lease.lost() => anyhow::bail!("{name} has lost its lease, and will be replaced"),
            never = heartbeat::watch_peers(&store, &name) => match never {},
        };
        if let Err(error) = &ended {
            // The error is also logged, so nothing is lost if the coordination store is what failed.
            let words: String = format!("{error:#}").chars().take(MAX_EXIT_ERROR_CHARS).collect();
            timeout(HEARTBEAT_TTL, store.put(&Role::EXIT_ERRORS.key(&name), &words)).await.ok();
        }
        ended
    }

    pub fn settings<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        T::deserialize(&self.assignment.settings)
            .with_context(|| format!("{}'s settings are wrong", self.name))
    }

    pub async fn roles(&self, kind: RoleKind) -> Result<Vec<Role>, Error> {
        self.store.values(&Role::of_kind(kind)).await
    }

    /// Waits until this role holds `leader_key`, which it then keeps until its lease ends. Returns a handle
    /// whose writes fail once the role is no longer the leader. It evicts a leader that is silent.
    pub async fn lead(&self, leader_key: &Key<RoleName>) -> Result<Coordinator, Error> {
        tokio::select! {
            biased;
            won = self.campaign(leader_key) => won,
            Err(error) = self.evict_silent_leaders(leader_key) => Err(error),
        }
    }

    async fn evict_silent_leaders(&self, leader_key: &Key<RoleName>) -> Result<Infallible, Error> {
        loop {
            for role in self.active_time().await_silent_roles().await {
                if role.kind == self.kind && self.store.value(leader_key).await?.as_ref() == Some(&role.name)
                {
                    self.evict_if_silent(&role).await?;
                }
            }
            sleep(heartbeat::POLL_INTERVAL).await;
        }
    }

    async fn campaign(&self, leader_key: &Key<RoleName>) -> Result<Coordinator, Error> {
        let mut holder = self.store.watch(leader_key);
        loop {
            if holder.next().await?.is_some() {
                continue;
            }
            let bid = self.store.transaction().require(leader_key, Revision::ABSENT);
            match bid.put_under(self.lease.id(), leader_key, &self.name).commit().await? {
                Some(revision) => return Ok(self.store.fenced_by(leader_key, revision)),
                // The winner may be gone before we look, and then the watch would see no change.
                None => holder = self.store.watch(leader_key),
            }
        }
    }
}

/// Has the kernel kill this process when its parent dies. A change of user clears that, so call it afterwards.
pub fn die_with_agent(pid: u32) -> anyhow::Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    anyhow::ensure!(std::os::unix::process::parent_id() == pid, "the agent has died");
    Ok(())
}

impl Deref for RoleContext {
    type Target = Assignment;

    fn deref(&self) -> &Assignment {
        &self.assignment
    }
}
