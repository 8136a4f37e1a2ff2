//! A log whose every partition is a stream. A message's offset is its sequence number.
//!
//! A send is repeated until it is acknowledged. If the plan says `idempotent`, it has a `Nats-Msg-Id`, by which the
//! stream must recognise the repeats. NATS forgets an id after the stream's duplicate window, by its own wall clock. So the
//! window is longer than any clock jump, unless `retention` limits it, and then such a send is made only once.

mod direct;
mod replica;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use async_nats::HeaderMap;
use async_nats::header::NATS_MESSAGE_ID;
use async_nats::jetstream::stream::Config;
use futures::TryStreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use history::log::{Call, Offset, Partition, Poll, Reply, Send, Settings};
use history::{GroupCall, GroupReply, NodeId, Value};
use tokio::time::{Instant, sleep, timeout_at};

use self::replica::ReplicaReaders;
use super::operator::{self, Purgeable};
use super::{PREPARE_TIMEOUT, Server};
use crate::{Adapter, Client, Failure, Key, Shard, Target, async_trait, first_answer};

/// An empty stream. Each partition elects its own leader, so this one stands for them all when faults are timed.
const LEADER_STREAM: &str = "faultline-leader";
/// Streams are never deleted, so a long run has thousands to check for readiness.
const CHECKS_AT_ONCE: usize = 16;
/// A stream with no leader may never answer, and the check must be repeated well within `store.ready.heal`.
const MAX_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_POLL_MESSAGES: usize = 500;
/// How many unanswered attempts at a send fit in the plan's timeout.
const ATTEMPTS_PER_TIMEOUT: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A stream takes a fixed number of messages, so its ids are few however long they are kept.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub struct NatsLog {
    target: Target,
    settings: Settings,
    single_gets: bool,
    readers: Arc<ReplicaReaders>,
}

impl NatsLog {
    pub fn new(target: Target, single_gets: bool) -> anyhow::Result<NatsLog> {
        Ok(NatsLog {
            settings: target.log_settings()?,
            single_gets,
            readers: Arc::new(ReplicaReaders::new(&target)),
            target,
        })
    }
}

#[async_trait]
impl Adapter for NatsLog {
    async fn prepare(&self) -> anyhow::Result<()> {
        super::prepare_stream(&self.target, Config { name: LEADER_STREAM.into(), ..Config::default() })
            .await?;
        let first = self.target.node_ids().next().context("the store has no member")?;
        let mut jetstream = Server::dial(&self.target, first).await?.jetstream();
        // The cluster has a leader by now, and one slow answer among all the streams' would fail the whole check.
        jetstream.set_timeout(self.target.timeout.clamp(PREPARE_TIMEOUT, MAX_CHECK_TIMEOUT));
        let (names, jetstream) = (jetstream.stream_names().try_collect::<Vec<_>>().await?, &jetstream);
        let check = |name: String| async move {
            let look = || async { Ok(jetstream.get_stream(&name).await?.cached_info().cluster.clone()) };
            super::replicas::ensure_settled(self.target.node_ids().len(), look)
                .await
                .with_context(|| format!("stream {name}"))
        };
        futures::stream::iter(names.into_iter().map(Ok)).try_for_each_concurrent(CHECKS_AT_ONCE, check).await
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(Streams {
            server: Server::dial(&self.target, node).await?,
            target: self.target.clone(),
            settings: self.settings,
            single_gets: self.single_gets,
            readers: self.readers.clone(),
        }))
    }

    async fn perform_action(&self, action: &str, node: NodeId) -> anyhow::Result<String> {
        operator::perform(&self.target, Purgeable::Nothing, action, node).await
    }

    async fn probe_action(&self, action: &str, node: NodeId, output: &str) -> anyhow::Result<String> {
        operator::probe(&self.target, action, node, output).await
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        super::shards(&self.target, LEADER_STREAM).await
    }
}

struct Streams {
    server: Server,
    target: Target,
    settings: Settings,
    single_gets: bool,
    readers: Arc<ReplicaReaders>,
}

