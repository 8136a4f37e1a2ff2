//! One operation, from its durable start to its recorded outcome.
//!
//! The record's guarantees depend on the order of the steps in [`Assignment::carry_out`]: the clock is read
//! immediately before and after the request, and an at-least-once delivery is acknowledged only once it is on disk. A FIFO
//! queue's is acknowledged first, since only that takes the message for good.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use adapters::{Adapter, AdapterFailure, Client, Failure, Key, LateReply, Received, Request, Response};
use clock::{Clock, Local};
use clock_sync::Follower;
use history::{Found, GroupReply, Interval, NodeId, OpId, Reply, Time, Value};
use parking_lot::Mutex;
use record::{Answer, Finish, UnrecordedValue};
use recorder::{OverdueHandle, Writer};
use results::Payloads;
use results::event_log::{Arrival, EventLog, ReplyEvent, RunEvent};
use rustc_hash::FxHashSet;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Host;
use crate::availability::activity::Activity;
use crate::availability::delays::Delays;
use crate::availability::outstanding::Outstanding;
use crate::availability::pause::{Deadline, Pause};
use crate::availability::successes::RecentSuccesses;
use crate::availability::waits::Waits;
use crate::engine::in_flight::before;
use crate::engine::job::{Intent, Job};
use crate::engine::late_replies::LateReplies;
use crate::engine::overdue_calls::{DetachableClient, OverdueCalls};
use crate::engine::reply_log::ReplyLog;
use crate::engine::starts::Started;
use crate::engine::wait_time::WaitTime;
use crate::health::exhaustion;
use crate::health::saturation::Saturation;
use crate::queues::consumed::ConsumedMessages;
use crate::queues::shared_queues::SharedQueues;
use crate::queues::unacknowledged::Unacknowledged;
use crate::reads::saved_keys::OldKeys;
use crate::reads::settling::Settling;

/// A probe is delayed for at most the timeout divided by this, which is too short to make a lane suspect.
const LONGEST_HOLD: u32 = 40;

/// No more of a payload is kept, so that it fits in a frame.
pub const MAX_KEPT_BYTES: usize = 1 << 20;
/// A worker frees a larger buffer after each request, so that memory follows the requests in flight.
const MAX_IDLE_BUFFER: usize = 64 << 10;

/// Completes when the write that a read chases has been answered.
pub type WriteAnswered = oneshot::Receiver<()>;

/// The state that all the workers of a driver share.
pub struct WorkerContext {
    pub adapter: Arc<dyn Adapter>,
    pub host: Arc<dyn Host>,
    pub log: Arc<dyn EventLog>,
    pub replies: ReplyLog,
    pub late_replies: LateReplies,
    pub overdue_calls: OverdueCalls,
    pub follower: Follower,
    pub clock: Clock,
    pub payloads: Payloads,
    pub old_keys: OldKeys,
    pub checks_revisions: bool,
    pub keep_payloads: bool,
    pub settling: Mutex<Settling>,
    pub shared_queues: Option<Mutex<SharedQueues>>,
    pub timeout: Duration,
    /// For a queue that may deliver each message only once: for how long a delivery can be acknowledged.
    pub reservation: Option<Duration>,
    pub taken: ConsumedMessages,
    pub commit_interval: Duration,
    pub records_ahead: bool,
    pub activity: Activity,
    pub outstanding: Outstanding,
    pub delays: Delays,
    pub unacknowledged: Unacknowledged,
    pub served: Mutex<RecentSuccesses<Instant>>,
    pub waits: Mutex<Waits>,
    pub pause: Pause,
    /// The time that workers wait for the store, and not for the record or for a job.
    pub awaiting_store: WaitTime,
    /// How many of the operations in flight are waiting for the record.
    pub flushing: AtomicUsize,
    pub saturation: Saturation,
    /// This driver's entry in the latest [`Shares`](crate::Shares).
    pub share: Mutex<f64>,
}

/// The right to have one request in flight. It keeps the buffers for that request's payloads.
#[derive(Default)]
pub struct Worker {
    value: Vec<u8>,
    expect: Vec<u8>,
}

