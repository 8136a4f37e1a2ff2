//! One job of the worker pool, as a [call](super::call): its payloads, what its response means, and its acknowledgement.
//!
//! An at-least-once delivery is acknowledged only once it is on disk, so that is a second assignment, and no worker waits for
//! it. A FIFO queue's is acknowledged first, since only that takes the message for good.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Client, Failure, Key, LateReply, Request, Response};
use clock::Local;
use history::{Found, Interval, OpId, Reply, Value};
use record::{Answer, UnrecordedValue};
use recorder::Writer;
use results::Payloads;
use results::event_log::{Arrival, ReplyEvent, RunEvent};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::availability::pause::Deadline;
use crate::engine::call::{self, Call, Decoded, Decoder, Ended, MAX_KEPT_BYTES, Outcome, misfit, timed_out};
use crate::engine::context::WorkerContext;
use crate::engine::in_flight::before;
use crate::engine::job::{Intent, Job};
use crate::engine::starts::Started;

/// A probe is delayed for at most the timeout divided by this, which is too short to make a lane suspect.
const LONGEST_HOLD: u32 = 40;

/// A worker frees a larger buffer after each request, so that memory follows the requests in flight.
const MAX_IDLE_BUFFER: usize = 64 << 10;

/// Completes when the write that a read chases has been answered.
pub type WriteAnswered = oneshot::Receiver<()>;

/// The right to have one request in flight. It keeps the buffers for that request's payloads.
#[derive(Default)]
pub struct Worker {
    value: Vec<u8>,
    expect: Vec<u8>,
}

/// A job that is to take the next idle worker once its start is durable.
pub struct Assignment {
    pub started: Started,
    /// For a chasing read, with the longest that it may be held.
    pub write_answered: Option<(WriteAnswered, Duration)>,
    /// See [`Pause::abandonment`].
    pub abandonment: CancellationToken,
    /// See [`Source::can_repeat_write`](super::job::Source::can_repeat_write).
    pub is_repeatable_write: bool,
    pub timeout: Duration,
    /// If set, the job is a dequeue that had this answer, and only has to acknowledge it. The frames before `started.end` then
    /// include that answer.
    pub delivered: Option<(Answer, Box<dyn Client>)>,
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
    /// Whether the answer is a delivery, which that client is to acknowledge once the answer is durable.
    pub awaits_acknowledgement: bool,
}

impl Assignment {
    /// Call it only once the frames before `started.end` are durable.
    pub async fn carry_out(
        self,
        mut worker: Worker,
        context: &Arc<WorkerContext>,
        writer: &Writer,
        lent: Option<Box<dyn Client>>,
    ) -> Report {
        let Assignment {
            started: Started { job, id, .. },
            write_answered,
            abandonment,
            is_repeatable_write,
            timeout,
            delivered,
        } = self;
        if let Some((answer, mut client)) = delivered {
            let error_text = Box::pin(context.acknowledge(&mut *client)).await.err();
            let client = error_text.is_none().then_some(client);
            return Report { worker, job, id, answer, error_text, client, awaits_acknowledgement: false };
        }
        worker.prepare_payloads(context.payloads, job.intent, id);
        if !job.is_final {
            context.waits.lock().note_sent_call(job.subject(), job.permit.granted, || job.intent.call(id));
        }
        // The rare steps are boxed, since their timers would double the size of every operation's state.
        if write_answered.is_some() || job.permit.is_probe {
            Box::pin(context.delay(&job, id, write_answered)).await;
        }

        let call = Call {
            worker: id.worker,
            key: job.key,
            lane: job.permit.lane,
            client: lent,
            needs_that_client: false,
            is_load: true,
            is_timed: true,
            is_repeatable_write,
            is_pinned: false,
            abandonment,
            timeout,
        };
        let written = if context.keep_payloads { worker.value.clone() } else { Vec::new() };
        let mut request =
            JobRequest { context, worker: &worker, job: &job, id, awaits_acknowledgement: false };
        let decoder = JobDecoder { key: job.key, intent: job.intent, written };
        let Ended { answer, error_text, mut client, .. } =
            call.carry_out(context, writer, &mut request, decoder).await;

        let awaits_acknowledgement = request.awaits_acknowledgement;
        worker.free_large_buffers();
        if let Answer::Ok(Reply::Saw(Some(Value::Int(value)))) = answer
            && awaits_acknowledgement
        {
            // The client is dropped, like that of a dequeue which timed out.
            client.take_if(|_| context.unacknowledged.claim(job.key, value));
        }
        Report { worker, job, id, answer, error_text, client, awaits_acknowledgement }
    }
}

struct JobRequest<'a> {
    context: &'a WorkerContext,
    worker: &'a Worker,
    job: &'a Job,
    id: OpId,
    /// Whether the response was a delivery that may be acknowledged only once it is recorded.
    awaits_acknowledgement: bool,
}

