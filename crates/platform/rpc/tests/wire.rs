//! Calls and links between real sockets, and what strangers get.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::{Bytes, BytesMut};
use proptest::prelude::*;
use rpc::{
    Address, Authority, Credentials, Dialer, Error, Identity, Listener, MESSAGE_LIMIT, Router, decode,
    requests,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;

#[derive(Serialize, Deserialize)]
struct Count;

#[derive(Serialize, Deserialize)]
struct Hang;

#[derive(Serialize, Deserialize)]
struct Fail;

requests! {
    Count => (u64, Identity), within Duration::from_secs(60);
    Hang => ();
    Fail => ();
}

const COUNTER_LINK: &str = "faultline/1/counter/Link";

fn team(name: &str) -> Identity {
    Identity::Team(name.parse().unwrap())
}

/// Applies a timeout, so that a test fails instead of hanging.
async fn bounded<T>(wait: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), wait).await.expect("it never came about")
}

/// Counts calls and echoes links, for team red alone.
struct Counter {
    authority: Authority,
    address: Address,
    calls: Arc<AtomicU64>,
    revocations: rpc::Revocations,
    serving: JoinHandle<()>,
}

impl Counter {
    async fn start() -> Self {
        Self::at("127.0.0.1:0".parse().unwrap(), Authority::generate().unwrap()).await
    }

    async fn at(socket: SocketAddr, authority: Authority) -> Self {
        let credentials = authority.issue(&Identity::Agent).unwrap();
        let listener =
            Listener::bind(socket, "counter", &credentials, |peer| *peer == team("red")).await.unwrap();
        let (address, calls) = (listener.address().clone(), Arc::new(AtomicU64::new(0)));
        let router = Router::new(calls.clone())
            .on_from(|calls, peer, Count| async move { Ok((calls.fetch_add(1, Ordering::SeqCst) + 1, peer)) })
            .on(|_, Hang| std::future::pending())
            .on(|_, Fail| async { anyhow::bail!("out of order") });
        let echo = async |connection: rpc::Connection| {
            let mut link = connection.into_link::<Bytes, Bytes>();
            loop {
                let message = link.recv().await?;
                link.send(&message).await?;
            }
        };
        let revocations = listener.revocations().clone();
        let serving = tokio::spawn(async move { listener.serve_with_links(router, echo).await });
        Self { authority, address, calls, revocations, serving }
    }

    fn dialer(&self) -> Dialer {
        Dialer::new(&self.authority.issue(&team("red")).unwrap()).unwrap()
    }

    async fn gives_nothing_to(&self, credentials: &Credentials) -> Error {
        let refusal = Dialer::new(credentials).unwrap().client(self.address.clone()).call(&Count).await;
        assert_eq!(self.calls.load(Ordering::SeqCst), 0);
        refusal.unwrap_err()
    }
}

#[tokio::test]
async fn a_handler_knows_who_called_and_its_error_comes_back() {
    let counter = Counter::start().await;
    let client = counter.dialer().client(counter.address.clone());
    assert_eq!(client.call(&Count).await.unwrap(), (1, team("red")));
    assert!(matches!(client.call(&Fail).await, Err(Error::Refused(why)) if why == "out of order"));
}

#[tokio::test]
async fn a_late_call_spoils_no_other() {
    let counter = Counter::start().await;
    let client = counter.dialer().client(counter.address.clone());
    let late = bounded(client.call_within(&Hang, Duration::from_millis(200))).await;
    assert!(matches!(late, Err(Error::Late(_))));
    assert_eq!(client.call(&Count).await.unwrap().0, 1);
}

#[tokio::test]
async fn a_client_dials_again_after_its_server_restarts() {
    let counter = Counter::start().await;
    let client = counter.dialer().client(counter.address.clone());
    client.call(&Count).await.unwrap();
    counter.serving.abort();
    bounded(async { while !matches!(client.call(&Count).await, Err(Error::Unreachable { .. })) {} }).await;
    let _restarted = Counter::at(counter.address.socket, counter.authority).await;
    assert_eq!(client.call(&Count).await.unwrap().0, 1);
}

#[tokio::test]
async fn another_team_gets_nothing() {
    let counter = Counter::start().await;
    counter.gives_nothing_to(&counter.authority.issue(&team("blue")).unwrap()).await;
}

#[tokio::test]
async fn an_expired_certificate_gets_nothing_and_its_holder_is_told_why() {
    let counter = Counter::start().await;
    let expired = counter
        .authority
        .issue_until(&team("red"), SystemTime::now() - Duration::from_secs(60), &[])
        .unwrap();
    counter.gives_nothing_to(&expired).await;

    let folder = tempfile::tempdir().unwrap();
    expired.save(folder.path()).unwrap();
    assert!(format!("{:#}", Credentials::load(folder.path()).unwrap_err()).contains("expired"));
}

#[tokio::test]
async fn another_authoritys_certificate_gets_nothing() {
    let counter = Counter::start().await;
    let forged = Authority::generate().unwrap().issue(&team("red")).unwrap();
    assert!(counter.gives_nothing_to(&forged).await.is_certificate_error());
    let authority = counter.authority.issue(&team("red")).unwrap().authority;
    counter.gives_nothing_to(&Credentials { authority, ..forged }).await;
}

