//! Sends requests to one etcd member, and fails over to another on the first error or timeout.
//!
//! A frozen member still accepts connections, so only a timeout detects it. The first timeout is short, to
//! fail over well within a lease's TTL. It grows while attempts keep failing, so that a slow cluster remains
//! usable. A connection outlives an attempt that timed out: if 1,000 agents each repeated the TLS handshake
//! whenever etcd was slow, etcd would never recover.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use etcd::{Client, Code, Status, status};
use futures::future::{BoxFuture, Shared, select_ok};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use rpc::{Dialer, Identity};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;

const WAITS: [Duration; 5] = {
    let (short, long) = (Duration::from_millis(800), Duration::from_secs(4));
    [short, short, short, Duration::from_secs(2), long]
};
/// The delay between probes of successive members during a failover.
const STAGGER: Duration = Duration::from_millis(150);

/// A connection is made in its own task, so that it survives the cancellation of its callers.
type Connection = Shared<BoxFuture<'static, Result<Client, Error>>>;

pub struct Members {
    addresses: Vec<SocketAddr>,
    dialer: Dialer,
    connections: Mutex<Vec<Option<Connection>>>,
    /// Also counts those of every reopened handle.
    connections_made: Arc<AtomicU64>,
    /// The member that last answered this handle or a reopened one, and when it was asked. A failure clears it.
    last_answer: Arc<Mutex<Option<(usize, Instant)>>>,
    choice: Mutex<Choice>,
}

#[derive(Clone, Copy)]
struct Choice {
    /// The member that we use, or will try first.
    member: usize,
    failures_in_a_row: usize,
    has_answered: bool,
    /// Counts failovers, so that the calls that one bad member fails cause only one.
    generation: u64,
}

impl Members {
    pub fn new(addresses: Vec<SocketAddr>, dialer: Dialer) -> Self {
        let member = rand::random_range(0..addresses.len().max(1));
        let choice = Choice { member, failures_in_a_row: 0, has_answered: false, generation: 0 };
        let (connections, connections_made) = (vec![None; addresses.len()].into(), Arc::default());
        Self {
            connections,
            connections_made,
            last_answer: Arc::default(),
            addresses,
            dialer,
            choice: choice.into(),
        }
    }

    /// The new handle tries this one's member first.
    pub fn reopen(&self) -> Self {
        let (connections_made, last_answer) = (self.connections_made.clone(), self.last_answer.clone());
        let new =
            Self { connections_made, last_answer, ..Self::new(self.addresses.clone(), self.dialer.clone()) };
        new.choice.lock().member = self.choice.lock().member;
        new
    }

    /// A connection is counted before any call uses it.
    pub fn connections_made(&self) -> u64 {
        self.connections_made.load(Ordering::SeqCst)
    }

    /// Whether the `member` has shown that it has every write from before `since`.
    pub fn has_answered(&self, member: usize, since: Instant) -> bool {
        self.last_answer.lock().is_some_and(|(answered, asked)| answered == member && asked >= since)
    }

    /// The `call` must be linearizable.
    pub async fn attempt<T, F>(&self, call: impl FnOnce(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let asked = Instant::now();
        let (member, reply) = self.attempt_at_any(call).await?;
        *self.last_answer.lock() = Some((member, asked));
        Ok(reply)
    }

    /// For a `call` that a stale member may answer. Also returns which member did.
    pub async fn attempt_at_any<T, F>(&self, call: impl FnOnce(Client) -> F) -> Result<(usize, T), Error>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let before = *self.choice.lock();
        let wait = WAITS[before.failures_in_a_row.min(WAITS.len() - 1)];
        let attempt = async {
            let (member, client) = self.client(before).await?;
            Ok((member, call(client).await.map_err(interpret)?))
        };
        let late = |_| Err(Error::Unavailable(format!("etcd did not answer within {wait:?}")));
        let outcome = timeout(wait, attempt).await.unwrap_or_else(late);

        let mut choice = self.choice.lock();
        match outcome {
            Err(Error::Unavailable(_)) if choice.generation == before.generation => {
                *self.last_answer.lock() = None;
                *choice = Choice {
                    member: (choice.member + 1) % self.addresses.len(),
                    failures_in_a_row: choice.failures_in_a_row + 1,
                    has_answered: false,
                    generation: choice.generation + 1,
                };
            }
            Err(_) => {}
            Ok(_) => choice.failures_in_a_row = 0,
        }
        outcome
    }

    async fn client(&self, before: Choice) -> Result<(usize, Client), Error> {
        if self.addresses.is_empty() {
            return Err(Error::Refused("no member of etcd was named".into()));
        }
        if before.has_answered {
            return Ok((before.member, self.connection(before.member).await?));
        }
        let race = (0..self.addresses.len()).map(|place| {
            let member = (before.member + place) % self.addresses.len();
            sleep(STAGGER * place as u32).then(move |()| self.probe_member(member)).boxed()
        });
        let ((member, client), _) = select_ok(race).await?;
        let mut choice = self.choice.lock();
        if choice.generation == before.generation {
            (choice.member, choice.has_answered) = (member, true);
        }
        Ok((member, client))
    }

    /// Succeeds if the member answers and knows of a leader. The connection is discarded only if it is
    /// broken.
    async fn probe_member(&self, member: usize) -> Result<(usize, Client), Error> {
        let connection = self.connection(member);
        let ask =
            async |client: Client| Ok((client.call(status::Status {}).await.map_err(interpret)?, client));
        match connection.clone().and_then(ask).await {
            Ok((status, _)) if status.leader == 0 => Err(Error::Unavailable("etcd has no leader".into())),
            Ok((_, client)) => Ok((member, client)),
            Err(broken) => {
                self.connections.lock()[member].take_if(|current| current.ptr_eq(&connection));
                Err(broken)
            }
        }
    }

    fn connection(&self, member: usize) -> Connection {
        let start = || {
            let made = self.connections_made.clone();
            let count = move |_: &Client| _ = made.fetch_add(1, Ordering::SeqCst);
            let connecting =
                tokio::spawn(connect(self.dialer.clone(), self.addresses[member]).inspect_ok(count));
            connecting.unwrap_or_else(|stopped| Err(Error::Unavailable(stopped.to_string()))).boxed().shared()
        };
        self.connections.lock()[member].get_or_insert_with(start).clone()
    }
}

async fn connect(dialer: Dialer, address: SocketAddr) -> Result<Client, Error> {
    let stream = dialer.stream(address, &Identity::Store, "h2").await;
    Client::over(stream.map_err(|error| Error::Unavailable(error.to_string()))?).await.map_err(interpret)
}

/// Classifies a gRPC error. Any request that was not definitely refused may have taken effect.
fn interpret(status: Status) -> Error {
    match status.code() {
        // etcd returns `NotFound` only for a lease.
        Code::NotFound => Error::Fenced,
        Code::InvalidArgument | Code::PermissionDenied | Code::OutOfRange => {
            Error::Refused(status.message().into())
        }
        _ => Error::Unavailable(status.message().into()),
    }
}
