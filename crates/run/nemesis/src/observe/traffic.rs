//! The drivers' reports on the load, so that a stall of the tester delays the run and does not invalidate it.
//!
//! A fault that no request overlapped is retried. Extending it instead would let it overlap the next step of its
//! script, and together they might be more than the store tolerates. A recovery window overlaps nothing, so it is
//! extended until the store has served in it, and so is the end of the load.
//!
//! A report can only void an episode or extend a window. The verdict checks each against the record.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::iter::once;
use std::time::Duration;

use adapters::Shard;
use coordination::timeouts::LOAD_SILENCE_TIMEOUT;
use history::{Interval, NodeId, Time};
use parking_lot::Mutex;
use plan::{Plan, Serves};
use results::journal::{Nodes, names};
use results::obligations::{Classifier, Obligation};
use results::spans::earlier;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::requests::DriverReport;
use crate::wait_pace::later;

/// The error of the drivers' times. A request this close to the edge of an interval may lie outside it in the record.
pub(crate) const MARGIN: Duration = Duration::from_millis(10);
/// Maximum stretches that are kept. Older ones are dropped.
const MAX_STRETCHES: usize = 4096;
/// Spans of outstanding requests that are closer together than this are merged.
const RESOLUTION: Duration = Duration::from_millis(1);
/// Maximum spans that are kept: at least 65 s of them. A fault is checked as soon as the store has recovered from it.
const MAX_OUTSTANDING_SPANS: usize = 1 << 16;

/// A request that has waited this long is being retried.
pub(crate) const LINGER_TIME: Duration = Duration::from_millis(250);
/// A node that has served nothing for this long may hang.
const ANSWER_LIFETIME: Duration = Duration::from_millis(300);
/// After so long with reads and no write, the drivers are asked for a write.
const ONLY_READS: Duration = Duration::from_millis(250);
/// How long a driver that has returned, or has replaced another, must run until its waiting keys are a sample.
const RESAMPLE_TIME: Duration = Duration::from_millis(250);

/// What the drivers have not seen succeed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Unserved {
    Writes,
    Reads,
    /// Any operation on these nodes.
    Nodes(Nodes),
    /// A class of request, or a write to a shard, as in "no delete succeeded".
    Owed(String),
    /// A write of this key.
    Key(u64),
    /// A read or a dequeue of this key.
    ReadOfKey(u64),
}

