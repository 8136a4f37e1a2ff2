//! The calls of the `weak-reads` model, as the requests of a register or a list.
//!
//! Whether a read may lag is a setting of the adapter, and a client is one session. So any adapter that has registers has this model.

use history::weak_reads::{Call, Reply};
use history::{GroupReply, Value};

use crate::{Client, Failure, Key, Request, Response, received};

pub async fn perform(
    client: &mut (impl Client + ?Sized),
    key: Key,
    call: &Call,
) -> Result<GroupReply, Failure> {
    let request = match call {
        Call::Read { .. } => Request::Read { key },
        Call::Cas { expect, value, .. } => {
            Request::Cas { key, expect: expect.as_ref().map(Value::as_bytes), value: value.as_bytes() }
        }
        Call::ReadList { .. } => Request::ReadList { key },
        Call::Append { value, .. } => Request::Append { key, value: value.as_bytes() },
    };
    let reply = match client.perform(request).await? {
        Response::Value(value) => Reply::Value(value.as_deref().map(received::value)),
        Response::List(values) => Reply::List(values.iter().map(|value| received::value(value)).collect()),
        Response::Done | Response::Swapped => Reply::Written,
        Response::Found(found) => Reply::Found(found.as_deref().map(received::value)),
        Response::Refused => Reply::Refused,
        response @ Response::Delivered(_) => return Err(Failure::unexpected(response)),
    };
    Ok(reply.into())
}
