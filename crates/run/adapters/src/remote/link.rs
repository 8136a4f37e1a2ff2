//! The asking end of the pipes to one `faultline-adapters`, which matches its messages to calls and clients.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tracing::warn;

use super::PROGRAM;
use super::protocol::{Answer, Call, Error, FromServer, Id, Progress, ToServer, encode, messages};
use super::proxy::RemoteAdapter;
use crate::program::Log;
use crate::{Adapter, AdapterFailure, Child, Failure, FailureReport, Target, received};

/// One server's adapters. The server stands in for a role's own process, so it is never restarted: once it has failed, every
/// call does. It is killed when this and all of its adapters and clients have been dropped.
#[derive(Clone)]
pub struct RemoteAdapters {
    outbox: UnboundedSender<ToServer>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    next_id: Id,
    slots: BTreeMap<Id, Slot>,
    /// Why the server is gone.
    failure: Option<AdapterFailure>,
    report_failure: Option<FailureReport>,
    report_panic: Option<Box<dyn Fn(String) + Send + Sync>>,
}

struct Slot {
    /// While a call is in progress.
    progress: Option<UnboundedSender<Progress>>,
    is_open: bool,
}

/// An adapter, a client or a call in the server, which is dropped there when this is.
pub(super) struct Handle {
    pub server: RemoteAdapters,
    pub id: Id,
    is_in_server: bool,
}

impl RemoteAdapters {
    /// `start` is called when the server is first needed.
    pub fn new(start: impl FnOnce() -> Result<Child> + Send + 'static) -> RemoteAdapters {
        let ((outbox, unsent), state) = (unbounded_channel(), Arc::<Mutex<State>>::default());
        tokio::spawn(supervise(start, unsent, state.clone()));
        RemoteAdapters { outbox, state }
    }

    /// As [`open`](crate::open), for a built-in adapter.
    pub fn open(&self, choice: &plan::Adapter, target: Target) -> Result<Arc<dyn Adapter>> {
        Ok(Arc::new(RemoteAdapter::open(self, choice, target)?))
    }

    /// Opens a bare connection from the server's machine, and closes it.
    pub async fn dial(&self, address: SocketAddr) -> io::Result<()> {
        match self.call(Call::Dial(address)).await {
            Ok(Answer::Dialed(errno)) => errno.map(io::Error::from_raw_os_error).map_or(Ok(()), Err),
            Ok(other) => Err(io::Error::other(self.misfit(other))),
            Err(error) => Err(io::Error::other(anyhow::Error::from(error))),
        }
    }

    /// Passes on the message of each panic in the server.
    pub fn report_panics_to(&self, report: Box<dyn Fn(String) + Send + Sync>) {
        self.state.lock().report_panic = Some(report);
    }

    pub(super) fn report_failures_to(&self, report: FailureReport) {
        self.state.lock().report_failure = Some(report);
    }

    /// Reports an answer that can't be the one to its call.
    pub(super) fn misfit(&self, answer: Answer) -> Failure {
        let what =
            format!("{PROGRAM} gave an answer that does not fit its call: {:.200}", format!("{answer:?}"));
        self.state.lock().report(AdapterFailure::lost_reply(what.clone()));
        Failure::Unreadable(what)
    }

    pub(super) fn send(&self, message: ToServer) {
        // If the server is gone, each call learns that from the state.
        drop(self.outbox.send(message));
    }

    pub(super) fn new_handle(&self) -> Handle {
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id += 1;
        state.slots.insert(id, Slot { progress: None, is_open: true });
        Handle { server: self.clone(), id, is_in_server: true }
    }

    pub(super) async fn call(&self, call: Call) -> Result<Answer, Error> {
        let mut handle = self.new_handle();
        let outcome = handle.call(call).await;
        handle.is_in_server = false;
        outcome
    }
}

