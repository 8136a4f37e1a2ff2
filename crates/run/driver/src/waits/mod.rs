//! The requests that the store has not served yet: which are waiting, since when, and which to send again.
//!
//! Every shard must serve again after a heal, but a black box does not name its shards. So the load itself is the
//! sample: a key waits from when a request for it is issued until one of the same kind succeeds. In a healthy store
//! that takes one round trip. A key whose shard is down stays, and is retried.
//!
//! Both engines and every phase use this one list. It does no I/O and concludes nothing: a wait that grows long is
//! [reported](Waits::take_reports) for the event log, from which the verdict judges it.

mod final_requests;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use adapters::Key;
use history::NodeId;
use plan::Plan;
use record::Answer;
use tokio::time::Instant;

pub use self::final_requests::FinalRequest;
use crate::written::push_within;

/// How many waits of one kind are sampled at once. As many more may begin with a failure.
pub const CAPACITY: usize = 32;
/// How long a request may go unanswered before its key is retried.
const SILENCE: Duration = Duration::from_millis(250);
/// The minimum interval between two retries of one key.
const KEY_GAP: Duration = Duration::from_millis(100);
/// The minimum interval between two retries of any key, unless retries are succeeding.
const GAP: Duration = Duration::from_millis(25);
/// The minimum interval between two probes of one key.
const PROBE_GAP: Duration = Duration::from_millis(5);
/// A correct store refuses a request now and then, so one that is not retried lags only after so many in a row.
const MIN_REFUSALS: u32 = 3;
/// A shorter gap between two ticks is only a busy host.
pub const MIN_STALL: Duration = Duration::from_secs(1);
/// How many waits are reported before they have lasted for half of the limit. An outage makes every key wait.
const MAX_REPORTED_EARLY: usize = 4;

/// A part of a group that one shard holds. The workload numbers them. A single key has only part 0.
pub type Part = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject {
    /// `None` stands for every key. A node that answers nothing is asked about so many that each may be asked once.
    pub key: Option<Key>,
    pub part: Part,
    pub kind: Kind,
    /// `None` if any node may serve it.
    pub node: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Write,
    /// A read or a dequeue.
    Read,
    /// A write that was waiting when the load ended.
    LastWrite,
    /// One kind of request of the final reads or the drain.
    Final(&'static str),
}

/// How a subject that waits is asked for again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    Directly,
    /// The write that failed may have taken effect after all, and the next one would hide that.
    AfterARead,
    /// The request needs a client's state, as a consumer's commit does, or its phase repeats it anyway. The subject
    /// waits only for as long as such requests keep coming.
    Never,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Served,
    Failed,
    /// An answer that is no service, such as `busy`. It ends a wait unless something has failed.
    Answered,
}

/// A request to send for a subject that waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    pub key: Key,
    pub part: Part,
    pub observes: bool,
    /// Whether it has waited for so long that it is worth sending to a node that is not answering.
    pub is_overdue: bool,
}

/// A stretch of a long wait. A stall of the driver ends one stretch, and the next begins after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub subject: Subject,
    pub since: Instant,
    pub until: Instant,
    pub attempts: u32,
    /// Those of the attempts that were sent while the load was out of the way, by an adapter that is known to work.
    pub probes: u32,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Unserved,
    Served,
    /// The driver has stopped asking.
    Released,
}

pub struct Waits {
    /// `store.ready.heal`.
    limit: Duration,
    longest_lull: Duration,
    /// The oldest first.
    waits: Vec<Wait>,
    reports: Vec<Report>,
    next_retry: Instant,
    /// How many retries may skip the [`GAP`]. Each success adds two, so that a recovery clears the list quickly.
    burst: usize,
    is_probing: bool,
    was_oldest_probed: bool,
    last_tick: Instant,
    /// For how long this driver has been frozen, or unable to send, in all.
    stalled: Duration,
    /// The latest waits that were reported as released. The next success of each is reported too.
    released: VecDeque<Subject>,
    has_released_final_request: bool,
    /// The kinds of call that have succeeded. Any other may be one that the adapter lacks.
    served_kinds: Vec<&'static str>,
}

struct Wait {
    subject: Subject,
    retry: Retry,
    since: Instant,
    /// [`Waits::stalled`] when the wait began.
    stalled_before: Duration,
    due: Instant,
    first_retry: Option<Instant>,
    /// When a request was last issued, held back or answered.
    last_asked: Instant,
    in_flight: u32,
    attempts: u32,
    has_failed: bool,
    stretch: Stretch,
    /// Up to when the wait has been reported.
    reported: Option<Instant>,
}

