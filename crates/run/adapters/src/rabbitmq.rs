//! RabbitMQ, with a quorum queue for each key, publisher confirms and manual acknowledgements.
//!
//! Each client has a connection of its own, because closing it is what makes the broker offer an
//! unacknowledged message again. A driver whose machine dies closes nothing, so each connection also asks
//! for a heartbeat by which the broker gives it up within the plan's `redelivery`. Otherwise the drain
//! would miss what that driver held, and call it lost.
//!
//! Only a message returned as unroutable is a certain failure: it reached no queue. A `nack` or a
//! closed connection may follow a publish that the queue did take.

use anyhow::Context;
use history::NodeId;
use lapin::options::{
    BasicAckOptions, BasicGetOptions, BasicPublishOptions, ConfirmSelectOptions, QueueDeclareOptions,
};
use lapin::types::{AMQPValue, FieldTable};
use lapin::{Acker, BasicProperties, Channel, Confirmation, Connection, ConnectionProperties};

use crate::unfinished_frames::{AMQP, Relay};
use crate::{Adapter, Client, Failure, Key, Request, Response, Shard, Target, async_trait};

const PERSISTENT: u8 = 2;
/// By default RabbitMQ 4 drops a message after 20 deliveries, which the tester's own timeouts can use up. RabbitMQ 3
/// has no value for "no limit", so this is one that no run reaches.
const DELIVERY_LIMIT: i32 = i32::MAX;

pub struct Rabbitmq {
    pub target: Target,
}

impl Rabbitmq {
    async fn open(&self, node: NodeId) -> anyhow::Result<Session> {
        let heartbeat_s = self.target.redelivery.as_secs() / plan::Adapter::RABBITMQ_HEARTBEATS;
        let heartbeat_s = heartbeat_s.clamp(1, u16::MAX.into());
        let relay = Relay::to(self.target.address(node), AMQP).await?;
        let address = format!("amqp://{}/%2f?heartbeat={heartbeat_s}", relay.address);
        let connection = Connection::connect(&address, ConnectionProperties::default()).await?;
        let channel = connection.create_channel().await?;
        channel.confirm_select(ConfirmSelectOptions::default()).await?;
        Ok(Session { connection, channel, delivery: None, _relay: relay })
    }
}

#[async_trait]
impl Adapter for Rabbitmq {
    async fn prepare(&self) -> anyhow::Result<()> {
        // A queue is replicated on the nodes that are up when it is declared, so wait for them all.
        let mut sessions = Vec::new();
        for node in self.target.node_ids() {
            sessions.push((node, self.open(node).await.with_context(|| format!("{node} is not up"))?));
        }
        let mut arguments = FieldTable::default();
        arguments.insert("x-queue-type".into(), AMQPValue::LongString("quorum".into()));
        arguments.insert("x-delivery-limit".into(), AMQPValue::LongInt(DELIVERY_LIMIT));
        // The default is 3 replicas, which would not survive the faults that a larger store is meant to.
        arguments
            .insert("x-quorum-initial-group-size".into(), AMQPValue::LongInt(self.target.nodes.len() as i32));
        for (index, (node, session)) in sessions.iter().enumerate() {
            // The other nodes only look, which proves that they are in the first one's cluster.
            let options = QueueDeclareOptions { durable: true, passive: index > 0, ..Default::default() };
            for key in (0..self.target.keys).map(Key) {
                let declared =
                    session.channel.queue_declare(key.to_string().into(), options, arguments.clone());
                declared.await.with_context(|| format!("{node} does not have the queue {key}"))?;
            }
        }
        Ok(())
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        Ok(Box::new(self.open(node).await?))
    }

    /// AMQP has no way to ask where a queue's leader is.
    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        Ok(vec![self.target.whole(None)])
    }
}

struct Session {
    connection: Connection,
    channel: Channel,
    delivery: Option<Acker>,
    _relay: Relay,
}

impl Session {
    async fn publish(&self, key: Key, value: &[u8]) -> Result<Response, Failure> {
        let options = BasicPublishOptions { mandatory: true, ..Default::default() };
        let properties = BasicProperties::default().with_delivery_mode(PERSISTENT);
        let sent = self.channel.basic_publish("".into(), key.to_string().into(), options, value, properties);
        match sent.await.map_err(Failure::unknown)?.await.map_err(Failure::unknown)? {
            Confirmation::Ack(None) => Ok(Response::Done),
            Confirmation::Ack(Some(_)) => Err(Failure::certain("returned as unroutable")),
            Confirmation::Nack(_) | Confirmation::NotRequested => Err(Failure::unknown("not confirmed")),
        }
    }

    async fn get(&mut self, key: Key) -> Result<Response, Failure> {
        let got = self.channel.basic_get(key.to_string().into(), BasicGetOptions { no_ack: false });
        let Some(message) = got.await.map_err(Failure::unknown)? else { return Ok(Response::Value(None)) };
        self.delivery = Some(message.delivery.acker);
        Ok(Response::Delivered(message.delivery.data.into()))
    }
}

#[async_trait]
impl Client for Session {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        match request {
            Request::Enqueue { key, value } => self.publish(key, value).await,
            Request::Dequeue { key } => self.get(key).await,
            _ => Err(Failure::unsupported()),
        }
    }

    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        self.delivery.take().context("nothing was delivered")?.ack(BasicAckOptions::default()).await?;
        Ok(())
    }

    fn is_open(&mut self) -> bool {
        self.connection.status().connected() && self.channel.status().connected()
    }
}