/// A job that has its worker.
pub struct Assignment {
    pub worker: Worker,
    pub started: Started,
    /// For a chasing read, with the longest that it may be held.
    pub write_answered: Option<(WriteAnswered, Duration)>,
    /// See [`Pause::abandonment`].
    pub abandonment: CancellationToken,
}

/// The outcome of a job.
pub struct Report {
    pub worker: Worker,
    pub job: Job,
    pub id: OpId,
    pub answer: Answer,
    /// A description of the error, if any.
    pub error_text: Option<String>,
    /// The client, if it can be reused.
    pub client: Option<Box<dyn Client>>,
}

impl Assignment {
    /// Call it only once the start is durable. Fails only if the record does, and then the driver must stop.
    pub async fn carry_out(
        self,
        context: &Arc<WorkerContext>,
        writer: &Writer,
        lent: Option<Box<dyn Client>>,
    ) -> anyhow::Result<Report> {
        let Assignment { mut worker, started: Started { job, id, .. }, write_answered, abandonment } = self;
        worker.prepare_payloads(context.payloads, job.intent, id);
        // The rare steps are boxed, since their timers would double the size of every operation's state.
        if write_answered.is_some() || job.permit.is_probe {
            Box::pin(context.delay(&job, id, write_answered)).await;
        }

        let deadline = Deadline { at: Instant::now() + context.timeout, abandonment };
        let mut client = before(&deadline, pin!(context.client(lent, job.permit.lane.node)))
            .await
            .unwrap_or_else(unconnected);
        let record_send = context.activity.record_send();
        context.outstanding.sent(record_send);
        let reservation = context.reservation.filter(|_| job.intent == Intent::Dequeue);
        let reservation = reservation.map(|time| (time, context.follower.now().earliest));
        let sent = context.clock.now();
        let mut response = match &mut client {
            Ok(client) => {
                before(&deadline, client.perform(worker.request(&job))).await.unwrap_or_else(timed_out)
            }
            Err(failure) => Err(failure.clone()),
        };
        if let (Some((reservation, earliest)), Ok(client), Ok(Response::Delivered(message))) =
            (reservation, &mut client, &response)
        {
            let taken = Box::pin(context.take_delivery(
                client.as_mut(),
                job.key,
                message,
                record_send..record_send + reservation,
                earliest,
            ));
            response = taken.await.map(|()| Response::Value(Some(message.clone())));
        }
        let received = context.clock.now();

        let revisions = match (&client, &response) {
            (Ok(client), Ok(_)) if context.has_revisions(job.key) => client.revisions().boxed(),
            _ => None,
        };
        let (answer, error_text) = context.answer(job.key, job.intent, &response, sent..received);
        context.outstanding.answered(record_send..Instant::now(), &answer);
        context.delays.note(job.permit.lane, record_send, &answer);
        let mut finish = Finish { sent, received, answer, revisions };
        let withheld = (job.intent == Intent::EnqueueFiller && matches!(finish.answer, Answer::Ok(_)))
            .then(|| std::mem::replace(&mut finish.answer, Answer::Unknown));
        match context.late_replies.expected_from(&mut client) {
            Some(late) => {
                let overdue = writer.handle(id.worker).leave_open();
                let written = if context.keep_payloads { worker.value.clone() } else { Vec::new() };
                context.finish_late(job.key, late, move |context, outcome| {
                    context.record_late(overdue, job.key, job.intent, sent, &written, outcome)
                });
            }
            None => writer.finish(
                id.worker,
                &finish,
                if context.keep_payloads { kept(&response, &worker.value) } else { &[] },
            ),
        }
        worker.free_large_buffers();
        let answer = withheld.unwrap_or(finish.answer);
        let client = client.ok().filter(|_| answer != Answer::Unknown);
        let mut report = Report { worker, job, id, answer, error_text, client };
        if matches!(response, Ok(Response::Delivered(_))) {
            Box::pin(context.acknowledge(writer, &mut report)).await?;
        }
        Ok(report)
    }
}

