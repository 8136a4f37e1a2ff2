//! Logs: workers send batches to a few topics and poll them, and some are members of consumer groups.
//!
//! Most polls are at the end of a partition, where a store is most likely to show what it has not yet replicated. Some
//! go back and read again, at one replica, what a fault may since have removed.
//!
//! Every other topic is *short*. Those retire soon, and so are idle when later faults come. Long ones take their places.

mod commits;
mod consumer;
mod final_read;

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use adapters::{Key, async_trait};
use anyhow::Result;
use history::NodeId;
use history::log::{Call, Commit, Group, Offset, Partition, Poll, Reply, Send, Settings, Transaction};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use self::commits::{Acknowledged, MissingCommits};
use self::consumer::Consumer;
use self::final_read::FinalRead;
use crate::engine::session::{ActiveGroups, Answer, Convergence, Member, Part, Session, SessionWorkload, To};

/// Added to a partition's number to make a part of its own, since a transaction also needs its coordinator.
const IN_A_TRANSACTION: Part = 1 << 15;
/// Added to a consumer group's number to make the part that holds its offsets.
const OFFSETS: Part = 1 << 14;
/// Added to a consumer group's number to make the part of its members' polls. A partition's polls may succeed while they fail.
const MEMBERS: Part = 1 << 13;
/// The part that stands for a topic's transactions over several partitions, which also need a commit across shards.
const SEVERAL_PARTITIONS: Part = Part::MAX;
/// The share of steps that poll. The rest send.
const POLLS: f64 = 0.5;
/// The shares of polls that go back a few batches, that go back to any offset, and that read one replica's copy.
const SHORT_REWINDS: f64 = 0.2;
const LONG_REWINDS: f64 = 0.01;
const REPLICA_POLLS: f64 = 0.3;
const BATCHES_IN_A_SHORT_REWIND: u64 = 4;
/// Polls give way to sends while they have returned each message so many times, which bounds a topic's history.
const MAX_POLLS_OF_A_MESSAGE: u64 = 4;
/// The share of sends that are transactions, if the plan has any, and of transactions that abort.
const TRANSACTIONS: f64 = 0.3;
const ABORTS: f64 = 0.2;
/// A short topic retires after this many acknowledged commits, or without consumer groups after this many messages.
const SHORT_TOPIC_COMMITS: u32 = 3;
const SHORT_TOPIC_MESSAGES: u64 = 100;
/// The pause between two tries to open one topic.
const OPEN_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Logs {
    settings: Settings,
    topics: ActiveGroups<Topic>,
    missing_commits: MissingCommits,
    /// Final reads that have begun and must be tried again.
    unfinished: Mutex<FxHashMap<Key, FinalRead>>,
    /// The fewest readable replicas of any partition of the first topic that this driver opened.
    replication: OnceLock<usize>,
    /// How long a batch of final reads waits for an adapter to name a restarted replica again.
    replica_wait: Duration,
    batch_began: Mutex<Instant>,
}

/// What this driver knows of one topic.
#[derive(Default)]
struct Topic {
    /// Empty until the topic has been opened.
    partitions: Vec<Positions>,
    last_open: Option<Instant>,
    sent: u64,
    polled: u64,
    commits: u32,
    /// How many workers are members of each consumer group.
    consumers: Vec<u16>,
    /// For each group whose last commit did not succeed, whether that was in a transaction. Whichever member receives the
    /// next batch commits it in the same way.
    refused: FxHashMap<Group, bool>,
    acknowledged: FxHashMap<Group, Acknowledged>,
}

struct Positions {
    replicas: Vec<NodeId>,
    /// The offset after the last acknowledged message.
    end: Offset,
    /// The offset after the last message that the tailing consumer has read.
    tail: Offset,
}

type LogSession = Session<Settings>;

impl Logs {
    pub fn new(settings: Settings, driver: &crate::Settings) -> Logs {
        let topics = ActiveGroups::new(settings.topics.into(), settings.messages_per_key);
        Logs {
            settings,
            topics,
            missing_commits: MissingCommits::default(),
            unfinished: Mutex::default(),
            replication: OnceLock::new(),
            replica_wait: driver.plan.tester.final_reads_timeout / 2,
            batch_began: Mutex::new(Instant::now()),
        }
    }

