//! A key-value bucket: a stream that keeps the last message of each subject.

use anyhow::{anyhow, ensure};
use async_nats::HeaderMap;
use async_nats::header::NATS_EXPECTED_LAST_SUBJECT_SEQUENCE;
use async_nats::jetstream::consumer::{DeliverPolicy, pull};
use async_nats::jetstream::message::StreamMessage;
use async_nats::jetstream::stream::{Config, DirectGetErrorKind, DiscardPolicy, RawMessage, Stream};
use bytes::Bytes;
use history::{GroupCall, GroupReply, NodeId, Revisions, eventual};
use plan::NatsReads;
use tokio::time::timeout;

use super::operator::{self, Purgeable};
use super::{Answer, ErrorCode, PREPARE_TIMEOUT, Server, failure_at_reply};
use crate::adapter::perform_on_a_register;
use crate::{Adapter, Client, Failure, Key, Request, Response, Shard, Target, async_trait, received};

const STREAM: &str = "KV_faultline";
const SUBJECTS: &str = "$KV.faultline";
const SCRATCH: &str = "$KV.faultline.scratch";
/// The header that marks a message as a deletion.
const OPERATION: &str = "KV-Operation";

pub struct NatsKv {
    pub target: Target,
    pub reads: NatsReads,
}

impl NatsKv {
    async fn open(&self, node: NodeId) -> anyhow::Result<Bucket> {
        let server = Server::dial(&self.target, node).await?;
        let stream = server.jetstream().get_stream_no_info(STREAM).await?;
        Ok(Bucket { server, target: self.target.clone(), node, stream, reads: self.reads, sequence: None })
    }
}

#[async_trait]
impl Adapter for NatsKv {
    async fn prepare(&self) -> anyhow::Result<()> {
        let config = Config {
            name: STREAM.into(),
            subjects: vec![format!("{SUBJECTS}.>")],
            max_messages_per_subject: 1,
            discard: DiscardPolicy::New,
            allow_direct: true,
            ..Config::default()
        };
        super::prepare_stream(&self.target, config).await?;
        // A stream with a leader takes writes, but a server refuses reads until the metadata has a leader too.
        for node in self.target.node_ids() {
            let mut bucket = self.open(node).await?;
            let read = timeout(PREPARE_TIMEOUT, bucket.last(&format!("{SUBJECTS}.ready"))).await;
            read.unwrap_or_else(|elapsed| Err(Failure::unknown(elapsed)))
                .map_err(|failure| anyhow!("{node} does not serve reads: {failure}"))?;
        }
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(self.open(node).await?))
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> anyhow::Result<String> {
        operator::perform(&self.target, Purgeable::Scratch(SCRATCH), action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> anyhow::Result<String> {
        operator::probe(&self.target, action, node, output).await
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        super::shards(&self.target, STREAM).await
    }
}

struct Bucket {
    server: Server,
    target: Target,
    node: NodeId,
    stream: Stream<()>,
    reads: NatsReads,
    /// The sequence number of the message that was last read or published, which NATS calls the key's revision.
    sequence: Option<u64>,
}

impl Bucket {
    /// Only the stream's own "no message found" means that a key is absent.
    async fn last(&mut self, subject: &str) -> Result<Option<StreamMessage>, Failure> {
        let last = match self.reads {
            NatsReads::Leader => self.last_at_the_leader(subject).await,
            NatsReads::Direct => match self.stream.direct_get_last_for_subject(subject).await {
                Err(error) if error.kind() == DirectGetErrorKind::NotFound => Ok(None),
                Err(error) if error.kind() == DirectGetErrorKind::Other => Err(failure_at_reply(&error)),
                found => found.map(Some).map_err(Failure::unknown),
            },
        }?;
        self.sequence = last.as_ref().map(|message| message.sequence);
        Ok(last)
    }

    /// The library's own request takes an empty reply and a status for the same error.
    async fn last_at_the_leader(&self, subject: &str) -> Result<Option<StreamMessage>, Failure> {
        #[derive(serde::Deserialize)]
        struct Found {
            message: RawMessage,
        }
        let request = async_nats::Request::new()
            .payload(serde_json::json!({ "last_by_subj": subject }).to_string().into());
        match self.server.ask(format!("$JS.API.STREAM.MSG.GET.{STREAM}"), request).await? {
            Answer::Ok(Found { message }) => message.try_into().map(Some).map_err(Failure::unreadable),
            Answer::Err { error } if error.error_code() == ErrorCode::NO_MESSAGE_FOUND => Ok(None),
            Answer::Err { error } => Err(Failure::unknown(error)),
        }
    }

    /// Either kind of ordinary read may be answered by another replica.
    async fn own_copy(&self, subject: String) -> anyhow::Result<Option<Bytes>> {
        let selection = pull::Config {
            filter_subject: subject,
            deliver_policy: DeliverPolicy::All,
            ..pull::Config::default()
        };
        let reader = self.server.create_reader(&self.target, STREAM, self.node, selection, 1).await?;
        if reader.num_pending == 0 {
            return Ok(None);
        }
        let request = async_nats::Request::new().inbox(self.server.client.new_inbox()).payload("1".into());
        let message = self
            .server
            .request(format!("$JS.API.CONSUMER.MSG.NEXT.{STREAM}.{}", reader.name), request)
            .await?;
        ensure!(message.status.is_none(), "{}", message.description.unwrap_or_default());
        Ok(Some(message.payload))
    }

    async fn swap(
        &mut self,
        subject: String,
        expect: Option<&[u8]>,
        value: &[u8],
    ) -> Result<Response, Failure> {
        let last = self.last(&subject).await?;
        let sequence = last.as_ref().map_or(0, |message| message.sequence);
        let found = last.and_then(held_value);
        if found.as_deref() != expect {
            return Ok(Response::Found(found));
        }
        let mut headers = HeaderMap::new();
        headers.insert(NATS_EXPECTED_LAST_SUBJECT_SEQUENCE, sequence.to_string());
        self.sequence = Some(self.server.publish(subject, headers, value).await?);
        Ok(Response::Swapped)
    }
}

#[async_trait]
impl Client for Bucket {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let subject = format!("{SUBJECTS}.{}", request.key());
        let mut headers = HeaderMap::new();
        match request {
            Request::Read { .. } => Ok(Response::Value(self.last(&subject).await?.and_then(held_value))),
            Request::Write { value, .. } => {
                self.sequence = Some(self.server.publish(subject, headers, value).await?);
                Ok(Response::Done)
            }
            Request::Delete { .. } => {
                headers.insert(OPERATION, "DEL");
                self.sequence = Some(self.server.publish(subject, headers, &[]).await?);
                Ok(Response::Done)
            }
            Request::Cas { expect, value, .. } => self.swap(subject, expect, value).await,
            _ => Err(Failure::unsupported()),
        }
    }

    async fn perform_call(&mut self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        if *call != GroupCall::Eventual(eventual::Call::SettledRead) {
            return perform_on_a_register(self, key, call).await;
        }
        let copy = self
            .own_copy(format!("{SUBJECTS}.{key}"))
            .await
            .map_err(|error| Failure::of(error, Failure::unknown))?;
        Ok(eventual::Reply::Value(copy.as_deref().map(received::value)).into())
    }

    fn revisions(&self) -> Revisions {
        Revisions { key: self.sequence, store: None }
    }

    fn is_open(&mut self) -> bool {
        self.server.is_open()
    }
}

fn held_value(message: StreamMessage) -> Option<Bytes> {
    message.headers.get(OPERATION).is_none().then_some(message.payload)
}
