//! Everything that a run does to one machine, and the probes that show it was done.
//!
//! A [`Sandbox`] is the part of one run that is on one machine: a private network, store nodes, and
//! namespaces for clients. It follows two rules.
//!
//! **A fault is confirmed by its effect.** Every action answers with [`Evidence`] from a probe that looks
//! at what happened, by a different route than the one that made it happen.
//!
//! **Nothing needs cleaning up.** Namespaces, links, mounts, loop devices and disk images have no names on
//! the host. Descriptors hold them, so the kernel frees them when their owner dies, even by SIGKILL. The one
//! exception is a [persistent](NodeSpec::persistent) disk.
//!
//! Every call blocks.

#![allow(unsafe_code)]

mod address;
mod beneath;
mod busy_meter;
mod capabilities;
mod capacity;
mod channel;
mod code_probes;
mod daemon;
mod evidence;
mod exit_codes;
pub mod health;
mod host_interference;
mod image_modes;
mod inside;
mod isolation;
mod kernel_file;
mod launcher;
mod metering;
mod mirror;
mod name_lookup;
mod namespace;
mod network;
mod node;
mod sandbox;
mod seeded_entropy;
mod shared_folder;
mod spec;
mod vsock;
mod wait;
mod watchdog;

use std::sync::{Mutex, MutexGuard};

pub use beneath::{Beneath, remove_tree};
pub use capabilities::{
    Ability, Capabilities, capabilities, capabilities_for, check_socket_removal, check_traps,
};
pub use capacity::ClusterSize;
pub use code_probes::CodeProbes;
pub use disk_model::{Eviction, Persistence, Survival};
pub use exit_codes::ExitCodes;
pub use fault_protocol::*;
pub use image_modes::ImageModes;
pub use inside::{
    Incarnation, NodeArguments, check_signal_watch, check_volume, check_working_directory, confine,
    confine_within, is_system_program, lacks_at_most_mapped_pages, node_main, seems_intact,
};
pub use isolation::{Isolation, ROLE_USER, give_to_roles};
pub use launcher::{AdapterSpec, Confined, Launcher};
pub use metering::{MeteredAllocator, map_large_allocations, share_one_heap};
pub use mirror::Mirror;
pub use name_lookup::use_builtin_name_lookup;
pub use namespace::{enter_network, gain_privilege};
#[cfg(feature = "fuzzing")]
pub use network::relay_frames;
pub use network::{PathQuality, TunnelProbe};
pub use node::Interrupter;
pub use sandbox::Sandbox;
pub use seeded_entropy::seed_entropy;
pub use shared_folder::SharedFolder;
pub use spec::{Disk, FuseSpec, Host, Image, Limits, NodeSpec, Overlay, Peer, Program, SandboxSpec, User};
pub use vsock::deny_unconfined_vsock;
pub use watchdog::{FatalError, Watchdog, WatchdogErrors};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic has left this sandbox half changed")
}
