//! What a node decides and reports, whether it is in a sandbox or in a simulation.
//!
//! A fault must mean the same on both engines, and an exit must be attributed in the same way. So those decisions are here, and
//! each engine supplies only what it has seen. Nothing here reads a clock or touches a process: the caller gives the time, and
//! files and processes are behind traits.

pub mod archive;
mod boot;
pub mod canary;
pub mod clocks;
pub mod command;
pub mod damage;
pub mod drift;
pub mod duty_cycle;
pub mod exits;
pub mod hold;
pub mod io_errors;
pub mod links;
pub mod log;
mod log_controls;
mod observation;
pub mod orphans;
pub mod paths;
pub mod preparation;
pub mod processes;
pub mod resets;
pub mod saved_disk;
pub mod survey;
pub mod triggers;

pub use boot::boot_id;
pub use observation::Observation;
