//! A driver: one process that sends a share of the workload to the store, and records it.
//!
//! It runs on one thread. Most of what an operation costs it is spent in the kernel, so more load takes
//! more drivers and not more threads, and nothing here waits on a lock.
//!
//! The controller chooses the phase, by the requests that this crate exports; no operation passes through the controller.
//!
//! | Module | Job |
//! | --- | --- |
//! | `service` | Sets the driver up, and answers the controller's `requests` |
//! | `workloads` | What each model does in each phase, as a `workload` |
//! | `generate` | Chooses the load's operations on registers, lists and queues |
//! | `engine` | Takes each call to the record, to a node, and back |
//! | `reads` | Reads that look for a loss: after a fault, and at the end |
//! | `queues` | Audit queues and the drain |
//! | `availability` | Evidence on whether the store served, and how quickly |
//! | `health` | The driver's own trouble, which must not be charged to the store |
//! | `host` | All that the driver asks of its machine, so that a simulation can stand in for that |

mod availability;
mod backlog;
mod bounded;
mod engine;
mod generate;
mod health;
mod host;
mod progress;
mod queues;
mod reads;
mod requests;
mod reseeding;
mod service;
mod settings;
mod workload;
mod workloads;

pub use adapters::extra_registers_timeout;
pub use availability::activity::RecentActivity;
pub use availability::successes::RecentSuccesses;
pub use engine::final_timeouts::shortest_final_timeout;
pub use engine::session;
pub use host::{Host, Segments, ThisProcess};
pub use progress::{Counts, ErrorCount, Progress};
pub use queues::audit::REST as QUEUE_REST;
pub use queues::drain::{Drained, Searched, redelivery_time};
pub use reads::saved_keys::without_replaced_values;
pub use requests::{
    Begin, Burst, Close, Disturbances, Drain, HangUp, HasUnanswered, Owed, Pacing, Poll, Prepare, Prepared,
    Publish, ReadFinally, ReadSettled, Reconnect, RetiredQueues, RetryUnserved, RetryWrites, Search, Shares,
    Starved, Stop, Suspend, Undelivered, Unrecovered, UntriedWrites, final_reads_timeout,
};
pub use reseeding::reseed_load;
pub use service::{serve, serve_on, serve_with};
pub use settings::Settings;
pub use workloads::{LOCK_GRANT, LockHolder, written_parts};
