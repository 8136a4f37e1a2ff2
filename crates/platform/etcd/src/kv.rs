//! Keys: reads, writes, transactions and watches.

use crate::{Done, Header, methods};

methods! {
    Range => Found, "KV/Range";
    Put => Done, "KV/Put";
    Delete => Done, "KV/DeleteRange";
    Txn => TxnReply, "KV/Txn";
    Compact => Done, "KV/Compact";
    Watch => Changes, "Watch/Watch";
}

/// The end of the range that holds every key with this prefix.
pub fn prefix_end(prefix: &str) -> Vec<u8> {
    let mut end = prefix.as_bytes().to_vec();
    match end.last_mut() {
        // UTF-8 has no byte 255.
        Some(last) => *last += 1,
        None => end.push(0),
    }
    end
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct KeyValue {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "2")]
    pub create_revision: i64,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "6")]
    pub lease: i64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Range {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    /// Empty to select only `key`.
    #[prost(bytes, tag = "2")]
    pub range_end: Vec<u8>,
    /// 0 for all the keys.
    #[prost(int64, tag = "3")]
    pub limit: i64,
    /// 0 for the latest.
    #[prost(int64, tag = "4")]
    pub revision: i64,
    /// Lets the member answer by itself, however stale it is.
    #[prost(bool, tag = "7")]
    pub serializable: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Found {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub kvs: Vec<KeyValue>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Put {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub value: Vec<u8>,
    /// The id of the key's lease, or 0 for none.
    #[prost(int64, tag = "3")]
    pub lease: i64,
    /// Keeps the value that the key has.
    #[prost(bool, tag = "5")]
    pub ignore_value: bool,
    #[prost(bool, tag = "6")]
    pub ignore_lease: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Delete {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    /// Empty to select only `key`.
    #[prost(bytes, tag = "2")]
    pub range_end: Vec<u8>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub success: Vec<Step>,
    #[prost(message, repeated, tag = "3")]
    pub failure: Vec<Step>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct TxnReply {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub steps: Vec<StepReply>,
}

impl TxnReply {
    /// The key, if a step read it and it exists.
    pub fn found(&self, key: &str) -> Option<&KeyValue> {
        let reads = self.steps.iter().filter_map(|step| step.found.as_ref());
        reads.flat_map(|found| &found.kvs).find(|pair| pair.key == key.as_bytes())
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Compare {
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes, tag = "3")]
    key: Vec<u8>,
    #[prost(oneof = "Expected", tags = "6, 7")]
    operand: Option<Expected>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
enum Expected {
    #[prost(int64, tag = "6")]
    ModRevision(i64),
    #[prost(bytes, tag = "7")]
    Value(Vec<u8>),
}

const EQUAL: i32 = 0;
const GREATER: i32 = 1;
const NOT_EQUAL: i32 = 3;
const MOD_REVISION: i32 = 2;
const VALUE: i32 = 3;

impl Compare {
    /// Revision 0 means that the key does not exist.
    pub fn written_at(key: impl Into<Vec<u8>>, revision: i64) -> Self {
        Self {
            relation: EQUAL,
            target: MOD_REVISION,
            key: key.into(),
            operand: Some(Expected::ModRevision(revision)),
        }
    }

    /// Whether the key was last written at `revision` or later.
    pub fn written_since(key: impl Into<Vec<u8>>, revision: i64) -> Self {
        Self { relation: GREATER, ..Self::written_at(key, revision - 1) }
    }

    /// Compares the value for equality. False if the key does not exist.
    pub fn holds(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Self {
        Self { relation: EQUAL, target: VALUE, key: key.into(), operand: Some(Expected::Value(value.into())) }
    }

    /// Compares the value for inequality. Also false if the key does not exist.
    pub fn holds_other_than(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Self {
        Self { relation: NOT_EQUAL, ..Self::holds(key, value) }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Step {
    #[prost(oneof = "Request", tags = "1, 2, 3")]
    pub request: Option<Request>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Request {
    #[prost(message, tag = "1")]
    Range(Range),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "3")]
    Delete(Delete),
}

impl From<Request> for Step {
    fn from(request: Request) -> Self {
        Self { request: Some(request) }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StepReply {
    /// The keys that were found, if the step was a read.
    #[prost(message, optional, tag = "1")]
    pub found: Option<Found>,
}

/// Sent with [`Client::open`](crate::Client::open).
#[derive(Clone, PartialEq, prost::Message)]
pub struct Watch {
    #[prost(message, optional, tag = "1")]
    create: Option<Watched>,
    #[prost(message, optional, tag = "3")]
    progress: Option<()>,
}

impl Watch {
    pub fn create(watched: Watched) -> Watch {
        Watch { create: Some(watched), progress: None }
    }

    /// Asks for a response with no events, whose header says how far the stream has got. etcd may ignore it.
    pub fn request_progress() -> Watch {
        Watch { create: None, progress: Some(()) }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Watched {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    /// Empty to select only `key`.
    #[prost(bytes, tag = "2")]
    pub range_end: Vec<u8>,
    /// The first revision to deliver, or 0 for the next write.
    #[prost(int64, tag = "3")]
    pub start_revision: i64,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Changes {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "3")]
    pub created: bool,
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    /// 0, unless the watch was canceled because the revisions before this one are gone.
    #[prost(int64, tag = "5")]
    pub compact_revision: i64,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Event {
    /// An enum of put and delete, which is encoded as a boolean is.
    #[prost(bool, tag = "1")]
    pub is_delete: bool,
    #[prost(message, required, tag = "2")]
    pub kv: KeyValue,
}

/// Forgets the versions that were replaced before this revision.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Compact {
    #[prost(int64, tag = "1")]
    pub revision: i64,
}
