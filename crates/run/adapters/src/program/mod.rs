//! An adapter in any language: a program that takes requests on its standard input and answers on
//! its standard output, many at a time and in any order. `docs/reference/adapters.md` has the protocol.
//!
//! The program is not trusted. Only a well-formed answer to a request that is waiting for one can
//! make an operation `ok` or `failed`. If the program crashes, hangs or prints anything else, it is
//! killed, everything in flight is unknown with that as the reason, and the next client starts it
//! afresh. That is reported as an [`AdapterFailure`], since it must neither hide a damaged reply nor count against the
//! store.

mod child;
mod instances;
mod late;
mod log;
mod process;
mod protocol;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use history::log::Call::Consume;
use history::{GroupCall, GroupReply, Model, NodeId, Revisions};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::instances::Instances;
use self::late::{Asked, Operation};
use self::process::{Process, Shared};
use self::protocol::Question;
use crate::{
    Adapter, AdapterFailure, Client, Failure, FailureReport, Key, Request, Response, Shard, Target,
    Unsupported, async_trait,
};

pub use child::Child;
pub(crate) use log::Log;
pub use process::hang_detection_time;

/// How long a program has to answer `close`. Leaving a consumer group can take longer than an operation.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A program keeps a session's client after `failed`, even if its connection is closed for good. So a session ends at
/// a failure that comes this long after its last success. A client in use outlives its aborted transactions.
const MAX_TIME_WITHOUT_SUCCESS: Duration = Duration::from_secs(1);

pub struct Program {
    target: Target,
    start: Box<dyn Fn(bool) -> anyhow::Result<Child> + Send + Sync>,
    is_paused: AtomicBool,
    instances: Arc<Mutex<Instances>>,
    shared: Arc<Shared>,
}

impl Program {
    /// `start` is called each time that the program must be started.
    pub fn new<C: TryInto<Child, Error: Into<anyhow::Error>>>(
        target: Target,
        start: impl Fn() -> anyhow::Result<C> + Send + Sync + 'static,
    ) -> Program {
        Program::noting_pauses(target, move |_| start()?.try_into().map_err(Into::into))
    }

    /// As [`new`](Self::new), and `start` is told whether the load is paused. Each change of that gets a new process.
    pub fn noting_pauses(
        target: Target,
        start: impl Fn(bool) -> anyhow::Result<Child> + Send + Sync + 'static,
    ) -> Program {
        Program {
            target,
            start: Box::new(start),
            is_paused: AtomicBool::new(false),
            instances: Arc::default(),
            shared: Arc::default(),
        }
    }

    async fn process(&self) -> anyhow::Result<Process> {
        let process = self.instances.lock().current(|| self.start_process())?;
        Ok(self.greeted(process).await)
    }

    /// Only `prepare` judges the answer.
    async fn greeted(&self, process: Process) -> Process {
        if self.target.model.group().is_some() {
            process.greet().await;
        }
        process
    }

    fn start_process(&self) -> anyhow::Result<Process> {
        let child = (self.start)(self.is_paused.load(Ordering::Relaxed)).map_err(|error| {
            let failure = AdapterFailure::own(format!("can't start the adapter's program: {error:#}"));
            self.shared.report(failure.clone());
            failure
        })?;
        Ok(Process::start(child, self.target.timeout, self.shared.clone()))
    }

    /// Each shard's leader, as the program names it. A program need not know who leads, so any failure to say
    /// means that nobody is named.
    async fn leader_names(&self) -> anyhow::Result<Vec<Option<String>>> {
        let answer =
            self.process().await?.ask(Question::Leader { nodes: self.target.member_addresses() }).await;
        Ok(answer.map_or(vec![None], |answer| answer.leaders.unwrap_or(vec![answer.leader])))
    }

    fn node_named(&self, name: &str) -> Option<NodeId> {
        let address: SocketAddr = name.parse().ok()?;
        self.target.node_ids().find(|&node| self.target.address(node) == address)
    }

    /// A program that speaks only version 1 refuses `hello`, or ends at it.
    async fn require_model(&self, name: &str) -> anyhow::Result<()> {
        let process = self.process().await?;
        let why = match process.greet().await {
            Ok(models) if models.iter().any(|model| model == name) => return Ok(()),
            Ok(models) => format!("its answer to `hello` lists the models {models:?}"),
            Err(failure) if process.was_ended_by_host() => {
                return Err(AdapterFailure::own(failure.to_string()).into());
            }
            Err(failure) => {
                format!("it did not accept `hello`, of protocol version {} ({failure})", protocol::VERSION)
            }
        };
        Err(Unsupported(format!("the adapter's program lacks the {name} model: {why}")).into())
    }
}

