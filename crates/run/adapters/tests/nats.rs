//! The NATS adapters, seen by a server that gives fixed answers.

use std::time::Duration;

use adapters::{Client, Key, Members, Target, open};
use anyhow::Context;
use history::{GroupCall, Model, NodeId, eventual, log};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{broadcast, mpsc};

fn stream_info() -> Value {
    let time = "2026-01-01T00:00:00Z";
    json!({
        "config": async_nats::jetstream::stream::Config::from("KV_faultline"),
        "created": time,
        "state": {
            "messages": 0, "bytes": 0, "first_seq": 0, "first_ts": time, "last_seq": 0, "last_ts": time,
            "consumer_count": 0,
        },
        "cluster": { "leader": "n1" },
    })
}

fn consumer_info() -> Value {
    let position = json!({ "consumer_seq": 0, "stream_seq": 0 });
    json!({
        "stream_name": "KV_faultline", "name": "c", "created": "2026-01-01T00:00:00Z",
        "config": async_nats::jetstream::consumer::Config::default(),
        "delivered": position, "ack_floor": position,
        "num_ack_pending": 0, "num_redelivered": 0, "num_waiting": 0, "num_pending": 1,
    })
}

/// Says that the stream has a leader, and answers every read with `read_error`.
async fn serve(client: TcpStream, read_error: Value) -> std::io::Result<()> {
    let (reader, mut writer) = client.into_split();
    writer.write_all(b"INFO {\"max_payload\":65536}\r\n").await?;
    let (mut lines, mut last_subscription) = (BufReader::new(reader).lines(), String::new());
    while let Some(line) = lines.next_line().await? {
        let reply = match line.split(' ').collect::<Vec<_>>()[..] {
            ["PING"] => "PONG\r\n".to_owned(),
            ["SUB", _, id] => {
                last_subscription = id.to_owned();
                continue;
            }
            ["PUB", subject, inbox, _] => {
                let body = match subject {
                    _ if subject.contains("MSG.GET") => json!({ "error": read_error }).to_string(),
                    _ if subject.contains("CONSUMER.CREATE") => consumer_info().to_string(),
                    _ if subject.contains("MSG.NEXT") => "own-copy".into(),
                    _ => stream_info().to_string(),
                };
                format!("MSG {inbox} {last_subscription} {}\r\n{body}\r\n", body.len())
            }
            _ => continue,
        };
        writer.write_all(reply.as_bytes()).await?;
    }
    Ok(())
}

async fn bucket(read_error: Value) -> anyhow::Result<std::sync::Arc<dyn adapters::Adapter>> {
    let server = TcpListener::bind("127.0.0.1:0").await?;
    let target = Target {
        revisions: false,
        nodes: vec![server.local_addr()?],
        members: Members::new([NodeId(0)]),
        model: Model::Register,
        keys: 1,
        timeout: Duration::from_secs(1),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::ZERO,
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = server.accept().await {
            tokio::spawn(serve(client, read_error.clone()));
        }
    });
    open(&plan::Adapter::NatsKv { reads: plan::NatsReads::Leader }, target, None)
}

async fn prepare(read_error: Value) -> anyhow::Result<()> {
    bucket(read_error).await?.prepare().await
}

#[tokio::test]
async fn a_settled_read_shows_the_servers_own_copy_and_not_the_leaders() {
    let bucket = bucket(json!({ "code": 404, "err_code": 10037 })).await.unwrap();
    let (mut client, read) =
        (bucket.connect(NodeId(0)).await.unwrap(), GroupCall::Eventual(eventual::Call::SettledRead));
    assert_eq!(
        client.perform_call(Key(0), &read).await,
        Ok(eventual::Reply::Value(Some("own-copy".into())).into())
    );
}

/// Those refusals would otherwise count against `store.min_success`, and make the run invalid.
#[tokio::test]
async fn a_bucket_is_not_ready_while_its_server_refuses_reads() {
    let refusal =
        json!({ "code": 503, "err_code": 10008, "description": "JetStream system temporarily unavailable" });
    let error = prepare(refusal).await.unwrap_err().to_string();
    assert!(error.contains("n1 does not serve reads") && error.contains("unavailable"), "{error}");

    prepare(json!({ "code": 404, "err_code": 10037, "description": "no message found" })).await.unwrap();
}

/// Opens a topic, and sends it a message that is never acknowledged. Returns the stream's settings, and how often the
/// message was published within the plan's timeout.
async fn send_unacknowledged(retention: Option<Duration>) -> (Value, usize) {
    let (server, timeout) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Duration::from_secs(3));
    let target = Target {
        revisions: false,
        nodes: vec![server.local_addr().unwrap()],
        members: Members::new([NodeId(0)]),
        model: log::Settings { idempotent: true, retention, ..Default::default() }.into(),
        keys: 1,
        timeout,
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::ZERO,
    };
    let (mut config, mut publishes) = (Value::Null, 0);
    let serve = async {
        let (reader, mut writer) = server.accept().await?.0.into_split();
        writer.write_all(b"INFO {\"max_payload\":65536,\"headers\":true}\r\n").await?;
        let mut lines = BufReader::new(reader).lines();
        while let Some(line) = lines.next_line().await? {
            match line.split(' ').collect::<Vec<_>>()[..] {
                ["PING"] => writer.write_all(b"PONG\r\n").await?,
                ["PUB", _, inbox, _] => {
                    config = serde_json::from_str(&lines.next_line().await?.unwrap())?;
                    let body = stream_info().to_string();
                    writer
                        .write_all(format!("MSG {inbox} 0 {}\r\n{body}\r\n", body.len()).as_bytes())
                        .await?;
                }
                ["HPUB", ..] => publishes += 1,
                _ => {}
            }
        }
        anyhow::Ok(())
    };
    let send = async {
        let adapter = open(&plan::Adapter::NatsLog { single_gets: false }, target, None).unwrap();
        let mut client = adapter.connect(NodeId(0)).await.unwrap();
        client.perform_call(Key(0), &GroupCall::Log(log::Call::Open { partitions: 1 })).await.unwrap();
        let send = log::Call::Send(log::Send { messages: vec![(0, "m".into())], transaction: None });
        tokio::time::timeout(timeout, client.perform_call(Key(0), &GroupCall::Log(send))).await.unwrap_err();
    };
    tokio::select! {
        ended = serve => panic!("{ended:?}"),
        () = send => (config, publishes),
    }
}

