//! A run with no agent, whose roles are tasks of this process: for testing roles.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use rpc::{Address, Authority, Credentials, Dialer, Identity, Listener, Router};
use serde::Serialize;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    AGENT_SERVICE, Access, Assignment, Coordinator, Location, Role, RoleContext, RoleKind, RoleName, RunId,
};

pub struct TestCluster {
    pub run: RunId,
    /// The run's part of the store, with no fence.
    pub store: Coordinator,
    pub dialer: Dialer,
    pub credentials: Credentials,
    location: Location,
    _serving: AbortOnDropHandle<()>,
}

impl TestCluster {
    pub async fn start() -> anyhow::Result<Self> {
        let authority = Authority::generate()?;
        let (socket, agent) = ((Ipv4Addr::LOCALHOST, 0).into(), authority.issue(&Identity::Agent)?);
        let listener = Listener::bind(socket, AGENT_SERVICE, &agent, |_| true).await?;
        let location = Location::from(listener.address().socket);
        let serving = AbortOnDropHandle::new(tokio::spawn(async move {
            let store = Coordinator::embedded();
            tokio::join!(listener.serve(store.offer(Router::new(Arc::new(())))), store.expire_leases());
        }));

        let (team, run) = ("rehearsal".parse()?, RunId::random());
        let credentials = authority.issue(&Identity::Team(team))?;
        let dialer = Dialer::new(&credentials)?;
        let store = Coordinator::open(location.clone(), dialer.clone()).of_run(&credentials.team()?, &run);
        Ok(Self { run, store, dialer, credentials, location, _serving: serving })
    }

    /// What an agent on `machine` would hand to a role. A child process can be given it, too.
    pub fn assignment(
        &self,
        kind: RoleKind,
        name: &str,
        machine: &str,
        folder: &Path,
        settings: &impl Serialize,
    ) -> anyhow::Result<Assignment> {
        std::fs::create_dir_all(folder)?;
        Ok(Assignment {
            run: self.run.clone(),
            kind,
            name: name.parse()?,
            machine: machine.parse()?,
            host: Ipv4Addr::LOCALHOST.into(),
            store: self.location.clone(),
            credentials: self.credentials.clone(),
            run_folder: folder.into(),
            folder: folder.into(),
            isolation: None,
            agent_pid: None,
            settings: serde_json::to_value(settings)?,
        })
    }

    /// Makes a role's context. Run the role with `tokio::spawn(context.hold(serve))`.
    pub async fn context(
        &self,
        kind: RoleKind,
        name: &str,
        machine: &str,
        folder: &Path,
        settings: &impl Serialize,
    ) -> anyhow::Result<RoleContext> {
        RoleContext::take(self.assignment(kind, name, machine, folder, settings)?).await
    }

    /// Revokes a role's lease without telling the role, as if the lease had expired.
    pub async fn evict(&self, kind: RoleKind, name: &str) -> anyhow::Result<()> {
        Ok(Role::evict(&self.store, kind, &name.parse::<RoleName>()?).await?)
    }
}

/// A role that does nothing but keep its lease, and whose heartbeat a test can stop. It uses no thread or socket, so it
/// works on a paused clock.
pub struct FreezableRole {
    pub context: RoleContext,
    is_frozen: watch::Sender<bool>,
    _running: AbortOnDropHandle<()>,
}

impl FreezableRole {
    /// All such roles on one whole `store` belong to one run.
    pub async fn start(store: &Coordinator, kind: RoleKind, number: u64) -> anyhow::Result<Self> {
        let (owner, socket) = (Identity::Team("rehearsal".parse()?), (Ipv4Addr::LOCALHOST, 0).into());
        let credentials = Authority::generate()?.issue(&owner)?;
        let listener = Listener::unbound(Address { socket, owner, service: String::new() });
        let assignment = Assignment::without_agent(kind, kind.role(number), credentials.clone())?;
        let access = Access { store: store.clone(), dialer: Dialer::new(&credentials)?, credentials };
        let (context, renewal) = RoleContext::register(assignment, access, listener).await?;
        let ((is_frozen, mut changes), mut renewal) = (watch::channel(false), Box::pin(renewal));
        let renew_unless_frozen = async move {
            loop {
                changes.wait_for(|is_frozen| !is_frozen).await?;
                tokio::select! {
                    () = &mut renewal => return Ok(()),
                    _ = changes.changed() => {}
                }
            }
        };
        let held = context.clone().hold(|_| renew_unless_frozen);
        Ok(Self {
            context,
            is_frozen,
            _running: AbortOnDropHandle::new(tokio::spawn(async { drop(held.await) })),
        })
    }

    pub fn set_frozen(&self, is_frozen: bool) {
        self.is_frozen.send_replace(is_frozen);
    }
}
