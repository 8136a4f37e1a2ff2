//! What the RabbitMQ adapter asks of a broker, seen by one that knows only AMQP's handshake.

use std::sync::Arc;
use std::time::Duration;

use adapters::{Adapter, Members, Target, open};
use history::{Model, NodeId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// `Connection.Start`: version 0-9, no properties, one mechanism and one locale.
const START: &[u8] = b"\0\x0a\0\x0a\0\x09\0\0\0\0\0\0\0\x05PLAIN\0\0\0\x05en_US";
/// `Connection.Tune`, with RabbitMQ's defaults. The last is a heartbeat of a minute.
const TUNE: &[u8] = b"\0\x0a\0\x1e\x07\xff\0\x02\0\0\0\x3c";

fn adapter(broker: &TcpListener, redelivery: Duration) -> anyhow::Result<Arc<dyn Adapter>> {
    let (nodes, timeout) = (vec![broker.local_addr()?; 5], Duration::from_secs(1));
    let target = Target {
        revisions: false,
        nodes,
        // The others are behind it.
        members: Members::new([NodeId(4)]),
        model: Model::AtLeastOnceQueue,
        keys: 1,
        timeout,
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery,
    };
    open(&plan::Adapter::Rabbitmq {}, target, None)
}

/// Sends one method, and returns the client's next.
async fn exchange(client: &mut TcpStream, method: &[u8]) -> Vec<u8> {
    exchange_on(0, client, method).await
}

async fn exchange_on(channel: u8, client: &mut TcpStream, method: &[u8]) -> Vec<u8> {
    let frame = [&[1, 0, channel], &(method.len() as u32).to_be_bytes()[..], method, &[0xce]].concat();
    client.write_all(&frame).await.unwrap();
    receive(client).await
}

async fn receive(client: &mut TcpStream) -> Vec<u8> {
    client.read_exact(&mut [0; 3]).await.unwrap();
    let mut answer = vec![0; client.read_u32().await.unwrap() as usize];
    client.read_exact(&mut answer).await.unwrap();
    client.read_u8().await.unwrap();
    answer
}

/// Until then the broker hides what it gave to a driver whose machine has died, and the drain would call that lost.
#[tokio::test]
async fn a_silent_consumer_is_given_up_before_its_deliveries_are_due_again() {
    let (broker, redelivery) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Duration::from_secs(10));
    let adapter = adapter(&broker, redelivery).unwrap();
    tokio::spawn(async move { adapter.connect(NodeId(0)).await.map(drop) });

    let (mut client, _) = broker.accept().await.unwrap();
    client.read_exact(&mut [0; 8]).await.unwrap();
    exchange(&mut client, START).await;
    let tuned = exchange(&mut client, TUNE).await;
    let heartbeat = Duration::from_secs(u16::from_be_bytes(*tuned.last_chunk().unwrap()).into());
    assert!(!heartbeat.is_zero() && heartbeat * 3 < redelivery, "a heartbeat of {heartbeat:?}");
}

async fn assert_declared_with(wanted: &[u8]) {
    let broker = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let adapter = adapter(&broker, Duration::from_secs(100)).unwrap();
    tokio::spawn(async move { adapter.prepare().await });

    let (mut client, _) = broker.accept().await.unwrap();
    client.read_exact(&mut [0; 8]).await.unwrap();
    exchange(&mut client, START).await;
    exchange(&mut client, TUNE).await;
    // `Connection.Open` follows unasked. The answers are `Connection.OpenOk`, `Channel.OpenOk` and `Confirm.SelectOk`.
    receive(&mut client).await;
    exchange(&mut client, b"\0\x0a\0\x29\0").await;
    exchange_on(1, &mut client, b"\0\x14\0\x0b\0\0\0\0").await;
    let declared = exchange_on(1, &mut client, b"\0\x55\0\x0b").await;
    assert!(declared.windows(wanted.len()).any(|field| field == wanted), "{}", declared.escape_ascii());
}

#[tokio::test]
async fn a_queue_is_declared_with_a_delivery_limit_that_no_run_reaches() {
    assert_declared_with(b"x-delivery-limitI\x7f\xff\xff\xff").await;
}

#[tokio::test]
async fn a_queue_is_declared_with_a_replica_on_every_node() {
    assert_declared_with(b"x-quorum-initial-group-sizeI\0\0\0\x05").await;
}

/// The flags follow the queue's name: 1 is passive, and 2 is durable.
#[tokio::test]
async fn a_queue_is_created_through_the_first_node_that_serves() {
    assert_declared_with(b"k0\x02").await;
}