impl fmt::Display for Unserved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Unserved::Writes => f.write_str("no write succeeded"),
            Unserved::Reads => f.write_str("no read succeeded"),
            Unserved::Nodes(nodes) => write!(f, "no operation succeeded on {}", names(nodes).join(" ")),
            Unserved::Owed(lack) => f.write_str(lack),
            Unserved::Key(key) => write!(f, "no write of {} succeeded", adapters::Key(*key)),
            Unserved::ReadOfKey(key) => write!(f, "no read of {} succeeded", adapters::Key(*key)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Traffic {
    reports: watch::Sender<Reports>,
    subscribed: Notify,
    /// Since when a wait that is going on needs each obligation to be met. It says so again after each report.
    wanted_since: Mutex<Option<Time>>,
}

#[derive(Default)]
pub(crate) struct Reports {
    /// The intervals in which requests were sent, sorted and disjoint.
    stretches: Vec<Interval>,
    /// The intervals in which a request was outstanding, sorted and disjoint.
    outstanding: Vec<Interval>,
    last_read: Option<Time>,
    last_write: Option<Time>,
    /// The last write of each shard that has clients.
    shard_writes: Vec<Option<Time>>,
    /// Each node that should serve now, and its last success.
    nodes: BTreeMap<NodeId, Option<Time>>,
    /// The same for each class of request, and each shard.
    owed: BTreeMap<Obligation, Option<Time>>,
    first_failures: Vec<(Obligation, Time)>,
    /// The keys that have waited longest, of the drivers that last answered, and since when.
    keys: Vec<(Unserved, Time)>,
    shard_waits: Vec<(usize, Time)>,
    probed: Option<Interval>,
    as_of: Option<Time>,
    /// When a report last lacked a driver, and when one last showed a driver paused.
    last_absence: Option<Time>,
    last_paused: Option<Time>,
    is_paused: bool,
    last_stall: Option<Time>,
    last_incident: Option<Interval>,
}

impl Traffic {
    /// The controller polls the drivers quickly for as long as any receiver lives.
    pub fn subscribe(&self) -> watch::Receiver<Reports> {
        self.subscribed.notify_one();
        self.reports.subscribe()
    }

    /// Has the controller poll the nemesis at once.
    pub fn hasten_poll(&self) {
        self.subscribed.notify_one();
    }

    /// Whether the nemesis is waiting for a report, or begins to `within` that time.
    pub async fn is_awaited(&self, within: Duration) -> bool {
        self.reports.receiver_count() > 0 || timeout(within, self.subscribed.notified()).await.is_ok()
    }

    /// Returns the nodes that should serve and the number of shards, if the report that arrives `now` has changed them.
    pub fn note_report(&self, report: DriverReport, now: Time) -> Option<(Nodes, usize)> {
        let members =
            |reports: &Reports| (Nodes::from_iter(reports.nodes.keys().copied()), reports.shard_count());
        let mut changed = None;
        self.reports.send_modify(|reports| {
            let before = members(reports);
            reports.add(report, now);
            changed = Some(members(reports)).filter(|after| *after != before);
        });
        changed
    }

    /// Has the drivers ask for whatever the load has not met `since` then, once the next report has arrived.
    pub fn want(&self, since: Time) {
        let mut wanted = self.wanted_since.lock();
        *wanted = Some(wanted.map_or(since, |other| later(other, since)));
    }

    /// What the drivers should ask for. While the store takes no writes, more requests would only have unknown outcomes. But
    /// if it answers reads, the load may have drawn nothing else.
    pub fn take_wanted(&self, plan: &Plan) -> Vec<Obligation> {
        let (since, reports) = (self.wanted_since.lock().take(), self.reports.borrow());
        match since {
            Some(since) if is_after(reports.last_write, since) => reports.unmet(plan, since).collect(),
            Some(since) if is_after(reports.last_read, since + ONLY_READS) => vec![Obligation::Writes],
            _ => Vec::new(),
        }
    }

    /// How many shards each owe a write.
    pub fn shard_count(&self) -> usize {
        self.reports.borrow().shard_count()
    }

    /// Whether every driver has been reporting for long enough to have found the keys that are waiting.
    pub fn has_every_sample(&self) -> bool {
        let reports = self.reports.borrow();
        reports.resampled_at().is_none_or(|at| reports.as_of.is_some_and(|as_of| as_of.0 > at.0))
    }

    /// See [`DriverReport::probed`].
    pub fn probed(&self) -> Option<Interval> {
        self.reports.borrow().probed
    }

    /// See [`DriverReport::last_incident`].
    pub fn last_incident(&self) -> Option<Interval> {
        self.reports.borrow().last_incident
    }

    /// When a driver last stalled, or a report lacked one.
    pub fn last_absence(&self) -> Option<Time> {
        let reports = self.reports.borrow();
        reports.last_absence.into_iter().chain(reports.last_stall).max_by_key(|time| time.0)
    }

    /// The latest time at which a driver may have had its load paused.
    pub fn last_paused(&self) -> Option<Time> {
        self.reports.borrow().last_paused
    }

    /// Whether a request was outstanding in `window`. A wait is reported only when it ends, so the answer is no only
    /// once the drivers have sent requests a whole `operation_timeout` later, or have stayed silent for too long.
    pub async fn overlapped(&self, window: Interval, operation_timeout: Duration) -> bool {
        let is_known = |reports: &Reports| {
            reports.overlaps(window) || reports.has_sent_since(window.until + operation_timeout)
        };
        timeout(LOAD_SILENCE_TIMEOUT + operation_timeout, self.subscribe().wait_for(is_known)).await.ok();
        self.reports.borrow().overlaps(window)
    }

    /// Returns once a write that was sent after `since` is known to have succeeded, in `shard` or else in any.
    pub async fn await_write(&self, shard: Option<usize>, since: Time) {
        self.subscribe().wait_for(|reports| reports.has_written(shard, since)).await.ok();
    }

    /// Returns once each of these `nodes` has served a request that was sent after `since`.
    pub async fn await_answers(&self, nodes: &Nodes, since: Time) {
        self.subscribe().wait_for(|reports| reports.have_answered(nodes, since)).await.ok();
    }

    /// Whether these `nodes` and their `shard` have served `since` then.
    pub fn have_served(&self, nodes: &Nodes, shard: usize, since: Time) -> bool {
        let (reports, since) = (self.reports.borrow(), since + MARGIN);
        reports.have_answered(nodes, since) && reports.has_written(Some(shard), since)
    }

    /// Whether a wait that had begun by that `time` goes on, in any of the `shards` that these `nodes` are in.
    pub fn has_wait_from(&self, time: Time, nodes: &Nodes, shards: &[Shard]) -> bool {
        let is_theirs = |shard: usize| {
            shards.get(shard).is_none_or(|it| it.nodes.iter().any(|node| nodes.contains(node)))
        };
        let reports = self.reports.borrow();
        reports.shard_waits.iter().any(|&(shard, tried)| !is_after(Some(tried), time) && is_theirs(shard))
    }

    /// The nodes that had served a request shortly before the latest report.
    pub fn answering(&self) -> Nodes {
        let reports = self.reports.borrow();
        let is_recent = |last: Time| reports.as_of.is_none_or(|as_of| as_of.since(last) < ANSWER_LIFETIME);
        reports.nodes.iter().filter(|(_, last)| last.is_some_and(is_recent)).map(|(node, _)| *node).collect()
    }

    /// Whether the store has served a write, and a read if `plan` has any, that were sent after `since`.
    pub fn has_served(&self, plan: &Plan, since: Time) -> bool {
        !matches!(self.unserved(plan, since, None), Some((Unserved::Writes | Unserved::Reads, _)))
    }

    /// What the store has yet to serve of the requests that were sent after `since`, and when that began to wait. That
    /// includes the keys that were waiting at `keys_at`, if it is given.
    pub fn unserved(&self, plan: &Plan, since: Time, keys_at: Option<Time>) -> Option<(Unserved, Time)> {
        let reports = self.reports.borrow();
        let is_unserved = |last: Option<Time>| !is_after(last, since);
        let as_node = |obligation| if let Obligation::Node(node) = obligation { Some(node) } else { None };
        let silent: Nodes = reports.unmet(plan, since).filter_map(as_node).collect();
        if is_unserved(reports.last_write) {
            Some((Unserved::Writes, since))
        } else if plan.workload.observes() && is_unserved(reports.last_read) {
            Some((Unserved::Reads, since))
        } else if !silent.is_empty() {
            Some((Unserved::Nodes(silent), since))
        } else if let Some(obligation) = reports.unmet(plan, since).next() {
            Some((Unserved::Owed(Classifier::of(&plan.workload).lack(obligation)), since))
        } else {
            // A driver that replaces another has to find the waiting keys again.
            let keys_at = keys_at?;
            let is_sampled = |tried: Time| {
                !is_after(Some(tried), keys_at) || reports.resampled_at().is_some_and(|at| tried.0 <= at.0)
            };
            reports.keys.first().filter(|&&(_, tried)| is_sampled(tried)).cloned()
        }
    }

    /// Whether the drivers have been sending for `time` of a `wait`, or have stalled for over 30 s of it.
    pub fn has_been_sending_for(&self, time: Duration, plan: &Plan, wait: Interval) -> bool {
        let reports = self.reports.borrow();
        let until = Time(reports.as_of.unwrap_or(wait.until).0.min(wait.until.0).max(wait.from.0));
        let stalled = reports.time_stalled(Interval { until, ..wait }, plan.longest_lull());
        wait.until.since(wait.from) >= time + (stalled + wait.until.since(until)).min(LOAD_SILENCE_TIMEOUT)
    }

    /// When the drivers' latest report was made, or `now` if that is unknown.
    pub fn as_of(&self, now: Time) -> Time {
        self.reports.borrow().as_of.unwrap_or(now)
    }

    /// When the oldest key began to wait, if it has waited for over `time` by the latest report, or else by `now`.
    pub fn lingering_since(&self, time: Duration, now: Time) -> Option<Time> {
        let reports = self.reports.borrow();
        let &(_, tried) = reports.keys.first()?;
        (reports.as_of.unwrap_or(now).since(tried) > time).then_some(tried)
    }

    /// Since when a node, a class or a shard of a store that was `ready` then has been asked in vain, if that is over `time`
    /// before the latest report.
    ///
    /// That begins at its first failure. A request that hangs or gets an empty answer shows none, but each driver asks
    /// for whatever has not succeeded for a quarter of the limit. While writes or reads as a whole fail, keys are waiting.
    pub fn failing_since(&self, plan: &Plan, ready: Time, time: Duration) -> Option<Time> {
        let (as_of, since) = {
            let (reports, limit) = (self.reports.borrow(), plan.store.ready.heal);
            let as_of = reports.as_of?;
            let asked = reports.obligations(plan).map(|(obligation, success)| {
                let failures = reports.first_failures.iter().filter(|(failed, _)| *failed == obligation);
                let failures = failures.map(|(_, at)| *at).filter(|at| success.is_none_or(|it| it.0 < at.0));
                failures.fold(success.map_or(as_of, |at| at + limit / 4), earlier)
            });
            (as_of, asked.reduce(earlier)?)
        };
        let since = self.last_absence().into_iter().fold(later(since, ready), later);
        (as_of.since(since) > time && self.has_served(plan, since)).then_some(since)
    }
}

impl Reports {
    fn add(&mut self, report: DriverReport, now: Time) {
        let DriverReport { stretches, outstanding, reads, writes, nodes, owed, .. } = report;
        (self.as_of, self.probed) = (report.as_of.or(self.as_of), report.probed);
        self.last_stall = report.last_stall.or(self.last_stall);
        self.last_incident = report.last_incident.or(self.last_incident);
        self.last_absence = report.is_partial.then_some(now).or(self.last_absence);
        if std::mem::replace(&mut self.is_paused, report.is_paused) || report.is_paused {
            self.last_paused = Some(now);
        }
        // A poll that no driver answered says nothing of nodes or keys.
        if !nodes.is_empty() {
            let reads = report.unreadable_keys.into_iter().map(|(key, at)| (Unserved::ReadOfKey(key), at));
            let writes = report.unserved_keys.into_iter().map(|(key, at)| (Unserved::Key(key), at));
            (self.shard_waits, self.first_failures) = (report.shard_waits, report.first_failures);
            self.keys = reads.chain(writes).collect();
            self.keys.sort_by_key(|(_, tried)| tried.0);
            self.nodes.retain(|known, _| nodes.iter().any(|(node, _)| node == known));
            self.owed.retain(|known, _| owed.iter().any(|(obligation, _)| obligation == known));
        }
        for (node, served) in nodes {
            let last = self.nodes.entry(node).or_default();
            *last = served.into_iter().chain(*last).max_by_key(|time| time.0);
        }
        for (obligation, served) in owed {
            let last = self.owed.entry(obligation).or_default();
            *last = served.into_iter().chain(*last).max_by_key(|time| time.0);
        }
        self.last_read = reads.into_iter().chain(self.last_read).max_by_key(|time| time.0);
        self.last_write = writes.into_iter().chain(self.last_write).max_by_key(|time| time.0);
        self.shard_writes.resize(report.shards, None);
        for (shard, sent) in report.shard_writes {
            if let Some(last) = self.shard_writes.get_mut(shard) {
                *last = once(sent).chain(*last).max_by_key(|time| time.0);
            }
        }
        merge(&mut self.stretches, stretches, MARGIN, MAX_STRETCHES);
        merge(&mut self.outstanding, outstanding, RESOLUTION, MAX_OUTSTANDING_SPANS);
    }

    /// Each node, class and shard, with its last success.
    fn obligations(&self, plan: &Plan) -> impl Iterator<Item = (Obligation, Option<Time>)> {
        let nodes = self.nodes.iter().filter(|_| plan.serves() == Serves::All);
        let nodes = nodes.map(|(&node, &last)| (Obligation::Node(node), last));
        nodes.chain(self.owed.iter().map(|(&obligation, &last)| (obligation, last)))
    }

    /// Those that have had no success `since` then.
    fn unmet(&self, plan: &Plan, since: Time) -> impl Iterator<Item = Obligation> {
        self.obligations(plan)
            .filter(move |(_, last)| !is_after(*last, since))
            .map(|(obligation, _)| obligation)
    }

    fn shard_count(&self) -> usize {
        self.owed.keys().filter(|obligation| matches!(obligation, Obligation::Shard(_))).count()
    }

    /// A node from which the store has moved all of its data is sent nothing, and owes nothing.
    fn have_answered(&self, nodes: &Nodes, since: Time) -> bool {
        nodes
            .iter()
            .filter_map(|node| self.nodes.get(node))
            .all(|last| last.is_some_and(|sent| sent.0 > since.0))
    }

    fn has_written(&self, shard: Option<usize>, since: Time) -> bool {
        let last = shard.and_then(|shard| self.shard_writes.get(shard)).unwrap_or(&self.last_write);
        last.is_some_and(|sent| sent.0 > since.0)
    }

    fn resampled_at(&self) -> Option<Time> {
        self.last_absence.map(|absence| absence + RESAMPLE_TIME)
    }

    fn overlaps(&self, window: Interval) -> bool {
        let margin = MARGIN.min(window.until.since(window.from) / 4);
        let overlaps = |span: &Interval| {
            span.until.since(window.from) > margin && window.until.since(span.from) > margin
        };
        !margin.is_zero() && self.outstanding.iter().rev().any(overlaps)
    }

    fn has_sent_since(&self, time: Time) -> bool {
        self.stretches.last().is_some_and(|last| last.until.0 > time.0)
    }

    /// A store that hangs also keeps the drivers from sending, so only the part of a silence beyond `lull` counts as
    /// their stall.
    fn time_stalled(&self, wait: Interval, lull: Duration) -> Duration {
        let within = |stretch: &&Interval| stretch.until.0 > wait.from.0 && stretch.from.0 < wait.until.0;
        let stretches = self.stretches.iter().filter(within);
        let begins = once(wait.from).chain(stretches.clone().map(|stretch| stretch.until));
        let ends = stretches.map(|stretch| stretch.from).chain([wait.until]);
        begins.zip(ends).map(|(begin, end)| end.since(begin).saturating_sub(lull)).sum()
    }
}

/// Whether the record too will place the `last` success after `since`.
fn is_after(last: Option<Time>, since: Time) -> bool {
    last.is_some_and(|last| last.since(since) > MARGIN)
}

/// Adds `new` to the sorted `spans`, joins those that are less than `gap` apart, and keeps the latest `limit`.
fn merge(spans: &mut Vec<Interval>, new: Vec<Interval>, gap: Duration, limit: usize) {
    spans.extend(new);
    spans.sort_by_key(|span| span.from.0);
    spans.dedup_by(|next, last| {
        let joins = next.from.since(last.until) < gap;
        if joins {
            last.until.0 = last.until.0.max(next.until.0);
        }
        joins
    });
    spans.drain(..spans.len().saturating_sub(limit));
}
