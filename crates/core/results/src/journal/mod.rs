//! The fault journal: what the nemesis planned to do, and what happened.
//!
//! The journal is in the coordination store, so it outlives its writer. An episode is written whole before its first
//! step and rewritten as evidence comes in, so no fault is ever in force that the journal does not name, and no step
//! waits for a write.

mod batch;
mod coverage;
mod reach;
mod replay;
mod restores;
mod scripts;
mod summary;
mod upgrades;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::{Anchor, CrashEffect, DiskOperation, EventSide, Fault, Plan, Script, Shape, Target};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use self::batch::Batch;
pub use self::coverage::Coverage;
pub use self::restores::{RestoreLog, RestoreNotice};
pub use self::summary::{Attempt, FaultReport, RecoveryWindow, last_quarter};
use crate::Evidence;
use crate::events::{Firing, Trace};

/// A wait for a leader that is over this soon found one that was there already.
const SHORTEST_ELECTION: Duration = Duration::from_millis(30);

pub type Nodes = BTreeSet<NodeId>;

/// Every fault and unplanned event that affected the store in a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Journal {
    pub episodes: Vec<Episode>,
    pub incidents: Vec<Incident>,
    /// Why the nemesis stopped waiting for the store to recover, if it did.
    pub given_up: Option<String>,
    #[serde(default, skip_serializing_if = "RestoreLog::is_empty")]
    pub restores: RestoreLog,
}

/// One run of one script, on nodes that are healthy before it and after it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Episode {
    /// The episode's index in the schedule. An episode that does not count has the same index as its retry.
    pub turn: usize,
    pub name: String,
    /// The script as it was proposed, in terms of roles and events.
    #[serde(default)]
    pub script: Script,
    #[serde(default)]
    pub origin: Origin,
    pub began: Time,
    /// Whether it began while another episode was running, and so is of that one's [`Batch`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joins_batch: bool,
    /// One injection for each step of the script.
    pub faults: Vec<Injection>,
    /// One for each event that was waited for, in the order that the waits ended.
    #[serde(default)]
    pub waits: Vec<Wait>,
    /// The leader changes since the end of the previous episode.
    #[serde(default)]
    pub leader_changes: Vec<LeaderChange>,
    /// The kinds of event that occurred in the same time, and had done so in few earlier episodes.
    #[serde(default)]
    pub rare_events: Vec<String>,
    /// The kinds of event that some node has had nearly all the time, in the run so far.
    #[serde(default)]
    pub routine_events: Vec<String>,
    /// For the last episode of a batch, the other events since the previous batch. A long run keeps only a sample of these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trace: Option<Trace>,
    /// Whether it is retried because it misfired in starved time, which uses none of its turn's retries.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_starved: bool,
    /// `None` while the episode runs.
    pub ending: Option<Ending>,
}

/// A wait for one of a script's events.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub event: String,
    pub is_for_a_leader: bool,
    pub ended: Time,
    pub lasted: Duration,
    pub occurred: bool,
    /// What ended the wait, for people.
    pub what: String,
    /// For an event in a node, that node and the event's kind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub found: Option<(NodeId, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    /// Everything was healed, and the adapter found the store ready at this time. If others of its batch went on, only
    /// its own faults were healed, and its own nodes and shard served again.
    Recovered(Time),
    /// Everything was healed, and the store missed its recovery limit. That is among the journal's failures.
    NoRecovery,
    /// The store did not come back, for this reason, and may not be to blame.
    Stuck(String),
    /// The episode was never begun, for this reason.
    Skipped(String),
    /// The nemesis was lost. A successor had healed everything by this time, and retried the episode.
    Abandoned(Time),
    /// A node's machine was unreachable during the episode. The store had recovered by this time, and the episode was
    /// retried.
    Spoiled(Time),
    /// The store had recovered by this time, but one of the faults was unconfirmed, overlapped no request, missed a step
    /// that it was to overlap, or deviated from its script. The episode was retried.
    Retried(Time),
    /// An incident of the tester overlapped the episode, or the wait for the store to serve after it. The store had
    /// recovered by this time, and the episode was retried.
    Interrupted(Time),
}

