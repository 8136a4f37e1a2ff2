//! `faultline fleet status` and `faultline fleet runs`.

use std::time::SystemTime;

use agent::Survey;
use agent::archive::Archived;
use controller::Status;
use fleet::{Access, Machine, Team};
use serde::Serialize;
use serde_json::json;
use tracing::warn;
use wire::Identity;

use crate::output::Output;

pub async fn machines(access: &Access, output: Output) -> anyhow::Result<()> {
    let (machines, survey) = (access.machines().await?, Survey::take(access).await?);
    let use_of = |machine: &Machine| match survey.claims.iter().find(|claim| claim.holds(&machine.name)) {
        Some(claim) => format!("run {}", claim.run),
        None if survey.held.contains(&machine.name) => "another team".into(),
        None => "free".into(),
    };
    let free = machines.iter().filter(|machine| !survey.held.contains(&machine.name)).count();
    let described = machines.iter().map(|machine| {
        let Machine { name, agent, build, cores, memory_bytes, .. } = machine;
        json!({
            "name": name,
            "address": agent.socket,
            "build": build,
            "cores": cores,
            "memory_bytes": memory_bytes,
            "use": use_of(machine),
        })
    });
    let result =
        json!({"machines": described.collect::<Vec<_>>(), "free": free, "runs_waiting": survey.waiting});
    output.print(&result, || {
        let rows = machines.iter().map(|machine| {
            let Machine { name, agent, build, cores, memory_bytes, .. } = machine;
            let memory = format!("{:.1} GiB", *memory_bytes as f64 / f64::from(1 << 30));
            [
                name.to_string(),
                agent.socket.to_string(),
                build.clone(),
                cores.to_string(),
                memory,
                use_of(machine),
            ]
        });
        let totals =
            format!("\n{free} of {} machines free; runs waiting: {}\n", machines.len(), survey.waiting);
        table(["MACHINE", "ADDRESS", "BUILD", "CORES", "MEMORY", "USE"], rows) + &totals
    })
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

pub async fn runs(access: &Access, output: Output) -> anyhow::Result<()> {
    let claims = Survey::take(access).await?.claims;
    let mut runs = Vec::new();
    for claim in &claims {
        let status = access.store.of_run(&claim.team, &claim.run).value(&Status::KEY).await;
        // Any team writes its own, and one that can't be read must not hide the rest from an operator.
        let status = status.inspect_err(|error| warn!("{error}")).unwrap_or_default();
        runs.push(Listed {
            run: claim.run.to_string(),
            team: claim.team.clone(),
            state: if claim.is_waiting() { "waiting" } else { "running" },
            detail: format!("{} machines", claim.wanted),
            cannot_pass: status.and_then(|status| status.cannot_pass),
        });
    }
    if let Identity::Team(team) = access.credentials.identity()? {
        let mut archived: Vec<_> = access.team()?.list(&Archived::ALL).await?.into_iter().collect();
        archived.retain(|(run, _)| claims.iter().all(|claim| claim.run.as_str() != run));
        archived.sort_by_key(|(_, entry)| std::cmp::Reverse(entry.revision));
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
