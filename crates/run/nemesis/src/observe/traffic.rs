//! The drivers' reports on the load, so that a stall of the tester delays the run and does not invalidate it.
//!
//! A fault that no request overlapped is retried. Extending it instead would let it overlap the next step of its
//! script, and together they might be more than the store tolerates. A recovery window overlaps nothing, so it is
//! extended until the store has served in it, and so is the end of the load. The store's limit for that does not run
//! while the tester is stalled.
//!
//! A report can only void an episode or extend a window. The verdict checks each against the record.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::iter::once;
use std::sync::Arc;
use std::time::Duration;

use coordination::timeouts::LOAD_SILENCE_TIMEOUT;
use history::{Interval, NodeId, Time};
use plan::{Plan, Serves};
use results::journal::{Nodes, last_quarter, names};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::requests::{DriverReport, Overload, Tries};

/// The error of the drivers' times. A request this close to the edge of an interval may lie outside it in the record.
const MARGIN: Duration = Duration::from_millis(10);
/// Maximum stretches that are kept. Older ones are dropped.
const MAX_STRETCHES: usize = 4096;
/// Spans of outstanding requests that are closer together than this are merged.
const RESOLUTION: Duration = Duration::from_millis(1);
/// Maximum spans that are kept: at least 65 s of them. A fault is checked as soon as the store has recovered from it.
const MAX_OUTSTANDING_SPANS: usize = 1 << 16;

/// How long a driver that has returned, or has replaced another, must run until its waiting keys are a sample.
const RESAMPLE_TIME: Duration = Duration::from_millis(250);
/// Each report converts the time at which a key began to wait anew, with up to this error.
const PLACING_ERROR: Duration = Duration::from_millis(100);
/// The longest time between two reports, if a driver does not answer.
const LONGEST_POLL: Duration = Duration::from_secs(2);
/// A store that is not overloaded fails less than a tenth of all requests. So chance is below one in a million for this
/// many in a row.
const MIN_TRIES: usize = 6;
/// A key that has waited this long is being retried.
const LINGER_TIME: Duration = Duration::from_millis(250);

/// What the drivers have not seen succeed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Unserved {
    Writes,
    Reads,
    /// Any operation on these nodes.
    Nodes(Nodes),
    /// A write of this key.
    Key(u64),
    /// A read or a dequeue of this key.
    ReadOfKey(u64),
}

impl Unserved {
    fn key(&self) -> Option<u64> {
        match self {
            Unserved::Key(key) | Unserved::ReadOfKey(key) => Some(*key),
            Unserved::Writes | Unserved::Reads | Unserved::Nodes(_) => None,
        }
    }

    /// Each of the nodes by itself, or else the whole.
    fn parts(&self) -> Vec<Unserved> {
        match self {
            Unserved::Nodes(nodes) => nodes.iter().map(|&node| Unserved::Nodes([node].into())).collect(),
            _ => vec![self.clone()],
        }
    }
}

impl fmt::Display for Unserved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Unserved::Writes => f.write_str("no write succeeded"),
            Unserved::Reads => f.write_str("no read succeeded"),
            Unserved::Nodes(nodes) => write!(f, "no operation succeeded on {}", names(nodes).join(" ")),
            Unserved::Key(key) => write!(f, "no write of {} succeeded", adapters::Key(*key)),
            Unserved::ReadOfKey(key) => write!(f, "no read of {} succeeded", adapters::Key(*key)),
        }
    }
}

/// Reports arrive on another thread, so a judgement that asks several questions must ask them of one [`Self::snapshot`].
#[derive(Default)]
pub(crate) struct Traffic {
    reports: watch::Sender<Arc<Reports>>,
    subscribed: Notify,
}

