//! A thread for each peer makes one call at a time: for a vote, with entries, or with a checkpoint.

use std::thread;
use std::time::Instant;

use crate::broker::Command;
use crate::log::{Entry, Index, Position, Term};
use crate::message::{Ballot, Call, Reply, encode};
use crate::node::{Node, NodeId};
use crate::raft::{Raft, Role};

const BATCH_ENTRIES: usize = 256;
/// How many heartbeats a dormant peer is left alone for.
const DORMANT_HEARTBEATS: u32 = 10;

impl Node {
    /// One turn of a peer's thread.
    pub fn call_peer(&self, id: NodeId) {
        let raft =
            self.to_send.wait_at_most(&self.raft, self.settings.heartbeat, |raft| is_owed_call(raft, id));
        let (term, role, round) = (raft.term, raft.role, raft.round);
        let call = match role {
            Role::Leader => self.catch_up(&raft, id),
            Role::Candidate(ballot) if is_owed_call(&raft, id) => {
                let term = term + Term::from(ballot == Ballot::PreVote);
                Call::Vote { ballot, term, candidate: self.id, last: raft.log.last() }
            }
            _ => return,
        };
        drop(raft);

        let reply = self.network.call(id, &call, self.settings.call_timeout);

        let mut raft = self.raft.lock();
        if let Reply::NewerTerm(term) | Reply::Voted { term, granted: false } = reply {
            self.observe_term(&mut raft, term);
        }
        if (raft.term, raft.role) != (term, role) {
            return;
        }
        match (reply, role) {
            (Reply::Voted { granted, .. }, Role::Candidate(ballot)) => {
                raft.peers[id].answered_round = round;
                if granted && raft.round == round {
                    self.count_vote(&mut raft, ballot);
                }
            }
            (Reply::Matched(index), _) => {
                raft.peers[id].matched = raft.peers[id].matched.max(index);
                self.note_answer(&mut raft, id, round, index + 1);
                self.advance_commit(&mut raft);
            }
            (Reply::Mismatched { next }, _) => self.note_answer(&mut raft, id, round, next),
            _ => {
                raft.peers[id].is_reachable = false;
                let heartbeats = if raft.peers[id].is_dormant { DORMANT_HEARTBEATS } else { 1 };
                drop(raft);
                thread::sleep(heartbeats * self.settings.heartbeat);
            }
        }
    }

    /// An unreachable peer gets only heartbeats.
    fn catch_up(&self, raft: &Raft, id: NodeId) -> Call {
        let (term, leader, peer) = (raft.term, self.id, &raft.peers[id]);
        if peer.is_reachable && peer.next <= raft.log.base.index {
            eprintln!("INFO sending a checkpoint to node {}", id + 1);
            return Call::Install { term, leader, checkpoint: encode(&*self.broker.lock()) };
        }
        let previous = raft.log.position(peer.next - 1).unwrap_or(raft.log.base);
        let count = if peer.is_reachable { BATCH_ENTRIES } else { 0 };
        let entries = raft.log.entries_after(previous.index).take(count).cloned().collect();
        Call::Append { term, leader, previous, entries, commit: raft.commit }
    }

    fn note_answer(&self, raft: &mut Raft, id: NodeId, round: u64, next: Index) {
        let peer = &mut raft.peers[id];
        peer.next = next.min(raft.log.last().index + 1);
        (peer.answered_round, peer.answered_at) = (round, Instant::now());
        (peer.is_reachable, peer.is_dormant) = (true, false);
        self.to_read.notify();
    }

    pub fn extend_log(&self, raft: &mut Raft, command: Command) -> Index {
        let at = Position { term: raft.term, index: raft.log.last().index + 1 };
        let entry = Entry { at, command };
        self.wal.append(&entry);
        raft.log.put(entry);
        self.to_send.notify();
        at.index
    }

    pub fn advance_commit(&self, raft: &mut Raft) {
        if raft.role != Role::Leader {
            return;
        }
        // Each entry of this term is one record, so this is exact wherever it reaches `term_start`.
        let durable = raft.log.last().index.saturating_sub(self.wal.unsynced_records());
        let index = raft.quorum(durable, |peer| peer.matched);
        if index >= raft.term_start {
            self.commit_through(raft, index);
        }
    }

    pub fn commit_through(&self, raft: &mut Raft, index: Index) {
        if index > raft.commit {
            raft.commit = index;
            self.to_apply.notify();
        }
    }

    pub fn append(
        &self,
        term: Term,
        leader: NodeId,
        previous: Position,
        entries: Vec<Entry>,
        commit: Index,
    ) -> Reply {
        let mut raft = self.raft.lock();
        if !self.follow(&mut raft, term, leader) {
            return Reply::NewerTerm(raft.term);
        }
        if !raft.log.contains(previous) {
            let last = raft.log.last().index;
            return Reply::Mismatched { next: 1 + if previous.index > last { last } else { raft.commit } };
        }
        let matched = previous.index + entries.len() as Index;
        for entry in entries {
            if raft.log.contains(entry.at) {
                continue;
            }
            assert!(
                entry.at.index > raft.commit,
                "the leader replaces the committed entry {}",
                entry.at.index
            );
            if entry.at.index <= raft.log.last().index {
                eprintln!("INFO truncating the log at {}", entry.at.index);
            }
            self.wal.append(&entry);
            raft.log.put(entry);
        }
        self.commit_through(&mut raft, commit.min(matched));
        drop(raft);
        self.confirm(term, matched)
    }

    /// A later leader may replace the entries while they are synced.
    pub fn confirm(&self, term: Term, matched: Index) -> Reply {
        self.wal.flush();
        let now = self.raft.lock().term;
        if now == term { Reply::Matched(matched) } else { Reply::NewerTerm(now) }
    }
}

fn is_owed_call(raft: &Raft, id: NodeId) -> bool {
    let peer = &raft.peers[id];
    match raft.role {
        Role::Follower => false,
        Role::Candidate(_) => peer.answered_round < raft.round,
        Role::Leader => peer.answered_round < raft.round || peer.next <= raft.log.last().index,
    }
}
