//! The consensus state, which one lock guards.

use std::collections::HashMap;
use std::sync::mpsc::Sender;
use std::time::Instant;

use crate::broker::Outcome;
use crate::log::{Index, Log, Term};
use crate::message::Ballot;
use crate::node::{NODES, NodeId};

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Follower,
    Candidate(Ballot),
    Leader,
}

pub struct Raft {
    pub id: NodeId,
    pub term: Term,
    pub vote: Option<NodeId>,
    pub role: Role,
    pub leader: Option<NodeId>,
    pub heard_leader: Instant,
    pub election_deadline: Instant,
    pub log: Log,
    pub commit: Index,
    pub applied: Index,
    /// Grows with each campaign and each read, to make every peer's thread send something.
    pub round: u64,
    /// The first entry of this leader's term.
    pub term_start: Index,
    /// This node's own place is unused.
    pub peers: [Peer; NODES],
    /// The proposals of this leader's term.
    pub waiters: HashMap<Index, Sender<Outcome>>,
}

#[derive(Clone, Copy)]
pub struct Peer {
    pub next: Index,
    pub matched: Index,
    pub answered_round: u64,
    pub answered_at: Instant,
    /// It answered the last call.
    pub is_reachable: bool,
    /// It has been silent for minutes, and is called less often.
    pub is_dormant: bool,
}

impl Peer {
    pub fn new(next: Index) -> Peer {
        let answered_at = Instant::now();
        Peer { next, matched: 0, answered_round: 0, answered_at, is_reachable: true, is_dormant: false }
    }
}

impl Raft {
    pub fn new(id: NodeId, term: Term, vote: Option<NodeId>, log: Log, election_deadline: Instant) -> Raft {
        Raft {
            id,
            term,
            vote,
            role: Role::Follower,
            leader: None,
            heard_leader: Instant::now(),
            election_deadline,
            commit: log.base.index,
            applied: log.base.index,
            log,
            round: 0,
            term_start: 0,
            peers: [Peer::new(1); NODES],
            waiters: HashMap::new(),
        }
    }

    pub fn leads_in(&self, term: Term) -> bool {
        self.role == Role::Leader && self.term == term
    }

    pub fn is_ready(&self) -> bool {
        self.leader.is_some() && self.log.position(self.commit).is_some_and(|at| at.term == self.term)
    }

    /// The greatest value that a majority has reached.
    pub fn quorum<T: Ord + Copy>(&self, own: T, of_peer: impl Fn(&Peer) -> T) -> T {
        let peers = self.peers.iter().enumerate().filter(|(id, _)| *id != self.id);
        let mut values: Vec<T> = peers.map(|(_, peer)| of_peer(peer)).chain([own]).collect();
        values.sort_unstable();
        values[values.len() / 2]
    }
}