struct Stretch {
    since: Instant,
    attempts: u32,
    probes: u32,
}

impl Outcome {
    pub fn of(answer: &Answer) -> Outcome {
        if let Answer::Ok(_) = answer { Outcome::Served } else { Outcome::Failed }
    }
}

impl Subject {
    pub fn of(kind: Kind, key: Key, part: Part) -> Subject {
        Subject { key: Some(key), part, kind, node: None }
    }
}

impl Wait {
    fn is_retried(&self) -> bool {
        self.retry != Retry::Never
    }

    fn is_lagging(&self, now: Instant) -> bool {
        self.is_retried() || self.attempts >= MIN_REFUSALS && self.has_failed || self.is_hanging(now)
    }

    fn is_hanging(&self, now: Instant) -> bool {
        self.in_flight > 0 && now - self.since > SILENCE
    }

    /// The last moment at which the subject is known to have been wanted.
    fn wanted_until(&self, now: Instant) -> Instant {
        if self.is_retried() || self.in_flight > 0 { now } else { self.last_asked }
    }

    fn report(&mut self, state: State, until: Instant) -> Report {
        let Stretch { since, attempts, probes } = self.stretch;
        self.reported = Some(until);
        Report { subject: self.subject, since, until: until.max(since), attempts, probes, state }
    }
}

impl Waits {
    pub fn new(plan: &Plan, now: Instant) -> Waits {
        Waits {
            limit: plan.store.ready.heal,
            longest_lull: plan.longest_lull(),
            waits: Vec::new(),
            reports: Vec::new(),
            next_retry: now,
            burst: 0,
            is_probing: false,
            was_oldest_probed: false,
            last_tick: now,
            stalled: Duration::ZERO,
            released: VecDeque::new(),
            has_released_final_request: false,
            served_kinds: Vec::new(),
        }
    }

    /// Call it for each request. It begins a wait if there is room in the sample.
    pub fn issued(&mut self, subject: Subject, retry: Retry, now: Instant) {
        let index = self.position(subject).or_else(|| {
            let sampled = self.waits.iter().filter(|wait| wait.subject.kind == subject.kind).count();
            (sampled < CAPACITY || subject.key.is_none()).then(|| self.begin(subject, retry, now))
        });
        let Some(wait) = index.map(|index| &mut self.waits[index]) else { return };
        (wait.in_flight, wait.last_asked) = (wait.in_flight + 1, now);
        wait.attempts = wait.attempts.saturating_add(1);
        wait.stretch.attempts = wait.stretch.attempts.saturating_add(1);
        wait.stretch.probes = wait.stretch.probes.saturating_add(self.is_probing.into());
    }

    /// Learns the outcome of a request that was `issued` then. One from before the wait shows nothing.
    pub fn settled(&mut self, subject: Subject, issued: Instant, outcome: Outcome, now: Instant) {
        if subject.kind == Kind::Read && outcome == Outcome::Served {
            self.note_read(subject, issued, now);
        }
        if outcome == Outcome::Served {
            return self.served(subject, issued, now);
        }
        let Some(index) = self.position(subject).filter(|&index| self.waits[index].since <= issued) else {
            return;
        };
        let wait = &mut self.waits[index];
        (wait.in_flight, wait.last_asked) = (wait.in_flight.saturating_sub(1), now);
        if outcome == Outcome::Failed {
            wait.has_failed = true;
            wait.due = if wait.first_retry.is_none() { now } else { wait.due };
        } else if !wait.has_failed {
            self.end(index, State::Served, now);
        }
    }

    /// Makes `subject` wait from `now`, even if its request was not sampled or got an answer.
    pub fn refused(&mut self, subject: Subject, retry: Retry, now: Instant) {
        let index = self.position(subject).or_else(|| {
            let failing = self.waits.iter().filter(|it| it.subject.kind == subject.kind && it.has_failed);
            (failing.count() < CAPACITY).then(|| self.begin(subject, retry, now))
        });
        let Some(wait) = index.map(|index| &mut self.waits[index]) else { return };
        (wait.has_failed, wait.last_asked, wait.attempts) = (true, now, wait.attempts.max(1));
        wait.due = wait.due.min(now + KEY_GAP);
    }

