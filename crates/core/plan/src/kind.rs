//! The kinds of fault, and the one table of what the rest of the tester must know about each.
//!
//! How a kind is drawn, injected, probed and healed is in its own module of the nemesis.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// What a fault takes control of. Two faults can't control the same resource of one node at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// Which packets are dropped outright or held. Any number of cuts and holds can be in force together.
    Links,
    /// Loss and delay.
    LinkQuality,
    /// Whether the store runs.
    Process,
    /// Whether the store runs, and the data that it had synced.
    SyncedData,
    WallClock,
    MonotonicClock,
    Connections,
    Cpu,
    /// A trigger in the node, of which any number can be armed at once.
    Trigger,
    DiskLatency,
    DiskErrors,
    DiskSpace,
    /// Whatever an operator action does, which depends on the action.
    Operator,
}

/// What a machine must be able to do, beyond running nodes, to inject a kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement {
    Nothing,
    Firewall,
    Relay,
    ClockShim,
    SocketAbort,
    /// Either of the disks that can lose unsynced writes.
    VolatileDisk,
    FuseDisk,
}

macro_rules! kinds {
    ($($kind:ident = $name:literal, $resource:ident, $requirement:ident;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
        pub enum FaultKind {
            $(#[serde(rename = $name)] $kind,)*
        }

        impl FaultKind {
            /// The kinds that `"all"` stands for, which both engines have. That is all but the last.
            pub const ALL: &[FaultKind] = [$(FaultKind::$kind),*].split_last().unwrap().1;

            pub fn name(self) -> &'static str {
                match self { $(FaultKind::$kind => $name,)* }
            }

            pub fn resource(self) -> Resource {
                match self { $(FaultKind::$kind => Resource::$resource,)* }
            }

            pub fn requirement(self) -> Requirement {
                match self { $(FaultKind::$kind => Requirement::$requirement,)* }
            }
        }
    };
}

kinds! {
    Partition = "partition", Links, Firewall;
    Kill = "kill", Process, Nothing;
    Pause = "pause", Process, Nothing;
    ClockJump = "clock-jump", WallClock, ClockShim;
    PowerLoss = "power-loss", Process, VolatileDisk;
    ClockStrobe = "clock-strobe", WallClock, ClockShim;
    ClientCut = "client-cut", Links, Firewall;
    PacketLoss = "packet-loss", LinkQuality, Firewall;
    Delay = "delay", LinkQuality, Relay;
    Wipe = "wipe", SyncedData, Nothing;
    BitFlip = "bit-flip", SyncedData, Nothing;
    Truncate = "truncate", SyncedData, Nothing;
    CrashPoint = "crash-point", Trigger, FuseDisk;
    SlowDisk = "slow-disk", DiskLatency, FuseDisk;
    DiskError = "disk-error", DiskErrors, FuseDisk;
    DiskFull = "disk-full", DiskSpace, FuseDisk;
    Action = "action", Operator, Nothing;
    ConnectionReset = "connection-reset", Connections, SocketAbort;
    ClockRate = "clock-rate", MonotonicClock, ClockShim;
    LinkHold = "link-hold", Links, Relay;
    HalfOpen = "half-open", Connections, SocketAbort;
    CpuStarvation = "cpu-starvation", Cpu, Nothing;
    LostWrite = "lost-write", SyncedData, FuseDisk;
    ThreadStall = "thread-stall", Cpu, Nothing;
}

impl FaultKind {
    /// The kinds whose effects this one combines. A plan that rules out one of them rules this one out too.
    pub fn implies(self) -> &'static [FaultKind] {
        use FaultKind::*;
        match self {
            LinkHold => &[Partition, Delay],
            HalfOpen => &[Partition, Delay, ConnectionReset],
            CpuStarvation | ThreadStall => &[Pause],
            _ => &[],
        }
    }

    /// Whether this kind destroys what was synced, and so must stay within the store's tolerance.
    pub fn damages_disk(self) -> bool {
        self.resource() == Resource::SyncedData
    }

    /// Whether this kind's victims are dead or frozen throughout its window.
    pub fn stops_node(self) -> bool {
        matches!(self.resource(), Resource::Process | Resource::SyncedData)
    }

    /// Whether a plan with this kind says that its store keeps its data through a kill.
    pub fn kills(self) -> bool {
        matches!(self, FaultKind::Kill | FaultKind::PowerLoss | FaultKind::CrashPoint)
    }

    /// Whether the store gets errors from its disk, after which it may rightly stop.
    pub fn fails_disk_requests(self) -> bool {
        matches!(self.resource(), Resource::DiskErrors | Resource::DiskSpace)
    }

    pub fn moves_clock(self) -> bool {
        self.resource() == Resource::WallClock
    }

    /// Whether this kind's victim may be chosen while the script runs. The journal would name that node late,
    /// so a successor must be able to heal the fault without knowing it.
    pub fn can_follow_the_leader(self) -> bool {
        use FaultKind::{ClientCut, CrashPoint, Kill, LinkHold, Partition, Pause, PowerLoss};
        matches!(self, Partition | LinkHold | ClientCut | Kill | Pause | PowerLoss | CrashPoint)
    }

    pub fn needs_fuse(self) -> bool {
        self.requirement() == Requirement::FuseDisk
    }

    /// Whether this kind acts on packets, and needs no process to be running.
    pub fn is_network(self) -> bool {
        matches!(self.resource(), Resource::Links | Resource::LinkQuality)
    }

    /// Whether the two kinds can't both be in force and be confirmed on the same node or, if they act on
    /// packets, at all.
    pub fn conflicts_with(self, other: FaultKind) -> bool {
        use Resource::*;
        match (self.resource(), other.resource()) {
            (Links, Links) | (Trigger, Trigger) => false,
            // Each jump of a strobe needs the store to run, which could leave no stop for a probe to see.
            (Cpu, WallClock) | (WallClock, Cpu) => [self, other].contains(&FaultKind::ClockStrobe),
            // Damage is done through the disk, which must work meanwhile.
            (SyncedData, DiskLatency | DiskErrors | DiskSpace)
            | (DiskLatency | DiskErrors | DiskSpace, SyncedData) => true,
            // A node that is frozen or dead can still lose power.
            (Process, Process) => (self == FaultKind::PowerLoss) == (other == FaultKind::PowerLoss),
            (Process | SyncedData, Process | SyncedData) => true,
            (ours, theirs) => ours == theirs,
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
