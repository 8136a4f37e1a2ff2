//! `faultline fleet runs` and `faultline fleet report`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use coordination::{Access, RunId, Team};
use jiff::tz::TimeZone;
use plan::Engine;
use report::nights::{Nights, Outcome, Series, Status};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::json;
use tracing::warn;
use verdict::Verdict;

use super::status::table;
use crate::exit::usage;
use crate::flags::FleetFlags;
use crate::nights::catalog::{self, Item, Scope, TeamsItems};
use crate::nights::{self, Calendar};
use crate::output::{Output, one_line};

/// Someone is waiting for a list, and the next command reads the results that this one had no time for.
const FOR_LIST: Scope = Scope { time: Duration::from_secs(10), has_runs_of_hunts: true };

#[derive(clap::Args)]
pub struct Report {
    /// Where to write index.html, in place of an earlier one.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,

    /// How many nights to show.
    #[arg(long, value_name = "N", default_value = "14", value_parser = clap::value_parser!(u16).range(1..=366))]
    nights: u16,

    /// Where a night lasts from noon to noon, such as Europe/Berlin [default: this machine's zone].
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get)]
    time_zone: Option<TimeZone>,

    #[command(flatten)]
    flags: FleetFlags,
}

/// The result of `fleet report`.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "FleetReport")]
pub struct Reported {
    /// The worst outcome of the latest runs. It is `pass` only if each team had a real run, and every plan passed.
    outcome: Outcome,
    /// The page.
    report: String,
    #[serde(flatten)]
    nights: Nights,
}

pub async fn report(Report { out, nights, time_zone, flags }: Report, output: Output) -> anyhow::Result<()> {
    let teams = read(&flags.access()?, Scope::WHOLE).await?;
    let calendar = Calendar { zone: time_zone.unwrap_or_else(TimeZone::system), now: SystemTime::now() };
    let nights = nights::table(&teams, &calendar, nights);
    let page = report::html::write_nights(&nights, &out).map_err(|error| usage(format!("{error:#}")))?;
    let reported = Reported { outcome: nights.outcome(), report: page.display().to_string(), nights };
    output.print(&reported, || {
        let Reported { nights, report, .. } = &reported;
        let rows =
            nights.teams.iter().flat_map(|team| team.plans.iter().map(|series| row(&team.name, series)));
        let rows = table(["TEAM", "PLAN", "OUTCOME", "BUILD", "NEW FAILURES"], rows);
        format!("The night of {}: {}\n\n{rows}\n{report}\n", nights.last_night, nights.headline())
    })
}

fn row(team: &str, series: &Series) -> [String; 5] {
    let decisive = series.runs().find(|run| Some(run.outcome) == series.latest);
    let new = series.failures.iter().filter(|failure| failure.status == Status::New);
    let cells = [
        team.to_owned(),
        series.title(),
        series.latest.map(|outcome| outcome.to_string()).unwrap_or_default(),
        decisive.and_then(|run| run.build.clone()).unwrap_or_default(),
        Vec::from_iter(new.map(|failure| failure.signature.as_str())).join(", "),
    ];
    cells.map(|cell| one_line(&cell))
}

/// A team gets an error if its runs can't be listed, and the operator a warning.
async fn read(access: &Access, scope: Scope) -> anyhow::Result<Vec<TeamsItems>> {
    let teams = catalog::read(access, scope).await?;
    for TeamsItems { team, items } in &teams {
        match items {
            Err(error) if access.credentials.team().is_ok() => anyhow::bail!("{error:#}"),
            Err(error) => warn!("the runs of team {team} can't be listed: {error:#}"),
            Ok(_) => {}
        }
    }
    Ok(teams)
}

/// One line of `faultline fleet runs`.
#[derive(Serialize)]
struct Listed<'a> {
    run: &'a RunId,
    team: &'a Team,
    state: &'static str,
    verdict: Option<Verdict>,
    plan: Option<&'a str>,
    build: Option<&'a str>,
    engine: Engine,
    detail: &'a str,
    cannot_pass: Option<&'a str>,
}

pub async fn runs(access: &Access, output: Output) -> anyhow::Result<()> {
    let teams = read(access, FOR_LIST).await?;
    let mut runs = Vec::new();
    for TeamsItems { team, items } in &teams {
        runs.extend(items.iter().flatten().map(|Item { id, state, detail, cannot_pass, digest, .. }| {
            Listed {
                run: id,
                team,
                state,
                verdict: digest.verdict,
                plan: digest.plan.as_deref(),
                build: digest.build.as_deref(),
                engine: digest.engine,
                detail,
                cannot_pass: cannot_pass.as_deref(),
            }
        }));
    }
    // Every team's work in progress comes first.
    runs.sort_by_key(|listed| matches!(listed.state, "ended" | "unarchived" | "archived"));
    let row = |Listed { run, team, state, verdict, plan, build, engine, detail, cannot_pass }: &Listed| {
        let doom = cannot_pass.map(|why| format!("; can no longer pass: {why}")).unwrap_or_default();
        let simulated = if engine.is_simulated() { " (simulated)" } else { "" };
        let verdict = verdict.map_or("-".into(), |verdict| format!("{verdict}{simulated}"));
        let [plan, build] = [plan, build].map(|name| name.unwrap_or("-").to_owned());
        let cells = [
            run.to_string(),
            team.to_string(),
            state.to_string(),
            verdict,
            plan,
            build,
            format!("{detail}{doom}"),
        ];
        cells.map(|cell| one_line(&cell))
    };
    let heading = ["RUN", "TEAM", "STATE", "VERDICT", "PLAN", "BUILD", ""];
    output.print(&json!({"runs": runs}), || table(heading, runs.iter().map(row)))
}
