//! The actions on a node or on the network, and the evidence that they return.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use history::NodeId;
pub use results::Evidence;
use serde::{Deserialize, Serialize};

use crate::address::Endpoint;
use crate::{Exit, Trigger};

/// The evidence of a bit flip, a truncation or a lost write that found no file to damage, as after a wipe.
pub const NOTHING_TO_DAMAGE: &str = "the store has written nothing to damage";
/// In the evidence of read errors. Their injection empties the kernel's cache, for which no sync may be held.
pub const ENDED_A_STALL: &str = "and the injection ended a stalled sync";
/// In the evidence of a clock's setting that no thread can be seen to read.
pub const WAITS_FOR_DISK: &str = "the store has read no clock, and waits for its slow disk";

/// Part of the evidence of a kill that found the store dead.
pub const NOTHING_TO_KILL: &str = "there was nothing to kill";

/// The evidence of [`NodeCommand::Poll`] until the command has ended.
pub const COMMAND_IS_RUNNING: &str = "the command is still running";

/// Something done to a node. Each is followed by its own probe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Runs the store, unless it is running already.
    Start,
    /// SIGKILL to every process. Confirmed only if the store was alive, running or paused, before.
    Kill,
    /// SIGTERM to the store's first process. It does not wait, and an orderly exit that follows is not an unplanned one.
    Terminate,
    /// Sets what the store's next start runs, and the files that the next wipe renders.
    Configure(Configuration),
    Pause,
    Resume,
    /// Kills the store if it is alive, and drops what it had not synced. It stays down until `Start`. On a FUSE
    /// disk the seed decides which unsynced changes survive.
    PowerLoss {
        seed: u64,
    },
    /// Empties a stopped node's disk, and renders its files again.
    Wipe,
    /// Flips a bit in each of this many bytes of a stopped node's files, drawn from the seed. The plan sets the limit.
    FlipBits {
        bits: u32,
        /// Patterns for the files to prefer.
        #[serde(default)]
        files: Vec<String>,
        seed: u64,
    },
    /// Cuts up to this many bytes off the end of one of a stopped node's files, drawn from the seed.
    Truncate {
        bytes: u64,
        /// Patterns for the files to prefer.
        #[serde(default)]
        files: Vec<String>,
        seed: u64,
    },
    /// Undoes one of the last writes that a stopped node's store synced to its FUSE disk, drawn from the seed. A misdirected
    /// write also replaces other bytes of the same file.
    LoseWrite {
        is_misdirected: bool,
        seed: u64,
    },
    /// Lets the store run for only this share of the time, across restarts too. 100 heals.
    SetCpuShare {
        percent: u8,
    },
    /// Sets the wall clock, which stays set across restarts. Only a running store can confirm it.
    SetClock(Clock),
    /// Makes the monotonic clock run this much fast, or slow if negative, across restarts too. The clock
    /// can't be stepped, so 0 slews it back at the opposite rate until it is correct.
    SetClockRate {
        percent: i32,
    },
    /// Confirmed by a canary connection, whether or not the store [had any](Condition::ConnectionsReset).
    ResetConnections(Resets),
    StopResets,
    /// Makes all that is on the disk durable, as write-back would in time.
    Flush,
    /// Arms a trigger, which stays armed across restarts until it fires. Several can be armed at once.
    Arm {
        id: u64,
        trigger: Trigger,
    },
    /// Disarms a trigger. Whether it had fired can still be asked afterwards.
    Disarm {
        id: u64,
    },
    DisarmAll,
    /// Replaces any fault of the same kind, and stays in force across restarts and power losses. Confirmed once the disk
    /// is set to misbehave, and before the store has [met](Condition::DiskFaultMet) that.
    InjectDiskFault(DiskFault),
    /// Confirmed once no request is held and a canary's succeed, whether or not the fault was in force.
    HealDiskFault(DiskFaultKind),
    Command(NodeCommand),
}

