//! One member of one Raft group, on a thread of its own.
//!
//! Each turn of its loop takes whatever has arrived, proposes the writes as one entry, and syncs once.
//! What arrives during the sync makes the next batch, so group commit needs no timer. But where syncs
//! are quick the batches are small, and cost more than their requests. So a busy leader has only one
//! [round](rounds) in flight, and any can be told to linger.
//!
//! Time is counted in ticks, at most one a turn. A replica that has been stalled thus reads its messages
//! before it concludes that anyone else is dead.

mod expiry;
mod joining;
mod membership;
mod peers;
mod reads;
mod rounds;
mod seeded_bugs;
mod writes;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use raft::eraftpb::ConfState;
use raft::{RawNode, StateRole};

use self::expiry::LeaseTimers;
use self::peers::Peers;
use self::reads::Reads;
use self::rounds::Rounds;
use self::seeded_bugs::SeededBugs;
use crate::bug::Bug;
use crate::command::{Command, Reply, Ticket, Write};
use crate::disk::{Disk, DurableState, Storage};
use crate::layout::NodeId;
use crate::mail::{ToReplica, ToRouter};
use crate::state::State;

pub use joining::Setup;

const TICK: Duration = Duration::from_millis(40);
const HEARTBEAT_TICKS: usize = 2;
const ELECTION_TICKS: std::ops::Range<usize> = 8..13;
const ANNOUNCE_TICKS: u64 = 5;
/// Bounds a turn's work, so that heartbeats leave on time.
const MESSAGES_PER_TURN: usize = 1024;
const BYTES_PER_TURN: u64 = 1 << 20;

pub fn spawn(setup: Setup) -> std::io::Result<()> {
    std::thread::Builder::new().name(setup.group.to_string()).spawn(move || supervise(&setup)).map(drop)
}

/// Seeded bugs break Raft's invariants, and the library then panics. Starting again from the disk
/// is as safe as a kill, and keeps the store up to show what the bug does to its clients.
fn supervise(setup: &Setup) {
    loop {
        if let Ok(Err(error)) = catch_unwind(AssertUnwindSafe(|| Replica::start(setup)?.run())) {
            // After a failed write or sync, nobody knows what the disk holds.
            tracing::error!("{} can't go on: {error:#}", setup.group);
            std::process::exit(1);
        }
        std::thread::sleep(TICK);
    }
}

struct Replica<'a> {
    setup: &'a Setup,
    node: RawNode<Storage>,
    state: State,
    applied: u64,
    /// While it catches up: the barrier that will make it whole.
    awaited_barrier: Option<u64>,
    /// The term, if this replica leads.
    leads_in: Option<u64>,
    ticks: u64,
    writes: Vec<(Ticket, Write)>,
    reads: Reads,
    rounds: Rounds,
    lease_timers: LeaseTimers,
    peers: Peers,
    seeded_bugs: SeededBugs,
}

impl<'a> Replica<'a> {
    fn start(setup: &'a Setup) -> anyhow::Result<Replica<'a>> {
        let layout = setup.mail.layout();
        setup.mail.to_router(layout.me, setup.group, ToRouter::CatchUpStatus { whole: false });
        let (mut disk, state) = match setup.home.open()? {
            Some(opened) => opened,
            None => setup.home.create(joining::ask_terms(setup)?)?,
        };
        if disk.durable_state().term > 0 && Bug::TermNotPersisted.fires_keyless() {
            disk.assume(DurableState { term: 1, vote: 0, ..disk.durable_state() });
        }
        let (applied, durable_state) = (disk.snapshot_index(), disk.durable_state());
        tracing::info!(
            "{} starts with entries {applied}..={} and {durable_state:?}",
            setup.group,
            disk.end_index()
        );

        let seeded_bugs = SeededBugs::new(disk.end_index());
        let members = ConfState::from((layout.members(setup.group).map(|member| member.0), []));
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Replica {
            setup,
            node: RawNode::new(&config(layout.me, applied), Storage { disk, members }, &silent)?,
            state,
            applied,
            awaited_barrier: (!durable_state.whole).then(rand::random),
            leads_in: None,
            ticks: 0,
            writes: Vec::new(),
            reads: Reads::default(),
            rounds: Rounds::default(),
            lease_timers: LeaseTimers::default(),
            peers: Peers::default(),
            seeded_bugs,
        })
    }

    fn run(mut self) -> anyhow::Result<()> {
        let mut next_tick = Instant::now();
        self.follow_membership()?;
        loop {
            self.receive(if self.node.has_ready() { Duration::ZERO } else { next_tick - Instant::now() })?;
            let began = Instant::now();
            if Instant::now() >= next_tick {
                next_tick = Instant::now() + TICK;
                self.tick()?;
            }
            self.begin_round()?;
            if self.node.has_ready() {
                self.advance()?;
                self.begin_round()?;
            }
            if self.leads_in.is_some() && !self.node.has_ready() {
                std::thread::sleep(self.setup.linger.saturating_sub(began.elapsed()));
            }
        }
    }

    fn begin_round(&mut self) -> anyhow::Result<()> {
        let log = &self.node.raft.raft_log;
        let is_appending = self.leads_in.is_some() && log.committed < log.last_index();
        if self.rounds.may_begin(is_appending || self.reads.has_round()) {
            self.propose_writes()?;
            self.confirm_leadership();
        }
        Ok(())
    }

