//! Which hunt may use which machines.
//!
//! A loan is weaker than a [`Claim`]: runs are scheduled as if there were no loans, and an agent ends its loan at the
//! first request of a run that holds its machine. So no hunt can delay a run, whatever it does or fails to do.
//!
//! As with claims, there is no scheduler process. Each hunt has an agent recompute its own loan every few seconds.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::schedule::Shares;
use crate::{
    Claim, Coordinator, Dir, Entry, Error, Key, Machine, MachineName, Member, Needs, Revision, RunId, Team,
};

/// A key that every change of a loan rewrites, so that two hunts can't take one machine.
const LAST_CHANGE: Key<()> = Key::new("last-loan");
/// Every hunt reads every loan.
const MAX_HUNTS_OF_A_TEAM: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    pub hunt: RunId,
    pub team: Team,
    /// The last is the first to be taken away.
    pub machines: Vec<MachineName>,
}

/// What a hunt asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Demand {
    pub needs: Needs,
    /// The loan grows until its machines carry this many clusters.
    pub clusters: usize,
    /// The coordinator's machine, which is the last to be taken away.
    pub coordinator: Option<MachineName>,
    /// Machines for which the hunt has no more use.
    pub returned: BTreeSet<MachineName>,
}

/// A hunt's view of the fleet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub machines: Vec<Machine>,
    /// The other machines that are alive and not sick. One that has moved here was preempted, and not lost.
    pub others: BTreeSet<MachineName>,
    /// When an agent last found that the coordination store had lost a write.
    #[serde(default)]
    pub last_restore: Option<Revision>,
}

/// An operator's limit on the machines of all a team's hunts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub machines: usize,
}

impl Quota {
    /// By team.
    pub const ALL: Dir<Quota> = Dir::new("public/quotas");
}

impl Loan {
    /// How long a loan lasts without being recomputed. It covers several changes of coordinator.
    const TTL: Duration = Duration::from_secs(60);

    pub const ALL: Dir<Loan> = Dir::new("loans");

    fn key(team: &Team, hunt: &RunId) -> Key<Loan> {
        Self::ALL.key(format!("{team}.{hunt}"))
    }

    /// The revision of the hunt's loan, if that has `machine`. A loan that is still at the revision `known` is not read
    /// again, since a thousand agents ask, and it may name them all.
    pub async fn confirm(
        store: &Coordinator,
        (team, hunt): (&Team, &RunId),
        machine: &MachineName,
        known: Option<Revision>,
    ) -> Result<Option<Revision>, Error> {
        let key = Self::key(team, hunt);
        if let Some(known) = known {
            match store.fenced_by(&key, known).check_fences().await {
                Err(Error::Fenced) => {}
                checked => return checked.map(|()| Some(known)),
            }
        }
        Ok(store
            .get(&key)
            .await?
            .filter(|loan| loan.value.machines.contains(machine))
            .map(|loan| loan.revision))
    }

    /// Makes or renews the hunt's loan, and brings it to the hunt's share of the fleet.
    pub async fn take_share(
        store: &Coordinator,
        team: &Team,
        hunt: &RunId,
        demand: &Demand,
    ) -> Result<Share> {
        let (key, all_quotas) = (Self::key(team, hunt), Quota::ALL);
        let (members, claims, quota) = tokio::join!(Member::all(store), Claim::all(store), async {
            store.value(&all_quotas.key(team)).await
        });
        let (members, claims, quota) = (members?, claims?, quota?);
        let machines = loop {
            let last_change = store.get(&LAST_CHANGE).await?.map_or(Revision::ABSENT, |entry| entry.revision);
            let entries = Vec::from_iter(store.list(&Self::ALL).await?.into_values());
            let Some(mine) = entries.iter().position(|it| it.value.team == *team && it.value.hunt == *hunt)
            else {
                let hunts = entries.iter().filter(|entry| entry.value.team == *team).count();
                ensure!(
                    hunts < MAX_HUNTS_OF_A_TEAM,
                    "team {team} has {hunts} hunts, which is the limit; cancel one"
                );
                let loan = Loan { hunt: hunt.clone(), team: team.clone(), machines: Vec::new() };
                let create = store.transaction().require(&LAST_CHANGE, last_change).put(&LAST_CHANGE, &());
                create.put_under(store.grant(Self::TTL).await?, &key, &loan).commit().await?;
                continue;
            };
            let mut loans: Vec<Loan> = entries.iter().map(|entry| entry.value.clone()).collect();
            Shares { members: &members, claims: &claims, quota }.rebalance(&mut loans, mine, demand);
            if store.renew(lease_of(&entries[mine])?).await?
                && commit(store, last_change, &entries, &loans).await?
            {
                break loans.swap_remove(mine).machines;
            }
        };
        let named = |name: &MachineName| members.iter().find(|member| member.machine.name == *name);
        let is_well = |member: &&Member| !member.health.as_ref().is_none_or(|health| health.is_sick());
        let mut others: BTreeSet<_> =
            members.iter().filter(is_well).map(|it| it.machine.name.clone()).collect();
        for name in &machines {
            others.remove(name);
        }
        Ok(Share {
            machines: machines.iter().filter_map(named).map(|it| it.machine.clone()).collect(),
            others,
            // This agent has just written, so it has noticed any loss of its own writes.
            last_restore: store.get(&crate::store::LAST_RESTORE).await?.map(|mark| mark.revision),
        })
    }

    /// Ends the hunt's loan, if it has one.
    pub async fn release(store: &Coordinator, team: &Team, hunt: &RunId) -> Result<()> {
        match store.get(&Self::key(team, hunt)).await? {
            Some(loan) => Ok(store.revoke(lease_of(&loan)?).await?),
            None => Ok(()),
        }
    }
}

/// Writes the loans that differ from their entries. Returns false if any loan has changed or ended meanwhile.
async fn commit(
    store: &Coordinator,
    last_change: Revision,
    old: &[Entry<Loan>],
    new: &[Loan],
) -> Result<bool> {
    let changed: Vec<_> = old.iter().zip(new).filter(|(old, new)| old.value != **new).collect();
    let mut change = store.transaction().require(&LAST_CHANGE, last_change).put(&LAST_CHANGE, &());
    for (old, new) in &changed {
        let key = Loan::key(&new.team, &new.hunt);
        change = change.require(&key, old.revision).put_under(lease_of(old)?, &key, new);
    }
    Ok(changed.is_empty() || change.commit().await?.is_some())
}

fn lease_of(loan: &Entry<Loan>) -> Result<crate::LeaseId> {
    loan.lease.with_context(|| format!("the loan of hunt {} has no lease", loan.value.hunt))
}