/// One fault, and what its probes saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Injection {
    pub fault: Fault<Nodes>,
    /// When the injection began. Some injections, like a power loss, take a while.
    pub begun: Option<Time>,
    pub injected: Option<Evidence>,
    /// The last probe while the fault was in force, or the first that failed.
    pub held: Option<Evidence>,
    pub healed: Option<Evidence>,
    /// The interval in which the fault was in force: from its injection until its heal began.
    pub window: Option<Interval>,
    /// When the heal had removed the fault, which is before any node was restarted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub healed_at: Option<Time>,
    /// For a crash point, the event at which each node crashed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fired: BTreeMap<NodeId, Firing>,
    /// For any other fault that a node may miss, such as a disk error, the nodes that were seen to meet it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub met: Nodes,
    /// Whether the fault was in place but has not affected the store: its trigger has not fired, or no request has
    /// met it.
    #[serde(default)]
    pub not_reached: bool,
    /// Whether the drivers reported no request outstanding in its window.
    #[serde(default)]
    pub missed_the_load: bool,
    /// Whether it counts as not reached only because it missed the load. It took effect, and may have destroyed data.
    #[serde(default)]
    pub is_forgone: bool,
    /// The steps that a script of the plan lays over this one, and that had not had half of that overlap by its heal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed_steps: Vec<usize>,
    /// Whether the injection cut short a sync that a slow disk had stalled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ended_stalled_sync: bool,
    /// How the step differed from its script in its nodes, its files or its order, if it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deviation: Option<String>,
    #[serde(default)]
    pub covers: Covers,
    /// For an operator action, how many times it has stopped a node and started it again.
    #[serde(default)]
    pub restarts: u32,
    /// For an upgrade, the index of the build with which it started each node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub builds: Vec<(NodeId, usize)>,
}

/// Which of the targets and shapes that the plan names a fault has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Covers {
    pub target: Option<Target>,
    pub shape: Option<Shape>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LeaderChange {
    /// When the change was first seen.
    pub at: Time,
    /// The shard's rank by load, with the busiest at 0.
    pub shard: usize,
    /// `None` for the shard's first leader.
    #[schemars(with = "Option<u16>")]
    pub from: Option<NodeId>,
    #[schemars(with = "u16")]
    pub to: NodeId,
}

/// Where a script came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The plan's scripts and its kinds, taken in turn.
    #[default]
    Rounds,
    Search,
    /// One fault of a kind that the search had not confirmed, as the load's end came near.
    MissingKind,
    /// One fault that lasts for long, so that the store's state ages.
    Ageing,
}

/// Something that happened without being planned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Incident {
    pub at: Time,
    pub nodes: Vec<String>,
    pub what: String,
}

impl Episode {
    /// The waits in which the load was idle.
    pub fn idle_stretches(&self) -> impl Iterator<Item = &Wait> {
        let is_idle =
            |name: &String| self.script.events.get(name).is_some_and(|it| it.on == plan::Occurrence::Idle);
        self.waits.iter().filter(move |wait| is_idle(&wait.event))
    }

    pub fn idle_time(&self) -> Duration {
        self.idle_stretches().map(|wait| wait.lasted).sum()
    }

    /// Whether the scheduler drew it, and the plan asks for none of its steps.
    pub fn is_dispensable(&self, plan: &Plan) -> bool {
        self.script.optional && self.turn >= plan.faults.scripts.len()
    }

    /// Records that it is never begun.
    pub fn skip(&mut self, why: &str) {
        self.ending = Some(Ending::Skipped(why.to_owned()));
        self.faults.iter_mut().filter(|_| self.script.optional).for_each(|fault| fault.forgo(why));
    }

    /// An operator action that was not seen to be undone is not retried: that may be the store's doing. Nor is a deviation
    /// in a script that is optional or will repeat anyway.
    pub fn needs_retry(&self) -> bool {
        let misfired = |fault: &Injection| {
            !(fault.took_effect() || fault.not_reached)
                || fault.missed_the_load
                || !fault.missed_steps.is_empty()
                || fault.deviation.is_some() && !self.script.repeat && !self.script.optional
        };
        let mut unhealed = self.faults.iter().filter(|fault| fault.has_unconfirmed_heal());
        matches!(self.ending, Some(Ending::Recovered(_)))
            && self.faults.iter().any(|fault| misfired(fault) || fault.has_unconfirmed_heal())
            && !unhealed.any(|fault| matches!(fault.fault, Fault::Action { .. }))
    }

