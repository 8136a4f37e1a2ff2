//! The plan of a run: the store, the load, the faults and the tester's own settings.
//!
//! A plan is the one thing that every user writes, and a long run is a costly place to find a typo. So every
//! field is typed, unknown ones are refused, and every error that can be found before the run starts is
//! reported at its line. A [`Plan`] value has passed those checks and has its variables substituted. It is
//! sent between the roles of a run as JSON.

mod absent_commands;
mod action;
mod adapter;
mod check;
mod command;
mod concise;
mod cue;
mod disk;
mod engine;
mod extra_registers;
mod fault;
mod fault_rules;
mod faults;
mod file;
mod filling;
mod group;
mod group_rules;
mod kind;
mod kinds;
pub mod metering;
mod network;
mod network_rules;
mod objectives;
mod plan_error;
mod render;
mod retention;
mod rules;
mod saved_disks;
mod schema;
mod script;
mod shaping;
mod shipped;
mod store;
mod template;
mod tester;
mod units;
mod variants;
mod vars;
mod victims;
mod workload;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use action::{ADD_MEMBER, ActionCommands, ActionKind, BACKUP, REMOVE_MEMBER, RESTORE};
pub use adapter::{Adapter, EtcdReads, KafkaAcks, NatsReads, PostgresIsolation, ZookeeperReads};
pub use bytesize::ByteSize;
pub use check::Check;
pub use command::CommandTemplate;
pub use cue::{Anchor, Cue, Event, Occurrence, Party};
pub use disk::Persistence;
pub use engine::Engine;
pub use fault::{Connections, CrashEffect, Cut, DiskOperation, EventSide, Fault, HoldScope, Names};
pub use fault_rules::SLEW_PERCENTS;
pub use faults::{Faults, Part, Prior, Shape, Strategy, Target, Tuning};
pub use file::Overrides;
pub use group::{Group, MAX_BUILD_IMAGES, NodeGroup};
pub use kind::{FaultKind, Requirement, Resource};
pub use kinds::Kinds;
pub use network::{Bandwidth, Link, LinkQuality, Network, NodeSet, Region};
pub use objectives::Objectives;
pub use plan_error::PlanError;
pub use render::{Launch, Renderer, Topology};
pub use saved_disks::{AllowedValues, SavedDamage, SavedKeys, Unsettled, disk_archive};
pub use script::{Role, Script, Step, Waits};
pub use shaping::Shaping;
pub use store::{ExpectedExit, ImagePin, Limits, Ready, Serves, Store, Tolerance};
pub use template::Template;
pub use tester::{ClockError, HomeKeys, KnownFailure, RoleCounts, Tester};
pub use units::{Between, Offset, ValueSize};
pub use variants::Variant;
pub use vars::{Var, Vars};
pub use victims::Shard;
pub use workload::{Distribution, Mix, Workload};

/// Everything that decides a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The run's name in reports. By default, the file's name.
    #[serde(default)]
    pub name: String,
    /// The name that `--build` gave the store's build. No plan's file has it, since a file outlives a build.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(skip)]
    pub build: Option<String>,
    /// The earlier build of `run --against`, as JSON. It goes into the run's facts with the known failures that it added, so
    /// that whoever fetches the run can compare them. No plan's file has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(skip)]
    pub against: Option<String>,
    /// Seeds the faults, the workload and the variables. By default, new for each run.
    #[serde(default)]
    pub seed: u64,
    /// In simulation, seeds the switches of threads, the latencies and the store's random bytes in place of `seed`. The runs
    /// of one seed's variations have the same load and draw the same faults. `shrink` writes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub variation: Option<u64>,
    /// What runs the nodes: `real` or `simulated`.
    // Simulated, a run skips idle time and replays exactly. Real by default, since a simulation can't show overload or the
    // kernel's own behaviour. Simulate to hunt, shrink and debug. See journal/simulated-runs.md.
    #[serde(default, skip_serializing_if = "Engine::is_real")]
    pub engine: Engine,
    /// Variables, which the plan uses as `{{ name }}`.
    #[serde(default)]
    #[schemars(with = "std::collections::BTreeMap<String, vars::Declaration>")]
    pub vars: Vars,
    /// The variables whose values have been written into this plan's fields, so that they can no longer change. Runs
    /// write these into the plans that they save.
    #[serde(default, skip_serializing_if = "Vars::is_empty")]
    #[schemars(extend("readOnly" = true))]
    pub substituted: Vars,
    pub store: Store,
    #[serde(default, skip_serializing_if = "Network::is_empty")]
    pub network: Network,
    #[serde(default)]
    pub workload: Workload,
    #[serde(default)]
    pub faults: Faults,
    #[serde(default)]
    pub tester: Tester,
    /// Failures that results mark as known, and that `--allow-known` tolerates.
    // A listed failure is marked as known, and a hunt's runs go on past it; no gain was measured. Empty by default,
    // since two bugs can share a signature, and a violated run reads its record again to look for others. List a
    // failure once it is filed. See journal/bugs/L-3-new-anomaly-on-a-known-key.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub known_failures: Vec<KnownFailure>,
}
