//! Gathers the evidence on whether the store served, and how quickly. The `verdict` crate judges that evidence.

pub mod activity;
pub mod control_key;
pub mod last_retries;
pub mod latency_probes;
pub mod limit_clock;
pub mod outstanding;
pub mod owed;
pub mod pause;
pub mod readiness;
pub mod recovery_probes;
pub mod shard_keys;
pub mod successes;
pub mod wait_log;
pub mod waits;