    /// Whether the store recovered, but had not reached one of the faults, or not had an event that was waited for.
    pub fn was_unreached(&self) -> bool {
        matches!(self.ending, Some(Ending::Recovered(_)))
            && (self.faults.iter().any(Injection::is_unused) || self.waits.iter().any(|wait| !wait.occurred))
    }

    /// From the start of its last heal until the store was ready again, if it was.
    pub fn recovery_time(&self) -> Option<std::time::Duration> {
        let Some(Ending::Recovered(ready)) = self.ending else { return None };
        self.faults.iter().filter_map(|fault| Some(ready.since(fault.window?.until))).min()
    }

    /// Whether the episode counts. If not, none of its faults does, whatever their probes saw.
    pub fn stands(&self) -> bool {
        self.voided_at().is_none()
    }

    /// When the last of its faults began to be healed.
    pub fn last_heal(&self) -> Option<Time> {
        self.faults.iter().filter_map(|fault| Some(fault.window?.until)).max_by_key(|time| time.0)
    }

    /// The duration of each election that the episode waited for.
    pub fn elections(&self) -> impl Iterator<Item = Duration> {
        let waits = self.waits.iter().filter(|wait| wait.is_for_a_leader && wait.occurred);
        waits.map(|wait| wait.lasted).filter(|lasted| *lasted >= SHORTEST_ELECTION)
    }

    /// When its faults had been healed and the store had recovered, if that is known.
    pub fn ended(&self) -> Option<Time> {
        match self.ending {
            Some(Ending::Recovered(at)) => Some(at),
            Some(Ending::Skipped(_)) => Some(self.began),
            _ => self.voided_at(),
        }
    }

    pub fn wait_for(&self, anchor: &Anchor) -> Option<&Wait> {
        self.waits.iter().find(|wait| matches!(anchor, Anchor::Event(event) if *event == wait.event))
    }

    pub fn voided_at(&self) -> Option<Time> {
        match self.ending {
            Some(
                Ending::Abandoned(at) | Ending::Spoiled(at) | Ending::Retried(at) | Ending::Interrupted(at),
            ) => Some(at),
            _ => None,
        }
    }
}

impl Injection {
    pub fn intended(fault: Fault<Nodes>, covers: Covers) -> Injection {
        Injection {
            fault,
            begun: None,
            injected: None,
            held: None,
            healed: None,
            window: None,
            healed_at: None,
            fired: BTreeMap::new(),
            met: Nodes::new(),
            not_reached: false,
            missed_the_load: false,
            is_forgone: false,
            missed_steps: Vec::new(),
            ended_stalled_sync: false,
            deviation: None,
            covers,
            restarts: 0,
            builds: Vec::new(),
        }
    }

    /// Records that the fault was never injected, and does not count.
    pub fn forgo(&mut self, why: &str) {
        self.not_reached = true;
        (self.injected, self.healed) =
            (Some(Evidence::confirmed(why)), Some(Evidence::confirmed("there is nothing to undo")));
    }

    /// Records that the fault took effect, and does not count since no request overlapped it.
    pub fn forgo_for_lack_of_load(&mut self) {
        (self.missed_the_load, self.not_reached, self.is_forgone) = (false, true, true);
        let effects = [&self.injected, &self.held].into_iter().flatten().map(|seen| seen.detail.as_str());
        let effects = effects.collect::<Vec<_>>().join("; ");
        let why = format!("no request overlapped the fault, which took effect: {effects}");
        self.held = Some(Evidence::unconfirmed(why));
    }

    pub fn is_confirmed(&self) -> bool {
        !self.not_reached
            && self.probes().iter().all(|(_, evidence)| evidence.is_some_and(|evidence| evidence.confirmed))
    }

    /// Whether the fault's mechanism worked from its injection to its heal, even if the store never reached it.
    pub fn is_settled(&self) -> bool {
        self.is_confirmed() || self.not_reached && self.healed.as_ref().is_some_and(|healed| healed.confirmed)
    }

    /// Whether the fault was seen to take effect and to hold, whatever came of its heal.
    pub fn took_effect(&self) -> bool {
        [&self.injected, &self.held].iter().all(|probe| probe.as_ref().is_some_and(|probe| probe.confirmed))
    }

