//! The serving end, which runs the adapters as a driver's process would: on one thread, with a task for each call.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::net::unix::pipe::Receiver;
use tokio_util::task::AbortOnDropHandle;

use super::protocol::{
    AdapterCall, Answer, Call, ClientCall, Error, FromServer, Id, Progress, ToServer, encode, messages,
};
use crate::{Adapter, AdapterFailure, Client, Key, Members, Target, received};

struct Server {
    adapters: Mutex<BTreeMap<Id, Opened>>,
    clients: Mutex<BTreeMap<Id, Connected>>,
    calls: Mutex<BTreeMap<Id, AbortOnDropHandle<()>>>,
    outbox: Mutex<Outbox>,
}

#[derive(Clone)]
struct Opened {
    adapter: Arc<dyn Adapter>,
    members: Members,
}

struct Connected {
    /// Locked by a call.
    client: Arc<tokio::sync::Mutex<Box<dyn Client>>>,
    /// As the asking end last heard.
    is_open: bool,
}

struct Outbox {
    unsent: Vec<u8>,
    output: Box<dyn Write + Send>,
}

/// Serves [`RemoteAdapters`](super::RemoteAdapters) until the pipe `input` is closed. It replaces the process's panic hook.
pub fn serve(input: OwnedFd, output: impl Write + Send + 'static) -> Result<()> {
    let server = Arc::new(Server {
        adapters: Mutex::default(),
        clients: Mutex::default(),
        calls: Mutex::default(),
        outbox: Mutex::new(Outbox { unsent: Vec::new(), output: Box::new(output) }),
    });
    let (print, panicking, idle) = (std::panic::take_hook(), server.clone(), server.clone());
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        panicking.send_now(&FromServer::Panicked(panic.to_string()));
    }));
    // A connection that closes wakes the runtime even if no task waits for it, so this learns of each at once.
    let before_sleeping = move || {
        idle.report_closings();
        idle.flush();
    };
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().on_thread_park(before_sleeping).build()?;
    runtime.block_on(async {
        let mut messages = pin!(messages(Receiver::from_owned_fd(input)?));
        while let Some(message) = messages.next().await {
            server.receive(message?)?;
        }
        Ok(())
    })
}

impl Server {
    fn send(&self, message: &FromServer) {
        encode(message, &mut self.outbox.lock().unsent);
    }

    /// For a report that may come from a client library's own thread, while the runtime sleeps.
    fn send_now(&self, message: &FromServer) {
        self.send(message);
        self.flush();
    }

    fn flush(&self) {
        let Outbox { unsent, output } = &mut *self.outbox.lock();
        // If the asking end has gone, the input ends too.
        drop(output.write_all(unsent));
        unsent.clear();
    }

    /// A closed socket stays readable, so asking its client again would cost a system call each time.
    fn report_closings(&self) {
        for (&id, connected) in self.clients.lock().iter_mut().filter(|(_, it)| it.is_open) {
            self.report_openness(id, connected);
        }
    }

    fn report_openness(&self, id: Id, Connected { client, is_open }: &mut Connected) {
        if client.try_lock().is_ok_and(|mut client| client.is_open() != *is_open) {
            *is_open = !*is_open;
            self.send(&FromServer::IsOpen(id, *is_open));
        }
    }

    fn opened(&self, id: Id) -> Result<Opened> {
        self.adapters.lock().get(&id).cloned().context("a message names no adapter")
    }

