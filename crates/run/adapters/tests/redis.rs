//! The Redis adapter, seen by a server that is its own Sentinel and gives fixed answers to a read.

use std::net::SocketAddr;
use std::time::Duration;

use adapters::{Client, Failure, Key, Members, Request, Response, Target, open};
use history::{GroupCall, Model, NodeId, eventual, ttl};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

/// Names the primary by its host name. Closes the connection once it has answered a read of k0, and becomes a replica at one of k1.
async fn serve(mut client: TcpStream, port: u16, read: &str) -> std::io::Result<()> {
    let (reader, mut writer) = client.split();
    let (mut lines, port) = (BufReader::new(reader).lines(), port.to_string());
    let mut is_demoted = false;
    while let Some(line) = lines.next_line().await? {
        let reply = match line.as_str() {
            "CLIENT" => "+OK\r\n".to_owned(),
            "SENTINEL" => format!("*2\r\n$2\r\nn1\r\n${}\r\n{port}\r\n", port.len()),
            "ROLE" if is_demoted => "*1\r\n$5\r\nslave\r\n".to_owned(),
            "k1" => {
                is_demoted = true;
                "$-1\r\n".to_owned()
            }
            "ROLE" => "*1\r\n$6\r\nmaster\r\n".to_owned(),
            "k0" => return writer.write_all(read.as_bytes()).await,
            _ => continue,
        };
        writer.write_all(reply.as_bytes()).await?;
    }
    Ok(())
}

async fn start_server(reply: &'static str) -> SocketAddr {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = server.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = server.accept().await {
            tokio::spawn(serve(client, address.port(), reply));
        }
    });
    address
}

/// A client of the node at `address`, whose Sentinel names the `primary`.
async fn connect(address: SocketAddr, primary: SocketAddr) -> Box<dyn Client> {
    let target = Target {
        revisions: false,
        nodes: vec![address],
        members: Members::new([NodeId(0)]),
        model: Model::Register,
        keys: 1,
        timeout: Duration::from_secs(1),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::ZERO,
    };
    let choice = plan::Adapter::RedisSentinel { primary: "main".into(), sentinel_port: primary.port() };
    open(&choice, target, None).unwrap().connect(NodeId(0)).await.unwrap()
}

async fn read(reply: &'static str) -> (Box<dyn Client>, Result<Response, Failure>) {
    let address = start_server(reply).await;
    let mut client = connect(address, address).await;
    assert!(client.is_open());
    let answer = client.perform(Request::Read { key: Key(0) }).await;
    (client, answer)
}

/// A dequeue on it would be unknown, and would excuse the loss of a message.
#[tokio::test]
async fn a_connection_that_the_server_has_closed_is_not_used_again() {
    let (mut client, answer) = read("$-1\r\n").await;
    assert_eq!(answer, Ok(Response::Value(None)));
    let closed = async {
        while client.is_open() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(30), closed).await.unwrap();
}

#[tokio::test]
async fn a_malformed_reply_is_unreadable_and_one_that_was_cut_short_is_only_unknown() {
    for malformed in ["$2\r\nabcd\r\n", "?\r\n", ":7\r\n", "$-1\r\n\0garbage\r\n", "$-1\r\n$-1\r\n"] {
        let answer = read(malformed).await.1;
        assert!(matches!(answer, Err(Failure::Unreadable(_))), "{malformed:?}: {answer:?}");
    }
    for cut_short in
        ["", "$", "$4", "$4\r", "$4\r\nab", "$4\r\nabcd", "$4\r\nabcd\r", "*2\r\n$1\r\na\r\n", "-ER"]
    {
        let answer = read(cut_short).await.1;
        assert!(matches!(answer, Err(Failure::Unknown(_))), "{cut_short:?}: {answer:?}");
    }
}

#[tokio::test]
async fn a_settled_read_shows_the_replicas_own_copy() {
    let (replica, primary) = (start_server("$-1\r\n").await, start_server("$1\r\nv\r\n").await);
    let (read, absent) = (eventual::Call::SettledRead, eventual::Reply::Value(None));
    for (call, reply) in [
        (GroupCall::Eventual(read.clone()), absent.clone().into()),
        (GroupCall::Ttl(ttl::Call(read)), ttl::Reply(absent).into()),
    ] {
        assert_eq!(connect(replica, primary).await.perform_call(Key(0), &call).await, Ok(reply));
    }
}

#[tokio::test]
async fn a_primary_that_was_demoted_is_not_read() {
    let address = start_server("$-1\r\n").await;
    for key in [Key(0), Key(1)] {
        let mut client = connect(address, address).await;
        assert_eq!(client.perform(Request::Read { key: Key(1) }).await, Ok(Response::Value(None)));
        let answer = client.perform(Request::Read { key }).await;
        assert!(matches!(answer, Err(Failure::Certain(_))) && !client.is_open(), "{answer:?}");
    }
}
