//! Topics, and the brokers that hold their partitions. A broker's `node.id` is its node's number.

use history::NodeId;
use history::log::Partition;
use kafka_protocol::error::ResponseError;
use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{BrokerId, CreateTopicsRequest, MetadataRequest, TopicName};

use super::router::{Destination, Error, Router};
use crate::{Key, Target};

pub fn topic_name(key: Key) -> TopicName {
    TopicName(key.to_string().into())
}

pub fn broker_id(node: NodeId) -> BrokerId {
    BrokerId(i32::from(node.0) + 1)
}

pub fn node_of(target: &Target, broker: BrokerId) -> Option<NodeId> {
    target.node_ids().find(|&node| broker_id(node) == broker)
}

pub fn metadata_request(topic: TopicName) -> MetadataRequest {
    let topic = MetadataRequestTopic::default().with_name(Some(topic));
    MetadataRequest::default().with_topics(Some(vec![topic])).with_allow_auto_topic_creation(false)
}

/// The sets of brokers that partitions are placed on: one that begins at each broker, which is its preferred leader.
#[derive(Clone)]
pub struct ReplicaSets(pub Vec<Vec<NodeId>>);

impl ReplicaSets {
    pub fn new(target: &Target, replicas: usize) -> ReplicaSets {
        let brokers = target.node_ids();
        let set = |first| brokers.clone().cycle().skip(first).take(replicas.min(brokers.len())).collect();
        ReplicaSets((0..brokers.len()).map(set).collect())
    }

    pub fn index_of(&self, key: Key, partition: Partition) -> usize {
        ((key.0 + u64::from(partition)) % self.0.len() as u64) as usize
    }

    /// The replicas of each partition of a key.
    pub fn of(&self, key: Key, partitions: Partition) -> Vec<Vec<NodeId>> {
        (0..partitions).map(|partition| self.0[self.index_of(key, partition)].clone()).collect()
    }
}

/// Succeeds if the topic exists already.
pub async fn create(router: &Router, name: TopicName, replicas: &[Vec<NodeId>]) -> Result<(), Error> {
    let request = CreateTopicsRequest::default().with_topics(vec![creatable(name, replicas)]);
    match router.call(&Destination::Broker(router.node), &request).await {
        Err(Error::Returned(ResponseError::TopicAlreadyExists)) => Ok(()),
        created => created.map(drop),
    }
}

/// The adapter has no codecs, so the topic keeps each batch as it was sent, whatever the broker's `compression.type`.
fn creatable(name: TopicName, replicas: &[Vec<NodeId>]) -> CreatableTopic {
    let uncompressed = CreatableTopicConfig::default()
        .with_name("compression.type".into())
        .with_value(Some("producer".into()));
    let assignments = (0..).zip(replicas).map(|(partition, nodes)| {
        CreatableReplicaAssignment::default()
            .with_partition_index(partition)
            .with_broker_ids(nodes.iter().copied().map(broker_id).collect())
    });
    CreatableTopic::default()
        .with_name(name)
        .with_num_partitions(-1)
        .with_replication_factor(-1)
        .with_assignments(assignments.collect())
        .with_configs(vec![uncompressed])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_topic_overrides_the_brokers_compression() {
        let [config] = &creatable(topic_name(Key(0)), &[vec![NodeId(0)]]).configs[..] else {
            panic!("one setting")
        };
        assert_eq!((&*config.name, config.value.as_deref()), ("compression.type", Some("producer")));
    }
}