/// An operator's command inside a node. Unlike the store, it sees [`SHARED`](crate::SHARED).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCommand {
    /// Starts a command beside the running store, in place of any earlier one. It does not wait.
    Begin(Vec<String>),
    /// Confirmed once that command has exited with 0, and the evidence is what it printed.
    Poll,
    Cancel,
    /// Wipes a stopped node. Its next start runs this command in place of `init`.
    Restore(Vec<String>),
    /// A stopped node's next start runs this command first, and then the store if the command succeeds.
    Repair(Vec<String>),
    /// Confirmed unless a restore or a repair has yet to succeed.
    ProbePrelude,
}

/// The most that [`Action::SetClockRate`] can change a clock's rate by, either way.
pub const MAX_CLOCK_RATE_PERCENT: u32 = 90;
/// The heal of a fast clock runs it slow by as much as it was fast, up to the first figure, and beyond that by the second. A
/// store whose clock all but stood could not recover in time.
pub const STEEPEST_SLEW_PERCENT: u8 = 50;
pub const GENTLE_SLEW_PERCENT: u8 = 10;

/// Which of a node's TCP connections are reset, at once and then periodically.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resets {
    pub of_nodes: bool,
    pub of_clients: bool,
    /// `Duration::MAX` for only once.
    pub every: Duration,
}

/// A way for a FUSE disk to misbehave. None destroys what was synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// Each sync takes this much longer, or until the fault is healed or the store is killed or paused.
    Slow { latency: Duration },
    /// Requests fail with `EIO`: the next `count`, or else all. If `any_of` has patterns, only those that match one.
    Error { operation: DiskOperation, count: Option<u32>, any_of: Vec<String> },
    /// The disk has only this much more room, and whatever the store frees.
    Full { free_bytes: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskFaultKind {
    Slow,
    Error,
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskOperation {
    Read,
    Write,
    Sync,
}

/// What a node runs, as in [`Program`](crate::Program) and [`NodeSpec::rendered`](crate::NodeSpec::rendered).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    pub init: Vec<String>,
    pub command: Vec<String>,
    pub env: BTreeMap<String, String>,
    pub rendered: BTreeMap<String, String>,
    /// The names of those that are written again at the next start. The others wait for a wipe.
    #[serde(default)]
    pub outdated: Vec<String>,
    /// An index into [`Program::build_images`](crate::Program::build_images), if the node has those.
    pub image: Option<usize>,
}

/// A state that a node should be in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The store is alive, and not stopped.
    Running,
    /// The node has no process, and nothing listens at its address.
    Dead,
    /// Nothing in the node has run since it was paused.
    Paused,
    /// The store was seen stopped at the end of the last of the stops that limit its [share](Action::SetCpuShare).
    CpuStarved,
    /// The store has been observed reading this clock, and none of its processes has escaped the shim.
    Clock(Clock),
    /// As `Clock`, for the rate of the monotonic clock.
    ClockRate { percent: i32 },
    /// The store has lost a connection since resets were last started, even if they have been stopped since.
    ConnectionsReset,
    /// This fault has affected one of the store's own requests since it was last injected, even if it has
    /// been healed since.
    DiskFaultMet(DiskFaultKind),
    /// The store can't know of the last full disk: no request of its own met that, or asked how much room was left. A node
    /// that was created again since then does not confirm this.
    FullDiskUnnoticed,
    /// What the [hold](Effect::Hold) with this id has done to the packets that the node's store sent.
    Hold { id: u64, state: HoldState },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldState {
    /// The hold has taken a packet, even if that has been released since.
    HasPackets,
    /// As `HasPackets`, for a TCP reset.
    HasResets,
    /// Whatever the hold took has been delivered, unless another rule applies to it.
    Released,
}

/// A node's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clock {
    True,
    Offset {
        millis: i64,
    },
    /// Jumps between true time and the offset, staying `period` at each.
    Strobe {
        millis: i64,
        period: Duration,
    },
}

/// What happens to packets from any of `from` to any of `to`, in that direction only.
///
/// Where rules overlap, a cut wins over a hold, losses multiply, and the longest delay is added to that of a
/// standing link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub from: Vec<Party>,
    pub to: Vec<Party>,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Party {
    Node(NodeId),
    /// Every client, including those added later.
    Clients,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// Drops everything, silently.
    Cut,
    /// Drops this share, from 0.001 to 1, at random.
    Loss(f64),
    Delay(Duration),
    /// Keeps packets until no rule has this id, and then delivers them in order, whatever has become of their sender.
    Hold {
        id: u64,
        scope: HoldScope,
    },
    /// No fault, but the link between two regions or zones, which lasts for the whole run.
    Standing(StandingLink),
}

