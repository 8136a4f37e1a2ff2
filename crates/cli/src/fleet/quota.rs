//! `faultline fleet quota`.

use coordination::{Quota, Team};
use rpc::Identity;
use serde_json::json;

use crate::exit::usage;
use crate::flags::FleetFlags;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The team's name.
    team: Team,

    /// The most machines that its hunts may have together, or `none` for no limit. 0 stops them.
    #[arg(value_parser = limit)]
    machines: Limit,

    #[command(flatten)]
    flags: FleetFlags,
}

#[derive(Clone, Copy)]
struct Limit(Option<usize>);

fn limit(text: &str) -> Result<Limit, &'static str> {
    let machines = (text != "none").then(|| text.parse());
    machines.transpose().map(Limit).or(Err("give a number of machines, or `none`"))
}

pub async fn run(
    Arguments { team, machines: Limit(machines), flags }: &Arguments,
    output: Output,
) -> anyhow::Result<()> {
    let (access, key) = (flags.access()?, Quota::ALL.key(team));
    if access.credentials.identity()? != Identity::Operator {
        return Err(usage("only the operator may set a quota: give --credentials the `operator` folder"));
    }
    match *machines {
        Some(machines) => access.store.put(&key, &Quota { machines }).await?,
        None => access.store.delete(&key).await?,
    }
    output.print(&json!({"team": team, "machines": machines}), || match machines {
        Some(most) => {
            format!("The hunts of team {team} may have {}.\n", history::count(*most as u64, "machine"))
        }
        None => format!("The hunts of team {team} have no quota.\n"),
    })
}
