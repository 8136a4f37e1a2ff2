//! What `faultline fleet runs`, `cancel` and `delete` do with hunts.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::SystemTime;

use agent::Survey;
use anyhow::Result;
use coordination::{Access, Coordinator, Loan, RunId, Team, cancellation};
use futures::{StreamExt, stream};
use history::count;
use hunt::{Ledger, clip};
use report::nights::{Kind, Outcome};

use super::late_runs::runs_on_fleet;
use super::{HUNTS, LEDGER, Listing, SPEC, digest, id_of_run};
use crate::exit::usage;
use crate::hunt::progress::describe_runs;
use crate::nights::catalog::{Item, in_utc};
use crate::nights::{self, Digest};

const READ_AT_ONCE: usize = 8;

/// The team's hunts that have any of these `loans`, and then its others, the latest first. `digests` are the team's, and `kept`
/// all of its runs.
pub async fn list(
    access: &Access,
    team: &Team,
    loans: &[Loan],
    digests: &BTreeMap<String, Digest>,
    kept: &[RunId],
) -> Result<Vec<Item>> {
    let (listings, loans) =
        (access.store.of_team(team).list(&HUNTS).await?, loans.iter().filter(|it| it.team == *team));
    let mut others =
        Vec::from_iter(listings.iter().filter(|(id, _)| loans.clone().all(|it| it.hunt.as_str() != *id)));
    others.sort_by_key(|(_, entry)| Reverse(entry.created));
    let others = others.into_iter().filter_map(|(id, _)| Some((id.parse().ok()?, None)));
    let item = async |(id, loan): (RunId, Option<&Loan>)| {
        let read = match digests.get(id.as_str()).filter(|_| loan.is_none()) {
            Some(digest) => Ok((digest.clone(), Ledger::default())),
            None => digest::unconcluded(&access.store.of_run(team, &id), &id, kept).await,
        };
        let lacking = if read.is_ok() { Outcome::Lost } else { Outcome::Unreadable };
        let (mut digest, Ledger { tally, .. }) = read.unwrap_or_else(|error| {
            let listing = listings.get(id.as_str()).map(|entry| &entry.value);
            let blank = Digest::blank(Kind::Hunt, listing.map_or_else(SystemTime::now, |it| it.began));
            let plan = listing.map(|Listing { plan, .. }| clip(plan));
            (Digest { plan, why: Some(format!("{error:#}")), ..blank }, Ledger::default())
        });
        let Some(Loan { machines, .. }) = loan else {
            let advice = || format!("it stopped before its end; `faultline fleet attach {id}` concludes it");
            digest.why = digest.why.take().or_else(|| digest.verdict.is_none().then(advice));
            let (detail, outcome) = (format!("begun {}", in_utc(digest.submitted)), digest.verdict);
            let outcome = outcome.map_or(lacking, Outcome::Verdict);
            return Item { id, state: "ended", detail, cannot_pass: None, outcome, digest };
        };
        let found = tally.findings.first().map(|finding| format!("it has found {}", finding.failure.label()));
        let (state, outcome) =
            if machines.is_empty() { ("waiting", Outcome::Waiting) } else { ("hunting", Outcome::Running) };
        Item {
            id,
            state,
            detail: format!("{}, {}", count(machines.len() as u64, "machine"), describe_runs(&tally)),
            cannot_pass: found.or(tally.problems.first().cloned()),
            outcome: digest.verdict.map_or(outcome, Outcome::Verdict),
            digest,
        }
    };
    let hunts = loans.clone().map(|loan| (loan.hunt.clone(), Some(loan))).chain(others);
    Ok(stream::iter(hunts).map(item).buffered(READ_AT_ONCE).collect().await)
}

pub async fn cancel(access: &Access, id: &RunId) -> Result<()> {
    let of_loan =
        Survey::take(access).await?.loans.into_iter().find(|loan| loan.hunt == *id).map(|loan| loan.team);
    let store = of_loan.or(access.credentials.team().ok()).map(|team| access.store.of_run(&team, id));
    match store {
        Some(store) if store.get(&SPEC).await?.is_some() => match cancellation::request(&store).await? {
            true => Ok(()),
            false => Err(usage(format!(
                "too late to cancel {id}: `faultline fleet attach {id}` shows its verdict"
            ))),
        },
        _ => Err(usage(format!("you have no {id} under way; `faultline fleet runs` lists your hunts"))),
    }
}

/// The runs that the fleet has of a hunt that has ended.
pub async fn kept_runs(access: &Access, team: &Team, id: &RunId) -> Result<Vec<RunId>> {
    if Survey::take(access).await?.loans.iter().any(|loan| loan.hunt == *id && loan.team == *team) {
        return Err(usage(format!("{id} has not ended; cancel it first")));
    }
    if access.store.of_team(team).get(&HUNTS.key(id)).await?.is_none() {
        return Err(usage(format!("team {team} has no {id}; `faultline fleet runs` lists its hunts")));
    }
    let ledger = access.store.of_run(team, id).value(&LEDGER).await?.unwrap_or_default();
    // The agents answer only the hunt's team, so the operator gets the ledger's runs alone.
    let mut numbers = runs_on_fleet(access, id, &Default::default()).await?.numbers;
    numbers.extend(ledger.tally.kept.iter().map(|run| run.name.number));
    Ok(numbers.into_iter().map(|number| id_of_run(id, number)).collect())
}

/// Deletes all that etcd has of the hunt. `store` is the whole store.
pub async fn forget(store: &Coordinator, team: &Team, id: &RunId) -> Result<()> {
    store.of_run(team, id).clear().await?;
    nights::forget(&store.of_team(team), id).await?;
    Ok(store.of_team(team).delete(&HUNTS.key(id)).await?)
}