#[tokio::test]
async fn no_certificate_gets_nothing() {
    let counter = Counter::start().await;
    let authority = counter.authority.issue(&team("red")).unwrap().authority;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    rpc::install_default_crypto();
    let provider = rustls::crypto::CryptoProvider::get_default().unwrap().clone();
    let config =
        rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let tcp = TcpStream::connect(counter.address.socket).await.unwrap();
    let name = Identity::Agent.domain().try_into().unwrap();
    let mut stream =
        bounded(connector.with_alpn(vec![COUNTER_LINK.into()]).connect(name, tcp)).await.unwrap();
    assert!(bounded(stream.read_u8()).await.unwrap_err().to_string().contains("CertificateRequired"));
}

#[tokio::test]
async fn a_dialer_speaks_only_to_the_owner_and_service_that_it_meant() {
    let counter = Counter::start().await;
    let other_owner = Address { owner: team("red"), ..counter.address.clone() };
    let other_service = Address { service: "recorder-2".into(), ..counter.address.clone() };
    for address in [other_owner, other_service] {
        assert!(matches!(
            counter.dialer().client(address).call(&Count).await,
            Err(Error::Unreachable { .. })
        ));
    }
}

#[tokio::test]
async fn a_link_carries_messages_up_to_the_limit_and_refuses_to_send_more() {
    let counter = Counter::start().await;
    let mut link = counter.dialer().link::<Bytes, Bytes>(&counter.address).await.unwrap();
    assert!(matches!(bounded(link.send(&vec![0; MESSAGE_LIMIT].into())).await, Err(Error::Malformed(_))));
    for length in [0, 1, 70_000, MESSAGE_LIMIT - 4] {
        let message: Bytes = (0..length).map(|index| index as u8).collect();
        bounded(link.send(&message)).await.unwrap();
        assert!(bounded(link.recv()).await.unwrap() == message);
    }
}

#[tokio::test]
async fn announcing_an_oversized_message_ends_the_connection() {
    let counter = Counter::start().await;
    let mut stream =
        counter.dialer().stream(counter.address.socket, &Identity::Agent, COUNTER_LINK).await.unwrap();
    stream.write_u32(u32::MAX).await.unwrap();
    stream.flush().await.unwrap();
    assert!(bounded(stream.read_u8()).await.is_err());
}

proptest! {
    #[test]
    fn no_bytes_make_the_decoder_panic(body in prop::collection::vec(any::<u8>(), 0..64), excess in 0..2u32) {
        let mut buffer = BytesMut::from_iter((body.len() as u32 + excess).to_be_bytes().into_iter().chain(body));
        let decoded = decode::<(String, Vec<u64>, Option<Bytes>)>(&mut buffer);
        prop_assert_eq!(matches!(decoded, Ok(None)), excess > 0);
    }
}

#[tokio::test]
async fn a_call_outlasts_a_path_that_swallows_its_first_handshake() {
    let counter = Counter::start().await;
    let path = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client =
        counter.dialer().client(Address { socket: path.local_addr().unwrap(), ..counter.address.clone() });
    let beyond = counter.address.socket;
    tokio::spawn(async move {
        let _swallowed = path.accept().await.unwrap();
        let (mut near, mut far) = (path.accept().await.unwrap().0, TcpStream::connect(beyond).await.unwrap());
        tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
    });
    assert_eq!(client.call(&Count).await.unwrap().0, 1);
}

#[tokio::test]
async fn a_revocation_ends_every_earlier_key_of_its_holder_and_their_open_links() {
    let Counter { authority, address, revocations, .. } = &Counter::start().await;
    let [named, forgotten] = [(); 2].map(|()| authority.issue(&team("red")).unwrap());
    let old = Dialer::new(&forgotten).unwrap();
    let mut link = old.link::<Bytes, Bytes>(address).await.unwrap();
    link.send(&Bytes::new()).await.unwrap();
    link.recv().await.unwrap();

    authority.revoke(&named.certificate).unwrap();
    revocations.add(&authority.revocations().to_string()).unwrap();
    assert!(bounded(link.recv()).await.is_err());
    assert!(old.client(address.clone()).call(&Count).await.unwrap_err().to_string().contains("revoked"));
    let new = Dialer::new(&authority.issue(&team("red")).unwrap()).unwrap();
    new.client(address.clone()).call(&Count).await.unwrap();
}

#[tokio::test]
async fn a_role_refuses_the_revoked_keys_of_its_own_team_without_a_list() {
    let authority = Authority::generate().unwrap();
    let stolen = authority.issue(&team("red")).unwrap();
    authority.revoke(&stolen.certificate).unwrap();
    let [own, teammate] = [(); 2].map(|()| authority.issue(&team("red")).unwrap());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), "role", &own, |_| true).await.unwrap();
    let address = listener.address().clone();
    tokio::spawn(
        async move { listener.serve(Router::new(Arc::new(())).on(|_, Hang| async { Ok(()) })).await },
    );
    let call = async |caller| Dialer::new(caller).unwrap().client(address.clone()).call(&Hang).await;
    assert!(call(&stolen).await.unwrap_err().to_string().contains("revoked"));
    call(&teammate).await.unwrap();
}