    fn receive(&mut self, wait_limit: Duration) -> anyhow::Result<()> {
        let inbox = &self.setup.inbox;
        let first = match inbox.recv_timeout(wait_limit) {
            Err(RecvTimeoutError::Timeout) => return Ok(()),
            message => message?,
        };
        for message in std::iter::once(first).chain(inbox.try_iter()).take(MESSAGES_PER_TURN) {
            match message {
                ToReplica::Raft(message) => self.step(*message),
                ToReplica::Request(ticket, command) => self.take_request(ticket, command),
                ToReplica::Barrier(nonce) => self.propose_barrier(nonce)?,
                ToReplica::AskTerm { from, nonce } => self.setup.tell_term(from, nonce, self.node.raft.term),
                ToReplica::Term { .. } => {}
            }
        }
        Ok(())
    }

    fn take_request(&mut self, ticket: Ticket, command: Command) {
        self.rounds.note_request();
        match command {
            Command::Read(read) => self.take_read(ticket, read),
            Command::Write(write) => self.take_write(ticket, write),
        }
    }

    fn tick(&mut self) -> anyhow::Result<()> {
        match self.awaited_barrier {
            Some(nonce) => self.send_barrier(nonce),
            None => {
                self.node.tick();
                self.seek_leadership()?;
            }
        }
        self.note_leadership();
        self.tick_reads();
        self.expire_snapshots();
        if self.ticks.is_multiple_of(ANNOUNCE_TICKS) {
            self.announce();
        }
        self.ticks += 1;
        self.rounds.tick();
        self.seeded_bugs.lease.tick();
        Ok(self.node.mut_store().disk.compact(self.applied, &self.state)?)
    }

    /// Does what Raft asks, leaving for after the sync only what depends on it.
    fn advance(&mut self) -> anyhow::Result<()> {
        let mut ready = self.node.ready();
        self.send(ready.take_messages());
        let durable_state = self.durable_state();
        if !ready.snapshot().is_empty() {
            self.state = self.disk().install(durable_state, ready.snapshot())?;
            self.applied = ready.snapshot().get_metadata().index;
            tracing::info!("{} installed a snapshot of {} entries", self.setup.group, self.applied);
        }
        self.apply(ready.take_committed_entries())?;
        self.serve_reads(ready.read_states());

        let durable_state = self.durable_state();
        self.disk()
            .save(durable_state, ready.entries())
            .inspect_err(|_| self.deny_writes(ready.entries()))?;
        self.send(ready.take_persisted_messages());

        let mut rest = self.node.advance(ready);
        self.send(rest.take_messages());
        self.apply(rest.take_committed_entries())?;
        self.serve_reads(&[]);
        self.node.advance_apply();
        Ok(self.follow_membership()?)
    }

    /// To be called whenever Raft may have changed its role.
    fn note_leadership(&mut self) {
        let raft = &self.node.raft;
        let leads_in = (raft.state == StateRole::Leader).then_some(raft.term);
        if leads_in == self.leads_in {
            return;
        }
        self.leads_in = leads_in;
        self.lease_timers = LeaseTimers::new(self.state.locks.last_number());
        self.abandon_reads();
        self.announce();
        match leads_in {
            Some(term) => tracing::info!("leading {} in term {term}", self.setup.group),
            None => tracing::info!("no longer leading {}", self.setup.group),
        }
    }

    fn announce(&self) {
        let Setup { group, mail, .. } = self.setup;
        let me = mail.layout().me;
        mail.to_router(
            me,
            *group,
            ToRouter::CatchUpStatus { whole: self.node.store().disk.durable_state().whole },
        );
        if let Some(term) = self.leads_in {
            for node in mail.layout().nodes() {
                mail.to_router(node, *group, ToRouter::Claim { leader: me, term });
            }
        }
    }

    fn durable_state(&self) -> DurableState {
        DurableState {
            term: self.node.raft.term,
            vote: self.node.raft.vote,
            whole: self.awaited_barrier.is_none(),
        }
    }

    fn disk(&mut self) -> &mut Disk {
        &mut self.node.mut_store().disk
    }

    fn answer(&self, ticket: Ticket, reply: Reply) {
        self.setup.tell(ticket, ToRouter::Answer(ticket, reply));
    }

    fn refuse(&self, ticket: Ticket) {
        self.setup.tell(ticket, ToRouter::Refusal(ticket));
    }
}

fn config(me: NodeId, applied: u64) -> raft::Config {
    raft::Config {
        id: me.0,
        applied,
        heartbeat_tick: HEARTBEAT_TICKS,
        election_tick: ELECTION_TICKS.start,
        min_election_tick: ELECTION_TICKS.start,
        max_election_tick: ELECTION_TICKS.end,
        pre_vote: true,
        check_quorum: !Bug::DeposedLeaderReads.is_on(),
        // Only leaders answer, so followers can learn of a commit from the next message.
        skip_bcast_commit: true,
        max_size_per_msg: BYTES_PER_TURN,
        max_committed_size_per_ready: BYTES_PER_TURN,
        max_inflight_msgs: 64,
        max_uncommitted_size: 64 << 20,
        ..raft::Config::default()
    }
}