#[derive(Clone, Default)]
pub(crate) struct Reports {
    /// The intervals in which requests were sent, sorted and disjoint.
    stretches: Vec<Interval>,
    /// The intervals in which a request was outstanding, sorted and disjoint.
    outstanding: Vec<Interval>,
    last_read: Option<Time>,
    last_write: Option<Time>,
    /// Each node that should serve now, and its last success.
    nodes: BTreeMap<NodeId, Option<Time>>,
    /// The key that has waited longest, of the drivers that last answered.
    unserved_key: Option<Waiting>,
    unreadable_key: Option<Waiting>,
    /// Every reported key that has failed too often for chance, and since when.
    down_keys: Vec<(Unserved, Time)>,
    /// See [`DriverReport::hung_keys`].
    hung_keys: Vec<(u64, Time)>,
    /// See [`DriverReport::key_tries`].
    key_tries: Vec<(u64, Tries)>,
    /// The latest intervals between two [last requests](Self::last_send) while others hung. Each node has its own.
    send_gaps: Vec<(Unserved, Interval)>,
    overload: Overload,
    has_successes: bool,
    tries: Vec<Tries>,
    as_of: Option<Time>,
    /// The intervals in which some driver did not report, sorted and disjoint.
    absences: Vec<Interval>,
}

#[derive(Clone, Copy)]
struct Waiting {
    key: u64,
    tried: Time,
    /// Every report since then has named the key, so no later absence was of its driver.
    named: Time,
}

impl Traffic {
    /// The traffic so far, which no later report changes. The next report copies all others if this still lives.
    pub fn snapshot(&self) -> Traffic {
        Traffic { reports: watch::Sender::new(self.reports.borrow().clone()), subscribed: Notify::new() }
    }

    /// The controller polls the drivers quickly for as long as any receiver lives.
    pub fn subscribe(&self) -> watch::Receiver<Arc<Reports>> {
        self.subscribed.notify_one();
        self.reports.subscribe()
    }

    /// Whether the nemesis is waiting for a report, or begins to `within` that time.
    pub async fn is_awaited(&self, within: Duration) -> bool {
        self.reports.receiver_count() > 0 || timeout(within, self.subscribed.notified()).await.is_ok()
    }

    pub fn note_report(&self, report: DriverReport) {
        self.reports.send_modify(|reports| Arc::make_mut(reports).add(report));
    }

    /// The report that arrives `now` lacks a driver.
    pub fn note_absence(&self, now: Time) {
        self.reports.send_modify(|reports| {
            let from = reports.as_of.filter(|as_of| as_of.0 < now.0).unwrap_or(now);
            // A longer gap is one of the controller's or the nemesis's, in which every driver may have been running.
            let from = if now.since(from) <= LONGEST_POLL { from } else { now };
            let absences = &mut Arc::make_mut(reports).absences;
            merge(absences, vec![Interval { from, until: now }], MARGIN, MAX_STRETCHES);
        });
    }

    /// Whether every driver has been reporting for long enough to have found the keys that are waiting.
    pub fn has_every_sample(&self) -> bool {
        let reports = self.reports.borrow();
        reports.resampled_at().is_none_or(|at| reports.as_of.is_some_and(|as_of| as_of.0 > at.0))
    }

    /// When the store's limit for `unserved` began, in a wait that began at `since`. Only one driver retries a key, so
    /// the limit for a key begins later by the time for which that driver may have been absent.
    pub fn limit_began(&self, unserved: &Unserved, since: Time) -> Time {
        let key = self.reports.borrow().waiting(unserved);
        key.map_or(since, |Waiting { tried, named, .. }| {
            let from = Time(tried.0.max(since.0));
            from + self.time_absent(Interval { from, until: named })
        })
    }

    /// Whether the failures of `unserved` may be chance.
    pub fn may_be_chance(&self, unserved: &Unserved) -> bool {
        let reports = self.reports.borrow();
        let Overload { is_possible, fails_writes, fails_reads, failing_nodes, .. } = &reports.overload;
        match unserved {
            Unserved::Writes => *is_possible && !fails_writes,
            Unserved::Reads => *is_possible && !fails_reads,
            Unserved::Nodes(nodes) => *is_possible && nodes.is_disjoint(failing_nodes),
            Unserved::Key(_) | Unserved::ReadOfKey(_) => (reports.waiting(unserved))
                .is_some_and(|it| !reports.down_keys.contains(&(unserved.clone(), it.tried))),
        }
    }

