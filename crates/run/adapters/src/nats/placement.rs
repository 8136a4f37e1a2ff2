//! A consumer that reads one replica's own copy.
//!
//! No request names a replica. But a consumer that is not replicated reads the copy of the server that it is placed
//! on, and the reply to its creation names that server. So consumers are created until one is on the right server.

use std::time::Duration;

use anyhow::Result;
use async_nats::jetstream::consumer::{AckPolicy, Info, pull};
use history::NodeId;

use super::Server;
use crate::Target;

/// The server deletes a consumer that has been idle for this long.
pub const IDLE_LIMIT: Duration = Duration::from_secs(10);

impl Server {
    /// `selection` says which messages the consumer delivers.
    pub(super) async fn create_reader(
        &self,
        target: &Target,
        stream: &str,
        replica: NodeId,
        selection: pull::Config,
    ) -> Result<Info> {
        let wanted = Server::dial(target, replica).await?.client.server_info().server_name;
        let jetstream = self.jetstream();
        let config = pull::Config {
            ack_policy: AckPolicy::None,
            num_replicas: 1,
            memory_storage: true,
            inactive_threshold: IDLE_LIMIT * target.speed,
            ..selection
        };
        loop {
            let created = jetstream.create_consumer_on_stream(config.clone(), stream).await?;
            let info = created.cached_info();
            let place = info.cluster.as_ref().and_then(|cluster| cluster.leader.as_ref());
            if place == Some(&wanted) || target.nodes.len() == 1 {
                return Ok(info.clone());
            }
            jetstream.delete_consumer_from_stream(&info.name, stream).await?;
        }
    }
}
