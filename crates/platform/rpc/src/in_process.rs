//! Connections between the tasks of one process, with no socket, thread or TLS.
//!
//! A simulation runs its roles on a paused clock, which skips ahead while a task waits for the kernel. Over these pipes
//! the same clients, routers and links work unchanged, and deliver in an order that depends only on the tasks.

use std::collections::BTreeMap;
use std::io::ErrorKind::ConnectionRefused;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::link::Pipe;
use crate::quota::Quotas;
use crate::{Address, Connection, Error, Listener, Purpose};

/// The bytes that a connection holds each way before its sender waits.
const PIPE_BYTES: usize = 1 << 20;

/// Listeners by the name of their service. Every peer is taken to have the identity of the listener that it dials.
#[derive(Clone, Default)]
pub struct InProcessNetwork(Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<Connection>>>>);

impl InProcessNetwork {
    /// Replaces any earlier listener of the same service.
    pub fn listen(&self, address: Address) -> Listener {
        let (dialled, connections) = mpsc::unbounded_channel();
        self.0.lock().insert(address.service.clone(), dialled);
        Listener::fed_by(address, connections)
    }

    pub(crate) fn connect(&self, address: &Address, purpose: Purpose) -> Result<Pipe, Error> {
        let (ours, theirs) = tokio::io::duplex(PIPE_BYTES);
        let peer = address.owner.clone();
        let admission = Quotas::of_this_process().admit(&peer, &peer).map_err(Error::Refused)?;
        let connection = Connection { peer, purpose, stream: Pipe::Right(theirs), admission, standing: None };
        match self.0.lock().get(&address.service).is_some_and(|listener| listener.send(connection).is_ok()) {
            true => Ok(Pipe::Right(ours)),
            false => Err(Error::Unreachable { address: address.socket, cause: ConnectionRefused.into() }),
        }
    }
}
