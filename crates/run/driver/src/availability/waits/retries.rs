//! Which waiting key to ask for next, beside the load or in its place.

use std::time::Duration;

use adapters::Key;
use history::NodeId;
use tokio::time::Instant;

use super::{CAPACITY, KEY_GAP, Kind, Part, Retry, Subject, Wait, Waits};

/// The minimum interval between two retries of any key, unless retries are succeeding.
const GAP: Duration = Duration::from_millis(25);
/// The minimum interval between two probes of one key.
const PROBE_GAP: Duration = Duration::from_millis(5);

/// A request to send for a subject that waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    pub key: Key,
    pub part: Part,
    pub observes: bool,
    /// The node that it must go to, if any.
    pub node: Option<NodeId>,
    /// Whether it has waited for so long that it is worth sending to a node that is not answering.
    pub is_overdue: bool,
}

impl Waits {
    /// A node answers again, so the keys that have been waiting are worth a retry at once. Many lanes recover
    /// together, so a write that has just been sent gets time to be answered. A second would overwrite it unread.
    pub fn recovered(&mut self, now: Instant) {
        for wait in self.waits.iter_mut().filter(|wait| now - wait.since > 2 * GAP) {
            let is_writing =
                wait.subject.kind != Kind::Read && wait.retry == Retry::Directly && wait.in_flight > 0;
            wait.due = if is_writing { wait.due.min(wait.last_asked + 4 * GAP) } else { now };
        }
        self.next_retry = now;
    }

    /// Offers `send` the retries that are due until it takes one. They are few, to leave the workers to the load, and
    /// take turns, so that a key which stays down does not hold up the rest.
    pub fn retry<T>(&mut self, now: Instant, send: impl FnMut(Due) -> Option<T>) -> Option<T> {
        if self.burst == 0 && now < self.next_retry {
            return None;
        }
        let sent = self.offer(now, |wait| (wait.due <= now).then_some(wait.due), send);
        self.burst = if sent.is_some() { self.burst.saturating_sub(1) } else { 0 };
        self.next_retry = now + GAP;
        sent
    }

    /// As [`retry`](Self::retry), while there is no load. The oldest key gets every second probe, so that one key at
    /// least is asked for many times, however many wait.
    pub fn probe<T>(&mut self, now: Instant, send: impl FnMut(Due) -> Option<T>) -> Option<T> {
        let (by_age, patience) = (!self.was_oldest_probed, PROBE_GAP.max(self.limit / 16));
        let rank = |wait: &Wait| {
            let is_due = now - wait.last_asked >= if wait.in_flight > 0 { patience } else { PROBE_GAP };
            is_due.then_some(if by_age { wait.since } else { wait.last_asked })
        };
        self.offer(now, rank, send).inspect(|_| self.was_oldest_probed = by_age)
    }

    /// The groups that wait for a request which only their workload's own steps can make, the oldest first.
    pub fn unretried(&self, now: Instant) -> Vec<Key> {
        let is_wanted = |wait: &&Wait| !wait.is_retried() && (wait.has_failed || wait.is_hanging(now));
        self.waits.iter().filter(is_wanted).filter_map(|wait| wait.subject.key).collect()
    }

    /// Offers `find` each group whose read has failed, and that the load has not read again for a while. Without another
    /// read its wait would be released, and a group that stays unreadable until the next fault would owe nothing.
    pub fn neglected<T>(&mut self, now: Instant, mut find: impl FnMut(Key) -> Option<T>) -> Option<T> {
        let patience = self.limit / 16;
        let is_neglected = |wait: &&mut Wait| {
            let is_idle = wait.in_flight == 0 && now - wait.last_asked >= patience;
            wait.subject.kind == Kind::Read && !wait.is_retried() && is_idle && wait.due <= now
        };
        self.waits.iter_mut().filter(is_neglected).find_map(|wait| {
            wait.due = now + GAP;
            find(wait.subject.key?)
        })
    }

    /// Whether a key is overdue, by less than a second limit, and none has had enough probes to be judged. The oldest may
    /// never get any, since a write's probes are reads until one succeeds.
    pub fn lacks_probes(&self, now: Instant) -> bool {
        self.waits
            .first()
            .is_some_and(|oldest| (self.limit / 2..self.limit * 2).contains(&(now - oldest.since)))
            && self.waits.iter().all(|wait| wait.stretch.probes() < results::event_log::Subject::MIN_PROBES)
    }

    /// Whether a probe may be sent ahead of the fixed rate.
    pub fn take_extra_probe(&mut self) -> bool {
        self.extra_probes.checked_sub(1).inspect(|&left| self.extra_probes = left).is_some()
    }

    /// Each success earns two more requests at once. So a store that is back serves every waiting key within a few round
    /// trips, and the tester's own pace does not use up its limit.
    pub(super) fn note_progress(&mut self) {
        self.burst = (self.burst + 2).min(CAPACITY);
        self.extra_probes = (self.extra_probes + 2).min(CAPACITY);
    }

    /// A retry's read has succeeded, so its write may follow.
    pub(super) fn note_read(&mut self, read: Subject, issued: Instant, now: Instant) {
        let follows = |wait: &&mut Wait| {
            wait.retry == Retry::AfterARead
                && wait.subject.key == read.key
                && wait.first_retry.is_some_and(|retried| retried <= issued)
        };
        if let Some(wait) = self.waits.iter_mut().find(follows) {
            (wait.retry, wait.due) = (Retry::Directly, now);
            self.note_progress();
        }
    }

    /// Offers `send` the waits that have a `rank`, the lowest first.
    fn offer<T>(
        &mut self,
        now: Instant,
        rank: impl Fn(&Wait) -> Option<Instant>,
        mut send: impl FnMut(Due) -> Option<T>,
    ) -> Option<T> {
        let retried = self.waits.iter_mut().filter(|wait| wait.is_retried());
        let mut ranked: Vec<_> = retried.filter_map(|wait| Some((rank(wait)?, wait))).collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().find_map(|(_, wait)| {
            let sent = send(Due {
                key: wait.subject.key?,
                part: wait.subject.part,
                observes: wait.subject.kind == Kind::Read || wait.retry == Retry::AfterARead,
                node: wait.subject.node.filter(|_| wait.retry != Retry::AfterARead),
                is_overdue: now - wait.since > self.limit / 4,
            })?;
            (wait.due, wait.last_asked) = (now + KEY_GAP, now);
            wait.first_retry.get_or_insert(now);
            Some(sent)
        })
    }
}
