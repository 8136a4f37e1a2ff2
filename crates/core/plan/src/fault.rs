//! One fault: what is done, and to which nodes.
//!
//! A plan can't know which node will lead, so a [`Fault`] is generic in how it names its victims: by
//! [`Names`] in a script, and by the nodes that those were bound to once it runs.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::units::written_as_text;
use crate::{FaultKind, Offset};

pub(crate) const LONGEST_STALL: Duration = Duration::from_secs(60);

/// A fault that is injected, holds for a while, and is healed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Fault<Nodes> {
    /// Packets between nodes are silently dropped. Clients still reach every node.
    Partition(Vec<Cut<Nodes>>),
    /// Every process is killed, and the node is started again by the heal.
    Kill(Nodes),
    /// Every process is frozen.
    Pause(Nodes),
    /// The wall clock is moved, and moved back by the heal.
    ClockJump { nodes: Nodes, by: Offset },
    /// A kill that also drops whatever was not synced to the disk.
    PowerLoss(Nodes),
    /// The wall clock flips between right and wrong, once each `period`.
    ClockStrobe {
        nodes: Nodes,
        by: Offset,
        #[serde(with = "humantime_serde")]
        #[schemars(with = "String")]
        period: Duration,
    },
    /// Clients can't reach these nodes, which still reach their peers.
    ClientCut(Nodes),
    /// A share of the packets between these nodes and their peers is dropped.
    PacketLoss { nodes: Nodes, percent: u8 },
    /// Packets between these nodes and their peers arrive late.
    Delay {
        nodes: Nodes,
        #[serde(with = "humantime_serde")]
        #[schemars(with = "String")]
        by: Duration,
    },
    /// A kill, after which the disk is emptied.
    Wipe(Nodes),
    /// A kill, after which bits are flipped in one of the node's files: one that matches a pattern of `files`, as in
    /// `wal/*.log`. Where none does, a script that is `optional` takes any.
    BitFlip {
        nodes: Nodes,
        bits: u32,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        files: Vec<String>,
    },
    /// A kill, after which one of the node's files loses its end. `files` is as for `bit-flip`.
    Truncate {
        nodes: Nodes,
        bytes: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        files: Vec<String>,
    },
    /// Each node crashes at its `nth` event that matches a pattern of `at` and none of `except`, and is started again by
    /// the heal. An event is a file operation, as in `fsync wal/*.log`, or a line of the log, as in `log: *leader*`.
    CrashPoint {
        nodes: Nodes,
        at: Vec<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        except: Vec<String>,
        #[serde(default = "first")]
        nth: u32,
        #[serde(default)]
        when: EventSide,
        #[serde(default)]
        effect: CrashEffect,
    },
    /// Each sync takes this much longer, or until the heal.
    SlowDisk {
        nodes: Nodes,
        #[serde(with = "humantime_serde")]
        #[schemars(with = "String")]
        by: Duration,
    },
    /// Requests to the disk fail with `EIO`: the next `count`, or else all. With `at`, only those that match a pattern.
    DiskError {
        nodes: Nodes,
        operation: DiskOperation,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        count: Option<u32>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        at: Vec<String>,
    },
    /// The disk has only `free` bytes more room.
    DiskFull {
        nodes: Nodes,
        #[serde(default, serialize_with = "crate::units::exact_size")]
        #[schemars(with = "crate::schema::Size")]
        free: ByteSize,
    },
    /// One of the store's operator actions is carried out for each node in turn.
    Action { name: String, nodes: Nodes },
    /// The node's TCP connections are reset, at once and then `every` so often.
    ConnectionReset {
        nodes: Nodes,
        #[serde(default)]
        of: Connections,
        #[serde(default = "default_reset_interval", with = "humantime_serde")]
        #[schemars(with = "String")]
        every: Duration,
    },
    /// The monotonic clock runs this much fast, or slow if it is negative.
    ClockRate { nodes: Nodes, percent: i32 },
    /// What `from` sends to `to`, and the reverse unless it is `one_way`, is kept back and delivered at the heal.
    LinkHold {
        from: Nodes,
        to: Nodes,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        one_way: bool,
        #[serde(default)]
        of: HoldScope,
    },
    /// These nodes lose their TCP connections with the other nodes, which learn of that only at the heal.
    HalfOpen(Nodes),
    /// The store runs for only this `percent` of the time, and is stopped for up to 200 ms at once.
    CpuStarvation { nodes: Nodes, percent: u8 },
    /// A kill, after which one of the node's last synced writes is undone. A `misdirected` one lands elsewhere in its file.
    LostWrite {
        nodes: Nodes,
        #[serde(default)]
        misdirected: bool,
    },
    /// Single threads stand still at locks and at calls, each for up to this long, while the others run. Only in a simulation.
    ThreadStall {
        nodes: Nodes,
        #[serde(with = "humantime_serde")]
        #[schemars(with = "String")]
        by: Duration,
    },
}