impl Worker {
    fn prepare_payloads(&mut self, payloads: Payloads, intent: Intent, id: OpId) {
        self.value.clear();
        if intent.carries_a_value() {
            payloads.write(id.value(), &mut self.value);
        }
        if let Intent::Cas { expect: Some(expect) } = intent {
            payloads.write(expect, &mut self.expect);
        }
    }

    fn free_large_buffers(&mut self) {
        for buffer in
            [&mut self.value, &mut self.expect].into_iter().filter(|it| it.capacity() > MAX_IDLE_BUFFER)
        {
            *buffer = Vec::new();
        }
    }

    fn request(&self, job: &Job) -> Request<'_> {
        let (key, value) = (job.key, self.value.as_slice());
        match job.intent {
            Intent::Read => Request::Read { key },
            Intent::Write => Request::Write { key, value },
            Intent::Delete => Request::Delete { key },
            Intent::Cas { expect } => {
                Request::Cas { key, expect: expect.map(|_| self.expect.as_slice()), value }
            }
            Intent::ReadList => Request::ReadList { key },
            Intent::Append => Request::Append { key, value },
            Intent::Enqueue | Intent::EnqueueFiller => Request::Enqueue { key, value },
            Intent::Dequeue => Request::Dequeue { key },
        }
    }
}

impl WorkerContext {
    pub fn is_saturated(&self) -> bool {
        self.saturation.is_saturated(&*self.host, &*self.adapter)
    }

    /// Ends an operation that timed out. Its worker has gone on.
    fn record_late(
        &self,
        overdue: OverdueHandle,
        key: Key,
        intent: Intent,
        sent: Local,
        written: &[u8],
        outcome: Result<LateReply, Failure>,
    ) {
        let received = self.clock.now();
        let (response, revisions) = match outcome {
            // Nobody acknowledges this delivery, so the queue still owes the message, which an `ok` would hide.
            Ok(LateReply::Response(Response::Delivered(_), _)) => (timed_out(), None),
            Ok(_) if intent == Intent::EnqueueFiller => (timed_out(), None),
            Ok(LateReply::Response(response, revisions)) => {
                (Ok(response), revisions.boxed().filter(|_| self.has_revisions(key)))
            }
            Ok(LateReply::Group(_)) => (Err(misfit()), None),
            Err(failure) => (Err(failure), None),
        };
        let (answer, _) = self.answer(key, intent, &response, sent..received);
        let payload = if self.keep_payloads { kept(&response, written) } else { &[] };
        overdue.finish(&Finish { sent, received, answer, revisions }, payload);
    }

    /// Unless the acknowledgement succeeds before the delivery `expires`, the queue may still have the message. By the
    /// run's clock, it was asked for at the `earliest` then.
    async fn take_delivery(
        &self,
        client: &mut dyn Client,
        key: Key,
        message: &[u8],
        Range { start: asked, end: expires }: Range<Instant>,
        earliest: Time,
    ) -> Result<(), Failure> {
        let value = self.payloads.read(message);
        let why = match timeout(self.timeout, client.acknowledge()).await {
            Ok(Ok(())) if Instant::now() < expires => {
                if let Value::Int(value) = value {
                    self.taken.note(value, self.follower.now().latest);
                }
                return Ok(());
            }
            Ok(Ok(())) => "it took longer than workload.redelivery".into(),
            Ok(Err(error)) if matches!(error.downcast_ref(), Some(Failure::Unreadable(_))) => {
                return Err(Failure::unreadable(error.context("acknowledging")));
            }
            Ok(Err(error)) => format!("{error:#}"),
            Err(_elapsed) => "timed out".into(),
        };
        // A damaged message is a violation, whether or not it was taken.
        let Value::Int(value) = value else { return Ok(()) };
        // So is one that had been taken for good before it was asked for.
        if self.taken.was_before(value, asked, earliest).await {
            return Ok(());
        }
        self.replies
            .note_values(Arrival::BeforeFailure, [UnrecordedValue { group: key.0, value, key: None }]);
        Err(Failure::unknown(format!("acknowledging: {why}")))
    }

