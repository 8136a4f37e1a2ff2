//! The requests that the store has not served yet: which are waiting, since when, and which to send again.
//!
//! Every shard must serve again after a heal, but a black box does not name its shards. So the load itself is the
//! sample: a key waits from when a request for it is issued until one of the same kind succeeds. In a healthy store
//! that takes one round trip. A key whose shard is down stays, and is retried.
//!
//! Both engines and every phase use this one list. It does no I/O and concludes nothing: a wait that grows long is
//! [reported](Waits::take_reports) for the event log, from which the verdict judges it.

mod controls;
mod final_requests;
mod hung_nodes;
mod reports;
mod retries;
mod stretch;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use adapters::Key;
use history::NodeId;
use plan::{Plan, Serves};
use record::Answer;
use results::obligations::Classifier;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use self::controls::ControlCounts;
pub use self::final_requests::FinalRequest;
pub use self::reports::{MIN_STALL, Report, State};
pub use self::retries::Due;
use self::stretch::Stretch;
use crate::availability::limit_clock::LimitClock;
use crate::bounded::push_within;
use crate::engine::job::Retries;

/// How many waits of one kind are sampled at once. As many more may begin with a failure.
pub const CAPACITY: usize = 32;
/// How long a request may go unanswered before its key is retried.
const SILENCE: Duration = Duration::from_millis(250);
/// The minimum interval between two retries of one key.
const KEY_GAP: Duration = Duration::from_millis(100);
/// A correct store refuses a request now and then, so one that is not retried lags only after so many in a row.
const MIN_REFUSALS: u32 = 3;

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

pub struct Waits {
    /// `store.ready.heal`.
    limit: Duration,
    pub limit_clock: Arc<LimitClock>,
    longest_lull: Duration,
    /// The oldest first.
    waits: Vec<Wait>,
    reports: Vec<Report>,
    controls: ControlCounts,
    next_retry: Instant,
    /// How many retries may skip the [`GAP`]. Each success adds two, so that a recovery clears the list quickly.
    burst: usize,
    /// How many probes may be sent beyond their fixed rate.
    extra_probes: usize,
    classifier: Classifier,
    /// Since when the load has been out of the way, unless it is running.
    probing_since: Option<Instant>,
    is_cut_off: bool,
    /// The writes that were being retried when the driver was cut off.
    put_off: Vec<(Subject, Retry)>,
    was_oldest_probed: bool,
    last_tick: Instant,
    /// For how long this driver has been frozen, or unable to send, in all.
    stalled: Duration,
    last_stall: Option<Instant>,
    /// The latest waits that were reported as released. The next success of each is reported too.
    released: VecDeque<Subject>,
    has_released_final_request: bool,
    /// The kinds of call that have succeeded. Any other may be one that the adapter lacks.
    served_kinds: Vec<&'static str>,
    /// `None` unless the store has several nodes, each of which serves.
    retry_at_hung_nodes: Option<Retry>,
    /// When each node last answered a write.
    answered_writes: FxHashMap<NodeId, Instant>,
    /// How many writes that are not retried were refused in a row, by their part, in whichever groups, and when the last was.
    refusals_in_a_row: FxHashMap<Part, (u32, Instant)>,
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
    /// Since when the subject has been retried, or has been refused [`MIN_REFUSALS`] times.
    persistent_since: Option<Instant>,
    /// Whether the same part has been refused that often in all groups together.
    is_widely_refused: bool,
    stretch: Stretch,
    /// Up to when the wait has been reported.
    reported: Option<Instant>,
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
        self.persistent_since.is_some() || self.is_widely_refused || self.is_hanging(now)
    }

    /// Call it after each request and each failure.
    fn note_persistence(&mut self, now: Instant) {
        if self.attempts >= MIN_REFUSALS && self.has_failed {
            self.persistent_since.get_or_insert(now);
        }
    }

    fn is_hanging(&self, now: Instant) -> bool {
        self.in_flight > 0 && now - self.since > SILENCE
    }

    /// The last moment at which the subject is known to have been wanted.
    fn wanted_until(&self, now: Instant) -> Instant {
        if self.is_retried() || self.in_flight > 0 { now } else { self.last_asked }
    }
}

