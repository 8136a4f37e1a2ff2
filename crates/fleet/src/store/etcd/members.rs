//! A connection to one member of etcd, and to another as soon as that one disappoints.
//!
//! A frozen member still accepts connections, so silence is the only sign. The first wait is short,
//! to fail over well within a lease. It lengthens while attempts keep failing, so that a cluster that
//! is merely slow is still of use.

use std::{net::SocketAddr, time::Duration};

use etcd::{Client, Code, Status};
use futures::{FutureExt, future::select_ok};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};
use wire::{Dialer, Identity};

use crate::Error;

const WAITS: [Duration; 5] = {
    let (short, long) = (Duration::from_millis(800), Duration::from_secs(4));
    [short, short, short, Duration::from_secs(2), long]
};
/// The lead that each member has over the next when we connect.
const STAGGER: Duration = Duration::from_millis(100);

pub struct Members {
    addresses: Vec<SocketAddr>,
    dialer: Dialer,
    state: std::sync::Mutex<State>,
    /// Held while connecting, so that callers share the result.
    connecting: Mutex<()>,
}

#[derive(Clone)]
struct State {
    client: Option<Client>,
    /// The member that we use, or will try first.
    member: usize,
    failures_in_a_row: usize,
    /// Counts failovers, so that the calls that one bad member fails cause only one.
    generation: u64,
}

impl Members {
    pub fn new(addresses: Vec<SocketAddr>, dialer: Dialer) -> Self {
        let member = rand::random_range(0..addresses.len().max(1));
        let state = State { client: None, member, failures_in_a_row: 0, generation: 0 };
        Self { addresses, dialer, state: state.into(), connecting: Mutex::default() }
    }

    pub fn reopen(&self) -> Self {
        Self::new(self.addresses.clone(), self.dialer.clone())
    }

    pub async fn attempt<T, F>(&self, call: impl FnOnce(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Status>>,
    {
        let State { generation, failures_in_a_row, .. } = self.state().clone();
        let wait = WAITS[failures_in_a_row.min(WAITS.len() - 1)];
        let attempt = async { call(self.client().await?).await.map_err(interpret) };
        let late = |_| Err(Error::Unavailable(format!("etcd did not answer within {wait:?}")));
        let outcome = timeout(wait, attempt).await.unwrap_or_else(late);

        let mut state = self.state();
        match outcome {
            Err(Error::Unavailable(_)) if state.generation == generation => {
                let (member, failures_in_a_row) = (state.member + 1, failures_in_a_row + 1);
                *state = State { client: None, member, failures_in_a_row, generation: generation + 1 };
            }
            Err(_) => {}
            Ok(_) => state.failures_in_a_row = 0,
        }
        outcome
    }

    async fn client(&self) -> Result<Client, Error> {
        let _connecting = self.connecting.lock().await;
        let State { client, member: first, .. } = self.state().clone();
        if let Some(client) = client {
            return Ok(client);
        }
        if self.addresses.is_empty() {
            return Err(Error::Refused("no member of etcd was named".into()));
        }
        let race = (0..self.addresses.len()).map(|place| self.connect(first, place).boxed());
        let ((member, client), _) = select_ok(race).await?;
        let mut state = self.state();
        (state.member, state.client) = (member, Some(client.clone()));
        Ok(client)
    }

    async fn connect(&self, first: usize, place: usize) -> Result<(usize, Client), Error> {
        sleep(STAGGER * place as u32).await;
        let member = (first + place) % self.addresses.len();
        let stream = self.dialer.stream(self.addresses[member], &Identity::Store, "h2").await;
        let stream = stream.map_err(|error| Error::Unavailable(error.to_string()))?;
        Ok((member, Client::over(stream).await.map_err(interpret)?))
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

/// Whatever is not certainly a refusal may have taken effect.
fn interpret(status: Status) -> Error {
    match status.code() {
        // Only leases are ever not found.
        Code::NotFound => Error::Fenced,
        Code::InvalidArgument | Code::PermissionDenied | Code::OutOfRange => {
            Error::Refused(status.message().into())
        }
        _ => Error::Unavailable(status.message().into()),
    }
}
