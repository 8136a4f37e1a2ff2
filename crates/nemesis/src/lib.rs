//! The nemesis: it draws faults from the seed, injects them, and gathers the evidence that they took
//! effect.
//!
//! A plan and its seed stand for a [`Schedule`] of scripts. The [`Nemesis`] runs one at a time against
//! a [`Cluster`], waits for the store to serve again, and goes on to the next. Each run of a script is
//! an [`Episode`] in the [`Journal`], from which the controller learns whether the run really tested
//! what it was meant to.

mod account;
mod cast;
mod cluster;
mod draw;
mod journal;
mod keeper;
mod means;
mod nemesis;
mod network;
mod orders;
mod schedule;
mod step;

pub use account::{Calm, FaultReport};
pub use cluster::Cluster;
pub use journal::{Ending, Episode, Incident, Injection, Journal, Nodes, Window};
pub use nemesis::Nemesis;
pub use orders::{Begin, Finish, Progress, Settings};
pub use schedule::{Schedule, Turn};
