//! `faultline fleet drain` and `faultline fleet resume`.

use std::time::Duration;

use coordination::{Access, Claim, Drain, MachineName, Member, RunId, Schedule};
use rpc::Identity;
use serde_json::json;
use tokio::time::sleep;
use tracing::warn;

use crate::exit::usage;
use crate::flags::FleetFlags;
use crate::hunt::fleet::departures::await_hunts;
use crate::output::{Output, say};

const POLL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    machines: Machines,

    /// The reason, which `faultline fleet status` shows.
    #[arg(long, value_name = "TEXT", default_value = "by the operator")]
    reason: String,

    /// Wait until no waiting run depends on these machines, and then until their runs have ended and their hunts have let them go.
    // On, a script can restart the agents as soon as the command returns, and ends no run; no gain was measured. Off
    // because the wait may last as long as a nightly run. Turn it on in a rolling upgrade. See
    // journal/sick-machines.md.
    #[arg(long)]
    wait: bool,

    /// Drain the machines even if that leaves a waiting run with too few.
    // On, a machine is drained at once, even one that is down; no gain was measured. Off because a waiting run needs
    // machines of its own build, and could be stranded. Turn it on for a machine that must leave service now. See
    // journal/sick-machines.md.
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct Machines {
    /// Up to 100 machine names, as `faultline fleet status` lists them.
    #[arg(value_name = "MACHINE", required = true, num_args = 1..=100)]
    names: Vec<MachineName>,

    #[command(flatten)]
    flags: FleetFlags,
}

impl Machines {
    fn access(&self) -> anyhow::Result<Access> {
        let access = self.flags.access()?;
        match access.credentials.identity()? {
            Identity::Operator => Ok(access),
            _ => Err(usage(
                "only the operator may drain or resume machines: give --credentials the `operator` folder",
            )),
        }
    }
}

pub async fn drain(
    Arguments { machines, reason, wait, force }: &Arguments,
    output: Output,
) -> anyhow::Result<()> {
    let (access, names) = (machines.access()?.by_any_agent().await?, &machines.names);
    let known = access.machines().await?;
    if let Some(name) = names.iter().find(|name| !force && known.iter().all(|machine| machine.name != **name))
    {
        return Err(usage(format!(
            "no machine named {name} is in the fleet; --force drains one that is down"
        )));
    }
    let mut told = None;
    loop {
        // Two drains at once could each leave enough machines, and together too few.
        let epoch = Drain::epoch(&access.store).await?;
        let Some(run) = stranded_run(&access, names).await?.filter(|_| !force) else {
            match (Drain { reason: reason.clone() }).apply(&access.store, names, epoch).await? {
                true => break,
                false => continue,
            }
        };
        let problem = format!("run {run} is waiting, and would be left with too few machines");
        if !wait {
            return Err(usage(format!("{problem}: give --wait to let it start first, or --force")));
        }
        if told.replace(run.clone()) != Some(run) {
            say!("not drained yet: {problem}");
        }
        sleep(POLL).await;
    }

    let busy = loop {
        let claims = Claim::all(&access.store).await?;
        let busy: Vec<_> = names.iter().filter(|name| claims.iter().any(|claim| claim.holds(name))).collect();
        if busy.is_empty() || !wait {
            break busy;
        }
        sleep(POLL).await;
    };
    if *wait {
        let drained = Vec::from_iter(known.into_iter().filter(|machine| names.contains(&machine.name)));
        for hunt in await_hunts(&access, &drained).await? {
            warn!(
                "{hunt} has not asked these machines about its runs, and can't pass if they are restarted before it does"
            );
        }
    }
    output.print(&json!({"drained": names, "busy": busy}), || {
        let state = |name| if busy.contains(&name) { "is finishing its run" } else { "is drained and idle" };
        names.iter().map(|name| format!("{name} {}.\n", state(name))).collect()
    })
}

pub async fn resume(machines: &Machines, output: Output) -> anyhow::Result<()> {
    let (access, names) = (machines.access()?, &machines.names);
    for name in names {
        let key = Drain::ALL.key(name);
        if access.store.get(&key).await?.is_none()
            && access.machines().await?.iter().all(|one| one.name != *name)
        {
            return Err(usage(format!("no machine named {name} is in the fleet, or is drained")));
        }
        access.store.delete(&key).await?;
    }
    output.print(&json!({"resumed": names}), || {
        names.iter().map(|name| format!("{name} takes runs again, if it is healthy.\n")).collect()
    })
}

/// A waiting run that the fleet can serve now, and could not without these machines. In an upgrade, those
/// are the last machines of the old build.
async fn stranded_run(access: &Access, names: &[MachineName]) -> anyhow::Result<Option<RunId>> {
    let (all, claims) = (Member::all(&access.store).await?, Claim::all(&access.store).await?);
    let rest: Vec<Member> =
        all.iter().filter(|member| !names.contains(&member.machine.name)).cloned().collect();
    let (before, after) = (Schedule::new(&all, &claims), Schedule::new(&rest, &claims));
    let is_stranded =
        |claim: &&Claim| claim.is_waiting() && before.can_serve(claim) && !after.can_serve(claim);
    Ok(claims.iter().find(is_stranded).map(|claim| claim.run.clone()))
}
