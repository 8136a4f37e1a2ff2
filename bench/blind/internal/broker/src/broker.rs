//! The replicated state: the queues, and the sessions that make a gateway's retry take effect once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::log::{Entry, Index, Position};
use crate::message::encode;

pub type Key = Vec<u8>;
/// The index of the entry that enqueued the message.
pub type MessageId = Index;
pub type SessionId = u64;
pub type Sequence = u64;

#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub struct Message {
    pub id: MessageId,
    pub body: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub enum Command {
    Nothing,
    OpenSession,
    /// Closes the sessions that have not been used since the last such command.
    ExpireSessions,
    Once(Stamp, Operation),
    Acknowledge(Key, MessageId),
    /// Moves a message to the back of its queue.
    Requeue(Key, MessageId),
}

#[derive(BorshSerialize, BorshDeserialize, Clone, Copy)]
pub struct Stamp {
    pub session: SessionId,
    pub sequence: Sequence,
    /// The gateway no longer waits for any request below this.
    pub floor: Sequence,
}

#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub enum Operation {
    Enqueue(Key, Vec<u8>),
    Dequeue(Key),
}

#[derive(BorshSerialize, BorshDeserialize, Clone)]
pub enum Outcome {
    Done(Option<Message>),
    Opened(SessionId),
    NoSession,
}

#[derive(BorshSerialize, BorshDeserialize, Default)]
pub struct Broker {
    pub applied: Position,
    pub queues: Queues,
    sessions: BTreeMap<SessionId, Session>,
}

#[derive(BorshSerialize, BorshDeserialize, Default)]
struct Session {
    is_idle: bool,
    floor: Sequence,
    results: BTreeMap<Sequence, Option<Message>>,
}

impl Broker {
    pub fn apply(&mut self, entry: Entry) -> Outcome {
        self.applied = entry.at;
        match entry.command {
            Command::Nothing => {}
            Command::OpenSession => {
                let id = entry.at.index;
                self.sessions.insert(id, Session::default());
                return Outcome::Opened(id);
            }
            Command::ExpireSessions => {
                self.sessions.retain(|_, session| !mem::replace(&mut session.is_idle, true))
            }
            Command::Once(stamp, operation) => return self.apply_once(stamp, operation),
            Command::Acknowledge(key, id) => return Outcome::Done(self.queues.take(&key, Some(id))),
            Command::Requeue(key, id) => {
                if let Some(message) = self.queues.take(&key, Some(id)) {
                    self.queues.push(&key, message);
                }
            }
        }
        Outcome::Done(None)
    }

    fn apply_once(&mut self, stamp: Stamp, operation: Operation) -> Outcome {
        let Some(session) = self.sessions.get_mut(&stamp.session) else { return Outcome::NoSession };
        session.is_idle = false;
        session.floor = session.floor.max(stamp.floor);
        session.results = session.results.split_off(&session.floor);
        if stamp.sequence < session.floor {
            return Outcome::Done(None);
        }
        let result = session.results.entry(stamp.sequence).or_insert_with(|| match operation {
            Operation::Enqueue(key, body) => {
                self.queues.push(&key, Message { id: self.applied.index, body });
                None
            }
            Operation::Dequeue(key) => self.queues.take(&key, None),
        });
        Outcome::Done(result.clone())
    }
}

/// A queue exists only while it has messages. Each replica compacts its idle queues when it likes.
#[derive(BorshSerialize, BorshDeserialize, Default)]
pub struct Queues {
    active: BTreeMap<Key, VecDeque<Message>>,
    compacted: BTreeMap<Key, Vec<u8>>,
    used_since_compaction: BTreeSet<Key>,
}

impl Queues {
    pub fn is_empty(&self, key: &Key) -> bool {
        !self.active.contains_key(key) && !self.compacted.contains_key(key)
    }

    pub fn open(&mut self, key: &Key) -> Option<&mut VecDeque<Message>> {
        self.used_since_compaction.insert(key.clone());
        if let Some(block) = self.compacted.remove(key) {
            self.active.insert(key.clone(), borsh::from_slice(&block).expect("a compacted queue"));
        }
        self.active.get_mut(key)
    }

    /// Packs each idle queue into one block, and returns how many there were.
    pub fn compact_idle(&mut self) -> usize {
        let (used, before) = (mem::take(&mut self.used_since_compaction), self.compacted.len());
        let idle = self.active.extract_if(.., |key, _| !used.contains(key));
        self.compacted.extend(idle.map(|(key, queue)| (key, encode(&queue))));
        self.compacted.len() - before
    }

    fn push(&mut self, key: &Key, message: Message) {
        match self.open(key) {
            Some(queue) => queue.push_back(message),
            None => drop(self.active.insert(key.clone(), [message].into())),
        }
    }

    /// Removes the message with this id, or with no id the oldest.
    fn take(&mut self, key: &Key, id: Option<MessageId>) -> Option<Message> {
        let queue = self.open(key)?;
        let message = queue.remove(queue.iter().position(|message| id.is_none_or(|id| id == message.id))?);
        if queue.is_empty() {
            self.active.remove(key);
        }
        message
    }
}
