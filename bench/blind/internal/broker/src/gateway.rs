//! Takes a client's request to the leader, and retries it across failovers. All of a node's clients share one session.

use std::collections::BTreeSet;
use std::thread;
use std::time::Instant;

use crate::broker::{Command, Message, MessageId, Operation, Outcome, Sequence, SessionId, Stamp};
use crate::lock::Lock;
use crate::message::{Call, Reply, Request};
use crate::node::Node;

pub enum Failure {
    NoEffect,
    Unknown,
}

#[derive(Default)]
pub struct Gateway {
    session: Lock<Option<SessionId>>,
    sequences: Lock<Sequences>,
}

#[derive(Default)]
struct Sequences {
    next: Sequence,
    pending: BTreeSet<Sequence>,
}

impl Gateway {
    fn begin(&self, session: SessionId) -> Stamp {
        let mut sequences = self.sequences.lock();
        let sequence = sequences.next;
        sequences.next = sequence + 1;
        sequences.pending.insert(sequence);
        Stamp { session, sequence, floor: sequences.pending.first().copied().unwrap_or(sequence) }
    }

    fn end(&self, stamp: Stamp) {
        self.sequences.lock().pending.remove(&stamp.sequence);
    }
}

impl Node {
    pub fn enqueue(&self, key: &[u8], body: &[u8]) -> Result<(), Failure> {
        self.perform_once(Operation::Enqueue(key.into(), body.into())).map(drop)
    }

    pub fn dequeue(&self, key: &[u8]) -> Result<Option<Message>, Failure> {
        self.perform_once(Operation::Dequeue(key.into()))
    }

    pub fn reserve(&self, key: &[u8]) -> Result<Option<Message>, Failure> {
        message(self.ask_leader(Request::Reserve(key.into()))?)
    }

    pub fn acknowledge(&self, key: &[u8], id: MessageId) -> Result<bool, Failure> {
        Ok(message(self.ask_leader(Request::Propose(Command::Acknowledge(key.into(), id)))?)?.is_some())
    }

    fn perform_once(&self, operation: Operation) -> Result<Option<Message>, Failure> {
        let stamp = self.gateway.begin(self.session()?);
        let outcome = self.ask_leader(Request::Propose(Command::Once(stamp, operation)));
        self.gateway.end(stamp);
        message(outcome?)
    }

    /// Threads that find no session each open one, and all but the first of those expire unused.
    fn session(&self) -> Result<SessionId, Failure> {
        if let Some(session) = *self.gateway.session.lock() {
            return Ok(session);
        }
        match self.ask_leader(Request::Propose(Command::OpenSession)) {
            Ok(Outcome::Opened(session)) => Ok(*self.gateway.session.lock().get_or_insert(session)),
            _ => Err(Failure::NoEffect),
        }
    }

    fn ask_leader(&self, request: Request) -> Result<Outcome, Failure> {
        let (deadline, mut is_retry) = (self.call_deadline(), false);
        while Instant::now() < deadline {
            let (leader, call) =
                (self.raft.lock().leader, Call::Serve { request: request.clone(), is_retry });
            let reply = match leader {
                Some(leader) if leader == self.id => self.answer(call),
                Some(leader) => self.network.call(leader, &call, self.settings.call_timeout / 2),
                None => Reply::Refused,
            };
            match reply {
                Reply::Served(Outcome::NoSession) => {
                    *self.gateway.session.lock() = None;
                    break;
                }
                Reply::Served(outcome) => return Ok(outcome),
                Reply::Refused => {}
                _ => is_retry = true,
            }
            thread::sleep(self.settings.heartbeat / 2);
        }
        Err(if is_retry { Failure::Unknown } else { Failure::NoEffect })
    }
}

fn message(outcome: Outcome) -> Result<Option<Message>, Failure> {
    match outcome {
        Outcome::Done(message) => Ok(message),
        Outcome::Opened(_) | Outcome::NoSession => Err(Failure::Unknown),
    }
}