    /// Whether no request at all has succeeded in the last `store.ready.heal`, up to `now`.
    pub fn is_silent(&self, plan: &Plan, now: Time) -> bool {
        let reports = self.reports.borrow();
        let mut last = reports.last_read.into_iter().chain(reports.last_write);
        !reports.has_successes && last.all(|sent| now.since(sent) > plan.store.ready.heal / 2)
    }

    /// Whether some driver has seen most requests fail, among others that succeeded.
    pub fn fails_most(&self) -> bool {
        self.reports.borrow().overload.fails_most
    }

    /// The part of `unserved` that the load has asked for `since` then, often enough to blame the store. A rare kind of
    /// request, or a node with a small share of the load, may have had no request at all.
    pub fn asked_for(&self, unserved: Unserved, since: Time) -> Option<Unserved> {
        let reports = self.reports.borrow();
        // Requests that hang may occupy every worker, so a store that serves nothing is blamed however few are new.
        let was_asked = |counts: &dyn Fn(&Tries) -> bool| {
            let tries = || reports.tries.iter().filter(|it| counts(it));
            let issued = tries().flat_map(|it| &it.issued).filter(|at| at.since(since) > MARGIN);
            !reports.has_successes || issued.count() >= MIN_TRIES || tries().any(|it| it.hangs)
        };
        match unserved {
            Unserved::Writes => was_asked(&|it| !it.observes).then_some(unserved),
            Unserved::Reads => was_asked(&|it| it.observes).then_some(unserved),
            Unserved::Nodes(mut nodes) => {
                nodes.retain(|&node| was_asked(&|it| it.node == node));
                (!nodes.is_empty()).then_some(Unserved::Nodes(nodes))
            }
            Unserved::Key(_) | Unserved::ReadOfKey(_) => Some(unserved),
        }
    }

    /// What has failed too often for chance, and for a whole limit, in a `wait` that has lasted longer than that. The
    /// last fault was `healed` then.
    pub fn down(&self, plan: &Plan, wait: Interval, healed: Time) -> Option<(Unserved, Interval)> {
        let asked = self.unserved(plan, wait.from).and_then(|it| self.asked_for(it, wait.from));
        let down = asked.filter(|it| it.key().is_none() && !self.may_be_chance(it));
        let down = down.filter(|it| !self.was_blocked(plan, it, healed, wait.until));
        down.map(|down| (down, wait)).or_else(|| self.down_key(plan, wait, healed))
    }

    /// Whether a part of `unserved` has had no request since a fault was `healed`. Requests that the fault lost may hold
    /// all of a driver's workers or put off a lane's next probe, which lasts for a whole limit only if the timeout does.
    pub fn is_blocked(&self, plan: &Plan, unserved: &Unserved, healed: Time) -> bool {
        let reports = self.reports.borrow();
        plan.workload.timeout >= plan.store.ready.heal
            && reports.tries.iter().any(|it| it.hangs)
            && unserved
                .parts()
                .iter()
                .filter_map(|part| reports.last_send(part))
                .any(|sent| sent.0 <= healed.0)
    }

    /// Whether `unserved` [is blocked](Self::is_blocked), or was for over a tenth of the limit and has been free
    /// for less than a whole one by `now`. A timeout of up to half of the limit leaves the store time enough.
    pub fn was_blocked(&self, plan: &Plan, unserved: &Unserved, healed: Time, now: Time) -> bool {
        let (limit, parts) = (plan.store.ready.heal, unserved.parts());
        let was_freed_late = |(part, gap): &(Unserved, Interval)| {
            parts.contains(part)
                && gap.from.0 <= healed.0
                && gap.until.since(healed) > limit / 10
                && now.since(gap.until) < limit
        };
        self.is_blocked(plan, unserved, healed)
            || plan.workload.timeout > limit / 2 && self.reports.borrow().send_gaps.iter().any(was_freed_late)
    }

