//! Which faults a store tolerates, and which could not be confirmed.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use history::NodeId;

use crate::{ActionKind, CrashEffect, Cut, Fault, FaultKind, HoldScope, Store};

pub(crate) const DELAYS_MS: RangeInclusive<u128> = 1..=2000;
pub(crate) const MAX_CLOCK_RATE_PERCENT: u8 = 90;
/// The heal of a fast clock runs it slow by as much as it was fast, up to the first figure, and beyond that by the second.
pub const SLEW_PERCENTS: (u8, u8) = (50, 10);

impl Store {
    /// The most nodes that faults of `kind` may affect at once. 0 if the store does not tolerate that kind.
    pub fn max_victims(&self, kind: FaultKind) -> u16 {
        self.victim_limit(kind).map_or(self.nodes, |(limit, _)| limit.min(self.nodes))
    }

    /// Whether `kind` destroys what a node has acknowledged, and so must stay within `tolerates.damaged_disks`.
    pub fn is_damaged_by(&self, kind: FaultKind) -> bool {
        kind.damages_disk() || kind == FaultKind::PowerLoss && !self.syncs
    }

    /// As [`is_damaged_by`](Self::is_damaged_by), for a script's fault. Its crash point may be a power loss.
    pub fn is_damaged_by_fault<N>(&self, fault: &Fault<N>) -> bool {
        let cuts_power = matches!(fault, Fault::CrashPoint { effect: CrashEffect::PowerLoss, .. });
        self.is_damaged_by(if cuts_power { FaultKind::PowerLoss } else { fault.kind() })
    }

    /// Why the store can't be given `kind`, and what would change that.
    pub fn objection_to(&self, kind: FaultKind) -> Option<String> {
        self.victim_limit(kind)
            .filter(|(limit, _)| *limit == 0)
            .map(|(_, why)| format!("{} {kind} {why}", if kind == FaultKind::Action { "an" } else { "a" }))
    }

    /// The limit, with the explanation to give if it is 0.
    fn victim_limit(&self, kind: FaultKind) -> Option<(u16, &'static str)> {
        match kind {
            _ if kind.needs_fuse() && self.persistence.is_some_and(|disk| !disk.needs_fuse()) => {
                Some((0, "needs the FUSE disk, and store.persistence is \"ext4\"; give \"journal\""))
            }
            FaultKind::Partition | FaultKind::LinkHold | FaultKind::HalfOpen => {
                Some((self.nodes.saturating_sub(1), "needs two nodes; add one"))
            }
            FaultKind::PacketLoss | FaultKind::Delay if self.nodes < 2 => {
                Some((0, "needs two nodes; add one"))
            }
            FaultKind::SlowDisk => {
                Some((self.tolerates.slow_disks?, "is ruled out by store.tolerates.slow_disks; raise that"))
            }
            FaultKind::DiskError => Some((
                self.tolerates.failing_disks?,
                "is ruled out by store.tolerates.failing_disks; raise that",
            )),
            FaultKind::DiskFull => {
                Some((self.tolerates.full_disks?, "is ruled out by store.tolerates.full_disks; raise that"))
            }
            FaultKind::Action if self.action_names().is_empty() => {
                Some((0, "needs something to do; declare it under [store.actions]"))
            }
            FaultKind::ClockRate if self.tolerates.clock_rate_percent() == 0 => {
                Some((0, "is ruled out by store.tolerates.clock_rate_percent; raise that"))
            }
            FaultKind::LostWrite if !self.tolerates.lost_writes => Some((
                0,
                "undoes a synced write and leaves no sign of it; if the store survives that, set store.tolerates.lost_writes",
            )),
            _ if self.is_damaged_by(kind) => Some((
                self.groups().iter().map(|group| group.tolerates.damaged_disks).max()?,
                "destroys synced data; say how many nodes may lose theirs with `damaged_disks` under [store.tolerates]",
            )),
            _ => None,
        }
    }
}

