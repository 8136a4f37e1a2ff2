//! One key of the store, on which the checks observe writes under any model.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use history::{Model, NodeId};
use plan::Workload;
use tokio::time::{Instant, sleep, timeout};

use crate::conformance::warm_up::once_warm;
use crate::conformance::writes_by_cas::WritesByCas;
use crate::{Adapter, Client, Failure, Key, Request, Response, Target};

/// The one key that exists under every plan.
pub const KEY: Key = Key(0);
/// The timeout for a healthy store's answer. It is long, since a slow machine is not the adapter's mistake.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
pub const POLL: Duration = Duration::from_millis(50);

/// What a register is set to between checks, so that the same value can be seen to be written twice.
pub const BLANK: &[u8] = b"0000000000000000";
/// A queue that gives more than this in a row is not being emptied by its dequeues.
const MAX_MESSAGES: usize = 16;

pub struct WatchedKey {
    client: Box<dyn Client>,
    connector: Connector,
    node: NodeId,
    model: Model,
    /// What a read of the key gave when it was last cleared.
    known: Vec<Bytes>,
    /// What the key held before anything was written.
    pub at_first: Vec<Bytes>,
    /// Whether the queue's deliveries await an acknowledgement.
    pub has_receipts: bool,
}

/// Makes the clients of the checks.
#[derive(Clone)]
struct Connector {
    direct: Arc<dyn Adapter>,
    writes_by_cas: bool,
}

impl Connector {
    /// The `watched` node is one that serves reads.
    async fn connect(&self, adapter: &dyn Adapter, node: NodeId, watched: NodeId) -> Result<Box<dyn Client>> {
        let connect = async {
            let client = adapter.connect(node).await?;
            if !self.writes_by_cas {
                return Ok(client);
            }
            Ok(Box::new(WritesByCas { client, reader: self.direct.connect(watched).await? })
                as Box<dyn Client>)
        };
        timeout(ANSWER_TIMEOUT, connect).await.context("timed out").flatten().context("connecting")
    }
}

impl WatchedKey {
    /// Connects to the first node that takes a write. Leaders are tried first.
    pub async fn find(adapter: Arc<dyn Adapter>, target: &Target, workload: &Workload) -> Result<WatchedKey> {
        let writes_by_cas = workload.model == Model::Register && workload.mix().write == 0;
        let connector = Connector { direct: adapter.clone(), writes_by_cas };
        let leaders =
            timeout(ANSWER_TIMEOUT, adapter.leaders()).await.ok().and_then(Result::ok).unwrap_or_default();
        let mut refusal = anyhow!("the store has no nodes");
        for node in leaders.into_iter().chain(target.node_ids()) {
            match WatchedKey::at(&connector, node, target).await {
                Ok(watched_key) => return Ok(watched_key),
                Err(error) => refusal = error.context(node.to_string()),
            }
        }
        Err(refusal.context("no node served a read and a write"))
    }

    async fn at(connector: &Connector, node: NodeId, target: &Target) -> Result<WatchedKey> {
        let (model, connect) =
            (target.model, async || connector.connect(connector.direct.as_ref(), node, node).await);
        let mut watched_key = once_warm(target.timeout, async || {
            let (client, connector) = (connect().await?, connector.clone());
            let (known, at_first) = (Vec::new(), Vec::new());
            let mut watched_key =
                WatchedKey { client, connector, node, model, known, at_first, has_receipts: false };
            watched_key.at_first = watched_key.take().await?;
            Ok(watched_key)
        })
        .await?;
        once_warm(target.timeout, async || {
            let written = watched_key.ask(watched_key.clearing()).await;
            if written.is_err() {
                watched_key.client = connect().await?;
            }
            written
        })
        .await?;
        // A consumer gets nothing until it has joined its group.
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        while watched_key.take().await?.is_empty() && model.properties().needs_drain {
            ensure!(Instant::now() < deadline, "a message was not delivered within {ANSWER_TIMEOUT:?}");
            sleep(POLL).await;
        }
        Ok(watched_key)
    }