    /// The store may forget a message only once the record is sure to remember its delivery.
    async fn acknowledge(&self, writer: &Writer, report: &mut Report) -> anyhow::Result<()> {
        let Some(mut client) = report.client.take() else { return Ok(()) };
        if let Answer::Ok(Reply::Saw(Some(Value::Int(value)))) = report.answer
            && self.unacknowledged.claim(report.job.key, value)
        {
            // The client is dropped, like that of a dequeue which timed out.
            return Ok(());
        }
        self.flushing.fetch_add(1, Ordering::Relaxed);
        writer.clone().flush().await?;
        self.flushing.fetch_sub(1, Ordering::Relaxed);
        match timeout(self.timeout, client.acknowledge()).await {
            Ok(Ok(())) => report.client = Some(client),
            Ok(Err(error)) => {
                let why = format!("acknowledging: {error:#}");
                if let Some(Failure::Unreadable(_)) = error.downcast_ref() {
                    self.replies.note_lost_reply(why.clone());
                }
                report.error_text = Some(why);
            }
            Err(_elapsed) => report.error_text = Some("acknowledging: timed out".into()),
        }
        Ok(())
    }

    /// Holds back a chasing read or a probe.
    async fn delay(&self, job: &Job, id: OpId, write_answered: Option<(WriteAnswered, Duration)>) {
        match write_answered {
            Some((write_answered, limit)) => self.hold(write_answered, limit, job.at_home).await,
            None => sleep(self.spread(id)).await,
        }
        if !self.follower.is_fresh() {
            self.follower.fresh().await;
        }
    }

    /// A delay for a probe. A commit releases its requests together, and probes that left together would all
    /// miss a brief window.
    fn spread(&self, id: OpId) -> Duration {
        let sixteenths = (id.worker as u64 * 7 + id.seq) % 16;
        self.commit_interval.min(self.timeout / LONGEST_HOLD) * sixteenths as u32 / 16
    }

    /// Waits until the first moment at which a read provably follows the write that it chases.
    async fn hold(&self, write_answered: WriteAnswered, limit: Duration, at_home: bool) {
        let provably_after = async {
            write_answered.await.ok();
            if !at_home {
                sleep(Duration::from_nanos(2 * self.follower.now().skew().0)).await;
            }
        };
        timeout(limit, provably_after).await.ok();
    }

    /// Gets a client. A failure to connect is a definite failure, since the request has not been sent.
    pub async fn client(
        self: &Arc<Self>,
        lent: Option<Box<dyn Client>>,
        node: NodeId,
    ) -> Result<Box<dyn Client>, Failure> {
        if let Some(mut client) = lent
            && client.is_open()
            && !self.served.lock().needs_new_clients
        {
            return Ok(client);
        }
        let client = self
            .adapter
            .connect(node)
            .await
            .inspect_err(|_| self.overdue_calls.note_refusal(node))
            .map_err(|error| Failure::certain(error.context("connecting")))?;
        Ok(match self.adapter.delivers_late_responses() {
            true => client,
            false => Box::new(DetachableClient::new(self.clone(), node, client)),
        })
    }

    /// Call it before each phase that may read an old key.
    pub async fn catch_up_on_old_keys(&self) -> anyhow::Result<()> {
        if self.old_keys.may_change() {
            self.old_keys.learn(&self.log.read(0).await?, self.clock.now());
        }
        Ok(())
    }

    fn log_now(&self, event: ReplyEvent) {
        let now = self.follower.now();
        self.log.append(Interval { from: now.earliest, until: now.latest }, RunEvent::Reply(event));
    }

    /// An old key's revisions are those of writes that the record lacks.
    fn has_revisions(&self, key: Key) -> bool {
        self.checks_revisions && !self.old_keys.has(key)
    }

    fn answer(
        &self,
        key: Key,
        intent: Intent,
        response: &Result<Response, Failure>,
        during: Range<Local>,
    ) -> (Answer, Option<String>) {
        let reply = response.as_ref().map_err(Failure::clone);
        self.outcome(reply.and_then(|response| self.reply(key, intent, response, during).ok_or_else(misfit)))
    }