#[async_trait]
impl Adapter for Program {
    async fn prepare(&self) -> anyhow::Result<()> {
        if let Some(model) = self.target.model.group() {
            self.require_model(model.name()).await?;
        }
        let process = self.process().await?;
        match process.ask(Question::prepare(&self.target)).await {
            Ok(_) => Ok(()),
            Err(failure) if process.is_alive() => Err(failure.into()),
            Err(failure) => Err(AdapterFailure::own(failure.to_string()).into()),
        }
    }

    fn report_failures_to(&self, report: FailureReport) {
        assert!(self.shared.report.set(report).is_ok(), "an adapter has one driver");
    }

    fn is_saturated(&self) -> bool {
        self.instances.lock().is_busy()
    }

    fn is_starting(&self) -> bool {
        self.instances.lock().is_starting()
    }

    fn take_stop(&self) -> bool {
        self.instances.lock().take_stop()
    }

    fn delivers_late_responses(&self) -> bool {
        true
    }

    async fn await_abandoned(&self) {
        let processes = self.instances.lock().all();
        join_all(processes.iter().map(|process| process.await_operations(&self.shared))).await;
    }

    async fn connect(&self, node: NodeId) -> anyhow::Result<Box<dyn Client>> {
        let process = self.instances.lock().for_a_client(|| self.start_process())?;
        Ok(Box::new(Channel {
            process: self.greeted(process).await,
            instances: self.instances.clone(),
            node_id: node,
            node: self.target.address(node),
            model: self.target.model,
            timeout: self.target.timeout,
            settings: None,
            receipt: None,
            late_response: None,
            session: None,
            last_success: Instant::now(),
            has_consumer: false,
            may_be_dead: false,
            may_owe_a_reply: false,
            revisions: Revisions::NONE,
        }))
    }

    /// The program is ended whatever it answers, which also closes the connections of one that ignores `close`.
    async fn close_consumers(&self) {
        self.await_abandoned().await;
        let processes = self.instances.lock().take_all();
        drop(timeout(CLOSE_TIMEOUT, join_all(processes.iter().map(Process::close))).await);
    }

    fn set_paused(&self, is_paused: bool) {
        let has_pool = self.target.model.group().is_none();
        if has_pool {
            self.is_paused.store(is_paused, Ordering::Relaxed);
            self.instances.lock().set_spare(None);
        }
        if has_pool || is_paused {
            self.renew();
        }
    }

    fn renew(&self) {
        let mut instances = self.instances.lock();
        if instances.spare().is_some_and(|spare| spare.is_alive() && !spare.has_answered()) {
            return;
        }
        // A failure to start has been reported.
        instances.set_spare(self.start_process().ok());
        let Some(spare) = instances.spare() else { return };
        spare.mark_as_spare();
        let (has_hello, nodes) = (self.target.model.group().is_some(), self.target.member_addresses());
        // Any answer shows that the spare has started.
        tokio::spawn(async move {
            match has_hello {
                true => _ = spare.greet().await,
                false => drop(spare.ask(Question::Leader { nodes }).await),
            }
        });
    }

    /// Only a program's end closes its pool. The spare takes over once it has answered a request, whatever the outcome, so a
    /// slow start costs no probe. A group model's connections are its sessions', which end with their clients.
    async fn close_idle_connections(&self) {
        let spare = self.instances.lock().spare().filter(|_| self.target.model.group().is_none());
        let (Some(spare), was_paused) = (spare, self.is_paused.load(Ordering::Relaxed)) else { return };
        drop(spare.ask(Question::Leader { nodes: self.target.member_addresses() }).await);
        if spare.is_alive() && self.is_paused.load(Ordering::Relaxed) == was_paused {
            self.instances.lock().make_current(&spare);
        }
    }

    async fn shards(&self) -> anyhow::Result<Vec<Shard>> {
        let shard = |name: Option<String>| self.target.whole(name.and_then(|name| self.node_named(&name)));
        Ok(self.leader_names().await?.into_iter().map(shard).collect())
    }

    async fn misnamed_leader(&self) -> Option<String> {
        self.leader_names().await.ok()?.into_iter().flatten().find(|name| self.node_named(name).is_none())
    }

    async fn perform_action(&self, name: &str, node: NodeId) -> anyhow::Result<String> {
        let (node, nodes) = (self.target.address(node), self.target.member_addresses());
        Ok(self
            .process()
            .await?
            .ask_within(Question::Action { name, node, nodes }, self.target.action_timeout)
            .await?
            .output
            .unwrap_or_default())
    }

    async fn probe_action(&self, name: &str, node: NodeId, output: &str) -> anyhow::Result<String> {
        let (node, nodes) = (self.target.address(node), self.target.member_addresses());
        let answer = self.process().await?.ask(Question::Probe { name, node, nodes, output }).await?;
        Ok(answer.output.unwrap_or_else(|| "the adapter's probe passed".into()))
    }
}

