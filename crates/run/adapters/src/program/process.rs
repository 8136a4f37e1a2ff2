//! One incarnation of an adapter's program, which is killed at its first protocol error.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::os::unix::process::ExitStatusExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::codec::{AnyDelimiterCodec, FramedRead};
use tracing::warn;

use super::child::{Child, Exit, Input, Output};
use super::late::{Delivery, Operation};
use super::log::Log;
use super::protocol::{Answer, Line, Question};
use crate::{AdapterFailure, Failure, FailureReport};

/// How long after its timeout a request may stay unanswered before the program counts as hung.
const GRACE: Duration = Duration::from_secs(10);
/// How long after its timeout an operation must be unanswered, when its program ends, for that to be reported.
const OVERDUE: Duration = Duration::from_secs(5);
/// How long a program that has closed its output is given to exit, and so to say why.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the program is checked for a hang.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// A longer gap between two checks shows that this process was frozen, and perhaps the program with it.
const MIN_FREEZE: Duration = Duration::from_secs(2);
const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LONGEST_LINE: usize = plan::ValueSize::LARGEST as usize + (64 << 10);
const SIGKILL: i32 = 9;
const UNSENT_REQUESTS: usize = 1024;

type Reply = oneshot::Sender<Result<Delivery, Failure>>;

/// What the incarnations of one program share.
#[derive(Default)]
pub struct Shared {
    pub report: OnceLock<FailureReport>,
    log: Log,
}

impl Shared {
    pub fn report(&self, failure: AdapterFailure) {
        if let Some(report) = self.report.get() {
            report(failure);
        }
    }
}

/// Within this time a request to the plan's adapter is answered, or fails because the adapter has hung. Zero for a
/// built-in adapter, whose silence is the store's.
pub fn hang_detection_time(plan: &plan::Plan) -> Duration {
    match plan.store.adapter {
        plan::Adapter::Program { .. } => plan.workload.timeout + GRACE + WATCH_INTERVAL + 2 * EXIT_TIMEOUT,
        _ => Duration::ZERO,
    }
}

/// The program is killed when the last clone is dropped.
#[derive(Clone)]
pub struct Process {
    calls: mpsc::Sender<Call>,
    next_id: Arc<AtomicU64>,
    pending: Arc<Mutex<Pending>>,
    timeout: Duration,
    is_busy: Arc<AtomicBool>,
    was_stopped: Arc<AtomicBool>,
    was_ended_by_host: Arc<AtomicBool>,
    greeting: Arc<tokio::sync::OnceCell<Result<Vec<String>, Failure>>>,
}

struct Call {
    id: u64,
    line: Vec<u8>,
    operation: Option<Operation>,
    timeout: Duration,
    reply: Reply,
}

impl Process {
    pub fn start(child: Child, timeout: Duration, shared: Arc<Shared>) -> Process {
        let (calls, unsent) = mpsc::channel(UNSENT_REQUESTS);
        let pending = Arc::<Mutex<Pending>>::default();
        let (is_busy, was_stopped) = (child.is_busy.clone(), child.was_stopped.clone());
        let was_ended_by_host = child.was_ended_by_host.clone();
        tokio::spawn(supervise(child, unsent, pending.clone(), timeout, shared));
        Process {
            calls,
            next_id: Arc::default(),
            pending,
            timeout,
            is_busy,
            was_stopped,
            was_ended_by_host,
            greeting: Arc::default(),
        }
    }

    /// Says `hello`, unless that has been answered already. Returns the models that the program lists.
    pub async fn greet(&self) -> &Result<Vec<String>, Failure> {
        let hello = Question::Hello { protocol: super::protocol::VERSION };
        self.greeting.get_or_init(|| async { Ok(self.ask(hello).await?.models) }).await
    }

