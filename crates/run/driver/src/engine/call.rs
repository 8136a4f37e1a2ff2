//! The life cycle of a call, from its durable start to its recorded outcome. Every request to the store takes this path.
//!
//! The record's guarantees depend on the order of the steps in [`Call::carry_out`]. The clock is read immediately before
//! and after the request. What a failed call received is durable before the outcome that lacks it. A client whose call
//! has an unknown outcome is never used again.
//!
//! The worker pool and the sessions differ only in what they send, a [`Request`], and in how they read the reply, a
//! [`Decoder`]. Both are type parameters, so that neither costs an operation an allocation.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use adapters::{Client, Failure, Key, LateReply};
use clock::Local;
use history::Revisions;
use record::{Answer, Finish};
use recorder::Writer;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::availability::pause::Deadline;
use crate::engine::context::WorkerContext;
use crate::engine::in_flight::before;
use crate::engine::lanes::LaneId;

/// No more of a payload is kept, so that it fits in a frame.
pub const MAX_KEPT_BYTES: usize = 1 << 20;
/// One worker in so many gives its probes a timeout that runs slowly in starved time.
const PATIENT_WORKERS: i64 = 4;

/// What the store answered, promptly or late, or why it did not.
pub type Outcome = Result<LateReply, Failure>;

/// A call whose start is durable.
pub struct Call {
    /// The number under which the start was recorded.
    pub worker: i64,
    pub key: Key,
    pub lane: LaneId,
    /// An idle client of the lane's node. Without one, the call connects.
    pub client: Option<Box<dyn Client>>,
    /// Whether the call was chosen for the state of that `client`, which a new one would lack.
    pub needs_that_client: bool,
    /// Whether the verdict can count the call as an overlap with a fault.
    pub is_load: bool,
    /// Whether the call's duration is the store's doing. A poll waits for a message for as long as its client likes.
    pub is_timed: bool,
    /// Whether it is a write of the load, to a key that may be written again at any time.
    pub is_repeatable_write: bool,
    /// Whether the call could have gone to no other node.
    pub is_pinned: bool,
    /// See [`Pause::abandonment`](crate::availability::pause::Pause::abandonment).
    pub abandonment: CancellationToken,
    pub timeout: Duration,
}

pub trait Request: Send {
    /// Whether the call's owner wakes it at its deadline, as [`InFlight`](super::in_flight::InFlight) does. Otherwise it
    /// needs a timer.
    const IS_WOKEN_BY_OWNER: bool;

    /// The call as the record has it.
    fn recorded(&self) -> history::Call;

    /// Sends the request, and gives up at the `deadline`.
    fn send(&mut self, client: &mut dyn Client, deadline: &Deadline) -> impl Future<Output = Outcome> + Send;

    /// Judges what the client received and the `outcome` does not show. It returns once its findings are durable.
    fn review(&mut self, _outcome: &mut Outcome) -> impl Future<Output = ()> + Send {
        async {}
    }
}

/// Turns an outcome into what is recorded. It outlives the call, if the reply may still come.
pub trait Decoder: Send + 'static {
    fn decode(
        &self,
        context: &WorkerContext,
        outcome: Outcome,
        during: Range<Local>,
        is_late: bool,
    ) -> Decoded;
}

pub struct Decoded {
    pub answer: Answer,
    pub error_text: Option<String>,
    pub revisions: Option<Box<Revisions>>,
    /// Empty unless the plan has `keep_payloads`.
    pub payload: Vec<u8>,
}

/// A call that has been answered, or has timed out.
pub struct Ended {
    pub answer: Answer,
    pub error_text: Option<String>,
    /// The client, if it can be reused.
    pub client: Option<Box<dyn Client>>,
    /// Ends with the operation, if that has been left open for a late reply. The caller never learns of the reply.
    pub open: Option<JoinHandle<()>>,
}

