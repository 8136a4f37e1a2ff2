//! Health checks that show whether a machine was fit to host a store.
//!
//! A store that crashes on a full disk, or loses a write that its host dropped, is not at fault. So each
//! machine is watched for the whole of a run, and what goes wrong with it is kept in a `ProblemLog`.
//!
//! | Source | Watched by |
//! | --- | --- |
//! | Free space, I/O errors and stalls of the host's file systems | [`Monitor`] |
//! | Out-of-memory kills and available memory | [`Monitor`] |
//! | The CPU time that the host and other processes take | [`CpuMeter`] |
//! | A node's own disk, its backing file and its log | The node's init |
//! | The run's private network | Heartbeats between its endpoints, and beacons between its machines |
//!
//! Nothing here decides a verdict. It records what was wrong, and when.

mod counters;
mod cpu;
mod cpu_time;
mod disk;
mod image;
mod memory;
mod monitor;
mod problem;
mod refusals;

pub(crate) use counters::Counters;
pub use cpu::{CpuMeter, CpuReport, StarvedSample};
pub(crate) use disk::count_failed_syncs;
pub(crate) use image::{ImageHealth, image_shortage, low_space};
pub(crate) use memory::Memory;
pub use monitor::Monitor;
pub(crate) use problem::ProblemLog;
pub use problem::Report;
pub(crate) use refusals::Refusals;
pub use results::health::{Cause, Problem};