    /// Replaces the client. The new one becomes a consumer only at its first dequeue.
    pub async fn reconnect(&mut self) -> Result<()> {
        self.connector.direct.close_consumers().await;
        self.client = self.connect(self.connector.direct.as_ref(), self.node).await?;
        Ok(())
    }

    /// A client that can carry out [`putting`](Self::putting), whatever the plan's mix.
    pub async fn connect(&self, adapter: &dyn Adapter, node: NodeId) -> Result<Box<dyn Client>> {
        self.connector.connect(adapter, node, self.node).await
    }

    pub fn node(&self) -> NodeId {
        self.node
    }

    /// The model's request that writes `value`.
    pub fn putting<'a>(&self, value: &'a [u8]) -> Request<'a> {
        self.putting_in(KEY, value)
    }

    /// A write of [`BLANK`].
    pub fn clearing(&self) -> Request<'static> {
        self.putting(BLANK)
    }

    pub fn putting_in<'a>(&self, key: Key, value: &'a [u8]) -> Request<'a> {
        match self.model {
            Model::Register => Request::Write { key, value },
            Model::Append => Request::Append { key, value },
            Model::FifoQueue | Model::AtLeastOnceQueue => Request::Enqueue { key, value },
            Model::Group(_) => unreachable!("a group model has no slot"),
        }
    }

    /// The model's request that returns a value.
    pub fn getting(&self) -> Request<'static> {
        match self.model {
            Model::Register => Request::Read { key: KEY },
            Model::Append => Request::ReadList { key: KEY },
            Model::FifoQueue | Model::AtLeastOnceQueue => Request::Dequeue { key: KEY },
            Model::Group(_) => unreachable!("a group model has no slot"),
        }
    }

    /// The values that have been written since the last call.
    pub async fn take(&mut self) -> Result<Vec<Bytes>> {
        match self.model {
            Model::Register => self.take_value().await,
            Model::Append => self.take_tail().await,
            Model::FifoQueue | Model::AtLeastOnceQueue => self.take_messages().await,
            Model::Group(model) => bail!("the {} model has no slot", model.name()),
        }
    }

    /// What a register holds.
    pub async fn read(&mut self) -> Result<Option<Bytes>> {
        match self.ask(Request::Read { key: KEY }).await? {
            Response::Value(value) => Ok(value),
            other => bail!("a read was answered with {other:?}"),
        }
    }

    pub async fn ask(&mut self, request: Request<'_>) -> Result<Response> {
        let answer =
            timeout(ANSWER_TIMEOUT, self.client.perform(request)).await.context("a request got no answer")?;
        answer.context("a request to a healthy store was not ok")
    }

    async fn take_value(&mut self) -> Result<Vec<Bytes>> {
        let held = Vec::from_iter(self.read().await?);
        if held == self.known {
            return Ok(Vec::new());
        }
        self.ask(self.putting(BLANK)).await?;
        self.known = Vec::from_iter(self.read().await?);
        Ok(held)
    }

    async fn take_tail(&mut self) -> Result<Vec<Bytes>> {
        let Response::List(list) = self.ask(Request::ReadList { key: KEY }).await? else {
            bail!("a read of a list was not answered with one")
        };
        let tail = list.iter().skip(self.known.len()).cloned().collect();
        self.known = list;
        Ok(tail)
    }

    async fn take_messages(&mut self) -> Result<Vec<Bytes>> {
        let mut messages = Vec::new();
        while messages.len() < MAX_MESSAGES {
            let response = match self.ask(Request::Dequeue { key: KEY }).await {
                // An adapter may refuse to say "empty" while its consumer is joining a group or lags.
                Err(error) if matches!(error.downcast_ref(), Some(Failure::Certain(_))) => {
                    return Ok(messages);
                }
                response => response?,
            };
            match response {
                Response::Value(None) => return Ok(messages),
                Response::Value(Some(message)) => messages.push(message),
                Response::Delivered(message) => {
                    self.has_receipts = true;
                    timeout(ANSWER_TIMEOUT, self.client.acknowledge())
                        .await
                        .context("an ack got no answer")??;
                    messages.push(message);
                }
                other => bail!("a dequeue was answered with {other:?}"),
            }
        }
        bail!("the queue never came to be empty; a dequeue or its ack must remove the message")
    }
}
