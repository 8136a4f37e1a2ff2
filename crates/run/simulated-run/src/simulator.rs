//! Starts the simulator in the sandbox that a node has.
//!
//! Interception is no boundary: a guest can take over the simulator's process. So that process has no privilege, no network,
//! no key and no descriptor of the record, and sees only the system's folders and the shipped files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use procfs::process::Process;
use sandbox::Host;
use sim_cluster::{Launcher, Simulator};

use crate::Pinned;

/// The programs that a simulated run needs beside `faultline`, by name.
pub fn installed_programs() -> Result<BTreeMap<String, PathBuf>> {
    let own = std::env::current_exe()?;
    let find = |name: &str| {
        let path = own.with_file_name(name);
        ensure!(path.is_file(), "the simulated engine needs {}; install it beside faultline", path.display());
        Ok((name.to_owned(), path))
    };
    [sim_cluster::PROGRAM, adapters::remote::PROGRAM].into_iter().map(find).collect()
}

/// Starts the simulator of a run that has its files `pinned` in `run_folder`.
pub(crate) fn start_for(pinned: &Pinned, run_folder: &Path) -> Result<Simulator> {
    let host = Host { init: std::env::current_exe()?, hidden: vec![run_folder.to_owned()] };
    start_confined(&host, pinned.files()?, pinned.inputs.plan.store.start_from.is_some())
}

/// Also takes the network from the calling thread, since the simulator gets that of the thread that starts it.
pub(crate) fn start_confined(
    host: &Host,
    mut shipped: BTreeMap<String, PathBuf>,
    unpacks_disks: bool,
) -> Result<Simulator> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot make an empty network namespace")?;
    shipped.extend(installed_programs()?);
    shipped.extend(unpacks_disks.then(|| (sim_cluster::UNPACKER.into(), host.init.clone())));
    let program =
        sandbox::Program { command: vec![sim_cluster::PROGRAM.into()], shipped, ..Default::default() };
    Ok(Simulator::start(Launcher::of_command(sandbox::confine(host, &program)?))?)
}

/// The CPU time of all that this process has started, alive or not.
pub(crate) fn cpu_of_descendants() -> Duration {
    fn ticks_below(process: &Process) -> u64 {
        let reaped = process.stat().map_or(0, |stat| (stat.cutime + stat.cstime).unsigned_abs());
        let tasks = process.tasks().into_iter().flatten().flatten();
        let children = tasks.flat_map(|task| task.children().unwrap_or_default());
        let of_child =
            |child: Process| child.stat().map_or(0, |it| it.utime + it.stime) + ticks_below(&child);
        reaped + children.flat_map(|pid| Process::new(pid.cast_signed())).map(of_child).sum::<u64>()
    }
    let ticks = Process::myself().map_or(0, |process| ticks_below(&process));
    Duration::from_millis(ticks * 1000 / procfs::ticks_per_second())
}