impl Fault<BTreeSet<NodeId>> {
    /// How to fix the fault, if it would do nothing that a probe could see.
    pub(crate) fn why_unconfirmable(&self) -> Option<&'static str> {
        match self {
            Fault::Partition(cuts) if cuts.is_empty() => Some("give at least one cut"),
            Fault::Partition(cuts) if cuts.iter().any(|cut| !cut.from.is_disjoint(&cut.to)) => {
                Some("put no node on both sides of a cut")
            }
            Fault::LinkHold { from, to, .. } if !from.is_disjoint(to) => {
                Some("put no node in both `from` and `to`")
            }
            Fault::ClockJump { by, .. } | Fault::ClockStrobe { by, .. } if by.nanos.abs() < 1_000_000 => {
                Some("move the clock by 1ms or more")
            }
            Fault::ClockStrobe { period, .. } if period.as_millis() < 1 => {
                Some("give a period of 1ms or more")
            }
            Fault::PacketLoss { percent, .. } if !(5..=90).contains(percent) => Some("give 5 to 90 percent"),
            Fault::Delay { by, .. } if !DELAYS_MS.contains(&by.as_millis()) => Some("give 1ms to 2s"),
            Fault::BitFlip { bits, .. } if !(1..=4096).contains(bits) => Some("give 1 to 4096 bits"),
            Fault::ConnectionReset { every, .. } if every.as_millis() < 20 => {
                Some("reset connections at most every 20ms")
            }
            Fault::CpuStarvation { percent, .. } if !(1..=50).contains(percent) => {
                Some("give 1 to 50 percent")
            }
            Fault::ThreadStall { by, .. } if by.as_millis() == 0 || *by > crate::fault::LONGEST_STALL => {
                Some("give 1ms to 1m")
            }
            Fault::ClockRate { percent: 0, .. } => Some("give a percent other than 0"),
            Fault::Truncate { bytes: 0, .. } => Some("give at least 1 byte"),
            Fault::CrashPoint { at, .. } if at.is_empty() => Some("give at least one pattern in `at`"),
            Fault::Action { name, nodes } if ActionKind::of(name).changes_membership() && nodes.len() > 1 => {
                Some("change one member at a time")
            }
            Fault::CrashPoint { nth: 0, .. } => Some("count `nth` from 1"),
            Fault::SlowDisk { by, .. } if by.as_millis() < 1 => Some("slow the disk by 1ms or more"),
            Fault::DiskError { count: Some(0), .. } => {
                Some("give a count of 1 or more, or none to fail every request")
            }
            _ => None,
        }
    }

    /// Whether some cut or hold has no two nodes to come between.
    pub fn lacks_a_link(&self) -> bool {
        let is_loop = |from: &BTreeSet<NodeId>, to| from.len() == 1 && from == to;
        match self {
            Fault::Partition(cuts) => cuts.iter().any(|cut| is_loop(&cut.from, &cut.to)),
            Fault::LinkHold { from, to, .. } => is_loop(from, to),
            _ => false,
        }
    }

    /// Whether the two faults can't both be in force and be confirmed.
    pub fn clashes_with(&self, other: &Self) -> bool {
        let shares_a_node =
            || self.groups().iter().any(|ours| other.groups().iter().any(|theirs| !ours.is_disjoint(theirs)));
        let conflicts =
            self.kind().conflicts_with(other.kind()) && (self.kind().is_network() || shares_a_node());
        conflicts
            || self.excludes(other)
            || other.excludes(self)
            || self.cuts_every_link_of(other)
            || other.cuts_every_link_of(self)
    }

    /// Whether this is an action that `other` must not overlap. An action that stops or wipes its nodes needs
    /// them exclusively.
    fn excludes(&self, other: &Self) -> bool {
        let Fault::Action { name, nodes } = self else { return false };
        let (action, kind) = (ActionKind::of(name), other.kind());
        let stops_them = !matches!(action, ActionKind::Command | ActionKind::AddMember);
        kind == FaultKind::Action
            || action.changes_membership() && kind.damages_disk()
            || stops_them
                && !kind.is_network()
                && other.groups().iter().any(|theirs| !theirs.is_disjoint(nodes))
    }

    /// Whether this is a partition or a hold that may leave `other` no link to delay or to lose packets on. The peers that it does not
    /// mention are not known here.
    fn cuts_every_link_of(&self, other: &Self) -> bool {
        if let Fault::LinkHold { from, to, one_way, of: HoldScope::Link } = self {
            let cut = Cut { from: from.clone(), to: to.clone(), one_way: *one_way };
            return Fault::Partition(vec![cut]).cuts_every_link_of(other);
        }
        let (Fault::Partition(cuts), Fault::Delay { nodes, .. } | Fault::PacketLoss { nodes, .. }) =
            (self, other)
        else {
            return false;
        };
        let is_cut = |from: &NodeId, to: &NodeId| {
            let runs =
                |one: &BTreeSet<NodeId>, other: &BTreeSet<NodeId>| one.contains(from) && other.contains(to);
            from == to
                || cuts.iter().any(|cut| runs(&cut.from, &cut.to) || !cut.one_way && runs(&cut.to, &cut.from))
        };
        let mut peers = self.groups().into_iter().flatten().chain(nodes);
        peers.all(|peer| nodes.iter().all(|node| is_cut(node, peer) && is_cut(peer, node)))
    }
}
