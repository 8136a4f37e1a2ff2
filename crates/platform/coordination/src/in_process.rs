//! A run whose roles are tasks of one runtime, and use no thread, socket or clock of the machine's.
//!
//! The roles are the ones that ship. Their [`RoleContext`] gives them the embedded coordination store, connections over
//! pipes in memory, and a simulated clock. So they work on a paused runtime, and do the same in every run.

use std::net::Ipv4Addr;
use std::path::Path;

use clock::{Clock, TimeSource};
use rpc::{Address, Authority, Credentials, Dialer, Identity, InProcessNetwork, Listener};
use serde::Serialize;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::{Access, Assignment, Coordinator, RoleContext, RoleKind, RoleName};

/// The time of the runtime's own timers, since this was made.
pub struct RuntimeTime(Instant);

impl Default for RuntimeTime {
    fn default() -> RuntimeTime {
        RuntimeTime(Instant::now())
    }
}

impl TimeSource for RuntimeTime {
    fn nanos(&self) -> i64 {
        self.0.elapsed().as_nanos() as i64
    }
}

pub struct InProcessRun {
    access: Access,
    network: InProcessNetwork,
    clock: Clock,
    _expiring: AbortOnDropHandle<()>,
}

impl InProcessRun {
    /// The `time` must advance at the rate of the runtime's timers.
    pub fn start(time: impl TimeSource + 'static) -> anyhow::Result<InProcessRun> {
        let credentials: Credentials =
            Authority::generate()?.issue(&Identity::Team("simulation".parse()?))?;
        let (store, network) = (Coordinator::embedded(), InProcessNetwork::default());
        let dialer = Dialer::new(&credentials)?.within(network.clone());
        let backend = store.backend();
        let _expiring = AbortOnDropHandle::new(tokio::spawn(async move { backend.expire_leases().await }));
        let access = Access { store, dialer, credentials };
        Ok(InProcessRun { access, network, clock: Clock::simulated(time), _expiring })
    }

    pub fn access(&self) -> &Access {
        &self.access
    }

    /// The listener of a `service`, such as an agent.
    pub fn listen(&self, service: &str) -> anyhow::Result<Listener> {
        let (socket, owner) = ((Ipv4Addr::LOCALHOST, 0).into(), self.access.credentials.identity()?);
        Ok(self.network.listen(Address { socket, owner, service: service.into() }))
    }

    /// Makes the context of a role, which has a machine of its own. Run the role with `tokio::spawn(context.hold(serve))`.
    pub async fn context(
        &self,
        kind: RoleKind,
        name: RoleName,
        folder: &Path,
        settings: &impl Serialize,
    ) -> anyhow::Result<RoleContext> {
        let assignment = Assignment {
            machine: name.to_string().parse()?,
            run_folder: folder.into(),
            folder: folder.into(),
            settings: serde_json::to_value(settings)?,
            ..Assignment::without_agent(kind, name, self.access.credentials.clone())?
        };
        self.context_of(assignment).await
    }

    /// The context of a role that an agent of this run has launched.
    pub async fn context_of(&self, assignment: Assignment) -> anyhow::Result<RoleContext> {
        let listener = self.listen(assignment.name.as_str())?;
        let (mut context, renewal) = RoleContext::register(assignment, self.access.clone(), listener).await?;
        tokio::spawn(renewal);
        context.clock = self.clock.clone();
        Ok(context)
    }
}
