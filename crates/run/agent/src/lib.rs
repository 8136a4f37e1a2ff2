//! The agent, which hosts a run's nodes and roles on one machine, and its client.
//!
//! An agent is the only part of the tester that outlives a run, and the only one with privileges on its host.
//! So it offers a short list of typed requests, serves one run or hunt at a time, and serves only the team that has
//! its machine. If it restarts or loses its lease, the roles that it hosted die and are replaced. A
//! store's node has no replacement, so it survives a lost lease, and its disk survives an agent restart.

pub mod archive;
mod client;
pub mod hunting;
mod layout;
mod local;
mod log_span;
mod path;
mod request;
mod reservation;
mod server;
mod shipping;
mod transfer;

/// What another engine's agent needs to answer a run's requests as this one does.
pub mod serving {
    pub use crate::log_span::LogIndexer;
    pub use crate::request::{
        Act, Admit, AwaitFiring, CheckHealth, Connect, Cost, DateLogs, Describe, DescribeFor,
        DescribeSimulation, ForRun, Install, KeepEvidence, ListFiles, MeasureDisk, Probe, ProbeNetwork,
        Processes, SaveDisk, SaveFinalDisk, SavedExits, SetNetwork, Start, StatusOf, Statuses, Stop,
        SurvivingStateOf, TakeTrace, TakeTurn,
    };
    pub use crate::server::disks::{Extent, save_archive};
    pub use crate::server::fence::Fences;
    pub use crate::server::folder::{Space, list as list_files};
    pub use crate::server::hosted_run::saved_keys::copy as copy_saved_keys;
}

pub use client::Agent;
pub use hunting::{Borrower, HunterAssignment, StartHunter};
pub use layout::{
    CommittedExits, LOST_NODES, Layout, Place, RESTORE_ACKS, RESTORE_NOTICE, RESTORE_READS, RESTORES,
    SEGMENT, TOPOLOGY,
};
pub use local::Local;
pub use path::RelativePath;
pub use request::{
    Bundle, Description, DiskUse, FileInfo, Launch, NewNode, NodeImage, Process, RoleId, SurvivingState,
    Usage, WORK, configuration,
};
pub use reservation::{Reservation, Survey};
pub use server::{
    ArchiveStore, Config, Folders, HealthLimits, Retention, may_hold_a_finding, serve,
    set_earlier_files_aside, set_false_start_aside, termination,
};
pub use shipping::Shipment;
