//! A reply that a built-in adapter can't parse rules out a pass. One that a closed connection cut short does not.

use std::fs;
use std::time::Duration;

use adapters::{Failure, Key, Members, Request, Target, broken_frame_layer, open};
use history::{GroupCall, Model, NodeId, lock, log, transaction, watch};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tracing_subscriber::prelude::*;

/// A process has one place to report to.
static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());

fn target(server: &TcpListener, model: Model) -> Target {
    Target {
        revisions: false,
        nodes: vec![server.local_addr().unwrap()],
        members: Members::new([NodeId(0)]),
        model,
        keys: 1,
        timeout: Duration::from_secs(30),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::from_secs(60),
    }
}

/// Whether the adapter loses a reply when `serve` answers its one operation, and then closes the connection.
async fn loses_reply(adapter: &str, model: Model, serve: impl AsyncFn(&mut BufReader<TcpStream>)) -> bool {
    let _alone = ONE_AT_A_TIME.lock().await;
    tracing_subscriber::registry().with(broken_frame_layer()).try_init().ok();
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = target(&server, model);
    let adapter =
        open(&serde_json::from_str(&format!(r#"{{"kind": "{adapter}"}}"#)).unwrap(), target, None).unwrap();
    let (report, reports) = std::sync::mpsc::channel();
    adapter.report_failures_to(Box::new(move |failure| drop(report.send(failure))));
    let operate = async {
        let (mut client, key) = (adapter.connect(NodeId(0)).await.unwrap(), Key(0));
        let call = match model {
            Model::Register => return client.perform(Request::Read { key }).await.map(drop),
            Model::AtLeastOnceQueue => return client.perform(Request::Dequeue { key }).await.map(drop),
            _ if model.name() == "log" => GroupCall::Log(log::Call::Open { partitions: 1 }),
            _ if model.name() == "lock" => GroupCall::Lock(lock::Call::Renew { token: 1 }),
            _ if model.name() == "watch" => {
                let keys = watch::Keys(0, 1);
                client.perform_call(key, &GroupCall::Watch(watch::Call::Watch { keys, from: None })).await?;
                let poll = watch::Poll { keys, from: 1, from_now: false, ask_progress: false };
                GroupCall::Watch(watch::Call::Poll(poll))
            }
            _ => GroupCall::Transaction(transaction::Call::Txn { steps: Vec::new() }),
        };
        client.perform_call(key, &call).await.map(drop)
    };
    let answer = async {
        let mut socket = BufReader::new(server.accept().await.unwrap().0);
        serve(&mut socket).await;
        socket.shutdown().await.unwrap();
        timeout(Duration::from_secs(1), socket.read_to_end(&mut Vec::new())).await.ok();
        // NATS's client would wait for its reply through a reconnection.
        sleep(Duration::from_secs(1)).await;
    };
    let is_unreadable = tokio::select! {
        outcome = operate => matches!(outcome, Err(Failure::Unreadable(_))),
        () = answer => false,
    };
    await_amqp_threads().await;
    is_unreadable || reports.try_iter().any(|failure| failure.lost_reply)
}

/// A connection's thread may log its error again after the operation has failed, which would count for the next case.
async fn await_amqp_threads() {
    let is_amqp = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|name| name.starts_with("lapin-io"))
    };
    while fs::read_dir("/proc/self/task").unwrap().flatten().any(is_amqp) {
        sleep(Duration::from_millis(10)).await;
    }
}

async fn nats_loses(reply: impl Fn(&str) -> String) -> bool {
    loses_reply("nats-kv", Model::Register, async |socket| {
        socket.write_all(b"INFO {\"max_payload\": 65536, \"headers\": true}\r\n").await.unwrap();
        loop {
            let mut line = String::new();
            socket.read_line(&mut line).await.unwrap();
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                ["PING"] => socket.write_all(b"PONG\r\n").await.unwrap(),
                ["PUB", _, inbox, _] => return socket.write_all(reply(inbox).as_bytes()).await.unwrap(),
                _ => {}
            }
        }
    })
    .await
}

