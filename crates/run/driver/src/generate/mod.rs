//! Chooses the operations of the load for registers, lists and queues. A group model's are in [`crate::workloads`].
//!
//! [`load`] is the entry: it merges the [`generator`]'s draws with retries, rereads and the audit queues.

pub mod generator;
pub mod home_keys;
pub mod keys;
pub mod load;
pub mod load_shape;
pub mod mix;
pub mod non_replicas;
pub mod restores;
pub mod write_history;
pub mod write_once;
