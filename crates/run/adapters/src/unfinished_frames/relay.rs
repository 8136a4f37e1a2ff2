//! A connection for a library that dials for itself. It dials a port on the loopback device, behind which the bytes are watched.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::copy;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

use super::{Protocol, Watched};

/// Only the library's first connection reaches the store, and it lasts until either side closes it. Later ones are closed at
/// once, so the library can't reconnect by itself.
pub(crate) struct Relay {
    pub address: SocketAddr,
    /// Holds the port, which might otherwise come to lead to another node.
    _listener: AbortOnDropHandle<()>,
}

impl Relay {
    pub async fn to(node: SocketAddr, protocol: Protocol) -> io::Result<Relay> {
        let mut store = Some(TcpStream::connect(node).await?);
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let listen = async move {
            while let Ok((library, _)) = listener.accept().await {
                if let Some(store) = store.take() {
                    tokio::spawn(carry(library, store, protocol));
                }
            }
        };
        Ok(Relay { address, _listener: AbortOnDropHandle::new(tokio::spawn(listen)) })
    }
}

async fn carry(mut library: TcpStream, store: TcpStream, protocol: Protocol) -> io::Result<()> {
    library.set_nodelay(true).and(store.set_nodelay(true))?;
    let ((mut requests, mut to_library), (reader, mut to_store)) = (library.split(), store.into_split());
    let mut replies = Watched::new(reader, protocol);
    tokio::select! {
        // A write to the store may fail while its last replies are still to be read.
        Ok(_) = copy(&mut requests, &mut to_store) => Ok(()),
        ended = copy(&mut replies, &mut to_library) => ended.map(drop),
    }
}
