//! The rules of `docs/models/watch.md`, applied to any subset of a group's operations. Rule 9 is in `reads`.

use std::cmp::max_by_key;
use std::ops::{ControlFlow, RangeInclusive};

use history::watch::{Batch, Call, Event, Poll, Reply, Revision, Settings};
use history::{Anomaly, Op, Outcome};
use rustc_hash::{FxHashMap, FxHashSet};

use super::updates::{Updates, as_update, edits};
use crate::budget::{Budget, Exhausted};
use crate::log::table::{Entry, Table, TableBuilder};
use crate::span::Scale;

pub(super) struct Violation {
    pub kind: Anomaly,
    pub explanation: String,
    /// Indexes into the history, in order.
    pub witness: Vec<u32>,
}

pub(super) struct Rules<'a> {
    pub ops: &'a [Op],
    pub updates: Updates<'a>,
    pub scale: Scale,
    pub budget: Budget,
}

/// Each revision's update.
pub(super) type Revisions = Table<u32>;
pub(super) type Checked<T = ()> = ControlFlow<Violation, T>;
type PollCheck<'a> = dyn Fn(u32, &Poll, &Batch) -> Checked + 'a;

pub(super) fn violation<T>(kind: Anomaly, witness: &[u32], explanation: String) -> Checked<T> {
    let mut witness = witness.to_vec();
    witness.sort_unstable();
    witness.dedup();
    ControlFlow::Break(Violation { kind, explanation, witness })
}