    /// As [`Self::down`], for keys alone.
    pub fn down_key(&self, plan: &Plan, wait: Interval, healed: Time) -> Option<(Unserved, Interval)> {
        let keys = self.reports.borrow().down_keys.clone().into_iter();
        let keys = keys.filter(|(key, _)| !self.was_blocked(plan, key, healed, wait.until));
        let during =
            |tried: Time| Interval { from: self.skip_absences(Time(tried.0.max(wait.from.0))), ..wait };
        keys.map(|(key, tried)| (key, during(tried)))
            .find(|&(_, during)| self.has_had_its_limit(plan, during))
    }

    /// `from`, plus the time for which some driver has been absent since then.
    pub fn skip_absences(&self, from: Time) -> Time {
        from + self.time_absent(Interval { from, until: Time(i64::MAX) })
    }

    fn time_absent(&self, Interval { from, until }: Interval) -> Duration {
        let within = |it: &Interval| Time(it.until.0.min(until.0)).since(Time(it.from.0.max(from.0)));
        self.reports.borrow().absences.iter().map(within).sum()
    }

    /// Whether a request was outstanding in `window`. A wait is reported only when it ends, so the answer is no only
    /// once the drivers have sent requests a whole `operation_timeout` later, or have stayed silent for too long.
    pub async fn overlapped(&self, window: Interval, operation_timeout: Duration) -> bool {
        let is_known = |reports: &Arc<Reports>| {
            reports.overlaps(window) || reports.has_sent_since(window.until + operation_timeout)
        };
        timeout(LOAD_SILENCE_TIMEOUT + operation_timeout, self.subscribe().wait_for(is_known)).await.ok();
        self.reports.borrow().overlaps(window)
    }

    /// Returns once a write that was sent after `since` is known to have succeeded.
    pub async fn await_write(&self, since: Time) {
        self.subscribe()
            .wait_for(|reports| reports.last_write.is_some_and(|sent| sent.0 > since.0))
            .await
            .ok();
    }

    /// Whether the store has served a write, and a read if `plan` has any, that were sent after `since`.
    fn is_served(&self, plan: &Plan, since: Time) -> bool {
        self.reports.borrow().last_service(plan).is_some_and(|served| served.since(since) > MARGIN)
    }

    /// What the store has yet to serve, of the requests that were sent after `since`.
    pub fn unserved(&self, plan: &Plan, since: Time) -> Option<Unserved> {
        let reports = self.reports.borrow();
        let is_unserved = |last: Option<Time>| last.is_none_or(|last| last.since(since) <= MARGIN);
        let silent = reports.nodes.iter().filter(|(_, last)| is_unserved(**last));
        let silent: Nodes = silent.map(|(&node, _)| node).collect();
        if is_unserved(reports.last_write) {
            Some(Unserved::Writes)
        } else if plan.workload.observes() && is_unserved(reports.last_read) {
            Some(Unserved::Reads)
        } else if plan.serves() == Serves::All && !silent.is_empty() {
            Some(Unserved::Nodes(silent))
        } else {
            // A driver that replaces another has to find the waiting keys again.
            let is_sampled = |tried: Time| {
                is_unserved(Some(tried)) || reports.resampled_at().is_some_and(|at| tried.0 <= at.0)
            };
            let waiting = |key: Option<Waiting>| Some(key.filter(|it| is_sampled(it.tried))?.key);
            // A driver reads a key before it retries a write, so a key that can't be read is not written either.
            (waiting(reports.unreadable_key).map(Unserved::ReadOfKey))
                .or(waiting(reports.unserved_key).map(Unserved::Key))
        }
    }

    /// A group that has had no success since a call that was sent `before` then hung.
    pub fn hung_key(&self, before: Time) -> Option<adapters::Key> {
        let reports = self.reports.borrow();
        reports.hung_keys.iter().find(|(_, sent)| sent.0 <= before.0).map(|&(key, _)| adapters::Key(key))
    }

    /// Whether `wait` has exceeded `store.ready.heal`, not counting up to 30 s in which the tester was stalled.
    pub fn is_overdue(&self, plan: &Plan, wait: Interval) -> bool {
        self.has_exceeded(plan, wait, plan.store.ready.heal)
    }

