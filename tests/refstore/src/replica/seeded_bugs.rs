//! Code that only a replica's seeded bugs need. With no bug on, none of it changes anything.

use std::io::ErrorKind;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Replica, TICK};
use crate::bug::{self, Bug};
use crate::command::{Blob, Partition, Read, Reply, Ticket, Write};

/// Half of the shortest election timeout, so the lease would be safe on a clock that kept time.
const LEASE: Duration = Duration::from_millis(140);
/// The steady clock takes any longer step for a glitch.
const LONGEST_PLAUSIBLE_STEP: Duration = Duration::from_millis(400);

pub struct SeededBugs {
    pub lease: Lease,
    /// What this leader has proposed and not yet applied, for the bugs that read it.
    pub unreplicated: Vec<Write>,
    last_index_at_start: u64,
    stamps: FxHashMap<Blob, SystemTime>,
}

impl SeededBugs {
    pub fn new(last_index_at_start: u64) -> SeededBugs {
        SeededBugs {
            lease: Lease::default(),
            unreplicated: Vec::new(),
            last_index_at_start,
            stamps: FxHashMap::default(),
        }
    }

    /// Takes "in the log at start-up" to mean "applied".
    pub fn skips(&self, index: u64) -> bool {
        index <= self.last_index_at_start && Bug::ReplaySkipsLog.fires_keyless()
    }

    /// Counts an entry that was in the log at start-up a second time.
    pub fn counts_again(&self, index: u64) -> bool {
        index == self.last_index_at_start && Bug::ReplayCountsTwice.fires_keyless()
    }

    /// The messages that will come next in a partition if this leader stays on, up to the first transaction.
    pub fn unreplicated(&self, topic: &Blob, partition: Partition) -> impl Iterator<Item = Blob> {
        let sends = self.unreplicated.iter().filter(move |write| write.key() == topic);
        let messages = sends.map_while(|write| match write {
            Write::Send { messages, ending: None, .. } => Some(messages),
            _ => None,
        });
        messages.flatten().filter(move |message| message.0 == partition).map(|(_, value)| value.clone())
    }

    /// Last write wins, by the leader's wall clock.
    fn is_superseded(&mut self, key: &Blob) -> bool {
        let now = SystemTime::now();
        let newest = self.stamps.entry(key.clone()).or_insert(now);
        *newest = now.max(*newest);
        now < *newest
    }
}