    /// How many replicas of each partition a final read waits for. The verdict judges those that never come back.
    fn awaited_replicas(&self, session: &LogSession, topic: Key) -> usize {
        let is_waiting = session.is_healed()
            && !session.is_unrecovered()
            && self.batch_began.lock().elapsed() < self.replica_wait;
        self.replication.get().filter(|_| is_waiting).map_or(0, |&all| all.min(session.nodes_of(topic).len()))
    }

    async fn open(&self, session: &mut LogSession, topic: &Member<Topic>) -> Result<()> {
        if !topic.state().may_open(Instant::now()) {
            return session.sleep(OPEN_INTERVAL / 10).await;
        }
        let open = Call::Open { partitions: self.settings.partitions };
        if let Answer::Ok(Reply::Opened { replicas }) = session.call(To::Any, topic.key(), open).await? {
            self.replication.get_or_init(|| replicas.iter().map(Vec::len).min().unwrap_or(0));
            topic.state().opened(replicas, self.settings);
        }
        Ok(())
    }

    /// A batch for one partition, or a transaction over several.
    fn draw_send(&self, session: &mut LogSession, commit: Option<Commit>) -> Send {
        let Settings { partitions, batch, transactions, .. } = self.settings;
        let is_transaction = commit.is_some() || transactions && session.rng().random_bool(TRANSACTIONS);
        let transaction =
            is_transaction.then(|| Transaction { abort: session.rng().random_bool(ABORTS), commit });
        let mut partition = session.rng().random_range(0..partitions);
        let messages = (0..session.rng().random_range(1..=batch)).map(|_| {
            if is_transaction {
                partition = session.rng().random_range(0..partitions);
            }
            (partition, session.fresh_value())
        });
        Send { messages: messages.collect(), transaction }
    }

    /// Returns whether the send succeeded.
    async fn send(
        &self,
        session: &mut LogSession,
        to: To<'_>,
        topic: &Member<Topic>,
        send: Send,
    ) -> Result<bool> {
        let partitions: Vec<Partition> = send.messages.iter().map(|&(partition, _)| partition).collect();
        let commits = !send.aborts() && send.transaction.as_ref().is_some_and(|it| it.commit.is_some());
        let answer = session.call(to, topic.key(), Call::Send(send)).await?;
        let mut state = topic.state();
        if answer != Answer::Failed {
            topic.count_writes(partitions.len() as u64);
            state.sent += partitions.len() as u64;
        }
        let Answer::Ok(Reply::Sent { offsets }) = answer else { return Ok(false) };
        state.commits += u32::from(commits);
        for (partition, offset) in partitions.into_iter().zip(offsets) {
            state.partitions[usize::from(partition)].end = offset.saturating_add(1);
        }
        let has_enough = match self.settings.consumer_groups {
            0 => state.sent >= SHORT_TOPIC_MESSAGES,
            _ => state.commits >= SHORT_TOPIC_COMMITS,
        };
        if has_enough && is_short(topic.key()) {
            topic.count_writes(u64::MAX);
        }
        Ok(true)
    }

    fn draw_poll(&self, topic: &Topic, rng: &mut impl Rng) -> Poll {
        let partition = rng.random_range(0..self.settings.partitions);
        let Positions { replicas, end, tail } = &topic.partitions[usize::from(partition)];
        let from = match rng.random() {
            ..LONG_REWINDS => rng.random_range(0..=*end),
            ..SHORT_REWINDS => end.saturating_sub(
                rng.random_range(0..=BATCHES_IN_A_SHORT_REWIND * u64::from(self.settings.batch)),
            ),
            _ => *tail,
        };
        let replica = replicas.choose(rng).copied().filter(|_| rng.random_bool(REPLICA_POLLS));
        Poll { partition, from, replica, is_final: false }
    }

    async fn poll(&self, session: &mut LogSession, topic: &Member<Topic>, poll: Poll) -> Result<()> {
        if let Answer::Ok(Reply::Polled { messages }) =
            session.call(route(poll), topic.key(), Call::Poll(poll)).await?
            && let Some((last, _)) = messages.last()
        {
            let mut state = topic.state();
            state.polled += messages.len() as u64;
            let Positions { tail, .. } = &mut state.partitions[usize::from(poll.partition)];
            if poll.from <= *tail {
                *tail = (last + 1).max(*tail);
            }
        }
        Ok(())
    }
}