    /// Returns once every operation is answered, or one has been reported as overdue.
    pub async fn await_operations(&self, shared: &Shared) {
        let is_waiting =
            || self.pending.lock().oldest_operation().is_some_and(|age| age < self.timeout + OVERDUE);
        let began = Instant::now();
        while is_waiting() && began.elapsed() < OVERDUE {
            sleep(ANSWER_POLL_INTERVAL).await;
        }
        self.pending.lock().report_overdue(self.timeout, shared);
    }

    pub fn is_alive(&self) -> bool {
        !self.calls.is_closed()
    }

    pub fn was_ended_by_host(&self) -> bool {
        self.was_ended_by_host.load(Ordering::Relaxed)
    }

    pub fn mark_as_spare(&self) {
        self.pending.lock().is_spare = true;
    }

    pub fn has_answered(&self) -> bool {
        self.pending.lock().last_answer.is_some()
    }

    pub fn take_stop(&self) -> bool {
        self.was_stopped.swap(false, Ordering::Relaxed)
    }

    pub fn is_busy(&self) -> bool {
        self.is_alive() && self.is_busy.load(Ordering::Relaxed)
    }

    pub fn owes_an_answer(&self) -> bool {
        self.is_alive() && self.pending.lock().oldest_operation().is_some()
    }

    pub fn is(&self, other: &Process) -> bool {
        self.calls.same_channel(&other.calls)
    }

    /// Names a session. It is unique for as long as the program lives.
    pub fn new_session(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// The answer, if it is `ok`.
    pub async fn ask(&self, question: Question<'_>) -> Result<Answer, Failure> {
        self.ask_within(question, self.timeout).await
    }

    /// As `ask`, for a request that has a `timeout` of its own.
    pub async fn ask_within(&self, question: Question<'_>, timeout: Duration) -> Result<Answer, Failure> {
        self.send(question, None, timeout).await
    }

    /// As `ask`, for one of the run's operations.
    pub async fn perform(
        &self,
        question: Question<'_>,
        operation: Operation,
        timeout: Duration,
    ) -> Result<Answer, Failure> {
        self.send(question, Some(operation), timeout).await
    }

    /// Asks the program to close its consumers. It may then exit.
    pub async fn close(&self) -> Result<Answer, Failure> {
        self.pending.lock().is_closing = true;
        self.ask(Question::Close).await
    }

    async fn send(
        &self,
        question: Question<'_>,
        operation: Option<Operation>,
        timeout: Duration,
    ) -> Result<Answer, Failure> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let line = Line { id, question, timeout_ms: timeout.as_millis() };
        let mut line = serde_json::to_vec(&line).map_err(Failure::certain)?;
        line.push(b'\n');
        let (reply, answer) = oneshot::channel();
        let gone = || Failure::unknown("the adapter's program has ended");
        self.calls.send(Call { id, line, operation, timeout, reply }).await.map_err(|_| gone())?;
        answer.await.map_err(|_| gone())??.accept().ok()
    }
}

/// The requests that have been sent and not answered, even if nobody waits for them any more.
#[derive(Default)]
struct Pending {
    requests: BTreeMap<u64, Sent>,
    last_answer: Option<Instant>,
    /// When an operation last succeeded within its timeout.
    last_timely_success: Option<Instant>,
    /// The longest of any operation so far. The final reads may have a longer one than the load.
    longest_timeout: Duration,
    is_closing: bool,
    is_spare: bool,
}

struct Sent {
    at: Instant,
    operation: Option<Operation>,
    timeout: Duration,
    reply: Reply,
}

impl Pending {
    fn insert(&mut self, id: u64, sent: Sent) {
        if sent.operation.is_some() {
            self.longest_timeout = self.longest_timeout.max(sent.timeout);
        }
        self.requests.insert(id, sent);
    }

    fn discount(&mut self, frozen_for: Duration) {
        for time in self.requests.values_mut().map(|sent| &mut sent.at).chain(&mut self.last_answer) {
            *time = Instant::now().min(*time + frozen_for);
        }
    }