impl Waits {
    pub fn new(plan: &Plan, now: Instant) -> Waits {
        Waits {
            limit: plan.store.ready.heal,
            limit_clock: Arc::default(),
            longest_lull: plan.longest_lull(),
            waits: Vec::new(),
            reports: Vec::new(),
            controls: ControlCounts::since(now),
            next_retry: now,
            burst: 0,
            extra_probes: 0,
            classifier: Classifier::of(&plan.workload),
            probing_since: None,
            is_cut_off: false,
            put_off: Vec::new(),
            was_oldest_probed: false,
            last_tick: now,
            stalled: Duration::ZERO,
            last_stall: None,
            released: VecDeque::new(),
            has_released_final_request: false,
            served_kinds: Vec::new(),
            retry_at_hung_nodes: (plan.serves() == Serves::All && plan.store.node_ids().count() > 1).then(
                || {
                    // A group model's retry makes its own reads.
                    plan.workload
                        .model
                        .group()
                        .map_or_else(|| Retries::of(&plan.workload).of_writes(), |_| Retry::Directly)
                },
            ),
            answered_writes: FxHashMap::default(),
            refusals_in_a_row: FxHashMap::default(),
        }
    }

    /// Call it for each request. It begins a wait if there is room in the sample.
    pub fn issued(&mut self, subject: Subject, retry: Retry, to: Option<NodeId>, now: Instant) {
        let index = self.position(subject).or_else(|| {
            let sampled = self.waits.iter().filter(|wait| wait.subject.kind == subject.kind).count();
            (sampled < self.room(subject) || subject.key.is_none()).then(|| self.begin(subject, retry, now))
        });
        let Some(wait) = index.map(|index| &mut self.waits[index]) else { return };
        (wait.in_flight, wait.last_asked) = (wait.in_flight + 1, now);
        wait.attempts = wait.attempts.saturating_add(1);
        wait.stretch.add(self.probing_since.is_some(), to, now);
        wait.note_persistence(now);
    }

    /// Learns the outcome of a request that was `issued` then. One from before the wait shows nothing.
    pub fn settled(&mut self, subject: Subject, issued: Instant, outcome: Outcome, now: Instant) {
        self.count_control(subject, issued, outcome, now);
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
        wait.stretch.note_end(issued);
        if outcome == Outcome::Failed {
            wait.has_failed = true;
            wait.note_persistence(now);
            wait.due = if wait.first_retry.is_none() { now } else { wait.due };
        } else if !wait.has_failed {
            self.end(index, State::Served, now);
        }
    }

    /// Makes `subject` wait from `now`, even if its request was not sampled or got an answer.
    pub fn refused(&mut self, subject: Subject, retry: Retry, now: Instant) {
        let index = self.position(subject).or_else(|| {
            let failing = self.waits.iter().filter(|it| it.subject.kind == subject.kind && it.has_failed);
            (failing.count() < self.room(subject)).then(|| self.begin(subject, retry, now))
        });
        let Some(wait) = index.map(|index| &mut self.waits[index]) else { return };
        (wait.has_failed, wait.last_asked, wait.attempts) = (true, now, wait.attempts.max(1));
        wait.note_persistence(now);
        wait.due = wait.due.min(now + KEY_GAP);
        if retry == Retry::Never && subject.kind == Kind::Write {
            let (refusals, last) = self.refusals_in_a_row.entry(subject.part).or_insert((0, now));
            *refusals = if now - *last > self.limit / 4 { 1 } else { refusals.saturating_add(1) };
            *last = now;
            wait.is_widely_refused = *refusals >= MIN_REFUSALS;
        }
    }

    /// As [`refused`](Self::refused), for a request that was not [issued](Self::issued) for this subject.
    pub fn answered_with_refusal(&mut self, subject: Subject, retry: Retry, now: Instant) {
        self.issued(subject, retry, None, now);
        self.settled(subject, now, Outcome::Failed, now);
        self.refused(subject, retry, now);
    }

