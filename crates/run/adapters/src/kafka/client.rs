//! One application: a producer, a transactional producer, and a member of at most one consumer group.

use history::log::{Call, Commit, Group, Offset, Poll, Reply, Send};
use history::{GroupCall, GroupReply, NodeId};
use plan::KafkaAcks;

use super::Kafka;
use super::fetch::fetch;
use super::group::{Member, committed_offsets};
use super::producer::Producer;
use super::router::{Error, Router};
use super::topics::{self, ReplicaSets, topic_name};
use super::transaction::{FreeIds, TransactionalProducer};
use crate::{Client, Failure, Key, async_trait};

pub struct KafkaClient {
    router: Router,
    replica_sets: ReplicaSets,
    acks: KafkaAcks,
    free_transactional_ids: FreeIds,
    /// An idempotent producer gets its id at the first send.
    producer: Option<Producer>,
    transactional_producer: Option<TransactionalProducer>,
    member: Option<Member>,
}

impl KafkaClient {
    pub fn new(kafka: &Kafka, node: NodeId) -> KafkaClient {
        KafkaClient {
            router: Router::new(&kafka.target, node),
            replica_sets: kafka.replica_sets.clone(),
            acks: kafka.acks,
            free_transactional_ids: kafka.free_transactional_ids.clone(),
            producer: (!kafka.idempotent).then(|| Producer::without_idempotence(kafka.acks)),
            transactional_producer: None,
            member: None,
        }
    }

    async fn send(&mut self, key: Key, send: &Send) -> Result<Vec<Offset>, Failure> {
        let Some(transaction) = &send.transaction else {
            let producer = match &mut self.producer {
                Some(producer) => producer,
                none => none.insert(Producer::idempotent(&self.router, self.acks).await?),
            };
            return producer.send(&self.router, key, &send.messages).await;
        };
        let consumption = match &transaction.commit {
            Some(Commit { group, offsets }) => {
                Some((member_of(&self.member, key, *group)?, offsets.as_slice()))
            }
            None => None,
        };
        let producer = self
            .transactional_producer
            .get_or_insert_with(|| TransactionalProducer::new(self.free_transactional_ids.clone()));
        let offsets =
            producer.transact(&self.router, key, &send.messages, consumption, !transaction.abort).await?;
        Ok(if transaction.abort { Vec::new() } else { offsets })
    }

    async fn consume(&mut self, key: Key, group: Group) -> Result<Reply, Failure> {
        if let Some(other) = self.member.take_if(|member| (member.key, member.group) != (key, group)) {
            other.leave(&self.router).await;
        }
        let member = self.member.get_or_insert_with(|| Member::new(key, group));
        member.consume(&self.router).await.map_err(|error| Failure::of(error, Failure::certain))
    }
}

#[async_trait]
impl Client for KafkaClient {
    async fn perform_call(&mut self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        let GroupCall::Log(call) = call else { return Err(Failure::unsupported()) };
        let reply = match call {
            &Call::Open { partitions } => {
                let replicas = self.replica_sets.of(key, partitions);
                topics::create(&self.router, topic_name(key), &replicas)
                    .await
                    .map_err(Error::into_failure)?;
                Reply::Opened { replicas }
            }
            Call::Send(send) => Reply::Sent { offsets: self.send(key, send).await? },
            &Call::Poll(Poll { partition, from, replica, .. }) => {
                let messages = fetch(&self.router, key, partition, replica, from).await;
                Reply::Polled { messages: messages.map_err(|error| Failure::of(error, Failure::certain))? }
            }
            &Call::Consume { group } => self.consume(key, group).await?,
            Call::Commit(Commit { group, offsets }) => {
                member_of(&self.member, key, *group)?.commit(&self.router, offsets).await?;
                Reply::Done
            }
            &Call::Committed { group, .. } => {
                let offsets = committed_offsets(&self.router, key, group).await.map_err(Failure::certain)?;
                Reply::Committed { offsets: offsets.into_iter().collect() }
            }
        };
        Ok(reply.into())
    }
}

fn member_of(member: &Option<Member>, key: Key, group: Group) -> Result<&Member, Failure> {
    let member = member.as_ref().filter(|member| (member.key, member.group) == (key, group));
    member.ok_or_else(|| Failure::certain("this client is not a member of the group"))
}
