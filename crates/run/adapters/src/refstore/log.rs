//! Topics. The store creates one on its first use, and a node answers a poll from its own replica.

use history::log::{Batch, Call, Commit, Offset, Partition, Reply, Send};
use history::{NodeId, Value};

use super::frames::{list, number, tuple};
use super::{Connection, Frame, bulk};
use crate::{Failure, Key, received};

impl Connection {
    pub(super) async fn call_log(&mut self, topic: Key, call: &Call) -> Result<Reply, Failure> {
        Ok(match call {
            Call::Open { partitions } => {
                Reply::Opened { replicas: vec![self.replicas(topic).await?; usize::from(*partitions)] }
            }
            Call::Send(send) => Reply::Sent { offsets: self.send(topic, send).await? },
            Call::Poll(poll) => {
                let reply = self.command("POLL", topic, [word(poll.partition), word(poll.from)]).await?;
                Reply::Polled { messages: messages(&reply)? }
            }
            Call::Consume { group } => {
                let reply = self.command("CONSUME", topic, [word(*group)]).await?;
                let [assigned, batches] = tuple(&reply)?;
                let mut batches = list(batches, batch)?;
                batches.retain(|batch| !batch.messages.is_empty());
                Reply::Consumed { assigned: list(assigned, number)?, batches }
            }
            Call::Commit(commit) => {
                self.command("COMMIT", topic, commit_words(commit)).await.map(|_| Reply::Done)?
            }
            Call::Committed { group, .. } => {
                let reply = self.command("COMMITTED", topic, [word(*group)]).await?;
                Reply::Committed { offsets: list(&reply, |item| pair(item, number))? }
            }
        })
    }

    async fn replicas(&mut self, topic: Key) -> Result<Vec<NodeId>, Failure> {
        let shard: usize = number(&self.command("GROUPOF", topic, []).await?)?;
        let node = |member: &Frame| Ok(NodeId(number::<u16>(member)?.saturating_sub(1)));
        let shards = list(&self.call(&[b"GROUPS"]).await?, |group| list(&tuple::<3>(group)?[2], node))?;
        shards.into_iter().nth(shard).ok_or(Failure::unknown("GROUPS lacks the topic's group"))
    }

    async fn send(&mut self, topic: Key, send: &Send) -> Result<Vec<Offset>, Failure> {
        let messages =
            send.messages.iter().flat_map(|(partition, value)| [word(*partition), value.as_bytes().into()]);
        let Some(transaction) = &send.transaction else {
            return list(&self.command("SEND", topic, messages).await?, number);
        };
        let ending = if transaction.abort { "ABORT" } else { "COMMIT" };
        let mut words = vec![ending.into(), word(send.messages.len())];
        words.extend(messages.chain(transaction.commit.iter().flat_map(commit_words)));
        let offsets = list(&self.command("TRANSACT", topic, words).await?, number)?;
        Ok(if transaction.abort { Vec::new() } else { offsets })
    }
}

fn word(number: impl ToString) -> Vec<u8> {
    number.to_string().into()
}

fn commit_words(commit: &Commit) -> Vec<Vec<u8>> {
    let offsets = commit.offsets.iter().flat_map(|&(partition, offset)| [word(partition), word(offset)]);
    std::iter::once(word(commit.group)).chain(offsets).collect()
}

/// A number, and what `second` makes of the item that follows it.
fn pair<N: TryFrom<i64>, T>(
    frame: &Frame,
    second: impl Fn(&Frame) -> Result<T, Failure>,
) -> Result<(N, T), Failure> {
    let [first, rest] = tuple(frame)?;
    Ok((number(first)?, second(rest)?))
}

fn messages(frame: &Frame) -> Result<Vec<(Offset, Value)>, Failure> {
    list(frame, |message| pair(message, |value| Ok(received::value(&bulk(value)?))))
}

fn batch(frame: &Frame) -> Result<Batch, Failure> {
    let (partition, messages): (Partition, _) = pair(frame, messages)?;
    Ok(Batch { partition, from: None, messages })
}
