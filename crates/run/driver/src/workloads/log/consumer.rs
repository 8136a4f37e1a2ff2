//! A worker while it is a member of a consumer group.
//!
//! It commits only now and then, and leaves without warning, so that the group rebalances while its position is ahead
//! of its committed offset.
//!
//! A correct store refuses a commit after a rebalance, and may assign a new member nothing for a whole session timeout.
//! So a group's offsets count as waiting only while its members keep receiving messages, and keep failing to commit them.

use std::collections::BTreeMap;

use adapters::Key;
use anyhow::Result;
use history::log::{Call, Commit, Group, Offset, Partition, Reply, Send, Transaction};
use history::{GroupReply, Value};
use rand::Rng;
use tokio::time::Instant;

use super::{LogSession, Logs, Topic, offsets_part};
use crate::engine::session::{Connection, Member, To};

/// Enough that a partition can move between two members while a third keeps its own.
const MAX_MEMBERS: u16 = 3;
/// After each batch that it received, the chance that a member commits, and that it leaves.
const COMMITS: f64 = 0.3;
const LEAVES: f64 = 0.01;
/// After each commit, the chance that it reads the group's offsets.
const READS_OF_OFFSETS: f64 = 0.2;

pub(in crate::workloads) struct Consumer {
    topic: Member<Topic>,
    membership: Membership,
}

/// One client's membership of a consumer group.
pub(super) struct Membership {
    topic: Key,
    pub group: Group,
    connection: Connection,
    /// The next offset of each partition that it has received from in its current assignment.
    pub positions: BTreeMap<Partition, Offset>,
    /// The positions that are not yet committed.
    uncommitted: BTreeMap<Partition, Offset>,
}

impl Membership {
    pub fn new(session: &mut LogSession, topic: Key, group: Group) -> Membership {
        let connection = Connection::to(session.any_node(topic));
        Membership { topic, group, connection, positions: BTreeMap::new(), uncommitted: BTreeMap::new() }
    }

    /// Returns whether it received a message. After `None` its position is in doubt, so it must not be used again.
    pub async fn consume(&mut self, session: &mut LogSession) -> Result<Option<bool>> {
        let Membership { topic, group, connection, positions, uncommitted } = self;
        let before = positions.clone();
        let add_positions = move |reply: &mut GroupReply| {
            let GroupReply::Log(Reply::Consumed { assigned, batches }) = reply else { return };
            for batch in batches {
                batch.from =
                    before.get(&batch.partition).copied().filter(|_| !assigned.contains(&batch.partition));
            }
        };
        let consume = Call::Consume { group: *group };
        let answer =
            session.call_annotated(To::Connection(connection), *topic, consume, add_positions).await?;
        let Some(Reply::Consumed { assigned, batches }) = answer.ok() else { return Ok(None) };
        for partition in &assigned {
            positions.remove(partition);
            uncommitted.remove(partition);
        }
        let mut has_received = false;
        for batch in batches {
            if let Some((last, _)) = batch.messages.last() {
                positions.insert(batch.partition, last + 1);
                uncommitted.insert(batch.partition, last + 1);
                has_received = true;
            }
        }
        Ok(connection.is_open().then_some(has_received))
    }

    pub fn is_open(&mut self) -> bool {
        self.connection.is_open()
    }

    fn take_commit(&mut self) -> Commit {
        Commit { group: self.group, offsets: std::mem::take(&mut self.uncommitted).into_iter().collect() }
    }

    /// Commits the member's positions in a transaction that sends `value` to partition 0, and returns whether that succeeded.
    pub async fn commit_in_a_transaction(&mut self, session: &mut LogSession, value: Value) -> Result<bool> {
        let commit = Commit { group: self.group, offsets: self.positions.clone().into_iter().collect() };
        let transaction = Some(Transaction { abort: false, commit: Some(commit) });
        let send = Call::Send(Send { messages: vec![(0, value)], transaction });
        Ok(session.call(To::Connection(&mut self.connection), self.topic, send).await?.ok().is_some())
    }

    /// Commits what the member has received since its last commit, and returns whether that succeeded.
    pub async fn commit(&mut self, session: &mut LogSession) -> Result<bool> {
        let commit = Call::Commit(self.take_commit());
        Ok(session.call(To::Connection(&mut self.connection), self.topic, commit).await?.ok().is_some())
    }
}

impl Consumer {
    /// `None` if the group that it draws is full. Half the workers never join, so that there are always producers.
    pub(super) fn join(session: &mut LogSession, topic: &Member<Topic>) -> Option<Consumer> {
        let consumers = &mut topic.state().consumers;
        if consumers.is_empty() || session.worker() % 2 == 0 {
            return None;
        }
        let group = session.rng().random_range(0..consumers.len());
        (consumers[group] < MAX_MEMBERS).then(|| {
            consumers[group] += 1;
            Consumer {
                topic: topic.clone(),
                membership: Membership::new(session, topic.key(), group as Group),
            }
        })
    }

    /// Returns whether it stays in the group.
    pub(super) async fn step(&mut self, logs: &Logs, session: &mut LogSession) -> Result<bool> {
        let Some(has_received) = self.membership.consume(session).await? else { return Ok(false) };
        let may_commit = has_received && !self.topic.is_retiring();
        if may_commit
            && (self.refused().is_some() || session.rng().random_bool(COMMITS))
            && logs.missing_commits.may_commit(session, &self.topic, self.membership.group).await?
        {
            self.commit(logs, session).await?;
        }
        let leaves = has_received && session.rng().random_bool(LEAVES);
        Ok(!leaves && self.membership.connection.is_open() && !self.topic.is_retiring())
    }

    fn refused(&self) -> Option<bool> {
        self.topic.state().refused.get(&self.membership.group).copied()
    }

    async fn commit(&mut self, logs: &Logs, session: &mut LogSession) -> Result<()> {
        session.make_urgent();
        let (group, key) = (self.membership.group, self.topic.key());
        let in_a_transaction =
            self.refused().unwrap_or_else(|| logs.settings.transactions && session.rng().random());
        let (offsets, began) = (self.membership.uncommitted.clone(), Instant::now());
        self.topic.state().acknowledged.entry(group).or_default().note_sent(&offsets);
        // A store that has no coordinator for the offsets may still abort.
        let mut aborts = false;
        let is_ok = if in_a_transaction {
            let send = logs.draw_send(session, Some(self.membership.take_commit()));
            aborts = send.aborts();
            logs.send(session, To::Connection(&mut self.membership.connection), &self.topic, send).await?
        } else {
            let is_ok = self.membership.commit(session).await?;
            self.topic.state().commits += u32::from(is_ok);
            is_ok
        };
        let part = offsets_part(group, in_a_transaction);
        if !is_ok {
            self.topic.state().refused.insert(group, in_a_transaction);
            session.note_refusal(key, part);
        } else if !aborts {
            let mut state = self.topic.state();
            state.refused.remove(&group);
            state.acknowledged.entry(group).or_default().note_acknowledged(&offsets, began..Instant::now());
            session.end_wait(key, part);
        }
        if session.rng().random_bool(READS_OF_OFFSETS) {
            session.call(To::Any, key, Call::Committed { group, is_final: false }).await?;
        }
        Ok(())
    }
}

impl Drop for Consumer {
    fn drop(&mut self) {
        self.topic.state().consumers[usize::from(self.membership.group)] -= 1;
    }
}