#[tokio::test]
async fn nats() {
    let whole = |body: String| move |inbox: &str| format!("MSG {inbox} 0 {}\r\n{body}\r\n", body.len());
    let holding = |data| {
        format!(
            r#"{{"message": {{"subject": "k0", "seq": 1, "data": "{data}", "time": "2020-01-01T00:00:00Z"}}}}"#
        )
    };
    assert!(nats_loses(|inbox| format!("MSG {inbox} 0 2x\r\n")).await, "a damaged length");
    assert!(nats_loses(whole(holding("dg\"="))).await, "damaged JSON");
    assert!(nats_loses(whole(holding("dg!="))).await, "damaged base64");
    assert!(!nats_loses(whole(holding("dg=="))).await);
    assert!(nats_loses(whole(String::new())).await, "a reply with neither a payload nor a status");
    assert!(
        !nats_loses(|inbox| format!("HMSG {inbox} 0 16 16\r\nNATS/1.0 429\r\n\r\n\r\n")).await,
        "a status"
    );
    assert!(
        !nats_loses(|inbox| format!("HMSG {inbox} 0 16 16\r\nNATS/1.0 503\r\n\r\n\r\n")).await,
        "no responders"
    );
    assert!(!nats_loses(|inbox| format!("MSG {inbox} 0 20\r\n{{")).await, "a reply that is cut off");
}

async fn rabbitmq_loses(reply: &[u8]) -> bool {
    // Connection.Start, Connection.Tune, Connection.OpenOk, Channel.OpenOk and Confirm.SelectOk, each with its
    // channel and the number of frames that the client answers with.
    let handshake: [(u8, &[u8], usize); 5] = [
        (0, b"\0\x0a\0\x0a\0\x09\0\0\0\0\0\0\0\x05PLAIN\0\0\0\x05en_US", 1),
        (0, b"\0\x0a\0\x1e\x07\xff\0\x02\0\0\0\x3c", 2),
        (0, b"\0\x0a\0\x29\0", 1),
        (1, b"\0\x14\0\x0b\0\0\0\0", 1),
        (1, b"\0\x55\0\x0b", 1),
    ];
    loses_reply("rabbitmq", Model::AtLeastOnceQueue, async |socket| {
        socket.read_exact(&mut [0; 8]).await.unwrap();
        for (channel, method, answers) in handshake {
            let frame =
                [&[1, 0, channel], &(method.len() as u32).to_be_bytes()[..], method, &[0xce]].concat();
            socket.write_all(&frame).await.unwrap();
            for _ in 0..answers {
                socket.read_exact(&mut [0; 3]).await.unwrap();
                let length = socket.read_u32().await.unwrap() as usize;
                socket.read_exact(&mut vec![0; length + 1]).await.unwrap();
            }
        }
        socket.write_all(reply).await.unwrap();
    })
    .await
}

#[tokio::test]
async fn rabbitmq() {
    let get_empty = b"\x01\0\x01\0\0\0\x05\0\x3c\0\x48\0\xce";
    assert!(rabbitmq_loses(&[&get_empty[..12], b"\xcf"].concat()).await);
    assert!(rabbitmq_loses(&[&get_empty[..3], b"\x40", &get_empty[4..]].concat()).await, "a length of 1 GiB");
    assert!(rabbitmq_loses(&[b"\x01\x01", &get_empty[2..]].concat()).await, "a channel that is not open");
    assert!(rabbitmq_loses(b"\x03\x01\x01\0\0\0\x01m\xce").await, "a body on such a channel");
    let get_ok = [&b"\x01\0\x01\0\0\0\x13\0\x3c\0\x47"[..], &[0; 15], b"\xce"].concat();
    assert!(rabbitmq_loses(&get_ok.repeat(2)).await, "a delivery that nobody asked for");
    assert!(!rabbitmq_loses(get_empty).await);
    assert!(!rabbitmq_loses(&get_empty[..9]).await);
}

#[tokio::test]
async fn kafka() {
    let replies: [(&[u8], bool); 3] =
        [(b"\0\0\0\x05\0\0\0\x01\0", true), (b"\x7f\0\0\x05", true), (b"\0\0\0\x05\0\0", false)];
    for (reply, is_damaged) in replies {
        let serve = async |socket: &mut BufReader<TcpStream>| {
            socket.read_u32().await.unwrap();
            socket.write_all(reply).await.unwrap();
        };
        assert_eq!(
            loses_reply("kafka", log::Settings::default().into(), serve).await,
            is_damaged,
            "{reply:?}"
        );
    }
}

