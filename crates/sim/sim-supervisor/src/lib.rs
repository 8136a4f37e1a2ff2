//! Runs a simulation from the tester's side.
//!
//! A [`Simulation`] stands still except within [`run_until`](Simulation::run_until). `sim-cluster` drives it from a paused
//! tokio clock. The same commands and inputs at the same times give the same [`trace`](Simulation::trace), wherever else it stops.
//!
//! Guests can take over the simulator, so nothing that it says is trusted. It is another program, which shares no memory
//! with this one. Each of its messages has a limit on its size and on its time, and is checked before it is used.

mod commands;
mod debugging;
mod difference;
mod simulation;
mod simulator;

pub use debugging::Debugger;
pub use difference::{Difference, first_difference};
pub use sim_protocol::{
    ClockReading, Config, Counters, Damage, DiskSpec, Event, Exit, Failure, FileEntry, FileKind, GuestId,
    GuestSpec, HeldPackets, MAX_DESCRIPTORS, Mount, NodeIndex, NodeSpec, NodeState, ProcessEntry, Role,
    SURVEY_BYTES, Stream, Timed, TraceRecord, Transit, WorkLimit,
};
pub use simulation::{Error, MAX_OVERSHOOT, Simulation};
pub use simulator::{Launcher, PROGRAM, Simulator, pin_to_current_core};
