//! The messages that a drain enqueues itself, to learn from their delivery how far the store has got.
//!
//! A store may hold back its last few messages until more arrive, so while a probe is late the drain sends
//! *fillers* after it. The store owes a filler like any other message, provided that markers follow it. The fillers of the
//! last markers may be held back for good, so only they are recorded as [unowed](history::Reply::Unowed).

use std::collections::VecDeque;
use std::fmt;
use std::iter::repeat_n;
use std::time::Duration;

use adapters::Key;
use history::OpId;
use record::Answer;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::sweep::Deliveries;
use super::{Drain, NotDrained, POLL_INTERVALS, queues, run};
use crate::engine::job::{Intent, Job, Source};
use crate::engine::lanes::Lanes;
use crate::queues::unacknowledged::Unacknowledged;

/// Fillers sent after each sweep that ends without a probe: the minimum for one queue, and the maximum for
/// all queues.
const MIN_FILLERS: usize = 8;
const MAX_FILLERS: usize = 4096;
/// For one queue, in each step.
const MAX_FILLERS_OF_A_SEARCH: usize = 24;
/// If enqueues fail and none is accepted for this long, their queues may be full.
const SWEEP_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A message whose first delivery is not acknowledged. It has arrived when it is delivered again.
    Canary,
    Marker,
    /// A marker that no other follows.
    LastMarker,
}

impl Kind {
    /// How many probes each queue gets. One canary could be delivered twice by chance, and one marker reaches
    /// only one partition.
    fn per_queue(self) -> usize {
        match self {
            Kind::Canary => 2,
            Kind::Marker | Kind::LastMarker => 8,
        }
    }

    pub fn verb(self) -> &'static str {
        match self {
            Kind::Canary => "redeliver",
            Kind::Marker | Kind::LastMarker => "deliver",
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Kind::Canary => "canary",
            Kind::Marker | Kind::LastMarker => "marker",
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Probe,
    Filler,
}

/// The probes of one kind that the store has acknowledged, and the fillers that followed them.
pub struct Probes {
    kind: Kind,
    sent: FxHashMap<Key, Sent>,
    unacknowledged: Unacknowledged,
}

#[derive(Default)]
struct Sent {
    probes: Vec<i64>,
    fillers: Vec<i64>,
    /// Its acknowledgement may have come after the timeout, and then the record has it.
    has_unknown_filler: bool,
}

impl Probes {
    pub async fn send(kind: Kind, drain: &mut Drain<'_>, keys: &[Key]) -> anyhow::Result<Probes> {
        let unacknowledged = drain.worker_pool.unacknowledged();
        let mut probes = Probes { kind, sent: FxHashMap::default(), unacknowledged };
        drain.deliveries.close_fillers();
        probes.enqueue(drain, Role::Probe, keys.repeat(kind.per_queue())).await?;
        Ok(probes)
    }

    /// Sends unowed fillers, since the markers may have missed the partition that holds a missing message back.
    pub async fn push_through(drain: &mut Drain<'_>, keys: &[Key]) -> anyhow::Result<()> {
        let unacknowledged = drain.worker_pool.unacknowledged();
        let mut probes = Probes { kind: Kind::LastMarker, sent: FxHashMap::default(), unacknowledged };
        let each = (MAX_FILLERS / keys.len().max(1)).clamp(MIN_FILLERS, MAX_FILLERS_OF_A_SEARCH);
        probes.enqueue(drain, Role::Filler, keys.repeat(each)).await
    }

    /// Sends fillers to those of `keys` that have an undelivered probe, or to all if even a redelivery `is_overdue`, which a
    /// queue may have put at its tail. Their number doubles until one is delivered, since a consumer whose log has lost its
    /// tail skips as many new messages as were lost.
    pub async fn send_fillers(
        &mut self,
        drain: &mut Drain<'_>,
        keys: &[Key],
        is_overdue: bool,
    ) -> anyhow::Result<()> {
        let deliveries = &drain.deliveries;
        let is_late = |&key: &Key| is_overdue || !self.all_delivered(key, deliveries);
        let share = MAX_FILLERS / keys.len();
        let batch = |key: Key| {
            let fillers = &self.sent[&key].fillers;
            let is_moving = self.all_delivered(key, deliveries)
                || fillers.iter().any(|&value| deliveries.count(value) > 0);
            repeat_n(key, if is_moving { 0 } else { fillers.len().min(share) }.max(MIN_FILLERS))
        };
        let keys = keys.iter().copied().filter(is_late).flat_map(batch).collect();
        self.enqueue(drain, Role::Filler, keys).await
    }

