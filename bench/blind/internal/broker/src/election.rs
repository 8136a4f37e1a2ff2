//! Elections, with a pre-vote. A leader that hears no majority steps down.

use std::thread;
use std::time::Instant;

use crate::broker::Command;
use crate::disk::Disk;
use crate::log::{Position, Term};
use crate::message::{Ballot, Reply, encode};
use crate::node::{NODES, Node, NodeId, Settings};
use crate::raft::{Peer, Raft, Role};

const FILE: &str = "vote";

pub fn recover(disk: &dyn Disk) -> (Term, Option<NodeId>) {
    let Some(bytes) = disk.read(FILE) else { return (0, None) };
    // The last process may have died before it had synced this file's name.
    disk.replace(FILE, &bytes);
    borsh::from_slice(&bytes).expect("an undamaged vote")
}

pub fn next_deadline(settings: &Settings) -> Instant {
    Instant::now() + settings.election_timeout.mul_f64(1.0 + fastrand::f64())
}

impl Node {
    /// One turn of the election thread.
    pub fn watch_leader(&self) {
        let mut raft = self.raft.lock();
        let now = Instant::now();
        if now >= raft.election_deadline {
            if raft.role != Role::Leader {
                self.campaign(&mut raft, Ballot::PreVote);
            } else if now - raft.quorum(now, |peer| peer.answered_at) > 2 * self.settings.election_timeout {
                eprintln!("WARN no quorum in term {}", raft.term);
                self.step_down(&mut raft);
            }
            raft.election_deadline = next_deadline(&self.settings);
        }
        let wait = raft.election_deadline.saturating_duration_since(Instant::now());
        drop(raft);
        thread::sleep(wait);
    }

    fn campaign(&self, raft: &mut Raft, ballot: Ballot) {
        if ballot != Ballot::PreVote {
            self.save_vote(raft, raft.term + 1, Some(self.id));
            eprintln!("INFO standing for election in term {}", raft.term);
        }
        (raft.role, raft.leader) = (Role::Candidate(ballot), None);
        raft.round += 1;
        self.to_send.notify();
    }

    /// With three nodes, one peer's vote makes a majority.
    pub fn count_vote(&self, raft: &mut Raft, ballot: Ballot) {
        if ballot == Ballot::PreVote {
            return self.campaign(raft, Ballot::Election);
        }
        eprintln!("INFO leading in term {}", raft.term);
        (raft.role, raft.leader) = (Role::Leader, Some(self.id));
        raft.term_start = raft.log.last().index + 1;
        raft.peers = [Peer::new(raft.term_start); NODES];
        self.extend_log(raft, Command::Nothing);
    }

    pub fn vote(&self, ballot: Ballot, term: Term, candidate: NodeId, last: Position) -> Reply {
        let mut raft = self.raft.lock();
        let hears_leader = raft.role == Role::Leader
            || raft.leader.is_some() && raft.heard_leader.elapsed() < self.settings.election_timeout;
        if hears_leader && ballot != Ballot::Transfer {
            return Reply::Voted { term: raft.term, granted: false };
        }
        let is_free = term > raft.term || term == raft.term && raft.vote.is_none_or(|vote| vote == candidate);
        let granted = is_free && last >= raft.log.last();
        if ballot != Ballot::PreVote {
            if granted {
                self.step_down(&mut raft);
                self.save_vote(&mut raft, term, Some(candidate));
                eprintln!("INFO voted for node {} in term {term}", candidate + 1);
            }
            self.observe_term(&mut raft, term);
        }
        Reply::Voted { term: raft.term, granted }
    }

    pub fn take_over(&self, term: Term) -> Reply {
        let mut raft = self.raft.lock();
        if raft.term == term && raft.role == Role::Follower {
            self.campaign(&mut raft, Ballot::Transfer);
        }
        Reply::Unknown
    }

    /// Returns false if that leader's term is over.
    pub fn follow(&self, raft: &mut Raft, term: Term, leader: NodeId) -> bool {
        if term < raft.term {
            return false;
        }
        self.observe_term(raft, term);
        if raft.leader != Some(leader) {
            self.step_down(raft);
            raft.leader = Some(leader);
            eprintln!("INFO following node {} in term {term}", leader + 1);
        }
        (raft.heard_leader, raft.election_deadline) = (Instant::now(), next_deadline(&self.settings));
        true
    }

    pub fn observe_term(&self, raft: &mut Raft, term: Term) {
        if term > raft.term {
            self.step_down(raft);
            self.save_vote(raft, term, None);
        }
    }

    fn step_down(&self, raft: &mut Raft) {
        (raft.role, raft.leader) = (Role::Follower, None);
        raft.waiters.clear();
        self.to_read.notify();
    }

    fn save_vote(&self, raft: &mut Raft, term: Term, vote: Option<NodeId>) {
        self.disk.replace(FILE, &encode(&(term, vote)));
        (raft.term, raft.vote, raft.election_deadline) = (term, vote, next_deadline(&self.settings));
    }
}
