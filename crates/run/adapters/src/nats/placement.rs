//! A consumer that reads one replica's own copy.
//!
//! No request names a replica. But a consumer that is not replicated reads the copy of the server that it is placed
//! on, and the reply to its creation names that server. So consumers are created until one is on the right server.

use std::time::Duration;

use anyhow::{Context, Result};
use async_nats::jetstream::consumer::{AckPolicy, Info, pull};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use history::NodeId;

use super::Server;
use crate::Target;

/// The server deletes a consumer that has been idle for this long.
pub const IDLE_LIMIT: Duration = Duration::from_secs(10);

impl Server {
    /// `selection` says which messages the consumer delivers. Up to `at_once` are created side by side, and those that
    /// are still under way at the end expire by themselves.
    pub(super) async fn create_reader(
        &self,
        target: &Target,
        stream: &str,
        replica: NodeId,
        selection: pull::Config,
        at_once: usize,
    ) -> Result<Info> {
        let wanted = Server::dial(target, replica).await?.client.server_info().server_name;
        let jetstream = self.jetstream();
        let config = pull::Config {
            ack_policy: AckPolicy::None,
            num_replicas: 1,
            memory_storage: true,
            inactive_threshold: IDLE_LIMIT,
            ..selection
        };
        let create = || jetstream.create_consumer_on_stream(config.clone(), stream);
        let mut creations = FuturesUnordered::new();
        loop {
            while creations.len() < at_once {
                creations.push(create());
            }
            let created = creations.next().await.context("no consumer was asked for")??;
            let info = created.cached_info();
            let place = info.cluster.as_ref().and_then(|cluster| cluster.leader.as_ref());
            if place == Some(&wanted) || target.nodes.len() == 1 {
                return Ok(info.clone());
            }
            // Nobody waits for the answer, since a consumer that is not deleted expires.
            let deletion = format!("$JS.API.CONSUMER.DELETE.{stream}.{}", info.name);
            self.client.publish_with_reply(deletion, self.client.new_inbox(), Bytes::new()).await?;
        }
    }
}