#[tokio::test]
async fn postgres() {
    // An unknown tag, one that is out of place, a length that is shorter than its own field, one that is too great, and a
    // reply that is cut off.
    let replies: [(&[u8], bool); 5] = [
        (b"\x7f\0\0\0\x05I", true),
        (b"d\0\0\0\x05I", true),
        (b"C\0\0\0\x02", true),
        (b"C\0\0\0\x4aBEGIN\0Z\0\0\0\x05T", true),
        (b"C\0\0\0\x0aBE", false),
    ];
    for (reply, is_damaged) in replies {
        let serve = async |socket: &mut BufReader<TcpStream>| {
            let length = socket.read_u32().await.unwrap() as usize;
            socket.read_exact(&mut vec![0; length - 4]).await.unwrap();
            // AuthenticationOk and ReadyForQuery.
            socket.write_all(b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I").await.unwrap();
            socket.read_u8().await.unwrap();
            socket.write_all(reply).await.unwrap();
        };
        let model = transaction::Settings::default().into();
        assert_eq!(loses_reply("postgres", model, serve).await, is_damaged, "{reply:?}");
    }
}

#[tokio::test]
async fn a_postgres_commit_with_a_warning_is_unknown() {
    let message = |tag, body: &[u8]| [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat();
    for (severity, is_ok) in [("NOTICE", true), ("WARNING", false)] {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let choice = serde_json::from_str(r#"{"kind": "postgres"}"#).unwrap();
        let adapter = open(&choice, target(&server, transaction::Settings::default().into()), None).unwrap();
        let notice =
            message(b'N', format!("S{severity}\0V{severity}\0C01000\0Mnot replicated\0\0").as_bytes());
        let ready = message(b'Z', b"I");
        let done = [message(b'C', b"COMMIT\0"), ready.clone()].concat();
        let replies = [[message(b'R', &[0; 4]), ready].concat(), done.clone(), [notice, done].concat()];
        let serve = async {
            let mut socket = server.accept().await.unwrap().0;
            // Only the first message has no tag.
            for (tag_length, reply) in [0, 1, 1].into_iter().zip(replies) {
                socket.read_exact(&mut vec![0; tag_length]).await.unwrap();
                let length = socket.read_u32().await.unwrap() as usize;
                socket.read_exact(&mut vec![0; length - 4]).await.unwrap();
                socket.write_all(&reply).await.unwrap();
            }
            socket
        };
        let call = GroupCall::Transaction(transaction::Call::Txn { steps: Vec::new() });
        let commit = async { adapter.connect(NodeId(0)).await.unwrap().perform_call(Key(0), &call).await };
        assert_eq!(
            tokio::join!(commit, serve).0.err(),
            (!is_ok).then(|| Failure::Unknown("not replicated".into()))
        );
    }
}

async fn etcd_loses(model: Model, bodies: &[&[u8]]) -> bool {
    etcd_loses_with_status(b"\x88", model, bodies).await
}

/// Answers each gRPC call with the next of `bodies`, in one HTTP/2 frame. `status` is in HPACK, where 0x88 is 200.
async fn etcd_loses_with_status(status: &[u8], model: Model, bodies: &[&[u8]]) -> bool {
    etcd_loses_by(model, bodies, |stream, body| grpc_reply(stream, status, body).concat()).await
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The status, the body, and the trailer that ends the call.
fn grpc_reply(stream: u32, status: &[u8], body: &[u8]) -> [Vec<u8>; 3] {
    [
        frame(HEADERS, 4, stream, status),
        frame(DATA, 0, stream, body),
        frame(HEADERS, 5, stream, b"\0\x0bgrpc-status\x010"),
    ]
}

/// `reply` is given the call's stream and the next of `bodies`.
async fn etcd_loses_by(model: Model, bodies: &[&[u8]], reply: impl Fn(u32, &[u8]) -> Vec<u8>) -> bool {
    loses_reply("etcd", model, async |socket| serve_grpc(socket, bodies, &reply).await).await
}

async fn serve_grpc(
    socket: &mut BufReader<TcpStream>,
    bodies: &[&[u8]],
    reply: impl Fn(u32, &[u8]) -> Vec<u8>,
) {
    socket.read_exact(&mut [0; 24]).await.unwrap();
    socket.write_all(&frame(SETTINGS, 0, 0, b"")).await.unwrap();
    let mut bodies = bodies.iter().peekable();
    while bodies.peek().is_some() {
        let (kind, stream, length) = next_frame(socket).await;
        if let Some(body) = bodies.next_if(|_| kind == DATA && length > 0) {
            socket.write_all(&reply(stream, body)).await.unwrap();
        }
    }
}

/// Its type, stream and length.
async fn next_frame(socket: &mut BufReader<TcpStream>) -> (u8, u32, usize) {
    let (head, _flags) = (socket.read_u32().await.unwrap(), socket.read_u8().await.unwrap());
    let (stream, length) = (socket.read_u32().await.unwrap(), head as usize >> 8);
    socket.read_exact(&mut vec![0; length]).await.unwrap();
    (head as u8, stream, length)
}

/// A gRPC message is a flag for compression, a length in 4 bytes, and Protobuf.
const EMPTY_MESSAGE: &[u8] = b"\0\0\0\0\0";
const UNDECODABLE_MESSAGE: &[u8] = b"\0\0\0\0\x01\x0f";

#[tokio::test]
async fn etcd() {
    let replies: [(&[u8], bool); 6] = [
        (EMPTY_MESSAGE, false),
        (b"\0\0\0\0\x02\x0a", true),
        (UNDECODABLE_MESSAGE, true),
        (b"\0\x40\0\0\0", true),
        (b"\x01\0\0\0\0", true),
        (b"\x02\0\0\0\0", true),
    ];
    for (reply, is_damaged) in replies {
        assert_eq!(etcd_loses(Model::Register, &[reply]).await, is_damaged, "{reply:?}");
    }
}

#[tokio::test]
async fn etcd_with_a_damaged_http2_frame() {
    // The frame, the byte of it, and what that becomes.
    let damage = [
        ("a header's length", 0, 0, 0x40),
        ("a body's length", 1, 0, 0x40),
        ("a trailer's length", 2, 0, 0x40),
        ("a body's type", 1, 3, SETTINGS),
        ("a body's stream", 1, 8, 0),
        ("an index of HPACK", 0, 9, 0xfe),
        ("a trailer's flags", 2, 4, 4),
    ];
    let mut missed = Vec::new();
    for (what, frame, index, byte) in damage {
        let reply = |stream, body: &[u8]| {
            let mut frames = grpc_reply(stream, b"\x88", body);
            frames[frame][index] = byte;
            frames.concat()
        };
        missed.extend((!etcd_loses_by(Model::Register, &[EMPTY_MESSAGE], reply).await).then_some(what));
    }
    assert_eq!(missed, [""; 0]);
}

#[tokio::test]
async fn etcd_that_is_cut_off_at_any_byte_or_ends_the_call_itself() {
    let loses = async |reply: &dyn Fn(u32) -> Vec<u8>| {
        etcd_loses_by(Model::Register, &[EMPTY_MESSAGE], |stream, _| reply(stream)).await
    };
    let whole = |stream| grpc_reply(stream, b"\x88", EMPTY_MESSAGE).concat();
    for length in 0..=whole(1).len() {
        assert!(!loses(&|stream| whole(stream)[..length].to_vec()).await, "{length} bytes");
    }
    for code in (0..=13u32).map(u32::to_be_bytes) {
        assert!(!loses(&|stream| frame(RST_STREAM, 0, stream, &code)).await, "{code:?}");
        assert!(!loses(&|_| frame(GOAWAY, 0, 0, &[[0; 4], code].concat())).await, "{code:?}");
    }
}

#[tokio::test]
async fn etcd_that_ends_a_call_with_part_of_a_message_or_none() {
    let message = b"\0\0\0\0\x02\x18\x01";
    for part in (0..message.len()).map(|length| &message[..length]) {
        assert!(etcd_loses(Model::Register, &[part]).await, "{part:?}");
        // Only OK promises a whole message.
        let ends: [(u8, u8, &[u8]); 4] = [
            (HEADERS, 5, b"\0\x0bgrpc-status\x0214"),
            (HEADERS, 5, b"\0\x01a\x01b"),
            (RST_STREAM, 0, &[0; 4]),
            (DATA, 1, b""),
        ];
        for (kind, flags, payload) in ends {
            let reply = |stream, body: &[u8]| {
                let [status, body, _] = grpc_reply(stream, b"\x88", body);
                [status, body, frame(kind, flags, stream, payload)].concat()
            };
            assert!(!etcd_loses_by(Model::Register, &[part], reply).await, "{part:?}, {payload:?}");
        }
        assert!(!etcd_loses_with_status(b"\x08\x03502", Model::Register, &[part]).await, "{part:?}");
    }
}

/// As when the member behind the proxy has been killed.
#[tokio::test]
async fn etcd_behind_a_proxy_that_answers_with_an_error_page() {
    let page = b"<html>502 Bad Gateway</html>";
    assert!(!etcd_loses_with_status(b"\x08\x03502", Model::Register, &[page]).await);
    assert!(etcd_loses(Model::Register, &[page]).await);
}

#[tokio::test]
async fn etcd_keep_alive() {
    // A key whose `mod_revision` is the token.
    let (model, held) = (lock::Settings::default().into(), b"\0\0\0\0\x04\x12\x02\x18\x01");
    assert!(etcd_loses(model, &[held, UNDECODABLE_MESSAGE]).await);
    assert!(!etcd_loses(model, &[held, EMPTY_MESSAGE]).await);
}

#[tokio::test]
async fn etcd_watch_after_an_intact_response() {
    let (model, created) = (watch::Settings::default().into(), &b"\0\0\0\0\x02\x18\x01"[..]);
    assert!(etcd_loses(model, &[&[created, EMPTY_MESSAGE, UNDECODABLE_MESSAGE].concat()]).await);
    assert!(!etcd_loses(model, &[&[created, EMPTY_MESSAGE, EMPTY_MESSAGE].concat()]).await);
}

/// `reply` is given the request's number.
async fn zookeeper_loses(reply: impl Fn([u8; 4]) -> Vec<u8>) -> bool {
    zookeeper_loses_with(b"", reply).await
}

async fn zookeeper_loses_with(trailer: &[u8], reply: impl Fn([u8; 4]) -> Vec<u8>) -> bool {
    zookeeper_loses_by(|number| [zookeeper_frame(&reply(number)), trailer.to_vec()].concat()).await
}

fn zookeeper_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes(), body].concat()
}

/// The `reply` has its own length.
async fn zookeeper_loses_by(reply: impl Fn([u8; 4]) -> Vec<u8>) -> bool {
    const HANDSHAKE: i32 = 0;
    const PING: i32 = -2;
    loses_reply("zookeeper", Model::Register, async |socket| {
        // The protocol's version, the timeout, the session, its password, and that it may write.
        let session =
            [&[0; 4][..], &30_000u32.to_be_bytes(), &[1; 8], &16u32.to_be_bytes(), &[0; 17]].concat();
        loop {
            let mut request = vec![0; socket.read_u32().await.unwrap() as usize];
            socket.read_exact(&mut request).await.unwrap();
            let number = *request.first_chunk().unwrap();
            let body = match i32::from_be_bytes(number) {
                HANDSHAKE => session.clone(),
                PING => [&number[..], &[0; 12]].concat(),
                _ => return socket.write_all(&reply(number)).await.unwrap(),
            };
            socket.write_all(&zookeeper_frame(&body)).await.unwrap();
        }
    })
    .await
}

#[tokio::test]
async fn zookeeper() {
    // The request's number, a zxid, no error, an empty value and its metadata.
    let found = |number: [u8; 4]| [&number[..], &[0; 8 + 4 + 4 + 68]].concat();
    assert!(!zookeeper_loses(found).await);
    assert!(zookeeper_loses(|number| number.to_vec()).await, "a header that is too short");
    assert!(zookeeper_loses(|_| found([7; 4])).await, "a reply to no request");
    assert!(zookeeper_loses_with(b"\0\0\0\x03abc", found).await, "a malformed frame after the reply");
    let second = [&84u32.to_be_bytes()[..], &found([7; 4])].concat();
    assert!(zookeeper_loses_with(&second, found).await, "a second reply");
    for (code, is_damaged) in [(0x1234_5678i32, true), (-1, false), (-128, false)] {
        assert_eq!(
            zookeeper_loses(|number| [&number[..], &[0; 8], &code.to_be_bytes()].concat()).await,
            is_damaged
        );
    }
}

#[tokio::test]
async fn etcd_with_two_pairs_for_one_key() {
    // Each pair's `mod_revision` is 1, which is the lock's token too.
    let (one, two) = (b"\0\0\0\0\x04\x12\x02\x18\x01", b"\0\0\0\0\x08\x12\x02\x18\x01\x12\x02\x18\x01");
    for model in [Model::Register, lock::Settings::default().into()] {
        assert!(etcd_loses(model, &[two]).await, "{model}");
        assert!(!etcd_loses(model, &[one]).await, "{model}");
    }
}

#[tokio::test]
async fn the_reference_stores_bytes_are_reported_although_no_request_is_waiting() {
    let _alone = ONE_AT_A_TIME.lock().await;
    for multiplex in [true, false] {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let adapter = open(
            &plan::Adapter::Refstore { multiplex: Some(multiplex) },
            target(&server, Model::Register),
            None,
        )
        .unwrap();
        let (report, reports) = std::sync::mpsc::channel();
        adapter.report_failures_to(Box::new(move |failure| drop(report.send(failure))));
        let mut client = adapter.connect(NodeId(0)).await.unwrap();
        server.accept().await.unwrap().0.write_all(b":0\r\n+garbage\r\n").await.unwrap();
        while client.is_open() {
            sleep(Duration::from_millis(5)).await;
        }
        assert!(reports.try_iter().any(|failure| failure.lost_reply), "multiplex = {multiplex}");
    }
}

/// No value holds a line's end, so these bytes begin no correct reply.
#[tokio::test]
async fn a_reply_whose_length_is_too_great_is_lost() {
    let serve = async |socket: &mut BufReader<TcpStream>| {
        socket.read_u8().await.unwrap();
        socket.write_all(b"$96\r\n0000000000001abc\r\n").await.unwrap();
    };
    assert!(loses_reply("refstore", Model::Register, serve).await);
}

/// A reply's JSON holds no line's end either.
#[tokio::test]
async fn a_nats_message_whose_length_is_too_great_is_lost() {
    assert!(nats_loses(|inbox| format!("MSG {inbox} 0 20\r\n{{}}\r\n")).await);
}

#[tokio::test]
async fn a_frame_whose_length_is_too_great_is_lost_below_each_library() {
    assert!(rabbitmq_loses(b"\x01\0\x01\0\0\0\x45\0\x3c\0\x48\0\xce").await);
    assert!(zookeeper_loses_by(|number| [&[0, 0, 1, 84][..], &number, &[0; 80]].concat()).await);
    let long_body = |stream, body: &[u8]| {
        let mut frames = grpc_reply(stream, b"\x88", body);
        frames[1][1] = 1;
        frames.concat()
    };
    assert!(etcd_loses_by(Model::Register, &[EMPTY_MESSAGE], long_body).await);
}

/// Any prefix of a trailer's fields is a whole trailer, so only the store's silence shows this damage.
#[tokio::test]
async fn an_etcd_trailer_whose_length_is_too_great_is_lost_when_its_client_gives_up() {
    let _alone = ONE_AT_A_TIME.lock().await;
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let choice = serde_json::from_str(r#"{"kind": "etcd"}"#).unwrap();
    let adapter = open(&choice, target(&server, Model::Register), None).unwrap();
    let (report, mut reports) = tokio::sync::mpsc::unbounded_channel();
    adapter.report_failures_to(Box::new(move |failure| drop(report.send(failure))));
    let read =
        async { adapter.connect(NodeId(0)).await.unwrap().perform(Request::Read { key: Key(0) }).await };
    let answer = async {
        let mut socket = BufReader::new(server.accept().await.unwrap().0);
        // The client's answer to the ping shows that it has read the reply too.
        serve_grpc(&mut socket, &[EMPTY_MESSAGE], |stream, body| {
            let mut frames = grpc_reply(stream, b"\x88", body);
            frames[2][1] = 1;
            [frame(PING, 0, 0, &[0; 8]), frames.concat()].concat()
        })
        .await;
        while next_frame(&mut socket).await.0 != PING {}
        socket
    };
    let _still_open = tokio::select! {
        outcome = read => panic!("{outcome:?}"),
        socket = answer => socket,
    };
    let failure = timeout(Duration::from_secs(60), reports.recv()).await.unwrap().unwrap();
    assert!(failure.lost_reply && failure.what.contains("stated length"), "{failure}");
}