    /// Whether the fault was in place, and its own step did not see it healed.
    pub fn has_unconfirmed_heal(&self) -> bool {
        (self.took_effect() || self.not_reached) && !self.is_settled()
    }

    /// The fault's victims. Those of a partition are the smaller side of each cut, and those of a crash point are the
    /// nodes that reached it.
    pub fn nodes(&self) -> Nodes {
        match &self.fault {
            Fault::Partition(cuts) => {
                let sides =
                    cuts.iter().map(|cut| if cut.to.len() < cut.from.len() { &cut.to } else { &cut.from });
                sides.flatten().copied().collect()
            }
            Fault::LinkHold { from, to, .. } => if to.len() < from.len() { to } else { from }.clone(),
            _ if !self.fired.is_empty() => self.fired.keys().copied().collect(),
            fault => fault.groups().into_iter().flatten().copied().collect(),
        }
    }

    /// Each stage, and what was seen at it.
    pub fn probes(&self) -> [(&'static str, Option<&Evidence>); 3] {
        [("injected", self.injected.as_ref()), ("held", self.held.as_ref()), ("healed", self.healed.as_ref())]
    }
}

/// As in "pause of n1 n3" or "partition n1 | n2 n3".
impl fmt::Display for Injection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = self.fault.kind();
        let nodes = names(&self.affected()).join(" ");
        match &self.fault.map(|nodes| names(nodes).join(" ")) {
            Fault::Partition(cuts) => {
                let sign = |one_way| if one_way { ">" } else { "|" };
                let cuts: Vec<String> =
                    cuts.iter().map(|cut| format!("{} {} {}", cut.from, sign(cut.one_way), cut.to)).collect();
                write!(f, "{kind} {}", cuts.join(", "))
            }
            Fault::LinkHold { from, to, one_way, of } => {
                let scope = match of {
                    plan::HoldScope::Link => "",
                    plan::HoldScope::OpenConnections => ", open connections",
                    plan::HoldScope::OneConnection => ", one connection",
                };
                write!(f, "{kind} {from} {} {to}{scope}", if *one_way { ">" } else { "|" })
            }
            Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. } => {
                write!(f, "{kind} of {nodes} by {by}")
            }
            Fault::ClockRate { percent, .. } => write!(f, "{kind} of {percent:+}% at {nodes}"),
            Fault::PacketLoss { percent, .. } => write!(f, "{kind} of {percent}% at {nodes}"),
            Fault::CpuStarvation { percent, .. } => write!(f, "{kind} of {nodes} to {percent}%"),
            Fault::ThreadStall { by, .. } => write!(f, "{kind} of up to {by:?} at {nodes}"),
            Fault::LostWrite { misdirected: true, .. } => write!(f, "{kind} of {nodes}, misdirected"),
            Fault::Delay { by, .. } => write!(f, "{kind} of {by:?} at {nodes}"),
            Fault::CrashPoint { at, when, effect, .. } => {
                let effect = if *effect == CrashEffect::Kill { "kill" } else { "power loss" };
                let side = if *when == EventSide::Before { "before" } else { "after" };
                let met: BTreeSet<&str> = self.fired.values().map(|firing| firing.kind.as_str()).collect();
                let events =
                    if met.is_empty() { at.join("` or `") } else { Vec::from_iter(met).join("` and `") };
                write!(f, "{kind} of {nodes}: {effect} {side} `{events:.200}`")
            }
            Fault::Action { name, .. } => write!(f, "{kind} {name} at {nodes}"),
            Fault::SlowDisk { by, .. } => write!(f, "{kind} of {nodes} by {by:?}"),
            Fault::DiskError { operation, count, .. } => {
                let operation = match operation {
                    DiskOperation::Read => "read",
                    DiskOperation::Write => "write",
                    DiskOperation::Sync => "sync",
                };
                let which = count
                    .map_or(format!("every {operation}"), |times| history::count(times.into(), operation));
                write!(f, "{kind} of {nodes} on {which}")
            }
            _ => write!(f, "{kind} of {nodes}"),
        }
    }
}

pub fn names(nodes: &Nodes) -> Vec<String> {
    nodes.iter().map(NodeId::to_string).collect()
}
