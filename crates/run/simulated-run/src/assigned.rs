//! The start of a supervisor on a fleet, whose plan and folder are a team's.
//!
//! It has its agent's privilege only until it has started the simulator, from what the agent gave it. It then has a role's user
//! and filter, no network, and no view of anything but its run's folder.

use std::fs::{self, File};
use std::io::{self, BufRead};

use ::agent::hunting::SupervisorAssignment;
use anyhow::{Context, Result};
use sim_cluster::Simulator;
use verdict::RunDir;

use crate::process::LOG;
use crate::simulator;

/// Call it before any thread starts.
pub(crate) fn start_simulator_and_isolate(run_dir: &RunDir) -> Result<Simulator> {
    let mut line = String::new();
    io::stdin().lock().read_line(&mut line)?;
    let SupervisorAssignment { host, shipped, unpacks_disks, isolation } =
        serde_json::from_str(&line).context("found no assignment on standard input")?;
    // If the machine runs out of memory, the kernel kills a supervisor, and not the agent that serves every team.
    fs::write("/proc/self/oom_score_adj", "1000")?;
    let simulator = simulator::start_confined(&host, shipped, unpacks_disks)?;
    isolation.enter(|| Ok(())).context("can't isolate the supervisor")?;
    rustix::stdio::dup2_stderr(File::options().append(true).open(run_dir.logs().join(LOG))?)?;
    Ok(simulator)
}