impl Replica<'_> {
    pub(super) fn skips_confirmation(&self, key: &Blob) -> bool {
        if self.seeded_bugs.lease.holds() {
            return bug::LEASES.into_iter().any(|bug| bug.fires(key));
        }
        self.leads_in.is_none() && Bug::FollowerReads.fires(key)
    }

    /// A member that rejoins replays the log, and wrongly skips what was written in its absence.
    pub(super) fn skips_while_removed(&self, write: &Write) -> bool {
        self.state.membership().removed == Some(self.setup.mail.layout().me)
            && self.awaited_barrier.is_some()
            && !matches!(write, Write::SetMembership { .. })
            && Bug::RejoinSkipsEntries.fires(write.key())
    }

    /// A follower that applies a `backlog` of many entries at once wrongly adds only the keys that it lacks.
    pub(super) fn skips_in_backlog(&mut self, write: &Write, backlog: usize) -> bool {
        let Write::Set { key, .. } = write else { return false };
        Bug::CatchUpSkipsOverwrites.is_on()
            && backlog >= 32
            && self.leads_in.is_none()
            && self.state.get(key).is_some()
            && Bug::CatchUpSkipsOverwrites.fires(key)
    }

    /// Whether the state's own file has no room for `write`, an error that nobody passes on.
    pub(super) fn drops_for_want_of_room(&self, write: &Write) -> bool {
        let Write::Set { key, value } = write else { return false };
        Bug::FullDiskDropsWrites.is_on()
            && self.setup.home.append_value(value).is_err_and(|error| error.kind() == ErrorKind::StorageFull)
            && Bug::FullDiskDropsWrites.fires(key)
    }

    /// What a register will hold if this leader stays on, which `Bug::LaggingReadsUncommitted` answers with.
    pub(super) fn uncommitted(&mut self, read: &Read) -> Option<Reply> {
        let Read::Get { key } = read else { return None };
        if self.leads_in.is_none() || !Bug::LaggingReadsUncommitted.fires(key) {
            return None;
        }
        let swap = |held: Option<Blob>, write: &Write| match write.plain() {
            Write::Cas { expected, value, .. } if *expected == held => Some(value.clone()),
            _ => held,
        };
        let proposed = self.seeded_bugs.unreplicated.iter().filter(|write| write.key() == key);
        Some(Reply::Value(proposed.fold(self.state.get(key), swap)))
    }

    /// Returns what is left to propose.
    pub(super) fn mishandle_write(&mut self, ticket: Ticket, write: Write) -> Option<Write> {
        if Bug::LaggingReadsUncommitted.is_on() {
            self.seeded_bugs.unreplicated.push(write.clone());
        }
        match write {
            Write::Set { ref key, .. } | Write::Enqueue { ref key, .. }
                if Bug::AckBeforeMajority.fires(key) =>
            {
                self.answer(ticket, Reply::Done);
                Some(write)
            }
            Write::Send { ref key, .. }
                if !self.seeded_bugs.unreplicated.contains(&write)
                    && Bug::PollReadsUnreplicated.fires(key) =>
            {
                self.seeded_bugs.unreplicated.push(write.clone());
                Some(write)
            }
            Write::Set { key, value } if Bug::WallClockOrdering.is_on() => {
                if self.seeded_bugs.is_superseded(&key) && Bug::WallClockOrdering.fires(&key) {
                    self.answer(ticket, Reply::Done);
                    return None;
                }
                Some(Write::Set { key, value })
            }
            Write::Cas { key, expected, value }
                if Bug::SplitSwap.is_on()
                    && self.state.get(&key) == expected
                    && Bug::SplitSwap.fires(&key) =>
            {
                Some(Write::Swap { key, found: expected, value })
            }
            Write::Transaction { key, steps, .. }
                if self.is_up_to_date() && bug::TRANSACTIONS.iter().any(|bug| bug.fires(&key)) =>
            {
                Some(Write::Transaction { key, steps, received_at: Some(self.state.tables.revision()) })
            }
            write => Some(write),
        }
    }

    /// A new leader may not yet have applied all that its predecessor acknowledged.
    fn is_up_to_date(&self) -> bool {
        self.node.raft.commit_to_current_term() && self.applied >= self.node.raft.raft_log.committed
    }
}

/// The right to serve reads unconfirmed, because nobody else can be elected yet. The logic is sound;
/// each of its bugs gives it a bad clock.
#[derive(Default)]
pub struct Lease {
    asked: Duration,
    until: Duration,
    ticked: Duration,
}

impl Lease {
    pub fn holds(&self) -> bool {
        self.clock().is_some_and(|now| now < self.until)
    }

    pub fn wants_renewal(&self) -> bool {
        self.clock().is_some_and(|now| now.abs_diff(self.asked) > LEASE / 4)
    }

    pub fn ask(&mut self) {
        self.asked = self.clock().unwrap_or_default();
    }

    /// A leadership transfer elects the new leader without the usual wait, so it must leave no lease behind.
    pub fn renew(&mut self, handing_over: bool) {
        if !handing_over {
            self.until = self.until.max(self.asked + LEASE);
        }
    }

    pub fn abandon_all(&mut self) {
        self.until = Duration::ZERO;
    }

    pub fn tick(&mut self) {
        self.ticked += TICK;
    }

    fn clock(&self) -> Option<Duration> {
        if Bug::WallClockLease.is_on() {
            SystemTime::UNIX_EPOCH.elapsed().ok()
        } else if Bug::LeaseCountsTicks.is_on() {
            Some(self.ticked)
        } else {
            Bug::LeaseIgnoresPause.is_on().then(steady_clock)
        }
    }
}

/// A clock that ignores jumps, and with them any pause of the whole process. A thread keeps it ticking, so a
/// replica that merely waits for its disk loses no time.
fn steady_clock() -> Duration {
    static CLOCK: LazyLock<Mutex<(Instant, Duration)>> = LazyLock::new(|| {
        std::thread::spawn(|| {
            loop {
                std::thread::sleep(LEASE / 8);
                steady_clock();
            }
        });
        Mutex::new((Instant::now(), Duration::ZERO))
    });
    let (last_read, total) = &mut *CLOCK.lock();
    let now = Instant::now();
    let step = now - std::mem::replace(last_read, now);
    if step <= LONGEST_PLAUSIBLE_STEP {
        *total += step;
    }
    *total
}
