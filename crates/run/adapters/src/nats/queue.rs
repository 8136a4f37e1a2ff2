//! A queue for each key: a subject of one stream, and a durable consumer that pulls from it.
//!
//! Messages are told apart by their payloads, since a stream that has lost its tail gives the same
//! sequence numbers out again.

use anyhow::Context;
use async_nats::jetstream::consumer::{AckPolicy, pull};
use async_nats::jetstream::stream::Config;
use async_nats::{HeaderMap, StatusCode, Subject};
use history::NodeId;

use super::Server;
use super::operator::{self, Purgeable};
use crate::{Adapter, Client, Failure, Key, Request, Response, Shard, Target, async_trait};

const STREAM: &str = "faultline";
const UNLIMITED: i64 = -1;

pub struct NatsStream {
    pub target: Target,
}

#[async_trait]
impl Adapter for NatsStream {
    async fn prepare(&self) -> anyhow::Result<()> {
        let config =
            Config { name: STREAM.into(), subjects: vec![format!("{STREAM}.*")], ..Config::default() };
        let stream = super::prepare_stream(&self.target, config).await?;
        for key in (0..self.target.keys).map(Key) {
            let config = pull::Config {
                durable_name: Some(key.to_string()),
                filter_subject: format!("{STREAM}.{key}"),
                ack_policy: AckPolicy::Explicit,
                ack_wait: self.target.redelivery,
                max_ack_pending: UNLIMITED,
                ..pull::Config::default()
            };
            let look = || async {
                let consumer = stream.get_or_create_consumer(&key.to_string(), config.clone()).await?;
                Ok(consumer.cached_info().cluster.clone())
            };
            super::replicas::ensure_settled(self.target.node_ids().len(), look)
                .await
                .with_context(|| format!("the consumer of {key}"))?;
        }
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(Queues { server: Server::dial(&self.target, node).await?, receipt: None }))
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> anyhow::Result<String> {
        operator::perform(&self.target, Purgeable::Acknowledged, action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> anyhow::Result<String> {
        operator::probe(&self.target, action, node, output).await
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        super::shards(&self.target, STREAM).await
    }
}

struct Queues {
    server: Server,
    /// Where to acknowledge the last delivery.
    receipt: Option<Subject>,
}

impl Queues {
    async fn pull(&mut self, key: Key) -> Result<Response, Failure> {
        // A delivery keeps its own subject, so only an inbox of its own can match it to this request.
        let request = async_nats::Request::new()
            .inbox(self.server.client.new_inbox())
            .payload(r#"{"batch":1,"no_wait":true}"#.into());
        let message =
            self.server.request(format!("$JS.API.CONSUMER.MSG.NEXT.{STREAM}.{key}"), request).await?;
        match message.status {
            None => {
                self.receipt = message.reply;
                Ok(Response::Delivered(message.payload))
            }
            Some(StatusCode::NOT_FOUND) => Ok(Response::Value(None)),
            Some(status) => {
                Err(Failure::Unknown(format!("{status} {}", message.description.unwrap_or_default())))
            }
        }
    }
}

#[async_trait]
impl Client for Queues {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        match request {
            Request::Enqueue { key, value } => {
                self.server.publish(format!("{STREAM}.{key}"), HeaderMap::new(), value).await?;
                Ok(Response::Done)
            }
            Request::Dequeue { key } => self.pull(key).await,
            _ => Err(Failure::unsupported()),
        }
    }

    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        let receipt = self.receipt.take().context("nothing was delivered")?;
        self.server.client.request(receipt, "+ACK".into()).await?;
        Ok(())
    }

    fn is_open(&mut self) -> bool {
        self.server.is_open()
    }
}
