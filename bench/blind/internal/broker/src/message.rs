//! What nodes say to each other. Every call has one reply.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::broker::{Command, Key, Outcome};
use crate::log::{Entry, Index, Position, Term};
use crate::node::NodeId;

#[derive(BorshSerialize, BorshDeserialize, Clone, Copy, PartialEq)]
pub enum Ballot {
    /// Asks whether an election could be won, and changes nothing.
    PreVote,
    Election,
    /// An election that the leader asked for.
    Transfer,
}

#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub enum Call {
    Vote { ballot: Ballot, term: Term, candidate: NodeId, last: Position },
    Append { term: Term, leader: NodeId, previous: Position, entries: Vec<Entry>, commit: Index },
    Install { term: Term, leader: NodeId, checkpoint: Vec<u8> },
    TakeOver { term: Term },
    Serve { request: Request, is_retry: bool },
}

/// What a gateway asks of the leader.
#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub enum Request {
    Propose(Command),
    Reserve(Key),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Voted {
        term: Term,
        granted: bool,
    },
    /// The follower's disk has the leader's log up to here.
    Matched(Index),
    Mismatched {
        next: Index,
    },
    NewerTerm(Term),
    Served(Outcome),
    /// The call had no effect.
    Refused,
    /// The call may take effect at any later time.
    Unknown,
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes every write")
}
