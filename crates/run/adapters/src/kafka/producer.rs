//! Appends messages to partitions. A retry repeats its batch's sequence number, by which the broker must recognise it.

use std::collections::{BTreeMap, HashMap};
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use history::Value;
use history::log::{Offset, Partition};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{InitProducerIdRequest, ProduceRequest, ProducerId, TransactionalId};
use kafka_protocol::records::{
    Compression, NO_PARTITION_LEADER_EPOCH, NO_PRODUCER_EPOCH, NO_PRODUCER_ID, NO_SEQUENCE, Record,
    RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use plan::KafkaAcks;

use super::router::{Destination, Router};
use super::topics::topic_name;
use crate::{Failure, Key, broken_frames};

pub struct Producer {
    pub id: ProducerId,
    pub epoch: i16,
    acks: KafkaAcks,
    transactional_id: Option<TransactionalId>,
    next_sequences: HashMap<(Key, Partition), i32>,
}

impl Producer {
    pub fn new(
        id: ProducerId,
        epoch: i16,
        acks: KafkaAcks,
        transactional_id: Option<TransactionalId>,
    ) -> Producer {
        Producer { id, epoch, acks, transactional_id, next_sequences: HashMap::new() }
    }

    /// The broker ignores this producer's sequence numbers, so a retry may append a message again.
    pub fn without_idempotence(acks: KafkaAcks) -> Producer {
        Producer::new(NO_PRODUCER_ID.into(), NO_PRODUCER_EPOCH, acks, None)
    }

    pub async fn idempotent(router: &Router, acks: KafkaAcks) -> Result<Producer, Failure> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let response =
            router.call(&Destination::Broker(router.node), &request).await.map_err(Failure::certain)?;
        Ok(Producer::new(response.producer_id, response.producer_epoch, acks, None))
    }

    /// Sends one batch to each partition at once, and returns each message's offset.
    pub async fn send(
        &mut self,
        router: &Router,
        key: Key,
        messages: &[(Partition, Value)],
    ) -> Result<Vec<Offset>, Failure> {
        let mut batches: BTreeMap<Partition, Vec<Bytes>> = BTreeMap::new();
        for (partition, value) in messages {
            batches.entry(*partition).or_default().push(Bytes::copy_from_slice(value.as_bytes()));
        }
        let appends = batches.iter().map(|(&partition, values)| self.append(router, key, partition, values));
        let results = join_all(appends).await;
        let had_no_effect = results.iter().all(|result| matches!(result, Err(Failure::Certain(_))));

        let mut next_offsets = HashMap::new();
        for ((&partition, values), result) in batches.iter().zip(results) {
            let first =
                result.map_err(|failure| if had_no_effect { failure } else { Failure::unknown(failure) })?;
            next_offsets.insert(partition, first..);
            *self.next_sequences.entry((key, partition)).or_default() += values.len() as i32;
        }
        Ok(messages.iter().filter_map(|(partition, _)| next_offsets.get_mut(partition)?.next()).collect())
    }

    /// Returns the offset of the first value.
    async fn append(
        &self,
        router: &Router,
        key: Key,
        partition: Partition,
        values: &[Bytes],
    ) -> Result<Offset, Failure> {
        let batch = self.batch(self.next_sequences.get(&(key, partition)).copied().unwrap_or(0), values);
        let data = PartitionProduceData::default()
            .with_index(partition.into())
            .with_records(Some(encode(&batch).map_err(Failure::certain)?));
        let topic = TopicProduceData::default().with_name(topic_name(key)).with_partition_data(vec![data]);
        let request = ProduceRequest::default()
            .with_transactional_id(self.transactional_id.clone())
            .with_acks(if self.acks == KafkaAcks::All { -1 } else { 1 })
            .with_timeout_ms(router.target.timeout.as_millis() as i32)
            .with_topic_data(vec![topic]);
        let response = router.call_with_retries(&Destination::Leader(key, partition), &request).await?;
        let appended = response.responses.iter().flat_map(|topic| &topic.partition_responses).next();
        let offset = appended.and_then(|appended| appended.base_offset.try_into().ok());
        // It is reported from here, since a transaction makes any failure before its end a certain one.
        offset
            .ok_or_else(|| Failure::unknown("the response has no offset"))
            .inspect_err(|failure| broken_frames::report(failure))
    }

    fn batch(&self, first_sequence: i32, values: &[Bytes]) -> Vec<Record> {
        let records = (0..).zip(values).map(|(index, value)| Record {
            offset: index.into(),
            sequence: first_sequence + index,
            producer_id: self.id.0,
            producer_epoch: self.epoch,
            transactional: self.transactional_id.is_some(),
            ..record(value.clone())
        });
        records.collect()
    }
}

/// Retention counts from the record's timestamp, so that is the true time.
pub fn record(value: Bytes) -> Record {
    Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: NO_PARTITION_LEADER_EPOCH,
        producer_id: NO_PRODUCER_ID,
        producer_epoch: NO_PRODUCER_EPOCH,
        timestamp_type: TimestampType::Creation,
        offset: 0,
        sequence: NO_SEQUENCE,
        timestamp: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64,
        key: None,
        value: Some(value),
        headers: Default::default(),
    }
}

pub fn encode(records: &[Record]) -> anyhow::Result<Bytes> {
    let mut batch = BytesMut::new();
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut batch, records, &options)?;
    Ok(batch.freeze())
}
