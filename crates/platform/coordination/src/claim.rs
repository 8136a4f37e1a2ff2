//! Which run holds which machines, and which runs wait.
//!
//! There is no scheduler process. Any agent can try to schedule a waiting run: it reads every claim, and
//! grants the machines that the [`Schedule`] chooses in one transaction, which fails if another grant or a
//! drain came between. A claim is one key under a lease, so the claim of a run that dies, waiting or running, disappears
//! by itself.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::{
    Coordinator, Dir, Drain, Entries, Entry, Key, LeaseId, Machine, MachineName, Member, Needs, Queue,
    Revision, RunId, Schedule, Team,
};

/// A key that every grant rewrites. It shares the claims' prefix, so that one read sees both at one revision.
const LAST_GRANT: &str = "_last-grant";
/// Limits the size of a claim, because every waiting run reads every claim once a second.
const MAX_NEEDS_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub run: RunId,
    pub team: Team,
    pub wanted: usize,
    pub needs: Needs,
    /// The machines granted to the run. Empty while the run waits.
    pub machines: Vec<MachineName>,
    /// The addresses of those machines' agents at the time of the grant.
    pub addresses: Vec<SocketAddr>,
    /// The revision of the grant, once a spare has changed the claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_grant: Option<Revision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Turn {
    /// Those of the run's machines whose agents are alive.
    Granted(Vec<Machine>),
    Waiting(Queue),
}

impl Claim {
    /// How long a claim lasts without being renewed. It covers the change from one controller to the next.
    pub const TTL: Duration = Duration::from_secs(20);

    const ALL: Dir<Claim> = Dir::new("claims");

    pub fn waiting(team: Team, run: RunId, wanted: usize, needs: Needs) -> Claim {
        Claim { run, team, wanted, needs, machines: Vec::new(), addresses: Vec::new(), first_grant: None }
    }

    pub fn key(run: &RunId) -> Key<Claim> {
        Self::ALL.key(run)
    }

    /// Every claim, oldest first.
    pub async fn all(store: &Coordinator) -> anyhow::Result<Vec<Claim>> {
        Ok(ClaimSnapshot::read(store).await?.claims.into_iter().map(|entry| entry.value).collect())
    }

    /// The run's claim, if it is `team`'s. Another team's run looks the same as none.
    pub async fn find(store: &Coordinator, team: &Team, run: &RunId) -> anyhow::Result<Entry<Claim>> {
        let claim = store.get(&Self::key(run)).await?.filter(|claim| claim.value.team == *team);
        claim.with_context(|| format!("team {team} has no run {run} on this fleet: it may have ended"))
    }

    /// Puts a run at the back of the queue, unless it is already queued.
    pub async fn enqueue(store: &Coordinator, claim: &Claim) -> anyhow::Result<()> {
        let Claim { team, run, wanted, needs, .. } = claim;
        ensure!(*wanted > 0 && claim.is_waiting(), "a run must ask for at least one machine");
        ensure!(serde_json::to_vec(needs)?.len() <= MAX_NEEDS_BYTES, "the run's needs are too long");
        needs.check_possible(*wanted, &Member::all(store).await?).map_err(anyhow::Error::msg)?;
        let (key, lease) = (Self::key(run), store.grant(Self::TTL).await?);
        store.transaction().require(&key, Revision::ABSENT).put_under(lease, &key, claim).commit().await?;
        Self::find(store, team, run).await.map(drop)
    }

