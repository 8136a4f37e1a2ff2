//! The values that an adapter receives during a call of a group model.
//!
//! Not every one reaches the record: the call may fail or time out afterwards. So each is noted as it arrives, and the
//! driver judges those that the reply lacks.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;

use history::transaction::{Step, StepResult};
use history::{GroupCall, GroupReply, Value};
use serde::{Deserialize, Serialize};

tokio::task_local! {
    static RECEIVED: RefCell<Vec<Received>>;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    /// The key of a transaction that held the value, if the adapter said.
    pub key: Option<i64>,
    pub value: Value,
}

/// Each value of a `reply`, with its key if that is a transaction's.
pub fn visit_reply_values(call: &GroupCall, reply: &GroupReply, mut visit: impl FnMut(Option<i64>, &Value)) {
    let (GroupCall::Transaction(call), GroupReply::Transaction(reply)) = (call, reply) else {
        return reply.clone().visit_values(&mut |value| visit(None, value));
    };
    let mut visit_list = |key, list: &[Value]| list.iter().for_each(|value| visit(key, value));
    for (index, result) in reply.results.iter().enumerate() {
        let key = match call.steps().get(index) {
            Some(Step::Read { key: Value::Int(key) } | Step::Cas { key: Value::Int(key), .. }) => Some(*key),
            _ => None,
        };
        match result {
            StepResult::List(list) => visit_list(key, list),
            StepResult::Entries(entries) => {
                entries.iter().for_each(|(key, list)| visit_list(Some(*key), list))
            }
            StepResult::Written => {}
        }
    }
}

/// Makes a value of bytes that the store returned, and notes it.
pub(crate) fn value(bytes: &[u8]) -> Value {
    value_of_key(None, bytes)
}

/// As `value`, for an adapter that learns a transaction's reads before its outcome.
pub fn value_of_key(key: Option<i64>, bytes: &[u8]) -> Value {
    let value = Value::of_bytes(bytes);
    note([Received { key, value: value.clone() }]);
    value
}

pub(crate) fn note(values: impl IntoIterator<Item = Received>) {
    RECEIVED.try_with(|received| received.borrow_mut().extend(values)).ok();
}

/// Hands over the values that the store has sent, each time that the `call` waits and when it ends.
pub(crate) async fn passing_on<T>(call: impl Future<Output = T>, pass_on: impl Fn(Vec<Received>)) -> T {
    let mut call = pin!(call);
    let watched = poll_fn(|context| {
        let poll = call.as_mut().poll(context);
        let values = RECEIVED.with(RefCell::take);
        if !values.is_empty() {
            pass_on(values);
        }
        poll
    });
    RECEIVED.scope(RefCell::default(), watched).await
}

/// Also returns the values that the store sent during the `call`. Any timeout must be a part of the `call`.
pub async fn with_received_values<T>(call: impl Future<Output = T>) -> (T, Vec<Received>) {
    let mut scope = pin!(RECEIVED.scope(RefCell::default(), call));
    let outcome = scope.as_mut().await;
    (outcome, scope.take_value().unwrap_or_default().into_inner())
}
