//! A team's own model on the reference store: an operation is the command of that name, and its arguments are a list.

use history::own::{Call, Datum};
use serde_json::Value as Json;

use super::{Connection, Frame};
use crate::{Failure, Key};

impl Connection {
    pub(super) async fn call_own(&mut self, key: Key, call: &Call) -> Result<Datum, Failure> {
        let Json::Array(args) = call.args.to_json() else {
            return Err(Failure::certain("the reference store's adapter needs a `draw` that returns a list"));
        };
        let args =
            args.into_iter().map(|arg| if let Json::String(text) = arg { text } else { arg.to_string() });
        let words: Vec<String> =
            [call.f.as_str().to_ascii_uppercase(), key.name().to_string()].into_iter().chain(args).collect();
        let reply = self.call(&Vec::from_iter(words.iter().map(String::as_bytes))).await?;
        Datum::new(json(reply)?).map_err(Failure::Unreadable)
    }
}

fn json(frame: Frame) -> Result<Json, Failure> {
    Ok(match frame {
        Frame::Null => Json::Null,
        Frame::Integer(number) => number.into(),
        Frame::SimpleString(bytes) | Frame::BulkString(bytes) => String::from_utf8_lossy(&bytes).into(),
        Frame::Array(items) => items.into_iter().map(json).collect::<Result<_, _>>()?,
        Frame::Error(_) => return Err(Failure::unexpected(&frame)),
    })
}
