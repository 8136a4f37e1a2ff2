//! The simulated engine's counterpart of a sandbox: store nodes, their faults and probes, and machines for clients.
//!
//! A [`Cluster`] lives on a paused, current-thread tokio runtime, and keeps that runtime's clock equal to virtual time. So the
//! tester's tasks sleep and time out as they do on the real engine. They take no virtual time, and the simulation stands
//! still while any of them can run. It does not wait for another thread, so no task may use one.
//!
//! Once the simulation has [failed](Cluster::failure), every call fails and none waits.

mod clients;
mod cluster;
mod machine_pool;
mod network;
mod node;
mod nodes;
mod pump;
mod world;

pub use clients::{Guest, Machine, Output, Process, Stdin};
pub use cluster::{Cluster, ClusterSpec};
pub use machine_pool::MachinePool;
pub use node::{NodeSpec, UNPACKER};
pub use nodes::supports;
pub use sim_supervisor::{
    Config, Counters, DiskSpec, Exit, Failure, Launcher, MAX_DESCRIPTORS, Mount, PROGRAM, Simulation,
    Simulator, TraceRecord, first_difference, pin_to_current_core,
};
