//! The common promises on the reference store.

use history::{GroupCall, GroupReply};

use super::{Connection, Frame, bulk};
use crate::redis_commands::{self, Resp};
use crate::{Failure, Key};

impl Connection {
    pub(super) async fn call_promise(&mut self, key: Key, call: &GroupCall) -> Result<GroupReply, Failure> {
        let (name, rest) = redis_commands::command(self.model, key, call)?;
        let words = Vec::from_iter([name.as_bytes()].into_iter().chain(rest.iter().map(Vec::as_slice)));
        let resp = match self.call(&words).await? {
            Frame::SimpleString(_) => Resp::Ok,
            Frame::Null => Resp::Nil,
            Frame::Integer(number) => Resp::Integer(number),
            Frame::Array(items) => Resp::Array(items.iter().map(bulk).collect::<Result<_, _>>()?),
            other => Resp::Bulk(bulk(&other)?),
        };
        redis_commands::reply(call, resp)
    }
}
