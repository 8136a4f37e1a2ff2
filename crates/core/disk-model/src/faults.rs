//! The active faults of a disk, and which of the store's requests they have affected.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Event, Ino, Node, Operation};

/// How the kind of a read of the node's configuration begins.
const READ_OF_CONFIGURATION: &str = "read /config/";

/// A way for the disk to misbehave. None destroys what was synced.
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

impl DiskFault {
    pub fn kind(&self) -> DiskFaultKind {
        match self {
            DiskFault::Slow { .. } => DiskFaultKind::Slow,
            DiskFault::Error { .. } => DiskFaultKind::Error,
            DiskFault::Full { .. } => DiskFaultKind::Full,
        }
    }
}

/// How a fault has affected the store since it was last injected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultMet {
    pub requests: u64,
    /// The text of the first request.
    pub first: String,
    /// For a slow disk, how long that request was held, or has been so far.
    pub held: Duration,
}

/// Times are by [`Node::now`].
#[derive(Default)]
pub struct Faults {
    pub extra_latency: Option<Duration>,
    pub errors: Option<Errors>,
    /// The most blocks that may be in use.
    pub quota: Option<u64>,
    /// Whether a quota has been set, and the store has not asked how much room the last one leaves.
    pub is_quota_unread: bool,
    /// When the store last had `EIO`, if it has since that was last asked.
    pub last_io_error: Option<Duration>,
    met: BTreeMap<DiskFaultKind, Met>,
}

pub struct Errors {
    pub operation: DiskOperation,
    pub remaining: Option<u32>,
    pub any_of: Vec<String>,
    /// The kernel retries a failed read, so a range that has failed once stays unreadable until the heal.
    pub unreadable: Vec<(Ino, Range<u64>)>,
}

struct Met {
    requests: u64,
    first: String,
    at: Duration,
    /// How long the first request was held, once it has been released.
    held: Option<Duration>,
}

impl Faults {
    pub fn clear(&mut self, kind: DiskFaultKind) {
        match kind {
            DiskFaultKind::Slow => self.extra_latency = None,
            DiskFaultKind::Error => self.errors = None,
            DiskFaultKind::Full => self.quota = None,
        }
    }

    pub fn reset_evidence(&mut self, kind: DiskFaultKind) {
        self.met.remove(&kind);
    }

    /// Whether this request is to get `EIO`.
    pub fn fails(&mut self, what: DiskOperation, operation: &Operation, node: &impl Node) -> bool {
        let Some(errors) = self.errors.as_mut().filter(|errors| errors.operation == what) else {
            return false;
        };
        let Operation::Store(event) = operation else { return matches!(operation, Operation::Probe) };
        if errors.remaining == Some(0) || !errors.applies_to(event, node) {
            return false;
        }
        errors.remaining = errors.remaining.map(|count| count - 1);
        self.record(DiskFaultKind::Error, operation, node.now());
        self.last_io_error = Some(node.now());
        true
    }

    pub fn fails_read(
        &mut self,
        operation: &Operation,
        ino: Ino,
        range: Range<u64>,
        node: &impl Node,
    ) -> bool {
        let overlaps = |(bad, bytes): &(Ino, Range<u64>)| {
            *bad == ino && bytes.start < range.end && range.start < bytes.end
        };
        let is_store = matches!(operation, Operation::Store(_));
        if is_store && self.errors.iter().flat_map(|errors| &errors.unreadable).any(overlaps) {
            self.last_io_error = Some(node.now());
            return true;
        }
        let fails = self.fails(DiskOperation::Read, operation, node);
        if let Some(errors) =
            self.errors.as_mut().filter(|errors| fails && is_store && errors.remaining.is_some())
        {
            errors.unreadable.push((ino, range));
        }
        fails
    }

    /// How much longer this sync takes, if the disk is slow.
    pub fn slow_down(&mut self, operation: &Operation, now: Duration) -> Option<Duration> {
        let extra = self.extra_latency.filter(|_| matches!(operation, Operation::Store(_)))?;
        self.record(DiskFaultKind::Slow, operation, now);
        Some(extra)
    }

    pub fn record(&mut self, kind: DiskFaultKind, operation: &Operation, now: Duration) {
        if let Operation::Store(event) = operation {
            let first = || Met { requests: 0, first: event.text.clone(), at: now, held: None };
            self.met.entry(kind).or_insert_with(first).requests += 1;
        }
    }

    /// A sync that the slow disk held has been answered.
    pub fn record_release(&mut self, now: Duration) {
        if let Some(met) = self.met.get_mut(&DiskFaultKind::Slow) {
            met.held.get_or_insert(now - met.at);
        }
    }

    /// A `statfs` shows a full disk to the store, but tests nothing, and so does not meet the fault.
    pub fn record_statfs(&mut self, operation: &Operation) {
        if self.quota.is_some() && matches!(operation, Operation::Store(_)) {
            self.is_quota_unread = false;
        }
    }

    pub fn is_full_disk_unnoticed(&self) -> bool {
        self.is_quota_unread && !self.met.contains_key(&DiskFaultKind::Full)
    }

    pub fn met(&self, kind: DiskFaultKind, now: Duration) -> Option<FaultMet> {
        let Met { requests, first, at, held } = self.met.get(&kind)?;
        Some(FaultMet { requests: *requests, first: first.clone(), held: held.unwrap_or(now - *at) })
    }
}

impl Errors {
    /// Unless a pattern names it, the configuration stays readable: it may hold the program that the node has to run.
    fn applies_to(&self, event: &Event, node: &impl Node) -> bool {
        if self.any_of.is_empty() {
            !event.kind.starts_with(READ_OF_CONFIGURATION)
        } else {
            node.matches(&self.any_of, event)
        }
    }
}