    /// A filler serves as well as a canary, but says nothing of the partition that a marker went to.
    fn all_delivered(&self, key: Key, deliveries: &Deliveries) -> bool {
        let is_delivered = |value: &i64| deliveries.count(*value) > 0;
        match self.kind {
            Kind::Canary => self.values(key).filter(is_delivered).count() >= self.kind.per_queue(),
            Kind::Marker | Kind::LastMarker => self.sent[&key].probes.iter().all(is_delivered),
        }
    }

    pub fn all_arrived(&self, key: Key, deliveries: &Deliveries) -> bool {
        self.all_delivered(key, deliveries) && !self.owes_a_redelivery(key, deliveries)
    }

    /// Whether a delivery that was left unacknowledged has yet to be repeated.
    pub fn owes_a_redelivery(&self, key: Key, deliveries: &Deliveries) -> bool {
        self.values(key).any(|value| deliveries.count(value) > 0 && !self.has_arrived(value, deliveries))
    }

    pub fn owes_a_filler(&self, key: Key, deliveries: &Deliveries) -> bool {
        let Sent { fillers, has_unknown_filler, .. } = &self.sent[&key];
        *has_unknown_filler || fillers.iter().any(|&value| deliveries.count(value) == 0)
    }

    /// Has the further deliveries acknowledged in each of those queues that has delivered its canaries.
    pub fn limit_canaries(&self, keys: &[Key], deliveries: &Deliveries) {
        let done =
            keys.iter().filter(|&&key| self.kind == Kind::Canary && self.all_delivered(key, deliveries));
        done.flat_map(|&key| self.values(key)).for_each(|value| self.unacknowledged.withdraw(value));
    }

    /// Whether the probes that are missing can be given up. That takes one redelivery, or the delivery of a
    /// message that was enqueued after every marker.
    pub fn enough_arrived(&self, key: Key, deliveries: &Deliveries) -> bool {
        match self.kind {
            Kind::Canary => self.arrived(key, deliveries).next().is_some(),
            Kind::Marker | Kind::LastMarker => {
                self.sent[&key].fillers.iter().any(|&value| self.has_arrived(value, deliveries))
            }
        }
    }

    /// Whether a canary that came back was hidden after whatever a dequeue with an unknown outcome has hidden.
    pub fn cover_unknown_dequeues(&self, key: Key, deliveries: &Deliveries) -> bool {
        self.arrived(key, deliveries).any(|value| deliveries.follows_unknown_dequeues(key, value))
    }

    pub fn timed_out(&self, key: Key, deliveries: &Deliveries, limit: Duration) -> NotDrained {
        let was_delivered = self.values(key).any(|value| deliveries.count(value) > 0);
        NotDrained(if self.kind == Kind::Canary && was_delivered {
            format!(
                "{key} did not redeliver an unacknowledged message within {limit:?}, so a missing message may only \
                 be hidden; if the store takes longer, raise workload.redelivery"
            )
        } else {
            format!(
                "{key} did not deliver a new message within {limit:?}, so a missing message may only be late; if \
                 the store takes longer, raise tester.final_reads_timeout"
            )
        })
    }

    fn values(&self, key: Key) -> impl Iterator<Item = i64> {
        let Sent { probes, fillers, .. } = &self.sent[&key];
        probes.iter().chain(fillers).copied()
    }

    fn arrived(&self, key: Key, deliveries: &Deliveries) -> impl Iterator<Item = i64> {
        // Where acknowledgements are awaited, a message that got one proves nothing about redelivery.
        let is_left = |value: &i64| self.unacknowledged.contains(*value);
        let is_any_left = self.values(key).any(|value| is_left(&value));
        self.values(key)
            .filter(move |value| (is_left(value) || !is_any_left) && self.has_arrived(*value, deliveries))
    }

    /// A store that awaits no acknowledgement hides nothing, so there a canary has no second delivery.
    fn has_arrived(&self, value: i64, deliveries: &Deliveries) -> bool {
        deliveries.count(value) > u32::from(self.unacknowledged.contains(value))
    }

