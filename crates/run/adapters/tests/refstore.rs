//! The reference store's adapter, against two nodes that both name the first as the only member.

use std::net::SocketAddr;
use std::time::Duration;

use adapters::{Key, Members, Request, Target, open};
use history::{GroupCall, Model, NodeId, eventual};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

async fn serve(mut client: TcpStream, read: &str) -> std::io::Result<()> {
    let (reader, mut writer) = client.split();
    let mut lines = BufReader::new(reader).lines();
    while let Some(line) = lines.next_line().await? {
        let reply = match line.as_str() {
            "READY" | "SET" => "+OK\r\n",
            "GROUPS" => "*1\r\n*3\r\n:1\r\n:1\r\n*1\r\n:1\r\n",
            "GET" => read,
            _ => continue,
        };
        writer.write_all(reply.as_bytes()).await?;
    }
    Ok(())
}

async fn start_node(read: &'static str) -> SocketAddr {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = server.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = server.accept().await {
            tokio::spawn(serve(client, read));
        }
    });
    address
}

#[tokio::test]
async fn a_node_that_is_in_no_group_must_see_the_members_writes() {
    for (read, is_ready) in [("$3\r\nyes\r\n", true), ("-NOTLEADER\r\n", true), ("$-1\r\n", false)] {
        let target = Target {
            revisions: false,
            nodes: vec![start_node(read).await, start_node(read).await],
            members: Members::new([NodeId(0), NodeId(1)]),
            model: Model::Register,
            keys: 1,
            timeout: Duration::from_secs(1),
            action_timeout: Duration::from_secs(60),
            connections_per_node: 8,
            redelivery: Duration::ZERO,
        };
        let prepared =
            open(&plan::Adapter::Refstore { multiplex: None }, target, None).unwrap().prepare().await;
        assert_eq!(prepared.is_ok(), is_ready, "{read:?}: {prepared:?}");
    }
}

/// The node answers with no tag, which only a connection of the client's own can take.
#[tokio::test]
async fn a_weak_read_is_never_tagged() {
    let target = Target {
        revisions: false,
        nodes: vec![start_node("$-1\r\n").await],
        members: Members::new([NodeId(0)]),
        model: eventual::Settings::default().into(),
        keys: 1,
        timeout: Duration::from_secs(1),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::ZERO,
    };
    let adapter = open(&plan::Adapter::Refstore { multiplex: Some(true) }, target, None).unwrap();
    let mut client = adapter.connect(NodeId(0)).await.unwrap();
    let reply = client.perform_call(Key(0), &GroupCall::Eventual(eventual::Call::Read)).await;
    assert_eq!(reply, Ok(eventual::Reply::Value(None).into()));
}

/// Whether a driver with so many workers tags a read, if the store's answer to a tagged `PING` is this. With none, it closes the connection.
async fn is_tagged(workers: u32, answer: &'static str) -> bool {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = Target {
        revisions: false,
        nodes: vec![server.local_addr().unwrap()],
        members: Members::new([NodeId(0)]),
        model: Model::Register,
        keys: 1,
        timeout: Duration::from_secs(1),
        action_timeout: Duration::from_secs(60),
        connections_per_node: workers,
        redelivery: Duration::ZERO,
    };
    let adapter = open(&plan::Adapter::Refstore { multiplex: None }, target, None).unwrap();
    tokio::spawn(async move {
        adapter.connect(NodeId(0)).await.unwrap().perform(Request::Read { key: Key(0) }).await
    });
    loop {
        let (reader, mut writer) = server.accept().await.unwrap().0.into_split();
        let (mut lines, mut has_tag) = (BufReader::new(reader).lines(), false);
        while let Ok(Some(line)) = lines.next_line().await {
            match line.as_str() {
                "TAGGED" => has_tag = true,
                "PING" if answer.is_empty() => break,
                "PING" => drop(writer.write_all(answer.as_bytes()).await),
                "GET" => return has_tag,
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn only_a_large_driver_shares_connections_and_only_with_a_store_that_has_tags() {
    assert!(is_tagged(128, ":0\r\n-ERR\r\n").await);
    assert!(!is_tagged(128, "-ERR unknown command\r\n").await);
    assert!(!is_tagged(128, "").await);
    assert!(!is_tagged(127, ":0\r\n-ERR\r\n").await);
}