impl Handle {
    /// Makes a call under this id. The values that it receives are noted in the caller's task.
    pub async fn call(&self, call: Call) -> Result<Answer, Error> {
        let (sender, mut progress) = unbounded_channel();
        {
            let state = &mut *self.server.state.lock();
            let slot = state.slots.get_mut(&self.id).expect("a handle has a slot");
            slot.progress = state.failure.is_none().then_some(sender);
        }
        self.server.send(ToServer::Call(self.id, call));
        while let Some(progress) = progress.recv().await {
            match progress {
                Progress::Received(values) => received::note(values),
                Progress::Ended(outcome) => return outcome,
            }
        }
        let failure = self.server.state.lock().failure.clone();
        Err(Error::Adapter(failure.expect("only a failure of the server abandons a call")))
    }

    pub fn is_open(&self) -> bool {
        let state = self.server.state.lock();
        state.failure.is_none() && state.slots[&self.id].is_open
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.server.state.lock().slots.remove(&self.id);
        if self.is_in_server {
            self.server.send(ToServer::Drop(self.id));
        }
    }
}

impl State {
    fn report(&self, failure: AdapterFailure) {
        if let Some(report) = &self.report_failure {
            report(failure);
        }
    }

    /// A message may cross the `Drop` of what it names, so an unknown id is no error.
    fn receive(&mut self, message: FromServer) {
        match message {
            FromServer::Progress(id, progress) => {
                let Some(slot) = self.slots.get_mut(&id) else { return };
                let has_ended = matches!(progress, Progress::Ended(_));
                drop(slot.progress.as_ref().map(|caller| caller.send(progress)));
                slot.progress.take_if(|_| has_ended);
            }
            FromServer::IsOpen(id, is_open) => {
                _ = self.slots.entry(id).and_modify(|slot| slot.is_open = is_open)
            }
            // These two are about an adapter's program, and would excuse the failure.
            FromServer::Failed(failure) => {
                self.report(AdapterFailure { unanswered: None, by_host: false, ..failure })
            }
            FromServer::Panicked(message) => {
                self.report_panic.iter().for_each(|report| report(message.clone()))
            }
        }
    }

    fn fail(&mut self, what: String) {
        warn!("{what}");
        let abandoned = self.slots.values_mut().filter_map(|slot| slot.progress.take()).count();
        let failure = AdapterFailure { lost_reply: abandoned > 0, ..AdapterFailure::own(what) };
        self.failure = Some(failure.clone());
        self.report(failure);
    }
}

async fn supervise(
    start: impl FnOnce() -> Result<Child>,
    mut unsent: UnboundedReceiver<ToServer>,
    state: Arc<Mutex<State>>,
) {
    let Some(first) = unsent.recv().await else { return };
    let Child { stdin, stdout, stderr, exit, .. } = match start() {
        Ok(child) => child,
        Err(error) => return state.lock().fail(format!("can't start {PROGRAM}: {error:#}")),
    };
    tokio::spawn(Log::default().pass_on(stderr));
    let error = tokio::select! {
        biased;
        () = feed(stdin, first, &mut unsent) => return,
        heard = listen(stdout, &state) => heard.err().unwrap_or(anyhow!("it closed its output")),
    };
    drop(exit);
    state.lock().fail(format!("{PROGRAM} failed: {error:#}"));
}

/// Returns once nobody is left to make calls.
async fn feed(mut stdin: impl AsyncWrite + Unpin, first: ToServer, unsent: &mut UnboundedReceiver<ToServer>) {
    let (mut batch, mut bytes) = (vec![first], Vec::new());
    loop {
        batch.drain(..).for_each(|message| encode(&message, &mut bytes));
        // A server that has stopped reading has ended, which its output shows.
        drop(stdin.write_all(&bytes).await);
        bytes.clear();
        if unsent.recv_many(&mut batch, usize::MAX).await == 0 {
            return;
        }
    }
}

async fn listen(stdout: impl AsyncRead, state: &Mutex<State>) -> Result<()> {
    let mut messages = pin!(messages(stdout));
    while let Some(message) = messages.next().await {
        state.lock().receive(message?);
    }
    Ok(())
}