    /// As [`refused`](Self::refused), for a request that was not [issued](Self::issued) for this subject.
    pub fn answered_with_refusal(&mut self, subject: Subject, retry: Retry, now: Instant) {
        self.issued(subject, retry, now);
        self.settled(subject, now, Outcome::Failed, now);
        self.refused(subject, retry, now);
    }

    /// Ends the wait, if it began by the time at which a request that has succeeded was `issued`.
    pub fn served(&mut self, subject: Subject, issued: Instant, now: Instant) {
        if let Some(index) = self.released.iter().position(|&released| released == subject) {
            self.released.remove(index);
            let (attempts, probes, state) = (0, 0, State::Served);
            self.reports.push(Report { subject, since: now, until: now, attempts, probes, state });
        }
        if let Some(index) = self.position(subject).filter(|&index| self.waits[index].since <= issued) {
            self.end(index, State::Served, now);
        }
    }

    /// A request is waiting for a node that can take it, so its subject is still wanted.
    pub fn held_back(&mut self, subject: Subject, now: Instant) {
        if let Some(index) = self.position(subject) {
            self.waits[index].last_asked = now;
        }
    }

    /// The load writes no more to a group that has retired, except by retries.
    pub fn retire(&mut self, group: Key, now: Instant) {
        let writes = |subject: Subject| (subject.key, subject.kind) == (Some(group), Kind::Write);
        self.release(now, |wait| writes(wait.subject) && !wait.is_retried());
    }

    /// Ends every wait, and returns the parts whose writes were being retried.
    pub fn release_all(&mut self, now: Instant) -> Vec<(Key, Part)> {
        let writes = self.waits.iter().filter(|wait| wait.is_retried() && wait.subject.kind != Kind::Read);
        let parts = writes.filter_map(|wait| Some((wait.subject.key?, wait.subject.part))).collect();
        self.release(now, |_| true);
        self.has_released_final_request = false;
        parts
    }

    /// The key of this `kind` that has lagged for longest, and since when.
    pub fn oldest(&self, kind: Kind, now: Instant) -> Option<(Key, Instant)> {
        let oldest = self.waits.iter().find(|wait| wait.subject.kind == kind && wait.is_lagging(now))?;
        Some((oldest.subject.key?, oldest.since))
    }

    /// Whether some wait of this `kind` has yet to last for a whole limit in which the driver was sending.
    pub fn has_time_left(&self, kind: Kind, now: Instant) -> bool {
        let allowed = |wait: &Wait| self.limit + self.limit / 16 + (self.stalled - wait.stalled_before);
        self.waits.iter().any(|wait| wait.subject.kind == kind && now - wait.since < allowed(wait))
    }

    /// Whether a request of the final reads or the drain was failing when it was last sent.
    pub fn has_unanswered_final_request(&self) -> bool {
        let is_failing = |wait: &Wait| matches!(wait.subject.kind, Kind::Final(_)) && wait.has_failed;
        self.has_released_final_request || self.waits.iter().any(is_failing)
    }

    /// The nodes that owe each request of the final reads which keeps failing, or `None` if any would do.
    pub fn failing_nodes(&self) -> impl Iterator<Item = Option<NodeId>> {
        self.waits.iter().filter(|it| it.has_failed && it.attempts >= MIN_REFUSALS).map(|it| it.subject.node)
    }