/// Answers are matched to requests by number, so all clients can share the one process.
struct Channel {
    process: Process,
    instances: Arc<Mutex<Instances>>,
    node_id: NodeId,
    node: SocketAddr,
    model: Model,
    timeout: Duration,
    settings: Option<serde_json::Value>,
    receipt: Option<(Key, String)>,
    revisions: Revisions,
    late_response: Option<crate::LateResponse>,
    /// From its first call of a group model. The program keeps one client for each session.
    session: Option<u64>,
    last_success: Instant,
    /// A consumer must outlive a refused commit. The workload drops one that fails to consume.
    has_consumer: bool,
    /// See [`MAX_TIME_WITHOUT_SUCCESS`].
    may_be_dead: bool,
    /// A call has failed so slowly that it may have timed out. The session's next call could get its reply.
    may_owe_a_reply: bool,
}

impl Drop for Channel {
    fn drop(&mut self) {
        if let (Some(session), Ok(runtime)) = (self.session, tokio::runtime::Handle::try_current()) {
            let process = self.process.clone();
            runtime.spawn(async move { process.ask(Question::Disconnect { session }).await });
        }
    }
}

#[async_trait]
impl Client for Channel {
    async fn perform(&mut self, request: Request<'_>) -> Result<Response, Failure> {
        let question = Question::about(request, self.node)?;
        let operation = Operation::new(self.node_id, Asked::request(request), &mut self.late_response);
        let answer = self.process.perform(question, operation, self.timeout).await;
        self.late_response = None;
        let mut answer = answer?;
        self.instances.lock().keep_only(&self.process);
        let response = answer.response(request)?;
        self.revisions = Revisions { key: answer.key_revision, store: answer.store_revision };
        self.receipt = answer.receipt.map(|receipt| (request.key(), receipt));
        Ok(response)
    }

    async fn perform_call(&mut self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        let session = *self.session.get_or_insert_with(|| self.process.new_session());
        let (f, args) =
            (format!("{}-{}", self.model, call.name()), call.args().unwrap_or_else(|| serde_json::json!({})));
        let settings = self
            .settings
            .get_or_insert_with(|| self.model.group().map(|model| model.for_adapters()).unwrap_or_default());
        let question = Question::Call { f, node: self.node, key, session, args, settings };
        let operation = Operation::new(self.node_id, Asked::Call(call.clone()), &mut self.late_response);
        let began = Instant::now();
        let answer = self.process.perform(question, operation, self.timeout).await;
        self.late_response = None;
        self.has_consumer |= matches!(call, GroupCall::Log(Consume { .. }));
        if answer.is_ok() {
            self.last_success = Instant::now();
        }
        self.may_owe_a_reply |= answer.is_err() && began.elapsed() >= self.timeout / 2;
        self.may_be_dead =
            answer.is_err() && !self.has_consumer && self.last_success.elapsed() >= MAX_TIME_WITHOUT_SUCCESS;
        let answer = answer?;
        if !call.is_buffered() {
            self.instances.lock().keep_only(&self.process);
        }
        answer.reply(call)
    }

    fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    fn late_response(&mut self) -> Option<crate::LateResponse> {
        self.late_response.take()
    }

    async fn acknowledge(&mut self) -> anyhow::Result<()> {
        let (key, receipt) = self.receipt.take().context("nothing was delivered")?;
        let question = Question::Ack { node: self.node, key, receipt: &receipt };
        self.process
            .perform(question, Operation::new(self.node_id, Asked::Ack, &mut None), self.timeout)
            .await?;
        Ok(())
    }

    fn revisions(&self) -> Revisions {
        self.revisions
    }

    fn is_open(&mut self) -> bool {
        !self.may_be_dead
            && !self.may_owe_a_reply
            && self.process.is_alive()
            && self.instances.lock().has(&self.process)
    }

    fn keep_open(&mut self) -> bool {
        std::mem::take(&mut self.may_be_dead) && !self.may_owe_a_reply
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::ExitStatus;

    use tokio::io::{empty, sink};

    use super::*;
    use crate::Members;

    #[tokio::test(start_paused = true)]
    async fn a_program_that_the_host_ends_at_hello_is_not_said_to_lack_its_model() {
        for by_host in [true, false] {
            let second = Duration::from_secs(1);
            let target = Target {
                nodes: vec![([127, 0, 0, 1], 7).into()],
                members: Members::new([NodeId(0)]),
                model: history::lock::Settings::default().into(),
                keys: 1,
                revisions: false,
                timeout: second,
                action_timeout: second,
                connections_per_node: 1,
                redelivery: second,
            };
            let program = Program::noting_pauses(target, move |_| {
                let killed = Child::new(sink(), [empty(), empty()], async { Ok(ExitStatus::from_raw(9)) });
                Ok(Child { was_ended_by_host: Arc::new(by_host.into()), ..killed })
            });
            assert_eq!(program.prepare().await.unwrap_err().is::<Unsupported>(), !by_host);
        }
    }
}