fn offsets_part(group: Group, in_a_transaction: bool) -> Part {
    OFFSETS | group | if in_a_transaction { IN_A_TRANSACTION } else { 0 }
}

fn is_short(topic: Key) -> bool {
    topic.0.is_multiple_of(2)
}

fn route(poll: Poll) -> To<'static> {
    poll.replica.map_or(To::Any, To::Node)
}

impl Topic {
    fn may_open(&mut self, now: Instant) -> bool {
        let is_due = self.last_open.is_none_or(|last| now - last >= OPEN_INTERVAL);
        if is_due {
            self.last_open = Some(now);
        }
        is_due
    }

    fn opened(&mut self, replicas: Vec<Vec<NodeId>>, settings: Settings) {
        if self.partitions.is_empty() {
            self.partitions.extend(replicas.into_iter().map(|replicas| Positions {
                replicas,
                end: 0,
                tail: 0,
            }));
            self.consumers = vec![0; settings.consumer_groups.into()];
        }
    }

    fn may_poll(&self) -> bool {
        self.polled <= MAX_POLLS_OF_A_MESSAGE * self.sent
    }
}

#[async_trait]
impl SessionWorkload for Logs {
    type Model = Settings;
    type Worker = Option<Consumer>;

    async fn step(&self, session: &mut LogSession, consumer: &mut Option<Consumer>) -> Result<()> {
        if let Some(member) = consumer {
            if !member.step(self, session).await? {
                *consumer = None;
            }
            return Ok(());
        }
        // A poll must begin from the positions as they are when its turn comes.
        session.take_turn().await?;
        let topic = self.topics.enter(session);
        if topic.state().partitions.is_empty() {
            return self.open(session, &topic).await;
        }
        *consumer = Consumer::join(session, &topic);
        if session.rng().random_bool(POLLS) && topic.state().may_poll() {
            let poll = self.draw_poll(&topic.state(), session.rng());
            return self.poll(session, &topic, poll).await;
        }
        let send = self.draw_send(session, None);
        self.send(session, To::Any, &topic, send).await.map(drop)
    }

    /// A worker that is a member of a consumer group stays one.
    async fn step_owed(&self, session: &mut LogSession, _: &mut Option<Consumer>) -> Result<()> {
        let topic = self.topics.enter(session);
        if topic.state().partitions.is_empty() {
            self.open(session, &topic).await?;
        }
        if topic.state().partitions.is_empty() {
            return Ok(());
        }
        let draw = |session: &mut LogSession| {
            let mut send = self.draw_send(session, None);
            send.transaction.iter_mut().for_each(|transaction| transaction.abort = false);
            Call::Send(send)
        };
        let Call::Send(send) = session.draw_suited(draw) else { unreachable!("only sends are drawn") };
        let partitions = BTreeSet::from_iter(send.messages.iter().map(|&(partition, _)| partition));
        // Retention would remove the messages unread.
        if self.send(session, To::Any, &topic, send).await? && !self.topics.is_in_the_load(topic.key()) {
            for partition in partitions {
                let from = topic.state().partitions[usize::from(partition)].tail;
                self.poll(session, &topic, Poll { partition, from, replica: None, is_final: false }).await?;
            }
        }
        Ok(())
    }

    /// A node may have restarted since an earlier batch read it.
    fn begin_final_reads(&self) {
        *self.batch_began.lock() = Instant::now();
        self.unfinished.lock().values_mut().for_each(FinalRead::rewind);
    }

    async fn final_read(&self, session: &mut LogSession, topic: Key) -> Result<bool> {
        // A read that the end of the load interrupted begins again, since a fault may have followed its first part.
        let begun =
            self.unfinished.lock().remove(&topic).filter(|read| read.is_after_faults == session.is_healed());
        let mut read = begun.unwrap_or_else(|| FinalRead::new(topic, self.settings, session.is_healed()));
        let is_done = read.advance(session, self.awaited_replicas(session, topic)).await;
        if !matches!(is_done, Ok(true)) {
            self.unfinished.lock().insert(topic, read);
        }
        is_done
    }

