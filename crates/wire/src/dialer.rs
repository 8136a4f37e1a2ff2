//! Opens connections, and makes sure of who answered.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::{Client, Credentials, Error, Identity, Link, Purpose, socket};

pub(crate) const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);

pub type Stream = tokio_rustls::TlsStream<TcpStream>;

/// Where a listener is, and who it must prove to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub socket: SocketAddr,
    pub owner: Identity,
    /// Ports are reused. Without this, a dead recorder's successor could answer in its name.
    pub service: String,
}

impl Address {
    /// The handshake agrees on this (by ALPN) or fails, which costs no round trip of our own.
    pub(crate) fn protocol(&self, purpose: Purpose) -> String {
        format!("faultline/1/{}/{purpose:?}", self.service)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {}", self.service, self.socket)
    }
}

#[derive(Clone)]
pub struct Dialer {
    config: Arc<ClientConfig>,
}

impl Dialer {
    pub fn new(credentials: &Credentials) -> anyhow::Result<Self> {
        Ok(Self { config: Arc::new(credentials.client_config()?) })
    }

    /// A client that connects when it is first called, and again after any failure.
    pub fn client(&self, address: Address) -> Client {
        Client::new(self.clone(), address)
    }

    pub async fn link<Out: Serialize, In: DeserializeOwned>(
        &self,
        address: &Address,
    ) -> Result<Link<Out, In>, Error> {
        self.dial(address, Purpose::Link).await.map(Link::new)
    }

    pub(crate) async fn dial(&self, address: &Address, purpose: Purpose) -> Result<Stream, Error> {
        self.stream(address.socket, &address.owner, &address.protocol(purpose)).await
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
        let name = ServerName::try_from(owner.domain()).map_err(io::Error::other)?;
        let tcp = socket::socket_for(address).await?.connect(address).await?;
        socket::tune(&tcp)?;
        let connector = TlsConnector::from(self.config.clone());
        Ok(connector.with_alpn(vec![protocol.into()]).connect(name, tcp).await?.into())
    }
}
