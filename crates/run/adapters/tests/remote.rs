//! A built-in adapter behaves in `faultline-adapters` as it does in the driver's process, and no bytes from there are trusted.

use std::future::pending;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use adapters::remote::RemoteAdapters;
use adapters::{
    Adapter, AdapterFailure, Child, Client, Failure, Key, Members, Request, Response, Target, is_own_failure,
};
use history::{Model, NodeId, Revisions};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, duplex, empty, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{sleep, timeout};

const REFSTORE: plan::Adapter = plan::Adapter::Refstore { multiplex: None };
const READ: Request = Request::Read { key: Key(7) };

fn server() -> RemoteAdapters {
    RemoteAdapters::new(|| Ok(Command::new(env!("CARGO_BIN_EXE_faultline-adapters")).try_into()?))
}

fn target(nodes: Vec<SocketAddr>) -> Target {
    Target {
        revisions: false,
        nodes,
        members: Members::new([NodeId(0)]),
        model: Model::Register,
        keys: 1,
        timeout: Duration::from_secs(1),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::ZERO,
    }
}

fn failures_of(adapter: &dyn Adapter) -> UnboundedReceiver<AdapterFailure> {
    let (report, reports) = unbounded_channel();
    adapter.report_failures_to(Box::new(move |failure| drop(report.send(failure))));
    reports
}

async fn listen() -> (TcpListener, SocketAddr) {
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = node.local_addr().unwrap();
    (node, address)
}

/// A client, and the node's end of its connection.
async fn connect(revisions: bool) -> (Arc<dyn Adapter>, Box<dyn Client>, BufReader<TcpStream>) {
    let (node, address) = listen().await;
    let adapter = server().open(&REFSTORE, Target { revisions, ..target(vec![address]) }).unwrap();
    let client = adapter.connect(NodeId(0)).await.unwrap();
    (adapter, client, BufReader::new(node.accept().await.unwrap().0))
}

/// The words of the next command.
async fn command(socket: &mut BufReader<TcpStream>) -> String {
    let mut lines = socket.lines();
    let count: usize = lines.next_line().await.unwrap().unwrap()[1..].parse().unwrap();
    let mut words = Vec::new();
    for _ in 0..count {
        lines.next_line().await.unwrap();
        words.push(lines.next_line().await.unwrap().unwrap());
    }
    words.join(" ")
}

async fn exchange(
    client: &mut dyn Client,
    socket: &mut BufReader<TcpStream>,
    request: Request<'_>,
    reply: &str,
) -> (Result<Response, Failure>, String) {
    let answer = async {
        let sent = command(socket).await;
        socket.write_all(reply.as_bytes()).await.unwrap();
        sent
    };
    tokio::join!(client.perform(request), answer)
}

#[tokio::test]
async fn each_request_and_outcome_is_as_in_this_process() {
    let (_adapter, mut remote, mut remote_socket) = connect(false).await;
    let (node, address) = listen().await;
    let mut local =
        adapters::open(&REFSTORE, target(vec![address]), None).unwrap().connect(NodeId(0)).await.unwrap();
    let mut local_socket = BufReader::new(node.accept().await.unwrap().0);
    let (key, value) = (Key(7), &b"new"[..]);
    let requests = [
        READ,
        Request::Write { key, value },
        Request::Delete { key },
        Request::Cas { key, expect: None, value },
        Request::Cas { key, expect: Some(b"old"), value },
        Request::ReadList { key },
        Request::Append { key, value },
        Request::Enqueue { key, value },
        Request::Dequeue { key },
    ];
    for request in requests {
        for reply in
            ["+OK\r\n", "$-1\r\n", "$0\r\n\r\n", ":1\r\n", "*1\r\n$1\r\nx\r\n", "-NOTLEADER\r\n", "-ERR\r\n"]
        {
            assert_eq!(
                exchange(&mut *remote, &mut remote_socket, request, reply).await,
                exchange(&mut *local, &mut local_socket, request, reply).await
            );
        }
    }
}

#[tokio::test]
async fn a_reply_has_its_revisions() {
    let (_adapter, mut client, mut socket) = connect(true).await;
    exchange(&mut *client, &mut socket, READ, "*3\r\n$1\r\nx\r\n:4\r\n:9\r\n").await.0.unwrap();
    assert_eq!(client.revisions(), Revisions { key: Some(4), store: Some(9) });
}

