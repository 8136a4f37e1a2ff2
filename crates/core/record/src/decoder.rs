//! From frames back to entries. No input can make it panic.

use std::sync::Arc;

use clock::Local;
use history::{Call, Found, NodeId, OpId, Reply, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{Input, LIST_SLOTS, MAX_SHARED, TICK_NS, tag};
use crate::packing::{Packing, Part};
use crate::{Answer, Checkpoint, Entry, Finish, Frame, Malformed, Start};

/// Reads consecutive frames of one stream, from any that opens a chunk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Decoder {
    first_worker: i64,
    /// Empty until the first checkpoint, so that no worker is valid before it.
    started: Vec<u64>,
    last_tick: i64,
    lists: Vec<Arc<[Value]>>,
    packing: Packing,
}

impl Decoder {
    /// Hands each of the frame's entries to `visit`, and stops at the first error of either.
    #[inline]
    pub fn decode<'a>(
        &mut self,
        frame: Frame<'a>,
        mut visit: impl FnMut(Entry<'a>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let input = &mut Input(frame.entries());
        while !input.0.is_empty() {
            let tag = input.byte()?;
            // A call in each arm lets an inlined visitor take the fields as they are, with no entry built.
            match tag & tag::KIND {
                tag::READ..=tag::GROUP_CALL | tag::PACKED_CALL => visit(self.start(tag, input)?)?,
                tag::FAILED..=tag::REFUSED_FINDING | tag::GROUP_REPLY | tag::PACKED_REPLY | tag::UNOWED => {
                    visit(self.finish(tag, input)?)?
                }
                _ => visit(self.other(tag, input)?)?,
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn start<'a>(&mut self, tag: u8, input: &mut Input<'a>) -> Result<Entry<'a>, Malformed> {
        let worker = input.index(self.started.len())?;
        let key = input.unsigned()?;
        let node = NodeId(input.below(1 << u16::BITS)? as u16);
        let seq = self.started[worker];
        if seq >= OpId::SEQS {
            return Err(Malformed("a worker has too many operations"));
        }
        self.started[worker] += 1;

        let id = OpId { worker: self.first_worker + worker as i64, seq };
        let written = |input: &mut Input| match tag & tag::EXPLICIT {
            0 => Ok(Value::Int(id.value())),
            _ => input.present_value(),
        };
        let call = match tag & tag::KIND {
            tag::READ => Call::Read,
            tag::WRITE => Call::Write(written(input)?),
            tag::DELETE => Call::Delete,
            tag::CAS => Call::Cas { expect: input.value()?, value: written(input)? },
            tag::APPEND => Call::Append(written(input)?),
            tag::ENQUEUE => Call::Enqueue(written(input)?),
            tag::DEQUEUE => Call::Dequeue,
            tag::PACKED_CALL => Call::Group(self.packed(worker, Part::Call { group: key }, input)?),
            _ => Call::Group(input.serialized()?),
        };
        let (is_final, at_home) = (tag & tag::FINAL != 0, tag & tag::HOME != 0);
        Ok(Entry::Start { worker, seq, start: Start { key, call, node, is_final, at_home } })
    }

    #[inline(always)]
    fn finish<'a>(&mut self, tag: u8, input: &mut Input<'a>) -> Result<Entry<'a>, Malformed> {
        let worker = input.index(self.started.len())?;
        self.last_tick = self.last_tick.saturating_add(input.signed()?);
        let received = local(self.last_tick)?;
        let sent = local(self.last_tick.saturating_sub_unsigned(input.unsigned()?))?;
        let answer = match tag & tag::KIND {
            tag::FAILED => Answer::Failed,
            tag::UNKNOWN => Answer::Unknown,
            tag::DONE => Answer::Ok(Reply::Done),
            tag::UNOWED => Answer::Ok(Reply::Unowed),
            tag::SAW => Answer::Ok(Reply::Saw(input.value()?)),
            tag::LIST => Answer::Ok(Reply::List(self.list(input)?)),
            tag::GROUP_REPLY => Answer::Ok(Reply::Group(input.serialized()?)),
            tag::PACKED_REPLY => Answer::Ok(Reply::Group(self.packed(worker, Part::Reply, input)?)),
            tag::SWAPPED => Answer::Ok(Reply::Swapped),
            tag::REFUSED => Answer::Ok(Reply::Refused(Found::Untold)),
            _ => Answer::Ok(Reply::Refused(input.value()?.map_or(Found::Null, Found::Value))),
        };
        let revisions = match answer {
            _ if tag & tag::REVISIONS == 0 => None,
            Answer::Ok(_) => Some(input.serialized()?),
            Answer::Failed | Answer::Unknown => {
                return Err(Malformed("an operation has revisions and no reply"));
            }
        };
        let payload = if tag & tag::PAYLOAD == 0 { &[] } else { input.bytes()? };
        Ok(Entry::Finish { worker, finish: Finish { sent, received, answer, revisions }, payload })
    }

    fn other<'a>(&mut self, tag: u8, input: &mut Input<'a>) -> Result<Entry<'a>, Malformed> {
        match tag & tag::KIND {
            tag::OVERDUE => Ok(Entry::Overdue { worker: input.index(self.started.len())? }),
            tag::LATE => Ok(Entry::Late { worker: input.index(self.started.len())?, seq: input.unsigned()? }),
            tag::UNSENT => Ok(Entry::Unsent { worker: input.index(self.started.len())? }),
            tag::EVENT => Ok(Entry::Event(input.bytes()?)),
            tag::EXCHANGE => Ok(Entry::Exchange(input.exchange()?)),
            tag::CHECKPOINT => Ok(Entry::Checkpoint(self.checkpoint(input)?)),
            tag::CLOSE => Ok(Entry::Close { issued: input.unsigned()? }),
            _ => Err(Malformed("an entry is of no known kind")),
        }
    }

    #[inline(never)]
    fn packed<T: DeserializeOwned>(
        &mut self,
        worker: usize,
        part: Part,
        input: &mut Input,
    ) -> Result<T, Malformed> {
        Input(&self.packing.unpack(worker, part, input)?).serialized()
    }

    fn list(&mut self, input: &mut Input) -> Result<Arc<[Value]>, Malformed> {
        self.lists.resize_with(LIST_SLOTS, Arc::default);
        let last = &mut self.lists[input.index(LIST_SLOTS)?];
        let (shared, added) = (input.index(last.len().min(MAX_SHARED) + 1)?, input.count()?);
        if shared < last.len() || added > 0 {
            let added: Vec<Value> = (0..added).map(|_| input.present_value()).collect::<Result<_, _>>()?;
            *last = last[..shared].iter().cloned().chain(added).collect();
        }
        Ok(last.clone())
    }

    fn checkpoint(&mut self, input: &mut Input) -> Result<Checkpoint, Malformed> {
        let checkpoint = read_checkpoint(input)?;
        let continues = checkpoint.first_worker == self.first_worker && checkpoint.started == self.started;
        if !self.started.is_empty() && !continues {
            return Err(Malformed("a checkpoint disagrees with the starts before it"));
        }
        *self = Decoder {
            first_worker: checkpoint.first_worker,
            started: checkpoint.started.clone(),
            ..Decoder::default()
        };
        Ok(checkpoint)
    }
}

impl Checkpoint {
    /// The checkpoint that a frame begins with, if it opens a chunk.
    pub(crate) fn of(frame: Frame) -> Option<Checkpoint> {
        let rest = frame.entries().strip_prefix(&[tag::CHECKPOINT])?;
        read_checkpoint(&mut Input(rest)).ok()
    }
}

fn read_checkpoint(input: &mut Input) -> Result<Checkpoint, Malformed> {
    let (first_worker, count) = (input.below(OpId::WORKERS)?, input.count()?);
    if first_worker + count as u64 > OpId::WORKERS {
        return Err(Malformed("a stream has too many workers"));
    }
    let started = (0..count).map(|_| input.below(OpId::SEQS + 1)).collect::<Result<_, _>>()?;
    let last_exchange = if input.byte()? == 0 { None } else { Some(input.exchange()?) };
    Ok(Checkpoint { first_worker: first_worker as i64, started, last_exchange })
}

#[inline]
fn local(ticks: i64) -> Result<Local, Malformed> {
    ticks.checked_mul(TICK_NS).map(Local).ok_or(Malformed("a time is out of range"))
}
