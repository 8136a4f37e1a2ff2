//! `faultline run --hold`: leaves a failed run's cluster up, and says how to get into its nodes.

use std::fmt::Write;

use coordination::{Access, Machine, RoleKind, RunId};
use history::NodeId;
use procfs::process::Process;
use verdict::RunResult;

use crate::output::one_line;

/// The nemesis would restart or resume a node that the user has stopped. The controllers go first, since they would replace it.
pub async fn leave_nodes_alone(access: &Access, run: &RunId) -> anyhow::Result<()> {
    let machine = access.store.wait_for(&Machine::ALL.key(agent::Local::MACHINE)).await?;
    let agent = agent::Agent::new(access, run, &machine);
    for stops_all in [false, true] {
        for process in
            agent.processes().await?.iter().filter(|it| stops_all || it.kind == RoleKind::Controller)
        {
            agent.stop(&process.name).await?;
        }
    }
    for (node, _) in agent.statuses().await? {
        agent.stop_tracing(node).await?;
    }
    Ok(())
}

pub fn instructions(run: &RunId, result: &RunResult) -> String {
    let mut text = format!(
        "{}: the result is saved, and the cluster stays up until Ctrl-C.\n",
        result.run_verdict.headline()
    );
    let inits = Vec::from_iter(procfs::process::all_processes().into_iter().flatten().flatten().filter_map(
        |process| {
            let words = process.cmdline().ok()?;
            let [_, subcommand, of_run, name] = &words[..] else { return None };
            let is_init = subcommand == "node" && *of_run == format!("--run={run}");
            Some((NodeId::named(name.strip_prefix("--name=").filter(|_| is_init)?)?, process))
        },
    ));
    for node in (0..result.run.nodes).map(NodeId) {
        // A copy of init that has yet to load a store's program has the same arguments.
        let Some((_, init)) = inits.iter().filter(|(id, _)| *id == node).min_by_key(|(_, it)| it.pid) else {
            continue;
        };
        let credentials =
            if nix::unistd::geteuid().is_root() { "" } else { " --user --preserve-credentials" };
        writeln!(text, "\n{node}, at {}", sandbox::node_address(node)).ok();
        writeln!(
            text,
            "  nsenter --target {} --mount --uts --ipc --net --pid --root --wd{credentials} sh",
            init.pid
        )
        .ok();
        for process in descendants(init) {
            let name = process.stat().map(|stat| stat.comm).unwrap_or_default();
            writeln!(text, "  gdb -p {}  # {}", process.pid, one_line(&name)).ok();
        }
    }
    text
}

fn descendants(parent: &Process) -> Vec<Process> {
    let tasks = parent.tasks().into_iter().flatten().flatten();
    let children = tasks
        .flat_map(|task| task.children().unwrap_or_default())
        .flat_map(|pid| Process::new(pid.cast_signed()));
    children.flat_map(|child| descendants(&child).into_iter().chain([child]).rev()).collect()
}
