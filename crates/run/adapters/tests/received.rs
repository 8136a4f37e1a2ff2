//! A value that arrives before its call fails is still shown to the driver.

use std::future::pending;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use adapters::remote::RemoteAdapters;
use adapters::{Adapter, Key, Members, Received, Target, open, with_received_values};
use history::{GroupCall, Model, NodeId, Value, log, transaction};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// What the adapter has received when the `call` fails at what `serve` sends, both in this process and in another.
async fn received(
    adapter: &str,
    model: Model,
    call: GroupCall,
    serve: impl AsyncFn(&mut BufReader<TcpStream>),
) -> Vec<Received> {
    let choice = serde_json::from_value(serde_json::json!({ "kind": adapter })).unwrap();
    let remote =
        RemoteAdapters::new(|| Ok(Command::new(env!("CARGO_BIN_EXE_faultline-adapters")).try_into()?));
    let here = received_by(|target| open(&choice, target, None).unwrap(), model, call.clone(), &serve).await;
    assert_eq!(received_by(|target| remote.open(&choice, target).unwrap(), model, call, &serve).await, here);
    here
}

async fn received_by(
    open: impl Fn(Target) -> Arc<dyn Adapter>,
    model: Model,
    call: GroupCall,
    serve: impl AsyncFn(&mut BufReader<TcpStream>),
) -> Vec<Received> {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = Target {
        revisions: false,
        nodes: vec![server.local_addr().unwrap()],
        members: Members::new([NodeId(0)]),
        model,
        keys: 1,
        timeout: Duration::from_secs(30),
        action_timeout: Duration::from_secs(60),
        connections_per_node: 8,
        redelivery: Duration::from_secs(60),
    };
    let adapter = open(target);
    let operate = async { adapter.connect(NodeId(0)).await.unwrap().perform_call(Key(0), &call).await };
    let answer = async {
        let mut socket = BufReader::new(server.accept().await.unwrap().0);
        serve(&mut socket).await;
        socket.shutdown().await.unwrap();
        pending().await
    };
    let (outcome, values) =
        tokio::select! { done = with_received_values(operate) => done, never = answer => never };
    outcome.unwrap_err();
    values
}

#[tokio::test]
async fn a_row_before_postgres_closes_the_connection() {
    let message = |tag: u8, body: &[u8]| [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat();
    let words = |words: &[u32]| words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>();
    // One column of the type `bytea[]`, and a row whose array has one dimension and one element.
    let column = [&b"\0\x01list\0\0\0\0\0\0\0"[..], &words(&[1001]), &[0; 8]].concat();
    let row = [&[0, 1][..], &words(&[27, 1, 0, 17, 1, 1, 3]), b"bad"].concat();
    let serve = async |socket: &mut BufReader<TcpStream>| {
        let ready = message(b'Z', b"I");
        // The answers to the start-up, which has no tag, to BEGIN and to the SELECT.
        for (tag_length, reply) in [
            (0, [message(b'R', &[0; 4]), ready.clone()]),
            (1, [message(b'C', b"BEGIN\0"), ready]),
            (1, [message(b'T', &column), message(b'D', &row)]),
        ] {
            socket.read_exact(&mut vec![0; tag_length]).await.unwrap();
            let length = socket.read_u32().await.unwrap() as usize;
            socket.read_exact(&mut vec![0; length - 4]).await.unwrap();
            socket.write_all(&reply.concat()).await.unwrap();
        }
    };
    let steps = vec![transaction::Step::Read { key: Value::Int(0) }];
    let (model, call) = (transaction::Settings::default(), transaction::Call::Txn { steps });
    assert_eq!(
        received("postgres", model.into(), GroupCall::Transaction(call), serve).await,
        [Received { key: Some(0), value: "bad".into() }]
    );
}

#[tokio::test]
async fn a_message_before_nats_ends_its_batch_with_an_error() {
    let serve = async |socket: &mut BufReader<TcpStream>| {
        socket.write_all(b"INFO {\"max_payload\": 65536, \"headers\": true}\r\n").await.unwrap();
        let (mut line, mut subscription) = (String::new(), String::new());
        while socket.read_line(&mut line).await.unwrap() > 0 {
            match std::mem::take(&mut line).split_whitespace().collect::<Vec<_>>()[..] {
                ["PING"] => socket.write_all(b"PONG\r\n").await.unwrap(),
                ["SUB", inbox, number] => subscription = format!("{inbox} {number}"),
                ["PUB", ..] => {
                    for (headers, payload) in
                        [("\r\nNats-Sequence: 1\r\nNats-Num-Pending: 1", "bad"), (" 500", "")]
                    {
                        let headers = format!("NATS/1.0{headers}\r\n\r\n");
                        let (head, whole) = (headers.len(), headers.len() + payload.len());
                        let message = format!("HMSG {subscription} {head} {whole}\r\n{headers}{payload}\r\n");
                        socket.write_all(message.as_bytes()).await.unwrap();
                    }
                }
                _ => {}
            }
        }
    };
    let poll = log::Poll { partition: 0, from: 0, replica: None, is_final: false };
    let (model, call) = (log::Settings::default(), GroupCall::Log(log::Call::Poll(poll)));
    assert_eq!(
        received("nats-log", model.into(), call, serve).await,
        [Received { key: None, value: "bad".into() }]
    );
}