    /// As [`Self::is_overdue`], for any `limit`.
    pub fn has_exceeded(&self, plan: &Plan, wait: Interval, limit: Duration) -> bool {
        wait.until.since(wait.from) >= limit + self.time_stalled(plan, wait).min(LOAD_SILENCE_TIMEOUT)
    }

    /// Whether `wait` has exceeded `store.ready.heal`, not counting any time in which the tester was stalled.
    pub fn has_had_its_limit(&self, plan: &Plan, wait: Interval) -> bool {
        wait.until.since(wait.from) >= plan.store.ready.heal + self.time_stalled(plan, wait)
    }

    /// How long the tester was stalled within `wait`, including the time that no report covers yet.
    fn time_stalled(&self, plan: &Plan, wait: Interval) -> Duration {
        let reports = self.reports.borrow();
        let until = Time(reports.as_of.unwrap_or(wait.until).0.min(wait.until.0).max(wait.from.0));
        reports.time_stalled(Interval { until, ..wait }, plan.longest_lull()) + wait.until.since(until)
    }

    /// When the drivers' latest report was made, or `now` if that is unknown.
    pub fn as_of(&self, now: Time) -> Time {
        self.reports.borrow().as_of.unwrap_or(now)
    }

    /// Whether some key is failing, or has waited for longer than a healthy store takes to answer.
    pub fn has_lingering_key(&self, now: Time) -> bool {
        let (as_of, reports) = (self.as_of(now), self.reports.borrow());
        let mut oldest = reports.unserved_key.into_iter().chain(reports.unreadable_key);
        !reports.down_keys.is_empty() || oldest.any(|key| as_of.since(key.tried) > LINGER_TIME)
    }

    /// Whether the load may end: the store has served in its last quarter, or has missed its limit for that.
    pub fn may_end(&self, plan: &Plan, load: Interval) -> bool {
        let from = self.reports.borrow().last_service(plan).unwrap_or(load.from);
        self.is_served(plan, last_quarter(load).from) || self.is_overdue(plan, Interval { from, ..load })
    }
}

impl Reports {
    fn add(
        &mut self,
        DriverReport {
            stretches,
            outstanding,
            reads,
            writes,
            nodes,
            unserved_keys,
            unreadable_keys,
            unlucky_keys,
            hung_keys,
            key_tries,
            overload,
            has_successes,
            tries,
            as_of,
            ..
        }: DriverReport,
    ) {
        self.as_of = as_of.or(self.as_of);
        let named = self.absences.last().map_or(Time(0), |absence| absence.until);
        if !nodes.is_empty() {
            let down = |keys: &[(u64, Time)], unserved: fn(u64) -> Unserved| -> Vec<_> {
                let down = keys.iter().filter(|key| !unlucky_keys.contains(key));
                down.map(|&(key, tried)| (unserved(key), tried)).collect()
            };
            self.down_keys =
                [down(&unreadable_keys, Unserved::ReadOfKey), down(&unserved_keys, Unserved::Key)].concat();
            (self.overload, self.has_successes, self.hung_keys) = (overload, has_successes, hung_keys);
            self.add_sends(tries, key_tries);
        }
        for (known, reported) in
            [(&mut self.unserved_key, unserved_keys), (&mut self.unreadable_key, unreadable_keys)]
        {
            // A poll that no driver answered says nothing of nodes or keys.
            *known = match nodes.is_empty() {
                true => known.map(|known| Waiting { named, ..known }),
                false => Waiting::longest(reported, *known, named),
            };
        }
        if !nodes.is_empty() {
            self.nodes.retain(|known, _| nodes.iter().any(|(node, _)| node == known));
        }
        for (node, served) in nodes {
            let last = self.nodes.entry(node).or_default();
            *last = served.into_iter().chain(*last).max_by_key(|time| time.0);
        }
        self.last_read = reads.into_iter().chain(self.last_read).max_by_key(|time| time.0);
        self.last_write = writes.into_iter().chain(self.last_write).max_by_key(|time| time.0);
        merge(&mut self.stretches, stretches, MARGIN, MAX_STRETCHES);
        merge(&mut self.outstanding, outstanding, RESOLUTION, MAX_OUTSTANDING_SPANS);
    }