    /// Sends one message for each of `keys`. A queue may have no room for them all, so one that refuses is swept.
    /// So is one whose fillers take long to send, since it may deliver only meanwhile.
    async fn enqueue(&mut self, drain: &mut Drain<'_>, role: Role, keys: Vec<Key>) -> anyhow::Result<()> {
        let is_unowed = (self.kind, role) == (Kind::LastMarker, Role::Filler);
        let intent = if is_unowed { Intent::EnqueueUnowed } else { Intent::Enqueue };
        let (mut to_send, mut last_accepted, limit) = (keys.into(), Instant::now(), drain.limit.length);
        let mut turn = POLL_INTERVALS.1;
        loop {
            let ((accepted, in_doubt), since) = (Default::default(), Instant::now());
            let until = (role == Role::Filler).then_some(since + turn);
            let mut source =
                Enqueues { intent, to_send, in_flight: 0, accepted, in_doubt, since, patience: limit, until };
            run(drain.worker_pool, &mut source, drain.resumed.as_ref()).await?;
            for &(key, value) in &source.accepted {
                self.expect(key, role, value, &mut drain.deliveries);
                last_accepted = source.since;
            }
            to_send = source.to_send;
            // A probe that is acknowledged after its timeout is owed like any message, so a marker must follow it.
            drain.worker_pool.settle_late_replies().await;
            if self.kind != Kind::Canary && role == Role::Probe {
                to_send.iter().for_each(|key| _ = source.in_doubt.remove(key));
                to_send.extend(source.in_doubt);
            } else if role == Role::Filler {
                source
                    .in_doubt
                    .iter()
                    .for_each(|&key| self.sent.entry(key).or_default().has_unknown_filler = true);
            }
            let Some(key) = to_send.front() else { return Ok(()) };
            if drain.limit.has_run_out(last_accepted, Instant::now()) {
                return Err(NotDrained(format!("{key} did not accept a new message within {limit:?}")).into());
            }
            let refusing = Vec::from_iter(FxHashSet::from_iter(to_send.iter().copied()));
            let began = Instant::now();
            drain.sweep(&refusing, format!("{} to accept a {}", queues(&refusing), self.kind)).await?;
            // The sweeps of thousands of queues must not take most of the time.
            turn = turn.max(2 * began.elapsed());
        }
    }

    /// Must precede any sweep that could deliver the message.
    fn expect(&mut self, key: Key, role: Role, value: i64, deliveries: &mut Deliveries) {
        let sent = self.sent.entry(key).or_default();
        if role == Role::Filler {
            deliveries.expect_filler(value);
            sent.fillers.push(value);
        } else {
            deliveries.expect_probe(value);
            sent.probes.push(value);
        }
        if self.kind == Kind::Canary && (role == Role::Probe || !self.all_delivered(key, deliveries)) {
            self.unacknowledged.request(value);
        }
    }
}

/// Tries each enqueue, with a new value, until the store acknowledges it.
struct Enqueues {
    intent: Intent,
    to_send: VecDeque<Key>,
    in_flight: usize,
    accepted: Vec<(Key, i64)>,
    /// The queues that have had an enqueue with an unknown outcome.
    in_doubt: FxHashSet<Key>,
    /// When this source began, or last had a message accepted.
    since: Instant,
    /// How long after that it gives up.
    patience: Duration,
    /// When it stops even if messages are being accepted.
    until: Option<Instant>,
}

impl Source for Enqueues {
    fn next(&mut self, lanes: &mut Lanes, now: Instant) -> Option<Job> {
        let (key, intent) = (self.to_send.pop_front()?, self.intent);
        let Some(permit) = lanes.any(key, intent, now) else {
            self.to_send.push_back(key);
            return None;
        };
        self.in_flight += 1;
        Some(Job { key, intent, permit, is_final: true, at_home: false, chases: false, can_wait: false })
    }

    fn settle(&mut self, job: &Job, id: OpId, answer: &Answer, now: Instant) {
        self.in_flight -= 1;
        if matches!(answer, Answer::Ok(_)) {
            self.accepted.push((job.key, id.value()));
            self.since = now;
        } else {
            self.to_send.push_back(job.key);
            self.in_doubt.extend((*answer == Answer::Unknown).then_some(job.key));
            self.patience = self.patience.min(SWEEP_AFTER);
        }
    }

    fn is_over(&self, now: Instant) -> bool {
        let is_turn_over = self.until.is_some_and(|until| now > until);
        (self.to_send.is_empty() && self.in_flight == 0) || now - self.since > self.patience || is_turn_over
    }
}