    /// Ends the wait, if it began by the time at which a request that has succeeded was `issued`.
    pub fn served(&mut self, subject: Subject, issued: Instant, now: Instant) {
        if subject.kind == Kind::Write && !self.refusals_in_a_row.is_empty() {
            self.refusals_in_a_row.remove(&subject.part);
        }
        if let Some(index) = self.released.iter().position(|&released| released == subject) {
            self.released.remove(index);
            let (attempts, probes, sporadic_for, state) = (0, 0, Duration::ZERO, State::Served);
            self.reports.push(Report {
                subject,
                since: now,
                until: now,
                attempts,
                probes,
                probes_by_node: Vec::new(),
                failures_by_class: Vec::new(),
                sporadic_for,
                state,
            });
        }
        if let Some(index) = self.position(subject).filter(|&index| self.waits[index].since <= issued) {
            self.waits[index].stretch.note_success(issued, now);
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
        let subjects =
            writes.map(|wait| wait.subject).chain(self.put_off.drain(..).map(|(subject, _)| subject));
        let parts = subjects
            .filter(|subject| !subject.is_hung_node())
            .filter_map(|subject| Some((subject.key?, subject.part)))
            .collect();
        self.release(now, |_| true);
        self.has_released_final_request = false;
        parts
    }

    /// The key of this `kind` that has lagged for longest, and since when.
    pub fn oldest(&self, kind: Kind, now: Instant) -> Option<(Key, Instant)> {
        let oldest = self.waits.iter().find(|wait| wait.subject.kind == kind && wait.is_lagging(now))?;
        Some((oldest.subject.key?, oldest.since))
    }

    /// Each key whose read or write lags, and since when.
    pub fn lagging(&self, now: Instant) -> impl Iterator<Item = (Key, Instant)> {
        let lags =
            move |wait: &&Wait| matches!(wait.subject.kind, Kind::Read | Kind::Write) && wait.is_lagging(now);
        self.waits.iter().filter(lags).filter_map(|wait| Some((wait.subject.key?, wait.since)))
    }

    /// Whether some wait of this `kind` has yet to last for a whole limit in which the driver was sending.
    pub fn has_time_left(&self, kind: Kind, now: Instant) -> bool {
        let allowed = |wait: &Wait| self.limit + self.limit / 16 + (self.stalled - wait.stalled_before);
        self.waits.iter().any(|wait| {
            wait.subject.kind == kind && !self.limit_clock.has_run_out(allowed(wait), wait.since, now)
        })
    }

    /// Whether the requests from now on are sent with the load out of the way.
    pub fn set_probing(&mut self, is_probing: bool, now: Instant) {
        self.probing_since = is_probing.then(|| self.probing_since.unwrap_or(now));
        self.extra_probes = if is_probing { self.extra_probes } else { 0 };
    }

    /// The keys of a driver that no node accepts a connection from show nothing about their shards, so they don't wait.
    /// Those whose writes were failing already do again once it is connected.
    pub fn set_cut_off(&mut self, is_cut_off: bool, now: Instant) {
        self.is_cut_off = is_cut_off;
        if !is_cut_off {
            return std::mem::take(&mut self.put_off)
                .into_iter()
                .for_each(|(subject, retry)| self.refused(subject, retry, now));
        }
        let writes = self.waits.iter().filter(|wait| wait.is_retried() && wait.subject.kind == Kind::Write);
        self.put_off.extend(writes.map(|wait| (wait.subject, wait.retry)));
        self.release(now, |wait| matches!(wait.subject.kind, Kind::Write | Kind::Read));
    }

    fn room(&self, subject: Subject) -> usize {
        if self.is_cut_off && matches!(subject.kind, Kind::Write | Kind::Read) { 0 } else { CAPACITY }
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
            persistent_since: (retry != Retry::Never).then_some(now),
            is_widely_refused: false,
            stretch: Stretch::since(now),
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
            State::Served
                if wait.first_retry.is_some() || wait.has_failed && self.probing_since.is_some() =>
            {
                self.note_progress()
            }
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
}
