//! `faultline fleet status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use agent::Survey;
use coordination::{Access, Machine, MachineName, Member, Quota, State, describe};
use serde::Serialize;
use serde_json::json;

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

pub(super) fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
