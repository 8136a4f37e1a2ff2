//! Reads one partition as a `read_committed` consumer does.

use std::collections::HashSet;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use history::log::{Offset, Partition};
use history::{NodeId, Value};
use kafka_protocol::error::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::AbortedTransaction;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{BrokerId, FetchRequest, ListOffsetsRequest};
use kafka_protocol::records::{Record, RecordBatchDecoder};

use super::router::{Destination, Error, Router};
use super::topics::topic_name;
use crate::{Failure, Key, received};

const MAX_BYTES: i32 = 256 << 10;
/// The least that a broker's own `fetch.max.bytes` can be.
const MIN_BROKER_LIMIT: usize = 1 << 10;
const READ_COMMITTED: i8 = 1;
const EARLIEST_TIMESTAMP: i64 = -2;
/// With this id a follower answers for its own copy.
const DEBUGGING_REPLICA: BrokerId = BrokerId(-2);

/// The next committed messages at or after `from`, at the leader or else at `replica`. Empty if there is none yet.
pub async fn fetch(
    router: &Router,
    key: Key,
    partition: Partition,
    replica: Option<NodeId>,
    from: Offset,
) -> Result<Vec<(Offset, Value)>> {
    let destination = replica.map_or(Destination::Leader(key, partition), Destination::Broker);
    let mut position = i64::try_from(from)?;
    loop {
        let next = match router.call(&destination, &fetch_request(key, partition, position)).await {
            Ok(response) => {
                let mut partitions = response.responses.into_iter().flat_map(|topic| topic.partitions);
                let fetched = partitions.next().context("the response has no partition")?;
                let records = decode(fetched.records.unwrap_or_default())?;
                let next = records.last().map_or(position, |last| last.offset + 1);
                let messages: Vec<_> = committed(records, fetched.aborted_transactions.unwrap_or_default())
                    // The first batch is sent whole.
                    .skip_while(|record| record.offset < position)
                    .map(|record| {
                        Ok((record.offset.try_into()?, received::value(&record.value.unwrap_or_default())))
                    })
                    .collect::<Result<_>>()?;
                if !messages.is_empty() {
                    return Ok(messages);
                }
                next
            }
            Err(Error::Returned(ResponseError::OffsetOutOfRange | ResponseError::OffsetNotAvailable)) => {
                log_start(router, &destination, key, partition).await?
            }
            Err(error) => return Err(error.into()),
        };
        if next <= position {
            return Ok(Vec::new());
        }
        position = next;
    }
}

fn fetch_request(key: Key, partition: Partition, offset: i64) -> FetchRequest {
    let partition = FetchPartition::default()
        .with_partition(partition.into())
        .with_fetch_offset(offset)
        .with_partition_max_bytes(MAX_BYTES);
    let topic = FetchTopic::default().with_topic(topic_name(key)).with_partitions(vec![partition]);
    FetchRequest::default().with_isolation_level(READ_COMMITTED).with_topics(vec![topic])
}

async fn log_start(
    router: &Router,
    destination: &Destination,
    key: Key,
    partition: Partition,
) -> Result<i64> {
    let partition = ListOffsetsPartition::default()
        .with_partition_index(partition.into())
        .with_timestamp(EARLIEST_TIMESTAMP);
    let topic = ListOffsetsTopic::default().with_name(topic_name(key)).with_partitions(vec![partition]);
    let request = ListOffsetsRequest::default().with_replica_id(DEBUGGING_REPLICA).with_topics(vec![topic]);
    let response = router.call(destination, &request).await?;
    let mut partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
    Ok(partitions.next().context("the response has no partition")?.offset)
}

/// The broker stops at `MAX_BYTES` or its own limit even within a batch, so the last may be incomplete and is then left out.
/// The first is always sent whole.
fn decode(mut batches: Bytes) -> Result<Vec<Record>> {
    // A batch begins with its offset in 8 bytes, and the length of the rest in 4.
    let first_length = |bytes: &[u8]| Some(12 + u32::from_be_bytes(*bytes.get(8..)?.first_chunk()?) as usize);
    let (sent, mut records) = (batches.len(), Vec::new());
    while first_length(&batches).is_some_and(|length| length <= batches.len()) {
        let batch = RecordBatchDecoder::decode(&mut batches);
        records.extend(batch.map_err(|error| Failure::unreadable(error.context("a damaged batch")))?.records);
    }
    let is_cut_by_the_limit = sent >= MIN_BROKER_LIMIT && batches.len() < sent && !has_all_records(&batches);
    if !batches.is_empty() && !is_cut_by_the_limit {
        return Err(Failure::unreadable(anyhow!("a batch is shorter than its length")).into());
    }
    Ok(records)
}