/// One direction of a link. All of its rule's senders and receivers share its bandwidth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StandingLink {
    pub delay: Duration,
    pub bits_per_second: Option<NonZeroU64>,
}

impl StandingLink {
    /// How long the link is busy with so many bytes.
    pub(crate) fn transmission_time(self, bytes: usize) -> Duration {
        Duration::from_nanos(self.bits_per_second.map_or(0, |rate| bytes as u64 * 8_000_000_000 / rate))
    }
}

/// Which of the packets from one node to another are held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldScope {
    Link,
    /// Those of the TCP connections that were open when the hold began.
    OpenConnections,
    /// Those of the first TCP connection to carry data.
    OneConnection,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// How many times the store has exited without being killed.
    pub unplanned_exits: u32,
    /// How many times a supervised server has stopped in good order with no signal from outside, which is no such exit.
    #[serde(default)]
    pub own_restarts: u32,
    /// The first error in writing the node's log, which lacks lines from then on. The store did not see the
    /// error.
    pub log_error: Option<String>,
    /// The last few unplanned exits, oldest first.
    pub recent_exits: Vec<Exit>,
    /// Whether a supervised server has just crashed. That is reported within [`WRAPPER_DELAY`](crate::WRAPPER_DELAY).
    pub has_pending_exit: bool,
    /// Whether the store has been sent SIGTERM, and has not stopped yet.
    #[serde(default)]
    pub is_terminating: bool,
    /// How long after that its server gets its own SIGTERM, or got it, if a wrapper has left that to init.
    #[serde(default)]
    pub stop_delay: Duration,
    /// The first deviation of each kind after each of the store's last starts, oldest first.
    #[serde(default)]
    pub deviations: Vec<Deviation>,
    /// The CPU time of the store, over all its restarts.
    pub store_cpu: Duration,
    /// The CPU time of the node's init and its disk's daemon, which are part of the tester.
    pub init_cpu: Duration,
}

/// The sandbox departed from Linux for some process of a node, or can't rule that out. That holds until the store next stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deviation {
    /// A random id, so that pollers count each deviation once.
    pub id: u64,
    pub kind: results::DeviationKind,
    /// The time since it happened.
    pub age: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Not yet started, or killed on purpose.
    Stopped,
    Running,
    Paused,
    /// Ended by itself, in the way described. `Start` runs it again.
    Exited(String),
}

impl State {
    pub(crate) fn describe(&self) -> String {
        match self {
            State::Stopped => "the store is stopped".to_owned(),
            State::Running => "the store is running".to_owned(),
            State::Paused => "the store is paused".to_owned(),
            State::Exited(how) => format!("the store ended by itself, with {how}"),
        }
    }
}

impl DiskFault {
    pub fn kind(&self) -> DiskFaultKind {
        match self {
            DiskFault::Slow { .. } => DiskFaultKind::Slow,
            DiskFault::Error { .. } => DiskFaultKind::Error,
            DiskFault::Full { .. } => DiskFaultKind::Full,
        }
    }
}

impl Rule {
    pub(crate) fn covers(&self, from: Endpoint, to: Endpoint) -> bool {
        self.from.contains(&from.party()) && self.to.contains(&to.party())
    }

    pub(crate) fn hold(&self) -> Option<(u64, HoldScope)> {
        if let Effect::Hold { id, scope } = self.effect { Some((id, scope)) } else { None }
    }

    pub(crate) fn needs_relay(&self) -> bool {
        self.is_delay() || self.hold().is_some()
    }

    pub(crate) fn is_delay(&self) -> bool {
        matches!(self.effect, Effect::Delay(_) | Effect::Standing(_))
    }

    pub(crate) fn is_standing(&self) -> bool {
        matches!(self.effect, Effect::Standing(_))
    }

    pub(crate) fn parties(&self) -> impl Iterator<Item = Party> {
        self.from.iter().chain(&self.to).copied()
    }
}
