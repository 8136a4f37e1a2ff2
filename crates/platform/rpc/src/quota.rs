//! What one identity may hold of a listener, so that no team can use up an agent that serves all of them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::{Error, Identity};

const MAX_HANDSHAKES: usize = 2048;
const MAX_CONNECTIONS: usize = 4096;
/// For one identity's messages that are arriving or being handled, and again for replies that it has not read.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// A message up to this size is covered by the limit on connections.
pub const SMALL_MESSAGE: usize = 16 << 10;
/// How long a larger message may wait for room, and then how long it may take to arrive or to be read.
pub const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Quotas {
    /// For all peers together, since they have no identity yet.
    pub handshakes: usize,
    connections: usize,
    /// By the identity's name. The authority issues few identities, so none is removed.
    shares: Mutex<HashMap<String, Share>>,
}

#[derive(Clone)]
struct Share {
    connections: Arc<Semaphore>,
    buffers: Buffers,
}

/// One identity's room for large messages.
#[derive(Clone)]
pub struct Buffers {
    incoming: Arc<Semaphore>,
    outgoing: Arc<Semaphore>,
}

/// One connection's part of its peer's quota, which is given back when this is dropped.
pub struct Admission {
    _connection: OwnedSemaphorePermit,
    /// `None` for a peer with the listener's own identity, such as another role of the same run.
    pub buffers: Option<Buffers>,
}

impl Quotas {
    /// Strangers and any one identity together leave the process a quarter of its descriptors.
    pub fn of_this_process() -> Quotas {
        let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        Quotas {
            handshakes: MAX_HANDSHAKES.min(descriptors / 4),
            connections: MAX_CONNECTIONS.min(descriptors / 2),
            shares: Mutex::default(),
        }
    }

    /// The error is for the peer.
    pub fn admit(&self, peer: &Identity, owner: &Identity) -> Result<Admission, String> {
        let pool = |size| Arc::new(Semaphore::new(size));
        let new = || Share {
            connections: pool(self.connections),
            buffers: Buffers { incoming: pool(MAX_BUFFERED_BYTES), outgoing: pool(MAX_BUFFERED_BYTES) },
        };
        let Share { connections, buffers } =
            self.shares.lock().entry(peer.domain()).or_insert_with(new).clone();
        match connections.try_acquire_owned() {
            Ok(_connection) => Ok(Admission { _connection, buffers: (peer != owner).then_some(buffers) }),
            Err(_) => Err(format!(
                "{peer} has {} connections to this process, which is the limit; close some",
                self.connections
            )),
        }
    }
}

impl Buffers {
    /// Waits for room, since the peer keeps the message meanwhile.
    pub async fn for_incoming(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let room = timeout(MESSAGE_TIMEOUT, self.incoming.clone().acquire_many_owned(bytes as u32)).await;
        room.ok().and_then(Result::ok).ok_or_else(|| over_limit("unfinished messages"))
    }

    /// Does not wait, since the reply is in our memory already.
    pub fn for_reply(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let bytes = bytes.min(MAX_BUFFERED_BYTES) as u32;
        self.outgoing.clone().try_acquire_many_owned(bytes).map_err(|_| over_limit("unread replies"))
    }
}

fn over_limit(what: &str) -> Error {
    let limit = MAX_BUFFERED_BYTES >> 20;
    Error::Refused(format!("your {what} have reached their limit of {limit} MiB; make fewer calls at once"))
}
