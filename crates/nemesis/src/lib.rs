//! The nemesis: it draws faults from the seed, injects them, and gathers the evidence that they took
//! effect.

mod account;
mod journal;
mod orders;

pub use account::{Calm, FaultReport};
pub use journal::{Ending, Episode, Incident, Injection, Journal, Nodes, Window};
pub use orders::{Begin, Finish, Progress, Settings};
