//! What runs as `faultline node`: a node's init, its disk's daemon, or the wrapper round an adapter.
//!
//! Init and the wrapper are separate processes with one working thread, which lets them fork, trace, and
//! change their mounts freely.

mod adapter;
mod alerts;
mod archive;
mod boot;
pub(crate) mod bpf;
mod cgroup;
mod clock;
mod command;
mod core_dump;
mod damage;
mod deviations;
mod disk;
mod exceptions;
pub(crate) mod exits;
mod ext4;
mod fuse;
mod host_signals;
mod image;
mod init;
mod inspector;
mod installed;
#[cfg(target_arch = "x86_64")]
mod interruption;
mod launch;
mod limits;
mod log;
mod mappings;
mod orphans;
mod outside_signals;
mod ownership;
mod pause;
mod processes;
mod root;
mod saved_disk;
mod saved_preparation;
pub(crate) mod seccomp;
mod shared_state;
#[cfg(target_arch = "x86_64")]
mod short_write;
mod shutdown_marker;
mod signals;
mod space;
mod stack_samples;
mod store;
mod supervised;
mod syncfs;
mod throttle;
mod tracee;
mod tracer;
mod traps;
mod unread_damage;
mod uptime;
mod volatile_state;
#[cfg(target_arch = "x86_64")]
mod woken;
mod workers;

use std::process::ExitCode;

pub use adapter::{WATCH_CHILDREN, confine, confine_within};
pub(crate) use adapter::{wait_for_either, watch};
pub(crate) use archive::unpack_plain_entries;
pub(crate) use cgroup::remove_abandoned_cgroups;
pub use disk::{lacks_at_most_mapped_pages, seems_intact};
pub use image::{check_volume, check_working_directory};
pub(crate) use launch::TESTER_FAILURE;
pub(crate) use launch::hand_over;
pub use launch::is_system_program;
pub(crate) use limits::with_descendants;
pub(crate) use log::note;
pub use outside_signals::check_signal_watch;
pub(crate) use root::Root;
pub use shutdown_marker::Incarnation;

/// The arguments of `faultline node`. They only label the process in `ps`; settings arrive over a socket.
#[derive(clap::Args)]
pub struct NodeArguments {
    /// The run that this node belongs to
    #[arg(long)]
    run: Option<String>,
    /// The node's name
    #[arg(long)]
    name: Option<String>,
    /// Serve this node's disk instead
    #[arg(long)]
    disk_of: Option<String>,
    /// Confine an adapter program instead
    #[arg(long)]
    adapter: bool,
    /// Print the stacks of a node's processes instead
    #[arg(long)]
    unwind: bool,
    /// In a simulated node, unpack this saved disk instead, around the rendered files that are named after it
    #[arg(long, num_args = 1.., allow_hyphen_values = true)]
    unpack_disk: Vec<String>,
}

/// The body of `faultline node`. Call it before any thread starts.
pub fn node_main(arguments: NodeArguments) -> ExitCode {
    let outcome = match arguments {
        NodeArguments { adapter: true, .. } => adapter::run(),
        NodeArguments { unwind: true, .. } => crate::evidence::unwind().map(|()| ExitCode::SUCCESS),
        NodeArguments { disk_of: Some(_), .. } => crate::daemon::run().map(|()| ExitCode::SUCCESS),
        NodeArguments { unpack_disk, .. } if !unpack_disk.is_empty() && is_shipped() => {
            saved_disk::unpack_and_exit(&unpack_disk).map(|never| match never {})
        }
        _ => init::run().map(|()| ExitCode::SUCCESS),
    };
    outcome.unwrap_or_else(|error| {
        log::note(format_args!("{error:#}"));
        ExitCode::from(launch::TESTER_FAILURE)
    })
}

/// Whether this program runs inside a node. Anywhere else, unpacking a disk would overwrite the machine's own files.
fn is_shipped() -> bool {
    std::env::current_exe().is_ok_and(|path| path.starts_with(crate::FILES))
}
