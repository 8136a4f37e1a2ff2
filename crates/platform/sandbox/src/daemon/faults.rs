//! The active faults of a disk, and which of the store's requests they have affected.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::operation::{Event, Operation};
use crate::events::{mask, matches};
use crate::filesystem::Ino;
use crate::{CONFIG, DiskFaultKind, DiskOperation, Evidence};

#[derive(Default)]
pub struct Faults {
    pub extra_latency: Option<Duration>,
    pub errors: Option<Errors>,
    /// The most blocks that may be in use.
    pub quota: Option<u64>,
    /// Whether a quota has been set, and the store has not asked how much room the last one leaves.
    pub is_quota_unread: bool,
    /// When the store last had `EIO`, if it has since init last asked.
    pub last_io_error: Option<Instant>,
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
    at: Instant,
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
    pub fn fails(&mut self, what: DiskOperation, operation: &Operation) -> bool {
        let Some(errors) = self.errors.as_mut().filter(|errors| errors.operation == what) else {
            return false;
        };
        let Operation::Store(event) = operation else { return matches!(operation, Operation::Probe) };
        if errors.remaining == Some(0) || !errors.applies_to(event) {
            return false;
        }
        errors.remaining = errors.remaining.map(|count| count - 1);
        self.record(DiskFaultKind::Error, operation);
        self.last_io_error = Some(Instant::now());
        true
    }

    pub fn fails_read(&mut self, operation: &Operation, ino: Ino, range: Range<u64>) -> bool {
        let overlaps = |(bad, bytes): &(Ino, Range<u64>)| {
            *bad == ino && bytes.start < range.end && range.start < bytes.end
        };
        let is_store = matches!(operation, Operation::Store(_));
        if is_store && self.errors.iter().flat_map(|errors| &errors.unreadable).any(overlaps) {
            self.last_io_error = Some(Instant::now());
            return true;
        }
        let fails = self.fails(DiskOperation::Read, operation);
        if let Some(errors) =
            self.errors.as_mut().filter(|errors| fails && is_store && errors.remaining.is_some())
        {
            errors.unreadable.push((ino, range));
        }
        fails
    }

    /// How much longer this sync takes, if the disk is slow.
    pub fn slow_down(&mut self, operation: &Operation) -> Option<Duration> {
        let extra = self.extra_latency.filter(|_| matches!(operation, Operation::Store(_)))?;
        self.record(DiskFaultKind::Slow, operation);
        Some(extra)
    }

    pub fn record(&mut self, kind: DiskFaultKind, operation: &Operation) {
        if let Operation::Store(event) = operation {
            let first = || Met { requests: 0, first: event.text.clone(), at: Instant::now(), held: None };
            self.met.entry(kind).or_insert_with(first).requests += 1;
        }
    }

    /// A sync that the slow disk held has been answered.
    pub fn record_release(&mut self) {
        if let Some(met) = self.met.get_mut(&DiskFaultKind::Slow) {
            met.held.get_or_insert(met.at.elapsed());
        }
    }

    /// A `statfs` shows a full disk to the store, but tests nothing, and so does not meet the fault.
    pub fn record_statfs(&mut self, operation: &Operation) {
        if self.quota.is_some() && matches!(operation, Operation::Store(_)) {
            self.is_quota_unread = false;
        }
    }

    pub fn evidence_of_unnoticed_quota(&self) -> Evidence {
        match self.is_quota_unread && !self.met.contains_key(&DiskFaultKind::Full) {
            true => {
                Evidence::confirmed("no request of the store's has met the full disk, or asked for its room")
            }
            false => Evidence::unconfirmed("the store may have seen a full disk"),
        }
    }

    pub fn evidence(&self, kind: DiskFaultKind) -> Evidence {
        let Some(Met { requests, first, at, held }) = self.met.get(&kind) else {
            return Evidence::unconfirmed("no request of the store's has met it");
        };
        let effect = match kind {
            DiskFaultKind::Slow => format!("was held for {:.1?}", held.unwrap_or(at.elapsed())),
            DiskFaultKind::Error => "got EIO".to_owned(),
            DiskFaultKind::Full => "ran out of space".to_owned(),
        };
        Evidence::confirmed(format!(
            "the store's `{first}` {effect}; requests that met the fault: {requests}"
        ))
    }
}

impl Errors {
    /// Unless a pattern names it, the configuration stays readable: it may be the program that init has to run.
    fn applies_to(&self, event: &Event) -> bool {
        if self.any_of.is_empty() {
            !matches(&format!("read {CONFIG}/*"), &event.kind)
        } else {
            let whole = mask(&event.text);
            self.any_of.iter().any(|pattern| matches(pattern, &event.kind) || matches(pattern, &whole))
        }
    }
}