    fn receive(self: &Arc<Self>, message: ToServer) -> Result<()> {
        match message {
            ToServer::Open { adapter, settings } => {
                let (choice, target): (plan::Adapter, Target) = serde_json::from_str(&settings)?;
                let members = target.members.clone();
                self.adapters
                    .lock()
                    .insert(adapter, Opened { adapter: crate::open(&choice, target, None)?, members });
            }
            ToServer::SetMembers { adapter, members } => self.opened(adapter)?.members.set(members),
            ToServer::ReportFailures { adapter } => {
                let server = self.clone();
                let report = move |failure| server.send_now(&FromServer::Failed(failure));
                self.opened(adapter)?.adapter.report_failures_to(Box::new(report));
            }
            ToServer::Renew { adapter } => self.opened(adapter)?.adapter.renew(),
            ToServer::Call(id, call) => {
                let task = tokio::spawn(self.clone().answer(id, call));
                self.calls.lock().insert(id, AbortOnDropHandle::new(task));
            }
            ToServer::Drop(id) => {
                self.calls.lock().remove(&id);
                self.clients.lock().remove(&id);
                self.adapters.lock().remove(&id);
            }
        }
        Ok(())
    }

    async fn answer(self: Arc<Self>, id: Id, call: Call) {
        let client = match call {
            Call::OfClient(client, _) => client,
            _ => id,
        };
        let pass_on = |values| self.send(&FromServer::Progress(id, Progress::Received(values)));
        let outcome =
            AssertUnwindSafe(received::passing_on(self.carry_out(id, call), pass_on)).catch_unwind().await;
        let outcome =
            outcome.unwrap_or_else(|_| Err(AdapterFailure::lost_reply("the adapter panicked".into()).into()));
        // The caller may ask this as soon as it has the answer.
        self.clients.lock().get_mut(&client).into_iter().for_each(|it| self.report_openness(client, it));
        self.send(&FromServer::Progress(id, Progress::Ended(outcome.map_err(Error::from))));
        self.calls.lock().remove(&id);
    }

    async fn carry_out(&self, id: Id, call: Call) -> Result<Answer> {
        match call {
            Call::OfAdapter(adapter, call) => {
                self.call_adapter(id, &*self.opened(adapter)?.adapter, call).await
            }
            Call::OfClient(client, call) => {
                let client = self.clients.lock().get(&client).map(|connected| connected.client.clone());
                call_client(&mut **client.context("a call names no client")?.lock().await, call).await
            }
            Call::Dial(address) => match TcpStream::connect(address).await {
                Ok(_) => Ok(Answer::Dialed(None)),
                Err(error) => Ok(Answer::Dialed(Some(error.raw_os_error().ok_or(error)?))),
            },
        }
    }

    async fn call_adapter(&self, id: Id, adapter: &dyn Adapter, call: AdapterCall) -> Result<Answer> {
        match call {
            AdapterCall::Prepare => adapter.prepare().await?,
            AdapterCall::Connect(node) => {
                let client = Arc::new(adapter.connect(node).await?.into());
                self.clients.lock().insert(id, Connected { client, is_open: true });
            }
            AdapterCall::AwaitAbandoned => adapter.await_abandoned().await,
            AdapterCall::CloseConsumers => adapter.close_consumers().await,
            AdapterCall::CloseIdleConnections => adapter.close_idle_connections().await,
            AdapterCall::Shards => return adapter.shards().await.map(Answer::Shards),
            AdapterCall::MisnamedLeader => return Ok(Answer::Name(adapter.misnamed_leader().await)),
            AdapterCall::PerformAction { action, node } => {
                return adapter.perform_action(&action, node).await.map(Answer::Output);
            }
            AdapterCall::ProbeAction { action, node, output } => {
                return adapter.probe_action(&action, node, &output).await.map(Answer::Output);
            }
        }
        Ok(Answer::Done)
    }
}

async fn call_client(client: &mut dyn Client, call: ClientCall) -> Result<Answer> {
    Ok(match call {
        ClientCall::Perform(request) => {
            Answer::Response(client.perform(request.borrow()).await?, client.revisions())
        }
        ClientCall::PerformCall(group, call) => {
            Answer::Group(client.perform_call(Key(group), &call).await?, client.revisions())
        }
        ClientCall::Acknowledge => client.acknowledge().await.map(|()| Answer::Done)?,
    })
}