impl Call {
    pub async fn carry_out<R: Request>(
        self,
        context: &Arc<WorkerContext>,
        writer: &Writer,
        request: &mut R,
        decoder: impl Decoder,
    ) -> Ended {
        let Call {
            worker,
            key,
            lane,
            client,
            needs_that_client,
            is_load,
            is_timed,
            is_repeatable_write,
            is_pinned,
            abandonment,
            timeout,
        } = self;
        let ticket = (is_load && is_timed).then(|| context.latency_probes.begins(lane, is_pinned)).flatten();
        let abandonment = match is_load && is_timed {
            true => context.recovery_probes.begins(worker, !lane.observes, abandonment),
            false => abandonment,
        };
        let began = Instant::now();
        if is_repeatable_write {
            context.waits.lock().write_begins(lane.node, key, began, || request.recorded());
        }
        // A starved store may answer nothing within the plan's timeout. The other workers go on asking meanwhile.
        let is_patient = worker % PATIENT_WORKERS == 1 && context.pause.since().is_some();
        let timeout = if is_patient { context.limit_clock.stretched(timeout) } else { timeout };
        let deadline = Deadline { at: began + timeout, abandonment };
        let mut client = match client {
            Some(mut client) if needs_that_client => client
                .is_open()
                .then_some(client)
                .ok_or_else(|| Failure::certain("the connection was closed")),
            idle => {
                let connecting = pin!(context.client(idle, lane.node));
                let connected = match R::IS_WOKEN_BY_OWNER {
                    true => before(&deadline, connecting).await,
                    // Boxed, since a timer would double the size of the state of every operation that needs none.
                    false => Box::pin(deadline.run(connecting)).await,
                };
                connected.unwrap_or_else(|| Err(Failure::certain("connecting: timed out")))
            }
        };

        if let Ok(client) = &mut client {
            client.set_timeout(timeout);
        }

        let sent_at = context.activity.record_send();
        if is_load {
            context.outstanding.sent(sent_at);
        }
        let sent = context.clock.now();
        let mut outcome = match &mut client {
            Ok(client) if context.adapter_delay.is_measuring() => {
                Box::pin(context.measure_adapter(request.send(client.as_mut(), &deadline))).await
            }
            Ok(client) => request.send(client.as_mut(), &deadline).await,
            Err(failure) => Err(failure.clone()),
        };
        let received = context.clock.now();
        let ended_at = Instant::now();

        request.review(&mut outcome).await;
        let Decoded { answer, error_text, revisions, payload } =
            decoder.decode(context, outcome, sent..received, false);
        if is_load {
            context.outstanding.answered(sent_at..ended_at, &answer);
        }
        if let Some(ticket) = ticket {
            context.latency_probes.ended(ticket, client.is_ok().then_some(sent_at), ended_at, &answer);
        }
        context.recovery_probes.ended(worker, matches!(answer, Answer::Ok(_)));
        if is_repeatable_write {
            // An adapter may give up a little before the driver does.
            let has_waited = ended_at - began > timeout / 2 || deadline.abandonment.is_cancelled();
            let has_hung = answer == Answer::Unknown && has_waited;
            context.waits.lock().write_ended(lane.node, began, has_hung, ended_at);
        }
        let finish = Finish { sent, received, answer, revisions };
        let open = context.late_replies.expected_from(&mut client).map(|late| {
            let overdue = writer.handle(worker).leave_open();
            context.finish_late(key, late, move |context, outcome| {
                let received = context.clock.now();
                let Decoded { answer, revisions, payload, .. } =
                    decoder.decode(context, outcome, sent..received, true);
                overdue.finish(&Finish { sent, received, answer, revisions }, &payload);
            })
        });
        if open.is_none() {
            writer.finish(worker, &finish, &payload);
        }
        let answer = finish.answer;
        let client = client.ok().filter(|_| answer != Answer::Unknown);
        Ended { answer, error_text, client, open }
    }
}

pub fn timed_out<T>() -> Result<T, Failure> {
    Err(Failure::unknown("timed out"))
}

pub fn misfit() -> Failure {
    Failure::unreadable("the adapter's response does not fit the request")
}
