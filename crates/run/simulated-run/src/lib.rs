//! Takes a plan to its verdict on the simulated engine.
//!
//! A simulated run is a local run with another agent. That agent answers the same requests from a simulation, and starts each
//! role as a task where the real one starts a process. So the controller, nemesis, drivers, recorders, checker and clock
//! are the ones that ship, and none of them is written twice.
//!
//! All of those share one thread of one process, the *supervisor*, whose clock is paused and whose random numbers follow
//! from the plan's seed. It takes nothing from outside but its [`Inputs`], so the same inputs give the same run. The user's
//! command starts it as a [`SupervisorProcess`], and only watches.

mod agent;
mod assigned;
mod cores;
mod difference;
mod experiment;
mod inputs;
mod inspection;
mod probes;
mod process;
mod roles;
mod simulator;
mod start_time;
mod supervisor;
mod system_files;
mod trace_log;

pub use difference::{Difference, find_operation, first_difference, first_difference_so_far};
pub use experiment::{Experiment, turns_taken};
pub use inputs::{Inputs, Pinned};
pub use inspection::{ask_for_inspection, files_of_guests, path_on_host, take_findings};
pub use probes::{FirstHits, Probes, ask_for_probes, take_first_hits};
pub use process::{HostingAgent, Parent, SUBCOMMAND, SupervisorProcess};
pub use simulator::installed_programs;
pub use supervisor::{SupervisorOptions, supervise};
pub use system_files::changed_system_files;

/// The part of a run's folder that a replay needs.
pub const FOLDER: &str = "simulation";