    /// Gives the run's machines back, and leaves it in the queue where it first arrived.
    pub async fn requeue(
        store: &Coordinator,
        team: &Team,
        run: &RunId,
        avoid: BTreeSet<MachineName>,
    ) -> anyhow::Result<()> {
        loop {
            let old = Self::find(store, team, run).await?;
            let mut claim =
                Claim::waiting(team.clone(), run.clone(), old.value.wanted, old.value.needs.clone());
            claim.needs.avoid.extend(avoid.iter().filter(|machine| old.value.holds(machine)).cloned());
            let key = Self::key(run);
            let change =
                store.transaction().require(&key, old.revision).put_under(lease_of(&old)?, &key, &claim);
            if change.commit().await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Grants the run its machines if enough are free after every earlier run has been served.
    pub async fn take_turn(store: &Coordinator, team: &Team, run: &RunId) -> anyhow::Result<Turn> {
        Self::grant(store, team, run, |schedule, mine| {
            mine.value.is_waiting().then(|| {
                let (machines, addresses) =
                    schedule.choose(&mine.value)?.into_iter().map(|one| (one.name, one.agent.socket)).unzip();
                Ok(Claim { machines, addresses, ..mine.value.clone() })
            })
        })
        .await
    }

    /// Swaps a free machine for the first of a running run's machines that it does not `keep`. The others go on hosting the
    /// run, and the one that has left drops it as soon as it hears.
    pub async fn take_spare(
        store: &Coordinator,
        team: &Team,
        run: &RunId,
        keep: &BTreeSet<MachineName>,
    ) -> anyhow::Result<Turn> {
        let lost =
            Self::find(store, team, run).await?.value.machines.into_iter().find(|name| !keep.contains(name));
        Self::grant(store, team, run, |schedule, mine| {
            let place = mine.value.machines.iter().position(|name| Some(name) == lost.as_ref())?;
            let mut claim = Claim { first_grant: Some(mine.grant()), ..mine.value.clone() };
            Some(schedule.choose(&Claim { wanted: 1, ..claim.clone() }).map(|spares| {
                (claim.machines[place], claim.addresses[place]) =
                    (spares[0].name.clone(), spares[0].agent.socket);
                claim
            }))
        })
        .await
    }

    /// Commits what `choose` makes of the run's claim, until it returns `None` for a claim that needs no more machines.
    async fn grant(
        store: &Coordinator,
        team: &Team,
        run: &RunId,
        choose: impl Fn(&Schedule, &Entry<Claim>) -> Option<Result<Claim, Queue>>,
    ) -> anyhow::Result<Turn> {
        loop {
            let snapshot = ClaimSnapshot::read(store).await?;
            let drains = Drain::epoch(store).await?;
            let members = Member::all(store).await?;
            let mine =
                snapshot.claims.iter().find(|claim| claim.value.run == *run && claim.value.team == *team);
            let mine = mine.with_context(|| {
                format!("run {run} has lost its claim: it was cancelled, or the claim's lease expired")
            })?;
            let claims: Vec<Claim> = snapshot.claims.iter().map(|claim| claim.value.clone()).collect();
            let granted = match choose(&Schedule::new(&members, &claims), mine) {
                Some(Ok(granted)) => granted,
                Some(Err(queue)) => return Ok(Turn::Waiting(queue)),
                None => {
                    let held =
                        members.into_iter().map(|one| one.machine).filter(|one| mine.value.holds(&one.name));
                    return Ok(Turn::Granted(held.collect()));
                }
            };
            let (key, last_grant) = (Self::key(run), Self::ALL.key(LAST_GRANT));
            let grant = drains
                .transaction(store)
                .require(&last_grant, snapshot.last_grant)
                .require(&key, mine.revision);
            grant.put_under(lease_of(mine)?, &key, &granted).put(&last_grant, &granted).commit().await?;
        }
    }

    pub async fn renew(store: &Coordinator, claim: &Entry<Claim>) -> anyhow::Result<()> {
        ensure!(store.renew(lease_of(claim)?).await?, "run {} has lost its claim", claim.value.run);
        Ok(())
    }

    /// As [`renew`](Self::renew), and from now on the claim lasts for `ttl` after each renewal.
    pub async fn renew_for(store: &Coordinator, claim: &Entry<Claim>, ttl: Duration) -> anyhow::Result<()> {
        ensure!(store.renew_for(lease_of(claim)?, ttl).await?, "run {} has lost its claim", claim.value.run);
        Ok(())
    }

    /// Deletes the run's claim. Does nothing if `team` has no such run.
    pub async fn release(store: &Coordinator, team: &Team, run: &RunId) -> anyhow::Result<()> {
        match store.get(&Self::key(run)).await? {
            Some(claim) if claim.value.team == *team => Ok(store.revoke(lease_of(&claim)?).await?),
            _ => Ok(()),
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.machines.is_empty()
    }

    pub fn holds(&self, machine: &MachineName) -> bool {
        self.machines.contains(machine)
    }
}

impl Entry<Claim> {
    /// Tells one grant from any other, whatever spares it has taken since.
    pub fn grant(&self) -> Revision {
        self.value.first_grant.unwrap_or(self.revision)
    }

    /// The lease is compared too, since revisions repeat once etcd has been restored from a backup.
    pub fn is_same_grant(&self, other: &Entry<Claim>) -> bool {
        (&self.value.run, self.grant(), self.lease) == (&other.value.run, other.grant(), other.lease)
    }
}

fn lease_of(claim: &Entry<Claim>) -> anyhow::Result<LeaseId> {
    claim.lease.with_context(|| format!("the claim of run {} has no lease", claim.value.run))
}

/// Every claim at one instant, oldest first.
struct ClaimSnapshot {
    claims: Vec<Entry<Claim>>,
    last_grant: Revision,
}

impl ClaimSnapshot {
    async fn read(store: &Coordinator) -> anyhow::Result<Self> {
        let mut entries: Entries<Claim> = store.list(&Claim::ALL).await?;
        let last_grant = entries.remove(LAST_GRANT).map_or(Revision::ABSENT, |entry| entry.revision);
        let mut claims: Vec<_> = entries.into_values().collect();
        claims.sort_by_key(|claim| claim.created);
        Ok(Self { claims, last_grant })
    }
}
