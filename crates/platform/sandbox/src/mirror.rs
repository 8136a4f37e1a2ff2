//! A network in which the nodes' addresses lead to this process.
//!
//! A client may learn the store's addresses from the store itself, and so pass by any relay that it is told to use. Here it
//! can't: the namespace has no link, every node's address is local, and the caller listens on them all.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::namespace::NetworkNamespace;
use crate::network::make_every_address_local;

pub struct Mirror(NetworkNamespace);

impl Mirror {
    pub fn new() -> Result<Mirror> {
        let namespace = NetworkNamespace::new()?;
        namespace.within(make_every_address_local)?;
        Ok(Mirror(namespace))
    }

    /// For an [`AdapterSpec`](crate::AdapterSpec).
    pub fn network(&self) -> Result<PathBuf> {
        self.0.path()
    }

    pub fn listen(&self, address: SocketAddr) -> Result<TcpListener> {
        self.0.within(|| TcpListener::bind(address).with_context(|| format!("cannot stand in for {address}")))
    }
}