    fn add_sends(&mut self, tries: Vec<Tries>, key_tries: Vec<(u64, Tries)>) {
        let hung = self.tries.iter().any(|it| it.hangs);
        let keys = key_tries
            .iter()
            .map(|(key, it)| if it.observes { Unserved::ReadOfKey(*key) } else { Unserved::Key(*key) });
        let mut parts = Unserved::Nodes(self.nodes.keys().copied().collect()).parts();
        parts.extend(keys.chain([Unserved::Writes, Unserved::Reads]));
        parts.dedup();
        let earlier: Vec<_> =
            parts.into_iter().filter(|_| hung).filter_map(|it| Some((self.last_send(&it)?, it))).collect();
        (self.tries, self.key_tries) = (tries, key_tries);
        for (from, part) in earlier {
            if let Some(until) = self.last_send(&part).filter(|until| until.since(from) > LINGER_TIME) {
                self.send_gaps.push((part, Interval { from, until }));
            }
        }
        self.send_gaps.drain(..self.send_gaps.len().saturating_sub(MAX_STRETCHES));
    }

    /// The last request that could have served this `part`. If such requests hang on some nodes, it is the last to the one
    /// that was asked least recently, since that may be the leader while the others rightly refuse.
    fn last_send(&self, part: &Unserved) -> Option<Time> {
        let of_key = |key, observes| {
            self.key_tries
                .iter()
                .filter(move |(of, it)| *of == key && it.observes == observes)
                .map(|it| &it.1)
        };
        let tries: Vec<&Tries> = match part {
            Unserved::Writes => self.tries.iter().filter(|it| !it.observes).collect(),
            Unserved::Reads => self.tries.iter().filter(|it| it.observes).collect(),
            Unserved::Nodes(nodes) => self.tries.iter().filter(|it| nodes.contains(&it.node)).collect(),
            Unserved::Key(key) => of_key(*key, false).collect(),
            Unserved::ReadOfKey(key) => of_key(*key, true).collect(),
        };
        let last = |node: Option<NodeId>| {
            let tries = tries.iter().filter(|it| node.is_none_or(|node| node == it.node));
            tries.flat_map(|it| &it.issued).map(|sent| sent.0).max()
        };
        let hanging: Nodes = tries.iter().filter(|it| it.hangs).map(|it| it.node).collect();
        hanging.into_iter().filter_map(|node| last(Some(node))).min().or_else(|| last(None)).map(Time)
    }

    fn waiting(&self, unserved: &Unserved) -> Option<Waiting> {
        match unserved {
            Unserved::Key(_) => self.unserved_key,
            Unserved::ReadOfKey(_) => self.unreadable_key,
            Unserved::Writes | Unserved::Reads | Unserved::Nodes(_) => None,
        }
    }

    fn resampled_at(&self) -> Option<Time> {
        self.absences.last().map(|absence| absence.until + RESAMPLE_TIME)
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

    /// The latest time since which both a write and a read have succeeded, or a write if `plan` has no reads.
    fn last_service(&self, plan: &Plan) -> Option<Time> {
        let write = self.last_write?;
        let read = if plan.workload.observes() { self.last_read? } else { write };
        Some(Time(write.0.min(read.0)))
    }
}

impl Waiting {
    /// The key that has waited longest. It is first `named` now, unless it is the one that was `known`.
    fn longest(reported: Vec<(u64, Time)>, known: Option<Waiting>, named: Time) -> Option<Waiting> {
        let (key, tried) = reported.into_iter().min_by_key(|(_, tried)| tried.0)?;
        let same = known
            .filter(|it| it.key == key && tried.since(it.tried).max(it.tried.since(tried)) <= PLACING_ERROR);
        Some(Waiting { key, tried, named: same.map_or(named, |same| same.named) })
    }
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