impl Streams {
    async fn open(&self, key: Key, partitions: Partition) -> Result<Reply, Failure> {
        let (nodes, jetstream) = (Vec::from_iter(self.target.node_ids()), self.server.jetstream());
        let creations = (0..partitions).map(|partition| {
            jetstream.create_stream(Config {
                name: stream_name(key, partition),
                num_replicas: nodes.len(),
                max_age: self.settings.retention.unwrap_or_default(),
                duplicate_window: self.settings.retention.unwrap_or(DUPLICATE_WINDOW),
                allow_direct: true,
                ..Config::default()
            })
        });
        try_join_all(creations).await.map_err(Failure::unknown)?;
        Ok(Reply::Opened { replicas: vec![nodes; partitions.into()] })
    }

    /// One message at a time, since a retry would otherwise reorder them.
    async fn send(&self, key: Key, messages: &[(Partition, Value)]) -> Result<Reply, Failure> {
        let mut offsets = Vec::new();
        for (partition, value) in messages {
            match self.append(stream_name(key, *partition), value.as_bytes()).await {
                Ok(offset) => offsets.push(offset),
                Err(failure @ Failure::Unreadable(_)) => return Err(failure),
                Err(failure) if offsets.is_empty() => return Err(failure),
                Err(failure) => return Err(Failure::unknown(failure)),
            }
        }
        Ok(Reply::Sent { offsets })
    }

    /// Fails only if the first attempt certainly had no effect, or a reply can't be decoded.
    async fn append(&self, stream: String, payload: &[u8]) -> Result<Offset, Failure> {
        let mut headers = HeaderMap::new();
        if self.settings.idempotent {
            headers.insert(NATS_MESSAGE_ID, format!("{:032x}", rand::random::<u128>()));
            if self.settings.retention.is_some() {
                return self.server.publish(stream, headers, payload).await;
            }
        }
        // The answer to an earlier attempt still counts, since across regions none may come within an attempt's time.
        let (mut overdue, mut is_first) = (FuturesUnordered::new(), true);
        loop {
            let (may_fail, publish) = (
                std::mem::take(&mut is_first),
                self.server.publish(stream.clone(), headers.clone(), payload),
            );
            let deadline = Instant::now() + self.target.timeout / ATTEMPTS_PER_TIMEOUT;
            let mut latest = Box::pin(async move {
                match publish.await {
                    Err(Failure::Certain(_)) if !may_fail || Instant::now() >= deadline => Err(()),
                    Err(Failure::Unknown(_)) => Err(()),
                    outcome => Ok(outcome),
                }
            });
            match timeout_at(deadline, first_answer(&mut latest, &mut overdue)).await {
                Ok(Ok(outcome)) => return outcome,
                Ok(Err(())) => {}
                Err(_) => overdue.push(latest),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn poll(&self, key: Key, poll: &Poll) -> Result<Reply, Failure> {
        // Sequence numbers begin at 1.
        let (stream, from) = (stream_name(key, poll.partition), poll.from.max(1));
        let messages = match poll.replica {
            Some(replica) => self.readers.read(&self.server, stream, replica, from).await,
            None if self.single_gets => direct::read_singly(&self.server, &stream, from).await,
            None => direct::read(&self.server, &stream, from, Some(MAX_POLL_MESSAGES)).await,
        };
        Ok(Reply::Polled { messages: messages.map_err(|error| Failure::of(error, Failure::certain))? })
    }
}

#[async_trait]
impl Client for Streams {
    async fn perform_call(&mut self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        let reply = match call {
            GroupCall::Log(Call::Open { partitions }) => self.open(key, *partitions).await,
            GroupCall::Log(Call::Send(Send { messages, transaction: None })) => {
                self.send(key, messages).await
            }
            GroupCall::Log(Call::Poll(poll)) => self.poll(key, poll).await,
            _ => {
                Err(Failure::certain("NATS has neither transactions nor consumer groups that commit offsets"))
            }
        };
        reply.map(GroupReply::from)
    }

    fn is_open(&mut self) -> bool {
        self.server.is_open()
    }
}

/// The name is also the stream's one subject.
fn stream_name(key: Key, partition: Partition) -> String {
    format!("{key}-{partition}")
}