fn first() -> u32 {
    1
}

/// Whether a crash comes before its file operation or after it. The store has not had the result either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum EventSide {
    #[default]
    Before,
    After,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum CrashEffect {
    #[default]
    Kill,
    PowerLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DiskOperation {
    Read,
    Write,
    Sync,
}

/// A node's connections, by what is at their other end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Connections {
    Peers,
    Clients,
    #[default]
    All,
}

/// Which of the packets from one node to another are held.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum HoldScope {
    #[default]
    Link,
    /// Those of the TCP connections that are open at the injection. New connections overtake them.
    OpenConnections,
    /// Those of the first TCP connection to carry data.
    OneConnection,
}

fn default_reset_interval() -> Duration {
    Duration::from_millis(100)
}

/// Drops what the nodes of `from` send to those of `to`, and the reverse unless it is `one_way`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Cut<Nodes> {
    pub from: Nodes,
    pub to: Nodes,
    // On, `to` still reaches `from`. The script that found etcd's stale read on 5 seeds of 5 has such cuts, but their
    // own gain was not measured. Off because a plain partition cuts both ways. Turn it on for a bug that needs messages
    // to arrive in one direction only. See journal/real-stores.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub one_way: bool,
}

/// Nodes as a script names them, with spaces between: by name (`n2`), by a role of the script, as `all`,
/// or as `rest`, which is every node that the fault does not otherwise name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Names(pub Vec<String>);

written_as_text!(Names, "Names");

impl<Nodes> Fault<Nodes> {
    pub fn cuts_power(&self) -> bool {
        matches!(self, Fault::PowerLoss(_) | Fault::CrashPoint { effect: CrashEffect::PowerLoss, .. })
    }

    pub fn kind(&self) -> FaultKind {
        match self {
            Fault::Partition(_) => FaultKind::Partition,
            Fault::Kill(_) => FaultKind::Kill,
            Fault::Pause(_) => FaultKind::Pause,
            Fault::ClockJump { .. } => FaultKind::ClockJump,
            Fault::PowerLoss(_) => FaultKind::PowerLoss,
            Fault::ClockStrobe { .. } => FaultKind::ClockStrobe,
            Fault::ClientCut(_) => FaultKind::ClientCut,
            Fault::PacketLoss { .. } => FaultKind::PacketLoss,
            Fault::Delay { .. } => FaultKind::Delay,
            Fault::Wipe(_) => FaultKind::Wipe,
            Fault::BitFlip { .. } => FaultKind::BitFlip,
            Fault::Truncate { .. } => FaultKind::Truncate,
            Fault::CrashPoint { .. } => FaultKind::CrashPoint,
            Fault::SlowDisk { .. } => FaultKind::SlowDisk,
            Fault::DiskError { .. } => FaultKind::DiskError,
            Fault::DiskFull { .. } => FaultKind::DiskFull,
            Fault::Action { .. } => FaultKind::Action,
            Fault::ConnectionReset { .. } => FaultKind::ConnectionReset,
            Fault::ClockRate { .. } => FaultKind::ClockRate,
            Fault::LinkHold { .. } => FaultKind::LinkHold,
            Fault::HalfOpen(_) => FaultKind::HalfOpen,
            Fault::CpuStarvation { .. } => FaultKind::CpuStarvation,
            Fault::LostWrite { .. } => FaultKind::LostWrite,
            Fault::ThreadStall { .. } => FaultKind::ThreadStall,
        }
    }