/// Whether all the records that a batch counts end within these bytes, so that only a damaged length can say otherwise.
fn has_all_records(batch: &[u8]) -> bool {
    const ATTRIBUTES_END: usize = 22;
    const COMPRESSION: u8 = 0b111;
    const COUNT: usize = 57;
    // Each record begins with the length of its rest, as a zigzag varint.
    fn after_record(bytes: &[u8]) -> Option<&[u8]> {
        let digits = 1 + bytes.iter().take(5).position(|byte| byte & 0x80 == 0)?;
        let zigzag = bytes[..digits].iter().rfold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f));
        bytes.get(digits + zigzag / 2..)
    }
    let Some((count, records)) = batch.get(COUNT..).and_then(<[u8]>::split_first_chunk) else { return false };
    batch[ATTRIBUTES_END] & COMPRESSION == 0
        && (0..u32::from_be_bytes(*count)).try_fold(records, |rest, _| after_record(rest)).is_some()
}

/// Leaves out control records and aborted transactions. Each of those lasts until its producer's next abort marker.
fn committed(records: Vec<Record>, mut aborted: Vec<AbortedTransaction>) -> impl Iterator<Item = Record> {
    const ABORT_MARKER: &[u8] = &[0, 0, 0, 0];
    aborted.sort_by_key(|transaction| std::cmp::Reverse(transaction.first_offset));
    let mut aborting = HashSet::new();
    records.into_iter().filter(move |record| {
        while let Some(begun) = aborted.pop_if(|transaction| transaction.first_offset <= record.offset) {
            aborting.insert(begun.producer_id.0);
        }
        if record.control && record.key.as_deref() == Some(ABORT_MARKER) {
            aborting.remove(&record.producer_id);
        }
        !(record.control || record.transactional && aborting.contains(&record.producer_id))
    })
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::super::producer::{encode, record};
    use super::*;

    fn data(offset: i64, producer_id: i64) -> Record {
        Record { offset, producer_id, transactional: true, ..record(Bytes::from_static(b"value")) }
    }

    fn marker(offset: i64, producer_id: i64, commits: bool) -> Record {
        Record { control: true, key: Some(vec![0, 0, 0, commits.into()].into()), ..data(offset, producer_id) }
    }

    #[test]
    fn only_the_messages_of_committed_transactions_are_returned() {
        let records = vec![
            data(0, 7),
            marker(1, 7, true),
            data(2, 7),
            data(3, 8),
            data(4, 7),
            marker(5, 7, false),
            data(6, 7),
            marker(7, 8, true),
            marker(8, 7, true),
        ];
        let aborted = vec![AbortedTransaction::default().with_producer_id(7.into()).with_first_offset(2)];
        assert_eq!(committed(records, aborted).map(|record| record.offset).collect::<Vec<_>>(), [0, 3, 6]);
    }

    #[test]
    fn an_incomplete_last_batch_is_left_out_and_a_damaged_one_is_an_error() {
        let batch = |offset| encode(&[data(offset, 7)]).unwrap();
        let full = MAX_BYTES as usize / batch(0).len() + 1;
        let mut batches = BytesMut::from(&vec![batch(0); full + 1].concat()[..]);
        for length in full * batch(0).len()..batches.len() {
            assert_eq!(decode(Bytes::copy_from_slice(&batches[..length])).unwrap().len(), full);
        }
        *batches.last_mut().unwrap() ^= 1;
        let error = decode(batches.freeze()).unwrap_err();
        assert!(matches!(Failure::of(error, Failure::certain), Failure::Unreadable(_)));
    }

    #[test]
    fn a_broker_may_have_a_lower_limit_and_a_later_batchs_length_is_still_checked() {
        let large = |sequence: i32| Record {
            sequence,
            value: Some(vec![b'v'; 600].into()),
            ..data(sequence.into(), 7)
        };
        let batch = encode(&[large(0), large(1)]).unwrap();
        let two = [&batch[..], &batch].concat();
        for length in batch.len()..two.len() {
            assert_eq!(decode(Bytes::copy_from_slice(&two[..length])).unwrap().len(), 2, "{length}");
        }
        for count in [2, 300] {
            let mut too_long = vec![batch.clone(); count].concat();
            too_long[batch.len() + 8] = 1;
            assert!(decode(too_long.into()).is_err());
        }
    }

    #[test]
    fn a_batch_that_is_incomplete_for_any_reason_but_the_limit_is_unreadable() {
        let batch = encode(&[data(0, 7)]).unwrap();
        let two = [&batch[..], &batch].concat();
        let torn =
            (1..two.len()).filter(|&length| length != batch.len()).map(|length| two[..length].to_vec());
        let mut too_long = vec![batch.clone(); MAX_BYTES as usize / batch.len() + 1].concat();
        too_long[8] = 1;
        for batches in torn.chain([too_long]) {
            let error = decode(batches.into()).unwrap_err();
            assert!(matches!(Failure::of(error, Failure::certain), Failure::Unreadable(_)));
        }
    }
}