impl Rules<'_> {
    /// If the `subset`, which is in order, breaks no rule: its placed updates by revision.
    pub fn check(&self, subset: &[u32]) -> Result<Checked<Vec<u32>>, Exhausted> {
        let revisions = match self.place(subset) {
            ControlFlow::Continue(revisions) => revisions,
            ControlFlow::Break(violation) => return Ok(ControlFlow::Break(violation)),
        };
        // A group is reported for its first violation, so a missing event is looked for before the lesser ones.
        let checks: [&PollCheck; 3] = [
            &|index, poll, batch| self.check_cover(index, poll, batch, &revisions),
            &|index, poll, batch| self.check_start(index, poll, batch),
            &|index, poll, batch| self.check_progress(index, poll, batch),
        ];
        for check in checks {
            for &index in subset {
                let Some((poll, batch)) = as_poll(self.op(index)) else { continue };
                // The polls of a file may each cover every update, which is not linear.
                self.budget.check_time()?;
                if let ControlFlow::Break(violation) = check(index, poll, batch) {
                    return Ok(ControlFlow::Break(violation));
                }
            }
        }
        if let ControlFlow::Break(violation) = self.check_reads(subset, &revisions)? {
            return Ok(ControlFlow::Break(violation));
        }
        Ok(ControlFlow::Continue(revisions.entries.iter().map(|entry| entry.value).collect()))
    }

    /// The rules that hold of each event, and rules 6 and 7.
    fn place(&self, subset: &[u32]) -> Checked<Revisions> {
        let mut table = TableBuilder::default();
        for &index in subset {
            let op = self.op(index);
            let mut place =
                |offset, value| table.place(Entry { offset, value, op: index, end: self.scale.span(op).end });
            if let (Some(_), Some(Reply::Revision(revision))) = (as_update(op), op.reply_of::<Settings>()) {
                place(*revision, index);
            }
            let Some((poll, batch)) = as_poll(op) else { continue };
            self.check_events(index, poll, batch)?;
            for event in &batch.events {
                if let Some(update) = self.check_source(index, event, subset)? {
                    place(event.revision, update);
                }
            }
        }
        let revisions = table.build();
        self.check_uniqueness(&revisions)?;
        self.check_real_time(&revisions)?;
        self.check_watches(subset, &revisions)?;
        ControlFlow::Continue(revisions)
    }

    /// Rule 3, and rule 4 within the poll.
    fn check_events(&self, index: u32, poll: &Poll, batch: &Batch) -> Checked {
        let (mut reached, mut keys) = (0, FxHashSet::default());
        for &Event { revision, key, .. } in &batch.events {
            if revision < reached {
                return self.returned(
                    Anomaly::Reordered,
                    index,
                    format!("revision {revision} after {reached}"),
                );
            }
            if revision > std::mem::replace(&mut reached, revision) {
                keys.clear();
            }
            if !poll.keys.contains(key) {
                return self.returned(
                    Anomaly::UnrequestedEvent,
                    index,
                    format!("key {key}, which it did not watch"),
                );
            }
            if !keys.insert(key) {
                return self.returned(
                    Anomaly::Duplicate,
                    index,
                    format!("key {key} twice in revision {revision}"),
                );
            }
        }
        ControlFlow::Continue(())
    }

    /// Rule 4, for the poll's `from`.
    fn check_start(&self, index: u32, poll: &Poll, batch: &Batch) -> Checked {
        match batch.events.first() {
            Some(Event { revision, .. }) if *revision < poll.from && !poll.from_now => {
                let what = format!("an event of revision {revision} when the watch was at {}", poll.from);
                self.returned(Anomaly::Reordered, index, what)
            }
            _ => ControlFlow::Continue(()),
        }
    }

    /// Rule 5.
    fn check_progress(&self, index: u32, poll: &Poll, batch: &Batch) -> Checked {
        let least = batch.events.last().map_or(0, |event| event.revision).max(poll.from.saturating_sub(1));
        match batch.progress {
            Some(progress) if progress < least => {
                let what =
                    format!("a progress notice for revision {progress} when the watch had passed {least}");
                self.returned(Anomaly::StaleProgress, index, what)
            }
            _ => ControlFlow::Continue(()),
        }
    }

    fn returned(&self, kind: Anomaly, poll: u32, what: String) -> Checked {
        violation(kind, &[poll], format!("The {} returned {what}.", self.name(poll)))
    }

    /// Rules 1 and 2. Returns the event's update, if that is in the `subset`.
    fn check_source(&self, poll: u32, event: &Event, subset: &[u32]) -> Checked<Option<u32>> {
        let returned = || format!("The {} returned {}", self.name(poll), describe(event));
        let Some(update) = self.updates.source_of(event) else {
            return violation(
                Anomaly::CorruptValue,
                &[poll],
                format!("{}, which no client sent.", returned()),
            );
        };
        if subset.binary_search(&update).is_err() {
            return ControlFlow::Continue(None);
        }
        let (kind, what) = match self.op(update) {
            op if op.outcome == Outcome::Failed => (Anomaly::AbortedRead, "had failed"),
            op if self.op(poll).precedes(op) => (Anomaly::FutureRead, "began only afterwards"),
            _ => return ControlFlow::Continue(Some(update)),
        };
        violation(
            kind,
            &[poll, update],
            format!("{}, although the {} {what}.", returned(), self.name(update)),
        )
    }

    /// Rule 6.
    fn check_uniqueness(&self, revisions: &Revisions) -> Checked {
        if let Some((one, other)) = revisions.first_conflict() {
            return self.contradiction(Anomaly::RevisionConflict, one, other, "A revision is one update.");
        }
        let mut places = FxHashMap::default();
        revisions.entries.iter().try_for_each(|entry| match places.insert(entry.value, entry) {
            Some(first) => {
                self.contradiction(Anomaly::Duplicate, first, entry, "An update takes effect once.")
            }
            None => ControlFlow::Continue(()),
        })
    }

    /// Rule 7.
    fn check_real_time(&self, revisions: &Revisions) -> Checked {
        let starts = revisions.entries.iter().map(|entry| self.scale.span(self.op(entry.value)).start);
        let Some((lower, higher)) = revisions.first_inversion(starts) else {
            return ControlFlow::Continue(());
        };
        let why =
            format!("But the {} ended before the {} began.", self.name(higher.op), self.name(lower.value));
        self.contradiction(Anomaly::Reordered, lower, higher, &why)
    }

    /// Rule 7, for the revision at which a watch began. A watch from now would miss the updates up to it.
    fn check_watches(&self, subset: &[u32], revisions: &Revisions) -> Checked {
        let start = |entry: &&Entry<u32>| self.scale.span(self.op(entry.value)).start;
        let mut last_begun: Vec<&Entry<u32>> = Vec::new();
        for entry in &revisions.entries {
            last_begun.push(last_begun.last().map_or(entry, |&last| max_by_key(last, entry, start)));
        }
        for &index in subset {
            let Some(revision) = began_at(self.op(index)) else { continue };
            let up_to_it = revisions.entries.partition_point(|entry| entry.offset <= revision);
            if let Some(entry) = last_begun[..up_to_it].last()
                && self.op(index).precedes(self.op(entry.value))
            {
                let (placement, watch) = (self.placement(entry), self.name(index));
                let explanation =
                    format!("{placement} But before it began, the {watch} was told of revision {revision}.");
                return violation(Anomaly::Reordered, &[index, entry.value, entry.op], explanation);
            }
        }
        ControlFlow::Continue(())
    }

    /// Rule 8.
    fn check_cover(&self, index: u32, poll: &Poll, batch: &Batch, revisions: &Revisions) -> Checked {
        let Some(covered) = cover(poll, batch) else { return ControlFlow::Continue(()) };
        let mut rest = &batch.events[..];
        for entry in revisions.within(covered.clone()) {
            let Some(update) = as_update(self.op(entry.value)) else { continue };
            rest = &rest[rest.partition_point(|event| event.revision < entry.offset)..];
            let returned = &rest[..rest.partition_point(|event| event.revision == entry.offset)];
            let is_returned =
                |&(key, value): &_| returned.iter().any(|e| (e.key, e.value.as_ref()) == (key, value));
            let Some((key, value)) =
                edits(update).find(|edit| poll.keys.contains(edit.0) && !is_returned(edit))
            else {
                continue;
            };
            let (kind, reach) = match rest {
                [] => (Anomaly::FalseProgress, "a progress notice for"),
                _ if returned.is_empty() => (Anomaly::MissedEvent, "everything up to"),
                _ => (Anomaly::PartialRevision, "everything up to"),
            };
            let explanation = format!(
                "{} The {} asked for revisions from {} and was given {reach} {}, without {}.",
                self.placement(entry),
                self.name(index),
                covered.start(),
                covered.end(),
                describe(&Event { revision: entry.offset, key, value: value.cloned() }),
            );
            return violation(kind, &[index, entry.value, entry.op], explanation);
        }
        ControlFlow::Continue(())
    }

    fn contradiction(&self, kind: Anomaly, one: &Entry<u32>, other: &Entry<u32>, why: &str) -> Checked {
        let explanation = format!("{} {} {why}", self.placement(one), self.placement(other));
        violation(kind, &[one.value, one.op, other.value, other.op], explanation)
    }

    /// A sentence that says how the entry is known.
    pub(super) fn placement(&self, entry: &Entry<u32>) -> String {
        let (update, revision) = (self.name(entry.value), entry.offset);
        match entry.op == entry.value {
            true => format!("The {update} was acknowledged at revision {revision}."),
            false => format!("The {} saw the {update} at revision {revision}.", self.name(entry.op)),
        }
    }

    pub(super) fn name(&self, index: u32) -> String {
        let op = self.op(index);
        format!("{} ({})", op.call.name(), op.id)
    }

    pub(super) fn op(&self, index: u32) -> &Op {
        &self.ops[index as usize]
    }
}

/// A poll that was `ok`.
pub(super) fn as_poll(op: &Op) -> Option<(&Poll, &Batch)> {
    match (op.call_of::<Settings>()?, op.reply_of::<Settings>()?) {
        (Call::Poll(poll), Reply::Batch(batch)) => Some((poll, batch)),
        _ => None,
    }
}

/// The revision in the reply to a `watch`.
fn began_at(op: &Op) -> Option<Revision> {
    match (op.call_of::<Settings>()?, op.reply_of::<Settings>()?) {
        (Call::Watch { .. }, Reply::Revision(revision)) => Some(*revision),
        _ => None,
    }
}

/// The revisions whose events a poll claims to have returned.
fn cover(poll: &Poll, batch: &Batch) -> Option<RangeInclusive<Revision>> {
    let first = batch
        .events
        .first()
        .filter(|_| poll.from_now)
        .map_or(poll.from, |event| event.revision.min(poll.from));
    Some(first..=batch.last_revision()?)
}

fn describe(Event { revision, key, value }: &Event) -> String {
    match value {
        Some(value) => format!("the put of {value} to key {key} at revision {revision}"),
        None => format!("the delete of key {key} at revision {revision}"),
    }
}