    /// The fault's victims, or both sides of each link that it cuts or holds.
    pub fn groups(&self) -> Vec<&Nodes> {
        match self {
            Fault::Partition(cuts) => cuts.iter().flat_map(|cut| [&cut.from, &cut.to]).collect(),
            Fault::LinkHold { from, to, .. } => vec![from, to],
            Fault::Kill(nodes)
            | Fault::HalfOpen(nodes)
            | Fault::Pause(nodes)
            | Fault::PowerLoss(nodes)
            | Fault::ClientCut(nodes)
            | Fault::Wipe(nodes)
            | Fault::ClockJump { nodes, .. }
            | Fault::ClockStrobe { nodes, .. }
            | Fault::PacketLoss { nodes, .. }
            | Fault::Delay { nodes, .. }
            | Fault::CrashPoint { nodes, .. }
            | Fault::SlowDisk { nodes, .. }
            | Fault::DiskError { nodes, .. }
            | Fault::DiskFull { nodes, .. }
            | Fault::Action { nodes, .. }
            | Fault::ConnectionReset { nodes, .. }
            | Fault::ClockRate { nodes, .. }
            | Fault::CpuStarvation { nodes, .. }
            | Fault::LostWrite { nodes, .. }
            | Fault::ThreadStall { nodes, .. }
            | Fault::BitFlip { nodes, .. }
            | Fault::Truncate { nodes, .. } => vec![nodes],
        }
    }

    /// The same fault, with its victims named another way.
    pub fn map<Other>(&self, rename: impl Fn(&Nodes) -> Other) -> Fault<Other> {
        let cut =
            |cut: &Cut<Nodes>| Cut { from: rename(&cut.from), to: rename(&cut.to), one_way: cut.one_way };
        match *self {
            Fault::Partition(ref cuts) => Fault::Partition(cuts.iter().map(cut).collect()),
            Fault::Kill(ref nodes) => Fault::Kill(rename(nodes)),
            Fault::Pause(ref nodes) => Fault::Pause(rename(nodes)),
            Fault::ClockJump { ref nodes, by } => Fault::ClockJump { nodes: rename(nodes), by },
            Fault::PowerLoss(ref nodes) => Fault::PowerLoss(rename(nodes)),
            Fault::ClockStrobe { ref nodes, by, period } => {
                Fault::ClockStrobe { nodes: rename(nodes), by, period }
            }
            Fault::ClientCut(ref nodes) => Fault::ClientCut(rename(nodes)),
            Fault::PacketLoss { ref nodes, percent } => Fault::PacketLoss { nodes: rename(nodes), percent },
            Fault::Delay { ref nodes, by } => Fault::Delay { nodes: rename(nodes), by },
            Fault::ConnectionReset { ref nodes, of, every } => {
                Fault::ConnectionReset { nodes: rename(nodes), of, every }
            }
            Fault::ClockRate { ref nodes, percent } => Fault::ClockRate { nodes: rename(nodes), percent },
            Fault::LinkHold { ref from, ref to, one_way, of } => {
                Fault::LinkHold { from: rename(from), to: rename(to), one_way, of }
            }
            Fault::HalfOpen(ref nodes) => Fault::HalfOpen(rename(nodes)),
            Fault::CpuStarvation { ref nodes, percent } => {
                Fault::CpuStarvation { nodes: rename(nodes), percent }
            }
            Fault::LostWrite { ref nodes, misdirected } => {
                Fault::LostWrite { nodes: rename(nodes), misdirected }
            }
            Fault::ThreadStall { ref nodes, by } => Fault::ThreadStall { nodes: rename(nodes), by },
            Fault::Wipe(ref nodes) => Fault::Wipe(rename(nodes)),
            Fault::BitFlip { ref nodes, bits, ref files } => {
                Fault::BitFlip { nodes: rename(nodes), bits, files: files.clone() }
            }
            Fault::Truncate { ref nodes, bytes, ref files } => {
                Fault::Truncate { nodes: rename(nodes), bytes, files: files.clone() }
            }
            Fault::CrashPoint { ref nodes, ref at, ref except, nth, when, effect } => Fault::CrashPoint {
                nodes: rename(nodes),
                at: at.clone(),
                except: except.clone(),
                nth,
                when,
                effect,
            },
            Fault::Action { ref name, ref nodes } => {
                Fault::Action { name: name.clone(), nodes: rename(nodes) }
            }
            Fault::SlowDisk { ref nodes, by } => Fault::SlowDisk { nodes: rename(nodes), by },
            Fault::DiskError { ref nodes, operation, count, ref at } => {
                Fault::DiskError { nodes: rename(nodes), operation, count, at: at.clone() }
            }
            Fault::DiskFull { ref nodes, free } => Fault::DiskFull { nodes: rename(nodes), free },
        }
    }
}

impl FromStr for Names {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let names: Vec<String> = text.split_whitespace().map(str::to_owned).collect();
        if names.is_empty() {
            Err("this names no node; write one, as in \"n1 n2\"")
        } else {
            Ok(Names(names))
        }
    }
}

impl fmt::Display for Names {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.join(" "))
    }
}
