//! Watches. Each has a gRPC stream of its own, which stays open while its member has no leader.

use std::time::Duration;

use etcd::kv::{self, Changes, Compact, Delete, Range, Txn, Watched};
use futures::FutureExt;
use history::watch::{Batch, Call, Event, Keys, Reply, Revision, Update};

use super::{Member, put, uncertain};
use crate::watch::{join, key_name, key_number, revision};
use crate::{Failure, Key, received};

/// How long a poll waits for a first response.
const POLL_WAIT: Duration = Duration::from_millis(20);
/// A poll takes no more responses once it has this many events.
const POLL_EVENTS: usize = 1024;
pub(super) const COMPACTED: &str = "required revision has been compacted";

pub(super) struct Watch {
    stream: etcd::Stream<kv::Watch>,
    /// A response that the last poll received and could not include.
    held: Option<Batch>,
}

impl Member {
    pub(super) async fn call_watch(&mut self, group: Key, call: &Call) -> Result<Reply, Failure> {
        match *call {
            Call::Update(ref update) => self.update(group, update).await.map(Reply::Revision),
            Call::Watch { keys, from } => self.open_watch(group, keys, from).await.map(Reply::Revision),
            Call::Poll(poll) => {
                let watch = self.watch.as_mut().ok_or(Failure::certain("no watch is open"))?;
                watch.poll(group, poll.ask_progress).await.map(Reply::Batch)
            }
            Call::Compact { revision } => self.compact(revision as i64).await.map(|()| Reply::Done),
            Call::Read { keys } => {
                // The member's own copy, which is also what its watches read.
                let (key, range_end) = (key_name(group, keys.0).into(), key_name(group, keys.1).into());
                let found =
                    self.call(Range { key, range_end, serializable: true, ..Range::default() }).await?;
                let entry = |kv: &kv::KeyValue| (key_number(group, &kv.key), received::value(&kv.value));
                Ok(Reply::Entries(found.kvs.iter().map(entry).collect()))
            }
        }
    }

    /// Succeeds too if someone else has compacted as far.
    pub(super) async fn compact(&self, revision: i64) -> Result<(), Failure> {
        match self.call(Compact { revision }).await {
            Err(failure) if !failure.to_string().contains(COMPACTED) => Err(failure),
            _ => Ok(()),
        }
    }

    /// A change of one key is not sent as a transaction, as with any other client.
    async fn update(&self, group: Key, update: &Update) -> Result<Revision, Failure> {
        let put = |&key| put(key_name(group, key).as_bytes(), update.value.as_bytes());
        let delete = |&key| Delete { key: key_name(group, key).into(), ..Delete::default() };
        let header = match (&update.puts[..], &update.deletes[..]) {
            ([key], []) => self.call(put(key)).await?.header,
            ([], [key]) => self.call(delete(key)).await?.header,
            (puts, deletes) => {
                let puts = puts.iter().map(put).map(kv::Request::Put);
                let steps = puts.chain(deletes.iter().map(delete).map(kv::Request::Delete));
                self.call(Txn { success: steps.map(Into::into).collect(), ..Txn::default() }).await?.header
            }
        };
        revision(header.revision)
    }

    async fn open_watch(
        &mut self,
        group: Key,
        keys: Keys,
        from: Option<Revision>,
    ) -> Result<Revision, Failure> {
        self.watch = None;
        let request = kv::Watch::create(Watched {
            key: key_name(group, keys.0).into(),
            range_end: key_name(group, keys.1).into(),
            start_revision: from.map_or(0, |from| from as i64),
        });
        let mut watch =
            Watch { stream: self.client.open_without_leader(request).await.map_err(uncertain)?, held: None };
        let first = watch.receive().await?;
        if !first.created || first.canceled {
            return Err(Failure::unknown("etcd did not create the watch"));
        }
        self.watch = Some(watch);
        revision(first.header.revision)
    }
}

impl Watch {
    async fn poll(&mut self, group: Key, asks_progress: bool) -> Result<Batch, Failure> {
        if asks_progress {
            self.stream.send(kv::Watch::request_progress());
        }
        let mut batch = match self.held.take() {
            Some(held) => held,
            None => match tokio::time::timeout(POLL_WAIT, self.receive()).await {
                Ok(response) => decode(group, response?)?,
                Err(_) => return Ok(Batch::default()),
            },
        };
        while self.held.is_none()
            && batch.events.len() < POLL_EVENTS
            && let Some(response) = self.receive().now_or_never()
        {
            // The next poll finds that the stream has ended, so what was received before is returned first.
            if let Err(Failure::Unknown(_)) = response {
                break;
            }
            self.held = join(&mut batch, decode(group, response?)?).err();
        }
        Ok(batch)
    }

    async fn receive(&mut self) -> Result<Changes, Failure> {
        self.stream
            .message()
            .await
            .map_err(uncertain)?
            .ok_or(Failure::unknown("etcd ended the watch's stream"))
    }
}

fn decode(group: Key, response: Changes) -> Result<Batch, Failure> {
    let compacted = Some(revision(response.compact_revision)?).filter(|&revision| revision > 0);
    if response.canceled && compacted.is_none() {
        return Err(Failure::unknown("etcd canceled the watch"));
    }
    let is_notice = response.events.is_empty() && !response.canceled && !response.created;
    let progress = is_notice.then_some(revision(response.header.revision)?);
    let events = response.events.into_iter().map(|kv::Event { is_delete, kv }| {
        let value = (!is_delete).then(|| received::value(&kv.value));
        Ok(Event { revision: revision(kv.mod_revision)?, key: key_number(group, &kv.key), value })
    });
    Ok(Batch { events: events.collect::<Result<_, _>>()?, progress, compacted })
}
