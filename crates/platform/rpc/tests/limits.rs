//! No peer, with a certificate or without, can shut another out of a listener or fill its memory.

use std::sync::Arc;
use std::time::Duration;

use rpc::{Address, Authority, Dialer, Error, Identity, Listener, MESSAGE_LIMIT, Router, Stream, requests};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

/// Carries some text, and is answered with this many bytes.
#[derive(Serialize, Deserialize)]
struct Swap(String, usize);

requests! { Swap => String, within Duration::from_secs(30); }

const CALLS: &str = "faultline/1/shared/Calls";
/// What the listener finds as its process's limit on descriptors.
const DESCRIPTORS: usize = 1024;

/// A service for every team, as an agent is.
struct Shared {
    authority: Authority,
    address: Address,
}

impl Shared {
    async fn start() -> Shared {
        // Tests that share a process must not see each other's low limit.
        static CHANGING_THE_LIMIT: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let _changing = CHANGING_THE_LIMIT.lock().await;
        let (authority, Rlimit { maximum, .. }) =
            (Authority::generate().unwrap(), getrlimit(Resource::Nofile));
        let credentials = authority.issue(&Identity::Agent).unwrap();
        setrlimit(Resource::Nofile, Rlimit { current: Some(DESCRIPTORS as u64), maximum }).unwrap();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), "shared", &credentials, |_| true).await;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let listener = listener.unwrap();
        let address = listener.address().clone();
        let router = Router::new(Arc::new(())).on(|_, Swap(_, bytes)| async move { Ok("x".repeat(bytes)) });
        tokio::spawn(async move { listener.serve(router).await });
        Shared { authority, address }
    }

    fn dialer(&self, team: &str) -> Dialer {
        Dialer::new(&self.authority.issue(&Identity::Team(team.parse().unwrap())).unwrap()).unwrap()
    }

    async fn connect(&self, dialer: &Dialer) -> Stream {
        dialer.stream(self.address.socket, &Identity::Agent, CALLS).await.unwrap()
    }

    async fn swap(&self, team: &str, sent: usize, wanted: usize) -> Result<usize, Error> {
        let client = self.dialer(team).client(self.address.clone());
        Ok(client.call(&Swap("x".repeat(sent), wanted)).await?.len())
    }
}

#[tokio::test]
async fn silent_strangers_displace_each_other_and_shut_nobody_out() {
    let (shared, mut silent) = (Shared::start().await, Vec::new());
    for _ in 0..800 {
        silent.push(TcpStream::connect(shared.address.socket).await.unwrap());
    }
    // This makes one attempt, which lasts no longer than one stranger may.
    shared.connect(&shared.dialer("red")).await;
    assert!(silent[0].read_u8().await.is_err());
}

#[tokio::test]
async fn a_team_with_too_many_connections_is_told_so_and_another_is_served() {
    let (shared, mut idle) = (Shared::start().await, Vec::new());
    let blue = shared.dialer("blue");
    for _ in 0..DESCRIPTORS / 2 {
        idle.push(blue.client(shared.address.clone()));
        idle.last().unwrap().call(&Swap(String::new(), 0)).await.unwrap();
    }
    let refusal = shared.swap("blue", 0, 0).await.unwrap_err().to_string();
    assert!(refusal.contains("has 512 connections"), "{refusal}");
    shared.swap("red", 0, 0).await.unwrap();
    drop(idle);
    timeout(Duration::from_secs(30), async { while shared.swap("blue", 0, 0).await.is_err() {} })
        .await
        .unwrap();
}

#[tokio::test]
async fn a_teams_unfinished_messages_are_left_unread_beyond_its_quota() {
    let (shared, mut unfinished) = (Shared::start().await, Vec::new());
    let blue = shared.dialer("blue");
    let begin = async |stream: &mut Stream| {
        stream.write_u32(MESSAGE_LIMIT as u32).await.unwrap();
        stream.write_all(&vec![0; MESSAGE_LIMIT - 1]).await.unwrap();
    };
    for _ in 0..8 {
        unfinished.push(shared.connect(&blue).await);
        begin(unfinished.last_mut().unwrap()).await;
    }
    let mut ninth = shared.connect(&blue).await;
    assert!(timeout(Duration::from_secs(2), begin(&mut ninth)).await.is_err());
    shared.swap("blue", 100, 100).await.unwrap();
    shared.swap("red", 8 << 20, 100).await.unwrap();
    drop((unfinished, ninth));
    shared.swap("blue", 8 << 20, 100).await.unwrap();
}

#[tokio::test]
async fn a_teams_unread_replies_are_limited() {
    let (shared, mut unread) = (Shared::start().await, Vec::new());
    let (blue, large) = (shared.dialer("blue"), 15 << 20);
    let call =
        postcard::to_stdvec(&("Swap", serde_json::to_string(&Swap(String::new(), large)).unwrap())).unwrap();
    for _ in 0..8 {
        let mut stream = shared.connect(&blue).await;
        stream.write_u32(call.len() as u32).await.unwrap();
        stream.write_all(&call).await.unwrap();
        assert!(stream.read_u32().await.unwrap() as usize > large);
        unread.push(stream);
    }
    let refusal = shared.swap("blue", 0, large).await.unwrap_err().to_string();
    assert!(refusal.contains("unread replies"), "{refusal}");
    assert_eq!(shared.swap("red", 0, large).await.unwrap(), large);
}

#[tokio::test]
async fn a_services_name_cannot_carry_a_line_of_text_to_another_port() {
    let outsider = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = outsider.local_addr().unwrap();
    let dialer = Dialer::new(&Authority::generate().unwrap().issue(&Identity::Agent).unwrap()).unwrap();
    let address = Address { socket, owner: Identity::Agent, service: "\r\nSET canary planted\r\n".into() };
    let client = dialer.client(address);
    let request = Swap(String::new(), 0);
    tokio::select! {
        refused = client.call(&request) => assert!(matches!(refused, Err(Error::Unreachable { .. }))),
        _ = outsider.accept() => panic!("the dialer connected"),
    }
}
