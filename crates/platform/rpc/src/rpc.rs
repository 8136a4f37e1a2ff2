//! Calls: a typed request, and its typed reply or an error, within a deadline.
//!
//! A connection carries one call at a time, and a client keeps a few. That costs a handshake for
//! each call that overlaps another, once. In return no call waits behind a slow one, and a reply
//! that comes late can't be taken for another's, since its connection has been closed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::quota::{MESSAGE_TIMEOUT, SMALL_MESSAGE};
use crate::{Address, Connection, Dialer, Error, Identity, Link, Purpose, Stream};

/// Exceeds the usual number of concurrent calls, such as one for each node of a machine.
const IDLE_CONNECTIONS: usize = 64;
pub(crate) const REVOKED: &str =
    "your certificate has been revoked; ask the fleet's operator for the new one";

/// Something that can be asked of a service.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique within its service.
    const NAME: &'static str;
    /// How long a caller waits, connecting included.
    const DEADLINE: Duration = Duration::from_secs(5);
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Implements [`Request`] for each of a service's requests: `Seal => Position, within LIMIT;`
#[macro_export]
macro_rules! requests {
    ($($request:ty => $reply:ty $(, within $deadline:expr)?;)*) => {$(
        impl $crate::Request for $request {
            const NAME: &'static str = stringify!($request);
            $(const DEADLINE: std::time::Duration = $deadline;)?
            type Reply = $reply;
        }
    )*};
}

#[derive(Serialize, Deserialize)]
struct Call {
    name: String,
    json: String,
}

/// The reply as JSON, or the handler's error as text.
type Answer = Result<String, String>;

#[derive(Clone)]
pub struct Client {
    dialer: Dialer,
    address: Arc<Address>,
    idle: Arc<Mutex<Vec<Link<Call, Answer>>>>,
}

impl Dialer {
    /// A client that connects when it is first called, and again after any failure.
    pub fn client(&self, address: Address) -> Client {
        Client { dialer: self.clone(), address: Arc::new(address), idle: Arc::default() }
    }
}

impl Client {
    /// Sends the request at most once.
    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, Error> {
        self.call_within(request, R::DEADLINE).await
    }

    pub async fn call_within<R: Request>(&self, request: &R, deadline: Duration) -> Result<R::Reply, Error> {
        let json = serde_json::to_string(request).map_err(Error::malformed)?;
        serde_json::from_str(&self.call_json(R::NAME, json, deadline).await?).map_err(Error::malformed)
    }

    /// Makes an untyped call, as a foreign client could.
    pub async fn call_json(&self, name: &str, json: String, deadline: Duration) -> Result<String, Error> {
        let exchange = async {
            match &self.dialer.transport {
                Some(transport) => transport.call(&self.address, name, json).await,
                None => self.exchange(&Call { name: name.into(), json }).await?.map_err(Error::Refused),
            }
        };
        timeout(deadline, exchange).await.map_err(|_| Error::Late(deadline))?
    }

    async fn exchange(&self, call: &Call) -> Result<Answer, Error> {
        let mut link = match self.open_link() {
            Some(link) => link,
            None => Link::new(self.dialer.dial(&self.address, Purpose::Calls).await?),
        };
        link.send(call).await?;
        let answer = link.recv().await?;
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_CONNECTIONS {
            idle.push(link);
        }
        Ok(answer)
    }

    /// An idle connection has nothing to read, unless the peer has closed it.
    fn open_link(&self) -> Option<Link<Call, Answer>> {
        let mut idle = self.idle.lock();
        std::iter::from_fn(|| idle.pop())
            .find_map(|mut link| link.recv().now_or_never().is_none().then_some(link))
    }
}

type Reply = BoxFuture<'static, anyhow::Result<String>>;
type Handler<S> = Box<dyn Fn(Arc<S>, Identity, &str) -> anyhow::Result<Reply> + Send + Sync>;

/// A service: some state, and a handler for each kind of request.
///
/// A handler runs to its end even if its caller has gone, so none is ever left half done.
pub struct Router<S> {
    state: Arc<S>,
    handlers: HashMap<&'static str, Handler<S>>,
    delay: Option<fn(&S, &Identity) -> Duration>,
}

