//! Opens connections, and authenticates the peer.

use std::io;
use std::io::ErrorKind::TimedOut;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::link::Pipe;
use crate::socket::{self, HANDSHAKE_LIMIT};
use crate::{Address, Credentials, Error, Identity, InProcessNetwork, Link, Purpose, Stream};

/// How many handshakes are attempted. A network that sets up paths on demand may lose the first packets, and
/// a new attempt sends sooner than an old one that has backed off.
const HANDSHAKES: usize = 4;

#[derive(Clone)]
pub struct Dialer {
    config: Arc<ClientConfig>,
    pub(crate) transport: Option<Arc<dyn Transport>>,
    hosts: Option<Arc<dyn HostFilter>>,
    network: Option<InProcessNetwork>,
}

/// Decides which hosts and ports may be dialled, for a process that reads addresses from an untrusted source.
pub trait HostFilter: Send + Sync {
    /// The error says why not.
    fn check(&self, address: SocketAddr) -> BoxFuture<'_, Result<(), String>>;
}

/// Carries calls in place of TLS connections, so that a simulation can delay or drop them.
pub trait Transport: Send + Sync {
    /// Delivers the request at most once, and waits without limit. Requests and replies are JSON.
    fn call<'a>(
        &'a self,
        to: &'a Address,
        name: &'a str,
        json: String,
    ) -> BoxFuture<'a, Result<String, Error>>;
}

impl Dialer {
    pub fn new(credentials: &Credentials) -> anyhow::Result<Self> {
        Ok(Self {
            config: Arc::new(credentials.client_config()?),
            transport: None,
            hosts: None,
            network: None,
        })
    }

    /// Sends every [`Client`](crate::Client)'s calls through `transport`. Links still use TLS.
    pub fn with_transport(self, transport: Arc<dyn Transport>) -> Self {
        Self { transport: Some(transport), ..self }
    }

    /// Makes every call and link within this `network`, in place of TLS connections.
    pub fn within(self, network: InProcessNetwork) -> Self {
        Self { network: Some(network), ..self }
    }

    /// Sends nothing to a host that `hosts` refuses.
    pub fn only_to(self, hosts: Arc<dyn HostFilter>) -> Self {
        Self { hosts: Some(hosts), ..self }
    }

    pub async fn link<Out: Serialize, In: DeserializeOwned>(
        &self,
        address: &Address,
    ) -> Result<Link<Out, In>, Error> {
        self.dial(address, Purpose::Link).await.map(Link::new)
    }

    /// Retries only after a timeout. No request has been sent by then, and the call's deadline still applies.
    pub(crate) async fn dial(&self, address: &Address, purpose: Purpose) -> Result<Pipe, Error> {
        if let Some(network) = &self.network {
            return network.connect(address, purpose);
        }
        let mut tries = 1;
        loop {
            match self.stream(address.socket, &address.owner, &address.protocol(purpose)).await {
                Err(Error::Unreachable { cause, .. }) if cause.kind() == TimedOut && tries < HANDSHAKES => {
                    tries += 1
                }
                outcome => return outcome.map(Pipe::Left),
            }
        }
    }

    /// A bare connection, for a protocol that is not ours, such as etcd's `h2`.
    pub async fn stream(
        &self,
        address: SocketAddr,
        owner: &Identity,
        protocol: &str,
    ) -> Result<Stream, Error> {
        let connected = timeout(HANDSHAKE_LIMIT, self.handshake(address, owner, protocol)).await;
        connected
            .unwrap_or_else(|late| Err(late.into()))
            .map_err(|cause| Error::Unreachable { address, cause })
    }

    async fn handshake(&self, address: SocketAddr, owner: &Identity, protocol: &str) -> io::Result<Stream> {
        if protocol.len() > usize::from(u8::MAX) {
            return Err(io::Error::other("the service's name is too long"));
        }
        // The name is sent in plain text, to a port that has yet to prove that it is ours.
        if !protocol.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-/".contains(&byte)) {
            return Err(io::Error::other("a service's name may have only letters, digits, `-` and `/`"));
        }
        if let Some(hosts) = &self.hosts {
            hosts.check(address).await.map_err(io::Error::other)?;
        }
        let name = ServerName::try_from(owner.domain()).map_err(io::Error::other)?;
        let tcp = socket::socket_for(address).await?.connect(address).await?;
        socket::tune(&tcp)?;
        let connector = TlsConnector::from(self.config.clone());
        Ok(connector.with_alpn(vec![protocol.into()]).connect(name, tcp).await?.into())
    }
}
