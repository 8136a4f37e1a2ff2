//! What only queues need. Reading a queue changes it, so a loss shows only once the queue has been drained.

pub mod audit;
pub mod backlog;
pub mod drain;
pub mod shared_queues;
pub mod unacknowledged;
pub mod unsent_bytes;