    /// A retired topic gets no commit and is read only at the end, since that takes a poll for each batch.
    fn whole_reads(&self, session: &mut LogSession, topic: Key) -> Vec<Call> {
        Vec::from_iter(self.missing_commits.read(topic).filter(|_| session.is_suspect(topic)))
    }

    fn convergence(&self) -> Option<Convergence> {
        Some(commits::CONVERGENCE)
    }

    fn unsettled(&self, topic: Key, replies: &[Reply]) -> Option<u64> {
        self.missing_commits.unsettled(topic, replies).filter(|_| !replies.is_empty())
    }

    fn evidence(&self, topic: Key) -> serde_json::Value {
        self.missing_commits.evidence(topic)
    }

    fn inherit(&self, topic: Key, evidence: serde_json::Value) -> Result<()> {
        self.missing_commits.inherit(topic, evidence)
    }

    fn settled(read: Call) -> Call {
        if let Call::Committed { group, .. } = read {
            Call::Committed { group, is_final: true }
        } else {
            read
        }
    }

    /// Only a member with an assignment can retry a commit, so each [`Consumer`] tracks its own.
    fn written_parts(call: &Call) -> Vec<Part> {
        match call {
            Call::Open { .. } => vec![0],
            Call::Send(send) if call.commit().is_none() => {
                let kind = if send.transaction.is_some() { IN_A_TRANSACTION } else { 0 };
                let several = send.commits_several_partitions().then_some(SEVERAL_PARTITIONS);
                send.messages.iter().map(|(partition, _)| partition | kind).chain(several).collect()
            }
            _ => Vec::new(),
        }
    }

    /// A store that has no coordinator for the offsets may still abort.
    fn part_written_once(call: &Call) -> Option<Part> {
        match call {
            Call::Send(send) if send.aborts() => None,
            _ => call.commit().map(|commit| offsets_part(commit.group, matches!(call, Call::Send(_)))),
        }
    }

    fn part_of(call: &Call) -> Part {
        match call {
            Call::Poll(poll) => poll.partition,
            Call::Send(send) => send.messages.first().map_or(0, |(partition, _)| *partition),
            Call::Consume { group } => MEMBERS | group,
            Call::Commit(Commit { group, .. }) | Call::Committed { group, .. } => *group,
            Call::Open { .. } => 0,
        }
    }

    async fn retry_write(&self, session: &mut LogSession, topic: Key, part: Part) -> Result<bool> {
        let open = Call::Open { partitions: self.settings.partitions };
        if session.call(To::Any, topic, open).await?.ok().is_none() {
            return Ok(false);
        }
        let transaction = (self.settings.transactions && part >= IN_A_TRANSACTION).then(Transaction::default);
        let partitions = if part == SEVERAL_PARTITIONS {
            0..self.settings.partitions.min(2)
        } else {
            part % IN_A_TRANSACTION..part % IN_A_TRANSACTION + 1
        };
        let send = Send { messages: partitions.map(|it| (it, session.fresh_value())).collect(), transaction };
        Ok(session.call(To::Any, topic, Call::Send(send)).await?.ok().is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_read_ends_the_wait_of_a_consumer_group() {
        let polls =
            (0..256).map(|partition| Call::Poll(Poll { partition, from: 0, replica: None, is_final: false }));
        let mut others = polls.chain([Call::Committed { group: 0, is_final: false }]);
        assert!(others.all(|call| Logs::part_of(&call) != Logs::part_of(&Call::Consume { group: 0 })));
    }

    #[test]
    fn a_commit_in_flight_is_tracked_as_the_part_whose_refusals_its_consumer_notes() {
        let commit = || Commit { group: 2, offsets: Vec::new() };
        let send = |abort, commit| {
            Call::Send(Send { messages: Vec::new(), transaction: Some(Transaction { abort, commit }) })
        };
        let calls = [
            Call::Commit(commit()),
            send(false, Some(commit())),
            send(true, Some(commit())),
            send(false, None),
        ];
        assert_eq!(
            calls.each_ref().map(Logs::part_written_once),
            [Some(offsets_part(2, false)), Some(offsets_part(2, true)), None, None]
        );
    }
}