#[tokio::test]
async fn a_send_is_repeated_within_a_duplicate_window_that_outlasts_any_clock_jump() {
    let (config, publishes) = send_unacknowledged(None).await;
    assert!(publishes > 1);
    assert!(config["duplicate_window"].as_u64() > Some(50 * 365 * 24 * 3600 * 1_000_000_000), "{config}");
}

#[tokio::test]
async fn a_send_is_not_repeated_if_retention_shortens_the_duplicate_window() {
    assert_eq!(send_unacknowledged(Some(Duration::from_secs(2))).await.1, 1);
}

/// A client of a log whose server is the test: the subject and the inbox of each request come out of the receiver, and a
/// reply goes into the sender, for an inbox.
async fn client_of_a_scripted_log() -> (Box<dyn Client>, Requests, broadcast::Sender<(String, Value)>) {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = Target {
        revisions: false,
        nodes: vec![server.local_addr().unwrap()],
        members: Members::new([NodeId(0)]),
        model: log::Settings::default().into(),
        keys: 1,
        timeout: Duration::from_millis(300),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::ZERO,
    };
    let ((request, requests), replies) =
        (mpsc::unbounded_channel(), broadcast::Sender::<(String, Value)>::new(8));
    let serve = async |client: TcpStream,
                       request: mpsc::UnboundedSender<_>,
                       mut replies: broadcast::Receiver<_>| {
        let (reader, mut writer) = client.into_split();
        writer.write_all(b"INFO {\"max_payload\":65536,\"headers\":true}\r\n").await?;
        let mut lines = BufReader::new(reader).lines();
        loop {
            tokio::select! {
                line = lines.next_line() => match line?.context("closed")?.split(' ').collect::<Vec<_>>()[..] {
                    ["PING"] => writer.write_all(b"PONG\r\n").await?,
                    ["PUB" | "HPUB", subject, inbox, ..] => request.send((subject.to_owned(), inbox.to_owned()))?,
                    _ => {}
                },
                reply = replies.recv() => {
                    let Ok::<(String, Value), _>((inbox, body)) = reply else { return anyhow::Ok(()) };
                    let body = body.to_string();
                    writer.write_all(format!("MSG {inbox} 0 {}\r\n{body}\r\n", body.len()).as_bytes()).await?
                }
            }
        }
    };
    let for_clients = replies.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = server.accept().await {
            tokio::spawn(serve(client, request.clone(), for_clients.subscribe()));
        }
    });
    let adapter = open(&plan::Adapter::NatsLog { single_gets: false }, target, None).unwrap();
    (adapter.connect(NodeId(0)).await.unwrap(), requests, replies)
}

type Requests = mpsc::UnboundedReceiver<(String, String)>;

#[tokio::test]
async fn the_acknowledgement_of_a_send_counts_although_the_send_has_been_repeated() {
    let (mut client, mut requests, replies) = client_of_a_scripted_log().await;
    let send =
        GroupCall::Log(log::Call::Send(log::Send { messages: vec![(0, "m".into())], transaction: None }));
    let acknowledge_late = async {
        let (_, first) = requests.recv().await.unwrap();
        requests.recv().await.unwrap();
        replies.send((first, json!({ "stream": "k0-0", "seq": 7 }))).unwrap();
    };
    let sent = tokio::time::timeout(Duration::from_secs(30), client.perform_call(Key(0), &send));
    assert_eq!(tokio::join!(sent, acknowledge_late).0, Ok(Ok(log::Reply::Sent { offsets: vec![7] }.into())));
}

#[tokio::test]
async fn a_poll_of_a_replica_gets_the_consumer_that_came_too_late_for_an_earlier_poll() {
    let (mut client, mut requests, replies) = client_of_a_scripted_log().await;
    let poll = serde_json::from_value(json!({ "partition": 0, "from": 1, "replica": NodeId(0) })).unwrap();
    let poll = GroupCall::Log(log::Call::Poll(poll));
    for _ in 0..20 {
        let (subject, inbox) = tokio::select! {
            biased;
            request = requests.recv() => request.unwrap(),
            polled = client.perform_call(Key(0), &poll) => panic!("{polled:?}"),
        };
        if subject.contains("MSG.NEXT") {
            return;
        }
        replies.send((inbox, consumer_info())).unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("each poll created a consumer of its own");
}
