//! What provoked an event, judged only by what the nemesis had just done to its node.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use history::{Interval, NodeId, Time};
use plan::FaultKind;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::events::Sighting;
use crate::journal::{Episode, Injection, Nodes};

/// A node is taken to be recovering for at least this long after a heal.
const SHORTEST_RECOVERY: Duration = Duration::from_millis(700);
/// Other nodes notice a closed connection within this time.
const REACTION_TIME: Duration = Duration::from_millis(60);
const CALM_SAMPLE: Duration = Duration::from_millis(50);
/// Earlier faults are forgotten.
const MAX_FAULTS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// Nothing was done to the node: load, time or other nodes brought the event about.
    Load,
    /// The node had just been started again.
    Restart,
    /// The node had just come back from being paused, cut off or down for a while.
    Absence,
    /// The node had just been started on a damaged or empty disk.
    Damage,
    /// An operator action was under way on the node.
    Action,
    /// A fault had been injected or healed elsewhere just before, or was failing the node's disk or connections.
    Fault,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Cause::Load => "load and time",
            Cause::Restart => "a restart",
            Cause::Absence => "a node's absence",
            Cause::Damage => "a damaged disk",
            Cause::Action => "an operator action",
            Cause::Fault => "a fault",
        })
    }
}

/// The time in which one node gets over one fault.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Recovery {
    pub node: NodeId,
    pub cause: Cause,
    /// How long the fault was in force.
    pub absence: Duration,
    pub during: Interval,
}

/// The recent faults.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Disturbances {
    faults: Vec<Disturbance>,
    pub recoveries: Vec<Recovery>,
}

#[derive(Clone, Debug, PartialEq)]
struct Disturbance {
    kind: FaultKind,
    /// The nodes that get errors while the fault is in force.
    failing: Nodes,
    injection: Interval,
    heal: Interval,
    recovered: Time,
}

impl Disturbances {
    pub fn add(&mut self, episode: &Episode) {
        let recovery = episode.recovery_time().unwrap_or_default().max(SHORTEST_RECOVERY);
        let effective = episode.faults.iter().filter(|each| !each.not_reached || each.is_forgone);
        // A store does on a fast clock what it would have done anyway.
        let effective = effective.filter(|each| each.fault.kind() != FaultKind::ClockRate);
        let mut faults: Vec<_> =
            effective.filter_map(|each| Some((each, each.begun?, each.window?))).collect();
        faults.sort_by_key(|(.., window)| window.until.0);
        for (injection, begun, window) in faults {
            let (kind, healed) = (injection.fault.kind(), injection.healed_at.unwrap_or(window.until));
            let is_failing = kind.fails_disk_requests() || kind == FaultKind::ConnectionReset;
            self.faults.push(Disturbance {
                kind,
                failing: if is_failing { injection.nodes() } else { Nodes::new() },
                // A trigger is armed long before it fires.
                injection: around(
                    Time(begun.0.max(window.from.0.saturating_sub(nanos(REACTION_TIME)))),
                    window.from,
                ),
                heal: around(window.until, healed),
                recovered: plus(healed, recovery),
            });
            self.add_recoveries(injection, window, plus(healed, recovery));
        }
        self.faults.drain(..self.faults.len().saturating_sub(MAX_FAULTS));
        self.recoveries.drain(..self.recoveries.len().saturating_sub(MAX_FAULTS));
    }

    fn add_recoveries(&mut self, injection: &Injection, window: Interval, until: Time) {
        let (kind, absence) = (injection.fault.kind(), window.until.since(window.from));
        let cause = match kind {
            FaultKind::Action => Cause::Action,
            _ if kind.damages_disk() => Cause::Damage,
            _ if kind.kills() && absence < SHORTEST_RECOVERY / 2 => Cause::Restart,
            _ if kind.kills() || kind.stops_node() || kind == FaultKind::Partition => Cause::Absence,
            _ => return,
        };
        let from = if cause == Cause::Action { injection.begun.unwrap_or(window.from) } else { window.until };
        for node in injection.nodes() {
            // A node that is restarted as it catches up must still catch up.
            let is_interrupted = |earlier: &&mut Recovery| {
                earlier.node == node
                    && earlier.cause != Cause::Restart
                    && contains(earlier.during, window.from)
            };
            match self.recoveries.iter_mut().rfind(is_interrupted).filter(|_| cause == Cause::Restart) {
                Some(interrupted) => interrupted.during.until = until,
                None => {
                    self.recoveries.push(Recovery { node, cause, absence, during: Interval { from, until } })
                }
            }
        }
    }

    pub fn recovery_at(&self, node: NodeId, at: Time) -> Option<&Recovery> {
        self.recoveries.iter().rfind(|recovery| recovery.node == node && contains(recovery.during, at))
    }

    pub fn cause_of(&self, &Sighting { at, node, .. }: &Sighting) -> Cause {
        let provokes = |Disturbance { failing, injection, heal, .. }: &Disturbance| {
            contains(*injection, at)
                || contains(*heal, at)
                || failing.contains(&node) && contains(Interval { until: heal.until, ..*injection }, at)
        };
        match self.recovery_at(node, at) {
            Some(recovery) => recovery.cause,
            None if self.faults.iter().any(provokes) => Cause::Fault,
            None => Cause::Load,
        }
    }

    pub fn is_calm_at(&self, at: Time) -> bool {
        self.faults_at(at).next().is_none()
    }

    pub fn kinds_at(&self, at: Time) -> BTreeSet<FaultKind> {
        self.faults_at(at).map(|fault| fault.kind).collect()
    }

    /// The faults that are in force, or have just been.
    fn faults_at(&self, at: Time) -> impl Iterator<Item = &Disturbance> {
        self.faults
            .iter()
            .filter(move |fault| contains(Interval { until: fault.recovered, ..fault.injection }, at))
    }

    pub fn calm_in(&self, Interval { from, until }: Interval) -> Duration {
        let step = CALM_SAMPLE.max(until.since(from) / 256);
        let samples = (from.0..until.0).step_by(nanos(step) as usize);
        step * samples.filter(|at| self.is_calm_at(Time(*at))).count() as u32
    }
}

fn around(from: Time, until: Time) -> Interval {
    Interval { from, until: plus(until, REACTION_TIME) }
}

fn plus(time: Time, delay: Duration) -> Time {
    Time(time.0.saturating_add(nanos(delay)))
}

fn nanos(duration: Duration) -> i64 {
    duration.as_nanos() as i64
}

fn contains(interval: Interval, at: Time) -> bool {
    (interval.from.0..=interval.until.0).contains(&at.0)
}
