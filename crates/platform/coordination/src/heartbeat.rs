//! Keeps the detection of a role's failure apart from the decision to give the role up.
//!
//! A role is registered under a long lease, and has a heartbeat key under a short one. Without that key it is *silent*:
//! dead, frozen or cut off, and nobody can tell which. A silent role that the run can spare is evicted at once. One that
//! has the only copy of something is waited for, and if it wakes it writes its heartbeat again and carries on.
//!
//! The store decides the race between the two. An eviction requires that the heartbeat is absent and rewrites the role's
//! key, and a new heartbeat requires that key to be unchanged. So does every other write of the role.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::lease::Renewal;
use crate::timeouts::{HEARTBEAT_TTL, MAX_SILENCE, REGISTRATION_RENEWAL_INTERVAL};
use crate::{Coordinator, Dir, Error, Key, Lease, LeaseId, Revision, Role, RoleContext, RoleKind, RoleName};

/// How often the silent roles are listed while there are any.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The heartbeat's task runs several times a second, so a longer gap shows that the process was frozen.
const MIN_FREEZE: Duration = Duration::from_millis(1500);

impl Role {
    /// The heartbeat of each role that is not silent, by role name.
    pub const HEARTBEATS: Dir<()> = Dir::new("heartbeats");

    /// The roles that are registered and have no heartbeat.
    pub async fn silent(run: &Coordinator) -> Result<Vec<Role>, Error> {
        // The roles come first, since a role registers together with its heartbeat.
        let mut roles = run.values(&Self::ALL).await?;
        let heartbeats = run.list(&Self::HEARTBEATS).await?;
        roles.retain(|role| !heartbeats.contains_key(role.name.as_str()));
        Ok(roles)
    }

    /// Ends a role's leases now. If the role is alive, it may still believe in [`Lease::holds_until`], so this is for
    /// roles that are dead or that don't rely on it.
    pub async fn evict(run: &Coordinator, kind: RoleKind, name: &RoleName) -> Result<(), Error> {
        revoke_lease_of(run, &Self::key(kind, name)).await?;
        revoke_lease_of(run, &Self::HEARTBEATS.key(name)).await
    }
}

async fn revoke_lease_of<T: serde::de::DeserializeOwned>(
    run: &Coordinator,
    key: &Key<T>,
) -> Result<(), Error> {
    match run.get(key).await?.and_then(|entry| entry.lease) {
        Some(lease) => run.revoke(lease).await,
        None => Ok(()),
    }
}

impl RoleContext {
    /// Evicts `role` if it is still silent, and returns whether it did. Its [`Lease::holds_until`] has then passed.
    pub async fn evict_if_silent(&self, role: &Role) -> Result<bool, Error> {
        let (key, own_key) = (Role::key(role.kind, &role.name), Role::HEARTBEATS.key(&self.name));
        let (Some(own), Some(entry)) = (self.store.get(&own_key).await?, self.store.get(&key).await?) else {
            return Ok(false);
        };
        let Some(lease) = entry.lease.filter(|_| self.active_time().is_steady()) else { return Ok(false) };
        let fence = (self.store.transaction().require(&own_key, own.revision).require(&key, entry.revision))
            .require(&Role::HEARTBEATS.key(&role.name), Revision::ABSENT)
            .put_under(lease, &key, &entry.value);
        if fence.commit().await?.is_none() {
            return Ok(false);
        }
        // If this process ends here, the role stays silent, and is evicted again.
        self.store.revoke(lease).await.map(|()| true)
    }
}

