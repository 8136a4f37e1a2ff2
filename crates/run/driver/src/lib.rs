//! A driver: one process that sends a share of the workload to the store, and records it.
//!
//! It runs on one thread. Most of what an operation costs it is spent in the kernel, so more load takes
//! more drivers and not more threads, and nothing here waits on a lock.
//!
//! Each model has a `Workload`. For a group model, each worker runs it in a [`session`]. For the others, each
//! phase of a run is a `Source` of jobs: the load, the final reads, a sweep of the queues. The `WorkerPool`
//! records each job's start and hands it to an idle worker, `Lanes` picks its node, and a `Worker` takes it
//! to its recorded outcome. The controller chooses the phase, by the requests that this crate exports; no
//! operation passes through the controller.

mod activity;
mod audit;
mod backlog;
mod client_pool;
mod control_key;
mod delays;
mod drain;
mod exhaustion;
mod final_reads;
mod generator;
mod home;
mod in_flight;
mod job;
mod keys;
mod lag;
mod lanes;
mod last_retries;
mod late_replies;
mod load;
mod load_shape;
mod mix;
mod outsiders;
mod outstanding;
mod overtime;
mod pace;
mod pause;
mod progress;
mod readiness;
mod replies;
mod requests;
mod rereads;
mod restores;
mod saturation;
mod saved_keys;
mod served;
mod service;
pub mod session;
mod settings;
mod settling;
mod shared_queues;
mod starts;
mod stragglers;
mod suspension;
mod taken;
mod unacknowledged;
mod wait_log;
mod wait_time;
mod waits;
mod wide_skew;
mod worker;
mod worker_pool;
mod workload;
mod workloads;
mod write_once;
mod written;

pub use activity::RecentActivity;
pub use adapters::extra_registers_timeout;
pub use drain::{Drained, Searched, redelivery_time};
pub use progress::{Counts, ErrorCount, Progress};
pub use requests::{
    Begin, Close, Disturbances, Drain, HangUp, HasUnanswered, Pacing, Poll, Prepare, Prepared, Publish,
    ReadFinally, Reconnect, RetiredQueues, RetryUnserved, RetryWrites, Search, Shares, Stop, Suspend,
    Undelivered, UntriedWrites,
};
pub use saved_keys::without_replaced_values;
pub use served::Served;
pub use service::{serve, serve_with};
pub use settings::Settings;
pub use workloads::{LOCK_GRANT, LockHolder, written_parts};
