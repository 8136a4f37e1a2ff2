//! A poll of one replica's own copy.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use async_nats::StatusCode;
use async_nats::jetstream::consumer::{DeliverPolicy, pull};
use async_nats::jetstream::{self};
use futures::StreamExt;
use history::log::Offset;
use history::{NodeId, Value};
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::{MAX_POLL_MESSAGES, Server};
use crate::nats::placement::IDLE_LIMIT;
use crate::{Failure, Target, received};

/// A stream, a replica of it, and the offset of the next message to read there.
type Position = (String, NodeId, Offset);

/// The consumers that earlier polls left, for the polls that go on from where those ended.
pub struct ReplicaReaders {
    target: Target,
    idle: Mutex<HashMap<Position, Consumer>>,
    /// Whether the last placement took much of the timeout, so that a poll has no time to try one consumer after another.
    is_placement_slow: AtomicBool,
}

struct Consumer {
    name: String,
    delivered: u64,
    last_used: Instant,
}

impl ReplicaReaders {
    pub fn new(target: &Target) -> ReplicaReaders {
        ReplicaReaders { target: target.clone(), idle: Mutex::default(), is_placement_slow: false.into() }
    }

    pub async fn read(
        self: &Arc<Self>,
        server: &Server,
        stream: String,
        replica: NodeId,
        from: Offset,
    ) -> Result<Vec<(Offset, Value)>> {
        let mut consumer = match self.take(&(stream.clone(), replica, from)) {
            Some(consumer) => consumer,
            None => self.create_for_any_poll(server.clone(), (stream.clone(), replica, from)).await?,
        };
        let mut messages = consumer.pull(server, &stream).await?;
        // A consumer that is asked to start beyond its replica's end may start at that end.
        messages.retain(|(offset, _)| *offset >= from);
        let next = messages.last().map_or(from, |(offset, _)| offset + 1);
        self.idle.lock().insert((stream, replica, next), consumer);
        Ok(messages)
    }

    fn take(&self, position: &Position) -> Option<Consumer> {
        let mut idle = self.idle.lock();
        idle.retain(|_, consumer| consumer.last_used.elapsed() < IDLE_LIMIT / 2);
        idle.remove(position)
    }

    /// A placement takes several requests, which across regions can outlast a poll. The next poll then gets the consumer.
    async fn create_for_any_poll(self: &Arc<Self>, server: Server, position: Position) -> Result<Consumer> {
        let (readers, (sender, created)) = (self.clone(), oneshot::channel());
        tokio::spawn(timeout(IDLE_LIMIT.max(self.target.timeout), async move {
            let (stream, replica, from) = &position;
            if let Err(Ok(consumer)) = sender.send(readers.create(&server, stream, *replica, *from).await) {
                readers.idle.lock().insert(position, consumer);
            }
        }));
        created.await.context("no consumer was placed on the replica in time")?
    }

    async fn create(&self, server: &Server, stream: &str, replica: NodeId, from: Offset) -> Result<Consumer> {
        let deliver_policy = DeliverPolicy::ByStartSequence { start_sequence: from };
        let config = pull::Config { deliver_policy, ..pull::Config::default() };
        let is_slow = self.is_placement_slow.load(Relaxed);
        let (at_once, began) = (if is_slow { 2 * self.target.nodes.len() } else { 1 }, Instant::now());
        let name = server.create_reader(&self.target, stream, replica, config, at_once).await?.name;
        self.is_placement_slow.store(began.elapsed() > self.target.timeout / 8, Relaxed);
        Ok(Consumer { name, delivered: 0, last_used: Instant::now() })
    }
}

impl Consumer {
    /// After a failure its position is unknown, and it must not be used again.
    async fn pull(&mut self, server: &Server, stream: &str) -> Result<Vec<(Offset, Value)>> {
        let subject = format!("$JS.API.CONSUMER.MSG.NEXT.{stream}.{}", self.name);
        let mut replies =
            server.request_many(subject, &json!({ "batch": MAX_POLL_MESSAGES, "no_wait": true })).await?;
        let (mut messages, context) = (Vec::new(), server.jetstream());
        while messages.len() < MAX_POLL_MESSAGES {
            let message = replies.next().await.context("the connection was closed")?;
            match message.status {
                None => {}
                Some(StatusCode::NOT_FOUND | StatusCode::TIMEOUT) => break,
                Some(status) => bail!("{status} {}", message.description.unwrap_or_default()),
            }
            let value = received::value(&message.payload);
            let message = jetstream::Message { message, context: context.clone() };
            let info = message.info().map_err(Failure::unreadable)?;
            // Deliveries may be dropped between servers, so the consumer numbers them.
            self.delivered += 1;
            ensure!(info.consumer_sequence == self.delivered, "a delivery was dropped");
            messages.push((info.stream_sequence, value));
        }
        self.last_used = Instant::now();
        Ok(messages)
    }
}