/// Tells the active time of `run` which roles other than `own` are silent.
pub(crate) async fn watch_peers(run: &Coordinator, own: &RoleName) -> Infallible {
    let (mut changes, mut is_settled) = (run.watch_dir(&Role::HEARTBEATS), true);
    loop {
        // The role's lease decides whether an outage of the coordination store ends it.
        if is_settled {
            changes.next().await.ok();
        }
        is_settled = false;
        if let Ok(mut silent) = Role::silent(run).await {
            silent.retain(|role| role.name != *own);
            is_settled = silent.is_empty();
            run.active_time().note_silent(silent);
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Renews both of a role's leases.
pub(crate) struct Heartbeat {
    /// Not fenced, so that [`Error::Fenced`] means only that a lease has expired.
    run: Coordinator,
    role: Role,
    /// The revision of the role's key.
    registered: Revision,
    long_lease: LeaseId,
    long_lease_renewed: Instant,
    short_lease: LeaseId,
    last_ran: Instant,
}

impl Heartbeat {
    /// Registers `role`. Returns the revision of its key, its lease, and the future that renews the lease.
    pub async fn start(
        run: &Coordinator,
        role: Role,
    ) -> anyhow::Result<(Revision, Lease, impl Future<Output = ()> + Send + use<>)> {
        let (long_lease_renewed, long_lease) = (Instant::now(), run.grant(MAX_SILENCE).await?);
        let (run, key) = (run.held_under(long_lease), Role::key(role.kind, &role.name));
        let (sent, short_lease, registered) = loop {
            let (sent, short_lease) = (Instant::now(), run.grant(HEARTBEAT_TTL).await?);
            let publish =
                run.transaction().require(&key, Revision::ABSENT).put_under(long_lease, &key, &role);
            match publish.put_under(short_lease, &Role::HEARTBEATS.key(&role.name), &()).commit().await {
                Err(Error::Fenced) if run.renew(long_lease).await? => {}
                committed => break (sent, short_lease, committed?),
            }
        };
        let registered = registered.with_context(|| format!("{} is running already", role.name))?;
        run.active_time().note_heartbeat(sent);
        let (run, last_ran) = (run.reopened(), Instant::now());
        let heartbeat =
            Heartbeat { run, role, registered, long_lease, long_lease_renewed, short_lease, last_ran };
        let (lease, renewal) = Lease::kept_by(heartbeat, long_lease, sent, HEARTBEAT_TTL);
        Ok((registered, lease, renewal))
    }

    async fn beat(&mut self) -> Result<bool, Error> {
        if self.long_lease_renewed.elapsed() > REGISTRATION_RENEWAL_INTERVAL
            && !self.renew_long_lease().await?
        {
            return Ok(false);
        }
        Ok(self.run.backend.renew(self.short_lease).await?
            || self.renew_long_lease().await? && self.revive().await?)
    }

    async fn renew_long_lease(&mut self) -> Result<bool, Error> {
        let (sent, holds) = (Instant::now(), self.run.backend.renew(self.long_lease).await?);
        self.long_lease_renewed = sent;
        Ok(holds)
    }

    /// Writes a new heartbeat, and returns false if the role has been evicted.
    async fn revive(&mut self) -> Result<bool, Error> {
        let (Role { kind, name, .. }, lease) = (&self.role, self.run.backend.grant(HEARTBEAT_TTL).await?);
        let unchanged = self.run.transaction().require(&Role::key(*kind, name), self.registered);
        let is_back = unchanged.put_under(lease, &Role::HEARTBEATS.key(name), &()).commit().await?.is_some();
        if is_back {
            warn!(
                "{name} was silent for over {HEARTBEAT_TTL:?}, and carries on since it has not been replaced"
            );
        }
        self.short_lease = lease;
        Ok(is_back)
    }
}

#[async_trait]
impl Renewal for Heartbeat {
    async fn renew(&mut self) -> Result<bool, Error> {
        let (sent, time, mut last_ran) = (Instant::now(), self.run.active_time().clone(), self.last_ran);
        let outcome = {
            let (mut beat, mut outcome) = (std::pin::pin!(self.beat()), None);
            loop {
                if std::mem::replace(&mut last_ran, Instant::now()).elapsed() > MIN_FREEZE {
                    time.note_freeze();
                }
                match outcome {
                    Some(outcome) => break outcome,
                    None => outcome = tokio::time::timeout(POLL_INTERVAL, &mut beat).await.ok(),
                }
            }
        };
        self.last_ran = last_ran;
        if let Ok(true) = outcome {
            time.note_heartbeat(sent);
        }
        outcome
    }

    async fn revoke(&mut self) -> Result<(), Error> {
        self.run.revoke(self.long_lease).await?;
        self.run.revoke(self.short_lease).await
    }
}
