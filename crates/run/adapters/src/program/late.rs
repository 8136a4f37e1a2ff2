//! An answer that comes after its caller has stopped waiting.
//!
//! The answer may show that the store's reply was damaged or wrong, which must rule out a pass. So it is read as a prompt
//! answer would be, and the driver is given its values. The driver also gets the whole response, to record, unless
//! that means something only to a client that goes on: the one that timed out has been closed.

use std::sync::Arc;

use history::{GroupCall, Model, Revisions, Value};
use tokio::sync::oneshot;

use super::process::Shared;
use super::protocol::Answer;
use crate::{
    AdapterFailure, Failure, Key, Late, LateResponse, Received, Request, Response, visit_reply_values,
};

/// One of the run's operations, with enough of it to read its answer.
pub struct Operation {
    asked: Asked,
    late: Option<oneshot::Sender<Late>>,
}

enum Asked {
    Request(Request<'static>),
    Call(Key, GroupCall),
}

impl Operation {
    /// Nobody acknowledges a late delivery of a queue that redelivers, and no drain waits for a late enqueue.
    pub fn of(request: Request<'_>, model: Model) -> (Operation, Option<LateResponse>) {
        let is_recorded = !model.properties().redelivers && !matches!(request, Request::Enqueue { .. });
        let value = &[];
        let request = match request {
            Request::Read { key } => Request::Read { key },
            Request::Write { key, .. } => Request::Write { key, value },
            Request::Delete { key } => Request::Delete { key },
            Request::Cas { key, .. } => Request::Cas { key, expect: None, value },
            Request::ReadList { key } => Request::ReadList { key },
            Request::Append { key, .. } => Request::Append { key, value },
            Request::Enqueue { key, .. } => Request::Enqueue { key, value },
            Request::Dequeue { key } => Request::Dequeue { key },
        };
        Operation::new(Asked::Request(request), is_recorded)
    }

    /// Some models order a session's calls, and that session has gone on without this one.
    pub fn of_call(key: Key, call: &GroupCall) -> (Operation, Option<LateResponse>) {
        let has_sessions = matches!(call, GroupCall::Log(_) | GroupCall::Watch(_) | GroupCall::WeakReads(_));
        Operation::new(Asked::Call(key, call.clone()), !has_sessions)
    }

    fn new(asked: Asked, is_recorded: bool) -> (Operation, Option<LateResponse>) {
        let (late, receiver) = is_recorded.then(oneshot::channel).unzip();
        (Operation { asked, late }, receiver)
    }

    fn key(&self) -> Key {
        match &self.asked {
            Asked::Request(request) => request.key(),
            Asked::Call(key, _) => *key,
        }
    }

    /// Passes the response on, and returns the values that the store returned. Fails only if its reply is unreadable.
    fn deliver(self, answer: Answer) -> Result<Vec<Received>, Failure> {
        let received = answer.received_values();
        let mut answer = match answer.ok() {
            Err(Failure::Certain(_) | Failure::Unknown(_)) => return Ok(received),
            answer => answer?,
        };
        let mut values = Vec::new();
        let of_bytes = |bytes: &[u8]| Received { key: None, value: Value::of_bytes(bytes) };
        let late = match self.asked {
            Asked::Call(_, call) => {
                let reply = answer.reply(&call)?;
                visit_reply_values(&call, &reply, |key, value| {
                    values.push(Received { key, value: value.clone() })
                });
                Late::Reply(reply)
            }
            Asked::Request(request) => {
                let response = answer.response(request)?;
                match &response {
                    Response::Value(read) | Response::Found(read) => {
                        values.extend(read.as_deref().map(of_bytes))
                    }
                    Response::Delivered(message) => values.push(of_bytes(message)),
                    Response::List(list) => values.extend(list.iter().map(|it| of_bytes(it))),
                    Response::Done | Response::Swapped | Response::Refused => {}
                }
                Late::Response(response, Revisions { key: answer.key_revision, store: answer.store_revision })
            }
        };
        // The driver may have stopped waiting for this too.
        drop(self.late.map(|sender| sender.send(late)));
        Ok(values)
    }
}

/// An answer on its way to its caller, who may stop waiting at any moment. It counts as late if it is dropped.
pub struct Delivery {
    answer: Option<Answer>,
    operation: Option<Operation>,
    shared: Arc<Shared>,
}

impl Delivery {
    pub fn new(answer: Answer, operation: Option<Operation>, shared: Arc<Shared>) -> Delivery {
        Delivery { answer: Some(answer), operation, shared }
    }

    pub fn accept(mut self) -> Answer {
        self.answer.take().expect("only this and `drop` take the answer")
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        let Some((answer, operation)) = self.answer.take().zip(self.operation.take()) else { return };
        let key = operation.key();
        match operation.deliver(answer) {
            Ok(values) => self.shared.report_late_values(key, values),
            Err(why) => self.shared.report(AdapterFailure::lost_reply(format!("after the timeout: {why}"))),
        }
    }
}