impl call::Request for JobRequest<'_> {
    const IS_WOKEN_BY_OWNER: bool = true;

    fn recorded(&self) -> history::Call {
        self.job.intent.call(self.id)
    }

    async fn send(&mut self, client: &mut dyn Client, deadline: &Deadline) -> Outcome {
        let JobRequest { context, worker, job, id, .. } = *self;
        let reservation = context.reservation.filter(|_| job.intent == Intent::Dequeue);
        let expires = reservation.map(|time| Instant::now() + time);
        let mut response =
            before(deadline, client.perform(worker.request(job))).await.unwrap_or_else(timed_out)?;
        if let (Some(expires), Response::Delivered(message)) = (expires, &response) {
            Box::pin(context.take_delivery(client, id, job.key, message, expires)).await?;
            response = Response::Value(Some(message.clone()));
        }
        self.awaits_acknowledgement = matches!(response, Response::Delivered(_));
        Ok(LateReply::Response(response, client.revisions()))
    }
}

struct JobDecoder {
    key: Key,
    intent: Intent,
    /// The payload that was sent, if the plan keeps payloads.
    written: Vec<u8>,
}

impl Decoder for JobDecoder {
    fn decode(
        &self,
        context: &WorkerContext,
        outcome: Outcome,
        during: Range<Local>,
        is_late: bool,
    ) -> Decoded {
        let (response, revisions) = match outcome {
            // Nobody acknowledges this delivery, so the queue still owes the message, which an `ok` would hide.
            Ok(LateReply::Response(Response::Delivered(_), _)) if is_late => (timed_out(), None),
            Ok(LateReply::Response(response, revisions)) => {
                (Ok(response), context.has_revisions(self.key).then(|| revisions.boxed()).flatten())
            }
            Ok(LateReply::Group(_)) => (Err(misfit()), None),
            Err(failure) => (Err(failure), None),
        };
        let payload =
            if context.keep_payloads { kept(&response, &self.written).to_vec() } else { Vec::new() };
        let reply = response
            .and_then(|response| context.reply(self.key, self.intent, &response, during).ok_or_else(misfit));
        let (answer, error_text) = context.outcome(reply);
        Decoded { answer, error_text, revisions, payload }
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
            Intent::Enqueue | Intent::EnqueueUnowed => Request::Enqueue { key, value },
            Intent::Dequeue => Request::Dequeue { key },
        }
    }
}

impl WorkerContext {
    /// Unless the acknowledgement succeeds before the delivery `expires`, the queue may still have the message.
    async fn take_delivery(
        &self,
        client: &mut dyn Client,
        dequeue: OpId,
        key: Key,
        message: &[u8],
        expires: Instant,
    ) -> Result<(), Failure> {
        let value = self.payloads.read(message);
        let why = match timeout(self.timeout, client.acknowledge()).await {
            Ok(Ok(())) if Instant::now() < expires => return Ok(()),
            Ok(Ok(())) => "it took longer than workload.redelivery".into(),
            Ok(Err(error)) if matches!(error.downcast_ref(), Some(Failure::Unreadable(_))) => {
                return Err(Failure::unreadable(error.context("acknowledging")));
            }
            Ok(Err(error)) => format!("{error:#}"),
            Err(_elapsed) => "timed out".into(),
        };
        // A damaged message is a violation, whether or not it was taken.
        let Value::Int(value) = value else { return Ok(()) };
        // So is one that had been taken for good, which only the whole record can show.
        self.log_now(ReplyEvent::Unacknowledged(record::Unacknowledged { dequeue, queue: key.0, value }));
        self.replies
            .note_values(Arrival::BeforeFailure, [UnrecordedValue { group: key.0, value, key: None }]);
        Err(Failure::unknown(format!("acknowledging: {why}")))
    }

    /// The store may forget a message only once the record is sure to remember its delivery.
    async fn acknowledge(&self, client: &mut dyn Client) -> Result<(), String> {
        let ended = timeout(self.timeout, client.acknowledge()).await;
        ended.map_err(|_elapsed| "acknowledging: timed out")?.map_err(|error| {
            let why = format!("acknowledging: {error:#}");
            if let Some(Failure::Unreadable(_)) = error.downcast_ref() {
                self.replies.note_lost_reply(why.clone());
            }
            why
        })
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

    fn log_now(&self, event: ReplyEvent) {
        let now = self.follower.now();
        self.log.append(Interval { from: now.earliest, until: now.latest }, RunEvent::Reply(event));
    }

    /// An old key's revisions are those of writes that the record lacks.
    fn has_revisions(&self, key: Key) -> bool {
        self.checks_revisions && !self.old_keys.has(key)
    }

    fn reply(&self, key: Key, intent: Intent, response: &Response, during: Range<Local>) -> Option<Reply> {
        use Intent::{Append, Cas, Delete, Dequeue, Enqueue, EnqueueUnowed, Read, ReadList, Write};
        let read = |bytes: &[u8]| self.payloads.read(bytes);
        Some(match (intent, response) {
            (Write | Delete | Append | Enqueue, Response::Done) => Reply::Done,
            (EnqueueUnowed, Response::Done) => Reply::Unowed,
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

/// The bytes that a plan with `keep_payloads` wants: those that were read, or else those sent.
fn kept<'a>(response: &'a Result<Response, Failure>, sent: &'a [u8]) -> &'a [u8] {
    let bytes = match response {
        Ok(Response::Value(Some(read)) | Response::Delivered(read)) => read,
        _ => sent,
    };
    &bytes[..bytes.len().min(MAX_KEPT_BYTES)]
}
