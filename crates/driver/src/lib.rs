//! A driver: one process that puts a share of the workload to the store, and records it.
#![allow(dead_code)]
mod rpc;
mod settings;
pub use rpc::*;
use serde::{Deserialize, Serialize};
pub use settings::Settings;
pub async fn serve(_: fleet::Seat) -> anyhow::Result<()> {
    anyhow::bail!("the driver awaits the recorder")
}
/// Totals since the driver started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub counts: Counts,
    /// The most frequent first.
    pub errors: Vec<ErrorCount>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// What the plan's rate called for, whether or not a worker and a node were free to take it.
    pub offered: u64,
    /// With the final reads and the drain.
    pub issued: u64,
    pub ok: u64,
    pub failed: u64,
    pub unknown: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorCount {
    /// Begins with the outcome that it led to: `unknown: timed out`.
    pub text: String,
    pub count: u64,
}

/// Whether the queues were shown to be empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Drained {
    Yes,
    No { why: String },
}
