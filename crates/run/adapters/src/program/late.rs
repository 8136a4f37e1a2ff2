//! An answer that comes after its caller has stopped waiting.
//!
//! The answer may show that the store's reply was damaged or wrong. So it is read as a prompt answer would be, and passed on
//! to the driver, which has kept the operation open.

use std::sync::Arc;

use history::{GroupCall, NodeId, Revisions, Value};
use tokio::sync::oneshot;

use super::process::Shared;
use super::protocol::Answer;
use crate::{
    AdapterFailure, Failure, Late, LateReply, LateResponse, Received, Request, Response, visit_reply_values,
};

/// A request that carries a reply of the store, with enough of it to read its answer.
pub struct Operation {
    pub node: NodeId,
    asked: Asked,
    late: oneshot::Sender<Late>,
}

pub enum Asked {
    Request(Request<'static>),
    Call(GroupCall),
    Ack,
}

impl Operation {
    /// Sets `late_response` to where a late answer will arrive.
    pub fn new(node: NodeId, asked: Asked, late_response: &mut Option<LateResponse>) -> Operation {
        let (late, receiver) = oneshot::channel();
        *late_response = Some(receiver);
        Operation { node, asked, late }
    }
}

impl Asked {
    pub fn request(request: Request<'_>) -> Asked {
        Asked::Request(request.with_payloads([&[], &[]]))
    }

    fn read(&self, answer: Answer) -> Late {
        let before_failure = answer.received_values();
        match answer.ok().and_then(|answer| self.read_ok(answer)) {
            Ok((reply, values)) => Late { outcome: Ok(reply), values },
            Err(failure) => Late { outcome: Err(failure), values: before_failure },
        }
    }

    fn read_ok(&self, mut answer: Answer) -> Result<(LateReply, Vec<Received>), Failure> {
        let mut values = Vec::new();
        let of_bytes = |bytes: &[u8]| Received { key: None, value: Value::of_bytes(bytes) };
        let reply = match self {
            Asked::Call(call) => {
                let reply = answer.reply(call)?;
                visit_reply_values(call, &reply, |key, value| {
                    values.push(Received { key, value: value.clone() })
                });
                LateReply::Group(reply)
            }
            Asked::Request(request) => {
                let response = answer.response(*request)?;
                match &response {
                    Response::Value(read) | Response::Found(read) => {
                        values.extend(read.as_deref().map(of_bytes))
                    }
                    Response::Delivered(message) => values.push(of_bytes(message)),
                    Response::List(list) => values.extend(list.iter().map(|it| of_bytes(it))),
                    Response::Done | Response::Swapped | Response::Refused => {}
                }
                LateReply::Response(
                    response,
                    Revisions { key: answer.key_revision, store: answer.store_revision },
                )
            }
            Asked::Ack => LateReply::Response(Response::Done, Revisions::NONE),
        };
        Ok((reply, values))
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
        let late = operation.asked.read(answer);
        // No driver waits for the late answer to an `ack`, so damage is reported from here.
        if let Err(Failure::Unreadable(why)) = &late.outcome {
            self.shared.report(AdapterFailure::lost_reply(format!("after the timeout: {why}")));
        }
        drop(operation.late.send(late));
    }
}