    /// For how long the program has had a request that was due within `limit`, and has answered none.
    fn silence(&self, limit: Duration) -> Duration {
        let oldest = self.requests.values().find(|sent| sent.timeout <= limit.max(self.longest_timeout));
        oldest
            .map_or(Duration::ZERO, |sent| sent.at.elapsed())
            .min(self.last_answer.map_or(Duration::MAX, |at| at.elapsed()))
    }

    /// If nothing succeeds in time, a program that is slow can't be told from a store that is.
    fn note_success(&mut self, sent: Instant, limit: Duration, shared: &Shared) {
        if sent.elapsed() <= limit {
            self.last_timely_success = Some(Instant::now());
        } else if self.last_timely_success.is_none_or(|at| at < sent) {
            let what = format!("the adapter's program had successes only after the timeout of {limit:?}");
            shared.report(AdapterFailure::own(what));
        }
    }

    fn oldest_operation(&self) -> Option<Duration> {
        self.requests.values().find(|sent| sent.operation.is_some()).map(|sent| sent.at.elapsed())
    }

    /// A fault that explains one wait may not explain another, so this reports some for each node and second: two,
    /// since most faults explain no wait that is alone.
    fn report_overdue(&self, limit: Duration, shared: &Shared) {
        let mut seen = BTreeMap::new();
        let waits = self
            .requests
            .values()
            .filter_map(|sent| Some((sent.operation.as_ref()?.node, sent.at.elapsed())));
        for (node, lasted) in waits.filter(|(_, lasted)| *lasted >= limit + OVERDUE) {
            if *seen.entry((node, lasted.as_secs())).and_modify(|count| *count += 1).or_insert(1) <= 2 {
                let what = format!("the adapter's program left an operation unanswered for {lasted:.0?}");
                shared.report(AdapterFailure { lasted, unanswered: Some(node), ..AdapterFailure::own(what) });
            }
        }
    }

    /// Whether a reply may be what has ended the program. A reply can come after its caller has stopped waiting.
    fn may_have_lost_a_reply(&self) -> bool {
        let mut operations = self.requests.values().filter(|sent| sent.operation.is_some());
        operations.any(|sent| !self.is_closing || !sent.reply.is_closed())
    }
}

async fn supervise(
    child: Child,
    mut unsent: mpsc::Receiver<Call>,
    pending: Arc<Mutex<Pending>>,
    limit: Duration,
    shared: Arc<Shared>,
) {
    let Child { stdin, stdout, stderr, mut exit, was_ended_by_host, .. } = child;
    let last_logged = tokio::spawn(shared.log.clone().pass_on(stderr));
    let (error, lost_reply) = tokio::select! {
        biased;
        () = feed(stdin, &mut unsent, &pending) => return,
        heard = listen(stdout, &pending, &shared) => {
            let lost_reply = pending.lock().may_have_lost_a_reply();
            match heard {
                Ok(()) => match exit_of(&mut exit, lost_reply).await {
                    _ if was_ended_by_host.load(Ordering::Relaxed) => (EndedByHost.into(), false),
                    error => (error, lost_reply),
                },
                Err(error) => (error, lost_reply),
            }
        }
        Err(error) = watch(&pending, limit, &shared) => (error, false),
    };
    drop(exit);
    let by_host = error.is::<EndedByHost>();
    pending.lock().report_overdue(limit, &shared);
    let mut why = format!("the adapter's program {error:#}");
    if let Ok(Ok(Some(line))) = timeout(EXIT_TIMEOUT, last_logged).await {
        why = format!("{why}; it last logged: {line}");
    }
    warn!("{why}");
    let pending = std::mem::take(&mut *pending.lock());
    shared.report(AdapterFailure {
        what: why.clone(),
        lasted: pending.silence(limit),
        lost_reply,
        unanswered: None,
        by_host,
    });
    unsent.close();
    let sent = pending.requests.into_values().map(|sent| sent.reply);
    for reply in sent.chain(std::iter::from_fn(|| unsent.try_recv().ok()).map(|call| call.reply)) {
        // Its caller may have timed out already.
        drop(reply.send(Err(Failure::Unknown(why.clone()))));
    }
}