impl<S: Send + Sync + 'static> Router<S> {
    pub fn new(state: Arc<S>) -> Self {
        Self { state, handlers: HashMap::new(), delay: None }
    }

    /// Holds each call back for as long as `delay` says.
    pub fn paced_by(self, delay: fn(&S, &Identity) -> Duration) -> Self {
        Self { delay: Some(delay), ..self }
    }

    /// `handler` is typically a method: `async fn seal(self: Arc<Self>, request: Seal)`.
    pub fn on<R, F>(self, handler: impl Fn(Arc<S>, R) -> F + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = anyhow::Result<R::Reply>> + Send + 'static,
    {
        self.on_from(move |state, _, request| handler(state, request))
    }

    /// As [`on`](Self::on), for a handler that must know who is asking.
    pub fn on_from<R, F>(mut self, handler: impl Fn(Arc<S>, Identity, R) -> F + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = anyhow::Result<R::Reply>> + Send + 'static,
    {
        let untyped: Handler<S> = Box::new(move |state, peer, json| {
            let request = serde_json::from_str(json).with_context(|| {
                format!("malformed {} request: are both ends the same build of Faultline?", R::NAME)
            })?;
            let reply = handler(state, peer, request);
            Ok(async { Ok(serde_json::to_string(&reply.await?)?) }.boxed())
        });
        assert!(self.handlers.insert(R::NAME, untyped).is_none(), "two requests are named {}", R::NAME);
        self
    }

    pub(crate) async fn answer_all(self: Arc<Self>, connection: Connection) -> anyhow::Result<()> {
        let (peer, standing) = (connection.peer.clone(), connection.standing.clone());
        let mut link = connection.into_link::<Answer, Call>();
        loop {
            let answer = match link.recv().await {
                Ok(_) if standing.as_ref().is_some_and(|(issued, revocations)| revocations.has(issued)) => {
                    return Ok(send_answer(&mut link, Err(REVOKED.to_owned())).await?);
                }
                Ok(call) => self.answer(peer.clone(), &call.name, &call.json).await,
                Err(Error::Refused(why)) => {
                    send_answer(&mut link, Err(why.clone())).await?;
                    anyhow::bail!("{peer} is over its quota: {why}")
                }
                Err(error) => return Err(error.into()),
            };
            send_answer(&mut link, answer.map_err(|error| format!("{error:#}"))).await?;
        }
    }

    /// Runs the handler of one call, and returns its reply as JSON.
    pub async fn answer(&self, peer: Identity, name: &str, json: &str) -> anyhow::Result<String> {
        if let Some(delay) =
            self.delay.map(|delay| delay(&self.state, &peer)).filter(|delay| !delay.is_zero())
        {
            sleep(delay).await;
        }
        let handler = self.handlers.get(name);
        let handler = handler.context("unknown request: are both ends the same build of Faultline?")?;
        handler(self.state.clone(), peer, json)?.await
    }
}

/// A large answer counts against the caller's quota until the caller has read it.
async fn send_answer(link: &mut Link<Answer, Call>, mut answer: Answer) -> Result<(), Error> {
    let length = answer.as_ref().map_or_else(String::len, String::len);
    let buffers = link.receiver.buffers().filter(|_| length > SMALL_MESSAGE);
    let room = buffers.map(|buffers| buffers.for_reply(length)).transpose().unwrap_or_else(|no_room| {
        answer = Err(no_room.to_string());
        None
    });
    if let Err(too_long) = link.sender.queue(&answer) {
        link.sender.shrink();
        link.sender.queue(&Err(too_long.to_string()))?;
    }
    drop(answer);
    if room.is_none() {
        return link.sender.flush().await;
    }
    timeout(MESSAGE_TIMEOUT, link.sender.flush()).await.map_err(|_| Error::Late(MESSAGE_TIMEOUT))??;
    link.sender.shrink();
    Ok(())
}

/// Answers a connection's first call with `why`, without keeping the call.
pub(crate) async fn refuse(mut stream: Stream, why: String) -> anyhow::Result<()> {
    let answer = postcard::to_stdvec(&Answer::Err(why))?;
    // A connection that is closed with unread data is reset, and the caller would lose the answer.
    let length = stream.read_u32().await?;
    tokio::io::copy(&mut (&mut stream).take(length.into()), &mut tokio::io::sink()).await?;
    stream.write_all(&[&(answer.len() as u32).to_be_bytes(), &answer[..]].concat()).await?;
    Ok(stream.shutdown().await?)
}
