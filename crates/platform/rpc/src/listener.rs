//! Accepts connections, and authenticates their peers.
//!
//! A listener always accepts. Strangers displace each other (`handshakes`), and each identity has its own quota
//! (`quota`), so no peer can shut another out.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, warn};

use crate::handshakes::Handshakes;
use crate::link::Pipe;
use crate::quota::Quotas;
use crate::revocation::{Issued, Revocations};
use crate::socket::{self, HANDSHAKE_LIMIT};
use crate::{Address, Connection, Credentials, Error, Identity, Purpose, Router};

pub struct Listener {
    address: Address,
    connections: Mutex<mpsc::UnboundedReceiver<Connection>>,
    revocations: Revocations,
    _accepting: Option<AbortOnDropHandle<()>>,
}

impl Listener {
    /// Listens for the peers that `admits` accepts. Port 0 takes any free port.
    pub async fn bind(
        socket: SocketAddr,
        service: &str,
        credentials: &Credentials,
        admits: impl Fn(&Identity) -> bool + Send + Sync + 'static,
    ) -> anyhow::Result<Self> {
        let tcp = listen(socket).await.with_context(|| format!("can't listen on {socket}"))?;
        let address =
            Address { socket: tcp.local_addr()?, owner: credentials.identity()?, service: service.into() };
        let mut config = credentials.server_config()?;
        config.alpn_protocols = [Purpose::Calls, Purpose::Link].map(|p| address.protocol(p).into()).into();
        // The quotas bound the queue.
        let (admitted, connections) = mpsc::unbounded_channel();
        // A role can't read its agent's list, but its own certificate proves that its team's earlier ones were revoked.
        let (revocations, own) = (Revocations::default(), credentials.issued()?);
        revocations.end_before(own.holder.user(), own.generation);
        let acceptor = Acceptor {
            tls: Arc::new(config).into(),
            address: address.clone(),
            admits: Box::new(admits),
            quotas: Quotas::of_this_process(),
            revocations: revocations.clone(),
            admitted,
        };
        let accepting = AbortOnDropHandle::new(tokio::spawn(Arc::new(acceptor).run(tcp)));
        Ok(Self { address, connections: Mutex::new(connections), revocations, _accepting: Some(accepting) })
    }

    /// A listener with no socket, for a service whose calls arrive through a [`Transport`](crate::Transport).
    pub fn unbound(address: Address) -> Self {
        Self::fed_by(address, mpsc::unbounded_channel().1)
    }

    pub(crate) fn fed_by(address: Address, connections: mpsc::UnboundedReceiver<Connection>) -> Self {
        Self {
            address,
            connections: Mutex::new(connections),
            revocations: Revocations::default(),
            _accepting: None,
        }
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    /// The peers that get no further call, and lose the links that it serves.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// Safe to cancel.
    pub async fn accept(&self) -> Connection {
        match self.connections.lock().await.recv().await {
            Some(connection) => connection,
            // The listener is unbound, or the runtime is shutting down.
            None => std::future::pending().await,
        }
    }

    /// Answers calls for ever. Dropping the future closes every connection.
    pub async fn serve<S: Send + Sync + 'static>(&self, router: Router<S>) -> ! {
        self.serve_with_links(router, |_| async { anyhow::bail!("this service takes only calls") }).await
    }

    /// As [`serve`](Self::serve), and runs `on_link` in a task of its own for each link.
    pub async fn serve_with_links<S, F>(&self, router: Router<S>, on_link: impl Fn(Connection) -> F) -> !
    where
        S: Send + Sync + 'static,
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let router = Arc::new(router);
        let mut serving = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(ended) = serving.join_next() => match ended {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) if is_broken_link(&error) => debug!("{error:#}"),
                    Ok(Err(error)) => warn!("a connection to {} ended: {error:#}", self.address.service),
                    Err(panic) => warn!("a handler of {} died: {panic}", self.address.service),
                },
                connection = self.accept() => {
                    match connection.purpose {
                        Purpose::Calls => serving.spawn(router.clone().answer_all(connection)),
                        Purpose::Link => serving.spawn(until_revoked(connection.standing.clone(), on_link(connection))),
                    };
                }
            }
        }
    }
}

async fn until_revoked(
    standing: Option<(Issued, Revocations)>,
    link: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let Some((issued, revocations)) = standing else { return link.await };
    tokio::select! {
        biased;
        () = revocations.wait_for(&issued) => anyhow::bail!("the certificate of {} has been revoked", issued.holder),
        ended = link => ended,
    }
}

fn is_broken_link(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Broken(_)))
}

async fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = socket::socket_for(address).await?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(1024)
}

struct Acceptor {
    tls: TlsAcceptor,
    address: Address,
    admits: Box<dyn Fn(&Identity) -> bool + Send + Sync>,
    quotas: Quotas,
    revocations: Revocations,
    admitted: mpsc::UnboundedSender<Connection>,
}

impl Acceptor {
    async fn run(self: Arc<Self>, tcp: TcpListener) {
        let mut handshakes = Handshakes::default();
        loop {
            tokio::select! {
                accepted = tcp.accept() => match accepted {
                    Ok((stream, from)) => {
                        let acceptor = self.clone();
                        handshakes.start(from.ip(), self.quotas.handshakes, async move {
                            if let Err(error) = acceptor.admit(stream).await {
                                debug!("{} turned {from} away: {error:#}", acceptor.address.service);
                            }
                        });
                        // Otherwise a flood could displace a handshake before its task has run.
                        tokio::task::yield_now().await;
                    }
                    Err(error) => {
                        warn!("{} can't accept a connection: {error}", self.address.service);
                        sleep(Duration::from_millis(100)).await;
                    }
                },
                Some(()) = handshakes.reap() => {}
            }
        }
    }

    async fn admit(&self, tcp: TcpStream) -> anyhow::Result<()> {
        socket::tune(&tcp)?;
        let stream = timeout(HANDSHAKE_LIMIT, self.tls.accept(tcp)).await??;
        let (_, session) = stream.get_ref();
        let certificate =
            session.peer_certificates().and_then(<[_]>::first).context("the peer has no certificate")?;
        let issued = Issued::of(certificate)?;
        let peer = issued.holder.clone();
        anyhow::ensure!((self.admits)(&peer), "{peer} may not connect to this service");
        let purpose = [Purpose::Calls, Purpose::Link]
            .into_iter()
            .find(|&purpose| session.alpn_protocol() == Some(self.address.protocol(purpose).as_bytes()))
            .context("the peer named no service")?;
        // A revoked peer takes nothing of the quota, which it shares with the holder of the new certificate.
        let admission = match self.revocations.has(&issued) {
            true => Err(crate::rpc::REVOKED.to_owned()),
            false => self.quotas.admit(&peer, &self.address.owner),
        };
        let admission = match admission {
            Ok(admission) => admission,
            Err(why) if purpose == Purpose::Link => anyhow::bail!(why),
            Err(why) => return timeout(HANDSHAKE_LIMIT, crate::rpc::refuse(stream.into(), why)).await?,
        };
        let connection = Connection {
            peer,
            purpose,
            stream: Pipe::Left(stream.into()),
            admission,
            standing: Some((issued, self.revocations.clone())),
        };
        self.admitted.send(connection).ok().context("the listener has closed")
    }
}