/// Returns once nobody is left to make requests.
async fn feed(stdin: Input, unsent: &mut mpsc::Receiver<Call>, pending: &Mutex<Pending>) {
    let mut stdin = BufWriter::new(stdin);
    while let Some(Call { id, line, operation, timeout, reply }) = unsent.recv().await {
        pending.lock().insert(id, Sent { at: Instant::now(), operation, timeout, reply });
        if stdin.write_all(&line).await.is_err() || (unsent.is_empty() && stdin.flush().await.is_err()) {
            // The program has died or will never answer. The tasks that watch it report which.
            return std::future::pending().await;
        }
    }
}

/// Returns when the program closes its output, and fails if it says anything but an answer.
async fn listen(stdout: Output, pending: &Mutex<Pending>, shared: &Arc<Shared>) -> anyhow::Result<()> {
    let by_line = AnyDelimiterCodec::new_with_max_length(b"\n".into(), Vec::new(), LONGEST_LINE);
    let mut lines = FramedRead::new(stdout, by_line);
    while let Some(line) = lines.next().await {
        let answer = Answer::parse(&line.context("printed a line that can't be read")?)?;
        let pending = &mut *pending.lock();
        let asked = pending.requests.remove(&answer.id);
        let Sent { reply, operation, at, timeout } =
            asked.context("answered a request twice, or one that was never made")?;
        pending.last_answer = Some(Instant::now());
        if operation.is_some() && answer.is_ok() {
            pending.note_success(at, timeout, shared);
        }
        // A late answer is reported here, under the lock, so `await_operations` can't return before that.
        drop(reply.send(Ok(Delivery::new(answer, operation, shared.clone()))));
    }
    Ok(())
}

/// Fails once the program has hung. A silence is reported much sooner, since the store's limit for a recovery may
/// end first. A request may take `limit` to connect, and as long again to be answered.
async fn watch(pending: &Mutex<Pending>, limit: Duration, shared: &Shared) -> anyhow::Result<Infallible> {
    let mut watched = Instant::now();
    loop {
        sleep(WATCH_INTERVAL).await;
        let mut pending = pending.lock();
        let gap = std::mem::replace(&mut watched, Instant::now()).elapsed();
        if gap > MIN_FREEZE {
            pending.discount(gap);
        }
        if let Some(sent) = pending.requests.values().find(|sent| sent.at.elapsed() >= sent.timeout + GRACE) {
            bail!("hung: it left a request unanswered for {:?}", sent.timeout + GRACE);
        }
        let (lasted, tolerated) =
            (pending.silence(limit), 2 * limit.max(pending.longest_timeout) + WATCH_INTERVAL);
        // A spare gets no operation until it has answered, so the time that it takes to start hides nothing.
        let is_starting = pending.is_spare && pending.last_answer.is_none();
        if lasted > tolerated && !is_starting {
            let what = format!("the adapter's program answered no request for over {tolerated:?}");
            shared.report(AdapterFailure { lasted, ..AdapterFailure::own(what) });
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("was killed or stopped by the host")]
struct EndedByHost;

/// Waits longer for the status if the run's verdict `depends_on_it`.
async fn exit_of(exit: &mut Exit, depends_on_it: bool) -> anyhow::Error {
    let status =
        timeout(EXIT_TIMEOUT * if depends_on_it { 5 } else { 1 }, exit).await.ok().and_then(Result::ok);
    // A sandbox reports its program's signal as a shell does.
    if status.is_none_or(|status| status.signal() == Some(SIGKILL) || status.code() == Some(128 + SIGKILL)) {
        // If the machine is going down, this process is next, and a run survives that.
        sleep(EXIT_TIMEOUT / 2).await;
    }
    status.map_or(anyhow!("closed its output"), |status| anyhow!("ended with {status}"))
}
