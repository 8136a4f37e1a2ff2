//! `faultline fleet status` and `faultline fleet runs`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::SystemTime;

use agent::Survey;
use agent::archive::{Archived, UNARCHIVED};
use coordination::{Access, Machine, MachineName, Member, Quota, State, Team, describe};
use rpc::Identity;
use serde::Serialize;
use serde_json::json;
use tracing::warn;

use crate::hunt::fleet::manage::{self, ListedHunt};
use crate::output::Output;

/// One line of `faultline fleet status`.
#[derive(Serialize)]
struct Shown<'a> {
    name: &'a MachineName,
    address: SocketAddr,
    build: &'a str,
    cores: usize,
    memory_bytes: u64,
    state: State,
    r#use: String,
    /// The problems, by the name of each failed check.
    reasons: BTreeMap<&'a str, &'a str>,
}

pub async fn machines(access: &Access, output: Output) -> anyhow::Result<()> {
    let (members, survey) = (Member::all(&access.store).await?, Survey::take(access).await?);
    let builds = count(members.iter().map(|member| member.machine.build.as_str()));
    let usual = builds.iter().max_by_key(|(_, count)| **count).map(|(build, _)| *build).unwrap_or_default();
    let unusual = format!("most machines run {usual}");
    let machines: Vec<Shown> = members
        .iter()
        .map(|member| {
            let Machine { name, agent, build, cores, memory_bytes, .. } = &member.machine;
            let r#use = match survey.claims.iter().find(|claim| claim.holds(name)) {
                Some(claim) => format!("run {}", claim.run),
                None if survey.held.contains(name) => "another team".into(),
                None if survey.lent.contains(name) => {
                    let loan = survey.loans.iter().find(|loan| loan.machines.contains(name));
                    loan.map_or("another team's hunt".into(), |loan| loan.hunt.to_string())
                }
                None if member.state().is_in_service() => "free".into(),
                None => "none".into(),
            };
            let of_build = (build != usual).then_some(("build", unusual.as_str()));
            let reasons = member.reasons().into_iter().chain(of_build).collect();
            let (address, state) = (agent.socket, member.state());
            Shown { name, address, build, cores: *cores, memory_bytes: *memory_bytes, state, r#use, reasons }
        })
        .collect();

    // A machine that a hunt has is free for any run.
    let free = machines
        .iter()
        .filter(|machine| machine.state.is_in_service() && !survey.held.contains(machine.name));
    let (hunting, free) =
        (free.clone().filter(|machine| survey.lent.contains(machine.name)).count(), free.count());
    let quotas = access.store.list(&Quota::ALL).await?;
    let quotas: BTreeMap<_, _> =
        quotas.into_iter().map(|(team, quota)| (team, quota.value.machines)).collect();
    let checks = count(machines.iter().flat_map(|machine| machine.reasons.keys().copied()));
    let result = json!({
        "machines": machines,
        "free": free,
        "hunting": hunting,
        "quotas": quotas,
        "runs_waiting": survey.waiting,
        "builds": builds,
        "checks": checks,
    });
    output.print(&result, || {
        let rows = machines.iter().map(
            |Shown { name, address, build, cores, memory_bytes, state, r#use, reasons }| {
                let memory = format!("{:.1} GiB", *memory_bytes as f64 / f64::from(1 << 30));
                let cells: [&dyn ToString; 8] =
                    [name, address, build, cores, &memory, state, r#use, &describe(reasons)];
                cells.map(ToString::to_string)
            },
        );
        let total = machines.len();
        let shared = checks.iter().filter(|(_, count)| **count > 1);
        let shared: String =
            shared.map(|(check, count)| format!("{check}: {count} of {total} machines\n")).collect();
        let quotas: String =
            quotas.iter().map(|(team, most)| format!("quota of {team}'s hunts: {most}\n")).collect();
        let hunts = if hunting > 0 { format!(", of which hunts have {hunting}") } else { String::new() };
        table(["MACHINE", "ADDRESS", "BUILD", "CORES", "MEMORY", "STATE", "USE", "REASON"], rows)
            + &format!(
                "\n{shared}{quotas}{free} of {total} machines free{hunts}; runs waiting: {}\n",
                survey.waiting
            )
    })
}

fn count<'a>(names: impl Iterator<Item = &'a str>) -> BTreeMap<&'a str, usize> {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    counts
}