    /// A node answers again, so the keys that have been waiting are worth a retry at once.
    pub fn recovered(&mut self, now: Instant) {
        self.waits.iter_mut().filter(|wait| now - wait.since > 2 * GAP).for_each(|wait| wait.due = now);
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

    /// Whether the requests from now on are sent with the load out of the way.
    pub fn set_probing(&mut self, is_probing: bool) {
        self.is_probing = is_probing;
    }

    /// Call it many times a second, with the time of the driver's `last_send`.
    pub fn tick(&mut self, last_send: Option<Instant>, now: Instant) {
        self.note_freeze(now);
        let passed = now - std::mem::replace(&mut self.last_tick, now);
        if last_send.is_none_or(|sent| now - sent > self.longest_lull) {
            self.note_stall(passed);
        }
        // The controller may take a while between two rounds of final reads.
        let limit = self.limit;
        let idle = |wait: &Wait| if let Kind::Final(_) = wait.subject.kind { limit } else { limit / 4 };
        self.release(now, |wait| now - wait.wanted_until(now) > idle(wait));
        for (index, wait) in self.waits.iter_mut().enumerate() {
            let until = wait.wanted_until(now);
            let is_wanted = index < MAX_REPORTED_EARLY || until - wait.since >= limit / 2;
            if is_wanted && until - wait.reported.unwrap_or(wait.since).max(wait.stretch.since) >= limit / 8 {
                self.reports.push(wait.report(State::Unserved, until));
            }
        }
    }

    /// Brings the report of each long wait up to `now`.
    pub fn report_all(&mut self, now: Instant) {
        self.note_freeze(now);
        self.report_until(now);
    }

    /// Each wait is reported at every eighth of the store's limit, and when it ends. A shorter one never is.
    pub fn take_reports(&mut self) -> Vec<Report> {
        for report in &mut self.reports {
            if matches!(report.subject.kind, Kind::Final(kind) if !self.served_kinds.contains(&kind)) {
                report.probes = 0;
            }
        }
        std::mem::take(&mut self.reports)
    }

    fn position(&self, subject: Subject) -> Option<usize> {
        self.waits.iter().position(|wait| wait.subject == subject)
    }

    fn begin(&mut self, subject: Subject, retry: Retry, now: Instant) -> usize {
        self.note_freeze(now);
        self.waits.push(Wait {
            subject,
            retry,
            since: now,
            stalled_before: self.stalled,
            due: now + SILENCE,
            first_retry: None,
            last_asked: now,
            in_flight: 0,
            attempts: 0,
            has_failed: false,
            stretch: Stretch { since: now, attempts: 0, probes: 0 },
            reported: None,
        });
        self.waits.len() - 1
    }

    fn end(&mut self, index: usize, state: State, now: Instant) {
        self.note_freeze(now);
        let mut wait = self.waits.remove(index);
        let until = if state == State::Served { now } else { wait.wanted_until(now) };
        if wait.reported.is_some() || until - wait.since >= self.limit / 2 {
            self.reports.extend([State::Unserved, state].map(|state| wait.report(state, until)));
            if state == State::Released {
                push_within(&mut self.released, wait.subject, CAPACITY);
            }
        }
        match state {
            State::Served if wait.first_retry.is_some() => self.burst = (self.burst + 2).min(CAPACITY),
            State::Released if matches!(wait.subject.kind, Kind::Final(_)) => {
                self.has_released_final_request |= wait.attempts >= MIN_REFUSALS
            }
            _ => {}
        }
    }

    fn release(&mut self, now: Instant, is_over: impl Fn(&Wait) -> bool) {
        while let Some(index) = self.waits.iter().position(&is_over) {
            self.end(index, State::Released, now);
        }
    }

    /// A retry's read has succeeded, so its write may follow.
    fn note_read(&mut self, read: Subject, issued: Instant, now: Instant) {
        let follows = |wait: &&mut Wait| {
            wait.retry == Retry::AfterARead
                && wait.subject.key == read.key
                && wait.first_retry.is_some_and(|retried| retried <= issued)
        };
        if let Some(wait) = self.waits.iter_mut().find(follows) {
            (wait.retry, wait.due) = (Retry::Directly, now);
            self.burst = (self.burst + 2).min(CAPACITY);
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
                is_overdue: now - wait.since > self.limit / 4,
            })?;
            (wait.due, wait.last_asked) = (now + KEY_GAP, now);
            wait.first_retry.get_or_insert(now);
            Some(sent)
        })
    }

    /// After a freeze, an answer may be handled before the next tick.
    fn note_freeze(&mut self, now: Instant) {
        let gap = now - self.last_tick;
        if gap >= MIN_STALL {
            self.last_tick = now;
            self.note_stall(gap);
        }
    }

    /// The `stall` has ended at the last tick.
    fn note_stall(&mut self, stall: Duration) {
        self.report_until(self.last_tick - stall);
        self.stalled += stall;
        for wait in &mut self.waits {
            wait.stretch = Stretch { since: self.last_tick, attempts: 0, probes: 0 };
            if !wait.is_retried() {
                wait.last_asked = self.last_tick.min(wait.last_asked + stall);
            }
        }
    }

    fn report_until(&mut self, time: Instant) {
        for wait in &mut self.waits {
            let until = wait.wanted_until(time).min(time);
            if wait.reported.is_some_and(|reported| until > reported.max(wait.stretch.since)) {
                self.reports.push(wait.report(State::Unserved, until));
            }
        }
    }
}
