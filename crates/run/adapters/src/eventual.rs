//! The calls of the `eventual` model, as the requests of a register. So any adapter that has registers has this model.

use history::GroupReply;
use history::eventual::{Call, Reply};

use crate::{Client, Failure, Key, Request, Response, received};

pub async fn perform(
    client: &mut (impl Client + ?Sized),
    key: Key,
    call: &Call,
) -> Result<GroupReply, Failure> {
    let request = match call {
        Call::Write { value } => Request::Write { key, value: value.as_bytes() },
        Call::Read | Call::SettledRead => Request::Read { key },
    };
    match client.perform(request).await? {
        Response::Done => Ok(Reply::Done.into()),
        Response::Value(value) => Ok(Reply::Value(value.as_deref().map(received::value)).into()),
        response => Err(Failure::unexpected(response)),
    }
}