#[tokio::test]
async fn an_idle_client_learns_that_its_connection_has_closed() {
    let (_adapter, mut client, socket) = connect(false).await;
    assert!(client.is_open());
    drop(socket);
    while client.is_open() {
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn dropping_a_client_in_a_call_closes_its_connection() {
    let (_adapter, mut client, mut socket) = connect(false).await;
    tokio::select! {
        outcome = client.perform(READ) => panic!("{outcome:?}"),
        sent = command(&mut socket) => assert_eq!(sent, "GET k7"),
    }
    drop(client);
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn a_reply_to_no_request_is_reported() {
    let (adapter, mut client, mut socket) = connect(false).await;
    let mut failures = failures_of(&*adapter);
    exchange(&mut *client, &mut socket, READ, "$-1\r\n").await.0.unwrap();
    socket.write_all(b"+OK\r\n").await.unwrap();
    assert!(failures.recv().await.unwrap().lost_reply);
}

#[tokio::test]
async fn the_adapter_follows_a_change_of_members() {
    let ((_first, unused), (second, address)) = (listen().await, listen().await);
    let target = target(vec![unused, address]);
    let adapter = server().open(&REFSTORE, target.clone()).unwrap();
    target.members.set(vec![NodeId(1)]);
    let answer = async {
        let mut socket = BufReader::new(second.accept().await.unwrap().0);
        assert_eq!(command(&mut socket).await, "READY");
        socket.write_all(b"?\r\n").await.unwrap();
    };
    let error = tokio::join!(adapter.prepare(), answer).0.unwrap_err();
    assert!(is_own_failure(&error) && error.to_string().starts_with("n2 is not ready"), "{error:#}");
}

#[tokio::test]
async fn a_bare_connection_tells_a_refusal() {
    let (server, (_node, address)) = (server(), listen().await);
    server.dial(address).await.unwrap();
    // Bound, so that nothing else can listen there.
    let unlistening = tokio::net::TcpSocket::new_v4().unwrap();
    unlistening.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    assert_eq!(
        server.dial(unlistening.local_addr().unwrap()).await.unwrap_err().kind(),
        ErrorKind::ConnectionRefused
    );
}

/// An adapter whose server prints these messages, each a second after the last, and then ends.
fn served_by(messages: Vec<Vec<u8>>) -> Arc<dyn Adapter> {
    let (mut theirs, ours) = duplex(1 << 16);
    tokio::spawn(async move {
        for message in messages {
            sleep(Duration::from_secs(1)).await;
            drop(theirs.write_all(&[&(message.len() as u32).to_be_bytes()[..], &message].concat()).await);
        }
    });
    let outputs: [Box<dyn tokio::io::AsyncRead + Send + Unpin>; 2] = [Box::new(ours), Box::new(empty())];
    let server = RemoteAdapters::new(|| Ok(Child::new(sink(), outputs, pending())));
    server.open(&REFSTORE, target(vec!["127.0.0.1:1".parse().unwrap()])).unwrap()
}

/// The start of a message that ends the call of this id with an answer.
fn answer_to(id: u8, answer: &[u8]) -> Vec<u8> {
    [&[0, id, 1, 0], answer].concat()
}

#[tokio::test(start_paused = true)]
async fn a_server_that_ends_in_a_call_has_lost_a_reply() {
    let adapter = served_by(vec![answer_to(1, &[0]), vec![0xff]]);
    let mut failures = failures_of(&*adapter);
    let mut client = adapter.connect(NodeId(0)).await.unwrap();
    assert!(matches!(client.perform(READ).await, Err(Failure::Unknown(_))));
    assert!(failures.try_recv().unwrap().lost_reply && !client.is_open());
    assert!(is_own_failure(&adapter.prepare().await.unwrap_err()));
}

#[tokio::test(start_paused = true)]
async fn shards_must_name_nodes_that_exist() {
    let one_shard_of = |node| vec![1, 1, 1, node, 0];
    for (shards, is_valid) in [(one_shard_of(0), true), (one_shard_of(1), false), (vec![1, 0], false)] {
        assert_eq!(served_by(vec![answer_to(1, &shards)]).shards().await.is_ok(), is_valid, "{shards:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_messages_make_a_call_panic_or_hang() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let mut message = || {
            // Small numbers are the tags and ids that get furthest.
            let byte =
                |rng: &mut SmallRng| if rng.random_bool(0.9) { rng.random_range(0..4) } else { rng.random() };
            let tail: Vec<u8> = (0..rng.random_range(1..12)).map(|_| byte(&mut rng)).collect();
            if rng.random() { answer_to(rng.random_range(0..5), &tail) } else { tail }
        };
        let adapter = served_by(vec![answer_to(1, &[0]), message(), message(), message()]);
        let calls = async {
            let mut client = adapter.connect(NodeId(0)).await.unwrap();
            drop((client.perform(READ).await, adapter.leaders().await, client.acknowledge().await));
        };
        timeout(Duration::from_secs(5), calls).await.unwrap();
    }
}
