//! The replicated state of one group: registers, lists, queues, logs and the changes that watches read.
//!
//! It is a function of the log alone. It reads no clock, which is why reservations are not here.

mod changes;
mod collections;
mod locks;
mod logs;
mod seeded_bugs;
mod sessions;
mod table;
mod transactions;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::changes::Changes;
use self::collections::Collections;
use self::locks::Locks;
use self::logs::Logs;
use self::seeded_bugs::StaleState;
use self::sessions::{PreviousReply, Sessions};
use self::table::Table;
use self::transactions::Tables;
use crate::bug::Bug;
use crate::command::{Blob, Change, ChangePage, Membership, MessageId, Reply, Ticket, Write};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    registers: Table<Register>,
    lists: Table<Vec<Blob>>,
    /// Each queue's messages, in the order of their ids.
    queues: Table<VecDeque<Message>>,
    last_id: MessageId,
    pub locks: Locks,
    pub logs: Logs,
    pub tables: Tables,
    pub collections: Collections,
    changes: Changes,
    /// What each watched key space holds now.
    names: Table<BTreeMap<Blob, Blob>>,
    revision: u64,
    sessions: Sessions,
    membership: Membership,
    #[serde(skip)]
    stale_state: StaleState,
}

#[derive(Clone, Serialize, Deserialize)]
struct Register {
    value: Blob,
    /// The revision of the register's last change.
    revision: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Message {
    pub id: MessageId,
    pub value: Blob,
}

impl State {
    pub fn get(&mut self, key: &Blob) -> Option<Blob> {
        self.stale_state.shadow(key, self.value(key))
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Adds the present revisions of `key` and of the group to `reply`.
    pub fn revised(&self, key: &Blob, reply: Reply) -> Reply {
        let key = self.registers.get(key).map(|register| register.revision);
        Reply::Revised { reply: Box::new(reply), key, store: self.revision }
    }

    pub fn list(&self, key: &Blob) -> Vec<Blob> {
        self.lists.get(key).cloned().unwrap_or_default()
    }

    pub fn messages(&self, key: &Blob) -> impl Iterator<Item = &Message> {
        self.queues.get(key).into_iter().flatten()
    }

    pub fn changes_since(&self, key: &Blob, from: u64) -> ChangePage {
        self.changes.page(key, from, self.revision)
    }

    pub fn names(&self, key: &Blob, range: Range<Blob>) -> Vec<(Blob, Blob)> {
        let names = self.names.get(key).into_iter().flatten().filter(|(name, _)| range.contains(name));
        names.map(|(name, value)| (name.clone(), value.clone())).collect()
    }

    pub fn membership(&self) -> Membership {
        self.membership
    }

    /// A copy that later writes leave alone.
    pub fn image(&self) -> State {
        let mut image = self.clone();
        if Bug::SnapshotMissesWrites.is_on() {
            image.drop_last_key_of_each_shard();
        }
        if Bug::SnapshotOmitsRevision.fires_keyless() {
            image.revision = 0;
        }
        if Bug::SnapshotOmitsChanges.fires_keyless() {
            image.changes.clear();
        }
        image
    }

    /// Applies `write` unless it has been already. Returns its reply, if anyone still wants one.
    pub fn apply(&mut self, ticket: Ticket, write: Write) -> Option<Reply> {
        match self.sessions.previous_reply(ticket) {
            PreviousReply::None => {}
            _ if Bug::RetryAppliedTwice.fires(write.key()) => {}
            PreviousReply::Answered(reply) => return Some(reply),
            PreviousReply::Abandoned => return None,
        }
        let reply = self.execute(write);
        self.sessions.remember(ticket, reply.clone());
        Some(reply)
    }

    fn execute(&mut self, write: Write) -> Reply {
        match write {
            Write::Set { key, value } => {
                self.set(key, value);
                Reply::Done
            }
            Write::StampedSet { key, stamp, .. } if self.stale_state.is_superseded(&key, stamp) => {
                Reply::Done
            }
            Write::StampedSet { key, value, .. } => self.execute(Write::Set { key, value }),
            Write::Delete { key } => Reply::Count(self.delete(key).into()),
            Write::Cas { key, expected, value } => match self.value(&key) {
                found if found == expected => self.execute(Write::Swap { key, found, value }),
                found => Reply::Compared { swapped: false, found },
            },
            Write::Swap { key, found, value } => {
                self.set(key, value);
                Reply::Compared { swapped: true, found }
            }
            Write::Append { key, value } => {
                self.next_revision();
                let list = self.lists.get_or_default(key);
                list.push(value);
                Reply::Count(list.len() as u64)
            }
            Write::Enqueue { key, value } => {
                self.enqueue(key, value);
                Reply::Done
            }
            Write::Dequeue { key } => Reply::Value(self.take(&key, 0).map(|message| message.value)),
            Write::SetMembership { next, .. } => {
                if next.epoch == self.membership.epoch + 1 {
                    self.membership = next;
                }
                Reply::Membership(self.membership)
            }
            Write::Revised(write) => {
                let (key, reply) = (write.key().clone(), self.execute(*write));
                self.revised(&key, reply)
            }
            Write::Transaction { key, steps, received_at } => self.tables.transact(key, &steps, received_at),
            Write::Lock { key, request, expired } => self.locks.apply(key, request, expired),
            Write::Collection { key, mutation, now_ms } => self.collections.apply(key, mutation, now_ms),
            Write::Ack { key, id } => Reply::Count(self.ack(&key, id).into()),
            Write::Send { key, messages, ending } => Reply::Offsets(self.logs.send(key, messages, ending)),
            Write::Consume { key, group, member } => Reply::Consumed(self.logs.consume(key, group, member)),
            Write::Commit { key, commit } => {
                self.logs.commit(key, commit);
                Reply::Done
            }
            Write::Update { key, edits } => {
                let revision = self.next_revision();
                let names = self.names.get_or_default(key.clone());
                for (name, value) in edits.clone() {
                    match value {
                        Some(value) => names.insert(name, value),
                        None => names.remove(&name),
                    };
                }
                self.changes.push(key, Change { revision, edits });
                Reply::Count(revision)
            }
            Write::Compact { revision, .. } => {
                self.changes.compact(revision.min(self.revision));
                Reply::Done
            }
        }
    }

    fn value(&self, key: &Blob) -> Option<Blob> {
        self.registers.get(key).map(|register| register.value.clone())
    }

    pub fn next_revision(&mut self) -> u64 {
        self.revision += 1;
        self.revision
    }

    fn set(&mut self, key: Blob, mut value: Blob) {
        if Bug::DroppedWrite.fires(&key) {
            return;
        }
        if Bug::CorruptValue.fires(&key) {
            value = value[..value.len().saturating_sub(1)].into();
        }
        if Bug::LateInvalidation.fires(&key) {
            self.stale_state.invalidate_soon(&key, self.value(&key).as_ref());
        }
        let revision = self.next_revision();
        self.registers.insert(key, Register { value, revision });
    }

    fn delete(&mut self, key: Blob) -> bool {
        let Some(register) = self.registers.remove(&key) else { return false };
        self.next_revision();
        if Bug::DeletedValueReturns.is_on() {
            self.reuse_tombstone(key, register);
        }
        true
    }

    fn enqueue(&mut self, key: Blob, value: Blob) {
        self.last_id.0 += 1;
        self.queues.get_or_default(key).push_back(Message { id: self.last_id, value });
    }

    fn ack(&mut self, key: &Blob, id: MessageId) -> bool {
        let place = self.queues.get(key).and_then(|queue| queue.binary_search_by_key(&id, |m| m.id).ok());
        place.and_then(|place| self.take(key, place)).is_some()
    }

    fn take(&mut self, key: &Blob, place: usize) -> Option<Message> {
        let queue = self.queues.get_mut(key)?;
        let message = queue.remove(place)?;
        if queue.is_empty() {
            self.queues.remove(key);
        }
        if Bug::QueueDuplicates.is_on() {
            self.stale_state.note_delivery(key, &message);
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::SessionId;
    use crate::layout::NodeId;

    fn blob(text: &str) -> Blob {
        text.as_bytes().into()
    }

    fn append(state: &mut State, incarnation: u64, seq: u64, oldest_awaited: u64) -> Option<Reply> {
        let ticket = Ticket { session: SessionId { node: NodeId(1), incarnation }, seq, oldest_awaited };
        state.apply(ticket, Write::Append { key: blob("k"), value: blob(&seq.to_string()) })
    }

    #[test]
    fn a_repeated_write_gets_its_first_reply_even_after_a_snapshot() {
        let mut state = State::default();
        assert_eq!(append(&mut state, 1, 1, 0), Some(Reply::Count(1)));
        assert_eq!(append(&mut state, 1, 0, 0), Some(Reply::Count(2)));
        let mut state: State = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
        assert_eq!(append(&mut state, 1, 1, 0), Some(Reply::Count(1)));
        assert_eq!(state.list(&blob("k")), [blob("1"), blob("0")]);
    }

    #[test]
    fn a_write_whose_reply_is_forgotten_is_never_applied_again() {
        let mut state = State::default();
        append(&mut state, 1, 0, 0);
        append(&mut state, 1, 1, 1);
        assert_eq!(append(&mut state, 1, 0, 0), None);
        append(&mut state, 2, 7, 7);
        assert_eq!(append(&mut state, 1, 1, 1), None);
        // The session that seemed over may be the current one.
        assert_eq!(append(&mut state, 1, 2, 2), Some(Reply::Count(4)));
    }

    #[test]
    fn later_writes_do_not_change_a_snapshot() {
        let mut state = State::default();
        append(&mut state, 1, 0, 0);
        let image = state.image();
        append(&mut state, 1, 1, 0);
        assert_eq!(image.list(&blob("k")), [blob("0")]);
    }
}