/// One line of `faultline fleet runs`.
#[derive(Serialize)]
struct Listed {
    run: String,
    team: Team,
    state: &'static str,
    detail: String,
    cannot_pass: Option<String>,
}

fn why_no_pass(results::Status { cannot_pass, violated_keys, .. }: results::Status) -> Option<String> {
    let violated = || format!("a violation was found in {}", history::count(violated_keys, "key"));
    cannot_pass.or_else(|| (violated_keys > 0).then(violated))
}

pub async fn runs(access: &Access, output: Output) -> anyhow::Result<()> {
    let Survey { claims, loans, .. } = Survey::take(access).await?;
    let mut runs = Vec::new();
    for claim in &claims {
        let status = access.store.of_run(&claim.team, &claim.run).value(&controller::STATUS).await;
        // Each team writes its own statuses, and an unreadable one must not hide the rest from an operator.
        let status = status.inspect_err(|error| warn!("{error}")).unwrap_or_default();
        runs.push(Listed {
            run: claim.run.to_string(),
            team: claim.team.clone(),
            state: if claim.is_waiting() { "waiting" } else { "running" },
            detail: match &claim.needs.build {
                Some(build) => format!("{} machines of build {build}", claim.wanted),
                None => format!("{} machines", claim.wanted),
            },
            cannot_pass: status.and_then(why_no_pass),
        });
    }
    for ListedHunt { id: run, team, state, detail, cannot_pass } in manage::list(access, &loans).await? {
        runs.push(Listed { run, team, state, detail, cannot_pass });
    }
    if let Identity::Team(team) = access.credentials.identity()? {
        let mut died = access.team()?.list_in_pages(&UNARCHIVED).await?;
        let archived = access.team()?.list_in_pages(&Archived::ALL).await?;
        let is_claimed = |run: &str| claims.iter().any(|claim| claim.run.as_str() == run);
        died.retain(|run, _| !is_claimed(run) && !archived.contains_key(run));
        for (run, entry) in died {
            let detail = format!(
                "submitted {}",
                humantime::format_rfc3339_seconds(entry.value.min(SystemTime::now()))
            );
            runs.push(Listed { run, team: team.clone(), state: "unarchived", detail, cannot_pass: None });
        }
        let mut archived: Vec<_> = archived.into_iter().filter(|(run, _)| !is_claimed(run)).collect();
        archived.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.created));
        for (run, entry) in archived {
            let Archived { at, bytes, .. } = entry.value;
            let at = humantime::format_rfc3339_seconds(at.min(SystemTime::now()));
            let detail = format!("{} MB, {at}", bytes.div_ceil(1_000_000));
            runs.push(Listed { run, team: team.clone(), state: "archived", detail, cannot_pass: None });
        }
    }
    let row = |Listed { run, team, state, detail, cannot_pass }: &Listed| {
        let doom = cannot_pass.as_ref().map(|why| format!("; can no longer pass: {why}")).unwrap_or_default();
        [run.clone(), team.to_string(), state.to_string(), format!("{detail}{doom}")]
    };
    output.print(&json!({"runs": runs}), || table(["RUN", "TEAM", "STATE", ""], runs.iter().map(row)))
}

fn table<const N: usize>(heading: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_with_a_violation_can_no_longer_pass() {
        let why = |violated_keys| why_no_pass(results::Status { violated_keys, ..Default::default() });
        assert_eq!((why(0), why(2).as_deref()), (None, Some("a violation was found in 2 keys")));
    }
}
