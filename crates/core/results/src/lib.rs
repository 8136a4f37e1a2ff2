//! What the processes of a run report: the fault journal, store failures, host problems and progress.
//!
//! These types are defined here, and not beside the code that produces them, so that the verdict and the report
//! can read a run's directory without being built from the agent, the sandbox or a store's client.

pub mod account;
mod deviation;
pub mod event_log;
pub mod events;
mod evidence;
mod exit;
pub mod experiments;
mod failure_rate;
mod harm;
pub mod health;
pub mod incidents;
pub mod journal;
mod node_files;
pub mod obligations;
mod payload;
mod problem;
mod progress;
pub mod spans;
pub mod starvation;
mod store_failure;
pub mod timeline;
pub mod transitions;

pub use deviation::DeviationKind;
pub use evidence::{Circumstance, Evidence};
pub use exit::{Exit, ExitStatus, IoError, OutsideSignal, StoreProcess};
pub use failure_rate::FailureRate;
pub use harm::Harm;
pub use node_files::{
    EXIT_LOG_LINE, FINAL_DISKS, LOG_GAP_LINE, LogSpan, SAVED_DISKS, exit_id, log_index, open_log, saved_disk,
    saved_stacks,
};
pub use payload::{DamagedValue, Payloads, payload_digest};
pub use problem::Problem;
pub use progress::{Counts, DriverProgress, ErrorCount, Phase, Status, SuspectGroup, Usage, Waits};
pub use store_failure::{StoreFailure, StoreFailureKind};