    /// What to record, and the error's text. A reply that can't be recorded is unknown, and rules out a pass.
    pub fn outcome(&self, reply: Result<Reply, Failure>) -> (Answer, Option<String>) {
        let fit = |mut reply| record::fit(&mut reply).map(|()| reply).map_err(Failure::unreadable);
        if let Err(Failure::Certain(why) | Failure::Unknown(why)) = &reply
            && let Some(what) = exhaustion::explain(&*self.host, why)
        {
            self.replies.note_failure(AdapterFailure::own(what));
        }
        match reply.and_then(fit) {
            Ok(reply) => (Answer::Ok(reply), None),
            Err(Failure::Certain(why)) => (Answer::Failed, Some(why)),
            Err(Failure::Unknown(why)) => (Answer::Unknown, Some(why)),
            Err(Failure::Unreadable(why)) => {
                self.replies.note_lost_reply(why.clone());
                (Answer::Unknown, Some(why))
            }
        }
    }

    /// Rules out a pass if a decoded value that was `received` is no payload, and the checker will not find it in the `reply`.
    pub fn note_unrecorded_damage(&self, received: &[Received], reply: Option<&mut GroupReply>) {
        let mut received: Vec<_> =
            received.iter().map(|it| &it.value).filter(|value| matches!(value, Value::Text(_))).collect();
        if let Some(reply) = reply.filter(|_| !received.is_empty()) {
            let mut recorded = FxHashSet::default();
            reply.visit_values(&mut |value| recorded.extend([value.clone()]));
            received.retain(|value| !recorded.contains(*value));
        }
        if let Some(Value::Text(damaged)) = received.first() {
            self.replies.note_lost_reply(format!(
                "a call that failed had received \"{damaged:.80}\", which no client wrote"
            ));
        }
    }

    fn reply(&self, key: Key, intent: Intent, response: &Response, during: Range<Local>) -> Option<Reply> {
        use Intent::{Append, Cas, Delete, Dequeue, Enqueue, EnqueueFiller, Read, ReadList, Write};
        let read = |bytes: &[u8]| self.payloads.read(bytes);
        Some(match (intent, response) {
            (Write | Delete | Append | Enqueue | EnqueueFiller, Response::Done) => Reply::Done,
            (Read | Dequeue, Response::Value(value)) => Reply::Saw(
                self.old_keys
                    .seen(key, value.as_deref(), self.payloads, during, |change| self.log_now(change))
                    .unwrap_or_else(|| value.as_deref().map(read)),
            ),
            (Dequeue, Response::Delivered(value)) => Reply::Saw(Some(read(value))),
            (ReadList, Response::List(values)) => {
                Reply::List(values.iter().map(|value| read(value)).collect())
            }
            (Cas { .. }, Response::Swapped) => Reply::Swapped,
            (Cas { .. }, Response::Found(Some(value))) => Reply::Refused(Found::Value(read(value))),
            (Cas { .. }, Response::Found(None)) => Reply::Refused(Found::Null),
            (Cas { .. }, Response::Refused) => Reply::Refused(Found::Untold),
            _ => return None,
        })
    }
}

/// The outcome of a [`WorkerContext::client`] that ran out of time.
pub fn unconnected() -> Result<Box<dyn Client>, Failure> {
    Err(Failure::certain("connecting: timed out"))
}

pub fn timed_out<T>() -> Result<T, Failure> {
    Err(Failure::unknown("timed out"))
}

pub fn misfit() -> Failure {
    Failure::unreadable("the adapter's response does not fit the request")
}

/// The bytes that a plan with `keep_payloads` wants: those that were read, or else those sent.
fn kept<'a>(response: &'a Result<Response, Failure>, sent: &'a [u8]) -> &'a [u8] {
    let bytes = match response {
        Ok(Response::Value(Some(read)) | Response::Delivered(read)) => read,
        _ => sent,
    };
    &bytes[..bytes.len().min(MAX_KEPT_BYTES)]
}
