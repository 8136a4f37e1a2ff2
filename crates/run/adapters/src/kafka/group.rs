//! A member of a consumer group, in the protocol by which the coordinator assigns the partitions (KIP-848).
//!
//! It sends heartbeats only as it consumes. So a member that is idle or dropped is removed after the session timeout,
//! as a stalled or crashed consumer is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use history::log::{Batch, Group, Offset, Partition, Reply};
use kafka_protocol::error::ResponseError;
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    ConsumerGroupHeartbeatRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
};
use kafka_protocol::protocol::StrBytes;
use tokio::time::Instant;

use super::fetch::fetch;
use super::router::{Destination, Error, Router};
use super::topics::topic_name;
use crate::{Failure, Key};

const JOINING_EPOCH: i32 = 0;
const LEAVING_EPOCH: i32 = -1;

pub struct Member {
    pub key: Key,
    pub group: Group,
    /// Empty until the coordinator has chosen one.
    pub id: StrBytes,
    pub epoch: i32,
    next_heartbeat: Instant,
    /// The last assignment, which each heartbeat confirms.
    assignment: Vec<TopicPartitions>,
    /// The next offset of each assigned partition, once the group's committed offset has been read.
    positions: BTreeMap<Partition, Offset>,
    /// The partitions whose position was set since the last reply.
    newly_assigned: BTreeSet<Partition>,
}

impl Member {
    /// The member joins when it first consumes.
    pub fn new(key: Key, group: Group) -> Member {
        Member {
            key,
            group,
            id: StrBytes::default(),
            epoch: JOINING_EPOCH,
            next_heartbeat: Instant::now(),
            assignment: Vec::new(),
            positions: BTreeMap::new(),
            newly_assigned: BTreeSet::new(),
        }
    }

    pub fn group_id(&self) -> GroupId {
        group_id(self.key, self.group)
    }

    pub fn coordinator(&self) -> Destination {
        Destination::GroupCoordinator(self.group_id().0)
    }

    /// Fails only if no partition could be read, and then no position has advanced.
    pub async fn consume(&mut self, router: &Router) -> Result<Reply> {
        if self.next_heartbeat <= Instant::now() {
            self.heartbeat(router).await?;
        }
        self.update_positions(router).await?;

        let fetches =
            self.positions.iter().map(|(&partition, &from)| fetch(router, self.key, partition, None, from));
        let results = join_all(fetches).await;
        let (mut batches, mut failure) = (Vec::new(), None);
        for ((&partition, position), result) in self.positions.iter_mut().zip(results) {
            match result {
                Err(error) if matches!(error.downcast_ref(), Some(Failure::Unreadable(_))) => {
                    return Err(error);
                }
                Ok(messages) => {
                    if let Some((last, _)) = messages.last() {
                        *position = last + 1;
                        batches.push(Batch { partition, from: None, messages });
                    }
                }
                Err(error) => failure = Some(error),
            }
        }
        match failure {
            Some(error) if batches.is_empty() => Err(error),
            _ => Ok(Reply::Consumed {
                assigned: std::mem::take(&mut self.newly_assigned).into_iter().collect(),
                batches,
            }),
        }
    }

    pub async fn commit(&self, router: &Router, offsets: &[(Partition, Offset)]) -> Result<(), Failure> {
        let partitions = offsets.iter().map(|&(partition, offset)| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(partition.into())
                .with_committed_offset(offset as i64)
        });
        let topic = OffsetCommitRequestTopic::default()
            .with_name(topic_name(self.key))
            .with_partitions(partitions.collect());
        let request = OffsetCommitRequest::default()
            .with_group_id(self.group_id())
            .with_member_id(self.id.clone())
            .with_generation_id_or_member_epoch(self.epoch)
            .with_topics(vec![topic]);
        router.call(&self.coordinator(), &request).await.map(drop).map_err(Error::into_failure)
    }

    /// If this fails, the session timeout has the same effect.
    pub async fn leave(self, router: &Router) {
        let request = self.heartbeat_request().with_member_epoch(LEAVING_EPOCH);
        router.call(&self.coordinator(), &request).await.ok();
    }

    fn heartbeat_request(&self) -> ConsumerGroupHeartbeatRequest {
        ConsumerGroupHeartbeatRequest::default()
            .with_group_id(self.group_id())
            .with_member_id(self.id.clone())
            .with_member_epoch(self.epoch)
    }

    async fn heartbeat(&mut self, router: &Router) -> Result<(), Error> {
        let request = self
            .heartbeat_request()
            .with_rebalance_timeout_ms(router.target.timeout.as_millis() as i32)
            .with_subscribed_topic_names(Some(vec![topic_name(self.key)]))
            .with_topic_partitions(Some(self.assignment.clone()));
        let response = router.call(&self.coordinator(), &request).await.inspect_err(|error| {
            if let Error::Returned(ResponseError::FencedMemberEpoch | ResponseError::UnknownMemberId) = error
            {
                *self = Member::new(self.key, self.group);
            }
        })?;
        self.id = response.member_id.unwrap_or_else(|| self.id.clone());
        self.epoch = response.member_epoch;
        self.next_heartbeat =
            Instant::now() + Duration::from_millis(response.heartbeat_interval_ms.max(0) as u64);
        if let Some(assignment) = response.assignment {
            let topics = assignment.topic_partitions.into_iter().map(|topic| {
                TopicPartitions::default().with_topic_id(topic.topic_id).with_partitions(topic.partitions)
            });
            self.assignment = topics.collect();
        }
        Ok(())
    }

    /// Stops reading the partitions that were revoked, and starts each new one at the group's committed offset.
    async fn update_positions(&mut self, router: &Router) -> Result<()> {
        let partitions = self.assignment.iter().flat_map(|topic| &topic.partitions);
        let assigned: BTreeSet<Partition> =
            partitions.map(|&index| index.try_into()).collect::<Result<_, _>>()?;
        self.positions.retain(|partition, _| assigned.contains(partition));
        if self.positions.len() < assigned.len() {
            let committed = committed_offsets(router, self.key, self.group).await?;
            for partition in assigned {
                self.positions.entry(partition).or_insert_with(|| {
                    self.newly_assigned.insert(partition);
                    committed.get(&partition).copied().unwrap_or(0)
                });
            }
        }
        Ok(())
    }
}

fn group_id(key: Key, group: Group) -> GroupId {
    GroupId(format!("{key}.g{group}").into())
}

/// Fails while a transaction that commits offsets is unfinished.
pub async fn committed_offsets(
    router: &Router,
    key: Key,
    group: Group,
) -> Result<BTreeMap<Partition, Offset>> {
    let id = group_id(key, group);
    let request =
        OffsetFetchRequest::default().with_group_id(id.clone()).with_topics(None).with_require_stable(true);
    let response = router.call(&Destination::GroupCoordinator(id.0), &request).await?;
    let partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
    partitions
        .filter(|partition| partition.committed_offset >= 0)
        .map(|partition| Ok((partition.partition_index.try_into()?, partition.committed_offset as Offset)))
        .collect()
}
