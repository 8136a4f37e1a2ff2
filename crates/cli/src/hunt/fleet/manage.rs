//! What `faultline fleet runs`, `cancel` and `delete` do with hunts.

use std::time::SystemTime;

use agent::Survey;
use anyhow::Result;
use coordination::{Access, Coordinator, Loan, RunId, Team, cancellation};
use history::count;
use hunt::Ledger;

use super::late_runs::runs_on_fleet;
use super::{HUNTS, LEDGER, Listing, SPEC, id_of_run};
use crate::exit::usage;
use crate::hunt::progress::describe_runs;

/// One line of `faultline fleet runs`.
pub struct ListedHunt {
    pub id: String,
    pub team: Team,
    pub state: &'static str,
    pub detail: String,
    pub cannot_pass: Option<String>,
}

/// The hunts that have these `loans`, and then the team's others, the latest first.
pub async fn list(access: &Access, loans: &[Loan]) -> Result<Vec<ListedHunt>> {
    let mut hunts = Vec::new();
    for Loan { hunt, team, machines } in loans {
        // Each team writes its own ledgers, and an unreadable one must not hide the rest from an operator.
        let Ledger { tally, .. } =
            access.store.of_run(team, hunt).value(&LEDGER).await.ok().flatten().unwrap_or_default();
        let found = tally.findings.first().map(|finding| format!("it has found {}", finding.failure.label()));
        hunts.push(ListedHunt {
            id: hunt.to_string(),
            team: team.clone(),
            state: if machines.is_empty() { "waiting" } else { "hunting" },
            detail: format!("{}, {}", count(machines.len() as u64, "machine"), describe_runs(&tally)),
            cannot_pass: found.or(tally.problems.first().cloned()),
        });
    }
    let Ok(team) = access.credentials.team() else { return Ok(hunts) };
    let mut others = Vec::from_iter(access.team()?.list(&HUNTS).await?);
    others.retain(|(id, _)| hunts.iter().all(|hunt| hunt.id != *id));
    others.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.created));
    for (id, entry) in others {
        let Listing { plan, began } = entry.value;
        let detail =
            format!("{plan}, begun {}", humantime::format_rfc3339_seconds(began.min(SystemTime::now())));
        hunts.push(ListedHunt { id, team: team.clone(), state: "ended", detail, cannot_pass: None });
    }
    Ok(hunts)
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
    Ok(store.of_team(team).delete(&HUNTS.key(id)).await?)
}
