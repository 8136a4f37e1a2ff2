//! Keeps a run's record on several machines, and proves where it ends.
//!
//! - A [`Writer`], in each driver, holds a request back until its start is on a quorum of disks.
//! - A recorder ([`serve`]) syncs frames to its disk, and hands them out again.
//! - The [`StreamManager`], in the controller, closes dead drivers' streams, restores lost copies and seals.
//! - A [`Collector`], in each of a fleet's controllers, copies the record to its machine.
//! - A [`Tail`], in each checker, follows all streams as far as they are acknowledged.
//! - A [`RecordedLog`], in the drivers, the nemesis and the controller, writes and reads streams of events.
//!
//! The record needs no consensus: a stream has one writer, which never restarts, so a frame never has two
//! versions. The only open question is where a dead driver's stream ends, and fencing decides that. A
//! recorder never restarts either. Its replacement has another name and an empty folder, so a disk that comes
//! back stale or empty never counts towards a quorum.
//!
//! All these parts reach the outside only through two small traits, `World` and `Disk`, so the code
//! that runs under deterministic simulation is the code that ships. `crates/run/recorder/README.md` has the protocol.

mod catalog;
mod collector;
mod events;
mod listing;
mod message;
mod policy;
mod reader;
mod server;
#[cfg(test)]
mod simulation;
mod stream_manager;
mod tail;
mod world;
mod writer;

pub use collector::{ChunkId, ChunkStore, Collector};
pub use events::RecordedLog;
pub use policy::Policy;
pub use server::{Settings, serve, serve_in_simulation};
pub use stream_manager::{Health, StreamManager};
pub use tail::{Batch, Fetcher, Place, Tail, Urgency};
pub use writer::{OverdueHandle, Stopped, Waits, WorkerHandle, Writer};

/// Tells a new stream's frames from those of any other run. A simulation must write the same bytes each time.
fn salt(context: &coordination::RoleContext) -> u32 {
    if context.clock.is_simulated() { 1 } else { rand::random() }
}

/// Locks a mutex, and panics if it is poisoned: after a panic under a lock the record's state can't be
/// trusted.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("an earlier panic left the record's state in doubt")
}
