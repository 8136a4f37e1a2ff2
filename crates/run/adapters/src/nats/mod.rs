//! NATS JetStream: a key-value bucket, a work queue and a log, each made of streams replicated on every node.
//!
//! Requests go through the plain client, not the library's bucket and consumer types, which look
//! things up on the leader first and so could not speak to a server that is cut off.
//!
//! Two failures are certain. "No responders" comes from the client's own server when it passed the
//! message to nobody. "Wrong last sequence" is the stream refusing a conditional publish.

mod bucket;
mod log;
mod operator;
mod placement;
mod queue;
mod replicas;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use async_nats::client::RequestErrorKind;
use async_nats::connection::State;
use async_nats::jetstream::context::{GetStreamError, GetStreamErrorKind};
use async_nats::jetstream::publish::PublishAck;
use async_nats::jetstream::response::Response as Answer;
use async_nats::jetstream::stream::Config;
use async_nats::jetstream::{self, ErrorCode};
use async_nats::{ConnectOptions, HeaderMap, Message, Subscriber};
use bytes::Bytes;
use history::NodeId;
use serde::de::DeserializeOwned;

use crate::unfinished_frames::{NATS, Relay};
use crate::{Failure, Shard, Target};

pub use bucket::NatsKv;
pub use log::NatsLog;
pub use queue::NatsStream;

/// A cluster that has not yet elected its leaders ignores requests, so it is better to ask again.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection to one server.
#[derive(Clone)]
struct Server {
    client: async_nats::Client,
    _relay: Arc<Relay>,
}

impl Server {
    async fn dial(target: &Target, node: NodeId) -> anyhow::Result<Server> {
        let relay = Relay::to(target.address(node), NATS).await?;
        // The library can't be told never to reconnect. Its one attempt fails at the relay.
        let options =
            ConnectOptions::new().ignore_discovered_servers().max_reconnects(1).request_timeout(None);
        Ok(Server { client: options.connect(relay.address.to_string()).await?, _relay: Arc::new(relay) })
    }

    fn is_open(&self) -> bool {
        self.client.connection_state() == State::Connected
    }

    /// The library's own timeout would drop a reply that the caller still awaits.
    fn jetstream(&self) -> jetstream::Context {
        let mut jetstream = jetstream::new(self.client.clone());
        jetstream.set_timeout(Duration::MAX);
        jetstream
    }

    async fn request(&self, subject: String, request: async_nats::Request) -> Result<Message, Failure> {
        self.client.send_request(subject, request).await.map_err(|error| match error.kind() {
            RequestErrorKind::NoResponders => Failure::certain("no responders"),
            _ => Failure::unknown(error),
        })
    }

    /// For a request whose reply is JSON, or only a status such as 429.
    async fn ask<T: DeserializeOwned>(
        &self,
        subject: String,
        request: async_nats::Request,
    ) -> Result<Answer<T>, Failure> {
        let reply = self.request(subject, request).await?;
        match reply.status.filter(|_| reply.payload.is_empty()) {
            Some(status) => Err(Failure::unknown(status)),
            None => serde_json::from_slice(&reply.payload).map_err(Failure::unreadable),
        }
    }

    /// For a request that has several replies.
    async fn request_many(&self, subject: String, request: &serde_json::Value) -> anyhow::Result<Subscriber> {
        let inbox = self.client.new_inbox();
        let replies = self.client.subscribe(inbox.clone()).await?;
        self.client.publish_with_reply(subject, inbox, request.to_string().into()).await?;
        Ok(replies)
    }

    /// Returns the message's sequence number in its stream.
    async fn publish(&self, subject: String, headers: HeaderMap, payload: &[u8]) -> Result<u64, Failure> {
        let request = async_nats::Request::new().headers(headers).payload(Bytes::copy_from_slice(payload));
        match self.ask::<PublishAck>(subject, request).await? {
            Answer::Ok(ack) => Ok(ack.sequence),
            Answer::Err { error } if error.error_code() == ErrorCode::STREAM_WRONG_LAST_SEQUENCE => {
                Err(Failure::certain("wrong last sequence"))
            }
            Answer::Err { error } => Err(Failure::unknown(error)),
        }
    }
}

/// The failure for an error that the library has no kind for. Unless a request failed, the reply can't be decoded.
fn failure_at_reply(error: &(dyn Error + 'static)) -> Failure {
    let causes = || std::iter::successors(Some(error), |&error| error.source());
    let is_of_request = |cause: &(dyn Error + 'static)| {
        cause.is::<async_nats::RequestError>() || cause.is::<jetstream::context::RequestError>()
    };
    let is_undecodable = error.source().is_some() && !causes().any(is_of_request);
    if is_undecodable { Failure::unreadable(error) } else { Failure::unknown(error) }
}

/// Creates the stream if no server knows of it, and fails unless all its replicas are in step.
///
/// A power loss can take a whole stream. Creating it again lets the final reads show that as loss.
async fn prepare_stream(target: &Target, config: Config) -> anyhow::Result<jetstream::stream::Stream> {
    let mut servers = Vec::new();
    for node in target.node_ids() {
        servers.push(Server::dial(target, node).await.with_context(|| format!("{node} is not up"))?);
    }
    let config = Config { num_replicas: target.node_ids().len(), ..config };
    let mut jetstream = servers[0].jetstream();
    jetstream.set_timeout(PREPARE_TIMEOUT);
    let stream = match jetstream.get_stream(&config.name).await {
        Err(error) if is_missing(&error) => {
            tracing::info!("the stream {} does not exist; creating it", config.name);
            jetstream.create_stream(config).await?
        }
        found => found?,
    };
    let look = || async { Ok(stream.get_info().await?.cluster) };
    replicas::ensure_settled(target.node_ids().len(), look).await?;
    Ok(stream)
}

fn is_missing(error: &GetStreamError) -> bool {
    matches!(error.kind(), GetStreamErrorKind::JetStream(error) if error.error_code() == ErrorCode::STREAM_NOT_FOUND)
}

async fn shards(target: &Target, stream: &str) -> anyhow::Result<Vec<Shard>> {
    let leads = |node| async move {
        let server = Server::dial(target, node).await?;
        let info = server.jetstream().get_stream_no_info(stream).await?.get_info().await?;
        let leader = info.cluster.and_then(|cluster| cluster.leader);
        Ok(leader == Some(server.client.server_info().server_name))
    };
    Ok(vec![target.whole(target.claimant(leads).await?)])
}
