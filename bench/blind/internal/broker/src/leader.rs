//! Serves requests at the leader, on the thread of the connection that brought them.
//!
//! Deliveries are not replicated: a lease is only in this node's memory, so another leader redelivers at once.

use std::sync::mpsc;
use std::time::Instant;

use crate::broker::{Command, Key, Message, Operation, Outcome};
use crate::message::{Reply, Request};
use crate::node::Node;
use crate::raft::{Raft, Role};

pub struct Lease {
    pub key: Key,
    pub since: Instant,
}

impl Node {
    pub fn serve(&self, request: Request, is_retry: bool) -> Reply {
        match request {
            Request::Reserve(key) if self.confirm_leadership() => {
                Reply::Served(Outcome::Done(self.lease(key)))
            }
            Request::Reserve(_) => Reply::Refused,
            // Polls of an empty queue stay out of the log. A retry can't, as its first attempt may take a message.
            Request::Propose(Command::Once(_, Operation::Dequeue(key)))
                if !is_retry && self.is_empty(&key) =>
            {
                Reply::Served(Outcome::Done(None))
            }
            Request::Propose(command) => {
                let reply = self.propose(command);
                if let Reply::Served(Outcome::Done(Some(removed))) = &reply {
                    self.leases.lock().remove(&removed.id);
                }
                reply
            }
        }
    }

    pub fn propose(&self, command: Command) -> Reply {
        let (waiter, outcome) = mpsc::channel();
        let mut raft = self.raft.lock();
        if raft.role != Role::Leader {
            return Reply::Refused;
        }
        let index = self.extend_log(&mut raft, command);
        raft.waiters.insert(index, waiter);
        drop(raft);
        outcome.recv_timeout(self.settings.call_timeout).map_or(Reply::Unknown, Reply::Served)
    }

    fn is_empty(&self, key: &Key) -> bool {
        let looks_empty = || self.broker.lock().queues.is_empty(key);
        looks_empty() && self.confirm_leadership() && looks_empty()
    }

    /// Raft's read index. If it returns true, all that was committed before the call has been applied here.
    fn confirm_leadership(&self) -> bool {
        let mut raft = self.raft.lock();
        if raft.role != Role::Leader {
            return false;
        }
        raft.round += 1;
        let (term, round, index) = (raft.term, raft.round, raft.commit.max(raft.term_start));
        drop(raft);
        self.to_send.notify();
        let is_confirmed =
            |raft: &Raft| raft.applied >= index && raft.quorum(round, |peer| peer.answered_round) >= round;
        let is_settled = |raft: &Raft| !raft.leads_in(term) || is_confirmed(raft);
        let raft = self.to_read.wait_at_most(&self.raft, self.settings.call_timeout, is_settled);
        raft.leads_in(term) && is_confirmed(&raft)
    }

    fn lease(&self, key: Key) -> Option<Message> {
        let mut broker = self.broker.lock();
        let mut leases = self.leases.lock();
        let is_over = |lease: &Lease| lease.since.elapsed() >= self.settings.redelivery;
        let message =
            broker.queues.open(&key)?.iter().find(|message| leases.get(&message.id).is_none_or(is_over))?;
        leases.insert(message.id, Lease { key, since: Instant::now() });
        Some(message.clone())
    }
}
