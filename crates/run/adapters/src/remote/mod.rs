//! The built-in adapters, served by another process: the `faultline-adapters` program.
//!
//! A simulated run needs this, since only a guest has sockets on the simulated network. The protocol of
//! [adapter programs](crate::Program) would lose part of what a built-in adapter does: its shards' members, a connection for
//! each client, and the end of a call that is dropped. So this one carries the [`Adapter`](crate::Adapter) and
//! [`Client`](crate::Client) traits method by method, and the driver behaves as it does with the adapter in its own process.
//!
//! Both ends are of one build, so the protocol has no version. A guest's memory can be written by the store, so the asking
//! end trusts nothing that it reads. That end uses no thread, real clock or randomness.

mod link;
mod protocol;
mod proxy;
mod server;

pub use link::RemoteAdapters;
pub use server::serve;

/// The program that calls [`serve`]. It is installed beside `faultline`.
pub const PROGRAM: &str = "faultline-adapters";
