//! Watches. A group's name is the store's key, so a whole group is in one shard.

use history::watch::{Batch, Call, Event, Reply};

use super::frames::{list, number, tuple};
use super::{Connection, Frame, bulk, optional};
use crate::watch::{key_name, key_number};
use crate::{Failure, Key, received};

impl Connection {
    pub(super) async fn call_watch(&mut self, group: Key, call: &Call) -> Result<Reply, Failure> {
        let name = |key| key_name(group, key).into_bytes();
        match call {
            Call::Update(update) => {
                let puts = update
                    .puts
                    .iter()
                    .flat_map(|&key| ["PUT".into(), name(key), update.value.as_bytes().into()]);
                let deletes = update.deletes.iter().flat_map(|&key| ["DEL".into(), name(key)]);
                number(&self.command("UPDATE", group, puts.chain(deletes)).await?).map(Reply::Revision)
            }
            Call::Watch { keys, from } => {
                let arguments = [name(keys.0), name(keys.1), from.unwrap_or(0).to_string().into()];
                number(&self.command("WATCH", group, arguments).await?).map(Reply::Revision)
            }
            Call::Poll(poll) => {
                let words: &[&[u8]] = if poll.ask_progress { &[b"NEXT", b"PROGRESS"] } else { &[b"NEXT"] };
                batch(group, &self.call(words).await?).map(Reply::Batch)
            }
            Call::Compact { revision } => {
                self.command("COMPACT", group, [revision.to_string().into()]).await.map(|_| Reply::Done)
            }
            Call::Read { keys } => {
                let entry = |entry: &Frame| {
                    let [name, value] = tuple(entry)?;
                    Ok((key_number(group, &bulk(name)?), received::value(&bulk(value)?)))
                };
                list(&self.command("NAMES", group, [name(keys.0), name(keys.1)]).await?, entry)
                    .map(Reply::Entries)
            }
        }
    }
}

fn batch(group: Key, response: &Frame) -> Result<Batch, Failure> {
    let event = |event: &Frame| {
        let [revision, name, value] = tuple(event)?;
        let key = key_number(group, &optional(name)?.unwrap_or_default());
        Ok(Event {
            revision: number(revision)?,
            key,
            value: optional(value)?.as_deref().map(received::value),
        })
    };
    let [Frame::SimpleString(kind), body] = tuple(response)? else {
        return Err(Failure::unexpected(response));
    };
    match &kind[..] {
        b"EVENTS" => Ok(Batch { events: list(body, event)?, ..Batch::default() }),
        b"PROGRESS" => Ok(Batch { progress: Some(number(body)?), ..Batch::default() }),
        b"COMPACTED" => Ok(Batch { compacted: Some(number(body)?), ..Batch::default() }),
        _ => Err(Failure::unexpected(response)),
    }
}
